"""Removes the residual that all constant stars share from a difference, and measures the error that remains.

Gaussian fits to single stars give the first match, which wings, blends and nebulae bias. To first order, its
error leaves the template and the template's derivatives in the difference, so it is a linear fit.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.background import (
    estimate_levels,
    interpolate_columns,
    sample_cells,
    subtract_levels,
    subtract_row_level,
)
from polaris_subtraction.difference import Difference
from polaris_subtraction.samples import StarGrid, create_stencils, get_derivative_step
from polaris_subtraction.saturation import Column
from polaris_subtraction.surfaces import Shape

_PRIOR_ERRORS = np.array([0.15, 0.2, 0.2, 0.1, 0.1, 0.1, 0.1, 0.1])
"""Of the first match, for each row of `samples.TERMS`."""
_REWEIGHTING_ROUNDS = 3
_MIN_UNMEASURED_COUNT = 12
"""Of fewer sources that did not agree on a flux scale, most may have changed."""
_MIN_TILT_STAR_COUNT = 5
_MIN_CHI_SQUARE = 25.0
"""Otherwise the two images are taken to differ in seeing by the same amount everywhere."""
_MIN_CORRECTION = 0.005
"""Relative to a star's height."""


class Refinement(NamedTuple):
    scale_factor: float
    """The refined flux scale over that of the match."""
    covariance: NDArray[np.float64]
    """Of the remaining coefficients of `samples.TERMS`."""
    coefficients: NDArray[np.float64]
    """Those that were subtracted."""

    def estimate_second_order(self, x: Column, y: Column, shape: Shape) -> Column:
        """Return the residual that a linear shift and change of seeing leave, over a star's height."""
        _, shift_x, shift_y, along_x, along_y, _, tilt_x, tilt_y = self.coefficients.tolist()
        tilts = tilt_x * (2 * x / shape[1] - 1) + tilt_y * (2 * y / shape[0] - 1)
        return np.asarray(0.7 * (along_x + along_y + 2 * tilts) ** 2 + shift_x**2 + shift_y**2)


@compile_loop
def subtract_stencil(
    score: Pixels, template: Pixels, stencil: tuple[np.float32, ...], tilts: Column, step: int, levels: Column
) -> Pixels:
    """`tilts` weigh x and y in the factor of an added Laplacian. The border columns lack the derivatives.

    The same pass does the work of `subtract_levels`, because a full-size image does not fit in a cache.
    """
    (height, width), total = score.shape, sum(stencil)
    lines, maxima = interpolate_columns(levels, width), np.empty((height, levels.shape[1] - 2), np.float32)
    column_factors = (tilts[0] * (2 * np.arange(step, width) / width - 1)).astype(np.float32)
    for row in range(height):
        above, line, below = (
            template[max(row - step, 0)],
            template[row],
            template[min(row + step, height - 1)],
        )
        output, row_factor = score[row, step : width - step], np.float32(tilts[1] * (2 * row / height - 1))
        for x in range(output.size):
            middle, right = np.uint64(x + step), np.uint64(x + 2 * step)
            curvature = line[x] + line[right] + above[middle] + below[middle] - np.float32(4) * line[middle]
            value = curvature * (column_factors[x] + row_factor)
            value += stencil[0] * above[x] + stencil[1] * above[middle] + stencil[2] * above[right]
            value += stencil[3] * line[x] + stencil[4] * line[middle] + stencil[5] * line[right]
            output[x] -= (
                value + stencil[6] * below[x] + stencil[7] * below[middle] + stencil[8] * below[right]
            )
        for x in range(min(step, width // 2)):
            score[row, x] -= total * line[x]
            score[row, width - 1 - x] -= total * line[width - 1 - x]
        subtract_row_level(score, row, lines, maxima)
    return maxima


def refine_difference(difference: Difference, stars: StarGrid, is_measured: bool) -> Refinement:
    """The coefficients are 0 unless enough stars show a residual that is worth subtracting."""
    counts, coefficients = stars.is_usable.sum(axis=1), np.zeros(len(_PRIOR_ERRORS))
    if np.count_nonzero(counts) < (2 if is_measured else _MIN_UNMEASURED_COUNT):
        return Refinement(1.0, np.diag(coefficients), coefficients)
    counts, samples = np.maximum(counts, 1), stars.samples * stars.is_usable
    samples = ((samples - (samples.sum(axis=2) / counts)[..., None]) * stars.is_usable).transpose(1, 0, 2)
    products = samples @ samples.transpose(0, 2, 1)
    lowest_variance = max(difference.expected_noise**2, 1e-10 * products.max(), 1e-60)
    for _ in range(_REWEIGHTING_ROUNDS):
        # A star's own residual sets its weight, which covers its photon noise and any real change.
        vector = np.append(-1.0, coefficients)
        variances = np.maximum(products @ vector @ vector / counts, lowest_variance)
        total = products.T @ (1 / variances) / stars.samples_per_noise_area
        covariance = np.linalg.inv(information := total[1:, 1:] + np.diag(_PRIOR_ERRORS**-2))
        coefficients = covariance @ total[0, 1:]
    tilt_chi_square = (coefficients**2 / covariance.diagonal())[-2:].sum()
    if len(counts) < _MIN_TILT_STAR_COUNT or tilt_chi_square < _MIN_CHI_SQUARE:
        covariance[-2:], covariance[:, -2:], covariance[:-2, :-2] = 0, 0, np.linalg.inv(information[:-2, :-2])
        coefficients = covariance @ total[0, 1:]
    scale_factor = float(np.exp(coefficients[0]))
    if np.abs(coefficients).max() < _MIN_CORRECTION:
        return Refinement(scale_factor, covariance + np.outer(coefficients, coefficients), 0 * coefficients)
    return Refinement(scale_factor, covariance, coefficients)


def subtract_residuals(difference: Difference, refinement: Refinement) -> tuple[float, Column, Pixels]:
    """Subtract `refinement` and the background. Return its range, its local ranges, and the maxima."""
    score, coefficients = difference.score, refinement.coefficients
    # The template's derivatives do not change the median of a cell.
    samples = sample_cells(score) - coefficients[0] * difference.template_samples
    levels, ranges = estimate_levels(samples + difference.undefined_samples)
    if coefficients.any():
        step = get_derivative_step(sigma := difference.point_sigma)
        stencil = tuple((coefficients[:-2] @ create_stencils(sigma)).astype(np.float32))
        tilts = coefficients[-2:] * (sigma / step) ** 2
        maxima = subtract_stencil(score, difference.template, stencil, tilts, step, levels)
    else:
        maxima = subtract_levels(score, levels)
    return float(np.ptp(levels[1:-1, 1:-1])), ranges, maxima
