"""Orders a site's evictions relative to the audit's status requests."""

from pathlib import Path

from polaris_relay.model.identifiers import ObjectKey


class EvictionLog:
    """Reads the append-only log of a ledger, which logs each eviction before any file is deleted.

    Events are ordered by byte offset, because a clock step changes the log's timestamps. A `request_offset`
    is the result of `get_end_offset` before a status request was sent.
    """

    def __init__(self, log_path: Path) -> None:
        self._log_path = log_path
        self._intact_offsets: dict[ObjectKey, int] = {}

    def get_end_offset(self) -> int:
        return self._log_path.stat().st_size

    def record_intact_object(self, key: ObjectKey, request_offset: int) -> None:
        """Record that every file was intact. The first eviction after `request_offset` invalidates this."""
        self._intact_offsets[key] = max(request_offset, self._intact_offsets.get(key, 0))

    def is_evicted_after(self, key: ObjectKey, request_offset: int) -> bool:
        """Whether the object was verified as intact, and its next eviction follows `request_offset`."""
        if key not in self._intact_offsets:
            return False
        message = f'"message": "evicting {key} for lack of space"'.encode()
        log = self._log_path.read_bytes()
        message_offset = log.find(message, self._intact_offsets[key])
        return message_offset >= 0 and log.rfind(b"\n", 0, message_offset) + 1 >= request_offset
