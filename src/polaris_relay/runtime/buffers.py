"""A process-wide pool of page-aligned buffers for payloads.

The first touch of a page costs more than encrypting it, and direct I/O needs aligned memory.

Ownership follows references, so there is no release call and no use after release:
- A buffer returns to the pool when the last view of it, slices included, is dropped, in whichever thread.
- Only the caller of `allocate_buffer` writes to the buffer, and only before it passes a view on.
"""

import contextlib
import ctypes
import mmap
import weakref
from collections import deque

PAGE_BYTES = mmap.PAGESIZE
_MAX_IDLE_CLASS_BYTES = 320 * 1024**2
"""Idle buffers of one size class. Further ones return to the kernel."""
_MAX_UNSUITABLE_BYTES = 128 * 1024**2
"""Idle buffers of other size classes that remain when a class needs new memory."""

_idle_mappings: dict[int, deque[mmap.mmap]] = {}
"""By capacity. A finalizer can interrupt any code, so the pool uses atomic operations instead of a lock."""


def allocate_buffer(size: int) -> memoryview:
    """Return `size` writable bytes that start on a page boundary. They hold data of the previous user."""
    # The extra page keeps a full chunk and its authentication tag in the chunk's size class.
    capacity = (1 << (max(size - PAGE_BYTES, PAGE_BYTES) - 1).bit_length()) + PAGE_BYTES
    if (idle_mappings := _idle_mappings.get(capacity)) is None:
        idle_mappings = _idle_mappings.setdefault(capacity, deque(maxlen=_MAX_IDLE_CLASS_BYTES // capacity))
    try:
        mapping = idle_mappings.pop()
    except IndexError:
        release_idle_buffers()
        mapping = mmap.mmap(-1, capacity, mmap.MAP_PRIVATE)
    lease = (ctypes.c_ubyte * capacity).from_buffer(mapping)
    weakref.finalize(lease, idle_mappings.append, mapping).atexit = False
    return memoryview(lease).cast("B")[:size]


def is_page_aligned(buffer: bytes | bytearray | memoryview) -> bool:
    """Return whether `buffer` is writable, not empty, and starts on a page boundary."""
    view = memoryview(buffer)
    if view.readonly or not view:
        return False
    return ctypes.addressof(ctypes.c_ubyte.from_buffer(view)) % PAGE_BYTES == 0


def release_idle_buffers() -> None:
    """Shrink the pool before memory of another kind or size is allocated, or each would keep its own peak."""
    with contextlib.suppress(IndexError):  # Another thread took the last mapping of the class.
        while True:
            idle_bytes = {capacity: capacity * len(idle) for capacity, idle in _idle_mappings.copy().items()}
            if sum(idle_bytes.values()) <= _MAX_UNSUITABLE_BYTES:
                return
            _idle_mappings[max(idle_bytes, key=idle_bytes.__getitem__)].popleft()
