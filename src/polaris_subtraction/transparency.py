"""Variation of the flux scale across an image, as thin cloud or vignetting causes it."""

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_subtraction.background import compute_median, interpolate_cells
from polaris_subtraction.stars import FLUX, Stars, get_points
from polaris_subtraction.surfaces import Points, Shape, Surface, fit_surface

_MIN_STAR_COUNT = 12
"""A fit to fewer stars would absorb their real changes."""
_MIN_VARIATION = 0.015
"""Median deviation of the logarithm of the flux scale, below which the subtraction's tolerance covers it."""
_MAX_NEIGHBOR_RATIO = 0.8
"""Difference between neighboring stars over their deviation from the median. Noise alone gives 1.4."""
_MIN_RATIO_UNCERTAINTY = 0.02
_FOLD_COUNT = 4
_GRID_CELLS_PER_AXIS = 64


def _measure_deviation(values: NDArray[np.float64]) -> float:
    return float(compute_median(np.abs(values - compute_median(values))))


def has_flux_variation(after: Stars, before: Stars) -> bool:
    """Test quickly whether the flux ratios of neighboring stars are correlated. Rows may be NaN."""
    rows = np.flatnonzero(np.isfinite(after[:, FLUX]))
    log_ratios, points = np.log(after[rows, FLUX] / before[rows, FLUX]), get_points(after[rows])
    if len(rows) < _MIN_STAR_COUNT or (deviation := _measure_deviation(log_ratios)) < _MIN_VARIATION:
        return False
    distances = np.abs(points[:, None] - points)
    np.fill_diagonal(distances, np.inf)
    steps = np.abs(log_ratios - log_ratios[distances.argmin(axis=1)])
    return bool(compute_median(steps) < _MAX_NEIGHBOR_RATIO * deviation)


def fit_flux_variation(
    after: Stars, before: Stars, ratio_errors: NDArray[np.float64], shape: Shape
) -> tuple[Surface, Surface] | tuple[None, None]:
    """Return the flux scale at a science point over its median, and its relative error. None if uniform."""
    if len(after) < _MIN_STAR_COUNT:
        return None, None
    points, uncertainties = get_points(after), np.hypot(ratio_errors, _MIN_RATIO_UNCERTAINTY)
    # A few bright stars must not outweigh the rest, or the fit absorbs their real changes.
    uncertainties = np.maximum(uncertainties, np.sort(uncertainties)[_MIN_STAR_COUNT // 2 - 1])
    surface = fit_surface(points, values := np.log(after[:, FLUX] / before[:, FLUX]), uncertainties, shape)
    if _measure_deviation(fitted := surface(points)) < _MIN_VARIATION:
        return None, None
    # The surface passes through several of its stars, so only fits without a star show the error there.
    median, folds = compute_median(fitted), np.arange(len(points)) % _FOLD_COUNT
    subsets = [folds != fold for fold in range(_FOLD_COUNT)]
    surfaces = [fit_surface(points[rows], values[rows], uncertainties[rows], shape) for rows in subsets]
    squares = (values - np.choose(folds, [item(points) for item in surfaces])) ** 2 - ratio_errors**2
    variance = 2.2 * max(compute_median(squares[np.argsort(ratio_errors)[: 2 * _MIN_STAR_COUNT]]), 0)

    def estimate_error(targets: Points) -> NDArray[np.float64]:
        deviations = np.array([item(targets) for item in surfaces]) - surface(targets)
        return np.asarray(np.sqrt(np.maximum(variance, (deviations**2).sum(axis=0))))

    return lambda targets: np.exp(surface(targets) - median), estimate_error


def apply_flux_variation(pixels: Pixels, sky_level: float, variation: Surface, origin: complex) -> None:
    """Scale the excess of `pixels` over `sky_level` in place. The first pixel is at science `origin`."""
    y, x = (
        (np.arange(_GRID_CELLS_PER_AXIS) + 0.5) * length / _GRID_CELLS_PER_AXIS for length in pixels.shape
    )
    factors = variation((origin + x + 1j * y[:, None]).ravel()).reshape(len(y), len(x))
    pixels -= sky_level
    pixels *= interpolate_cells(factors, pixels.shape)
    pixels += sky_level
