"""When a subscriber may next connect to each gateway. No I/O."""

import math
import random
import time
from collections.abc import Mapping

_FIRST_DELAY_S = 0.05
_MAX_REFUSAL_DELAY_S = 1.5
"""After a refused TCP connection, which has cost no handshake."""
_MAX_FAILURE_DELAY_S = 8.0
_MAX_RETRY_AFTER_S = 60.0
_RESET_INTERVAL_S = 60.0
"""Delays start again from _FIRST_DELAY_S after this long without a failure. A success does not reset them."""


class ConnectionDelays:
    """Exponential backoff with jitter, for each gateway by itself."""

    def __init__(self) -> None:
        self._delays_s: dict[str, float] = {}
        self._retry_times: dict[str, float] = {}

    def get_delay_s(self, url: str) -> float:
        """Return the time until a connection to `url` is allowed."""
        return max(0.0, self._retry_times.get(url, -math.inf) - time.monotonic())

    def record_failure(self, url: str, spread_s: float, *, is_refusal: bool = False) -> None:
        """`spread_s` is the time in which the gateway could accept all subscribers that share this fate."""
        now, retry_time = time.monotonic(), self._retry_times.get(url, -math.inf)
        previous_s = self._delays_s.get(url, 0.0) if now - retry_time < _RESET_INTERVAL_S else 0.0
        max_delay_s = _MAX_REFUSAL_DELAY_S + spread_s / 4 if is_refusal else _MAX_FAILURE_DELAY_S + spread_s
        delay_s = min(max(2 * previous_s, _FIRST_DELAY_S + spread_s / 8), max_delay_s)
        self._delays_s[url] = delay_s
        self._retry_times[url] = max(retry_time, now + delay_s * random.uniform(0.5, 1))

    def record_retry_after(self, url: str, headers: Mapping[str, str] | None) -> None:
        """Apply a Retry-After header in its form with seconds (RFC 9110, section 10.2.3)."""
        if headers and (value := headers.get("Retry-After", "")).isdecimal():
            delay_s = min(float(value), _MAX_RETRY_AFTER_S) * random.uniform(1, 1.5)
            self._retry_times[url] = time.monotonic() + delay_s
