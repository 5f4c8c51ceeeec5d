"""The two headline figures, with 60 MB frames on packet-level links. Takes about four minutes.

Alert latency comes from the `link-faults` scenario and goodput from `catch-up`. Every result is checked.
"""

import argparse
import os
import sys

from polaris_relay.cli.scenario import execute_scenario, print_report
from polaris_relay.testbed.scenario.definition import load_scenario


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    reports = [execute_scenario(load_scenario(name), None, "netns") for name in ("link-faults", "catch-up")]
    for report in reports:
        print_report(report)
    if not all(report.is_passed for report in reports):
        sys.exit("a check failed, so the figures are invalid")
    latency_report, goodput_report = reports
    print(f"\nload_average={os.getloadavg()[0]:.1f}")
    print(f"alert_latency_p50_s={latency_report.metrics.latency_p50_s:.3f}")
    print(f"alert_latency_p99_s={latency_report.metrics.latency_p99_s:.3f}")
    print(f"goodput_mbps={goodput_report.metrics.goodput_mbps:.0f}")


if __name__ == "__main__":
    main()
