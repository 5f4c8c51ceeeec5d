"""Gives each object its scheduling key at one relay."""

import heapq
import itertools

from cachetools import FIFOCache

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.scheduling import MAX_TRACKED_OBJECTS, ReadoutTracker, SchedulingKey


class UrgencyTracker:
    def __init__(self, config: ClusterConfig) -> None:
        self._config = config
        self._readouts: ReadoutTracker[ObjectKey] = ReadoutTracker()
        self._resolved: FIFOCache[ObjectKey, None] = FIFOCache(MAX_TRACKED_OBJECTS)
        self._on_time: dict[ObjectKey, float] = {}
        """The readout of each object that has no batch and is within its deadline."""
        self._deadlines: list[tuple[float, int, ObjectKey]] = []
        """A heap. It also has the objects that were resolved before their deadline."""
        self._counter = itertools.count()

    def rank_object(self, key: ObjectKey, claimed: SchedulingKey, now: float) -> SchedulingKey:
        """Return the scheduling key to use, given the one that a message claims.

        A reference has no deadline of its own: it is as urgent as the image that waits for it.
        An image with a batch is backlog, unless it is requested as the input of a supplementary image.
        """
        if key.kind is ObjectKind.REFERENCE and claimed.is_fresh:
            return claimed
        readout_monotonic = self._on_time.get(key)
        if readout_monotonic is None:
            readout_monotonic = self._readouts.record_readout(key, claimed.readout_monotonic)
        order = SchedulingKey(claimed.urgency, readout_monotonic, claimed.instrument)
        if key not in self._on_time and key in self._resolved:
            return order if order.urgency is Urgency.REFERENCE else order.demote_to(Urgency.BACKLOG)
        deadline = readout_monotonic + self._config.get_deadline_s(claimed.instrument)
        if now >= deadline:
            return order.demote_to(Urgency.UNPROCESSED)
        if key not in self._on_time:
            self._on_time[key] = readout_monotonic
            heapq.heappush(self._deadlines, (deadline, next(self._counter), key))
        return order

    def get_fresh_readout(self, key: ObjectKey) -> float | None:
        """Return the readout time of an unresolved image within its deadline, else None."""
        return self._on_time.get(key)

    def mark_resolved(self, key: ObjectKey) -> None:
        self._resolved[key] = None
        self._on_time.pop(key, None)

    def take_expired(self, now: float) -> list[ObjectKey]:
        """Return the objects that have passed their deadline since the last call."""
        expired = []
        while self._deadlines and self._deadlines[0][0] <= now:
            *_, key = heapq.heappop(self._deadlines)
            if self._on_time.pop(key, None) is not None:
                expired.append(key)
        return expired
