"""Grants the summit's free space to whole objects, as a condition of their upload plans.

Only a sealed object can be evicted, so uploads that shared the last free bytes would block each other.

Invariant: the missing files of all granted objects fit in the free space, unless only one object has a grant.
That one may exceed the free space, because its upload starts the eviction that lets it finish. While a
partial object needs less space, it must fit after the evictions, because neither can be evicted until it is
complete.

Only the active replica grants, because a refused client asks every replica. Grants are in memory. After
a restart, the objects that already have files are granted first.
"""

import itertools
import math
from collections import deque
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass

from polaris_relay.model.errors import StorageFullError
from polaris_relay.model.identifiers import ObjectKey

REQUEST_TIMEOUT_S = 5.0
"""A request leaves the queue if its client does not repeat it, and a grant ends if it is unused."""
_MIN_UPLOAD_BYTES_PER_S = 20e6
"""Extends the timeout of a grant by the time that one file may take."""
_MAX_UNKNOWN_GRANTS = 16
"""A replica that cannot grant assumes this many concurrent grants, each of the size of its own request."""
REPORT_DELAY_S = 1.0
"""A relay's report of its free space may omit the files that it stored this recently."""


@dataclass(slots=True)
class SpaceRequest:
    object_key: ObjectKey
    file_count: int
    missing_count: int
    total_bytes: int | None
    """Of all `file_count` files, if the client knows."""
    is_fresh: bool
    readout_time: float


@dataclass(slots=True)
class _Entry:
    request: SpaceRequest
    file_bytes: float
    """The mean size of a file."""
    activity_time: float
    """With a grant, when the object last got a file or was unable to. Else the time of the last request."""
    stored_bytes: int = 0
    is_granted: bool = False
    is_deferred: bool = False
    """It does not fit, and leaves the free space to a partial object. It reserves no space in the queue."""
    expiry_time: float = -math.inf
    """When its last grant ended unused, which puts it behind the other objects."""

    @property
    def missing_bytes(self) -> float:
        """The missing files may be larger than the mean."""
        request = self.request
        return max(request.missing_count * self.file_bytes, (request.total_bytes or 0) - self.stored_bytes)

    def sum_usable_bytes(self, relay_free_bytes: Collection[int]) -> float:
        return sum(size - size % self.file_bytes for size in relay_free_bytes)

    @property
    def queue_order(self) -> tuple[bool, float, bool, bool, float]:
        request = self.request
        has_no_files = request.missing_count == request.file_count and not self.stored_bytes
        return not self.is_granted, self.expiry_time, has_no_files, not request.is_fresh, request.readout_time


