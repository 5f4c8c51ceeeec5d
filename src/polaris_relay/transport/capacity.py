"""Rate estimation of one channel, and the transfer limits that follow from it. Sans-I/O.

Invariant: an estimate falls only while the sender is saturating the channel, so it survives idle periods.
journal/decisions/transport-streams.md has the measurements behind the constants.
"""

import math
import statistics
from collections import deque
from typing import NamedTuple

from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.runtime.framing import MAX_PAYLOAD_BYTES

LONG_RTT_S = 0.015
"""Above this round trip, slow start and loss recovery take long enough to be worth avoiding."""
SLOW_LINK_BYTES_PER_S = 5_000_000
"""A faster link carries a batch in less than a round trip, even beside chunks."""
MAX_STREAM_COUNT = 128
LINK_STREAM_COUNT = 32
"""Streams that chunks use on a whole long link, unless it is slow or its send buffers limit it."""
FAST_CHANNEL_STREAM_COUNT = 32
"""Streams that a channel opens before it knows the rate of a long link. They carry 2.9 Gb/s or more."""
MIN_LINK_STREAM_COUNT = 4
SHORT_CHANNEL_STREAM_COUNT = 8
"""On a fast short link the hosts' per-flow processing is the limit, which channels do not share."""
_MIN_SHORT_STREAM_BYTES_PER_S = 5e6
_MIN_STREAM_WINDOW_BYTES = 64 * 1024
MAX_STREAM_WINDOW_BYTES = 1024**2
"""Loss recovery lets a stream use about 1.7 MB of the stock 4 MiB send buffer in each round trip."""
_INITIAL_LINK_WINDOW_BYTES = 512 * 1024
_MAX_WINDOW_BYTES = 256 * 1024**2
"""Bounds what waits in the socket buffers of a receiver that is short of processor time.

A channel may exceed it by delivering that much in _WINDOW_RTT_COUNT round trips.
"""
_CHUNK_DURATION_S = 0.1
_MAX_CHUNK_DURATION_S = 0.4
_STREAM_WAIT_S = 0.02
"""A chunk costs about 1 ms of processor time at each end. Among many streams it may take longer than
_CHUNK_DURATION_S, as long as one of them becomes writable at this interval."""
_FAST_CHANNEL_BYTES_PER_S = 100e6
_UNSENT_DURATION_S = 0.04
_WINDOW_RTT_COUNT = 4
"""Head-of-line blocking delays an acknowledgement by two round trips. The rest lets the rate grow."""
_SCHEDULING_DELAY_S = 0.15
_MIN_STARTING_GAIN = 3
_MAX_STARTING_GAIN = 16
"""The measured rate lags by three round trips, in which slow start multiplies the real one by eight."""
_WINDOW_TO_CHUNK_RATE = 5
_WINDOW_BYTES_PER_GAIN = 128 * 1024
"""Headroom for slow start grows with the link's rate, because excess bytes delay alerts on a slow link."""
_SATURATED_INTERVAL_COUNT = 3
"""A stall shorter than the link timeout cannot depress three consecutive intervals to near zero."""


class TransferLimits(NamedTuple):
    stream_count: int
    chunk_bytes: int
    bulk_chunk_bytes: int
    """Anticipates slow start on an unmeasured link, because small chunks cost processor time."""
    window_bytes: int
    """Soft limit on unacknowledged bytes."""
    unsent_bytes: int
    """Limit on the bytes that wait in the kernel for one stream."""


def compute_limits(
    rate_bytes_per_s: float,
    rtt_s: float,
    partner_count: int,
    *,
    is_measured: bool,
    has_overflowed: bool = False,
    excess_delay_s: float = 0.0,
    is_flapping: bool = False,
) -> TransferLimits:
    """Return the limits of one of the `partner_count` channels that share a link.

    Unless `is_measured`, the rate is only a lower bound, and the limits leave room for TCP slow start.
    That room shrinks once the link's queue `has_overflowed`. A cut discards the incomplete chunks, so they
    stay short on a link that `is_flapping`.
    """
    rate = rate_bytes_per_s
    if not (is_measured or has_overflowed):
        rate = max(rate, _INITIAL_LINK_WINDOW_BYTES / max(rtt_s, LONG_RTT_S) / partner_count)
    window_rate, stream_count = rate, _count_useful_streams(rate, rtt_s, partner_count)
    if not is_measured and rtt_s > LONG_RTT_S:
        window_rate = max(rate, _MIN_STARTING_GAIN * rate_bytes_per_s)
    if not (is_measured or has_overflowed) and rtt_s > LONG_RTT_S:
        stream_count = max(stream_count, math.ceil(LINK_STREAM_COUNT / partner_count))
    # The streams that slow start adds do not shrink fresh chunks, so a stand-in file is still sent whole.
    chunk_bytes = _compute_chunk_bytes(rate, stream_count, is_flapping)
    if not has_overflowed and rtt_s > LONG_RTT_S:
        gain = min(rate_bytes_per_s * partner_count * rtt_s / _WINDOW_BYTES_PER_GAIN, _MAX_STARTING_GAIN)
        filled_count = int(gain * rate_bytes_per_s * rtt_s / _MIN_STREAM_WINDOW_BYTES)
        stream_count = max(stream_count, min(filled_count, FAST_CHANNEL_STREAM_COUNT))
        window_rate = window_rate if is_measured else max(window_rate, gain * rate_bytes_per_s)
    stream_rate = rate / stream_count
    window_s = _WINDOW_RTT_COUNT * rtt_s + _SCHEDULING_DELAY_S + 2 * excess_delay_s
    max_window_bytes = max(_MAX_WINDOW_BYTES, int(_WINDOW_RTT_COUNT * rate_bytes_per_s * rtt_s))
    bulk_rate = rate if is_flapping else max(rate, window_rate / _WINDOW_TO_CHUNK_RATE)
    return TransferLimits(
        # A low rate may be that of one slow stream, so it must not confine a short channel to that stream.
        stream_count if rtt_s > LONG_RTT_S else max(stream_count, SHORT_CHANNEL_STREAM_COUNT),
        chunk_bytes,
        bulk_chunk_bytes=_compute_chunk_bytes(bulk_rate, stream_count, is_flapping),
        window_bytes=min(max(int(window_rate * window_s), 2 * BLOCK_BYTES), max_window_bytes),
        unsent_bytes=int(min(max(stream_rate * _UNSENT_DURATION_S, 16 * 1024), MAX_PAYLOAD_BYTES)),
    )


