"""The difference and the shape of the template at given positions, which all models of residuals use."""

import math
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.background import compute_median, find_magnitude
from polaris_subtraction.difference import Difference
from polaris_subtraction.matching import Match
from polaris_subtraction.saturation import Column

Samples = NDArray[np.float64]
"""The rows below, with one column for each position."""
SCORE, LEVEL, SLOPE_X, SLOPE_Y, CURVATURE_X, CURVATURE_Y, CURVATURE_XY, TILT_X, TILT_Y = range(9)
"""The derivatives of the template are finite differences in units of `Difference.point_sigma`. The
last two rows are the sum of both curvatures times x and y, which run from -1 to 1 across the image."""
TERMS = slice(LEVEL, None)
"""An error of the flux scale, position or seeing leaves a residual that is a sum of these rows."""

_MAX_STAR_COUNT = 24
_GRID_Y, _GRID_X = np.mgrid[-3:4, -3:4].reshape(2, -1)
_CENTER = _GRID_X.size // 2
_INNER_RING = np.flatnonzero(np.hypot(_GRID_X, _GRID_Y) == 1)
_GRID_SPACING_SIGMA = 1.2
_BORDER_SIGMA = 2.0
_MIN_CHANGE = 0.025
_CHANGE_RATIO = 4.0
_WING_WIDTH_SIGMA = 2.3
"""Scale of the Moffat profile within which a source can leave residuals."""


def get_derivative_step(sigma: float) -> int:
    return max(int(sigma / 2), 1)


@compile_loop
def get_window(pixels: NDArray[Any], x: float, y: float, radius: int) -> NDArray[Any]:
    row, column = max(round(y), 0), max(round(x), 0)
    return pixels[max(row - radius, 0) : row + radius + 1, max(column - radius, 0) : column + radius + 1]


@lru_cache(maxsize=1)
def create_stencils(sigma: float) -> NDArray[np.float64]:
    """Return the weights of 3 x 3 pixels, row by row, for LEVEL to CURVATURE_XY. Callers share it."""
    unit = sigma / get_derivative_step(sigma)
    kernels = np.array([[0, 1, 0], [-unit / 2, 0, unit / 2], [unit**2, -2 * unit**2, unit**2]])
    return np.reshape(kernels[[0, 0, 1, 0, 2, 1], :, None] * kernels[[0, 1, 0, 2, 0, 1], None], (6, 9))


@compile_loop
def _sample_pixels(score: Pixels, template: Pixels, x: Column, y: Column, step: int, share: float) -> Samples:
    (height, width), samples = score.shape, np.empty((10, x.size))
    for index in range(x.size):
        for dy in range(3):
            row = np.uint64(min(max(int(y[index] + 0.5) + (dy - 1) * step, 0), height - 1))
            for dx in range(3):
                column = np.uint64(min(max(int(x[index] + 0.5) + (dx - 1) * step, 0), width - 1))
                samples[3 * dy + dx + 1, index] = template[row, column] + share * score[row, column]
                if dy == dx == 1:
                    samples[0, index] = score[row, column]
    return samples


def sample_difference(difference: Difference, x: Column, y: Column, score_share: float = 0.0) -> Samples:
    """Sample the nearest pixels. The template's rows describe `template + score_share * score`."""
    sigma, (height, width) = difference.point_sigma, difference.score.shape
    pixels = _sample_pixels(
        difference.score, difference.template, x, y, get_derivative_step(sigma), score_share
    )
    samples = np.empty((TILT_Y + 1, len(x)))
    samples[SCORE], samples[LEVEL:TILT_X] = pixels[0], create_stencils(sigma) @ pixels[1:]
    curvatures = samples[CURVATURE_X] + samples[CURVATURE_Y]
    samples[TILT_X], samples[TILT_Y] = curvatures * (2 / width * x - 1), curvatures * (2 / height * y - 1)
    return samples


def sample_score_sharpness(difference: Difference, x: Column, y: Column) -> Column:
    """Like `compute_sharpness`, for the score."""
    score, stencils = difference.score, create_stencils(sigma := difference.point_sigma)
    pixels = _sample_pixels(score, score, x, y, get_derivative_step(sigma), 0.0)
    return np.asarray((stencils[CURVATURE_X - LEVEL] + stencils[CURVATURE_Y - LEVEL]) / -2 @ pixels[1:])


def compute_sharpness(samples: Samples) -> Column:
    """Return the height of a point source that has the template's curvature."""
    return np.asarray((samples[CURVATURE_X] + samples[CURVATURE_Y]) / -2)


@compile_loop
def _weigh_wings(distances_squared: Column, sigma: float) -> Column:
    return 1 / (1 + distances_squared / (_WING_WIDTH_SIGMA * sigma) ** 2) ** 2


