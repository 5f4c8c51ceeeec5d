"""The network services of a relay: its mesh and its HTTP API."""

import asyncio
import contextlib

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.api import DiskHistory
from polaris_relay.node.disk_monitor import DiskMonitor
from polaris_relay.node.http_server import create_application, enforce_revocations, serve_application
from polaris_relay.node.metrics import record_process_metrics
from polaris_relay.node.monitoring import add_monitoring_routes
from polaris_relay.node.object_access import FileAuthorizer
from polaris_relay.node.relay_api import RelayApi
from polaris_relay.node.relay_driver import RelayDriver
from polaris_relay.pipeline.pool import WorkerPool
from polaris_relay.storage.file_store import FileStore


async def serve_relay(
    config: ClusterConfig,
    node_name: str,
    store: FileStore,
    pool: WorkerPool | None,
    disk_history: DiskHistory,
    disk_monitor: DiskMonitor | None = None,
) -> None:
    """Serve until cancelled. A service closes only after every source of its requests has stopped."""
    async with contextlib.AsyncExitStack() as stack:
        tasks = asyncio.TaskGroup()
        driver = RelayDriver(config, node_name, store, pool, tasks, disk_history)
        if driver.uploads is not None:
            stack.push_async_callback(driver.uploads.close)
        if driver.object_store is not None:
            stack.push_async_callback(driver.object_store.close)
        await stack.enter_async_context(tasks)
        await driver.mesh.start()
        stack.push_async_callback(driver.mesh.close)
        driver.start()
        if disk_monitor is not None:
            driver.attach_disk_monitor(disk_monitor)
        app = create_application()
        enforce_revocations(app, driver.revocations)
        api = RelayApi(driver, store, FileAuthorizer(config, node_name))
        stack.push_async_callback(api.close)
        app.add_routes(api.list_routes())
        record_process_metrics(config, node_name)
        add_monitoring_routes(
            app,
            admits_readers=not config.programs,
            is_ready=driver.is_ready,
            collect=driver.collect_status,
            list_channels=driver.mesh.get_channel_statuses,
        )
        await stack.enter_async_context(serve_application(app, config, node_name, driver.mesh.generations))
        await asyncio.Event().wait()
