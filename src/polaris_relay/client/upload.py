"""Hashes local files and uploads them to the summit's relays."""

import asyncio
import contextlib
import enum
import logging
import os
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from weakref import WeakValueDictionary

from polaris_relay.client.connections import ConnectionPool, UnreachableError
from polaris_relay.client.local_files import compute_file_key
from polaris_relay.client.progress import ProgressCallback, run_with_progress
from polaris_relay.model.api import Upload
from polaris_relay.model.errors import ConflictError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.scheduling import StragglerDetector
from polaris_relay.model.upload_messages import FileStart

logger = logging.getLogger(__name__)


_MIN_UPLOADS_PER_RELAY = 4
"""Enough to overlap one file's fsync with the next transfers, and few enough that files finish in turn."""
MAX_UPLOADS_PER_RELAY = 8
"""For small files, whose time is mostly the wait for a sync (journal/ingest-client.md)."""
_TARGET_BYTES_PER_RELAY = 16 * 1024**2
_MAX_HASH_THREADS = min(8, os.cpu_count() or 1)
_FILE_BYTES_PER_HASH_THREAD = 1024**2
"""On small files, several threads contend for the interpreter lock and delay the declaration by 0.1 s."""
_HEALTH_CHECK_INTERVAL_S = 0.25
_STALL_TIMEOUT_S = 10.0
"""Limit on the wait for a relay that passes its health checks, plus the time to sync the file."""
_MIN_SYNC_BYTES_PER_S = 20e6
STREAM_RELEASE_DELAY_S = 5.0
"""A client that waits this long after its upload closes its upload streams."""


