"""Resamples an image by cubic convolution (Catmull-Rom), which keeps the position and width of a star."""

import dataclasses
import math

import numpy as np
from numpy import float32, uint64
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Image, Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.background import SkyLevel
from polaris_subtraction.registration.transforms import PixelSize, Transform, measure_pixel_size
from polaris_subtraction.stars import get_points, get_positions
from polaris_subtraction.surfaces import Points, Shape

Weights = tuple[float32, float32, float32, float32]

_TILE_PIXELS = 32
"""The transform is evaluated at the corners of tiles of this size, and interpolated between them."""
_TILE_AREA = _TILE_PIXELS**2
_MAX_SAMPLES_PER_AXIS = 4
_SAMPLE_SPACING_PIXELS = 1.3
"""An output pixel that spans more input pixels than this is the mean of several samples."""


@compile_loop
def _compute_weights(fraction: float32) -> Weights:
    rest = float32(1) - fraction
    outer = float32(-0.5) * fraction * rest
    first, last = outer * rest, outer * fraction
    return first, rest - first - first + last, fraction - last - last + first, last


@compile_loop
def _interpolate_block(
    pixels: Pixels, start: uint64, stride: uint64, weights_x: Weights, weights_y: Weights
) -> float32:
    """Interpolate the 4 x 4 block at flat index `start`."""
    value = float32(0)
    for row in range(4):
        index = start + uint64(row) * stride
        left = weights_x[0] * pixels[index] + weights_x[1] * pixels[index + uint64(1)]
        right = weights_x[2] * pixels[index + uint64(2)] + weights_x[3] * pixels[index + uint64(3)]
        value += weights_y[row] * (left + right)
    return value


@compile_loop
def _interpolate_with_checks(
    pixels: Pixels, x: float, y: float, limits: tuple[float, float, int], block: Pixels
) -> float32:
    """Interpolate beside the border, undefined pixels or a saturated star, whose top stays flat."""
    (height, width), (bright_level, saturation, min_plateau_pixels) = pixels.shape, limits
    if not (-0.5 < x < width - 0.5 and -0.5 < y < height - 0.5 and math.isfinite(pixels[round(y), round(x)])):
        return float32(math.nan)
    left, top = math.floor(x), math.floor(y)
    maximum, nearby_maximum, maximum_count = float32(-math.inf), float32(-math.inf), 0
    for index in range(16):
        row, column = top - 1 + index // 4, left - 1 + index % 4
        value = pixels[min(max(row, 0), height - 1), min(max(column, 0), width - 1)]
        if not math.isfinite(value):
            value = pixels[round(y), round(x)]
        elif value >= maximum and 0 <= row < height and 0 <= column < width:
            maximum, maximum_count = value, maximum_count + 1 if value == maximum else 1
        if (column - x) ** 2 + (row - y) ** 2 <= 0.5:  # Each input pixel is this near to some sample.
            nearby_maximum = max(nearby_maximum, value)
        block[index] = value
    weights_x, weights_y = _compute_weights(float32(x - left)), _compute_weights(float32(y - top))
    value = _interpolate_block(block, uint64(0), uint64(4), weights_x, weights_y)
    if maximum >= saturation or (maximum > bright_level and maximum_count >= min_plateau_pixels):
        return maximum if value > maximum or nearby_maximum == maximum else value
    return value


@compile_loop
def _locate_samples(above: Points, below: Points, points: NDArray[np.float64], weights: Pixels) -> None:
    """Fill in x and y and the eight weights of each sample of a tile, in a loop that is vectorized."""
    top_left, top_step, bottom_left, bottom_step = (
        above[0],
        above[1] - above[0],
        below[0],
        below[1] - below[0],
    )
    for index in range(_TILE_AREA):
        across, down = index % _TILE_PIXELS / _TILE_PIXELS, index // _TILE_PIXELS / _TILE_PIXELS
        point = (top_left + top_step * across) * (1 - down) + (bottom_left + bottom_step * across) * down
        points[index], points[_TILE_AREA + index] = point.real, point.imag
    for index in range(2 * _TILE_AREA):
        values = _compute_weights(float32(points[index] - np.floor(points[index])))
        for tap in range(4):
            weights[2 * _TILE_AREA * tap + index] = values[tap]


