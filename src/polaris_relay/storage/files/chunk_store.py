"""Blocking, thread-safe operations on one file at a time, in whichever state it is.

A file is absent, partial (some blocks are durable) or complete. It may also be in the transit cache.

Invariants:
- A durable FileCustody lists only blocks whose sync succeeded.
- A FileCustody lists all blocks only after the file digest matched.
- Every state change of a file happens under its FileLock.
"""

import contextlib
import itertools
import logging
import os
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from blake3 import blake3
from msgspec.structs import replace

from polaris_relay.model.errors import CorruptDataError, RetryableError, StorageFullError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.ranges import EMPTY_RANGES
from polaris_relay.protocol.block_digests import compute_block_digests
from polaris_relay.protocol.custody_messages import Chunk, ChunkData, FileCustody, Refusal, Urgency
from polaris_relay.runtime.buffers import BUFFER_POOL
from polaris_relay.runtime.durable import convert_os_error, open_descriptor
from polaris_relay.runtime.memory_budget import MemoryBudget, MemoryUse
from polaris_relay.storage.files.chunk_cache import ChunkCache
from polaris_relay.storage.files.complete_files import CompleteFiles, VerifiedFile
from polaris_relay.storage.files.counters import StoreCounters
from polaris_relay.storage.files.digests import (
    hash_file,
    is_chunk_valid,
    read_chunk_data,
)
from polaris_relay.storage.files.direct_io import limit_device_queue
from polaris_relay.storage.files.disk_space import DiskSpace
from polaris_relay.storage.files.faults import FaultLog
from polaris_relay.storage.files.file_index import FileIndex, IndexEntry
from polaris_relay.storage.files.layout import StoreLayout
from polaris_relay.storage.files.locks import FileLocks
from polaris_relay.storage.files.manifest_files import ManifestFiles
from polaris_relay.storage.files.memory_copies import MemoryCopies
from polaris_relay.storage.files.partial_file import ChunkWrite, PartialFile
from polaris_relay.storage.files.partial_store import PartialStore
from polaris_relay.storage.files.presence import PresenceChecker
from polaris_relay.storage.files.transit_cache import TransitCache
from polaris_relay.storage.files.unindexed_files import UnindexedFiles
from polaris_relay.storage.files.unsynced_content import UnsyncedContent
from polaris_relay.storage.space import get_reserved_bytes, is_needed_for_alerts

logger = logging.getLogger(__name__)

_STORAGE_ERRORS = (OSError, RetryableError, CorruptDataError)
_BLOCKS_PER_COPY = 64


