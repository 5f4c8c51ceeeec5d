import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path

import pytest
from aiohttp import web

from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.deployment.topology import STANDARD_LINKS, STANDARD_SITES
from polaris_relay.model.config import ClusterConfig, NodeConfig, NodeRole, Settings
from polaris_relay.model.credentials import create_server_context

NODE_NAMES = ["summit-ledger", "summit-relay-0", "summit-relay-1", "base-gateway-0", "main-gateway-0"]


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
