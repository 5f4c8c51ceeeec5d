"""A summit relay's record of which submission each uploaded file belongs to, and of the open submissions.

An entry is written while its file is still arriving, so that the two syncs overlap. It therefore does not
prove that the file is stored: a reader also asks the file store.
"""

import contextlib
import logging
import sqlite3
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from polaris_relay.model.errors import CorruptDataError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.storage.database import Database, DatabaseLostError

logger = logging.getLogger(__name__)

LogEntry = tuple[bytes, FileKey]
"""A submission ID and one of its files."""

MAX_ENTRY_COUNT = 200_000
"""A night's files. A client uploads a file again if its entry is dropped before it is sealed."""
_ROWS_PER_STATEMENT = 32
"""Each statement releases the interpreter lock several times, whatever its number of rows."""
_SCHEMA_VERSION = 1
_SCHEMA = """
CREATE TABLE uploads (
    object_key TEXT NOT NULL, submission_id BLOB NOT NULL, name TEXT NOT NULL, size INTEGER NOT NULL,
    digest BLOB NOT NULL, UNIQUE (object_key, submission_id, name, digest)
);
CREATE TABLE creation (unix_time REAL NOT NULL);
INSERT INTO creation VALUES ({creation_time})
"""
_DECLARATIONS_SCHEMA = """
CREATE TABLE IF NOT EXISTS declarations (
    object_key TEXT NOT NULL, submission_id BLOB NOT NULL, record BLOB NOT NULL,
    UNIQUE (object_key, submission_id)
)
"""
"""Added to a log of release 0.4 when it is opened."""
_MAX_LISTED_BYTES = 48 * 1024**2
"""The declarations of 1,024 open images of 189 files fit, and so does the message that lists them."""


def _commit_or_discard(database: Database) -> None:
    try:
        database.commit()
    except RetryableError:
        database.discard_writes()  # Clients repeat their uploads, and ledgers their declarations.
        raise


class UploadLog:
    """Methods block, and raise RetryableError on an I/O error. Not thread-safe."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "uploads.sqlite"
        self._database: Database | None = None

    def close(self) -> None:
        if self._database is not None:
            self._database.close()

    def add_entries(self, entries: Sequence[LogEntry]) -> None:
        """Return when `entries` are durable."""
        with self._open_database() as database:
            for start in range(0, len(entries), _ROWS_PER_STATEMENT):
                rows = [
                    (str(file.object_key), submission_id, file.name, file.size, file.digest)
                    for submission_id, file in entries[start : start + _ROWS_PER_STATEMENT]
                ]
                placeholders = ", ".join(["(?, ?, ?, ?, ?)"] * len(rows))
                values = [value for row in rows for value in row]
                database.write(f"INSERT OR IGNORE INTO uploads VALUES {placeholders}", values)
            statement = "DELETE FROM uploads WHERE rowid <= (SELECT max(rowid) FROM uploads) - ?"
            database.write(statement, (MAX_ENTRY_COUNT,))
            _commit_or_discard(database)

    def list_entries(self, key: ObjectKey) -> list[LogEntry]:
        """Return the entries of one object, oldest first."""
        statement = (
            "SELECT submission_id, name, size, digest FROM uploads WHERE object_key = ? ORDER BY rowid"
        )
        with self._open_database() as database:
            rows = database.query(statement, (str(key),))
            try:
                return [(submission_id, FileKey(key, *values)) for submission_id, *values in rows]
            except (TypeError, ValueError, AttributeError) as error:
                raise database.discard(str(error)) from error

    def add_declarations(self, key: ObjectKey, declarations: Sequence[tuple[bytes, bytes]]) -> None:
        """Return when a record is durable for each submission ID in `declarations`."""
        with self._open_database() as database:
            rows = database.query("SELECT submission_id FROM declarations WHERE object_key = ?", (str(key),))
            if new_declarations := [item for item in declarations if item[:1] not in rows]:
                for submission_id, record in new_declarations:
                    values = (str(key), submission_id, encode_record(record))
                    database.write("INSERT INTO declarations VALUES (?, ?, ?)", values)
                _commit_or_discard(database)

    def delete_declarations(self, key: ObjectKey) -> None:
        """The deletion is synced with the next write, because a stale declaration is harmless."""
        with self._open_database() as database:
            database.write("DELETE FROM declarations WHERE object_key = ?", (str(key),))

    def list_declarations(self) -> list[bytes]:
        """Return the records, newest first, up to _MAX_LISTED_BYTES. Corrupt ones are skipped."""
        records, size_bytes = [], 0
        with self._open_database() as database:
            for (data,) in database.query(
                "SELECT CAST(record AS BLOB) FROM declarations ORDER BY rowid DESC"
            ):
                with contextlib.suppress(CorruptDataError):
                    size_bytes += len(record := decode_record(data, bytes))
                    if size_bytes <= _MAX_LISTED_BYTES:
                        records.append(record)
        return records

    def get_creation_time(self) -> float:
        """Return the Unix time from which every upload has had an entry."""
        with self._open_database() as database:
            return float(database.query("SELECT unix_time FROM creation")[0][0])

    @contextlib.contextmanager
    def _open_database(self) -> Iterator[Database]:
        try:
            if self._database is None:
                schema = _SCHEMA.format(creation_time=time.time())
                database = Database(self._path, schema, _SCHEMA_VERSION)
                database.query(_DECLARATIONS_SCHEMA)
                self._database = database
            yield self._database
        except DatabaseLostError as error:
            logger.error("starting an empty upload log: %s", error)
            self._database = None
            raise RetryableError(str(error)) from error
        except (sqlite3.OperationalError, OSError) as error:
            raise RetryableError(f"cannot open the upload log: path={self._path}: {error}") from error
