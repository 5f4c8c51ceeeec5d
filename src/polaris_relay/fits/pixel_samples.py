"""Reads a few pixels of a FITS file, which show whether tile compression has made it from another file.

The client's package has neither astropy nor numba. See FITS standard 4.0, section 10.
"""

import contextlib
import math
import os
import re
import struct
import zlib
from io import BufferedIOBase
from pathlib import Path

from polaris_relay.fits.files import iterate_images
from polaris_relay.fits.header import Header
from polaris_relay.model.pixel_sample import MIN_SAMPLE_VALUES, PixelSample

_SAMPLE_COUNT = 64
"""Without noise, two dithered exposures agree in one pixel with a probability of 0.75, and in all 1e-8."""
_MAX_FIRST_COLUMN = 96
"""The sample starts after the usual prescan columns, and early enough to decode only a part of one tile."""
_DITHER_MODULUS, _DITHER_COUNT = 2**31 - 1, 10_000
_MAX_RESERVED_VALUE = -2_147_483_646
"""Quantized values up to this one stand for NaN or for an exact zero."""
_PIXEL_FORMATS = {8: "B", 16: "h", 32: "i", 64: "q", -32: "f", -64: "d"}
_COLUMN_FORMATS = {"P": "2i", "Q": "2q", "D": "d", "E": "f", "J": "i", "K": "q"}
_DECODING_ERRORS = (EOFError, ValueError, LookupError, OverflowError, struct.error, zlib.error)
_MAX_GZIP_TILE_BYTES = 8 * 1024**2
_GZIP_CODECS = ("GZIP_1", "GZIP_2")
_RICE_CODECS = ("RICE_1", "RICE_ONE")
_RICE_CODES = {1: (3, 6), 2: (4, 14), 4: (5, 25)}
"""By BYTEPIX, the bit count of a block's code, and the split position that marks uncoded differences."""


def read_pixel_sample(path: Path) -> PixelSample | None:
    """Return None if the pixels are nearly constant, or in tiles other than rows with Rice or gzip coding."""
    with contextlib.suppress(*_DECODING_ERRORS):
        for header, file in iterate_images(path):
            is_tiled = header.get_text("ZIMAGE") == "T"
            sample = _read_tile_sample(header, file) if is_tiled else _read_plain_sample(header, file)
            values = set(filter(math.isfinite, sample.values if sample else ()))
            return sample if len(values) >= MIN_SAMPLE_VALUES else None
    return None


