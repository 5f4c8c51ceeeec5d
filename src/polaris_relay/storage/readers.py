"""Read-only access to the committed content of stores that another process owns.

A reader never repairs or quarantines anything. It reports every failure as a RetryableError.
"""

import contextlib
import sqlite3
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.errors import CorruptDataError, RetryableError
from polaris_relay.model.records import decode_record
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.storage.batch_files import BatchFileReader, get_batch_path
from polaris_relay.storage.batch_store import INDEX_FILE_NAME, FileBatchStore, _Entry
from polaris_relay.storage.catalog import CATALOG_FILE_NAME, SqliteCatalog
from polaris_relay.storage.database import Database

_BUSY_TIMEOUT_S = 0.2
_MIN_WAL_INDEX_BYTES = 32 * 1024
_corruption_by_directory: dict[Path, str] = {}
"""For all BatchReaders of this process, each of which lives for one query."""


def take_index_corruption(directory: Path) -> str | None:
    """Return the error of a corrupt row that a BatchReader has read since the last call, for the owner."""
    return _corruption_by_directory.pop(directory, None)


def _get_file_size(path: str) -> int:
    try:
        return Path(path).stat().st_size
    except FileNotFoundError:
        return 0


class _ReadOnlyDatabase(Database):
    """An owner that started on a full disk has no shared WAL index, and so holds an exclusive lock.

    While its WAL is empty, the main file has all content. It is then read without a lock, and a result
    counts only if neither file has changed.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        has_wal_index = _get_file_size(f"{path}-shm") >= _MIN_WAL_INDEX_BYTES
        self._unlocked_version = None if has_wal_index else self._read_file_version()
        uri = f"{path.absolute().as_uri()}?mode=ro&immutable={self._unlocked_version is not None:d}"
        try:
            self._connection = sqlite3.connect(uri, timeout=_BUSY_TIMEOUT_S, uri=True)
        except sqlite3.DatabaseError as error:
            raise self.discard(str(error)) from error

    def query(self, statement: str, parameters: Sequence[object] = ()) -> list[Any]:
        try:
            rows = self._connection.execute(statement, parameters).fetchall()
        except sqlite3.DatabaseError as error:
            raise self.discard(str(error)) from error
        if self._unlocked_version is not None and self._unlocked_version != self._read_file_version():
            raise self.discard("it was written during the query")
        return rows

    def close(self) -> None:
        self._connection.close()

    def _read_file_version(self) -> int | None:
        """Return the modification time of the main file, or None if the WAL has content."""
        try:
            return None if _get_file_size(f"{self._path}-wal") else self._path.stat().st_mtime_ns
        except OSError as error:
            raise self.discard(type(error).__name__) from error

    def discard(self, reason: str) -> Any:
        return RetryableError(f"cannot read {self._path.name}: {reason}")


class CatalogReader(SqliteCatalog):
    def __init__(self, directory: Path) -> None:
        self._database = _ReadOnlyDatabase(directory / CATALOG_FILE_NAME)


class BatchReader(FileBatchStore):
    """Only the methods that find or list headers apply."""

    def __init__(self, directory: Path) -> None:
        self._database = _ReadOnlyDatabase(directory / INDEX_FILE_NAME)
        self._directory, self._unwritten, self._changed_entries = directory, {}, {}

    def _get_entry(self, sequence: SequenceNumber) -> _Entry | None:
        return self._read_entry(sequence)

    def _find_entry(self, image_id: str) -> _Entry | None:
        return next(iter(self._read_entries("batches", "image_id = ?", image_id)), None)

    def _read_entries(self, table: str, clause: str, *parameters: object) -> list[_Entry]:
        try:
            return super()._read_entries(table, clause, *parameters)
        except RetryableError as error:
            if isinstance(error.__cause__, CorruptDataError):
                _corruption_by_directory[self._directory] = str(error.__cause__)
            raise

    def list_supplement_sequences(self) -> list[SequenceNumber]:
        """Return the batches whose ID may be that of a supplementary image. It scans the whole table."""
        rows = self._database.query("SELECT epoch, counter FROM batches WHERE instr(image_id, '+supp')")
        return [SequenceNumber(*row) for row in rows]

    def read_durable_sequences(self) -> SequenceSet:
        rows = self._database.query("SELECT record FROM sequence_sets WHERE id = 0")
        return decode_record(rows[0][0], tuple[SequenceSet, SequenceSet])[0] if rows else EMPTY_SEQUENCES


class BatchSeriesReader(BatchFileReader):
    """Opens the index and each segment once for any number of batches."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._index: BatchReader | None = None

    def load_batch(self, sequence: SequenceNumber) -> CommittedBatch:
        try:
            if get_batch_path(self._directory, sequence).exists():
                return self.read_batch(sequence, None)
            self._index = self._index or self.enter_context(contextlib.closing(BatchReader(self._directory)))
            return self.read_batch(sequence, self._index.get_location(sequence))
        except (OSError, CorruptDataError) as error:
            raise RetryableError(
                f"batch {sequence} is unreadable at this node: {type(error).__name__}"
            ) from error


def read_batch(directory: Path, sequence: SequenceNumber) -> CommittedBatch:
    with BatchSeriesReader(directory) as reader:
        return reader.load_batch(sequence)
