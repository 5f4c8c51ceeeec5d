"""One contract for a ledger's catalog, register store and batch store, on disk and in the simulator."""

import errno
from unittest import mock

import pytest
from msgspec.structs import replace

from polaris_relay.model.errors import RetryableError, StorageFullError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.publication_messages import Ballot, BatchHeader, Register
from polaris_relay.runtime import durable
from polaris_relay.storage import batch_store
from polaris_relay.storage.batch_files import get_batch_path
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.storage.catalog import SqliteCatalog
from polaris_relay.storage.database import Database
from polaris_relay.storage.register_store import FileRegisterStore
from polaris_relay.testbed.simulation.ledger_stores import (
    LedgerDisk,
    MemoryBatchStore,
    MemoryCatalog,
    MemoryRegisterStore,
)
from tests.publication.samples import create_batch
from tests.storage.samples import SampleFile, create_manifest, flip_bit

BATCHES = [create_batch(index) for index in range(3)]
SEQUENCES = [batch.manifest.sequence for batch in BATCHES]
REGISTERS = [Register(f"image-{index}", Ballot(1, "main", bytes(16))) for index in range(2)]


class DiskBackend:
    def __init__(self, directory, monkeypatch):
        self._directory, self._monkeypatch, self._stores = directory, monkeypatch, []

    def restart_stores(self):
        """Drop every uncommitted write, and open the stores again."""
        self.close_stores()
        self._stores = [kind(self._directory) for kind in (SqliteCatalog, FileRegisterStore, FileBatchStore)]
        self.catalog, self.registers, self.batches = self._stores

    def close_stores(self):
        for store in self._stores:
            store.close()

    def fill_disk(self):
        def fail_commit(database):
            if database._pending_writes:
                raise StorageFullError("injected full disk")

        def fail_write(path, data):
            raise OSError(errno.ENOSPC, "injected full disk")

        self._monkeypatch.setattr(Database, "commit", fail_commit)
        self._monkeypatch.setattr(batch_store, "write_atomically", fail_write)

    def fail_syncs(self):
        self._monkeypatch.setattr(
            durable, "sync_file", mock.Mock(side_effect=OSError(errno.ENOSPC, "injected"))
        )

    def free_disk(self):
        self._monkeypatch.undo()

    def corrupt_batch(self, sequence):
        flip_bit(get_batch_path(self._directory, sequence), 30)


class SimulatedBackend:
    def __init__(self):
        self._disk = LedgerDisk()

    def restart_stores(self):
        self.catalog, self.registers = MemoryCatalog(self._disk), MemoryRegisterStore(self._disk)
        self.batches = MemoryBatchStore(self._disk, lambda batch: None)

    def close_stores(self):
        self.catalog.close()

    def fill_disk(self):
        self._disk.is_full = True

    def fail_syncs(self):
        self._disk.fails_sync = True

    def free_disk(self):
        self._disk.fails_sync = False
        self._disk.is_full = False

    def corrupt_batch(self, sequence):
        self._disk.batches[sequence] = None


@pytest.fixture(params=["disk", "simulated"])
def backend(request, tmp_path, monkeypatch):
    backend = DiskBackend(tmp_path, monkeypatch) if request.param == "disk" else SimulatedBackend()
    backend.restart_stores()
    yield backend
    backend.close_stores()


def create_object(counter, object_id, readout_time, kind=ObjectKind.IMAGE, band=None):
    manifest = create_manifest([SampleFile(size=100 + counter)], counter)
    return replace(
        manifest, object_key=ObjectKey(kind, object_id), exposure=Exposure(readout_time, band=band)
    )


def store_batches(backend):
    for batch in BATCHES:
        backend.batches.put_batch(batch, commit_time=200.0)
    backend.batches.commit()


def test_catalog_writes_are_visible_at_once_and_durable_only_after_a_commit(backend):
    committed, uncommitted = create_object(0, "a", 1.0), create_object(1, "b", 2.0)
    backend.catalog.put_manifest(committed)
    backend.catalog.put_state("kept", b"1")
    backend.catalog.commit()
    backend.catalog.put_manifest(uncommitted)
    backend.catalog.delete_state("kept")
    assert backend.catalog.get_manifest(uncommitted.sequence) == uncommitted
    assert backend.catalog.list_state("") == {}
    backend.restart_stores()
    assert backend.catalog.get_manifest(committed.sequence) == committed
    assert backend.catalog.get_manifest(uncommitted.sequence) is None
    assert backend.catalog.list_state("") == {"kept": b"1"}


