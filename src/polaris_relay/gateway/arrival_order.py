"""The intervals in which recent batches reached the gateway. All workers compute the same ones.

Sequence numbers do not give that order, because a large cluster draws them from dozens of epochs at once.
"""

from polaris_relay.model.sequence import SequenceNumber, SequenceSet

_REMEMBERED_INTERVALS = 1024
_MAX_SPAN_INTERVALS = 32


class ArrivalOrder:
    def __init__(self) -> None:
        self._batches: dict[int, list[SequenceNumber]] = {}
        self._intervals: dict[tuple[int, int], int] = {}
        """By epoch and counter."""

    def add_batch(self, sequence: SequenceNumber, interval: int) -> None:
        if self._intervals.get(key := (sequence.epoch, sequence.counter)) is not None:
            return
        self._intervals[key] = interval
        self._batches.setdefault(interval, []).append(sequence)
        if len(self._batches) > _REMEMBERED_INTERVALS:
            for item in self._batches.pop(next(iter(self._batches))):
                del self._intervals[item.epoch, item.counter]

    def list_batches(self, interval: int) -> list[SequenceNumber]:
        return sorted(self._batches.get(interval, ()))

    def find_oldest_interval(self, pending: SequenceSet) -> int | None:
        """Only the first batch of each epoch counts. Returns None if the interval of one is unknown."""
        keys = [(epoch, counters.boundaries[0]) for epoch, counters in pending.epochs.items()]
        try:
            return min(map(self._intervals.__getitem__, keys), default=None)
        except KeyError:
            return None

    def find_oldest_span(self, pending: SequenceSet, max_count: int) -> list[SequenceNumber]:
        """Return the longest aligned block of intervals with the oldest batch and at most `max_count`."""
        if (interval := self.find_oldest_interval(pending)) is None:
            return []
        size = _MAX_SPAN_INTERVALS
        while size:
            block = range(start := interval // size * size, start + size)
            if sum(len(self._batches.get(item, ())) for item in block) <= max_count:
                return [sequence for item in block for sequence in self.list_batches(item)]
            size //= 2
        return []
