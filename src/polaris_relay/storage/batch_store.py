"""Committed batches: one checksummed file for each, and an SQLite index that is rebuilt from the files.

Invariants:
- A file is durable before its index row is.
- Quarantine removes the file and keeps the row, so the image stays decided and replication fetches it again.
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
from pathlib import Path
from typing import Protocol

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
from polaris_relay.runtime.durable import drop_cached_pages, quarantine_file, write_atomically
from polaris_relay.runtime.host import get_boot_id
from polaris_relay.storage.database import Database

logger = logging.getLogger(__name__)

MAX_UNWRITTEN_BYTES = 256 * 1024**2
_FILES_PER_DIRECTORY = 1000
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


_Readout = tuple[str, float]
"""A boot ID, and the time of a readout on that boot's monotonic clock."""


class _IndexRecord(BatchHeader, frozen=True):
    """The stored form of a header. It also decodes as a BatchHeader."""

    readout: _Readout | None = None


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
        """Read the batch from the device, and quarantine it if it is corrupt."""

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


def get_batch_path(directory: Path, sequence: SequenceNumber) -> Path:
    group = f"{sequence.epoch:016x}-{sequence.counter // _FILES_PER_DIRECTORY}"
    return directory / "batches" / group / f"{sequence}.batch"


def read_batch_file(path: Path, *, from_device: bool = False) -> CommittedBatch:
    with path.open("rb") as stream:
        if from_device:
            drop_cached_pages(stream.fileno())
        batch = decode_record(stream.read(), CommittedBatch)
    if str(batch.manifest.sequence) != path.stem:
        raise CorruptDataError(f"misnamed batch file: path={path} sequence={batch.manifest.sequence}")
    return batch


@functools.lru_cache(_MAX_CACHED_OUTCOMES)
def _read_outcome(path: Path) -> BatchOutcome:
    batch = read_batch_file(path)
    return summarize_outcome(batch.manifest, batch.decode_batch())


