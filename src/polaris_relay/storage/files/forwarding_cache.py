"""Chunks that have just become durable, kept so that forwarding them needs no call to the store process.

Invariant: a chunk is added only after the store has verified and synced it.
"""

from collections import OrderedDict

from polaris_relay.model.custody_messages import Chunk, ChunkData
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey
from polaris_relay.storage.files.digests import get_digest_slice
from polaris_relay.storage.files.partial_file import ChunkWrite

MAX_CACHED_BLOCKS = 1024


class ForwardingCache:
    def __init__(self) -> None:
        self._chunks_by_block: OrderedDict[tuple[FileKey, int], ChunkWrite] = OrderedDict()

    def add_chunk(self, chunk: Chunk, data: ChunkData) -> None:
        for index in range(chunk.start_block, chunk.stop_block):
            self._chunks_by_block[chunk.file, index] = (chunk, data)
        while len(self._chunks_by_block) > MAX_CACHED_BLOCKS:
            self._chunks_by_block.popitem(last=False)

    def remove_files(self, files: set[FileKey]) -> None:
        for key in [key for key in self._chunks_by_block if key[0] in files]:
            del self._chunks_by_block[key]

    def read_chunk(self, chunk: Chunk) -> ChunkData | None:
        """Return None unless every block is cached. The boundaries of the added chunks do not matter."""
        digests, payloads, index = [], [], chunk.start_block
        while index < chunk.stop_block:
            if (entry := self._chunks_by_block.get((chunk.file, index))) is None:
                return None
            cached, data = entry
            start, index = index - cached.start_block, min(cached.stop_block, chunk.stop_block)
            stop = index - cached.start_block
            digests.append(data.block_digests[get_digest_slice(start, stop)])
            payloads.append(memoryview(data.payload)[start * BLOCK_BYTES : stop * BLOCK_BYTES])
        return ChunkData(b"".join(digests), payloads[0] if len(payloads) == 1 else b"".join(payloads))
