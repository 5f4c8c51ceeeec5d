import itertools
import os
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.protocol.custody_messages import Forwarding
from polaris_relay.storage.files import chunk_cache
from tests.polling import wait_until
from tests.storage.samples import SampleFile


async def write_and_cache_chunk(store, chunk, data):
    store.set_forwarding(True)
    await store.write_chunk(replace(chunk, forwarding=Forwarding(0, None)), data)


async def test_blocks_are_read_from_memory_once_with_any_boundaries(open_store, monkeypatch):
    store, sample = await open_store(), SampleFile(size=6 * BLOCK_BYTES - 1)
    monkeypatch.setattr(chunk_cache, "BLOCK_TIMEOUT_S", 1000)
    for read_range in itertools.combinations(range(7), 2):
        await store.delete_files([sample.key])
        for written_range in ((4, 6), (0, 1), (1, 4)):
            await write_and_cache_chunk(store, *sample.create_chunk(*written_range))
        chunk, data = sample.create_chunk(*read_range)
        with monkeypatch.context() as patch:
            patch.setattr(os, "pread", Mock(wraps=os.pread))
            for expected_read_count in (0, 1):
                assert await store.read_chunk(chunk) == data
                assert os.pread.call_count == expected_read_count


async def test_blocks_of_a_deleted_file_are_not_forwarded(open_store):
    store, (chunk, data) = await open_store(), SampleFile().create_chunk()
    await write_and_cache_chunk(store, chunk, data)
    await store.delete_files([chunk.file])
    assert await store.read_chunk(chunk) is None


@pytest.mark.parametrize("read_range", [(0, 2), (2, 4)])
async def test_blocks_of_a_file_that_failed_its_digest_are_not_forwarded(open_store, read_range):
    store, sample, other = await open_store(), SampleFile(), SampleFile(seed=1)
    for block_range in ((0, 2), (2, 4)):
        chunk, _ = sample.create_chunk(*block_range)
        await write_and_cache_chunk(store, chunk, other.create_chunk(*block_range)[1])
    assert await store.read_chunk(sample.create_chunk(*read_range)[0]) is None


async def test_unread_blocks_expire(open_store, monkeypatch):
    clock = Mock(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr(chunk_cache, "time", clock)
    store = await open_store()
    await write_and_cache_chunk(store, *SampleFile(size=2 * BLOCK_BYTES).create_chunk(0, 1))
    assert store._cache.used_bytes
    clock.monotonic.return_value = chunk_cache.BLOCK_TIMEOUT_S + 0.1
    await wait_until(lambda: not store._cache.used_bytes)
