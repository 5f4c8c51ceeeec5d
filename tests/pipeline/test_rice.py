"""The decoder has no bounds checks, so these tests put an inaccessible page after its input and output."""

import ctypes
import io
import mmap

import numpy as np
import pytest
from astropy.io import fits

from polaris_relay.pipeline.fits import rice


def copy_before_guard_page(array: np.ndarray) -> np.ndarray:
    size = -(-array.nbytes // mmap.PAGESIZE) * mmap.PAGESIZE
    memory = np.frombuffer(mmap.mmap(-1, size + mmap.PAGESIZE), np.uint8)
    assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(memory.ctypes.data + size), mmap.PAGESIZE, 0) == 0
    copy = memory[size - array.nbytes : size].view(array.dtype)
    copy[:] = array
    return copy


def encode_tiles(pixels: np.ndarray, tile_rows: int = 1) -> list[bytes]:
    stream = io.BytesIO()
    fits.CompImageHDU(pixels, tile_shape=(tile_rows, pixels.shape[1])).writeto(stream)
    with fits.open(io.BytesIO(stream.getvalue()), disable_image_compression=True) as hdus:
        return [tile.tobytes() for tile in hdus[1].data["COMPRESSED_DATA"]]


def decode_tiles(
    tiles: list[bytes], original: np.ndarray, tile_rows: int = 1, has_repeats=None
) -> tuple[np.ndarray, int]:
    heap = copy_before_guard_page(np.frombuffer(b"".join(tiles) + bytes(rice.PADDING_BYTES), np.uint8))
    heap.flags.writeable = False
    pixels = copy_before_guard_page(np.zeros(original.size, np.float32))
    sizes = np.array([len(tile) for tile in tiles])
    descriptors, tile_size = np.column_stack([sizes, sizes.cumsum() - sizes]), tile_rows * original.shape[1]
    has_repeats = np.empty(len(tiles), bool) if has_repeats is None else has_repeats
    bad_tile = rice.decode_tiles(
        heap, descriptors, tile_size, 8 * original.itemsize, 32, 0, pixels, has_repeats
    )
    return pixels.reshape(original.shape), bad_tile


def create_pixels(rng: np.random.Generator, shape: tuple[int, int], dtype: str) -> np.ndarray:
    """Each row has its own noise, so that the lanes of one vector hold blocks of different kinds."""
    noise = rng.integers(0, 2 ** rng.integers(0, 33, (shape[0], 1)), shape)
    return (rng.integers(2**32) + noise + (rng.random(shape) < 0.01) * 5000).astype(dtype)


@pytest.mark.parametrize("dtype", ["u1", "i2", "i4"])
@pytest.mark.parametrize("shape", [(3, 1), (17, 47), (32, 64), (33, 17), (101, 130), (1501, 1403)])
@pytest.mark.parametrize("tile_rows", [1, 2])
def test_every_lane_returns_the_pixels_that_astropy_encoded(dtype, shape, tile_rows):
    expected = create_pixels(np.random.default_rng(0), shape, dtype)
    actual, bad_tile = decode_tiles(encode_tiles(expected, tile_rows), expected, tile_rows)
    assert bad_tile == -1
    assert np.array_equal(actual, expected.astype(np.float32))


@pytest.mark.parametrize("dtype", ["u1", "i2", "i4"])
def test_tile_of_the_wrong_size_is_identified_in_every_lane(dtype):
    pixels = create_pixels(np.random.default_rng(1), (40, 300), dtype)
    tiles = encode_tiles(pixels)
    for index, tile in enumerate(tiles):
        for resized in b"", tile[: len(tile) // 2], tile[:-1], tile + b"\0":
            assert decode_tiles([*tiles[:index], resized, *tiles[index + 1 :]], pixels)[1] == index


@pytest.mark.parametrize("dtype", ["u1", "i2", "i4"])
def test_corrupt_tile_does_not_change_the_other_lanes(dtype):
    rng = np.random.default_rng(2)
    pixels = create_pixels(rng, (40, 300), dtype)
    tiles = encode_tiles(pixels)
    for index, tile in enumerate(tiles):
        actual, bad_tile = decode_tiles([*tiles[:index], rng.bytes(len(tile)), *tiles[index + 1 :]], pixels)
        assert bad_tile in (-1, index)
        assert np.array_equal(np.delete(actual, index, 0), np.delete(pixels.astype(np.float32), index, 0))


@pytest.mark.parametrize("dtype", [np.uint8, np.int16, np.int32])
def test_run_of_16_equal_pixels_is_reported_at_every_offset_and_noise_is_not(dtype):
    pixels = np.random.default_rng(0).integers(0, 100, (2 * 60, 75)).astype(dtype)
    for start in range(60):
        pixels[2 * start, start : start + 16] = 7
    has_repeats = np.empty(len(pixels), bool)
    assert decode_tiles(encode_tiles(pixels, 1), pixels, 1, has_repeats)[1] == -1
    assert has_repeats.tolist() == [True, False] * 60
