"""Predicts how large a residual the subtraction can leave near a source that did not change.

A Gaussian kernel matches real point-spread functions to a few percent, and on a bright star a few percent
is far above the noise. A peak is therefore also compared with a *tolerance*, a fraction of the brightness
of the reference around it. The fraction is calibrated on the stars that did not change.
"""

import math
import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.background import compute_median
from polaris_subtraction.difference import Difference
from polaris_subtraction.matching import Match
from polaris_subtraction.saturation import Column
from polaris_subtraction.stars import VARIANCE, measure_stars

_UNRELIABLE_TOLERANCE = 0.9
"""Applies near saturated pixels. Below 1, so that a star that vanishes is still reported."""
_SATURATION_TOLERANCE = 5.0
"""Applies where the image in which a star seems fainter is saturated, and so understates it."""
_MASK_TOLERANCE = 3.0
_MIN_VISIBLE_SHARE = 0.35
"""Of a new source beside undefined pixels. A smaller share may be the wing of a star that they hide."""
_COUNTERPART_WEIGHT = 4.0
_WING_WIDTH = 2.3
"""Scale of the Moffat profile that weights a star's brightness, in widths of a point source."""
_TOLERANCE_PER_MEDIAN_RESIDUAL = 5.0
_EXPECTED_NOISE_PEAK_SIGMA = 2.5
_MIN_CALIBRATION_STARS = 2
_FLUX_SCALE_SIGMA = 4.0
_MIN_NAMED_TOLERANCE_RATIO = 3.0
"""Over `min_relative_change`. Ordinary fields of 15 stars reach 2.5 in poor seeing."""
_PIXEL_VARIANCE = 1 / 12
_ERROR_PER_ALIASED_AMPLITUDE = 4.0
_MAX_ALIASED_EXCESS_VARIANCE = 1.0
"""Over a point source, in square pixels. A wider source is well sampled in both images."""
_SPIKE_RADIUS = 3
_MIN_SPIKE_SHARE = 0.9
"""Share of a window's range that lies above its median. Noise and a galaxy's slope give about 0.5."""


@compile_loop
def _get_window(pixels: NDArray[Any], x: float, y: float, radius: int) -> NDArray[Any]:
    row, column = max(round(y), 0), max(round(x), 0)
    return pixels[max(row - radius, 0) : row + radius + 1, max(column - radius, 0) : column + radius + 1]


@compile_loop
def _measure_windows(pixels: NDArray[Any], x: Column, y: Column, radius: int) -> NDArray[np.float64]:
    """Return two rows: the minimum and the maximum of each window."""
    results = np.empty((2, x.size))
    for index in range(x.size):
        window = _get_window(pixels, x[index], y[index], radius)
        minimum, maximum = math.inf, -math.inf
        for row in range(window.shape[0]):
            for column in range(window.shape[1]):
                minimum, maximum = min(minimum, window[row, column]), max(maximum, window[row, column])
        results[0, index], results[1, index] = minimum, maximum
    return results


@compile_loop
def _measure_brightness(template: Pixels, x: Column, y: Column, sigma: float) -> Column:
    """Return the highest value above the lowest around each position, weighted like the wings of a star."""
    brightness, radius = np.empty(x.size), int(4 * sigma)
    weights = np.empty((2 * radius + 1, 2 * radius + 1), np.float32)
    for row, column in np.ndindex(weights.shape):
        distance_squared = (row - radius) ** 2 + (column - radius) ** 2
        weights[row, column] = (1 + distance_squared / (_WING_WIDTH * sigma) ** 2) ** -2
    for index in range(x.size):
        window = _get_window(template, x[index], y[index], radius)
        left, top = (
            radius - min(max(round(x[index]), 0), radius),
            radius - min(max(round(y[index]), 0), radius),
        )
        floor, highest = np.float32(math.inf), np.float32(0)
        # The template is smooth, so a quarter of its pixels give the lowest value.
        for row in range(0, window.shape[0], 2):
            for column in range(0, window.shape[1], 2):
                floor = min(floor, window[row, column])
        for row in range(window.shape[0]):
            values, row_weights = window[row], weights[top + row, left:]
            for column in range(values.size):
                highest = max(highest, (values[column] - floor) * row_weights[column])
        brightness[index] = highest
    return brightness


def _get_reference_brightness(difference: Difference, x: Column, y: Column) -> Column:
    return _measure_brightness(difference.template, x, y, difference.source_sigma)


