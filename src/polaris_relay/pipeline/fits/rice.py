"""Decoder for RICE_1 tiles (FITS standard 4.0, section 10.4.1).

A tile is its first pixel followed by blocks of zigzag-coded pixel differences. Each block starts with a code
that gives the number of low bits per difference; the high bits are unary.

The decoders of astropy and imagecodecs read one byte at a time and would use the whole CPU budget of a
detector. The codes of one tile depend on each other, so this one decodes several tiles in step, one in each
SIMD lane. See journal/decisions/rice-decoding.md.
"""

import itertools
from collections.abc import Callable
from typing import cast

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros
from numpy import int64, uint32, uint64
from numpy.typing import NDArray

from polaris_relay.plugin.jit import compile_loop
from polaris_relay.plugin.simd import (
    convert_vector,
    count_leading_zeros,
    load_vector,
    prefetch_element,
    store_vector,
    transpose_square,
)

PADDING_BYTES = 8
"""Bytes that must follow the last tile in the heap, so that every 64-bit load is in bounds."""
_WINDOW_BITS = 56
"""Bits of a 64-bit load that are valid at any bit position."""
_CODES_PER_WINDOW = 3
_LANE_COUNT = 32
_SQUARE_SIDE = 16
_MIN_LANE_COUNT = 3
"""Fewer tiles are decoded faster one by one."""
_POSITION, _LOW_BITS, _WINDOW, _OVERFLOW = range(0, 4 * _LANE_COUNT, _LANE_COUNT)
"""Offsets in the state of the lanes."""
_PREFETCH_BYTES = 192
_REPEAT_COUNT = 8
"""A run of 16 equal pixels includes an aligned group of this many differences of 0."""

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
def _get_block_format(pixel_bits: int) -> tuple[int, int]:
    """Return the size of a block's header in bits, and the count of low bits that marks uncoded values."""
    return (5, 25) if pixel_bits == 32 else (4, 14) if pixel_bits == 16 else (3, 6)


@compile_loop
def _decode_block(heap: NDArray[np.uint8], position: int64, pixel_bits: int, codes: NDArray[uint32]) -> int64:
    """Fill `codes` from the block at bit `position`, whatever its kind. Return the position after it."""
    header_bits, raw_marker = _get_block_format(pixel_bits)
    low_bits = _get_high_bits(_load_window(heap, position), header_bits) - 1
    if low_bits > raw_marker:  # Invalid header: a position past every tile makes the caller refuse this one.
        return int64(8 * heap.size)
    position += header_bits
    is_coded = 0 <= low_bits < raw_marker
    bit_count = low_bits if is_coded else 0 if low_bits < 0 else pixel_bits
    for index in range(codes.size):
        start_position, high = position, int64(0)
        if is_coded:
            while _get_high_bits(_load_window(heap, position), _WINDOW_BITS) == 0:
                position += _WINDOW_BITS
            position += int64(_count_leading_zeros(_load_window(heap, position))) + 1
            high = position - start_position - 1
        codes[index] = (high << bit_count) | _get_high_bits(_load_window(heap, position), bit_count)
        position += bit_count
    return position


@compile_loop
def _decode_coded_blocks(
    heap: NDArray[np.uint8], state: NDArray[int64], count: int, codes: NDArray[uint32]
) -> None:
    """Decode `count` codes in each lane. They are invalid if that sets the lane's _OVERFLOW below 0."""
    low_bits = load_vector(state, _LOW_BITS, _LANE_COUNT) & 31
    zero = overflow = low_bits & 0
    for start in range(0, count, _CODES_PER_WINDOW):
        for lane in range(_LANE_COUNT):
            state[_WINDOW + lane] = _load_window(heap, state[_POSITION + lane])
        window, used_bits = load_vector(state, _WINDOW, _LANE_COUNT), zero
        for index in range(start, min(start + _CODES_PER_WINDOW, count)):
            zeros = count_leading_zeros(window)
            length = zeros + (low_bits + 1)
            # The 1 that ends the unary part counts as one of its zeros.
            code = ((zeros - 1) << low_bits) + (window >> ((zero - length) & 63))
            store_vector(codes, index * _LANE_COUNT, convert_vector(code, uint32))
            window <<= length & 63
            used_bits += length
        store_vector(state, _POSITION, load_vector(state, _POSITION, _LANE_COUNT) + used_bits)
        overflow |= zero + _WINDOW_BITS - used_bits
    store_vector(state, _OVERFLOW, overflow)


