"""The part of a relay that touches payloads: its data streams and its store. It makes no decision.

Design A runs one in each worker process, on TLS. Design B runs one in the relay's process, with threads.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from pathlib import Path

import msgspec

from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.credentials import create_client_context, create_server_context, get_peer_identity
from polaris_relay.model.custody_messages import Chunk, ChunkData, FileCustody
from polaris_relay.model.errors import ProtocolError
from polaris_relay.runtime.buffers import PAGE_BYTES, allocate_buffer
from polaris_relay.runtime.encryption import SECRET_BYTES, create_stream_secret
from polaris_relay.runtime.framing import PREFIX, FrameDecoder, RawFrame
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.storage.file_store import FileStore
from polaris_relay.storage.files.direct_io import MIN_DIRECT_BYTES
from polaris_relay.transport import sockets
from polaris_relay.transport.encrypted_stream import EncryptedStream
from polaris_relay.transport.frames import ChunkHeader, Frame
from polaris_relay.transport.stream import SocketStream, StreamCallbacks, TlsStream

HOST = "127.0.0.1"


class PlaneSettings(msgspec.Struct, frozen=True):
    config: ClusterConfig
    node_name: str
    previous_node: str | None
    next_node: str | None
    directory: Path
    next_port: int | None
    stream_count: int
    uses_tls: bool


class StoredChunk(msgspec.Struct, frozen=True, array_like=True):
    chunk: Chunk
    custody: FileCustody


class AlignedDecoder(FrameDecoder):
    """Puts a large payload on a page boundary, so that the store can write it with direct I/O."""

    def consume_bytes(self, byte_count: int) -> RawFrame | None:
        had_body = self._body is not None
        frame = super().consume_bytes(byte_count)
        if not had_body and self._body is not None and len(self._body) >= MIN_DIRECT_BYTES:
            padding_bytes = -PREFIX.unpack(self._prefix)[1] % PAGE_BYTES
            size, self._body, self._unfilled = len(self._body), None, self._prefix
            self._body = self._unfilled = allocate_buffer(padding_bytes + size)[padding_bytes:]
        return frame


class DataPlane:
    def __init__(self, settings: PlaneSettings, on_stored: Callable[[StoredChunk], None]) -> None:
        self._settings = settings
        self._on_stored = on_stored
        self._tasks = TaskSet()
        self._incoming: list[SocketStream] = []
        self._outgoing: list[SocketStream] = []
        self._frames: asyncio.Queue[Frame] = asyncio.Queue()
        self._writable = asyncio.Event()

    async def start(self) -> int:
        """Open the store, dial the next node, and return the port for the previous node."""
        settings = self._settings
        self._store = await FileStore.open(settings.directory)
        self._store.set_forwarding(settings.next_port is not None)
        listener = sockets.create_listener(HOST, 0)
        self._tasks.start_task(self._accept_streams(listener))
        if settings.next_port is not None:
            context = create_client_context(settings.config, settings.node_name)
            for _ in range(settings.stream_count):
                connection = await sockets.connect_socket((HOST, settings.next_port), None)
                secured = await sockets.start_tls(connection, context, settings.next_node)
                secured.sendall(secret := create_stream_secret())
                self._outgoing.append(self._create_stream(secured, secret, is_dialer=True))
            self._tasks.start_task(self._write_frames())
        return listener.getsockname()[1]

    def send_chunk(self, chunk: Chunk) -> None:
        self._tasks.start_task(self._load_chunk(chunk))

    async def _accept_streams(self, listener: socket.socket) -> None:
        context = create_server_context(self._settings.config, self._settings.node_name)
        context.num_tickets = 0
        while True:
            secured = await sockets.start_tls(await sockets.accept_socket(listener), context, None)
            if (name := get_peer_identity(secured).name) != self._settings.previous_node:
                raise ProtocolError(f"wrong peer: expected={self._settings.previous_node} actual={name}")
            secret = bytearray(SECRET_BYTES)
            if await sockets.receive_into(secured, memoryview(secret)) != SECRET_BYTES:
                raise ProtocolError(f"incomplete stream secret: peer={name}")
            self._incoming.append(self._create_stream(secured, bytes(secret), is_dialer=False))

    def _create_stream(self, connection: ssl.SSLSocket, secret: bytes, *, is_dialer: bool) -> SocketStream:
        callbacks = StreamCallbacks(self._handle_frames, self._writable.set, _raise_error)
        if not self._settings.uses_tls:
            return EncryptedStream(connection, secret, callbacks, is_dialer=is_dialer)
        stream = TlsStream(connection, callbacks)
        stream._decoder = AlignedDecoder()
        return stream

    def _handle_frames(self, byte_count: int, frames: list[Frame]) -> None:
        for header, payload, _ in frames:
            if not isinstance(header, ChunkHeader):
                raise ProtocolError(f"unexpected frame: type={type(header).__name__}")
            self._tasks.start_task(self._store_chunk(header.chunk, ChunkData(header.block_digests, payload)))

    async def _store_chunk(self, chunk: Chunk, data: ChunkData) -> None:
        custody = await self._store.write_chunk(chunk, data)
        self._on_stored(StoredChunk(chunk, custody))

    async def _load_chunk(self, chunk: Chunk) -> None:
        if (data := await self._store.read_chunk(chunk)) is None:
            raise FileNotFoundError(f"the store lacks a chunk: chunk={chunk}")
        self._frames.put_nowait(Frame(ChunkHeader(chunk, data.block_digests, 0.0), data.payload))

    async def _write_frames(self) -> None:
        while True:
            frame = await self._frames.get()
            while not (stream := next((each for each in self._outgoing if each.is_writable), None)):
                self._writable.clear()
                await self._writable.wait()
            stream.write_frame(frame)
            self._outgoing.remove(stream)
            self._outgoing.append(stream)


def _raise_error(error: Exception) -> None:
    raise error
