"""Frames that are encrypted with AES-GCM. Sans-I/O. docs/transport.md has the security argument.

Invariants:
- A decoder returns no byte of a frame until all of the frame is authenticated.
- No key encrypts two records with the same nonce.
"""

import enum
import secrets

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from polaris_relay.model.errors import ProtocolError
from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.runtime.framing import (
    PREFIX,
    Buffer,
    FrameDecoder,
    FrameEncoder,
    RawFrame,
    allocate_frame_memory,
    pack_prefix,
)

SECRET_BYTES = 32
TAG_BYTES = 16
MAX_BYTES_PER_KEY = 2**36
"""A fifth of what TLS 1.3 allows one AES-GCM key (RFC 8446, section 5.5)."""
MAX_RECORDS_PER_KEY = 2**24
_NONCE_BYTES = 12
_TLS_RECORD_TYPE = 23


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
        prefix = pack_prefix(frame)
        if not frame.payload:
            cipher, nonce = self._keys.start_record(len(frame.header))
            return [prefix + cipher.encrypt(nonce, frame.header, prefix)]
        payload_offset = PREFIX.size + len(frame.header) + TAG_BYTES
        output = allocate_frame_memory(
            PREFIX.size + _get_ciphertext_size(len(frame.header), len(frame.payload))
        )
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

    def _refuse_version(self, version: int) -> None:
        if version == _TLS_RECORD_TYPE:  # In TLS 1.3, a client learns of a refusal only after its handshake.
            raise ConnectionError("the peer sent a TLS record, such as an alert that refuses the certificate")
        super()._refuse_version(version)

    def _get_body_size(self, header_bytes: int, payload_bytes: int) -> int:
        return _get_ciphertext_size(header_bytes, payload_bytes)

    def _split_body(self, prefix: memoryview, body: memoryview, header_bytes: int) -> tuple[Buffer, Buffer]:
        header_record, payload_record = body[: header_bytes + TAG_BYTES], body[header_bytes + TAG_BYTES :]
        header = self._decrypt_record(header_record, prefix)
        return header, self._decrypt_record(payload_record, None) if payload_record else b""

    def _decrypt_record(self, record: memoryview, associated_data: memoryview | None) -> Buffer:
        size = len(record) - TAG_BYTES
        cipher, nonce = self._keys.start_record(size)
        try:
            if size < BLOCK_BYTES:
                return cipher.decrypt(nonce, record, associated_data)
            plaintext = allocate_frame_memory(size)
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
