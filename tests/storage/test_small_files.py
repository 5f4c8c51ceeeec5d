import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from polaris_relay.model.errors import CorruptDataError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.protocol.custody_messages import Refusal, Urgency
from polaris_relay.runtime import durable
from tests.storage.samples import SampleFile, create_manifest, read_content
from tests.storage.test_file_store_write_failures import fail_system_calls

SAMPLES = [SampleFile(f"{index}.bin", size=index * 100) for index in range(100)]


async def write_samples(store, samples=SAMPLES):
    return await asyncio.gather(*(store.write_chunk(*sample.create_chunk()) for sample in samples))


async def test_small_files_share_directory_syncs_and_survive_a_restart(open_store, monkeypatch):
    store, sync_directory = await open_store(), Mock(wraps=durable.sync_directory)
    monkeypatch.setattr(durable, "sync_directory", sync_directory)
    assert all(custody.is_complete for custody in await write_samples(store))
    assert 0 < sync_directory.call_count < len(SAMPLES) / 2
    store = await open_store()
    assert [await read_content(store, sample) for sample in SAMPLES] == [sample.content for sample in SAMPLES]


async def test_batch_with_a_duplicate_another_version_and_wrong_bytes(open_store):
    store, other_version, absent = await open_store(), SampleFile("99.bin", 500, seed=1), SampleFile(size=500)
    samples = [*SAMPLES, SAMPLES[-1], other_version]
    writes = [sample.create_chunk() for sample in samples]
    writes.append((absent.create_chunk()[0], other_version.create_chunk()[1]))
    *custodies, refused = await asyncio.gather(*(store.write_chunk(*write) for write in writes))
    assert all(custody.is_complete for custody in custodies)
    assert (refused.refusal, await read_content(store, absent)) == (Refusal.CHECKSUM_MISMATCH, None)
    assert [await read_content(store, sample) for sample in samples] == [sample.content for sample in samples]
    assert store.counters["stored_files"] == len(SAMPLES) + 1


@pytest.mark.parametrize("system_call", ["fdatasync", "fsync"])
async def test_no_file_of_a_batch_is_held_after_a_failed_sync(open_store, system_call):
    store = await open_store()
    await write_samples(store, [SampleFile()])
    with fail_system_calls(system_call):
        assert {custody.refusal for custody in await write_samples(store)} == {Refusal.STORAGE_FAILURE}
    assert {await read_content(store, sample) for sample in SAMPLES} == {None}
    assert all(custody.is_complete for custody in await write_samples(store))


def create_images(count):
    keys = [ObjectKey(ObjectKind.IMAGE, f"image-{index}") for index in range(count)]
    samples = [SampleFile(size=100, object_key=key) for key in keys]
    return samples, [
        replace(create_manifest([sample], index), object_key=sample.key.object_key)
        for index, sample in enumerate(samples)
    ]


async def test_different_images_share_calls_and_the_sync_of_their_manifests(
    open_store, started_calls, monkeypatch, tmp_path
):
    store, (samples, manifests) = await open_store(), create_images(50)
    writes = (store.write_chunk(*sample.create_chunk(urgency=Urgency.FRESH)) for sample in samples)
    assert all(custody.is_complete for custody in await started_calls.gather_queued(*writes))
    monkeypatch.setattr(durable, "sync_file", Mock(wraps=durable.sync_file))
    shares = await started_calls.gather_queued(*(store.confirm_share(item, False, {}) for item in manifests))
    assert [share.held for share in shares] == [[0]] * len(manifests)
    names = [name for name, _ in started_calls]
    assert (names.count("write_chunks"), names.count("confirm_shares")) == (3, 2)
    assert durable.sync_file.call_count == 2
    await store.close()
    for path in tmp_path.glob("catalog.*"):
        path.unlink()
    store = await open_store()
    assert [await store.get_manifest(sequence) for sequence in store.manifests] == manifests


@pytest.mark.parametrize("system_call", ["pwrite", "fdatasync", "fsync"])
async def test_no_manifest_of_a_batch_is_claimed_after_a_failed_system_call(open_store, system_call):
    store, (samples, manifests) = await open_store(), create_images(5)
    await write_samples(store, samples)
    with fail_system_calls(system_call):
        shares = await asyncio.gather(*(store.confirm_share(item, False, {}) for item in manifests))
    assert all(share.faults for share in shares) and not (store.manifests or store.claims.stored)
    await asyncio.gather(*(store.confirm_share(item, False, {}) for item in manifests))
    assert len(store.claims.stored) == len(manifests)


async def upload_contents(store, uploads):
    """Upload each pair of a file and its content in one part, and return the type of each outcome."""

    async def yield_part(content):
        yield content

    calls = (store.write_file(file, yield_part(content)) for file, content in uploads)
    return [type(outcome) for outcome in await asyncio.gather(*calls, return_exceptions=True)]


async def test_small_uploads_share_directory_syncs_and_are_checked_singly(open_store, monkeypatch, tmp_path):
    store, sync_directory = await open_store(), Mock(wraps=durable.sync_directory)
    monkeypatch.setattr(durable, "sync_directory", sync_directory)
    samples = [*SAMPLES, SAMPLES[-1], SampleFile("99.bin", 500, seed=1)]
    invalid = [(SAMPLES[-1].key, bytes(SAMPLES[-1].key.size)), (SampleFile(size=500).key, bytes(500))]
    outcomes = await upload_contents(store, [(sample.key, sample.content) for sample in samples] + invalid)
    assert outcomes == [type(None)] * len(samples) + [CorruptDataError] * len(invalid)
    assert 0 < sync_directory.call_count < len(SAMPLES) / 2
    assert not list((tmp_path / "partial").iterdir())
    store = await open_store()
    assert [await read_content(store, sample) for sample in samples] == [sample.content for sample in samples]
    assert await read_content(store, SampleFile(size=500)) is None


@pytest.mark.parametrize("system_call", ["fdatasync", "fsync"])
async def test_no_small_upload_is_held_after_a_failed_sync(open_store, system_call):
    store, uploads = await open_store(), [(sample.key, sample.content) for sample in SAMPLES]
    await write_samples(store, [SampleFile()])
    with fail_system_calls(system_call):
        assert set(await upload_contents(store, uploads)) == {RetryableError}
    assert {await read_content(store, sample) for sample in SAMPLES} == {None}
    assert set(await upload_contents(store, uploads)) == {type(None)}
