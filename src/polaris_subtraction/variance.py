"""The variance of a difference at any position, which gives the threshold and the error of every flux.

It is the sum of the local sky noise, the photon noise of both images, and the errors of flux scale, position,
seeing and wings. Each is a known function of the template times one coefficient. The coefficients are fitted
to the residuals around the constant stars and at a grid of probes. See journal/decisions/variance-model.md.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction import samples as rows
from polaris_subtraction.background import measure_noise, replace_nan, sample_cells
from polaris_subtraction.difference import Difference
from polaris_subtraction.matching import Match
from polaris_subtraction.refinement import Refinement
from polaris_subtraction.samples import Samples, StarGrid, compute_sharpness, measure_surroundings
from polaris_subtraction.saturation import Column
from polaris_subtraction.scatter import Residuals, estimate_scatter, measure_scale_steps

_PRIOR_MISMATCH = 0.005
"""Relative to a star's height. It remains if the stars are too faint to show their residuals."""
_INITIAL_MISMATCH = 0.03
_PRIOR_WEIGHTS = np.array([1.0, 0.5, 1.0, 1.0, 1.0, 1.0])
"""In samples, for the sky, the photons, and the rows of `_list_mismatch_terms`."""
_FIT_ROUNDS = 12
_MAX_SQUARED_RESIDUAL = 9.0
"""A larger one counts as this. Above its power of 1.5, a sample is a real change and is ignored."""
_MAX_GAIN_ERROR = 5.0
"""Residuals that contradict a stated gain by this factor overrule it, as after a change of the unit."""
_MIN_SKY_SIGMA = 15.0
"""A lower sky level, in units of its noise, has been subtracted."""
_SKY_QUANTILE = 0.2
_NOISE_RATIO_LIMITS = (0.1, 5.0)
"""Measured over expected noise. Resampled images, whose pixels are correlated, stay within these."""
_ROUNDING_ERROR = 2e-6
"""Bound on the relative error of the float32 filters."""


class Variances(NamedTuple):
    """The terms of the score's variance at some positions if nothing has changed, and the template there."""

    noise: Column
    """Sky and photons."""
    scale: Column
    """Errors of the subtraction that change a measured flux."""
    shape: Column
    """Those that change the height and the width of a source, and keep its flux."""
    level: Column
    """The template above its surroundings."""
    sharpness: Column
    nearby_brightness: Column
    nearby_sharpness: Column
    scale_scatter: Column
    """The relative error of the flux scale that the surrounding stars show. `scale` includes it."""
    flux_scatter: Column
    """That of their fluxes, to which a free width adds the error of the profile."""
    scale_step: Column
    """The fraction by which adjacent sources have all changed, or 0. It may be real, so `scale` omits it."""
    sky_step: Column
    """The range of the difference's background nearby, or 0. It bounds the error of the subtracted levels."""
    is_unconfirmed: NDArray[np.bool_]
    """Whether the change is small, and the surrounding stars do not exclude a step of that size."""


@compile_loop
def _fit_coefficients(
    squares: Column, terms: NDArray[np.float64], priors: Column, star_sample_count: int, is_gain_stated: bool
) -> Column:
    """Return the coefficients for which `coefficients @ terms` is the likeliest mean of `squares`.

    Only the first `star_sample_count` samples show the mismatch, because the others may be real changes.
    """
    coefficients, inverses, ratios = priors.copy(), np.empty(squares.size), np.empty(squares.size)
    # Photons could explain a large mismatch too, so that term starts high and is fitted first.
    coefficients[2:] = _INITIAL_MISMATCH**2
    for round_index in range(_FIT_ROUNDS):
        inverses[:] = 0
        for term in range(len(terms)):
            for index in range(squares.size):
                inverses[index] += coefficients[term] * terms[term, index]
        for index in range(squares.size):
            inverses[index] = 1 / inverses[index]
            ratio = squares[index] * inverses[index]
            inverses[index] *= ratio < _MAX_SQUARED_RESIDUAL**1.5
            ratios[index] = min(ratio, _MAX_SQUARED_RESIDUAL) * inverses[index]
        for term in range(len(terms)):
            observed = expected = 0.0
            for index in range(squares.size if term < 2 else star_sample_count):
                observed += terms[term, index] * ratios[index]
                expected += terms[term, index] * inverses[index]
            value, weight = coefficients[term], _PRIOR_WEIGHTS[term]
            prior_ratio = min(priors[term] / value, _MAX_GAIN_ERROR if term == 1 else math.inf)
            ratio = (value * observed + weight * prior_ratio) / (value * expected + weight)
            if term != 1 or round_index >= _FIT_ROUNDS // 4:
                coefficients[term] *= min(ratio * math.sqrt(ratio), max(ratio, 1.5))
        if is_gain_stated and 1 / _MAX_GAIN_ERROR < coefficients[1] < _MAX_GAIN_ERROR:
            coefficients[1] = 1
    return coefficients


