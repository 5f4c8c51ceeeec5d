"""Uploads local files to the summit's relays. Each file is read once, and small files travel in batches."""

import asyncio
import contextlib
import enum
import heapq
import itertools
import logging
import os
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from weakref import WeakValueDictionary

from polaris_relay.client.connections import ConnectionPool, UnreachableError
from polaris_relay.client.progress import ProgressCallback, run_with_progress
from polaris_relay.model.api import Upload, UploadPlan
from polaris_relay.model.errors import (
    NODE_ERRORS,
    ConflictError,
    PolarisError,
    RetryableError,
    merge_node_errors,
)
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.protocol.scheduling import StragglerDetector
from polaris_relay.protocol.upload_messages import MAX_BATCH_FILES
from polaris_relay.runtime.local_files import LocalFile

logger = logging.getLogger(__name__)


MAX_UPLOADS_PER_RELAY = 4
"""Enough to overlap one upload's sync with the next transfers, and few enough that files finish in order."""
_LARGE_OBJECT_BYTES = 256 * 1024**2
_MIN_BATCH_BYTES = 256 * 1024
MAX_BATCH_BYTES = 2 * 1024**2
"""No file of a batch is forwarded before all are durable (journal/decisions/ingest-client.md)."""
_MAX_HASH_THREADS = min(8, os.cpu_count() or 1)
HEALTH_CHECK_INTERVAL_S = 0.1
_STALL_TIMEOUT_S = 10.0
"""Limit on the wait for a relay that passes its health checks, plus the time to sync the file."""
_MIN_SYNC_BYTES_PER_S = 20e6
STREAM_RELEASE_DELAY_S = 5.0
"""A client that waits this long after its upload closes its upload streams."""


class _RelayQueue:
    """Admits MAX_UPLOADS_PER_RELAY uploads at a time, by readout, which is also the order of processing."""

    def __init__(self) -> None:
        self.error: PolarisError | None = None
        """Sends every waiting file to its next relay, so that no image waits for a timeout in turn."""
        self._free_count = MAX_UPLOADS_PER_RELAY
        self._waiters: list[tuple[float, int, asyncio.Future[None]]] = []
        self._arrival_numbers = itertools.count()

    @contextlib.asynccontextmanager
    async def acquire_slot(self, readout_time: float) -> AsyncIterator[None]:
        slot = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (readout_time, next(self._arrival_numbers), slot))
        self._assign_slots()
        try:
            await slot
            yield
        finally:
            if not slot.cancel() and not slot.cancelled():
                self._free_count += 1
                self._assign_slots()

    def _assign_slots(self) -> None:
        while self._free_count and self._waiters:
            *_, slot = heapq.heappop(self._waiters)
            if not slot.cancelled():
                self._free_count -= 1
                slot.set_result(None)


class UploadClass(enum.Enum):
    FRESH = enum.auto()
    """A science image that can meet its deadline."""
    BULK = enum.auto()
    """A reference, or a science image past its deadline."""
    CALIBRATION = enum.auto()


