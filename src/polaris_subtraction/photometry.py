"""Converts peaks to fluxes, with the profile that the narrowest stars and bright changes show.

A source has the flux `2 pi * point_sigma**2 * height * width * wing_factor`. Its *width* is its variance in
the filtered image over that of the match's point source. Its *wing factor* is its total flux over that of a
Gaussian with its height and width. See journal/decisions/variance-model.md.
"""

import math
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.background import compute_median, replace_nan
from polaris_subtraction.blends import estimate_neighbor_light
from polaris_subtraction.difference import Difference
from polaris_subtraction.matching import Match, Vector
from polaris_subtraction.refinement import Refinement
from polaris_subtraction.saturation import Column
from polaris_subtraction.surfaces import Points
from polaris_subtraction.thresholds import Peaks

Shapes = NDArray[np.float64]
"""The rows below, with one column for each source. A value is NaN where the measurement failed."""
HEIGHT, WIDTH, WING_FACTOR, WING_ERROR, HALO = range(5)
"""HALO is what WING_FACTOR gains with the background of `_HALO_OFFSETS`, beyond a Moffat profile's gain."""
RESIDUALS = slice(5, None)
"""Each of `_RING_OFFSETS` above the median of its ring, over the source's height times its width."""

_MAX_SOURCE_COUNT = 12
_CORE_OFFSETS = np.array([0, -1, 1, -1j, 1j])
_RING_RADII_SIGMA = 1 + 0.75 * np.arange(8)
"""The last two rings give the background."""
_CORE_RADIUS_SIGMA = 0.25
_DIRECTIONS = np.exp(2j * np.pi * (np.arange(12) + 0.5) / 12)
_RING_OFFSETS = np.outer(_RING_RADII_SIGMA, _DIRECTIONS).ravel()
_HALO_OFFSETS = np.outer((8.5, 12), _DIRECTIONS).ravel()
_HALO_AREA = 26.0
"""That of the first halo ring and of the disk inside it, in the units of `_RING_AREAS`."""
_HALO_ERROR_RATIO = 4.5
"""The error of HALO over that of WING_FACTOR."""
_RING_AREAS = _RING_RADII_SIGMA[:-2] * (_RING_RADII_SIGMA[1] - _RING_RADII_SIGMA[0])
_SAMPLE_AREAS = np.append(_RING_AREAS, (0, 0)).repeat(12) / 12
_WING_ERROR_PER_NOISE = 5.0
"""The error of a wing factor, for a noise of the rings that equals the source's height."""
_WING_PRIOR = (1.07, 0.07)
"""Mean and standard deviation. A Gaussian has 1, and a Moffat profile with an exponent of 2.5 has 1.25."""
_MIN_WING_FACTOR = 0.7
"""The flat top of a defocused star gives about 0.8."""
_OUTER_LIGHT_CURVATURE, _OUTER_LIGHT_RANGE = 3.6, (1.06, 1.22)
"""See `_estimate_outer_light`. The range is that of the wing factors for Moffat exponents from 5 to 2."""
_OUTER_LIGHT_ERROR = 0.03
"""Relative to the light of the wings within the rings."""
_WING_SCATTER = 0.006
_WING_RATIO_ERROR = 0.03
"""The wings of two images differ by about this much, beyond what the match removes."""
_WIDTH_TOLERANCE = 0.06
_MIN_WIDTH_ERRORS = (0.3, 0.025)
"""Without and with confirmation."""
_MIN_CONFIRMING_COUNT = 3
_MIN_HALO = 0.02
_OUTLIER_SIGMA = 2.5
_EXTRA_LIGHT_SOURCE_COUNT = 5
_EXTRA_LIGHT_ERROR, _NEIGHBOR_LIGHT_ERROR = 0.4, 0.3
"""Relative to each correction."""
_MAX_PROFILE_NEIGHBOR_LIGHT = 0.003
"""Relative to its height. A change with more does not show the profile."""
_BLEND_SIGMA = 3.5
_MAX_SECOND_PEAK = 0.07
"""Coma with 20% of the light gives 0.06. The rings measure only a part of a more distinct second image."""