def test_catalog_keeps_the_writes_of_a_failed_commit_pending(backend):
    backend.fill_disk()
    backend.catalog.commit()
    backend.catalog.put_state("key", b"value")
    with pytest.raises(RetryableError):
        backend.catalog.commit()
    assert backend.catalog.list_state("key") == {"key": b"value"}
    backend.free_disk()
    backend.catalog.commit()
    backend.restart_stores()
    assert backend.catalog.list_state("key") == {"key": b"value"}


def test_catalog_lists_state_by_prefix_in_key_order(backend):
    for key in ("set/b", "set/a", "sets", "other"):
        backend.catalog.put_state(key, key.encode())
    backend.catalog.put_state("set/a", b"replaced")
    backend.catalog.delete_state("absent")
    assert list(backend.catalog.list_state("set/").items()) == [("set/a", b"replaced"), ("set/b", b"set/b")]


def test_catalog_lists_objects_by_kind_and_half_open_time_range(backend):
    catalog, times = backend.catalog, [20.0, -5.0, 10.0, 20.5]
    for counter, readout_time in enumerate(times):
        catalog.put_manifest(create_object(counter, f"image-{counter}", readout_time))
    catalog.put_manifest(create_object(9, "reference", 15.0, ObjectKind.REFERENCE))

    def list_times(*arguments):
        return [row.exposure.readout_time for row in catalog.list_objects(ObjectKind.IMAGE, *arguments)]

    assert list_times(None, None, None) == [20.5, 20.0, 10.0, -5.0]
    assert list_times(10.0, 20.5, None) == [20.0, 10.0]
    assert list_times(None, None, 1) == [20.5]


def test_catalog_finds_the_manifests_of_an_object_and_the_references_of_a_band(backend):
    catalog, reference = backend.catalog, ObjectKind.REFERENCE
    manifests = [
        create_object(2, "a", 1.0),
        create_object(0, "a", 2.0),
        create_object(1, "a", 9.0, reference, "r"),
        create_object(3, "b", 3.0, reference, "r"),
        create_object(4, "c", 3.0, reference),
    ]
    for manifest in manifests:
        catalog.put_manifest(manifest)
    assert catalog.list_sequences(manifests[0].object_key) == [SequenceNumber(1, 0), SequenceNumber(1, 2)]
    assert [row.sequence.counter for row in catalog.find_references(None, "r", None)] == [3, 1]
    assert [row.sequence.counter for row in catalog.find_references(None, None, None)] == [4]
    assert catalog.sum_bytes(SequenceSet.from_numbers(SequenceNumber(1, n) for n in (0, 2, 7))) == 202


def test_catalog_replaces_the_manifest_of_a_sequence(backend):
    manifest = create_object(0, "a", 1.0)
    for stored in (manifest, replace(manifest, reference_id="new")):
        backend.catalog.put_manifest(stored)
    assert backend.catalog.get_manifest(manifest.sequence).reference_id == "new"
    assert backend.catalog.list_sequences(manifest.object_key) == [manifest.sequence]


def test_register_writes_are_visible_at_once_and_durable_only_after_a_commit(backend):
    backend.registers.put_register(REGISTERS[0])
    backend.registers.commit()
    backend.registers.delete_register("image-0")
    backend.registers.put_register(REGISTERS[1])
    assert dict(backend.registers.registers) == {"image-1": REGISTERS[1]}
    backend.restart_stores()
    assert dict(backend.registers.registers) == {"image-0": REGISTERS[0]}


def test_failed_register_commit_keeps_writes_pending_and_cancels_deletions(backend):
    backend.registers.put_register(REGISTERS[0])
    backend.registers.commit()
    backend.fail_syncs()
    backend.registers.delete_register("image-0")
    backend.registers.put_register(REGISTERS[1])
    with pytest.raises(RetryableError):
        backend.registers.commit()
    backend.free_disk()
    backend.registers.commit()
    backend.restart_stores()
    assert dict(backend.registers.registers) == {register.image_id: register for register in REGISTERS}


