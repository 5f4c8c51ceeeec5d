"""Corrects the position and flux of a source that undefined pixels partly hide."""

import math

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.saturation import Column

_ITERATION_COUNT = 30
_TOLERANCE_PIXELS = 0.005
_MAX_SHIFT_SIGMA = 1.5
"""Bounds the correction of a peak that is no point source, in widths of a point source."""
_MIN_PSF_VARIANCE = 0.4
_MIN_VISIBLE_SHARE = 0.2


@compile_loop
def measure_visible_part(
    is_undefined: NDArray[np.bool_], center_x: float, center_y: float, variance: float
) -> tuple[float, float, float]:
    """Return the defined share of a Gaussian, and the x and y by which the mask moves its centroid."""
    (height, width), radius = is_undefined.shape, int(4 * math.sqrt(variance)) + 1
    total = hidden = moment_x = moment_y = 0.0
    for row in range(round(center_y) - radius, round(center_y) + radius + 1):
        for column in range(round(center_x) - radius, round(center_x) + radius + 1):
            dx, dy = column - center_x, row - center_y
            weight = math.exp((dx * dx + dy * dy) / (-2 * variance))
            total += weight
            if 0 <= row < height and 0 <= column < width and is_undefined[row, column]:
                hidden, moment_x, moment_y = hidden + weight, moment_x + weight * dx, moment_y + weight * dy
    visible = max(total - hidden, 1e-6 * total)
    return visible / total, -moment_x / visible, -moment_y / visible


@compile_loop
def fit_masked_sources(
    is_undefined: NDArray[np.bool_], x: Column, y: Column, psf_variance: float, filter_variance: float
) -> NDArray[np.float64]:
    """Return three rows: the shift in x and in y from each peak to its source, and a factor for its flux.

    The score at a peak sums the product of the filter and the source, which is a Gaussian between their
    centers. The score has its maximum where the defined part of that product has its centroid.
    """
    psf_variance = max(psf_variance, _MIN_PSF_VARIANCE)
    source_weight = filter_variance / (psf_variance + filter_variance)
    variance, max_shift = psf_variance * source_weight, _MAX_SHIFT_SIGMA * math.sqrt(psf_variance)
    results = np.empty((3, x.size))
    for index in range(x.size):
        dx, dy, share = 0.0, 0.0, 1.0
        for _ in range(_ITERATION_COUNT):
            share, bias_x, bias_y = measure_visible_part(
                is_undefined, x[index] + source_weight * dx, y[index] + source_weight * dy, variance
            )
            next_dx, next_dy = -bias_x / source_weight, -bias_y / source_weight
            scale = max_shift / max(math.hypot(next_dx, next_dy), max_shift)
            step = math.hypot(scale * next_dx - dx, scale * next_dy - dy)
            dx, dy = scale * next_dx, scale * next_dy
            if step < _TOLERANCE_PIXELS:
                break
        share *= math.exp((dx * dx + dy * dy) / (-2 * (psf_variance + filter_variance)))
        results[0, index], results[1, index], results[2, index] = dx, dy, 1 / max(share, _MIN_VISIBLE_SHARE)
    return results
