"""The checksummed disk form of any model value: version byte, BLAKE3 digest, compressed MessagePack."""

import threading
from typing import TypeVar

import msgspec
import zstandard
from blake3 import blake3

from polaris_relay.model.errors import CorruptDataError

_VERSION_PREFIX = b"\x01"
_CHECKSUM_BYTES = 16
_HEADER_BYTES = len(_VERSION_PREFIX) + _CHECKSUM_BYTES
_RAW_FRAME_HEADER = zstandard.FRAME_HEADER + b"\xa0"
"""RFC 8878, section 3.1.1: a single segment with a content size of four bytes. One raw block follows."""
_MAX_RAW_BYTES = 1024
"""Calling the compressor releases the interpreter lock, which costs more than a small record could gain."""

T = TypeVar("T")


class _ZstandardContexts(threading.local):
    """Creating a context takes longer than a small frame does, and a context is not thread-safe."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(level=1)
        self.fast_compressor = zstandard.ZstdCompressor(level=-5)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _ZstandardContexts()


def decompress_frame(frame: bytes) -> bytes:
    """Raises ZstdError if the Zstandard `frame` is invalid."""
    return _contexts.decompressor.decompress(frame)


def _create_header(body: bytes) -> bytes:
    return _VERSION_PREFIX + blake3(body).digest(_CHECKSUM_BYTES)


def encode_record(value: object, *, is_fast: bool = False) -> bytes:
    """`is_fast` is for a small or an already compressed value, which entropy coding hardly shrinks."""
    data = msgspec.msgpack.encode(value)
    if is_fast and len(data) <= _MAX_RAW_BYTES:
        body = (
            _RAW_FRAME_HEADER
            + len(data).to_bytes(4, "little")
            + (len(data) << 3 | 1).to_bytes(3, "little")
            + data
        )
    else:
        body = (_contexts.fast_compressor if is_fast else _contexts.compressor).compress(data)
    return _create_header(body) + body


def decode_record(data: bytes, record_type: type[T]) -> T:
    """Decode the output of `encode_record`. Raises CorruptDataError if any bit of `data` has changed."""
    header, body = data[:_HEADER_BYTES], data[_HEADER_BYTES:]
    if header != _create_header(body):
        raise CorruptDataError(f"record checksum mismatch: type={record_type.__name__} size={len(data)}")
    try:
        return msgspec.msgpack.decode(decompress_frame(body), type=record_type)
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise CorruptDataError(f"undecodable record: type={record_type.__name__}: {error}") from error
