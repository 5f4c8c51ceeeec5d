"""Look-ups that queue in a busy relay."""

import asyncio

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
