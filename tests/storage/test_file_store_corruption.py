"""Bit rot, and files or catalogs that are deleted while the store is open or closed."""

import asyncio
import errno
import os
import shutil
import threading
from unittest.mock import Mock

import pytest
from blake3 import blake3
from msgspec.structs import replace

from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.shares import Share
from polaris_relay.runtime import durable
from polaris_relay.storage.database import Database
from polaris_relay.storage.files import file_index
from polaris_relay.storage.files.digests import is_chunk_valid
from polaris_relay.storage.files.direct_io import read_file_directly
from polaris_relay.storage.files.file_index import FileIndex
from polaris_relay.storage.files.layout import StoreLayout
from tests.polling import wait_until
from tests.storage.samples import (
    SampleFile,
    create_manifest,
    flip_bit,
    list_claimed_indexes,
    list_held_blocks,
    read_content,
    store_image,
)


def delete_catalog(directory):
    for path in directory.glob("catalog.sqlite*"):
        path.unlink(missing_ok=True)


def overwrite_catalog(directory):
    for path in directory.glob("catalog.sqlite*"):
        with path.open("r+b") as stream:  # Truncating SQLite's mapped index can end this process with SIGBUS.
            stream.write(b"\xa5" * path.stat().st_size)


async def test_upload_replaces_a_corrupt_file_that_was_adopted_after_a_catalog_loss(open_store, tmp_path):
    store = await open_store()
    samples, manifest = await store_image(store)
    path = await store.get_path(samples[1].key)
    await store.close()
    flip_bit(path, 70_000)
    delete_catalog(tmp_path)
    store = await open_store()
    assert (await store.confirm_share(manifest, False, {})).held == [0, 2]
    await store.write_file(samples[1].key, samples[1].stream_content())
    assert (await store.confirm_share(manifest, True, {})).held == [0, 1, 2]
    assert path.read_bytes() == samples[1].content


@pytest.mark.parametrize("size", [0, 1, 4095, 4096, 32_000])
def test_direct_read_returns_a_whole_file_and_shows_appended_bytes(tmp_path, size):
    path, content = tmp_path / "file", os.urandom(size)
    path.write_bytes(content)
    try:
        assert read_file_directly(str(path), size) == content
    except OSError as error:
        assert error.errno == errno.EINVAL
        pytest.skip("the file system has no direct I/O")
    path.write_bytes(content + b"0")
    assert read_file_directly(str(path), size) == content + b"0"


async def test_corrupt_file_is_quarantined_and_replaced(open_store, tmp_path):
    store = await open_store()
    samples, manifest = await store_image(store)
    path = await store.get_path(samples[1].key)
    flip_bit(path, 70_000)
    corrupt_content = path.read_bytes()
    assert await store.confirm_share(manifest, True, {}) == Share([0, 2], [1])
    assert list_claimed_indexes(store, manifest) == [0, 2]
    assert [path.read_bytes() for path in (tmp_path / "quarantine").iterdir()] == [corrupt_content]
    await store.write_chunk(*samples[1].create_chunk())
    assert await store.confirm_share(manifest, True, {}) == Share([0, 1, 2], [])
    assert path.read_bytes() == samples[1].content


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_corrupt_bytes_are_never_sent_with_matching_digests(open_store, is_restarted):
    store = await open_store()
    samples, _ = await store_image(store)
    flip_bit(await store.get_path(samples[0].key), 5)
    if is_restarted:
        store = await open_store()
    chunk, _ = samples[0].create_chunk(0, 1)
    data = await store.read_chunk(chunk)
    assert data is None or not is_chunk_valid(chunk, data)
    assert not await store.verify_file(chunk.file)
    assert not store.claims.stored


async def test_only_corrupt_blocks_of_a_partial_file_are_dropped(open_store, tmp_path):
    store, sample = await open_store(), SampleFile()
    await store.write_chunk(*sample.create_chunk(0, 3))
    flip_bit(StoreLayout(tmp_path).get_partial_path(sample.key), BLOCK_BYTES)
    assert not await store.verify_file(sample.key)
    assert await list_held_blocks(store, sample) == [0, 2]
    await store.write_chunk(*sample.create_chunk())
    assert await read_content(store, sample) == sample.content