def _choose_concurrency(paths: list[Path]) -> tuple[int, int]:
    """Return the number of hashing threads and of concurrent uploads per relay."""
    mean_bytes = max(sum(path.stat().st_size for path in paths) // max(len(paths), 1), 1)
    thread_count = min(max(mean_bytes // _FILE_BYTES_PER_HASH_THREAD, 1), _MAX_HASH_THREADS)
    upload_count = _TARGET_BYTES_PER_RELAY // mean_bytes
    return thread_count, min(max(upload_count, _MIN_UPLOADS_PER_RELAY), MAX_UPLOADS_PER_RELAY)


@dataclass
class _RelayQueue:
    semaphore: asyncio.Semaphore
    error: RetryableError | None = None
    """Sends every waiting file to its next relay, so that each image does not wait for a timeout in turn."""


class UploadClass(enum.Enum):
    FRESH = enum.auto()
    """A science image that can meet its deadline."""
    BULK = enum.auto()
    """A reference, or a science image past its deadline."""
    CALIBRATION = enum.auto()


class UploadScheduler:
    """Shares a client's connections among its objects, so that overlapping images add no threads.

    Each class has its own queue for each relay. A calibration file also waits for all science uploads.
    """

    def __init__(self) -> None:
        self._queues: WeakValueDictionary[tuple[UploadClass, str, int], _RelayQueue] = WeakValueDictionary()
        self._science_upload_count = 0
        self._is_science_idle = asyncio.Event()
        self._is_science_idle.set()

    def get_queue(self, upload_class: UploadClass, relay_name: str, upload_count: int) -> _RelayQueue:
        key = upload_class, relay_name, upload_count
        queue = self._queues.get(key)
        if queue is None or queue.error:
            queue = self._queues[key] = _RelayQueue(asyncio.Semaphore(upload_count))
        return queue

    @contextlib.contextmanager
    def track_upload(self, upload_class: UploadClass) -> Iterator[None]:
        is_science = upload_class is not UploadClass.CALIBRATION
        self._add_science_uploads(is_science)
        try:
            yield
        finally:
            self._add_science_uploads(-is_science)

    async def wait_for_turn(self, upload_class: UploadClass) -> None:
        if upload_class is UploadClass.CALIBRATION:
            await self._is_science_idle.wait()

    def _add_science_uploads(self, count: int) -> None:
        self._science_upload_count += count
        if self._science_upload_count:
            self._is_science_idle.clear()
        else:
            self._is_science_idle.set()


class _ShareProgress:
    """Finds the relays that need over twice as long for their share as half of the relays did."""

    def __init__(self, uploads: Iterable[Upload]) -> None:
        self._start_time = time.monotonic()
        self._pending_counts = Counter(name for upload in uploads for name in upload.relays[:1])
        self._stragglers = StragglerDetector()

    def record_upload(self, upload: Upload) -> None:
        self._pending_counts[upload.relays[0]] -= 1
        now, busy_count = time.monotonic(), len(+self._pending_counts)
        idle_count = len(self._pending_counts) - busy_count
        self._stragglers.record_progress(idle_count, busy_count, now - self._start_time, now)

    def list_substitutes(self, upload: Upload, relay_name: str) -> set[str]:
        """If `relay_name` is a straggler, return the later relays of `upload` that have finished a share."""
        if not self._stragglers.has_timed_out(time.monotonic()) or not self._pending_counts[relay_name]:
            return set()
        later_names = upload.relays[upload.relays.index(relay_name) + 1 :]
        return {name for name in later_names if self._pending_counts.get(name) == 0}


class FileUploader:
    """The local files of one image or reference. Hashing starts on construction, in the order of `paths`."""

    def __init__(
        self,
        connections: ConnectionPool,
        scheduler: UploadScheduler,
        upload_class: UploadClass,
        object_key: ObjectKey,
        paths: Iterable[Path],
        on_progress: ProgressCallback | None,
    ) -> None:
        self.paths_by_name = {path.name: path for path in paths}
        self._connections = connections
        self._on_progress = on_progress
        thread_count, self._upload_count = _choose_concurrency(list(self.paths_by_name.values()))
        self._hash_executor = ThreadPoolExecutor(thread_count, thread_name_prefix="polaris-hash")
        self._file_keys: dict[str, Future[FileKey]] = {
            name: self._hash_executor.submit(compute_file_key, object_key, path)
            for name, path in self.paths_by_name.items()
        }
        self._scheduler = scheduler
        self._upload_class = upload_class
        self._relay_errors: dict[str, RetryableError] = {}
        """Relays that the current call of `upload_files` skips."""
        self._release_timer: asyncio.TimerHandle | None = None

    def close(self) -> None:
        if self._release_timer is not None:
            self._release_timer.cancel()
        self._hash_executor.shutdown(wait=False, cancel_futures=True)

    async def check_digests(self, stored_files: Iterable[FileKey]) -> None:
        """Raise ConflictError if one of `stored_files` has the name of a local file and other bytes."""
        for stored in stored_files:
            if stored.name in self._file_keys and stored != (local := await self._get_file_key(stored.name)):
                raise ConflictError(
                    f"{stored.object_key} already has a file {stored.name!r} with other bytes: "
                    f"stored_digest={stored.digest.hex()[:16]} local_digest={local.digest.hex()[:16]}"
                )

    async def check_plan(self, uploads: list[Upload]) -> None:
        await self.check_digests(upload.stored for upload in uploads if upload.stored is not None)

    async def upload_files(self, uploads: list[Upload]) -> None:
        """Upload the local files that `uploads` marks as needed, and return when each is durable.

        A file that no relay accepts raises RetryableError, but only after the other files are uploaded.
        """
        await self.check_plan(uploads)
        try:
            await self._upload_needed_files(uploads)
        finally:
            if self._release_timer is None or self._release_timer.cancelled():
                loop = asyncio.get_running_loop()
                self._release_timer = loop.call_later(
                    STREAM_RELEASE_DELAY_S, self._connections.close_upload_streams
                )

    async def _upload_needed_files(self, uploads: list[Upload]) -> None:
        self._relay_errors.clear()
        needed = {upload.name: upload for upload in uploads if upload.is_needed}
        pending = local_uploads = [needed[name] for name in self.paths_by_name if name in needed]
        if pending and self._release_timer is not None:
            self._release_timer.cancel()
        shares = _ShareProgress(local_uploads)
        holders: dict[str, str | None] = {}

        async def attempt_upload(upload: Upload) -> None:
            is_first_attempt = upload.name not in holders
            holders[upload.name] = await self._upload_file(upload, shares)
            if holders[upload.name] and is_first_attempt:
                shares.record_upload(upload)

        with self._scheduler.track_upload(self._upload_class):
            while pending:
                await run_with_progress(
                    map(attempt_upload, pending), len(self.paths_by_name), self._on_progress
                )
                # A relay that has stopped answering may not have forwarded the files that it took.
                pending = [
                    upload for upload in local_uploads if holders[upload.name] in self._list_silent_relays()
                ]
                if None in holders.values() or (
                    pending and self._relay_errors.keys() >= set(pending[0].relays)
                ):
                    raise RetryableError("; ".join(map(str, self._relay_errors.values())))

    def _list_silent_relays(self) -> list[str]:
        return [name for name, error in self._relay_errors.items() if isinstance(error, UnreachableError)]

    async def _get_file_key(self, name: str) -> FileKey:
        future = self._file_keys[name]
        return future.result() if future.done() else await asyncio.wrap_future(future)

    async def _upload_file(self, upload: Upload, shares: _ShareProgress) -> str | None:
        """Return the one of `upload.relays` that stored the file, if any."""
        for relay_name in upload.relays:
            queue = self._scheduler.get_queue(self._upload_class, relay_name, self._upload_count)
            async with queue.semaphore:
                await self._scheduler.wait_for_turn(self._upload_class)
                file = await self._get_file_key(upload.name)
                if queue.error:
                    self._relay_errors[relay_name] = queue.error
                substitutes = shares.list_substitutes(upload, relay_name) - self._relay_errors.keys()
                if substitutes or relay_name in self._relay_errors:
                    continue
                try:
                    await self._send_file(relay_name, file, upload)
                    return relay_name
                except RetryableError as error:
                    logger.info("upload failed: %s", error, extra={"image_id": file.object_key.object_id})
                    self._relay_errors[relay_name] = queue.error = error
        return None

    async def _send_file(self, relay_name: str, file: FileKey, upload: Upload) -> None:
        start = FileStart(upload.ticket, file.size, file.digest.hex())
        timeout_s = _STALL_TIMEOUT_S + file.size / _MIN_SYNC_BYTES_PER_S
        task = asyncio.create_task(
            self._connections.upload_file(relay_name, start, self.paths_by_name[file.name], timeout_s)
        )
        later_relays = upload.relays[upload.relays.index(relay_name) + 1 :]
        substitute = next((name for name in later_relays if name not in self._relay_errors), None)
        await self._connections.wait_while_healthy(relay_name, task, _HEALTH_CHECK_INTERVAL_S, substitute)
