import errno
import os
import random
from unittest import mock

import pytest
from msgspec.structs import replace

from polaris_relay.model.errors import RetryableError
from polaris_relay.protocol.publication_messages import Ballot, BatchHeader, Proposal, Register
from polaris_relay.runtime import durable
from polaris_relay.storage.database import DatabaseLostError
from polaris_relay.storage.register_store import REGISTER_FILE_NAME, FileRegisterStore
from tests.publication.samples import create_batch

BALLOT = Ballot(1, "main", bytes(16))
ACCEPTED = Register(
    "image-0", BALLOT, Proposal(BALLOT, BatchHeader.from_batch(create_batch())), create_batch()
)
PROMISED = Register("image-1", BALLOT)


def create_store(directory):
    store = FileRegisterStore(directory)
    for register in (ACCEPTED, PROMISED):
        store.put_register(register)
        store.commit()
    return store


def test_only_committed_writes_survive_a_restart(tmp_path):
    store = create_store(tmp_path)
    store.delete_register("image-1")
    store.commit()
    store.put_register(Register("image-2", BALLOT))
    store.close()
    assert FileRegisterStore(tmp_path).registers == {"image-0": ACCEPTED}


@pytest.mark.parametrize("operation", ["write_at_offset", "sync_file"])
def test_failed_commit_cancels_a_deletion(tmp_path, operation):
    store = create_store(tmp_path)
    store.delete_register("image-0")
    store.request_sync()
    with mock.patch.object(durable, operation, side_effect=OSError(errno.EIO, "injected")):
        for _ in range(2):
            with pytest.raises(RetryableError):
                store.commit()
    store.commit()
    store.close()
    assert FileRegisterStore(tmp_path).registers == {"image-0": ACCEPTED, "image-1": PROMISED}


def test_corrupt_register_is_dropped_at_start(tmp_path):
    create_store(tmp_path).close()
    with (tmp_path / REGISTER_FILE_NAME).open("r+b") as stream:
        stream.seek(4096 + 40)
        stream.write(b"corrupt")
    assert FileRegisterStore(tmp_path).registers == {"image-1": PROMISED}


def test_store_whose_file_was_deleted_casts_no_vote(tmp_path):
    store = create_store(tmp_path)
    (tmp_path / REGISTER_FILE_NAME).unlink()
    store.put_register(Register("image-2", BALLOT))
    with pytest.raises(DatabaseLostError):
        store.commit()


def test_newest_record_wins_if_a_crash_undoes_the_erasure_of_an_older_one(tmp_path):
    store, promised = create_store(tmp_path), replace(ACCEPTED, promised=replace(BALLOT, round=2))
    store.put_register(promised)
    with mock.patch.object(store, "_erase_obsolete_records"):
        store.commit()
    store.close()
    assert FileRegisterStore(tmp_path).registers == {"image-0": promised, "image-1": PROMISED}


def test_votes_reuse_the_preallocated_space(tmp_path):
    rng, expected = random.Random(0), {}
    store, path = FileRegisterStore(tmp_path, 8_000_000), tmp_path / REGISTER_FILE_NAME
    assert os.stat(path).st_blocks * 512 >= 8_000_000
    for step in range(200):
        image_id = f"image-{rng.randrange(12)}"
        if image_id in expected and rng.random() < 0.3:
            store.delete_register(image_id)
            del expected[image_id]
        else:
            value = replace(ACCEPTED.value, data=rng.randbytes(rng.choice((10, 400_000))))
            expected[image_id] = Register(image_id, replace(BALLOT, round=step), value=value)
            store.put_register(expected[image_id])
        store.commit()
        if step % 20 == 19:
            store.close()
            store = FileRegisterStore(tmp_path, 8_000_000)
            assert store.registers == expected
    assert os.stat(path).st_size == 8_000_000
