"""The order in which cohorts get their rounds.

Invariants:
- Lagging cohorts yield to current ones, but get a fifth of the time, so that neither kind starves.
- Current cohorts are first in, first out. Of the lagging ones, that with the oldest fresh batch goes first.
  It thus reaches the cursors of the others and merges with them, and a span is encoded once for all.
"""

import heapq
import itertools
from collections import deque
from collections.abc import Callable

from polaris_relay.gateway.cohorts import Cohort

_CREDIT_RATE = 0.25
"""The time for lagging cohorts that each second for current ones earns."""
_MAX_CREDIT_S = 0.05


class CohortQueue:
    def __init__(self, find_oldest_interval: Callable[[Cohort], float]) -> None:
        self._find_oldest_interval = find_oldest_interval
        self._current: deque[Cohort] = deque()
        self._lagging: list[tuple[float, int, Cohort]] = []
        self._serial_numbers = itertools.count()
        self._credit_s = self._take_time = 0.0
        self._was_lagging = False

    def add_cohort(self, cohort: Cohort) -> None:
        if cohort.is_queued:
            return
        cohort.is_queued = True
        if cohort.is_lagging:
            heapq.heappush(
                self._lagging, (self._find_oldest_interval(cohort), next(self._serial_numbers), cohort)
            )
        else:
            self._current.append(cohort)

    def take_cohort(self, now: float) -> Cohort | None:
        """The time until the next call is charged to the kind of the returned cohort."""
        elapsed_s, self._take_time = now - self._take_time, now
        credit_s = self._credit_s + (-elapsed_s if self._was_lagging else _CREDIT_RATE * elapsed_s)
        self._credit_s = max(-_MAX_CREDIT_S, min(credit_s, _MAX_CREDIT_S))
        self._was_lagging = bool(self._lagging) and (self._credit_s > 0 or not self._current)
        if not (self._was_lagging or self._current):
            return None
        cohort = heapq.heappop(self._lagging)[-1] if self._was_lagging else self._current.popleft()
        cohort.is_queued = False
        return cohort
