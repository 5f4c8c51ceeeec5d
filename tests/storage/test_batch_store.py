import errno
import shutil
import sqlite3

import pytest

from polaris_relay.protocol.publication_messages import BatchHeader
from polaris_relay.storage import batch_store
from polaris_relay.storage.batch_files import get_batch_path
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.storage.database import DatabaseLostError
from tests.publication.samples import create_batch

BATCHES = [create_batch(index) for index in range(3)]
SEQUENCES = [batch.manifest.sequence for batch in BATCHES]


@pytest.fixture
def store(tmp_path):
    store = FileBatchStore(tmp_path)
    for batch in BATCHES:
        store.put_batch(batch)
    store.commit()
    yield store
    store.close()


def fail_with_full_disk(path, data):
    raise OSError(errno.ENOSPC, "No space left on device")


def test_only_committed_writes_survive_a_restart(store, tmp_path):
    store.put_batch(create_batch(3))
    store.close()
    reopened = FileBatchStore(tmp_path)
    assert [reopened.get_batch(sequence) for sequence in reopened.sequences] == BATCHES
    assert reopened.get_summary("image-1").alert_count == 3
    assert reopened.find_sequence("image-3") is None


def test_listing_by_readout_time_includes_unwritten_batches(store):
    store.put_batch(create_batch(3))
    assert [header.image_id for header in store.list_headers(None, None, 2)] == ["image-3", "image-2"]
    assert [header.image_id for header in store.list_headers(101, 102, 10)] == ["image-1"]


@pytest.mark.parametrize("content", [b"", b"not a database" * 100])
def test_lost_index_is_rebuilt_from_the_intact_files(store, tmp_path, content):
    store.close()
    (tmp_path / "batches.sqlite").write_bytes(content)
    get_batch_path(tmp_path, SEQUENCES[2]).write_bytes(b"truncated")
    reopened = FileBatchStore(tmp_path)
    assert list(reopened.sequences) == SEQUENCES[:2]
    assert reopened.find_sequence("image-1") == SEQUENCES[1]


def test_corrupt_index_row_stops_the_store_and_is_rebuilt_at_the_next_start(store, tmp_path):
    connection = sqlite3.connect(tmp_path / "batches.sqlite", isolation_level=None)
    connection.execute("UPDATE batches SET header = x'00'")
    connection.close()
    store.close()  # It has the row in memory.
    with pytest.raises(DatabaseLostError):
        FileBatchStore(tmp_path).find_header("image-0")
    assert FileBatchStore(tmp_path).find_sequence("image-0") == SEQUENCES[0]


@pytest.mark.parametrize("damage", ["flipped_bit", "deleted", "other_batch"])
def test_damaged_batch_is_quarantined_and_stays_decided(store, tmp_path, damage):
    path = get_batch_path(tmp_path, SEQUENCES[0])
    data = path.read_bytes()
    if damage == "flipped_bit":
        path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    elif damage == "deleted":
        path.unlink()
    else:
        shutil.copy(get_batch_path(tmp_path, SEQUENCES[1]), path)
    assert not store.verify_batch(SEQUENCES[0])
    store.commit()
    store.close()

    reopened = FileBatchStore(tmp_path)
    assert (list(reopened.sequences), list(reopened.decided)) == (SEQUENCES[1:], SEQUENCES)
    assert reopened.find_sequence("image-0") == SEQUENCES[0]
    reopened.put_batch(BATCHES[0])
    assert list(reopened.durable) == SEQUENCES[1:]
    reopened.commit()
    assert list(reopened.durable) == SEQUENCES
    assert path.read_bytes() == data


def test_full_disk_serves_new_batches_from_memory_until_space_returns(store, tmp_path, monkeypatch):
    batch = create_batch(3)
    sequence = batch.manifest.sequence
    monkeypatch.setattr(batch_store, "write_atomically", fail_with_full_disk)
    store.put_batch(batch)
    store.commit()
    assert store.get_batch(sequence) == batch
    assert sequence not in store.decided and not store.is_writable
    monkeypatch.undo()
    store.commit()
    assert sequence in store.decided and store.is_writable
    assert FileBatchStore(tmp_path).get_batch(sequence) == batch


def test_full_disk_keeps_only_the_newest_batches_in_memory(store, monkeypatch):
    monkeypatch.setattr(batch_store, "write_atomically", fail_with_full_disk)
    monkeypatch.setattr(batch_store, "MAX_UNWRITTEN_BYTES", 2.5 * len(BATCHES[0].data))
    for index in range(3, 8):
        store.put_batch(create_batch(index))
        store.commit()
    assert [sequence.counter for sequence in store.sequences] == [0, 1, 2, 6, 7]


def test_commit_time_survives_a_restart_and_is_not_part_of_the_header(store, tmp_path):
    store.put_batch(batch := create_batch(3), 270.0)
    store.commit()
    store.close()
    reopened = FileBatchStore(tmp_path)
    assert [header.summary.availability_time for header in reopened.list_headers(None, None, 2)] == [270, 200]
    expected = BatchHeader.from_batch(batch)
    assert reopened.find_header("image-3") == reopened.get_header(expected.sequence) == expected
