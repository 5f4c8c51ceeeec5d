"""Frames, fragments and messages: every input yields a value or a ProtocolError."""

import contextlib
import random
import struct

import msgspec
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from polaris_relay.model.errors import ProtocolError
from polaris_relay.protocol.custody_messages import CustodySignal, FileCustody
from polaris_relay.protocol.network import LinkEstimate, Message, Priority
from polaris_relay.protocol.wire import MAX_MESSAGE_BYTES, decode_message, encode_message
from polaris_relay.runtime.framing import MAX_PAYLOAD_BYTES, FrameDecoder
from polaris_relay.transport import fragments, frames
from polaris_relay.transport.frames import Fragment, Frame, consume_bytes, encode_frame
from tests.transport.harness import create_chunk

CHUNK = create_chunk(0)
HEADERS = [
    frames.Hello("link", 7, True, bytes(32)),
    frames.Feedback(1.0, None, 5, [1, 2], [3], Priority.BULK, ["link"], 4, 1e6),
    frames.LinkReport({"link": frames.LinkRoute(LinkEstimate(None, 0.1), ("base",))}),
    Fragment("source", "destination", 1, bytes(16), Priority.ALERT, 0, 2, 9, True, False, 1.0),
    frames.ChunkHeader(CHUNK, bytes(16), 1.0),
    frames.Padding(),
]
FRAMES = st.builds(
    Frame, st.sampled_from(HEADERS), st.binary() | st.just(bytes(40_000)), st.integers(0, 2**64 - 1)
)
MUTATIONS = st.dictionaries(st.integers(0, 200), st.integers(0, 255), min_size=1, max_size=4)
without_deadline = settings(deadline=None)


def parse_frames(data: bytes, read_bytes: int = 2**30) -> list[Frame]:
    parser, parsed, remaining = FrameDecoder(), [], memoryview(data)
    while remaining:
        byte_count = min(len(parser.get_buffer()), len(remaining), read_bytes)
        parser.get_buffer()[:byte_count] = remaining[:byte_count]
        remaining = remaining[byte_count:]
        if frame := consume_bytes(parser, byte_count):
            parsed.append(frame)
    return parsed


def mutate_bytes(data: bytes, mutations: dict[int, int]) -> bytes:
    mutated = bytearray(data)
    for index, value in mutations.items():
        mutated[index % len(data)] = value
    return bytes(mutated)


def create_fragment(body: bytes, index: int, required_count: int) -> Fragment:
    digest = fragments.compute_digest(body)
    return Fragment(
        "source",
        "destination",
        1,
        digest,
        Priority.ALERT,
        index,
        required_count,
        len(body),
        False,
        False,
        0.0,
    )


@without_deadline
@given(st.lists(FRAMES, max_size=4), st.integers(5, 50_000))
def test_frames_survive_any_read_size(expected: list[Frame], read_bytes: int) -> None:
    data = b"".join(buffer for frame in expected for buffer in encode_frame(frame))
    assert parse_frames(data, read_bytes) == expected
    assert parse_frames(data[:-1], read_bytes) == expected[:-1]


@without_deadline
@given(FRAMES, MUTATIONS)
def test_corrupted_frame_is_refused_or_well_typed(frame: Frame, mutations: dict[int, int]) -> None:
    with contextlib.suppress(ProtocolError):
        parsed = parse_frames(mutate_bytes(b"".join(encode_frame(frame)), mutations))
        assert all(isinstance(frame.header, frames.Header) for frame in parsed)


@pytest.mark.parametrize(
    ("prefix", "expected_error"),
    [
        ((2, 10, 0), "expected=1 actual=2"),
        ((1, 0, 0), "header_bytes=0"),
        ((1, 2**32 - 1, 0), "header_bytes=4294967295"),
        ((1, 10, MAX_PAYLOAD_BYTES + 1), "payload_bytes=4194305"),
    ],
)
def test_invalid_prefix_is_refused_before_the_body_arrives(
    prefix: tuple[int, ...], expected_error: str
) -> None:
    with pytest.raises(ProtocolError, match=expected_error):
        parse_frames(struct.pack(">BIIQ", *prefix, 0))


@without_deadline
@given(MUTATIONS, st.binary())
def test_corrupted_message_is_refused_or_well_typed(mutations: dict[int, int], random_data: bytes) -> None:
    data = encode_message(CustodySignal([FileCustody(CHUNK.file, CHUNK.blocks)]))
    for candidate in (mutate_bytes(data, mutations), random_data):
        with contextlib.suppress(ProtocolError):
            assert isinstance(decode_message(candidate), Message)


def test_deeply_nested_message_is_refused() -> None:
    data = msgspec.msgpack.encode({"type": "FilesStored", "unknown": None})
    with pytest.raises(ProtocolError):
        decode_message(data[:-1] + b"\x91" * 1_000_000 + b"\xc0")


def test_decompression_past_the_message_limit_is_refused() -> None:
    with pytest.raises(ProtocolError, match="decompressed size out of range"):
        fragments.decompress_message(zstandard.compress(bytes(MAX_MESSAGE_BYTES + 1)))


def test_only_compressible_messages_are_compressed() -> None:
    assert fragments.compress_message(random.Random(0).randbytes(5000)) is None
    assert fragments.decompress_message(fragments.compress_message(b"R22_S11" * 500)) == b"R22_S11" * 500


def test_fragment_with_an_index_beyond_its_count_is_refused() -> None:
    with pytest.raises(ProtocolError, match="index=2 count=2"):
        fragments.Reassembler().add_fragment(create_fragment(b"abc", 2, 2), b"xx", 0.0)


@without_deadline
@given(MUTATIONS, st.sampled_from([0, 11, 100, 20_000]))
def test_corrupted_fragment_never_yields_other_bytes(mutations: dict[int, int], size: int) -> None:
    body, reassembler = random.Random(0).randbytes(20_000), fragments.Reassembler()
    intact, corrupted = map(bytes, fragments.split_body(body, is_raced=True))
    with contextlib.suppress(ProtocolError):
        reassembler.add_fragment(create_fragment(body, 0, 2), intact[:size], 0.0)
        payload = mutate_bytes(corrupted, mutations)[:size]
        assert reassembler.add_fragment(create_fragment(body, 1, 2), payload, 0.0) == body


def test_reassembly_past_the_message_limit_is_refused() -> None:
    reassembler, payload = fragments.Reassembler(), bytes(MAX_PAYLOAD_BYTES)
    with pytest.raises(ProtocolError, match="message too large"):
        for index in range(MAX_MESSAGE_BYTES // len(payload) + 1):
            reassembler.add_fragment(create_fragment(b"", index, 1000), payload, 0.0)


def test_oldest_incomplete_message_is_dropped_at_the_memory_limit() -> None:
    reassembler, payload = fragments.Reassembler(), bytes(MAX_PAYLOAD_BYTES)
    reassembler.add_fragment(create_fragment(b"ab", 0, 2), b"a", 0.0)
    for index in range(100):
        reassembler.add_fragment(create_fragment(bytes([index]), 0, 2), payload, 0.0)
    assert reassembler.add_fragment(create_fragment(b"ab", 1, 2), b"b", 0.0) is None
    assert reassembler.add_fragment(create_fragment(b"ab", 0, 2), b"a", 0.0) == b"ab"


def test_complete_message_evicts_an_expired_incomplete_one() -> None:
    reassembler = fragments.Reassembler()
    reassembler.add_fragment(create_fragment(b"ab", 0, 2), b"a", 0.0)
    assert reassembler.add_fragment(create_fragment(b"c", 0, 1), b"c", 121.0) == b"c"
    assert not reassembler._partials
