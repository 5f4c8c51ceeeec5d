"""Read-only access to the committed content of stores that another process owns.

A reader never repairs or quarantines anything. It reports every failure as a RetryableError.
"""

import sqlite3
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.errors import CorruptDataError, RetryableError
from polaris_relay.model.records import decode_record
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.storage.batch_store import INDEX_FILE_NAME, FileBatchStore, get_batch_path, read_batch_file
from polaris_relay.storage.catalog import CATALOG_FILE_NAME, SqliteCatalog
from polaris_relay.storage.database import Database

_BUSY_TIMEOUT_S = 0.2


class _ReadOnlyDatabase(Database):
    def __init__(self, path: Path) -> None:
        self._path = path
        try:
            self._connection = sqlite3.connect(
                f"{path.absolute().as_uri()}?mode=ro", _BUSY_TIMEOUT_S, uri=True
            )
        except sqlite3.DatabaseError as error:
            raise self.discard(str(error)) from error

    def query(self, statement: str, parameters: Sequence[object] = ()) -> list[Any]:
        try:
            return self._connection.execute(statement, parameters).fetchall()
        except sqlite3.DatabaseError as error:
            raise self.discard(str(error)) from error

    def discard(self, reason: str) -> Any:
        return RetryableError(f"cannot read {self._path.name}: {reason}")


class CatalogReader(SqliteCatalog):
    def __init__(self, directory: Path) -> None:
        self._database = _ReadOnlyDatabase(directory / CATALOG_FILE_NAME)


class BatchReader(FileBatchStore):
    """Only the methods that find or list headers apply."""

    def __init__(self, directory: Path) -> None:
        self._database = _ReadOnlyDatabase(directory / INDEX_FILE_NAME)
        self._unwritten = {}

    def read_durable_sequences(self) -> SequenceSet:
        rows = self._database.query("SELECT record FROM sequence_sets")
        return decode_record(rows[0][0], tuple[SequenceSet, SequenceSet])[0] if rows else EMPTY_SEQUENCES


def read_batch(directory: Path, sequence: SequenceNumber) -> CommittedBatch:
    try:
        return read_batch_file(get_batch_path(directory, sequence))
    except (OSError, CorruptDataError) as error:
        raise RetryableError(
            f"batch {sequence} is unreadable at this node: {type(error).__name__}"
        ) from error
