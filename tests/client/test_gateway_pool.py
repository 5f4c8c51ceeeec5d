"""The choice among many gateways, with scripted status replies instead of connections."""

import asyncio

import msgspec
import pytest

from polaris_relay.client import gateways
from polaris_relay.client.tls_sessions import TlsContexts
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.stream import Heartbeat
from tests.polling import wait_until

DEFAULT_MAX_PROBE_INTERVAL_S = gateways._MAX_PROBE_INTERVAL_S
MAIN_URLS, BASE_URLS = (
    [f"https://{site}-{index}.invalid" for index in range(4)] for site in ("main", "base")
)
CONTEXT = TlsContexts(None)


class ScriptedPool(gateways.GatewayPool):
    def __init__(self, is_current=lambda url: False, failed_urls=()):
        super().__init__(MAIN_URLS + BASE_URLS, "token", CONTEXT)
        self.is_current, self.failed_urls, self.polled_urls = is_current, failed_urls, []
        self.delays_s = {}

    async def _read_body(self, url, path, query):
        if url in self.failed_urls:
            raise RetryableError(f"{url}: connection refused")
        self.polled_urls.append(url)
        standby_urls = BASE_URLS if url in MAIN_URLS else MAIN_URLS
        delay_s = self.delays_s.get(url)
        return msgspec.json.encode(
            Heartbeat("", 0, url, self.is_current(url), [], standby_urls, None, delay_s)
        )


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(gateways, "_PROBE_INTERVAL_S", 0.001)
    monkeypatch.setattr(gateways, "_MAX_PROBE_INTERVAL_S", 0.001)
    monkeypatch.setattr(gateways, "_WIDER_SEARCH_DELAY_RANGE_S", (0.2, 0.2))


def test_subscribers_with_the_same_list_fail_over_to_different_gateways():
    orders = [ScriptedPool().urls for _ in range(300)]
    assert {urls[0] for urls in orders} == {MAIN_URLS[0]}
    assert {next(url for url in urls if url in BASE_URLS) for urls in orders} == set(BASE_URLS)


async def test_outage_of_both_sites_polls_one_gateway_of_each(monkeypatch):
    monkeypatch.setattr(gateways, "_PROBES_PER_GATEWAY", 10**9)
    pool = ScriptedPool()
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(pool.find_current_gateway(MAIN_URLS[0]), 2.5)
    assert pool.polled_urls
    assert all(len(set(urls).intersection(pool.polled_urls)) <= 1 for urls in (MAIN_URLS, BASE_URLS))


@pytest.mark.parametrize("current_url", [MAIN_URLS[3], BASE_URLS[3]])
async def test_single_current_gateway_is_found_among_failed_and_cut_off_ones(current_url):
    pool = ScriptedPool(current_url.__eq__, failed_urls=[MAIN_URLS[1], BASE_URLS[1]])
    assert await asyncio.wait_for(pool.find_current_gateway(MAIN_URLS[0], BASE_URLS), 20) == current_url
    assert pool.polled_urls[0] in BASE_URLS


async def test_search_passes_three_cut_off_gateways_of_a_site_within_the_alert_deadline():
    pool = ScriptedPool()
    current_url = [url for url in pool.urls if url in BASE_URLS][-1]
    pool.is_current = current_url.__eq__
    assert await asyncio.wait_for(pool.find_current_gateway(MAIN_URLS[0]), 20) == current_url
    poll_count = sum(url in BASE_URLS for url in pool.polled_urls)
    assert poll_count * DEFAULT_MAX_PROBE_INTERVAL_S < 60


async def find_destinations(other_delay_s, is_repeated, is_current=True):
    """Return the choices of 400 subscribers whose batch has waited for 6 s."""
    pools = [ScriptedPool(lambda url: is_current) for _ in range(400)]
    for pool in pools:
        pool.delays_s = dict.fromkeys(pool.urls, other_delay_s)
    return [await pool.find_faster_gateway(MAIN_URLS[0], 6.0, is_repeated) for pool in pools]


async def test_half_of_the_delayed_subscribers_move_after_one_batch_and_all_after_two():
    assert 140 < (await find_destinations(0.1, is_repeated=False)).count(None) < 270
    assert set(await find_destinations(0.1, is_repeated=True)) == set(MAIN_URLS[1:] + BASE_URLS)


@pytest.mark.parametrize(("other_delay_s", "is_current"), [(3.5, True), (0.1, False)])
async def test_nobody_moves_to_a_gateway_that_is_slow_too_or_not_current(other_delay_s, is_current):
    assert set(await find_destinations(other_delay_s, True, is_current)) == {None}


async def test_subscriber_that_left_an_overloaded_gateway_neither_moves_again_nor_returns(monkeypatch):
    monkeypatch.setattr(gateways, "_FAILBACK_INTERVAL_RANGE_S", (0, 0))
    pool = ScriptedPool(lambda url: True)
    url = await pool.find_faster_gateway(MAIN_URLS[0], 6.0, True)
    assert await pool.find_faster_gateway(url, 6.0, True) is None
    failback = asyncio.create_task(pool.wait_for_failback(url))
    for _ in range(100):
        await asyncio.sleep(0)
    assert pool.polled_urls == [url]
    pool._hold_down_time, pool.delays_s[MAIN_URLS[0]] = 0.0, 1.5
    await wait_until(lambda: pool.polled_urls.count(MAIN_URLS[0]) >= 2)
    assert not failback.done()
    pool.delays_s[MAIN_URLS[0]] = 0.1
    assert await failback == MAIN_URLS[0]
