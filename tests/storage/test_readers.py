"""Read-only connections see what the owner of a store has committed."""

import contextlib
import sqlite3

import pytest

from polaris_relay.model.errors import RetryableError
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.storage import database
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.storage.readers import BatchReader
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch


def list_image_ids(directory):
    with contextlib.closing(BatchReader(directory)) as reader:
        return [header.image_id for header in reader.list_headers(None, None, 10)]


def test_store_that_opened_on_a_full_disk_admits_readers_after_its_next_commit(tmp_path, monkeypatch):
    FileBatchStore(tmp_path).close()
    connect = database._connect

    def connect_without_space(path, schema, version, locking_mode):
        if locking_mode == "NORMAL":
            error = sqlite3.OperationalError("database or disk is full")
            error.sqlite_errorcode = sqlite3.SQLITE_FULL
            raise error
        return connect(path, schema, version, locking_mode)

    with monkeypatch.context() as patch:
        patch.setattr(database, "_connect", connect_without_space)
        store = FileBatchStore(tmp_path)
    with contextlib.closing(store):
        with pytest.raises(RetryableError, match="locked"):
            list_image_ids(tmp_path)
        store.put_batch(
            create_committed_batch(create_random_batch("image", 1, 0, 1), SequenceNumber(1, 0), 1)
        )
        store.commit()
        assert list_image_ids(tmp_path) == ["image"]
