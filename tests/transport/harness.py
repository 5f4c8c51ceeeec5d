"""Meshes in one process, joined by the proxy emulator, with chunks held in memory."""

import asyncio
import random
from collections import deque

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey, NodeRole, ObjectKey, ObjectKind
from polaris_relay.protocol.custody_messages import Chunk, ChunkData, Inventory, InventoryUpdate, Urgency
from polaris_relay.protocol.network import Envelope, Message, NetworkView, Priority
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.network.emulator import NetworkEmulator
from polaris_relay.transport.mesh import Mesh
from tests.polling import wait_until


def create_config(relays_per_site: int | None = None) -> ClusterConfig:
    config = plan_cluster(ClusterOptions(relays_per_site=relays_per_site)).config
    return replace(
        config, nodes={name: replace(node, host="127.0.0.1") for name, node in config.nodes.items()}
    )


CONFIG = create_config()
RELAY_LINKS = {name for name, link in CONFIG.links.items() if link.role == "relay"}
PRIMARY, BACKUP = "base-main-primary", "base-main-backup"


def create_message(size: int = 8, seed: int = 0) -> Message:
    return InventoryUpdate(random.Random(seed).randbytes(size), seed, Inventory(), None)


def create_chunk(index: int, urgency: Urgency = Urgency.FRESH, block_count: int = 1) -> Chunk:
    file = FileKey(
        ObjectKey(ObjectKind.IMAGE, "image"), f"{index}.fits", block_count * BLOCK_BYTES, bytes(32)
    )
    return Chunk(file, 0, block_count, urgency, 0.0)


def create_payload(chunk: Chunk) -> bytes:
    return random.Random(chunk.file.name).randbytes(chunk.size)


class MemoryChunkHandler:
    def __init__(self) -> None:
        self.queues: dict[tuple[str, Priority], deque[Chunk]] = {}
        self.express_chunks: deque[Chunk] = deque()
        self.received: dict[Chunk, bytes] = {}
        self.lost: list[Chunk] = []

    def add_chunks(self, peer: str, chunks: list[Chunk]) -> None:
        for chunk in chunks:
            self.queues.setdefault((peer, chunk.urgency.priority), deque()).append(chunk)

    def get_pending_priority(self, peer: str) -> Priority | None:
        return next((priority for priority in Priority if self.queues.get((peer, priority))), None)

    def take_chunk(self, peer: str, max_bytes: int, priority: Priority, allows_bulk: bool) -> Chunk | None:
        queue = self.queues.get((peer, priority))
        return queue.popleft() if queue else None

    def take_express_chunk(self, peer: str, max_bytes: int) -> Chunk | None:
        return self.express_chunks.popleft() if self.express_chunks else None

    async def read_chunks(self, chunks: list[Chunk]) -> list[ChunkData | None]:
        return [ChunkData(b"", create_payload(chunk)) for chunk in chunks]

    def handle_chunk_lost(self, peer: str, chunk: Chunk) -> None:
        self.lost.append(chunk)

    async def receive_chunks(
        self, peer: str, writes: list[tuple[Chunk, ChunkData]], sent_time: float
    ) -> None:
        self.received |= {chunk: bytes(data.payload) for chunk, data in writes}


class MeshNode:
    def __init__(self, config: ClusterConfig, name: str) -> None:
        self.envelopes: list[Envelope] = []
        self.views: list[NetworkView] = [NetworkView()]
        self.handler = MemoryChunkHandler()
        self.mesh = Mesh(
            config,
            name,
            on_message=self.envelopes.append,
            on_view=self.views.append,
            chunk_handler=self.handler if config.nodes[name].role is NodeRole.RELAY else None,
        )

    @property
    def messages(self) -> list[Message]:
        return [envelope.message for envelope in self.envelopes]


class MeshCluster:
    def __init__(self, network: NetworkEmulator) -> None:
        self.network = network
        self.config = network.config
        self.nodes: dict[str, MeshNode] = {}

    async def start_nodes(self, *names: str) -> None:
        for name in names:
            self.nodes[name] = MeshNode(self.config, name)
            await self.nodes[name].mesh.start()

    async def stop_nodes(self, *names: str) -> None:
        await asyncio.gather(*(self.nodes.pop(name).mesh.close() for name in names))

    async def wait_for_links(self, expected: set[str]) -> None:
        """Wait until every node's view has exactly the `expected` links."""
        await wait_until(
            lambda: all(node.views[-1].live_links.keys() == expected for node in self.nodes.values())
        )