@compile_loop
def _measure_mask_windows(
    is_undefined: NDArray[np.bool_], pixels: Pixels, left: int, top: int, x: Column, y: Column, sigma: float
) -> NDArray[np.float64]:
    """Return two rows: the undefined share of each source, and the peak of the defined `pixels` near it."""
    results, radius = np.zeros((2, x.size)), int(3 * sigma)
    for index in range(x.size):
        row_start, column_start = max(round(y[index]) - radius, 0), max(round(x[index]) - radius, 0)
        window, highest, total, count = (
            _get_window(is_undefined, x[index], y[index], radius),
            -math.inf,
            0.0,
            0,
        )
        for row in range(row_start, row_start + window.shape[0]):
            for column in range(column_start, column_start + window.shape[1]):
                if is_undefined[row, column]:
                    distance_squared = (column - x[index]) ** 2 + (row - y[index]) ** 2
                    results[0, index] += math.exp(-0.5 * distance_squared / sigma**2) / (
                        2 * math.pi * sigma**2
                    )
                else:
                    value = pixels[top + row, left + column]
                    highest, total, count = max(highest, value), total + value, count + 1
        results[1, index] = highest - total / count if count else math.inf
    return results


def _measure_mask_edges(
    difference: Difference, match: Match, x: Column, y: Column, scores: Column
) -> tuple[Column, Column]:
    """Return the undefined share of each peak, and its height in the image where it is fainter."""
    assert difference.is_undefined is not None
    shares, counterparts = np.zeros((2, x.size))
    for rows, pixels, (left, top), scale, sky in (
        (
            scores > 0,
            difference.reference,
            difference.reference_origin,
            match.flux_scale,
            match.reference_sky,
        ),
        (scores <= 0, difference.science, difference.origin, 1.0, match.science_sky),
    ):
        shares[rows], heights = _measure_mask_windows(
            difference.is_undefined, pixels, int(left), int(top), x[rows], y[rows], difference.source_sigma
        )
        counterparts[rows] = scale * np.maximum(heights - _EXPECTED_NOISE_PEAK_SIGMA * sky.noise, 0)
    return shares, counterparts


def _calibrate_tolerance(difference: Difference, match: Match, noise: float) -> float:
    if len(match.star_positions) < _MIN_CALIBRATION_STARS:
        return 0.0
    x, y = np.ascontiguousarray((match.star_positions - difference.origin).T)
    minima, maxima = _measure_windows(difference.score, x, y, int(2 * difference.source_sigma))
    excess = np.maximum(-minima, maxima) ** 2 - (_EXPECTED_NOISE_PEAK_SIGMA * noise) ** 2
    residuals = np.sqrt(np.maximum(excess, 0)) / _get_reference_brightness(difference, x, y)
    return float(np.fmin(_TOLERANCE_PER_MEDIAN_RESIDUAL * compute_median(residuals), _UNRELIABLE_TOLERANCE))


def _bound_aliasing_error(match: Match) -> float:
    """Return how much undersampled stars differ by their position within a pixel, if the images are shifted.

    The stars that pass for resolved share a position within their pixels, so their residuals understate it.
    """
    if not match.is_measured:
        return 0.0
    variance = np.minimum(match.psf_variance, match.psf_variance - match.excess_variance).min()
    amplitude = math.exp(-2 * math.pi**2 * max(variance - _PIXEL_VARIANCE, 0))
    return _ERROR_PER_ALIASED_AMPLITUDE * amplitude * float(np.abs(np.sin(math.pi * match.offset)).max())


def _flag_point_sources(difference: Difference, match: Match, x: Column, y: Column) -> NDArray[np.bool_]:
    """Flag the positions of `difference` that lie on a point source of the reference, and not on a galaxy."""
    positions = np.column_stack([x, y]) + difference.reference_origin
    sources = measure_stars(difference.reference, math.inf, sys.maxsize, positions, len(x))
    excess = sources[:, VARIANCE] - (match.psf_variance - match.excess_variance)
    is_point_source: NDArray[np.bool_] = excess.min(axis=1) < _MAX_ALIASED_EXCESS_VARIANCE
    # The fit fails for a blended star, whose light is still concentrated in a few pixels.
    for index in np.flatnonzero(np.isnan(excess[:, 0])):
        window = _get_window(difference.reference, positions[index, 0], positions[index, 1], _SPIKE_RADIUS)
        is_point_source[index] = window.max() - np.median(window) > _MIN_SPIKE_SHARE * np.ptp(window)
    return is_point_source