@compile_loop
def _copy_transposed(block: NDArray[np.float32], count: int, tiles: NDArray[np.float32], start: int) -> None:
    """Copy the first `count` rows of `block` to the columns of `tiles` from `start`. Overwrites `block`."""
    lane_count, tile_size = tiles.shape
    for first_lane in range(0, lane_count, _SQUARE_SIDE):
        for column in range(0, count, _SQUARE_SIDE):
            corner = column * _LANE_COUNT + first_lane
            transpose_square(block, corner, _LANE_COUNT, _SQUARE_SIDE)
            for row in range(min(_SQUARE_SIDE, lane_count - first_lane)):
                source, target = corner + row * _LANE_COUNT, (first_lane + row) * tile_size + start + column
                if column + _SQUARE_SIDE <= count:
                    # The processor's own prefetcher does not follow this many streams.
                    prefetch_element(tiles, target + _PREFETCH_BYTES // 4)
                    store_vector(tiles, target, load_vector(block, source, _SQUARE_SIDE))
                else:
                    for index in range(count - column):
                        tiles[first_lane + row, start + column + index] = block[source + index]


@compile_loop
def _decode_lanes(
    heap: NDArray[np.uint8],
    positions: NDArray[int64],
    pixel_bits: int,
    block_size: int,
    zero: int,
    tiles: NDArray[np.float32],
    has_repeats: NDArray[np.bool_],
) -> None:
    """Fill row i of `tiles` and of `has_repeats` from the tile at bit `positions[i]`; advance `positions`."""
    (lane_count, tile_size), (header_bits, raw_marker) = tiles.shape, _get_block_format(pixel_bits)
    mask, sign_bit = (1 << pixel_bits) - 1, 0 if pixel_bits == 8 else 1 << (pixel_bits - 1)
    state, codes = np.zeros(4 * _LANE_COUNT, int64), np.zeros(block_size * _LANE_COUNT, uint32)
    block, first_values = np.zeros(codes.size, np.float32), np.zeros(_LANE_COUNT, uint32)
    for lane in range(lane_count):
        first_values[lane] = _get_high_bits(_load_window(heap, positions[lane]), pixel_bits) + sign_bit
        positions[lane] += pixel_bits
    values = load_vector(first_values, 0, _LANE_COUNT)
    changes = repeats = values & 0
    for start in range(0, tile_size, block_size):
        count = min(block_size, tile_size - start)
        for lane in range(lane_count):
            prefetch_element(heap, (positions[lane] >> 3) + _PREFETCH_BYTES)
            state[_LOW_BITS + lane] = _get_high_bits(_load_window(heap, positions[lane]), header_bits) - 1
            state[_POSITION + lane], state[_OVERFLOW + lane] = positions[lane] + header_bits, -1
        if lane_count >= _MIN_LANE_COUNT:
            _decode_coded_blocks(heap, state, count, codes)
        for lane in range(lane_count):
            if 0 <= state[_LOW_BITS + lane] < raw_marker and state[_OVERFLOW + lane] >= 0:
                positions[lane] = state[_POSITION + lane]
            else:
                positions[lane] = _decode_block(
                    heap, positions[lane], pixel_bits, codes[lane::_LANE_COUNT][:count]
                )
        for index in range(0, count * _LANE_COUNT, _LANE_COUNT):
            code = load_vector(codes, index, _LANE_COUNT)
            differences = (code >> 1) ^ ((code & 0) - (code & 1))
            values += differences
            changes |= differences & mask
            if index % (_REPEAT_COUNT * _LANE_COUNT) == (_REPEAT_COUNT - 1) * _LANE_COUNT:
                repeats |= (changes - 1) & (changes ^ -1)  # The top bit is set only if `changes` is 0.
                changes = changes & 0
            exact = convert_vector(values & mask, np.float64) + (zero - sign_bit)
            store_vector(block, index, convert_vector(exact, np.float32))
        _copy_transposed(block, count, tiles, start)
    store_vector(first_values, 0, repeats >> 31)
    for lane in range(lane_count):
        has_repeats[lane] = first_values[lane]


def decode_tiles(
    heap: NDArray[np.uint8],
    descriptors: NDArray[int64],
    tile_size: int,
    pixel_bits: int,
    block_size: int,
    zero: int,
    pixels: NDArray[np.float32],
    has_repeats: NDArray[np.bool_],
) -> int:
    """Decode consecutive tiles of `tile_size` pixels into the flat array `pixels`, adding `zero` (BZERO).

    `descriptors` has one (size, offset) row per tile. Returns the index of the first tile whose codes do
    not end in its last byte, or -1. Sets `has_repeats` for at least each tile with a run of 16 equal pixels.
    """
    positions, whole_count = 8 * descriptors[:, 1], pixels.size // tile_size
    # A shorter last tile is a group of its own.
    for start, stop in itertools.pairwise(
        sorted({*range(0, whole_count, _LANE_COUNT), whole_count, len(positions)})
    ):
        tiles = pixels[start * tile_size : stop * tile_size].reshape(stop - start, -1)
        _decode_lanes(
            heap, positions[start:stop], pixel_bits, block_size, zero, tiles, has_repeats[start:stop]
        )
    is_corrupt = (positions + 7) // 8 != descriptors.sum(axis=1)
    return int(is_corrupt.argmax()) if is_corrupt.any() else -1
