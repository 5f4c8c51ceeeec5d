"""A backlog that is larger than the summit's disks drains without an operator."""

import asyncio
import os

from msgspec.structs import replace

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.model.api import Milestone

IMAGE_COUNT, FILE_COUNT, FILE_BYTES = 10, 20, 50_000


def limit_summit(config):
    """Give the summit's two relays space for two and a half images."""
    capacity_gb = 1.25 * FILE_COUNT * FILE_BYTES / 1e9
    relays = {
        name: replace(config.nodes[name], capacity_gb=capacity_gb)
        for name in ("summit-relay-0", "summit-relay-1")
    }
    return replace(config, nodes=config.nodes | relays)


async def test_concurrent_images_that_exceed_the_summit_are_all_saved_whole(start_cluster, tmp_path):
    cluster = await start_cluster(edit_config=limit_summit, ledgers_per_site=3)
    paths = [tmp_path / f"part-{index}.bin" for index in range(FILE_COUNT)]
    for path in paths:
        path.write_bytes(os.urandom(FILE_BYTES))

    async def ingest_image(index):
        async with AsyncIngestClient(cluster.config, tmp_path / f"journal-{index}") as camera:
            return await camera.ingest_image(paths, f"image-{index}", wait=Milestone.SAVED, timeout_s=120)

    for status in await asyncio.gather(*map(ingest_image, range(IMAGE_COUNT))):
        assert [len(manifest.entries) for manifest in status.manifests] == [FILE_COUNT]
