"""Committed batches: checksummed files (see `batch_files`), and an SQLite index that is rebuilt from them.

Invariants:
- The bytes of a batch are durable before its index row is.
- Quarantine removes the bytes and keeps the row, so the image stays decided and replication fetches it again.
- A catch-up may copy decisions ahead of their batches. Each has a separate row until its batch is here.
- Commit and delivery times are in the index only, because they differ between nodes and the files must not.
- A failed write is not an error. The batch is served from memory until a later `commit` stores it.
"""

import contextlib
import errno
import functools
import logging
import math
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import NoReturn, Protocol

import msgspec
from msgspec.structs import astuple, replace

from polaris_relay.model.api import BatchSummary
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.batch_outcome import BatchOutcome, summarize_outcome
from polaris_relay.model.deliveries import Delivery
from polaris_relay.model.errors import CorruptDataError, RetryableError
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.supplements import format_supplement_id, is_supplement_id
from polaris_relay.protocol.batch_listing import create_listed_header, remove_listing_fields, replace_delivery
from polaris_relay.protocol.publication_messages import BatchHeader
from polaris_relay.protocol.timers import RateLimit
from polaris_relay.runtime.durable import quarantine_file, write_atomically
from polaris_relay.runtime.host import get_boot_id
from polaris_relay.storage.batch_files import (
    BatchFileReader,
    SegmentLocation,
    SegmentWriter,
    get_batch_path,
    list_segment_numbers,
    read_batch_file,
    scan_segment,
)
from polaris_relay.storage.database import Database

logger = logging.getLogger(__name__)

MAX_UNWRITTEN_BYTES = 256 * 1024**2
_MAX_SEGMENT_BATCH_BYTES = 64 * 1024
_MIN_SEGMENT_BATCH_COUNT = 4
"""With fewer small batches, an idle store gives each its own file, which is easier to inspect and restore."""
_COMMIT_INTERVAL_S, _COMMIT_BURST_COUNT = 0.25, 32
_MAX_APPENDED_BATCHES = 128
_MAX_DEFERRED_BYTES = 1024**2
_MAX_CACHED_ENTRIES = 4096
_MAX_CACHED_OUTCOMES = 1024
INDEX_FILE_NAME = "batches.sqlite"
_RESOURCE_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
"""Read errors that say nothing about the file."""
_SCHEMA_VERSION = 1
_SCHEMA = """
CREATE TABLE batches (
    epoch INTEGER, counter INTEGER, image_id TEXT NOT NULL UNIQUE, readout_time REAL NOT NULL,
    header BLOB NOT NULL, PRIMARY KEY (epoch, counter)
) WITHOUT ROWID;
CREATE INDEX batches_by_readout ON batches (readout_time);
CREATE TABLE sequence_sets (id INTEGER PRIMARY KEY, record BLOB NOT NULL)
"""
_DECISIONS_SCHEMA = """
CREATE TABLE IF NOT EXISTS decisions (
    epoch INTEGER, counter INTEGER, image_id TEXT NOT NULL UNIQUE, header BLOB NOT NULL,
    PRIMARY KEY (epoch, counter)
) WITHOUT ROWID
"""
"""The first `put_decisions` creates this table. Row 1 of `sequence_sets` lists its keys."""
_UPDATE_HEADER = """
INSERT INTO batches VALUES (?, ?, ?, ?, ?) ON CONFLICT (epoch, counter) DO UPDATE SET header = excluded.header
"""
"""Leaves the secondary indexes alone. It may replace the pending insertion of a failed commit."""


_Readout = tuple[str, float]
"""A boot ID, and the time of a readout on that boot's monotonic clock."""


class _IndexRecord(BatchHeader, frozen=True):
    """The stored form of a header. It also decodes as a BatchHeader."""

    readout: _Readout | None = None
    location: SegmentLocation | None = None


