import asyncio
import types

from aiohttp import web

from polaris_relay.client import connections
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
        await asyncio.gather(
            *(pool.probe_node("summit-ledger", delay_s, None) for delay_s in (0.0, 0.2, 0.4))
        )
        assert len(requests) == 1
        await pool.probe_node("summit-ledger", 0.0, None)
        assert len(requests) == 2
    finally:
        pool.close()
