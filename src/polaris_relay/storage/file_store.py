"""The asyncio interface to a relay's files. Each operation is one call to a thread of the store process.

A cancelled call may still take effect. Calls that wait for a thread start in ascending `order`.
"""

import asyncio
import contextlib
import itertools
import socket
import time
from collections.abc import AsyncIterator, Callable, Iterable
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from msgspec.structs import replace

from polaris_relay.model.custody_messages import Chunk, ChunkData, FileCustody, Refusal, Urgency
from polaris_relay.model.errors import CorruptDataError, PolarisError, RetryableError
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import Share, ShareClaims, ShareRule, StorageFault
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.storage.files.disk_space import DiskSpace
from polaris_relay.storage.files.forwarding_cache import ForwardingCache
from polaris_relay.storage.process.channel import PoolName
from polaris_relay.storage.process.client import StoreClient
from polaris_relay.storage.process.group_writer import GroupWriter
from polaris_relay.storage.process.server import StoreOperations, share_payload

MAINTENANCE_INTERVAL_S = 1.0
_CLOSE_POLL_INTERVAL_S = 0.005
_UPLOAD_PART_BYTES = 32 * BLOCK_BYTES
_MAX_PATHS_PER_CALL = 32
_PATH_LOOKUP_ORDER = -1.0
"""Below the default `order`, so that a pipeline run does not wait for queued chunk reads."""

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")


