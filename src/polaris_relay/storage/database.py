"""SQLite databases whose content can be rebuilt: a corrupt file is moved aside and an empty one opened.

SQLite has no checksums, and a query silently omits a row whose index entry is damaged. Each database is
therefore compared with its indexes when it opens, and again while it is in use.
"""

import asyncio
import contextlib
import logging
import math
import os
import sqlite3
import threading
import time
from collections.abc import Callable, Hashable, Sequence
from pathlib import Path
from typing import Any, TypeVar

from polaris_relay.model.errors import ConfigError, InvariantError, RetryableError, StorageFullError
from polaris_relay.runtime.durable import create_directory, sync_directory

logger = logging.getLogger(__name__)

T = TypeVar("T")
_RowMigration = Callable[[sqlite3.Connection], None] | None
_Write = tuple[str, Sequence[object]]

_OPEN_RETRY_INTERVAL_S = 0.5
_PAGE_CACHE_KIB = 128
"""Holds the upper B-tree levels; the kernel caches the rest. SQLite's default, 2 MiB, fills for hours."""
_MAX_OPENING_CHECK_BYTES = 32 * 1024**2
"""A larger database would delay its node's start, so its first check runs in the background too."""
_MIN_CHECK_INTERVAL_S = 60.0
_MAX_CHECK_TIME_SHARE = 0.01
_INSTRUCTIONS_PER_POLL = 1_000_000
_CORRUPTION_CODES = (
    0,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_TOOBIG,
)
"""Any other code says nothing of the content. 0 is undecodable text, and SQLITE_ERROR a damaged schema."""


class DatabaseLostError(InvariantError):
    """The open database was corrupted or deleted. The next open finds an empty one."""


def _get_primary_code(error: Exception) -> int:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF


def _quarantine_database(path: Path) -> None:
    for suffix in ("-wal", "-shm"):
        Path(f"{path}{suffix}").unlink(missing_ok=True)
    if path.exists():
        path.replace(f"{path}.corrupt")


def _check_integrity(connection: sqlite3.Connection) -> None:
    """Raises sqlite3.DatabaseError, with one of _CORRUPTION_CODES if the database is damaged."""
    ((result,),) = connection.execute("PRAGMA integrity_check(1)").fetchall()
    if result != "ok":
        raise sqlite3.DatabaseError(result)


def _is_checked_at_opening(path: Path) -> bool:
    return path.stat().st_size <= _MAX_OPENING_CHECK_BYTES


