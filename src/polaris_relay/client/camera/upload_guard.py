"""Watches the relays that hold a fresh image, from the end of its upload until it is saved.

A relay takes files faster than it forwards them. If it goes silent in between, only the camera has its share.
The watch is best effort and runs in the background, so it neither delays nor fails a call.
"""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterator
from dataclasses import dataclass

from polaris_relay.client.camera.upload import HEALTH_CHECK_INTERVAL_S, FileUploader
from polaris_relay.client.connections import ConnectionPool, UnreachableError
from polaris_relay.model.api import CopyState, ObjectStatus
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.submissions import FileDigest
from polaris_relay.runtime.tasks import TaskSet

logger = logging.getLogger(__name__)

WATCH_DURATION_S = 20.0
"""Longer than a real-size image needs to reach the next site, and shorter than the camera's cadence."""
CLOSING_WATCH_DURATION_S = 0.7
"""Replaces WATCH_DURATION_S when the client closes, and so limits the delay of a command's exit."""
_MIN_FORWARDING_BYTES_PER_S = 500e6
"""While another site is reachable, a closing client adds the image's transfer time at this rate."""
_CLOSING_TIMEOUT_S = 10.0
_FORWARDING_DELAY_S = 2.0
_INTERVAL_PER_OVERDUE_S = 0.5
"""Probes become rarer once an image is overdue, because an outage makes every camera watch its relay."""


@dataclass(eq=False)
class _Watch:
    key: ObjectKey
    uploader: FileUploader
    substitutes: dict[str, str]
    """For each relay that holds files, one that could take them over."""
    upload_end_time: float
    duration_s: float = WATCH_DURATION_S
    waiting: "asyncio.Task[None] | None" = None
    replacement_count: int = 0

    def get_probe_interval_s(self, now: float) -> float:
        transfer_s = self.uploader.total_bytes / _MIN_FORWARDING_BYTES_PER_S
        return (now - self.upload_end_time - _FORWARDING_DELAY_S - transfer_s) * _INTERVAL_PER_OVERDUE_S


