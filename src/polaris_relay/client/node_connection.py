"""One blocking connection to a node's HTTPS port. It carries requests, or becomes a stream of frames."""

import contextlib
import http.client
import math
import ssl
from collections.abc import Iterator, Mapping, Sequence
from typing import TypeVar, cast

import msgspec

from polaris_relay.config.cluster import NodeConfig
from polaris_relay.model.errors import PolarisError, ProtocolError
from polaris_relay.model.http_errors import MAX_ERROR_BODY_BYTES, create_http_error, get_error_type
from polaris_relay.protocol.upload_messages import (
    UPLOAD_PART_BYTES,
    UPLOAD_STREAM_PATH,
    BatchReply,
    FileBatch,
    FilePart,
    FileStart,
    Reply,
)
from polaris_relay.protocol.wire import decode_untrusted
from polaris_relay.runtime.blocking_sockets import FrameSocket, detach_tls, interrupt_calls
from polaris_relay.runtime.buffers import allocate_buffer
from polaris_relay.runtime.framing import RawFrame
from polaris_relay.runtime.local_files import LocalFile
from polaris_relay.security.credentials import get_peer_expiry_time, get_peer_generation
from polaris_relay.security.generations import GenerationTable

_CONNECT_TIMEOUT_S = 3.5
"""Allows two SYN retransmissions. It is short because `abort` cannot interrupt a TCP connect."""
_reply_decoder = msgspec.msgpack.Decoder(Reply)
_batch_reply_decoder = msgspec.msgpack.Decoder(BatchReply)

T = TypeVar("T")
TicketedFile = tuple[str, LocalFile]


class Connection(http.client.HTTPConnection):
    """Unlike HTTPSConnection, it exposes its socket during the TLS handshake, which can then be aborted.

    One thread at a time uses it. Any thread may call `abort`.
    """

    def __init__(
        self, node_name: str, node: NodeConfig, context: ssl.SSLContext, generations: GenerationTable
    ) -> None:
        super().__init__(node.public_host or node.host, node.http_port)
        self.release_time = 0.0
        self.certificate_expiry_time = math.inf
        self._node_name = node_name
        self._context = context
        self._generations = generations
        self._peer_generation = 0
        self._stream: FrameSocket | None = None
        self._is_aborted = False

    def abort(self) -> None:
        self._is_aborted = True
        if (connection := self.sock) is not None:
            interrupt_calls(connection)

    def send_request(
        self,
        method: str,
        target: str,
        body: bytes | None,
        headers: Mapping[str, str],
        timeout_s: float | None,
    ) -> http.client.HTTPResponse:
        """Return a successful reply, or raise the error that the reply names."""
        self._prepare_socket(timeout_s)
        self.sock.settimeout(timeout_s)
        self.request(method, target, body, headers)
        reply = self.getresponse()
        if reply.status >= 300:
            error_body = reply.read(MAX_ERROR_BODY_BYTES)
            if not reply.isclosed():
                self.close()
            raise create_http_error(self._node_name, reply.status, error_body)
        return reply

    def open_stream(self, path: str, timeout_s: float) -> FrameSocket:
        """Return this connection as a stream of the route `path`, once the node's first frame has arrived."""
        if self._stream is None:
            from polaris_relay.runtime import encryption  # Only ingest needs this slow import.

            self.send_request("GET", path, None, {}, timeout_s).read()
            self._prepare_socket(timeout_s)
            stream_secret = encryption.create_stream_secret()
            self.request("POST", path, stream_secret)
            self.sock = detach_tls(cast(ssl.SSLSocket, self.sock))
            self._stream = FrameSocket(self.sock, *encryption.create_codecs(stream_secret, is_dialer=True))
            self._stream.set_timeout(timeout_s)
            with _convert_protocol_error():
                self._stream.receive_frame()
        self._prepare_socket(timeout_s)
        self._stream.set_timeout(timeout_s)
        return self._stream

    def upload_files(
        self, files: Sequence[TicketedFile], timeout_s: float, hashes_first: bool
    ) -> list[PolarisError | None]:
        """Return the relay's error for each file, or None if it is durable.

        With `hashes_first`, a file of several parts is read twice, and the relay forwards each part at once.
        """
        stream = self.open_stream(UPLOAD_STREAM_PATH, timeout_s)
        if sum(file.size for _, file in files) > UPLOAD_PART_BYTES:
            for _, file in files if hashes_first else ():
                file.compute_digest()
            replies = [_send_file(stream, ticket, file) for ticket, file in files]
        else:
            replies = _send_batch(stream, files)
        return [
            get_error_type(reply.status)(f"{self._node_name}: {reply.error}") if reply.status >= 300 else None
            for reply in replies
        ]

    def _prepare_socket(self, timeout_s: float | None) -> None:
        """Connect if necessary. Raises ConnectionError if the peer has been replaced."""
        is_new = self.sock is None
        if is_new:
            self.timeout = min(timeout_s or math.inf, _CONNECT_TIMEOUT_S)
            self.connect()
            self.sock = self._context.wrap_socket(
                self.sock, server_hostname=self.host, do_handshake_on_connect=False
            )
        if self._is_aborted:
            raise ConnectionAbortedError
        if is_new:
            tls_socket = cast(ssl.SSLSocket, self.sock)
            tls_socket.settimeout(timeout_s)
            tls_socket.do_handshake()
            self._peer_generation = get_peer_generation(tls_socket)
            self.certificate_expiry_time = get_peer_expiry_time(tls_socket.getpeercert() or {})
        if not self._generations.accept_generation(self._node_name, self._peer_generation):
            raise ConnectionError(f"a replaced host answers there: generation={self._peer_generation}")


def _send_file(stream: FrameSocket, ticket: str, file: LocalFile) -> Reply:
    for index, part in enumerate(file.read_parts(UPLOAD_PART_BYTES)):
        digest = (file.digest or b"").hex()
        header = FilePart(digest) if index else FileStart(ticket, file.size, digest)
        stream.send_frame(RawFrame(msgspec.msgpack.encode(header), part))
    return _receive_header(stream, _reply_decoder)


def _send_batch(stream: FrameSocket, files: Sequence[TicketedFile]) -> list[Reply]:
    payload = unfilled = allocate_buffer(sum(file.size for _, file in files))
    starts = []
    for ticket, file in files:
        starts.append(FileStart(ticket, file.size, file.read_content(unfilled[: file.size]).hex()))
        unfilled = unfilled[file.size :]
    stream.send_frame(RawFrame(msgspec.msgpack.encode(FileBatch(starts)), payload))
    replies = _receive_header(stream, _batch_reply_decoder).replies
    if len(replies) != len(files):
        raise ConnectionError(f"wrong number of replies: expected={len(files)} actual={len(replies)}")
    return replies


def _receive_header(stream: FrameSocket, decoder: "msgspec.msgpack.Decoder[T]") -> T:
    with _convert_protocol_error():
        return decode_untrusted(decoder, stream.receive_frame().header)


@contextlib.contextmanager
def _convert_protocol_error() -> Iterator[None]:
    try:
        yield
    except ProtocolError as error:
        raise ConnectionError(error) from error  # As for a TLS record that fails authentication.
