"""Grants the summit's free space to whole objects, as a condition of their upload plans.

Only a sealed object can be evicted, so uploads that shared the last free bytes would block each other.

Invariant: the missing files of all granted objects fit in the free space, unless only one object has a grant.
That one may exceed the free space, because its upload starts the eviction that lets it finish.

Only the active replica grants, because a refused client asks every replica. Grants are in memory. After
a restart, the objects that already have files are granted first.

The sums over objects are updated with each change, so no call visits every open object.
"""

import bisect
import itertools
import math
from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, replace

from polaris_relay.model.errors import StorageFullError
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.protocol.timers import Timers

REQUEST_TIMEOUT_S = 5.0
"""A request leaves the queue if its client does not repeat it, and a grant ends if it is unused."""
_MIN_UPLOAD_BYTES_PER_S = 20e6
"""Extends the timeout of a grant by the time that one file may take."""
_CHECK_INTERVAL_S = 0.5
_MAX_UNKNOWN_GRANTS = 16
"""A replica that cannot grant assumes this many concurrent grants, each of the size of its own request."""
REPORT_DELAY_S = 1.0
"""A relay's report of its free space may omit the files that it stored this recently."""

_QueueOrder = tuple[float, bool, bool, float]


@dataclass(slots=True)
class SpaceRequest:
    object_key: ObjectKey
    file_count: int
    missing_count: int
    total_bytes: int | None
    """Of all `file_count` files, if the client knows."""
    is_fresh: bool
    readout_time: float


@dataclass(frozen=True, slots=True)
class _Entry:
    request: SpaceRequest
    file_bytes: float
    """The mean size of a file."""
    activity_time: float
    """With a grant, when the object last got a file or was unable to. Else the time of the last request."""
    stored_bytes: int = 0
    is_granted: bool = False
    expiry_time: float = -math.inf
    """When its last grant ended unused, which puts it behind the other objects."""

    @property
    def missing_bytes(self) -> int:
        """The missing files may be larger than the mean."""
        by_mean_bytes = round(self.request.missing_count * self.file_bytes)
        return max(by_mean_bytes, (self.request.total_bytes or 0) - self.stored_bytes)

    @property
    def queue_order(self) -> _QueueOrder:
        request = self.request
        has_no_files = request.missing_count == request.file_count and not self.stored_bytes
        return self.expiry_time, has_no_files, not request.is_fresh, request.readout_time


class _Sum:
    """One value for each object, and their total."""

    def __init__(self) -> None:
        self.total = 0
        self._values: dict[ObjectKey, int] = {}

    def set_value(self, key: ObjectKey, value: int) -> None:
        self.total += value - self._values.pop(key, 0)
        if value:
            self._values[key] = value


