"""Failed syncs, full disks, and the transit cache that keeps urgent files moving through both."""

import contextlib
import errno
import os
import subprocess

import pytest

from polaris_relay.model.errors import RetryableError, StorageFullError
from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.protocol.custody_messages import Refusal, Urgency
from polaris_relay.runtime import memory_budget
from polaris_relay.storage.catalog import SqliteCatalog
from polaris_relay.storage.files import transit_cache
from polaris_relay.storage.files.layout import StoreLayout
from polaris_relay.storage.reserve import SpaceReserve
from tests.polling import wait_until
from tests.storage.samples import (
    SampleFile,
    create_manifest,
    flip_bit,
    list_held_blocks,
    read_content,
    store_image,
)


@contextlib.contextmanager
def fail_system_calls(*names):
    def raise_error(*_):
        raise OSError(errno.EIO, "injected failure")

    with pytest.MonkeyPatch.context() as patch:
        for name in names:
            patch.setattr(os, name, raise_error, raising=False)
        yield


@pytest.fixture
def small_file_system(tmp_path):
    command = ["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", tmp_path]
    if os.geteuid() != 0 or subprocess.run(command, capture_output=True).returncode:
        pytest.skip("mounting a small file system needs root")
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def fill_file_system(directory):
    with pytest.raises(OSError, match="No space"), (directory / "filler").open("ab") as stream:
        stream.write(bytes(16 * 1024**2))


async def test_pages_of_a_failed_sync_are_never_trusted(open_store, tmp_path):
    store, sample = await open_store(), SampleFile()
    await store.write_chunk(*sample.create_chunk(0, 1))
    with fail_system_calls("fdatasync"):
        custody = await store.write_chunk(*sample.create_chunk(1, 2))
    assert (custody.refusal, list(custody.blocks)) == (Refusal.STORAGE_FAILURE, [0])
    flip_bit(StoreLayout(tmp_path).get_partial_path(sample.key), BLOCK_BYTES)
    assert list((await store.write_chunk(*sample.create_chunk(2, 4))).blocks) == [0, 2, 3]
    assert (await store.write_chunk(*sample.create_chunk(1, 2))).is_complete
    assert await read_content(store, sample) == sample.content


@pytest.mark.parametrize("system_call", ["pwrite", "fdatasync", "fsync", "rename"])
async def test_no_custody_after_a_failed_system_call(open_store, system_call):
    store, sample = await open_store(), SampleFile()
    await store_image(store)
    with fail_system_calls(system_call):
        custody = await store.write_chunk(*sample.create_chunk())
        with pytest.raises(RetryableError):
            await store.write_file(sample.key, sample.stream_content())
    assert (custody.refusal, list(custody.blocks)) == (Refusal.STORAGE_FAILURE, [])
    assert await list_held_blocks(store, sample) == []
    assert (await store.write_chunk(*sample.create_chunk())).is_complete


async def test_reserved_space_admits_only_urgent_writes(open_store):
    store, sample = await open_store(capacity_bytes=1000), SampleFile(size=950)
    assert (await store.write_chunk(*sample.create_chunk())).refusal is Refusal.DEPLETED_STORAGE
    custody = await store.write_chunk(*sample.create_chunk(urgency=Urgency.FRESH))
    assert custody.is_complete and custody.is_durable
    await store.write_file(sample.key, sample.stream_content())
    other = SampleFile("other", 100)
    with pytest.raises(StorageFullError):
        await store.write_file(other.key, other.stream_content())


async def test_transit_copy_is_usable_but_never_counts_as_a_copy(open_store, tmp_path):
    store, sample = await open_store(), SampleFile()
    await store.write_chunk(*sample.create_chunk(0, 2, Urgency.FRESH))
    with fail_system_calls("fdatasync", "fsync"):
        custody = await store.write_chunk(*sample.create_chunk(2, 4, Urgency.FRESH))
    assert custody.is_complete and not custody.is_durable and custody.refusal is None
    assert await store.get_custody([sample.key]) == [custody]
    assert subprocess.check_output(["cat", await store.get_path(sample.key)]) == sample.content
    chunk, data = sample.create_chunk()
    assert await store.read_chunk(chunk) == data
    assert await list_held_blocks(store, sample) == [0, 1]
    with fail_system_calls("fdatasync", "fsync"):
        assert (await store.confirm_share(create_manifest([sample]), False, {})).held == []

    custody = await store.write_chunk(*sample.create_chunk(2, 4))
    assert custody.is_complete and custody.is_durable
    assert (await store.get_path(sample.key)).is_relative_to(tmp_path)


