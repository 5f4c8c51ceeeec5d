import asyncio
import os
import random
import threading
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.protocol.custody_messages import Refusal, Urgency
from polaris_relay.storage.files import digests, maintenance
from polaris_relay.storage.files.complete_files import CompleteFiles
from polaris_relay.storage.files.layout import StoreLayout
from tests.polling import wait_until
from tests.storage.samples import (
    SampleFile,
    create_manifest,
    list_held_blocks,
    read_content,
    store_image,
)


@pytest.mark.parametrize("size", [0, 1, BLOCK_BYTES, BLOCK_BYTES + 1, 70 * BLOCK_BYTES + 5])
async def test_ingested_file_is_readable_as_chunks_before_and_after_restart(open_store, size):
    store, sample = await open_store(), SampleFile(size=size)
    chunk, data = sample.create_chunk()
    await store.write_file(sample.key, sample.stream_content())
    assert await store.read_chunk(chunk) == data
    store = await open_store()
    assert await store.read_chunk(chunk) == data
    assert await read_content(store, sample) == sample.content


@pytest.mark.parametrize("seed", range(3))
async def test_concurrent_overlapping_chunks_store_each_byte_once(open_store, tmp_path, seed):
    store, rng = await open_store(), random.Random(seed)
    samples = [SampleFile(f"{index}.fits", index * 300_001) for index in range(8)]
    chunks = [
        sample.create_chunk(
            start, min(start + rng.randint(1, 5), sample.key.block_count), rng.choice(list(Urgency))
        )
        for sample in samples
        for start in [*range(sample.key.block_count)] * 2
    ]
    rng.shuffle(chunks)

    async def write_and_read_chunk(chunk, data):
        custody = await store.write_chunk(chunk, data)
        assert custody.is_durable and custody.refusal is None and not chunk.blocks - custody.blocks
        assert await store.read_chunk(chunk) == data

    await asyncio.gather(*(write_and_read_chunk(*chunk) for chunk in chunks))
    for sample in samples:
        assert await read_content(store, sample) == sample.content
    assert store.counters["stored_bytes"] == sum(sample.key.size for sample in samples)
    assert not list((tmp_path / "partial").iterdir())


@pytest.mark.parametrize("chunk_ranges", [[(0, 4)], [(0, 1), (1, 4)]])
async def test_copy_from_a_sibling_does_not_count_as_stored_bytes(open_store, chunk_ranges):
    store, sample = await open_store(), SampleFile()
    for start_block, stop_block in chunk_ranges:
        await store.write_chunk(*sample.create_chunk(start_block, stop_block), is_copy=True)
    assert (store.counters["stored_bytes"], store.counters["copied_bytes"]) == (0, sample.key.size)


async def test_transfer_resumes_after_restart(open_store):
    store, sample = await open_store(), SampleFile()
    await store.write_chunk(*sample.create_chunk(3, 4))
    await store.write_chunk(*sample.create_chunk(0, 1))
    store = await open_store()
    assert await list_held_blocks(store, sample) == [0, 3]
    assert await store.get_path(sample.key) is None
    assert await store.read_chunk(sample.create_chunk(0, 2)[0]) is None
    assert (await store.write_chunk(*sample.create_chunk(1, 3))).is_complete
    assert await read_content(store, sample) == sample.content


async def test_corrupt_chunk_is_refused_and_held_blocks_are_kept(open_store):
    store, sample = await open_store(), SampleFile()
    await store.write_chunk(*sample.create_chunk(0, 1))
    chunk, data = sample.create_chunk(0, 2)
    custody = await store.write_chunk(chunk, replace(data, payload=bytes(chunk.size)))
    assert (custody.refusal, list(custody.blocks)) == (Refusal.CHECKSUM_MISMATCH, [0])