class _Entry(msgspec.Struct, gc=False):
    """An index row in memory."""

    listed_header: BatchHeader
    header: BatchHeader
    """Without the listing fields."""
    readout: _Readout | None = None
    location: SegmentLocation | None = None
    """None if the batch has its own file."""

    @classmethod
    def from_header(
        cls, header: BatchHeader, readout: _Readout | None = None, location: SegmentLocation | None = None
    ) -> "_Entry":
        return cls(header, remove_listing_fields(header), readout, location)

    def encode_row(self) -> bytes:
        return encode_record((*astuple(self.listed_header), self.readout, self.location), is_fast=True)


class BatchStore(Protocol):
    sequences: SequenceSet
    """Batches that `get_batch` can return."""
    durable: SequenceSet
    """The members of `sequences` that survive a crash."""
    decided: SequenceSet
    """Batches that were ever durable here, including those since quarantined."""
    copied_decisions: SequenceSet
    """Batches that were never durable here, and whose headers from `put_decisions` are."""
    is_writable: bool
    """False while the last `commit` left batches in memory only."""

    def put_batch(
        self,
        batch: CommittedBatch,
        commit_time: float | None = None,
        delivery: Delivery | None = None,
        readout_monotonic: float | None = None,
    ) -> None:
        """Make `batch` readable at once. A successful `commit` makes it durable."""

    def put_delivery(self, sequence: SequenceNumber, delivery: Delivery) -> None:
        """Replace the record in a header that `get_listed_header` returns."""

    def put_decisions(self, headers: list[BatchHeader]) -> None:
        """Record that the batches are committed. A successful `commit` adds them to `copied_decisions`."""

    def get_decision(self, sequence: SequenceNumber) -> BatchHeader | None:
        """Like `get_header`, but also for a member of `copied_decisions`."""

    def find_decision(self, image_id: str) -> BatchHeader | None:
        """Like `find_header`, but also for a member of `copied_decisions`."""

    def list_decided_ids(self, after_id: str, limit: int) -> list[str]:
        """Return the lowest `limit` image IDs above `after_id` among `decided` and `copied_decisions`."""

    def get_batch(self, sequence: SequenceNumber) -> CommittedBatch | None:
        """Return the batch, or None if it is absent or has just been quarantined."""

    def verify_batch(self, sequence: SequenceNumber) -> bool:
        return bool(self.verify_batches([sequence]))

    def verify_batches(self, sequences: Iterable[SequenceNumber]) -> list[SequenceNumber]:
        """Read the batches from the device, quarantine the corrupt ones, and return the intact ones."""

    def get_listed_header(self, sequence: SequenceNumber) -> BatchHeader | None: ...

    def get_header(self, sequence: SequenceNumber) -> BatchHeader | None:
        return remove_listing_fields(header) if (header := self.get_listed_header(sequence)) else None

    def find_listed_header(self, image_id: str) -> BatchHeader | None:
        """Return the header of the image's batch with its commit time, even if the batch is quarantined."""

    def find_header(self, image_id: str) -> BatchHeader | None:
        return remove_listing_fields(header) if (header := self.find_listed_header(image_id)) else None

    def find_sequence(self, image_id: str) -> SequenceNumber | None:
        return header.sequence if (header := self.find_header(image_id)) else None

    def get_summary(self, image_id: str) -> BatchSummary | None:
        return header.summary if (header := self.find_listed_header(image_id)) else None

    def get_commit_time(self, image_id: str) -> float | None:
        return summary.commit_time if (summary := self.get_summary(image_id)) else None

    def get_readout_monotonic(self, sequence: SequenceNumber) -> float | None:
        """Return the value from `put_batch`, unless the host has rebooted since."""
        return None

    def list_headers(self, since: float | None, until: float | None, limit: int) -> list[BatchHeader]:
        """Return the batches read out in [`since`, `until`), newest first, with their commit times."""

    def commit(self) -> None: ...


