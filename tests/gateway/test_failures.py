import asyncio
import contextlib
import os
import shutil
import signal
from pathlib import Path

import numpy as np
import pytest
from astropy.table import Table

from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.security.tokens import issue_token
from polaris_relay.storage.batch_files import get_batch_path
from tests.gateway.session import TIMEOUT_S, list_processes
from tests.polling import wait_until

pytestmark = pytest.mark.asyncio(loop_scope="module")
requires_ps = pytest.mark.skipif(shutil.which("ps") is None, reason="ps is not installed")


async def wait_for_exit(pids):
    assert pids
    await wait_until(lambda: not list_processes().keys() & pids)


async def test_heartbeats_report_a_partition_and_its_end(gateway):
    async with gateway.open_stream() as reader:
        gateway.harness.is_partitioned = True
        heartbeat = await reader.read_until("heartbeat", is_current=False)
        assert heartbeat["gateway_urls"] == [gateway.harness.config.nodes["base-gateway-0"].url]
        gateway.harness.is_partitioned = False
        await reader.read_until("heartbeat", is_current=True)


async def test_workers_report_a_hung_main_process(gateway):
    async with gateway.open_stream() as reader:
        os.kill(gateway.process.pid, signal.SIGSTOP)
        try:
            await reader.read_until("heartbeat", is_current=False)
        finally:
            os.kill(gateway.process.pid, signal.SIGCONT)
        await gateway.commit_image("after-hang")
        assert await reader.read_image_ids(1) == ["after-hang"]


@requires_ps
async def test_killed_and_hung_workers_are_replaced_and_their_streams_released(gateway):
    token = issue_token(gateway.harness.config, "one stream", max_streams=1, requests_per_s=1000)
    killed_pid, hung_pid = gateway.list_worker_pids()
    async with gateway.open_stream(token=token) as reader:
        os.kill(killed_pid, signal.SIGKILL)
        os.kill(hung_pid, signal.SIGSTOP)
        await wait_for_exit([killed_pid, hung_pid])
    await gateway.commit_image("after-restart")
    async with gateway.open_stream(reader.cursor, token=token) as reader:
        assert await reader.read_image_ids(1) == ["after-restart"]


@requires_ps
async def test_workers_exit_with_the_main_process(gateway, monkeypatch):
    worker_pids = gateway.list_worker_pids()
    with monkeypatch.context() as patch:
        patch.setattr(os, "killpg", os.kill)  # The testbed would otherwise kill the workers itself.
        await gateway.process.kill()
    await wait_for_exit(worker_pids)
    await gateway.process.start()
    await gateway.harness.wait_until_ready()


async def test_corrupt_batch_file_is_fetched_again_and_delivered_once(gateway):
    await gateway.wait_for_status(200, "/v1/status")
    cursor = await gateway.get_latest_cursor()
    committed = await gateway.commit_image("corrupted")
    await gateway.process.kill()
    path = get_batch_path(
        Path(gateway.harness.config.nodes[gateway.name].data_directory), committed.manifest.sequence
    )
    path.write_bytes(path.read_bytes()[:-1])
    await gateway.process.start()
    await gateway.harness.wait_until_ready()
    async with gateway.open_stream(cursor) as reader:
        assert (await reader.read_until("batch"))["batch_digest"] == committed.digest
        await gateway.commit_image("next")
        assert await reader.read_image_ids(1) == ["next"]


async def test_watchlist_that_is_corrupted_under_an_open_stream_is_uploaded_again(gateway):
    watchlist = Table({"ra": [150.0], "dec": [-30.0], "radius_deg": [1.0]})
    async with (
        AsyncSubscriber(
            *gateway.harness.access, watchlist=watchlist, cursor=await gateway.get_latest_cursor()
        ) as subscriber,
        contextlib.aclosing(aiter(subscriber)) as batches,
        asyncio.timeout(TIMEOUT_S),
    ):
        await gateway.commit_image("before-corruption", 200)
        expected_count = (await anext(batches)).alert_count
        (path,) = Path(gateway.harness.config.nodes[gateway.name].data_directory).rglob("*.watchlist")
        declination_offset = path.read_bytes().index(np.sin(np.radians(np.array([-30.0]))).tobytes())
        with path.open("r+b") as file:
            file.seek(declination_offset)
            file.write(bytes(8))
        await gateway.commit_image("after-corruption", 200)
        assert (await anext(batches)).alert_count == expected_count > 0
