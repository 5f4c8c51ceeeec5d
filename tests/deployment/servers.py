"""An HTTPS server with only a node's monitoring routes, and a client for it."""

import contextlib

import aiohttp
from aiohttp import web

from polaris_relay.model.api import NodeStatus
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.node.monitoring import add_monitoring_routes
from polaris_relay.security.credentials import create_server_context, get_peer_identity


@contextlib.asynccontextmanager
async def serve_monitoring(config, node_name, *, is_ready=True, headers=()):
    node = config.nodes[node_name]

    async def collect_status():
        return NodeStatus(node_name, node.role, True, free_bytes=5, counters={"stored_bytes": 7})

    async def get_identity(request):
        return web.Response(text=" ".join(get_peer_identity(request.get_extra_info("ssl_object"))))

    async def add_headers(request, response):
        response.headers.update(headers)

    app = web.Application()
    add_monitoring_routes(app, is_ready=lambda: is_ready, collect=collect_status)
    app.router.add_get("/identity", get_identity)
    app.on_response_prepare.append(add_headers)
    context = create_server_context(
        config, node_name, require_client_certificate=node.role is not NodeRole.GATEWAY
    )
    runner = web.AppRunner(app)
    await runner.setup()
    try:
        await web.TCPSite(runner, node.host, node.http_port, ssl_context=context).start()
        yield node.url
    finally:
        await runner.cleanup()


async def fetch_text(url, context):
    async with aiohttp.ClientSession() as session, session.get(url, ssl=context) as response:
        return response.status, await response.text()