def _list_mismatch_terms(samples: Samples, nearby_sharpness: Column) -> NDArray[np.float64]:
    """Return the squared residuals for errors of 100% in flux scale, position, seeing and wings."""
    squares = samples**2
    slopes = squares[rows.SLOPE_X] + squares[rows.SLOPE_Y]
    curvatures = (squares[rows.CURVATURE_X] + squares[rows.CURVATURE_Y]) / 2 + squares[rows.CURVATURE_XY]
    wings = np.maximum(nearby_sharpness - np.maximum(compute_sharpness(samples), 0), 0) ** 2
    return np.array([squares[rows.LEVEL], slopes, curvatures, wings / 10])


def _guess_counts_per_photon(match: Match, gains: tuple[float | None, float | None]) -> Column:
    """Return the science counts for one photon of each image. Without a gain, the sky's noise suggests it."""
    noises, steps = np.transpose([(sky.noise, sky.step) for sky in (match.science_sky, match.reference_sky)])
    scales = np.array([1, match.flux_scale])
    level = max(match.science_sky.level, _MIN_SKY_SIGMA * (noises * scales / (1, 3)).max(), 1e-30)
    stated = np.array([1 / gain if gain else step for gain, step in zip(gains, steps, strict=True)])
    return np.asarray(np.where(stated, stated, noises**2 * scales / level) * scales / (1, match.pixel_area))


def _bound_noise(noise: Column, difference: Difference, match: Match, threshold: float) -> Column:
    """Correct the measured `noise` of images without independent noise, or with a source that fills them."""
    level = abs(match.science_sky.level) + abs(match.reference_sky.level) * match.flux_scale
    lowest = max(_NOISE_RATIO_LIMITS[0] * difference.expected_noise, _ROUNDING_ERROR * level)
    highest = _NOISE_RATIO_LIMITS[1] * max(difference.expected_noise, difference.step_score)
    if lowest < noise.min() < highest:
        return noise
    peak = float(np.abs(difference.score).max())
    lowest = max(lowest, _ROUNDING_ERROR * (peak + float(np.abs(difference.template).max())), 1e-35)
    return np.maximum(np.minimum(noise, max(highest, peak / (2 * threshold))), lowest)


