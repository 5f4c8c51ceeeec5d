"""Decides how fast one channel sends. Sans-I/O: sockets are tuned through each stream's `congestion`.

`RateController` sizes the window, the chunks and the stream pool, and leaves the rest to TCP.
`BbrRateController` also paces chunks and restarts BBR on long links. The setting `rate_control` selects it.

Invariant: no pacing limit applies to the stream of an urgent message.
"""

import enum
import math
import weakref
from collections.abc import Collection

from polaris_relay.protocol.network import Priority
from polaris_relay.transport.capacity import (
    LONG_RTT_S,
    SLOW_LINK_BYTES_PER_S,
    CapacityEstimator,
    TransferLimits,
    compute_limits,
)
from polaris_relay.transport.congestion import LoadTracker
from polaris_relay.transport.link_monitor import LinkMonitor
from polaris_relay.transport.transfer import Stream

_RESTART_SAMPLE_COUNT = 3
"""A restart during loss recovery costs a few round trips, which a short burst would not regain."""
_MIN_STREAM_BYTES_PER_S = 32 * 1024
"""At this rate a stream still delivers a block in 2 s."""
_THROTTLED_LINK_BYTES_PER_S = 250_000
"""A fifth of 10 Mb/s. A lower rate delays the streams' return (journal/decisions/racing-messages.md)."""
_MAX_MODEL_AGE_S = 8.0
"""After 10 s, BBR's PROBE_RTT would stop all streams together for 0.2 s and two round trips.

It also makes an image start all streams at the same rate, instead of at their stale estimates.
"""


class SenderState(enum.Enum):
    IDLE = enum.auto()
    """No transfer is unacknowledged."""
    APPLICATION_LIMITED = enum.auto()
    """The channel would have taken more transfers."""
    BLOCKED = enum.auto()
    """Transfers wait for a stream or for the window."""


class RateController:
    def __init__(
        self, monitor: LinkMonitor, estimator: CapacityEstimator, partner_count: int, *, uses_bbr: bool
    ) -> None:
        self._monitor = monitor
        self._estimator = estimator
        self._partner_count = partner_count
        self._uses_bbr = uses_bbr

    @property
    def has_overflowed(self) -> bool:
        """Whether the link's queue is known to have overflowed in this session."""
        return False

    def compute_limits(self, sibling_rate: float, *, is_flapping: bool = False) -> TransferLimits:
        """`sibling_rate` is the rate of another channel on the link, assumed until this one is measured."""
        # Without BBR, loss limits each stream, so a low rate is no reason to use fewer streams.
        is_measured = self._uses_bbr and self._estimator.capacity is not None
        rate = self._get_peak_rate()
        return compute_limits(
            min(rate, self._estimator.peak_rate) if is_measured else max(rate, sibling_rate),
            self._monitor.rtt_s or 0.0,
            self._partner_count,
            is_measured=is_measured,
            has_overflowed=self.has_overflowed,
            excess_delay_s=self._monitor.excess_delay_s,
            is_flapping=is_flapping,
        )

    def get_pacing_limit(self, priority: Priority) -> float:
        """Return the limit of the whole channel for the class `priority`, in bytes per second."""
        return math.inf

    def prepare_write(self, stream: Stream, priority: Priority, stream_count: int, now: float) -> None:
        """Tune `stream`, one of `stream_count` that share the channel's rate, for a transfer."""

    def throttle_streams(
        self, throttled: Collection[Stream], streams: Collection[Stream], stream_count: int
    ) -> None:
        """Pace `throttled` so that they leave the link empty. If there are none, release all `streams`."""

    def observe_sender(
        self,
        state: SenderState,
        streams: Collection[Stream],
        priority: Priority,
        stream_count: int,
        now: float,
    ) -> None:
        """Record the outcome of a scheduling pass. `priority` is the lowest class that is being sent."""
        # The rate during a stall is that of the outage and of TCP's back-off, not that of the link.
        if state is not SenderState.BLOCKED or self._monitor.is_stalled:
            self._estimator.mark_idle()

    def end_session(self) -> None:
        """Reset the state that applied only to the streams of the session."""

    def _get_peak_rate(self) -> float:
        return self._estimator.peak_rate


