"""Immutable sets of integers stored as ranges: the blocks of a file and the counters of an epoch."""

import operator
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator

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

    @classmethod
    def from_values(cls, values: Iterable[int]) -> "RangeSet":
        boundaries: list[int] = []
        for value in sorted(set(values)):
            if boundaries and boundaries[-1] == value:
                boundaries[-1] += 1
            else:
                boundaries += (value, value + 1)
        return cls(tuple(boundaries))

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
        return self._splice_ranges(other, is_removal=False)

    def __and__(self, other: "RangeSet") -> "RangeSet":
        return self - (self - other)

    def __sub__(self, other: "RangeSet") -> "RangeSet":
        return self._splice_ranges(other, is_removal=True)

    def _splice_ranges(self, other: "RangeSet", *, is_removal: bool) -> "RangeSet":
        """Add or remove each range of `other`, and copy the boundaries between them as slices."""
        values = self.boundaries
        if not other.boundaries:
            return self
        if not values or other.boundaries == values:
            return EMPTY_RANGES if is_removal else self or other
        boundaries: list[int] = []
        stop_index = 0
        for start, stop in other.ranges:
            start_index = bisect_left(values, start, stop_index)
            boundaries += values[stop_index:start_index]
            stop_index = bisect_right(values, stop, start_index)
            # An odd index is inside a range of this set.
            if start_index % 2 == is_removal:
                boundaries.append(start)
            if stop_index % 2 == is_removal:
                boundaries.append(stop)
        return RangeSet((*boundaries, *values[stop_index:]))


EMPTY_RANGES = RangeSet()
