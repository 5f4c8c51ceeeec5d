"""Rates how much each peak of a difference resembles a point source. See journal/reliability.md.

Two measures of shape enter. *Sharpness* is high if a few pixels hold the signal, as with a cosmic ray or a
hot pixel, which the optics did not blur. *Elongation* is high if the signal continues along a line, as with
a satellite trail or a bad column.
"""

import math

import numpy as np

from polaris_relay.pipeline.jit import compile_loop
from polaris_relay.pipeline.plugin import Pixels
from polaris_subtraction.difference import Difference
from polaris_subtraction.matching import Match
from polaris_subtraction.saturation import Column

_MIN_PSF_VARIANCE = 0.4
"""A field without stars has only hot pixels to measure, and these must not pass for its point sources."""
_MAX_SHARP_PIXELS = 8
_PIXEL_SIGNIFICANCE_SQUARED = 4.0
"""Subtracted from each squared pixel, in units of the variance: the highest noise pixels reach this."""
_STATIC_PEAK_RATIO = 2.0
"""A star's peak in an unfiltered image over its peak in the filtered one."""
_MAX_RADIUS_PIXELS = 12
_SHARPNESS_LIMIT = 0.95
_RAY_COUNT = 64
_RAY_DISTANCES_SIGMA = (2.5, 3.7, 4.9, 6.1, 7.3, 8.5, 9.7)
_ELONGATION_LIMIT = 0.33
_STEEPNESS = 6
"""A measure at 0.8 times its limit gives a reliability of 0.8, and at 1.25 times its limit one of 0.2."""


@compile_loop
def _measure_sharpness(
    stamp: Pixels, static: Pixels, x: float, y: float, psf_variance: float, noise: float, flux: float
) -> float:
    """Return the energy of the few highest pixels of a change over the energy that a point source explains.

    `stamp` is the unfiltered image in which the source at (`x`, `y`) is brighter, and `static` the filtered
    other image. Energy is a sum of squared pixel values.
    """
    height, width = stamp.shape
    floor = static.min()
    excess, rim = np.empty((height, width)), np.empty(2 * (height + width))
    rim_count = 0
    for row in range(height):
        for column in range(width):
            excess[row, column] = stamp[row, column] - _STATIC_PEAK_RATIO * (static[row, column] - floor)
            if not (0 < row < height - 1 and 0 < column < width - 1):
                rim[rim_count], rim_count = excess[row, column], rim_count + 1
    background = np.median(rim[:rim_count])
    # A source may be narrower than the measured stars, so a narrower profile is fitted as well.
    narrow_variance = max(psf_variance / 3.5, min(psf_variance, 0.7))
    highest = np.zeros(min(max(round(math.pi * narrow_variance * 1.5), 2), _MAX_SHARP_PIXELS))
    product = norm = 0.0
    for row in range(height):
        for column in range(width):
            distance_squared = (column - x) ** 2 + (row - y) ** 2
            if distance_squared < 4 * psf_variance + 4:
                value, profile = (
                    excess[row, column] - background,
                    math.exp(-0.5 * distance_squared / narrow_variance),
                )
                product, norm = product + value * profile, norm + profile * profile
                energy, lowest = (
                    max(value, 0.0) ** 2 - _PIXEL_SIGNIFICANCE_SQUARED * noise**2,
                    highest.argmin(),
                )
                highest[lowest] = max(highest[lowest], energy)
    return float(highest.sum() / max(flux**2 / (4 * math.pi * psf_variance), max(product, 0.0) ** 2 / norm))