class BbrRateController(RateController):
    def __init__(self, monitor: LinkMonitor, estimator: CapacityEstimator, partner_count: int) -> None:
        super().__init__(monitor, estimator, partner_count, uses_bbr=True)
        self._load = LoadTracker(self._partner_count)
        self._restart_times: weakref.WeakKeyDictionary[Stream, float] = weakref.WeakKeyDictionary()

    @property
    def has_overflowed(self) -> bool:
        return self._load.has_overflowed

    def get_pacing_limit(self, priority: Priority) -> float:
        if priority <= Priority.ALERT:
            return math.inf
        # On a slow link the higher limit gains no rate, and votes and batches would overflow with the chunks.
        is_slow = (self._estimator.capacity or math.inf) * self._partner_count < SLOW_LINK_BYTES_PER_S
        return self._load.get_pacing_limit(is_fresh=priority is Priority.FRESH and not is_slow)

    def prepare_write(self, stream: Stream, priority: Priority, stream_count: int, now: float) -> None:
        if (self._monitor.rtt_s or 0.0) <= LONG_RTT_S:
            return
        self._limit_streams([stream], priority, stream_count)
        if now - self._restart_times.setdefault(stream, now) > _MAX_MODEL_AGE_S and priority > Priority.ALERT:
            self._restart_times[stream] = now
            stream.congestion.restart_startup()

    def observe_sender(
        self,
        state: SenderState,
        streams: Collection[Stream],
        priority: Priority,
        stream_count: int,
        now: float,
    ) -> None:
        super().observe_sender(state, streams, priority, stream_count, now)
        rtt_s = self._monitor.rtt_s or 0.0
        if rtt_s <= LONG_RTT_S:
            if self._load.max_delivery_rate:
                # A short channel takes no samples, so those from a congested start would limit it for good.
                self._load = LoadTracker(self._partner_count)
                self._limit_streams(streams, priority, stream_count=1)
            return
        if state is SenderState.BLOCKED:
            self._load.mark_blocked()
        else:
            self._load.mark_application_limited()
        if state is SenderState.IDLE:
            self._load.mark_idle()
        elif now - self._load.sample_time >= rtt_s:
            self._sample_load(streams, now)
            if priority is Priority.BULK:
                # On a slow link, a stream's next write can be seconds away.
                self._limit_streams(streams, priority, stream_count)

    def throttle_streams(
        self, throttled: Collection[Stream], streams: Collection[Stream], stream_count: int
    ) -> None:
        for stream in throttled:
            stream.congestion.set_pacing_limit(
                _THROTTLED_LINK_BYTES_PER_S / self._partner_count / len(throttled)
            )
        if not throttled:
            self._limit_streams(streams, Priority.FRESH, stream_count)

    def end_session(self) -> None:
        self._load.clear_session()

    def _get_peak_rate(self) -> float:
        """Prefer TCP's count of delivered bytes. The receiver's lags, and jumps after a retransmission."""
        return self._load.max_delivery_rate or super()._get_peak_rate()

    def _limit_streams(self, streams: Collection[Stream], priority: Priority, stream_count: int) -> None:
        for stream in streams:
            stream.congestion.set_pacing_limit(
                max(self.get_pacing_limit(priority) / stream_count, _MIN_STREAM_BYTES_PER_S)
            )

    def _sample_load(self, streams: Collection[Stream], now: float) -> None:
        """Restart the blocked streams if the link is underused."""
        samples = [stream.congestion.sample_statistics() for stream in streams]
        if self._load.add_sample(samples, now) >= _RESTART_SAMPLE_COUNT:
            self._estimator.mark_idle()  # The rate is that of the streams or the hosts, not of the link.
            for stream in streams:
                if not stream.is_writable and stream.congestion.has_left_startup():
                    stream.congestion.restart_startup()
