"""A file that arrives in chunks: its blocks at their final offsets, followed by a table of block digests.

Invariants:
- The table is the custody record. It shares a file with the data, so one sync makes both durable.
- Recovery accepts a block only if the bytes on the device match its table entry, so the order in which a
  power loss persisted the two does not matter.
- A held block is never written again, and at most one thread writes a given block.
- Each write opens its own descriptor, because Linux reports a writeback error once per descriptor.
- The file digest covers each byte once, in order. A chunk that arrives early waits in `reorder_cache`, and
  is read back from the file only if that cache was full or has expired it.

Every method requires `lock`, and may release it during I/O.
"""

import functools
import operator
import os
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from blake3 import blake3

from polaris_relay.model.identifiers import BLOCK_BYTES, BLOCK_DIGEST_BYTES, FileKey
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.protocol.block_digests import Buffer, get_digest_slice, has_valid_blocks
from polaris_relay.protocol.custody_messages import Chunk, ChunkData, FileCustody
from polaris_relay.runtime.durable import drop_cached_pages, open_descriptor, sync_file, write_at_offset
from polaris_relay.storage.files import digests
from polaris_relay.storage.files.chunk_cache import ChunkCache
from polaris_relay.storage.files.direct_io import (
    MIN_DIRECT_BYTES,
    limit_device_queue,
    read_payload,
    write_payload,
)
from polaris_relay.storage.files.locks import FileLock
from polaris_relay.storage.files.memory_copies import MemoryCopy

ChunkWrite = tuple[Chunk, ChunkData]


