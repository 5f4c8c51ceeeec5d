import sys

import pytest

from polaris_relay.storage.process import client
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
