"""The virtual clock. With the seeded generator, it is the simulator's only source of order."""

import heapq
import itertools
import random
from collections.abc import Callable
from typing import TypeVarTuple

START_TIME = 1000.0

Arguments = TypeVarTuple("Arguments")


class Scheduler:
    def __init__(self, rng: random.Random, write_trace: Callable[[str], None] | None = None) -> None:
        self.rng = rng
        self.now = START_TIME
        self.event_count = 0
        self._write_trace = write_trace
        self._events: list[tuple[float, int, Callable[..., object], tuple[object, ...]]] = []
        self._event_ids = itertools.count()

    def call_later(
        self, delay_s: float, callback: Callable[[*Arguments], object], *arguments: *Arguments
    ) -> None:
        self.call_at(self.now + delay_s, callback, *arguments)

    def call_at(self, time: float, callback: Callable[[*Arguments], object], *arguments: *Arguments) -> None:
        heapq.heappush(self._events, (time, next(self._event_ids), callback, arguments))

    def advance_clock(self, duration_s: float) -> None:
        stop_time = self.now + duration_s
        while self._events and self._events[0][0] <= stop_time:
            self.now, _, callback, arguments = heapq.heappop(self._events)
            self.event_count += 1
            callback(*arguments)
        self.now = stop_time

    def trace_event(self, *fields: object) -> None:
        if self._write_trace:
            self._write_trace(f"{self.now - START_TIME:9.3f} {' '.join(map(str, fields))}")
