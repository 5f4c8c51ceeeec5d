"""The messages that a subscriber costs besides its batches, and its failover times, on a virtual clock."""

import asyncio
import time

import pytest
from aiohttp import WSMsgType

from tests.client.simulated_gateways import SimulatedCluster, use_virtual_time


@pytest.fixture(autouse=True)
def synchronize_wall_clock(monkeypatch):
    """The simulated gateways take their publication times from the virtual clock."""
    monkeypatch.setattr(time, "time", lambda: time.monotonic())


async def start_subscriber(**options):
    cluster = SimulatedCluster(load=0, **options)
    cluster.start_subscribers(1)
    await asyncio.sleep(3)
    for gateway in cluster.gateways:
        gateway.counts.clear()
    return cluster


@pytest.mark.parametrize("sites", [("main",), ("main", "base")])
@use_virtual_time
async def test_idle_stream_has_slow_heartbeats(sites):
    cluster = await start_subscriber(sites=sites)
    await asyncio.sleep(70)
    assert cluster.gateways[0].counts == {WSMsgType.BINARY: 10}
    assert cluster.count_events(WSMsgType.TEXT) <= 15


@pytest.mark.parametrize("batches_per_s", [5, 22, 100])
@use_virtual_time
async def test_messages_of_a_standby_do_not_follow_the_batch_rate(batches_per_s):
    cluster = await start_subscriber()
    await cluster.commit_batches(20 * batches_per_s, 1 / batches_per_s)
    assert cluster.check_deliveries() < 0.01 and cluster.count_events("activations") == 0
    assert cluster.gateways[1].counts[WSMsgType.TEXT] <= 6


@pytest.mark.parametrize("interval_s", [35, 1.1, 0.5, 0.2, 1 / 22])
@pytest.mark.parametrize("fault", ["pause", "cut off"])
@use_virtual_time
async def test_failover_takes_under_half_a_second_at_any_batch_rate(interval_s, fault):
    for healthy_count in (1, 20, 47):
        cluster = await start_subscriber()
        await cluster.commit_batches(healthy_count, interval_s)
        if fault == "pause":
            cluster.gateways[0].is_running.clear()
        else:
            cluster.gateways[0].delivery_delay_s = 1000
        await cluster.commit_batches(1 + int(1 / interval_s), interval_s)
        await asyncio.sleep(1)
        assert 0.25 < cluster.check_deliveries() < 0.4


@pytest.mark.parametrize("healthy_count", [30, 45, 60, 75, 90, 105, 120])
@use_virtual_time
async def test_subscriber_leaves_a_gateway_that_delivers_steadily_and_falls_behind(healthy_count):
    cluster = await start_subscriber()
    await cluster.commit_batches(healthy_count, 1 / 22)
    for _ in range(22 * 8):
        cluster.gateways[0].delivery_delay_s += 0.5 / 22
        await cluster.commit_batches(1, 1 / 22)
    await asyncio.sleep(5)
    assert cluster.check_deliveries() < 1.3


@use_virtual_time
async def test_stream_without_a_standby_detects_silence_within_two_seconds():
    cluster = await start_subscriber(sites=("main", "base", "third"))
    main, *others = cluster.gateways
    (standby,) = (gateway for gateway in others if gateway.tasks)
    standby.is_running.clear()
    for gateway in others:
        gateway.refusal = ConnectionResetError()
    await asyncio.sleep(30)
    main.is_running.clear()
    for gateway in others:
        gateway.refusal = None
    await cluster.commit_batches(1, 5)
    assert cluster.check_deliveries() < 2.1


@pytest.mark.parametrize("delay_s", [0, 3])
@use_virtual_time
async def test_subscriber_leaves_a_gateway_that_already_lags_when_it_connects(delay_s):
    """K590."""
    cluster = SimulatedCluster(load=0)
    cluster.gateways[0].delivery_delay_s = delay_s
    await cluster.commit_batches(22 * 5, 1 / 22)
    cluster.start_subscribers(1)
    start_count = len(cluster.commit_times)
    await cluster.commit_batches(22 * 10, 1 / 22)
    await asyncio.sleep(5)
    times = zip(cluster.deliveries[0][start_count:], cluster.commit_times[start_count:], strict=True)
    assert max(receive_time - commit_time for (_, receive_time), commit_time in times) < 1.3
