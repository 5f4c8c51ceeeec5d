"""Avro primitives and container blocks (Avro 1.12 specification, "Object Container Files").

fastavro writes whole files and reads from blocking streams. A gateway instead encodes one block for many
connections, and a subscriber decodes blocks as their bytes arrive.
"""

import enum
import zlib
from functools import lru_cache

import zstandard

from polaris_relay.model.errors import ProtocolError

SYNC_MARKER = b"polaris-relay-v1"
"""The same in every stream, so that connections can share blocks."""
MAX_BLOCK_BYTES = 512 * 1024**2
_MAX_LONG_BYTES = 10
_compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)


class Codec(enum.StrEnum):
    DEFLATE = "deflate"
    """Every Avro reader supports it."""
    ZSTANDARD = "zstandard"


@lru_cache(maxsize=1024)
def encode_long(value: int) -> bytes:
    """Encode a non-negative `value` as a zigzag varint."""
    value <<= 1
    encoded = bytearray()
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    encoded.append(value)
    return bytes(encoded)


def decode_long(data: bytes | bytearray, offset: int) -> tuple[int, int]:
    """Return the non-negative value at `offset` and the offset after it. Raises IndexError if `data` ends."""
    value = 0
    for index in range(_MAX_LONG_BYTES):
        byte = data[offset + index]
        value |= (byte & 0x7F) << 7 * index
        if value & 1:
            break
        if byte < 0x80:
            return value >> 1, offset + index + 1
    raise ProtocolError(f"negative or overlong Avro integer: offset={offset}")


def encode_string(text: str) -> bytes:
    data = text.encode()
    return encode_long(len(data)) + data


def encode_block(records: bytes, codec: Codec, record_count: int = 1) -> bytes:
    """Compress `records` into one container block. Not thread-safe: the compression context is shared."""
    body = _compressor.compress(records) if codec is Codec.ZSTANDARD else zlib.compress(records, 1, wbits=-15)
    return b"".join((encode_long(record_count), encode_long(len(body)), body, SYNC_MARKER))


class BlockSplitter:
    """Splits a container into blocks incrementally. It skips the header, whose schema the route fixes."""

    def __init__(self) -> None:
        self._buffer = bytearray()
        self._has_header = False

    def split_blocks(self, data: bytes | memoryview) -> list[tuple[int, bytes]]:
        """Return the record count and compressed body of each block that `data` completes."""
        self._buffer += data
        self._has_header = self._has_header or self._skip_header()
        return list(iter(self._take_block, None)) if self._has_header else []

    def _skip_header(self) -> bool:
        marker_offset = self._buffer.find(SYNC_MARKER)
        if not b"Obj\x01".startswith(self._buffer[:4]) or (marker_offset < 0 and len(self._buffer) > 2**16):
            raise ProtocolError(f"expected an Avro container: first_bytes={bytes(self._buffer[:16])!r}")
        if marker_offset >= 0:
            del self._buffer[: marker_offset + len(SYNC_MARKER)]
        return marker_offset >= 0

    def _take_block(self) -> tuple[int, bytes] | None:
        try:
            record_count, offset = decode_long(self._buffer, 0)
            size, offset = decode_long(self._buffer, offset)
        except IndexError:
            return None
        if size > MAX_BLOCK_BYTES:
            raise ProtocolError(f"Avro block is too large: size={size} limit={MAX_BLOCK_BYTES}")
        stop = offset + size
        if len(self._buffer) < stop + len(SYNC_MARKER):
            return None
        if not self._buffer.startswith(SYNC_MARKER, stop):
            raise ProtocolError(f"Avro block has no sync marker: size={size}")
        body = bytes(memoryview(self._buffer)[offset:stop])
        del self._buffer[: stop + len(SYNC_MARKER)]
        return record_count, body
