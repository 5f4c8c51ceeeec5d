"""Gives each object its scheduling key at one relay."""

from cachetools import FIFOCache

from polaris_relay.config.cluster import Settings
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.protocol.scheduling import MAX_TRACKED_OBJECTS, ReadoutTracker, SchedulingKey


class UrgencyTracker:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._readouts: ReadoutTracker[ObjectKey] = ReadoutTracker()
        self._resolved: FIFOCache[ObjectKey, None] = FIFOCache(MAX_TRACKED_OBJECTS)
        self._on_time: dict[ObjectKey, SchedulingKey] = {}
        """The objects that have no batch and are within their deadline."""

    def rank_object(self, key: ObjectKey, claimed: SchedulingKey, now: float) -> SchedulingKey:
        """Return the scheduling key to use, given the one that a message claims.

        A reference has no deadline of its own: it is as urgent as the image that waits for it.
        An image with a batch is backlog, unless it is requested as the input of a supplementary image.
        """
        if key.kind is ObjectKind.REFERENCE and claimed.is_fresh:
            return claimed
        readout_monotonic = self._readouts.record_readout(key, claimed.readout_monotonic)
        order = SchedulingKey(claimed.urgency, readout_monotonic)
        if key in self._resolved:
            return order if order.urgency is Urgency.REFERENCE else order.demote_to(Urgency.BACKLOG)
        best_order = SchedulingKey(Urgency.FRESH, readout_monotonic).apply_deadline(self._settings, now)
        if best_order.is_fresh:
            self._on_time[key] = best_order
        return order.demote_to(best_order.urgency)

    def get_fresh_readout(self, key: ObjectKey) -> float | None:
        """Return the readout time of an unresolved image within its deadline, else None."""
        return self._on_time[key].readout_monotonic if key in self._on_time else None

    def mark_resolved(self, key: ObjectKey) -> None:
        self._resolved[key] = None
        self._on_time.pop(key, None)

    def take_expired(self, now: float) -> list[ObjectKey]:
        """Return the objects that have passed their deadline since the last call."""
        expired = [
            key
            for key, order in self._on_time.items()
            if not order.apply_deadline(self._settings, now).is_fresh
        ]
        for key in expired:
            del self._on_time[key]
        return expired
