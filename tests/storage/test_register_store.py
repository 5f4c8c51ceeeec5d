import sqlite3
from unittest import mock

import pytest

from polaris_relay.model.errors import StorageFullError
from polaris_relay.model.publication_messages import Ballot, BatchHeader, Proposal, Register
from polaris_relay.storage.database import Database
from polaris_relay.storage.register_store import FileRegisterStore
from tests.publication.samples import create_batch

BALLOT = Ballot(1, "main", bytes(16))
ACCEPTED = Register(
    "image-0", BALLOT, Proposal(BALLOT, BatchHeader.from_batch(create_batch())), create_batch()
)
PROMISED = Register("image-1", BALLOT)


def create_store(directory):
    store = FileRegisterStore(directory)
    store.put_register(ACCEPTED)
    store.put_register(PROMISED)
    store.commit()
    return store


def test_only_committed_writes_survive_a_restart(tmp_path):
    store = create_store(tmp_path)
    store.delete_register("image-1")
    store.commit()
    store.put_register(Register("image-2", BALLOT))
    store.close()
    assert FileRegisterStore(tmp_path).registers == {"image-0": ACCEPTED}


@pytest.mark.parametrize("outcomes", [[StorageFullError("full")], [None, StorageFullError("full")]])
def test_failed_commit_cancels_a_deletion(tmp_path, outcomes):
    store = create_store(tmp_path)
    store.delete_register("image-0")
    with mock.patch.object(Database, "commit", side_effect=outcomes), pytest.raises(StorageFullError):
        store.commit()
    store.commit()
    store.close()
    assert FileRegisterStore(tmp_path).registers == {"image-0": ACCEPTED, "image-1": PROMISED}


def test_corrupt_register_is_dropped_at_start(tmp_path):
    create_store(tmp_path).close()
    connection = sqlite3.connect(tmp_path / "registers.sqlite", isolation_level=None)
    connection.execute("UPDATE registers SET record = substr(record, 2) WHERE image_id = 'image-0'")
    connection.close()
    assert FileRegisterStore(tmp_path).registers == {"image-1": PROMISED}
