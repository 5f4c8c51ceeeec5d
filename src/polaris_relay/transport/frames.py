"""Frames: the unit of every stream. docs/transport.md describes the format.

Invariant: the parser allocates memory for a frame only after its prefix has passed the size limits.
"""

import struct
from collections.abc import Sequence
from typing import Annotated, NamedTuple

import msgspec

from polaris_relay.model.custody_messages import Chunk
from polaris_relay.model.errors import ProtocolError
from polaris_relay.model.network import LinkEstimate, Priority
from polaris_relay.model.wire import decode_untrusted

WIRE_VERSION = 1
MAX_HEADER_BYTES = 256 * 1024
MAX_PAYLOAD_BYTES = 4 * 1024**2
MAX_FRAGMENT_COUNT = 1024

_PREFIX = struct.Struct(">BIIQ")
"""Version, header length, payload length and transfer ID."""

Buffer = bytes | bytearray | memoryview
_Number = Annotated[float, msgspec.Meta(ge=0, le=1e15)]
_Time = Annotated[float, msgspec.Meta(ge=-1e15, le=1e15)]
"""A reading of the monotonic clock of the frame's sender."""
_Generation = Annotated[int, msgspec.Meta(ge=0, lt=2**31)]


class _Header(msgspec.Struct, frozen=True, array_like=True):
    pass


class Hello(_Header, frozen=True, tag=0):
    """The dialer's first frame on each stream."""

    link: str | None
    session_id: int
    is_control: bool


class Feedback(_Header, frozen=True, tag=1):
    """Heartbeat and acknowledgement. Every field but the two ID lists is a snapshot of the sender's state."""

    send_time: _Time
    echo_time: _Time | None
    """The receiver's latest `send_time`, plus the time since it arrived."""
    received_bytes: Annotated[int, msgspec.Meta(ge=0)]
    acknowledged_ids: list[int]
    refused_ids: list[int]
    lowest_accepted: Priority
    """Backpressure: the receiver of this frame starts no transfer of a lower class."""
    urgent_links: list[str]
    """Links on which the sender has urgent traffic. Its siblings pause bulk there."""
    stream_count: int
    """Data streams that the sender needs. Only the dialer can open them."""
    capacity_bytes_per_s: _Number | None
    accepts_stream_end: bool = False
    """False from versions that would fail the channel on a StreamEnd frame."""


class LinkRoute(msgspec.Struct, frozen=True, array_like=True):
    estimate: LinkEstimate
    path: tuple[str, ...]
    """Sites through which the sender learned of the link. Empty for a link of its own."""


class LinkReport(_Header, frozen=True, tag=2):
    routes: dict[str, LinkRoute]


class Fragment(_Header, frozen=True, tag=3):
    """Part of a message. Any `required_count` distinct fragments restore it."""

    source: str
    destination: str
    message_id: int
    digest: Annotated[bytes, msgspec.Meta(max_length=32)]
    priority: Priority
    index: Annotated[int, msgspec.Meta(ge=0, lt=MAX_FRAGMENT_COUNT)]
    required_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_FRAGMENT_COUNT)]
    body_bytes: int
    """Size of the message after compression and before padding."""
    is_compressed: bool
    is_erasure_coded: bool
    sent_time: _Time
    hop_count: int = 0
    source_generation: _Generation = 0


class ChunkHeader(_Header, frozen=True, tag=4):
    chunk: Chunk
    block_digests: bytes
    sent_time: _Time


class Padding(_Header, frozen=True, tag=5):
    """A probe, or an empty frame behind urgent data. The receiver discards the payload."""


class StreamEnd(_Header, frozen=True, tag=6):
    """The dialer's last frame on a surplus data stream."""


class ReplacementNotice(_Header, frozen=True, tag=7):
    """The only frame to a peer whose certificate has an earlier generation than its name has reached."""

    generation: _Generation


Header = Hello | Feedback | LinkReport | Fragment | ChunkHeader | Padding | StreamEnd | ReplacementNotice

_decoder: msgspec.msgpack.Decoder[Header] = msgspec.msgpack.Decoder(Header)


class Frame(NamedTuple):
    header: Header
    payload: Buffer = b""
    transfer_id: int = 0
    """Non-zero if the receiver must acknowledge the frame."""


def encode_frame(frame: Frame) -> Sequence[Buffer]:
    """Return the buffers to write. A large payload is not copied; a small one shares the header's record."""
    header = msgspec.msgpack.encode(frame.header)
    head = _PREFIX.pack(WIRE_VERSION, len(header), len(frame.payload), frame.transfer_id) + header
    return [head, frame.payload] if len(frame.payload) > 32 * 1024 else [head + frame.payload]


class FrameParser:
    """Incremental parser. The caller reads into `get_buffer()`, so payloads are never copied."""

    def __init__(self) -> None:
        self._prefix = memoryview(bytearray(_PREFIX.size))
        self._body: memoryview | None = None
        self._unfilled = self._prefix

    def get_buffer(self) -> memoryview:
        return self._unfilled

    def consume_bytes(self, byte_count: int) -> Frame | None:
        """Account for `byte_count` bytes written to the buffer. Raises ProtocolError for an invalid frame."""
        self._unfilled = self._unfilled[byte_count:]
        if self._unfilled:
            return None
        version, header_bytes, payload_bytes, transfer_id = _PREFIX.unpack(self._prefix)
        if self._body is None:
            _validate_prefix(version, header_bytes, payload_bytes)
            self._body = self._unfilled = memoryview(bytearray(header_bytes + payload_bytes))
            return None
        body, self._body, self._unfilled = self._body, None, self._prefix
        return Frame(decode_untrusted(_decoder, body[:header_bytes]), body[header_bytes:], transfer_id)


def _validate_prefix(version: int, header_bytes: int, payload_bytes: int) -> None:
    if version != WIRE_VERSION:
        raise ProtocolError(f"unsupported wire version: expected={WIRE_VERSION} actual={version}")
    if not 0 < header_bytes <= MAX_HEADER_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
        raise ProtocolError(
            f"frame size out of range: header_bytes={header_bytes} (1 to {MAX_HEADER_BYTES}) "
            f"payload_bytes={payload_bytes} (at most {MAX_PAYLOAD_BYTES})"
        )
