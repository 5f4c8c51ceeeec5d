"""A cluster of release 0.7.0 is upgraded while the clients of that release use it."""

import asyncio
import contextlib
import json
import os
import ssl
from collections import Counter

import aiohttp
import pytest

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.config.file import load_config
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.model.partner import Partner
from polaris_relay.security.credentials import get_ca_path, get_credential_path
from polaris_relay.security.generations import MembershipRecords
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.deployment.loopback import TIMEOUT_S, assert_no_crash, run_deployment, write_loopback_config
from tests.deployment.observatory import assert_expected_problems
from tests.polling import wait_until

pytestmark = [pytest.mark.slow, pytest.mark.timeout(900)]

SAVE_WAIT_S = 2.0
"""The camera starts its next image after this time, even if the previous one is not saved yet."""


class OldSubscriber:
    """`polaris subscribe` of the earlier release, with a cursor file."""

    def __init__(self, deployment, environment):
        options = ["--format=jsonl", "--start=earliest", f"--cursor-file={deployment.directory}/old.cursor"]
        self.process = deployment.create_process(
            "subscriber", "subscribe", *options, "--config", deployment.config_path, environment=environment
        )

    def read_batches(self):
        lines = self.process.log_path.read_text().split("\n")[:-1]
        return [json.loads(line) for line in lines if line.startswith("{")]


class EventSource:
    """An SSE client that reconnects to the next gateway with its Last-Event-ID."""

    def __init__(self, config):
        self.batches = []
        self.cursor = None
        self._urls = [node.url for node in config.nodes.values() if node.role is NodeRole.GATEWAY]
        self._context = ssl.create_default_context(cafile=get_ca_path(config))
        self._token = get_credential_path(config, "subscriber.token").read_text()

    async def receive_batches(self):
        async with aiohttp.ClientSession(read_bufsize=2**22) as session:
            while True:
                with contextlib.suppress(aiohttp.ClientConnectionError, aiohttp.ClientPayloadError):
                    await self._read_stream(session)
                self._urls.append(self._urls.pop(0))
                await asyncio.sleep(0.1)

    async def _read_stream(self, session):
        headers = {"Authorization": f"Bearer {self._token}"}
        headers |= {"Last-Event-ID": self.cursor} if self.cursor else {}
        url = f"{self._urls[0]}/v1/batches/stream?start=earliest"
        async with session.get(url, headers=headers, ssl=self._context) as response:
            if response.status == 503:
                return
            assert response.status == 200, await response.text()
            event = {}
            async for line in response.content:
                field, _, value = line.decode().rstrip("\n").partition(": ")
                event[field] = value
                if line == b"\n":
                    self.cursor = event.get("id", self.cursor)
                    if "data" in event:
                        self.batches.append(json.loads(event["data"]))
                    event = {}


class OldCamera:
    """`polaris ingest --wait saved` of the earlier release. Each "saved" is checked against the disks."""

    def __init__(self, deployment, environment, event_source):
        self.paths_by_image = {}
        self.is_stopping = False
        self.waits_for_batches = True
        self.outage_indexes = set()
        """The images during whose ingest the summit reaches no other site."""
        self._deployment = deployment
        self._environment = environment
        self._event_source = event_source
        self._sky = SyntheticSky(PROFILES["tiny"], seed=1)
        self._directory = deployment.directory / "camera"

    async def add_reference(self):
        paths = self._sky.write_reference(self._directory / "reference")
        await self._run_command("reference", "add", *paths, "--reference-id=reference")

    async def ingest_images(self):
        async with asyncio.TaskGroup() as tasks:
            while not self.is_stopping:
                index = len(self.paths_by_image)
                image_id = f"image-{index:03}"
                self.paths_by_image[image_id] = self._sky.write_exposure(
                    self._directory / image_id, index
                ).paths
                save_task = tasks.create_task(self._save_image(image_id))
                if index in self.outage_indexes:
                    await self._assert_unsaved_during_outage(image_id, save_task)
                await asyncio.wait([save_task], timeout=SAVE_WAIT_S)
                if self.waits_for_batches:
                    await self.wait_for_batch(index)

    async def wait_for_batch(self, index):
        await wait_until(lambda: len(self._event_source.batches) > index, TIMEOUT_S)

    async def _assert_unsaved_during_outage(self, image_id, save_task):
        deployment, paths = self._deployment, self.paths_by_image[image_id]
        relays = [deployment.processes[name] for name in deployment.config.list_nodes("base", NodeRole.RELAY)]
        for relay in relays:
            relay.pause()
        await wait_until(lambda: deployment.list_holding_sites(image_id, paths) == ["summit"], TIMEOUT_S)
        await asyncio.wait([save_task], timeout=SAVE_WAIT_S)
        assert not save_task.done()
        for relay in relays:
            relay.resume()

    async def _save_image(self, image_id):
        paths = self.paths_by_image[image_id]
        await self._run_command("ingest", *paths, f"--image-id={image_id}", "--wait=saved", "--timeout=600")
        assert len(self._deployment.list_holding_sites(image_id, paths)) >= 2, image_id

    async def _run_command(self, *arguments):
        journal_option = f"--journal-directory={self._directory}/journal"
        await self._deployment.run_command(*arguments, journal_option, environment=self._environment)


