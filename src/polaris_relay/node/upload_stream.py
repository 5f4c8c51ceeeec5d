"""A summit relay's end of the upload streams. Threads receive and decrypt all but the smallest files.

Invariants:
- An idle stream holds no buffer and no thread, and is closed when another client needs its slot.
- A stream reads no payload before it has reserved the memory for its whole file's transfer.
"""

import asyncio
import itertools
import logging
import math
from collections.abc import AsyncIterator, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, Protocol, TypeVar

import msgspec
from aiohttp import web

from polaris_relay.model.errors import PolarisError, ProtocolError, RetryableError
from polaris_relay.model.http_errors import get_error_status
from polaris_relay.node.http_server import DEFAULT_ERROR_STATUS, detach_stream
from polaris_relay.protocol.upload_messages import (
    STREAM_VERSION,
    UPLOAD_PART_BYTES,
    BatchReply,
    FileBatch,
    FilePart,
    FileStart,
    Reply,
)
from polaris_relay.protocol.wire import decode_untrusted
from polaris_relay.runtime.blocking_sockets import FrameSocket, interrupt_calls
from polaris_relay.runtime.framing import Buffer, RawFrame
from polaris_relay.runtime.memory_budget import MemoryBudget
from polaris_relay.runtime.tasks import TaskSet

logger = logging.getLogger(__name__)

MAX_STREAM_COUNT = 16_384
"""Each of 1,250 cameras keeps up to four streams to a relay, and so needs no handshake for an image."""
_MAX_THREAD_COUNT = 512
_MAX_INLINE_BYTES = 128 * 1024
"""Decrypting this much on the event loop takes less time than a call to a thread."""
_IDLE_TIMEOUT_S = 3600.0
"""As for an idle HTTP connection."""
STALL_TIMEOUT_S = 30.0
"""Silence in the middle of a file, after which the upload fails and releases its memory."""
_BUFFERS_PER_UPLOAD = 3
"""The part that is being written, and the ciphertext and plaintext of the next."""

_start_decoder: msgspec.msgpack.Decoder[FileStart | FileBatch] = msgspec.msgpack.Decoder(
    FileStart | FileBatch
)
_part_decoder = msgspec.msgpack.Decoder(FilePart)

T = TypeVar("T")


class UploadSink(Protocol):
    async def store_file(
        self, start: FileStart, parts: AsyncIterator[Buffer], get_digest: Callable[[], str]
    ) -> None:
        """Return when the file is durable. `get_digest` is valid after the last of `parts`."""

    async def store_batch(self, files: list[tuple[FileStart, Buffer]]) -> list[PolarisError | None]:
        """Return the error of each whole file, or None if it is durable."""


def compute_upload_memory(file_bytes: int) -> int:
    return _BUFFERS_PER_UPLOAD * min(file_bytes, UPLOAD_PART_BYTES)


class UploadStreamServer:
    def __init__(self, sink: UploadSink, memory: MemoryBudget) -> None:
        self._sink = sink
        self._memory = memory
        self._tasks = TaskSet()
        self._streams: set[_UploadStream] = set()
        self._executor = ThreadPoolExecutor(_MAX_THREAD_COUNT, "upload")
        self._is_closed = False

    async def close(self) -> None:
        """End every stream. A request that is still being read starts none afterwards."""
        self._is_closed = True
        await self.end_streams()
        self._executor.shutdown(wait=False)

    async def end_streams(self) -> None:
        await self._tasks.close()

    async def offer_stream(self, request: web.Request) -> web.Response:
        """Once the client has read this reply, no TLS record from the relay is in flight."""
        if self._is_closed:
            raise RetryableError("the relay is stopping")
        if len(self._streams) >= MAX_STREAM_COUNT:
            stream = min(self._streams, key=lambda stream: stream.idle_time)
            if stream.idle_time == math.inf:
                raise RetryableError(f"too many uploads in progress: limit={MAX_STREAM_COUNT}")
            self._streams.remove(stream)
            stream.interrupt()  # Its client opens another when it has a file.
        return web.Response(status=204)

    async def start_stream(self, request: web.Request) -> web.Response:
        await request.read()  # The server may close meanwhile.
        response = await self.offer_stream(request)
        self._streams.add(stream := _UploadStream(await detach_stream(request), self._executor))
        self._tasks.start_task(self._serve_stream(stream))
        return response

    async def _serve_stream(self, stream: "_UploadStream") -> None:
        try:
            await stream.receive_files(self._sink, self._memory)
        finally:
            self._streams.discard(stream)


def _create_reply(error: PolarisError | None) -> Reply:
    return Reply() if error is None else Reply(get_error_status(error, DEFAULT_ERROR_STATUS), str(error))


def _split_batch(batch: FileBatch, payload: memoryview) -> list[Buffer]:
    offsets = [0, *itertools.accumulate(file.size for file in batch.files)]
    if offsets[-1] != len(payload):
        raise ProtocolError(f"wrong size of a batch: expected={offsets[-1]} actual={len(payload)}")
    return [payload[start:stop] for start, stop in itertools.pairwise(offsets)]