class _IntegrityMonitor:
    """Checks a database on a thread and a connection of its own."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._check_time = time.monotonic() + _MIN_CHECK_INTERVAL_S * _is_checked_at_opening(path)
        self._damage: str | None = None
        self._thread: threading.Thread | None = None
        self._is_closed = False

    def close(self) -> None:
        """End a running check, whose connection would keep the WAL from its last checkpoint."""
        self._is_closed = True
        if self._thread is not None:
            self._thread.join()

    def find_damage(self) -> str | None:
        """Return what a finished check has found, and start the next one if it is due."""
        if time.monotonic() >= self._check_time:
            self._check_time = math.inf
            self._thread = threading.Thread(target=self._run_check, name="integrity-check", daemon=True)
            self._thread.start()
        return self._damage

    def _run_check(self) -> None:
        start_time, uri = time.monotonic(), f"{self._path.absolute().as_uri()}?mode=ro"
        try:
            with contextlib.closing(sqlite3.connect(uri, uri=True)) as connection:
                connection.set_progress_handler(lambda: self._is_closed, _INSTRUCTIONS_PER_POLL)
                _check_integrity(connection)
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            if _get_primary_code(error) in _CORRUPTION_CODES:
                self._damage = str(error)
        interval_s = (time.monotonic() - start_time) / _MAX_CHECK_TIME_SHARE
        self._check_time = time.monotonic() + max(interval_s, _MIN_CHECK_INTERVAL_S)


def _connect(
    path: Path,
    schema: str,
    version: int,
    migrations: Sequence[str],
    migrate_rows: _RowMigration,
    locking_mode: str,
) -> sqlite3.Connection:
    connection = sqlite3.connect(path, check_same_thread=False)
    try:
        connection.executescript(
            f"PRAGMA locking_mode={locking_mode}; PRAGMA journal_mode=WAL;"
            f"PRAGMA cache_size=-{_PAGE_CACHE_KIB};"
            "PRAGMA synchronous=FULL; SELECT count(*) FROM sqlite_master;"
        )
        if _is_checked_at_opening(path):
            _check_integrity(connection)
        (stored_version,) = connection.execute("PRAGMA user_version").fetchone()
        if stored_version == 0 or 0 < version - stored_version <= len(migrations):
            script = ";".join(
                migrations[stored_version - version :] if stored_version else [schema, *migrations]
            )
            connection.executescript(f"BEGIN; {script}; PRAGMA user_version={version};")
            if stored_version and migrate_rows:
                migrate_rows(connection)
            connection.commit()
            sync_directory(path.parent)
        elif stored_version != version:
            raise ConfigError(f"unsupported schema: path={path} version={stored_version} expected={version}")
        connection.execute("PRAGMA cache_spill=OFF")  # A migration may exceed the memory.
    except BaseException:
        connection.close()
        raise
    return connection


def open_database(
    path: Path, schema: str, version: int, migrations: Sequence[str] = (), migrate_rows: _RowMigration = None
) -> sqlite3.Connection:
    """Open `path` with synced commits. A new database gets the SQL script `schema` and `version` (from 1).

    Each script in `migrations` raises the version of `schema` by 1, and the last one raises it to `version`.
    `migrate_rows` then runs in the same transaction, unless the database is new.
    """
    create_directory(path.parent)
    try:
        return _connect(path, schema, version, migrations, migrate_rows, "NORMAL")
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
        if _get_primary_code(error) not in _CORRUPTION_CODES:
            # Exclusive locking keeps the WAL index in memory, so it works on a full disk.
            connection = _connect(path, schema, version, migrations, migrate_rows, "EXCLUSIVE")
            with contextlib.suppress(sqlite3.OperationalError):
                # The query process can read beside this lock only while the WAL is empty.
                connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
            return connection
        logger.error("moving corrupt database aside: path=%s: %s", path, error)
    _quarantine_database(path)
    return _connect(path, schema, version, migrations, migrate_rows, "NORMAL")


def _is_exclusive(connection: sqlite3.Connection) -> bool:
    return bool(connection.execute("PRAGMA locking_mode").fetchone() == ("exclusive",))


async def open_when_writable(open_store: Callable[[], T]) -> T:
    """Call `open_store` on a thread until it succeeds. Creating or recovering a database needs a write."""
    has_failed = False
    while True:
        try:
            return await asyncio.to_thread(open_store)
        except (sqlite3.OperationalError, OSError, RetryableError) as error:
            if isinstance(error, PermissionError):
                raise
            if not has_failed:
                logger.error("the node starts when its disk accepts writes again: %s", error)
            has_failed = True
        await asyncio.sleep(_OPEN_RETRY_INTERVAL_S)


class Database:
    """A connection whose writes are visible at once, durable after `commit`, and kept if a commit fails.

    Any method raises DatabaseLostError on corruption, and RetryableError on an I/O error.
    Not thread-safe.
    """

    def __init__(
        self,
        path: Path,
        schema: str,
        version: int,
        migrations: Sequence[str] = (),
        migrate_rows: _RowMigration = None,
    ) -> None:
        self._path = path
        self._definition = schema, version, migrations, migrate_rows
        self._connection = open_database(path, *self._definition)
        self._is_exclusive = _is_exclusive(self._connection)
        self._needs_reopening = False
        self._inode = path.stat().st_ino
        self._integrity = _IntegrityMonitor(path)
        self._pending_writes: dict[Hashable, _Write] = {}
        self._unapplied_writes: dict[Hashable, _Write] = {}
        """The pending writes that the open transaction lacks."""

    def write(self, statement: str, parameters: Sequence[object] = (), *, key: Hashable = None) -> None:
        """Queue a statement. It replaces any pending write with the same `key`.

        `key` names the row that the statement replaces or deletes. It bounds the queue while commits fail.
        """
        key = object() if key is None else key
        for writes in (self._pending_writes, self._unapplied_writes):
            writes.pop(key, None)
            writes[key] = statement, parameters

    def discard_writes(self) -> None:
        """Drop the writes that a failed commit has kept."""
        if not self._needs_reopening:
            self._connection.rollback()
        self._pending_writes.clear()
        self._unapplied_writes.clear()

    def query(self, statement: str, parameters: Sequence[object] = ()) -> list[Any]:
        try:
            self._apply_writes()
            return self._connection.execute(statement, parameters).fetchall()
        except sqlite3.DatabaseError as error:
            raise self._handle_error(error) from error

    def commit(self) -> None:
        if not self._pending_writes:
            return
        self.check_file()
        try:
            self._apply_writes()
            self._connection.commit()
        except sqlite3.DatabaseError as error:
            raise self._handle_error(error) from error
        self._pending_writes.clear()
        if self._is_exclusive:
            # The disk has space again. The exclusive lock would keep out the node's query process.
            self._connection.close()
            self._needs_reopening = True
            with contextlib.suppress(RetryableError):  # The writes are durable, and the next use retries.
                self._reopen_connection()

    def check_file(self) -> None:
        """Raise DatabaseLostError if the file was deleted or replaced since it was opened."""
        try:
            inode = os.stat(self._path).st_ino
        except (FileNotFoundError, NotADirectoryError):
            inode = None
        if inode != self._inode:
            raise self.discard("the file was deleted or replaced")

    def discard(self, reason: str) -> DatabaseLostError:
        """Close the database and move its file aside. Returns the error that reports it."""
        self.close()
        try:
            _quarantine_database(self._path)
        except OSError as error:  # The connection is closed, so the caller must still handle the loss.
            reason += f"; cannot move the file aside: {error}"
        return DatabaseLostError(f"database lost: path={self._path}: {reason}")

    def close(self) -> None:
        """Close the connection. Uncommitted writes are dropped."""
        self._needs_reopening = False
        self._integrity.close()
        self._connection.close()

    def _reopen_connection(self) -> None:
        try:
            self._connection = open_database(self._path, *self._definition)
        except (sqlite3.DatabaseError, OSError) as error:
            raise RetryableError(f"cannot reopen the database: path={self._path}: {error}") from error
        self._needs_reopening, self._is_exclusive = False, _is_exclusive(self._connection)
        self.check_file()

    def _apply_writes(self) -> None:
        if damage := self._integrity.find_damage():
            raise sqlite3.DatabaseError(damage)
        if self._needs_reopening:
            self._reopen_connection()
        if self._unapplied_writes and not self._connection.in_transaction:
            self._connection.execute("BEGIN")  # sqlite3 would commit a CREATE TABLE at once.
        for statement, parameters in self._unapplied_writes.values():
            self._connection.execute(statement, parameters)
        self._unapplied_writes.clear()

    def _handle_error(self, error: sqlite3.DatabaseError) -> Exception:
        if isinstance(error, sqlite3.ProgrammingError | sqlite3.IntegrityError):
            return InvariantError(f"invalid statement: path={self._path}: {error}")
        code = _get_primary_code(error)
        if code in _CORRUPTION_CODES:
            return self.discard(str(error))
        self._connection.rollback()
        self._unapplied_writes = self._pending_writes.copy()
        error_type = StorageFullError if code == sqlite3.SQLITE_FULL else RetryableError
        return error_type(f"database operation failed: path={self._path}: {error}")
