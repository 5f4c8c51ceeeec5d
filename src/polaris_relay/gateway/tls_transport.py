"""An asyncio transport that runs TLS directly on a non-blocking socket.

The TLS transports of asyncio and uvloop encrypt into memory buffers that keep their peak size. This one
encrypts only what the kernel accepts, and an idle connection holds no buffer.
See journal/decisions/fan-out.md.
"""

import asyncio
import logging
import select
import socket
from collections.abc import Callable
from typing import Any

from OpenSSL import SSL

from polaris_relay.gateway.handshakes import HandshakeQueue
from polaris_relay.gateway.tls_context import clear_errors, describe_peer, is_session_reused
from polaris_relay.transport.sockets import set_tcp_option

HANDSHAKE_TIMEOUT_S = 30.0
_ACCEPTS_PER_ITERATION = 512
RECORD_BYTES = 16_384
"""The largest TLS record. A read of this size leaves nothing inside OpenSSL that epoll would not report."""
SHORT_QUEUE_BYTES = 65_536
"""Bounds the kernel memory of a stalled reader, and the replayed bytes queued ahead of a fresh batch."""
LONG_QUEUE_BYTES = 1024**2
"""Holds an unfiltered batch of 25,000 alerts. Blocked writes would double the CPU time of its delivery."""
_MAX_WRITE_BYTES = 256 * 1024
_WOULD_BLOCK = (SSL.WantReadError, SSL.WantWriteError)

logger = logging.getLogger(__name__)


def _has_peer_closed(descriptor: int) -> bool:
    poller = select.poll()
    poller.register(descriptor, getattr(select, "POLLRDHUP", select.POLLHUP))  # POLLRDHUP is Linux only.
    return bool(poller.poll(0))