class UploadGuard:
    """It has one task for each relay, whatever the number of images."""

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
        self._watches: dict[ObjectKey, dict[FileUploader, _Watch]] = {}
        self._watched_relays: set[str] = set()
        self._caller_waits = Counter[ObjectKey]()
        self._is_idle = asyncio.Event()
        self._tasks = TaskSet()

    def watch_upload(self, key: ObjectKey, uploader: FileUploader) -> None:
        if substitutes := uploader.list_holders():
            watch = _Watch(key, uploader, substitutes, time.monotonic())
            watch = self._watches.setdefault(key, {}).setdefault(uploader, watch)
            watch.upload_end_time = time.monotonic()
            self._watch_relays(watch, substitutes)

    @contextlib.contextmanager
    def share_wait(self, key: ObjectKey) -> Iterator[None]:
        """The caller waits until `key` is saved and then calls `record_saved`, so the guard need not wait."""
        self._caller_waits[key] += 1
        try:
            yield
        finally:
            self._caller_waits[key] -= 1
            if not self._caller_waits[key]:
                del self._caller_waits[key]

    def record_saved(self, key: ObjectKey, files: Collection[FileDigest]) -> None:
        saved_files = set(files)
        for uploader, watch in list(self._watches.get(key, {}).items()):
            if all((file.name, file.digest) in saved_files for file in uploader.list_file_keys()):
                self._remove_watch(watch)

    async def close(self) -> None:
        await asyncio.gather(*map(self._shorten_watches, list(self._watches)))
        if watches := self._list_watches():
            self._is_idle.clear()
            with contextlib.suppress(TimeoutError):
                timeout_s = max(watch.duration_s for watch in watches) + _CLOSING_TIMEOUT_S
                await asyncio.wait_for(self._is_idle.wait(), timeout_s)
        for watch in self._list_watches():
            self._remove_watch(watch)
        await self._tasks.close()

    def _list_watches(self) -> list[_Watch]:
        return [watch for watches in self._watches.values() for watch in watches.values()]

    def _watch_relays(self, watch: _Watch, substitutes: dict[str, str]) -> None:
        watch.substitutes = substitutes
        for relay in substitutes.keys() - self._watched_relays:
            self._watched_relays.add(relay)
            self._tasks.start_task(self._probe_relay(relay))

    def _remove_watch(self, watch: _Watch) -> None:
        if (watches := self._watches.get(watch.key, {})).get(watch.uploader) is watch:
            del watches[watch.uploader]
            if not watches:
                del self._watches[watch.key]
        if watch.waiting is not None:
            watch.waiting.cancel()
        if not self._watches:
            self._is_idle.set()

    async def _shorten_watches(self, key: ObjectKey) -> None:
        duration_s = CLOSING_WATCH_DURATION_S
        with contextlib.suppress(PolarisError, TimeoutError):
            status = await asyncio.wait_for(self._get_status(key), CLOSING_WATCH_DURATION_S)
            copies = status.summary.copies
            if any(site != status.site and copies[site] is not CopyState.UNKNOWN for site in copies):
                duration_s += status.summary.total_bytes / _MIN_FORWARDING_BYTES_PER_S
        for watch in self._watches.get(key, {}).values():
            watch.duration_s = min(duration_s, WATCH_DURATION_S)

    def _update_watches(self, relay: str, now: float) -> list[_Watch]:
        """Return the watches of `relay` that have not expired. Each then has a wait for its image."""
        watches = []
        for watch in (watch for watch in self._list_watches() if relay in watch.substitutes):
            if now >= watch.upload_end_time + watch.duration_s and not watch.replacement_count:
                self._remove_watch(watch)
                continue
            # The caller's own wait starts just after the upload.
            is_due = now >= watch.upload_end_time + HEALTH_CHECK_INTERVAL_S / 2
            is_awaited = watch.key in self._caller_waits or (watch.waiting and not watch.waiting.done())
            if is_due and not is_awaited:
                watch.waiting = asyncio.create_task(self._remove_when_saved(watch))
            watches.append(watch)
        return watches

    async def _probe_relay(self, relay: str) -> None:
        probe_time = time.monotonic()
        try:
            while watches := self._update_watches(relay, now := time.monotonic()):
                if now < probe_time + min(watch.get_probe_interval_s(now) for watch in watches):
                    await asyncio.sleep(HEALTH_CHECK_INTERVAL_S)
                    continue
                probe_time, substitute = now, watches[-1].substitutes[relay]
                await asyncio.sleep(HEALTH_CHECK_INTERVAL_S)
                try:
                    if any(relay in watch.substitutes for watch in self._list_watches()):
                        await self._connections.require_reply(relay, now, substitute)
                except UnreachableError as error:
                    for watch in self._list_watches():
                        if watch.substitutes.pop(relay, None):
                            self._tasks.start_task(self._replace_relay(watch, relay, error))
                except PolarisError as error:
                    logger.debug("health check failed: %s", error)
        finally:
            self._watched_relays.remove(relay)

    async def _remove_when_saved(self, watch: _Watch) -> None:
        with contextlib.suppress(PolarisError):
            await self._wait_until_saved(watch.key, watch.uploader)
            watch.waiting = None
            self._remove_watch(watch)

    async def _replace_relay(self, watch: _Watch, relay: str, error: UnreachableError) -> None:
        logger.warning("uploading files of %s again: %s", watch.key, error)
        watch.replacement_count += 1
        substitutes = {}
        with contextlib.suppress(PolarisError):  # No relay takes the files, or the camera has deleted them.
            await watch.uploader.replace_relays({relay: error})
            substitutes = watch.uploader.list_holders()
        watch.replacement_count -= 1
        if substitutes:
            self._watch_relays(watch, substitutes)
        else:
            self._remove_watch(watch)
