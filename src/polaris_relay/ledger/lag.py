"""How far the ledgers are behind with their events. A reply that waits in a queue is no evidence of loss."""

from polaris_relay.transport.windowed_filter import WindowedFilter

MAX_LAG_S = 0.5
"""Above it, a ledger is overloaded and opens fewer images."""
_FILTER_WINDOW_S = 1.0
"""It covers two reports of each relay. The minimum ignores a delayed message, and a pause that has ended."""
_MIN_LAG_S = 0.05
_PEER_TIMEOUT_S = 3.0
_REPLY_LAG_FACTOR = 2.0


class LagMonitor:
    def __init__(self) -> None:
        self._filter: WindowedFilter[float] = WindowedFilter(min, _FILTER_WINDOW_S)
        self._peer_lags: dict[str, tuple[float, float]] = {}
        """By ledger, its lag and the time until which that counts."""
        self._expiry_time = 0.0
        self.step_interval_s = 0.0
        """Set by the driver. An event may wait this long for its step, which the minimum does not show."""
        self.lag_s = 0.0
        """The time for which this ledger's events wait."""
        self.reply_lag_s = 0.0
        """What the queues of this ledger and of the slowest other one add to the timeout of a request."""

    def record_report(self, sent_time: float, now: float) -> None:
        """Take a sample from the report of a relay at this site, which spends no time on a link."""
        lag_s = max(self._filter.add_sample(now - sent_time, now), self.step_interval_s)
        self.lag_s, self._expiry_time = lag_s if lag_s >= _MIN_LAG_S else 0.0, now + _PEER_TIMEOUT_S

    def record_peer_lag(self, ledger: str, lag_s: float, now: float) -> None:
        self._peer_lags[ledger] = lag_s, now + _PEER_TIMEOUT_S

    def handle_tick(self, now: float) -> None:
        if now >= self._expiry_time:
            self.lag_s = 0.0
        peer_lag_s = max((lag_s for lag_s, time in self._peer_lags.values() if now < time), default=0.0)
        self.reply_lag_s = _REPLY_LAG_FACTOR * (self.lag_s + peer_lag_s)
