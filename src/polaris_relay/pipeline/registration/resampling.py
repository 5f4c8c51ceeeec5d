"""Resamples an image by cubic convolution (Catmull-Rom), which keeps the position and width of a star."""

import dataclasses
import math

import numpy as np
from numpy import float32, uint64

from polaris_relay.pipeline.jit import compile_loop
from polaris_relay.pipeline.plugin import Image, Pixels
from polaris_relay.pipeline.registration.transforms import Transform, measure_scale
from polaris_relay.pipeline.subtraction.background import SkyLevel
from polaris_relay.pipeline.subtraction.surfaces import Points

_TILE_PIXELS = 32
"""The transform is evaluated at the corners of tiles of this size, and interpolated between them."""
_MAX_SAMPLES_PER_AXIS = 4
_SAMPLE_SPACING_PIXELS = 1.3
"""An output pixel that spans more input pixels than this is the mean of several samples."""


@compile_loop
def _compute_weights(fraction: float32) -> tuple[float32, float32, float32, float32]:
    rest = float32(1) - fraction
    outer = float32(-0.5) * fraction * rest
    first, last = outer * rest, outer * fraction
    return first, rest - first - first + last, fraction - last - last + first, last


@compile_loop
def _interpolate_block(pixels: Pixels, start: uint64, stride: uint64, dx: float32, dy: float32) -> float32:
    """Interpolate the 4 x 4 block at flat index `start`, at (`dx`, `dy`) from its pixel (1, 1)."""
    weights_x, weights_y = _compute_weights(dx), _compute_weights(dy)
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
    value = _interpolate_block(block, uint64(0), uint64(4), float32(x - left), float32(y - top))
    if maximum >= saturation or (maximum > bright_level and maximum_count >= min_plateau_pixels):
        return maximum if value > maximum or nearby_maximum == maximum else value
    return value


@compile_loop
def _resample_tiles(
    pixels: Pixels, corners: Points, limits: tuple[float, float, int], output: Pixels
) -> None:
    height, width = pixels.shape
    flat_pixels, block, size = pixels.reshape(pixels.size), np.empty(16, float32), _TILE_PIXELS
    check_level = min(limits[0], limits[1] / 2)
    for tile_row, tile_column in np.ndindex(corners.shape[0] - 1, corners.shape[1] - 1):
        above, below = corners[tile_row, tile_column:], corners[tile_row + 1, tile_column:]
        for row in range(tile_row * size, min((tile_row + 1) * size, height)):
            point = above[0] + (below[0] - above[0]) * (row % size / size)
            step = (above[1] + (below[1] - above[1]) * (row % size / size) - point) * (1 / size)
            for column in range(tile_column * size, min((tile_column + 1) * size, width)):
                x, y, value = point.real, point.imag, float32(math.nan)
                if 1 <= x < width - 2 and 1 <= y < height - 2:
                    start = uint64((int(y) - 1) * width + int(x) - 1)
                    dx, dy = float32(x - int(x)), float32(y - int(y))
                    value = _interpolate_block(flat_pixels, start, uint64(width), dx, dy)
                if not value < check_level and -1 < x < width and -1 < y < height:
                    value = _interpolate_with_checks(pixels, x, y, limits, block)
                output[uint64(row), uint64(column)] = value
                point += step


def _list_sample_offsets(scale: float) -> Points:
    """Return the positions within an output pixel at which to sample, so that no input pixel is skipped."""
    count = int(np.clip(np.ceil(scale / _SAMPLE_SPACING_PIXELS), 1, _MAX_SAMPLES_PER_AXIS))
    offsets = (np.arange(count) + 0.5) / count - 0.5
    return np.asarray(offsets + 1j * offsets[:, None]).ravel()


def resample_image(image: Image, sky: SkyLevel, transform: Transform) -> Image:
    """Return `image` with the value at `transform(point)` in each pixel, and NaN where there is none."""
    y, x = (np.arange(0, length + _TILE_PIXELS, _TILE_PIXELS) for length in image.pixels.shape)
    grid = x + 1j * y[:, None]
    limits = sky.bright_level, float(image.saturation), sky.min_plateau_pixels

    def sample_pixels(offset: complex) -> Pixels:
        corners, output = transform(grid.ravel() + offset).reshape(grid.shape), np.empty_like(image.pixels)
        _resample_tiles(image.pixels, corners, limits, output)
        return output

    first_offset, *other_offsets = _list_sample_offsets(measure_scale(transform, image.pixels.shape))
    pixels = sample_pixels(first_offset)
    # A running mean is exact for equal samples, so a saturated pixel keeps its value.
    for count, offset in enumerate(other_offsets, 2):
        pixels += (sample_pixels(offset) - pixels) / count
    return dataclasses.replace(image, pixels=pixels)
