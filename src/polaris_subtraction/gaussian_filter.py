"""A separable filter that blurs, moves and scales an image in one pass.

See journal/decisions/pipeline-vectors.md.
"""

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_relay.plugin.simd import load_vector, prefetch_element, store_vector

Region = tuple[slice, slice]
"""Rows and columns. Each slice has a start of at least 0 and no step."""

_NO_PIXELS = np.empty((0, 0), np.float32)
MIN_KERNEL_RADIUS = 4
_LANE_COUNT = 64
_STRIP_ROWS = 4
"""Rows of the result that share each load of a source row."""
_KERNEL_RADIUS_SIGMA = 3.5
_MIN_SAMPLED_VARIANCE = 0.4
"""Below this, samples of a Gaussian no longer have its mean and variance."""


def _create_kernel(variance: float, shift: float) -> NDArray[np.float64]:
    radius = max(MIN_KERNEL_RADIUS, round(_KERNEL_RADIUS_SIGMA * variance**0.5))
    if variance >= _MIN_SAMPLED_VARIANCE:
        kernel = np.exp((np.arange(-radius, radius + 1) + shift) ** 2 / (-2 * variance))
        return np.asarray(kernel / kernel.sum())
    size = 2 * radius + 1
    frequencies = np.arange(radius + 1) * (2 * np.pi / size)
    return np.fft.irfft(np.exp(frequencies * (-0.5 * variance * frequencies + 1j * (shift - radius))), size)


@compile_loop
def _mirror_index(index: int, length: int) -> int:
    if 0 <= index < length:
        return index
    index %= 2 * length
    return min(index, 2 * length - 1 - index)


@compile_loop
def _filter_columns(
    pixels: Pixels, offsets: NDArray[np.int64], weights: Pixels, width: int, lines: Pixels, margin: int
) -> None:
    """Fill the _STRIP_ROWS rows of `lines`, from column `margin`, from the rows at the flat `offsets`.

    `weights` has _STRIP_ROWS - 1 zeros at each end.
    """
    stride = lines.shape[1]
    for start in range(0, width, _LANE_COUNT):
        x = min(start, width - _LANE_COUNT)
        first = second = third = fourth = load_vector(pixels, offsets[0] + x, _LANE_COUNT) * 0
        for tap in range(offsets.size):
            values = load_vector(pixels, offsets[tap] + x, _LANE_COUNT)
            first, second = first + values * weights[tap + 3], second + values * weights[tap + 2]
            third, fourth = third + values * weights[tap + 1], fourth + values * weights[tap]
        store_vector(lines, margin + x, first)
        store_vector(lines, margin + x + stride, second)
        store_vector(lines, margin + x + 2 * stride, third)
        store_vector(lines, margin + x + 3 * stride, fourth)


@compile_loop
def _filter_region(
    pixels: Pixels,
    left: int,
    top: int,
    kernel_x: Pixels,
    kernel_y: Pixels,
    subtrahend: Pixels,
    result: Pixels,
) -> None:
    """`result` is at least _LANE_COUNT pixels wide."""
    (height, width), radius_x, radius_y = result.shape, kernel_x.size // 2, kernel_y.size // 2
    lines = np.empty((_STRIP_ROWS, width + 2 * radius_x), np.float32)
    offsets = np.empty(kernel_y.size + _STRIP_ROWS - 1, np.int64)
    weights = np.zeros(offsets.size + _STRIP_ROWS - 1, np.float32)
    for tap in range(kernel_y.size):
        weights[tap + _STRIP_ROWS - 1] = kernel_y[tap]
    for first_row in range(0, height, _STRIP_ROWS):
        for tap in range(offsets.size):
            offsets[tap] = (top + _mirror_index(first_row + tap - radius_y, height)) * pixels.shape[1] + left
        _filter_columns(pixels, offsets, weights, width, lines, radius_x)
        for line in range(min(_STRIP_ROWS, height - first_row)):
            for tap in range(radius_x):
                for x in (tap - radius_x, width + tap):
                    lines[line, radius_x + x] = lines[line, radius_x + _mirror_index(x, width)]
            upcoming = offsets[-1] + (line + 1) * pixels.shape[1]
            for start in range(0, width, _LANE_COUNT):
                x = min(start, width - _LANE_COUNT)
                source, target = line * lines.shape[1] + x, (first_row + line) * width + x
                for index in range(0, _LANE_COUNT, 16):
                    prefetch_element(pixels, upcoming + x + index)
                total = load_vector(lines, source, _LANE_COUNT) * kernel_x[0]
                for tap in range(1, kernel_x.size):
                    total += load_vector(lines, source + tap, _LANE_COUNT) * kernel_x[tap]
                if len(subtrahend):
                    total = total - load_vector(subtrahend, target, _LANE_COUNT)
                store_vector(result, target, total)


class GaussianFilter:
    """`variance` and `shift` hold a value for x and one for y. A shift is at most 0.5 pixels."""

    def __init__(self, variance: NDArray[np.float64], shift: NDArray[np.float64], scale: float = 1.0) -> None:
        self._kernel_x = _create_kernel(variance[0], shift[0]).astype(np.float32)
        self._kernel_y = (_create_kernel(variance[1], shift[1]) * scale).astype(np.float32)

    def apply(
        self, pixels: Pixels, region: Region = np.s_[0:, 0:], subtrahend: Pixels = _NO_PIXELS
    ) -> Pixels:
        """Return the filtered `pixels[region]`, mirrored beyond its border, minus any `subtrahend`."""
        result = np.empty(pixels[region].shape, np.float32)
        if 0 < (width := np.size(result, 1)) < _LANE_COUNT:
            padded = np.pad(pixels[region], ((0, 0), (0, _LANE_COUNT + self._kernel_x.size)), "symmetric")
            return self.apply(padded)[:, :width] - (subtrahend if len(subtrahend) else np.float32(0))
        if result.size:
            left, top, contiguous = region[1].start, region[0].start, np.ascontiguousarray(pixels)
            _filter_region(contiguous, left, top, self._kernel_x, self._kernel_y, subtrahend, result)
        return result
