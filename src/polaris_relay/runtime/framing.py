"""The byte layout of frames, on TLS and encrypted with AES-GCM. Sans-I/O. docs/transport.md has the format.

Invariants:
- A decoder allocates memory for a frame only after its prefix has passed the size limits.
- A decrypting decoder returns no byte of a frame until all of the frame is authenticated.
- No key encrypts two records with the same nonce.
"""

import enum
import secrets
import struct
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from polaris_relay.model.errors import ProtocolError
from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.runtime.buffers import allocate_buffer

WIRE_VERSION = 1
MAX_HEADER_BYTES = 256 * 1024
MAX_PAYLOAD_BYTES = 4 * 1024**2
SECRET_BYTES = 32
TAG_BYTES = 16
MAX_BYTES_PER_KEY = 2**36
"""A fifth of what TLS 1.3 allows one AES-GCM key (RFC 8446, section 5.5)."""
MAX_RECORDS_PER_KEY = 2**24

PREFIX = struct.Struct(">BIIQ")
"""Version, header length, payload length and transfer ID."""
_NONCE_BYTES = 12
_MAX_COPIED_BYTES = 32 * 1024

Buffer = bytes | bytearray | memoryview


class RawFrame(NamedTuple):
    header: Buffer
    payload: Buffer = b""
    transfer_id: int = 0


class FrameEncoder:
    def encode_frame(self, frame: RawFrame) -> list[Buffer]:
        """Return the buffers to write. A large payload is not copied; a small one shares the TLS record."""
        head = _pack_prefix(frame) + frame.header
        return [head, frame.payload] if len(frame.payload) > _MAX_COPIED_BYTES else [head + frame.payload]


class FrameDecoder:
    """An incremental decoder. The caller reads into `get_buffer()`."""

    def __init__(self) -> None:
        self._prefix = memoryview(bytearray(PREFIX.size))
        self._body: memoryview | None = None
        self._unfilled = self._prefix

    @property
    def is_between_frames(self) -> bool:
        return self._unfilled is self._prefix

    def get_buffer(self) -> memoryview:
        return self._unfilled

    def consume_bytes(self, byte_count: int) -> RawFrame | None:
        """Account for `byte_count` bytes written to the buffer. Raises ProtocolError for an invalid frame."""
        self._unfilled = self._unfilled[byte_count:]
        if self._unfilled:
            return None
        version, header_bytes, payload_bytes, transfer_id = PREFIX.unpack(self._prefix)
        if self._body is None:
            _validate_prefix(version, header_bytes, payload_bytes)
            self._body = self._unfilled = _allocate_memory(self._get_body_size(header_bytes, payload_bytes))
            return None
        frame = RawFrame(*self._split_body(self._body, header_bytes), transfer_id)
        self._body, self._unfilled = None, self._prefix
        return frame

    def _get_body_size(self, header_bytes: int, payload_bytes: int) -> int:
        return header_bytes + payload_bytes

    def _split_body(self, body: memoryview, header_bytes: int) -> tuple[Buffer, Buffer]:
        return body[:header_bytes], body[header_bytes:]


class Direction(enum.Enum):
    """The values are the labels from which the keys of each direction derive."""

    FROM_DIALER = b"polaris 1 dialer"
    FROM_ACCEPTOR = b"polaris 1 acceptor"


class _KeySchedule:
    """The key and nonce of each record in one direction. Both ends count the records, so neither is sent."""

    def __init__(self, stream_secret: bytes, direction: Direction) -> None:
        if len(stream_secret) != SECRET_BYTES:
            raise ProtocolError(
                f"invalid stream secret: expected={SECRET_BYTES} bytes actual={len(stream_secret)}"
            )
        self._secret = _expand_secret(stream_secret, direction.value)
        self._replace_key()

    def start_record(self, plaintext_bytes: int) -> tuple[AESGCM, bytes]:
        if (
            self._record_count >= MAX_RECORDS_PER_KEY
            or self._byte_count + plaintext_bytes > MAX_BYTES_PER_KEY
        ):
            self._replace_key()
        nonce = self._record_count.to_bytes(_NONCE_BYTES, "big")
        self._record_count += 1
        self._byte_count += plaintext_bytes
        return self._cipher, nonce

    def _replace_key(self) -> None:
        self._cipher = AESGCM(_expand_secret(self._secret, b"key"))
        self._secret = _expand_secret(self._secret, b"next")
        self._record_count = self._byte_count = 0