@compile_loop
def _measure_elongation(score: Pixels, x: float, y: float, peak: float, sigma: float) -> float:
    """Return the fraction of `peak` that `score` keeps along one line, and not across that line."""
    height, width = score.shape
    near, far = np.zeros(_RAY_COUNT), np.zeros(_RAY_COUNT)
    values = np.empty(len(_RAY_DISTANCES_SIGMA))
    for ray in range(_RAY_COUNT):
        angle, count = 2 * math.pi * ray / _RAY_COUNT, 0
        step_x, step_y = sigma * math.cos(angle), sigma * math.sin(angle)
        for distance in _RAY_DISTANCES_SIGMA:
            column, row = round(x + distance * step_x), round(y + distance * step_y)
            if 0 <= column < width and 0 <= row < height:
                value, index = score[row, column] / peak, count
                near[ray] = value if count == 0 else near[ray]
                while index > 0 and values[index - 1] > value:  # An insertion sort allocates nothing.
                    values[index], index = values[index - 1], index - 1
                values[index], count = value, count + 1
        # A neighboring source raises some samples of a ray, and a trail raises nearly all.
        far[ray] = values[count // 3] if count > 3 else 0.0
    highest, quarter = 0.0, _RAY_COUNT // 4
    for ray in range(_RAY_COUNT):
        left, right, opposite = ray - quarter, ray - 3 * quarter, ray - 2 * quarter
        long_trail = far[ray] - max(min(far[left], far[right]), 0.0)
        short_trail = min(near[ray], near[opposite]) - max(min(near[left], near[right]), 0.0)
        highest = max(highest, long_trail, short_trail)
    return highest


@compile_loop
def _measure_shapes(
    images: tuple[Pixels, Pixels, Pixels, Pixels],
    origins: tuple[int, int, int, int],
    peaks: Column,
    psf_variances: tuple[float, float],
    noises: tuple[float, float],
    flux_scale: float,
    point_sigma: float,
) -> Column:
    """Return the sharpness and the elongation of each (x, y, score) column of `peaks`, as two rows."""
    science, reference, score, template = images
    measures = np.empty((2, peaks.shape[1]))
    for index in range(peaks.shape[1]):
        x, y, peak = peaks[0, index], peaks[1, index], peaks[2, index]
        side = int(peak < 0)
        radius = min(int(3 * math.sqrt(psf_variances[side])) + 2, _MAX_RADIUS_PIXELS)
        left, top = max(round(x) - radius, 0), max(round(y) - radius, 0)
        static = template[top : round(y) + radius + 1, left : round(x) + radius + 1].copy()
        height, width = static.shape
        pixels = reference if side else science
        stamp = pixels[top + origins[2 * side + 1] :, left + origins[2 * side] :][:height, :width].copy()
        if side:
            stamp *= np.float32(flux_scale)
            static += score[top : top + height, left : left + width]
        flux = peak * 2 * math.pi * point_sigma**2
        measures[0, index] = _measure_sharpness(
            stamp, static, x - left, y - top, psf_variances[side], noises[side], flux
        )
        measures[1, index] = _measure_elongation(score, x, y, peak, point_sigma)
    return measures


def rate_peaks(difference: Difference, match: Match, x: Column, y: Column, scores: Column) -> Column:
    """Return the reliability of each peak of `difference`, from 0 to 1."""
    science_variance, reference_variance = (
        max(float(variance.mean()), _MIN_PSF_VARIANCE)
        for variance in (match.psf_variance, match.psf_variance - match.excess_variance)
    )
    (science_x, science_y), (reference_x, reference_y) = (
        difference.origin,
        difference.reference_origin,
    )
    measures = _measure_shapes(
        (difference.science, difference.reference, difference.score, difference.template),
        (int(science_x), int(science_y), int(reference_x), int(reference_y)),
        np.array([x, y, scores]),
        (science_variance, reference_variance),
        (match.science_sky.noise, match.reference_sky.noise * match.flux_scale),
        match.flux_scale,
        difference.point_sigma,
    )
    excess = np.fmax(measures[0] / _SHARPNESS_LIMIT, measures[1] / _ELONGATION_LIMIT)
    return np.asarray(1 / (1 + excess**_STEEPNESS))
