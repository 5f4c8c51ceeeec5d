"""The gateway process. Its fork server starts first, so that the two processes import in parallel."""

import asyncio
import contextlib
import gc
import importlib
import logging

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.runtime.fork_server import ForkServer

_WORKER_MODULE = "polaris_relay.node.gateway_worker"
_WORKER_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1"}


async def run_gateway(config: ClusterConfig, node_name: str) -> None:
    async with contextlib.AsyncExitStack() as stack:
        arguments = config, node_name, logging.getLevelName(logging.getLogger(__name__).getEffectiveLevel())
        fork_server = ForkServer(_WORKER_MODULE, "the stream workers", _WORKER_ENVIRONMENT, *arguments)
        stack.push_async_callback(fork_server.stop)
        await fork_server.start_process()
        server = await asyncio.to_thread(importlib.import_module, "polaris_relay.node.gateway_server")
        gc.freeze()  # Excludes these imports from collections too, as `start_periodic_collection` does.
        await server.serve_gateway(config, node_name, fork_server)
