"""Enforces `max_mbps` and `bulk_max_mbps` on what a whole site sends to one link. Sans-I/O.

Each node has a replica of the site's leaky buckets. It charges its own bytes at once, and its siblings' bytes
when their feedback reports them. A channel sends at the cap times exp(-debt / _DEBT_SCALE_S), where the debt
is the time that the bucket needs to drain. The debt settles where the channels' rates add up to the cap, so
nothing is allocated and an idle relay has no share. See journal/decisions/link-caps.md.
Nodes that the far end hears, and that cannot hear each other, divide the cap evenly.

Invariants:
- `max_mbps` has a bucket for each class, which counts no lower class. So bulk never delays a fresh chunk.
- Only transfers below the class CONTROL wait. Heartbeats and small messages are counted, and never wait.
"""

import math
from collections.abc import Hashable, Sequence

from polaris_relay.config.cluster import LinkConfig
from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.protocol.network import Priority

_BYTES_PER_MEGABIT = 125_000
_PACKET_OVERHEAD = 1.04
"""The headers of IP and TCP, at an MTU of 1,500."""
_FRAME_OVERHEAD_BYTES = 130
"""A frame's prefix, header and tag, and the headers of its last packet."""
_DEBT_SCALE_S = 0.05
"""It exceeds the delay of a report, or the rates would oscillate."""
_MAX_CREDIT_S = 0.025
"""A late timer is made up for by this much of the cap."""
_MAX_DEBT_S = 30.0
"""Bounds what is carried over from a time in which small messages alone exceeded the cap."""
_STEP_S = 0.01
"""The largest chunk in time at the cap, and the longest wait before a bucket is examined again."""
_REPORT_STEP_S = 0.004
_CUT_DELAY_S = 2.0
"""A node that has yet to hear its siblings would charge more than they do, and keep a lower rate."""


class _Bucket:
    def __init__(self, rate_mbps: float | None) -> None:
        self.rate_bytes_per_s = (rate_mbps or math.inf) * _BYTES_PER_MEGABIT
        self.own_bytes = self.reported_bytes = 0
        self.site_share = 1.0
        self._drain_time = self._busy_start_time = -math.inf
        self._channel_debts: dict[Hashable, tuple[float, float]] = {}
        """By channel, what it has sent ahead of its rate, in seconds at the cap, and the time of that."""

    def charge_site(self, byte_count: int, send_time: float) -> None:
        duration_s = byte_count / self.rate_bytes_per_s / self.site_share
        if self._drain_time < send_time - _MAX_CREDIT_S:
            self._drain_time = self._busy_start_time = send_time - _MAX_CREDIT_S
        # A report that is read late may be of bytes that drained before the bucket was last empty.
        if send_time + duration_s > self._busy_start_time:
            self._drain_time = min(self._drain_time + duration_s, send_time + _MAX_DEBT_S)

    def charge_channel(self, channel: Hashable, byte_count: int, now: float) -> None:
        debt_s = self._update_channel_debt(channel, now)
        self._channel_debts[channel] = debt_s + byte_count / self.rate_bytes_per_s, now

    def compute_wait_s(self, channel: Hashable, now: float) -> float:
        return max(self._update_channel_debt(channel, now), 0.0) / self._compute_share(now)

    def _compute_share(self, now: float) -> float:
        return math.exp(-min(max(self._drain_time - now, -_MAX_CREDIT_S), _MAX_DEBT_S) / _DEBT_SCALE_S)

    def _update_channel_debt(self, channel: Hashable, now: float) -> float:
        debt_s, update_time = self._channel_debts.get(channel, (0.0, now))
        share = self._compute_share(now)
        debt_s = max(debt_s - share * (now - update_time), -share * _MAX_CREDIT_S)
        self._channel_debts[channel] = debt_s, now
        return debt_s


