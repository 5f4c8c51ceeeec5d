"""The gateway process. Its fork server starts first, so that the two processes import in parallel."""

import asyncio
import contextlib
import gc
import importlib

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.node.gateway_fork_server import ForkServer


async def run_gateway(config: ClusterConfig, node_name: str) -> None:
    async with contextlib.AsyncExitStack() as stack:
        fork_server = ForkServer(config, node_name)
        stack.push_async_callback(fork_server.close)
        await fork_server.start_process()
        server = await asyncio.to_thread(importlib.import_module, "polaris_relay.node.gateway_server")
        gc.freeze()  # Excludes these imports from collections too, as `start_periodic_collection` does.
        await server.serve_gateway(config, node_name, fork_server)
