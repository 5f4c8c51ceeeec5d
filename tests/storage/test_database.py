import _sqlite3
import contextlib
import ctypes
import resource
import sqlite3
from unittest.mock import Mock

import pytest

from polaris_relay.model.errors import RetryableError
from polaris_relay.storage.database import Database

SQLITE_LIBRARY = ctypes.CDLL(getattr(_sqlite3, "__file__", None))


@pytest.mark.skipif(not hasattr(SQLITE_LIBRARY, "sqlite3_memory_used"), reason="requires SQLite's symbols")
def test_memory_does_not_grow_with_the_row_count(tmp_path):
    with contextlib.closing(Database(tmp_path / "test.sqlite", "CREATE TABLE rows (record)", 1)) as database:
        initial_bytes = SQLITE_LIBRARY.sqlite3_memory_used()
        for _ in range(20):
            for _ in range(10):
                database.write("INSERT INTO rows VALUES (?)", (bytes(10_000),))
            database.commit()
        assert len(database.query("SELECT record FROM rows")) == 200
        assert SQLITE_LIBRARY.sqlite3_memory_used() - initial_bytes < 256 * 1024


def test_updates_of_one_key_are_coalesced_while_commits_fail(tmp_path):
    schema = "CREATE TABLE rows (key PRIMARY KEY, value)"
    with contextlib.closing(Database(tmp_path / "test.sqlite", schema, 1)) as database:
        database.query("PRAGMA query_only=ON")
        for index in range(100):
            database.write("DELETE FROM rows WHERE key = 'a'", key="a")
            database.write("REPLACE INTO rows VALUES ('a', ?)", (index,), key="a")
            with pytest.raises(RetryableError):
                database.commit()
        assert len(database._pending_writes) == 1
        database._connection.execute("PRAGMA query_only=OFF")
        database.commit()
        assert database.query("SELECT * FROM rows") == [("a", 99)]


@pytest.mark.parametrize("error", [sqlite3.OperationalError("disk I/O error"), OSError("no space")])
def test_failed_reopening_after_a_full_disk_is_retried(tmp_path, monkeypatch, error):
    error.sqlite_errorcode = sqlite3.SQLITE_IOERR
    with monkeypatch.context() as patch:
        patch.setattr("polaris_relay.storage.database._is_exclusive", lambda connection: True)
        database = Database(tmp_path / "test.sqlite", "CREATE TABLE rows (value)", 1)
        patch.setattr("polaris_relay.storage.database.open_database", Mock(side_effect=error))
        database.write("INSERT INTO rows VALUES (1)")
        database.commit()
        database.discard_writes()
        database.write("INSERT INTO rows VALUES (2)")
        with pytest.raises(RetryableError):
            database.commit()
    with contextlib.closing(database):
        database.commit()
        assert database.query("SELECT * FROM rows") == [(1,), (2,)]


def test_queued_table_creation_does_not_fail_a_query_on_a_full_disk(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    with contextlib.closing(Database(tmp_path / "test.sqlite", "CREATE TABLE rows (value)", 1)) as database:
        database.write("CREATE TABLE IF NOT EXISTS added (value)")
        database.write("INSERT INTO added VALUES (1)")
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
        try:
            with pytest.raises(RetryableError):
                database.commit()
            assert database.query("SELECT * FROM added") == [(1,)]
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        database.commit()


@pytest.mark.parametrize("code", [sqlite3.SQLITE_PROTOCOL, sqlite3.SQLITE_LOCKED, sqlite3.SQLITE_PERM])
def test_error_that_says_nothing_of_the_content_keeps_the_database(tmp_path, monkeypatch, code):
    with contextlib.closing(Database(tmp_path / "test.db", "CREATE TABLE items (value)", 1)) as database:
        database.write("INSERT INTO items VALUES (1)")
        database.commit()
        error = sqlite3.OperationalError("injected")
        error.sqlite_errorcode = code
        with monkeypatch.context() as patch, pytest.raises(RetryableError):
            patch.setattr(database, "_apply_writes", Mock(side_effect=error))
            database.query("SELECT * FROM items")
        assert database.query("SELECT * FROM items") == [(1,)]
