"""Polynomials over an image, with real or complex values. A point is the complex number x + iy."""

import math
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

Points = NDArray[np.complex128]
Shape = tuple[int, ...]
Surface = Callable[[Points], NDArray[Any]]

_MIN_POINTS_BY_DEGREE = (1, 4, 18, 30)
_OUTLIER_SIGMA = 2.5
_REWEIGHTING_ROUNDS = 4
_MIN_SINGULAR_VALUE = 1e-3
"""Relative. Drops the terms that points in a small part of an image cannot determine for the rest of it."""


def fit_polynomial(
    origins: Points,
    values: NDArray[Any],
    degree: int,
    shape: Shape,
    weights: NDArray[np.float64] | float = 1.0,
) -> Surface:
    """Fit `values` at `origins`, which are in an image of `shape`. The result is bounded outside it."""

    def list_terms(points: Points) -> NDArray[np.float64]:
        x, y = (
            np.vander(np.clip(2 * coordinates / length - 1, -1.2, 1.2), degree + 1, increasing=True)
            for coordinates, length in ((points.real, shape[1]), (points.imag, shape[0]))
        )
        return np.hstack([x[:, : degree + 1 - power] * y[:, power, None] for power in range(degree + 1)])

    coefficients = np.linalg.pinv((list_terms(origins).T * weights).T, _MIN_SINGULAR_VALUE) @ (
        values * weights
    )
    return lambda points: list_terms(points) @ coefficients


def fit_surface(
    points: Points, values: NDArray[Any], uncertainties: NDArray[np.float64], shape: Shape
) -> Surface:
    """Fit `values` with a Cauchy loss, and the degree that has the lowest Bayesian information criterion."""
    dimension = 2 if np.iscomplexobj(values) else 1

    def fit_degree(degree: int) -> tuple[float, Surface]:
        variances = uncertainties**2 + np.median(uncertainties) ** 2
        for _ in range(_REWEIGHTING_ROUNDS):
            surface = fit_polynomial(points, values, degree, shape, variances**-0.5)
            variances = uncertainties**2 + (np.abs(values - surface(points)) / _OUTLIER_SIGMA) ** 2
        penalty = dimension * math.comb(degree + 2, 2) * math.log(dimension * len(points))
        return (dimension + 1) * np.log(variances).sum() + penalty, surface

    degrees = [degree for degree, count in enumerate(_MIN_POINTS_BY_DEGREE) if len(points) >= count]
    return min(map(fit_degree, degrees), key=lambda result: result[0])[1]
