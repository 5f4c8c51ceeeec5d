"""Direct I/O, the single pass of the file digest, and the copies that the next hop and the workers use."""

import asyncio
import errno
import fcntl
import os
import subprocess
import sys
import threading
from unittest.mock import Mock

import pytest
from blake3 import blake3
from msgspec.structs import replace

from polaris_relay.model.identifiers import BLOCK_BYTES, BLOCK_DIGEST_BYTES
from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.protocol.custody_messages import Forwarding, Refusal, Urgency
from polaris_relay.runtime import memory_budget
from polaris_relay.runtime.buffers import allocate_buffer
from polaris_relay.storage.files import chunk_cache, direct_io
from polaris_relay.storage.files.digests import is_chunk_valid
from polaris_relay.storage.files.direct_io import MAX_LARGE_TRANSFERS
from polaris_relay.storage.files.layout import StoreLayout
from polaris_relay.storage.files.partial_file import PartialFile
from polaris_relay.storage.thread_pools import THREAD_COUNTS
from tests.storage.samples import SampleFile, flip_bit, list_held_blocks, read_content
from tests.storage.test_file_store_write_failures import fail_system_calls

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="requires O_DIRECT and /proc")

CHUNK_BLOCKS = 16
FILE_BYTES = 5 * CHUNK_BLOCKS * BLOCK_BYTES - 1001
SAMPLE = SampleFile(size=FILE_BYTES)


@pytest.fixture(autouse=True)
def disable_expiry(monkeypatch):
    monkeypatch.setattr(chunk_cache, "BLOCK_TIMEOUT_S", 1000)


@pytest.fixture
def read_calls(monkeypatch):
    calls = Mock()
    for name in ("pread", "preadv"):
        calls.attach_mock(Mock(wraps=getattr(os, name)), name)
        monkeypatch.setattr(os, name, getattr(calls, name))
    return calls.mock_calls


def create_chunk(index, sample=SAMPLE):
    """Return a pushed chunk of a science file in an aligned buffer, as a data stream delivers it."""
    chunk, data = sample.create_chunk(index * CHUNK_BLOCKS, (index + 1) * CHUNK_BLOCKS, Urgency.FRESH)
    payload = allocate_buffer(chunk.size)
    payload[:] = data.payload
    task = DetectorTask(sample.key, sample.key, "detector", "pipeline", Exposure(1.0))
    return replace(chunk, forwarding=Forwarding(0, task)), replace(data, payload=payload)


async def write_chunks(store, indexes=range(5), sample=SAMPLE):
    return [await store.write_chunk(*create_chunk(index, sample)) for index in indexes][-1]


def is_direct(descriptor):
    return bool(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT)


async def test_pages_of_large_chunks_are_written_directly(open_store, tmp_path, monkeypatch):
    try:
        os.close(os.open(tmp_path / "probe", os.O_CREAT | os.O_WRONLY | os.O_DIRECT))
    except OSError:
        pytest.skip("the file system has no direct I/O")
    store, direct_sizes, pwrite = await open_store(), [], os.pwrite

    def record_write(descriptor, data, offset):
        direct_sizes.append(len(data) * is_direct(descriptor))
        return pwrite(descriptor, data, offset)

    monkeypatch.setattr(os, "pwrite", record_write)
    assert (await write_chunks(store)).is_complete
    assert sum(direct_sizes) == FILE_BYTES - FILE_BYTES % os.sysconf("SC_PAGE_SIZE")
    assert await read_content(store, SAMPLE) == SAMPLE.content


@pytest.mark.parametrize("rejected_step", ["flag", "transfer"])
async def test_file_system_without_direct_io_stores_and_reads(open_store, monkeypatch, rejected_step):
    rejections = []

    def reject_calls(module, name, is_rejected):
        original = getattr(module, name)

        def call(*arguments):
            if is_rejected(*arguments):
                rejections.append(name)
                raise OSError(errno.EINVAL, "injected rejection")
            return original(*arguments)

        monkeypatch.setattr(module, name, call)

    store = await open_store()
    if rejected_step == "flag":
        reject_calls(fcntl, "fcntl", lambda _, *arguments: arguments == (fcntl.F_SETFL, os.O_DIRECT))
    else:
        for name in ("pwrite", "preadv"):
            reject_calls(os, name, lambda descriptor, *_: is_direct(descriptor))
    assert (await write_chunks(store)).is_complete
    chunk, data = create_chunk(4)
    assert await store.read_chunk(chunk) == data and await store.verify_file(SAMPLE.key)
    assert rejections or rejected_step == "transfer"  # The file system may have rejected the flag itself.


