"""What failures and overload cost in handshakes and latency, on a virtual clock."""

import asyncio
import itertools
import time

import aiohttp
import pytest

from tests.client.simulated_gateways import SimulatedCluster, block_event_loop, use_virtual_time

SUBSCRIBER_COUNT, HIGH_LOAD = 8, 2500


async def start_cluster(load=HIGH_LOAD, **options):
    """Return once each subscriber has its standby, with the counts set to 0."""
    cluster = SimulatedCluster(load, **options)
    cluster.start_subscribers(SUBSCRIBER_COUNT)
    await asyncio.sleep(20)
    assert cluster.count_events("handshakes") == SUBSCRIBER_COUNT * len(cluster.gateways[:2])
    for gateway in cluster.gateways:
        gateway.counts.clear()
        gateway.attempt_times.clear()
    return cluster


@use_virtual_time
async def test_death_and_return_of_a_site_cost_one_handshake_that_is_spread_over_time():
    cluster = await start_cluster()
    main = cluster.gateways[0]
    main.kill()
    await cluster.commit_batches(8, 5)
    main.is_alive = True
    main.attempt_times.clear()
    await cluster.commit_batches(20, 5)
    assert cluster.check_deliveries() < 0.1 and cluster.list_gateway_urls() == {main.url}
    assert cluster.count_events("handshakes") == SUBSCRIBER_COUNT
    assert max(main.attempt_times) - min(main.attempt_times) > 5


@use_virtual_time
async def test_pause_and_resumption_of_a_site_cost_no_handshake():
    cluster = await start_cluster()
    main = cluster.gateways[0]
    main.is_running.clear()
    await cluster.commit_batches(8, 5)
    main.is_running.set()
    await cluster.commit_batches(20, 5)
    assert cluster.check_deliveries() < 0.4 and cluster.list_gateway_urls() == {main.url}
    assert cluster.count_events("handshakes") == 0


@pytest.mark.parametrize("sites", [("main",), ("main", "base")])
@use_virtual_time
async def test_connections_survive_stalls_of_every_gateway(sites):
    cluster = await start_cluster(sites=sites)
    for _ in range(5):
        for gateway in cluster.gateways:
            gateway.is_running.clear()
        await cluster.commit_batches(1, 25)
        for gateway in cluster.gateways:
            gateway.is_running.set()
        await asyncio.sleep(1)
    assert cluster.check_deliveries() < 25.1 and cluster.count_events("handshakes") == 0


@use_virtual_time
async def test_connections_survive_stalls_of_the_subscribers_host():
    cluster = await start_cluster(load=0)
    for _ in range(5):
        await cluster.commit_batches(1, 0.5)
        block_event_loop(60)
    await asyncio.sleep(1)
    cluster.check_deliveries()
    assert cluster.count_events("handshakes") == cluster.count_events("activations") == 0


@use_virtual_time
async def test_moves_between_slow_gateways_are_few_even_at_a_high_batch_rate():
    cluster = await start_cluster()
    for gateway in cluster.gateways:
        gateway.delivery_delay_s = 1.5
    await cluster.commit_batches(200, 0.1)
    await asyncio.sleep(3)
    assert cluster.check_deliveries() < 2 and cluster.count_events("handshakes") == 0
    assert 0 < cluster.count_events("activations") <= 3 * SUBSCRIBER_COUNT


@use_virtual_time
async def test_subscribers_return_only_when_the_gateway_invites_them():
    cluster = await start_cluster()
    main, base = cluster.gateways
    main.kill()
    await asyncio.sleep(5)
    main.is_alive = True
    for _ in range(12):
        main.backlog_time = time.monotonic()
        await cluster.commit_batches(1, 10)
    assert cluster.list_gateway_urls() == {base.url}
    await cluster.commit_batches(8, 10)
    assert cluster.list_gateway_urls() == {main.url} and cluster.check_deliveries() < 0.1


@use_virtual_time
async def test_standby_connection_waits_while_the_subscribers_host_is_busy():
    cluster = SimulatedCluster(load=0)
    cluster.start_subscribers(SUBSCRIBER_COUNT)
    await asyncio.sleep(0.01)
    block_event_loop(3)
    await asyncio.sleep(0.4)
    assert cluster.gateways[1].counts["handshakes"] == 0
    await asyncio.sleep(2)
    assert cluster.gateways[1].counts["handshakes"] == SUBSCRIBER_COUNT


@pytest.mark.parametrize(("is_alive", "max_delay_s"), [(False, 1.5), (True, 8.0)], ids=["refused", "reset"])
@use_virtual_time
async def test_retry_delays_grow_with_jitter_up_to_a_limit(is_alive, max_delay_s):
    cluster = SimulatedCluster(load=0, sites=["main"])
    (main,) = cluster.gateways
    main.is_alive, main.refusal = is_alive, aiohttp.ServerDisconnectedError()
    cluster.start_subscribers(1)
    await asyncio.sleep(120)
    delays_s = [later - earlier for earlier, later in itertools.pairwise(main.attempt_times)]
    assert delays_s[0] <= 0.051 and delays_s[:5] == sorted(delays_s[:5])
    assert max_delay_s / 2 <= min(delays_s[10:]) < 0.9 * max(delays_s) <= 0.9 * max_delay_s + 0.001
    main.is_alive, main.refusal = True, None
    await cluster.commit_batches(1, 10)
    assert cluster.check_deliveries() <= max_delay_s


@use_virtual_time
async def test_gateway_that_sends_retry_after_gets_no_earlier_request():
    cluster = SimulatedCluster(HIGH_LOAD)
    main, base = cluster.gateways
    request = aiohttp.RequestInfo(base.url, "GET", {}, base.url)
    base.refusal = aiohttp.WSServerHandshakeError(request, (), status=503, headers={"Retry-After": "15"})
    cluster.start_subscribers(1)
    await asyncio.sleep(1)
    main.is_running.clear()  # The subscriber now needs another gateway.
    await asyncio.sleep(55)
    delays_s = [later - earlier for earlier, later in itertools.pairwise(base.attempt_times)]
    assert len(delays_s) >= 2 and min(delays_s) >= 15
