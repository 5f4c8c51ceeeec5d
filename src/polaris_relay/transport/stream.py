"""Streams of frames on a socket: what all of them share, and the kind that stays on TLS.

A stream drives its socket directly. An asyncio transport would copy each byte twice more, and its buffers
would hide how much data is waiting, which is what the scheduler decides by.
"""

import abc
import asyncio
import contextlib
import select
import socket
import ssl
import struct
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from polaris_relay.model.errors import ProtocolError
from polaris_relay.runtime.framing import FrameDecoder
from polaris_relay.transport import read_selector
from polaris_relay.transport.congestion import CongestionControl
from polaris_relay.transport.frames import Frame, consume_bytes, encode_frame
from polaris_relay.transport.sockets import enlarge_receive_buffer, set_tcp_option

READ_BUDGET_BYTES = 512 * 1024
"""Bytes read in one callback before other streams get their turn."""
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)


class StreamCallbacks(NamedTuple):
    """They run on the event loop, never inside a call of the stream's methods, and never after `close`."""

    on_received: Callable[[int, list[Frame]], None]
    """Gets the bytes read since the last call, and the frames that they complete. May raise ProtocolError."""
    on_writable: Callable[[], None]
    on_error: Callable[[Exception], None]
    """Must close the stream."""


class SocketStream(abc.ABC):
    def __init__(self, connection: socket.socket, callbacks: StreamCallbacks) -> None:
        self.is_writable = True
        """Whether less than the unsent limit is waiting, here and in the kernel."""
        self.congestion = CongestionControl(connection)
        self._connection = connection
        self._descriptor = connection.fileno()
        self._callbacks = callbacks
        self._unsent: deque[memoryview] = deque()
        self._unsent_limit_bytes = 0
        self._is_closed = False
        self._poller = select.poll()
        self._poller.register(self._descriptor, select.POLLOUT)
        self._loop = asyncio.get_running_loop()
        enlarge_receive_buffer(connection)

    def set_unsent_limit(self, limit_bytes: int) -> None:
        if limit_bytes != self._unsent_limit_bytes:
            self._unsent_limit_bytes = limit_bytes
            set_tcp_option(self._connection, "TCP_NOTSENT_LOWAT", limit_bytes)

    @abc.abstractmethod
    def write_frame(self, frame: Frame) -> None:
        """Queue `frame`, whether or not the stream is writable. Its payload must not change afterwards."""

    def close(self) -> None:
        """Reset the connection, so that its unsent data does not occupy the link later."""
        self._is_closed = True
        if self._connection.fileno() < 0:
            return  # Another stream may have the descriptor by now.
        read_selector.remove_reader(self._loop, self._descriptor)
        self._loop.remove_writer(self._descriptor)
        with self._connection, contextlib.suppress(OSError):
            self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)

    @abc.abstractmethod
    def _read_frames(self) -> tuple[int, list[Frame]]:
        """Read without blocking, and return the arguments of `on_received`."""

    def _handle_readable(self) -> None:
        if self._is_closed:
            return
        try:
            self._callbacks.on_received(*self._read_frames())
        except (OSError, ProtocolError) as error:
            self._callbacks.on_error(error)

    def _drop_sent_bytes(self, byte_count: int) -> None:
        self._unsent[0] = self._unsent[0][byte_count:]
        if not self._unsent[0]:
            self._unsent.popleft()


class TlsStream(SocketStream):
    """A stream to a peer that negotiates no keys, such as a node of release 0.3.0. It uses no thread."""

    _connection: ssl.SSLSocket

    def __init__(self, connection: ssl.SSLSocket, callbacks: StreamCallbacks) -> None:
        super().__init__(connection, callbacks)
        self._decoder = FrameDecoder()
        read_selector.add_reader(self._loop, self._descriptor, self._handle_readable)
        if connection.pending():
            self._loop.call_soon(self._handle_readable)

    def write_frame(self, frame: Frame) -> None:
        self._unsent.extend(map(memoryview, encode_frame(frame)))
        if not self.is_writable:
            return
        try:
            self.is_writable = self._flush_buffers()
        except OSError:
            self.is_writable = False  # The write callback repeats the call and reports the error.
        if not self.is_writable:
            self._loop.add_writer(self._descriptor, self._handle_writable)

    def _flush_buffers(self) -> bool:
        """Pass buffers to the kernel, and return whether it would take more."""
        try:
            while self._unsent:
                self._drop_sent_bytes(self._connection.send(self._unsent[0]))
        except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
            return False
        return bool(self._poller.poll(0))

    def _handle_writable(self) -> None:
        try:
            self.is_writable = self._flush_buffers()
        except OSError as error:
            self._callbacks.on_error(error)
        if self.is_writable:
            self._loop.remove_writer(self._descriptor)
            self._callbacks.on_writable()

    def _read_frames(self) -> tuple[int, list[Frame]]:
        total_bytes, frames = 0, []
        with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
            # Bytes that OpenSSL has already decrypted would not make the descriptor readable again.
            while total_bytes < READ_BUDGET_BYTES or self._connection.pending():
                byte_count = self._connection.recv_into(self._decoder.get_buffer())
                if not byte_count:
                    raise ConnectionError("the peer closed the stream")
                total_bytes += byte_count
                if frame := consume_bytes(self._decoder, byte_count):
                    frames.append(frame)
        return total_bytes, frames