class UploadScheduler:
    """Shares a client's connections among its objects, so that overlapping images add no threads.

    Each class has two queues for each relay, so that a small object never waits for a large one.
    A calibration file also waits for all science uploads.
    """

    def __init__(self) -> None:
        self._queues: WeakValueDictionary[tuple[UploadClass, str, bool], _RelayQueue]
        self._queues = WeakValueDictionary()
        self._science_upload_count = 0
        self._is_science_idle = asyncio.Event()
        self._is_science_idle.set()

    def get_queue(self, upload_class: UploadClass, relay_name: str, object_bytes: int) -> _RelayQueue:
        key = upload_class, relay_name, object_bytes > _LARGE_OBJECT_BYTES
        queue = self._queues.get(key)
        if queue is None or queue.error:
            queue = self._queues[key] = _RelayQueue()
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
    """The local files of one image or reference. They are uploaded in the order of `paths`."""

    def __init__(
        self,
        connections: ConnectionPool,
        scheduler: UploadScheduler,
        get_upload_class: Callable[[], UploadClass],
        object_key: ObjectKey,
        readout_time: float,
        paths: Mapping[str, Path],
        on_progress: ProgressCallback | None,
        on_uploaded: Callable[[ObjectKey, "FileUploader"], None],
    ) -> None:
        """`on_uploaded` is called whenever files of a fresh image have become durable."""
        self._on_uploaded = on_uploaded
        self._holders: dict[str, tuple[Upload, str]] = {}
        """By file name, the relay that last stored the file."""
        self.paths_by_name = dict(paths)
        self.submission_id = b""
        """That of the last plan."""
        self._connections = connections
        self._on_progress = on_progress
        self._object_key = object_key
        self._readout_time = readout_time
        self._files = {name: LocalFile(path) for name, path in self.paths_by_name.items()}
        self.total_bytes = sum(file.size for file in self._files.values())
        self._scheduler = scheduler
        self.get_upload_class = get_upload_class
        self._relay_errors: dict[str, PolarisError] = {}
        """Relays that the current call of `upload_files` skips."""
        self._release_timer: asyncio.TimerHandle | None = None

    def close(self) -> None:
        if self._release_timer is not None:
            self._release_timer.cancel()

    def require_digests(self, digests: Mapping[str, bytes]) -> None:
        """Make the upload of each named file fail, before it completes, if the file has another digest."""
        for name in self._files.keys() & digests.keys():
            self._files[name].digest = digests[name]

    async def check_digests(self, stored_files: Iterable[FileKey]) -> None:
        """Raise ConflictError if one of `stored_files` has the name of a local file and other bytes."""
        pairs = [(stored, self._files[stored.name]) for stored in stored_files if stored.name in self._files]
        if unread_files := {local for _, local in pairs if local.digest is None}:
            loop, executor = asyncio.get_running_loop(), ThreadPoolExecutor(_MAX_HASH_THREADS, "polaris-hash")
            try:
                await asyncio.gather(
                    *(loop.run_in_executor(executor, item.compute_digest) for item in unread_files)
                )
            finally:
                executor.shutdown(wait=False, cancel_futures=True)
        for stored, local in pairs:
            if (stored.size, stored.digest) != (local.size, local.digest):
                local_digest = local.compute_digest()
                raise ConflictError(
                    f"{stored.object_key} already has a file {stored.name!r} with other bytes: "
                    f"stored_digest={stored.digest.hex()[:16]} local_digest={local_digest.hex()[:16]}"
                )

    @property
    def stored_count(self) -> int:
        """The number of different files that a relay has taken."""
        return len(self._holders)

    def list_file_keys(self) -> set[FileKey]:
        """Return the local files that an upload or a comparison has read."""
        files = self._files.items()
        return {
            FileKey(self._object_key, name, file.size, file.digest) for name, file in files if file.digest
        }

    async def check_plan(self, plan: UploadPlan) -> None:
        await self.check_digests(upload.stored for upload in plan.uploads if upload.stored is not None)
        self.submission_id = plan.submission_id

    async def upload_files(self, uploads: list[Upload]) -> None:
        """Upload the local files that `uploads` marks as needed, and return when each is durable.

        A file that no relay accepts raises RetryableError, but only after the other files are uploaded.
        """
        try:
            self._relay_errors.clear()
            await self._upload_needed_files(uploads, self._on_progress)
        finally:
            if self._release_timer is None or self._release_timer.cancelled():
                loop = asyncio.get_running_loop()
                self._release_timer = loop.call_later(
                    STREAM_RELEASE_DELAY_S, self._connections.close_upload_streams
                )

    def list_holders(self) -> dict[str, str]:
        """Return each relay that has stored files, with a relay that could take them over."""
        return {
            holder: substitute
            for upload, holder in {item[1]: item for item in self._holders.values()}.values()
            if (substitute := self._find_substitute(upload, holder))
        }

    async def replace_relays(self, errors: Mapping[str, RetryableError]) -> None:
        """Upload the files that the relays in `errors` have stored to other relays."""
        self._relay_errors.update(errors)
        await self._upload_needed_files(
            [upload for upload, holder in self._holders.values() if holder in errors], None
        )

    def _find_substitute(self, upload: Upload, relay_name: str) -> str | None:
        return next(
            (name for name in upload.relays if name != relay_name and name not in self._relay_errors), None
        )

    async def _upload_needed_files(self, uploads: list[Upload], on_progress: ProgressCallback | None) -> None:
        needed = {upload.name: upload for upload in uploads if upload.is_needed}
        pending = local_uploads = [needed[name] for name in self.paths_by_name if name in needed]
        if pending and self._release_timer is not None:
            self._release_timer.cancel()
        shares = _ShareProgress(local_uploads)
        holders: dict[str, str | None] = {}

        def record_outcome(upload: Upload, holder: str | None) -> None:
            if holder and upload.name not in holders:
                shares.record_upload(upload)
            holders[upload.name] = holder
            if holder is not None:
                self._holders[upload.name] = upload, holder
            if on_progress is not None:
                total_count = len(self._files)
                on_progress(total_count - len(local_uploads) + len(holders), total_count)

        with self._scheduler.track_upload(self.get_upload_class()):
            while pending:
                await self._upload_to_rank(pending, 0, shares, record_outcome)
                # A relay that has stopped answering may not have forwarded the files that it took.
                pending = [
                    upload for upload in local_uploads if holders[upload.name] in self._list_silent_relays()
                ]
                if None in holders.values() or (
                    pending and self._relay_errors.keys() >= set(pending[0].relays)
                ):
                    raise (
                        merge_node_errors(self._relay_errors.values())
                        if self._relay_errors
                        else RetryableError("the summit names no relay")
                    )
        if local_uploads and self.get_upload_class() is UploadClass.FRESH:
            self._on_uploaded(self._object_key, self)

    def _list_silent_relays(self) -> list[str]:
        return [name for name, error in self._relay_errors.items() if isinstance(error, UnreachableError)]

    def _create_batches(self, uploads: list[Upload], rank: int) -> list[list[Upload]]:
        """Group `uploads` by their relay of `rank`. A file that exceeds the limit is a batch alone.

        A batch has at most half the bytes of the relay's earlier ones, so that forwarding starts early.
        """
        batches: list[list[Upload]] = []
        open_batches: dict[str, list[Upload]] = {}
        total_bytes, end_bytes = Counter[str](), Counter[str]()
        for upload in uploads:
            relay_name, size = upload.relays[rank], self._files[upload.name].size
            batch, start_bytes = open_batches.get(relay_name), total_bytes[relay_name]
            total_bytes[relay_name] += size
            if not batch or len(batch) == MAX_BATCH_FILES or total_bytes[relay_name] > end_bytes[relay_name]:
                batch = open_batches[relay_name] = []
                batches.append(batch)
                end_bytes[relay_name] = start_bytes + min(
                    max(start_bytes // 2, _MIN_BATCH_BYTES), MAX_BATCH_BYTES
                )
            batch.append(upload)
        return batches

    async def _upload_to_rank(
        self,
        uploads: list[Upload],
        rank: int,
        shares: _ShareProgress,
        record_outcome: Callable[[Upload, str | None], None],
    ) -> None:
        """Try each upload's relays from index `rank` on, and record the one that stored the file, if any."""

        async def upload_batch(batch: list[Upload]) -> None:
            stored_names = await self._try_relay(batch, batch[0].relays[rank], shares)
            for upload in batch:
                if upload.name in stored_names:
                    record_outcome(upload, upload.relays[rank])
            if remaining := [upload for upload in batch if upload.name not in stored_names]:
                await self._upload_to_rank(remaining, rank + 1, shares, record_outcome)

        for upload in uploads:
            if rank == len(upload.relays):
                record_outcome(upload, None)
        batches = self._create_batches([upload for upload in uploads if rank < len(upload.relays)], rank)
        if len(batches) == 1:
            await upload_batch(batches[0])
        else:
            await run_with_progress(map(upload_batch, batches), len(batches), None)

    @contextlib.asynccontextmanager
    async def _acquire_slot(self, relay_name: str) -> AsyncIterator[_RelayQueue]:
        """Yield the queue that has admitted an upload. An image that has become late changes its queue."""
        while True:
            upload_class = self.get_upload_class()
            queue = self._scheduler.get_queue(upload_class, relay_name, self.total_bytes)
            async with queue.acquire_slot(self._readout_time):
                if upload_class is self.get_upload_class():
                    await self._scheduler.wait_for_turn(upload_class)
                    yield queue
                    return

    async def _try_relay(self, batch: list[Upload], relay_name: str, shares: _ShareProgress) -> set[str]:
        """Return the names of the files that the relay stored."""
        async with self._acquire_slot(relay_name) as queue:
            if queue.error:
                self._relay_errors[relay_name] = queue.error
            substitutes = shares.list_substitutes(batch[0], relay_name) - self._relay_errors.keys()
            if substitutes or relay_name in self._relay_errors:
                return set()
            try:
                errors = await self._send_batch(relay_name, batch)
            except NODE_ERRORS as batch_error:
                errors = [batch_error] * len(batch)
            for error in dict.fromkeys(filter(None, errors)):
                if not isinstance(error, NODE_ERRORS):
                    raise error
                logger.info("upload failed: %s", error, extra={"image_id": self._object_key.object_id})
                self._relay_errors[relay_name] = queue.error = error
            return {upload.name for upload, error in zip(batch, errors, strict=True) if error is None}

    async def _send_batch(self, relay_name: str, batch: list[Upload]) -> list[PolarisError | None]:
        files = [(upload.ticket, self._files[upload.name]) for upload in batch]
        timeout_s = _STALL_TIMEOUT_S + sum(file.size for _, file in files) / _MIN_SYNC_BYTES_PER_S
        # With more files, the forwarding of one overlaps the upload of the next.
        hashes_first = len(self._files) <= MAX_UPLOADS_PER_RELAY
        task = asyncio.create_task(
            self._connections.upload_files(relay_name, files, timeout_s, hashes_first=hashes_first)
        )
        later_relays = batch[0].relays[batch[0].relays.index(relay_name) + 1 :]
        substitute = next((name for name in later_relays if name not in self._relay_errors), None)
        return await self._connections.wait_while_healthy(
            relay_name, task, HEALTH_CHECK_INTERVAL_S, substitute
        )
