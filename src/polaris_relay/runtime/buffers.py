"""A process-wide pool of page-aligned buffers for payloads.

The first touch of a page costs more than encrypting it, and direct I/O needs aligned memory.

Ownership follows references, so there is no release call and no use after release:
- A buffer returns to the pool when the last view of it, slices included, is dropped, in whichever thread.
- Only the caller of `allocate_buffer` writes to the buffer, and only before it passes a view on.
"""

import ctypes
import mmap
import threading
import weakref
from collections import deque

PAGE_BYTES = mmap.PAGESIZE
_DEFAULT_LIMIT_BYTES = 256 * 1024**2


class BufferPool:
    """Thread-safe. It keeps idle buffers only while all of its buffers together fit in `limit_bytes`."""

    def __init__(self) -> None:
        self._limit_bytes = _DEFAULT_LIMIT_BYTES
        self.mapped_bytes = 0
        self._idle_mappings: dict[int, deque[mmap.mmap]] = {}
        """By capacity. A finalizer can interrupt any code, so it appends without `_mutex`."""
        self._mutex = threading.Lock()

    @property
    def used_bytes(self) -> int:
        with self._mutex:
            return self.mapped_bytes - sum(size * len(idle) for size, idle in self._idle_mappings.items())

    def allocate_buffer(self, size: int) -> memoryview:
        """Return `size` writable bytes that start on a page boundary. They hold data of the previous user."""
        # The extra page keeps a full chunk and its authentication tag in the chunk's size class.
        capacity = (1 << (max(size - PAGE_BYTES, PAGE_BYTES) - 1).bit_length()) + PAGE_BYTES
        with self._mutex:
            idle_mappings = self._idle_mappings.setdefault(capacity, deque())
            mapping = idle_mappings.pop() if idle_mappings else None
        if mapping is None:
            mapping = mmap.mmap(-1, capacity, mmap.MAP_PRIVATE)
            self._release_idle_buffers(added_bytes=capacity)
        lease = (ctypes.c_ubyte * capacity).from_buffer(mapping)
        weakref.finalize(lease, idle_mappings.append, mapping).atexit = False
        return memoryview(lease).cast("B")[:size]

    def set_limit(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        self._release_idle_buffers(added_bytes=0)

    def _release_idle_buffers(self, added_bytes: int) -> None:
        released = []  # They are unmapped on return, outside `_mutex`.
        with self._mutex:
            self.mapped_bytes += added_bytes
            while self.mapped_bytes > self._limit_bytes and any(self._idle_mappings.values()):
                capacity = max(self._idle_mappings, key=lambda size: size * len(self._idle_mappings[size]))
                released.append(self._idle_mappings[capacity].popleft())
                self.mapped_bytes -= capacity


BUFFER_POOL = BufferPool()
allocate_buffer = BUFFER_POOL.allocate_buffer


def is_page_aligned(buffer: bytes | bytearray | memoryview) -> bool:
    """Return whether `buffer` is writable, not empty, and starts on a page boundary."""
    view = memoryview(buffer)
    if view.readonly or not view:
        return False
    return ctypes.addressof(ctypes.c_ubyte.from_buffer(view)) % PAGE_BYTES == 0
