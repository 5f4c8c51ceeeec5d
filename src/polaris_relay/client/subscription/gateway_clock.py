"""Judges whether a batch is late when the subscriber holds it, without using any wall clock.

The gateway sets `late` when it starts to send a batch. The transfer, the socket buffers and the subscriber's
handling of earlier batches all add time after that.
"""

import asyncio
import math
import time
from collections import deque

import msgspec

from polaris_relay.gateway_api.stream import BatchDelivery

_MAX_DRIFT = 1e-4
"""The largest relative rate error between two hosts' clocks that the estimate follows."""
_STALL_RESOLUTION_S = 0.1
_CLOCK_ID = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)
"""On Linux, only CLOCK_BOOTTIME counts the time for which a laptop is suspended."""


def read_local_clock() -> float:
    return time.clock_gettime(_CLOCK_ID)


class StallMeter:
    """Measures how long the first heartbeat of a connection may have waited for the subscriber's event loop.

    Only stalls after the request count. The whole time since the request would include the gateway's delay.
    """

    def __init__(self) -> None:
        self.request_time = math.inf
        self._intervals = deque[tuple[float, float]](maxlen=1024)
        """The due time and the actual time of each timer."""
        self._timer: asyncio.TimerHandle | None = None
        self._start_timer()

    def _start_timer(self) -> None:
        self._due_time = read_local_clock() + _STALL_RESOLUTION_S
        self._timer = asyncio.get_running_loop().call_later(_STALL_RESOLUTION_S, self._handle_timer)

    def _handle_timer(self) -> None:
        self._intervals.append((self._due_time, read_local_clock()))
        self._start_timer()

    def stop_measurement(self) -> float:
        """Return the duration of the stalls since `request_time`. Further calls return 0."""
        if self._timer is None:
            return 0.0
        self._timer.cancel()
        intervals = [*self._intervals, (self._due_time, read_local_clock())]
        self._timer = None
        self._intervals.clear()
        return sum(max(0.0, end - max(start, self.request_time)) for start, end in intervals)


class GatewayClock:
    """Estimates the monotonic clock of the gateway at the other end of one connection.

    Each sample is behind by its own delay, so the estimate follows the sample with the least delay.
    """

    def __init__(self) -> None:
        self._offset_s = -math.inf
        """The estimate at local time 0. It advances slightly slower than the local clock."""
        self._stall_offset_s = self._idle_offset_s = -math.inf
        """The estimates from the first sample with its stalls, and from the last on an idle connection."""

    def add_sample(self, gateway_time: float, stall_s: float = 0.0, wait_s: float = 0.0) -> None:
        """The sample may have waited for `stall_s` in the socket. The reader has waited `wait_s` for it.

        A stall may overlap the gateway's delay. It counts until two samples agree that waited behind no data.
        """
        offset_s = gateway_time - (1 - _MAX_DRIFT) * read_local_clock()
        self._offset_s = max(self._offset_s, offset_s)
        if stall_s:
            self._stall_offset_s = offset_s + stall_s
        elif wait_s >= _STALL_RESOLUTION_S:
            if abs(offset_s - self._idle_offset_s) < _STALL_RESOLUTION_S / 2:
                self._stall_offset_s = -math.inf
            self._idle_offset_s = offset_s

    def update_late_flag(self, delivery: BatchDelivery) -> BatchDelivery:
        """Return `delivery`, with `late` set if its deadline has passed by now."""
        gateway_time = max(self._offset_s, self._stall_offset_s) + (1 - _MAX_DRIFT) * read_local_clock()
        if delivery.deadline_monotonic is None or gateway_time <= delivery.deadline_monotonic:
            return delivery
        return msgspec.structs.replace(
            delivery, envelope=msgspec.structs.replace(delivery.envelope, late=True)
        )
