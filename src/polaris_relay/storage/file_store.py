"""The asyncio interface to a relay's files. Each operation is one call in a thread of the store's pools.

A cancelled call may still take effect. Calls that wait for a thread start in ascending `order`.
"""

import asyncio
import contextlib
import fcntl
import itertools
import math
import time
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

from blake3 import blake3

from polaris_relay.model.errors import CorruptDataError, PolarisError, RetryableError
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey, ObjectKey
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import Share, ShareClaims, ShareRule, StorageFault
from polaris_relay.protocol.block_digests import Buffer, compute_block_digests
from polaris_relay.protocol.custody_messages import Chunk, ChunkData, FileCustody, Urgency
from polaris_relay.protocol.scheduling import ReadoutTracker
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.runtime.durable import create_directory, open_descriptor
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.storage.files import shares
from polaris_relay.storage.files.chunk_cache import join_parts
from polaris_relay.storage.files.chunk_store import ChunkStore
from polaris_relay.storage.files.digests import is_chunk_valid
from polaris_relay.storage.files.direct_io import LARGE_FILE_BYTES, MIN_DIRECT_BYTES
from polaris_relay.storage.files.file_index import IndexEntry
from polaris_relay.storage.files.maintenance import Maintenance
from polaris_relay.storage.files.memory_copies import MemoryCopy
from polaris_relay.storage.files.partial_file import ChunkWrite
from polaris_relay.storage.files.staging import StagedFile, WholeFile, WholeFileWriter
from polaris_relay.storage.files.unsynced_content import RunningWrite
from polaris_relay.storage.reserve import SpaceReserve
from polaris_relay.storage.thread_pools import PoolName, ThreadPools

MAINTENANCE_INTERVAL_S = 1.0
_RESERVE_BYTES = 4 * 1024**2
_THREADS_PER_FILE = 2
"""One writes while the other syncs or hashes. More would wait for the inode, and starve other files."""
_SMALL_FILE_THREADS = 2
"""More threads would spend their time passing the interpreter lock at each system call."""
_LARGE_QUEUE_BYTES = 16 * 1024**2
_LARGE_QUEUE_DELAY_S = 3600.0
"""An image's unwritten chunks past _LARGE_QUEUE_BYTES sort as if it had been read out this much later."""
_MAX_BATCHED_ENTRIES = 16
"""The confirmations of manifests up to this size share a call and a commit."""
_VERIFICATION_COST_BYTES = 1024**2
"""Verifications of up to this size share a call. Each counts its size, and at least a quarter of this."""
_PATH_LOOKUP_ORDER = -1.0
"""Below the default `order`, so that a pipeline run does not wait for queued chunk reads."""

T = TypeVar("T")
UploadListener = Callable[[FileKey, RangeSet], None]
"""Gets the blocks of an upload that can be read before it is durable, and no blocks if it then fails."""


def _get_batch_key(write: ChunkWrite) -> tuple[Urgency, FileKey | None]:
    """The file is None for the small whole files, which are written together."""
    chunk, size = write[0], len(write[1].payload)
    return chunk.urgency, None if size == chunk.file.size == chunk.size < MIN_DIRECT_BYTES else chunk.file


def _get_urgent_write_pool(file: FileKey) -> PoolName:
    return PoolName.LARGE_WRITE if file.size > LARGE_FILE_BYTES else PoolName.URGENT_WRITE


def _get_read_pool(chunk: Chunk) -> PoolName:
    if chunk.urgency is not Urgency.FRESH:
        return PoolName.BULK_READ
    return PoolName.LARGE_READ if chunk.file.size > LARGE_FILE_BYTES else PoolName.URGENT_READ


async def _join_results(futures: "list[asyncio.Future[list[T]]]") -> list[T]:
    if len(futures) == 1:
        return await futures[0]
    return list(itertools.chain.from_iterable(await asyncio.gather(*futures)))


