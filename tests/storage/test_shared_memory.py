import sys
import weakref

import pytest

from polaris_relay.storage.process import client
from polaris_relay.storage.process.server import StoreOperations
from tests.polling import wait_until
from tests.storage.samples import SampleFile, read_content


@pytest.mark.skipif(sys.platform != "linux", reason="requires MADV_REMOVE")
async def test_idle_channels_release_their_memory_and_stay_usable(open_store, monkeypatch):
    monkeypatch.setattr(client, "_IDLE_MEMORY_TIMEOUT_S", 0.0)
    store = await open_store()
    for sample in (SampleFile("first.fits"), SampleFile("second.fits")):
        await store.write_chunk(*sample.create_chunk())
        # A released page reads as zeros.
        await wait_until(lambda: not any(any(channel.memory[:64]) for channel in store._client._channels))
        assert await read_content(store, sample) == sample.content


async def test_idle_thread_references_neither_arguments_nor_result(open_store, monkeypatch):
    store, references = await open_store(), []

    def verify_file(operations, argument):
        result = set()
        references.extend(map(weakref.ref, (argument, result)))
        return result

    monkeypatch.setattr(StoreOperations, "verify_file", verify_file)
    await store.verify_file(frozenset({1}))
    assert references
    await wait_until(lambda: all(reference() is None for reference in references))
