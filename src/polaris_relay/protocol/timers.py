"""Due times for many items, so that a step visits only those that are due."""

import heapq
import itertools
import math
from collections.abc import Hashable
from typing import Generic, TypeVar

T = TypeVar("T", bound=Hashable)

_ROUNDING_MARGIN = 1e-6


def get_next_period_time(now: float, interval_s: float) -> float:
    """Return the first multiple of `interval_s` after `now`.

    Periodic work that is scheduled with it shares a wake-up, and its messages share a frame.
    """
    return (math.floor(now / interval_s + _ROUNDING_MARGIN) + 1) * interval_s


class Timers(Generic[T]):
    """An item has at most one due time."""

    def __init__(self) -> None:
        self._due_times: dict[T, float] = {}
        self._heap: list[tuple[float, int, T]] = []
        self._numbers = itertools.count()

    def __len__(self) -> int:
        return len(self._due_times)

    def schedule_item(self, item: T, due_time: float) -> None:
        """An earlier due time of `item` stays."""
        if due_time < self._due_times.get(item, math.inf):
            self._due_times[item] = due_time
            heapq.heappush(self._heap, (due_time, next(self._numbers), item))

    def cancel_item(self, item: T) -> None:
        self._due_times.pop(item, None)

    def take_due_items(self, now: float, max_count: float = math.inf) -> list[T]:
        items: list[T] = []
        while self._heap and self._heap[0][0] <= now and len(items) < max_count:
            due_time, _, item = heapq.heappop(self._heap)
            if self._due_times.get(item) == due_time:
                del self._due_times[item]
                items.append(item)
        return items


class RateLimit:
    """Admits `burst_count` events at once, and then one in each period of `interval_s`."""

    def __init__(self, interval_s: float, burst_count: int) -> None:
        self._interval_s = interval_s
        self._burst_s = (burst_count - 1) * interval_s
        self._refill_time = -math.inf

    def admit_event(self, now: float) -> bool:
        if is_admitted := now >= self._refill_time - self._burst_s:
            self._refill_time = get_next_period_time(max(self._refill_time, now), self._interval_s)
        return is_admitted
