"""Immutable sets of integers stored as ranges: the blocks of a file and the counters of an epoch."""

import itertools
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
        limits = iter(self.boundaries)
        return itertools.chain.from_iterable(map(range, limits, limits))

    def __reversed__(self) -> Iterator[int]:
        for start, stop in reversed(self.ranges):
            yield from reversed(range(start, stop))

    def __or__(self, other: "RangeSet") -> "RangeSet":
        if len(self.boundaries) < len(other.boundaries):
            self, other = other, self
        return self._splice_ranges(other.boundaries, is_removal=False) if other.boundaries else self

    def __and__(self, other: "RangeSet") -> "RangeSet":
        if len(self.boundaries) < len(other.boundaries):
            self, other = other, self
        values = self.boundaries
        if values == other.boundaries:
            return self
        boundaries: list[int] = []
        limits, stop_index = iter(other.boundaries), 0
        for start in limits:
            stop = next(limits)
            start_index = bisect_right(values, start, stop_index)
            stop_index = bisect_left(values, stop, start_index)
            if start_index % 2:
                boundaries.append(start)
            boundaries += values[start_index:stop_index]
            if stop_index % 2:
                boundaries.append(stop)
        return RangeSet(tuple(boundaries)) if boundaries else EMPTY_RANGES

    def __sub__(self, other: "RangeSet") -> "RangeSet":
        values, removed = self.boundaries, other.boundaries
        if not values or not removed or removed[-1] <= values[0] or values[-1] <= removed[0]:
            return self
        if len(removed) > 4 * len(values):
            removed = (self & other).boundaries
        return EMPTY_RANGES if values == removed else self._splice_ranges(removed, is_removal=True)

    def __xor__(self, other: "RangeSet") -> "RangeSet":
        """Membership changes at each boundary of exactly one operand. No Python code runs for each range."""
        return RangeSet(tuple(sorted(set(self.boundaries).symmetric_difference(other.boundaries))))

    def _splice_ranges(self, spliced: tuple[int, ...], *, is_removal: bool) -> "RangeSet":
        """Add or remove each range of `spliced`, and copy the boundaries between them as slices."""
        values = self.boundaries
        if values == spliced:
            return self
        boundaries: list[int] = []
        limits, stop_index = iter(spliced), 0
        for start in limits:
            stop = next(limits)
            start_index = bisect_left(values, start, stop_index)
            boundaries += values[stop_index:start_index]
            stop_index = bisect_right(values, stop, start_index)
            # An odd index is inside a range of this set.
            if start_index % 2 == is_removal:
                boundaries.append(start)
            if stop_index % 2 == is_removal:
                boundaries.append(stop)
        result = (*boundaries, *values[stop_index:])
        return self if result == values else RangeSet(result)


EMPTY_RANGES = RangeSet()
