"""Encrypted frames: the documented format, and what a receiver does with a stream that was altered."""

import hmac
import os

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from polaris_relay.model.errors import ProtocolError
from polaris_relay.runtime import encryption, framing
from polaris_relay.runtime.encryption import TAG_BYTES, create_codecs, create_stream_secret
from polaris_relay.runtime.framing import PREFIX, RawFrame

SECRET = bytes(range(32))
FRAMES = [RawFrame(b"head-0", b"payload-0", 7), RawFrame(b"head-1", b"payload-1", 8), RawFrame(b"head-2")]
PAYLOAD_OFFSET = PREFIX.size + len(b"head-0") + TAG_BYTES


def encrypt_frames(frames=FRAMES, secret=SECRET, *, is_dialer=True):
    encoder, _ = create_codecs(secret, is_dialer=is_dialer)
    return [b"".join(encoder.encode_frame(frame)) for frame in frames]


def decrypt_stream(data, read_bytes=2**30):
    """Return the frames that the acceptor delivers, and whether it then refuses the stream."""
    (_, decoder), frames = create_codecs(SECRET, is_dialer=False), []
    try:
        while data:
            byte_count = min(len(decoder.get_buffer()), len(data), read_bytes)
            decoder.get_buffer()[:byte_count], data = data[:byte_count], data[byte_count:]
            if frame := decoder.consume_bytes(byte_count):
                frames.append(frame)
    except ProtocolError:
        return frames, True
    return frames, False


def expand_secret(secret, label):
    """HKDF-Expand of RFC 5869, for one block of output."""
    return hmac.digest(secret, label + b"\x01", "sha256")


@pytest.mark.parametrize("read_bytes", [1, 7, 2**30])
def test_frames_round_trip_in_reads_of_any_size(read_bytes):
    assert decrypt_stream(b"".join(encrypt_frames()), read_bytes) == (FRAMES, False)


@pytest.mark.parametrize(
    ("is_dialer", "label"), [(True, b"polaris 1 dialer"), (False, b"polaris 1 acceptor")]
)
@pytest.mark.parametrize("limit", [("MAX_RECORDS_PER_KEY", 3), ("MAX_BYTES_PER_KEY", 29)])
def test_records_follow_the_documented_format_and_key_schedule(monkeypatch, is_dialer, label, limit):
    monkeypatch.setattr(encryption, *limit)
    secret = expand_secret(SECRET, label)
    first, second = (AESGCM(expand_secret(each, b"key")) for each in (secret, expand_secret(secret, b"next")))
    prefixes = [PREFIX.pack(1, 6, 9, 7), PREFIX.pack(1, 6, 9, 8), PREFIX.pack(1, 6, 0, 0)]
    nonces = [index.to_bytes(12, "big") for index in range(3)]
    assert encrypt_frames(is_dialer=is_dialer) == [
        prefixes[0]
        + first.encrypt(nonces[0], b"head-0", prefixes[0])
        + first.encrypt(nonces[1], b"payload-0", None),
        prefixes[1]
        + first.encrypt(nonces[2], b"head-1", prefixes[1])
        + second.encrypt(nonces[0], b"payload-1", None),
        prefixes[2] + second.encrypt(nonces[1], b"head-2", prefixes[2]),
    ]


def test_receiver_follows_key_changes(monkeypatch):
    monkeypatch.setattr(encryption, "MAX_BYTES_PER_KEY", 250_000)
    frames = [RawFrame(b"head", os.urandom(size)) for size in (100_000, 0, 70_000, 200_000, 1) * 4]
    assert decrypt_stream(b"".join(encrypt_frames(frames))) == (frames, False)


def test_no_altered_bit_is_delivered():
    first, second, third = encrypt_frames()
    for bit_index in range(8 * len(second)):
        altered = (int.from_bytes(second) ^ 1 << bit_index).to_bytes(len(second))
        # A larger length makes the receiver wait for more bytes, so the stream supplies them.
        filler = bytes(framing.MAX_PAYLOAD_BYTES if bit_index >= 8 * (len(second) - 9) else 0)
        assert decrypt_stream(first + altered + third + filler) == (FRAMES[:1], True)


@pytest.mark.parametrize(
    ("order", "delivered_count"),
    [([0, 0], 1), ([0, 1, 0], 2), ([1, 0], 0), ([0, 2], 1), ([1], 0)],
    ids=["replayed", "replayed-later", "reordered", "dropped", "first-dropped"],
)
def test_frame_out_of_sequence_is_refused(order, delivered_count):
    encrypted = encrypt_frames()
    assert decrypt_stream(b"".join(encrypted[index] for index in order)) == (FRAMES[:delivered_count], True)


def test_payload_of_another_frame_is_refused():
    first, second, _ = encrypt_frames()
    assert decrypt_stream(first[:PAYLOAD_OFFSET] + second[PAYLOAD_OFFSET:]) == ([], True)


def test_frame_of_another_stream_or_direction_is_refused():
    assert decrypt_stream(encrypt_frames(secret=create_stream_secret())[0]) == ([], True)
    assert decrypt_stream(encrypt_frames(is_dialer=False)[0]) == ([], True)


def test_truncated_frame_is_not_delivered():
    first, second, _ = encrypt_frames()
    for size in range(len(second)):
        assert decrypt_stream(first + second[:size]) == (FRAMES[:1], False)


@pytest.mark.parametrize(
    "sizes", [(0, 0), (framing.MAX_HEADER_BYTES + 1, 0), (1, framing.MAX_PAYLOAD_BYTES + 1)]
)
def test_sizes_are_checked_before_allocation(monkeypatch, sizes):
    monkeypatch.setattr(framing, "allocate_frame_memory", lambda size: pytest.fail(f"allocated: size={size}"))
    assert decrypt_stream(PREFIX.pack(1, *sizes, 0)) == ([], True)


@pytest.mark.parametrize("size", [0, 16, 33])
def test_secret_of_another_size_is_refused(size):
    with pytest.raises(ProtocolError, match="invalid stream secret"):
        create_codecs(bytes(size), is_dialer=False)