def _locate_sample(axes: list[int]) -> tuple[int, range]:
    """Return the row index and the column indexes."""
    first_column = min(_MAX_FIRST_COLUMN, max(0, axes[0] - _SAMPLE_COUNT) // 2)
    return math.prod(axes[1:]) // 2, range(first_column, min(first_column + _SAMPLE_COUNT, axes[0]))


def _read_values(file: BufferedIOBase, value_format: str) -> tuple[int, ...]:
    return struct.unpack(f">{value_format}", file.read(struct.calcsize(f">{value_format}")))


def _read_scaling(header: Header) -> tuple[float, float]:
    return header.get_number("BSCALE") or 1.0, header.get_number("BZERO") or 0.0


def _read_plain_sample(header: Header, file: BufferedIOBase) -> PixelSample:
    axes, pixel_bits = header.get_axes("NAXIS"), int(header.get_number("BITPIX") or 0)
    row, columns = _locate_sample(axes)
    file.seek((row * axes[0] + columns.start) * abs(pixel_bits) // 8, os.SEEK_CUR)
    scale, zero = _read_scaling(header)
    values = _read_values(file, f"{len(columns)}{_PIXEL_FORMATS[pixel_bits]}")
    return PixelSample(tuple(value * scale + zero for value in values))


def _has_decodable_tiles(header: Header) -> bool:
    """Whether each tile is one row, with Rice or gzip coding."""
    axes, (_, tile_count) = header.get_axes("ZNAXIS"), header.get_axes("NAXIS")
    has_row_tiles = header.get_count("ZTILE1", axes[0]) == axes[0] and tile_count == math.prod(axes[1:])
    return has_row_tiles and header.get_text("ZCMPTYPE") in (*_RICE_CODECS, *_GZIP_CODECS)


def _read_tile_sample(header: Header, file: BufferedIOBase) -> PixelSample | None:
    if not _has_decodable_tiles(header):
        return None
    axes, (row_bytes, tile_count) = header.get_axes("ZNAXIS"), header.get_axes("NAXIS")
    (row, columns), table_offset = _locate_sample(axes), file.tell()
    file.seek(table_offset + row * row_bytes)
    cells = {}
    for number in range(1, header.get_count("TFIELDS") + 1):
        type_code = re.sub("^1", "", header.get_text(f"TFORM{number}") or "")[0]
        cells[header.get_text(f"TTYPE{number}")] = _read_values(file, _COLUMN_FORMATS[type_code])
    tile_bytes, tile_offset = cells["COMPRESSED_DATA"]
    if tile_bytes <= 0 or not 0 <= tile_offset < header.data_bytes:
        return None
    file.seek(table_offset + header.get_count("THEAP", row_bytes * tile_count) + tile_offset)
    parameters = {header.get_text(f"ZNAME{number}"): f"ZVAL{number}" for number in range(1, 5)}
    is_quantized = "ZSCALE" in cells and cells["ZSCALE"][0] != 0
    if (codec := header.get_text("ZCMPTYPE")) in _GZIP_CODECS:
        is_float = (header.get_number("ZBITPIX") or 0) < 0 and not is_quantized
        tile = file.read(min(tile_bytes, _MAX_GZIP_TILE_BYTES))
        values = _decode_gzip_pixels(tile, axes[0], columns, is_shuffled=codec == "GZIP_2", is_float=is_float)
    else:
        values = _decode_rice_prefix(
            file.read(min(tile_bytes, 16 * columns.stop)),
            columns.stop,
            header.get_count(parameters.get("BLOCKSIZE", ""), 32) or 32,
            header.get_count(parameters.get("BYTEPIX", ""), 4),
        )[columns.start :]
    scale, zero = (cells["ZSCALE"][0], cells["ZZERO"][0]) if is_quantized else _read_scaling(header)
    offsets = _list_dither_offsets(header, row, columns) if is_quantized else [0.0] * len(columns)
    pixels = (
        (value + offset) * scale + zero if value > _MAX_RESERVED_VALUE else math.nan
        for value, offset in zip(values, offsets, strict=True)
    )
    return PixelSample(tuple(pixels), abs(scale) if is_quantized else 0.0, is_tiled=True)


def _list_dither_offsets(header: Header, tile_index: int, columns: range) -> list[float]:
    """Return what a decoder adds to the quantized values. See FITS standard 4.0, appendix I."""
    if not (header.get_text("ZQUANTIZ") or "").startswith("SUBTRACTIVE_DITHER"):
        return [0.0] * len(columns)

    def get_random_number(index: int) -> float:
        return pow(16807, index + 1, _DITHER_MODULUS) / _DITHER_MODULUS

    seed = int(header.get_number("ZDITHER0") or 1)
    first_index = int(500 * get_random_number((tile_index + seed - 1) % _DITHER_COUNT))
    return [0.5 - get_random_number(first_index + column) for column in columns]


def _decode_gzip_pixels(
    tile: bytes, pixel_count: int, columns: range, *, is_shuffled: bool, is_float: bool
) -> list[int]:
    """A shuffled tile has the first bytes of all its pixels, then the second bytes, and so on."""
    data = zlib.decompressobj(zlib.MAX_WBITS | 32).decompress(tile, _MAX_GZIP_TILE_BYTES)
    if not data or not pixel_count or len(data) % pixel_count:
        raise ValueError(f"gzip tile has {len(data)} bytes for pixel_count={pixel_count}")
    pixel_bytes = len(data) // pixel_count
    value_format = ">" + _PIXEL_FORMATS[(-8 if is_float else 8) * pixel_bytes]
    pixels = (
        data[column::pixel_count] if is_shuffled else data[column * pixel_bytes : (column + 1) * pixel_bytes]
        for column in columns
    )
    return [struct.unpack(value_format, pixel)[0] for pixel in pixels]


def _decode_rice_prefix(tile: bytes, pixel_count: int, block_size: int, pixel_bytes: int) -> list[int]:
    """Return the first `pixel_count` values of `tile`. Raises ValueError if it has fewer."""
    bits, position = "".join(f"{byte:08b}" for byte in tile), 0

    def read_bits(bit_count: int) -> int:
        nonlocal position
        if (position := position + bit_count) > len(bits):
            raise ValueError(f"Rice tile has fewer than pixel_count={pixel_count} values")
        return int(bits[position - bit_count : position] or "0", 2)

    (code_bits, uncoded_split), pixel_bits = _RICE_CODES[pixel_bytes], 8 * pixel_bytes
    sign_offset = 0 if pixel_bytes == 1 else 1 << pixel_bits - 1
    value, split, values = read_bits(pixel_bits), 0, []
    for index in range(pixel_count):
        if index % block_size == 0:
            split = read_bits(code_bits) - 1
        difference = 0
        if split == uncoded_split:
            difference = read_bits(pixel_bits)
        elif split >= 0:
            zero_count = bits.index("1", position) - position
            position += zero_count + 1
            difference = zero_count << split | read_bits(split)
        value += ~(difference >> 1) if difference & 1 else difference >> 1
        values.append((value + sign_offset) % (1 << pixel_bits) - sign_offset)
    return values
