"""Times science frames through all four sites on emulated links, with the CPU time of each kind of process.

Needs Linux. Encryption, checksums and syncs are on. Every copy is compared with its source, every batch must
have a result for each detector, and every delivery is checked. The first frame is not measured.

A `full` frame takes 30 GB of --directory, and its reference 36 GB. So that a RAM disk suffices, the blocks of
each frame's copies are deallocated after their check, and the scrubber is stopped.

Example: python benchmarks/science_frames.py /tmp/frames --profile full --mtu 9000 --directory /dev/shm
"""

import argparse
import asyncio
import contextlib
import mmap
import os
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blake3 import blake3
from cpu_time import read_cpu_time, read_machine_cpu_time, read_process_cpu_time
from msgspec.structs import replace

from polaris_relay.cli.signals import run_until_signal
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.api import Milestone
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from polaris_relay.testbed.subscriber_load.controller import SubscriberLoad, group_receive_times
from polaris_relay.testbed.subscriber_load.mix import create_standard_mix

SITES = ("summit", "base", "main", "archive")
TIMEOUT_S = 180


def prepare_frames(arguments: argparse.Namespace) -> tuple[list[Path], list[Path]]:
    """Return the files of a reference and of an exposure, which are generated on the first call."""
    directory = arguments.frame_directory / f"{arguments.profile}-{arguments.detector_count}"
    if not directory.exists():
        sky = SyntheticSky(PROFILES[arguments.profile], 1)
        options = {"detectors": range(arguments.detector_count), "thread_count": os.cpu_count()}
        sky.write_reference(directory / "reference", **options)
        sky.write_exposure(directory / "exposure", 0, **options)
    return sorted((directory / "reference").iterdir()), sorted((directory / "exposure").iterdir())


def read_cpu_times(cluster: LocalCluster) -> Counter[str]:
    cpu_times = Counter(machine=read_machine_cpu_time(), client=time.process_time())
    for site in SITES:
        for pid in filter(None, map(cluster.get_pid, cluster.config.list_nodes(site, NodeRole.RELAY))):
            cpu_times[site] += (relay_s := read_process_cpu_time(pid))
            cpu_times["workers"] += read_cpu_time(pid) - relay_s
    return cpu_times


def list_copies(cluster: LocalCluster, site: str, object_id: str) -> list[Path]:
    directories = cluster.list_data_directories(site)
    return [path for directory in directories for path in directory.glob(f"*/*/{object_id}/*")]


def read_last_store_time(cluster: LocalCluster, site: str, object_id: str, file_count: int) -> float | None:
    """Return the Unix time since which `site` has had every file, or None if it lacks one."""
    times: dict[str, float] = {}
    for path in list_copies(cluster, site, object_id):
        with contextlib.suppress(FileNotFoundError):  # A surplus copy has been released.
            times[path.name] = min(path.stat().st_ctime, times.get(path.name, time.time()))
    return max(times.values()) if len(times) == file_count else None


async def wait_for_copies(cluster: LocalCluster, object_id: str, file_count: int) -> dict[str, float]:
    """Return the Unix time of each site's last file. It is read early, because sites move files later."""
    store_times: dict[str, float] = {}
    async with asyncio.timeout(TIMEOUT_S):
        for site in SITES:
            while not (store_time := read_last_store_time(cluster, site, object_id, file_count)):
                await asyncio.sleep(0.5)
            store_times[site] = store_time
    return store_times


async def wait_for_final_copies(cluster: LocalCluster, image_id: str, file_count: int) -> None:
    """Wait until the archive has its second copy, and every other site has released its surplus copies."""
    archive_count = min(len(cluster.config.list_nodes("archive", NodeRole.RELAY)), 2)
    expected = [file_count * (archive_count if site == "archive" else 1) for site in SITES]
    deadline, stable_count = time.monotonic() + TIMEOUT_S, 0
    while stable_count < 12:  # A site verifies its copies for a few seconds before it moves one.
        await asyncio.sleep(0.25)
        actual = [len(list_copies(cluster, site, image_id)) for site in SITES]
        stable_count = stable_count + 1 if actual == expected else 0
        if time.monotonic() > deadline:
            raise TimeoutError(f"wrong numbers of copies: image_id={image_id} {expected=} {actual=}")


def compute_digest(path: Path) -> bytes:
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as content:
        return blake3(content).digest()


def check_and_deallocate_copy(path: Path, expected_digest: bytes) -> None:
    """The file keeps its size and modification time, so that its relay does not fetch it again."""
    if compute_digest(path) != expected_digest:
        raise AssertionError(f"stored file differs: path={path}")
    status = path.stat()
    os.truncate(path, 0)
    os.truncate(path, status.st_size)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def check_copies(cluster: LocalCluster, image_id: str, digests: dict[str, bytes]) -> None:
    paths = [path for site in SITES for path in list_copies(cluster, site, image_id)]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda path: check_and_deallocate_copy(path, digests[path.name]), paths))


