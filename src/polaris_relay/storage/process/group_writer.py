"""Group commit: the chunks of a file that wait for a thread share one call and one sync.

Single-block files that alerts do not depend on form groups across files.
No chunk is delayed for the sake of a group, so groups form only while every writer thread is busy.
Queued fresh chunks are written oldest image first, and the chunks of one image in order of arrival.
"""

import time

from cachetools import FIFOCache
from msgspec.structs import replace

from polaris_relay.model.custody_messages import Chunk, ChunkData, FileCustody, Urgency
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.storage.process.channel import PoolName
from polaris_relay.storage.process.client import StoreClient
from polaris_relay.storage.process.server import StoreOperations, share_payload
from polaris_relay.storage.space import is_needed_for_alerts

_MAX_GROUP_CHUNKS = 64
_MAX_TRACKED_READOUTS = 256


class GroupWriter:
    def __init__(self, client: StoreClient) -> None:
        self._client = client
        self._readouts: FIFOCache[ObjectKey, float] = FIFOCache(_MAX_TRACKED_READOUTS)

    async def write_chunk(self, chunk: Chunk, data: ChunkData) -> FileCustody:
        is_small = chunk.file.block_count == 1 and not is_needed_for_alerts(chunk.urgency)
        return await self._client.call_in_batch(
            PoolName.URGENT_WRITE if chunk.urgency is Urgency.FRESH else PoolName.BULK_WRITE,
            StoreOperations.write_small_files if is_small else StoreOperations.write_chunks,
            (replace(chunk, forwarding=None), replace(data, payload=share_payload(data.payload))),
            batch_key=(None if is_small else chunk.file, chunk.urgency),
            payload_bytes=chunk.size,
            max_item_count=_MAX_GROUP_CHUNKS,
            order=self._compute_order(chunk),
        )

    def _compute_order(self, chunk: Chunk) -> float:
        if chunk.urgency is not Urgency.FRESH:
            return 0.0
        return self._readouts.setdefault(chunk.file.object_key, time.monotonic() - chunk.age_s)
