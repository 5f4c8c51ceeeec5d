"""Finds the source of the reference that is nearest to each change."""

import math

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.difference import Difference
from polaris_subtraction.gaussian_filter import GaussianFilter
from polaris_subtraction.matching import Match
from polaris_subtraction.peaks import locate_peak
from polaris_subtraction.samples import get_window
from polaris_subtraction.saturation import Column
from polaris_subtraction.stars import estimate_local_background
from polaris_subtraction.variance import VarianceModel

_SEARCH_RADIUS_PIXELS = 30
_SCAN_PIXELS = 64
"""At least the width of a search window."""
_MIN_SNR = 5.0
_NOISE_RADIUS_PIXELS = 96
_MIN_FILTER_VARIANCE = 1.0
_MAX_FILTER_RATIO = 2.0
"""A filter of this multiple of a point source's variance loses 6% of its signal-to-noise ratio."""
_MIN_SEPARATION_PIXELS = 1.0
"""Peaks whose distances differ by less are taken for one source."""
_MIN_NOISE_SHARE = 1e-4
"""Applies to a reference without noise. That of a deep reference is nearly as low under thick cloud."""


@compile_loop
def _is_peak(flat: Pixels, index: int, width: int, limit: np.float32) -> bool:
    """This has no branch and no signed index, which would prevent vectorization."""
    value = flat[np.uint64(index)]
    is_in_row = (value > flat[np.uint64(index - 1)]) & (value > flat[np.uint64(index + 1)])
    is_in_column = (value > flat[np.uint64(index - width)]) & (value >= flat[np.uint64(index + width)])
    return bool((value > limit) & is_in_row & is_in_column)


@compile_loop
def _list_peaks(
    pixels: Pixels, top: int, left: int, shape: tuple[int, int], limit: np.float32, peaks: NDArray[np.int64]
) -> int:
    """List in `peaks` each (row, column) of a window that is a maximum above `limit`. Return their count."""
    count, flat, width = 0, pixels.reshape(-1), pixels.shape[1]
    for row in range(1, shape[0] - 1):
        start, has_peak = (top + row) * width + left, True
        if start + width + _SCAN_PIXELS + 1 < flat.size:
            has_peak = False
            for column in range(1, _SCAN_PIXELS + 1):  # The compiler vectorizes a loop of constant length.
                has_peak |= _is_peak(flat, start + column, width, limit)
        for column in range(1, shape[1] - 1 if has_peak else 0):
            if _is_peak(flat, start + column, width, limit):
                peaks[count, 0], peaks[count, 1], count = row, column, count + 1
    return count


@compile_loop
def _search_windows(
    template: Pixels, x: Column, y: Column, reach: int, noise: float, variance_per_level: float
) -> NDArray[np.float64]:
    results, radius = np.full((4, x.size), math.nan), _SEARCH_RADIUS_PIXELS + 1
    peaks = np.empty((4 * radius**2, 2), np.int64)
    for index in range(x.size):
        window, nearest = get_window(template, x[index], y[index], radius), float(_SEARCH_RADIUS_PIXELS)
        left, top = max(round(x[index]) - radius, 0), max(round(y[index]) - radius, 0)
        floor, center = window[::8, ::8].min(), complex(x[index] - left, y[index] - top)
        limit = np.float32(floor + (_MIN_SNR + 1) * noise)
        for peak in range(_list_peaks(template, top, left, window.shape, limit, peaks)):
            row, column = peaks[peak, 0], peaks[peak, 1]
            if abs(complex(column, row) - center) > nearest + 1:
                continue
            level = estimate_local_background(get_window(template, left + column, top + row, reach))
            variance = noise**2 + variance_per_level * max(level - floor, 0)
            if not window[row, column] - np.float32(level) > _MIN_SNR * math.sqrt(variance):
                continue
            core = window[row - 1 : row + 2, column - 1 : column + 2] - np.float32(level)
            dx, dy, height = locate_peak(core, np.full(1, 4))
            distance = abs(complex(column - 1 + dx, row - 1 + dy) - center)
            if distance < nearest:
                nearest, results[0, index], results[1, index] = distance, distance, height
                results[2, index], results[3, index] = left + column, top + row
    return results


