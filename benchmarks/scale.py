"""Measures a running cluster with a large catalog, a large backlog, or images of unusual shape.

    catalog    idle CPU, link traffic, alert latency, status and restart times; the primary link is down
    catch-up   drain rate at main and archive after an outage, while observing continues
    small      with a backlog of small images: alert latency while the ocean is cut, restarts, catch-up rate
    files      ingest and replication time of one image, through Python and the command line

Every mode reports peak memory, and checks the alerts or the stored bytes. Linux only. Examples:

    python benchmarks/scale.py catalog --history 3650000 --backlog 4000 --directory /dev/shm
    python benchmarks/scale.py catalog --backlog 200 --subscribers 5000 --workers 6 --directory /dev/shm
    python benchmarks/scale.py catch-up --backlog 200 --directory /dev/shm
    python benchmarks/scale.py small --backlog 3200000 --directory /dev/shm
    python benchmarks/scale.py files --file-count 20000 --file-kb 1
"""

import argparse
import asyncio
import contextlib
import filecmp
import itertools
import math
import os
import sys
import tempfile
import time
from collections.abc import Callable, Collection
from pathlib import Path

from scale_camera import TIMEOUT_S, Camera
from scale_stores import COMPLETE_BACKLOG_COUNT, Dataset, create_sequences, write_stores
from scale_usage import report_usage

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.api import SiteStatus
from polaris_relay.model.errors import RetryableError
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.network.conditions import LinkChange

PRIMARY_LINK = "base-main-primary"
OCEAN_LINKS = (PRIMARY_LINK, "base-main-backup", "base-archive")
RESTARTED_NODES = (
    "summit-ledger",
    "base-ledger",
    "main-ledger",
    "base-relay-1",
    "main-relay-1",
    "base-gateway-0",
)
SETTLING_S = 12
POLL_INTERVAL_S = 0.2


async def time_command(cluster: LocalCluster, *arguments: str) -> float:
    start_time = time.monotonic()
    command = [sys.executable, "-m", "polaris_relay", *arguments, "--config", str(cluster.config_path)]
    process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.DEVNULL)
    if await process.wait():
        raise AssertionError(f"command failed: arguments={arguments} exit_code={process.returncode}")
    return time.monotonic() - start_time


async def wait_for_status(
    cluster: LocalCluster, site: str, condition: Callable[[SiteStatus], bool]
) -> SiteStatus:
    async with asyncio.timeout(TIMEOUT_S), AsyncOperatorClient(cluster.config) as operator:
        while True:
            with contextlib.suppress(RetryableError):
                if condition(status := await operator.get_site_status(site)):
                    return status
            await asyncio.sleep(POLL_INTERVAL_S)


async def wait_for_images(cluster: LocalCluster, site: str, image_count: int) -> None:
    await wait_for_status(
        cluster,
        site,
        lambda status: (
            status.held_count >= image_count and status.is_recovered and not status.unreachable_sites
        ),
    )


def check_copies(cluster: LocalCluster, site: str, image_ids: Collection[str], paths: list[Path]) -> None:
    originals, matches = {path.name: path for path in paths}, set()
    for directory in cluster.list_data_directories(site):
        for path in directory.glob("images/*/*/*"):
            if path.parent.name in image_ids and filecmp.cmp(path, originals[path.name], shallow=False):
                matches.add((path.parent.name, path.name))
    if len(matches) != len(image_ids) * len(paths):
        raise AssertionError(f"files are missing or differ: site={site} identical_count={len(matches)}")


def create_cluster(
    directory: Path, camera: Camera, arguments: argparse.Namespace
) -> tuple[LocalCluster, Dataset]:
    history_paths = [directory / f"history-{index}.dat" for index in range(2)]
    for path in history_paths:
        path.write_bytes(os.urandom(1000))
    dataset = Dataset(
        history=create_sequences(arguments.history, range(arguments.epochs)),
        backlog=create_sequences(arguments.backlog, range(arguments.epochs, arguments.epochs + 1)),
        history_paths=history_paths,
        backlog_paths=history_paths if arguments.mode == "small" else camera.exposures[0].paths,
        is_backlog_announced=arguments.mode != "catch-up",
    )
    options = ClusterOptions(worker_count=arguments.workers)
    if dataset.history or dataset.backlog:
        write_stores(plan_cluster(options).config, directory / "cluster", dataset)
    return LocalCluster(directory / "cluster", options), dataset


