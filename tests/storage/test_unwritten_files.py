"""A fresh file that is served from memory while it is written."""

import asyncio

import pytest
from msgspec.structs import replace

from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.protocol.custody_messages import Forwarding, Urgency
from tests.storage.samples import SampleFile, list_held_blocks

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
        create_pushed_chunk(stop_block=2),
        create_pushed_chunk(urgency=Urgency.BACKLOG),
    ],
    ids=["other bytes", "part of a file", "backlog"],
)
async def test_other_chunks_are_not_served_before_their_write(open_store, chunk, data):
    store = await open_store(worker_count=1)
    with store.serve_from_memory(chunk, data) as is_served:
        assert not is_served and not store.take_memory_copy(SAMPLE.key)
        assert await store.read_chunk(chunk) is None
