"""The order in which cohorts get their rounds.

Invariants:
- Lagging cohorts yield to current ones, but get a fifth of the time, so that neither kind starves.
- Within a kind the order is first in, first out, except that lagging cohorts in one span follow each other.
"""

from collections import deque

from polaris_relay.gateway.cohorts import Cohort
from polaris_relay.gateway.round_plans import get_span

_CREDIT_RATE = 0.25
"""The time for lagging cohorts that each second for current ones earns."""
_MAX_CREDIT_S = 0.05


class CohortQueue:
    def __init__(self) -> None:
        self._current: deque[Cohort] = deque()
        self._lagging: dict[tuple[int, int] | None, deque[Cohort]] = {}
        self._active_span: deque[Cohort] = deque()
        self._credit_s = self._take_time = 0.0
        self._was_lagging = False

    def add_cohort(self, cohort: Cohort) -> None:
        if cohort.is_queued:
            return
        cohort.is_queued = True
        if cohort.is_lagging:
            sequence = cohort.cursor.backlog.next_sequence
            self._lagging.setdefault(get_span(sequence) if sequence else None, deque()).append(cohort)
        else:
            self._current.append(cohort)

    def take_cohort(self, now: float) -> Cohort | None:
        """The time until the next call is charged to the kind of the returned cohort."""
        elapsed_s, self._take_time = now - self._take_time, now
        credit_s = self._credit_s + (-elapsed_s if self._was_lagging else _CREDIT_RATE * elapsed_s)
        self._credit_s = max(-_MAX_CREDIT_S, min(credit_s, _MAX_CREDIT_S))
        if self._lagging and not self._active_span:
            self._active_span = self._lagging.pop(next(iter(self._lagging)))
        self._was_lagging = bool(self._active_span) and (self._credit_s > 0 or not self._current)
        if not (queue := self._active_span if self._was_lagging else self._current):
            return None
        cohort = queue.popleft()
        cohort.is_queued = False
        return cohort