def _search_sharp_reference(
    difference: Difference, match: Match, x: Column, y: Column, noise: float, variance_per_level: float
) -> Column | None:
    """Search the reference through its own matched filter, unless the template's filter is close to that.

    The arguments and the results are those of `_search_windows` for the template.
    """
    point_variance = difference.point_variance - difference.filter_variance - match.excess_variance
    variance = np.maximum(point_variance, _MIN_FILTER_VARIANCE)
    ratio = float(difference.filter_variances[1] / np.sqrt(variance.prod()))
    if ratio < _MAX_FILTER_RATIO or x.size == 0:
        return None
    sigma = float(np.prod(variance + np.maximum(point_variance, 0)) ** 0.25)
    own_filter = GaussianFilter(variance, match.offset - np.rint(match.offset), match.flux_scale)
    # The residuals of bright stars raise the noise of the score, and a coadd's pixels are correlated.
    height, width = difference.reference.shape
    sample = own_filter.apply(get_window(difference.reference, width / 2, height / 2, _NOISE_RADIUS_PIXELS))
    low, median = np.percentile(sample[::3, ::3], (16, 50))
    white_noise = difference.expected_noise * math.sqrt(max(difference.noise_shares[1], _MIN_NOISE_SHARE))
    lowest = math.hypot(white_noise, difference.step_score * math.sqrt(ratio)) * math.sqrt(ratio)
    noise = max(min(median - low, noise * math.sqrt(ratio)), lowest)
    limits = round(3.5 * sigma), float(noise), variance_per_level * ratio
    radius = _SEARCH_RADIUS_PIXELS + 2 * limits[0]
    if x.size * (2 * radius) ** 2 > difference.reference.size:
        results = _search_windows(own_filter.apply(difference.reference), x, y, *limits)
    else:
        results = np.empty((4, x.size))
        for index in range(x.size):
            left, top = (max(round(axis[index]) - radius, 0) for axis in (x, y))
            window = own_filter.apply(get_window(difference.reference, x[index], y[index], radius))
            found = _search_windows(window, x[[index]] - left, y[[index]] - top, *limits)
            results[:, index] = found[:, 0] + (0, 0, left, top)
    results[1] *= (sigma / difference.point_sigma) ** 2
    return results


def find_reference_sources(
    difference: Difference, match: Match, model: VarianceModel, x: Column, y: Column
) -> Column:
    """Return two rows: the distance to the reference's nearest peak, and its height in the template.

    Both are NaN without a peak. The height of a saturated source is NaN too.
    """
    noise = model.sky_noise.min() * math.sqrt(max(difference.noise_shares[1], _MIN_NOISE_SHARE))
    noise, reach = math.hypot(noise, difference.step_score), round(3.5 * difference.point_sigma)
    variance_per_level = model.variance_per_score[1]
    results = _search_windows(difference.template, x, y, reach, noise, variance_per_level)
    # The template shows a faint galaxy better, and the sharp reference a faint or blended star.
    rows = np.flatnonzero(~(results[0] < _MIN_SEPARATION_PIXELS))
    sharp = _search_sharp_reference(difference, match, x[rows], y[rows], noise, variance_per_level)
    if sharp is not None:
        is_nearer = sharp[0] < np.nan_to_num(results[0, rows], nan=math.inf) - _MIN_SEPARATION_PIXELS
        results[:, rows[is_nearer]] = sharp[:, is_nearer]
    found = np.flatnonzero(np.isfinite(results[0]))
    peak_x, peak_y = (results[2 + axis, found] + difference.reference_origin[axis] for axis in (0, 1))
    is_saturated = difference.saturated[1].flag_nearby(peak_x, peak_y, math.ceil(difference.point_sigma))
    results[1, found[is_saturated]] = math.nan
    return results[:2]