async def upgrade_nodes(deployment, *names):
    await deployment.stop_nodes(*names)
    await deployment.launch_nodes(*names)
    await deployment.wait_for_readiness(*names)


async def upgrade_other_nodes(deployment, camera, site):
    """Upgrade gateways and relays one at a time. An image starts and is published in every mixed state."""
    for role in (NodeRole.GATEWAY, NodeRole.RELAY):
        for name in deployment.config.list_nodes(site, role):
            await upgrade_nodes(deployment, name)
            index = len(camera.paths_by_image)
            if site in ("summit", "base") and role is NodeRole.RELAY:
                camera.outage_indexes.add(index)
            await camera.wait_for_batch(index)


async def upgrade_one_node_at_a_time(deployment, camera):
    """The camera does not wait for batches while ledgers restart, so images are in flight."""
    for site in ("archive", "main", "base", "summit"):
        camera.waits_for_batches = False
        for ledger in deployment.config.list_ledgers(site):
            await upgrade_nodes(deployment, ledger)
            await camera.wait_for_batch(len(camera.paths_by_image))
        camera.waits_for_batches = True
        await upgrade_other_nodes(deployment, camera, site)


async def upgrade_sites_from_the_summit(deployment, camera):
    """The reverse of the documented order: an upgraded summit commits with ledgers of the earlier release."""
    camera.waits_for_batches, nodes = False, deployment.config.nodes
    for site in ("summit", "base", "main", "archive"):
        await upgrade_nodes(deployment, *(name for name in nodes if nodes[name].site == site))
        await camera.wait_for_batch(len(camera.paths_by_image))


async def read_with_new_client(config, cursor):
    subscriber = AsyncSubscriber(*get_gateway_access(config), start="earliest", cursor=cursor, follow=False)
    async with subscriber, asyncio.timeout(TIMEOUT_S):
        return [batch async for batch in subscriber]


def count_deliveries(batches):
    return Counter((batch["image_id"], batch["batch_digest"], len(batch["alerts"])) for batch in batches)


@pytest.mark.parametrize(
    ("upgrade_cluster", "ledger_count"),
    [(upgrade_one_node_at_a_time, 1), (upgrade_one_node_at_a_time, 3), (upgrade_sites_from_the_summit, 1)],
)
async def test_upgrade_loses_nothing(tmp_path, old_environment, upgrade_cluster, ledger_count):
    host_counts = dict.fromkeys(("summit", "base"), ledger_count)
    config_path = write_loopback_config(
        tmp_path, host_counts, relays_per_site=2 if ledger_count == 1 else None
    )
    async with run_deployment(config_path, old_environment) as deployment, asyncio.TaskGroup() as tasks:
        config = deployment.config
        subscriber, event_source = OldSubscriber(deployment, old_environment), EventSource(config)
        camera = OldCamera(deployment, old_environment, event_source)
        await subscriber.process.start()
        event_task = tasks.create_task(event_source.receive_batches())
        await camera.add_reference()
        camera_task = tasks.create_task(camera.ingest_images())
        await camera.wait_for_batch(2)
        old_cursor, old_batch_count = event_source.cursor, len(event_source.batches)

        deployment.environment = os.environ
        await upgrade_cluster(deployment, camera)
        await deployment.wait_for_recovery()
        camera.is_stopping = True
        await asyncio.wait_for(camera_task, TIMEOUT_S)

        async with AsyncOperatorClient(config) as client:
            key = ObjectKey(ObjectKind.IMAGE, max(camera.paths_by_image))
            assert (await client.get_object_status("summit", key)).manifests[0].partner is Partner.STANDBY
        for ledger in config.list_ledgers("summit"):
            installed_config = load_config(deployment.get_installed_directory(ledger) / "polaris.toml")
            log = MembershipRecords(installed_config).open_log(ledger, "votes-0")
            assert all(f"complete/{partner}" in log for partner in Partner) and "standby/image-000" in log
        await deployment.wait_for_copies(camera.paths_by_image)
        await deployment.run_command("verify")
        await deployment.run_command("verify", environment=old_environment)
        batches = await read_with_new_client(config, None)
        assert sorted(batch.image_id for batch in batches) == list(camera.paths_by_image)
        assert [batch.image_id for batch in batches if not batch.alert_count] == []
        for batch in batches:
            assert_expected_problems(batch)
        expected_deliveries = Counter(
            (batch.image_id, batch.batch_digest, batch.alert_count) for batch in batches
        )
        await wait_until(lambda: len(subscriber.read_batches()) >= len(batches), TIMEOUT_S)
        await subscriber.process.stop()
        assert_no_crash(subscriber.process)
        assert count_deliveries(subscriber.read_batches()) == expected_deliveries
        assert count_deliveries(event_source.batches) == expected_deliveries
        resumed_ids = sorted(batch.image_id for batch in await read_with_new_client(config, old_cursor))
        assert resumed_ids == list(camera.paths_by_image)[old_batch_count:]
        event_task.cancel()
