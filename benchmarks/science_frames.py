"""Times science frames through all four sites on emulated links, with the CPU time of each kind of process.

Needs Linux. Encryption, checksums and syncs are on. Every copy is compared with its source, and every batch
must have a result for each detector. The first frame is not measured. A `full` frame takes 24 GB of
--directory, and its reference 36 GB.

Example: python benchmarks/science_frames.py /tmp/frames --profile full --mtu 9000 --directory /dev/shm
"""

import argparse
import asyncio
import os
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cpu_time import read_cpu_time, read_machine_cpu_time, read_process_cpu_time
from ingest import check_stored_files

from polaris_relay.cli.signals import run_until_signal
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.sky import PROFILES, SyntheticSky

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


async def wait_for_copies(cluster: LocalCluster, object_id: str, paths: list[Path]) -> None:
    async with asyncio.timeout(TIMEOUT_S):
        for site in SITES:
            directories, pattern = cluster.list_data_directories(site), f"*/*/{object_id}/*"
            while len({path.name for item in directories for path in item.glob(pattern)}) < len(paths):
                await asyncio.sleep(0.25)


async def wait_for_batch(cluster: LocalCluster, image_id: str, detector_count: int) -> float:
    """Return the Unix time at which a subscriber has the batch."""
    async with AsyncSubscriber(*get_gateway_access(cluster.config), start="earliest") as subscriber:
        batch = await anext(batch async for batch in subscriber if batch.image_id == image_id)
        arrival_time = time.time()
    if len({alert.detector for alert in batch.alerts}) != detector_count:
        raise AssertionError(f"a detector has no alerts: image_id={image_id}")
    return arrival_time


async def measure_frame(
    cluster: LocalCluster, client: AsyncIngestClient, paths: list[Path], image_id: str
) -> dict[str, float]:
    """Return the seconds from readout to the last file at each site and to the batch, and CPU seconds."""
    batch_task = asyncio.create_task(wait_for_batch(cluster, image_id, len(paths)))
    await asyncio.sleep(1)
    start_cpu_times, readout_time = read_cpu_times(cluster), time.time()
    await client.ingest_image(paths, image_id, readout_time=readout_time)
    batch_s = await asyncio.wait_for(batch_task, TIMEOUT_S) - readout_time
    await wait_for_copies(cluster, image_id, paths)
    cpu_times, figures = read_cpu_times(cluster) - start_cpu_times, {}
    for site in SITES:
        first_times: dict[str, float] = {}
        for directory in cluster.list_data_directories(site):
            for path in directory.glob(f"images/*/{image_id}/*"):
                first_times[path.name] = min(path.stat().st_ctime, first_times.get(path.name, time.time()))
        figures[f"{site}_s"] = max(first_times.values()) - readout_time
    return figures | {"batch_s": batch_s} | {f"{name}_cpu": cpu_s for name, cpu_s in cpu_times.items()}


def print_figures(label: str, figures: dict[str, float]) -> None:
    print(label, *(f"{name}={value:.2f}" for name, value in figures.items()), flush=True)


async def measure_frames(directory: Path, arguments: argparse.Namespace) -> None:
    reference_paths, paths = await asyncio.to_thread(prepare_frames, arguments)
    relay_options = {"relays_per_site": arguments.relays} if arguments.relays else {}
    options = ClusterOptions(profile=arguments.profile, mtu=arguments.mtu, **relay_options)
    image_ids, rows = [f"image-{index}" for index in range(arguments.repeats + 1)], []
    async with (
        LocalCluster(directory / "cluster", options) as cluster,
        AsyncIngestClient(cluster.config, directory / "journal") as client,
    ):
        await client.open_connections()
        await client.add_reference(reference_paths, "reference", timeout_s=TIMEOUT_S)
        await wait_for_copies(cluster, "reference", reference_paths)
        for image_id in image_ids:
            await asyncio.sleep(arguments.interval_s)
            rows.append(await measure_frame(cluster, client, paths, image_id))
            print_figures(image_id, rows[-1])
        checks = [(cluster, site, image_id, paths) for site in SITES for image_id in image_ids]
        with ThreadPoolExecutor() as executor:
            await asyncio.gather(
                *(asyncio.wrap_future(executor.submit(check_stored_files, *item)) for item in checks)
            )
    if arguments.repeats > 1:
        print_figures("median", {name: statistics.median(row[name] for row in rows[1:]) for name in rows[0]})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("frame_directory", type=Path, help="keeps the generated frames between runs")
    parser.add_argument("--profile", default="standin")
    parser.add_argument("--detector-count", type=int, default=189)
    parser.add_argument("--relays", type=int, help="relays a site; by default those of `polaris cluster up`")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--interval-s", type=float, default=3, help="idle time before each frame")
    parser.add_argument("--directory", type=Path, help="parent of the temporary data directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        run_until_signal(measure_frames(Path(directory), arguments))


if __name__ == "__main__":
    main()
