"""Keeps freed chunk buffers in the process.

By default glibc returns each large buffer to the kernel, and the next one faults in its pages again.
"""

import ctypes
import platform

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_MAX_HEAP_BUFFER_BYTES = 8 * 1024**2
_MAX_RETAINED_BYTES = 128 * 1024**2


def retain_freed_buffers() -> None:
    if platform.libc_ver()[0] == "glibc":
        set_option = ctypes.CDLL(None).mallopt
        set_option(_M_MMAP_THRESHOLD, _MAX_HEAP_BUFFER_BYTES)
        set_option(_M_TRIM_THRESHOLD, _MAX_RETAINED_BYTES)
