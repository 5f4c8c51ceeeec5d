"""A stopped cluster of an earlier release starts with this one, and finishes the work that was open."""

import os

import pytest

from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.config.file import load_config
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.deployment.loopback import run_deployment, write_loopback_config
from tests.deployment.releases import (
    RELEASE_0_5_COMMIT,
    RELEASE_0_6_COMMIT,
    RELEASE_0_7_COMMIT,
    extract_release,
)
from tests.references.survey import list_sources, poll_until


@pytest.mark.parametrize("commit", [RELEASE_0_5_COMMIT, RELEASE_0_6_COMMIT, RELEASE_0_7_COMMIT])
async def test_stored_data_opens_and_open_images_are_published(tmp_path, commit):
    sky = SyntheticSky(PROFILES["tiny"], seed=1)
    image_ids = ["published", "unpublished", "new"]
    paths_by_image = {
        image_id: sky.write_exposure(tmp_path / image_id, index).paths
        for index, image_id in enumerate(image_ids)
    }

    async def run_camera(*arguments):
        await deployment.run_command(*arguments, f"--journal-directory={tmp_path}/journal")

    async def ingest_image(image_id, *options):
        await run_camera("ingest", *paths_by_image[image_id], f"--image-id={image_id}", *options)

    async def fetch_batch(image_id):
        async with AsyncSubscriber(*get_gateway_access(load_config(config_path))) as subscriber:
            return await poll_until(lambda: subscriber.fetch_batch(image_id))

    config_path = write_loopback_config(tmp_path, relays_per_site=1)
    async with run_deployment(config_path, extract_release(commit, tmp_path / "release")) as deployment:
        await run_camera("reference", "add", *sky.write_reference(tmp_path / "reference"), "--reference-id=r")
        await ingest_image("published", "--wait=saved")
        expected_batch = await fetch_batch("published")
        await deployment.stop_nodes(*deployment.list_nodes("base"))
        await ingest_image("unpublished")

        deployment.environment = os.environ
        await deployment.restart_nodes(*deployment.config.nodes)
        for image_id in image_ids:
            await ingest_image(image_id, "--wait=saved")
        await deployment.wait_for_copies(paths_by_image)
        await deployment.run_command("verify")
        batches = [await fetch_batch(image_id) for image_id in image_ids]
        assert all(batch.alert_count for batch in batches)
        assert batches[0].batch_digest == expected_batch.batch_digest
        assert list_sources(batches[0]) == list_sources(expected_batch)