class SpaceGrants:
    def __init__(
        self,
        count_missing_files: Callable[[ObjectKey], int],
        sum_stored_bytes: Callable[[ObjectKey], int],
        estimate_missing_bytes: Callable[[], Mapping[ObjectKey, float]] = dict,
        list_evictable_bytes: Callable[[], list[int]] = list,
    ) -> None:
        """`estimate_missing_bytes` covers the objects that have some of their files, but not all.

        `list_evictable_bytes` has a size for each relay, in the order of `relay_free_bytes`.
        """
        self._list_evictable_bytes = list_evictable_bytes
        self._estimate_missing_bytes = estimate_missing_bytes
        self._sum_stored_bytes = sum_stored_bytes
        self._count_missing_files = count_missing_files
        self._entries: dict[ObjectKey, _Entry] = {}
        self._recent_writes: deque[tuple[float, float]] = deque()
        """The time and the size in bytes of the uploads of the last REPORT_DELAY_S."""
        self.file_bytes = 0.0
        """The latest known mean size of a file. It applies to a request without `total_bytes`."""

    def record_file_size(self, file_bytes: float) -> None:
        self.file_bytes = file_bytes

    def estimate_upload_bytes(self, keys: Iterable[ObjectKey]) -> int:
        """Return the size of the objects' missing files, each by its own file size if it has a request."""
        total_bytes = 0.0
        for key in keys:
            entry = self._entries.get(key)
            total_bytes += self._count_missing_files(key) * (entry.file_bytes if entry else self.file_bytes)
        return int(total_bytes)

    def is_waiting(self, key: ObjectKey, now: float) -> bool:
        """Whether the object's latest request for a grant was refused, and is recent."""
        if (entry := self._entries.get(key)) is None or entry.is_granted:
            return False
        return entry.expiry_time < entry.activity_time and now <= entry.activity_time + REQUEST_TIMEOUT_S

    def check_spare_space(
        self,
        request: SpaceRequest,
        relay_free_bytes: Collection[int],
        missing_count: int,
        *,
        is_reserved: bool,
    ) -> None:
        """For a replica that cannot grant: raise StorageFullError unless all `missing_count` files fit.

        `is_reserved` means that the active replica knows the object. Until then, it may be granting the same
        space to objects that `missing_count` omits.
        """
        file_bytes = max(self.file_bytes, (request.total_bytes or 0) / request.file_count)
        missing_count += 0 if is_reserved else _MAX_UNKNOWN_GRANTS * request.missing_count
        needed_bytes = (missing_count + len(relay_free_bytes)) * file_bytes
        if request.missing_count and needed_bytes > sum(relay_free_bytes):
            raise StorageFullError(f"only the active ledger can grant space to {request.object_key}")

    def request_grant(
        self,
        request: SpaceRequest,
        relay_free_bytes: Collection[int],
        now: float,
        sibling_keys: Iterable[ObjectKey] = (),
    ) -> None:
        """Return if the object may upload its missing files. Raises StorageFullError if it must wait.

        `sibling_keys` are the objects that may be uploading after a sibling's `check_spare_space`.
        """
        key = request.object_key
        if not request.missing_count:
            return
        self._update_entries(max(relay_free_bytes, default=math.inf), now)
        if request.total_bytes is not None:
            self.record_file_size(request.total_bytes / request.file_count)
        entry = self._entries.setdefault(key, _Entry(request, self.file_bytes, now))
        if entry.is_granted:
            return
        entry.request, entry.file_bytes, entry.activity_time = request, self.file_bytes, now
        entry.stored_bytes = self._sum_stored_bytes(key)
        entry.is_deferred = self._would_block_partial_object(entry, relay_free_bytes)
        order = entry.queue_order
        preceding = [
            item for item in self._entries.values() if item.queue_order < order and not item.is_deferred
        ]
        reserved_bytes = sum(other.missing_bytes for other in preceding)
        if relay_free_bytes:
            reserved_bytes += self.estimate_upload_bytes(
                item for item in sibling_keys if item not in self._entries
            )
        # A relay's last free bytes hold no whole file.
        free_bytes = sum(max(byte_count - entry.file_bytes, 0) for byte_count in relay_free_bytes)
        free_bytes = max(free_bytes - sum(byte_count for _, byte_count in self._recent_writes), 0)
        if entry.is_deferred or (reserved_bytes and reserved_bytes + entry.missing_bytes > free_bytes):
            raise StorageFullError(
                f"no space for {key} at the summit yet: needed_bytes={entry.missing_bytes:.0f} "
                f"free_bytes={free_bytes:.0f} preceding_object_count={len(preceding)}"
            )
        entry.is_granted = True

    def _would_block_partial_object(self, entry: _Entry, relay_free_bytes: Collection[int]) -> bool:
        """Whether `entry` exceeds the space that evictions can free, and a partial object needs less."""
        key = entry.request.object_key
        # A repair has no open submission, so only its upload starts an eviction.
        if not entry.file_bytes or not self._count_missing_files(key):
            return False
        usable_bytes = entry.sum_usable_bytes(relay_free_bytes)
        if entry.missing_bytes <= usable_bytes - sum(byte_count for _, byte_count in self._recent_writes):
            return False
        missing_bytes = self._estimate_missing_bytes()
        own_bytes = missing_bytes.get(key, entry.missing_bytes)
        uploading_keys = {
            item.request.object_key
            for item in self._entries.values()
            if item.is_granted and item.expiry_time == -math.inf
        }
        if not any(missing_bytes[other] < own_bytes for other in missing_bytes.keys() - uploading_keys):
            return False
        sizes = itertools.zip_longest(relay_free_bytes, self._list_evictable_bytes(), fillvalue=0)
        return entry.missing_bytes > entry.sum_usable_bytes([free + evictable for free, evictable in sizes])

    def _update_entries(self, max_free_bytes: float, now: float) -> None:
        while self._recent_writes and self._recent_writes[0][0] < now - REPORT_DELAY_S:
            self._recent_writes.popleft()
        is_full = all(max_free_bytes < entry.file_bytes for entry in self._entries.values())
        for key, entry in list(self._entries.items()):
            if entry.is_granted:
                self._update_grant(entry, max_free_bytes, now, is_full=is_full)
            if not entry.request.missing_count or (
                not entry.is_granted and now > entry.activity_time + REQUEST_TIMEOUT_S
            ):
                del self._entries[key]

    def _update_grant(self, entry: _Entry, max_free_bytes: float, now: float, *, is_full: bool) -> None:
        request = entry.request
        upload_s = entry.file_bytes / _MIN_UPLOAD_BYTES_PER_S if entry.file_bytes <= max_free_bytes else 0.0
        missing_count = self._count_missing_files(request.object_key)
        if missing_count < request.missing_count:
            previous_bytes, entry.stored_bytes = (
                entry.missing_bytes,
                self._sum_stored_bytes(request.object_key),
            )
            request.missing_count, entry.activity_time = missing_count, now
            self._recent_writes.append((now, previous_bytes - (entry.missing_bytes if missing_count else 0)))
        elif is_full:
            entry.activity_time = now
        elif now > entry.activity_time + REQUEST_TIMEOUT_S + upload_s:
            entry.is_granted, entry.expiry_time, entry.activity_time = False, now, now