@pytest.mark.parametrize("capacity_bytes", [None, 1])
async def test_valid_blocks_of_other_content_never_complete_a_file(open_store, capacity_bytes):
    store, sample = await open_store(capacity_bytes=capacity_bytes), SampleFile()
    chunk, data = sample.create_chunk(urgency=Urgency.FRESH)
    custody = await store.write_chunk(chunk, SampleFile(seed=1).create_chunk()[1])
    assert custody.refusal and not custody.blocks
    assert await store.get_path(sample.key) is None
    assert (await store.write_chunk(chunk, data)).is_complete


async def test_other_bytes_under_an_existing_name_overwrite_nothing(open_store):
    store, first, second = await open_store(), SampleFile(), SampleFile(seed=1)
    await store.write_file(first.key, first.stream_content())
    first_path = await store.get_path(first.key)
    await store.write_file(second.key, second.stream_content())
    for counter, sample in enumerate([first, second]):
        assert (await store.confirm_share(create_manifest([sample], counter), True, {})).held == [0]
    assert len(store.claims.stored) == 2
    assert first_path.read_bytes() == first.content
    await store.delete_files([first.key])
    assert await read_content(store, first) is None
    assert await read_content(store, second) == second.content


async def test_failed_upload_does_not_remove_the_copy_of_its_retry(open_store, tmp_path):
    store, sample = await open_store(), SampleFile(size=3_000_000)

    async def stream_until_retry_finishes():
        yield sample.content[:2_500_000]
        await store.write_file(sample.key, sample.stream_content())
        raise ConnectionResetError

    with pytest.raises(ConnectionResetError):
        await store.write_file(sample.key, stream_until_retry_finishes())
    assert await read_content(store, sample) == sample.content
    assert not list((tmp_path / "partial").iterdir())


@pytest.mark.parametrize("body_size", [999, 1000, 1001])
async def test_upload_with_other_bytes_is_refused(open_store, body_size):
    store, sample = await open_store(capacity_bytes=5000), SampleFile(size=1000)
    with pytest.raises(CorruptDataError):
        await store.write_file(sample.key, SampleFile(size=body_size, seed=1).stream_content())
    assert await store.get_path(sample.key) is None
    assert store.free_bytes == 5000


async def test_file_names_do_not_collide_with_metadata(open_store):
    store = await open_store()
    names = ["catalog.sqlite", "partial", ".a.tmp", "a", "a.v1", "a.corrupt", "alternates", "x" * 200]
    samples = [SampleFile(name, 10) for name in names]
    for sample in samples:
        await store.write_file(sample.key, sample.stream_content())
    store = await open_store()
    assert (await store.confirm_share(create_manifest(samples), True, {})).held == list(range(len(names)))


async def test_deletion_revokes_the_share_and_frees_space_across_restarts(open_store):
    samples, manifest = await store_image(await open_store())
    store = await open_store(capacity_bytes=10**6)
    assert manifest.sequence in store.claims.stored
    assert store.free_bytes == 10**6 - manifest.total_bytes
    await store.delete_files([sample.key for sample in samples])
    store = await open_store(capacity_bytes=10**6)
    assert not store.claims.stored and store.free_bytes == 10**6
    assert await store.get_manifest(manifest.sequence) == manifest
    await store_image(store)


async def test_partial_files_hold_no_descriptors(open_store):
    store = await open_store()
    descriptor_count = len(os.listdir("/dev/fd"))
    for index in range(50):
        await store.write_chunk(*SampleFile(f"{index}.fits").create_chunk(0, 1))
    assert len(os.listdir("/dev/fd")) <= descriptor_count + 2


async def test_only_abandoned_partial_files_are_collected(open_store, tmp_path, monkeypatch):
    monkeypatch.setattr(maintenance, "COLLECTION_INTERVAL_S", 0)
    store, abandoned, recent = await open_store(), SampleFile("abandoned"), SampleFile("recent")
    for sample in (abandoned, recent):
        await store.write_chunk(*sample.create_chunk(0, 1))
    path = StoreLayout(tmp_path).get_partial_path(abandoned.key)
    os.utime(path, (0, time.time() - maintenance.PARTIAL_RETENTION_S - 1))
    store = await open_store()
    await wait_until(lambda: not path.exists(), timeout_s=30)
    assert await list_held_blocks(store, recent) == [0]


