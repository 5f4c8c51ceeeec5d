"""Alert latency when a summit host, with its relay and ledger, is killed or paused during a 60 MB image.

Each site has three hosts, and links are emulated at packet level. The camera waits only until the summit
holds the image. Every batch must have alerts of every detector. Takes about two minutes.

Example: python benchmarks/summit_failure.py /tmp/frames
"""

import argparse
import asyncio
import itertools
import tempfile
import time
from pathlib import Path

from science_frames import prepare_frames, wait_for_batch

from polaris_relay.cli.signals import run_until_signal
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions

FAULT_DELAYS_S = (0.08, 0.15, 0.3, 0.45)
MAX_FAULT_DURATION_S = 8.0
IDLE_S = 3.0


async def measure_faults(directory: Path, arguments: argparse.Namespace) -> None:
    reference_paths, paths = await asyncio.to_thread(prepare_frames, arguments)
    options = ClusterOptions(relays_per_site=3, ledgers_per_site=3)
    faults = [("none", 0.0)] * 3 + list(itertools.product(("kill", "pause"), FAULT_DELAYS_S))
    async with (
        LocalCluster(directory / "cluster", options) as cluster,
        AsyncIngestClient(cluster.config, directory / "journal") as client,
    ):
        actions = {
            "kill": (cluster.kill_nodes, cluster.start_nodes),
            "pause": (cluster.pause_nodes, cluster.resume_nodes),
        }
        await client.open_connections()
        await client.add_reference(reference_paths, "reference")
        for index, (action, delay_s) in enumerate(faults):
            nodes = ("summit-relay-0", "summit-ledger") if action in actions else ()
            batch = asyncio.create_task(wait_for_batch(cluster, f"image-{index}", len(paths)))
            await asyncio.sleep(IDLE_S)
            readout_time = time.time()
            ingest = asyncio.create_task(client.ingest_image(paths, f"image-{index}"))
            await asyncio.sleep(delay_s)
            await asyncio.gather(*(actions[action][0](node) for node in nodes))
            await asyncio.wait([batch], timeout=MAX_FAULT_DURATION_S)
            await asyncio.gather(*(actions[action][1](node) for node in nodes))
            stages = (f"{event.stage}={event.age_s:.2f}" for event in (await ingest).events)
            print(f"{action} {delay_s=} batch_s={await batch - readout_time:.2f}", *stages, flush=True)
            await cluster.wait_until_ready()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("frame_directory", type=Path, help="keeps the generated frames between runs")
    parser.set_defaults(profile="standin", detector_count=189)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        run_until_signal(measure_faults(Path(directory), arguments))


if __name__ == "__main__":
    main()
