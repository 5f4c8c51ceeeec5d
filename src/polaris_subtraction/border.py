"""Corrections along one axis for peaks near the border, where the filter reads pixels twice."""

import math

import numpy as np

from polaris_relay.plugin.interface import Pixels
from polaris_subtraction.saturation import Column

_AFFECTED_SIGMA = 2.0
"""Farther from the border than this many widths of a filtered source, the bias is below 1%."""
_POSITION_STEP_PIXELS = 0.05
_MIN_PSF_VARIANCE = 0.25


def get_border_noise_factor(positions: Column, length: int, filter_variance: float) -> Column:
    distances = np.minimum(positions, length - 1 - positions) + 0.5
    return np.asarray(np.sqrt(1 + np.exp(-(distances**2) / filter_variance)))


def _evaluate_gaussian(offsets: Column, variance: float) -> Column:
    return np.asarray(np.exp(offsets**2 / (-2 * variance)) / math.sqrt(2 * math.pi * variance))


def fit_border_sources(
    score: Pixels, x: Column, y: Column, psf_variance: float, filter_variance: float
) -> tuple[Column, Column]:
    """Return the corrected `x` of each peak of `score`, and a factor for its flux.

    A source merges with its mirror image into a higher peak that is closer to the border. The row of such
    a peak is compared with the profile of a point source at each distance from the border.
    """
    last_x, source_sigma = score.shape[1] - 1, math.sqrt(psf_variance + filter_variance)
    x, factors, limit = x.copy(), np.ones(len(x)), _AFFECTED_SIGMA * source_sigma
    rows = np.flatnonzero(np.minimum(x, last_x - x) < limit)
    if len(rows) == 0 or last_x < 4 * limit:
        return x, factors
    distances, pixels = np.arange(0, limit + 1, _POSITION_STEP_PIXELS), np.arange(3 * limit)
    columns = np.arange(math.ceil(limit + source_sigma))
    weights = sum(
        _evaluate_gaussian(sources[:, None] - columns, filter_variance) for sources in (pixels, -1 - pixels)
    )
    profiles = _evaluate_gaussian(distances[:, None] - pixels, max(psf_variance, _MIN_PSF_VARIANCE)) @ weights
    norms, is_left = np.linalg.norm(profiles, axis=1), x[rows] < limit
    values = score[np.rint(y[rows, None]).astype(int), np.where(is_left[:, None], columns, last_x - columns)]
    best = (np.abs(values @ profiles.T) / norms).argmax(axis=1)
    x[rows] = np.where(is_left, distances[best], last_x - distances[best])
    factors[rows] = 1 / (profiles[best].max(axis=1) * math.sqrt(2 * math.pi) * source_sigma)
    return x, factors
