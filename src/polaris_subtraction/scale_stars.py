"""Chooses the stars that give the flux scale of a field with few bright stars.

A median over mostly faint stars has an error that hides a large change of a bright one.
See journal/bugs/subtraction/k302-bright-variable-among-faint-stars.md.
"""

import numpy as np
from numpy.typing import NDArray

from polaris_subtraction.background import compute_median

Indexes = NDArray[np.intp]

FLUX_RATIO_TOLERANCE = 0.1
FLUX_RATIO_SIGMA = 3.0
_MAX_BRIGHT_ERROR = FLUX_RATIO_TOLERANCE / FLUX_RATIO_SIGMA
_NEGLIGIBLE_SCALE_ERROR = 0.0125
"""Four times this error is the default `min_relative_change`."""
_MAX_FAINT_STAR_COUNT = 20
_UNIT_SCALE_PREFERENCE = 4.0
"""Chi-square by which faint stars must favor another flux scale over 1."""


def estimate_scale_error(ratio_errors: NDArray[np.float64]) -> float:
    return float(compute_median(ratio_errors) / len(ratio_errors) ** 0.5)


def _compare_bright_pair(
    log_ratios: NDArray[np.float64], errors: NDArray[np.float64], pair: Indexes, rows: Indexes
) -> tuple[Indexes, float]:
    """Like `select_scale_stars`, if only the two stars of `pair` are bright."""
    separation = float(np.ptp(log_ratios[pair]))
    faint = np.flatnonzero(errors >= _MAX_BRIGHT_ERROR)[:_MAX_FAINT_STAR_COUNT]
    if len(faint) == 0:
        return rows, separation if separation >= FLUX_RATIO_TOLERANCE else 0.0
    if (error := estimate_scale_error(errors[faint])) <= _NEGLIGIBLE_SCALE_ERROR:
        return rows, 0.0
    deviations = np.abs(log_ratios[pair] - compute_median(log_ratios[faint])) / np.hypot(error, errors[pair])
    if deviations.min() > FLUX_RATIO_SIGMA:
        return rows, error
    if separation < FLUX_RATIO_TOLERANCE:
        return pair, 0.0
    # One of the two changed.
    is_unit_scale = np.abs(log_ratios[pair]) < FLUX_RATIO_TOLERANCE / 2
    return pair[[np.argmin(deviations**2 - _UNIT_SCALE_PREFERENCE * is_unit_scale)]], error


def select_scale_stars(
    log_ratios: NDArray[np.float64],
    errors: NDArray[np.float64],
    rows: Indexes,
    is_extended: NDArray[np.bool_],
) -> tuple[Indexes, float]:
    """Return the indexes of the stars that give the flux scale, and `Match.unconfirmed_scale_error`.

    `rows` are the indexes of the brightest constant stars. `errors` is NaN for a source that is no star.
    """
    # As one of very few sources, a galaxy with a transient would calibrate its own tolerance.
    if len(bright := np.flatnonzero((errors < _MAX_BRIGHT_ERROR) & ~is_extended)) == 2:
        return _compare_bright_pair(log_ratios, errors, bright, rows)
    if (error := estimate_scale_error(errors[rows])) <= _NEGLIGIBLE_SCALE_ERROR:
        return rows, 0.0
    if len(constant := np.intersect1d(bright, rows)) >= 2:
        return constant, 0.0
    # A star that gave the flux scale alone would hide its own change.
    return rows, error if (errors < error).any() else 0.0