def test_batch_is_readable_at_once_and_decided_only_after_a_commit(backend):
    batches = backend.batches
    batches.put_batch(BATCHES[0])
    batches.commit()
    batches.put_batch(BATCHES[1])
    assert batches.get_batch(SEQUENCES[1]) == BATCHES[1] and batches.find_sequence("image-1") == SEQUENCES[1]
    assert list(batches.sequences) == SEQUENCES[:2]
    assert list(batches.durable) == list(batches.decided) == SEQUENCES[:1]
    backend.restart_stores()
    assert list(backend.batches.sequences) == SEQUENCES[:1] and backend.batches.find_header("image-1") is None


def test_header_omits_the_commit_time_that_the_listing_has(backend):
    store_batches(backend)
    assert backend.batches.get_header(SEQUENCES[0]) == BatchHeader.from_batch(BATCHES[0])
    assert backend.batches.find_header("image-0") == BatchHeader.from_batch(BATCHES[0])
    assert backend.batches.get_commit_time("image-0") == 200.0


def test_second_write_of_a_batch_changes_nothing(backend):
    store_batches(backend)
    backend.batches.put_batch(BATCHES[0], commit_time=300.0)
    assert backend.batches.get_commit_time("image-0") == 200.0


def test_batches_are_listed_newest_first_in_a_half_open_time_range(backend):
    store_batches(backend)
    backend.batches.put_batch(create_batch(3))
    assert [header.image_id for header in backend.batches.list_headers(None, None, 2)] == [
        "image-3",
        "image-2",
    ]
    assert [header.image_id for header in backend.batches.list_headers(101, 102, 10)] == ["image-1"]


def test_corrupt_batch_stays_decided_and_can_be_stored_again(backend):
    store_batches(backend)
    backend.corrupt_batch(SEQUENCES[1])
    assert not backend.batches.verify_batch(SEQUENCES[1])
    backend.batches.commit()
    backend.restart_stores()
    batches = backend.batches
    assert list(batches.sequences) == list(batches.durable) == [SEQUENCES[0], SEQUENCES[2]]
    assert list(batches.decided) == SEQUENCES and batches.find_sequence("image-1") == SEQUENCES[1]
    batches.put_batch(BATCHES[1])
    batches.commit()
    assert batches.verify_batch(SEQUENCES[1]) and list(batches.durable) == SEQUENCES


def test_full_disk_serves_a_batch_from_memory_until_space_returns(backend):
    backend.fill_disk()
    store_batches(backend)
    batches = backend.batches
    assert not batches.is_writable and not batches.durable and batches.get_batch(SEQUENCES[0]) == BATCHES[0]
    backend.free_disk()
    batches.commit()
    assert batches.is_writable and list(batches.durable) == SEQUENCES


def test_copied_decision_is_durable_after_a_commit_and_gives_way_to_its_batch(backend):
    headers = [BatchHeader.from_batch(batch) for batch in BATCHES]
    backend.batches.put_decisions(headers[:2])
    assert not backend.batches.copied_decisions
    backend.batches.commit()
    backend.batches.put_decisions(headers[2:])
    backend.restart_stores()
    assert list(backend.batches.copied_decisions) == SEQUENCES[:2]
    assert not backend.batches.decided and backend.batches.find_header(headers[0].image_id) is None
    backend.batches.put_batch(BATCHES[0])
    backend.batches.commit()
    backend.restart_stores()
    assert list(backend.batches.copied_decisions) == SEQUENCES[1:2]
    assert [backend.batches.find_decision(header.image_id) for header in headers] == [*headers[:2], None]
    assert list(map(backend.batches.get_decision, SEQUENCES)) == [*headers[:2], None]
    image_ids = sorted(header.image_id for header in headers[:2])
    assert backend.batches.list_decided_ids("", 3) == image_ids
    assert backend.batches.list_decided_ids("", 1) == image_ids[:1]
    assert backend.batches.list_decided_ids(image_ids[0], 3) == image_ids[1:]


def test_decisions_are_not_copied_while_the_disk_is_full(backend):
    backend.fill_disk()
    backend.batches.put_decisions([BatchHeader.from_batch(BATCHES[0])])
    backend.batches.commit()
    assert not backend.batches.copied_decisions and not backend.batches.is_writable
    backend.free_disk()
    backend.batches.commit()
    assert list(backend.batches.copied_decisions) == SEQUENCES[:1]
