"""Passes received chunks to custody, with a bound on the bytes that are not yet durable."""

from collections.abc import Callable

from polaris_relay.model.errors import ProtocolError
from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.protocol.custody_messages import Chunk, ChunkData
from polaris_relay.protocol.network import Priority
from polaris_relay.runtime.memory_budget import MemoryBudget, MemoryUse
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.transport.chunk_handler import ChunkHandler

BULK_LIMIT_BYTES = 96 * 1024**2
FRESH_LIMIT_BYTES = 256 * 1024**2
"""Soft limits: above them, senders are told to start no chunk of the class."""
OVERSHOOT_BYTES = 160 * 1024**2
"""Allowance for chunks already in flight. Past it a chunk is refused, and its sender reports it as lost."""


class ChunkReceiver:
    def __init__(
        self,
        handler: ChunkHandler,
        tasks: TaskSet,
        on_backpressure_change: Callable[[], None],
        memory: MemoryBudget | None = None,
    ) -> None:
        self.lowest_accepted = Priority.BULK
        self._handler = handler
        self._tasks = tasks
        self._memory = memory or MemoryBudget()
        self._on_backpressure_change = on_backpressure_change
        self._unfinished_bytes = 0

    def accept_chunks(self, peer: str, writes: list[tuple[Chunk, ChunkData]], sent_time: float) -> bool:
        """Start storing the chunks of one frame, or return False if too many bytes are unfinished."""
        byte_count = 0
        for chunk, data in writes:
            if (size := len(data.payload)) != chunk.size:
                raise ProtocolError(
                    f"chunk size mismatch: file={chunk.file} expected={chunk.size} actual={size}"
                )
            byte_count += max(size, BLOCK_BYTES)
        is_fresh = writes[0][0].urgency.priority is Priority.FRESH
        limit_bytes = FRESH_LIMIT_BYTES if is_fresh else BULK_LIMIT_BYTES
        if self._unfinished_bytes >= limit_bytes + OVERSHOOT_BYTES:
            return False
        if not self._memory.try_reserve(MemoryUse.TRANSFER, byte_count):
            return False
        self._add_bytes(byte_count)
        self._tasks.start_task(self._store_chunks(peer, writes, sent_time, byte_count))
        return True

    async def _store_chunks(
        self, peer: str, writes: list[tuple[Chunk, ChunkData]], sent_time: float, byte_count: int
    ) -> None:
        try:
            await self._handler.receive_chunks(peer, writes, sent_time)
        finally:
            self._memory.release_bytes(MemoryUse.TRANSFER, byte_count)
            self._add_bytes(-byte_count)

    def _add_bytes(self, byte_count: int) -> None:
        self._unfinished_bytes += byte_count
        exceeded_count = sum(
            self._unfinished_bytes >= limit for limit in (BULK_LIMIT_BYTES, FRESH_LIMIT_BYTES)
        )
        if self.lowest_accepted != Priority.BULK - exceeded_count:
            self.lowest_accepted = Priority(Priority.BULK - exceeded_count)
            self._on_backpressure_change()
