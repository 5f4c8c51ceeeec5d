"""Chunks that are kept in memory for one more use, which then needs no read of the file.

A block leaves the cache when it is read. A full cache refuses new chunks, because the oldest are read next.
"""

import itertools
import threading
import time
from collections.abc import Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass

from polaris_relay.model.identifiers import BLOCK_BYTES, BLOCK_DIGEST_BYTES, FileKey
from polaris_relay.protocol.block_digests import get_digest_slice
from polaris_relay.protocol.custody_messages import Chunk, ChunkData
from polaris_relay.runtime.buffers import allocate_buffer
from polaris_relay.runtime.memory_budget import MemoryBudget, MemoryUse

BLOCK_TIMEOUT_S = 2.0
"""A block that is unread for this long is limited by its link, so reading it from the file delays nothing."""


def count_blocks(data: ChunkData) -> int:
    return len(data.block_digests) // BLOCK_DIGEST_BYTES


def slice_blocks(data: ChunkData, start_block: int, stop_block: int) -> ChunkData:
    payload = memoryview(data.payload)[start_block * BLOCK_BYTES : stop_block * BLOCK_BYTES]
    return ChunkData(data.block_digests[get_digest_slice(start_block, stop_block)], payload)


def join_parts(parts: Sequence[ChunkData]) -> ChunkData:
    payload = unfilled = allocate_buffer(sum(len(part.payload) for part in parts))
    for part in parts:
        unfilled[: len(part.payload)] = part.payload
        unfilled = unfilled[len(part.payload) :]
    return ChunkData(b"".join(part.block_digests for part in parts), payload)


@dataclass(slots=True)
class _Entry:
    start_block: int
    stop_block: int
    unread_block: int
    """The first block that has not been read or skipped."""
    data: ChunkData
    expiry_time: float

    def is_exactly(self, start_block: int, stop_block: int, now: float) -> bool:
        """Whether the entry has just these blocks, unread and unexpired."""
        is_unread = self.start_block == self.unread_block == start_block
        return is_unread and self.stop_block == stop_block and self.expiry_time > now

    def get_blocks(self, start_block: int, stop_block: int) -> ChunkData:
        return slice_blocks(self.data, start_block - self.start_block, stop_block - self.start_block)


class ChunkCache:
    """Thread-safe. A key identifies one copy of one file."""

    def __init__(self, memory: MemoryBudget, use: MemoryUse) -> None:
        self._memory, self._use = memory, use
        self._entries: dict[Hashable, list[_Entry]] = {}
        self._mutex = threading.Lock()

    @property
    def used_bytes(self) -> int:
        return self._memory.used_bytes[self._use]

    def add_chunk(self, key: Hashable, start_block: int, data: ChunkData, *, is_forced: bool = False) -> None:
        """With `is_forced` the budget does not apply. Use it for a chunk that is about to be read."""
        block_count, expiry_time = count_blocks(data), time.monotonic() + BLOCK_TIMEOUT_S
        with self._mutex:
            if self._memory.try_reserve(self._use, block_count * BLOCK_BYTES, is_forced=is_forced):
                entry = _Entry(start_block, start_block + block_count, start_block, data, expiry_time)
                self._entries.setdefault(key, []).append(entry)

    def add_files(self, contents: Mapping[FileKey, ChunkData]) -> None:
        """Add all of these whole files, or none."""
        expiry_time = time.monotonic() + BLOCK_TIMEOUT_S
        entries = {
            file: [_Entry(0, count_blocks(data), 0, data, expiry_time)] for file, data in contents.items()
        }
        with self._mutex:
            if self._memory.try_reserve(self._use, _measure_entries(itertools.chain(*entries.values()))):
                for file in entries:
                    if file in self._entries:
                        self._keep_entries(file, [])
                    self._entries[file] = entries[file]

    def take_chunks(self, chunks: Iterable[Chunk]) -> list[list[ChunkData]]:
        """Return the consecutive parts of each chunk, or no part unless all of its blocks are cached."""
        results, freed_block_count, now = [], 0, time.monotonic()
        with self._mutex:
            for chunk in chunks:
                start_block, stop_block = chunk.start_block, chunk.stop_block
                entries = self._entries.get(chunk.file, ())
                if len(entries) == 1 and entries[0].is_exactly(start_block, stop_block, now):
                    results.append([self._entries.pop(chunk.file)[0].data])
                    freed_block_count += stop_block - start_block
                    continue
                parts = self._take_parts(chunk.file, start_block, stop_block) if entries else []
                results.append(parts if sum(map(count_blocks, parts)) == stop_block - start_block else [])
            if freed_block_count:
                self._memory.release_bytes(self._use, freed_block_count * BLOCK_BYTES)
        return results

    def take_parts(self, key: Hashable, start_block: int, stop_block: int) -> list[ChunkData]:
        """Return the consecutive cached parts from `start_block` on. They may end before `stop_block`."""
        with self._mutex:
            return self._take_parts(key, start_block, stop_block)

    def rename_key(self, old_key: Hashable, new_key: Hashable) -> None:
        with self._mutex:
            self._keep_entries(new_key, [])
            if entries := self._entries.pop(old_key, None):
                self._entries[new_key] = entries

    def remove_keys(self, keys: Iterable[Hashable]) -> None:
        with self._mutex:
            for key in keys:
                self._keep_entries(key, [])

    def remove_expired_chunks(self) -> None:
        now = time.monotonic()
        with self._mutex:
            for key, entries in list(self._entries.items()):
                self._keep_entries(key, [entry for entry in entries if entry.expiry_time > now])

    def _take_parts(self, key: Hashable, start_block: int, stop_block: int) -> list[ChunkData]:
        parts, next_block, now = [], start_block, time.monotonic()
        entries = sorted(self._entries.get(key, ()), key=lambda entry: entry.unread_block)
        for entry in entries:
            end_block = min(entry.stop_block, stop_block)
            if entry.unread_block <= next_block < end_block and entry.expiry_time > now:
                parts.append(entry.get_blocks(next_block, end_block))
                next_block = end_block
            if max(entry.unread_block, start_block) < end_block <= next_block:
                entry.unread_block = end_block
        self._keep_entries(key, [entry for entry in entries if entry.unread_block < entry.stop_block])
        return parts

    def _keep_entries(self, key: Hashable, kept: list[_Entry]) -> None:
        if freed_bytes := _measure_entries(self._entries.pop(key, ())) - _measure_entries(kept):
            self._memory.release_bytes(self._use, freed_bytes)
        if kept:
            self._entries[key] = kept


def _measure_entries(entries: Iterable[_Entry]) -> int:
    return sum(entry.stop_block - entry.start_block for entry in entries) * BLOCK_BYTES