@functools.lru_cache(_MAX_CACHED_OUTCOMES)
def _read_outcome(path: Path) -> BatchOutcome:
    batch = read_batch_file(path)
    return summarize_outcome(batch.manifest, batch.decode_batch())


class FileBatchStore(BatchStore):
    """The BatchStore in the data directory `directory`. Not thread-safe."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._database = Database(directory / INDEX_FILE_NAME, _SCHEMA, _SCHEMA_VERSION)
        self._segments = SegmentWriter(directory)
        self._unwritten: dict[SequenceNumber, tuple[_Entry, CommittedBatch]] = {}
        self._unwritten_bytes = 0
        self._changed_entries: dict[SequenceNumber, _Entry] = {}
        """Those whose rows have an older delivery record."""
        self._entries_by_sequence: dict[SequenceNumber, _Entry] = {}
        self._entries_by_id: dict[str, _Entry | None] = {}
        """Caches, which include all unwritten and changed entries. None is an image without a row."""
        self._written = self._indexed = self._copied = EMPTY_SEQUENCES
        self._is_dirty = self._is_deferring = False
        self._commit_limit = RateLimit(_COMMIT_INTERVAL_S, _COMMIT_BURST_COUNT)
        self.counters: Counter[str] = Counter()
        self.is_writable = True
        self._load_index()
        self.sequences = self.durable = self._written
        self.decided, self.copied_decisions = self._indexed, self._copied
        self.commit()

    def put_batch(
        self,
        batch: CommittedBatch,
        commit_time: float | None = None,
        delivery: Delivery | None = None,
        readout_monotonic: float | None = None,
    ) -> None:
        sequence = batch.manifest.sequence
        if sequence not in self.sequences:
            readout = None if readout_monotonic is None else (get_boot_id(), readout_monotonic)
            entry = _Entry.from_header(create_listed_header(batch, commit_time, delivery), readout)
            self._changed_entries.pop(sequence, None)
            self._cache_entry(entry)
            self._unwritten[sequence] = entry, batch
            self._unwritten_bytes += len(batch.data)
            self.sequences = self.sequences.with_number(sequence)

    def put_delivery(self, sequence: SequenceNumber, delivery: Delivery) -> None:
        if entry := self._get_entry(sequence):
            entry.listed_header = replace_delivery(entry.listed_header, delivery)
            if sequence not in self._unwritten:
                self._cache_entry(entry)
                self._changed_entries[sequence] = entry

    def get_readout_monotonic(self, sequence: SequenceNumber) -> float | None:
        readout = entry.readout if (entry := self._get_entry(sequence)) else None
        return readout[1] if readout and readout[0] == get_boot_id() else None

    def put_decisions(self, headers: list[BatchHeader]) -> None:
        headers = [header for header in headers if header.sequence not in self._indexed]
        self._database.write(_DECISIONS_SCHEMA)
        for header in headers:
            row = header.sequence.epoch, header.sequence.counter, header.image_id, encode_record(header)
            self._database.write("INSERT OR REPLACE INTO decisions VALUES (?, ?, ?, ?)", row)
        self._set_copied(self._copied | SequenceSet.from_numbers(header.sequence for header in headers))
        self._is_dirty = True

    def get_decision(self, sequence: SequenceNumber) -> BatchHeader | None:
        table = "decisions" if sequence in self._copied else "batches"
        entries = self._read_entries(table, "epoch = ? AND counter = ?", sequence.epoch, sequence.counter)
        return entries[0].header if entries else None

    def find_decision(self, image_id: str) -> BatchHeader | None:
        if entry := self._find_entry(image_id):
            return entry.header
        entries = self._read_entries("decisions", "image_id = ?", image_id) if self.copied_decisions else []
        return entries[0].header if entries else None

    def list_decided_ids(self, after_id: str, limit: int) -> list[str]:
        tables = ("batches", "decisions") if self._copied else ("batches",)
        selection = " UNION ".join(f"SELECT image_id FROM {table} WHERE image_id > ?" for table in tables)
        rows = self._database.query(f"{selection} ORDER BY 1 LIMIT ?", (*[after_id] * len(tables), limit))
        return [image_id for (image_id,) in rows]

    def get_batch(self, sequence: SequenceNumber) -> CommittedBatch | None:
        with BatchFileReader(self._directory) as reader:
            return self._load_batch(sequence, reader)

    def verify_batches(self, sequences: Iterable[SequenceNumber]) -> list[SequenceNumber]:
        with BatchFileReader(self._directory, from_device=True) as reader:
            return [sequence for sequence in sequences if self._load_batch(sequence, reader)]

    def get_listed_header(self, sequence: SequenceNumber) -> BatchHeader | None:
        return self._add_file_names(entry.listed_header) if (entry := self._get_entry(sequence)) else None

    def find_listed_header(self, image_id: str) -> BatchHeader | None:
        return self._add_file_names(entry.listed_header) if (entry := self._find_entry(image_id)) else None

    def find_header(self, image_id: str) -> BatchHeader | None:
        return entry.header if (entry := self._find_entry(image_id)) else None

    def discard_index(self, reason: str) -> NoReturn:
        """Raise DatabaseLostError for a corrupt row that another process has read, which caches may hide."""
        raise self._database.discard(reason)

    def get_location(self, sequence: SequenceNumber) -> SegmentLocation | None:
        """Return None unless the batch was written to a segment."""
        return entry.location if (entry := self._get_entry(sequence)) else None

    def list_headers(self, since: float | None, until: float | None, limit: int) -> list[BatchHeader]:
        start, stop = since or 0, math.inf if until is None else until
        clause = "readout_time >= ? AND readout_time < ? ORDER BY readout_time DESC LIMIT ?"
        entries = [
            entry for entry, _ in self._unwritten.values() if start <= entry.header.readout_time < stop
        ]
        for entry in self._read_entries("batches", clause, start, stop, limit):
            if entry.header.sequence not in self._unwritten:
                entries.append(self._changed_entries.get(entry.header.sequence, entry))
        entries.sort(key=lambda entry: -entry.header.readout_time)
        return [self._add_file_names(entry.listed_header) for entry in entries[:limit]]

    def is_commit_due(self, now: float) -> bool:
        """Return whether to call `commit` now. A busy store defers it, so that small batches share syncs."""
        has_changes = self._unwritten or self._changed_entries or self._is_dirty or not self.is_writable
        is_large = self.is_writable and self._unwritten_bytes >= _MAX_DEFERRED_BYTES
        is_due = bool(has_changes) and (is_large or self._commit_limit.admit_event(now))
        self._is_deferring |= bool(self._unwritten) and not is_due
        return is_due

    def commit(self) -> None:
        """Store the new batches durably, as far as the disk allows."""
        try:
            self._write_files()
            self._commit_index()
            self.is_writable = True
        except (OSError, RetryableError) as error:
            if self.is_writable:
                logger.error("cannot store batches, serving them from memory: %s", error)
            self.counters["batch_write_failures"] += 1
            self.is_writable = False
            self._limit_unwritten()

    def close(self) -> None:
        self._database.close()

    def _get_entry(self, sequence: SequenceNumber) -> _Entry | None:
        entry = self._entries_by_sequence.get(sequence)
        if entry is None and sequence in self._indexed and (entry := self._read_entry(sequence)):
            self._cache_entry(entry)
        return entry

    def _find_entry(self, image_id: str) -> _Entry | None:
        if image_id in self._entries_by_id:
            return self._entries_by_id[image_id]
        for entry in self._read_entries("batches", "image_id = ?", image_id):
            self._cache_entry(entry)
            return entry
        self._limit_caches()
        self._entries_by_id[image_id] = None
        return None

    def _cache_entry(self, entry: _Entry) -> None:
        self._limit_caches()
        self._entries_by_sequence[entry.header.sequence] = self._entries_by_id[entry.header.image_id] = entry

    def _limit_caches(self) -> None:
        if len(self._entries_by_id) >= _MAX_CACHED_ENTRIES + len(self._unwritten) + len(
            self._changed_entries
        ):
            kept = self._changed_entries | {key: entry for key, (entry, _) in self._unwritten.items()}
            self._entries_by_sequence = kept
            self._entries_by_id = {entry.header.image_id: entry for entry in kept.values()}

    def _read_entry(self, sequence: SequenceNumber) -> _Entry | None:
        entries = self._read_entries("batches", "epoch = ? AND counter = ?", sequence.epoch, sequence.counter)
        return entries[0] if entries else None

    def _read_entries(self, table: str, clause: str, *parameters: object) -> list[_Entry]:
        rows = self._database.query(f"SELECT CAST(header AS BLOB) FROM {table} WHERE {clause}", parameters)
        try:
            records = [astuple(decode_record(record, _IndexRecord)) for (record,) in rows]
        except CorruptDataError as error:
            raise self._database.discard(str(error)) from error
        return [
            _Entry.from_header(BatchHeader(*fields), readout, location)
            for *fields, readout, location in records
        ]

    def _set_copied(self, copied: SequenceSet) -> None:
        self._copied, record = copied, encode_record(copied)
        self._database.write("INSERT OR REPLACE INTO sequence_sets VALUES (1, ?)", (record,), key="copied")

    def _add_file_names(self, header: BatchHeader) -> BatchHeader:
        """Release 0.4.0 indexed outcomes without the file names that match a loss to its repair."""
        summary = header.summary
        if summary.inputs is not None or summary.outcome is None:
            return header
        if is_supplement_id(header.image_id) or (
            summary.outcome.losses and self._has_supplement(header.image_id)
        ):
            with contextlib.suppress(OSError, CorruptDataError):
                outcome = _read_outcome(get_batch_path(self._directory, header.sequence))
                return replace(header, summary=replace(summary, outcome=outcome))
        return header

    def _has_supplement(self, image_id: str) -> bool:
        return self._find_entry(format_supplement_id(image_id, 1)) is not None

    def _load_index(self) -> None:
        records = dict(self._database.query("SELECT id, record FROM sequence_sets"))
        try:
            self._copied = decode_record(records[1], SequenceSet) if 1 in records else EMPTY_SEQUENCES
            self._written, self._indexed = decode_record(records.get(0, b""), tuple[SequenceSet, SequenceSet])
        except CorruptDataError:
            if 1 in records:
                self._set_copied(self._copied)
            self._rebuild_index()

    def _rebuild_index(self) -> None:
        self._is_dirty = True
        self._database.write("DELETE FROM batches")
        for group_directory in self._directory.glob("batches/*"):
            entries = []
            for path in group_directory.glob("*.batch"):
                try:
                    entries.append(_Entry.from_header(create_listed_header(read_batch_file(path), None)))
                except (OSError, CorruptDataError) as error:
                    self._quarantine_file(path, error)
            self._index_entries(entries)
            self._database.commit()
        for number in list_segment_numbers(self._directory):
            try:
                entries = [
                    _Entry.from_header(create_listed_header(batch, None), None, location)
                    for batch, location in scan_segment(self._directory, number)
                ]
            except OSError as error:
                logger.error("skipping an unreadable batch segment: %s", error)
            else:
                self._index_entries(entries)
                self._database.commit()

    def _index_entries(self, entries: list[_Entry]) -> None:
        """Add the rows of batches whose bytes are durable."""
        for entry in entries:
            header = entry.header
            key = header.sequence.epoch, header.sequence.counter
            row = (*key, header.image_id, header.readout_time, entry.encode_row())
            self._database.write("INSERT OR REPLACE INTO batches VALUES (?, ?, ?, ?, ?)", row, key=key)
            if unwritten := self._unwritten.pop(header.sequence, None):
                self._unwritten_bytes -= len(unwritten[1].data)
        sequences = SequenceSet.from_numbers(entry.header.sequence for entry in entries)
        self._written, self._indexed, self._is_dirty = (
            self._written | sequences,
            self._indexed | sequences,
            True,
        )
        if copied := sequences & self._copied:
            for sequence in copied:
                self._database.write(
                    "DELETE FROM decisions WHERE epoch = ? AND counter = ?", astuple(sequence)
                )
            self._set_copied(self._copied - copied)

    def _write_files(self) -> None:
        small = [item for item in self._unwritten.values() if len(item[1].data) <= _MAX_SEGMENT_BATCH_BYTES]
        is_busy, self._is_deferring = self._is_deferring, False
        if is_busy or len(small) >= _MIN_SEGMENT_BATCH_COUNT:
            # A full disk fails the first append, so its retries do not encode every batch in memory.
            for start in range(0, len(small), _MAX_APPENDED_BATCHES):
                entries, batches = zip(*small[start : start + _MAX_APPENDED_BATCHES], strict=True)
                locations = self._segments.append_records(
                    [encode_record(batch, is_fast=True) for batch in batches]
                )
                for entry, location in zip(entries, locations, strict=True):
                    entry.location = location
                self._index_entries(list(entries))
        for sequence, (entry, batch) in list(self._unwritten.items()):
            write_atomically(get_batch_path(self._directory, sequence), encode_record(batch, is_fast=True))
            self._index_entries([entry])

    def _commit_index(self) -> None:
        changed, self._changed_entries = self._changed_entries, {}
        for sequence, entry in changed.items():
            key = sequence.epoch, sequence.counter
            row = (*key, entry.header.image_id, entry.header.readout_time, entry.encode_row())
            self._database.write(_UPDATE_HEADER, row, key=key)
        if self._is_dirty:
            record = encode_record((self._written, self._indexed))
            self._database.write("INSERT OR REPLACE INTO sequence_sets VALUES (0, ?)", (record,), key="sets")
            self._is_dirty = False
        self._database.commit()
        self.durable, self.decided, self.copied_decisions = self._written, self._indexed, self._copied

    def _limit_unwritten(self) -> None:
        """Drop the oldest batches above MAX_UNWRITTEN_BYTES. Replication fetches them when space returns."""
        while self._unwritten_bytes > MAX_UNWRITTEN_BYTES:
            entry, batch = self._unwritten.pop(sequence := next(iter(self._unwritten)))
            self._unwritten_bytes -= len(batch.data)
            del self._entries_by_sequence[sequence], self._entries_by_id[entry.header.image_id]
            self.sequences = self.sequences.without_number(sequence)

    def _load_batch(self, sequence: SequenceNumber, reader: BatchFileReader) -> CommittedBatch | None:
        if sequence in self._unwritten:
            return self._unwritten[sequence][1]
        if sequence not in self.sequences:
            return None
        location = self.get_location(sequence)
        try:
            return reader.read_batch(sequence, location)
        except (OSError, CorruptDataError) as error:
            if getattr(error, "errno", None) in _RESOURCE_ERRORS:
                return None
            if location is None:
                self._quarantine_file(get_batch_path(self._directory, sequence), error)
            else:
                logger.error("quarantining batch: sequence=%s location=%s: %s", sequence, location, error)
                self.counters["quarantined_batches"] += 1
            self.sequences = self.sequences.without_number(sequence)
            self.durable = self.durable.without_number(sequence)
            self._written = self._written.without_number(sequence)
            self._is_dirty = True
            return None

    def _quarantine_file(self, path: Path, error: Exception) -> None:
        logger.error("quarantining batch: path=%s: %s", path, error)
        self.counters["quarantined_batches"] += 1
        with contextlib.suppress(OSError):
            quarantine_file(path, self._directory / "quarantine")
