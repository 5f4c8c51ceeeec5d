"""Fresh chunks and uploads that are forwarded while they are written."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from polaris_relay.model.errors import CorruptDataError, RetryableError
from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.protocol.custody_messages import ChunkData, Forwarding, Urgency
from tests.storage.samples import SampleFile, list_held_blocks
from tests.storage.test_file_store_write_failures import fail_system_calls

SAMPLE = SampleFile()
FORWARDING = Forwarding(0, DetectorTask(SAMPLE.key, SAMPLE.key, "D0", "builtin-1", Exposure(0.0)))


def create_pushed_chunk(sample=SAMPLE, **arguments):
    chunk, data = sample.create_chunk(**{"urgency": Urgency.FRESH} | arguments)
    return replace(chunk, forwarding=FORWARDING), data


async def test_unwritten_file_is_forwarded_and_processed_but_not_held(open_store):
    store = await open_store(worker_count=1)
    chunk, data = create_pushed_chunk()
    with store.serve_from_memory(chunk, data) as is_served:
        assert is_served
        part, expected = SAMPLE.create_chunk(2, 4)
        assert await store.read_chunk(part) == expected
        copy = store.take_memory_copy(SAMPLE.key)
        assert copy.path.read_bytes() == SAMPLE.content
        lookup = asyncio.create_task(store.get_path(SAMPLE.key))
        assert await list_held_blocks(store, SAMPLE) == []
        await store.write_chunk(chunk, data)
    assert await lookup == store.get_usual_path(SAMPLE.key)


@pytest.mark.parametrize(
    ("chunk", "data"),
    [
        (create_pushed_chunk()[0], create_pushed_chunk(SampleFile(seed=1))[1]),
        (create_pushed_chunk(stop_block=2)[0], ChunkData(bytes(32), SAMPLE.content[: 2 * BLOCK_BYTES])),
        create_pushed_chunk(urgency=Urgency.BACKLOG),
    ],
    ids=["other bytes", "wrong block digests", "backlog"],
)
async def test_other_chunks_are_not_served_before_their_write(open_store, chunk, data):
    store = await open_store(worker_count=1)
    store.set_forwarding(True)
    with store.serve_from_memory(chunk, data) as is_served:
        assert not is_served and not store.take_memory_copy(SAMPLE.key)
        assert await store.read_chunk(chunk) is None


async def test_parts_of_a_file_are_forwarded_during_their_writes_also_repeatedly(open_store):
    store, (chunk, data) = await open_store(), create_pushed_chunk(start_block=1, stop_block=3)
    store.set_forwarding(True)
    await store.write_chunk(*SAMPLE.create_chunk(0, 1))
    with store.serve_from_memory(chunk, data) as is_served:
        assert is_served and [await store.read_chunk(chunk) for _ in range(2)] == [data, data]
        assert await list_held_blocks(store, SAMPLE) == [0]
        spanning_chunk, expected = SAMPLE.create_chunk(0, 2)
        spanning_read = asyncio.create_task(store.read_chunk(spanning_chunk))
        await store.write_chunk(chunk, data)
    assert await spanning_read == expected and not store._cache.used_bytes


class UploadRecorder(list):
    """The number of blocks in each announcement."""

    def __init__(self):
        self.has_changed = asyncio.Event()

    def __call__(self, file, blocks):
        assert file == SAMPLE.key
        self.append(len(blocks))
        self.has_changed.set()


@pytest.mark.parametrize("is_intact", [True, False])
async def test_parts_of_an_upload_are_forwarded_and_its_end_only_after_the_digest(open_store, is_intact):
    store, announcements, (chunk, data) = await open_store(), UploadRecorder(), SAMPLE.create_chunk(0, 2)

    async def yield_parts():
        yield data.payload
        await announcements.has_changed.wait()
        assert [await store.read_chunk(chunk) for _ in ("from memory", "from the file")] == [data, data]
        assert await store.read_chunk(SAMPLE.create_chunk(2, 3)[0]) is None
        assert await list_held_blocks(store, SAMPLE) == []
        yield (SAMPLE if is_intact else SampleFile(seed=1)).content[chunk.size :]

    with contextlib.nullcontext() if is_intact else pytest.raises(CorruptDataError):
        await store.write_file(SAMPLE.key, yield_parts(), listener=announcements)
    assert announcements == [2, 4 if is_intact else 0]
    assert (await store.read_chunk(SAMPLE.create_chunk(2, 4)[0]) is not None) == is_intact


async def test_upload_without_a_digest_is_forwarded_before_its_sync(open_store):
    store, announcements = await open_store(), UploadRecorder()
    unidentified_file = replace(SAMPLE.key, digest=bytes(32))
    with fail_system_calls("fdatasync"), pytest.raises(RetryableError):
        await store.write_file(unidentified_file, SAMPLE.stream_content(), lambda: SAMPLE.key, announcements)
    assert announcements == [4, 0] and await list_held_blocks(store, SAMPLE) == []


async def test_batch_is_forwarded_before_its_sync_except_for_wrong_bytes(open_store):
    store, announcements = await open_store(), UploadRecorder()
    files = [(SampleFile("b.fits").key, SAMPLE.content), (SAMPLE.key, SAMPLE.content)]
    with fail_system_calls("fdatasync"):
        errors = await store.write_files(files, announcements)
    assert list(map(type, errors)) == [CorruptDataError, RetryableError] and announcements == [4, 0]


async def test_upload_whose_stated_digest_changes_is_refused_and_withdrawn(open_store):
    store, announcements, other = await open_store(), UploadRecorder(), SampleFile(seed=1)
    with pytest.raises(CorruptDataError, match="digest changed"):
        await store.write_file(SAMPLE.key, other.stream_content(), lambda: other.key, announcements)
    assert announcements == [1, 3, 0] and await list_held_blocks(store, other) == []