class FileStore:
    """Unless stated otherwise, a method raises RetryableError (or StorageFullError) on an I/O error."""

    def __init__(self, client: StoreClient, directory: Path, capacity_bytes: int | None) -> None:
        """Use `open`."""
        self._client = client
        self._space = DiskSpace(directory, capacity_bytes, lambda: client.used_bytes)
        self._writer = GroupWriter(client)
        self._cache = ForwardingCache()
        self._upload_ids = itertools.count()
        self._tasks = TaskSet(is_essential=True)
        self._tasks.start_task(self._run_maintenance())

    @classmethod
    async def open(cls, control: socket.socket, directory: Path, capacity_bytes: int | None) -> "FileStore":
        """Open or create the store, with `serve_store` at the other end of `control`.

        `capacity_bytes` limits its files; None means the file system's space.
        """
        client = StoreClient(control)
        try:
            await client.open_channels()
            await client.submit_call(
                PoolName.QUERY, StoreOperations.open_store, directory, capacity_bytes
            ).result
        except BaseException:
            client.disconnect()
            raise
        return cls(client, directory, capacity_bytes)

    async def close(self) -> None:
        await self._tasks.close()
        while self._client.has_running_calls:
            await asyncio.sleep(_CLOSE_POLL_INTERVAL_S)
        if not self._client.is_stopped.is_set():
            await self._run_in_pool(PoolName.QUERY, StoreOperations.close_store)
            self._client.disconnect()

    async def wait_until_stopped(self) -> None:
        """Return when the store is closed or its process has exited."""
        await self._client.is_stopped.wait()

    @property
    def manifests(self) -> SequenceSet:
        return self._client.manifests

    @property
    def claims(self) -> ShareClaims:
        """The shares that were confirmed, and of whose object no file has been lost since."""
        return self._client.claims

    @property
    def faults(self) -> tuple[StorageFault, ...]:
        return self._client.faults

    @property
    def free_bytes(self) -> int:
        return self._space.measure_usage().free_bytes

    @property
    def capacity_bytes(self) -> int:
        return self._space.measure_usage().capacity_bytes

    @property
    def counters(self) -> dict[str, int]:
        return self._client.counters

    async def write_chunk(self, chunk: Chunk, data: ChunkData) -> FileCustody:
        """Verify and store `chunk`, and return every block now held. A failure is a refusal, not an error."""
        custody = await self._writer.write_chunk(chunk, data)
        if custody.refusal is Refusal.CHECKSUM_MISMATCH:
            self._cache.remove_files({chunk.file})
        return custody

    def cache_chunk(self, chunk: Chunk, data: ChunkData, custody: FileCustody) -> None:
        """Serve the next read of `chunk` from memory, if `write_chunk` returned a durable `custody`."""
        if custody.is_durable and custody.refusal is None:
            self._cache.add_chunk(chunk, data, time.monotonic())

    async def write_file(self, file: FileKey, body: AsyncIterator[bytes | bytearray | memoryview]) -> None:
        """Store `body` durably as `file`.

        Raises CorruptDataError if its size or digest differs. Other bytes under its name are kept too.
        """
        upload_id = next(self._upload_ids)
        last_write = None
        pool = PoolName.URGENT_WRITE
        buffer, received_bytes = bytearray(), 0
        try:
            async for part in body:
                received_bytes += len(part)
                if received_bytes > file.size:
                    raise CorruptDataError(f"body is longer than declared: file={file} size={file.size}")
                buffer += part
                if len(buffer) >= _UPLOAD_PART_BYTES and received_bytes < file.size:
                    size = len(buffer) - len(buffer) % BLOCK_BYTES
                    blocks = share_payload(memoryview(buffer)[:size])
                    last_write = self._run_in_pool(
                        pool, StoreOperations.write_upload_part, upload_id, file, blocks
                    )
                    await asyncio.shield(last_write)
                    buffer = buffer[size:]
            await self._run_in_pool(
                pool, StoreOperations.finish_upload, upload_id, file, share_payload(buffer)
            )
        except BaseException:
            if last_write is not None:
                await asyncio.shield(self._abort_upload(upload_id, last_write))
            raise

    async def read_chunk(self, chunk: Chunk) -> ChunkData | None:
        """Read from a complete, partial or transit file. Returns None if a block is absent or unreadable.

        The receiver checks the block digests. Call `verify_file` when it reports a mismatch.
        """
        if data := self._cache.take_chunk(chunk):
            return data
        pool = PoolName.URGENT_READ if chunk.urgency is Urgency.FRESH else PoolName.BULK_READ
        return await self._run_in_pool(pool, StoreOperations.read_chunk, replace(chunk, forwarding=None))

    async def get_custody(
        self, files: Iterable[FileKey], accepts_transit: bool = True, *, order: float = 0.0
    ) -> list[FileCustody]:
        """Return each file's durable blocks or, with `accepts_transit`, its transit copy if that has more."""
        return await self._run_in_pool(
            PoolName.QUERY, StoreOperations.get_custody, list(files), accepts_transit, order=order
        )

    async def get_path(self, file: FileKey) -> Path | None:
        """Return a path that worker processes can open, if `file` is complete on disk or in transit.

        Look-ups that wait for a thread share one call.
        """
        return await self._client.call_in_batch(
            PoolName.URGENT_READ,
            StoreOperations.get_paths,
            file,
            max_item_count=_MAX_PATHS_PER_CALL,
            order=_PATH_LOOKUP_ORDER,
        )

    async def verify_file(self, file: FileKey) -> bool:
        """Read `file` from the device. Returns False if it is absent, quarantined, or lost corrupt blocks."""
        self._cache.remove_files({file})
        return await self._run_in_pool(PoolName.VERIFICATION, StoreOperations.verify_file, file)

    async def confirm_share(
        self, manifest: Manifest, verify: bool, candidates: dict[ShareRule, RangeSet], *, order: float = 0.0
    ) -> Share:
        """Store `manifest` durably, and claim those of its files that are complete and durable.

        `candidates` has this relay's share under each rule that the claim may name. An I/O error is returned
        as a fault: a file with one is not held, and nothing is claimed if the manifest has one.
        """
        pool = PoolName.VERIFICATION if verify else PoolName.QUERY
        return await self._run_in_pool(
            pool, StoreOperations.confirm_share, manifest, verify, candidates, order=order
        )

    async def get_manifest(self, sequence: SequenceNumber) -> Manifest | None:
        return await self._run_in_pool(PoolName.QUERY, StoreOperations.get_manifest, sequence)

    async def delete_files(self, files: Iterable[FileKey], evicted: SequenceSet = EMPTY_SEQUENCES) -> None:
        """Record the manifests `evicted`, and delete every copy of exactly `files`. Works on a full disk."""
        files = list(files)
        self._cache.remove_files(set(files))
        await self._run_in_pool(PoolName.QUERY, StoreOperations.delete_files, files, evicted)

    def _run_in_pool(
        self,
        pool: PoolName,
        method: Callable[[StoreOperations, *Arguments], T],
        *arguments: *Arguments,
        order: float = 0.0,
    ) -> "asyncio.Future[T]":
        return self._client.submit_call(pool, method, *arguments, order=order).result

    async def _abort_upload(self, upload_id: int, last_write: "asyncio.Future[None]") -> None:
        with contextlib.suppress(PolarisError):
            await last_write
        await self._run_in_pool(PoolName.URGENT_WRITE, StoreOperations.abort_upload, upload_id)

    async def _run_maintenance(self) -> None:
        while not self._client.is_stopped.is_set():
            await asyncio.sleep(MAINTENANCE_INTERVAL_S)
            self._client.release_idle_memory()
            self._cache.remove_expired_blocks(time.monotonic())
            with contextlib.suppress(RetryableError):
                await self._run_in_pool(PoolName.QUERY, StoreOperations.run_maintenance)
