"""Times a fresh frame from readout to its last durable file at each site, with the relays' CPU time.

The frame is a calibration frame, so no pipeline competes with the relays. Needs Linux. TLS, checksums and
syncs are on, and every copy is compared with its source.

Example: python benchmarks/data_path.py --file-count 189 --file-kb 315
"""

import argparse
import asyncio
import os
import statistics
import tempfile
import time
from pathlib import Path

from cpu_time import read_cpu_time
from ingest import check_stored_files, write_frame

from polaris_relay.cli.signals import run_until_signal
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.model.api import Milestone
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions

SITES = ("summit", "base", "main")
LINK_PROBE_DURATION_S = 6


def read_cpu_times(cluster: LocalCluster) -> dict[str, float]:
    """Return the CPU seconds of this process, and of the relays of each site."""
    cpu_times = {"client": time.process_time()}
    for site in SITES:
        pids = map(cluster.get_pid, cluster.config.list_nodes(site, NodeRole.RELAY))
        cpu_times[site] = sum(read_cpu_time(pid) for pid in pids if pid)
    return cpu_times


async def measure_frame(
    cluster: LocalCluster, client: AsyncIngestClient, paths: list[Path], image_id: str
) -> dict[str, float]:
    start_cpu_times, readout_time = read_cpu_times(cluster), time.time()
    await client.ingest_image(paths, image_id, is_calibration=True, wait=Milestone.DISTRIBUTED)
    cpu_times = read_cpu_times(cluster)
    figures = {}
    for site in SITES:
        stored_paths = await asyncio.to_thread(check_stored_files, cluster, site, image_id, paths)
        rename_times = [path.stat().st_ctime - readout_time for path in stored_paths]
        figures |= {f"{site}_first_s": min(rename_times), f"{site}_last_s": max(rename_times)}
    return figures | {f"{name}_cpu_s": cpu_times[name] - start_cpu_times[name] for name in cpu_times}


def print_figures(label: str, figures: dict[str, float]) -> None:
    fields = (f"{name}={value:.2f}" for name, value in figures.items())
    print(label, *fields, f"load_average={os.getloadavg()[0]:.0f}", flush=True)


async def measure_frames(directory: Path, arguments: argparse.Namespace) -> None:
    paths = write_frame(directory / "frame", arguments.file_count, arguments.file_kb)
    options = ClusterOptions(
        profile=arguments.profile,
        relays_per_site=arguments.relays,
        mtu=arguments.mtu,
        gateways_per_site=0,
        worker_count=1,
    )
    async with (
        LocalCluster(directory / "cluster", options) as cluster,
        AsyncIngestClient(cluster.config, directory / "journal") as client,
    ):
        await client.open_connections()
        await asyncio.sleep(LINK_PROBE_DURATION_S)
        rows = []
        for index in range(arguments.repeats):
            await asyncio.sleep(arguments.interval_s)
            rows.append(await measure_frame(cluster, client, paths, f"image-{index}"))
            print_figures(f"image-{index}", rows[-1])
        print_figures("median", {name: statistics.median(row[name] for row in rows) for name in rows[0]})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=189)
    parser.add_argument("--file-kb", type=int, default=315)
    parser.add_argument("--profile", default="standin")
    parser.add_argument("--relays", type=int, default=2)
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--interval-s", type=float, default=3, help="idle time before each frame")
    parser.add_argument("--directory", type=Path, help="parent of the temporary data directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        run_until_signal(measure_frames(Path(directory), arguments))


if __name__ == "__main__":
    main()
