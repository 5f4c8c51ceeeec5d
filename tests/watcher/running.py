"""Runs the watcher in a test's own process, against real nodes."""

import asyncio
import contextlib
import re
import types

from polaris_relay.client.watch.inspection import WatchOptions
from polaris_relay.client.watch.watcher import watch_directory


@contextlib.asynccontextmanager
async def run_watcher(client, directory, **options):
    """Yield a queue of the sealed IDs, and the paths in the notices. Each subdirectory is an image."""
    reports = types.SimpleNamespace(held_ids=asyncio.Queue(), saved_paths=set())
    watch = watch_directory(
        client,
        directory,
        WatchOptions(**{"settle_s": 0.1, "image_id_pattern": re.compile(".+")} | options),
        lambda status: reports.held_ids.put_nowait(status.summary.object_key.object_id),
        lambda _, files: reports.saved_paths.update(item.file.path for item in files),
    )
    task = asyncio.create_task(watch)
    try:
        yield reports
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
