"""A relay's side of the object store: uploads and read-backs for its ledgers, restores and downloads.

Invariant: no transfer and no pipeline run reads from the bucket. Each uses a file that was restored to the
relay's disk first, so a slow bucket occupies only the threads of this service.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections.abc import AsyncGenerator, Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from aiohttp import web
from cachetools import FIFOCache
from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, ObjectStoreConfig
from polaris_relay.model.errors import CorruptDataError, NotFoundError, PolarisError, RetryableError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.protocol.custody_messages import FileRequest, FilesStored, Urgency
from polaris_relay.protocol.network import Envelope, Message
from polaris_relay.protocol.object_store_messages import (
    BucketFault,
    BucketReply,
    BucketRequest,
    RestoreRequest,
    format_bucket_id,
)
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.storage.bucket import Bucket
from polaris_relay.storage.file_store import FileStore
from polaris_relay.storage.s3_client import ServiceError
from polaris_relay.storage.space import get_reserved_bytes, is_needed_for_alerts

logger = logging.getLogger(__name__)

CONCURRENT_FILES = 4
"""For each of uploads, read-backs and restores. An upload holds one part in memory."""
MAX_READER_THREADS = 16
MAX_QUEUED_RESTORES = 16_384
MAX_QUEUED_RETRIES = 256
RETRY_DELAY_S = 0.2
_MAX_FAILED_FILES = 65_536
LOOKUP_TIMEOUT_S = 1.5
PAUSE_S = 0.5
"""A request holds the interpreter lock for 4 ms, so none starts this soon after work on a fresh image."""
MAX_PAUSE_SHARE = 0.5
"""In the long run pauses take at most this share of the time, so uploads continue at any cadence."""
MAX_PAUSE_CREDIT_S = 10.0
_MAX_CACHED_REPLIES = 256
_RESTORE_SPACE_MULTIPLE = 2.0


@dataclass
class _Restore:
    urgency: Urgency
    requests: dict[str, Envelope] = field(default_factory=dict)
    """By target relay, the FileRequest to serve once the file is on disk."""
    is_started: bool = False


class RequestPause:
    """Postpones requests while a relay works on a fresh image. A token bucket limits the total time."""

    def __init__(self) -> None:
        self.end_time = self._update_time = -math.inf
        self._credit_s = 0.0

    def record_fresh_work(self, now: float) -> None:
        credit_s = min(self._credit_s + MAX_PAUSE_SHARE * (now - self._update_time), MAX_PAUSE_CREDIT_S)
        start_time = max(now, self.end_time)
        self.end_time = min(now + PAUSE_S, start_time + credit_s)
        self._credit_s, self._update_time = credit_s - (self.end_time - start_time), now


class ObjectStoreService:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        object_store: ObjectStoreConfig,
        store: FileStore,
        send: Callable[[str, Message], None],
        serve_request: Callable[[Envelope], None],
    ) -> None:
        """`serve_request` hands a FileRequest to the relay's core."""
        self._node_name = node_name
        self._ledgers = config.list_ledgers(config.nodes[node_name].site)
        self._bucket = Bucket(object_store)
        self._bucket_id = format_bucket_id(object_store)
        self._store = store
        self._send = send
        self._serve_request = serve_request
        self._request_threads = ThreadPoolExecutor(2 * CONCURRENT_FILES, "bucket-request")
        self._reader_threads = ThreadPoolExecutor(MAX_READER_THREADS, "bucket-read")
        self._slots = {is_upload: asyncio.Semaphore(CONCURRENT_FILES) for is_upload in (False, True)}
        self._running_requests: set[int] = set()
        self._replies: FIFOCache[int, BucketReply] = FIFOCache(_MAX_CACHED_REPLIES)
        self._restores: dict[FileKey, _Restore] = {}
        self._restore_queue: asyncio.PriorityQueue[tuple[bool, Urgency, int, FileKey]] = (
            asyncio.PriorityQueue()
        )
        self._failed_files: FIFOCache[FileKey, None] = FIFOCache(_MAX_FAILED_FILES)
        """Files whose last restore failed. A search repeats those without end, so they go last and slowly."""
        self._arrival_indexes = itertools.count()
        self.pause = RequestPause()
        self._tasks = TaskSet(is_essential=True)
        for _ in range(CONCURRENT_FILES):
            self._tasks.start_task(self._run_restores())

    async def close(self) -> None:
        await self._tasks.close()
        for threads in (self._request_threads, self._reader_threads):
            threads.shutdown(wait=False, cancel_futures=True)

    def handle_message(self, envelope: Envelope) -> None:
        match envelope.message:
            case BucketRequest(request_id) if request_id in self._replies:
                self._send(envelope.source, self._replies[request_id])
            case BucketRequest(request_id) as request if request_id not in self._running_requests:
                self._running_requests.add(request_id)
                self._tasks.start_task(self._answer_request(envelope.source, request))
            case RestoreRequest(FileRequest(files_by_target, urgency, age_s)):
                for target, files in files_by_target.items():
                    for file in files:
                        self.request_restore(file, urgency)
                        if target != self._node_name and (restore := self._restores.get(file)):
                            message = FileRequest({target: [file]}, urgency, age_s)
                            restore.requests[target] = Envelope(envelope.source, message, envelope.sent_time)

    async def _wait_for_resumption(self) -> None:
        while (delay_s := self.pause.end_time - time.monotonic()) > 0:
            await asyncio.sleep(delay_s)

    def request_restore(self, file: FileKey, urgency: Urgency) -> None:
        """Copy `file` from the bucket to this relay, unless it is here. The caller repeats the request."""
        has_failed = file in self._failed_files
        if (restore := self._restores.get(file)) is None:
            if len(self._restores) >= (
                MAX_QUEUED_RETRIES if has_failed else MAX_QUEUED_RESTORES
            ) and not is_needed_for_alerts(urgency):
                return
            restore = self._restores[file] = _Restore(urgency)
        elif urgency >= restore.urgency:
            return
        restore.urgency = urgency
        self._restore_queue.put_nowait((has_failed, urgency, next(self._arrival_indexes), file))

    async def has_file(self, file: FileKey) -> bool:
        """Return False also if the bucket does not answer within LOOKUP_TIMEOUT_S."""
        lookup = asyncio.get_running_loop().run_in_executor(self._reader_threads, self._bucket.has_file, file)
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(lookup, LOOKUP_TIMEOUT_S)
        return False

    async def send_file(self, request: web.Request, file: FileKey) -> web.StreamResponse:
        """Answer `request` from the bucket. The body of a file that has changed ends before its length."""
        response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
        response.content_length = file.size
        try:
            async with contextlib.aclosing(self._read_file(file)) as parts:
                async for part in parts:
                    await response.prepare(request)
                    await response.write(part)
        except ConnectionError:
            response.force_close()
        except PolarisError as error:
            if not response.prepared:
                raise NotFoundError(str(error)) if isinstance(error, CorruptDataError) else error from None
            response.force_close()
        return response

    async def _read_file(self, file: FileKey) -> AsyncGenerator[bytes, None]:
        """Yield `file` from the bucket. Raises NotFoundError, CorruptDataError or RetryableError."""
        parts, loop = self._bucket.read_file(file), asyncio.get_running_loop()
        try:
            while (part := await loop.run_in_executor(self._reader_threads, next, parts, None)) is not None:
                yield part
        except (NotFoundError, CorruptDataError, ServiceError):
            self._send_to_ledgers(BucketFault(file.object_key))
            raise

    def _send_to_ledgers(self, message: Message) -> None:
        for ledger in self._ledgers:
            self._send(ledger, message)

    async def _answer_request(self, ledger: str, request: BucketRequest) -> None:
        reply, files = BucketReply(request.request_id, bucket_id=self._bucket_id), iter(request.files)
        errors: list[str] = []

        async def process_files() -> None:
            try:
                while not errors and (file := next(files, None)):
                    async with self._slots[request.is_upload]:
                        await (
                            self._upload_file(file) if request.is_upload else self._check_file(file, reply)
                        )
            except (PolarisError, OSError) as error:
                errors.append(str(error))

        await asyncio.gather(*(process_files() for _ in range(CONCURRENT_FILES)))
        for kind, sequence, is_listed in request.records if not errors else ():
            try:
                await self._call_bucket(self._bucket.read_record, kind, sequence)
            except (NotFoundError, CorruptDataError) as error:
                if is_listed or isinstance(error, CorruptDataError):
                    reply.damaged_records.append(kind)
            except RetryableError as error:
                errors.append(str(error))
        reply = replace(reply, error=f"{self._node_name}: {errors[0]}" if errors else None)
        self._running_requests.remove(request.request_id)
        self._replies[request.request_id] = reply
        self._send(ledger, reply)

    async def _call_bucket(self, function: Callable[..., object], *arguments: object) -> None:
        await self._wait_for_resumption()
        await asyncio.get_running_loop().run_in_executor(self._request_threads, function, *arguments)

    async def _upload_file(self, file: FileKey) -> None:
        if (path := await self._store.get_path(file)) is None:
            raise NotFoundError(f"cannot upload {file}, which has left this relay")
        try:
            await self._call_bucket(self._bucket.upload_file, file, path)
        except CorruptDataError:
            await self._store.verify_file(file)  # Quarantines the file, which starts its repair.
            raise

    async def _check_file(self, file: FileKey, reply: BucketReply) -> None:
        try:
            await self._call_bucket(self._bucket.verify_file, file)
        except NotFoundError:
            reply.missing_names.append(file.name)
        except CorruptDataError:
            reply.corrupt_names.append(file.name)

    async def _run_restores(self) -> None:
        while True:
            *_, file = await self._restore_queue.get()
            if (restore := self._restores.get(file)) is None or restore.is_started:
                continue
            restore.is_started = True
            try:
                await self._restore_file(file, restore.urgency)
            except (PolarisError, OSError) as error:
                logger.debug("cannot restore %s from the object store: %s", file, error)
                await asyncio.sleep(RETRY_DELAY_S if file in self._failed_files else 0.0)
                self._failed_files[file] = None
            else:
                self._failed_files.pop(file, None)
                for request in restore.requests.values():
                    self._serve_request(request)
            del self._restores[file]

    async def _restore_file(self, file: FileKey, urgency: Urgency) -> None:
        if await self._store.get_path(file):
            return
        if not is_needed_for_alerts(urgency):
            await self._wait_for_resumption()
        reserved_bytes = _RESTORE_SPACE_MULTIPLE * get_reserved_bytes(self._store.capacity_bytes)
        if not is_needed_for_alerts(urgency) and file.size > self._store.free_bytes - reserved_bytes:
            raise RetryableError(f"no space for {file}: free_bytes={self._store.free_bytes}")
        async with contextlib.aclosing(self._read_file(file)) as parts:
            await self._store.write_file(file, parts)
        self._send_to_ledgers(FilesStored([file]))
