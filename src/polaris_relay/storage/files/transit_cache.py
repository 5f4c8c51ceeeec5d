"""Volatile copies of urgent files that the disk refused, so that forwarding and processing continue.

Each file is an anonymous memory file, which the kernel frees when the relay exits in any way. Worker
processes open it through /proc. Without memfd_create (outside Linux) the cache holds nothing.
"""

import os
import sys
import threading
import time
from pathlib import Path

from polaris_relay.model.identifiers import FileKey
from polaris_relay.runtime.memory_budget import MemoryBudget, MemoryUse
from polaris_relay.runtime.shared_memory import create_memory_file
from polaris_relay.storage.files.chunk_cache import ChunkCache
from polaris_relay.storage.files.locks import FileLocks
from polaris_relay.storage.files.partial_file import PartialFile

MAX_TRANSIT_FILES = 768
"""Each file holds one descriptor."""
MIN_RESIDENCE_S = 3.0
"""A file in use this recently is not evicted. The sender is refused instead, which is backpressure."""
_IDLE_TIMEOUT_S = 600.0


class TransitCache:
    """A method that takes a file requires that file's lock."""

    def __init__(self, locks: FileLocks, reorder_cache: ChunkCache, memory: MemoryBudget) -> None:
        self._memory = memory
        self._locks = locks
        self._reorder_cache = reorder_cache
        self._entries: dict[FileKey, tuple[PartialFile, int]] = {}
        self._allocation_mutex = threading.Lock()

    def get_partial(self, file: FileKey) -> PartialFile | None:
        entry = self._entries.get(file)
        return entry[0] if entry else None

    def create_partial(self, file: FileKey) -> PartialFile | None:
        """Add an empty file, evicting the least recently used. Returns None if there is no space."""
        if sys.platform != "linux" or file.size > self._memory.limit_bytes:
            return None
        with self._allocation_mutex:
            while not self._reserve_space(file.size):
                if not self._evict_oldest(MIN_RESIDENCE_S):
                    return None
            try:
                descriptor = create_memory_file()
            except OSError:
                self._memory.release_bytes(MemoryUse.TRANSIT, file.size)
                raise
            path = Path(f"/proc/{os.getpid()}/fd/{descriptor}")
            partial = PartialFile(
                file, path, self._locks.get_lock(file), self._reorder_cache, is_durable=False
            )
            self._entries[file] = (partial, descriptor)
        return partial

    def delete_partial(self, file: FileKey) -> None:
        if entry := self._entries.pop(file, None):
            partial, descriptor = entry
            partial.is_closed = True
            os.close(descriptor)
            self._memory.release_bytes(MemoryUse.TRANSIT, file.size)

    def evict_idle_files(self, idle_s: float = _IDLE_TIMEOUT_S) -> None:
        while self._evict_oldest(idle_s):
            pass

    def _reserve_space(self, size: int) -> bool:
        return len(self._entries) < MAX_TRANSIT_FILES and self._memory.try_reserve(MemoryUse.TRANSIT, size)

    def _evict_oldest(self, idle_s: float) -> bool:
        partials = [partial for partial, _ in self._entries.copy().values()]
        for partial in sorted(partials, key=lambda partial: partial.last_use_time):
            if time.monotonic() - partial.last_use_time < idle_s:
                break
            # The caller may hold another file's lock, so waiting for this one could deadlock.
            if partial.lock.acquire(blocking=False):
                try:
                    self.delete_partial(partial.file)
                finally:
                    partial.lock.release()
                return True
        return False
