import asyncio
import itertools
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path

import pytest
from aiohttp import web

from polaris_relay.config.cluster import ClusterConfig, NodeConfig, Settings
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.deployment.topology import STANDARD_LINKS, STANDARD_SITES
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.node.upload_stream import UploadStreamServer
from polaris_relay.protocol.upload_messages import UPLOAD_STREAM_PATH
from polaris_relay.runtime.memory_budget import MemoryBudget
from polaris_relay.security.credentials import create_server_context

NODE_NAMES = ["summit-ledger", "summit-relay-0", "summit-relay-1", "base-gateway-0", "main-gateway-0"]


class FileSink:
    """An UploadSink that passes each file of a batch to `store_file` too."""

    def __init__(self, store_file):
        self.store_file, self.batch_sizes = store_file, []

    async def store_batch(self, files):
        async def store_content(start, content):
            async def yield_content():
                if content:
                    yield content

            await self.store_file(start, yield_content(), lambda: start.digest)

        self.batch_sizes.append(len(files))
        return await asyncio.gather(*itertools.starmap(store_content, files), return_exceptions=True)


@pytest.fixture
def node_sockets() -> Iterator[dict[str, socket.socket]]:
    """A bound loopback socket for each node. It refuses connections until a server listens on it."""
    sockets = {name: socket.socket() for name in NODE_NAMES}
    for node_socket in sockets.values():
        node_socket.bind(("127.0.0.1", 0))
    yield sockets
    for node_socket in sockets.values():
        node_socket.close()


@pytest.fixture
def config(tmp_path: Path, node_sockets: dict[str, socket.socket]) -> ClusterConfig:
    nodes = {}
    for name, node_socket in node_sockets.items():
        site, role = name.split("-")[:2]
        http_port = node_socket.getsockname()[1]
        nodes[name] = NodeConfig(site, NodeRole(role), "127.0.0.1", 1, http_port, str(tmp_path / name))
    settings = Settings(credentials_directory=str(tmp_path / "credentials"))
    cluster_config = ClusterConfig(STANDARD_SITES, nodes, STANDARD_LINKS, settings)
    create_credentials(cluster_config)
    return cluster_config


@pytest.fixture
async def serve_node(
    config: ClusterConfig, node_sockets: dict[str, socket.socket]
) -> AsyncIterator[Callable[[str, list[web.RouteDef]], Awaitable[None]]]:
    """Serves scripted routes at a node's address, with its certificate."""
    runners = []

    async def start_server(name: str, routes: list[web.RouteDef]) -> None:
        app = web.Application()
        app.add_routes(routes)
        runners.append(runner := web.AppRunner(app, shutdown_timeout=0.01, handler_cancellation=True))
        await runner.setup()
        context = create_server_context(config, name, require_client_certificate="gateway" not in name)
        await web.SockSite(runner, node_sockets[name], ssl_context=context).start()

    yield start_server
    for runner in runners:
        await runner.cleanup()


@pytest.fixture
async def serve_relay(serve_node):
    """Serves a relay whose upload streams call `store_file(ticket, content, digest)`."""
    servers = []

    async def start_relay(name, store_file, check_health):
        async def read_file(start, parts, get_digest):
            await store_file(start.ticket, b"".join([bytes(part) async for part in parts]), get_digest())

        servers.append(server := UploadStreamServer(FileSink(read_file), MemoryBudget()))
        routes = [
            web.get(UPLOAD_STREAM_PATH, server.offer_stream),
            web.post(UPLOAD_STREAM_PATH, server.start_stream),
            web.get("/healthz", check_health),
        ]
        await serve_node(name, routes)
        return server

    yield start_relay
    for server in servers:
        await server.close()
