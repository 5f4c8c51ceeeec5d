"""A timeout that follows a node's recent reply times, so that a busy node does not count as a dead one."""

import math

_HALF_LIFE_S = 10.0
_PEAK_FACTOR = 3.0


class AdaptiveTimeout:
    """It is a multiple of the slowest recent reply, and returns to its minimum while replies are fast."""

    def __init__(self, max_timeout_s: float) -> None:
        self._max_timeout_s = max_timeout_s
        self._peak_s, self._peak_time = 0.0, -math.inf

    def get_timeout_s(self, min_timeout_s: float, now: float) -> float:
        return max(self._peak_s * 0.5 ** ((now - self._peak_time) / _HALF_LIFE_S), min_timeout_s)

    def record_reply(self, request_time: float, now: float) -> None:
        timeout_s = min(_PEAK_FACTOR * (now - request_time), self._max_timeout_s)
        self._peak_s, self._peak_time = self.get_timeout_s(timeout_s, now), now