class LinkCap:
    def __init__(self, link: LinkConfig) -> None:
        alert, fresh, total, bulk = self._buckets = [
            _Bucket(rate_mbps) for rate_mbps in (*[link.max_mbps] * 3, link.bulk_max_mbps)
        ]
        self._bulk_bucket = bulk
        self._limiting = {Priority.ALERT: [alert], Priority.FRESH: [fresh], Priority.BULK: [total, bulk]}
        self._counting = {Priority.FRESH: [fresh, total], Priority.BULK: [total, bulk]}
        self._unsettled_bytes = 0
        self._cut_time = math.inf
        self.peer_count = 0
        """The nodes at the far end of the link that answer."""

    def set_site_share(self, share: float, now: float) -> None:
        """Limit this node, and the siblings whose reports it gets, to `share` of each cap."""
        self._cut_time = min(self._cut_time, now) if share < 1 else math.inf
        for bucket in self._buckets:
            bucket.site_share = share if now >= self._cut_time + _CUT_DELAY_S else 1.0

    @property
    def is_report_due(self) -> bool:
        return any(
            bucket.own_bytes - bucket.reported_bytes >= _REPORT_STEP_S * bucket.rate_bytes_per_s
            for bucket in self._buckets
        )

    def get_rate(self, priority: Priority) -> float:
        """Return the cap of a class below CONTROL, in bytes per second, or infinity."""
        return min(bucket.rate_bytes_per_s for bucket in self._limiting[priority])

    def compute_wait_s(self, channel: Hashable, priority: Priority, now: float) -> float:
        """Return zero if `channel` may start a transfer of class `priority`, else when to ask again."""
        waits_s = [bucket.compute_wait_s(channel, now) for bucket in self._limiting.get(priority, ())]
        return min(max(waits_s, default=0.0), _STEP_S)

    def is_bulk_limited(self, channel: Hashable, now: float) -> bool:
        """Return whether `bulk_max_mbps` forbids a bulk chunk in the place of a fresh one."""
        return self._bulk_bucket.compute_wait_s(channel, now) > 0

    def limit_chunk_bytes(self, max_bytes: int, priority: Priority) -> int:
        return max(int(min(max_bytes, _STEP_S * self.get_rate(priority))) // BLOCK_BYTES, 1) * BLOCK_BYTES

    def record_transfer(
        self, channel: Hashable, priority: Priority, size: int, now: float, *, bulk_bytes: int = 0
    ) -> None:
        """`bulk_bytes` of a transfer of the class FRESH belong to bulk chunks."""
        byte_count = _add_overhead(size)
        self._charge_site(priority, byte_count, now)
        for bucket in self._limiting.get(priority, ()):
            bucket.charge_channel(channel, byte_count, now)
        if bulk_bytes:
            self._bulk_bucket.own_bytes += (byte_count := _add_overhead(bulk_bytes))
            self._bulk_bucket.charge_site(byte_count, now)
            self._bulk_bucket.charge_channel(channel, byte_count, now)

    def record_frame(self, size: int) -> None:
        """Count a frame that is no transfer, from the next `settle_frames` on."""
        self._unsettled_bytes += _add_overhead(size)

    def settle_frames(self, now: float) -> None:
        if self._unsettled_bytes:
            self._charge_site(Priority.CONTROL, self._unsettled_bytes, now)
            self._unsettled_bytes = 0

    def create_report(self) -> list[int]:
        """Return the bytes that this node has charged to each bucket since its start."""
        for bucket in self._buckets:
            bucket.reported_bytes = bucket.own_bytes
        return [bucket.own_bytes for bucket in self._buckets]

    def handle_report(self, previous: Sequence[int], report: Sequence[int], send_time: float) -> None:
        """`previous` is the sibling's preceding report in the same session."""
        for bucket, previous_bytes, total_bytes in zip(self._buckets, previous, report, strict=False):
            if total_bytes > previous_bytes:
                bucket.charge_site(total_bytes - previous_bytes, send_time)

    def _charge_site(self, priority: Priority, byte_count: int, now: float) -> None:
        for bucket in self._counting.get(priority, self._buckets[:3]):
            bucket.own_bytes += byte_count
            bucket.charge_site(byte_count, now)


def _add_overhead(size: int) -> int:
    return int(size * _PACKET_OVERHEAD) + _FRAME_OVERHEAD_BYTES
