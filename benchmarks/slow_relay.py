"""Alert latency while one relay, or only its pipeline workers, runs for a fraction of the time.

SIGSTOP and SIGCONT alternate, as on a virtual machine whose host takes its processors. Frames are 60 MB.
"""

import argparse
import asyncio
import contextlib
import os
import signal
import sys
import tempfile
from pathlib import Path

from polaris_relay.cli.scenario import print_report
from polaris_relay.deployment.topology import OCEAN_LINKS
from polaris_relay.testbed.cluster_control import StatusCommand, send_command
from polaris_relay.testbed.scenario.definition import CameraTable, Fault, Scenario, SubscriberTable
from polaris_relay.testbed.scenario.runner import run_scenario


def list_process_tree(pid: int) -> list[int]:
    children = " ".join(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")).split()
    return [pid, *(descendant for child in children for descendant in list_process_tree(int(child)))]


def signal_processes(relay_pid: int, command_substring: str, signal_number: int) -> None:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for pid in list_process_tree(relay_pid):
            if command_substring in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, signal_number)


async def throttle_relay(
    directory: Path, arguments: argparse.Namespace, has_first_batch: asyncio.Event
) -> None:
    """Throttle from the first batch until one cadence after the last exposure."""
    await has_first_batch.wait()
    pid = (await asyncio.to_thread(send_command, directory, StatusCommand())).nodes[arguments.relay].pid
    command_substring = "fork_server" if arguments.workers_only else ""
    duration_s = arguments.images * arguments.cadence_s
    for _ in range(int(duration_s / (arguments.stop_s + arguments.run_s))):
        signal_processes(pid, command_substring, signal.SIGSTOP)
        await asyncio.sleep(arguments.stop_s)
        signal_processes(pid, command_substring, signal.SIGCONT)
        await asyncio.sleep(arguments.run_s)


async def run_benchmark(directory: Path, arguments: argparse.Namespace) -> bool:
    outage = Fault(links=OCEAN_LINKS, duration_s=arguments.images * arguments.cadence_s)
    scenario = Scenario(
        CameraTable(exposure_count=arguments.images, cadence_s=arguments.cadence_s),
        subscribers=(SubscriberTable("library", "base"),),
        faults=(outage,) if arguments.ocean_down else (),
    )
    has_first_batch = asyncio.Event()
    throttle = asyncio.create_task(throttle_relay(directory, arguments, has_first_batch))
    report = await run_scenario(
        scenario, directory, on_progress=lambda line: has_first_batch.set() if "alerts from" in line else None
    )
    await throttle
    print_report(report)
    print("latencies_s:", *(f"{image.alert_latency_s:.1f}" for image in report.images))
    print("backup_tasks:", report.counters["base-ledger"].get("backup_tasks", 0))
    return report.is_passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--relay", default="base-relay-1")
    parser.add_argument("--workers-only", action="store_true")
    parser.add_argument("--ocean-down", action="store_true")
    parser.add_argument("--stop-s", type=float, default=0.5)
    parser.add_argument("--run-s", type=float, default=0.02)
    parser.add_argument("--images", type=int, default=10)
    parser.add_argument("--cadence-s", type=float, default=8.0)
    with tempfile.TemporaryDirectory(prefix="polaris-") as directory:
        sys.exit(not asyncio.run(run_benchmark(Path(directory), parser.parse_args())))


if __name__ == "__main__":
    main()