class ExtraLight(NamedTuple):
    """The light that all sources have beyond the medians of their rings: a second image, or a halo."""

    share: float
    """It adds to the wing factor."""
    error: float
    second_peak: float
    """The largest excess over the opposite side, relative to a source's height."""


class Profile(NamedTuple):
    width: float
    width_error: float
    """The relative error of `width` as that of any one point source."""
    wing_factor: float
    wing_error: float
    is_confirmed: bool
    """Whether several sources have this width, unlike galaxies, and no more wings than the rings measure."""


@compile_loop
def _read_pixels(pixels: Pixels, x: Column, y: Column, offsets: Points) -> NDArray[np.float64]:
    """Return a row for each position. A sample beyond the border is taken from the opposite side."""
    (height, width), samples = pixels.shape, np.empty((x.size, offsets.size))
    for index in range(x.size):
        column, row = int(np.rint(x[index])), int(np.rint(y[index]))
        for sample in range(offsets.size):
            dx, dy = int(offsets[sample].real), int(offsets[sample].imag)
            sign = 1 if 0 <= column + dx < width and 0 <= row + dy < height else -1
            flat_index = min(max(row * width + column + sign * (dy * width + dx), 0), pixels.size - 1)
            samples[index, sample] = pixels.flat[flat_index]
    return samples


def _estimate_outer_light(wing_factors: Column | float) -> Column:
    """Return what a Moffat profile adds to its wing factor beyond the rings.

    See journal/bugs/subtraction/k670-bias-of-bright-sources.md.
    """
    excesses = np.clip(wing_factors, *_OUTER_LIGHT_RANGE) - _OUTER_LIGHT_RANGE[0]
    return np.asarray(_OUTER_LIGHT_CURVATURE * excesses**2)


def _fit_cores(cores: NDArray[np.float64], variance: Vector) -> tuple[Points, Column, Column]:
    """Return the offset, the height and the width of the Gaussian through each row of five pixels."""
    left, right, above, below = np.log(cores[:, 1:] / cores[:, :1]).T
    dx, dy = 0.5 * (left - right) / (left + right), 0.5 * (above - below) / (above + below)
    is_peak = (np.maximum(left + right, above + below) < 0) & (dx**2 + dy**2 < 1 + variance.max() / 4)
    heights = cores[:, 0] * np.exp(0.25 * ((right - left) * dx + (below - above) * dy))
    widths = -2 / ((left + right) * variance[0] + (above + below) * variance[1])
    return dx + 1j * dy, heights, np.where(is_peak, widths, np.nan)


@lru_cache(maxsize=1)
def _list_offsets(variance_x: float, variance_y: float) -> Points:
    """Callers share the result."""
    rings = np.append(_HALO_OFFSETS, _RING_OFFSETS)
    rings = rings.real * variance_x**0.5 + 1j * rings.imag * variance_y**0.5
    return np.append(_CORE_OFFSETS, rings.round())


def _fit_shapes(samples: NDArray[np.float64], variance: Vector) -> Shapes:
    """`samples` are at `_list_offsets`. The level of a ring is a median, which ignores a neighboring star."""
    cores, rings = samples[:, :5], samples[:, 5:].reshape(len(samples), 10, 12)
    (halo, distant_sky), rings = compute_median(rings[:, :2]).T, rings[:, 2:]
    sky = compute_median(rings[:, -2:]).sum(axis=1, keepdims=True) / 2
    centers, heights, widths = _fit_cores(cores - sky, variance)
    offsets = _list_offsets(*variance)[-_RING_OFFSETS.size :] - centers[:, None]
    exponents = (offsets.real**2 / variance[0] + offsets.imag**2 / variance[1]) / (-2 * widths[:, None])
    rings = rings - (heights[:, None] * np.exp(exponents)).reshape(rings.shape)
    levels, fluxes = compute_median(rings), heights * widths
    # The samples are rounded to pixels, which moves a ring by up to half of the distance to the next.
    radii = compute_median(np.sqrt(-2 * exponents * widths[:, None]).reshape(rings.shape))
    areas = radii[:, :-2] * (radii[:, 1:-1] - np.insert(radii[:, :-3], 0, _CORE_RADIUS_SIGMA, axis=1)) / 2
    wings, rings = ((levels - sky)[:, :-2] * areas).sum(axis=1), rings - levels[..., None]
    errors = _WING_ERROR_PER_NOISE * 1.6 * compute_median(np.abs(rings[:, 4:]).reshape(len(rings), 48))
    residuals = rings.reshape(offsets.shape).T / fluxes
    halos = _HALO_AREA * (sky[:, 0] + halo - 2 * distant_sky) - fluxes * _estimate_outer_light(
        1 + wings / fluxes
    )
    return np.vstack(
        [heights, widths, 1 + wings / fluxes, errors / np.abs(fluxes), halos / fluxes, residuals]
    )