class SpaceGrants:
    def __init__(
        self,
        count_missing_files: Callable[[ObjectKey], int],
        sum_stored_bytes: Callable[[ObjectKey], int],
        get_sibling_progress_time: Callable[[ObjectKey], float] = lambda key: -math.inf,
    ) -> None:
        """`get_sibling_progress_time` is finite for an object that was declared at another replica."""
        self._count_missing_files = count_missing_files
        self._sum_stored_bytes = sum_stored_bytes
        self._get_sibling_progress_time = get_sibling_progress_time
        self._entries: dict[ObjectKey, _Entry] = {}
        self._queue: list[tuple[_QueueOrder, ObjectKey]] = []
        """The entries without a grant, sorted."""
        self._queued_sizes: list[int] = []
        """Their `missing_bytes`, sorted."""
        self._changed_keys: dict[ObjectKey, None] = {}
        self._timeouts, self._sibling_checks = Timers[ObjectKey](), Timers[ObjectKey]()
        self._granted_bytes, self._missing_count = _Sum(), _Sum()
        self._requested_bytes = _Sum()
        """The missing files of the open objects that have an entry."""
        self._unrequested_count = _Sum()
        """The missing files of the other open objects."""
        self._sibling_count = _Sum()
        """Those of them that may be arriving after a sibling's `check_spare_space`."""
        self._recent_writes: deque[tuple[float, int]] = deque()
        """The time and the size in bytes of the uploads of the last REPORT_DELAY_S."""
        self._recent_bytes = 0
        self.file_bytes = 0.0
        """The latest known mean size of a file. It applies to a request without `total_bytes`."""

    def record_file_size(self, file_bytes: float) -> None:
        self.file_bytes = file_bytes

    def record_change(self, key: ObjectKey) -> None:
        """Call this when the result of a callback may have changed for `key`."""
        self._changed_keys[key] = None

    def estimate_upload_bytes(self, now: float) -> int:
        """Return the size of all missing files, by their object's own file size if it has a request."""
        self._apply_changes(now)
        return self._requested_bytes.total + int(self._unrequested_count.total * self.file_bytes)

    def is_waiting(self, key: ObjectKey, now: float) -> bool:
        """Whether the object's latest request for a grant was refused, and is recent."""
        if (entry := self._entries.get(key)) is None or entry.is_granted:
            return False
        return entry.expiry_time < entry.activity_time and now <= entry.activity_time + REQUEST_TIMEOUT_S

    def check_spare_space(
        self, request: SpaceRequest, relay_free_bytes: Collection[int], now: float, *, is_reserved: bool
    ) -> None:
        """For a replica that cannot grant: raise StorageFullError unless all missing files fit.

        `is_reserved` means that the active replica knows the object. Until then, it may be granting the same
        space to objects that this replica does not know.
        """
        self.record_change(request.object_key)
        self._apply_changes(now)
        file_bytes = max(self.file_bytes, (request.total_bytes or 0) / request.file_count)
        unknown_count = 0 if is_reserved else _MAX_UNKNOWN_GRANTS * request.missing_count
        needed_bytes = (self._missing_count.total + unknown_count + len(relay_free_bytes)) * file_bytes
        if request.missing_count and needed_bytes > sum(relay_free_bytes):
            raise StorageFullError(f"only the active ledger can grant space to {request.object_key}")

    def request_grant(self, request: SpaceRequest, relay_free_bytes: Collection[int], now: float) -> None:
        """Return if the object may upload its missing files. Raises StorageFullError if it must wait."""
        key = request.object_key
        if not request.missing_count:
            return
        self._apply_changes(now)
        self._expire_entries(relay_free_bytes or [math.inf], now)
        if request.total_bytes is not None:
            self.record_file_size(request.total_bytes / request.file_count)
        self.record_change(key)
        if (previous := self._entries.get(key)) and previous.is_granted:
            return
        expiry_time = previous.expiry_time if previous else -math.inf
        entry = _Entry(request, self.file_bytes, now, self._sum_stored_bytes(key), expiry_time=expiry_time)
        self._set_entry(key, entry)
        self._sibling_count.set_value(key, 0)
        # A relay's last free bytes hold no whole file.
        free_bytes = sum(max(byte_count - entry.file_bytes, 0) for byte_count in relay_free_bytes)
        free_bytes = max(free_bytes - self._recent_bytes, 0)
        reserved_bytes = self._granted_bytes.total
        reserved_bytes += int(self._sibling_count.total * self.file_bytes) if relay_free_bytes else 0
        preceding_count = bisect.bisect_left(self._queue, (entry.queue_order,))
        preceding_sizes = (self._entries[self._queue[i][1]].missing_bytes for i in range(preceding_count))
        totals = itertools.accumulate(preceding_sizes, initial=reserved_bytes)
        if any(total and total + entry.missing_bytes > free_bytes for total in totals):
            raise StorageFullError(
                f"no space for {key} at the summit yet: needed_bytes={entry.missing_bytes} "
                f"free_bytes={free_bytes:.0f} granted_bytes={reserved_bytes} queue_index={preceding_count}"
            )
        self._set_entry(key, replace(entry, is_granted=True))

    def _set_entry(self, key: ObjectKey, entry: _Entry | None) -> None:
        if (previous := self._entries.pop(key, None)) and not previous.is_granted:
            del self._queued_sizes[bisect.bisect_left(self._queued_sizes, previous.missing_bytes)]
            del self._queue[bisect.bisect_left(self._queue, (previous.queue_order, key))]
        self._granted_bytes.set_value(key, entry.missing_bytes if entry and entry.is_granted else 0)
        if entry:
            self._entries[key] = entry
            delay_s = _CHECK_INTERVAL_S if entry.is_granted else REQUEST_TIMEOUT_S
            self._timeouts.schedule_item(key, entry.activity_time + delay_s)
            if not entry.is_granted:
                bisect.insort(self._queued_sizes, entry.missing_bytes)
                bisect.insort(self._queue, (entry.queue_order, key))

    def _apply_changes(self, now: float) -> None:
        while self._recent_writes and self._recent_writes[0][0] < now - REPORT_DELAY_S:
            self._recent_bytes -= self._recent_writes.popleft()[1]
        keys, self._changed_keys = self._changed_keys, {}
        for key in keys | dict.fromkeys(self._sibling_checks.take_due_items(now)):
            count, entry = self._count_missing_files(key), self._entries.get(key)
            if entry and entry.is_granted and count < entry.request.missing_count:
                self._record_upload(entry, count, now)
            self._missing_count.set_value(key, count)
            self._requested_bytes.set_value(key, int(count * entry.file_bytes) if entry else 0)
            self._unrequested_count.set_value(key, 0 if entry else count)
            progress_time = self._get_sibling_progress_time(key) if count and not entry else -math.inf
            self._sibling_count.set_value(key, count if now < progress_time + REQUEST_TIMEOUT_S else 0)
            if progress_time > -math.inf:
                timeout_time = progress_time + REQUEST_TIMEOUT_S
                check_time = timeout_time if now < timeout_time else now + REQUEST_TIMEOUT_S
                self._sibling_checks.schedule_item(key, check_time)

    def _record_upload(self, entry: _Entry, missing_count: int, now: float) -> None:
        key, request = entry.request.object_key, replace(entry.request, missing_count=missing_count)
        updated = replace(entry, request=request, activity_time=now, stored_bytes=self._sum_stored_bytes(key))
        written_bytes = entry.missing_bytes - (updated.missing_bytes if missing_count else 0)
        self._recent_writes.append((now, written_bytes))
        self._recent_bytes += written_bytes
        self._set_entry(key, updated if missing_count else None)

    def _expire_entries(self, relay_free_bytes: Collection[float], now: float) -> None:
        """A grant that waits for an eviction does not expire, unless a queued object fits without one."""
        max_free_bytes = max(relay_free_bytes)
        is_queue_blocked = not self._queued_sizes or self._queued_sizes[0] > sum(relay_free_bytes)
        for key in self._timeouts.take_due_items(now):
            if (entry := self._entries.get(key)) is None:
                continue
            # At least one missing file is this large, and at least one is no larger.
            file_bytes = entry.missing_bytes / entry.request.missing_count
            has_space = file_bytes <= max_free_bytes
            upload_s = file_bytes / _MIN_UPLOAD_BYTES_PER_S if entry.is_granted and has_space else 0.0
            if entry.is_granted and not has_space and is_queue_blocked:
                self._set_entry(key, replace(entry, activity_time=now))
            elif now <= entry.activity_time + REQUEST_TIMEOUT_S + upload_s:
                self._timeouts.schedule_item(key, now + _CHECK_INTERVAL_S)
            else:
                queued = replace(entry, is_granted=False, expiry_time=now, activity_time=now)
                self._set_entry(key, queued if entry.is_granted else None)
                self.record_change(key)
