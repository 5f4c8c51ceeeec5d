"""What the kernel's scheduler reports about this process."""

import contextlib
import functools
import os


@functools.cache
def _open_statistics() -> int | None:
    with contextlib.suppress(OSError):
        return os.open("/proc/self/schedstat", os.O_RDONLY)
    return None


def read_cpu_wait_s() -> float:
    """Return the total time for which the main thread has waited for a processor, or 0 if it is unknown."""
    descriptor = _open_statistics()
    return 0.0 if descriptor is None else int(os.pread(descriptor, 128, 0).split()[1]) / 1e9


def read_thread_wait_s() -> float:
    """Like `read_cpu_wait_s`, for the calling thread."""
    try:
        with open("/proc/thread-self/schedstat", "rb", buffering=0) as stream:
            return int(stream.read(128).split()[1]) / 1e9
    except OSError:
        return 0.0