class VarianceModel:
    def __init__(
        self,
        difference: Difference,
        match: Match,
        refinement: Refinement,
        sky_ranges: NDArray[np.float64],
        stars: StarGrid,
        probes: tuple[Column, Column],
        gains: tuple[float | None, float | None],
        threshold: float,
    ) -> None:
        """`difference.score` has no background. `gains` are in electrons for each count, if stated."""
        self._difference, self._refinement, self.stars = difference, refinement, stars
        x, y = np.rint(match.measured_positions - difference.origin).T
        is_searched = difference.flag_searched(x, y, 2 * difference.point_sigma)
        self._star_x, self._star_y = x[is_searched], y[is_searched]
        self._variation_error = match.flux_variation_error
        self._is_undersampled = match.aliasing_error > _INITIAL_MISMATCH
        filter_variances = difference.filter_variances
        self._photon_variances = _guess_counts_per_photon(match, gains) / (4 * math.pi * filter_variances)
        # The square of a filter is narrower than the filter, so it collects more of a point source's photons.
        self._sharpness_weights = 1 / (2 * difference.point_sigma**2 / filter_variances - 1)
        levels = difference.template_samples
        defined_levels = np.sort((levels + difference.undefined_samples)[::4, ::4], None)  # NaN sorts last.
        rank = int(_SKY_QUANTILE * np.count_nonzero(defined_levels == defined_levels))
        self._sky_level = float(replace_nan(defined_levels[rank]))
        sky_variance, self._mismatch = self._fit_residuals(stars, probes, gains[0] is not None)
        photons = self._photon_variances.sum() / sky_variance * np.maximum(levels - self._sky_level, 0)
        scores = sample_cells(difference.score) / np.sqrt(1 + photons) + difference.undefined_samples
        self.sky_noise = _bound_noise(measure_noise(scores), difference, match, threshold)
        """Standard deviation of the score without sources, in each cell of a regular grid."""
        self._sky_steps = sky_ranges * (sky_ranges > self.sky_noise.min())
        # A gain multiplies the sky too, unless that has been subtracted.
        sky = match.science_sky
        self._scale_per_sky_step = (
            1 / sky.level if sky.level > _MIN_SKY_SIGMA / 2 * sky.threshold_noise else 0
        )

    def _fit_residuals(
        self, stars: StarGrid, probes: tuple[Column, Column], is_gain_stated: bool
    ) -> tuple[float, Column]:
        """Correct `_photon_variances`. Return the sky's variance and the coefficients of the mismatch."""
        at_probes, is_usable = rows.sample_difference(self._difference, *probes), stars.is_usable
        samples = np.hstack([stars.samples[:, is_usable], at_probes])
        photons, levels = self._compute_photon_variance(samples), stars.samples[rows.LEVEL]
        padding = np.zeros(at_probes.shape[1])
        samples[rows.LEVEL] = np.append((levels - levels.min(axis=1, keepdims=True))[is_usable], padding)
        wings = compute_sharpness(stars.samples).max(axis=1, keepdims=True) * stars.wing_weights
        mismatch = _list_mismatch_terms(samples, np.append(wings[is_usable], padding))
        squares = samples[rows.SCORE] ** 2
        prior_variance = max(self._difference.expected_noise, self._difference.step_score / 3) ** 2
        prior_variance = max(prior_variance, 1e-12 * squares.max(initial=0), 1e-70)
        priors = np.array([prior_variance, 1, *[_PRIOR_MISMATCH**2] * len(mismatch)])
        terms = np.vstack([np.ones(len(squares)), photons, mismatch])
        coefficients = _fit_coefficients(squares, terms, priors, stars.is_usable.sum(), is_gain_stated)
        self._photon_variances *= coefficients[1]
        # The refinement was fitted to the same stars, and has absorbed the residuals of about one.
        star_count = max(int(is_usable.any(axis=1).sum()), 2)
        return coefficients[0], coefficients[2:] * star_count / (star_count - 1)

    def _compute_photon_variance(self, samples: Samples) -> Column:
        signals = samples[rows.LEVEL] + self._sharpness_weights[:, None] * compute_sharpness(samples)
        return np.asarray(self._photon_variances @ np.maximum(signals - self._sky_level, 0))

    @property
    def variance_per_score(self) -> Column:
        """The photon variance of a point source with a score of 1, in the science image and the reference."""
        return np.asarray(self._photon_variances * (1 + self._sharpness_weights))

    def _measure_residuals(self, x: Column, y: Column, samples: Samples, noise: Column) -> Residuals:
        """`samples` have the level above the surroundings, and `noise` is a variance."""
        scores, levels = samples[rows.SCORE], np.maximum(samples[rows.LEVEL], 1e-100)
        sharpness = compute_sharpness(samples)
        score_sharpness = rows.sample_score_sharpness(self._difference, x, y)
        # A Gaussian's flux is proportional to its squared height over its sharpness.
        heights = scores / levels
        fluxes = heights + (heights * sharpness - score_sharpness) / np.maximum(sharpness, levels / 2)
        # An error of the scale changes the height and the flux alike, unlike one of the seeing.
        heights = heights.clip(np.minimum(fluxes, 0), np.maximum(fluxes, 0))
        return np.array([x, y, np.sqrt(noise) / levels, heights, fluxes])

    def compute_variances(self, x: Column, y: Column) -> Variances:
        # The measured stars share the calls with the positions, because a call has a high fixed cost.
        count, x, y = len(x), np.append(x, self._star_x), np.append(y, self._star_y)
        samples = rows.sample_difference(self._difference, x, y)
        floors, brightness, sharpness = measure_surroundings(self._difference, x, y)
        (height, width), (row_count, column_count) = self._difference.score.shape, self.sky_noise.shape
        cells = (y.clip(0) * row_count // height).astype(int), (x.clip(0) * column_count // width).astype(int)
        noise = self.sky_noise[cells] ** 2 + self._compute_photon_variance(samples)
        samples[rows.LEVEL] -= floors
        residuals, radius = self._measure_residuals(x, y, samples, noise), 3 * self._difference.point_sigma
        x, y, samples, noise = x[:count], y[:count], samples[:, :count], noise[:count]
        brightness, sharpness = brightness[:count], sharpness[:count]
        scatter = estimate_scatter(residuals[:, count:], x, y, radius)
        if self._variation_error:
            points = x + 1j * y + complex(*self._difference.origin)
            scatter[0] = np.maximum(scatter[0], self._variation_error(points))
        steps, is_unconfirmed = measure_scale_steps(residuals, count, radius)
        sky_steps = self._sky_steps[cells][:count]
        steps = np.maximum(steps, sky_steps * self._scale_per_sky_step)
        mismatch = self._mismatch[:, None] * _list_mismatch_terms(samples, sharpness)
        mismatch[0] = np.maximum(mismatch[0], (scatter[0] * samples[rows.LEVEL]) ** 2)
        if self._is_undersampled:  # The stars' residuals are then aliasing, which a galaxy does not have.
            mismatch[:2] *= (sharpness / np.maximum(brightness, 1e-300)) ** 2
        common = (self._refinement.covariance @ samples[rows.TERMS] * samples[rows.TERMS]).sum(axis=0)
        common += (self._refinement.estimate_second_order(x, y, (height, width)) * sharpness) ** 2
        # A free width undoes only a part of an error of the seeing, because real profiles are not Gaussians.
        shape = 0.75 * mismatch[2]
        scale, level = common + mismatch.sum(axis=0) - shape, samples[rows.LEVEL]
        template = level, compute_sharpness(samples), brightness, sharpness
        return Variances(
            noise, scale, shape, *template, scatter[0], scatter[1], steps, sky_steps, is_unconfirmed
        )