@pytest.mark.parametrize("is_catalog_lost", [False, True])
async def test_query_of_many_files_finds_each_state_after_a_restart(open_store, tmp_path, is_catalog_lost):
    store, layout = await open_store(), StoreLayout(tmp_path)
    samples = [SampleFile(f"{index}.fits", size=BLOCK_BYTES + 1) for index in range(40)]
    complete, partial, alternate, deleted = samples[:4]
    other_version = SampleFile(alternate.key.name, seed=1)
    for sample in (complete, other_version, alternate, deleted):
        await store.write_chunk(*sample.create_chunk())
    await store.write_chunk(*partial.create_chunk(0, 1))
    await store.delete_files([other_version.key])
    await store.close()
    if is_catalog_lost:
        layout.catalog_path.unlink()
    store = await open_store()
    custodies = await store.get_custody(sample.key for sample in samples)
    assert [len(custody.blocks) for custody in custodies] == [2, 1, 2, 2] + [0] * 36
    manifest = create_manifest(samples)
    assert (await store.confirm_share(manifest, False, {})).held == [0, 2, 3]
    layout.get_file_path(deleted.key).unlink()
    assert (await store.confirm_share(manifest, False, {})).held == [0, 2]
    assert store.counters["lost_files"] == 1


async def test_queued_chunks_share_a_sync_and_only_the_corrupt_one_is_refused(
    open_store, started_calls, monkeypatch
):
    store, sample = await open_store(), SampleFile(size=60 * BLOCK_BYTES)
    writes = [sample.create_chunk(index, index + 1) for index in range(60)]
    writes[40] = (writes[40][0], replace(writes[40][1], payload=bytes(BLOCK_BYTES)))
    sync_file = Mock(wraps=os.fsync)
    monkeypatch.setattr(os, "fdatasync", sync_file, raising=False)
    custodies = await started_calls.gather_queued(*(store.write_chunk(*write) for write in writes))
    assert 0 < sync_file.call_count < 20
    assert [index for index, custody in enumerate(custodies) if custody.refusal] == [40]
    assert [index for index, custody in enumerate(custodies) if index not in custody.blocks] == [40]
    assert (await store.write_chunk(*sample.create_chunk(40, 41))).is_complete
    assert await read_content(store, sample) == sample.content


async def test_overlapping_chunk_does_not_hide_a_held_block_of_other_content(open_store):
    store, sample = await open_store(), SampleFile()
    await store.write_chunk(sample.create_chunk(1, 2)[0], SampleFile(seed=1).create_chunk(1, 2)[1])
    custody = await store.write_chunk(*sample.create_chunk())
    assert custody.refusal is Refusal.CHECKSUM_MISMATCH and not custody.blocks
    assert (await store.write_chunk(*sample.create_chunk())).is_complete
    assert await read_content(store, sample) == sample.content


async def test_file_is_readable_during_its_verification(open_store, monkeypatch):
    store = await open_store()
    (sample, *_), _ = await store_image(store)
    may_continue = threading.Event()
    drop_cached_pages = Mock(side_effect=lambda _: may_continue.wait())
    monkeypatch.setattr(digests, "drop_cached_pages", drop_cached_pages)
    verification = asyncio.create_task(store.verify_file(sample.key))
    try:
        await wait_until(lambda: drop_cached_pages.called)
        chunk, data = sample.create_chunk()
        assert await asyncio.wait_for(store.read_chunk(chunk), 30) == data
    finally:
        may_continue.set()
    assert await verification


async def test_repeated_lookups_of_a_small_absent_object_read_no_path(open_store, monkeypatch):
    store, files = await open_store(), [SampleFile(f"{index}.fits", 10).key for index in range(3)]
    find_path = Mock(return_value=None)
    monkeypatch.setattr(CompleteFiles, "find_path", find_path)
    for _ in range(2):
        assert not any(custody.blocks for custody in await store.get_custody(files))
    find_path.assert_not_called()