async def test_corrupt_block_digest_costs_only_its_block(open_store, tmp_path):
    store, sample = await open_store(), SampleFile()
    await store.write_chunk(*sample.create_chunk(0, 3))
    flip_bit(StoreLayout(tmp_path).get_partial_path(sample.key), 4 * BLOCK_BYTES)
    store = await open_store()
    assert await list_held_blocks(store, sample) == [1, 2]
    assert (await store.write_chunk(*sample.create_chunk())).is_complete
    assert await store.verify_file(sample.key)


async def test_changed_modification_time_does_not_quarantine_a_file(open_store):
    store = await open_store()
    samples, manifest = await store_image(store)
    (await store.get_path(samples[0].key)).write_bytes(samples[0].content)
    assert await read_content(store, samples[0]) == samples[0].content
    assert manifest.sequence in store.claims.stored


async def test_truncated_file_is_not_reported_as_held(open_store):
    store = await open_store()
    samples, _ = await store_image(store)
    (await store.get_path(samples[0].key)).write_bytes(b"")
    assert await list_held_blocks(store, samples[0]) == []
    assert not store.claims.stored


@pytest.mark.parametrize(("first_range", "second_range"), [((0, 2), (2, 4)), ((2, 4), (0, 2))])
async def test_truncated_partial_file_is_not_completed_from_hashed_buffers(
    open_store, tmp_path, first_range, second_range
):
    store, sample = await open_store(), SampleFile()
    await store.write_chunk(*sample.create_chunk(*first_range))
    (path,) = (tmp_path / "partial").iterdir()
    path.write_bytes(b"")
    custody = await store.write_chunk(*sample.create_chunk(*second_range))
    assert list(custody.blocks) == list(range(*second_range))
    assert (await store.write_chunk(*sample.create_chunk(*first_range))).is_complete
    assert await read_content(store, sample) == sample.content


async def test_file_deleted_while_running_is_detected_without_a_query(open_store):
    store = await open_store()
    samples, manifest = await store_image(store)
    (await store.get_path(samples[2].key)).unlink()
    await wait_until(lambda: not store.claims.stored, timeout_s=30)
    assert await store.confirm_share(manifest, True, {}) == Share([0, 1], [], lost=(2,))


async def test_files_deleted_while_stopped_are_not_reported_after_start(open_store, tmp_path):
    store = await open_store()
    await store_image(store)
    await store.close()
    shutil.rmtree(tmp_path / "images")
    assert not (await open_store()).claims.stored


async def test_store_recovers_when_its_directory_is_removed_while_running(open_store, tmp_path):
    store = await open_store(tmp_path / "data")
    await store_image(store)
    (tmp_path / "data").rename(tmp_path / "removed")
    await wait_until(lambda: not store.manifests, timeout_s=30)
    _, manifest = await store_image(store)
    assert manifest.sequence in (await open_store(tmp_path / "data")).claims.stored


@pytest.mark.parametrize("damage_catalog", [delete_catalog, overwrite_catalog])
@pytest.mark.parametrize("is_running", [False, True])
async def test_lost_catalog_is_rebuilt_from_files(open_store, tmp_path, damage_catalog, is_running):
    store = await open_store(capacity_bytes=10**6)
    _, manifest = await store_image(store)
    if is_running:
        damage_catalog(tmp_path)
        await wait_until(lambda: store.manifests and not store.claims.stored, timeout_s=30)
    else:
        await store.close()
        damage_catalog(tmp_path)
        store = await open_store(capacity_bytes=10**6)
    assert list(store.manifests) == [manifest.sequence] and not store.claims.stored
    assert await store.get_manifest(manifest.sequence) == manifest
    assert await store.confirm_share(manifest, False, {}) == Share([0, 1, 2], [])
    assert store.free_bytes == 10**6 - manifest.total_bytes
    assert manifest.sequence in (await open_store()).claims.stored


def test_lost_catalog_that_cannot_be_moved_aside_is_rebuilt(tmp_path, monkeypatch):
    index = FileIndex(StoreLayout(tmp_path))
    index.commit()
    quarantine = Mock(side_effect=OSError(errno.EIO, "Input/output error"))
    monkeypatch.setattr("polaris_relay.storage.database._quarantine_database", quarantine)
    rebuild_count = index.rebuild_count
    delete_catalog(tmp_path)
    index.commit()
    assert index.list_rows(float("inf"), 1) == []
    assert index.rebuild_count == rebuild_count + 1
    index.close()


