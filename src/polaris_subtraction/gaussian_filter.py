"""A separable filter that blurs, moves and scales an image in one pass.

On a full-size detector it takes 60% of the time of OpenCV's. See journal/pipeline-cost.md.
"""

from collections.abc import Callable
from typing import Any, cast

import numpy as np
from numba.np.unsafe.ndarray import to_fixed_tuple
from numpy.typing import NDArray

from polaris_relay.pipeline.jit import compile_loop
from polaris_relay.pipeline.plugin import Pixels

Region = tuple[slice, slice]
"""Rows and columns. Each slice has a start of at least 0 and no step."""

_convert_to_tuple = cast(Callable[[NDArray[Any], int], tuple[Any, ...]], to_fixed_tuple)

_NO_PIXELS = np.empty((0, 0), np.float32)
_MIN_KERNEL_RADIUS = 4
_TAPS_PER_PASS = 7
"""A constant, so that the compiler unrolls the taps and keeps their weights in registers."""
_KERNEL_RADIUS_SIGMA = 3.5
_MIN_SAMPLED_VARIANCE = 0.4
"""Below this, samples of a Gaussian no longer have its mean and variance."""


def _create_kernel(variance: float, shift: float) -> NDArray[np.float64]:
    radius = max(_MIN_KERNEL_RADIUS, round(_KERNEL_RADIUS_SIGMA * variance**0.5))
    if variance >= _MIN_SAMPLED_VARIANCE:
        kernel = np.exp((np.arange(-radius, radius + 1) + shift) ** 2 / (-2 * variance))
        return np.asarray(kernel / kernel.sum())
    size = 2 * radius + 1
    frequencies = np.arange(radius + 1) * (2 * np.pi / size)
    return np.fft.irfft(np.exp(frequencies * (-0.5 * variance * frequencies + 1j * (shift - radius))), size)


def _pad_kernel(kernel: NDArray[np.float64]) -> tuple[Pixels, int]:
    """Return `kernel` with zeros appended up to a multiple of _TAPS_PER_PASS, and its radius."""
    padded = np.zeros(kernel.size + -kernel.size % _TAPS_PER_PASS, np.float32)
    padded[: kernel.size] = kernel
    return padded, kernel.size // 2


@compile_loop
def _correlate(source: Pixels, offsets: NDArray[np.uint64], weights: Pixels, output: Pixels) -> None:
    """Set output[x] to the sum of weights[tap] * source[offsets[tap] + x]."""
    for start in range(0, weights.size, _TAPS_PER_PASS):
        pass_offsets = _convert_to_tuple(offsets[start:], _TAPS_PER_PASS)
        pass_weights = _convert_to_tuple(weights[start:], _TAPS_PER_PASS)
        for x in range(output.size):
            value = output[x] if start else np.float32(0)
            for tap in range(_TAPS_PER_PASS):
                value += pass_weights[tap] * source[pass_offsets[tap] + np.uint64(x)]
            output[x] = value


@compile_loop
def _mirror_index(index: int, length: int) -> int:
    if 0 <= index < length:
        return index
    index %= 2 * length
    return min(index, 2 * length - 1 - index)


@compile_loop
def _filter_region(
    pixels: Pixels,
    left: int,
    top: int,
    kernel_x: tuple[Pixels, int],
    kernel_y: tuple[Pixels, int],
    subtrahend: Pixels,
    result: Pixels,
) -> None:
    (weights_x, radius_x), (weights_y, radius_y) = kernel_x, kernel_y
    height, width = result.shape
    flat_pixels = pixels.reshape(pixels.size)
    line = np.empty(width + weights_x.size, np.float32)
    center = line[radius_x : radius_x + width]
    column_offsets, row_offsets = np.empty(weights_x.size, np.uint64), np.empty(weights_y.size, np.uint64)
    for row in range(height):
        for tap in range(weights_y.size):
            source_row = _mirror_index(row + min(tap - radius_y, radius_y), height)
            row_offsets[tap] = (top + source_row) * pixels.shape[1] + left
        _correlate(flat_pixels, row_offsets, weights_y, center)
        for tap in range(weights_x.size):
            x = tap if tap < radius_x else width + tap
            line[x], column_offsets[tap] = center[_mirror_index(x - radius_x, width)], tap
        _correlate(line, column_offsets, weights_x, result[row])
        if len(subtrahend):
            output, values = result[row], subtrahend[row]
            for x in range(width):
                output[x] -= values[x]


class GaussianFilter:
    """`variance` and `shift` hold a value for x and one for y. A shift is at most 0.5 pixels."""

    def __init__(self, variance: NDArray[np.float64], shift: NDArray[np.float64], scale: float = 1.0) -> None:
        self._kernel_x = _pad_kernel(_create_kernel(variance[0], shift[0]))
        self._kernel_y = _pad_kernel(_create_kernel(variance[1], shift[1]) * scale)

    def apply(
        self, pixels: Pixels, region: Region = np.s_[0:, 0:], subtrahend: Pixels = _NO_PIXELS
    ) -> Pixels:
        """Return the filtered `pixels[region]`, mirrored beyond its border, minus any `subtrahend`."""
        result = np.empty(pixels[region].shape, np.float32)
        _filter_region(
            pixels, region[1].start, region[0].start, self._kernel_x, self._kernel_y, subtrahend, result
        )
        return result
