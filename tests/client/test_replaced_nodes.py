import contextlib

import pytest
from aiohttp import web
from msgspec.structs import replace

from polaris_relay.client.connections import ConnectionPool, UnreachableError


async def test_pool_refuses_a_node_that_its_configuration_has_replaced(config, serve_node):
    requests = []

    async def handle_request(request):
        requests.append(request)
        return web.Response()

    await serve_node("summit-ledger", [web.get("/healthz", handle_request)])
    with contextlib.closing(ConnectionPool(config, "admin")) as pool:
        await pool.check_health("summit-ledger")
    nodes = config.nodes | {"summit-ledger": replace(config.nodes["summit-ledger"], generation=1)}
    with (
        contextlib.closing(ConnectionPool(replace(config, nodes=nodes), "admin")) as pool,
        pytest.raises(UnreachableError, match="a replaced host answers there"),
    ):
        await pool.check_health("summit-ledger")
    assert len(requests) == 1
