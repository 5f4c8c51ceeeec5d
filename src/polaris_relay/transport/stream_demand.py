"""The number of data streams that one end of a session requires for sending. Sans-I/O.

Invariant: the count is a minimum that follows from the topology and the kind of link, plus what the traffic
of the last _URGENT_RETENTION_S required. journal/decisions/transport-pools.md has the measurements.
"""

import math
from collections.abc import Sequence

from polaris_relay.protocol.network import Priority
from polaris_relay.transport.capacity import (
    FAST_CHANNEL_STREAM_COUNT,
    LINK_STREAM_COUNT,
    LONG_RTT_S,
    MAX_STREAM_WINDOW_BYTES,
    MIN_LINK_STREAM_COUNT,
    SHORT_CHANNEL_STREAM_COUNT,
    SLOW_LINK_BYTES_PER_S,
)
from polaris_relay.transport.fragments import RACED_FRAGMENT_BYTES
from polaris_relay.transport.peering import ChannelSpec
from polaris_relay.transport.windowed_filter import WindowedFilter

_URGENT_RETENTION_S = 35.0
"""With SURPLUS_TIMEOUT_S it exceeds the interval between images, so a long channel's pool stays warm."""
_SHORT_CHANNEL_BUSY_S = 0.5
"""One stream of a short channel delivers a batch or a few files well within this time."""


def count_minimum_streams(spec: ChannelSpec, rtt_s: float, rate_bytes_per_s: float) -> int:
    """Return the number of data streams that stay open without traffic. An unknown rate is infinite."""
    if not spec.is_partner:
        return 1
    if rtt_s <= LONG_RTT_S:
        return SHORT_CHANNEL_STREAM_COUNT if spec.is_upstream else 1
    link_rate = rate_bytes_per_s * spec.partner_count
    if link_rate < SLOW_LINK_BYTES_PER_S:
        # More fragments at once would overflow the queue, and every reconnection repeats the handshakes.
        link_count = min(MIN_LINK_STREAM_COUNT + link_rate * rtt_s / RACED_FRAGMENT_BYTES, LINK_STREAM_COUNT)
        return math.ceil(link_count / spec.partner_count)
    share_count = math.ceil(LINK_STREAM_COUNT / spec.partner_count)
    return max(share_count, FAST_CHANNEL_STREAM_COUNT) if spec.is_upstream else share_count


class StreamDemand:
    def __init__(self) -> None:
        self.stream_count = 0
        """Streams that the traffic could occupy, whatever the channel's rate."""
        self._urgent_filter: WindowedFilter[int] = WindowedFilter(max, _URGENT_RETENTION_S)
        self._busy_start_time = math.inf

    def add_sample(
        self, transfer_counts: Sequence[int], pending_bytes: Sequence[int], rtt_s: float, now: float
    ) -> None:
        """`transfer_counts` and `pending_bytes` describe the unacknowledged transfers, by class."""
        self._busy_start_time = min(self._busy_start_time, now) if any(transfer_counts) else math.inf
        if rtt_s <= LONG_RTT_S:
            is_busy = now - self._busy_start_time >= _SHORT_CHANNEL_BUSY_S
            self.stream_count = sum(transfer_counts) + 1 if is_busy else 0
            return
        urgent_count = _count_occupied_streams(
            transfer_counts[: Priority.BULK], pending_bytes[: Priority.BULK]
        )
        self.stream_count = max(
            self._urgent_filter.add_sample(urgent_count, now),
            _count_occupied_streams(transfer_counts, pending_bytes),
        )


def _count_occupied_streams(transfer_counts: Sequence[int], pending_bytes: Sequence[int]) -> int:
    """One stream for each transfer. Past FAST_CHANNEL_STREAM_COUNT, each must also fill its window."""
    filled_count = sum(pending_bytes) // MAX_STREAM_WINDOW_BYTES
    return min(sum(transfer_counts), max(filled_count, FAST_CHANNEL_STREAM_COUNT))