class FileStore:
    """Unless stated otherwise, a method raises RetryableError (or StorageFullError) on an I/O error."""

    def __init__(
        self,
        pools: ThreadPools,
        directory: Path,
        capacity_bytes: int | None,
        worker_count: int,
        stale_marker_path: Path | None,
    ) -> None:
        """Use `open`. This blocks, also while another store has `directory` open."""
        with contextlib.ExitStack() as resources:
            create_directory(directory)
            fcntl.flock(resources.enter_context(open_descriptor(directory)), fcntl.LOCK_EX)
            reserve = SpaceReserve(directory, _RESERVE_BYTES)
            reserve.maintain()
            self._store = resources.enter_context(
                contextlib.closing(ChunkStore(directory, capacity_bytes, worker_count, stale_marker_path))
            )
            self._maintenance = Maintenance(self._store, reserve)
            self._resources = resources.pop_all()
        self.memory = self._store.memory
        self._pools = pools
        self._whole_files = WholeFileWriter(self._store)
        self._cache = self._store.forwarding_cache
        self._unsynced = self._store.unsynced
        self._readouts: ReadoutTracker[ObjectKey] = ReadoutTracker()
        self._taken_entries: dict[ObjectKey, list[IndexEntry]] = {}
        self._unwritten_bytes: dict[ObjectKey, int] = {}
        self._tasks = TaskSet(is_essential=True)

    @classmethod
    async def open(
        cls,
        directory: Path,
        capacity_bytes: int | None = None,
        worker_count: int = 0,
        stale_marker_path: Path | None = None,
    ) -> "FileStore":
        """Open or create the store. `capacity_bytes` limits its files; None means the file system's space.

        The files that `worker_count` pipeline workers are about to read stay in memory. `stale_marker_path`,
        outside `directory`, records that a failed read could not be written to the catalog.
        """
        pools = ThreadPools()
        try:
            store = await pools.submit_call(
                PoolName.QUERY, cls, pools, directory, capacity_bytes, worker_count, stale_marker_path
            )
        except BaseException:
            pools.stop()
            raise
        store._tasks.start_task(store._run_maintenance())
        return store

    async def __aenter__(self) -> "FileStore":
        return self

    async def __aexit__(self, *exception_details: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Wait for the running calls, and fail the others."""
        await self._tasks.close()
        self._pools.stop()
        await asyncio.to_thread(self._pools.join_threads)
        await asyncio.to_thread(self._resources.close)

    @property
    def manifests(self) -> SequenceSet:
        return self._store.index.summary.manifests

    @property
    def claims(self) -> ShareClaims:
        """The shares that were confirmed, and of whose object no file has been lost since."""
        return self._store.index.summary.claims

    @property
    def faults(self) -> tuple[StorageFault, ...]:
        return self._store.faults.list_faults()

    @property
    def free_bytes(self) -> int:
        return self._store.space.measure_usage().free_bytes

    @property
    def capacity_bytes(self) -> int:
        return self._store.space.measure_usage().capacity_bytes

    @property
    def counters(self) -> dict[str, int]:
        return self._store.counters.values.copy()

    def take_unlisted_files(self) -> dict[ObjectKey, list[FileKey]]:
        """Return the files in no confirmed manifest, for each object that was examined since the last call.

        Confirmations and the background audit examine objects, so every indexed one recurs. No I/O.
        """
        unlisted = self._store.unlisted_files
        taken = self._taken_entries = {key: unlisted.pop(key) for key in list(unlisted)}
        return {key: sorted({entry.get_file(key) for entry in entries}) for key, entries in taken.items()}

    def get_unlisted_age_s(self, key: ObjectKey) -> float:
        """Return the time since the last write of the object's files in the last `take_unlisted_files`."""
        return max(time.time() - max(entry.mtime_ns for entry in self._taken_entries[key]) / 1e9, 0.0)

    async def write_chunks(self, writes: Sequence[ChunkWrite], *, is_copy: bool = False) -> list[FileCustody]:
        """Verify and store each chunk, and return every block now held. A failure is a refusal, not an error.

        The queued chunks of a file share one sync, and queued small files share a call, whatever their image.
        Fresh chunks are written oldest image first, but an image with a long queue lets the others pass.
        `is_copy` means that a sibling sent the chunks.
        """
        futures = []
        for (urgency, file), group in itertools.groupby(writes, _get_batch_key):
            pool, order, items = PoolName.BULK_WRITE, 0.0, list(group)
            chunk, payload_bytes = items[0][0], sum(len(data.payload) for _, data in items)
            key = chunk.file.object_key
            if urgency is Urgency.FRESH:
                pool = _get_urgent_write_pool(chunk.file)
                order = self._readouts.record_readout(key, time.monotonic() - chunk.age_s)
                order += _LARGE_QUEUE_DELAY_S * (self._unwritten_bytes.get(key, 0) >= _LARGE_QUEUE_BYTES)
            is_whole = file is None or chunk.size == file.size
            futures.append(
                self._pools.submit_items(
                    pool,
                    self._whole_files.write_chunks if is_whole else self._store.write_chunks,
                    items,
                    is_copy,
                    batch_key=(file, urgency),
                    payload_bytes=payload_bytes,
                    limit_key=file,
                    max_running_count=_SMALL_FILE_THREADS if file is None else _THREADS_PER_FILE,
                    order=order,
                )
            )
            if urgency is Urgency.FRESH:
                self._count_unwritten_bytes(key, payload_bytes)
                futures[-1].add_done_callback(partial(self._count_unwritten_bytes, key, -payload_bytes))
        return await _join_results(futures)

    def _count_unwritten_bytes(self, key: ObjectKey, byte_count: int, future: object = None) -> None:
        if total_bytes := self._unwritten_bytes.pop(key, 0) + byte_count:
            self._unwritten_bytes[key] = total_bytes

    async def write_chunk(self, chunk: Chunk, data: ChunkData, *, is_copy: bool = False) -> FileCustody:
        return (await self.write_chunks([(chunk, data)], is_copy=is_copy))[0]

    @contextlib.contextmanager
    def serve_from_memory(self, chunk: Chunk, data: ChunkData) -> Iterator[bool]:
        """Make a fresh pushed chunk readable while it is written. Yields whether it is.

        Neither the next hop nor the pipeline needs to wait for the sync. Files of one block gain more from
        sharing frames and calls. See journal/decisions/relay-cost.md.
        """
        file, is_whole = chunk.file, chunk.size == chunk.file.size
        is_served = (
            chunk.urgency is Urgency.FRESH
            and chunk.forwarding is not None
            and file.size > BLOCK_BYTES
            and (is_whole or self._store.is_forwarding)
            and (blake3(data.payload).digest() == file.digest if is_whole else is_chunk_valid(chunk, data))
        )
        if not is_served:
            yield False
            return
        if is_whole and self._store.is_read_by_workers(chunk):
            self._store.memory_copies.offer_content(file, data.payload)
        if self._store.is_forwarding:
            self._cache.add_chunk(file, chunk.start_block, data)
        self._unsynced.add_write(write := RunningWrite(file, data, chunk.start_block))
        try:
            yield True
        finally:
            self._unsynced.end_write(write)

    def set_revocation_listener(self, listener: Callable[[], None]) -> None:
        """Call `listener` on the event loop whenever claims have ended, whatever found the loss."""
        self._store.index.on_revocation = partial(asyncio.get_running_loop().call_soon_threadsafe, listener)

    def set_copy_listener(self, listener: Callable[[Chunk], None]) -> None:
        """Call `listener` on the event loop when `take_memory_copy` has a chunk's file, not yet durable."""
        loop = asyncio.get_running_loop()
        self._store.on_copy_offered = lambda chunk: loop.call_soon_threadsafe(listener, chunk)

    def set_forwarding(self, is_forwarding: bool) -> None:
        """While `is_forwarding`, the first read of a chunk that was pushed here is served from memory."""
        self._store.is_forwarding = is_forwarding

    async def write_files(
        self, files: Sequence[tuple[FileKey, Buffer]], listener: UploadListener | None = None
    ) -> list[PolarisError | None]:
        """Store each file's content durably, in a shared batch. Returns what `write_file` would raise."""
        writes: dict[int, RunningWrite] = {}
        errors: list[PolarisError | None] = []
        try:
            for index, (file, content) in enumerate(files):
                if (
                    listener is not None
                    and BLOCK_BYTES < file.size == len(content)
                    and blake3(content).digest() == file.digest
                ):
                    self._cache.add_chunk(file, 0, data := ChunkData(compute_block_digests(content), content))
                    writes[index] = RunningWrite(file, data)
                    self._unsynced.add_write(writes[index])
                    listener(file, file.all_blocks)
            errors = await self._pools.submit_items(
                PoolName.URGENT_WRITE,
                self._whole_files.write_files,
                [WholeFile(file, content) for file, content in files],
                payload_bytes=sum(file.size for file, _ in files),
                max_running_count=_SMALL_FILE_THREADS,
                order=0.0,
            )
            return errors
        finally:
            for index, write in writes.items():
                self._unsynced.end_write(write)
                if listener is not None and (not errors or errors[index]):
                    listener(write.file, EMPTY_RANGES)

    async def write_file(
        self,
        file: FileKey,
        parts: AsyncIterator[Buffer],
        identify_file: Callable[[], FileKey] | None = None,
        listener: UploadListener | None = None,
    ) -> None:
        """Store `parts` durably as `file`. Each part is written while the next one arrives.

        If the digest is known only after the last part, `file` has zeros and `identify_file` then returns it.
        Raises CorruptDataError if their size or digest differs. Other bytes under the name are kept too.
        """
        write: RunningWrite | None = None

        def announce_blocks(block_count: int) -> None:
            nonlocal write
            if listener is not None and not has_ended:
                if write is None:
                    self._unsynced.add_write(write := RunningWrite(upload.file, read_chunk=upload.read_chunk))
                listener(upload.file, RangeSet.from_range(0, block_count))

        loop, has_ended = asyncio.get_running_loop(), False
        upload = StagedFile(
            self._store, file, lambda count: loop.call_soon_threadsafe(announce_blocks, count)
        )
        try:
            await self._write_parts(upload, parts, identify_file, listener)
        except BaseException:
            if write is not None and listener is not None:
                listener(write.file, EMPTY_RANGES)
            raise
        finally:
            has_ended = True
            if write is not None:
                self._unsynced.end_write(write)

    async def _write_parts(
        self,
        upload: StagedFile,
        parts: AsyncIterator[Buffer],
        identify_file: Callable[[], FileKey] | None,
        listener: UploadListener | None,
    ) -> None:
        file, pool = upload.file, _get_urgent_write_pool(upload.file)
        last_part: Buffer = b""
        last_call: asyncio.Future[None] | None = None
        received_bytes = 0
        try:
            async for part in parts:
                received_bytes += len(part)
                if received_bytes > file.size:
                    raise CorruptDataError(f"body is longer than declared: file={file} size={file.size}")
                if last_call is not None:
                    await asyncio.shield(last_call)
                if received_bytes < file.size:
                    last_call = self._pools.submit_call(pool, upload.append_part, part)
                elif part:
                    last_part = part
            if last_call is not None:
                await asyncio.shield(last_call)
            if identify_file is not None:
                upload.file = identify_file()
                if upload.is_identified and upload.file != file:
                    raise CorruptDataError(f"the digest changed during the upload: file={file}")
            if last_call is None and file.size < MIN_DIRECT_BYTES:
                if error := (await self.write_files([(upload.file, last_part)], listener))[0]:
                    raise error
                return
            last_call = self._pools.submit_call(pool, upload.finish_file, last_part)
            await asyncio.shield(last_call)
        except BaseException:
            if last_call is not None:
                await asyncio.shield(self._abort_upload(upload, last_call))
            raise

    async def read_chunks(self, chunks: list[Chunk]) -> list[ChunkData | None]:
        """Read from complete, partial or transit files. A chunk with an absent or unreadable block is None.

        The receiver checks the block digests. Call `verify_file` when it reports a mismatch.
        """
        pool = _get_read_pool(chunks[0])
        contents: list[ChunkData | None] = []
        for chunk, parts in zip(chunks, self._cache.take_chunks(chunks), strict=True):
            if len(parts) > 1:
                contents.append(await self._pools.submit_call(pool, join_parts, parts))
            else:
                contents.append(parts[0] if parts else self._unsynced.find_chunk(chunk))
        if not (unread := [chunk for chunk, data in zip(chunks, contents, strict=True) if data is None]):
            return contents
        for chunk in unread:
            if chunk.file.size > BLOCK_BYTES:
                await self._unsynced.wait_for_writes(chunk.file)
        if unread[0].file.block_count > 1:
            future = self._pools.submit_call(pool, self._store.read_chunks, unread)
        else:
            future = self._pools.submit_items(
                pool, self._store.read_chunks, unread, max_running_count=_SMALL_FILE_THREADS, order=0.0
            )
        stored = iter(await future)
        return [next(stored) if data is None else data for data in contents]

    async def read_chunk(self, chunk: Chunk) -> ChunkData | None:
        return (await self.read_chunks([chunk]))[0]

    async def get_custody(
        self, files: Iterable[FileKey], accepts_transit: bool = True, *, order: float = 0.0
    ) -> list[FileCustody]:
        """Return each file's durable blocks or, with `accepts_transit`, its transit copy if that has more."""
        return await self._pools.submit_call(
            PoolName.QUERY, self._store.get_custody, list(files), accepts_transit, order=order
        )

    async def get_path(self, file: FileKey) -> Path | None:
        """Return a path that worker processes can open, if `file` is complete on disk or in transit.

        Look-ups that wait for a thread share one call.
        """
        await self._unsynced.wait_for_writes(file)
        (path,) = await self._pools.submit_items(
            PoolName.URGENT_READ, self._store.get_paths, [file], max_running_count=2, order=_PATH_LOOKUP_ORDER
        )
        return path

    def get_usual_path(self, file: FileKey) -> Path:
        """Return where `file` is unless it is absent, in transit or one of two with its name. No I/O."""
        return self._store.layout.get_file_path(file)

    def take_memory_copy(self, file: FileKey) -> MemoryCopy | None:
        """Return the verified copy of a science file that has just arrived, at most once.

        Its path is valid while the caller keeps a reference to it.
        """
        return self._store.memory_copies.take_copy(file)

    async def verify_file(self, file: FileKey) -> bool:
        """Read `file` from the device. Returns False if it is absent, quarantined, or lost corrupt blocks."""
        self._cache.remove_keys([file])
        return await self._pools.submit_call(PoolName.VERIFICATION, self._store.verify_file, file)

    async def confirm_share(
        self, manifest: Manifest, verify: bool, candidates: dict[ShareRule, RangeSet], *, order: float = 0.0
    ) -> Share:
        """Store `manifest` durably, and claim those of its files that are complete and durable.

        `candidates` has this relay's share under each rule that the claim may name. An I/O error is returned
        as a fault: a file with one is not held, and nothing is claimed if the manifest has one.
        """
        read_bytes = sum(entry.file.size for entry in manifest.entries) if verify else 0
        is_batched = (
            len(manifest.entries) <= _MAX_BATCHED_ENTRIES
            and read_bytes <= _VERIFICATION_COST_BYTES
            and not self._may_read_files()
        )
        item: tuple[Manifest, Mapping[ShareRule, RangeSet]] = manifest, candidates
        (share,) = await self._pools.submit_items(
            PoolName.VERIFICATION if verify else PoolName.CONFIRMATION,
            shares.confirm_shares,
            [item],
            self._store,
            verify,
            batch_key=None if is_batched else object(),
            payload_bytes=max(min(read_bytes, _VERIFICATION_COST_BYTES), _VERIFICATION_COST_BYTES // 4)
            * verify,
            limit_key=is_batched,
            max_running_count=(_SMALL_FILE_THREADS if verify else 1) if is_batched else math.inf,
            order=order,
        )
        return share

    async def assign_to_relay(self, relay_name: str, apply_rule: shares.ShareFunction) -> None:
        """Record whose store this is. Another relay's claims are revoked, because they imply other files."""
        await self._pools.submit_call(
            PoolName.QUERY, shares.assign_to_relay, self._store, relay_name, apply_rule
        )

    async def list_sequences(self, key: ObjectKey) -> SequenceSet:
        """Return the manifests of the object for which this relay has confirmed its share."""
        return await self._pools.submit_call(PoolName.QUERY, self._store.index.list_sequences, key)

    async def get_manifest(self, sequence: SequenceNumber) -> Manifest | None:
        return await self._pools.submit_call(PoolName.QUERY, shares.get_manifest, self._store, sequence)

    async def delete_files(self, files: Iterable[FileKey], evicted: SequenceSet = EMPTY_SEQUENCES) -> None:
        """Record the manifests `evicted`, and delete every copy of exactly `files`. Works on a full disk."""
        files = list(files)
        self._cache.remove_keys(files)
        await self._pools.submit_call(PoolName.QUERY, shares.delete_files, self._store, files, evicted)

    def _may_read_files(self) -> bool:
        """After the loss of the catalog a confirmation hashes its files, and must not hold up others."""
        return self._store.index.summary.may_have_unindexed_files

    async def _abort_upload(self, upload: StagedFile, last_call: "asyncio.Future[None]") -> None:
        with contextlib.suppress(PolarisError):
            await last_call
        with contextlib.suppress(PolarisError):  # The next start deletes the temporary file.
            await self._pools.submit_call(PoolName.URGENT_WRITE, upload.close)

    async def _run_maintenance(self) -> None:
        while True:
            now = time.monotonic()
            await asyncio.sleep(get_next_period_time(now, MAINTENANCE_INTERVAL_S) - now)
            self._cache.remove_expired_chunks()
            self._store.reorder_cache.remove_expired_chunks()
            with contextlib.suppress(RetryableError):
                await self._pools.submit_call(PoolName.QUERY, self._maintenance.run_cycle)
