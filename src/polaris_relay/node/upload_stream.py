"""A summit relay's end of the upload streams. Each has a thread that receives and decrypts its files."""

import asyncio
import logging
import os
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor

import msgspec
from aiohttp import web

from polaris_relay.model.errors import InvalidInputError, PolarisError, ProtocolError, RetryableError
from polaris_relay.model.http_errors import get_error_status
from polaris_relay.model.upload_messages import UPLOAD_PART_BYTES, FilePart, FileStart, Reply
from polaris_relay.model.wire import decode_untrusted
from polaris_relay.node.http_server import DEFAULT_ERROR_STATUS
from polaris_relay.runtime.blocking_sockets import FrameSocket, interrupt_calls
from polaris_relay.runtime.encryption import SECRET_BYTES, create_codecs
from polaris_relay.runtime.framing import Buffer, RawFrame
from polaris_relay.runtime.tasks import TaskSet

logger = logging.getLogger(__name__)

MAX_STREAM_COUNT = 512
_SILENCE_TIMEOUT_S = 3600.0
"""As for an idle HTTP connection."""

_start_decoder = msgspec.msgpack.Decoder(FileStart)
_part_decoder = msgspec.msgpack.Decoder(FilePart)

StoreFile = Callable[[FileStart, AsyncIterator[Buffer]], Awaitable[None]]


class UploadStreamServer:
    def __init__(self, store_file: StoreFile) -> None:
        self._store_file = store_file
        self._tasks = TaskSet()
        self._is_closed = False

    async def close(self) -> None:
        """End every stream. A request that is still being read starts none afterwards."""
        self._is_closed = True
        await self.end_streams()

    async def end_streams(self) -> None:
        await self._tasks.close()

    async def offer_stream(self, request: web.Request) -> web.Response:
        """Once the client has read this reply, no TLS record from the relay is in flight."""
        if self._is_closed:
            raise RetryableError("the relay is stopping")
        if len(self._tasks) >= MAX_STREAM_COUNT:
            raise RetryableError(f"too many upload streams: limit={MAX_STREAM_COUNT}")
        return web.Response(status=204)

    async def start_stream(self, request: web.Request) -> web.Response:
        """Take the socket from the HTTP server. The body of `request` is the stream's secret."""
        if request.content_length != SECRET_BYTES:
            raise InvalidInputError(
                f"invalid stream secret: expected={SECRET_BYTES} bytes actual={request.content_length}"
            )
        stream_secret = await request.read()
        response = await self.offer_stream(request)
        if request.transport is not None:
            connection = socket.socket(fileno=os.dup(request.transport.get_extra_info("socket").fileno()))
            request.transport.abort()  # Sends nothing, not even `response`.
            stream = _UploadStream(FrameSocket(connection, *create_codecs(stream_secret, is_dialer=False)))
            self._tasks.start_task(stream.receive_files(self._store_file))
        return response


class _UploadStream:
    def __init__(self, frame_socket: FrameSocket) -> None:
        self._socket = frame_socket
        self._socket.set_timeout(_SILENCE_TIMEOUT_S)
        self._executor = ThreadPoolExecutor(1, "upload")
        self._loop = asyncio.get_running_loop()
        self._remaining_bytes = 0
        """Of the current file. Only the thread changes it."""
        self._error: Exception | None = None
        """Set once a part could not be received. The stream then yields nothing more."""

    async def receive_files(self, store_file: StoreFile) -> None:
        reply = Reply()
        try:
            while True:
                start, part = await self._loop.run_in_executor(self._executor, self._start_next_file, reply)
                try:
                    await store_file(start, self._iterate_parts(part))
                    reply = Reply()
                except PolarisError as error:
                    reply = Reply(get_error_status(error, DEFAULT_ERROR_STATUS), str(error))
                del part  # An idle stream holds no buffer.
        except ProtocolError as error:
            logger.warning("upload stream closed: %s", error)
        except OSError as error:
            logger.debug("upload stream closed: %s", error)
        finally:
            interrupt_calls(self._socket.connection)
            self._executor.submit(self._socket.connection.close)
            self._executor.shutdown(wait=False)

    async def _iterate_parts(self, first_part: Buffer) -> AsyncIterator[Buffer]:
        if first_part:
            yield first_part
        while self._remaining_bytes:
            try:
                yield await self._loop.run_in_executor(self._executor, self._receive_part)
            except (OSError, ProtocolError) as error:
                raise ConnectionError(error) from error

    def _start_next_file(self, reply: Reply) -> tuple[FileStart, Buffer]:
        """Send `reply` for the previous file, and return the header and the first part of the next."""
        while self._remaining_bytes:  # The client reads the reply only after it has sent a refused file.
            self._receive_part()
        self._socket.send_frame(RawFrame(msgspec.msgpack.encode(reply)))
        frame = self._socket.receive_frame()
        start = decode_untrusted(_start_decoder, frame.header)
        self._remaining_bytes = start.size
        return start, self._count_part(frame.payload)

    def _receive_part(self) -> Buffer:
        if self._error is not None:
            raise self._error
        try:
            frame = self._socket.receive_frame()
            decode_untrusted(_part_decoder, frame.header)
            return self._count_part(frame.payload)
        except (OSError, ProtocolError) as error:
            self._error = error
            raise

    def _count_part(self, part: Buffer) -> Buffer:
        if len(part) != (expected_bytes := min(self._remaining_bytes, UPLOAD_PART_BYTES)):
            raise ProtocolError(f"wrong size of a file part: expected={expected_bytes} actual={len(part)}")
        self._remaining_bytes -= len(part)
        return part
