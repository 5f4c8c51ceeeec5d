"""Periodic work of a file store: catalog commits, detection of deleted files, and garbage collection."""

import contextlib
import itertools
import logging
import math
import time

from polaris_relay.model.errors import RetryableError
from polaris_relay.storage.files.chunk_store import ChunkStore
from polaris_relay.storage.files.shares import detect_missing_files
from polaris_relay.storage.reserve import SpaceReserve
from polaris_relay.storage.space import get_reserved_bytes

logger = logging.getLogger(__name__)

PARTIAL_RETENTION_S = 5 * 86_400.0
"""Longer than the 96-hour outage after which a transfer must still resume."""
COLLECTION_INTERVAL_S = 60.0
_LOW_SPACE_PARTIAL_RETENTION_S = 3600.0
_STARTUP_AUDIT_ROWS = 1000
_STARTUP_AUDIT_FILES = 200_000
_ROWS_PER_AUDIT = 8
_AUDIT_FILES_PER_CYCLE = 2000
_STARTUP_MEASUREMENT_S = 2.0
_MEASUREMENT_S_PER_CYCLE = 0.05


class Maintenance:
    def __init__(self, store: ChunkStore, reserve: SpaceReserve) -> None:
        """Audits the last night's objects before it returns. Older ones follow in `run_cycle`."""
        self._store = store
        self._reserve = reserve
        self._audit_row_id = math.inf
        self._skipped_audit_count = 0
        """Cycles without an audit that follow one of rows with many files."""
        self._collection_time = time.monotonic()
        self._store.index.commit()
        with contextlib.suppress(OSError, RetryableError):  # The next cycle reports a persistent error.
            self._store.unindexed.measure_shards(_STARTUP_MEASUREMENT_S)
            self._audit_newest_rows()

    def run_cycle(self) -> None:
        try:
            self._reserve.maintain()
            if all(self._store.space.measure_file_system()):
                self._store.faults.clear_disk_full_faults()
            self._store.index.commit()
            self._store.unindexed.measure_shards(_MEASUREMENT_S_PER_CYCLE)
            self._adopt_unlisted_files()
            if self._skipped_audit_count:
                self._skipped_audit_count -= 1
            else:
                self._skipped_audit_count = self._audit_rows() // _AUDIT_FILES_PER_CYCLE
            if time.monotonic() - self._collection_time >= COLLECTION_INTERVAL_S:
                self._collect_garbage()
        except (OSError, RetryableError) as error:
            logger.error("file store maintenance failed: %s", error)

    def _adopt_unlisted_files(self) -> None:
        """After a rebuild, no share query reads an orphan, and only an indexed one can expire."""
        store, deadline = self._store, time.monotonic() + _MEASUREMENT_S_PER_CYCLE
        files, store.unindexed.samples, summary = store.unindexed.samples, [], store.index.summary
        if not files or summary.manifests - summary.claims.confirmed - summary.claims.evicted:
            return
        for file in itertools.takewhile(lambda _: time.monotonic() < deadline, files):
            with contextlib.suppress(OSError), store.locks.get_lock(file):
                store.complete.find_primary_content(file)

    def _audit_newest_rows(self) -> None:
        file_count = 0
        for _ in range(0, _STARTUP_AUDIT_ROWS, _ROWS_PER_AUDIT):
            file_count += self._audit_rows()
            if self._audit_row_id == math.inf or file_count >= _STARTUP_AUDIT_FILES:
                return

    def _audit_rows(self) -> int:
        """Check the next rows, and return the number of files that they list."""
        rows = self._store.index.list_rows(self._audit_row_id, _ROWS_PER_AUDIT)
        self._audit_row_id = rows[-1][0] if len(rows) == _ROWS_PER_AUDIT else math.inf
        for _, row in rows:
            detect_missing_files(self._store, row)
            if not row.sequences:
                self._store.unlisted_files[row.key] = list(row.entries.values())
        return sum(len(row.entries) for _, row in rows)

    def _collect_garbage(self) -> None:
        self._collection_time = time.monotonic()
        free_bytes, capacity_bytes = self._store.space.measure_usage()
        is_space_low = free_bytes <= get_reserved_bytes(capacity_bytes)
        retention_s = _LOW_SPACE_PARTIAL_RETENTION_S if is_space_low else PARTIAL_RETENTION_S
        self._store.partials.collect_abandoned(retention_s)
        self._store.transit.evict_idle_files()