@compile_loop
def _get_weights(weights: Pixels, index: int) -> Weights:
    stride = 2 * _TILE_AREA
    return weights[index], weights[index + stride], weights[index + 2 * stride], weights[index + 3 * stride]


@compile_loop
def _resample_tiles(
    pixels: Pixels, corners: Points, limits: tuple[float, float, int], output: Pixels
) -> None:
    height, width = pixels.shape
    flat_pixels, block = pixels.reshape(pixels.size), np.empty(16, float32)
    points, weights = np.empty(2 * _TILE_AREA), np.empty(8 * _TILE_AREA, float32)
    check_level = min(limits[0], limits[1] / 2)
    for tile_row, tile_column in np.ndindex(corners.shape[0] - 1, corners.shape[1] - 1):
        _locate_samples(corners[tile_row, tile_column:], corners[tile_row + 1, tile_column:], points, weights)
        top, left = tile_row * _TILE_PIXELS, tile_column * _TILE_PIXELS
        for row in range(min(_TILE_PIXELS, output.shape[0] - top)):
            for column in range(min(_TILE_PIXELS, output.shape[1] - left)):
                index = row * _TILE_PIXELS + column
                x, y, value = points[index], points[_TILE_AREA + index], float32(math.nan)
                if 1 <= x < width - 2 and 1 <= y < height - 2:
                    start = uint64((int(y) - 1) * width + int(x) - 1)
                    weights_x, weights_y = (
                        _get_weights(weights, index),
                        _get_weights(weights, _TILE_AREA + index),
                    )
                    value = _interpolate_block(flat_pixels, start, uint64(width), weights_x, weights_y)
                if not value < check_level and -1 < x < width and -1 < y < height:
                    value = _interpolate_with_checks(pixels, x, y, limits, block)
                output[uint64(top + row), uint64(left + column)] = value


def _list_sample_offsets(size: PixelSize) -> Points:
    """Return the positions within an output pixel at which to sample, so that no input pixel is skipped."""
    lengths = np.array([size.width, size.height])
    counts = np.clip(np.ceil(lengths / _SAMPLE_SPACING_PIXELS), 1, _MAX_SAMPLES_PER_AXIS)
    x, y = ((np.arange(count) + 0.5) / count - 0.5 for count in counts)
    return np.asarray(x + 1j * y[:, None]).ravel()


def resample_image(image: Image, sky: SkyLevel, transform: Transform, shape: Shape) -> Image:
    """Return an image of `shape` with the value of `image` at `transform(point)`, or NaN, in each pixel."""
    y, x = (np.arange(0, length + _TILE_PIXELS, _TILE_PIXELS) for length in shape)
    grid = x + 1j * y[:, None]
    limits = sky.bright_level, float(image.saturation), sky.min_plateau_pixels

    def sample_pixels(offset: complex) -> Pixels:
        corners, output = transform(grid.ravel() + offset).reshape(grid.shape), np.empty(shape, float32)
        _resample_tiles(image.pixels, corners, limits, output)
        return output

    first_offset, *other_offsets = _list_sample_offsets(measure_pixel_size(transform, shape))
    pixels = sample_pixels(first_offset)
    # A running mean is exact for equal samples, so a saturated pixel keeps its value.
    for count, offset in enumerate(other_offsets, 2):
        pixels += (sample_pixels(offset) - pixels) / count

    def compute_sky_positions(positions: NDArray[np.float64]) -> NDArray[np.float64]:
        return image.compute_sky_positions(get_positions(transform(get_points(positions))))

    return dataclasses.replace(image, pixels=pixels, compute_sky_positions=compute_sky_positions)