@compile_loop
def _measure_surroundings(
    template: Pixels, x: Column, y: Column, reach: float, sigma: float, step: int
) -> NDArray[np.float64]:
    (height, width), results, radius = template.shape, np.empty((3, x.size)), int(4 * reach / step)
    distances_squared = (np.arange(-radius, radius + 1.0) * step) ** 2
    side, unit = 2 * radius + 3, np.float32(0.25 / (1 - math.exp(-0.5 * (step / sigma) ** 2)))
    # The stamp is flat, and its border has the weight 0, so one loop without branches covers it.
    stamp, weights = np.empty(side * side, np.float32), np.zeros(side * side, np.float32)
    for dy in range(side - 2):
        line_weights = _weigh_wings(distances_squared + distances_squared[dy], reach)
        for dx in range(side - 2):
            weights[(dy + 1) * side + dx + 1] = line_weights[dx]
    above, below, weights = stamp[: -2 * side], stamp[2 * side :], weights[side:-side]
    left, center, right = stamp[side - 1 :], stamp[side:], stamp[side + 1 :]
    columns, values = np.empty(side, np.uint64), np.empty((2, weights.size), np.float32)
    brightness, sharpness, zero = values[0], values[1], np.float32(0)
    for index in range(x.size):
        for dx in range(side):
            columns[dx] = min(max(round(x[index]) + (dx - radius - 1) * step, 0), width - 1)
        floor = np.float32(math.inf)
        for dy in range(side):
            line = template[min(max(round(y[index]) + (dy - radius - 1) * step, 0), height - 1)]
            for dx in range(side):
                stamp[np.uint64(dy * side + dx)] = line[columns[dx]]
            for dx in range(1, side if dy % 2 else 0, 2):  # A quarter of the smooth template suffices.
                floor = min(floor, line[columns[dx]])
        for flat in range(weights.size):
            weighted = (center[flat] - floor) * weights[flat]
            curvature = np.float32(4) * center[flat] - above[flat] - below[flat] - left[flat] - right[flat]
            curvature = min(curvature * unit * weights[flat], weighted)
            brightness[flat] = weighted if weighted > zero else zero
            sharpness[flat] = curvature if curvature > zero else zero
        results[0, index], results[1, index] = floor, find_magnitude(brightness)
        results[2, index] = find_magnitude(sharpness)
    return results


def measure_surroundings(difference: Difference, x: Column, y: Column) -> NDArray[np.float64]:
    """Return three rows: the template's lowest level near each position, its brightness and its sharpness.

    The last two are the highest values above that level, weighted like the wings of a star.
    """
    sigma = difference.point_sigma
    step = get_derivative_step(sigma)
    return _measure_surroundings(difference.template, x, y, difference.source_sigma, sigma, step)


def _flag_changed(changes: Column, errors: Column) -> NDArray[np.bool_]:
    """Flag each star whose largest residual far exceeds those of the others that could show as much."""
    limits = changes[:, None] / _CHANGE_RATIO
    is_witness = (errors < limits) & ~np.eye(len(errors), dtype=bool)
    is_rare = 2 * (is_witness & (changes - errors > limits)).sum(axis=1) <= is_witness.sum(axis=1)
    return np.asarray(is_rare & (changes > np.maximum(_MIN_CHANGE, _CHANGE_RATIO * errors)))


class StarGrid:
    """Samples of a difference around each constant star. The arrays have one row for each star."""

    def __init__(self, difference: Difference, match: Match) -> None:
        centers = np.rint(match.star_positions[:_MAX_STAR_COUNT] - difference.origin)
        spacing = round(_GRID_SPACING_SIGMA * difference.point_sigma)
        x, y = centers[:, :1] + spacing * _GRID_X, centers[:, 1:] + spacing * _GRID_Y
        is_searched = difference.flag_searched(x, y, _BORDER_SIGMA * difference.point_sigma)
        # The noise of this mean of both images is independent of the score's, so it does not bias a fit.
        samples = sample_difference(difference, x.ravel(), y.ravel(), difference.noise_shares[1])
        self.samples = samples.reshape(len(samples), *x.shape)
        scores, levels = self.samples[: LEVEL + 1]
        heights = np.maximum(levels[:, _CENTER] - levels.min(axis=1), 1e-300)
        # A change of the star or of a neighbor has one sign, and a mismatch has both.
        scores = (scores - compute_median(scores)[:, None]) * is_searched
        changes = np.abs(scores.max(axis=1) + scores.min(axis=1))
        # A difference in seeing has a high core too, but is narrower than the star and has little net flux.
        cores, falloff = scores[:, _CENTER], spacing**2 / (2 * difference.source_sigma**2)
        fluxes = cores - (cores - scores[:, _INNER_RING].mean(axis=1) * math.exp(falloff)) / falloff
        is_centered = np.abs(scores).argmax(axis=1) == _CENTER
        changes = np.where(is_centered, np.minimum(changes, 2 * np.abs(fluxes)), changes) / heights
        errors = np.where(is_searched[:, _CENTER], max(difference.expected_noise, 1e-30) / heights, math.inf)
        self.is_usable = is_searched & ~(is_changed := _flag_changed(changes, errors))[:, None]
        self.scale_error = float(np.sort(np.append(errors[~is_changed] ** -2, (1, 1)))[:-1].sum() ** -0.5)
        """The error of the flux scale without the brightest star, which cannot show its own change."""
        self.has_bright_star = bool((errors < self.scale_error / _CHANGE_RATIO).any())
        is_doubtful = min(match.star_count, self.is_usable.any(axis=1).sum()) < 3
        self.scale_doubt = is_doubtful * math.hypot(0.25, math.log(match.flux_scale / match.pixel_area))
        """The relative error of a flux scale from so few stars that these may be the ones that changed."""
        self.wing_weights = _weigh_wings(spacing**2.0 * (_GRID_X**2 + _GRID_Y**2), difference.source_sigma)
        self.samples_per_noise_area = max(2 * math.pi * difference.filter_variance[0] / spacing**2, 1)
