"""An asyncio transport that runs TLS directly on a non-blocking socket.

The TLS transports of asyncio and uvloop encrypt into memory buffers that keep their peak size. This one
encrypts only what the kernel accepts, and an idle connection holds no buffer. See journal/fan-out.md.
"""

import asyncio
import ssl

from polaris_relay.transport.sockets import set_tcp_option

_RECORD_BYTES = 16_384
"""The largest TLS record. A read of this size leaves nothing inside OpenSSL that epoll would not report."""
_WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError)


class TlsTransport(asyncio.Transport):
    """The server side of one connection. The protocol is paused whenever any byte is unsent."""

    def __init__(self, connection: ssl.SSLSocket, protocol: asyncio.Protocol) -> None:
        """`connection` has completed its handshake."""
        extra_info = {
            "socket": connection,
            "sslcontext": connection.context,
            "peercert": connection.getpeercert(),
        }
        super().__init__(extra_info)
        self._loop = asyncio.get_running_loop()
        self._socket = connection
        self._descriptor = connection.fileno()
        self._protocol = protocol
        self._unsent = bytearray()
        self._is_drained = asyncio.Event()
        self._is_closing = False
        self._is_corked = False
        self.resume_reading()
        protocol.connection_made(self)

    def _read_record(self) -> None:
        try:
            data = self._socket.read(_RECORD_BYTES)
        except _WOULD_BLOCK:
            return
        except OSError:
            data = b""
        if data:
            self._protocol.data_received(data)
        else:
            self.abort()

    def _send_available(self, data: memoryview) -> int:
        """Return how many bytes of `data` the kernel accepted. Aborts the connection on an error."""
        offset = 0
        try:
            while offset < len(data):
                offset += self._socket.write(data[offset:])
        except _WOULD_BLOCK:
            pass
        except OSError:
            self.abort()
        return offset

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._is_closing:
            return
        if self._unsent:
            self._unsent += data
        elif (offset := self._send_available(memoryview(data))) < len(data) and not self._is_closing:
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

    def _send_unsent(self) -> None:
        with memoryview(self._unsent) as unsent:
            offset = self._send_available(unsent)
        del self._unsent[:offset]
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
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._socket.close()
        self._is_drained.set()
        self._loop.call_soon(self._protocol.connection_lost, None)
