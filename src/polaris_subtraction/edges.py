"""Bounds the residuals of constant sources near the border, undefined pixels and saturated pixels.

The variance model does not hold there, because the filters lack a part of each source.
"""

import math

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.difference import Difference
from polaris_subtraction.masked_sources import measure_visible_part
from polaris_subtraction.matching import Match
from polaris_subtraction.samples import get_window
from polaris_subtraction.saturation import Column

UNMEASURED_BORDER_PIXELS = 1.5
_UNRELIABLE_TOLERANCE = 0.9
"""Applies near saturated pixels. Below 1, so that a star that vanishes is still reported."""
_SATURATION_TOLERANCE = 5.0
"""Applies where the image in which a star seems fainter is saturated, and so understates it."""
_MASK_TOLERANCE = 3.0
_MIN_VISIBLE_SHARE = 0.35
"""Of a new source beside undefined pixels. A smaller share may be the wing of a star that they hide."""
_COUNTERPART_WEIGHT = 4.0
_NOISE_PEAK_SIGMA = 2.5


@compile_loop
def _measure_mask_windows(
    is_undefined: NDArray[np.bool_], pixels: Pixels, x: Column, y: Column, sigma: float
) -> NDArray[np.float64]:
    """Return three rows: each source's undefined share, the peak of the defined `pixels`, and 1 if hidden."""
    results, radius = np.zeros((3, x.size)), int(3 * sigma)
    for index in range(x.size):
        mask = get_window(is_undefined, x[index], y[index], radius)
        if mask.any():
            values = get_window(pixels, x[index], y[index], radius).ravel()[~mask.ravel()]
            results[0, index] = 1 - measure_visible_part(is_undefined, x[index], y[index], sigma**2)[0]
            results[1, index] = values.max() - values.mean() if values.size else math.inf
            results[2, index] = get_window(is_undefined, x[index], y[index], int(sigma)).all()
    return results


def measure_edge_tolerances(
    difference: Difference, match: Match, x: Column, y: Column, scores: Column, brightness: Column
) -> tuple[Column, Column, NDArray[np.bool_]]:
    """Return the added residual, the bound on the sum of all residuals, and where nothing can be measured."""
    # At the border, the filters lack the pixels that an offset or a change of seeing moves into the image.
    subpixel_shift = np.abs(match.offset - np.rint(match.offset)).max() + match.offset_variation
    mismatch = subpixel_shift + np.abs(match.excess_variance).max()
    height, width = difference.score.shape
    border_distances = np.minimum(np.minimum(x, width - 1 - x), np.minimum(y, height - 1 - y))
    tolerances = mismatch * np.exp(border_distances**2 / (-2 * (difference.filter_variances.max() + 1)))
    # A saturated pixel makes a peak or a bright template.
    rows = (scores != 0) | (brightness > 10 * difference.expected_noise)
    is_saturated, radius = np.zeros((2, x.size), bool), int(3 * difference.source_sigma)
    for side, (left, top) in enumerate((difference.origin, difference.reference_origin)):
        is_saturated[side, rows] = difference.saturated[side].flag_nearby(
            x[rows] + left, y[rows] + top, radius
        )
    is_unmeasured = (border_distances < UNMEASURED_BORDER_PIXELS) & (mismatch > 0.1)
    bounds = np.full(x.size, _UNRELIABLE_TOLERANCE)
    if (mask := difference.is_undefined) is not None:
        shares, counterparts, is_hidden = results = np.zeros((3, x.size))
        for rows, fainter, scale, sky in (
            (scores >= 0, difference.reference, match.flux_scale, match.reference_sky),
            (scores < 0, difference.science, 1.0, match.science_sky),
        ):
            results[:, rows] = _measure_mask_windows(mask, fainter, x[rows], y[rows], difference.source_sigma)
            counterparts[rows] = scale * np.maximum(counterparts[rows] - _NOISE_PEAK_SIGMA * sky.noise, 0)
        tolerances += _MASK_TOLERANCE * (mismatch + 0.1) * np.sqrt(shares)
        # Undefined pixels were filled from the other image, so `brightness` may be that of the change itself.
        highest = _MIN_VISIBLE_SHARE + _COUNTERPART_WEIGHT * counterparts / np.maximum(brightness, 1e-300)
        bounds = np.where(shares > 0, np.minimum(bounds, highest), bounds)
        is_unmeasured |= is_hidden > 0
    tolerances[is_saturated.any(axis=0)] = math.inf
    bounds[np.where(scores < 0, *is_saturated)] = _SATURATION_TOLERANCE
    return np.minimum(tolerances, bounds) * brightness, bounds * brightness, is_unmeasured
