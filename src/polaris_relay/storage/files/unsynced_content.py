"""Verified content that is forwarded and processed while its write is still running.

Invariants:
- No custody, claim or upload reply follows from it.
- Each block that was announced can be read from memory or a staged file, or is stored once its write ends.
"""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from polaris_relay.model.identifiers import FileKey
from polaris_relay.protocol.block_digests import Buffer
from polaris_relay.protocol.custody_messages import Chunk, ChunkData
from polaris_relay.storage.files.chunk_cache import count_blocks, slice_blocks


@dataclass(eq=False, slots=True)
class RunningWrite:
    file: FileKey
    data: ChunkData | None = None
    """A chunk's content. It has matched its block digests or, if it is the whole file, the file digest."""
    start_block: int = 0
    read_chunk: Callable[[Chunk], ChunkData | None] | None = None
    """Reads the staged file of an upload, which may last too long to wait for."""
    has_ended: asyncio.Event = field(default_factory=asyncio.Event)


class UnsyncedContent:
    """Only the event loop changes it, and any thread may read it."""

    def __init__(self) -> None:
        self._writes: dict[FileKey, tuple[RunningWrite, ...]] = {}

    def add_write(self, write: RunningWrite) -> None:
        self._writes[write.file] = (*self._writes.get(write.file, ()), write)

    def end_write(self, write: RunningWrite) -> None:
        if others := tuple(other for other in self._writes[write.file] if other is not write):
            self._writes[write.file] = others
        else:
            del self._writes[write.file]
        write.has_ended.set()

    def is_served(self, file: FileKey, content: Buffer) -> bool:
        """Whether `content` has been checked, and offered to the forwarding cache."""
        writes = self._writes.get(file)
        return writes is not None and any(write.data and write.data.payload is content for write in writes)

    def find_chunk(self, chunk: Chunk) -> ChunkData | None:
        """Return `chunk` if one running write has all of it in memory."""
        for write in self._writes.get(chunk.file, ()):
            start_block, stop_block = (
                chunk.start_block - write.start_block,
                chunk.stop_block - write.start_block,
            )
            if write.data and start_block >= 0 and stop_block <= count_blocks(write.data):
                return slice_blocks(write.data, start_block, stop_block)
        return None

    def read_staged_chunk(self, chunk: Chunk) -> ChunkData | None:
        readers = (write.read_chunk for write in self._writes.get(chunk.file, ()) if write.read_chunk)
        return next(filter(None, (read_chunk(chunk) for read_chunk in readers)), None)

    async def wait_for_writes(self, file: FileKey) -> None:
        """Wait for the running writes whose content is only in memory."""
        for write in self._writes.get(file, ()):
            if write.data is not None:
                await write.has_ended.wait()
