"""K853: a gateway replaces a batch index in which only its query process has read a corrupt row."""

import asyncio
import contextlib
import sqlite3
from pathlib import Path

import aiohttp

from polaris_relay.config.cluster import Settings
from polaris_relay.storage.batch_store import INDEX_FILE_NAME
from polaris_relay.testbed.gateway_harness import GatewayHarness
from tests.gateway.session import TIMEOUT_S, GatewaySession
from tests.polling import wait_until


async def list_image_ids(gateway):
    """Return None if the request fails."""
    with contextlib.suppress(aiohttp.ClientError):
        status, listings = await gateway.fetch_json("/v1/images", allow_partial="true")
        return [item["image_id"] for item in listings] if status == 200 else None


def corrupt_rows(path):
    """Return whether the index has a committed row."""
    with contextlib.closing(sqlite3.connect(path, timeout=30)) as database, database:
        return database.execute("UPDATE batches SET header = zeroblob(length(header))").rowcount > 0


async def test_listing_recovers_from_a_corrupt_index_row(tmp_path):
    async with (
        GatewayHarness(tmp_path, 1, 1, Settings(link_timeout_s=1.0)) as harness,
        GatewaySession(harness) as gateway,
    ):
        await gateway.commit_image("image")
        path = Path(harness.config.nodes["main-gateway-0"].data_directory) / INDEX_FILE_NAME
        await wait_until(lambda: corrupt_rows(path))
        assert await list_image_ids(gateway) is None
        await wait_until(lambda: "DatabaseLostError" in gateway.process.log_path.read_text())
        async with asyncio.timeout(TIMEOUT_S):
            while await list_image_ids(gateway) != ["image"]:
                await asyncio.sleep(0.1)
