"""Small batches share a segment, their syncs and the cache of the index."""

import contextlib
import errno
import os
import random
from unittest import mock

import pytest

from polaris_relay.model.deliveries import Delivery
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.runtime import durable
from polaris_relay.storage import batch_files, batch_store
from polaris_relay.storage.batch_files import get_segment_path, list_segment_numbers
from polaris_relay.storage.batch_store import INDEX_FILE_NAME, FileBatchStore
from polaris_relay.storage.database import Database
from polaris_relay.storage.readers import read_batch
from polaris_relay.testbed.audit.corruption import corrupt_batch_file
from tests.publication.samples import create_batch

BATCHES = [create_batch(index) for index in range(12)]
SEQUENCES = [batch.manifest.sequence for batch in BATCHES]


def commit_batches(store, batches):
    for batch in batches:
        store.put_batch(batch)
    store.commit()


def read_batches(directory):
    with contextlib.closing(FileBatchStore(directory)) as store:
        return list(filter(None, map(store.get_batch, list(store.sequences))))


@pytest.fixture
def store(tmp_path):
    with contextlib.closing(FileBatchStore(tmp_path)) as store:
        commit_batches(store, BATCHES[:6])
        yield store


def test_small_batches_share_one_sync_and_other_processes_read_them(store, tmp_path):
    with mock.patch.object(durable, "sync_file", wraps=durable.sync_file) as sync_file:
        commit_batches(store, BATCHES[6:])
    assert sync_file.call_count == 1
    assert not list(tmp_path.glob("batches/*/*.batch"))
    assert [read_batch(tmp_path, sequence) for sequence in SEQUENCES] == BATCHES == read_batches(tmp_path)


def test_full_segment_and_new_process_start_the_next_segment(store, tmp_path, monkeypatch):
    monkeypatch.setattr(batch_files, "MAX_SEGMENT_BYTES", 1000)
    commit_batches(store, BATCHES[6:])
    store.close()
    later = [create_batch(index) for index in range(12, 16)]
    commit_batches(FileBatchStore(tmp_path), later)
    assert list_segment_numbers(tmp_path) == [1, 2, 3]
    assert read_batches(tmp_path) == BATCHES + later


@pytest.mark.parametrize("is_index_lost", [False, True])
@pytest.mark.parametrize(
    ("damage", "lost_indexes"),
    [("record", [2]), ("zeros", [2, 3]), ("truncation", [2, 3, 4, 5]), ("deletion", list(range(6)))],
)
def test_damage_costs_only_the_entries_that_it_hits(store, tmp_path, damage, lost_indexes, is_index_lost):
    _, offset, size_bytes = store.get_location(SEQUENCES[2])
    store.close()
    path = get_segment_path(tmp_path, 1)
    with durable.open_descriptor(path, os.O_WRONLY) as descriptor:
        if damage in ("record", "zeros"):
            os.pwrite(descriptor, bytes(size_bytes if damage == "zeros" else 8), offset + 30)
        elif damage == "truncation":
            os.ftruncate(descriptor, offset + 30)
        else:
            path.unlink()
    if is_index_lost:
        (tmp_path / INDEX_FILE_NAME).unlink()

    with contextlib.closing(FileBatchStore(tmp_path)) as reopened:
        expected = [SEQUENCES[index] for index in range(6) if index not in lost_indexes]
        assert reopened.verify_batches(SEQUENCES) == expected == list(reopened.durable)
        assert is_index_lost or list(reopened.decided) == SEQUENCES[:6]
        commit_batches(reopened, BATCHES)
    assert [read_batch(tmp_path, sequence) for sequence in SEQUENCES] == BATCHES == read_batches(tmp_path)


@pytest.mark.parametrize("kept_share", [0.0, 0.4, 1.0])
def test_power_loss_during_an_append_loses_no_durable_batch(store, tmp_path, kept_share):
    path = get_segment_path(tmp_path, 1)
    synced_bytes = path.stat().st_size
    with mock.patch.object(durable, "sync_file", side_effect=OSError(errno.EIO, "injected")):
        commit_batches(store, BATCHES[6:])
    assert list(store.durable) == SEQUENCES[:6] and not store.is_writable
    store.close()
    os.truncate(path, synced_bytes + int(kept_share * (path.stat().st_size - synced_bytes)))
    assert read_batches(tmp_path) == BATCHES[:6]
    commit_batches(FileBatchStore(tmp_path), BATCHES[6:])
    assert read_batches(tmp_path) == BATCHES


def test_failed_append_is_repeated_in_a_new_segment(store, tmp_path):
    with mock.patch.object(durable, "sync_file", side_effect=OSError(errno.EIO, "injected")):
        commit_batches(store, BATCHES[6:])
    store.commit()
    assert [store.get_location(sequence).segment_number for sequence in store.durable] == [1] * 6 + [2] * 6


def test_recent_and_absent_images_are_found_without_a_query(store):
    assert store.find_header("image-6") is None
    with mock.patch.object(Database, "query", side_effect=AssertionError):
        assert store.find_decision("image-6") is store.get_listed_header(SEQUENCES[6]) is None
        store.put_batch(BATCHES[6])
        assert [store.find_sequence(f"image-{index}") for index in range(7)] == SEQUENCES[:7]


def test_uncommitted_changes_outlast_the_eviction_of_the_cache(store, tmp_path, monkeypatch):
    monkeypatch.setattr(batch_store, "_MAX_CACHED_ENTRIES", 2)
    delivery = Delivery(1.5, is_on_time=True)
    store.put_delivery(SEQUENCES[0], delivery)
    store.put_batch(BATCHES[6])
    assert not any(store.find_header(f"absent-{index}") for index in range(20))
    assert store.find_sequence("image-6") == SEQUENCES[6]
    assert store.get_summary("image-0").delivery == delivery
    assert store.list_headers(None, None, 10)[-1].summary.delivery == delivery
    store.commit()
    assert FileBatchStore(tmp_path).get_summary("image-0").delivery == delivery
    assert read_batches(tmp_path) == BATCHES[:7]


def test_only_a_busy_store_defers_its_commits(tmp_path):
    store, commit_times = FileBatchStore(tmp_path), []
    assert not store.is_commit_due(0.0)
    for index in range(400):
        store.put_batch(create_batch(index))
        if store.is_commit_due(now := index / 200):
            store.commit()
            commit_times.append(now)
    assert commit_times[:32] == [index / 200 for index in range(32)]
    assert commit_times[32:] == pytest.approx([0.25 * index for index in range(1, 8)])


def test_audit_corrupts_one_batch_of_a_segment(tmp_path):
    nodes = {name: mock.Mock(data_directory=tmp_path / name) for name in ("base", "main")}
    for name in nodes:
        (tmp_path / name).mkdir()
        with contextlib.closing(FileBatchStore(tmp_path / name)) as store:
            commit_batches(store, BATCHES)
    config = mock.Mock(nodes=nodes, list_ledgers=lambda site: [site])
    assert corrupt_batch_file(config, "base", ["main"], random.Random(0))
    assert len(read_batches(tmp_path / "base")) == len(BATCHES) - 1


@pytest.mark.parametrize("size_bytes", [0, 255, 1021, 1022, 100_000])
def test_fast_record_of_any_size_is_a_valid_zstandard_frame(size_bytes):
    value = bytes(size_bytes)
    assert decode_record(encode_record(value, is_fast=True), bytes) == value
