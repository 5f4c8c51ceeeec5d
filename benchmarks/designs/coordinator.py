"""A relay's decisions: which chunk goes next, how many bytes are in flight, and custody signals.

The coordinator is the same in both designs. Under design A it reaches each data plane through a socket, which
carries no payload. A file's index selects its worker at every node, so workers share neither file nor stream.
"""

import asyncio
import contextlib
import multiprocessing
import os
import socket
import sys
import traceback
from collections import deque
from collections.abc import AsyncIterator, Callable
from multiprocessing.connection import Connection
from typing import Any

import msgspec
import uvloop
from data_plane import HOST, DataPlane, PlaneSettings, StoredChunk
from msgspec.structs import replace

from polaris_relay.model.credentials import create_client_context, create_server_context
from polaris_relay.model.custody_messages import Chunk, CustodySignal, Forwarding, Urgency
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey
from polaris_relay.runtime.framing import MAX_PAYLOAD_BYTES
from polaris_relay.runtime.tasks import TaskSet

WINDOW_BYTES = 256 * 1024**2
_CHUNK_BLOCK_COUNT = MAX_PAYLOAD_BYTES // BLOCK_BYTES
SPAWN = multiprocessing.get_context("spawn")


def get_plane_index(file: FileKey, plane_count: int) -> int:
    return int("".join(filter(str.isdigit, file.name))) % plane_count


def write_message(writer: asyncio.StreamWriter, message: object) -> None:
    body = msgspec.msgpack.encode(message)
    writer.write(len(body).to_bytes(4) + body)


async def read_messages(reader: asyncio.StreamReader, message_type: Any) -> AsyncIterator[Any]:
    decoder = msgspec.msgpack.Decoder(message_type)
    with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
        while True:
            yield decoder.decode(await reader.readexactly(int.from_bytes(await reader.readexactly(4))))


def exit_on_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """This path has no retries. A stream closes only when the benchmark ends the processes."""
    if not isinstance(error := context.get("exception"), OSError) or isinstance(error, FileNotFoundError):
        traceback.print_exception(error, file=sys.stderr)
    os._exit(1)


def run_worker(settings: PlaneSettings, connection: socket.socket) -> None:
    async def serve_coordinator() -> None:
        asyncio.get_running_loop().set_exception_handler(exit_on_exception)
        reader, writer = await asyncio.open_connection(sock=connection)
        plane = DataPlane(settings, lambda stored: write_message(writer, stored))
        writer.write((await plane.start()).to_bytes(2))
        async for chunk in read_messages(reader, Chunk):
            plane.send_chunk(chunk)
        os._exit(0)

    uvloop.run(serve_coordinator())


class WorkerPlane:
    """A DataPlane in a process of its own."""

    def __init__(self, settings: PlaneSettings, on_stored: Callable[[StoredChunk], None]) -> None:
        self._on_stored = on_stored
        self._tasks = TaskSet()
        self._connection, worker_end = socket.socketpair()
        with worker_end:
            SPAWN.Process(target=run_worker, args=(settings, worker_end)).start()

    async def start(self) -> int:
        reader, self._writer = await asyncio.open_connection(sock=self._connection)
        port = int.from_bytes(await reader.readexactly(2))
        self._tasks.start_task(self._read_reports(reader))
        return port

    def send_chunk(self, chunk: Chunk) -> None:
        write_message(self._writer, chunk)

    async def _read_reports(self, reader: asyncio.StreamReader) -> None:
        async for stored in read_messages(reader, StoredChunk):
            self._on_stored(stored)


