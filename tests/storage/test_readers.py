"""Read-only connections see what the owner of a store has committed."""

import contextlib
import os
import shutil
import sqlite3

import pytest
from msgspec.structs import replace

from polaris_relay.model.batch import Batch, CommittedBatch, DetectorResult, DetectorStatus
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry, ImageManifest, SupplementaryManifest
from polaris_relay.model.records import encode_record
from polaris_relay.model.repairs import find_repaired_statuses
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.supplements import format_supplement_id
from polaris_relay.protocol.batch_listing import create_listed_header
from polaris_relay.storage import batch_store, database
from polaris_relay.storage.batch_store import INDEX_FILE_NAME, FileBatchStore
from polaris_relay.storage.readers import BatchReader
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch


def list_image_ids(directory):
    with contextlib.closing(BatchReader(directory)) as reader:
        return [header.image_id for header in reader.list_headers(None, None, 10)]


def commit_image(store, image_id, counter):
    store.put_batch(
        create_committed_batch(create_random_batch(image_id, 1, 0, 1), SequenceNumber(1, counter), 1)
    )
    store.commit()


@pytest.mark.parametrize("has_crashed", [False, True])
def test_store_that_opened_on_a_full_disk_admits_readers(tmp_path, monkeypatch, has_crashed):
    with contextlib.closing(FileBatchStore(tmp_path / "running")) as store:
        commit_image(store, "old", 0)
        shutil.copytree(tmp_path / "running", tmp_path / "crashed", ignore=shutil.ignore_patterns("*-shm"))
    directory = tmp_path / ("crashed" if has_crashed else "running")
    connect = database._connect

    def connect_without_space(path, schema, version, migrations, migrate_rows, locking_mode):
        if locking_mode == "NORMAL":
            error = sqlite3.OperationalError("database or disk is full")
            error.sqlite_errorcode = sqlite3.SQLITE_FULL
            raise error
        return connect(path, schema, version, migrations, migrate_rows, locking_mode)

    with monkeypatch.context() as patch:
        patch.setattr(database, "_connect", connect_without_space)
        store = FileBatchStore(directory)
    with contextlib.closing(store), contextlib.closing(BatchReader(directory)) as earlier_reader:
        assert list_image_ids(directory) == ["old"]
        os.utime(directory / INDEX_FILE_NAME, ns=(0, 0))
        with pytest.raises(RetryableError, match="written during the query"):
            earlier_reader.list_headers(None, None, 10)
        commit_image(store, "new", 1)
        assert sorted(list_image_ids(directory)) == ["new", "old"]


def test_outcomes_indexed_by_release_040_are_matched_to_their_repairs_by_file_name(tmp_path, monkeypatch):
    def create_old_header(batch, commit_time, delivery):
        header = create_listed_header(batch, commit_time)
        outcome = replace(header.summary.outcome, retried_files=(), missing_files=(), completed_files=())
        return replace(header, summary=replace(header.summary, outcome=outcome, inputs=None))

    def commit_file(store, counter, file_name, detector, status):
        image_id = format_supplement_id("E", counter) if counter else "E"
        entries = (
            FileEntry(FileKey(ObjectKey(ObjectKind.IMAGE, "E"), file_name, 1, bytes(32)), 0, detector, None),
        )
        fields = {
            "sequence": SequenceNumber(1, counter),
            "object_key": ObjectKey(ObjectKind.IMAGE, image_id),
            "exposure": Exposure(1),
        }
        if counter:
            manifest = SupplementaryManifest(**fields, parent_image_id="E", parent_entries=entries)
        else:
            manifest = ImageManifest(**fields, entries=entries)
        batch = Batch(image_id=image_id, results=(DetectorResult(detector, status),))
        store.put_batch(CommittedBatch(manifest, encode_record(batch), "main", 1))
        store.commit()

    def find_statuses(store):
        def get_outcome(image_id):
            return summary.outcome if (summary := store.get_summary(image_id)) else None

        return find_repaired_statuses("E", get_outcome("E"), get_outcome)

    monkeypatch.setattr(batch_store, "create_listed_header", create_old_header)
    with (
        contextlib.closing(FileBatchStore(tmp_path)) as store,
        contextlib.closing(BatchReader(tmp_path)) as reader,
    ):
        commit_file(store, 0, "a.fits", "a.fits", DetectorStatus.NO_REFERENCE)
        commit_file(store, 1, "unrelated.fits", "Z", DetectorStatus.OK)
        assert find_statuses(store) == find_statuses(reader) == ()
        commit_file(store, 2, "a.fits", "A", DetectorStatus.OK)
        assert find_statuses(store) == find_statuses(reader) == (DetectorStatus.NO_REFERENCE,)
