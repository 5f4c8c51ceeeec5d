"""Watches the relays that hold a fresh image, from the end of its upload until it is saved.

A relay takes files faster than it forwards them. If it goes silent in between, only the camera has its share.
The watch is best effort and runs in the background, so it neither delays nor fails a call.
"""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from polaris_relay.client.connections import ConnectionPool, UnreachableError
from polaris_relay.client.upload import HEALTH_CHECK_INTERVAL_S, FileUploader
from polaris_relay.model.api import CopyState, ObjectStatus
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.runtime.tasks import TaskSet

logger = logging.getLogger(__name__)

WATCH_DURATION_S = 20.0
"""Longer than a real-size image needs to reach the next site, and shorter than the camera's cadence."""
CLOSING_WATCH_DURATION_S = 0.7
"""Replaces WATCH_DURATION_S when the client closes, and so limits the delay of a command's exit."""
_MIN_FORWARDING_BYTES_PER_S = 500e6
"""While another site is reachable, a closing client adds the image's transfer time at this rate."""
_CLOSING_TIMEOUT_S = 10.0


@dataclass
class _Watch:
    upload_end_time: float = 0.0
    duration_s: float = WATCH_DURATION_S
    uploaders: set[FileUploader] = field(default_factory=set)


class UploadGuard:
    def __init__(
        self,
        connections: ConnectionPool,
        wait_until_saved: Callable[[ObjectKey, FileUploader], Awaitable[object]],
        get_status: Callable[[ObjectKey], Awaitable[ObjectStatus]],
    ) -> None:
        """`wait_until_saved` returns when two sites hold the uploader's files, or raises PolarisError."""
        self._connections = connections
        self._wait_until_saved = wait_until_saved
        self._get_status = get_status
        self._watches: dict[ObjectKey, _Watch] = {}
        self._tasks = TaskSet()

    def watch_upload(self, key: ObjectKey, uploader: FileUploader) -> None:
        if key not in self._watches:
            self._watches[key] = _Watch()
            self._tasks.start_task(self._run_watch(key, self._watches[key]))
        self._watches[key].upload_end_time = time.monotonic()
        self._watches[key].uploaders.add(uploader)

    async def close(self) -> None:
        await asyncio.gather(*itertools.starmap(self._shorten_watch, list(self._watches.items())))
        duration_s = max((watch.duration_s for watch in self._watches.values()), default=0.0)
        await self._tasks.wait_for_tasks(duration_s + _CLOSING_TIMEOUT_S)
        await self._tasks.close()

    async def _shorten_watch(self, key: ObjectKey, watch: _Watch) -> None:
        duration_s = CLOSING_WATCH_DURATION_S
        with contextlib.suppress(PolarisError, TimeoutError):
            status = await asyncio.wait_for(self._get_status(key), CLOSING_WATCH_DURATION_S)
            copies = status.summary.copies
            if any(site != status.site and copies[site] is not CopyState.UNKNOWN for site in copies):
                duration_s += status.summary.total_bytes / _MIN_FORWARDING_BYTES_PER_S
        watch.duration_s = min(duration_s, WATCH_DURATION_S)

    async def _run_watch(self, key: ObjectKey, watch: _Watch) -> None:
        tasks = [
            asyncio.create_task(self._remove_saved_uploaders(key, watch)),
            asyncio.create_task(self._replace_relays(key, watch)),
        ]
        try:
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
        finally:
            del self._watches[key]
            for task in tasks:
                task.cancel()

    async def _remove_saved_uploaders(self, key: ObjectKey, watch: _Watch) -> None:
        while watch.uploaders:
            await asyncio.sleep(HEALTH_CHECK_INTERVAL_S)
            with contextlib.suppress(PolarisError):
                for uploader in list(watch.uploaders):
                    await self._wait_until_saved(key, uploader)
                    watch.uploaders.discard(uploader)

    async def _replace_relays(self, key: ObjectKey, watch: _Watch) -> None:
        while time.monotonic() < watch.upload_end_time + watch.duration_s:
            substitutes = {
                name: other for item in watch.uploaders for name, other in item.list_holders().items()
            }
            if not substitutes:
                return
            probes = (
                self._connections.probe_node(name, HEALTH_CHECK_INTERVAL_S, other)
                for name, other in substitutes.items()
            )
            outcomes = await asyncio.gather(*probes, return_exceptions=True)
            errors = {
                name: error
                for name, error in zip(substitutes, outcomes, strict=True)
                if isinstance(error, UnreachableError)
            }
            if errors:
                logger.warning("uploading files of %s again: %s", key, "; ".join(map(str, errors.values())))
                uploads = (uploader.replace_relays(errors) for uploader in list(watch.uploaders))
                if any(await asyncio.gather(*uploads, return_exceptions=True)):
                    return  # No relay takes the files, or the camera has deleted them.
