"""Decoder for RICE_1 tiles (FITS standard 4.0, section 10.4.1).

A tile is its first pixel followed by blocks of zigzag-coded pixel differences. Each block starts with a code
that gives the number of low bits per difference; the high bits are unary.

The decoders of astropy and imagecodecs read one byte at a time and would use the whole CPU budget of a
detector. This one reads 64 bits at a time. See journal/rice-decoding.md.
"""

from collections.abc import Callable
from typing import cast

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros
from numpy import int64, uint64
from numpy.typing import NDArray

from polaris_relay.pipeline.jit import compile_loop

PADDING_BYTES = 8
"""Bytes that must follow the last tile in the heap, so that every 64-bit load is in bounds."""
_WINDOW_BITS = 56
"""Bits of a 64-bit load that are valid at any bit position."""

_count_leading_zeros = cast(Callable[[uint64], uint64], leading_zeros)


@compile_loop
def _load_window(heap: NDArray[np.uint8], bit_position: int64) -> uint64:
    """Return the bits from `bit_position`, left-aligned. Past the end of `heap`, all bits are 1."""
    start = uint64(bit_position >> 3)
    if start + uint64(8) > uint64(heap.size):
        return ~uint64(0)
    window = uint64(0)
    for index in range(8):
        window = (window << uint64(8)) | uint64(heap[start + uint64(index)])
    return window << uint64(bit_position & 7)


@compile_loop
def _get_high_bits(window: uint64, bit_count: int | int64) -> int64:
    # Two shifts, because a shift by 64 is undefined when bit_count is 0.
    return int64((window >> uint64(1)) >> uint64(63 - bit_count))


@compile_loop
def _take_code(window: uint64, low_bits: int64) -> tuple[int64, int64, uint64]:
    """Return the first code of `window`, its length and the bits after it. Valid if the code fits."""
    zeros = int64(_count_leading_zeros(window))
    length = zeros + (low_bits + 1)
    # The 1 that ends the unary part counts as one of its zeros.
    code = ((zeros - 1) << low_bits) + int64(window >> uint64(-length & 63))
    return code, length, window << uint64(length & 63)


@compile_loop
def _decode_codes(
    heap: NDArray[np.uint8], position: int64, pixel_bits: int, block_size: int, codes: NDArray[np.uint32]
) -> int64:
    """Fill `codes` with the zigzag-coded differences at bit `position`. Return the position after them."""
    header_bits, raw_marker = (5, 25) if pixel_bits == 32 else (4, 14) if pixel_bits == 16 else (3, 6)
    # Unsigned indexes spare numba's test for negative ones.
    one, two = uint64(1), uint64(2)
    for start in range(0, codes.size, block_size):
        index, stop = uint64(start), uint64(min(start + block_size, codes.size))
        low_bits = _get_high_bits(_load_window(heap, position), header_bits) - 1
        position += header_bits
        while index < stop and not 0 <= low_bits < raw_marker:
            bit_count = 0 if low_bits < 0 else pixel_bits
            codes[index] = _get_high_bits(_load_window(heap, position), bit_count)
            index, position = index + one, position + bit_count
        while index < stop:
            # The fast path takes three codes from one load.
            while index + two < stop:
                first, first_bits, window = _take_code(_load_window(heap, position), low_bits)
                second, second_bits, window = _take_code(window, low_bits)
                third, third_bits, _ = _take_code(window, low_bits)
                if first_bits + second_bits + third_bits > _WINDOW_BITS:
                    break
                codes[index], codes[index + one], codes[index + two] = first, second, third
                index, position = index + one + two, position + first_bits + second_bits + third_bits
            if index < stop:
                start_position = position
                while _get_high_bits(_load_window(heap, position), _WINDOW_BITS) == 0:
                    position += _WINDOW_BITS
                position += int64(_count_leading_zeros(_load_window(heap, position)))
                low = _get_high_bits(_load_window(heap, position + 1), low_bits)
                codes[index] = ((position - start_position) << low_bits) | low
                index, position = index + one, position + 1 + low_bits
    return position


@compile_loop
def decode_tiles(
    heap: NDArray[np.uint8],
    descriptors: NDArray[int64],
    tile_size: int,
    pixel_bits: int,
    block_size: int,
    zero: int,
    pixels: NDArray[np.float32],
) -> int:
    """Decode consecutive tiles of `tile_size` pixels into the flat array `pixels`, adding `zero` (BZERO).

    `descriptors` has one (size, offset) row per tile. Returns the index of the first tile that needs more
    bytes than its size, or -1.
    """
    buffer = np.empty(tile_size, np.uint32)
    mask = (1 << pixel_bits) - 1
    sign_bit = 0 if pixel_bits == 8 else 1 << (pixel_bits - 1)
    for tile_index in range(len(descriptors)):
        size, offset = descriptors[tile_index, 0], descriptors[tile_index, 1]
        tile = pixels[tile_index * tile_size : (tile_index + 1) * tile_size]
        codes = buffer[: tile.size]
        if _decode_codes(heap, 8 * offset + pixel_bits, pixel_bits, block_size, codes) > 8 * (offset + size):
            return tile_index
        value = _get_high_bits(_load_window(heap, 8 * offset), pixel_bits) + sign_bit
        # Separate loops, so that the compiler vectorizes the first and the last.
        for index in range(tile.size):
            code = int64(codes[index])
            codes[index] = (code >> 1) ^ -(code & 1)
        for index in range(tile.size):
            value += codes[index]
            codes[index] = value
        for index in range(tile.size):
            tile[index] = np.float64(np.uint32(codes[index] & mask)) + (zero - sign_bit)
    return -1