@pytest.mark.parametrize("cache_bytes", [0, FILE_BYTES])
async def test_early_chunks_are_read_back_only_if_memory_is_full(
    open_store, monkeypatch, read_calls, cache_bytes
):
    monkeypatch.setitem(memory_budget.CACHE_LIMIT_BYTES, memory_budget.MemoryUse.REORDERING, cache_bytes)
    store = await open_store(worker_count=1)
    assert (await write_chunks(store, [4, 1, 0, 3, 2])).is_complete
    assert bool(read_calls) == (cache_bytes == 0)
    assert await read_content(store, SAMPLE) == SAMPLE.content
    copy = store.take_memory_copy(SAMPLE.key)
    assert subprocess.check_output(["cat", copy.path]) == SAMPLE.content


async def test_failed_sync_and_bit_rot_cost_only_their_blocks(open_store, tmp_path):
    store = await open_store(worker_count=1)
    await write_chunks(store, [0, 3])
    with fail_system_calls("fdatasync"):
        chunk, data = create_chunk(1)
        custody = await store.write_chunk(replace(chunk, urgency=Urgency.BACKLOG), data)
    assert custody.refusal is Refusal.STORAGE_FAILURE and not custody.blocks & chunk.blocks
    flip_bit(StoreLayout(tmp_path).get_partial_path(SAMPLE.key), 50 * BLOCK_BYTES)
    assert list(SAMPLE.key.all_blocks - (await write_chunks(store, [1, 2, 4])).blocks) == [50]
    assert store.take_memory_copy(SAMPLE.key) is None
    assert (await write_chunks(store, [3])).is_complete
    copy = store.take_memory_copy(SAMPLE.key)
    assert copy.path.read_bytes() == await read_content(store, SAMPLE) == SAMPLE.content


async def test_memory_copy_is_offered_before_the_file_is_installed(open_store, monkeypatch):
    store, copies, is_offered = await open_store(worker_count=1), [], threading.Event()
    store.set_copy_listener(
        lambda chunk: (copies.append(store.take_memory_copy(chunk.file)), is_offered.set())
    )
    await write_chunks(store, range(4))
    assert not copies
    remove_table = PartialFile.remove_table
    monkeypatch.setattr(PartialFile, "remove_table", lambda file: is_offered.wait(30) and remove_table(file))
    assert (await write_chunks(store, [4])).is_complete
    assert [copy.path.read_bytes() for copy in copies] == [await read_content(store, SAMPLE)]


async def test_large_files_leave_the_device_to_a_small_one(open_store, monkeypatch):
    """K606."""
    store, small = await open_store(), SampleFile("small", 2 * CHUNK_BLOCKS * BLOCK_BYTES)
    write_and_sync, started_files, is_released = PartialFile._write_and_sync, [], threading.Event()

    def block_large_write(partial, *arguments):
        if partial.file != small.key:
            started_files.append(partial.file)
            is_released.wait(30)
        return write_and_sync(partial, *arguments)

    monkeypatch.setattr(PartialFile, "_write_and_sync", block_large_write)
    samples = [SampleFile(f"large-{index}", FILE_BYTES) for index in range(2 * MAX_LARGE_TRANSFERS)]
    writes = asyncio.gather(*(write_chunks(store, sample=sample) for sample in samples))
    while len(started_files) < MAX_LARGE_TRANSFERS:
        await asyncio.sleep(0.01)
    assert (await write_chunks(store, range(2), small)).is_complete
    started_count = len(started_files)
    is_released.set()
    assert all(custody.is_complete for custody in await writes)
    assert started_count == MAX_LARGE_TRANSFERS


async def test_file_of_other_content_has_no_memory_copy(open_store):
    store = await open_store(worker_count=1)
    await store.write_chunk(create_chunk(2)[0], create_chunk(3)[1])
    assert (await write_chunks(store, [0, 1, 3, 4])).refusal is Refusal.CHECKSUM_MISMATCH
    assert store.take_memory_copy(SAMPLE.key) is None


