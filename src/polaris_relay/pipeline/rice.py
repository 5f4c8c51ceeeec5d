"""Decoder for RICE_1 tiles (FITS standard 4.0, section 10.4.1).

A tile is its first pixel followed by blocks of zigzag-coded pixel differences. Each block starts with a code
that gives the number of low bits per difference; the high bits are unary.

The decoders of astropy and imagecodecs read one byte at a time and would use the whole CPU budget of a
detector. This one reads 64 bits at a time. See journal/rice-decoding.md.
"""

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros
from numpy import int64, uint64
from numpy.typing import NDArray

from polaris_relay.pipeline.jit import compile_loop

PADDING_BYTES = 8
"""Bytes that must follow the last tile in the heap, so that every 64-bit load is in bounds."""
_WINDOW_BITS = 56
"""Bits of a 64-bit load that are valid at any bit position."""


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
def _read_long_code(heap: NDArray[np.uint8], position: int64, low_bits: int64) -> tuple[int64, int64]:
    """Return a code of any length and the bit position after it."""
    start = position
    while _get_high_bits(_load_window(heap, position), 1) == 0:
        position += 1
    low = _get_high_bits(_load_window(heap, position + 1), low_bits)
    return ((position - start) << low_bits) | low, position + 1 + low_bits


@compile_loop
def _decode_codes(
    heap: NDArray[np.uint8], position: int64, pixel_bits: int, block_size: int, codes: NDArray[np.uint32]
) -> int64:
    """Fill `codes` with the zigzag-coded differences at bit `position`. Return the position after them."""
    header_bits, raw_marker = (5, 25) if pixel_bits == 32 else (4, 14) if pixel_bits == 16 else (3, 6)
    one = uint64(1)
    for start in range(0, codes.size, block_size):
        # Unsigned indexes spare numba's test for negative ones.
        index, stop = uint64(start), uint64(min(start + block_size, codes.size))
        low_bits = _get_high_bits(_load_window(heap, position), header_bits) - 1
        position += header_bits
        while index < stop:
            window = _load_window(heap, position)
            if low_bits < 0:
                codes[index] = 0
            elif low_bits >= raw_marker:
                codes[index] = _get_high_bits(window, pixel_bits)
                position += pixel_bits
            else:
                first_zeros = int64(leading_zeros(window))
                first_bits = first_zeros + low_bits + 1
                rest = window << uint64(first_bits & 63)
                second_zeros = int64(leading_zeros(rest))
                second_bits = second_zeros + low_bits + 1
                if first_bits + second_bits <= _WINDOW_BITS and index + one < stop:
                    # The 1 that ends the unary part counts as one of its zeros.
                    codes[index] = ((first_zeros - 1) << low_bits) + int64(window >> uint64(64 - first_bits))
                    index += one
                    codes[index] = ((second_zeros - 1) << low_bits) + int64(rest >> uint64(64 - second_bits))
                    position += first_bits + second_bits
                else:
                    codes[index], position = _read_long_code(heap, position, low_bits)
            index += one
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
        for index in range(tile.size):
            code = int64(codes[index])
            value += (code >> 1) ^ -(code & 1)
            tile[index] = (value & mask) + (zero - sign_bit)
    return -1
