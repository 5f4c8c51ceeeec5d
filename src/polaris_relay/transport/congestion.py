"""Corrects two failure modes of BBR in a pool of streams. See journal/decisions/transport-congestion.md.

A stream that left start-up early, because a host stalled or the link was slower then, gains only 25% in
eight round trips, so it is returned to start-up. A stream that its send buffer limits never leaves start-up
and overflows the link's queue, so chunks get a pacing limit.
"""

import enum
import math
import socket
import struct
from collections import deque
from typing import NamedTuple

from polaris_relay.transport.capacity import LONG_RTT_S
from polaris_relay.transport.sockets import is_bbr_available, set_tcp_option

_TCP_INFO = struct.Struct("=xB14xI8xI36xI28xI16xQ20xI4xI")
"""ca_state, snd_mss, sacked, rtt, total_retrans, bytes_acked, min_rtt and data_segs_out of tcp_info."""
_TCP_CA_LOSS = 4
"""The ca_state from a retransmission timeout until everything sent before it is acknowledged."""
_TCP_CC_INFO = 26
_BBR_INFO = struct.Struct("=12xI4x")
"""bbr_pacing_gain of struct tcp_bbr_info in linux/inet_diag.h, in units of 1/256."""
_MIN_STARTUP_GAIN = 2 * 256
_SO_MAX_PACING_RATE = 47
_UNLIMITED_PACING_RATE = 2**32 - 1
_MAX_SEGMENT_INTERVAL_S = 0.4
"""Linux fixes a stream's next send time when it sends a segment, and a higher limit does not advance it."""
_MIN_LINK_PACING_BYTES_PER_S = 500_000
"""Below this rate, delayed acknowledgements look like a queue, which would keep a low limit low."""

_FRESH_PACING_GAIN = 1.3
_OVERFLOW_PACING_GAIN = 1.05
_LOSSY_PACING_GAIN = 1.2
"""Without a queue the loss may be random, and the limit must leave room for its retransmissions."""
_MAX_PACING_GAIN = 1.4
"""A limit that the streams do not approach is not raised, so it still holds at the end of slow start."""
_UNDERUSED_SAMPLE_COUNT = 6
"""An overflow is disregarded if the link is still underused after its streams have been restarted."""
_RATE_SAMPLE_COUNT = 10
"""Spans the slow start that follows a retransmission timeout, whose retransmissions look like loss."""
_OVERFLOW_SAMPLE_COUNT = 3
_RECOVERY_SAMPLE_COUNT = 12
"""After a cut, TCP's rate and round trip describe its recovery, not the link, for this many samples."""
_GAIN_GROWTH = 0.15
"""For each consecutive underused sample, so a channel takes over a sibling's share in three round trips."""
_STALE_LIMIT_SAMPLE_COUNT = 12
"""Samples with waiting transfers and no overflow after which the limit is stale. Slow start takes fewer."""
_STALE_LIMIT_GROWTH = 1.25
_MAX_RANDOM_LOSS_RATIO = 0.07
_IGNORED_LOSS_COUNT = 2
"""In a sample of a few segments, one random loss would look like overflow, and keep a low limit low."""
_EMPTY_QUEUE_DELAY_S = 0.005


class TcpStatistics(NamedTuple):
    """Segment counts are since the previous sample."""

    sent_segments: int
    retransmitted_segments: int
    queue_delay_s: float
    delivered_bytes: int = 0
    """Includes selectively acknowledged bytes, so head-of-line blocking does not distort it."""


class LinkLoad(enum.Enum):
    UNDERUSED = enum.auto()
    FULL = enum.auto()
    LOSSY = enum.auto()
    OVERFLOWING = enum.auto()


