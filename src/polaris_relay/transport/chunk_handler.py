"""The interface between the transport and custody."""

from typing import Protocol

from polaris_relay.protocol.custody_messages import Chunk, ChunkData
from polaris_relay.protocol.network import Priority


class ChunkHandler(Protocol):
    """Source and sink of a relay's chunks. `peer` is a relay across a link, or a relay of the same site.

    The transport takes a chunk only when it can send it at once, so the handler owns the queue and its order.
    """

    def get_pending_priority(self, peer: str) -> Priority | None:
        """Return the most urgent class that has a chunk for `peer`. Called for every scheduling decision."""

    def take_chunk(self, peer: str, max_bytes: int, priority: Priority, allows_bulk: bool) -> Chunk | None:
        """Dequeue a chunk to be sent in class `priority`: one or more blocks of a file, up to `max_bytes`.

        With `allows_bulk`, a bulk chunk may take the place of a fresh one.
        """

    def take_express_chunk(self, peer: str, max_bytes: int) -> Chunk | None:
        """Dequeue a fresh chunk that may pass the others, the window and the peer's backpressure.

        The handler limits their bytes.
        """

    async def read_chunks(self, chunks: list[Chunk]) -> list[ChunkData | None]:
        """Return the bytes of a frame's chunks. The transport drops one with None, without a callback."""

    def handle_chunk_lost(self, peer: str, chunk: Chunk) -> None:
        """The stream or link failed before `peer` acknowledged `chunk`. The transport does not resend it."""

    async def receive_chunks(
        self, peer: str, writes: list[tuple[Chunk, ChunkData]], sent_time: float
    ) -> None:
        """Store the chunks of one frame, and return when they are durable. Calls are concurrent.

        `sent_time` is when `peer` took the chunks, on the local monotonic clock.
        """
