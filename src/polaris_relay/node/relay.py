"""The relay process."""

import asyncio
import contextlib
from pathlib import Path

from polaris_relay.model.config import ClusterConfig, SiteRole
from polaris_relay.node.allocator import retain_freed_buffers
from polaris_relay.node.http_server import create_application, serve_application
from polaris_relay.node.monitoring import add_monitoring_routes
from polaris_relay.node.relay_api import RelayApi
from polaris_relay.node.relay_driver import RelayDriver
from polaris_relay.node.store_process import run_store_process
from polaris_relay.pipeline.pool import WorkerPool
from polaris_relay.runtime.host import get_core_count


async def run_relay(config: ClusterConfig, node_name: str) -> None:
    retain_freed_buffers()
    node = config.nodes[node_name]
    capacity_bytes = None if node.capacity_gb is None else int(node.capacity_gb * 1e9)
    async with contextlib.AsyncExitStack() as stack:
        pool = None
        if node.site in config.processing_sites:
            pool = WorkerPool(node.worker_count or get_core_count(), config.pipelines)
            await pool.start()  # First, because the workers take longest to become ready.
            stack.push_async_callback(pool.close)
        store = await stack.enter_async_context(
            run_store_process(node_name, Path(node.data_directory), capacity_bytes)
        )
        driver = RelayDriver(
            config, node_name, store, pool, await stack.enter_async_context(asyncio.TaskGroup())
        )
        await driver.mesh.start()
        stack.push_async_callback(driver.mesh.close)
        driver.start()
        app = create_application()
        is_source = config.sites[node.site].role is SiteRole.SOURCE
        app.add_routes(RelayApi(driver, store).list_routes(accepts_uploads=is_source))
        add_monitoring_routes(app, is_ready=driver.is_ready, collect=driver.collect_status)
        await stack.enter_async_context(serve_application(app, config, node_name))
        await store.wait_until_stopped()
        raise RuntimeError("the store process exited")
