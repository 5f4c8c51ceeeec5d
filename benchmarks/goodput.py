"""Goodput of Polaris Relay and of other movers, with the same files on the same packet-level link.

Needs root. A MOVER is polaris, s3, rsync, gridftp or hdtn, with optional arguments for `prepare_transfer`
in its module in movers/. Movers alternate, and every copy is compared with its source. Example:

    python benchmarks/goodput.py polaris:relays=2 gridftp:streams=8,processes=4 rsync:processes=32

overall_mbps covers the whole transfer with its set-up. sustained_mbps covers the time from 25% to 85% of the
bytes. Both divide by the time for which the link was up.
"""

import argparse
import asyncio
import filecmp
import importlib
import itertools
import os
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np
from movers.common import PreparedTransfer, Workload

from polaris_relay.cli.signals import run_until_signal
from polaris_relay.testbed.network.conditions import LinkChange, LinkConditions

SAMPLE_INTERVAL_S = 0.25
SUSTAINED_RANGE = (0.25, 0.85)


class Flap(NamedTuple):
    up_s: float
    cut_s: float
    resets_connections: bool


class Sample(NamedTuple):
    uptime_s: float
    received_bytes: int


def write_source_files(directory: Path, file_count: int, file_bytes: int) -> list[Path]:
    directory.mkdir()
    generator = np.random.default_rng().bit_generator
    paths = [directory / f"file-{index:06}.bin" for index in range(file_count)]
    for path in paths:
        with path.open("wb") as file:
            while size_bytes := min(file_bytes - file.tell(), 1024**2):
                file.write(generator.random_raw(size_bytes // 8 + 1).view(np.uint8)[:size_bytes])
            os.fdatasync(file.fileno())  # Writeback must not compete with the first mover.
    return paths


def count_identical_copies(source_paths: list[Path], output_directories: list[Path]) -> int:
    copies = {path.name: path for directory in output_directories for path in directory.rglob("*.bin")}
    return sum(
        path.name in copies and filecmp.cmp(path, copies[path.name], shallow=False) for path in source_paths
    )


async def flap_link(transfer: PreparedTransfer, start_time: float, flap: Flap) -> None:
    for cycle_time in itertools.count(start_time, flap.up_s + flap.cut_s):
        await asyncio.sleep(cycle_time + flap.up_s - time.monotonic())
        await transfer.change_link(LinkChange(state="blackhole", reset_connections=flap.resets_connections))
        await asyncio.sleep(cycle_time + flap.up_s + flap.cut_s - time.monotonic())
        await transfer.change_link(LinkChange(state="up"))


def compute_uptime_s(elapsed_s: float, flap: Flap | None) -> float:
    if flap is None:
        return elapsed_s
    cycle_count, remainder_s = divmod(elapsed_s, flap.up_s + flap.cut_s)
    return cycle_count * flap.up_s + min(remainder_s, flap.up_s)


async def sample_transfer(
    transfer: PreparedTransfer, flap: Flap | None, timeout_s: float
) -> tuple[list[Sample], bool]:
    """Run the transfer. Return its progress, and whether it completed within `timeout_s`."""
    samples = [Sample(0.0, await transfer.count_received_bytes())]
    assert samples[0].received_bytes == 0, "bytes arrived before the clock started"
    start_time = time.monotonic()
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(transfer.run_transfer())]
        if flap is not None:
            tasks.append(group.create_task(flap_link(transfer, start_time, flap)))
        is_complete = False
        while not is_complete and time.monotonic() - start_time < timeout_s:
            await asyncio.wait(tasks[:1], timeout=SAMPLE_INTERVAL_S)
            is_complete = tasks[0].done()
            received_bytes = await transfer.count_received_bytes()
            samples.append(Sample(compute_uptime_s(time.monotonic() - start_time, flap), received_bytes))
        for task in tasks:
            task.cancel()
    return samples, is_complete


def compute_sustained_mbps(samples: list[Sample]) -> float:
    uptimes_s, received_bytes = zip(*samples, strict=True)
    bounds_bytes = np.multiply(SUSTAINED_RANGE, received_bytes[-1])
    return np.ptp(bounds_bytes) * 8e-6 / np.ptp(np.interp(bounds_bytes, received_bytes, uptimes_s))


async def measure_mover(mover: str, workload: Workload, arguments: argparse.Namespace) -> None:
    name, _, settings_text = mover.partition(":")
    settings = {
        key: int(value) for key, value in (item.split("=") for item in settings_text.split(",") if item)
    }
    flap = (
        Flap(arguments.flap_s, arguments.cut_s or arguments.flap_s, arguments.reset)
        if arguments.flap_s
        else None
    )
    async with importlib.import_module(f"movers.{name}").prepare_transfer(workload, **settings) as transfer:
        samples, is_complete = await sample_transfer(transfer, flap, arguments.timeout_s)
        load_average = os.getloadavg()[0]
    identical_count = count_identical_copies(workload.source_paths, transfer.output_directories)
    if is_complete and identical_count != arguments.file_count:
        raise RuntimeError(
            f"copies differ: mover={mover} expected={arguments.file_count} actual={identical_count}"
        )
    if arguments.trace:
        print(" ".join(f"{sample.uptime_s:.1f}:{sample.received_bytes / 1e6:.0f}" for sample in samples[::2]))
    print(
        f"{mover} overall_mbps={samples[-1].received_bytes * 8e-6 / samples[-1].uptime_s:.2f} "
        f"sustained_mbps={compute_sustained_mbps(samples):.2f} uptime_s={samples[-1].uptime_s:.1f} "
        f"complete={is_complete} identical_files={identical_count}/{arguments.file_count} "
        f"load_average={load_average:.0f}",
        flush=True,
    )


async def compare_movers(arguments: argparse.Namespace) -> None:
    conditions = LinkConditions(
        arguments.rate_mbps,
        arguments.rtt_ms,
        arguments.loss_percent,
        arguments.queue_ms,
        arguments.reorder_percent,
        arguments.mtu,
    )
    with tempfile.TemporaryDirectory(dir=arguments.directory) as scratch_name:
        os.chmod(scratch_name, 0o755)  # The GridFTP server writes as the user nobody.
        source_directory = Path(scratch_name, "source").absolute()
        source_paths = write_source_files(
            source_directory, arguments.file_count, int(arguments.file_mb * 1e6)
        )
        for mover in arguments.movers * arguments.repeats:
            with tempfile.TemporaryDirectory(dir=source_directory.parent) as run_name:
                os.chmod(run_name, 0o755)
                workload = Workload(source_directory, source_paths, Path(run_name), conditions)
                await measure_mover(mover, workload, arguments)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("movers", metavar="MOVER", nargs="*", default=["polaris"])
    parser.add_argument("--rate-mbps", type=float, default=1000)
    parser.add_argument("--rtt-ms", type=float, default=150)
    parser.add_argument("--loss-percent", type=float, default=1)
    parser.add_argument("--queue-ms", type=float, default=50)
    parser.add_argument("--reorder-percent", type=float, default=0)
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--flap-s", type=float, help="cut the link silently after each uptime of this length")
    parser.add_argument("--cut-s", type=float, help="length of each cut; the default is that of --flap-s")
    parser.add_argument("--reset", action="store_true", help="each cut also resets the connections")
    parser.add_argument("--file-count", type=int, default=64)
    parser.add_argument("--file-mb", type=float, default=32, help="the default is one real-size detector")
    parser.add_argument(
        "--timeout-s", type=float, default=120, help="stop a transfer and report its progress"
    )
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--directory", type=Path, help="scratch space for four times the files' size")
    parser.add_argument("--trace", action="store_true", help="also print progress as SECONDS:MEGABYTES")
    return parser.parse_args()


if __name__ == "__main__":
    run_until_signal(compare_movers(parse_arguments()))
