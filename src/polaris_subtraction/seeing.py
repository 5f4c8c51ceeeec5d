"""Variation of the stars' width across an image, as a tilted detector or field curvature causes it.

See journal/bugs/subtraction/k324-varying-seeing.md.
"""

from collections.abc import Callable

import numpy as np

from polaris_subtraction.background import compute_median
from polaris_subtraction.saturation import Column
from polaris_subtraction.stars import VARIANCE, Stars, get_points
from polaris_subtraction.surfaces import Points, Shape, fit_surface

Seeing = Callable[[Points], Column]
"""Returns the geometric mean of a point source's two second moments at each science point."""
SeeingPair = tuple[Seeing | None, Seeing | None]

_MIN_STAR_COUNT = 12
_MIN_VARIATION = 0.03
"""Median deviation of the logarithm of the second moments. It biases a flux by half as much."""
_SCATTER_QUANTILE = 0.75
"""A robust fit can match half of a few sources by chance."""
_MAX_SCATTER = 0.08
"""Of that logarithm around the fit. Galaxies, blends and faint stars scatter by more."""
_MIN_VARIATION_PER_SCATTER = 1.7
_MAX_EXTRAPOLATION = 0.1
_WIDTH_UNCERTAINTY = 0.03


def fit_seeing(stars: Stars, points: Points, shape: Shape) -> Seeing | None:
    """Return the seeing, or None unless the widths of the `stars` at science `points` vary smoothly."""
    if len(stars) < _MIN_STAR_COUNT:
        return None
    log_variances = np.log(np.maximum(stars[:, VARIANCE], 1e-3)).mean(axis=1)
    if compute_median(np.abs(log_variances - compute_median(log_variances))) < _MIN_VARIATION:
        return None
    surface = fit_surface(points, log_variances, np.full(len(stars), _WIDTH_UNCERTAINTY), shape)
    fitted = surface(points)
    scatter = np.quantile(np.abs(log_variances - fitted), _SCATTER_QUANTILE)
    variation = compute_median(np.abs(fitted - compute_median(fitted)))
    if scatter > _MAX_SCATTER or variation < max(_MIN_VARIATION, _MIN_VARIATION_PER_SCATTER * scatter):
        return None
    limits = fitted.min() - _MAX_EXTRAPOLATION, fitted.max() + _MAX_EXTRAPOLATION
    return lambda targets: np.exp(np.clip(surface(targets), *limits))


def fit_seeing_pair(stars: tuple[Stars, Stars] | None, shape: Shape) -> SeeingPair:
    """Return the seeing of the science image and of the reference, from `Match.constant_stars`."""
    if stars is None:
        return None, None
    points = get_points(stars[0])
    return fit_seeing(stars[0], points, shape), fit_seeing(stars[1], points, shape)
