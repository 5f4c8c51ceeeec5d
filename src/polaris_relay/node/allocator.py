"""Settings of glibc's allocator. With another C library these functions do nothing.

Freed buffers stay in the process for the next chunks, and go back to the kernel at intervals, so that the
peak of a catch-up does not stay resident. See journal/memory-growth.md.
"""

import ctypes
import platform
import threading
import time

TRIM_INTERVAL_S = 30.0
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8
_MAX_HEAP_BUFFER_BYTES = 8 * 1024**2
_MAX_RETAINED_BYTES = 128 * 1024**2

_glibc = ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None


def retain_freed_buffers() -> None:
    """By default glibc returns each large buffer to the kernel, and the next one faults in its pages."""
    if _glibc is not None:
        _glibc.mallopt(_M_MMAP_THRESHOLD, _MAX_HEAP_BUFFER_BYTES)
        _glibc.mallopt(_M_TRIM_THRESHOLD, _MAX_RETAINED_BYTES)


def start_heap_trimming(interval_s: float = TRIM_INTERVAL_S) -> None:
    """Return free pages to the kernel every `interval_s`. Call this before other threads start."""

    def trim_heap(glibc: ctypes.CDLL) -> None:
        while True:
            time.sleep(interval_s)
            glibc.malloc_trim(0)

    if _glibc is not None:
        # malloc_trim leaves the free top of every arena but the main one resident.
        _glibc.mallopt(_M_ARENA_MAX, 1)
        threading.Thread(target=trim_heap, args=(_glibc,), name="heap-trimming", daemon=True).start()