def classify_load(samples: list[TcpStatistics], previous_sent_count: int) -> LinkLoad:
    """Judge a link by the queueing delay and the loss on the streams of one channel."""
    sent_count = sum(sample.sent_segments for sample in samples)
    if not sent_count:
        return LinkLoad.FULL
    # At the end of a burst, few segments are sent besides the retransmissions of the previous round trip.
    retransmitted_count = sum(sample.retransmitted_segments for sample in samples)
    loss_ratio = (retransmitted_count - _IGNORED_LOSS_COUNT) / max(sent_count, previous_sent_count)
    delay_s = sum(sample.queue_delay_s * sample.sent_segments for sample in samples) / sent_count
    if loss_ratio >= _MAX_RANDOM_LOSS_RATIO:
        return LinkLoad.LOSSY if delay_s < _EMPTY_QUEUE_DELAY_S else LinkLoad.OVERFLOWING
    return LinkLoad.UNDERUSED if delay_s < _EMPTY_QUEUE_DELAY_S else LinkLoad.FULL


class LoadTracker:
    """The load of a link over samples of one channel, a round trip apart. Sans-I/O."""

    def __init__(self, partner_count: int = 1) -> None:
        self._min_pacing_limit = _MIN_LINK_PACING_BYTES_PER_S / partner_count
        self.max_delivery_rate = 0.0
        """In bytes per second. Zero where TCP does not see the link."""
        self.sample_time = -math.inf
        self._pacing_limit = math.inf
        self._recent_rates: deque[float] = deque(maxlen=_RATE_SAMPLE_COUNT)
        self.has_overflowed = False
        """Whether the link's queue has overflowed in this session, and since its last lasting underuse."""
        self._sent_count = self._underused_count = self._blocked_count = self._recovery_count = 0
        self._is_backlogged = self._has_blocked = False
        """Whether transfers have waited throughout the current sample, and at any time in it."""

    def get_pacing_limit(self, *, is_fresh: bool) -> float:
        """Return the limit for the chunks of the whole channel, in bytes per second."""
        return max(self._pacing_limit, _FRESH_PACING_GAIN * self.max_delivery_rate if is_fresh else 0.0)

    def clear_session(self) -> None:
        self.has_overflowed, self._blocked_count = False, 0
        self.mark_idle()

    def mark_idle(self) -> None:
        self.sample_time, self._underused_count = -math.inf, 0

    def mark_application_limited(self) -> None:
        """Record that the sender had nothing to send, so that an empty queue says nothing of the streams."""
        self._is_backlogged = False

    def mark_blocked(self) -> None:
        """Record that transfers were waiting for a stream or for the window."""
        self._has_blocked = True

    def add_sample(self, samples: list[TcpStatistics], now: float) -> int:
        """Return the number of consecutive underused samples. The first sample is only a baseline."""
        previous_time, self.sample_time = self.sample_time, now
        was_backlogged, self._is_backlogged = self._is_backlogged, True
        had_blocked, self._has_blocked = self._has_blocked, False
        delivery_rate = sum(sample.delivered_bytes for sample in samples) / (now - previous_time)
        if not delivery_rate:
            if previous_time > -math.inf and had_blocked:
                self._recovery_count = _RECOVERY_SAMPLE_COUNT
            return 0
        is_recovering, self._recovery_count = self._recovery_count > 0, max(self._recovery_count - 1, 0)
        is_paced = self._pacing_limit < _MAX_PACING_GAIN * delivery_rate
        load = self._classify_sample(samples, delivery_rate)
        self._sent_count = sum(sample.sent_segments for sample in samples)
        self.max_delivery_rate = max(self.max_delivery_rate, delivery_rate)
        self._recent_rates.append(delivery_rate)
        is_underused = was_backlogged and load is LinkLoad.UNDERUSED
        self._underused_count = self._underused_count + 1 if is_underused else 0
        self._blocked_count += had_blocked
        # Light traffic has too few segments to tell overflow from random loss.
        is_loaded = was_backlogged or 2 * delivery_rate > self.max_delivery_rate
        if load in (LinkLoad.LOSSY, LinkLoad.OVERFLOWING) and is_loaded:
            self._handle_overflow(load, is_recovering=is_recovering)
        else:
            growth = self._compute_growth() if was_backlogged and is_paced else 0.0
            has_headroom = self._pacing_limit >= _MAX_PACING_GAIN * max(self._recent_rates)
            is_stale = had_blocked and self._blocked_count > _STALE_LIMIT_SAMPLE_COUNT
            if is_stale and not (has_headroom and was_backlogged and load is LinkLoad.FULL):
                # Short bursts, or a window that fills only some streams, never deliver at the limit.
                growth = max(growth, _STALE_LIMIT_GROWTH)
            if growth:
                self._pacing_limit = growth * max(self._pacing_limit, delivery_rate)
        self.has_overflowed &= self._underused_count < _UNDERUSED_SAMPLE_COUNT
        return self._underused_count

    def _compute_growth(self) -> float:
        return 1.01 + min(_GAIN_GROWTH * self._underused_count, 0.5)

    def _classify_sample(self, samples: list[TcpStatistics], rate: float) -> LinkLoad:
        load = classify_load(samples, self._sent_count)
        if load is LinkLoad.LOSSY and rate > _LOSSY_PACING_GAIN * max(self._recent_rates, default=0.0):
            return LinkLoad.FULL  # With no queue and a rising rate, the loss is random.
        return load

    def _handle_overflow(self, load: LinkLoad, *, is_recovering: bool) -> None:
        self.has_overflowed, self._blocked_count = True, 0
        if is_recovering and self._pacing_limit < math.inf:
            return
        if load is LinkLoad.LOSSY:
            limit = _LOSSY_PACING_GAIN * max(self._recent_rates)
        else:
            limit = _OVERFLOW_PACING_GAIN * max(list(self._recent_rates)[-_OVERFLOW_SAMPLE_COUNT:])
        self._pacing_limit = max(limit, self._min_pacing_limit)


