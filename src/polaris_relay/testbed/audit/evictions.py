"""Finds the time of the eviction that follows a status request."""

import json
from collections.abc import Collection
from datetime import datetime
from pathlib import Path

from polaris_relay.model.identifiers import ObjectKey

_TIMESTAMP_RESOLUTION_S = 0.001


class EvictionLog:
    """Reads the append-only log of a ledger, which logs each eviction before any file is deleted."""

    def __init__(self, log_path: Path, clock_offsets_s: Collection[int]) -> None:
        """`clock_offsets_s` holds every offset that the ledger's wall clock has had, and may grow."""
        self._log_path = log_path
        self._clock_offsets_s = clock_offsets_s

    def get_end_offset(self) -> int:
        return self._log_path.stat().st_size

    def find_eviction_time(self, key: ObjectKey, start_offset: int, start_time: float) -> float | None:
        """Return the true Unix time of the first eviction of `key` logged after the byte `start_offset`.

        `start_time` is the Unix time just before `get_end_offset` returned `start_offset`.
        """
        with self._log_path.open("rb") as log_file:
            log_file.seek(start_offset)
            message = f'"evicting {key} for lack of space"'.encode()
            if (line := next((line for line in log_file if message in line), None)) is None:
                return None
        logged_time = datetime.fromisoformat(json.loads(line)["time"]).timestamp()
        times = (logged_time - offset_s for offset_s in tuple(self._clock_offsets_s))
        return min((time for time in times if time >= start_time - _TIMESTAMP_RESOLUTION_S), default=None)
