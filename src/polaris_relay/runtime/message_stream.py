"""Messages of any size on an encrypted socket that the event loop serves."""

import asyncio
import logging
from collections.abc import Callable
from typing import cast

from polaris_relay.model.errors import ProtocolError
from polaris_relay.runtime.blocking_sockets import FrameSocket
from polaris_relay.runtime.framing import MAX_PAYLOAD_BYTES, RawFrame

logger = logging.getLogger(__name__)

_MORE_HEADER, _LAST_HEADER = b"+", b"."


class MessageStream(asyncio.Protocol):
    """`handle_message` may raise ProtocolError, which closes the stream. `handle_close` is called once."""

    def __init__(
        self,
        frame_socket: FrameSocket,
        max_message_bytes: int,
        handle_message: Callable[[bytes], None],
        handle_close: Callable[[], None],
    ) -> None:
        self._socket = frame_socket
        self._max_message_bytes = max_message_bytes
        self._handle_message = handle_message
        self._handle_close = handle_close
        self._received = bytearray()
        self._transport: asyncio.Transport | None = None
        self.pauses_reading = False
        """Whether the stream reads nothing while the peer does not. Only one end may set it."""

    async def start(self) -> None:
        """Take over the socket, which must be between two frames."""
        try:
            await asyncio.get_running_loop().create_connection(lambda: self, sock=self._socket.connection)
        except BaseException:
            self._socket.connection.close()
            raise

    def close(self) -> None:
        if self._transport is not None:
            self._transport.abort()

    def send_message(self, message: bytes) -> None:
        for start in range(0, max(len(message), 1), MAX_PAYLOAD_BYTES):
            if self._transport is not None and not self._transport.is_closing():
                stop = start + MAX_PAYLOAD_BYTES
                frame = RawFrame(_MORE_HEADER if stop < len(message) else _LAST_HEADER, message[start:stop])
                self._transport.write(b"".join(self._socket.encoder.encode_frame(frame)))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._transport = None
        self._handle_close()

    def pause_writing(self) -> None:
        if self.pauses_reading and self._transport is not None:
            self._transport.pause_reading()

    def resume_writing(self) -> None:
        if self.pauses_reading and self._transport is not None:
            self._transport.resume_reading()

    def data_received(self, data: bytes) -> None:
        unread, decoder = memoryview(data), self._socket.decoder
        try:
            while unread:
                buffer = decoder.get_buffer()[: len(unread)]
                buffer[:], unread = unread[: len(buffer)], unread[len(buffer) :]
                if frame := decoder.consume_bytes(len(buffer)):
                    self._handle_frame(frame)
        except (ProtocolError, ConnectionError) as error:
            logger.warning("stream closed: %s", error)
            self.close()

    def _handle_frame(self, frame: RawFrame) -> None:
        self._received += frame.payload
        if len(self._received) > self._max_message_bytes:
            raise ProtocolError(f"a message is too large: max_message_bytes={self._max_message_bytes}")
        if frame.header == _LAST_HEADER:
            message, self._received = bytes(self._received), bytearray()
            self._handle_message(message)
