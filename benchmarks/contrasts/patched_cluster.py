"""Runs a scenario on nodes that lack one safeguard, to show the failure that the safeguard prevents.

The exit status is 0 if the checker reports the expected promise as violated.
"""

import argparse
import asyncio
import os
import sys
from pathlib import Path

from polaris_relay.cli.scenario import print_report
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.scenario.definition import load_scenario
from polaris_relay.testbed.scenario.runner import run_scenario

VARIANTS = {"fifo-at-main": ("backup-only", "P4"), "no-commit": ("ocean-cut-stages", "P3")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variant", choices=VARIANTS)
    variant = parser.parse_args().variant
    scenario_name, promise = VARIANTS[variant]
    search_path = [str(Path(__file__).resolve().with_name("patches")), os.environ.get("PYTHONPATH")]
    os.environ.update(PYTHONPATH=os.pathsep.join(filter(None, search_path)), POLARIS_CONTRAST=variant)
    options = ClusterOptions(network="netns")
    report = asyncio.run(run_scenario(load_scenario(scenario_name), options=options, on_progress=print))
    print_report(report)
    if not any(messages for name, messages in report.violations.items() if name.startswith(promise)):
        sys.exit(f"{promise} held, although variant={variant} should violate it")


if __name__ == "__main__":
    main()
