"""A gateway that may lack a batch says so, and the client prefers one that does not."""

import asyncio
import contextlib
import os
import sys
import time
from pathlib import Path
from xml.etree import ElementTree

import pytest

from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.config.cluster import Settings
from polaris_relay.model.errors import RetryableError
from polaris_relay.storage.batch_files import get_batch_path
from polaris_relay.testbed.gateway_harness import GatewayHarness
from tests.gateway.session import GatewaySession
from tests.polling import wait_until

pytestmark = pytest.mark.asyncio(loop_scope="module")


@contextlib.asynccontextmanager
async def partition_gateway(gateway):
    async with gateway.open_stream() as reader:
        gateway.harness.is_partitioned = True
        try:
            await reader.read_until("heartbeat", is_current=False)
            yield
        finally:
            gateway.harness.is_partitioned = False
            await reader.read_until("heartbeat", is_current=True)


async def test_cut_off_gateway_does_not_deny_an_image(gateway):
    async def fetch_statuses(image_id):
        paths = [f"/v1/images/{image_id}/batch", f"/v1/alerts/{image_id}:D000:0"]
        paths += [f"{paths[1]}/cutouts/science"] * (image_id == "unknown")
        return {status for status, _ in await asyncio.gather(*map(gateway.fetch_json, paths))}

    await gateway.commit_image("held")
    async with partition_gateway(gateway):
        assert await asyncio.gather(fetch_statuses("unknown"), fetch_statuses("held")) == [{503}, {200}]
    assert await fetch_statuses("unknown") == {404}


async def run_command(gateway, *arguments):
    """Return the exit status, whether stdout has the image "listed", and whether stderr has the cause."""
    access = "--config", gateway.harness.config_path, "--url", gateway.url, "--since", "2000-01-01"
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "polaris_relay", *arguments, *access),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
    )
    stdout, stderr = await process.communicate()
    return process.returncode, b"listed" in stdout, b"cut off" in stderr


async def test_commands_handle_the_images_of_an_incomplete_listing_and_then_fail(gateway, tmp_path):
    await gateway.commit_image("listed", readout_time=time.time() - 10)
    async with partition_gateway(gateway), AsyncSubscriber(*gateway.harness.access) as subscriber:
        commands = asyncio.gather(
            run_command(gateway, "images"),
            run_command(gateway, "fetch", "--batch", "--output", tmp_path),
            run_command(gateway, "images", "--allow-partial"),
        )
        with pytest.raises(RetryableError) as raised:
            await subscriber.list_images()
        assert "listed" in [image.image_id for image in raised.value.images]
        assert await commands == [(75, True, True), (75, True, True), (0, True, True)]


async def test_incomplete_search_fails_unless_a_partial_result_is_requested(gateway):
    async def search_cone(**query):
        async with gateway.send_request("/v1/scs", RA=0, DEC=0, SR=180, **query) as response:
            document = ElementTree.fromstring(await response.text())
        return response.status, document.find(".//{*}INFO[@name='QUERY_STATUS']").get("value")

    await gateway.commit_image("listed-2")
    async with AsyncSubscriber(*gateway.harness.access) as subscriber:
        async with partition_gateway(gateway):
            commands = asyncio.gather(
                run_command(gateway, "alerts"),
                run_command(gateway, "alerts", "--allow-partial"),
                run_command(gateway, "fetch", "--batch", "--allow-partial"),
            )
            with pytest.raises(RetryableError, match="cut off"):
                await subscriber.search_alerts()
            table = await subscriber.search_alerts(allow_partial=True)
            assert ("listed-2" in table["imageId"], table.meta["is_complete"]) == (True, False)
            assert (await gateway.fetch_json("/v1/alerts", format="csv"))[0] == 503
            assert await search_cone() == (200, "ERROR")
            assert await search_cone(ALLOW_PARTIAL="true") == (200, "OK")
            assert await commands == [(75, False, True), (0, True, True), (0, True, True)]
        assert (await subscriber.search_alerts(allow_partial=True)).meta["is_complete"]


async def test_listing_without_a_ledger_is_incomplete(gateway, caplog):
    """The harness's ledger has no HTTP server."""
    async with AsyncSubscriber(*gateway.harness.access) as subscriber:
        with pytest.raises(RetryableError, match="images may be missing"):
            await subscriber.list_images()
    assert "images without a batch are absent" in caplog.text
    assert (await gateway.fetch_json("/v1/images"))[0] == 503
    async with gateway.send_request("/v1/images", allow_partial="true") as response:
        assert (response.status, response.headers["Polaris-Complete"]) == (200, "false")


@pytest.mark.slow
async def test_gateway_with_a_blocked_disk_is_not_current_and_exits(tmp_path):
    settings = Settings(link_timeout_s=1.0, watchdog_timeout_s=12.0)
    async with GatewayHarness(tmp_path, 1, 1, settings) as harness, GatewaySession(harness) as gateway:
        sequence = (await gateway.commit_image("blocked")).manifest.sequence
        path = get_batch_path(Path(harness.config.nodes[gateway.name].data_directory), sequence)
        await wait_until(path.exists)
        path.unlink()
        os.mkfifo(path)
        async with gateway.open_stream() as reader:
            request = asyncio.create_task(gateway.fetch_json("/v1/alerts/blocked:D000:0/cutouts/science"))
            await reader.read_until("heartbeat", is_current=False)
            request.cancel()
        await wait_until(lambda: "no progress in batch store" in gateway.process.log_path.read_text())
