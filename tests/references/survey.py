"""A running cluster with a camera, an operator and a subscriber."""

import asyncio
import contextlib
import json
import shutil
import subprocess
import sys

from polaris_relay.deployment.topology import OCEAN_LINKS as OCEAN_LINKS
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.network.conditions import LinkChange
from polaris_relay.testbed.sky import PROFILES, SyntheticSky

TIMEOUT_S = 120


async def poll_until(get_result):
    """Return the first true result of the coroutine function `get_result`."""
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            with contextlib.suppress(NotFoundError, RetryableError):
                if result := await get_result():
                    return result
            await asyncio.sleep(0.1)


def list_sources(*batches):
    """Return the sorted identity of each alert, which does not depend on the image ID."""
    return sorted((a.detector, a.extension or "", a.x, a.y) for batch in batches for a in batch.alerts)


class Survey:
    def __init__(self, cluster, directory, camera, operator, subscriber):
        self.cluster, self.directory = cluster, directory
        self.camera, self.operator, self.subscriber = camera, operator, subscriber
        self.sky = SyntheticSky(PROFILES["tiny"], 1)
        self.reference_paths = self.sky.write_reference(directory / "reference")
        self.paths = self.sky.write_exposure(directory / "exposure", 0).paths

    async def add_reference(self, reference_id, paths=None, **options):
        paths = paths or self.reference_paths
        return await self.camera.add_reference(paths, reference_id, timeout_s=TIMEOUT_S, **options)

    async def ingest_image(self, image_id, paths=None, **options):
        return await self.camera.ingest_image(paths or self.paths, image_id, timeout_s=TIMEOUT_S, **options)

    async def publish_image(self, image_id, paths=None, **options):
        await self.ingest_image(image_id, paths, **options)
        return await self.wait_for_batch(image_id)

    async def wait_for_batch(self, image_id):
        return await poll_until(lambda: self.subscriber.fetch_batch(image_id))

    async def get_status(self, site, image_id):
        return await self.operator.get_object_status(site, ObjectKey(ObjectKind.IMAGE, image_id))

    async def wait_for_reference_id(self, site, image_id):
        """Return the reference that the committed batch was computed with, once `site` has that batch."""

        async def find_committed_manifest():
            status = await self.get_status(site, image_id)
            return next((m for m in status.manifests if m.sequence == status.committed_sequence), None)

        return (await poll_until(find_committed_manifest)).reference_id

    async def set_links(self, names, state):
        for name in names:
            await self.cluster.change_link(name, LinkChange(state=state))

    async def save_snapshot(self, target):
        await self.cluster.kill_nodes(target)
        for directory in self.cluster.list_data_directories(target):
            shutil.copytree(directory, self.directory / "snapshot" / directory.name)
        await self.cluster.start_nodes(target)

    async def replace_disks(self, target):
        """Restart the nodes of `target` from their snapshots, or with empty disks if there are none."""
        await self.cluster.kill_nodes(target)
        for directory in self.cluster.list_data_directories(target):
            shutil.rmtree(directory)
            if (snapshot := self.directory / "snapshot" / directory.name).exists():
                shutil.copytree(snapshot, directory)
        await self.cluster.start_nodes(target)

    async def run_command(self, *arguments, expected_status=0):
        command = [sys.executable, "-m", "polaris_relay", *arguments, "--config", self.cluster.config_path]
        if arguments[:2] == ("reference", "add"):
            command += ["--journal-directory", self.directory / "operator-journal"]
        result = await asyncio.to_thread(
            subprocess.run, command, capture_output=True, text=True, timeout=TIMEOUT_S
        )
        assert result.returncode == expected_status, result.stdout + result.stderr
        return result

    async def read_json(self, *arguments, expected_status=0):
        result = await self.run_command(*arguments, "--json", expected_status=expected_status)
        return json.loads(result.stdout)
