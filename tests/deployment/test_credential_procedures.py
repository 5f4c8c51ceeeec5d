"""Named readers and the rotation of the token key, on real processes."""

import asyncio
import contextlib
import json

import pytest

from polaris_relay.client.camera.journal import get_journal_path
from polaris_relay.client.connections import Request
from polaris_relay.client.operations.download import download_object
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.config.file import load_config
from polaris_relay.model.errors import AuthenticationError
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from tests.deployment.observatory import run_observatory

pytestmark = pytest.mark.slow


async def wait_for_refusal(config, node_name):
    async with AsyncOperatorClient(config) as client:
        with pytest.raises(AuthenticationError, match="revoked"):
            while True:
                await client.connections.send_request(node_name, Request("GET", "/healthz", timeout_s=60))
                await asyncio.sleep(0.1)


async def fetch_batch(config, token=None):
    async with AsyncSubscriber(*get_gateway_access(config, token)) as subscriber:
        return await subscriber.fetch_batch("image-000")


async def test_reader_stays_revoked_and_a_subscriber_continues_through_a_key_rotation(config_path, tmp_path):
    async with run_observatory(config_path) as (deployment, observatory):
        config = deployment.config
        for name in ("alice", "bob"):
            await deployment.run_command("certificates", "add-reader", name)
        alice, bob = (
            load_config(config_path.parent / f"clients/readers/{name}/polaris.toml")
            for name in ("alice", "bob")
        )
        await fetch_batch(alice)
        await deployment.run_command("certificates", "revoke-reader", "alice")
        names = [name for name, node in config.nodes.items() if node.role is not NodeRole.GATEWAY]
        for name in names:
            await wait_for_refusal(alice, name)

        old_token, journal_path = str(get_gateway_access(bob).token), get_journal_path(config, tmp_path)
        subscriber = AsyncSubscriber(*get_gateway_access(bob), start="earliest")
        async with subscriber, contextlib.aclosing(aiter(subscriber)) as batches:
            await anext(batches)
            async with observatory.camera_lock:
                await deployment.run_command("token", "add-key")
                await deployment.restart_nodes("main-gateway-0", "base-gateway-0")
                await deployment.run_command("token", "use-key")
                await fetch_batch(config, old_token)
                await deployment.run_command("token", "retire-key")
                await deployment.restart_nodes(*config.nodes)
            earlier_ids = set(observatory.paths_by_image)
            while (await anext(batches)).image_id in earlier_ids:
                pass
        with pytest.raises(AuthenticationError, match="retired"):
            await fetch_batch(config, old_token)
        assert get_journal_path(config, tmp_path) == journal_path
        for name in names:
            await wait_for_refusal(alice, name)
        async with AsyncOperatorClient(bob) as client:
            assert await download_object(client, ObjectKey(ObjectKind.IMAGE, "image-000"), tmp_path / "files")


async def test_revocation_is_pending_until_each_node_has_it_and_needs_no_gateway(config_path):
    async def get_state():
        rows = json.loads(await deployment.run_command("token", "list", "--json"))
        return next(row["state"] for row in rows if row["subject"] == "readers/alice")

    async with run_observatory(config_path) as (deployment, observatory), observatory.camera_lock:
        programs = ",".join(f"program-{index:056}" for index in range(64))
        await deployment.run_command("certificates", "add-reader", "alice", "--programs", programs)
        alice = load_config(config_path.parent / "clients/readers/alice/polaris.toml")
        gateways = "main-gateway-0", "base-gateway-0"
        await deployment.stop_nodes("archive-relay-0", *gateways)
        output = await deployment.run_command("certificates", "revoke-reader", "alice")
        assert sum("pending:" in line for line in output.splitlines()) == 3
        assert await get_state() == "revocation pending"
        # The nodes start with the bundles that they had before the revocation.
        await deployment.start_nodes("archive-relay-0", install_bundle=False)
        await wait_for_refusal(alice, "archive-relay-0")
        await deployment.start_nodes(*gateways, install_bundle=False)
        with pytest.raises(AuthenticationError, match="revoked"):
            await fetch_batch(alice)
        assert await get_state() == "revoked"