class FileBatchStore(BatchStore):
    """The BatchStore in the data directory `directory`. Not thread-safe."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._database = Database(directory / INDEX_FILE_NAME, _SCHEMA, _SCHEMA_VERSION)
        self._unwritten: dict[SequenceNumber, tuple[BatchHeader, CommittedBatch]] = {}
        self._written = self._indexed = self._copied = EMPTY_SEQUENCES
        self._unwritten_readouts: dict[SequenceNumber, _Readout] = {}
        self._is_dirty = False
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
            self._unwritten[sequence] = create_listed_header(batch, commit_time, delivery), batch
            self.sequences = self.sequences.with_number(sequence)
            if readout_monotonic is not None:
                self._unwritten_readouts[sequence] = get_boot_id(), readout_monotonic

    def put_delivery(self, sequence: SequenceNumber, delivery: Delivery) -> None:
        if sequence in self._unwritten:
            header, batch = self._unwritten[sequence]
            self._unwritten[sequence] = replace_delivery(header, delivery), batch
        elif stored := self.get_listed_header(sequence):
            self._insert_header(replace_delivery(stored, delivery), self._get_readout(sequence))
            self._is_dirty = True

    def get_readout_monotonic(self, sequence: SequenceNumber) -> float | None:
        readout = self._unwritten_readouts.get(sequence) or self._get_readout(sequence)
        return readout[1] if readout and readout[0] == get_boot_id() else None

    def put_decisions(self, headers: list[BatchHeader]) -> None:
        headers = [header for header in headers if header.sequence not in self._indexed]
        self._database.write(_DECISIONS_SCHEMA)
        for header in headers:
            row = header.sequence.epoch, header.sequence.counter, header.image_id, encode_record(header)
            self._database.write("INSERT OR REPLACE INTO decisions VALUES (?, ?, ?, ?)", row)
        self._set_copied(self._copied | SequenceSet.from_numbers(header.sequence for header in headers))

    def get_decision(self, sequence: SequenceNumber) -> BatchHeader | None:
        table = "decisions" if sequence in self._copied else "batches"
        headers = self._read_headers(table, "epoch = ? AND counter = ?", sequence.epoch, sequence.counter)
        return remove_listing_fields(headers[0]) if headers else None

    def find_decision(self, image_id: str) -> BatchHeader | None:
        headers = self._read_headers("decisions", "image_id = ?", image_id) if self.copied_decisions else []
        return headers[0] if headers else self.find_header(image_id)

    def list_decided_ids(self, after_id: str, limit: int) -> list[str]:
        tables = ("batches", "decisions") if self._copied else ("batches",)
        selection = " UNION ".join(f"SELECT image_id FROM {table} WHERE image_id > ?" for table in tables)
        rows = self._database.query(f"{selection} ORDER BY 1 LIMIT ?", (*[after_id] * len(tables), limit))
        return [image_id for (image_id,) in rows]

    def get_batch(self, sequence: SequenceNumber) -> CommittedBatch | None:
        return self._load_batch(sequence, from_device=False)

    def verify_batch(self, sequence: SequenceNumber) -> bool:
        return self._load_batch(sequence, from_device=True) is not None

    def get_listed_header(self, sequence: SequenceNumber) -> BatchHeader | None:
        if sequence in self._unwritten:
            return self._unwritten[sequence][0]
        headers = self._select_headers("epoch = ? AND counter = ?", sequence.epoch, sequence.counter)
        return headers[0] if headers else None

    def find_listed_header(self, image_id: str) -> BatchHeader | None:
        unwritten = [header for header, _ in self._unwritten.values() if header.image_id == image_id]
        return next(iter(unwritten or self._select_headers("image_id = ?", image_id)), None)

    def list_headers(self, since: float | None, until: float | None, limit: int) -> list[BatchHeader]:
        start, stop = since or 0, math.inf if until is None else until
        clause = "readout_time >= ? AND readout_time < ? ORDER BY readout_time DESC LIMIT ?"
        headers = [header for header, _ in self._unwritten.values() if start <= header.readout_time < stop]
        headers += self._select_headers(clause, start, stop, limit)
        return sorted(dict.fromkeys(headers), key=lambda header: -header.readout_time)[:limit]

    @property
    def has_uncommitted_changes(self) -> bool:
        return bool(self._unwritten) or self._is_dirty or not self.is_writable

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

    def _select_headers(self, clause: str, *parameters: object) -> list[BatchHeader]:
        return list(map(self._add_file_names, self._read_headers("batches", clause, *parameters)))

    def _read_headers(self, table: str, clause: str, *parameters: object) -> list[BatchHeader]:
        rows = self._database.query(f"SELECT CAST(header AS BLOB) FROM {table} WHERE {clause}", parameters)
        try:
            return [decode_record(record, BatchHeader) for (record,) in rows]
        except CorruptDataError as error:
            raise self._database.discard(str(error)) from error

    def _get_readout(self, sequence: SequenceNumber) -> _Readout | None:
        statement = "SELECT CAST(header AS BLOB) FROM batches WHERE epoch = ? AND counter = ?"
        for (record,) in self._database.query(statement, (sequence.epoch, sequence.counter)):
            with contextlib.suppress(CorruptDataError):  # A read of the header reports it.
                return decode_record(record, _IndexRecord).readout
        return None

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
        supplement_id = format_supplement_id(image_id, 1)
        return any(header.image_id == supplement_id for header, _ in self._unwritten.values()) or bool(
            self._database.query("SELECT 1 FROM batches WHERE image_id = ?", (supplement_id,))
        )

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
            sequences = []
            for path in group_directory.glob("*.batch"):
                try:
                    header = create_listed_header(read_batch_file(path), None)
                except (OSError, CorruptDataError) as error:
                    self._quarantine_file(path, error)
                else:
                    self._insert_header(header)
                    sequences.append(header.sequence)
            self._written = self._indexed = self._written | SequenceSet.from_numbers(sequences)
            self._database.commit()

    def _insert_header(self, header: BatchHeader, readout: _Readout | None = None) -> None:
        key = header.sequence.epoch, header.sequence.counter
        row = (*key, header.image_id, header.readout_time, encode_record((*astuple(header), readout)))
        self._database.write("INSERT OR REPLACE INTO batches VALUES (?, ?, ?, ?, ?)", row, key=key)
        if header.sequence in self._copied:
            self._database.write("DELETE FROM decisions WHERE epoch = ? AND counter = ?", key)
            self._set_copied(self._copied.without_number(header.sequence))

    def _write_files(self) -> None:
        for sequence, (header, batch) in list(self._unwritten.items()):
            write_atomically(get_batch_path(self._directory, sequence), encode_record(batch))
            self._insert_header(header, self._unwritten_readouts.pop(sequence, None))
            self._written = self._written.with_number(sequence)
            self._indexed = self._indexed.with_number(sequence)
            self._is_dirty = True
            del self._unwritten[sequence]

    def _commit_index(self) -> None:
        if self._is_dirty:
            record = encode_record((self._written, self._indexed))
            self._database.write("INSERT OR REPLACE INTO sequence_sets VALUES (0, ?)", (record,), key="sets")
            self._is_dirty = False
        self._database.commit()
        self.durable, self.decided, self.copied_decisions = self._written, self._indexed, self._copied

    def _limit_unwritten(self) -> None:
        """Drop the oldest batches above MAX_UNWRITTEN_BYTES. Replication fetches them when space returns."""
        while sum(len(batch.data) for _, batch in self._unwritten.values()) > MAX_UNWRITTEN_BYTES:
            sequence = next(iter(self._unwritten))
            del self._unwritten[sequence]
            self._unwritten_readouts.pop(sequence, None)
            self.sequences = self.sequences.without_number(sequence)

    def _load_batch(self, sequence: SequenceNumber, *, from_device: bool) -> CommittedBatch | None:
        if sequence in self._unwritten:
            return self._unwritten[sequence][1]
        if sequence not in self.sequences:
            return None
        path = get_batch_path(self._directory, sequence)
        try:
            return read_batch_file(path, from_device=from_device)
        except (OSError, CorruptDataError) as error:
            if getattr(error, "errno", None) not in _RESOURCE_ERRORS:
                self._quarantine_file(path, error)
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
