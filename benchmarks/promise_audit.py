"""The promise audit: 500 images and 220 random, overlapping faults on 14 or 30 real nodes. About 12 minutes.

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
from polaris_relay.testbed.audit.checks import CHECKS, compute_delays_s
from polaris_relay.testbed.audit.phases import PHASES
from polaris_relay.testbed.audit.record import AuditRecord
from polaris_relay.testbed.audit.run import DRAIN_TIMEOUT_S, AuditOptions, run_audit
from polaris_relay.testbed.audit.workload import STANDIN_INTERVAL

MAX_PRINTED_VIOLATIONS = 12
MAX_PRINTED_DELAYS = 6


def print_progress(message: str) -> None:
    print(time.strftime("%H:%M:%S", time.gmtime()), message, flush=True)


def print_coverage(record: AuditRecord) -> None:
    deliveries = [delivery for subscriber in record.run.subscribers for delivery in subscriber.deliveries]
    counts = {
        "faults": Counter(injected.fault.kind for injected in record.faults),
        "bucket_faults": Counter(record.bucket_fault_counts),
        "methods": Counter(item.plan.method for item in record.submissions.values()),
        "disturbances": Counter(item.plan.disturbance for item in record.submissions.values()),
        "costly_requests": Counter(record.costly_request_counts),
        "named_reasons": Counter(
            status for batch in record.batches.values() for status in batch.problems.values()
        ),
        "copy_reports": Counter(report.claim for report in record.copy_reports),
        "deliveries": Counter("late" if delivery.is_late else "on_time" for delivery in deliveries),
        "batches": Counter({delivery.image_id: delivery.processing_site for delivery in deliveries}.values()),
    }
    print(f"\nimage_count={len(record.run.images)} load_average={os.getloadavg()[1]:.0f}")
    for name, counter in counts.items():
        print(f"{name}={counter.total()}:", *(f"{key}={count}" for key, count in sorted(counter.items())))
    evicted_count = sum(report.is_evicted_after_request for report in record.copy_reports)
    print(f"evicted_after_request_count={evicted_count}")
    print(f"supplement_count={sum(bool(batch.parent_image_id) for batch in record.batches.values())}")
    print(f"compared_detector_count={sum(len(batch.correct_detectors) for batch in record.batches.values())}")
    print("listed_files:", *(f"{site}={len(files)}" for site, files in record.feeds.listed_files.items()))
    withdrawal_counts = record.program.withdrawal_counts
    print(f"private_image_count={len(withdrawal_counts)} withdrawal_count={sum(withdrawal_counts.values())}")
    delays_s = Counter(compute_delays_s(record)).most_common(MAX_PRINTED_DELAYS)
    print("longest_delays_with_a_path:", *(f"{image_id}={delay_s:.1f}" for image_id, delay_s in delays_s))
    print(f"node_exit_count={sum(node.restart_count for node in record.nodes.values())}\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new directory for logs, disk images and results")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--image-count", type=int, default=500, help="with 0, only --extra-faults run")
    parser.add_argument("--fault-count", type=int, default=220)
    parser.add_argument("--cadence-s", type=float, default=1.0)
    parser.add_argument(
        "--standin-interval",
        type=int,
        default=STANDIN_INTERVAL,
        help="one image in this many is a 60 MB frame (default: %(default)s)",
    )
    parser.add_argument(
        "--ledgers-per-site",
        type=int,
        choices=(1, 3),
        default=1,
        help="with 3, each site has three hosts, and one of them dies for good",
    )
    parser.add_argument(
        "--host-replacement-s",
        type=float,
        default=0.0,
        help="time after which an operator starts an empty host in place of a dead one (default: never)",
    )
    parser.add_argument(
        "--drain-timeout-s",
        type=float,
        default=DRAIN_TIMEOUT_S,
        help="time after the last readout in which the cluster must repair everything (default: %(default)s)",
    )
    parser.add_argument(
        "--python",
        dest="python_path",
        default=sys.executable,
        help="interpreter with the release to audit, for the nodes and all clients (default: this one)",
    )
    parser.add_argument(
        "--extra-faults",
        nargs="+",
        type=lambda name: PHASES.get(name, name),
        choices=list(PHASES.values()),
        default=[],
        help="phases to run after the random faults, in this order",
    )
    parser.add_argument(
        "--loss-after-death",
        dest="allows_loss_after_death",
        action="store_true",
        help="let ledgers lose their disks also after a host has died",
    )
    parser.add_argument(
        "--object-store",
        dest="has_object_store",
        action="store_true",
        help="keep the archive's images in a MinIO bucket that fails too; needs `minio` on PATH",
    )
    parser.add_argument(
        "--no-consumers",
        dest="has_consumers",
        action="store_false",
        help="omit the arrivals feeds and the private program, which release 0.6.0 lacks",
    )
    arguments = vars(parser.parse_args())
    if arguments["standin_interval"] < 1:
        parser.error(f"--standin-interval must be at least 1, got {arguments['standin_interval']}")
    if not arguments["image_count"] and not arguments["extra_faults"]:
        parser.error("--image-count 0 needs --extra-faults")
    directory = arguments.pop("directory").resolve()
    directory.mkdir(parents=True)
    record = run_until_signal(run_audit(AuditOptions(**arguments), directory, print_progress))
    if record is None:
        sys.exit("interrupted")
    (directory / "record.json").write_bytes(msgspec.json.encode(record))
    print_coverage(record)
    violations = {name: list(check(record)) for name, check in CHECKS.items()}
    (directory / "violations.json").write_bytes(msgspec.json.format(msgspec.json.encode(violations)))
    for name, messages in violations.items():
        print(f"{'FAIL' if messages else 'pass'}  {name}: violation_count={len(messages)}")
        for message in messages[:MAX_PRINTED_VIOLATIONS]:
            print(f"        {message}")
    sys.exit(any(violations.values()))


if __name__ == "__main__":
    main()
