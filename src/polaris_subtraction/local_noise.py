"""The noise around a faint peak, which shows a noisy region that is narrower than a cell of the noise map.

It comes from the second difference along y of the second differences along x, which sources barely affect.
See journal/bugs/subtraction/k204-narrow-noisy-region.md.
"""

import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.background import compute_median
from polaris_subtraction.difference import Difference
from polaris_subtraction.matching import Match
from polaris_subtraction.saturation import Column

_WINDOW_RADIUS = 7
_WINDOW_OFFSETS = ((-5, 0), (5, 0), (0, -5), (0, 5))
"""A peak at the edge of a noisy region has one window that lies mostly inside it."""
_MIN_SAMPLE_COUNT = 64
_SIGMA_PER_MEDIAN_CURVATURE = 1.4826 / 6
_GRID_POINTS_PER_AXIS = 7
_MIN_NOISE_RATIO = 1.5
"""Over the image's typical window. One window's estimate has an error of 12%."""
_MAX_TESTED_SNR = 60
_STAR_SEARCH_RADIUS = 10
_STAR_QUANTILE = 0.6
_MAX_TEMPLATE_CURVATURE = 1.2
"""Over the score's noise. The noise of the template gives at most 0.75 at _STAR_QUANTILE."""
_NO_MASK = np.zeros((0, 0), np.bool_)


@compile_loop
def _measure_windows(
    pixels: Pixels,
    subtrahend: Pixels,
    scale: float,
    geometry: NDArray[np.int64],
    is_undefined: NDArray[np.bool_],
    x: Column,
    y: Column,
) -> Column:
    """Return the pixel noise of `pixels - scale * subtrahend` around each position; NaN with too few pixels.

    `geometry` has the (x, y) of the region's first pixel in each of the two images, and the region's size.
    """
    left, top, other_left, other_top, width, height = geometry
    side = 2 * _WINDOW_RADIUS + 3
    noise, stamp, samples = np.full(x.size, math.nan), np.empty((side, side)), np.empty(side * side)
    for index in range(x.size):
        first_row, first_column, count = round(y[index]) - side // 2, round(x[index]) - side // 2, 0
        for dy, dx in np.ndindex(side, side):
            row, column = first_row + dy, first_column + dx
            stamp[dy, dx] = math.nan
            if (
                0 <= row < height
                and 0 <= column < width
                and not (len(is_undefined) and is_undefined[row, column])
            ):
                stamp[dy, dx] = (
                    pixels[top + row, left + column]
                    - scale * subtrahend[other_top + row, other_left + column]
                )
        for dy, dx in np.ndindex(side, side - 2):
            stamp[dy, dx] += stamp[dy, dx + 2] - 2 * stamp[dy, dx + 1]
        for dy, dx in np.ndindex(side - 2, side - 2):
            curvature = abs(stamp[dy, dx] + stamp[dy + 2, dx] - 2 * stamp[dy + 1, dx])
            if curvature < math.inf:
                samples[count], count = curvature, count + 1
        if count >= _MIN_SAMPLE_COUNT:
            noise[index] = _SIGMA_PER_MEDIAN_CURVATURE * np.median(samples[:count])
    return noise


def _raise_noise(
    measure_noise: Callable[[Column, Column], Column],
    shape: tuple[int, ...],
    peaks: Column,
    lowest_noise: float,
    filter_gain: float,
) -> Column:
    """Return the noise of `peaks`, which has the rows x, y, score and noise.

    `filter_gain` is the score's noise for independent pixels with a noise of 1.
    """
    x, y, scores = np.ascontiguousarray(peaks[:3])
    noise: Column = peaks[3].copy()
    if (rows := np.flatnonzero(np.abs(scores) < _MAX_TESTED_SNR * noise)).size == 0:
        return noise
    grid_y, grid_x = np.meshgrid(
        *(np.linspace(0, length, _GRID_POINTS_PER_AXIS + 2)[1:-1] for length in shape)
    )
    samples = measure_noise(grid_x.ravel(), grid_y.ravel())
    if (samples := samples[np.isfinite(samples)]).size == 0:
        return noise
    typical, local = max(float(compute_median(samples)), 1e-30), measure_noise(x[rows], y[rows])
    is_raised = ~(local <= _MIN_NOISE_RATIO**0.5 * typical)
    rows, local = rows[is_raised], local[is_raised]
    for dx, dy in _WINDOW_OFFSETS:
        local = np.fmax(local, measure_noise(x[rows] + dx, y[rows] + dy))
    # Each estimate is too high in a case of its own: for correlated noise, and for a fixed pattern.
    estimates = np.minimum(lowest_noise * local / typical, filter_gain * local)
    noise[rows] = np.maximum(noise[rows], np.where(local > _MIN_NOISE_RATIO * typical, estimates, 0))
    return noise


def measure_difference_noise(
    difference: Difference, match: Match, peaks: Column, lowest_noise: float
) -> Column:
    """Return the noise of the `peaks` of `difference.score`, whose noise map has `lowest_noise`."""
    shape = difference.score.shape
    geometry = np.array([*difference.origin, *difference.reference_origin, *shape[::-1]], np.int64)
    science, reference = map(np.ascontiguousarray, (difference.science, difference.reference))
    is_undefined = _NO_MASK if difference.is_undefined is None else difference.is_undefined
    min_variance = difference.filter_variance + np.minimum(match.excess_variance, 0)
    noise = _raise_noise(
        lambda x, y: _measure_windows(science, reference, match.flux_scale, geometry, is_undefined, x, y),
        shape,
        peaks,
        lowest_noise,
        (4 * math.pi * math.sqrt(min_variance.prod())) ** -0.5,
    )
    # The unfiltered images differ in seeing and position, so crowded stars would pass for noise.
    for index in np.flatnonzero(noise > peaks[3]):
        left, top = (max(round(center) - _STAR_SEARCH_RADIUS, 0) for center in peaks[:2, index].tolist())
        side = 2 * _STAR_SEARCH_RADIUS + 1
        curvatures = np.abs(np.diff(difference.template[top : top + side, left : left + side], 2))
        if (
            curvatures.size
            and np.quantile(curvatures, _STAR_QUANTILE) > _MAX_TEMPLATE_CURVATURE * noise[index]
        ):
            noise[index] = peaks[3, index]
    return noise


def measure_image_noise(pixels: Pixels, peaks: Column, lowest_noise: float, filter_gain: float) -> Column:
    """Like `measure_difference_noise`, for the peaks of one filtered image."""
    pixels, geometry = np.ascontiguousarray(pixels), np.array([0, 0, 0, 0, *pixels.shape[::-1]], np.int64)
    return _raise_noise(
        lambda x, y: _measure_windows(pixels, pixels, 0.0, geometry, _NO_MASK, x, y),
        pixels.shape,
        peaks,
        lowest_noise,
        filter_gain,
    )
