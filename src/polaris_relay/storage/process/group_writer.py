"""Group commit: the chunks of a file that wait for a thread share one call and one sync.

No chunk is delayed for the sake of a group, so groups form only while every writer thread is busy.
"""

import asyncio
import functools
from dataclasses import dataclass

from msgspec.structs import replace

from polaris_relay.model.custody_messages import Chunk, ChunkData, FileCustody, Urgency
from polaris_relay.model.identifiers import FileKey
from polaris_relay.storage.files.partial_file import ChunkWrite
from polaris_relay.storage.process.channel import MAX_SHARED_PAYLOAD_BYTES, PoolName
from polaris_relay.storage.process.client import Call, StoreClient
from polaris_relay.storage.process.server import StoreOperations, share_payload

_GroupKey = tuple[FileKey, Urgency]


@dataclass(slots=True)
class _Group:
    call: Call[list[FileCustody]]
    writes: list[ChunkWrite]
    size: int


class GroupWriter:
    def __init__(self, client: StoreClient) -> None:
        self._client = client
        self._newest_groups: dict[_GroupKey, _Group] = {}

    async def write_chunk(self, chunk: Chunk, data: ChunkData) -> FileCustody:
        key = (chunk.file, chunk.urgency)
        write = (replace(chunk, forwarding=None), replace(data, payload=share_payload(data.payload)))
        group = self._newest_groups.get(key)
        if group and not group.call.is_started and group.size + chunk.size <= MAX_SHARED_PAYLOAD_BYTES:
            group.writes.append(write)
            group.size += chunk.size
        else:
            pool = PoolName.URGENT_WRITE if chunk.urgency is Urgency.FRESH else PoolName.BULK_WRITE
            writes = [write]
            call = self._client.submit_call(pool, StoreOperations.write_chunks, writes)
            group = self._newest_groups[key] = _Group(call, writes, chunk.size)
            call.result.add_done_callback(functools.partial(self._remove_group, key))
        index = len(group.writes) - 1
        return (await asyncio.shield(group.call.result))[index]

    def _remove_group(self, key: _GroupKey, result: object) -> None:
        if (group := self._newest_groups.get(key)) and group.call.result is result:
            del self._newest_groups[key]