async def check_batch(cluster: LocalCluster, image_id: str, detector_count: int) -> str:
    """Return the site that published the batch."""
    async with AsyncSubscriber(*get_gateway_access(cluster.config), start="earliest") as subscriber:
        batch = await anext(batch async for batch in subscriber if batch.image_id == image_id)
    if len({alert.detector for alert in batch.alerts}) != detector_count:
        raise AssertionError(f"a detector has no alerts: image_id={image_id}")
    return batch.processing_site


async def measure_frame(
    cluster: LocalCluster, client: AsyncIngestClient, load: SubscriberLoad, paths: list[Path], index: int
) -> dict[str, float]:
    """Return the seconds from readout to each stage, and CPU seconds."""
    image_id, start_cpu_times = f"image-{index}", read_cpu_times(cluster)
    readout_time, readout_monotonic = time.time(), time.monotonic()
    copy_task = asyncio.create_task(wait_for_copies(cluster, image_id, len(paths)))
    await client.ingest_image(paths, image_id, readout_time=readout_time, wait=Milestone.SAVED)
    figures = {"saved_s": time.monotonic() - readout_monotonic}
    if not await load.wait_for_batches(index + 1, TIMEOUT_S):
        raise TimeoutError(f"a subscriber lacks the batch: image_id={image_id}")
    for site, store_time in (await copy_task).items():
        figures[f"{site}_s"] = store_time - readout_time
    cpu_times = read_cpu_times(cluster) - start_cpu_times
    receive_times = group_receive_times(await load.collect_logs())[image_id]
    figures["first_alert_s"] = min(receive_times) - readout_monotonic
    figures["last_alert_s"] = max(receive_times) - readout_monotonic
    figures["by_main"] = await check_batch(cluster, image_id, len(paths)) == "main"
    return figures | {f"{name}_cpu": cpu_s for name, cpu_s in cpu_times.items()}


def stop_scrubbing(config: ClusterConfig) -> ClusterConfig:
    return replace(config, settings=replace(config.settings, scrub_mb_per_s=1e-6))


def print_figures(label: str, figures: dict[str, float]) -> None:
    print(
        label,
        *(f"{name}={value:.{2 if name.endswith('_s') else 1}f}" for name, value in figures.items()),
        flush=True,
    )


async def measure_frames(directory: Path, arguments: argparse.Namespace) -> None:
    reference_paths, paths = await asyncio.to_thread(prepare_frames, arguments)
    digests, rows = {path.name: compute_digest(path) for path in paths}, []
    options = ClusterOptions(
        profile=arguments.profile,
        mtu=arguments.mtu,
        relays_per_site=arguments.relays,
        edit_config=stop_scrubbing,
    )
    async with (
        LocalCluster(directory / "cluster", options) as cluster,
        AsyncIngestClient(cluster.config, directory / "journal") as client,
        SubscriberLoad(
            get_gateway_access(cluster.config), create_standard_mix(arguments.subscribers)
        ) as load,
    ):
        await client.open_connections()
        await client.add_reference(reference_paths, "reference", timeout_s=TIMEOUT_S)
        await wait_for_copies(cluster, "reference", len(reference_paths))
        for index in range(arguments.repeats + 1):
            await asyncio.sleep(arguments.interval_s)
            rows.append(await measure_frame(cluster, client, load, paths, index))
            print_figures(f"image-{index}", rows[-1])
            await wait_for_final_copies(cluster, f"image-{index}", len(paths))
            await asyncio.to_thread(check_copies, cluster, f"image-{index}", digests)
        if problems := await load.find_problems(await load.collect_logs()):
            raise AssertionError(f"wrong deliveries: {problems[:5]}")
    if arguments.repeats > 1:
        print_figures("median", {name: statistics.median(row[name] for row in rows[1:]) for name in rows[0]})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("frame_directory", type=Path, help="keeps the generated frames between runs")
    parser.add_argument("--profile", default="standin")
    parser.add_argument("--detector-count", type=int, default=189)
    parser.add_argument("--relays", type=int, help="relays a site; by default those of `polaris cluster up`")
    parser.add_argument("--subscribers", type=int, default=5000)
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--interval-s", type=float, default=3, help="idle time before each frame")
    parser.add_argument("--directory", type=Path, help="parent of the temporary data directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        run_until_signal(measure_frames(Path(directory), arguments))


if __name__ == "__main__":
    main()
