"""Counts the bytes that relays send more than once while overlapping frames overload the machine.

Each frame must cross three links once. Needs root. Every copy is compared with its source.
"""

import argparse
import asyncio
import os
import re
import tempfile
import time
from collections import Counter
from pathlib import Path

from ingest import check_stored_files, write_frame

from polaris_relay.cli.signals import run_until_signal
from polaris_relay.client.connections import Request
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.api import Milestone
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions

LINK_PROBE_DURATION_S = 6
BYTE_COUNTER = re.compile(r"(?m)^polaris_(\S*(?:sent|duplicate|stored|received)_bytes\S*) (\S+)")


async def sum_byte_counters(operator: AsyncOperatorClient, site: str) -> Counter[str]:
    totals: Counter[str] = Counter()
    for node in (name for name, node in operator.config.nodes.items() if node.site == site):
        page = await operator.connections.send_request(node, Request("GET", "/metrics"))
        for name, value in BYTE_COUNTER.findall(page.decode()):
            totals[name] += int(float(value))
    return totals


async def measure_frames(directory: Path, arguments: argparse.Namespace) -> None:
    paths = write_frame(directory / "frame", arguments.file_count, arguments.file_kb)
    options = ClusterOptions(
        profile="full",
        network="netns",
        relays_per_site=arguments.relays,
        mtu=9000,
        gateways_per_site=0,
        worker_count=1,
    )
    async with (
        LocalCluster(directory / "cluster", options) as cluster,
        AsyncIngestClient(cluster.config, directory / "journal") as client,
        AsyncOperatorClient(cluster.config) as operator,
    ):

        async def ingest_frame(index: int) -> str:
            await asyncio.sleep(LINK_PROBE_DURATION_S + index * arguments.cadence_s)
            image_id, readout_time = f"image-{index}", time.time()
            await client.ingest_image(
                paths, image_id, is_calibration=False, wait=Milestone.DISTRIBUTED, timeout_s=300
            )
            line = image_id
            for site in ("base", "main", "archive"):
                stored_paths = await asyncio.to_thread(check_stored_files, cluster, site, image_id, paths)
                last_time = max(path.stat().st_ctime for path in stored_paths)
                line += f" {site}_last_s={last_time - readout_time:.1f}"
            return line

        print(*await asyncio.gather(*map(ingest_frame, range(arguments.frame_count))), sep="\n")
        expected_mb = arguments.frame_count * sum(path.stat().st_size for path in paths) / 1e6
        print(f"expected_mb={expected_mb:.0f} load_average={os.getloadavg()[0]:.0f}")
        for site in cluster.config.sites:
            for name, byte_count in (await sum_byte_counters(operator, site)).items():
                if byte_count >= 5e6:
                    print(f"{site} {name} {byte_count / 1e6:.0f} MB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=189)
    parser.add_argument("--file-kb", type=int, default=32_000)
    parser.add_argument("--frame-count", type=int, default=2)
    parser.add_argument("--cadence-s", type=float, default=5)
    parser.add_argument("--relays", type=int, default=4)
    parser.add_argument("--directory", type=Path, help="parent of the temporary data directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        run_until_signal(measure_frames(Path(directory), arguments))


if __name__ == "__main__":
    main()