class CongestionControl:
    """The kernel's congestion state of one socket. Without BBR it reports no traffic."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._sent_count = self._retransmitted_count = self._delivered_bytes = 0
        self._pacing_limit = _UNLIMITED_PACING_RATE
        self._has_timed_out = False

    def sample_statistics(self) -> TcpStatistics:
        if not is_bbr_available():
            return TcpStatistics(0, 0, 0.0)
        data = self._connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        state, mss, sacked_count, rtt_us, retransmitted_count, acked_bytes, min_rtt_us, sent_count = (
            _TCP_INFO.unpack(data)
        )
        if min_rtt_us / 1e6 < LONG_RTT_S:
            return TcpStatistics(0, 0, 0.0)  # A proxy ends the connection, so TCP does not see the link.
        delivered_bytes = max(acked_bytes + sacked_count * mss, self._delivered_bytes)
        # A timeout repeats every unacknowledged segment, which indicates a cut rather than a full queue.
        if self._has_timed_out or state == _TCP_CA_LOSS:
            self._retransmitted_count = retransmitted_count
        self._has_timed_out = state == _TCP_CA_LOSS
        statistics = TcpStatistics(
            (sent_count - self._sent_count) % 2**32,
            (retransmitted_count - self._retransmitted_count) % 2**32,
            (rtt_us - min_rtt_us) / 1e6,
            delivered_bytes - self._delivered_bytes,
        )
        self._delivered_bytes = delivered_bytes
        self._sent_count, self._retransmitted_count = sent_count, retransmitted_count
        return statistics

    def has_left_startup(self) -> bool:
        data = self._connection.getsockopt(socket.IPPROTO_TCP, _TCP_CC_INFO, _BBR_INFO.size)
        return len(data) == _BBR_INFO.size and bool(_BBR_INFO.unpack(data)[0] < _MIN_STARTUP_GAIN)

    def restart_startup(self) -> None:
        """Selecting BBR anew resets its model and its PROBE_RTT timer, and keeps the congestion window."""
        if is_bbr_available():
            set_tcp_option(self._connection, "TCP_CONGESTION", b"reno")
            set_tcp_option(self._connection, "TCP_CONGESTION", b"bbr")

    def set_pacing_limit(self, rate_bytes_per_s: float) -> None:
        limit = int(min(rate_bytes_per_s, _UNLIMITED_PACING_RATE))
        if limit != self._pacing_limit and is_bbr_available():
            self._pacing_limit = limit
            segment_bytes = self._connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
            limit = max(limit, int(segment_bytes / _MAX_SEGMENT_INTERVAL_S))
            self._connection.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, struct.pack("=I", limit))