async def time_restart(cluster: LocalCluster, node_name: str) -> float:
    """Return the time from the start of a killed node until it is ready and its site has every receipt."""
    site = cluster.config.nodes[node_name].site
    before = await wait_for_status(cluster, site, lambda status: True)
    await cluster.kill_nodes(node_name)
    start_time = time.monotonic()
    await cluster.start_nodes(node_name)
    await cluster.wait_until_ready(node_name)
    await wait_for_images(cluster, site, before.held_count)
    return time.monotonic() - start_time


async def measure_catalog(directory: Path, arguments: argparse.Namespace) -> None:
    camera = Camera(directory, exposure_count=2)
    cluster, _ = create_cluster(directory, camera, arguments)
    async with cluster:
        await camera.add_reference(cluster)
        if arguments.healthy:
            await camera.report_latency(cluster, "healthy", arguments)
        await cluster.change_link(PRIMARY_LINK, LinkChange(state="down"))
        await asyncio.sleep(SETTLING_S)
        async with report_usage(cluster, "idle"):
            await asyncio.sleep(arguments.idle_s)
        await camera.report_latency(cluster, "backup-only", arguments)
        status = await wait_for_status(cluster, "main", lambda status: True)
        if status.image_count < arguments.history + arguments.backlog + camera.image_count:
            raise AssertionError(f"main has lost manifests: image_count={status.image_count}")
        print(f"main: image_count={status.image_count} backlog_count={status.backlog_count}")
        print("status_command_s:", *[f"{await time_command(cluster, 'status'):.2f}" for _ in range(3)])
        for name in RESTARTED_NODES:
            print(f"restart_s: {name}={await time_restart(cluster, name):.1f}")


