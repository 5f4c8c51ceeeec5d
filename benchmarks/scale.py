"""Measures a running cluster with a large catalog, a large backlog, or images of unusual shape.

    catalog    idle CPU, link traffic, alert latency, status and restart times; the primary link is down
    catch-up   drain rate at main and archive after an outage, while observing continues
    files      ingest and replication time of one image, through Python and the command line

Every mode reports peak memory, and checks the alerts or the stored bytes. Linux only. Examples:

    python benchmarks/scale.py catalog --history 3650000 --backlog 4000 --directory /dev/shm
    python benchmarks/scale.py catch-up --backlog 200 --directory /dev/shm
    python benchmarks/scale.py files --file-count 20000 --file-kb 1
"""

import argparse
import asyncio
import contextlib
import filecmp
import itertools
import math
import os
import re
import statistics
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Collection
from pathlib import Path

from scale_stores import Dataset, create_sequences, write_stores

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.model.api import SiteStatus
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.config import NodeRole
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.records import decode_record
from polaris_relay.storage.batch_store import get_batch_path
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.network.conditions import DIRECTIONS, LinkChange
from polaris_relay.testbed.sky import PROFILES, SyntheticExposure, SyntheticSky
from polaris_relay.testbed.sky.scoring import score_results

PRIMARY_LINK, BACKUP_LINK = "base-main-primary", "base-main-backup"
RESTARTED_NODES = (
    "summit-ledger",
    "base-ledger",
    "main-ledger",
    "base-relay-1",
    "main-relay-1",
    "base-gateway-0",
)
SETTLING_S = 12
MIN_SCORE = 0.98
POLL_INTERVAL_S = 0.2
TIMEOUT_S = 600


