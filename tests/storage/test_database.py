import _sqlite3
import contextlib
import ctypes

import pytest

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
