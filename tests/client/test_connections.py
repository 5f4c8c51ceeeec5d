import asyncio
import contextlib
import time
import types

import msgspec
import pytest
from aiohttp import web

from polaris_relay.client import connections
from polaris_relay.protocol.adaptive_timeout import AdaptiveTimeout
from tests.polling import wait_until


async def test_pool_keeps_its_connections_between_images_and_closes_those_of_a_backlog(
    config, serve_node, monkeypatch
):
    transports = set()

    async def handle_request(request):
        transports.add(request.transport)
        return web.Response()

    await serve_node("summit-ledger", [web.get("/healthz", handle_request)])
    clock = types.SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(connections, "time", clock)
    pool = connections.ConnectionPool(config, "admin")
    try:
        for clock.now, request_count in ((0.0, 6), (35.0, 1), (36.0, 2), (70.0, 1)):
            await asyncio.gather(*(pool.check_health("summit-ledger") for _ in range(request_count)))

        assert len(transports) == 6
        await wait_until(lambda: sum(not transport.is_closing() for transport in transports) == 2)
    finally:
        pool.close()


async def test_probe_uses_the_health_check_that_another_made_during_its_delay(config, serve_node):
    requests = []

    async def handle_request(request):
        requests.append(request)
        return web.Response()

    await serve_node("summit-ledger", [web.get("/healthz", handle_request)])
    pool = connections.ConnectionPool(config, "admin")
    try:
        start_time = time.monotonic()
        await asyncio.gather(*(pool.require_reply("summit-ledger", start_time, None) for _ in range(2)))
        await pool.require_reply("summit-ledger", start_time, None)
        assert len(requests) == 1
        await pool.require_reply("summit-ledger", time.monotonic(), None)
        assert len(requests) == 2
    finally:
        pool.close()


@pytest.mark.parametrize("is_busy", [True, False])
async def test_relay_that_answers_any_request_is_not_replaced(config, serve_node, monkeypatch, is_busy):
    """K531."""

    async def answer_request(request):
        return web.Response()

    async def delay_health_check(request):
        if is_busy:
            await pool.send_request("summit-relay-0", connections.Request("GET", "/other"))
        has_handled_check.set()
        await asyncio.Event().wait()

    async def answer_substitute(request):
        await has_handled_check.wait()
        return web.Response()

    monkeypatch.setattr(connections, "_SUBSTITUTION_DELAY_S", 0.0)
    msgspec.structs.force_setattr(config.settings, "link_timeout_s", 600.0)
    routes = [web.get("/healthz", delay_health_check), web.get("/other", answer_request)]
    await serve_node("summit-relay-0", routes)
    await serve_node("summit-relay-1", [web.get("/healthz", answer_substitute)])
    has_handled_check = asyncio.Event()
    with (
        contextlib.closing(connections.ConnectionPool(config, "admin")) as pool,
        contextlib.nullcontext() if is_busy else pytest.raises(connections.UnreachableError, match="timeout"),
    ):
        await pool.require_reply("summit-relay-0", time.monotonic(), "summit-relay-1")


def test_timeout_follows_slow_replies_and_returns_to_its_minimum():
    timeout = AdaptiveTimeout(2.0)
    for duration_s, expected_s in ((0.01, 0.5), (0.25, 0.75), (0.01, 0.75), (60.0, 2.0)):
        timeout.record_reply(-duration_s, 0.0)
        assert timeout.get_timeout_s(0.5, 0.0) == expected_s
    assert timeout.get_timeout_s(0.5, 20.0) == 0.5
