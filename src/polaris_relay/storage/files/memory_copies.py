"""Copies of arriving science files in memory, which pipeline workers use in place of the stored files.

The memory files are reused, because the first touch of a page costs more than the copy.

Invariants:
- A copy receives exactly the bytes that the file digest covers, and is offered only after that digest
  matched. A worker therefore need not hash it again.
- A memory file is reused only after the last reference to its MemoryCopy is dropped.
"""

import contextlib
import os
import sys
import threading
import weakref
from collections import deque
from pathlib import Path

from cachetools import TTLCache

from polaris_relay.model.identifiers import FileKey
from polaris_relay.protocol.block_digests import Buffer
from polaris_relay.runtime.memory_budget import MemoryBudget, MemoryUse
from polaris_relay.runtime.shared_memory import create_memory_file

MIN_COPY_BYTES = 4 * 1024**2
"""A worker reads a smaller file from the page cache, and hashes it within a millisecond."""
_MAX_FILE_COUNT = 256
"""Each copy takes a descriptor."""
_OFFER_TIMEOUT_S = 20.0
"""Below the camera's cadence, so that the copies of cancelled tasks are free for the next image."""


class MemoryCopy:
    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self.path = Path(f"/proc/{os.getpid()}/fd/{descriptor}")


class MemoryCopies:
    """Thread-safe. Outside Linux there are no copies."""

    def __init__(self, memory: MemoryBudget) -> None:
        self._memory = memory
        self._sizes: dict[int, int] = {}
        """The size of every memory file, by descriptor."""
        self._idle_descriptors: deque[int] = deque()
        """A finalizer can interrupt any code, so it appends to this queue without `_mutex`."""
        self._offers: TTLCache[FileKey, MemoryCopy] = TTLCache(sys.maxsize, _OFFER_TIMEOUT_S)
        self._mutex = threading.Lock()

    def allocate_copy(self, size: int) -> MemoryCopy | None:
        """Return a file of `size` bytes with arbitrary content, or None if no memory is left for it."""
        return self._allocate_file(size) if size >= MIN_COPY_BYTES else None

    def offer_content(self, file: FileKey, content: Buffer) -> None:
        """Offer a copy of the verified `content`, if there is memory for it."""
        if copy := self._allocate_file(file.size):
            with contextlib.suppress(OSError):
                if os.pwrite(copy.descriptor, content, 0) == file.size:
                    self.offer_copy(file, copy)

    def _allocate_file(self, size: int) -> MemoryCopy | None:
        if sys.platform != "linux":
            return None
        with self._mutex, contextlib.suppress(OSError):
            self._offers.expire()
            if not self._idle_descriptors and len(self._sizes) >= _MAX_FILE_COUNT:
                return None
            descriptor = self._idle_descriptors.pop() if self._idle_descriptors else create_memory_file()
            added_bytes = size - self._sizes.setdefault(descriptor, 0)
            while not self._memory.try_reserve(MemoryUse.PIPELINE_COPY, added_bytes):
                if not self._idle_descriptors:
                    self._close_file(descriptor)
                    return None
                self._close_file(self._idle_descriptors.popleft())
            self._sizes[descriptor] = size
            copy = MemoryCopy(descriptor)
            weakref.finalize(copy, self._idle_descriptors.append, descriptor).atexit = False
            os.ftruncate(descriptor, size)
            return copy
        return None

    def offer_copy(self, file: FileKey, copy: MemoryCopy) -> None:
        with self._mutex:
            self._offers[file] = copy

    def take_copy(self, file: FileKey) -> MemoryCopy | None:
        with self._mutex:
            return self._offers.pop(file, None)

    def close(self) -> None:
        with self._mutex:
            self._offers.clear()
            while self._idle_descriptors:
                self._close_file(self._idle_descriptors.pop())

    def _close_file(self, descriptor: int) -> None:
        self._memory.release_bytes(MemoryUse.PIPELINE_COPY, self._sizes.pop(descriptor))
        os.close(descriptor)
