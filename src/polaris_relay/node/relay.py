"""The relay process.

The workers and the store take longest to become ready, so they start before this process has imported
the transport and the HTTP server (journal/decisions/site-recovery.md).
"""

import asyncio
import contextlib
import gc
import importlib
from functools import partial
from pathlib import Path

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.custody.placement import Placement
from polaris_relay.node.data_mount import check_data_directory
from polaris_relay.node.disk_monitor import DiskMonitor
from polaris_relay.pipeline.pool import WorkerPool
from polaris_relay.runtime.host import compute_reference_cache_bytes, count_pipeline_workers
from polaris_relay.security.generations import MembershipRecords
from polaris_relay.storage.file_store import FileStore


async def run_relay(config: ClusterConfig, node_name: str, disk_monitor: DiskMonitor | None = None) -> None:
    node = config.nodes[node_name]
    capacity_bytes = None if node.capacity_gb is None else int(node.capacity_gb * 1e9)
    stale_marker_path = MembershipRecords(config).directory / f"{node_name}.stale-catalog"
    disk_history = check_data_directory(config, node_name)
    async with contextlib.AsyncExitStack() as stack:
        pool, hot_worker_count = None, 0
        if node.site in config.processing_sites:
            worker_count = count_pipeline_workers(config, node_name)
            if config.sites[node.site].role is SiteRole.PRIMARY or config.settings.standby_mode == "hot":
                hot_worker_count = worker_count
            cache_bytes = compute_reference_cache_bytes(config, node_name)
            pool = WorkerPool(worker_count, config.pipelines, config.get_keywords, cache_bytes)
            await pool.start()
            stack.push_async_callback(pool.close)
        import_task = asyncio.create_task(
            asyncio.to_thread(importlib.import_module, "polaris_relay.node.relay_server")
        )
        store = await stack.enter_async_context(
            await FileStore.open(
                Path(node.data_directory), capacity_bytes, hot_worker_count, stale_marker_path
            )
        )
        await store.assign_to_relay(node_name, partial(Placement(config).apply_rule, node.site))
        relay_server = await import_task
        gc.freeze()  # Excludes these imports from collections too, as `start_periodic_collection` does.
        await relay_server.serve_relay(config, node_name, store, pool, disk_history, disk_monitor)
