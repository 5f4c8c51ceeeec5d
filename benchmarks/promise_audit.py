"""The promise audit: 500 images and 220 random, overlapping faults on 14 real nodes. About 12 minutes.

Needs root on Linux, loop devices, mkfs.ext4 and a C compiler. docs/guarantees.md describes the checks.
"""

import argparse
import os
import sys
import time
from collections import Counter
from pathlib import Path

import msgspec

from polaris_relay.cli.signals import run_until_signal
from polaris_relay.testbed.audit.checks import CHECKS
from polaris_relay.testbed.audit.record import AuditRecord
from polaris_relay.testbed.audit.run import AuditOptions, run_audit
from polaris_relay.testbed.audit.workload import STANDIN_INTERVAL

MAX_PRINTED_VIOLATIONS = 12


def print_progress(message: str) -> None:
    print(time.strftime("%H:%M:%S", time.gmtime()), message, flush=True)


def print_coverage(record: AuditRecord) -> None:
    deliveries = [delivery for subscriber in record.run.subscribers for delivery in subscriber.deliveries]
    counts = {
        "faults": Counter(injected.fault.kind for injected in record.faults),
        "copy_reports": Counter(report.claim for report in record.copy_reports),
        "deliveries": Counter("late" if delivery.is_late else "on_time" for delivery in deliveries),
        "batches": Counter({delivery.image_id: delivery.processing_site for delivery in deliveries}.values()),
    }
    print(f"\nimage_count={len(record.run.images)} load_average={os.getloadavg()[1]:.0f}")
    for name, counter in counts.items():
        print(f"{name}={counter.total()}:", *(f"{key}={count}" for key, count in sorted(counter.items())))
    evicted_count = sum(report.is_evicted_after_request for report in record.copy_reports)
    print(f"evicted_after_request_count={evicted_count}")
    print(f"incomplete_batch_count={sum(bool(batch.wrong_detectors) for batch in record.batches.values())}")
    print(f"node_exit_count={sum(node.restart_count for node in record.nodes.values())}\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new directory for logs, disk images and record.json")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--image-count", type=int, default=500)
    parser.add_argument("--fault-count", type=int, default=220)
    parser.add_argument("--cadence-s", type=float, default=1.0)
    parser.add_argument(
        "--standin-interval",
        type=int,
        default=STANDIN_INTERVAL,
        help="one image in this many is a 60 MB frame (default: %(default)s)",
    )
    arguments = vars(parser.parse_args())
    if arguments["standin_interval"] < 1:
        parser.error(f"--standin-interval must be at least 1, got {arguments['standin_interval']}")
    directory = arguments.pop("directory").resolve()
    directory.mkdir(parents=True)
    record = run_until_signal(run_audit(AuditOptions(**arguments), directory, print_progress))
    if record is None:
        sys.exit("interrupted")
    (directory / "record.json").write_bytes(msgspec.json.encode(record))
    print_coverage(record)
    violations = {name: list(check(record)) for name, check in CHECKS.items()}
    for name, messages in violations.items():
        print(f"{'FAIL' if messages else 'pass'}  {name}: violation_count={len(messages)}")
        for message in messages[:MAX_PRINTED_VIOLATIONS]:
            print(f"        {message}")
    sys.exit(any(violations.values()))


if __name__ == "__main__":
    main()
