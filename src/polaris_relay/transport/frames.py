"""Frames: the unit of every stream between nodes. docs/transport.md describes the format."""

from typing import Annotated, NamedTuple

import msgspec

from polaris_relay.protocol.custody_messages import Chunk, ChunkData
from polaris_relay.protocol.network import LinkEstimate, Priority
from polaris_relay.protocol.wire import decode_untrusted
from polaris_relay.runtime.framing import Buffer, FrameDecoder, FrameEncoder, RawFrame

MAX_FRAGMENT_COUNT = 1024
MAX_APPENDED_CHUNKS = 63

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
    stream_secret: bytes
    """TLS ends with this frame, and all later frames are encrypted with keys that derive from it."""

    def __repr__(self) -> str:
        """Omit `stream_secret`, so that no log line or traceback can contain it."""
        return f"Hello(link={self.link!r}, session_id={self.session_id}, is_control={self.is_control})"


class Feedback(_Header, frozen=True, tag=1):
    """Acknowledgement, and the heartbeat of an active channel. All but the ID lists is the sender's state."""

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
    reserved: bool = True
    """Never read. It keeps the index of the later fields."""
    stall_timeout_s: _Number | None = None
    """The silence that the sender's heartbeat rate cannot explain. None for the default rate."""
    accepts_appended_chunks: bool = True
    """Only release 0.6.0 reads it."""
    accepts_bundles: bool = False
    """False from release 0.6.0."""
    needs_fast_heartbeats: bool = True
    """On a link: the sender has no other channel that would show it the link's failure as soon."""
    capped_bytes: dict[str, list[Annotated[int, msgspec.Meta(ge=0, lt=2**62)]]] = {}
    """Inside a site: the sender's `LinkCap.create_report` for each of its links that has a cap."""
    accepts_resumption: bool = False
    """False from release 0.6.0."""
    link_peer_count: Annotated[int, msgspec.Meta(ge=0, le=2**16)] = 0
    """On a link with a cap: how many nodes of the receiver's site the sender hears on it."""


class LinkRoute(msgspec.Struct, frozen=True, array_like=True):
    estimate: LinkEstimate
    path: tuple[str, ...]
    """Sites through which the sender learned of the link. Empty for a link of its own."""


class LinkReport(_Header, frozen=True, tag=2):
    routes: dict[str, LinkRoute]


class Fragment(_Header, frozen=True, tag=3):
    """One of the `required_count` parts of a message."""

    source: str
    destination: str
    message_id: int
    digest: Annotated[bytes, msgspec.Meta(max_length=32)]
    priority: Priority
    index: Annotated[int, msgspec.Meta(ge=0, lt=MAX_FRAGMENT_COUNT)]
    required_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_FRAGMENT_COUNT)]
    body_bytes: int
    """Size of the message after compression."""
    is_compressed: bool
    reserved: bool
    """Always false, and never read. It keeps the index of the later fields."""
    sent_time: _Time
    hop_count: int = 0
    source_generation: _Generation = 0
    copy_index: Annotated[int, msgspec.Meta(ge=0, lt=256)] = 0
    """Above zero for a spare copy, which leaves the source through another relay and skips slow links."""
    is_heartbeat: bool = False
    """A small message that takes one path, because its sender repeats it well within any timeout."""


class ChunkHeader(_Header, frozen=True, tag=4):
    chunk: Chunk
    block_digests: bytes
    sent_time: _Time
    appended: Annotated[tuple[tuple[Chunk, bytes], ...], msgspec.Meta(max_length=MAX_APPENDED_CHUNKS)] = ()
    """Further chunks with their block digests, whose bytes follow in the payload."""

    @property
    def chunks(self) -> list[Chunk]:
        return [self.chunk, *(chunk for chunk, _ in self.appended)]

    def split_payload(self, payload: Buffer) -> list[tuple[Chunk, ChunkData]]:
        """The last chunk gets the rest of `payload`, so that a wrong size shows there."""
        writes, remainder = [], memoryview(payload)
        *leading, (last_chunk, last_digests) = (self.chunk, self.block_digests), *self.appended
        for chunk, block_digests in leading:
            writes.append((chunk, ChunkData(block_digests, remainder[: chunk.size])))
            remainder = remainder[chunk.size :]
        return [*writes, (last_chunk, ChunkData(last_digests, remainder))]


class Padding(_Header, frozen=True, tag=5):
    """A probe, an idle channel's heartbeat, or a frame behind urgent data. Its payload is discarded."""


class StreamEnd(_Header, frozen=True, tag=6):
    """The dialer's last frame on a surplus data stream."""


class ReplacementNotice(_Header, frozen=True, tag=7):
    """The only frame to a peer whose certificate has an earlier generation than its name has reached.

    It is also the only frame of a probe, with which an acceptor asks whether it has been replaced.
    """

    generation: _Generation
    site_generations: dict[str, _Generation] = {}
    """Of the replaced nodes at the receiver's site. Its host may have some that reach no other host."""


class Bundle(msgspec.Struct, array_like=True, gc=False):
    """Encoded messages from one source to one destination. Each hop updates `sent_time` and `hop_count`."""

    source: str
    source_generation: _Generation
    destination: str
    bundle_id: Annotated[int, msgspec.Meta(ge=0, lt=2**62)]
    messages: list[bytes]
    is_heartbeat: bool
    """Whether all of `messages` are heartbeats, so that the bundle takes one path."""
    is_spare: bool = False
    """The copy that left the source through a second relay."""
    size: Annotated[int, msgspec.Meta(ge=0)] = 0
    alert_bytes: Annotated[int, msgspec.Meta(ge=0)] = 0
    """The size of the messages of the class ALERT. The others are of the class CONTROL."""
    digest: Annotated[bytes, msgspec.Meta(max_length=32)] = b""
    sent_time: _Time = 0.0
    hop_count: Annotated[int, msgspec.Meta(ge=0, lt=2**31)] = 0


class BundleList(_Header, frozen=True, tag=8):
    data: bytes
    """The MessagePack form of a list of bundles."""
    is_compressed: bool


class Resumption(_Header, frozen=True, tag=9):
    """The first frame of each end on a stream from the previous session. The dialer's acts as a Hello."""

    session_id: int
    is_control: bool


Header = (
    Hello
    | Feedback
    | LinkReport
    | Fragment
    | ChunkHeader
    | Padding
    | StreamEnd
    | ReplacementNotice
    | BundleList
    | Resumption
)

_decoder: msgspec.msgpack.Decoder[Header] = msgspec.msgpack.Decoder(Header)
_PLAIN_ENCODER = FrameEncoder()


class Frame(NamedTuple):
    header: Header
    payload: Buffer = b""
    transfer_id: int = 0
    """Non-zero if the receiver must acknowledge the frame."""


def encode_frame(frame: Frame, encoder: FrameEncoder = _PLAIN_ENCODER) -> list[Buffer]:
    """Return the buffers to write."""
    return encoder.encode_frame(
        RawFrame(msgspec.msgpack.encode(frame.header), frame.payload, frame.transfer_id)
    )


def consume_bytes(decoder: FrameDecoder, byte_count: int) -> Frame | None:
    """Return the frame that `byte_count` new bytes complete. Raises ProtocolError if it is invalid."""
    frame = decoder.consume_bytes(byte_count)
    return frame and parse_frame(frame)


def parse_frame(frame: RawFrame) -> Frame:
    return Frame(decode_untrusted(_decoder, frame.header), frame.payload, frame.transfer_id)
