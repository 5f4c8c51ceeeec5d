"""The asyncio interface to a relay's files. Each operation is one hand-off to a thread.

Writes and reads (each urgent or bulk), queries and verification have separate thread pools, so that none
of them queues behind the syncs or long reads of another. A cancelled call may still take effect.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from polaris_relay.model.custody_messages import Chunk, ChunkData, FileCustody, Urgency
from polaris_relay.model.durable import convert_os_error
from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.storage import shares
from polaris_relay.storage.chunk_store import ChunkStore
from polaris_relay.storage.maintenance import Maintenance
from polaris_relay.storage.reserve import SpaceReserve
from polaris_relay.storage.upload import Upload

MAINTENANCE_INTERVAL_S = 1.0
_RESERVE_BYTES = 4 * 1024**2
_UPLOAD_PART_BYTES = 32 * BLOCK_BYTES

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")


class FileStore:
    """Unless stated otherwise, a method raises RetryableError (or StorageFullError) on an I/O error."""

    def __init__(self, directory: Path, capacity_bytes: int | None) -> None:
        """Blocks. Use `open`."""
        reserve = SpaceReserve(directory, _RESERVE_BYTES)
        reserve.maintain()
        self._store = ChunkStore(directory, capacity_bytes)
        self._maintenance = Maintenance(self._store, reserve)
        self._maintenance_task: asyncio.Task[None] | None = None
        # More than four writers only add contention for the interpreter lock (journal/group-commit.md).
        self._urgent_write_pool = ThreadPoolExecutor(4, "store-urgent-write")
        self._urgent_read_pool = ThreadPoolExecutor(4, "store-urgent-read")
        self._bulk_write_pool = ThreadPoolExecutor(4, "store-bulk-write")
        # A read behind 96 MiB of queued writes would starve the next hop (journal/catalog-scale.md).
        self._bulk_read_pool = ThreadPoolExecutor(4, "store-bulk-read")
        self._query_pool = ThreadPoolExecutor(8, "store-query")
        self._verification_pool = ThreadPoolExecutor(4, "store-verification")

    @classmethod
    async def open(cls, directory: Path, capacity_bytes: int | None = None) -> "FileStore":
        """Open or create the store. `capacity_bytes` limits its files; None means the file system's space."""
        store = await asyncio.to_thread(cls, directory, capacity_bytes)
        store._maintenance_task = asyncio.create_task(store._run_maintenance())
        return store

    async def close(self) -> None:
        if self._maintenance_task:
            self._maintenance_task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await self._maintenance_task
            self._maintenance_task = None
            await asyncio.to_thread(self._close_store)

    @property
    def manifests(self) -> SequenceSet:
        return self._store.index.summary.manifests

    @property
    def intact(self) -> SequenceSet:
        """Manifests whose share was confirmed, and of whose object no file has been lost since."""
        return self._store.index.summary.intact

    @property
    def free_bytes(self) -> int:
        return self._store.space.measure_usage().free_bytes

    @property
    def capacity_bytes(self) -> int:
        return self._store.space.measure_usage().capacity_bytes

    @property
    def counters(self) -> dict[str, int]:
        return self._store.counters.values.copy()

    async def write_chunk(self, chunk: Chunk, data: ChunkData) -> FileCustody:
        """Verify and store `chunk`, and return every block now held. A failure is a refusal, not an error."""
        pool = self._urgent_write_pool if chunk.urgency is Urgency.FRESH else self._bulk_write_pool
        return await self._run_in_pool(pool, self._store.write_chunk, chunk, data)

    async def write_file(self, file: FileKey, body: AsyncIterator[bytes]) -> None:
        """Store `body` durably as `file`.

        Raises CorruptDataError if its size or digest differs, and ConflictError if the name has other bytes.
        """
        upload = Upload(self._store, file)
        pool = self._urgent_write_pool
        buffer, received_bytes = bytearray(), 0
        try:
            async for part in body:
                received_bytes += len(part)
                if received_bytes > file.size:
                    raise CorruptDataError(f"body is longer than declared: file={file} size={file.size}")
                buffer += part
                if len(buffer) >= _UPLOAD_PART_BYTES and received_bytes < file.size:
                    size = len(buffer) - len(buffer) % BLOCK_BYTES
                    await self._run_in_pool(pool, upload.write_part, memoryview(buffer)[:size])
                    buffer = buffer[size:]
            await self._run_in_pool(pool, upload.finish_file, buffer)
        except BaseException:
            await asyncio.shield(self._run_in_pool(pool, upload.close))
            raise

    async def read_chunk(self, chunk: Chunk) -> ChunkData | None:
        """Read from a complete, partial or transit file. Returns None if a block is absent or unreadable.

        The receiver checks the block digests. Call `verify_file` when it reports a mismatch.
        """
        pool = self._urgent_read_pool if chunk.urgency is Urgency.FRESH else self._bulk_read_pool
        return await self._run_in_pool(pool, self._store.read_chunk, chunk)

    async def get_custody(self, files: Iterable[FileKey], accepts_transit: bool = True) -> list[FileCustody]:
        """Return each file's durable blocks or, with `accepts_transit`, its transit copy if that has more."""
        return await self._run_in_pool(
            self._query_pool, self._store.get_custody, list(files), accepts_transit
        )

    async def get_path(self, file: FileKey) -> Path | None:
        """Return a path that worker processes can open, if `file` is complete on disk or in transit."""
        return await self._run_in_pool(self._urgent_read_pool, self._store.get_path, file)

    async def verify_file(self, file: FileKey) -> bool:
        """Read `file` from the device. Returns False if it is absent, quarantined, or lost corrupt blocks."""
        return await self._run_in_pool(self._verification_pool, self._store.verify_file, file)

    async def confirm_share(self, manifest: Manifest, verify: bool) -> shares.Share:
        """Store `manifest` durably, list its complete, durable files, and add its sequence to `intact`.

        A call that discovers a loss leaves the sequence out, so the ledger asks again if the reply is lost.
        """
        pool = self._verification_pool if verify else self._query_pool
        return await self._run_in_pool(pool, shares.confirm_share, self._store, manifest, verify)

    async def get_manifest(self, sequence: SequenceNumber) -> Manifest | None:
        return await self._run_in_pool(self._query_pool, shares.get_manifest, self._store, sequence)

    async def delete_files(self, files: Iterable[FileKey]) -> None:
        """Delete every copy of exactly these bytes. Works on a full disk. Manifests are kept."""
        await self._run_in_pool(self._query_pool, shares.delete_files, self._store, list(files))

    async def _run_in_pool(
        self, pool: ThreadPoolExecutor, function: Callable[[*Arguments], T], *arguments: *Arguments
    ) -> T:
        try:
            return await asyncio.get_running_loop().run_in_executor(pool, function, *arguments)
        except OSError as error:
            raise convert_os_error(error, f"files in {self._store.layout.root}") from error

    async def _run_maintenance(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL_S)
            await self._run_in_pool(self._query_pool, self._maintenance.run_cycle)

    def _close_store(self) -> None:
        self._urgent_write_pool.shutdown()
        self._urgent_read_pool.shutdown()
        self._bulk_write_pool.shutdown()
        self._bulk_read_pool.shutdown()
        self._query_pool.shutdown()
        self._verification_pool.shutdown()
        self._store.close()
