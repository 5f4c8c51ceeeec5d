"""The index holds each alert once through merges, crashes and damage."""

import contextlib
import gc
import shutil

import duckdb
import pytest

from polaris_relay.model.errors import RetryableError
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.search.index import DIRECTORY_NAME, MIN_BATCHES_PER_FILE, AlertIndex
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.gateway_batches import create_committed_batch
from tests.search.batches import create_batch

ALERT_COUNT = 300


@pytest.fixture
def store(tmp_path):
    with contextlib.closing(FileBatchStore(tmp_path)) as store:
        yield store


def add_batches(store):
    """Every third batch has the same extra fields."""
    for counter in range(len(store.sequences), len(store.sequences) + MIN_BATCHES_PER_FILE):
        store.put_batch(
            create_committed_batch(create_batch(3 * counter + 2), SequenceNumber(1, counter), counter)
        )
    store.commit()


def update_index(index, store):
    while index.update_files(store.durable):
        pass


def create_unmerged_index(directory, store):
    index = AlertIndex(directory)
    for _ in range(8):
        add_batches(store)
        assert index.update_files(store.durable)
    assert len(index.files) == 8
    return index


def assert_each_alert_once(directory, store):
    gc.collect()  # A traceback can refer to replaced files.
    query = (
        "SELECT count(*), count(DISTINCT (imageId, detector, index)) FROM read_parquet(?) WHERE cell >= -1"
    )
    with duckdb.connect() as connection:
        counts = connection.execute(query, [str(directory / DIRECTORY_NAME / "*.parquet")]).fetchone()
    assert counts == (ALERT_COUNT * len(store.sequences),) * 2


def test_merge_sorts_by_cell_and_keeps_the_sources_of_a_running_search(tmp_path, store):
    index = create_unmerged_index(tmp_path, store)
    running_search = index.files
    update_index(index, store)
    (merged,) = index.files
    assert (merged.sequences, merged.schema) == (store.durable, running_search[0].schema)
    cells = merged.open_reader(keeps_dictionaries=False).read(["cell"])["cell"].to_pylist()
    assert cells == sorted(cells)
    assert (merged.first_cells[0], merged.last_cells[-1]) == (cells[0], cells[-1])
    assert all(file.path.exists() for file in running_search)
    del running_search
    assert_each_alert_once(tmp_path, store)


def test_restart_deletes_what_an_interrupted_merge_has_left(tmp_path, store):
    index = create_unmerged_index(tmp_path, store)
    shutil.copytree(tmp_path / DIRECTORY_NAME, tmp_path / "sources")
    update_index(index, store)
    shutil.copytree(tmp_path / "sources", tmp_path / DIRECTORY_NAME, dirs_exist_ok=True)
    (tmp_path / DIRECTORY_NAME / ".partial.tmp").write_bytes(b"PAR1")
    AlertIndex(tmp_path).load_files()
    assert list((tmp_path / DIRECTORY_NAME).iterdir()) == [index.files[0].path]


@pytest.mark.parametrize("offset", [5000, -100])
def test_damaged_file_is_rebuilt_and_never_merged(tmp_path, store, offset):
    path = create_unmerged_index(tmp_path, store).files[0].path
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
    index = AlertIndex(tmp_path)
    index.load_files()
    with pytest.raises(RetryableError) if offset > 0 else contextlib.nullcontext():
        index.update_files(store.durable)
    update_index(index, store)
    assert_each_alert_once(tmp_path, store)


def test_deleted_directory_is_rebuilt(tmp_path, store):
    index = create_unmerged_index(tmp_path, store)
    shutil.rmtree(tmp_path / DIRECTORY_NAME)
    update_index(index, store)
    assert_each_alert_once(tmp_path, store)
