"""Coarse timers for many connections. A tick costs time only for those that are due."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Generic, TypeVar

from polaris_relay.gateway.state import UPDATE_INTERVAL_S

T = TypeVar("T")


class TimingWheel(Generic[T]):
    """A set in which each item has a due time. Ticks are UPDATE_INTERVAL_S apart."""

    def __init__(self) -> None:
        self._indexes: dict[T, int] = {}
        self._slots: defaultdict[int, set[T]] = defaultdict(set)

    def __contains__(self, item: T) -> bool:
        return item in self._indexes

    def __iter__(self) -> Iterator[T]:
        return iter(self._indexes)

    def schedule_item(self, item: T, due_time: float) -> None:
        """Add `item` or change its time. It is due at a tick that is at most one interval early."""
        if item in self._indexes:
            self.remove_item(item)
        index = self._indexes[item] = math.floor(due_time / UPDATE_INTERVAL_S)
        self._slots[index].add(item)

    def remove_item(self, item: T) -> None:
        if (index := self._indexes.pop(item)) in self._slots:
            self._slots[index].discard(item)

    def take_due_items(self, now: float) -> list[T]:
        """The items stay in the set, and are not due again until they are scheduled."""
        indexes = [index for index in self._slots if index * UPDATE_INTERVAL_S <= now]
        return [item for index in indexes for item in self._slots.pop(index)]
