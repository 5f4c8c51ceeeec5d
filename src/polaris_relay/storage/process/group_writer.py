"""Group commit: the chunks of a file that wait for a thread share one call and one sync.

Single-block files that alerts do not depend on form groups across files.
No chunk is delayed for the sake of a group, so groups form only while every writer thread is busy.
Queued fresh chunks are written oldest image first, and the chunks of one image in order of arrival.
"""

import asyncio
import functools
import time
from dataclasses import dataclass

from cachetools import FIFOCache
from msgspec.structs import replace

from polaris_relay.model.custody_messages import Chunk, ChunkData, FileCustody, Urgency
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.storage.files.partial_file import ChunkWrite
from polaris_relay.storage.process.channel import MAX_SHARED_PAYLOAD_BYTES, PoolName
from polaris_relay.storage.process.client import Call, StoreClient
from polaris_relay.storage.process.server import StoreOperations, share_payload
from polaris_relay.storage.space import is_needed_for_alerts

_MAX_GROUP_CHUNKS = 64
_MAX_TRACKED_READOUTS = 256

_GroupKey = tuple[FileKey | None, Urgency]


@dataclass(slots=True)
class _Group:
    call: Call[list[FileCustody]]
    writes: list[ChunkWrite]
    size: int

    def has_capacity(self, chunk: Chunk) -> bool:
        is_open = not self.call.is_started and len(self.writes) < _MAX_GROUP_CHUNKS
        return is_open and self.size + chunk.size <= MAX_SHARED_PAYLOAD_BYTES


class GroupWriter:
    def __init__(self, client: StoreClient) -> None:
        self._client = client
        self._newest_groups: dict[_GroupKey, _Group] = {}
        self._readouts: FIFOCache[ObjectKey, float] = FIFOCache(_MAX_TRACKED_READOUTS)

    async def write_chunk(self, chunk: Chunk, data: ChunkData) -> FileCustody:
        is_small = chunk.file.block_count == 1 and not is_needed_for_alerts(chunk.urgency)
        key = (None if is_small else chunk.file, chunk.urgency)
        write = (replace(chunk, forwarding=None), replace(data, payload=share_payload(data.payload)))
        group = self._newest_groups.get(key)
        if group and group.has_capacity(chunk):
            group.writes.append(write)
            group.size += chunk.size
        else:
            pool = PoolName.URGENT_WRITE if chunk.urgency is Urgency.FRESH else PoolName.BULK_WRITE
            writes = [write]
            method = StoreOperations.write_small_files if is_small else StoreOperations.write_chunks
            call = self._client.submit_call(pool, method, writes, order=self._compute_order(chunk))
            group = self._newest_groups[key] = _Group(call, writes, chunk.size)
            call.result.add_done_callback(functools.partial(self._remove_group, key))
        index = len(group.writes) - 1
        return (await asyncio.shield(group.call.result))[index]

    def _compute_order(self, chunk: Chunk) -> float:
        if chunk.urgency is not Urgency.FRESH:
            return 0.0
        return self._readouts.setdefault(chunk.file.object_key, time.monotonic() - chunk.age_s)

    def _remove_group(self, key: _GroupKey, result: object) -> None:
        if (group := self._newest_groups.get(key)) and group.call.result is result:
            del self._newest_groups[key]
