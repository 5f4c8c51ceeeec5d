"""One TLS stream of frames.

The stream drives an SSLSocket directly. An asyncio transport would copy each byte twice more, and its
buffers would hide how much data is waiting, which is what the scheduler decides by.

A thread encrypts and sends a large payload, with the interpreter lock released, while the event loop reads
other streams. Invariant: the event loop does not use the TLS state of a stream while a thread does.
"""

import asyncio
import contextlib
import select
import socket
import ssl
import struct
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from polaris_relay.model.errors import ProtocolError
from polaris_relay.transport.congestion import CongestionControl
from polaris_relay.transport.frames import Frame, FrameParser, encode_frame
from polaris_relay.transport.sockets import enlarge_receive_buffer, set_tcp_option

_READ_BUDGET_BYTES = 512 * 1024
"""Bytes read in one callback before other streams get their turn."""
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_MIN_THREADED_BYTES = 512 * 1024
"""A smaller write costs less than its hand-off to a thread."""

_flush_executor = ThreadPoolExecutor(2, "tls-write")


class TlsStream:
    def __init__(
        self,
        connection: ssl.SSLSocket,
        *,
        on_received: Callable[[int, list[Frame]], None],
        on_writable: Callable[[], None],
        on_error: Callable[[Exception], None],
    ) -> None:
        """No callback runs inside a method call, or after `close`. `on_received` may raise ProtocolError."""
        self.is_writable = True
        """Whether less than the unsent limit is waiting, here and in the kernel."""
        self.congestion = CongestionControl(connection)
        self._connection = connection
        self._descriptor = connection.fileno()
        self._on_received, self._on_writable, self._on_error = on_received, on_writable, on_error
        self._parser = FrameParser()
        self._unsent: deque[memoryview] = deque()
        self._unsent_limit_bytes = 0
        self._is_flushing_in_thread = False
        self._is_closed = False
        self._poller = select.poll()
        self._poller.register(self._descriptor, select.POLLOUT)
        enlarge_receive_buffer(connection)
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._descriptor, self._handle_readable)
        if connection.pending():
            self._loop.call_soon(self._handle_readable)

    def set_unsent_limit(self, limit_bytes: int) -> None:
        if limit_bytes != self._unsent_limit_bytes:
            self._unsent_limit_bytes = limit_bytes
            set_tcp_option(self._connection, "TCP_NOTSENT_LOWAT", limit_bytes)

    def write_frame(self, frame: Frame) -> None:
        self._unsent.extend(memoryview(buffer) for buffer in encode_frame(frame))
        if not self.is_writable:
            return
        if len(frame.payload) >= _MIN_THREADED_BYTES:
            self._start_threaded_flush()
            return
        try:
            self.is_writable = self._flush_buffers()
        except OSError:
            self.is_writable = False  # The write callback repeats the call and reports the error.
        if not self.is_writable:
            self._loop.add_writer(self._descriptor, self._handle_writable)

    def close(self) -> None:
        """Reset the connection, so that its unsent data does not occupy the link later."""
        self._is_closed = True
        if self._is_flushing_in_thread:
            return  # `_finish_threaded_flush` closes it.
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        with self._connection, contextlib.suppress(OSError):
            self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)

    def _flush_buffers(self) -> bool:
        """Pass buffers to the kernel, and return whether it would take more."""
        try:
            while self._unsent:
                self._unsent[0] = self._unsent[0][self._connection.send(self._unsent[0]) :]
                if not self._unsent[0]:
                    self._unsent.popleft()
        except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
            return False
        return bool(self._poller.poll(0))

    def _start_threaded_flush(self) -> None:
        self.is_writable, self._is_flushing_in_thread = False, True
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        flush = self._loop.run_in_executor(_flush_executor, self._flush_buffers)
        flush.add_done_callback(self._finish_threaded_flush)

    def _finish_threaded_flush(self, flush: asyncio.Future[bool]) -> None:
        self._is_flushing_in_thread = False
        if self._is_closed:
            self.close()
            with contextlib.suppress(OSError):
                flush.result()
            return
        self._loop.add_reader(self._descriptor, self._handle_readable)
        try:
            self.is_writable = flush.result() and not self._unsent
        except OSError as error:
            self._on_error(error)
            return
        if self.is_writable:
            self._on_writable()
        else:
            self._loop.add_writer(self._descriptor, self._handle_writable)
        self._handle_readable()  # The next flush may remove the reader before the event loop polls it.

    def _handle_writable(self) -> None:
        if any(len(buffer) >= _MIN_THREADED_BYTES for buffer in self._unsent):
            self._start_threaded_flush()
            return
        try:
            self.is_writable = self._flush_buffers()
        except OSError as error:
            self._on_error(error)
        if self.is_writable:
            self._loop.remove_writer(self._descriptor)
            self._on_writable()

    def _handle_readable(self) -> None:
        if self._is_closed or self._is_flushing_in_thread:
            return
        try:
            self._on_received(*self._read_frames())
        except (OSError, ProtocolError) as error:
            self._on_error(error)

    def _read_frames(self) -> tuple[int, list[Frame]]:
        total_bytes, frames = 0, []
        with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
            # Bytes that OpenSSL has already decrypted would not make the descriptor readable again.
            while total_bytes < _READ_BUDGET_BYTES or self._connection.pending():
                byte_count = self._connection.recv_into(self._parser.get_buffer())
                if not byte_count:
                    raise ConnectionError("the peer closed the stream")
                total_bytes += byte_count
                if frame := self._parser.consume_bytes(byte_count):
                    frames.append(frame)
        return total_bytes, frames
