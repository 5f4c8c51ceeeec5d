"""Blocking sockets that carry frames.

The kernel waits inside each call, so a frame costs a fixed number of round trips of the interpreter lock,
however many packets it takes. Python's own timeouts would take the lock after every partial transfer.
"""

import contextlib
import socket
import ssl
import struct

from polaris_relay.model.errors import ProtocolError
from polaris_relay.runtime.framing import FrameDecoder, FrameEncoder, RawFrame

_TIMEVAL = struct.Struct("ll")


def detach_tls(connection: ssl.SSLSocket) -> socket.socket:
    """Return the TCP socket below `connection`. OpenSSL reads whole records, and nothing beyond them."""
    if connection.pending():
        raise ProtocolError(f"unexpected data at the end of TLS: byte_count={connection.pending()}")
    return socket.socket(fileno=connection.detach())


def set_kernel_timeout(connection: socket.socket, option: int, timeout_s: float) -> None:
    """Set SO_RCVTIMEO or SO_SNDTIMEO. A call that transfers nothing for so long raises BlockingIOError."""
    connection.setsockopt(socket.SOL_SOCKET, option, _TIMEVAL.pack(*divmod(round(timeout_s * 1e6), 10**6)))


def interrupt_calls(connection: socket.socket) -> None:
    """Make every current and later call on `connection` return or fail at once, in any thread."""
    with contextlib.suppress(OSError):
        # SSLSocket.shutdown would also discard the TLS state that another thread is using.
        socket.socket.shutdown(connection, socket.SHUT_RDWR)


class FrameSocket:
    """One thread at a time may send, and one may receive. After an exception, close the socket."""

    def __init__(self, connection: socket.socket, encoder: FrameEncoder, decoder: FrameDecoder) -> None:
        self.connection = connection
        self.encoder, self.decoder = encoder, decoder
        self._timeout_s = 0.0
        connection.setblocking(True)

    def set_timeout(self, timeout_s: float) -> None:
        """Make a call raise TimeoutError when it has transferred no byte for `timeout_s`."""
        if timeout_s != self._timeout_s:
            self._timeout_s = timeout_s
            for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
                set_kernel_timeout(self.connection, option, timeout_s)

    def send_frame(self, frame: RawFrame) -> None:
        try:
            for buffer in self.encoder.encode_frame(frame):
                self.connection.sendall(buffer)
        except BlockingIOError:
            raise TimeoutError(f"the peer read nothing: timeout_s={self._timeout_s}") from None

    def send_small_frame(self, frame: RawFrame) -> None:
        """Send without blocking. Raises OSError if the frame does not fit in the socket's buffer."""
        for buffer in self.encoder.encode_frame(frame):
            if self.connection.send(buffer, socket.MSG_DONTWAIT) < len(buffer):
                raise ConnectionError("the peer does not read its frames")

    def receive_available(self) -> RawFrame | None:
        """Read what has arrived of the next frame's prefix, or else of its body, without blocking."""
        try:
            return self._receive_bytes(socket.MSG_DONTWAIT)
        except TimeoutError:
            return None

    def receive_frame(self) -> RawFrame:
        while not (frame := self._receive_bytes(socket.MSG_WAITALL)):
            pass
        return frame

    def _receive_bytes(self, flags: int) -> RawFrame | None:
        try:
            byte_count = self.connection.recv_into(self.decoder.get_buffer(), 0, flags)
        except BlockingIOError:
            raise TimeoutError(f"the peer sent nothing: timeout_s={self._timeout_s}") from None
        if not byte_count:
            raise ConnectionError("the peer closed the stream")
        return self.decoder.consume_bytes(byte_count)
