"""Judges whether a batch is late when the subscriber holds it, without using any wall clock.

The gateway sets `late` when it starts to send a batch. The transfer, the socket buffers and the subscriber's
handling of earlier batches all add time after that.
"""

import math
import time

import msgspec

from polaris_relay.gateway_api.stream import BatchDelivery

_MAX_DRIFT = 1e-4
"""The largest relative rate error between two hosts' clocks that the estimate follows."""
_CLOCK_ID = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)
"""On Linux, only CLOCK_BOOTTIME counts the time for which a laptop is suspended."""


def read_local_clock() -> float:
    return time.clock_gettime(_CLOCK_ID)


class GatewayClock:
    """Estimates the monotonic clock of the gateway at the other end of one connection.

    Each sample is behind by its own delay, so the estimate follows the sample with the least delay.
    """

    def __init__(self) -> None:
        self._offset_s = -math.inf
        """The estimate at local time 0. It advances slightly slower than the local clock."""

    def add_sample(self, gateway_time: float) -> None:
        self._offset_s = max(self._offset_s, gateway_time - (1 - _MAX_DRIFT) * read_local_clock())

    def update_late_flag(self, delivery: BatchDelivery) -> BatchDelivery:
        """Return `delivery`, with `late` set if its deadline has passed by now."""
        gateway_time = self._offset_s + (1 - _MAX_DRIFT) * read_local_clock()
        if delivery.deadline_monotonic is None or gateway_time <= delivery.deadline_monotonic:
            return delivery
        return msgspec.structs.replace(
            delivery, envelope=msgspec.structs.replace(delivery.envelope, late=True)
        )
