"""Recovers the point sources that a filter for much wider sources has diluted.

If the knots of a nebula pass for stars, a transient falls below the tolerance for a knot beside it.
See journal/bugs/subtraction/k321-transients-in-a-nebula.md.
"""

import math
import sys

import numpy as np

from polaris_relay.plugin.interface import Pixels
from polaris_subtraction.background import compute_median
from polaris_subtraction.difference import Difference
from polaris_subtraction.gaussian_filter import GaussianFilter
from polaris_subtraction.matching import Match
from polaris_subtraction.saturation import Column
from polaris_subtraction.scale_stars import Indexes
from polaris_subtraction.stars import FLUX, POSITION, VARIANCE, measure_stars

_MIN_FILTER_VARIANCE = 4.0
_MIN_CONFIRMING_SOURCE_COUNT = 6
"""A profile that this many sources share is that of the stars."""
_MAX_CANDIDATE_COUNT = 64
_RADIUS = 12
_FILTER_MARGIN = 8
_MAX_EXCESS_VARIANCE = 4.0
"""The reference's filter must fit into the margin."""
_MIN_SOURCE_VARIANCE = 0.5
"""A narrower source may be a cosmic ray."""
_MAX_VARIANCE_RATIO = 0.6
_MAX_OFFSET_PIXELS = 2.0
_MIN_PEAK_PER_MEDIAN_RESIDUAL = 12.0
_CORE_RADIUS = 5
_MIN_CORE_SNR = 7.0
_FLUX_SHARE_LIMITS = (0.45, 1.5)
"""The flux that remains without the mismatch, over that of the peak. The fit absorbs a part of any source."""


def _remove_mismatch(change: Pixels, static: Pixels) -> Pixels:
    """Subtract the part of `change` that another flux scale, position or width of `static` explains."""
    slope_y, slope_x = np.gradient(static)
    rows, columns = np.indices(static.shape)
    images = [static, slope_x, slope_y, *np.gradient(slope_x), np.gradient(slope_y, axis=0)]
    terms = np.reshape([*images, rows, columns, np.ones(static.shape)], (-1, static.size)).T
    model = terms @ np.linalg.lstsq(terms, change.ravel(), rcond=None)[0]
    return np.asarray(change - model.reshape(static.shape), np.float32)


def _measure_core_noise(difference: Difference, match: Match, column: int, row: int) -> float:
    """Return the pixel noise of the difference at a peak, which on a knot is far above that around it."""
    science, reference = (
        pixels[int(top) + row - _CORE_RADIUS :, int(left) + column - _CORE_RADIUS :][
            : 2 * _CORE_RADIUS + 1, : 2 * _CORE_RADIUS + 1
        ]
        for pixels, (left, top) in (
            (difference.science, difference.origin),
            (difference.reference, difference.reference_origin),
        )
    )
    return float(np.diff(np.diff(science - match.flux_scale * reference, 2, axis=0), 2, axis=1).std() / 6)


def _measure_flux(difference: Difference, match: Match, x: float, y: float, score: float) -> float:
    """Return the flux of the compact source that causes the peak at (`x`, `y`), or NaN without one."""
    (height, width), radius = difference.score.shape, _RADIUS + _FILTER_MARGIN
    column, row = round(x), round(y)
    if not (_RADIUS <= column < width - _RADIUS and _RADIUS <= row < height - _RADIUS):
        return math.nan
    left, top = max(column - radius, 0), max(row - radius, 0)
    window = np.s_[top : min(row + radius + 1, height), left : min(column + radius + 1, width)]
    core = np.s_[row - _RADIUS : row + _RADIUS + 1, column - _RADIUS : column + _RADIUS + 1]
    if difference.is_undefined is not None and difference.is_undefined[core].any():
        return math.nan
    variance = 1 + np.maximum(-match.excess_variance, 0)
    subpixel_offset = match.offset - np.rint(match.offset)
    stamps = []
    for pixels, bright_pixels, origin, image_filter in (
        (
            difference.science,
            difference.bright_science,
            difference.origin,
            GaussianFilter(variance, np.zeros(2)),
        ),
        (
            difference.reference,
            difference.bright_reference,
            difference.reference_origin,
            GaussianFilter(variance + match.excess_variance, subpixel_offset, match.flux_scale),
        ),
    ):
        if bright_pixels.flag_saturated(origin[:1] + x, origin[1:] + y, _RADIUS)[0]:
            return math.nan
        filtered = image_filter.apply(
            np.ascontiguousarray(pixels[int(origin[1]) :, int(origin[0]) :][window])
        )
        stamps.append(
            filtered[row - top - _RADIUS :, column - left - _RADIUS :][: 2 * _RADIUS + 1, : 2 * _RADIUS + 1]
        )
    brighter, fainter = stamps if score > 0 else stamps[::-1]
    change = brighter - fainter
    residual = _remove_mismatch(change, fainter)
    source, remainder = (
        measure_stars(stamp, math.inf, sys.maxsize, np.full((1, 2), float(_RADIUS)), 1)[0]
        for stamp in (change, residual)
    )
    source_variance = source[VARIANCE] - variance
    flux = score * 2 * math.pi * math.sqrt(np.abs(difference.filter_variance + source_variance).prod())
    peak = remainder[FLUX] / (2 * math.pi * math.sqrt(remainder[VARIANCE].prod()))
    scatter = compute_median(np.abs(residual - np.median(residual)).ravel())
    is_compact_source = (
        math.hypot(*(remainder[POSITION] - _RADIUS)) < _MAX_OFFSET_PIXELS
        and (source_variance > _MIN_SOURCE_VARIANCE).all()
        and (source_variance < _MAX_VARIANCE_RATIO * match.source_variance).all()
        and peak > _MIN_PEAK_PER_MEDIAN_RESIDUAL * scatter
        and peak
        > _MIN_CORE_SNR * _measure_core_noise(difference, match, column, row) / math.sqrt(4 * math.pi)
        and _FLUX_SHARE_LIMITS[0] < remainder[FLUX] / abs(flux) < _FLUX_SHARE_LIMITS[1]
    )
    return flux if is_compact_source else math.nan


def measure_compact_changes(difference: Difference, match: Match, peaks: Column, rows: Indexes) -> Column:
    """Return the flux of each peak of `rows` that is much narrower than the known sources, else NaN.

    `peaks` has the rows x, y and score.
    """
    fluxes = np.full(peaks.shape[1], math.nan)
    if (
        difference.filter_variance.min() > _MIN_FILTER_VARIANCE
        and match.point_source_count < _MIN_CONFIRMING_SOURCE_COUNT
        and np.abs(match.excess_variance).max() < _MAX_EXCESS_VARIANCE
    ):
        for index in rows[np.argsort(-np.abs(peaks[2, rows]), kind="stable")[:_MAX_CANDIDATE_COUNT]]:
            fluxes[index] = _measure_flux(difference, match, *peaks[:, index].tolist())
    return fluxes