def _compute_chunk_bytes(rate: float, stream_count: int, is_flapping: bool) -> int:
    duration_s = _CHUNK_DURATION_S
    if rate >= _FAST_CHANNEL_BYTES_PER_S and not is_flapping:
        duration_s = min(max(duration_s, stream_count * _STREAM_WAIT_S), _MAX_CHUNK_DURATION_S)
    return max(int(min(rate / stream_count * duration_s, MAX_PAYLOAD_BYTES) / BLOCK_BYTES), 1) * BLOCK_BYTES


def _count_useful_streams(rate_bytes_per_s: float, rtt_s: float, partner_count: int) -> int:
    window_bytes = rate_bytes_per_s * rtt_s
    if rtt_s <= LONG_RTT_S:  # A loss is repaired quickly, and further streams only overflow the queue.
        count = min(rate_bytes_per_s / _MIN_SHORT_STREAM_BYTES_PER_S, SHORT_CHANNEL_STREAM_COUNT)
    else:
        count = min(window_bytes / _MIN_STREAM_WINDOW_BYTES, LINK_STREAM_COUNT / partner_count)
    return math.ceil(
        max(
            count,
            MIN_LINK_STREAM_COUNT / partner_count,
            min(window_bytes / MAX_STREAM_WINDOW_BYTES, MAX_STREAM_COUNT),
        )
    )


class _Point(NamedTuple):
    peer_time: float
    received_bytes: int

    def compute_rate(self, earlier: "_Point") -> float:
        return (self.received_bytes - earlier.received_bytes) / (self.peer_time - earlier.peer_time)


class CapacityEstimator:
    """Rates come from the receiver's byte counter and clock, so delayed feedback does not distort them."""

    def __init__(self) -> None:
        self.peak_rate = 0.0
        """Highest rate over two round trips since `capacity` was measured, in bytes per second."""
        self.recent_rate = 0.0
        """Rate over the last two round trips, in bytes per second."""
        self.capacity: float | None = None
        """Median rate of the last saturated intervals, in bytes per second."""
        self.delivered_bytes = 0
        """Total over all sessions."""
        self._points: deque[_Point] = deque(maxlen=4096)
        self._interval_start: _Point | None = None
        self._interval_rates: deque[float] = deque(maxlen=_SATURATED_INTERVAL_COUNT)

    def start_session(self) -> None:
        self._points.clear()
        self.mark_idle()

    def mark_idle(self) -> None:
        """Record that the channel could have carried more than the sender had."""
        self._interval_start = None
        self._interval_rates.clear()

    def add_sample(self, peer_time: float, received_bytes: int, rtt_s: float) -> None:
        point = _Point(peer_time, received_bytes)
        self.delivered_bytes += received_bytes - self._points[-1].received_bytes if self._points else 0
        self._points.append(point)
        horizon = peer_time - max(2 * rtt_s, 0.02)
        while len(self._points) > 1 and self._points[1].peer_time <= horizon:
            self._points.popleft()
        if self._points[0].peer_time <= horizon:
            self.recent_rate = point.compute_rate(self._points[0])
            self.peak_rate = max(self.peak_rate, self.recent_rate)
        if self.capacity is not None:
            # A retransmission releases a burst to the receiver, so a peak can be twice the capacity.
            self.capacity = max(self.capacity, self.peak_rate / 2)
        if self._interval_start is None:
            self._interval_start = point
        elif peer_time - self._interval_start.peer_time >= max(6 * rtt_s, 1.0):
            self._finish_interval(point.compute_rate(self._interval_start))
            self._interval_start = point

    def _finish_interval(self, rate: float) -> None:
        is_accelerating = rate > 1.5 * max(self._interval_rates, default=0.0)
        self._interval_rates.append(rate)
        if len(self._interval_rates) == _SATURATED_INTERVAL_COUNT and not is_accelerating:
            self.peak_rate = max(*self._interval_rates, 1.0)
            self.capacity = max(statistics.median(self._interval_rates), self.peak_rate / 2)
