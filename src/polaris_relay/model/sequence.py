"""Sequence numbers, and the compact sets of them behind cursors, receipts and reconciliation."""

import random
from bisect import bisect_right
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Annotated

import msgspec

from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet

_EPOCH_ORIGIN_TIME = 1_700_000_000
_EPOCH_TIME_UNIT_S = 2
_EPOCH_RANDOM_BITS = 32
_MIN_CACHED_EPOCHS = 128
_MAX_CACHED_EPOCHS = 1_000_000
_MAX_CACHED_RESULTS = 256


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
        counters = self.epochs.get(number.epoch, EMPTY_RANGES).boundaries
        if counters and counters[-1] == number.counter:
            return SequenceSet(self.epochs | {number.epoch: RangeSet((*counters[:-1], number.counter + 1))})
        return self | SequenceSet({number.epoch: RangeSet((number.counter, number.counter + 1))})

    def without_number(self, number: SequenceNumber) -> "SequenceSet":
        return self - SequenceSet({number.epoch: RangeSet((number.counter, number.counter + 1))})

    def with_membership(self, number: SequenceNumber, is_member: bool) -> "SequenceSet":
        if (number in self) == is_member:
            return self
        return self.with_number(number) if is_member else self.without_number(number)

    def select_epochs(self, epochs: Iterable[int]) -> "SequenceSet":
        return SequenceSet({epoch: self.epochs[epoch] for epoch in epochs if epoch in self.epochs})

    def omit_epochs(self, epochs: Collection[int]) -> "SequenceSet":
        return self.select_epochs(epoch for epoch in self.epochs if epoch not in epochs) if epochs else self

    def list_changes(self, previous: "SequenceSet") -> dict[int, RangeSet]:
        """Return the counters of each epoch that differs from `previous`. They may be empty."""
        own, others = self.epochs, previous.epochs
        if own is others:
            return {}
        return {epoch: own.get(epoch, EMPTY_RANGES) for epoch, _ in own.items() ^ others.items()}

    def apply_changes(self, changes: dict[int, RangeSet]) -> "SequenceSet":
        """The inverse of `list_changes`. The other epochs keep their objects, which compare quickly."""
        if not changes:
            return self
        epochs = self.epochs | changes
        for epoch, counters in changes.items():
            if not counters.boundaries:
                del epochs[epoch]
        return SequenceSet(epochs)

    def __bool__(self) -> bool:
        return bool(self.epochs)

    def __len__(self) -> int:
        return sum(map(len, self.epochs.values()))

    def __contains__(self, number: SequenceNumber) -> bool:
        return bisect_right(self.epochs.get(number.epoch, EMPTY_RANGES).boundaries, number.counter) % 2 == 1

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
            self, other = other, self
        if len(other.epochs) < _MIN_CACHED_EPOCHS:
            return self._unite(other)
        return _apply_cached(SequenceSet._unite, self, other)

    def _unite(self, other: "SequenceSet") -> "SequenceSet":
        own = self.epochs
        if not other.epochs or own == other.epochs:
            return self
        merged = {}
        for epoch, counters in other.epochs.items():
            if (known := own.get(epoch)) is None:
                merged[epoch] = counters
            elif known.boundaries != counters.boundaries and (union := known | counters) is not known:
                merged[epoch] = union
        return SequenceSet(own | merged) if merged else self

    def __and__(self, other: "SequenceSet") -> "SequenceSet":
        if len(other.epochs) < len(self.epochs):
            self, other = other, self
        if len(self.epochs) < _MIN_CACHED_EPOCHS:
            return self._intersect(other)
        return _apply_cached(SequenceSet._intersect, self, other)

    def _intersect(self, other: "SequenceSet") -> "SequenceSet":
        others = other.epochs
        if not self.epochs or self.epochs == others:
            return self
        epochs = {}
        for epoch, counters in self.epochs.items():
            if (kept := others.get(epoch)) is not None and (
                kept.boundaries == counters.boundaries or (kept := kept & counters).boundaries
            ):
                epochs[epoch] = kept
        return SequenceSet(epochs)

    def __sub__(self, other: "SequenceSet") -> "SequenceSet":
        if not (self.epochs and other.epochs):
            return self
        if len(self.epochs) < _MIN_CACHED_EPOCHS:
            return self._subtract(other)
        return _apply_cached(SequenceSet._subtract, self, other)

    def _subtract(self, other: "SequenceSet") -> "SequenceSet":
        own, others = self.epochs, other.epochs
        if own == others:
            return EMPTY_SEQUENCES
        if len(own) > 2 * len(others):
            epochs = own.copy()
            for epoch in own.keys() & others.keys():
                epochs[epoch] -= others[epoch]
                if not epochs[epoch].boundaries:
                    del epochs[epoch]
            return SequenceSet(epochs)
        epochs = {}
        for epoch, counters in own.items():
            if (removed := others.get(epoch)) is None or (
                removed.boundaries != counters.boundaries and (counters := counters - removed).boundaries
            ):
                epochs[epoch] = counters
        return SequenceSet(epochs)

    def __xor__(self, other: "SequenceSet") -> "SequenceSet":
        own, others = self.epochs, other.epochs
        if own == others:
            return EMPTY_SEQUENCES
        pairs = (
            (epoch, own.get(epoch, EMPTY_RANGES), others.get(epoch, EMPTY_RANGES)) for epoch in own | others
        )
        return SequenceSet({epoch: first ^ second for epoch, first, second in pairs if first != second})


EMPTY_SEQUENCES = SequenceSet()
_Operation = Callable[[SequenceSet, SequenceSet], SequenceSet]
_results: dict[tuple[_Operation, int, int], tuple[SequenceSet, SequenceSet, SequenceSet]] = {}
"""By the IDs of the operands. A value also has the operands, so that no other object gets their IDs."""


def _apply_cached(operation: _Operation, first: SequenceSet, second: SequenceSet) -> SequenceSet:
    """Each tick of a node repeats the same operations on the same sets, most of which have not changed."""
    if (item := _results.get(key := (operation, id(first), id(second)))) is None:
        epoch_count = max(len(first.epochs), len(second.epochs))
        if len(_results) >= min(_MAX_CACHED_RESULTS, _MAX_CACHED_EPOCHS // epoch_count):
            _results.clear()
        item = _results[key] = operation(first, second), first, second
    return item[0]
