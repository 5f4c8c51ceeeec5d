"""Liveness, round-trip time and clock offset of one channel. Sans-I/O.

States: down -> up on the first heartbeat of a session; up -> down when the session ends.
Invariant: only time during which this process was running counts as the peer's silence.
"""

import math

from polaris_relay.transport.windowed_filter import WindowedFilter

_HEARTBEATS_PER_TIMEOUT = 8
_STALL_HEARTBEAT_COUNT = 2.5
"""Silence, in heartbeat intervals, that one lost heartbeat cannot explain."""
_LINK_HEARTBEATS_PER_TIMEOUT = 20
_LINK_STALL_HEARTBEAT_COUNT = 3.5
"""An image that a link's cut interrupts waits for the stall, so links have more heartbeats than sites."""
_MIN_LINK_HEARTBEAT_INTERVAL_S = 0.1
"""A busy event loop could not keep a shorter interval."""
_FILTER_WINDOW_S = 20.0
_MAX_EXCESS_DELAY_S = 0.5
_MIN_REDIAL_DELAY_S = 0.05
_MAX_REDIAL_DELAY_S = 3.2


class LinkMonitor:
    def __init__(self, timeout_s: float, *, is_link: bool = False) -> None:
        self._base_interval_s = self.heartbeat_interval_s = timeout_s / _HEARTBEATS_PER_TIMEOUT
        self.announced_stall_timeout_s: float | None = None
        """The silence after which the peer may take this channel for stalled, if not the default."""
        self._timeout_s, self._is_link = timeout_s, is_link
        self.set_heartbeat_rate(is_fast=True)
        self.is_up = False
        self.rtt_s: float | None = None
        """Minimum of the recent samples. It survives the end of a session."""
        self.excess_delay_s = 0.0
        """Moving average of the samples' excess over `rtt_s`: time in queues, or waiting for a processor."""
        self.redial_delay_s = _MIN_REDIAL_DELAY_S
        """Flap damping: doubles with each consecutive session that worked for less than the timeout."""
        self._rtt_filter: WindowedFilter[float] = WindowedFilter(min, _FILTER_WINDOW_S)
        self.start_session(0.0)

    @property
    def stall_timeout_s(self) -> float:
        return self.peer_stall_timeout_s or _STALL_HEARTBEAT_COUNT * self._base_interval_s

    @property
    def is_stalled(self) -> bool:
        """Whether the channel is up, but has probably failed. The next byte ends the stall."""
        return self.is_up and (self.is_link_silent or self.silence_s >= self.stall_timeout_s)

    @property
    def session_age_s(self) -> float:
        """The time from the start of the session to its last heartbeat. Zero while the channel is down."""
        return self._heartbeat_arrival_time - self._start_time if self.is_up else 0.0

    def set_heartbeat_rate(self, *, is_fast: bool) -> None:
        """Only a channel on a link has a fast rate."""
        interval_s = self._timeout_s / _LINK_HEARTBEATS_PER_TIMEOUT
        is_fast &= self._is_link and interval_s >= _MIN_LINK_HEARTBEAT_INTERVAL_S
        self.heartbeat_interval_s = interval_s if is_fast else self._base_interval_s
        self.announced_stall_timeout_s = _LINK_STALL_HEARTBEAT_COUNT * interval_s if is_fast else None

    def start_session(self, now: float) -> None:
        self._start_time = self._receive_time = self._check_time = now
        self.silence_s = 0.0
        self.is_link_silent = False
        """Whether all channels of the link have been silent for the shortest of their stall timeouts."""
        self.peer_stall_timeout_s: float | None = None
        self._peer_send_time = -math.inf
        self._heartbeat_arrival_time = now
        self._offset_filter: WindowedFilter[float] = WindowedFilter(min, _FILTER_WINDOW_S)
        self._clock_offset_s: float | None = None

    def expect_fast_heartbeats(self) -> None:
        """Shorten the stall timeout until the peer's next feedback, which a dead peer never sends."""
        self.set_heartbeat_rate(is_fast=True)
        self.peer_stall_timeout_s = self.peer_stall_timeout_s or self.announced_stall_timeout_s

    def end_session(self) -> None:
        if self.is_up:
            was_stable = self._receive_time - self._start_time >= self._timeout_s
            doubled_s = min(2 * self.redial_delay_s, _MAX_REDIAL_DELAY_S)
            self.redial_delay_s = _MIN_REDIAL_DELAY_S if was_stable else doubled_s
        self.is_up = False

    def handle_bytes(self, now: float) -> None:
        """Bytes on any stream show that the peer is alive, even if loss delays all its heartbeats."""
        self.silence_s, self.is_link_silent = 0.0, False
        self._receive_time = self._check_time = now

    def handle_heartbeat(self, send_time: float, echo_time: float | None, now: float) -> bool:
        """Return False if a later heartbeat has overtaken this one on another stream."""
        if send_time < self._peer_send_time:
            return False
        self.is_up = True
        self._peer_send_time, self._heartbeat_arrival_time = send_time, now
        if echo_time is not None:
            sample_s = max(now - echo_time, 0.0)
            self.rtt_s = self._rtt_filter.add_sample(sample_s, now)
            self.excess_delay_s += (min(sample_s - self.rtt_s, _MAX_EXCESS_DELAY_S) - self.excess_delay_s) / 8
        self._clock_offset_s = self._offset_filter.add_sample(now - send_time, now) - (self.rtt_s or 0.0) / 2
        return True

    def check_timeout(self, now: float) -> bool:
        """Return whether the peer has been silent for the timeout. Call it on every tick."""
        self.silence_s += min(now - self._check_time, self._base_interval_s)
        self._check_time = now
        return self.silence_s >= self._timeout_s

    def get_echo_time(self, now: float) -> float | None:
        return self._peer_send_time + now - self._heartbeat_arrival_time if self.is_up else None

    def convert_peer_time(self, peer_time: float, now: float) -> float:
        """Return the local time of a past reading of the peer's monotonic clock."""
        return now if self._clock_offset_s is None else min(peer_time + self._clock_offset_s, now)