@pytest.mark.parametrize("restart_count", [0, 1, 2])
async def test_files_count_against_the_capacity_before_they_are_adopted(open_store, tmp_path, restart_count):
    store = await open_store(capacity_bytes=10**6)
    samples, manifest = await store_image(store)
    other_version = SampleFile(samples[0].key.name, size=1000)
    await store.write_file(other_version.key, other_version.stream_content())
    free_bytes = store.free_bytes
    if restart_count:
        await store.close()
    delete_catalog(tmp_path)
    for _ in range(restart_count):
        store = await open_store(capacity_bytes=10**6)
        assert store.free_bytes == free_bytes
    await wait_until(lambda: not store.claims.stored and store.free_bytes == free_bytes, timeout_s=5)
    await store.confirm_share(manifest, False, {})
    await wait_until(lambda: store.free_bytes == free_bytes)

    shutil.rmtree(tmp_path / "alternates")
    await wait_until(lambda: store.free_bytes == 10**6 - manifest.total_bytes)


async def test_repair_restores_the_primary_path_after_corruption_and_catalog_loss(open_store, tmp_path):
    store = await open_store()
    samples, manifest = await store_image(store)
    path = await store.get_path(samples[0].key)
    await store.close()
    flip_bit(path, 0)
    corrupt_content = path.read_bytes()
    delete_catalog(tmp_path)
    store = await open_store()
    assert (await store.confirm_share(manifest, False, {})).held == [1, 2]
    await store_image(store)
    assert path.read_bytes() == samples[0].content
    assert [path.read_bytes() for path in tmp_path.glob("alternates/**/*.fits")] == [corrupt_content]


async def test_verification_removes_adopted_corrupt_bytes_from_the_primary_path(open_store, tmp_path):
    store = await open_store()
    samples, manifest = await store_image(store)
    path = await store.get_path(samples[0].key)
    await store.close()
    flip_bit(path, 0)
    corrupt_content = path.read_bytes()
    delete_catalog(tmp_path)
    store = await open_store()
    for verify in (False, True):
        assert (await store.confirm_share(manifest, verify, {})).held == [1, 2]
    assert not path.exists()
    assert [path.read_bytes() for path in tmp_path.glob("alternates/**/*.fits")] == [corrupt_content]


async def test_verification_keeps_the_file_of_another_manifest(open_store):
    store = await open_store()
    samples, manifest = await store_image(store)
    path = await store.get_path(samples[0].key)
    rival = create_manifest([SampleFile(samples[0].key.name, seed=99)])
    rival = replace(rival, sequence=SequenceNumber(manifest.sequence.epoch, manifest.sequence.counter + 1))
    assert await store.confirm_share(rival, True, {}) == Share([], [])
    assert path.read_bytes() == samples[0].content


@pytest.mark.parametrize(("file_count", "pattern"), [(3, "*.table"), (40, "*/*.manifest")])
async def test_corrupt_manifest_is_withdrawn_and_stored_again(open_store, tmp_path, file_count, pattern):
    store = await open_store()
    _, manifest = await store_image(store, file_count)
    (path,) = (tmp_path / "manifests").glob(pattern)
    flip_bit(path, 30)
    assert await store.get_manifest(manifest.sequence) is None
    assert not store.manifests and not store.claims.stored
    await store.confirm_share(manifest, False, {})
    assert await store.get_manifest(manifest.sequence) == manifest


async def test_rolled_back_directory_claims_only_the_files_that_it_has(open_store, tmp_path):
    store = await open_store(tmp_path / "data")
    samples = [SampleFile("0.fits"), SampleFile("1.fits")]
    manifest = create_manifest(samples)
    await store.write_chunk(*samples[0].create_chunk())
    await store.confirm_share(manifest, False, {})
    shutil.copytree(tmp_path / "data", tmp_path / "snapshot")
    await store.write_chunk(*samples[1].create_chunk())
    await store.confirm_share(manifest, False, {})
    assert list_claimed_indexes(await open_store(tmp_path / "data"), manifest) == [0, 1]
    assert list_claimed_indexes(await open_store(tmp_path / "snapshot"), manifest) == [0]