def list_process_directories(cluster: LocalCluster, node_name: str) -> list[Path]:
    """Return the /proc entries of the node and of its store process, without workers."""
    pid = cluster.get_pid(node_name)
    children = (
        Path("/proc", child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    )
    stores = [child for child in children if "store_process" in (child / "cmdline").read_text()]
    return [Path(f"/proc/{pid}"), *stores]


def read_cpu_seconds(cluster: LocalCluster, node_name: str) -> float:
    lines = ((directory / "stat").read_text() for directory in list_process_directories(cluster, node_name))
    ticks = (int(value) for line in lines for value in line.rpartition(")")[2].split()[11:13])
    return sum(ticks) / os.sysconf("SC_CLK_TCK")


def read_peak_mib(cluster: LocalCluster, node_name: str) -> float:
    texts = ((directory / "status").read_text() for directory in list_process_directories(cluster, node_name))
    return sum(map(int, re.findall(r"VmHWM:\s+(\d+)", "".join(texts)))) / 1024


def print_by_role(cluster: LocalCluster, label: str, get_value: Callable[[str], float]) -> None:
    """Print the range of a figure over the nodes of each role. Worker processes are excluded."""
    parts = []
    for role in NodeRole:
        values = [get_value(name) for name, node in cluster.config.nodes.items() if node.role is role]
        parts.append(f"{role}={min(values):.1f}..{max(values):.1f}")
    print(f"{label}:", *parts, f"load={os.getloadavg()[0]:.0f}", flush=True)


@contextlib.asynccontextmanager
async def report_usage(cluster: LocalCluster, label: str) -> AsyncIterator[None]:
    start_time = time.monotonic()
    cpu_s = {name: read_cpu_seconds(cluster, name) for name in cluster.config.nodes}
    counters = {
        direction: await cluster.get_link_counters(BACKUP_LINK, direction) for direction in DIRECTIONS
    }
    yield
    if exited := [name for name in cluster.config.nodes if cluster.get_restart_count(name)]:
        raise AssertionError(f"nodes exited during the measurement: {exited}")
    elapsed_s = time.monotonic() - start_time
    print_by_role(
        cluster,
        f"{label} cpu_percent",
        lambda name: 100 * (read_cpu_seconds(cluster, name) - cpu_s[name]) / elapsed_s,
    )
    print_by_role(cluster, f"{label} peak_mib", lambda name: read_peak_mib(cluster, name))
    rates = []
    for direction, before in counters.items():
        after = await cluster.get_link_counters(BACKUP_LINK, direction)
        rates.append(f"{direction}={(after.delivered_bytes - before.delivered_bytes) * 8e-6 / elapsed_s:.2f}")
    print(f"{label} backup_mbps:", *rates, flush=True)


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


class Camera:
    """Ingests `standin` exposures, and times and checks their batches at a subscriber of the base site."""

    def __init__(self, directory: Path, exposure_count: int) -> None:
        sky = SyntheticSky(PROFILES["standin"], seed=1)
        self._journal_directory = directory / "journal"
        self._reference_paths = sky.write_reference(directory / "reference", thread_count=4)
        self.exposures = [
            sky.write_exposure(directory / f"exposure-{index}", index, thread_count=4)
            for index in range(exposure_count)
        ]
        self.image_count = 0

    async def add_reference(self, cluster: LocalCluster) -> None:
        async with AsyncIngestClient(cluster.config, self._journal_directory) as client:
            await client.add_reference(self._reference_paths, "reference", timeout_s=TIMEOUT_S)

    async def report_latency(self, cluster: LocalCluster, label: str, arguments: argparse.Namespace) -> None:
        access = cluster.list_gateway_urls("base"), cluster.subscriber_token, cluster.ca_path
        latencies = []
        async with (
            report_usage(cluster, label),
            AsyncIngestClient(cluster.config, self._journal_directory) as client,
            AsyncSubscriber(*access) as subscriber,
            contextlib.aclosing(aiter(subscriber)) as batches,
            asyncio.timeout(TIMEOUT_S),
        ):
            await client.open_connections()
            for exposure in itertools.islice(itertools.cycle(self.exposures), arguments.images):
                next_batch = asyncio.ensure_future(anext(batches))
                await asyncio.sleep(1)
                self.image_count += 1
                image_id, readout_time = f"fresh-{self.image_count}", time.time()
                status = await client.ingest_image(exposure.paths, image_id, readout_time=readout_time)
                batch = await next_batch
                latencies.append(batch.lag_s)
                await asyncio.sleep(max(1, readout_time + arguments.cadence_s - 1 - time.time()))
                path = get_batch_path(
                    cluster.list_data_directories("base-ledger")[0], status.manifests[0].sequence
                )
                check_batch(path, batch.batch_digest, exposure)
        values = " ".join(f"{latency:.2f}" for latency in latencies)
        print(f"{label} latency_s: median={statistics.median(latencies):.2f} all={values}", flush=True)


def check_batch(path: Path, delivered_digest: str, exposure: SyntheticExposure) -> None:
    committed = decode_record(path.read_bytes(), CommittedBatch)
    score = score_results(committed.decode_batch().results, exposure.truth)
    if committed.digest != delivered_digest or min(score.completeness, score.purity) < MIN_SCORE:
        raise AssertionError(f"wrong batch: path={path} delivered_digest={delivered_digest} score={score}")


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
        backlog_paths=camera.exposures[0].paths,
        is_backlog_announced=arguments.mode == "catalog",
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
        print("restart_s:", *[f"{name}={await time_restart(cluster, name):.1f}" for name in RESTARTED_NODES])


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
    modes = {"catalog": measure_catalog, "catch-up": measure_catch_up, "files": measure_files}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mode", choices=modes)
    parser.add_argument("--history", type=int, default=0, help="images that every site holds")
    parser.add_argument("--epochs", type=int, default=1000, help="summit restarts during the history")
    parser.add_argument("--backlog", type=int, default=0, help="60 MB images that main and archive lack")
    parser.add_argument("--images", type=int, default=8, help="new images of each latency measurement")
    parser.add_argument("--healthy", action="store_true", help="also time alerts before the primary is cut")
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
