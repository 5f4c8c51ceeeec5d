"""The choice among many gateways, with scripted replies instead of connections."""

import asyncio
from collections import Counter
from unittest.mock import AsyncMock

import pytest

from polaris_relay.client.subscription import gateway_ranking, standby
from polaris_relay.client.subscription.gateway_ranking import GatewayRanking
from polaris_relay.client.subscription.gateways import GatewayPool
from polaris_relay.client.subscription.tls_sessions import TlsContexts
from polaris_relay.gateway_api.socket_messages import Announcement
from polaris_relay.gateway_api.stream import Heartbeat
from polaris_relay.model.errors import RetryableError
from tests.polling import wait_until

MAIN_URLS, BASE_URLS = (
    [f"https://{site}-{index}.invalid" for index in range(4)] for site in ("main", "base")
)
URLS = MAIN_URLS + BASE_URLS
IDLE = dict.fromkeys(URLS, 0)
CONTEXTS = TlsContexts(None)


def report_loads(ranking, url, loads):
    """`loads` has the advertised gateways, with None for one that is not known to be current."""
    others = [other for other in loads if other != url]
    remote_urls = [other for other in others if (other in MAIN_URLS) != (url in MAIN_URLS)]
    ranking.set_active_url(url)
    other_loads = [loads[other] for other in others]
    ranking.record_heartbeat(
        Heartbeat("", 0, url, True, others, remote_urls, load=loads[url], gateway_loads=other_loads)
    )


def create_ranking(loads, url=MAIN_URLS[0]):
    report_loads(ranking := GatewayRanking(URLS), MAIN_URLS[0], IDLE)
    report_loads(ranking, url, loads)
    return ranking


def test_subscribers_with_the_same_list_spread_their_standbys_over_the_live_gateways_of_the_other_site():
    assert GatewayRanking(URLS).list_urls()[0] == MAIN_URLS[0]
    loads = dict.fromkeys(URLS[:-1], 0)
    assert {create_ranking(loads).list_standby_urls()[0] for _ in range(300)} == set(BASE_URLS[:-1])


def test_standby_is_a_sibling_during_a_partition_and_remote_again_after_it():
    ranking = create_ranking(IDLE | dict.fromkeys(BASE_URLS))
    assert ranking.is_best_standby(BASE_URLS[0])
    ranking.record_failure(BASE_URLS[0])
    assert not ranking.is_best_standby(BASE_URLS[0])
    assert (sibling := ranking.list_standby_urls()[0]) in MAIN_URLS and ranking.is_best_standby(sibling)
    report_loads(ranking, MAIN_URLS[0], IDLE)
    assert not ranking.is_best_standby(sibling) and ranking.is_best_standby(BASE_URLS[0])


def test_subscribers_spread_evenly_over_their_home_site_and_then_stay():
    rankings = [create_ranking(IDLE) for _ in range(800)]
    counts = Counter(IDLE | {MAIN_URLS[0]: len(rankings)})
    for _ in range(12):
        move_count = 0
        for ranking in rankings:
            report_loads(ranking, ranking.active_url, counts)
            if url := ranking.choose_balancing_url():
                counts.update({url: 1, ranking.active_url: -1})
                ranking.set_active_url(url)
                move_count += 1
    assert move_count == 0 and max(counts.values()) <= 250
    assert not any(counts[url] for url in BASE_URLS)


def test_subscriber_returns_to_a_live_gateway_of_its_home_site_unless_that_is_slow():
    assert create_ranking(IDLE, BASE_URLS[0]).choose_balancing_url() == MAIN_URLS[0]
    ranking = create_ranking(dict.fromkeys(URLS[1:], 500), BASE_URLS[0])
    assert ranking.choose_balancing_url() in MAIN_URLS[1:]
    for is_current, delay_s, expected in ((True, 0.1, True), (True, 1.5, False), (False, 0.1, False)):
        assert ranking.is_worth_moving(Heartbeat("", 0, "", is_current, [], [], None, delay_s)) is expected


class ScriptedPool(GatewayPool):
    def __init__(self, current_url, failed_urls):
        super().__init__(URLS, "token", CONTEXTS)
        self.current_url, self.failed_urls, self.polled_urls = current_url, failed_urls, []

    async def open_socket(self, url, request, is_active):
        return None

    async def fetch_status(self, url):
        self.polled_urls.append(url)
        if url in self.failed_urls:
            raise RetryableError(f"{url}: connection refused")
        return Heartbeat("", 0, url, url == self.current_url, [], [])


@pytest.mark.parametrize("current_url", [MAIN_URLS[3], BASE_URLS[3]])
async def test_single_current_gateway_is_found_with_one_request_to_each_other(current_url, monkeypatch):
    assert len(URLS) * standby._SEARCH_INTERVAL_RANGE_S[1] < 60
    monkeypatch.setattr(standby, "_SEARCH_INTERVAL_RANGE_S", (0.001, 0.001))
    pool = ScriptedPool(current_url, [MAIN_URLS[1], BASE_URLS[1]])
    report_loads(pool.ranking, MAIN_URLS[0], dict.fromkeys(URLS))
    connection = standby.Standby(pool, lambda: None, lambda image_ids: None)
    connection.review_choice(is_needed=True)
    await wait_until(lambda: connection.is_current)
    assert connection.url == current_url and pool.polled_urls[0] in BASE_URLS
    assert len(pool.polled_urls) == len(set(pool.polled_urls))