async def test_claim_of_a_lost_file_does_not_return_after_failed_commits(open_store, monkeypatch):
    def fail_commit(database):
        raise RetryableError("injected commit failure")

    store = await open_store()
    samples, manifest = await store_image(store)
    path = await store.get_path(samples[1].key)
    with monkeypatch.context() as patches:
        patches.setattr(Database, "commit", fail_commit)
        flip_bit(path, 70_000)
        assert await store.confirm_share(manifest, True, {}) == Share([0, 2], [1])
        await store.close()
    assert 1 not in list_claimed_indexes(await open_store(), manifest)


async def test_confirmation_during_a_quarantine_claims_nothing(open_store, monkeypatch):
    store = await open_store()
    samples, manifest = await store_image(store)
    flip_bit(await store.get_path(samples[1].key), 70_000)
    is_moving, may_move = threading.Event(), threading.Event()
    quarantine_file = durable.quarantine_file

    def quarantine_file_later(*arguments):
        is_moving.set()
        may_move.wait(30)
        return quarantine_file(*arguments)

    monkeypatch.setattr(durable, "quarantine_file", quarantine_file_later)
    verification = asyncio.create_task(store.verify_file(samples[1].key))
    await wait_until(is_moving.is_set, timeout_s=30)
    await store.confirm_share(create_manifest(samples[:1], counter=1), False, {})
    assert not store.claims.stored
    may_move.set()
    assert not await verification
    assert await store.confirm_share(manifest, True, {}) == Share([0, 2], [], lost=(1,))
    assert list_claimed_indexes(await open_store(), manifest) == [0, 2]


async def test_storage_error_is_returned_with_its_path_until_the_path_works_again(open_store, tmp_path):
    store = await open_store()
    samples, manifest = await store_image(store)
    directory = (await store.get_path(samples[0].key)).parent
    directory.rename(tmp_path / "moved")
    directory.write_text("A regular file gives ENOTDIR for every path below it.")
    share = await store.confirm_share(manifest, True, {})
    assert share.held == [] and not store.claims.stored
    assert [fault.file_name for fault in share.faults] == [sample.key.name for sample in samples]
    assert all(str(directory) in fault.cause for fault in (*share.faults, *store.faults)) and store.faults
    directory.unlink()
    (tmp_path / "moved").rename(directory)
    assert await store.confirm_share(manifest, True, {}) == Share([0, 1, 2], [])
    assert not store.faults


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_corrupt_file_is_not_claimed_while_its_quarantine_fails(open_store, monkeypatch, is_restarted):
    store = await open_store()
    samples, manifest = await store_image(store)
    flip_bit(await store.get_path(samples[1].key), 70_000)
    with monkeypatch.context() as patch:
        patch.setattr(durable, "quarantine_file", Mock(side_effect=OSError(errno.EROFS, "read-only")))
        await store.confirm_share(manifest, True, {})
        store = await open_store() if is_restarted else store
        assert (await store.confirm_share(manifest, False, {})).held == [0, 2]
        assert list_claimed_indexes(store, manifest) == [0, 2]
        assert not await list_held_blocks(store, samples[1]) and store.faults
    await store.write_chunk(*samples[1].create_chunk())
    assert await store.confirm_share(manifest, True, {}) == Share([0, 1, 2], [])


async def test_corrupt_file_is_not_claimed_after_a_restart_without_a_catalog_commit(open_store, monkeypatch):
    store = await open_store()
    samples, manifest = await store_image(store)
    flip_bit(await store.get_path(samples[1].key), 70_000)
    error = OSError(errno.ENOSPC, "write failed")
    with monkeypatch.context() as patch:
        patch.setattr(durable, "quarantine_file", Mock(side_effect=error))
        patch.setattr(FileIndex, "_commit_changes", Mock(side_effect=error))
        assert (await store.confirm_share(manifest, True, {})).held == [0, 2]
        store = await open_store()
    assert (await store.confirm_share(manifest, False, {})).held == [0, 2]
    assert list_claimed_indexes(store, manifest) == [0, 2]