async def measure_catch_up(directory: Path, arguments: argparse.Namespace) -> None:
    camera = Camera(directory, exposure_count=2)
    cluster, dataset = create_cluster(directory, camera, arguments)

    async def run_camera() -> None:
        await camera.add_reference(cluster)
        await camera.report_latency(cluster, "observing", arguments)

    async def report_progress(site: str) -> None:
        start_time, times = time.monotonic(), []
        for quarter in range(1, 4):
            await wait_for_images(cluster, site, len(dataset.history) + arguments.backlog * quarter // 4)
            times.append(f"{25 * quarter}%={time.monotonic() - start_time:.1f}")
        await wait_for_status(cluster, site, lambda status: status.backlog_count == 0)
        print(f"{site} drain_s:", *times, f"100%={time.monotonic() - start_time:.1f}", flush=True)

    async with cluster, report_usage(cluster, "catch-up"):
        await asyncio.gather(run_camera(), report_progress("main"), report_progress("archive"))
    for site in ("main", "archive"):
        check_copies(cluster, site, set(map(str, dataset.backlog)), dataset.backlog_paths)


async def measure_small_backlog(directory: Path, arguments: argparse.Namespace) -> None:
    camera = Camera(directory, exposure_count=2)
    cluster, dataset = create_cluster(directory, camera, arguments)

    async def count_held_images() -> int:
        return (await wait_for_status(cluster, "archive", lambda status: True)).held_count

    async with cluster:
        async with report_usage(cluster, "catch-up"):
            start_time, start_count = time.monotonic(), await count_held_images()
            image_count = min(arguments.backlog, COMPLETE_BACKLOG_COUNT // 4)
            await wait_for_images(cluster, "archive", len(dataset.history) + image_count)
            rate = (await count_held_images() - start_count) / (time.monotonic() - start_time)
            print(f"catch_up_images_per_s={rate:.0f}")
        for link in OCEAN_LINKS:
            await cluster.change_link(link, LinkChange(state="down"))
        await camera.add_reference(cluster)
        await camera.report_latency(cluster, "ocean-cut", arguments)
        status = await wait_for_status(cluster, "main", lambda status: True)
        print(f"main: image_count={status.image_count} backlog_count={status.backlog_count}")
        for link in OCEAN_LINKS:
            await cluster.change_link(link, LinkChange(state="up"))
        print("status_command_s:", *[f"{await time_command(cluster, 'status'):.2f}" for _ in range(3)])
        for name in RESTARTED_NODES:
            print(f"restart_s: {name}={await time_restart(cluster, name):.1f}")
    oldest_ids = set(map(str, itertools.islice(dataset.backlog, image_count // 2)))
    for site in ("main", "archive"):
        check_copies(cluster, site, oldest_ids, dataset.backlog_paths)


def write_random_files(directory: Path, file_count: int, file_kb: int) -> list[Path]:
    directory.mkdir()
    paths = [directory / f"D{index:05}.fits" for index in range(file_count)]
    cards = {"SIMPLE": "T", "BITPIX": 8, "NAXIS": 2, "NAXIS1": 2880, "NAXIS2": math.ceil(file_kb / 2.88)}
    header = "".join(f"{key:8}= {value:>20}".ljust(80) for key, value in cards.items()) + "END"
    for path in paths:
        with path.open("wb") as stream:
            stream.write(header.ljust(2880).encode())
            row = os.urandom(2872)
            stream.writelines(index.to_bytes(8) + row for index in range(math.ceil(file_kb / 2.88)))
    return paths


async def measure_files(directory: Path, arguments: argparse.Namespace) -> None:
    paths = write_random_files(directory / "frame", arguments.file_count, arguments.file_kb)
    async with LocalCluster(directory / "cluster", ClusterOptions(worker_count=1)) as cluster:
        for image_count, interface in enumerate(arguments.interfaces, start=1):
            async with report_usage(cluster, interface):
                if arguments.outage:
                    await cluster.change_link("summit-base", LinkChange(state="down"))
                start_time = time.monotonic()
                if interface == "cli":
                    await time_command(cluster, "ingest", str(directory / "frame"), "--image-id", interface)
                else:
                    async with AsyncIngestClient(cluster.config, directory / "journal") as client:
                        await client.ingest_image(paths, interface)
                ingest_s = time.monotonic() - start_time
                await cluster.change_link("summit-base", LinkChange(state="up"))
                for site in cluster.config.sites:
                    await wait_for_images(cluster, site, image_count)
                print(
                    f"{interface} ingest_s={ingest_s:.1f} four_copies_s={time.monotonic() - start_time:.1f}"
                )
    for site in cluster.config.sites:
        check_copies(cluster, site, arguments.interfaces, paths)


def main() -> None:
    modes = {
        "catalog": measure_catalog,
        "catch-up": measure_catch_up,
        "small": measure_small_backlog,
        "files": measure_files,
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mode", choices=modes)
    parser.add_argument("--history", type=int, default=0, help="images that every site holds")
    parser.add_argument("--epochs", type=int, default=1000, help="summit restarts during the history")
    parser.add_argument(
        "--backlog", type=int, default=0, help="images (60 MB unless small) that main and archive lack"
    )
    parser.add_argument("--images", type=int, default=8, help="new images of each latency measurement")
    parser.add_argument("--healthy", action="store_true", help="also time alerts before the primary is cut")
    parser.add_argument("--subscribers", type=int, default=1, help="the first is at base, the second at main")
    parser.add_argument("--cadence-s", type=float, default=5)
    parser.add_argument("--idle-s", type=float, default=16)
    parser.add_argument("--workers", type=int, default=2, help="worker processes of each relay and gateway")
    parser.add_argument("--file-count", type=int, default=5000)
    parser.add_argument("--file-kb", type=int, default=1)
    parser.add_argument("--outage", action="store_true", help="cut the summit off during the ingest")
    parser.add_argument("--interfaces", nargs="+", choices=["python", "cli"], default=["python", "cli"])
    parser.add_argument("--directory", type=Path, help="parent of the temporary data directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        asyncio.run(modes[arguments.mode](Path(directory), arguments))


if __name__ == "__main__":
    main()