def _measure_extra_light(shapes: Shapes) -> ExtraLight:
    """A neighboring star has another position beside each source, so a median over the sources ignores it."""
    columns = np.argsort(shapes[WING_ERROR])[:_EXTRA_LIGHT_SOURCE_COUNT]  # NaN sorts last.
    shapes = shapes[:, columns[np.isfinite(shapes[WING_ERROR, columns])]]
    if shapes.shape[1] < _MIN_CONFIRMING_COUNT:
        return ExtraLight(0.0, 0.0, 0.0)
    residuals, noise = compute_median(shapes[RESIDUALS]), shapes[WING_ERROR, shapes.shape[1] // 2]
    share = _SAMPLE_AREAS @ residuals
    scatter = compute_median(np.abs(_SAMPLE_AREAS @ shapes[RESIDUALS] - share))
    weight = share**2 / (share**2 + noise**2 + _WING_SCATTER**2 + scatter**2)
    # Either image of a doubled star can be a source, so the sign of an excess does not count.
    halves = shapes[RESIDUALS].reshape(8, 2, 6, -1)[2:]
    second_peak = np.sort(np.abs(halves[:, 0] - halves[:, 1]))[..., 1].max() - noise
    # A host or a nebula adds light around some sources, so the halo is that of the second lowest.
    halo = max(np.sort(shapes[HALO])[1], 0)
    halo *= halo**4 / (halo**4 + (2 * _HALO_ERROR_RATIO * noise) ** 4 + _MIN_HALO**4)
    return ExtraLight(weight * share + halo, _EXTRA_LIGHT_ERROR * math.hypot(share, halo), second_peak)


def measure_constant_stars(difference: Difference, match: Match) -> list[Shapes]:
    """Measure the filtered science image and the template. Call this before the score is corrected."""
    x, y = (match.profile_positions[:_MAX_SOURCE_COUNT] - difference.origin).T.copy()
    offsets = _list_offsets(*(variance := difference.point_variance))
    template, score = (_read_pixels(item, x, y, offsets) for item in (difference.template, difference.score))
    shapes = _fit_shapes(np.vstack([template + score, template]), variance)
    return [shapes[:, : len(x)], shapes[:, len(x) :]]


@compile_loop
def _combine_estimates(values: Column, errors: Column, prior: tuple[float, float]) -> tuple[float, float]:
    """Return a weighted mean that resists outliers and NaN, and its error. `prior` is such a pair too."""
    is_measured = np.isfinite(values + errors)
    values, variances = values[is_measured], errors[is_measured] ** 2
    squares = np.zeros(len(values))
    for _ in range(4):
        weights = 1 / np.maximum(variances, squares / 4)
        total = weights.sum() + prior[1] ** -2
        mean = ((weights * values).sum() + prior[0] / prior[1] ** 2) / total
        squares = (values - mean) ** 2
    return mean, math.sqrt(max((weights * squares).sum() / max(len(values), 1), 1) / total)


def measure_total_scale(science: Shapes, reference: Shapes, refinement: Refinement) -> tuple[float, float]:
    """Return the ratio of the stars' total fluxes in the two images, and its relative error."""
    after, before = (
        shapes[WING_FACTOR] + _measure_extra_light(shapes).share for shapes in (science, reference)
    )
    # The slope is that at the typical star, because the noise of each star would bias a convex function.
    typical = compute_median(replace_nan(after + before)) / 2 if after.size else 1.0
    slope = float(np.diff(_estimate_outer_light(typical + np.array([-0.01, 0.01])))[0]) / 0.02
    ratios = (science[:WING_FACTOR] / reference[:WING_FACTOR]).prod(axis=0) * after / before
    errors = np.hypot((1 + slope) * np.hypot(science[WING_ERROR], reference[WING_ERROR]), _WING_SCATTER)
    logarithms = np.log(ratios) + slope * (after / before - 1)
    prior = math.log(refinement.scale_factor), math.sqrt(refinement.covariance[0, 0] + _WING_RATIO_ERROR**2)
    logarithm, error = _combine_estimates(logarithms, errors, prior)
    return math.exp(logarithm), error


def _estimate_profile(difference: Difference, stars: Shapes, changes: Peaks, snrs: Column) -> Profile:
    """Combine the narrowest of `stars` and `changes`. Galaxies and blends are wider, and often brighter."""
    rows = np.argsort(-snrs, kind="stable")[: min(int((snrs > 10).sum()), _MAX_SOURCE_COUNT)]
    variance = difference.point_variance
    samples = _read_pixels(difference.score, changes.x[rows], changes.y[rows], _list_offsets(*variance))
    shapes = _fit_shapes(samples, variance)
    ratios = difference.point_sigma**2 / difference.filter_variances / 2
    width_errors = math.sqrt(difference.noise_shares @ (2 * ratios**2 - 2 * ratios + 1)) / snrs[rows]
    shapes[WING_ERROR] = np.maximum(shapes[WING_ERROR], _WING_ERROR_PER_NOISE / 2 * width_errors)
    # A change that is much narrower than the others is an artifact.
    typical_width = compute_median(replace_nan(shapes[WIDTH])) if len(rows) else 0
    shapes = np.hstack([stars, shapes[:, shapes[WIDTH] > 0.85 * typical_width]])
    shapes = shapes[:, shapes[WING_ERROR] < _WING_ERROR_PER_NOISE / 5]
    if shapes.size == 0:
        return Profile(1.0, _MIN_WIDTH_ERRORS[0], *_WING_PRIOR, is_confirmed=False)
    widths = np.log(shapes[WIDTH])
    errors = np.hypot(shapes[WING_ERROR] / _WING_ERROR_PER_NOISE * 1.5, _WING_SCATTER)
    is_narrow = widths - 2 * errors < (widths + 2 * errors).min() + _WIDTH_TOLERANCE
    width, width_error = _combine_estimates(widths[is_narrow], errors[is_narrow], (0.0, 1.0))
    # The other sources may be stars in other seeing. Too large an error costs little, unlike too small a one.
    spread = math.sqrt(max(compute_median((widths - width) ** 2 - errors**2 / 2), 0))
    is_confirmed = bool(is_narrow.sum() >= _MIN_CONFIRMING_COUNT)
    width_error = max(width_error, spread, _MIN_WIDTH_ERRORS[is_confirmed])
    wing_errors = np.hypot(shapes[WING_ERROR, is_narrow], _WING_SCATTER)
    factor, error = _combine_estimates(shapes[WING_FACTOR, is_narrow], wing_errors, _WING_PRIOR)
    extra_light = _measure_extra_light(shapes[:, is_narrow] if is_confirmed else shapes)
    lower, outer, upper = _estimate_outer_light(factor + error * np.array([-1, 0, 1])).tolist()
    factor = max(factor, _MIN_WING_FACTOR) + extra_light.share
    error = math.hypot(error + (upper - lower) / 2, _OUTER_LIGHT_ERROR * (factor - 1), extra_light.error)
    factor += outer
    # A distant second image is a change itself, and has no second image in the difference.
    second_peak = max(extra_light.second_peak, _measure_extra_light(stars).second_peak)
    is_confirmed = is_confirmed and factor < 1.4 and second_peak < _MAX_SECOND_PEAK
    return Profile(math.exp(width), width_error, factor, error / factor, is_confirmed)


def _estimate_widths(
    difference: Difference, profile: Profile, widths: Column, noise: Column, shape: Column
) -> tuple[Column, Column, NDArray[np.bool_]]:
    """Return each source's best width, the relative variance of its flux, and whether it is too wide.

    `widths` are measured, or NaN. `noise` and `shape` are those of `Peaks`, relative to each height. A
    faint source gets the profile's width, and a bright one its own, so varying seeing does not bias it.
    """
    deviations = np.log(widths / profile.width)
    # The relative noise of a curvature exceeds that of a height if the source is wider than the filter.
    ratios = (
        difference.point_sigma**2 / difference.filter_variances * np.fmax(widths, profile.width)[:, None] / 2
    )
    mean_ratio, mean_square = ratios @ difference.noise_shares, ratios**2 @ difference.noise_shares
    noise_variances = noise * (2 * mean_square - 2 * mean_ratio + 1)
    variances = np.fmax(profile.width_error**2 + shape, deviations**2 - _OUTLIER_SIGMA**2 * noise_variances)
    covariances = np.where(np.isfinite(deviations), variances + noise * (mean_ratio - 1), 0)
    weights = covariances / (variances + noise_variances)
    corrections = weights * replace_nan(deviations)
    # The filter hides less of the wings of a wider source.
    wing_errors = corrections * (0.05 + abs(profile.wing_factor - 1))
    is_blend = deviations > _BLEND_SIGMA * np.sqrt(profile.width_error**2 + shape + noise_variances)
    variances += noise - weights * covariances + wing_errors**2
    return profile.width * np.exp(corrections), variances, is_blend


def _measure_neighbor_light(changes: Peaks, heights: Column, variance: Vector, wing_factor: float) -> Column:
    """Return the light of the other changes at `_CORE_OFFSETS`, with a row for each change."""
    points = changes.x + 1j * changes.y
    samples = points.round()[:, None] + _CORE_OFFSETS
    return estimate_neighbor_light(points, heights, samples, variance, wing_factor)


def measure_fluxes(
    difference: Difference, stars: Shapes, changes: Peaks, is_whole: NDArray[np.bool_], reliability: Column
) -> tuple[Column, Column, NDArray[np.bool_], Profile]:
    """Return the flux of each change, its relative error, whether its profile is unknown, and the profile."""
    noise, scale, shape = np.array([changes.noise, changes.scale, changes.shape]) / changes.scores**2
    heights, variance = changes.scores, difference.point_variance
    light = _measure_neighbor_light(changes, heights, variance, _WING_PRIOR[0])
    is_isolated = np.abs(light[:, 0]) < _MAX_PROFILE_NEIGHBOR_LIGHT * np.abs(heights)
    is_usable = is_whole & is_isolated & (changes.flags == 0) & (reliability > 0.5)
    profile = _estimate_profile(difference, stars, changes, (noise + scale + shape) ** -0.5 * is_usable)
    for _ in range(2 if light.any() else 0):
        light = _measure_neighbor_light(changes, heights, variance * profile.width, profile.wing_factor)
        # The limits keep the sign of a faint change beside a much brighter one.
        heights = changes.scores * np.clip(1 - light[:, 0] / changes.scores, 0.3, 2)
    scale += (_NEIGHBOR_LIGHT_ERROR * np.abs(light).max(axis=1) / heights) ** 2
    cores = _read_pixels(difference.score, changes.x, changes.y, _CORE_OFFSETS) - light
    widths = np.where(is_whole, _fit_cores(cores, variance)[2], math.nan)
    widths, variances, is_blend = _estimate_widths(difference, profile, widths, noise, shape)
    fluxes = 2 * math.pi * difference.point_sigma**2 * profile.wing_factor * widths * heights
    errors = np.sqrt(variances + scale + profile.wing_error**2)
    return fluxes, errors, is_blend | (not profile.is_confirmed), profile