@pytest.mark.parametrize(
    "has_writable_file_system",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="K35: a read-only host records no mismatch"
            ),
        ),
    ],
)
async def test_corrupt_file_is_not_claimed_after_a_restart_that_makes_its_file_system_writable(
    open_store, monkeypatch, tmp_path_factory, has_writable_file_system
):
    marker_path = tmp_path_factory.mktemp("membership") / "relay.stale-catalog"
    store = await open_store(stale_marker_path=marker_path)
    samples, manifest = await store_image(store)
    flip_bit(await store.get_path(samples[1].key), 70_000)
    fail_write = Mock(side_effect=OSError(errno.EROFS, "read-only"))
    with monkeypatch.context() as patch:
        patch.setattr(durable, "quarantine_file", fail_write)
        patch.setattr(FileIndex, "_commit_changes", fail_write)
        patch.setattr(os, "utime", fail_write)
        patch.setattr(os, "unlink", fail_write)
        if not has_writable_file_system:
            patch.setattr(file_index, "write_atomically", fail_write)
        assert (await store.confirm_share(manifest, True, {})).held == [0, 2]
        await open_store(tmp_path_factory.mktemp("other"))  # Closes `store`.
    store = await open_store(stale_marker_path=marker_path)
    assert 1 not in list_claimed_indexes(store, manifest)
    assert (await store.confirm_share(manifest, False, {})).held == [0, 2]
    assert not marker_path.exists()
    assert list_claimed_indexes(await open_store(stale_marker_path=marker_path), manifest) == [0, 2]


@pytest.mark.parametrize("is_transfer", [False, True], ids=["verification", "transfer"])
async def test_unreadable_file_is_not_claimed_until_a_read_succeeds(open_store, monkeypatch, is_transfer):
    store = await open_store()
    samples, manifest = await store_image(store)
    unreadable_path, open_path = await store.get_path(samples[1].key), os.open

    def open_other_path(path, *arguments, **options):
        if str(path) == str(unreadable_path):
            raise OSError(errno.EACCES, "permission denied")
        return open_path(path, *arguments, **options)

    with monkeypatch.context() as patch:
        patch.setattr(os, "open", open_other_path)
        if is_transfer:
            assert await store.read_chunk(samples[1].create_chunk()[0]) is None
        else:
            await store.confirm_share(manifest, True, {})
        assert 1 not in list_claimed_indexes(store, manifest)
        assert (await store.confirm_share(manifest, False, {})).held == [0, 2]
    assert await store.confirm_share(manifest, False, {}) == Share([0, 1, 2], [])


async def test_store_names_the_files_that_no_confirmed_manifest_lists(open_store):
    store = await open_store()
    samples, manifest = await store_image(store)
    content = bytes(1000)
    version = replace(samples[0].key, size=1000, digest=blake3(content).digest())
    unsealed = replace(version, object_key=replace(version.object_key, object_id="unsealed"))
    assert await store.write_files([(version, content), (unsealed, content)]) == [None, None]
    assert await store.confirm_share(manifest, False, {}) == Share([0, 1, 2], [])
    store._maintenance.run_cycle()
    assert store.take_unlisted_files() == {version.object_key: [version], unsealed.object_key: [unsealed]}


@pytest.mark.parametrize("is_already_detected", [False, True])
async def test_verification_reports_a_deleted_file_that_is_not_repaired_yet(
    open_store, is_already_detected, monkeypatch
):
    # The background audit would otherwise detect the deletion first in some runs.
    monkeypatch.setattr("polaris_relay.storage.file_store.MAINTENANCE_INTERVAL_S", 3600.0)
    store = await open_store()
    samples, manifest = await store_image(store)
    path = await store.get_path(samples[1].key)
    path.unlink()
    if is_already_detected:
        assert await store.get_path(samples[1].key) is None
    else:
        assert (await store.confirm_share(manifest, True, {})).missing == (1,)
    await store.close()
    store = await open_store()
    assert await store.confirm_share(manifest, True, {}) == Share([0, 2], [], lost=(1,))
    await store.write_chunk(*samples[1].create_chunk())
    await store.delete_files([sample.key for sample in samples])
    assert await store.confirm_share(manifest, True, {}) == Share([], [])


async def test_loss_that_the_audit_finds_is_announced(open_store):
    store, claims = await open_store(), []
    samples, _ = await store_image(store)
    store.set_revocation_listener(lambda: claims.append(store.claims.stored))
    store.get_usual_path(samples[0].key).unlink()
    await wait_until(lambda: claims)
    assert not claims[0]
