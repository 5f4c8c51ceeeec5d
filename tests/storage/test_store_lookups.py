"""Look-ups that queue in a busy relay."""

import asyncio

from polaris_relay.model.custody_messages import Urgency
from polaris_relay.storage.process.channel import CHANNEL_POOLS, PoolName
from polaris_relay.storage.process.server import StoreOperations
from tests.storage.samples import SampleFile, store_image


async def test_queued_path_lookups_share_calls(open_store, monkeypatch):
    store, call_sizes, original = await open_store(), [], StoreOperations.get_paths
    samples, _ = await store_image(store)

    def get_paths(operations, files):
        call_sizes.append(len(files))
        return original(operations, files)

    monkeypatch.setattr(StoreOperations, "get_paths", get_paths)
    paths = await asyncio.gather(*(store.get_path(sample.key) for sample in [*samples, SampleFile()] * 25))
    assert [path and path.name for path in paths] == ["0.fits", "1.fits", "2.fits", None] * 25
    assert len(call_sizes) < 10


async def test_path_lookup_precedes_queued_chunk_reads(open_store, started_calls):
    store = await open_store()
    (sample, *_), _ = await store_image(store)
    chunk, _ = sample.create_chunk(urgency=Urgency.FRESH)
    assert all(await asyncio.gather(*map(store.read_chunk, [chunk] * 20), store.get_path(sample.key)))
    method_names = [name for name, _ in started_calls if name in ("read_chunk", "get_paths")]
    assert method_names.index("get_paths") == CHANNEL_POOLS.count(PoolName.URGENT_READ)
