"""A relay's memory of how old recent objects are, and of which images are no longer urgent."""

from cachetools import FIFOCache

from polaris_relay.model.custody_messages import Urgency
from polaris_relay.model.identifiers import ObjectKey, ObjectKind

MAX_TRACKED_OBJECTS = 16_384


class UrgencyTracker:
    def __init__(self, deadline_s: float) -> None:
        self._deadline_s = deadline_s
        self._readouts: FIFOCache[ObjectKey, float] = FIFOCache(MAX_TRACKED_OBJECTS)
        self._resolved: FIFOCache[ObjectKey, None] = FIFOCache(MAX_TRACKED_OBJECTS)
        self._fresh_deadlines: dict[ObjectKey, float] = {}

    def rank_object(
        self, key: ObjectKey, claimed: Urgency, readout: float, now: float
    ) -> tuple[Urgency, float]:
        """Return the urgency and readout time to use, given those that a message claims.

        The first readout time stands, so that the files of one object keep their order of arrival.
        A reference has no deadline of its own: it is as urgent as the image that waits for it.
        An image with a batch is backlog, unless it is requested as the input of a supplementary image.
        """
        if key.kind is ObjectKind.REFERENCE and claimed is Urgency.FRESH:
            return claimed, readout
        readout = self._readouts.setdefault(key, readout)
        if key in self._resolved:
            return claimed if claimed is Urgency.REFERENCE else max(claimed, Urgency.BACKLOG), readout
        if now >= readout + self._deadline_s:
            return max(claimed, Urgency.UNPROCESSED), readout
        self._fresh_deadlines[key] = readout + self._deadline_s
        return claimed, readout

    def get_fresh_readout(self, key: ObjectKey) -> float | None:
        """Return the readout time of an unresolved image within its deadline, else None."""
        return self._readouts.get(key) if key in self._fresh_deadlines else None

    def mark_resolved(self, key: ObjectKey) -> None:
        self._resolved[key] = None
        self._fresh_deadlines.pop(key, None)

    def take_expired(self, now: float) -> list[ObjectKey]:
        """Return the objects that have passed their deadline since the last call."""
        expired = [key for key, deadline in self._fresh_deadlines.items() if deadline <= now]
        for key in expired:
            del self._fresh_deadlines[key]
        return expired
