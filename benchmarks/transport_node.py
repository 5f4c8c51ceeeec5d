"""One node of the transport benchmark: a production Mesh whose chunks are in memory.

Arguments: CONFIG_PATH NODE_NAME. Each line of standard input is a JSON list of a BenchmarkNode method name
and its arguments, and the reply is one line of JSON. Every received byte is compared with the sent byte.
"""

import asyncio
import json
import logging
import random
import socket
import sys
import time
from collections import deque
from typing import Any

import msgspec
import uvloop

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.config.file import load_config
from polaris_relay.model.identifiers import (
    BLOCK_BYTES,
    BLOCK_DIGEST_BYTES,
    FileKey,
    NodeRole,
    ObjectKey,
    ObjectKind,
)
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.protocol.custody_messages import Chunk, ChunkData, Inventory, InventoryUpdate, Urgency
from polaris_relay.protocol.network import Envelope, Priority
from polaris_relay.transport.mesh import Mesh

CONTENT = random.Random(1).randbytes(80 * 1024**2)
MAX_FILE_BYTES = 32 * 1024**2
SO_MAX_PACING_RATE = 47


def get_content_offset(index: int) -> int:
    return index * 1_000_003 % (len(CONTENT) - MAX_FILE_BYTES)


class BenchmarkNode:
    def __init__(self, config: ClusterConfig, name: str) -> None:
        handler = self if config.nodes[name].role is NodeRole.RELAY else None
        self.mesh = Mesh(
            config, name, on_message=self._handle_message, on_view=lambda _: None, chunk_handler=handler
        )
        self._queues: dict[tuple[str, Priority], deque[Chunk]] = {}
        self._blocks: dict[FileKey, RangeSet] = {}
        self._sent_count = 0
        self._received_bytes = {Priority.FRESH: 0, Priority.BULK: 0}
        self._last_times = dict.fromkeys(self._received_bytes, 0.0)
        self._arrival_times: list[float] = []
        self._mismatch_count = 0

    def send_files(self, peer: str, urgency: int, file_count: int, file_bytes: int) -> None:
        for _ in range(file_count):
            self._sent_count += 1
            file = FileKey(ObjectKey(ObjectKind.IMAGE, "image"), str(self._sent_count), file_bytes, bytes(32))
            chunk = Chunk(file, 0, file.block_count, Urgency(urgency), 0.0)
            self._queues.setdefault((peer, chunk.urgency.priority), deque()).append(chunk)
        self.mesh.notify_chunks(peer)

    def send_message(self, destination: str, priority: int, size: int) -> None:
        self._sent_count += 1
        offset = get_content_offset(self._sent_count)
        message = InventoryUpdate(CONTENT[offset : offset + size], self._sent_count, Inventory(), None)
        self.mesh.send(destination, message, Priority(priority))

    def stop_stream(self, peer: str) -> None:
        """Pace the first data stream at 10 bytes a second, so that the kernel all but stops it."""
        stream = next(iter(self.mesh._table.list_live_channels(peer)[0].data_streams))
        stream._connection.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 10)
        stream.congestion.set_pacing_limit = lambda rate_bytes_per_s: None

    def get_statistics(self) -> dict[str, Any]:
        return {
            "fresh_bytes": self._received_bytes[Priority.FRESH],
            "bulk_bytes": self._received_bytes[Priority.BULK],
            "last_fresh_time": self._last_times[Priority.FRESH],
            "last_bulk_time": self._last_times[Priority.BULK],
            "stopped_streams": 0,
            "arrival_times": self._arrival_times,
            "mismatch_count": self._mismatch_count,
            "cpu_s": time.process_time(),
            "links": msgspec.to_builtins(self.mesh.view.live_links),
            **self.mesh.get_counters(),
        }

    def get_pending_priority(self, peer: str) -> Priority | None:
        return next(
            (priority for priority in self._received_bytes if self._queues.get((peer, priority))), None
        )

    def take_chunk(self, peer: str, max_bytes: int, priority: Priority, allows_bulk: bool) -> Chunk | None:
        if not (queue := self._queues.get((peer, priority))):
            return None
        chunk = queue.popleft()
        stop_block = min(chunk.start_block + max_bytes // BLOCK_BYTES, chunk.stop_block)
        if stop_block < chunk.stop_block:
            queue.appendleft(msgspec.structs.replace(chunk, start_block=stop_block))
        return msgspec.structs.replace(chunk, stop_block=stop_block)

    def take_express_chunk(self, peer: str, max_bytes: int) -> Chunk | None:
        return None

    async def read_chunks(self, chunks: list[Chunk]) -> list[ChunkData]:
        return list(map(self._read_chunk, chunks))

    def _read_chunk(self, chunk: Chunk) -> ChunkData:
        offset = get_content_offset(int(chunk.file.name)) + chunk.offset
        return ChunkData(
            bytes(BLOCK_DIGEST_BYTES * len(chunk.blocks)), memoryview(CONTENT)[offset : offset + chunk.size]
        )

    def handle_chunk_lost(self, peer: str, chunk: Chunk) -> None:
        self._queues[peer, chunk.urgency.priority].appendleft(chunk)

    async def receive_chunks(
        self, peer: str, writes: list[tuple[Chunk, ChunkData]], sent_time: float
    ) -> None:
        for chunk, data in writes:
            self._record_chunk(chunk, data)

    def _record_chunk(self, chunk: Chunk, data: ChunkData) -> None:
        offset = get_content_offset(int(chunk.file.name)) + chunk.offset
        self._mismatch_count += not CONTENT.startswith(data.payload, offset)
        held = self._blocks.get(chunk.file, EMPTY_RANGES)
        self._blocks[chunk.file] = held | chunk.blocks
        for start, stop in (chunk.blocks - held).ranges:
            self._received_bytes[chunk.urgency.priority] += Chunk(
                chunk.file, start, stop, chunk.urgency, 0.0
            ).size
            self._last_times[chunk.urgency.priority] = time.monotonic()

    def _handle_message(self, envelope: Envelope) -> None:
        message = envelope.message
        assert isinstance(message, InventoryUpdate)
        self._mismatch_count += not CONTENT.startswith(
            message.incarnation, get_content_offset(message.version)
        )
        self._arrival_times.append(time.monotonic())


async def run_node(config_path: str, name: str) -> None:
    logging.basicConfig(level=logging.ERROR)
    node = BenchmarkNode(load_config(config_path), name)
    await node.mesh.start()
    while line := await asyncio.to_thread(sys.stdin.readline):
        method, *arguments = json.loads(line)
        print(json.dumps(getattr(node, method)(*arguments)), flush=True)
    await node.mesh.close()


if __name__ == "__main__":
    uvloop.run(run_node(*sys.argv[1:]))
