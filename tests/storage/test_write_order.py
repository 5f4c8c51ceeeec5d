"""The order in which queued writes and queries start when every thread of their pool is busy."""

import asyncio
import itertools
import time

import pytest
from msgspec.structs import replace

from polaris_relay.model.identifiers import BLOCK_BYTES, ObjectKey, ObjectKind
from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.storage.thread_pools import THREAD_COUNTS, PoolName
from tests.polling import block_until
from tests.storage.samples import SampleFile, store_image

SIZES = [300_000, 600_000]
"""Files of the first size are written in batches."""
FILE_COUNT = 20
"""Exceeds the thread count of a write pool."""


def list_started_chunks(calls):
    return [chunk for name, arguments in calls if name.startswith("write_") for chunk, _ in arguments[0]]


def create_writes(image_id, urgency, age_s, size):
    for index in range(FILE_COUNT):
        chunk, data = SampleFile(f"{index}.fits", size).create_chunk(urgency=urgency)
        file = replace(chunk.file, object_key=ObjectKey(ObjectKind.IMAGE, image_id))
        yield replace(chunk, file=file, age_s=age_s + index / 10), data


async def write_concurrently(store, writes, started_calls):
    custodies = await started_calls.gather_queued(*itertools.starmap(store.write_chunk, writes))
    assert all(custody.is_complete for custody in custodies)


def list_image_order(chunks):
    return [image_id for image_id, _ in itertools.groupby(c.file.object_key.object_id for c in chunks)]


@pytest.mark.parametrize("size", SIZES)
async def test_queued_fresh_chunks_start_oldest_image_first(open_store, started_calls, size):
    old_writes = list(create_writes("old", Urgency.FRESH, 50.0, size))
    await write_concurrently(
        await open_store(), [*create_writes("new", Urgency.FRESH, 0.0, size), *old_writes], started_calls
    )
    image_order = list_image_order(list_started_chunks(started_calls))
    assert image_order == ["new", "old", "new"]
    expected_chunks = [chunk for chunk, _ in old_writes]
    assert [
        chunk for chunk in list_started_chunks(started_calls) if chunk in expected_chunks
    ] == expected_chunks


@pytest.mark.parametrize("size", SIZES)
async def test_small_image_does_not_wait_for_the_queue_of_an_older_large_one(
    open_store, started_calls, monkeypatch, size
):
    """K600."""
    monkeypatch.setattr("polaris_relay.storage.file_store._LARGE_QUEUE_BYTES", 1_000_000)
    small_write = next(create_writes("small", Urgency.FRESH, 0.0, size))
    writes = [*create_writes("large", Urgency.FRESH, 5.0, size), small_write]
    await write_concurrently(await open_store(), writes, started_calls)
    assert list_image_order(list_started_chunks(started_calls)) == ["large", "small", "large"]


@pytest.mark.parametrize("size", SIZES)
async def test_bulk_writes_start_after_queued_fresh_writes(open_store, started_calls, size):
    writes = [
        *create_writes("fresh", Urgency.FRESH, 0.0, size),
        *create_writes("backlog", Urgency.BACKLOG, 100.0, size),
    ]
    await write_concurrently(await open_store(), writes, started_calls)
    assert list_image_order(list_started_chunks(started_calls)) == ["fresh", "backlog"]


async def test_chunks_of_one_file_leave_threads_to_other_files(open_store, started_calls):
    large, other = SampleFile(size=FILE_COUNT * BLOCK_BYTES), SampleFile("other")
    writes = [large.create_chunk(index, index + 1) for index in range(FILE_COUNT)] + [other.create_chunk()]
    store = await open_store()
    await started_calls.gather_queued(*itertools.starmap(store.write_chunk, writes))
    assert list_started_chunks(started_calls).index(writes[-1][0]) == 2
    assert store.counters["stored_files"] == 2


async def test_no_further_call_starts_while_the_event_loop_is_busy(open_store, started_calls):
    store, sample = await open_store(), SampleFile()
    queries = asyncio.gather(*(store.get_custody([sample.key]) for _ in range(FILE_COUNT)))
    await asyncio.sleep(0)
    block_until(lambda: "get_custody" in [name for name, _ in started_calls])
    time.sleep(0.2)
    assert 0 < [name for name, _ in started_calls].count("get_custody") <= THREAD_COUNTS[PoolName.QUERY]
    await queries


async def test_queued_queries_start_in_ascending_order(open_store, started_calls):
    store = await open_store()
    samples, _ = await store_image(store)
    started_calls.clear()
    later_queries = [store.get_custody([samples[0].key], order=3.0) for _ in range(FILE_COUNT)]
    await started_calls.gather_queued(
        *later_queries,
        store.get_custody([samples[2].key], order=2.0),
        store.get_custody([samples[1].key], order=1.0),
    )
    subjects = [arguments[0] for _, arguments in started_calls if arguments]
    assert subjects.index([samples[1].key]) + 1 == subjects.index([samples[2].key]) < FILE_COUNT


async def test_lookup_does_not_wait_for_queued_confirmations(open_store, started_calls):
    store = await open_store()
    samples, manifest = await store_image(store)
    started_calls.clear()
    confirmations = [store.confirm_share(manifest, False, {}) for _ in range(FILE_COUNT)]
    await started_calls.gather_queued(*confirmations, store.get_custody([samples[0].key], order=1.0))
    names = [name for name, arguments in started_calls if arguments]
    assert names[:2] == ["confirm_shares", "get_custody"]
