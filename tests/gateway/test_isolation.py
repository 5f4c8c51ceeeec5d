"""Costly and slow subscribers, and the metrics of a gateway with several workers."""

import asyncio
import contextlib
import os
import signal
import sys
import time

import pytest

from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.model.tokens import issue_token
from tests.gateway.session import TIMEOUT_S
from tests.polling import wait_until

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]


async def test_ordinary_subscriber_is_served_before_costly_streams_that_connected_earlier(gateway):
    token = issue_token(gateway.harness.config, "costly")
    patterns = " OR ".join(f"alertId LIKE '%{index}_a'" for index in range(150))
    async with contextlib.AsyncExitStack() as stack:
        readers = [
            await stack.enter_async_context(
                gateway.open_stream(token=token, filter=f"x = {index} OR {patterns}")
            )
            for index in range(12)
        ]
        ordinary = await stack.enter_async_context(gateway.open_stream(filter="snr > 59"))
        deliveries = [asyncio.create_task(reader.read_image_ids(1)) for reader in readers]
        await gateway.commit_image("contended", alert_count=20_000)
        assert await ordinary.read_image_ids(1) == ["contended"]
        assert not any(delivery.done() for delivery in deliveries)
        assert await asyncio.gather(*deliveries) == [["contended"]] * len(readers)
    await gateway.wait_for_counter("polaris_over_budget_slices_total", 1)


async def test_batch_that_waits_in_a_socket_past_its_deadline_is_late_whatever_the_wall_clock(
    gateway, monkeypatch
):
    async with (
        AsyncSubscriber(*gateway.harness.access) as subscriber,
        contextlib.aclosing(aiter(subscriber)) as batches,
    ):
        delivery = asyncio.ensure_future(anext(batches))
        await wait_until(lambda: subscriber.gateway_url)
        await gateway.commit_image("timely")
        assert not (await delivery).late
        async with gateway.open_stream() as reader:
            deadline = time.monotonic() + 5
            await gateway.commit_image("buffered", age_s=55)
            assert not (await reader.read_until("batch"))["late"]
        await wait_until(lambda: time.monotonic() > deadline + 1)
        wall_time = time.time() - 3600
        monkeypatch.setattr("polaris_relay.client.alert_batch.time.time", lambda: wall_time)
        batch = await asyncio.wait_for(anext(batches), TIMEOUT_S)
    assert (batch.image_id, batch.late, batch.lag_s < 0) == ("buffered", True, True)


@pytest.mark.skipif(sys.platform != "linux", reason="requires /proc")
async def test_counters_never_decrease_across_workers_and_their_restarts(gateway):
    scrapes = [await gateway.fetch_counters() for _ in range(20)]
    os.kill(gateway.list_worker_pids()[0], signal.SIGKILL)
    await gateway.wait_for_counter("polaris_worker_restarts_total", 1)
    scrapes += [await gateway.fetch_counters() for _ in range(20)]
    assert scrapes[-1]["process_cpu_seconds_total"] > scrapes[0]["process_cpu_seconds_total"]
    for name in scrapes[0]:
        values = [scrape[name] for scrape in scrapes]
        assert values == sorted(values), name
