"""Alert latency that one relay, ledger or gateway adds when it is killed or paused in the middle of an image.

Frames are 60 MB and links are emulated at packet level. Three healthy images give the baseline. Each
fault starts at a seeded random delay after the first file has reached the summit. Takes about 5 minutes.
"""

import argparse
import itertools
import os
import random
import statistics
import sys

from polaris_relay.cli.scenario import execute_scenario, print_report
from polaris_relay.testbed.scenario.definition import (
    CameraTable,
    Fault,
    Scenario,
    StageTrigger,
    SubscriberTable,
)

MAX_ADDED_LATENCY_S = 5.0
HEALTHY_IMAGE_COUNT = 3
CADENCE_S = 10.0
FAULT_DURATION_S = 9.0
MAX_FAULT_DELAY_S = 0.6


def create_scenario(seed: int) -> Scenario:
    rng = random.Random(seed)
    nodes = (f"relay-{seed % 2}", "ledger", "gateway-0")
    faults = tuple(
        Fault(
            at_s=rng.uniform(0, MAX_FAULT_DELAY_S),
            after=StageTrigger(2 * index + HEALTHY_IMAGE_COUNT, "summit", "first_file"),
            duration_s=FAULT_DURATION_S,
            nodes=(f"{site}-{node}",),
            action=action,
        )
        for index, (action, node, site) in enumerate(
            itertools.product(("kill", "pause"), nodes, ("base", "main"))
        )
    )
    return Scenario(
        CameraTable(exposure_count=2 * len(faults) + HEALTHY_IMAGE_COUNT, cadence_s=CADENCE_S, seed=seed),
        subscribers=(SubscriberTable("library", "base"), SubscriberTable("library", "main")),
        faults=faults,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="also selects the relay: seed modulo 2")
    scenario = create_scenario(parser.parse_args().seed)
    report = execute_scenario(scenario, None, "netns")
    print_report(report)
    latencies = [image.alert_latency_s for image in report.images]
    healthy_s = statistics.median(latencies[:HEALTHY_IMAGE_COUNT])
    print(f"\nload_average={os.getloadavg()[1]:.1f} healthy_latency_s={healthy_s:.2f}")
    added_latencies = [latencies[fault.after.image_index] - healthy_s for fault in scenario.faults]
    for fault, added_s in zip(scenario.faults, added_latencies, strict=True):
        print(f"{fault!s:24} added_latency_s={added_s:.2f}")
    print(f"max_added_latency_s={max(added_latencies):.2f}")
    fault_times = [event.time_s for event in report.fault_events if not event.is_recovery]
    for fault, time_s in zip(scenario.faults, fault_times, strict=True):
        if time_s > report.images[fault.after.image_index].first_delivery.received_s:
            sys.exit(f"the figures are invalid: '{fault}' came after the delivery of its image")
    has_waited_for_restart = max(added_latencies) + healthy_s > FAULT_DURATION_S
    if not report.is_passed or has_waited_for_restart or max(added_latencies) > MAX_ADDED_LATENCY_S:
        sys.exit(f"a check failed, or the added latency is above limit_s={MAX_ADDED_LATENCY_S:g}")


if __name__ == "__main__":
    main()
