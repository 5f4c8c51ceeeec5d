"""Immutable sets of integers stored as ranges: the blocks of a file and the counters of an epoch."""

import operator
from bisect import bisect_right
from collections.abc import Callable, Iterator

import msgspec

from polaris_relay.model.errors import InvalidInputError


class RangeSet(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A set of non-negative integers. Operations cost O(range count), not O(member count)."""

    boundaries: tuple[int, ...] = ()
    """Strictly increasing (start, stop, start, stop, ...) of half-open ranges."""

    def __post_init__(self) -> None:
        values = self.boundaries
        if len(values) == 2 and 0 <= values[0] < values[1]:
            return  # The usual case. A relay report can hold thousands of them.
        if values and (len(values) % 2 or values[0] < 0 or not all(map(operator.lt, values, values[1:]))):
            raise InvalidInputError(f"range boundaries must be increasing pairs: boundaries={values[:8]}")

    @classmethod
    def from_range(cls, start: int, stop: int) -> "RangeSet":
        return cls((start, stop) if start < stop else ())

    @property
    def ranges(self) -> list[tuple[int, int]]:
        return list(zip(self.boundaries[::2], self.boundaries[1::2], strict=True))

    def __bool__(self) -> bool:
        return bool(self.boundaries)

    def __len__(self) -> int:
        return sum(self.boundaries[1::2]) - sum(self.boundaries[::2])

    def __contains__(self, value: int) -> bool:
        return bisect_right(self.boundaries, value) % 2 == 1

    def __iter__(self) -> Iterator[int]:
        for start, stop in self.ranges:
            yield from range(start, stop)

    def __reversed__(self) -> Iterator[int]:
        for start, stop in reversed(self.ranges):
            yield from reversed(range(start, stop))

    def __or__(self, other: "RangeSet") -> "RangeSet":
        return self._combine(other, operator.or_)

    def __and__(self, other: "RangeSet") -> "RangeSet":
        return self._combine(other, operator.and_)

    def __sub__(self, other: "RangeSet") -> "RangeSet":
        return self._combine(other, operator.gt)

    def _combine(self, other: "RangeSet", is_member: Callable[[bool, bool], bool]) -> "RangeSet":
        if not other.boundaries or other.boundaries == self.boundaries:
            return self if is_member(True, bool(other.boundaries)) else EMPTY_RANGES
        boundaries: list[int] = []
        for value in sorted({*self.boundaries, *other.boundaries}):
            if is_member(value in self, value in other) != len(boundaries) % 2:
                boundaries.append(value)
        return RangeSet(tuple(boundaries))


EMPTY_RANGES = RangeSet()
