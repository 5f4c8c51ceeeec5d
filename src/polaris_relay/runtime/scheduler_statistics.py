"""What the kernel's scheduler reports about this process."""

import contextlib
import functools
import math
import os
import time

_SAMPLE_INTERVAL_S = 0.5
_MIN_WAIT_RATIO, _MAX_WAIT_RATIO = 0.5, 1.5
"""Of the time that the thread waits for a processor to the time that it runs."""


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


class SaturationMonitor:
    """Measures how short of processors the host is. Only one thread may call it."""

    def __init__(self) -> None:
        self._saturation = 0.0
        self._sample_time, self._wait_s, self._run_s = -math.inf, 0.0, 0.0

    def measure_saturation(self, now: float) -> float:
        """Return a moving average, from 0 on a host with idle processors to 1."""
        if now >= self._sample_time + _SAMPLE_INTERVAL_S:
            wait_s, run_s = read_thread_wait_s(), time.thread_time()
            if run_s > self._run_s:
                wait_ratio = (wait_s - self._wait_s) / (run_s - self._run_s)
                saturation = (wait_ratio - _MIN_WAIT_RATIO) / (_MAX_WAIT_RATIO - _MIN_WAIT_RATIO)
                self._saturation += (min(max(saturation, 0.0), 1.0) - self._saturation) / 2
            self._sample_time, self._wait_s, self._run_s = now, wait_s, run_s
        return self._saturation