async def test_memory_copy_is_reused_only_after_its_release(open_store, monkeypatch):
    monkeypatch.setattr(memory_budget, "BYTES_PER_WORKER", FILE_BYTES)
    store = await open_store(worker_count=1)
    second, third = SampleFile("second", FILE_BYTES), SampleFile("third", FILE_BYTES - 9000)
    await write_chunks(store)
    copy = store.take_memory_copy(SAMPLE.key)
    assert (await write_chunks(store, sample=second)).is_complete
    assert store.take_memory_copy(second.key) is None and copy.path.read_bytes() == SAMPLE.content
    inode = copy.path.stat().st_ino
    del copy
    await write_chunks(store, sample=third)
    copy = store.take_memory_copy(third.key)
    assert (copy.path.stat().st_ino, copy.path.read_bytes()) == (inode, third.content)


async def test_upload_without_a_digest_is_forwarded_from_memory_only_after_the_digest_matched(
    open_store, read_calls
):
    store, (chunk, data) = await open_store(), SAMPLE.create_chunk(10, 80)

    async def stream_parts():
        for index in range(5):
            yield create_chunk(index)[1].payload
            assert await store.read_chunk(create_chunk(0)[0]) is None

    await store.write_file(replace(SAMPLE.key, digest=bytes(32)), stream_parts(), lambda: SAMPLE.key)
    assert await store.read_chunk(chunk) == data and not read_calls
    assert await store.read_chunk(chunk) == data and read_calls


async def test_blocks_with_the_digests_of_release_0_3_0_are_stored_and_recovered(open_store):
    store, (chunk, data) = await open_store(), create_chunk(0)
    blocks = [data.payload[start : start + BLOCK_BYTES] for start in range(0, chunk.size, BLOCK_BYTES)]
    old_data = replace(
        data, block_digests=b"".join(blake3(block).digest(BLOCK_DIGEST_BYTES) for block in blocks)
    )
    assert old_data.block_digests != data.block_digests
    await store.write_chunk(chunk, old_data)
    await write_chunks(store, [1])
    store = await open_store()
    assert await list_held_blocks(store, SAMPLE) == list(range(2 * CHUNK_BLOCKS))
    chunk, data = SAMPLE.create_chunk(10, 20)
    stored = await store.read_chunk(chunk)
    assert stored.payload == data.payload and is_chunk_valid(chunk, stored)
    assert not is_chunk_valid(chunk, replace(stored, payload=bytes(chunk.size)))
    assert (await write_chunks(store, [2, 3, 4])).is_complete


async def test_calls_that_wait_for_the_device_leave_threads_to_small_files(open_store, monkeypatch):
    """K606. The reads, writes and uploads of large files each outnumber the threads of a pool."""
    store, small = await open_store(), SampleFile("small", 2 * CHUNK_BLOCKS * BLOCK_BYTES)
    await write_chunks(store)
    monkeypatch.setattr(direct_io, "_large_transfer_slots", slots := threading.Semaphore(0))

    async def upload_file(sample):
        async def read_parts():
            yield sample.content

        await store.write_file(sample.key, read_parts())

    count = max(THREAD_COUNTS.values()) + 1
    large_calls = asyncio.gather(
        *(store.read_chunk(SAMPLE.create_chunk(0, 1, urgency=Urgency.FRESH)[0]) for _ in range(count)),
        *(write_chunks(store, [0], SampleFile(f"sent-{index}", FILE_BYTES)) for index in range(count)),
        *(upload_file(SampleFile(f"uploaded-{index}", FILE_BYTES)) for index in range(count)),
    )

    async def use_small_files():
        await upload_file(SampleFile("small-upload", small.key.size))
        assert (await write_chunks(store, range(2), small)).is_complete
        chunk, data = small.create_chunk(urgency=Urgency.FRESH)
        assert (await store.read_chunk(chunk)).payload == data.payload
        assert await store.get_path(small.key)

    await asyncio.sleep(0.1)  # The large calls are queued first.
    finished, _ = await asyncio.wait([small_calls := asyncio.create_task(use_small_files())], timeout=30)
    slots.release(MAX_LARGE_TRANSFERS)
    await asyncio.gather(large_calls, small_calls)
    assert finished