class TlsTransport(asyncio.Transport):
    """The server side of one connection. The protocol is paused whenever any byte is unsent."""

    _queue_bytes = SHORT_QUEUE_BYTES
    is_public = False
    """Whether the client has asked for the server name of the public certificate."""

    def __init__(
        self,
        connection: socket.socket,
        context: SSL.Context,
        protocol: asyncio.Protocol,
        handshakes: HandshakeQueue,
    ) -> None:
        self._extra_info: dict[str, Any] = {"socket": connection, "sslcontext": context}
        super().__init__(self._extra_info)
        self._loop = asyncio.get_running_loop()
        self._socket = connection
        self._descriptor = connection.fileno()
        self._tls = SSL.Connection(context, connection)
        self._tls.set_accept_state()
        self._protocol = protocol
        self._handshakes = handshakes
        self._unsent = bytearray()
        self._is_drained = asyncio.Event()
        self._is_closing = False
        self._has_started = False
        self._is_corked = False
        self._handshake_timer = self._loop.call_later(HANDSHAKE_TIMEOUT_S, self.abort)
        self._loop.add_reader(self._descriptor, self._queue_handshake)

    def _queue_handshake(self) -> None:
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._handshakes.add_handshake(self, self._has_started)

    def peek_bytes(self) -> bytes:
        try:
            return self._socket.recv(RECORD_BYTES, socket.MSG_PEEK)
        except OSError:
            return b""

    def continue_handshake(self) -> None:
        if self._is_closing or _has_peer_closed(self._descriptor):  # The client timed out in the queue.
            self.abort()
            return
        self._has_started = True
        try:
            self._tls.do_handshake()
            self._extra_info["peercert"] = describe_peer(self._tls)
        except SSL.WantReadError:
            self._loop.add_reader(self._descriptor, self._queue_handshake)
        except SSL.WantWriteError:
            self._loop.add_writer(self._descriptor, self._queue_handshake)
        except SSL.Error:
            self.abort()
        else:
            self._handshakes.counters[
                "resumed_handshakes" if is_session_reused(self._tls) else "full_handshakes"
            ] += 1
            self.is_public = self._tls.get_context() is not self._extra_info["sslcontext"]
            self._handshake_timer.cancel()
            self.resume_reading()
            self._protocol.connection_made(self)

    def _read_record(self) -> None:
        try:
            data = self._tls.recv(RECORD_BYTES)
        except _WOULD_BLOCK:
            return
        except SSL.Error:
            data = b""
        if data:
            self._protocol.data_received(data)
        else:
            self.abort()

    def _send_available(self, data: bytes | bytearray | memoryview) -> int:
        """Return the offset from which `data` must be sent again. Aborts the connection on an error.

        OpenSSL remembers how much of a blocked write it has sent, and skips that part of the next write.
        """
        offset = 0
        try:
            if len(data) <= _MAX_WRITE_BYTES:
                return self._tls.send(data) if data else 0
            while offset < len(data):
                offset += self._tls.send(data[offset : offset + _MAX_WRITE_BYTES])
        except _WOULD_BLOCK:
            pass
        except SSL.Error:
            self.abort()
        return offset

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._is_closing:
            return
        if self._unsent:
            self._unsent += data
        elif (offset := self._send_available(data)) < len(data) and not self._is_closing:
            self.set_cork(False)
            self._unsent += data[offset:]
            self._loop.add_writer(self._descriptor, self._send_unsent)
            self._is_drained.clear()
            self._protocol.pause_writing()

    def set_cork(self, is_corked: bool) -> None:
        """While corked, the kernel joins TLS records into full packets. A write that blocks uncorks."""
        if is_corked != self._is_corked and not self._is_closing:
            self._is_corked = is_corked
            set_tcp_option(self._socket, "TCP_CORK", is_corked)

    def set_queue_size(self, size_bytes: int) -> None:
        """Let the kernel hold `size_bytes` that it cannot send yet."""
        if size_bytes != self._queue_bytes and not self._is_closing:
            self._queue_bytes = size_bytes
            set_tcp_option(self._socket, "TCP_NOTSENT_LOWAT", size_bytes)

    def _send_unsent(self) -> None:
        del self._unsent[: self._send_available(self._unsent)]
        if self._unsent:
            return
        self._loop.remove_writer(self._descriptor)
        self._is_drained.set()
        self._protocol.resume_writing()
        if self._is_closing:
            self.abort()

    async def drain(self) -> None:
        """Wait until every byte is sent. Unlike aiohttp's drain, this can be cancelled and called again."""
        if self._unsent:
            await self._is_drained.wait()
        if self._is_closing:
            raise ConnectionResetError("the connection is closed")

    def get_write_buffer_size(self) -> int:
        return len(self._unsent)

    def pause_reading(self) -> None:
        if not self._is_closing:
            self._loop.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if not self._is_closing:
            self._loop.add_reader(self._descriptor, self._read_record)

    def is_closing(self) -> bool:
        return self._is_closing

    def close(self) -> None:
        """Close once every byte is sent."""
        self._is_closing = True
        if not self._unsent:
            self.abort()

    def abort(self) -> None:
        if self._socket.fileno() < 0:
            return
        self._is_closing = True
        self._handshake_timer.cancel()
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._socket.close()
        clear_errors()
        self._is_drained.set()
        if "peercert" in self._extra_info:
            self._loop.call_soon(self._protocol.connection_lost, None)


async def accept_connections(
    listener: socket.socket,
    context: SSL.Context,
    create_protocol: Callable[[], asyncio.Protocol],
    handshakes: HandshakeQueue,
) -> None:
    """Serve each connection to `listener` with a TlsTransport, until cancelled."""

    def serve_connection(connection: socket.socket) -> None:
        try:
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            set_tcp_option(connection, "TCP_NOTSENT_LOWAT", SHORT_QUEUE_BYTES)
        except OSError:  # The client has reset the connection.
            connection.close()
        else:
            TlsTransport(connection, context, create_protocol(), handshakes)

    listener.setblocking(False)
    while True:
        try:
            serve_connection((await asyncio.get_running_loop().sock_accept(listener))[0])
            for _ in range(_ACCEPTS_PER_ITERATION):  # One iteration of a busy event loop can be long.
                serve_connection(listener.accept()[0])
            await asyncio.sleep(0)
        except (BlockingIOError, ConnectionError):
            pass
        except OSError as error:  # The process has no descriptor or memory left.
            logger.warning("cannot accept a connection: %s", error)
            await asyncio.sleep(0.1)
