"""SQLite has no checksums, and answers from a damaged index without an error."""

import contextlib
from unittest.mock import Mock

import pytest

from polaris_relay.storage import database as module
from polaris_relay.storage.database import Database, DatabaseLostError
from tests.expected_failures import parametrize_trigger
from tests.polling import wait_until

SCHEMA = "CREATE TABLE items (label TEXT); CREATE INDEX items_by_label ON items (label)"
QUERY = "SELECT rowid FROM items WHERE label = 'field-x'"


def create_database(path, *, is_damaged):
    with contextlib.closing(Database(path, SCHEMA, 1)) as database:
        database.write("INSERT INTO items VALUES ('field-x')")
        database.commit()
    content = bytearray(path.read_bytes())
    content[content.rindex(b"field-x")] ^= is_damaged
    path.write_bytes(content)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_database_with_a_damaged_index_is_replaced_when_it_opens(tmp_path, is_damaged):
    create_database(path := tmp_path / "catalog.sqlite", is_damaged=is_damaged)
    with contextlib.closing(Database(path, SCHEMA, 1)) as database:
        assert (
            len(database.query("SELECT * FROM items NOT INDEXED"))
            == len(database.query(QUERY))
            == 1 - is_damaged
        )


async def test_large_or_open_database_is_checked_in_the_background(tmp_path, monkeypatch):
    def is_lost():
        with contextlib.suppress(DatabaseLostError):
            database.query(QUERY)
            return False
        return True

    monkeypatch.setattr(module, "_MAX_OPENING_CHECK_BYTES", 0)
    create_database(path := tmp_path / "catalog.sqlite", is_damaged=True)
    database = Database(path, SCHEMA, 1)
    await wait_until(is_lost, 30)
    assert not path.exists()


@parametrize_trigger(
    "is_damaged", False, True, "K850: the first check of a large database follows its first query"
)
def test_large_database_never_answers_from_a_damaged_index(tmp_path, monkeypatch, is_damaged):
    monkeypatch.setattr(module, "_MAX_OPENING_CHECK_BYTES", 0)
    monkeypatch.setattr(module.threading, "Thread", Mock())  # The check has not ended yet.
    create_database(path := tmp_path / "catalog.sqlite", is_damaged=is_damaged)
    with contextlib.closing(Database(path, SCHEMA, 1)) as database, contextlib.suppress(DatabaseLostError):
        assert len(database.query(QUERY)) == len(database.query("SELECT * FROM items NOT INDEXED"))
