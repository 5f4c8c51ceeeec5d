"""Settings of the garbage collector, and of the allocator if it is glibc's.

Freed buffers stay in the process for the next chunks, and go back to the kernel at intervals, so that the
peak of a catch-up does not stay resident. See journal/memory-growth.md.
"""

import ctypes
import gc
import os
import platform
import sys
import threading
import time
from collections.abc import Callable
from functools import partial

_TRIM_INTERVAL_S = 2.0
"""Each burst of chunks and each crowded batch leaves tens of MiB of free pages in the heap."""
_COLLECTION_INTERVAL_S = 30.0
_YOUNG_GENERATION_OBJECTS = 50_000
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8
_MAX_HEAP_BUFFER_BYTES = 8 * 1024**2
_MAX_RETAINED_BYTES = 128 * 1024**2

_glibc = ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None


def reexecute_with_malloc() -> None:
    """Run this command again with PYTHONMALLOC=malloc, under the same PID, unless that variable is set.

    Trimming then reaches Python's objects. pymalloc keeps a 1 MiB arena while one object in it is live.
    See journal/ledger-memory.md for the cost.
    """
    if _glibc is not None and not os.environ.get("PYTHONMALLOC"):
        arguments = [sys.executable, *sys.orig_argv[1:]]
        os.execve(sys.executable, arguments, os.environ | {"PYTHONMALLOC": "malloc"})


def retain_freed_buffers() -> None:
    """By default glibc returns each large buffer to the kernel, and the next one faults in its pages."""
    if _glibc is not None:
        _glibc.mallopt(_M_MMAP_THRESHOLD, _MAX_HEAP_BUFFER_BYTES)
        _glibc.mallopt(_M_TRIM_THRESHOLD, _MAX_RETAINED_BYTES)


def start_heap_trimming() -> None:
    """Return free pages to the kernel every _TRIM_INTERVAL_S. Call this before other threads start."""
    if _glibc is not None:
        _call_periodically(partial(_glibc.malloc_trim, 0), _TRIM_INTERVAL_S)


def start_periodic_collection(interval_s: float = _COLLECTION_INTERVAL_S) -> None:
    """Collect reference cycles every `interval_s`, and rarely in between. Call this after the imports.

    With the default thresholds, collections took over half of the time of a relay with a backlog.
    """
    gc.freeze()
    gc.set_threshold(_YOUNG_GENERATION_OBJECTS)
    _call_periodically(gc.collect, interval_s)


def _call_periodically(function: Callable[[], object], interval_s: float) -> None:
    def repeat_call() -> None:
        while True:
            time.sleep(interval_s)
            function()

    if _glibc is not None:
        # Any thread that starts before this call adds an arena, whose free top malloc_trim leaves resident.
        _glibc.mallopt(_M_ARENA_MAX, 1)
    threading.Thread(target=repeat_call, name="memory-release", daemon=True).start()
