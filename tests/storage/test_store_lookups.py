"""Look-ups that queue in a busy relay."""

from polaris_relay.protocol.custody_messages import Urgency
from polaris_relay.storage.thread_pools import THREAD_COUNTS, PoolName
from tests.storage.samples import SampleFile, store_image


async def test_queued_path_lookups_share_calls(open_store, started_calls):
    store = await open_store()
    samples, _ = await store_image(store)
    files = [sample.key for sample in [*samples, SampleFile()] * 25]
    paths = await started_calls.gather_queued(*map(store.get_path, files))
    assert [path and path.name for path in paths] == ["0.fits", "1.fits", "2.fits", None] * 25
    assert 0 < [name for name, _ in started_calls].count("get_paths") < 10


async def test_path_lookup_precedes_queued_chunk_reads(open_store, started_calls):
    store = await open_store()
    (sample, *_), _ = await store_image(store)
    chunk, _ = sample.create_chunk(urgency=Urgency.FRESH)
    assert all(
        await started_calls.gather_queued(*map(store.read_chunk, [chunk] * 20), store.get_path(sample.key))
    )
    method_names = [name for name, _ in started_calls if name in ("read_chunks", "get_paths")]
    assert method_names.index("get_paths") == THREAD_COUNTS[PoolName.URGENT_READ]
