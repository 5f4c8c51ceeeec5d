"""A camera and a subscriber that use a deployment while a test runs a procedure on it."""

import asyncio
import contextlib
import os

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.model.api import Milestone
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.deployment.loopback import TIMEOUT_S, run_deployment

CADENCE_S = 1.0
_WARNED_DETECTORS = {"image-105": "D000", "image-113": "D000", "image-279": "D001", "image-397": "D001"}
"""The warnings that the pipeline gives, also outside a cluster, for the first 400 exposures of seed 1."""


def assert_expected_problems(batch):
    problems = [(problem.detector, problem.status) for problem in batch.detector_problems]
    detector = _WARNED_DETECTORS.get(batch.image_id)
    assert problems == ([(detector, DetectorStatus.OK)] if detector else []), batch.detector_problems


class Observatory:
    """A camera and a subscriber. Each loads its credentials again for every image, as a restart would."""

    def __init__(self, deployment):
        self.deployment = deployment
        self.camera_lock = asyncio.Lock()
        """While a test holds it, every submitted image is saved and no other is submitted."""
        self._sky = SyntheticSky(PROFILES["tiny"], seed=1)
        self._directory = deployment.directory / "camera"
        self.paths_by_image = {}
        self._delivered_ids = []
        self._cursor = None

    async def add_reference(self):
        async with AsyncIngestClient(self.deployment.config, self._directory / "journal") as client:
            await client.add_reference(self._sky.write_reference(self._directory / "reference"), "reference")

    async def ingest_image(self):
        async with (
            self.camera_lock,
            AsyncIngestClient(self.deployment.config, self._directory / "journal") as client,
        ):
            index = len(self.paths_by_image)
            image_id = f"image-{index:03}"
            paths = self._sky.write_exposure(self._directory / image_id, index).paths
            await client.ingest_image(paths, image_id, wait=Milestone.SAVED, timeout_s=TIMEOUT_S)
            self.paths_by_image[image_id] = paths
            await self.receive_batches(follow=True)

    async def ingest_with_commands(self):
        """Store the reference and the first image with the commands of the deployment's release."""
        journal_option = f"--journal-directory={self._directory}/journal"
        reference_paths = self._sky.write_reference(self._directory / "reference")
        paths = self._sky.write_exposure(self._directory / "image-000", 0).paths
        run_command = self.deployment.run_command
        await run_command("reference", "add", *reference_paths, "--reference-id=reference", journal_option)
        await run_command("ingest", *paths, "--image-id=image-000", "--wait=saved", journal_option)
        self.paths_by_image["image-000"] = paths
        await self.deployment.wait_for_copies(self.paths_by_image)

    async def run_camera(self):
        while True:
            await asyncio.sleep(CADENCE_S)
            await self.ingest_image()

    async def receive_batches(self, *, follow):
        access = get_gateway_access(self.deployment.config)
        subscriber = AsyncSubscriber(*access, start="earliest", cursor=self._cursor, follow=follow)
        async with subscriber, asyncio.timeout(TIMEOUT_S), contextlib.aclosing(aiter(subscriber)) as batches:
            async for batch in batches:
                assert_expected_problems(batch)
                assert batch.alert_count > 0, (batch.image_id, batch.empty_reason)
                self._delivered_ids.append(batch.image_id)
                self._cursor = batch.cursor
                if follow:
                    return

    async def assert_promises(self):
        """Ingest one more image, then check one batch for each image and a copy of each at every site."""
        await self.ingest_image()
        async with self.camera_lock:
            await self.deployment.wait_for_copies(self.paths_by_image)
            await self.receive_batches(follow=False)
            assert self._delivered_ids == list(self.paths_by_image)
            await self.deployment.run_command("verify")


@contextlib.asynccontextmanager
async def run_observatory(config_path, first_environment=os.environ):
    """Run a procedure between two images and concurrently with further ones, then check the promises.

    The release of `first_environment` stores the reference and the first image, and is then stopped.
    """
    async with run_deployment(config_path, first_environment) as deployment, asyncio.TaskGroup() as tasks:
        observatory = Observatory(deployment)
        if first_environment is os.environ:
            await observatory.add_reference()
            await observatory.ingest_image()
        else:
            await observatory.ingest_with_commands()
            deployment.environment = os.environ
            await deployment.restart_nodes(*deployment.config.nodes)
            await observatory.receive_batches(follow=True)
        camera_task = tasks.create_task(observatory.run_camera())
        yield deployment, observatory
        await observatory.assert_promises()
        camera_task.cancel()
