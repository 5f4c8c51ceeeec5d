"""Finds the source of the reference that is nearest to each change."""

import math

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.difference import Difference
from polaris_subtraction.peaks import locate_peak
from polaris_subtraction.samples import get_window
from polaris_subtraction.saturation import Column
from polaris_subtraction.stars import estimate_local_background
from polaris_subtraction.variance import VarianceModel

_SEARCH_RADIUS_PIXELS = 30
_MIN_SNR = 5.0
_MIN_NOISE_SHARE = 1e-4
"""Applies to a reference without noise. That of a deep reference is nearly as low under thick cloud."""


@compile_loop
def _search_windows(
    template: Pixels, x: Column, y: Column, reach: int, noise: float, variance_per_level: float
) -> NDArray[np.float64]:
    results, radius = np.full((4, x.size), math.nan), _SEARCH_RADIUS_PIXELS + 1
    for index in range(x.size):
        window, nearest = get_window(template, x[index], y[index], radius), float(_SEARCH_RADIUS_PIXELS)
        left, top = max(round(x[index]) - radius, 0), max(round(y[index]) - radius, 0)
        floor, center = window[::8, ::8].min(), complex(x[index] - left, y[index] - top)
        limit = np.float32(floor + (_MIN_SNR + 1) * noise)
        for row in range(1, len(window) - 1):
            above, line, below = window[row - 1], window[row], window[row + 1]
            for column in range(1, line.size - 1):
                value = line[column]
                if value <= limit or value <= max(line[column - 1], line[column + 1], above[column]):
                    continue
                if value < below[column] or abs(complex(column, row) - center) > nearest + 1:
                    continue
                level = estimate_local_background(get_window(template, left + column, top + row, reach))
                core = window[row - 1 : row + 2, column - 1 : column + 2] - np.float32(level)
                dx, dy, height = locate_peak(core, np.full(1, 4))
                distance = abs(complex(column - 1 + dx, row - 1 + dy) - center)
                variance = noise**2 + variance_per_level * max(level - floor, 0)
                if distance < nearest and core[1, 1] > _MIN_SNR * math.sqrt(variance):
                    nearest, results[0, index], results[1, index] = distance, distance, height
                    results[2, index], results[3, index] = left + column, top + row
    return results


def find_reference_sources(difference: Difference, model: VarianceModel, x: Column, y: Column) -> Column:
    """Return two rows: the distance to the nearest peak of the template, and its height. NaN without one.

    The height of a saturated source is NaN too.
    """
    noise = model.sky_noise.min() * math.sqrt(max(difference.noise_shares[1], _MIN_NOISE_SHARE))
    noise, reach = math.hypot(noise, difference.step_score), round(3.5 * difference.point_sigma)
    results = _search_windows(difference.template, x, y, reach, noise, model.variance_per_score[1])
    found = np.flatnonzero(np.isfinite(results[0]))
    peak_x, peak_y = (results[2 + axis, found] + difference.reference_origin[axis] for axis in (0, 1))
    is_saturated = difference.saturated[1].flag_nearby(peak_x, peak_y, math.ceil(difference.point_sigma))
    results[1, found[is_saturated]] = math.nan
    return results[:2]
