"""How far the ledgers are behind with their events. A reply that waits in a queue is no evidence of loss."""

from typing import Any

from polaris_relay.ledger.event_queue import WORK_CLASSES, EventClass, EventQueue
from polaris_relay.transport.windowed_filter import WindowedFilter

MAX_LAG_S = 0.5
"""Above it, a ledger is overloaded."""
_MIN_BUSY_WORK_S = 0.15
_FILTER_WINDOW_S = 1.0
"""It covers two reports of each relay. The minimum ignores a delayed message, and a pause that has ended."""
_MIN_LAG_S = 0.05
_MAX_STEP_SAMPLE_S = 2.0
"""A longer step has included a pause of the process."""
_PEER_TIMEOUT_S = 3.0
_REPLY_LAG_FACTOR = 2.0


class LagMonitor:
    def __init__(self) -> None:
        self._filter: WindowedFilter[float] = WindowedFilter(min, _FILTER_WINDOW_S)
        self._peer_lags: dict[str, tuple[float, float]] = {}
        """By ledger, its lag and the time until which that counts."""
        self._expiry_time = self._queue_time = 0.0
        self.step_interval_s = 0.0
        """Set by the driver. An event may wait this long for its step, which the minimum does not show."""
        self.lag_s = 0.0
        """The time for which this ledger's events wait, other than new images and requests."""
        self.step_s = self.work_s = 0.0
        """Moving averages of those of the EventQueue."""
        self.has_queued_votes = False
        """Whether votes have exceeded their budget in this step."""
        self.work_lag_s = 0.0
        """The wait of the votes and messages that exceed their budgets. Only open images cause it."""
        self.intake_lag_s = 0.0
        """The wait of the new images that exceed their budget."""
        self.reply_lag_s = 0.0
        """What the queues of this ledger and of the slowest other one add to the timeout of a request."""

    @property
    def is_busy(self) -> bool:
        """Whether the steps are long, and mostly so because of the open images."""
        return self.work_s > max(_MIN_BUSY_WORK_S, self.step_s / 2)

    def record_report(self, sent_time: float, now: float) -> None:
        """Take a sample from the report of a relay at this site, which spends no time on a link."""
        lag_s = max(self._filter.add_sample(now - sent_time, now), self.step_interval_s, self.step_s)
        self.lag_s, self._expiry_time = lag_s if lag_s >= _MIN_LAG_S else 0.0, now + _PEER_TIMEOUT_S

    def record_queue(self, events: EventQueue[Any], now: float) -> None:
        """`events` has those that the current step leaves to later ones.

        Replies come in groups, so work counts as waiting only if the previous step has left it too.
        """
        previous_time, self._queue_time = self._queue_time, now
        self.work_lag_s = events.get_wait_s(WORK_CLASSES, previous_time)
        self.step_s += (min(events.step_s, _MAX_STEP_SAMPLE_S) - self.step_s) / 2
        self.work_s += (min(events.work_s, _MAX_STEP_SAMPLE_S) - self.work_s) / 2
        self.has_queued_votes = events.count_events(EventClass.VOTE) > 0
        self.intake_lag_s = events.get_wait_s((EventClass.INTAKE, EventClass.OVERDUE), now)

    def record_peer_lag(self, ledger: str, lag_s: float, now: float) -> None:
        self._peer_lags[ledger] = lag_s, now + _PEER_TIMEOUT_S

    def handle_tick(self, now: float) -> None:
        if now >= self._expiry_time:
            self.lag_s = 0.0
        peer_lag_s = max((lag_s for lag_s, time in self._peer_lags.values() if now < time), default=0.0)
        self.reply_lag_s = _REPLY_LAG_FACTOR * (self.lag_s + peer_lag_s)