class PartialFile:
    def __init__(
        self, file: FileKey, path: Path, lock: FileLock, reorder_cache: ChunkCache, *, is_durable: bool
    ) -> None:
        self.file = file
        self.path = path
        self.lock = lock
        self.blocks = EMPTY_RANGES
        self.block_digests = bytearray(file.block_count * BLOCK_DIGEST_BYTES)
        self.last_use_time = time.monotonic()
        self.is_closed = False
        """Set by the owner once `path` no longer names this file."""
        self.is_direct = is_durable
        """Whether large writes bypass the page cache."""
        self.memory_copy: MemoryCopy | None = None
        """Receives the bytes that are hashed. The owner may set it before the first write."""
        self._reorder_cache = reorder_cache
        self._is_durable = is_durable
        self._table_offset = file.block_count * BLOCK_BYTES
        self._blocks_in_flight = EMPTY_RANGES
        self._write_mutex = threading.Lock()
        """A second writer sleeps here. In the kernel it would spin on the inode's lock."""
        self._needs_verification = False
        """Set when the device may lack bytes that were hashed: after a failed write or a truncation."""
        self._hasher = blake3()
        self._hashed_bytes = 0
        self._is_hashing = False

    @property
    def has_all_blocks(self) -> bool:
        return self.blocks.boundaries == (0, self.file.block_count)

    def get_custody(self) -> FileCustody:
        return FileCustody(self.file, self.blocks, self._is_durable)

    def write_chunks(
        self, writes: Sequence[ChunkWrite], on_stored: Callable[[Chunk, ChunkData], None] | None = None
    ) -> int:
        """Store the missing blocks of verified chunks with one sync, and return their size in bytes.

        `on_stored` gets each wholly new chunk before any other call can report its blocks.
        """
        self.last_use_time = time.monotonic()
        blocks = functools.reduce(operator.or_, (chunk.blocks for chunk, _ in writes))
        self.lock.wait_for(lambda: not self._blocks_in_flight & blocks)
        missing = blocks - self.blocks
        if self.is_closed or not missing:
            return 0
        self._blocks_in_flight |= missing
        try:
            with (
                open_descriptor(self.path, os.O_WRONLY) as descriptor,
                self.lock.release_temporarily(),
                limit_device_queue(self.file.size if self._is_durable else 0),
            ):
                written_sizes = self._write_and_sync(descriptor, missing, writes)
            self.blocks |= missing
        except OSError:
            self._needs_verification = True
            raise
        finally:
            self._blocks_in_flight -= missing
            self.lock.notify_all()
        # A payload that overlaps held blocks may differ from them, so the digest must come from the file.
        for (chunk, data), size in zip(writes, written_sizes, strict=True):
            if size == chunk.size:
                is_next = chunk.offset < self._get_prefix_bytes() and not self._is_hashing
                self._reorder_cache.add_chunk(self, chunk.start_block, data, is_forced=is_next)
                if on_stored is not None:
                    on_stored(chunk, data)
        self._hash_prefix()
        return sum(written_sizes)

    def read_chunk(self, chunk: Chunk) -> ChunkData | None:
        if self.is_closed or chunk.blocks - self.blocks:
            return None
        self.last_use_time = time.monotonic()
        with open_descriptor(self.path) as descriptor, self.lock.release_temporarily():
            return digests.read_chunk_data(descriptor, chunk, self.block_digests)

    def check_file_digest(self) -> bool | None:
        """Return whether the content has the file's digest, or None if it is incomplete or closed."""
        while self.has_all_blocks and not self.is_closed:
            if self._is_hashing:
                self.lock.wait_for(lambda: not self._is_hashing)
            elif self._needs_verification:
                # A failed sync can leave pages that are clean in the cache and absent from the device.
                self.verify_blocks()
                self._needs_verification = False
            elif self._hashed_bytes < self.file.size:
                self._hash_prefix()
            else:
                return self._hasher.digest() == self.file.digest
        return None

    def remove_table(self) -> None:
        """Leave exactly the file's bytes at `path`, durably."""
        with open_descriptor(self.path, os.O_WRONLY) as descriptor:
            os.ftruncate(descriptor, self.file.size)
            sync_file(descriptor)

    def recover_blocks(self) -> None:
        """Load the blocks that an earlier process left at `path`."""
        with open_descriptor(self.path) as descriptor:
            sync_file(descriptor)
            table = os.pread(descriptor, len(self.block_digests), self._table_offset)
        if not table:  # The process stopped before its first record, or after `remove_table`.
            actual = digests.hash_file(self.path, from_device=True)
            table = actual.block_digests if actual.matches_file(self.file) else b""
        self.block_digests[: len(table)] = table
        self.blocks = self._find_valid_blocks(self.file.all_blocks)

    def verify_blocks(self) -> bool:
        """Read the held blocks from the device, and drop the corrupt ones. Returns whether all are valid."""
        self.lock.wait_for(lambda: not self._is_hashing)
        expected = self.blocks
        if not self.is_closed:
            self.blocks = self._find_valid_blocks(expected)
        if self.blocks != expected:
            self._hasher, self._hashed_bytes = blake3(), 0
            self._reorder_cache.remove_keys([self])
        return self.blocks == expected

    def _write_and_sync(self, descriptor: int, blocks: RangeSet, writes: Sequence[ChunkWrite]) -> list[int]:
        """Write `blocks`, and return the bytes that each of `writes` supplied."""
        # A file that arrives in one group is signalled only after `remove_table`, so it needs no record.
        needs_record = self._is_durable and len(blocks) < self.file.block_count
        sizes = []
        with self._write_mutex:
            if self._is_durable and self.blocks and os.fstat(descriptor).st_size <= self._table_offset:
                self._needs_verification = True
            for chunk, data in writes:
                sizes.append(self._write_blocks(descriptor, blocks & chunk.blocks, chunk, data, needs_record))
                blocks -= chunk.blocks
        if needs_record:
            sync_file(descriptor)
        return sizes

    def _write_blocks(
        self, descriptor: int, blocks: RangeSet, chunk: Chunk, data: ChunkData, needs_record: bool
    ) -> int:
        written_bytes = 0
        for start_block, stop_block in blocks.ranges:
            start, stop = start_block - chunk.start_block, stop_block - chunk.start_block
            payload = memoryview(data.payload)[start * BLOCK_BYTES : stop * BLOCK_BYTES]
            entries = data.block_digests[get_digest_slice(start, stop)]
            table_slice = get_digest_slice(start_block, stop_block)
            self.block_digests[table_slice] = entries
            write_payload(descriptor, payload, start_block * BLOCK_BYTES, is_direct=self.is_direct)
            if needs_record:
                write_at_offset(descriptor, entries, self._table_offset + table_slice.start)
            written_bytes += len(payload)
        return written_bytes

    def _get_prefix_bytes(self) -> int:
        return min(self.blocks.boundaries[1] * BLOCK_BYTES, self.file.size) if 0 in self.blocks else 0

    def _hash_prefix(self) -> None:
        """Extend the file digest over the contiguous blocks, so that little is left after the last chunk."""
        if self._is_hashing:
            return
        self._is_hashing = True
        try:
            while not self.is_closed and (remaining_bytes := self._get_prefix_bytes() - self._hashed_bytes):
                start_block = self._hashed_bytes // BLOCK_BYTES
                if parts := self._reorder_cache.take_parts(self, start_block, self.blocks.boundaries[1]):
                    with self.lock.release_temporarily():
                        for part in parts:
                            self._hash_payload(part.payload, len(part.payload))
                    continue
                size = min(remaining_bytes, digests.READ_BYTES)
                with open_descriptor(self.path) as descriptor, self.lock.release_temporarily():
                    is_direct = self.is_direct and size >= MIN_DIRECT_BYTES
                    payload = read_payload(descriptor, size, self._hashed_bytes, is_direct=is_direct)
                    self._hash_payload(payload, size)
        finally:
            self._is_hashing = False
            self.lock.notify_all()

    def _hash_payload(self, payload: Buffer, expected_size: int) -> None:
        """A truncated file yields less than `expected_size`, and then fails its digest."""
        self._hasher.update(payload)
        if self.memory_copy is not None:
            try:
                write_at_offset(self.memory_copy.descriptor, payload, self._hashed_bytes)
            except OSError:
                self.memory_copy = None
        self._hashed_bytes += expected_size

    def _find_valid_blocks(self, candidates: RangeSet) -> RangeSet:
        boundaries: list[int] = []
        with open_descriptor(self.path) as descriptor:
            drop_cached_pages(descriptor)
            for index in candidates:
                if not self._is_block_valid(descriptor, index):
                    continue
                if boundaries and boundaries[-1] == index:
                    boundaries[-1] += 1
                else:
                    boundaries += (index, index + 1)
        return RangeSet(tuple(boundaries))

    def _is_block_valid(self, descriptor: int, index: int) -> bool:
        expected = self.block_digests[get_digest_slice(index, index + 1)]
        offset = index * BLOCK_BYTES
        size = min(BLOCK_BYTES, self.file.size - offset)
        return any(expected) and has_valid_blocks(
            ChunkData(bytes(expected), os.pread(descriptor, size, offset))
        )
