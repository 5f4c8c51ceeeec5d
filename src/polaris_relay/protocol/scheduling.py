"""The order in which queues serve objects, the alert deadline, and the rule for slow relays. Sans-I/O."""

import math
from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, NamedTuple, Self, TypeVar

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.protocol.custody_messages import Urgency

MAX_TRACKED_OBJECTS = 16_384
MIN_STRAGGLER_GRACE_S = 1.5

_Key = TypeVar("_Key", bound=Hashable)


class SchedulingKey(NamedTuple):
    """Queues serve the most urgent class first, and of each instrument in it the oldest readout."""

    urgency: Urgency
    readout_monotonic: float
    instrument: str = ""

    @property
    def is_fresh(self) -> bool:
        return self.urgency is Urgency.FRESH

    def demote_to(self, urgency: Urgency) -> Self:
        """Return a key that is at most as urgent as `urgency`."""
        return self._replace(urgency=max(self.urgency, urgency))

    def apply_deadline(self, config: ClusterConfig, now: float) -> Self:
        """Return the key at time `now`. A fresh object becomes UNPROCESSED at its deadline."""
        is_on_time = now - self.readout_monotonic < config.get_deadline_s(self.instrument)
        return self if is_on_time else self.demote_to(Urgency.UNPROCESSED)


class ReadoutTracker(Generic[_Key]):
    """The readout times of recent objects on this host's monotonic clock.

    Each message implies a slightly different time. The first is kept, so an object's files sort together.
    """

    def __init__(self) -> None:
        self._times: OrderedDict[_Key, float] = OrderedDict()

    def record_readout(self, key: _Key, readout_monotonic: float) -> float:
        """Return the first time that was recorded for `key`."""
        if len(self._times) >= MAX_TRACKED_OBJECTS and key not in self._times:
            self._times.popitem(last=False)
        return self._times.setdefault(key, readout_monotonic)

    def list_keys(self) -> list[_Key]:
        return list(self._times)

    def get_readout(self, key: _Key) -> float | None:
        return self._times.get(key)

    def get_age_s(self, key: _Key, now: float) -> float | None:
        return now - self._times[key] if key in self._times else None


class StragglerDetector:
    """Once half of the relays have finished their share of an image, the others get as long again."""

    def __init__(self) -> None:
        self._timeout_time = math.inf

    def record_progress(self, idle_count: int, busy_count: int, share_duration_s: float, now: float) -> None:
        """`share_duration_s` is the time that the `idle_count` relays have needed for their shares."""
        if idle_count >= busy_count:
            self._timeout_time = min(self._timeout_time, now + max(share_duration_s, MIN_STRAGGLER_GRACE_S))

    def has_timed_out(self, now: float) -> bool:
        """Return whether the relays that are still busy are stragglers."""
        return now >= self._timeout_time