def _measure_relative_slopes(difference: Difference, x: Column, y: Column, brightness: Column) -> Column:
    """Return the width of a point source over that of the template's sharpest feature near each position."""
    curvatures, radius = np.zeros(x.size), int(3 * difference.point_sigma)
    for index in range(x.size):
        window = _get_window(difference.template, x[index], y[index], radius)
        laplacian = np.diff(window, 2, axis=0)[:, 1:-1] + np.diff(window, 2, axis=1)[1:-1]
        curvatures[index] = np.abs(laplacian).max() if laplacian.size else math.inf
    point_curvature = 4 * (1 - math.exp(-0.5 / difference.point_sigma**2))
    return np.asarray(np.sqrt(np.fmin(curvatures / np.maximum(point_curvature * brightness, 1e-300), 1)))


def describe_scale_uncertainty(match: Match, min_tolerance: float) -> str | None:
    """Name the changes of bright stars that the flux scale's error can hide, if far above `min_tolerance`."""
    if (
        tolerance := _FLUX_SCALE_SIGMA * match.unconfirmed_scale_error
    ) <= _MIN_NAMED_TOLERANCE_RATIO * min_tolerance:
        return None
    return (
        f"changes of bright stars below about {min(tolerance, _UNRELIABLE_TOLERANCE):.0%} may have no alert, "
        "or an alert on another star: fewer than 2 bright stars agree on the flux scale"
    )


def predict_residuals(
    difference: Difference,
    match: Match,
    x: Column,
    y: Column,
    scores: Column,
    noise: float,
    min_tolerance: float,
) -> Column:
    """Return the largest score that an unchanged sky explains at each position of `difference`."""
    floor = max(min_tolerance, _FLUX_SCALE_SIGMA * match.flux_scale_error, match.resampling_error)
    tolerance = max(floor, _calibrate_tolerance(difference, match, noise))
    tolerances, brightness = np.full(x.size, tolerance), _get_reference_brightness(difference, x, y)
    if (aliasing_error := _bound_aliasing_error(match)) > floor:
        # The stars' residuals are then mostly aliasing, which a well-sampled galaxy does not have.
        tolerances = np.where(
            _flag_point_sources(difference, match, x, y),
            max(tolerance, aliasing_error),
            np.maximum(floor, tolerance * _measure_relative_slopes(difference, x, y, brightness)),
        )
    # At the border, the filters lack the pixels that an offset or a change of seeing moves into the image.
    subpixel_shift = np.abs(match.offset - np.rint(match.offset)).max() + match.offset_variation
    mismatch = subpixel_shift + np.abs(match.excess_variance).max()
    height, width = difference.score.shape
    border_distances = np.minimum(np.minimum(x, width - 1 - x), np.minimum(y, height - 1 - y))
    tolerances += mismatch * np.exp(-0.5 * (border_distances / difference.source_sigma) ** 2)
    radius = int(3 * difference.source_sigma)
    left, top = difference.origin
    is_science_saturated = difference.bright_science.flag_saturated(x + left, y + top, radius)
    left, top = difference.reference_origin
    is_reference_saturated = difference.bright_reference.flag_saturated(x + left, y + top, radius)
    is_unmeasured = (border_distances < 1.5) & (mismatch > 0.1)
    highest_tolerances = np.full(x.size, max(min_tolerance, _UNRELIABLE_TOLERANCE))
    if difference.is_undefined is not None:
        shares, counterparts = _measure_mask_edges(difference, match, x, y, scores)
        tolerances += _MASK_TOLERANCE * (mismatch + 0.1) * np.sqrt(shares)
        # Undefined pixels were filled from the other image, so `brightness` may be that of the change itself.
        highest = _MIN_VISIBLE_SHARE + _COUNTERPART_WEIGHT * counterparts / np.maximum(brightness, 1e-300)
        highest_tolerances = np.where(
            shares > 0, np.minimum(highest_tolerances, np.maximum(highest, min_tolerance)), highest_tolerances
        )
        is_unmeasured |= (
            _measure_windows(difference.is_undefined.view(np.uint8), x, y, int(difference.source_sigma))[0]
            > 0
        )
    tolerances[is_science_saturated | is_reference_saturated] = math.inf
    tolerances = np.minimum(tolerances, highest_tolerances)
    tolerances[np.where(scores > 0, is_reference_saturated, is_science_saturated)] = _SATURATION_TOLERANCE
    residuals: Column = tolerances * brightness
    residuals[is_unmeasured] = math.inf
    return residuals
