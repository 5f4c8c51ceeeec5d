"""Writes int32 images as Rice-compressed FITS, faster than astropy and without holding the GIL."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from polaris_relay.fits.header import CardValue, format_hdu
from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop

_BLOCK_PIXELS = 32
_BLOCK_HEADER_BITS = 5
_RAW_MARKER = 25
"""The count of low bits that marks a block of uncoded 32-bit differences."""


@compile_loop
def _append_bits(
    words: NDArray[np.uint32], position: int, pending: int, value: int, bit_count: int
) -> tuple[int, int]:
    """Append at most 32 bits at bit `position`. `pending` ends with the bits so far. Return both, updated."""
    pending = (pending << bit_count) | value
    end = position + bit_count
    words[np.uint64(position >> 5)] = pending >> (end & 31)
    # This overwrites the same word unless that word is now complete.
    words[np.uint64(end >> 5)] = pending << (32 - (end & 31))
    return end, pending


@compile_loop
def _encode_rows(pixels: Pixels, words: NDArray[np.uint32], descriptors: NDArray[np.int32]) -> int:
    """Encode each row as one tile, and set its (size, offset) in `descriptors`. Return the total size."""
    codes = np.empty(_BLOCK_PIXELS, np.int64)
    position = pending = 0
    for row in range(len(pixels)):
        offset, previous = position // 8, int(pixels[row, 0])
        position, pending = _append_bits(words, position, pending, previous & 0xFFFFFFFF, 32)
        for start in range(0, pixels.shape[1], _BLOCK_PIXELS):
            block = pixels[row, start : start + _BLOCK_PIXELS]
            total = low_bits = 0
            for index in range(block.size):
                difference, previous = int(block[index]) - previous, int(block[index])
                codes[index] = (difference << 1) ^ (difference >> 63)
                total += codes[index]
            while low_bits < _RAW_MARKER and block.size << (low_bits + 1) <= total:
                low_bits += 1
            position, pending = _append_bits(words, position, pending, low_bits + 1, _BLOCK_HEADER_BITS)
            for index in range(block.size):
                code, bit_count = codes[index], 32
                if low_bits < _RAW_MARKER:
                    bit_count = (code >> low_bits) + 1 + low_bits
                    code = (1 << low_bits) | (code & ((1 << low_bits) - 1))
                while bit_count > 32:
                    position, pending = _append_bits(words, position, pending, 0, 1)
                    bit_count -= 1
                position, pending = _append_bits(words, position, pending, code, bit_count)
        position, pending = _append_bits(words, position, pending, 0, -position % 8)
        descriptors[row, 0], descriptors[row, 1] = position // 8 - offset, offset
    return position // 8


def encode_rice_file(
    pixels: Pixels, primary_cards: Mapping[str, CardValue], image_cards: Mapping[str, CardValue]
) -> list[bytes]:
    """Return the two HDUs of a file. `pixels` are truncated to integers, and must be within +-2**30."""
    height, width = pixels.shape
    words = np.empty(height * (width + width // _BLOCK_PIXELS + 3), np.uint32)
    descriptors = np.empty((height, 2), np.int32)
    heap_bytes = _encode_rows(pixels, words, descriptors)
    heap = words[: heap_bytes // 4 + 1].astype(">u4").view(np.uint8)[:heap_bytes]
    table_cards: dict[str, CardValue] = {
        "XTENSION": "BINTABLE",
        "BITPIX": 8,
        "NAXIS": 2,
        "NAXIS1": 8,
        "NAXIS2": height,
        "PCOUNT": heap_bytes,
        "GCOUNT": 1,
        "TFIELDS": 1,
        "TTYPE1": "COMPRESSED_DATA",
        "TFORM1": f"1PB({descriptors[:, 0].max()})",
        "ZIMAGE": True,
        "ZTENSION": "IMAGE",
        "ZBITPIX": 32,
        "ZNAXIS": 2,
        "ZNAXIS1": width,
        "ZNAXIS2": height,
        "ZPCOUNT": 0,
        "ZGCOUNT": 1,
        "ZTILE1": width,
        "ZTILE2": 1,
        "ZCMPTYPE": "RICE_1",
        "ZNAME1": "BLOCKSIZE",
        "ZVAL1": _BLOCK_PIXELS,
        "ZNAME2": "BYTEPIX",
        "ZVAL2": 4,
    }
    return [
        format_hdu({"SIMPLE": True, "BITPIX": 8, "NAXIS": 0, "EXTEND": True, **primary_cards}),
        format_hdu({**table_cards, **image_cards}, descriptors.astype(">i4").tobytes(), heap.data),
    ]