class ChunkStore:
    """FileStore documents the methods that it exposes."""

    def __init__(
        self,
        directory: Path,
        capacity_bytes: int | None,
        worker_count: int = 0,
        stale_marker_path: Path | None = None,
    ) -> None:
        self.is_forwarding = False
        self.on_copy_offered: Callable[[Chunk], object] = lambda chunk: None
        """Gets a chunk of each file whose memory copy has matched its digest, before the installation."""
        self._has_workers = worker_count > 0
        self.layout = StoreLayout(directory)
        self.counters = StoreCounters()
        self.faults = FaultLog()
        self.locks = FileLocks()
        self.memory = MemoryBudget(worker_count, BUFFER_POOL)
        self.reorder_cache = ChunkCache(self.memory, MemoryUse.REORDERING)
        self.forwarding_cache = ChunkCache(self.memory, MemoryUse.FORWARDING)
        self.unsynced = UnsyncedContent()
        self.memory_copies = MemoryCopies(self.memory)
        self.partials = PartialStore(self.layout, self.locks, self.reorder_cache)
        self.transit = TransitCache(self.locks, self.reorder_cache, self.memory)
        self.manifests = ManifestFiles(self.layout)
        self.index = FileIndex(self.layout, stale_marker_path)
        self.unindexed = UnindexedFiles(self.layout, self.index)
        self.unlisted_files: dict[ObjectKey, list[IndexEntry]] = {}
        """For each object that was examined recently, the files that no confirmed manifest lists."""
        self.complete = CompleteFiles(self.layout, self.index, self.unindexed, self.counters)
        self.presence = PresenceChecker(self.layout, self.index, self.partials, self.transit)
        self.space = DiskSpace(
            directory,
            capacity_bytes,
            lambda: self.index.summary.used_bytes + self.unindexed.total_bytes + self.partials.total_bytes,
        )

    def write_chunks(self, writes: Sequence[ChunkWrite], is_copy: bool = False) -> list[FileCustody]:
        """Store chunks of one file and one urgency with one sync, and return the answer to each."""
        file, accepts_transit = writes[0][0].file, is_needed_for_alerts(writes[0][0].urgency)
        validities = [
            (chunk.size < file.size and self.unsynced.is_served(file, data.payload))
            or is_chunk_valid(chunk, data)
            for chunk, data in writes
        ]
        custody_by_validity = {}
        with self.locks.get_lock(file):
            if valid_writes := list(itertools.compress(writes, validities)):
                custody = self._write_durably(file, valid_writes, is_copy)
                if accepts_transit and not custody.is_complete:
                    custody = self._write_to_transit(file, valid_writes, custody)
                custody_by_validity[True] = custody
            if not all(validities):
                held = self._get_custody(file, accepts_transit)
                custody_by_validity[False] = replace(held, refusal=Refusal.CHECKSUM_MISMATCH)
        custodies = [custody_by_validity[is_valid] for is_valid in validities]
        self.counters.increment("refused_chunks", sum(custody.refusal is not None for custody in custodies))
        return custodies

    def get_custody(self, files: list[FileKey], accepts_transit: bool) -> list[FileCustody]:
        held, absent = self.presence.check_files(files)
        custodies = {file: FileCustody(file, EMPTY_RANGES) for file in absent}
        custodies |= {file: FileCustody(file, file.all_blocks) for file in held}
        for file in files:
            if file not in custodies:
                with self.locks.get_lock(file):
                    custodies[file] = self._get_custody(file, accepts_transit)
        return [custodies[file] for file in files]

    def read_chunk(self, chunk: Chunk) -> ChunkData | None:
        if data := self.unsynced.read_staged_chunk(chunk):
            return data
        if chunk.file.block_count == 1 and (data := self._read_small_file(chunk.file)):
            return data
        with self.locks.get_lock(chunk.file):
            try:
                transit = self.transit.get_partial(chunk.file)
                return (transit.read_chunk(chunk) if transit else None) or self._read_from_disk(chunk)
            except _STORAGE_ERRORS as error:
                self._report_failure(error, chunk.file)
                return None

    def read_chunks(self, chunks: list[Chunk]) -> list[ChunkData | None]:
        return list(map(self.read_chunk, chunks))

    def get_paths(self, files: list[FileKey]) -> list[Path | None]:
        held = self.presence.check_files(files).held
        return [self.layout.get_file_path(file) if file in held else self._get_path(file) for file in files]

    def _get_path(self, file: FileKey) -> Path | None:
        with self.locks.get_lock(file):
            try:
                if path := self.complete.find_path(file):
                    return path
            except _STORAGE_ERRORS as error:
                self._report_failure(error, file)
            transit = self._get_checked_transit(file)
            if transit is None or not transit.has_all_blocks:
                return None
            transit.last_use_time = time.monotonic()
            return transit.path

    def verify_file(self, file: FileKey) -> bool:
        with self.locks.get_lock(file):
            transit = self.transit.get_partial(file)
            is_transit_valid = transit is not None and transit.verify_blocks()
            if path := self.complete.find_path(file):
                return self.verify_complete_file(file, path) is not None
            partial = self.partials.find_partial(file)
            return partial.verify_blocks() if partial else is_transit_valid

    def verify_complete_file(self, file: FileKey, path: Path) -> Path | None:
        """Read `path` from the device, and return the current path of `file` if it is intact.

        Requires the lock of `file`, and releases it during the read, which would otherwise stall transfers.
        Only a second read under the lock quarantines the file.
        """
        is_intact = False
        with self.locks.get_lock(file).release_temporarily(), contextlib.suppress(OSError):
            is_intact = hash_file(path, from_device=True).matches_file(file)
        current_path = self.complete.find_path(file)
        if current_path and (is_intact or self.complete.verify_file(file, current_path)):
            return current_path
        return None

    def persist_transit_copy(self, file: FileKey) -> None:
        """Write a complete transit copy of `file` to disk if it fits outside the reserve. Needs its lock."""
        transit = self._get_checked_transit(file)
        if transit is None or not transit.has_all_blocks:
            return
        free_bytes, capacity_bytes = self.space.measure_usage()
        if file.size > free_bytes - get_reserved_bytes(capacity_bytes) or self.complete.find_path(file):
            return
        for start_block in range(0, file.block_count, _BLOCKS_PER_COPY):
            stop_block = min(start_block + _BLOCKS_PER_COPY, file.block_count)
            chunk = Chunk(file, start_block, stop_block, Urgency.BACKLOG, 0.0)
            data = None if transit.is_closed else transit.read_chunk(chunk)
            if (
                not data
                or not is_chunk_valid(chunk, data)
                or self._write_durably(file, [(chunk, data)]).refusal
            ):
                return

    def delete_file(self, file: FileKey) -> None:
        with self.locks.get_lock(file):
            self.complete.delete_file(file)
            self.partials.delete_partial(file)
            self.transit.delete_partial(file)

    def is_in_confirmed_manifest(self, file: FileKey) -> bool:
        sequences = self.index.get_sequences(file.object_key)
        manifests = map(self.manifests.read_manifest, sequences)
        return any(entry.file == file for manifest in manifests if manifest for entry in manifest.entries)

    def is_indexed_and_held(self, file: FileKey) -> bool:
        """Other bytes under the name of `file` do not count. An unknown file costs no system call."""
        if self.complete.get_indexed_path(file) is None:
            return False
        with self.locks.get_lock(file):
            return self.complete.find_path(file) is not None

    def install_files(self, verified_files: Sequence[VerifiedFile]) -> set[str]:
        """Install the files that are not held yet, and return their source paths."""
        with self.locks.lock_files(item.file for item in verified_files):
            installed = self.complete.install_files(verified_files)
            for item in installed:
                if self.partials.may_exist(item.file):
                    self.partials.delete_partial(item.file)
        return {item.source for item in installed}

    def close(self) -> None:
        self.transit.evict_idle_files(idle_s=0)
        self.memory_copies.close()
        self.index.close()

    def _report_failure(self, error: Exception, file: FileKey) -> Refusal:
        """Log `error`, unless it is a full disk, and return the refusal that it causes."""
        if isinstance(error, OSError):
            error = convert_os_error(error, file)
        if isinstance(error, StorageFullError):
            return Refusal.DEPLETED_STORAGE
        logger.error("%s", error, extra={"image_id": file.object_key.object_id})
        if isinstance(error, CorruptDataError):
            return Refusal.CHECKSUM_MISMATCH
        self.faults.record_fault(file.object_key, file.name, error)
        return Refusal.STORAGE_FAILURE

    def _write_durably(self, file: FileKey, writes: list[ChunkWrite], is_copy: bool = False) -> FileCustody:
        total_bytes = sum(chunk.size for chunk, _ in writes)
        try:
            if not self.partials.get_loaded(file) and self.complete.find_path(file):
                self.counters.increment("duplicate_bytes", total_bytes)
                return FileCustody(file, file.all_blocks)
            partial = self.partials.find_partial(file) or self._create_partial(writes[0][0])
            written_bytes = partial.write_chunks(writes, self._cache_pushed_chunk)
            self.counters.add_written_bytes(written_bytes, is_copy=is_copy)
            self.counters.increment("duplicate_bytes", total_bytes - written_bytes)
            return self._finalize_partial(partial, writes[0][0]) or self._get_durable_custody(file)
        except _STORAGE_ERRORS as error:
            return replace(self._get_durable_custody(file), refusal=self._report_failure(error, file))

    def _cache_pushed_chunk(self, chunk: Chunk, data: ChunkData) -> None:
        if self.is_forwarding and chunk.forwarding and not self.unsynced.is_served(chunk.file, data.payload):
            self.forwarding_cache.add_chunk(chunk.file, chunk.start_block, data)

    def _create_partial(self, chunk: Chunk) -> PartialFile:
        with self.space.admit_file(chunk.file, chunk.urgency):
            partial = self.partials.create_partial(chunk.file)
        if self.is_read_by_workers(chunk):
            if chunk.forwarding is not None and chunk.forwarding.task is not None:
                partial.memory_copy = self.memory_copies.allocate_copy(chunk.file.size)
            partial.is_direct = partial.memory_copy is not None
        return partial

    def is_read_by_workers(self, chunk: Chunk) -> bool:
        """Return whether the file should stay in memory: as a copy, or else in the page cache."""
        is_calibration = chunk.forwarding is not None and chunk.forwarding.task is None
        is_reference = chunk.file.object_key.kind is ObjectKind.REFERENCE
        return self._has_workers and (
            is_reference or (is_needed_for_alerts(chunk.urgency) and not is_calibration)
        )

    def _finalize_partial(self, partial: PartialFile, last_chunk: Chunk | None = None) -> FileCustody | None:
        """Install `partial` if it has every block. Returns None if another thread has closed it."""
        file = partial.file
        is_valid = partial.check_file_digest()
        if is_valid is None:
            return None if partial.is_closed else partial.get_custody()
        try:
            if not is_valid:
                raise CorruptDataError(f"received blocks do not have the digest of file {file}")
            if partial.memory_copy is not None:
                self.memory_copies.offer_copy(file, partial.memory_copy)
                if last_chunk is not None:
                    self.on_copy_offered(last_chunk)
            partial.remove_table()
            self.complete.install_files([VerifiedFile(file, str(partial.path), bytes(partial.block_digests))])
        except _STORAGE_ERRORS:
            self.forwarding_cache.remove_keys([file])
            self.partials.delete_partial(file)
            raise
        self.partials.delete_partial(file)
        return FileCustody(file, file.all_blocks)

    def _get_durable_custody(self, file: FileKey) -> FileCustody:
        try:
            while not self.complete.find_path(file):
                partial = self.partials.find_partial(file)
                custody = self._finalize_partial(partial) if partial else FileCustody(file, EMPTY_RANGES)
                if custody:
                    return custody
        except _STORAGE_ERRORS as error:
            self._report_failure(error, file)
            return FileCustody(file, EMPTY_RANGES)
        return FileCustody(file, file.all_blocks)

    def _get_custody(self, file: FileKey, accepts_transit: bool) -> FileCustody:
        custody = self._get_durable_custody(file)
        transit = self._get_checked_transit(file) if accepts_transit else None
        return transit.get_custody() if transit and transit.blocks - custody.blocks else custody

    def _get_checked_transit(self, file: FileKey) -> PartialFile | None:
        transit = self.transit.get_partial(file)
        if transit and transit.check_file_digest() is False:
            self.transit.delete_partial(file)
        return transit if transit and not transit.is_closed else None

    def _write_to_transit(self, file: FileKey, writes: list[ChunkWrite], durable: FileCustody) -> FileCustody:
        """Cache `writes` if the disk refused them or an earlier chunk of `file`. Else return `durable`."""
        transit = self.transit.get_partial(file)
        is_in_progress = transit is not None and not transit.has_all_blocks
        if durable.refusal is Refusal.CHECKSUM_MISMATCH or not (durable.refusal or is_in_progress):
            return durable
        try:
            transit = transit or self.transit.create_partial(file)
            if transit is None:
                return durable
            self.counters.increment("transit_bytes", transit.write_chunks(writes))
            self._copy_durable_blocks(transit, writes[0][0])
            return transit.get_custody() if self._get_checked_transit(file) is transit else durable
        except OSError as error:
            self._report_failure(error, file)
            return durable

    def _copy_durable_blocks(self, transit: PartialFile, template: Chunk) -> None:
        """Add the blocks that reached the disk, which the sender will not send again."""
        partial = self.partials.get_loaded(transit.file)
        if partial is None:
            return
        for start_block, stop_block in (partial.blocks - transit.blocks).ranges:
            chunk = replace(template, start_block=start_block, stop_block=stop_block)
            data = partial.read_chunk(chunk)
            if data and is_chunk_valid(chunk, data):
                transit.write_chunks([(chunk, data)])

    def _read_small_file(self, file: FileKey) -> ChunkData | None:
        """The digest proves the content, so this needs no lock and no look-up."""
        path = f"{self.layout.format_object_directory(file.object_key)}/{file.name}"
        with contextlib.suppress(OSError), open_descriptor(path) as descriptor:
            payload = os.pread(descriptor, file.size + 1, 0)
            if blake3(payload).digest() == file.digest:
                return ChunkData(compute_block_digests(payload), payload)
        return None

    def _read_from_disk(self, chunk: Chunk) -> ChunkData | None:
        file = chunk.file
        path = None if self.partials.get_loaded(file) else self.complete.find_path(file)
        if path is None:
            partial = self.partials.find_partial(file)
            data = partial.read_chunk(chunk) if partial else None
            if partial and data is None and not chunk.blocks - partial.blocks:
                partial.verify_blocks()  # The file was truncated.
            return data
        block_digests = self.complete.get_block_digests(file, path)
        if block_digests is None:
            return None
        with (
            self.complete.invalidate_on_error(file),
            open_descriptor(path) as descriptor,
            self.locks.get_lock(file).release_temporarily(),
            limit_device_queue(file.size),
        ):
            return read_chunk_data(descriptor, chunk, block_digests)
