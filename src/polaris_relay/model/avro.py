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
MAX_BLOCK_BYTES = 8 * 1024**3
"""Exceeds a million alerts with the longest names, five matches each, and 2 GiB of extra fields."""
_MAX_VARINT_BYTES = 10
_compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
_fast_compressor = zstandard.ZstdCompressor(level=-1, write_checksum=True)


class Codec(enum.StrEnum):
    DEFLATE = "deflate"
    """Every Avro reader supports it."""
    ZSTANDARD = "zstandard"


def encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    encoded.append(value)
    return bytes(encoded)


def decode_varint(data: bytes | bytearray, offset: int) -> tuple[int, int]:
    """Return the value at `offset` and the offset after it. Raises IndexError if `data` ends first."""
    value = 0
    for index in range(_MAX_VARINT_BYTES):
        byte = data[offset + index]
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, offset + index + 1
    raise ProtocolError(f"varint is longer than {_MAX_VARINT_BYTES} bytes: offset={offset}")


@lru_cache(maxsize=1024)
def encode_long(value: int) -> bytes:
    """Encode a non-negative `value` as an Avro long."""
    return encode_varint(value << 1)


def decode_long(data: bytes | bytearray, offset: int) -> tuple[int, int]:
    """Like `decode_varint`, for a non-negative Avro long."""
    value, next_offset = decode_varint(data, offset)
    if value & 1:
        raise ProtocolError(f"unexpected negative Avro long: offset={offset}")
    return value >> 1, next_offset


def encode_string(text: str) -> bytes:
    data = text.encode()
    return encode_long(len(data)) + data


def encode_optional_bytes(data: bytes | None) -> bytes:
    """Encode a value of the union ["null", "bytes"] or ["null", "string"]."""
    return encode_long(0) if data is None else encode_long(1) + encode_long(len(data)) + data


def encode_block(record: bytes, codec: Codec, deflate_level: int = 1, *, is_fast: bool = False) -> bytes:
    """Compress `record` into one container block. Not thread-safe: the compression context is shared.

    With `is_fast`, Zstandard omits the entropy coding.
    """
    if codec is Codec.ZSTANDARD:
        body = (_fast_compressor if is_fast else _compressor).compress(record)
    else:
        body = zlib.compress(record, deflate_level, wbits=-zlib.MAX_WBITS)
    return frame_block(body)


def frame_block(body: bytes) -> bytes:
    """Return the container block whose one compressed record is `body`."""
    return b"".join((encode_long(1), encode_long(len(body)), body, SYNC_MARKER))


def get_block_body(block: bytes) -> memoryview:
    """The inverse of `frame_block`."""
    return memoryview(block)[decode_long(block, 1)[1] : -len(SYNC_MARKER)]


def _take_short_blocks(data: bytes, blocks: list[bytes]) -> int:
    """Append the leading bodies of under 8,192 bytes to `blocks`, and return the offset after their blocks.

    This takes a third of the time of the general method, which handles all other blocks and reports errors.
    """
    offset, last_offset = 0, len(data) - len(SYNC_MARKER)
    while offset < last_offset and data[offset] == 2:  # The record count 1.
        start, zigzag_size = offset + 2, data[offset + 1]
        if zigzag_size > 0x7F:
            start, zigzag_size = start + 1, zigzag_size - 0x80 + (data[start] << 7)
        stop = start + (zigzag_size >> 1)
        if zigzag_size & 0x4001 or not data.startswith(SYNC_MARKER, stop):  # It is negative or longer.
            break
        blocks.append(data[start:stop])
        offset = stop + len(SYNC_MARKER)
    return offset


class BlockSplitter:
    """Splits a container into one-record blocks."""

    def __init__(self) -> None:
        self._buffer = bytearray()
        self.header = b""
        """The container header without its sync marker. It is empty until it is complete."""

    @property
    def has_partial_block(self) -> bool:
        return bool(self._buffer)

    def split_blocks(self, data: bytes | memoryview) -> list[bytes]:
        """Return the compressed body of each block that `data` completes."""
        blocks: list[bytes] = []
        if self.header and not self._buffer and isinstance(data, bytes):
            data = data[_take_short_blocks(data, blocks) :]
        if data:
            self._buffer += data
            if not self.header:
                self._take_header()
            blocks += iter(self._take_block, None) if self.header else ()
        return blocks

    def _take_header(self) -> None:
        marker_offset = self._buffer.find(SYNC_MARKER)
        if not b"Obj\x01".startswith(self._buffer[:4]) or (marker_offset < 0 and len(self._buffer) > 2**16):
            raise ProtocolError(f"expected an Avro container: first_bytes={bytes(self._buffer[:16])!r}")
        if marker_offset >= 0:
            self.header = bytes(self._buffer[:marker_offset])
            del self._buffer[: marker_offset + len(SYNC_MARKER)]

    def _take_block(self) -> bytes | None:
        try:
            record_count, offset = decode_long(self._buffer, 0)
            size, offset = decode_long(self._buffer, offset)
        except IndexError:
            return None
        if record_count != 1 or size > MAX_BLOCK_BYTES:
            raise ProtocolError(
                f"expected one record of at most {MAX_BLOCK_BYTES} bytes in an Avro block: "
                f"record_count={record_count} size={size}"
            )
        stop = offset + size
        if len(self._buffer) < stop + len(SYNC_MARKER):
            return None
        if not self._buffer.startswith(SYNC_MARKER, stop):
            raise ProtocolError(f"Avro block has no sync marker: size={size}")
        body = bytes(memoryview(self._buffer)[offset:stop])
        del self._buffer[: stop + len(SYNC_MARKER)]
        return body