class Coordinator:
    def __init__(self, settings: PlaneSettings, worker_count: int, next_ports: list[int] | None) -> None:
        """`next_ports` has the next node's control port, then that of each data plane."""
        self._settings = settings
        self._next_ports = next_ports
        self._planes = [
            (WorkerPlane if worker_count else DataPlane)(
                replace(
                    settings,
                    directory=settings.directory / str(index),
                    next_port=next_ports[1 + index] if next_ports else None,
                ),
                self._handle_stored_chunk,
            )
            for index in range(max(worker_count, 1))
        ]
        self._tasks = TaskSet()
        self._queue: deque[Chunk] = deque()
        self._chunks_in_flight: dict[FileKey, list[Chunk]] = {}
        self._bytes_in_flight = 0
        self._delivered_files: set[FileKey] = set()
        self._delivered = asyncio.Event()
        self._signal_writer: asyncio.Future[asyncio.StreamWriter] = asyncio.Future()

    async def start(self) -> list[int]:
        config, name = self._settings.config, self._settings.node_name
        self._server = await asyncio.start_server(
            lambda _, writer: self._signal_writer.set_result(writer),
            HOST,
            0,
            ssl=create_server_context(config, name),
        )
        if self._next_ports:
            reader, self._control_writer = await asyncio.open_connection(
                HOST,
                self._next_ports[0],
                ssl=create_client_context(config, name),
                server_hostname=self._settings.next_node,
            )
            self._tasks.start_task(self._read_signals(reader))
        plane_ports = await asyncio.gather(*(plane.start() for plane in self._planes))
        return [self._server.sockets[0].getsockname()[1], *plane_ports]

    async def send_files(self, files: list[FileKey]) -> None:
        """Chunks of several files alternate, so that every worker has work within one window."""
        for start in range(0, len(files), 16):
            group = files[start : start + 16]
            for block in range(0, max(file.block_count for file in group), _CHUNK_BLOCK_COUNT):
                self._queue.extend(
                    Chunk(
                        file,
                        block,
                        min(block + _CHUNK_BLOCK_COUNT, file.block_count),
                        Urgency.FRESH,
                        0.0,
                        Forwarding(0, None),
                    )
                    for file in group
                    if block < file.block_count
                )
        self._dispatch_chunks()

    async def wait_for_custody(self, files: list[FileKey]) -> None:
        while not self._delivered_files.issuperset(files):
            self._delivered.clear()
            await self._delivered.wait()

    def _dispatch_chunks(self) -> None:
        while self._queue and self._bytes_in_flight < WINDOW_BYTES:
            chunk = self._queue.popleft()
            self._chunks_in_flight.setdefault(chunk.file, []).append(chunk)
            self._bytes_in_flight += chunk.size
            self._planes[get_plane_index(chunk.file, len(self._planes))].send_chunk(chunk)

    def _handle_stored_chunk(self, stored: StoredChunk) -> None:
        if stored.custody.refusal or not stored.custody.is_durable:
            raise RuntimeError(f"a chunk was not stored: custody={stored.custody}")
        write_message(self._signal_writer.result(), CustodySignal([stored.custody]))
        if self._next_ports:
            self._queue.append(stored.chunk)
            self._dispatch_chunks()

    async def _read_signals(self, reader: asyncio.StreamReader) -> None:
        async for signal in read_messages(reader, CustodySignal):
            for custody in signal.files:
                chunks = self._chunks_in_flight[custody.file]
                for chunk in [chunk for chunk in chunks if not chunk.blocks - custody.blocks]:
                    chunks.remove(chunk)
                    self._bytes_in_flight -= chunk.size
                if custody.is_complete:
                    self._delivered_files.add(custody.file)
                    if not self._bytes_in_flight:
                        self._delivered.set()
            self._dispatch_chunks()


def run_node(
    settings: PlaneSettings, worker_count: int, next_ports: list[int] | None, commands: Connection
) -> None:
    """Each command is the name of a Coordinator method and its argument."""

    async def serve_commands() -> None:
        asyncio.get_running_loop().set_exception_handler(exit_on_exception)
        coordinator = Coordinator(settings, worker_count, next_ports)
        commands.send(await coordinator.start())
        while True:
            method, files = await asyncio.to_thread(commands.recv)
            commands.send(await getattr(coordinator, method)(files))

    uvloop.run(serve_commands())
