"""Chunks that have just become durable, kept so that forwarding them needs no read of the file.

A block leaves the cache when it is read, so the cache is almost empty while the next hop keeps up.

Invariant: a chunk is added only after the store has verified and synced it.
"""

from collections import OrderedDict

from polaris_relay.model.custody_messages import Chunk, ChunkData
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey
from polaris_relay.storage.files.digests import get_digest_slice

MAX_CACHED_BLOCKS = 1024
BLOCK_TIMEOUT_S = 1.0
"""A block that is unsent for this long is limited by its link, so reading it from the file delays nothing."""


class ForwardingCache:
    def __init__(self) -> None:
        self._entries: OrderedDict[tuple[FileKey, int], tuple[Chunk, ChunkData, float]] = OrderedDict()
        """The chunk, its data and its expiry time, by file and block index."""

    def add_chunk(self, chunk: Chunk, data: ChunkData, now: float) -> None:
        entry = (chunk, data, now + BLOCK_TIMEOUT_S)
        for index in range(chunk.start_block, chunk.stop_block):
            self._entries.setdefault((chunk.file, index), entry)
        while len(self._entries) > MAX_CACHED_BLOCKS:
            self._entries.popitem(last=False)

    def remove_files(self, files: set[FileKey]) -> None:
        for key in [key for key in self._entries if key[0] in files]:
            del self._entries[key]

    def remove_expired_blocks(self, now: float) -> None:
        while self._entries and next(iter(self._entries.values()))[-1] <= now:
            self._entries.popitem(last=False)

    def take_chunk(self, chunk: Chunk) -> ChunkData | None:
        """Return None unless every block is cached. The boundaries of the added chunks do not matter."""
        digests, payloads, index = [], [], chunk.start_block
        entries = {block: self._entries.pop((chunk.file, block), None) for block in chunk.blocks}
        while index < chunk.stop_block:
            if (entry := entries[index]) is None:
                return None
            cached, data, _ = entry
            start, index = index - cached.start_block, min(cached.stop_block, chunk.stop_block)
            stop = index - cached.start_block
            digests.append(data.block_digests[get_digest_slice(start, stop)])
            payloads.append(memoryview(data.payload)[start * BLOCK_BYTES : stop * BLOCK_BYTES])
        return ChunkData(b"".join(digests), payloads[0] if len(payloads) == 1 else b"".join(payloads))