class _UploadStream:
    def __init__(self, frame_socket: FrameSocket, executor: ThreadPoolExecutor) -> None:
        self.idle_time = math.inf
        """Since when the stream has waited for a file. Infinite during an upload."""
        self._socket = frame_socket
        self._executor = executor
        self._thread_call: Future[Any] | None = None
        self._loop = asyncio.get_running_loop()
        self._remaining_bytes = 0
        """Of the current file."""
        self._digest = ""
        self._error: Exception | None = None
        """Set once a part could not be received. The stream then yields nothing more."""

    def interrupt(self) -> None:
        interrupt_calls(self._socket.connection)

    async def receive_files(self, sink: UploadSink, memory: MemoryBudget) -> None:
        reply: Reply | BatchReply = Reply(stream_version=STREAM_VERSION)
        try:
            while True:
                self.idle_time = self._loop.time()
                part_bytes = await self._wait_for_file(reply)
                self.idle_time = math.inf
                async with memory.reserve_transfer(compute_upload_memory(part_bytes)):
                    reply = await self._receive_upload(sink, part_bytes)
        except ProtocolError as error:
            logger.warning("upload stream closed: %s", error)
        except OSError as error:
            logger.debug("upload stream closed: %s", error)
        finally:
            self.interrupt()
            if self._thread_call is None:
                self._socket.connection.close()
            else:
                self._thread_call.add_done_callback(lambda _: self._socket.connection.close())

    async def _receive_upload(self, sink: UploadSink, part_bytes: int) -> Reply | BatchReply:
        frame = self._socket.receive_available() if part_bytes <= _MAX_INLINE_BYTES else None
        start, parts = self._start_upload(frame or await self._run_in_thread(self._socket.receive_frame))
        if isinstance(start, FileBatch):
            try:
                errors = await sink.store_batch(list(zip(start.files, parts, strict=True)))
            except PolarisError as error:
                errors = [error] * len(parts)
            return BatchReply(list(map(_create_reply, errors)))
        try:
            await sink.store_file(start, self._iterate_parts(parts), lambda: self._digest)
        except PolarisError as error:
            reply = _create_reply(error)
        else:
            reply = Reply()
        while self._remaining_bytes:  # The client reads the reply only after it has sent a refused file.
            await self._run_in_thread(self._receive_part)
        return reply

    async def _iterate_parts(self, received_parts: list[Buffer]) -> AsyncIterator[Buffer]:
        if received_parts:
            yield received_parts.pop()
        while self._remaining_bytes:
            try:
                yield await self._run_in_thread(self._receive_part)
            except (OSError, ProtocolError) as error:
                raise ConnectionError(error) from error

    async def _run_in_thread(self, function: Callable[[], T]) -> T:
        def call_function() -> T:
            self._socket.connection.setblocking(True)  # uvloop makes a socket that it watches non-blocking.
            self._socket.set_timeout(STALL_TIMEOUT_S)
            return function()

        self._thread_call = call = self._executor.submit(call_function)
        result = await asyncio.wrap_future(call)
        self._thread_call = None
        return result

    async def _wait_for_file(self, reply: Reply | BatchReply) -> int:
        """Send `reply` for the previous file, and return the size of the next file's first part."""
        self._socket.send_small_frame(RawFrame(msgspec.msgpack.encode(reply)))
        descriptor, is_readable = self._socket.connection.fileno(), asyncio.Event()
        self._loop.add_reader(descriptor, is_readable.set)
        try:
            async with asyncio.timeout(_IDLE_TIMEOUT_S):
                while (part_bytes := self._socket.decoder.payload_bytes) is None:
                    await is_readable.wait()
                    is_readable.clear()
                    self._socket.receive_available()
        finally:
            self._loop.remove_reader(descriptor)
        return part_bytes

    def _start_upload(self, frame: RawFrame) -> tuple[FileStart | FileBatch, list[Buffer]]:
        """Return the header, with the files of a batch or the first part of a file."""
        start = decode_untrusted(_start_decoder, frame.header)
        if isinstance(start, FileBatch):
            return start, _split_batch(start, memoryview(frame.payload))
        self._remaining_bytes, self._digest = start.size, start.digest
        return start, [frame.payload] if self._count_part(frame.payload) else []

    def _receive_part(self) -> Buffer:
        if self._error is not None:
            raise self._error
        try:
            frame = self._socket.receive_frame()
            self._digest = decode_untrusted(_part_decoder, frame.header).digest or self._digest
            return self._count_part(frame.payload)
        except (OSError, ProtocolError) as error:
            self._error = error
            raise

    def _count_part(self, part: Buffer) -> Buffer:
        if len(part) != (expected_bytes := min(self._remaining_bytes, UPLOAD_PART_BYTES)):
            raise ProtocolError(f"wrong size of a file part: expected={expected_bytes} actual={len(part)}")
        self._remaining_bytes -= len(part)
        return part