async def test_full_transit_cache_evicts_only_idle_files_oldest_first(open_store, monkeypatch):
    monkeypatch.setattr(memory_budget, "BASE_LIMIT_BYTES", memory_budget.TRANSFER_HEADROOM_BYTES + 2000)
    monkeypatch.setattr(transit_cache, "MIN_RESIDENCE_S", 1000)
    store = await open_store(capacity_bytes=1)
    samples = [SampleFile(f"{index}.fits", 1000) for index in range(3)]
    results = [await store.write_chunk(*sample.create_chunk(urgency=Urgency.FRESH)) for sample in samples]
    assert [custody.refusal for custody in results] == [None, None, Refusal.DEPLETED_STORAGE]
    monkeypatch.setattr(transit_cache, "MIN_RESIDENCE_S", 0)
    await store.write_chunk(*samples[2].create_chunk(urgency=Urgency.FRESH))
    results = await store.get_custody([sample.key for sample in samples])
    assert [custody.is_complete for custody in results] == [False, True, True]


async def test_store_opens_and_deletes_on_a_full_disk(small_file_system, open_store):
    store = await open_store()
    samples, manifest = await store_image(store)
    await store.close()
    fill_file_system(small_file_system)
    store, sample = await open_store(), SampleFile("new")
    assert manifest.sequence in store.claims.stored and store.free_bytes == 0
    assert (await store.write_chunk(*sample.create_chunk())).refusal is Refusal.DEPLETED_STORAGE
    assert (await store.confirm_share(manifest, True, {})).held == [0, 1, 2]
    await store.delete_files([sample.key for sample in samples])
    assert (await store.write_chunk(*sample.create_chunk())).is_complete
    assert not (await open_store()).claims.stored


async def test_revocation_on_a_full_disk_survives_a_restart(small_file_system, open_store):
    store = await open_store()
    await store_image(store)
    fill_file_system(small_file_system)
    await store.delete_files([SampleFile("absent").key])
    assert not store.claims.stored
    assert not (await open_store()).claims.stored


async def test_new_store_on_a_full_disk_resumes_when_space_returns(small_file_system, open_store):
    fill_file_system(small_file_system)
    store = await open_store()
    custody = await store.write_chunk(*SampleFile().create_chunk(urgency=Urgency.FRESH))
    assert custody.is_complete and not custody.is_durable
    (small_file_system / "filler").unlink()
    _, manifest = await store_image(store)
    assert manifest.sequence in (await open_store()).claims.stored


async def test_fault_of_a_full_disk_ends_when_space_returns(small_file_system, open_store):
    store = await open_store()
    fill_file_system(small_file_system)
    (fault,) = (await store.confirm_share(create_manifest([SampleFile()]), False, {})).faults
    assert "No space" in fault.cause and store.faults == (fault,)
    (small_file_system / "filler").unlink()
    await wait_until(lambda: not store.faults, timeout_s=30)


def test_catalog_commit_succeeds_after_the_reserve_is_released(small_file_system):
    reserve, catalog = SpaceReserve(small_file_system, 1024**2), SqliteCatalog(small_file_system)
    reserve.maintain()
    fill_file_system(small_file_system)
    catalog.put_state("key", b"value")
    with pytest.raises(StorageFullError):
        catalog.commit()
    assert catalog.list_state("") == {"key": b"value"}
    reserve.maintain()
    catalog.commit()
    catalog.close()
    with contextlib.closing(SqliteCatalog(small_file_system)) as catalog:
        assert catalog.list_state("") == {"key": b"value"}
