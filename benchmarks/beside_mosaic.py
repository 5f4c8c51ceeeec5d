"""Times the stages of small images while another instrument's mosaic fills the links.

A small image of one detector is read out every 0.15 s. Those whose readout falls in the mosaic's transfer
count. Every small image must get the same alerts, and every copy of the mosaic at `base` is compared.
The mosaic's pixels are random bytes, which cost the workers less than a real subtraction.

Example: python benchmarks/beside_mosaic.py --file-count 60 --rate-mbps 2500
"""

import argparse
import asyncio
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from commands import CommandTimer
from ingest import check_stored_files, write_frame

from polaris_relay.client import AsyncIngestClient, AsyncOperatorClient, ObjectKey, ObjectKind
from polaris_relay.model.api import Milestone
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.network.conditions import LinkChange
from polaris_relay.testbed.precompilation import compile_pipeline
from polaris_relay.testbed.sky import PROFILES, SyntheticSky

INTERVAL_S = 0.15
STAGES = (("summit", "last_file"), ("base", "last_file"), ("main", "last_file"), ("base", "committed"))


async def measure_stages(directory: Path, arguments: argparse.Namespace) -> None:
    await compile_pipeline()
    options = ClusterOptions(network="netns", relays_per_site=1, gateways_per_site=0, mtu=9000)
    async with (
        LocalCluster(directory / "cluster", options) as cluster,
        AsyncIngestClient(cluster.config, directory / "journal") as client,
        AsyncOperatorClient(cluster.config) as operator,
    ):
        for link in ("summit-base", "base-main-primary"):
            await cluster.change_link(link, LinkChange(rate_mbps=arguments.rate_mbps))
        sky, survey = SyntheticSky(PROFILES["tiny"], seed=48), {"field": "small", "instrument": "survey"}
        await client.add_reference(sky.write_reference(directory / "sky", detectors=[0]), "sky", **survey)
        small_paths = sky.write_exposure(directory / "small", 0, detectors=[0]).paths
        mosaic_paths = write_frame(directory / "mosaic", arguments.file_count, 32_000)
        reference_paths = write_frame(directory / "reference", arguments.file_count, 10)
        await client.add_reference(reference_paths, "mosaic", field="mosaic", band="r", instrument="mosaic")
        commands = CommandTimer(cluster.config_path, directory, 0)
        await commands.run_command("status")
        saved_s: dict[str, float] = {}

        async def ingest_small_image(image_id: str) -> None:
            start_time = time.monotonic()
            await client.ingest_image(small_paths, image_id, wait=Milestone.SAVED, **survey)
            saved_s[image_id] = time.monotonic() - start_time

        async def ingest_mosaic() -> float:
            start_time, options = time.monotonic(), ("--instrument", "mosaic", "--wait", "saved")
            options += ("--reference-id", "mosaic")
            await commands.run_command("ingest", directory / "mosaic", "--image-id", "mosaic", *options)
            return time.monotonic() - start_time

        async with asyncio.TaskGroup() as tasks:
            for index in range(30):
                tasks.create_task(ingest_small_image(f"idle-{index}"))
                await asyncio.sleep(INTERVAL_S)
            mosaic, image_ids = tasks.create_task(ingest_mosaic()), []
            while not (await asyncio.wait([mosaic], timeout=INTERVAL_S))[0]:
                image_ids.append(f"small-{len(image_ids)}")
                tasks.create_task(ingest_small_image(image_ids[-1]))
        await asyncio.sleep(10)
        ages_s, alert_counts = defaultdict(list), set()
        for image_id in image_ids:
            ages_s["saved"].append(saved_s[image_id])
            for site, stage in STAGES:
                status = await operator.get_object_status(site, ObjectKey(ObjectKind.IMAGE, image_id))
                ages_s[f"{site}.{stage}"] += [event.age_s for event in status.events if event.stage == stage]
                alert_counts.add(status.summary.batch.alert_count)
        if len(alert_counts) != 1 or not min(alert_counts):
            raise AssertionError(f"the small images have alert_counts={alert_counts}")
        await asyncio.to_thread(check_stored_files, cluster, "base", "mosaic", mosaic_paths)
        stages = (f"{name}={statistics.median(ages):.2f},{max(ages):.2f}" for name, ages in ages_s.items())
        print(f"mosaic={mosaic.result():.1f} median,maximum:", *stages)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=20, help="of 32 MB each")
    parser.add_argument("--rate-mbps", type=float, default=1000)
    parser.add_argument("--directory", type=Path, help="parent of the temporary data directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        asyncio.run(measure_stages(Path(directory), arguments))


if __name__ == "__main__":
    main()