class EncryptingEncoder(FrameEncoder):
    """Frames must be sent in the order in which they were encoded. One thread at a time may use it."""

    def __init__(self, stream_secret: bytes, direction: Direction) -> None:
        self._keys = _KeySchedule(stream_secret, direction)

    def encode_frame(self, frame: RawFrame) -> list[Buffer]:
        prefix = _pack_prefix(frame)
        payload_offset = PREFIX.size + len(frame.header) + TAG_BYTES
        output = _allocate_memory(PREFIX.size + _get_ciphertext_size(len(frame.header), len(frame.payload)))
        output[: PREFIX.size] = prefix
        self._encrypt_record(frame.header, prefix, output[PREFIX.size : payload_offset])
        if frame.payload:
            self._encrypt_record(frame.payload, None, output[payload_offset:])
        return [output]

    def _encrypt_record(self, plaintext: Buffer, associated_data: bytes | None, output: memoryview) -> None:
        cipher, nonce = self._keys.start_record(len(plaintext))
        cipher.encrypt_into(nonce, plaintext, associated_data, output)


class DecryptingDecoder(FrameDecoder):
    """Payloads of at least one block are page-aligned. After a ProtocolError the stream must be closed."""

    def __init__(self, stream_secret: bytes, direction: Direction) -> None:
        super().__init__()
        self._keys = _KeySchedule(stream_secret, direction)

    def _get_body_size(self, header_bytes: int, payload_bytes: int) -> int:
        return _get_ciphertext_size(header_bytes, payload_bytes)

    def _split_body(self, body: memoryview, header_bytes: int) -> tuple[Buffer, Buffer]:
        header_record, payload_record = body[: header_bytes + TAG_BYTES], body[header_bytes + TAG_BYTES :]
        header = self._decrypt_record(header_record, self._prefix)
        return header, self._decrypt_record(payload_record, None) if payload_record else b""

    def _decrypt_record(self, record: memoryview, associated_data: memoryview | None) -> memoryview:
        plaintext = _allocate_memory(len(record) - TAG_BYTES)
        cipher, nonce = self._keys.start_record(len(plaintext))
        try:
            cipher.decrypt_into(nonce, record, associated_data, plaintext)
        except InvalidTag:
            raise ProtocolError(f"a frame failed authentication: record_bytes={len(record)}") from None
        return plaintext


def create_stream_secret() -> bytes:
    """Return the secret of one stream. It must travel on that stream's own TLS connection, and only once."""
    return secrets.token_bytes(SECRET_BYTES)


def create_codecs(stream_secret: bytes, *, is_dialer: bool) -> tuple[EncryptingEncoder, DecryptingDecoder]:
    outgoing, incoming = Direction if is_dialer else reversed(Direction)
    return EncryptingEncoder(stream_secret, outgoing), DecryptingDecoder(stream_secret, incoming)


def _expand_secret(secret: bytes, label: bytes) -> bytes:
    return HKDFExpand(SHA256(), SECRET_BYTES, label).derive(secret)


def _get_ciphertext_size(header_bytes: int, payload_bytes: int) -> int:
    return header_bytes + TAG_BYTES + (payload_bytes + TAG_BYTES if payload_bytes else 0)


def _allocate_memory(size: int) -> memoryview:
    return allocate_buffer(size) if size >= BLOCK_BYTES else memoryview(bytearray(size))


def _pack_prefix(frame: RawFrame) -> bytes:
    return PREFIX.pack(WIRE_VERSION, len(frame.header), len(frame.payload), frame.transfer_id)


def _validate_prefix(version: int, header_bytes: int, payload_bytes: int) -> None:
    if version != WIRE_VERSION:
        raise ProtocolError(f"unsupported wire version: expected={WIRE_VERSION} actual={version}")
    if not 0 < header_bytes <= MAX_HEADER_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
        raise ProtocolError(
            f"frame size out of range: header_bytes={header_bytes} (1 to {MAX_HEADER_BYTES}) "
            f"payload_bytes={payload_bytes} (at most {MAX_PAYLOAD_BYTES})"
        )
