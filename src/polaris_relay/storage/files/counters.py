"""Cumulative statistics of a file store."""

import threading

_NAMES = (
    "stored_bytes",
    "copied_bytes",
    "stored_files",
    "duplicate_bytes",
    "transit_bytes",
    "refused_chunks",
    "adopted_files",
    "lost_files",
    "quarantined_files",
    "deleted_files",
)


class StoreCounters:
    def __init__(self) -> None:
        self.values = dict.fromkeys(_NAMES, 0)
        self._mutex = threading.Lock()

    def increment(self, name: str, amount: int = 1) -> None:
        with self._mutex:
            self.values[name] += amount

    def add_written_bytes(self, byte_count: int, *, is_copy: bool) -> None:
        """`stored_bytes` counts what the site has gained, so a copy from a sibling relay is counted apart."""
        self.increment("copied_bytes" if is_copy else "stored_bytes", byte_count)
