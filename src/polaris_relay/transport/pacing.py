"""Applies pacing limits and BBR restarts to the data streams of one long channel. Sans-I/O.

Invariant: an urgent message is never paced. journal/transport-congestion.md has the measurements.
"""

import math
import weakref
from collections.abc import Collection
from dataclasses import dataclass

from polaris_relay.model.network import Priority
from polaris_relay.transport.capacity import CapacityEstimator
from polaris_relay.transport.congestion import LoadTracker
from polaris_relay.transport.transfer import Stream

_RESTART_IDLE_S = 2.0
"""After this idle time an image starts all streams at the same rate, instead of at their stale estimates."""
_RESTART_SAMPLE_COUNT = 3
"""A restart during loss recovery costs a few round trips, which a short burst would not regain."""
_MAX_MODEL_AGE_S = 8.0
"""After 10 s, BBR's PROBE_RTT would stop all streams together for 0.2 s and two round trips."""


@dataclass
class _StreamTimes:
    write_time: float
    restart_time: float


class Pacer:
    def __init__(self, estimator: CapacityEstimator) -> None:
        self.load = LoadTracker()
        self._estimator = estimator
        self._times: weakref.WeakKeyDictionary[Stream, _StreamTimes] = weakref.WeakKeyDictionary()

    def prepare_write(self, stream: Stream, priority: Priority, stream_count: int, now: float) -> None:
        """Tune `stream`, one of `stream_count` that share the channel's rate, for a transfer."""
        self.limit_streams([stream], priority, stream_count)
        times = self._times.setdefault(stream, _StreamTimes(now, now))
        is_burst_start = priority is Priority.FRESH and now - times.write_time > _RESTART_IDLE_S
        times.write_time = now
        if is_burst_start or (priority > Priority.ALERT and now - times.restart_time > _MAX_MODEL_AGE_S):
            times.restart_time = now
            stream.congestion.restart_startup()

    def limit_streams(self, streams: Collection[Stream], priority: Priority, stream_count: int) -> None:
        rate = math.inf
        if priority > Priority.ALERT:
            rate = self.load.get_pacing_limit(is_fresh=priority is Priority.FRESH)
        for stream in streams:
            stream.congestion.set_pacing_limit(rate / stream_count)

    def sample_load(self, streams: Collection[Stream], priority: Priority, now: float) -> None:
        """Restart the blocked streams if the link is underused. `priority` is the lowest class being sent."""
        underused_count = self.load.add_sample(
            [stream.congestion.sample_statistics() for stream in streams], now
        )
        is_persistent = underused_count >= _RESTART_SAMPLE_COUNT
        if is_persistent:
            self._estimator.mark_idle()  # The rate is that of the streams or the hosts, not of the link.
        if is_persistent or (underused_count and priority is Priority.BULK and self.load.has_overflowed):
            for stream in streams:
                if not stream.is_writable and stream.congestion.has_left_startup():
                    stream.congestion.restart_startup()
