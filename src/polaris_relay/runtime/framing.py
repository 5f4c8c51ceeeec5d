"""The byte layout of frames. Sans-I/O. docs/transport.md describes the format.

Invariant: a decoder allocates memory for a frame only after its prefix has passed the size limits.
"""

import struct
from typing import NamedTuple

from polaris_relay.model.errors import ProtocolError
from polaris_relay.model.identifiers import BLOCK_BYTES
from polaris_relay.runtime.buffers import allocate_buffer

WIRE_VERSION = 1
MAX_HEADER_BYTES = 256 * 1024
MAX_PAYLOAD_BYTES = 4 * 1024**2

PREFIX = struct.Struct(">BIIQ")
"""Version, header length, payload length and transfer ID."""
_MAX_COPIED_BYTES = 32 * 1024

Buffer = bytes | bytearray | memoryview


class RawFrame(NamedTuple):
    header: Buffer
    payload: Buffer = b""
    transfer_id: int = 0


class FrameEncoder:
    def encode_frame(self, frame: RawFrame) -> list[Buffer]:
        """Return the buffers to write. A large payload is not copied; a small one shares the TLS record."""
        head = pack_prefix(frame) + frame.header
        return [head, frame.payload] if len(frame.payload) > _MAX_COPIED_BYTES else [head + frame.payload]


class FrameDecoder:
    """An incremental decoder. The caller reads into `get_buffer()`."""

    def __init__(self) -> None:
        self._prefix = memoryview(bytearray(PREFIX.size))
        self._body: memoryview | None = None
        self._unfilled: memoryview | None = self._prefix
        self._header_bytes = self._transfer_id = 0
        self.payload_bytes: int | None = None
        """Of the frame whose prefix has arrived and whose body has not."""

    @property
    def is_between_frames(self) -> bool:
        return self._unfilled is self._prefix

    def get_buffer(self) -> memoryview:
        """The first call after a prefix allocates the frame's memory."""
        if self._unfilled is None:
            body_bytes = self._get_body_size(self._header_bytes, self.payload_bytes or 0)
            self._body = self._unfilled = allocate_frame_memory(body_bytes)
        return self._unfilled

    def consume_bytes(self, byte_count: int) -> RawFrame | None:
        """Account for `byte_count` bytes written to the buffer. Raises ProtocolError for an invalid frame."""
        self._unfilled = self.get_buffer()[byte_count:]
        if self._unfilled:
            return None
        if self._body is None:
            version, self._header_bytes, payload_bytes, self._transfer_id = PREFIX.unpack(self._prefix)
            self._validate_prefix(version, self._header_bytes, payload_bytes)
            self._unfilled, self.payload_bytes = None, payload_bytes
            return None
        frame = RawFrame(*self._split_body(self._prefix, self._body, self._header_bytes), self._transfer_id)
        self._body, self._unfilled, self.payload_bytes = None, self._prefix, None
        return frame

    def decode_frames(self, data: memoryview) -> list[RawFrame]:
        """Consume `data`, and return the frames that it completes. None of them refers to `data`."""
        frames = []
        while data:
            if self._unfilled is self._prefix and len(data) >= PREFIX.size:
                version, header_bytes, payload_bytes, transfer_id = PREFIX.unpack_from(data)
                end = PREFIX.size + self._get_body_size(header_bytes, payload_bytes)
                if end <= len(data):
                    self._validate_prefix(version, header_bytes, payload_bytes)
                    header, payload = self._split_body(
                        data[: PREFIX.size], data[PREFIX.size : end], header_bytes
                    )
                    frames.append(RawFrame(bytes(header), bytes(payload), transfer_id))
                    data = data[end:]
                    continue
            buffer = self.get_buffer()
            size = min(len(buffer), len(data))
            buffer[:size], data = data[:size], data[size:]
            if frame := self.consume_bytes(size):
                frames.append(frame)
        return frames

    def _validate_prefix(self, version: int, header_bytes: int, payload_bytes: int) -> None:
        if version != WIRE_VERSION:
            self._refuse_version(version)
        if not 0 < header_bytes <= MAX_HEADER_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
            raise ProtocolError(
                f"frame size out of range: header_bytes={header_bytes} (1 to {MAX_HEADER_BYTES}) "
                f"payload_bytes={payload_bytes} (at most {MAX_PAYLOAD_BYTES})"
            )

    def _refuse_version(self, version: int) -> None:
        raise ProtocolError(f"unsupported wire version: expected={WIRE_VERSION} actual={version}")

    def _get_body_size(self, header_bytes: int, payload_bytes: int) -> int:
        return header_bytes + payload_bytes

    def _split_body(self, prefix: memoryview, body: memoryview, header_bytes: int) -> tuple[Buffer, Buffer]:
        return body[:header_bytes], body[header_bytes:]


def allocate_frame_memory(size: int) -> memoryview:
    return allocate_buffer(size) if size >= BLOCK_BYTES else memoryview(bytearray(size))


def pack_prefix(frame: RawFrame) -> bytes:
    return PREFIX.pack(WIRE_VERSION, len(frame.header), len(frame.payload), frame.transfer_id)