async def test_gateway_without_a_route_from_the_subscriber_is_not_retried_at_once(monkeypatch):
    monkeypatch.setattr(standby, "_CONNECTION_DELAY_RANGE_S", (0, 0))
    pool = ScriptedPool(None, URLS)
    report_loads(pool.ranking, MAIN_URLS[0], IDLE)
    connection = standby.Standby(pool, lambda: None, lambda image_ids: None)
    for _ in range(30):
        connection.review_choice(is_needed=False)
        await asyncio.gather(*filter(None, [connection._attempt]))
    assert Counter(pool.polled_urls) == dict.fromkeys(URLS[1:], 1)


async def test_requests_wait_for_a_silent_gateway_only_once(monkeypatch):
    async def read_body(url, path, query):
        requested_urls.append(url)
        if url == MAIN_URLS[0]:
            await asyncio.Event().wait()
        return b"reply"

    requested_urls, pool = [], GatewayPool(MAIN_URLS[:2], "token", None)
    monkeypatch.setattr(pool, "_read_body", read_body)
    assert [await pool.fetch_body("/", {}) for _ in range(3)] == [b"reply"] * 3
    assert requested_urls == [MAIN_URLS[0], *[MAIN_URLS[1]] * 3]


def test_standby_is_a_sibling_until_the_reports_on_a_failed_site_are_valid_again(monkeypatch):
    ranking = create_ranking(IDLE)
    ranking.record_failure(BASE_URLS[0])
    assert ranking.list_standby_urls()[0] in MAIN_URLS
    monkeypatch.setattr(gateway_ranking, "ADVERTISEMENT_LAG_S", -1)
    assert ranking.list_standby_urls()[0] in BASE_URLS[1:]


def test_standby_is_on_another_host_than_the_active_gateway():
    for _ in range(20):
        ranking = GatewayRanking(["https://first:1", "https://first:2", "https://second:1"])
        ranking.set_active_url("https://first:1")
        assert ranking.list_standby_urls()[0] == "https://second:1"


async def test_standby_that_is_reported_down_is_replaced_without_the_delay_of_an_upgrade(monkeypatch):
    async def open_standby(url):
        return AsyncMock(read_announcement=asyncio.Event().wait), Announcement(True, [])

    monkeypatch.setattr(standby, "_REPLACEMENT_DELAY_RANGE_S", (1000, 1000))
    monkeypatch.setattr(standby, "_SILENCE_TIMEOUT_S", 1000)
    pool = ScriptedPool(None, [])
    report_loads(pool.ranking, MAIN_URLS[0], IDLE)
    connection = standby.Standby(pool, lambda: None, lambda image_ids: None)
    monkeypatch.setattr(connection, "_open_standby", open_standby)
    connection.review_choice(is_needed=False)
    await wait_until(lambda: connection.is_current)
    dead_url = connection.url
    report_loads(pool.ranking, MAIN_URLS[0], {url: 0 for url in URLS if url != dead_url})
    connection.review_choice(is_needed=False)
    assert not connection.is_current
    await wait_until(lambda: connection.is_current)
    assert connection.url in set(BASE_URLS) - {dead_url}
    await connection.close()
    await pool.close()


async def test_restarted_standby_overrides_the_last_report_of_a_silent_gateway(monkeypatch):
    async def open_standby(url):
        if url != BASE_URLS[0]:
            raise RetryableError(f"{url}: connection refused")
        return AsyncMock(read_announcement=asyncio.Event().wait), Announcement(True, [])

    monkeypatch.setattr(standby, "_SILENCE_TIMEOUT_S", 1000)
    pool = ScriptedPool(None, [])
    report_loads(pool.ranking, MAIN_URLS[0], IDLE)
    report_loads(pool.ranking, MAIN_URLS[0], {MAIN_URLS[0]: 0})
    connection = standby.Standby(pool, lambda: None, lambda image_ids: None)
    monkeypatch.setattr(connection, "_open_standby", open_standby)
    connection.review_choice(is_needed=True)
    await wait_until(lambda: connection.is_current)
    connection.review_choice(is_needed=True)  # The stream calls it before it decides whether to move.
    assert connection.is_current and connection.url == BASE_URLS[0]
    await connection.close()
    await pool.close()


def test_subscriber_of_an_edge_site_returns_there_and_others_do_not_choose_it():
    edge_url, main_url, base_url = "https://edge.invalid", MAIN_URLS[0], BASE_URLS[0]

    def connect_to(ranking, url):
        others = [other for other in (edge_url, main_url, base_url) if other != url]
        loads = [None if other == edge_url else 500 for other in others]
        ranking.set_active_url(url)
        ranking.record_heartbeat(Heartbeat("", 0, url, True, others, others, load=500, gateway_loads=loads))
        return ranking

    ranking = connect_to(GatewayRanking([edge_url]), edge_url)
    assert ranking.choose_balancing_url() is None
    assert connect_to(ranking, main_url).choose_balancing_url() == edge_url
    for _ in range(20):
        ranking = connect_to(GatewayRanking([main_url]), main_url)
        assert ranking.list_standby_urls() == [base_url, edge_url]
        assert connect_to(ranking, base_url).choose_balancing_url() == main_url
