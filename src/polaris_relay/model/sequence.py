"""Sequence numbers, and the compact sets of them behind cursors, receipts and reconciliation."""

import operator
import random
from collections.abc import Callable, Iterable, Iterator
from typing import Annotated

import msgspec

from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet

_EPOCH_ORIGIN_TIME = 1_700_000_000
_EPOCH_TIME_UNIT_S = 2
_EPOCH_RANDOM_BITS = 32


def create_epoch(wall_time: float, rng: random.Random, previous_epoch: int = 0) -> int:
    """Return a 63-bit epoch above `previous_epoch`. Random bits make it unique; time bits only order it."""
    unit_count = int((wall_time - _EPOCH_ORIGIN_TIME) / _EPOCH_TIME_UNIT_S)
    time_bits = max(unit_count, (previous_epoch >> _EPOCH_RANDOM_BITS) + 1) % 2**31
    return time_bits << _EPOCH_RANDOM_BITS | rng.getrandbits(_EPOCH_RANDOM_BITS)


class SequenceNumber(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Names one sealed manifest.

    Each incarnation of the summit ledger draws one epoch for images and another for every other
    manifest, so the numbers of consecutive batches are contiguous.
    """

    epoch: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
    counter: Annotated[int, msgspec.Meta(ge=0, lt=2**40)]

    def __str__(self) -> str:
        return f"{self.epoch:016x}-{self.counter}"


class SequenceSet(msgspec.Struct, frozen=True, array_like=True):
    """An immutable set of sequence numbers. Iteration is lazy, oldest first.

    After years a set has a thousand epochs, and the other operand is either small or nearly equal. The
    operators do no range arithmetic on the remaining epochs (journal/decisions/catalog-scale.md).
    """

    epochs: dict[int, RangeSet] = {}
    """Counters by epoch. No value is empty."""

    @classmethod
    def from_numbers(cls, numbers: Iterable[SequenceNumber]) -> "SequenceSet":
        epochs: dict[int, list[int]] = {}
        for number in numbers:
            epochs.setdefault(number.epoch, []).append(number.counter)
        return cls({epoch: RangeSet.from_values(epochs[epoch]) for epoch in sorted(epochs)})

    def with_number(self, number: SequenceNumber) -> "SequenceSet":
        return self | SequenceSet.from_numbers([number])

    def without_number(self, number: SequenceNumber) -> "SequenceSet":
        return self - SequenceSet.from_numbers([number])

    def with_membership(self, number: SequenceNumber, is_member: bool) -> "SequenceSet":
        if (number in self) == is_member:
            return self
        return self.with_number(number) if is_member else self.without_number(number)

    def select_epochs(self, epochs: Iterable[int]) -> "SequenceSet":
        return SequenceSet({epoch: self.epochs[epoch] for epoch in epochs if epoch in self.epochs})

    def __bool__(self) -> bool:
        return bool(self.epochs)

    def __len__(self) -> int:
        return sum(map(len, self.epochs.values()))

    def __contains__(self, number: SequenceNumber) -> bool:
        return number.counter in self.epochs.get(number.epoch, EMPTY_RANGES)

    def __iter__(self) -> Iterator[SequenceNumber]:
        for epoch in sorted(self.epochs):
            for counter in self.epochs[epoch]:
                yield SequenceNumber(epoch, counter)

    def __reversed__(self) -> Iterator[SequenceNumber]:
        for epoch in sorted(self.epochs, reverse=True):
            for counter in reversed(self.epochs[epoch]):
                yield SequenceNumber(epoch, counter)

    def __or__(self, other: "SequenceSet") -> "SequenceSet":
        if len(self.epochs) < len(other.epochs):
            return other | self
        merged = other._combine_differing(self, operator.or_)
        return SequenceSet(self.epochs | merged) if merged else self

    def __and__(self, other: "SequenceSet") -> "SequenceSet":
        return other & self if len(other.epochs) < len(self.epochs) else self - (self - other)

    def __sub__(self, other: "SequenceSet") -> "SequenceSet":
        if not (self.epochs and other.epochs):
            return self
        if len(self.epochs) <= 2 * len(other.epochs):
            remainders = self._combine_differing(other, operator.sub)
            return SequenceSet({epoch: counters for epoch, counters in remainders.items() if counters})
        epochs = self.epochs.copy()
        for epoch in self.epochs.keys() & other.epochs.keys():
            epochs[epoch] -= other.epochs[epoch]
            if not epochs[epoch].boundaries:
                del epochs[epoch]
        return SequenceSet(epochs)

    def _combine_differing(
        self, other: "SequenceSet", combine: Callable[[RangeSet, RangeSet], RangeSet]
    ) -> dict[int, RangeSet]:
        """Apply `combine` to each epoch of this set in which `other` has different counters."""
        if self.epochs == other.epochs:
            return {}
        get_counters = other.epochs.get
        return {
            epoch: combine(counters, get_counters(epoch, EMPTY_RANGES))
            for epoch, counters in self.epochs.items()
            if counters != get_counters(epoch)
        }


EMPTY_SEQUENCES = SequenceSet()
