"""The procedures of docs/operations.md, on real processes, while a camera and a subscriber run."""

import asyncio
import contextlib
import json
import shutil
from pathlib import Path

from msgspec.structs import replace

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.deployment.certificates import read_certificates
from polaris_relay.model.api import Milestone
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.deployment.loopback import TIMEOUT_S, run_deployment

CADENCE_S = 1.0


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
            await self._receive_batches(follow=True)

    async def run_camera(self):
        while True:
            await asyncio.sleep(CADENCE_S)
            await self.ingest_image()

    async def _receive_batches(self, *, follow):
        access = get_gateway_access(self.deployment.config)
        subscriber = AsyncSubscriber(*access, start="earliest", cursor=self._cursor, follow=follow)
        async with subscriber, asyncio.timeout(TIMEOUT_S), contextlib.aclosing(aiter(subscriber)) as batches:
            async for batch in batches:
                assert batch.alert_count > 0 and not batch.detector_problems, batch.empty_reason
                self._delivered_ids.append(batch.image_id)
                self._cursor = batch.cursor
                if follow:
                    return

    async def assert_promises(self):
        """Ingest one more image, then check one batch for each image and a copy of each at every site."""
        await self.ingest_image()
        async with self.camera_lock:
            await self.deployment.wait_for_copies(self.paths_by_image)
            await self._receive_batches(follow=False)
            assert self._delivered_ids == list(self.paths_by_image)
            await self.deployment.run_command("verify")


@contextlib.asynccontextmanager
async def run_observatory(config_path):
    """Run a procedure between two images and concurrently with further ones, then check the promises."""
    async with run_deployment(config_path) as deployment, asyncio.TaskGroup() as tasks:
        observatory = Observatory(deployment)
        await observatory.add_reference()
        await observatory.ingest_image()
        camera_task = tasks.create_task(observatory.run_camera())
        yield deployment, observatory
        await observatory.assert_promises()
        camera_task.cancel()


async def test_replaced_disks_and_sites_refill(config_path):
    async with run_observatory(config_path) as (deployment, observatory):
        for names in (["base-relay-0"], ["base-ledger"], *map(deployment.list_nodes, ("main", "summit"))):
            # Only saved images survive the loss of the summit, so its procedure stops the camera.
            async with observatory.camera_lock if "summit-ledger" in names else contextlib.nullcontext():
                await deployment.stop_nodes(*names)
                for name in names:
                    shutil.rmtree(deployment.config.nodes[name].data_directory)
                await deployment.start_nodes(*names)
            await observatory.assert_promises()


async def test_nodes_are_added_and_a_relay_is_drained(config_path):
    async with run_observatory(config_path) as (deployment, observatory):
        nodes = deployment.config.nodes
        old_relay = nodes["main-relay-0"]
        data_directory = str(deployment.directory / "data/main-relay-1")
        nodes["main-relay-1"] = replace(old_relay, port=7410, http_port=8410, data_directory=data_directory)
        nodes["base-gateway-1"] = replace(
            nodes["base-gateway-0"],
            port=7410,
            http_port=8410,
            data_directory=str(deployment.directory / "data/base-gateway-1"),
        )
        await deployment.apply_config()
        await deployment.restart_each_site()
        await observatory.assert_promises()
        assert list(Path(data_directory).glob("images/*/image-000/*.fz"))

        nodes["main-relay-0"] = replace(old_relay, draining=True)
        await deployment.apply_config()
        await deployment.restart_each_site()
        await deployment.wait_for_site(
            "main",
            lambda status: {node.name: node.object_count for node in status.nodes}["main-relay-0"] == 0,
        )
        await deployment.stop_nodes("main-relay-0")
        del nodes["main-relay-0"]
        assert "main" in deployment.list_holding_sites("image-000", observatory.paths_by_image["image-000"])
        await deployment.apply_config()
        await deployment.restart_each_site()


async def test_authority_and_certificates_rotate_during_observing(config_path):
    async with run_observatory(config_path) as (deployment, _):
        (old_authority,) = read_certificates(deployment.config, "ca")
        for step in ("add-ca", "renew", "retire-ca"):
            await deployment.run_command("certificates", step)
            await deployment.restart_each_site()
        assert old_authority not in read_certificates(deployment.config, "ca")


async def test_nodes_restart_one_at_a_time_as_in_an_upgrade(config_path):
    async with run_observatory(config_path) as (deployment, _):
        for name in deployment.config.nodes:
            await deployment.restart_nodes(name)
        results = json.loads(await deployment.run_command("doctor", "--json"))
        assert [result for result in results if "no answer" in result["detail"]] == []
