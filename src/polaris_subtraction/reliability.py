"""Rates how much each peak of a difference resembles a point source. See journal/decisions/reliability.md.

Three measures of shape enter. *Sharpness* is high if a few pixels hold the signal, as with a cosmic ray or a
hot pixel, which the optics did not blur. *Elongation* is high if the signal continues along a line, as with
a satellite trail or a bad column. *Deficit* is high if the signal is a few pixels that lie below their
neighbors in the fainter image, as dead pixels do.
"""

import math

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.difference import Difference
from polaris_subtraction.matching import Match
from polaris_subtraction.neighborhoods import filter_median
from polaris_subtraction.samples import get_window
from polaris_subtraction.saturation import Column
from polaris_subtraction.stars import estimate_local_background

_MIN_PSF_VARIANCE = 0.4
"""A field without stars has only hot pixels to measure, and these must not pass for its point sources."""
_NARROW_RATIO = 3.5
_MIN_NARROW_VARIANCE = 0.7
_MAX_SHARP_PIXELS = 8
_PIXEL_SIGNIFICANCE_SQUARED = 4.0
"""Subtracted from each squared pixel, in units of the variance: the highest noise pixels reach this."""
_STATIC_PEAK_RATIO = 2.0
"""A star's peak in an unfiltered image over its peak in the filtered one."""
_MAX_RADIUS_PIXELS = 12
_SHARPNESS_LIMITS = (0.95, 0.9)
_SHARPNESS_LIMIT_VARIANCES = (0.7, 1.0)
"""The limit is interpolated between these point-source variances: an undersampled star is sharp itself."""
_RAY_COUNT = 64
_RAY_POINTS = np.exp(2j * np.pi * np.arange(_RAY_COUNT) / _RAY_COUNT)[:, None] * np.linspace(2.5, 9.7, 7)
_RAY_SAMPLES = np.dstack([_RAY_POINTS.real, _RAY_POINTS.imag])
"""(x, y) of each sample of each ray, in widths of a filtered point source."""
_ELONGATION_LIMIT = 0.33
_DEFICIT_LIMIT = 0.25
"""A lone dead pixel gives 0.5, because the fit of a point source doubles its counts."""
_DEFICIT_SIGMA = 3.0
_STEEPNESS = 6
"""A measure at 0.8 times its limit gives a reliability of 0.8, and at 1.25 times its limit one of 0.2."""


@compile_loop
def _replace_lowest(ascending: Column, value: float) -> None:
    index = 0
    while index + 1 < len(ascending) and ascending[index + 1] < value:
        ascending[index], index = ascending[index + 1], index + 1
    ascending[index] = value


@compile_loop
def _measure_sharpness(
    stamp: Pixels, static: Pixels, x: float, y: float, psf_variance: float, noise: float, flux: float
) -> float:
    """Return the energy of the few highest pixels of a change over the energy that a point source explains.

    `stamp` is the unfiltered image in which the source at (`x`, `y`) is brighter, and `static` the filtered
    other image. Energy is a sum of squared pixel values. Overwrites `stamp`.
    """
    height, width = stamp.shape
    floor = static[0, 0]
    for row in range(height):
        for column in range(width):
            floor = min(floor, static[row, column])
    for row in range(height):
        for column in range(width):
            stamp[row, column] -= np.float32(_STATIC_PEAK_RATIO) * (static[row, column] - floor)
    background, noise_energy = estimate_local_background(stamp), _PIXEL_SIGNIFICANCE_SQUARED * noise**2
    # A source may be narrower than the measured stars, so a narrower profile is fitted as well.
    narrow_variance = max(psf_variance / _NARROW_RATIO, min(psf_variance, _MIN_NARROW_VARIANCE))
    highest = np.zeros(min(max(round(1.5 * math.pi * narrow_variance), 2), _MAX_SHARP_PIXELS))
    column_profile = np.exp((np.arange(width) - x) ** 2 / (-2 * narrow_variance))
    product = norm = 0.0
    for row in range(height):
        if (row - y) ** 2 >= 4 * psf_variance + 4:
            continue
        row_profile = math.exp((row - y) ** 2 / (-2 * narrow_variance))
        for column in range(width):
            if (column - x) ** 2 + (row - y) ** 2 < 4 * psf_variance + 4:
                value, profile = stamp[row, column] - background, row_profile * column_profile[column]
                product, norm = product + value * profile, norm + profile * profile
                energy = value * abs(value) - noise_energy
                if energy > highest[0]:
                    _replace_lowest(highest, energy)
    return float(highest.sum() / max(flux**2 / (4 * math.pi * psf_variance), max(product, 0.0) ** 2 / norm))


@compile_loop
def _measure_elongation(score: Pixels, x: int, y: int, peak: float, offsets: NDArray[np.int64]) -> float:
    """Return the fraction of `peak` that `score` keeps along one line, and not across that line.

    `offsets` holds (x, y) of each sample of each ray, nearest first.
    """
    (height, width), inverse_peak = score.shape, 1 / peak
    near, far = np.zeros(_RAY_COUNT), np.zeros(_RAY_COUNT)
    for ray in range(_RAY_COUNT):
        # A neighboring source raises some samples of a ray, and a trail nearly all: the third lowest counts.
        first = second = third = math.inf
        for sample in range(offsets.shape[1]):
            column, row = x + offsets[ray, sample, 0], y + offsets[ray, sample, 1]
            if not (0 <= column < width and 0 <= row < height):
                break
            value = score[np.uint64(row), np.uint64(column)] * inverse_peak
            if sample == 0:
                near[ray] = value
            first, second, third = (
                min(first, value),
                min(second, max(first, value)),
                min(third, max(second, value)),
            )
            is_low = third < _ELONGATION_LIMIT / 2
            far[ray] = 0.0 if is_low or sample < 4 else third
            if is_low:
                break
    highest, quarter = 0.0, _RAY_COUNT // 4
    for ray in range(_RAY_COUNT):
        left, right, opposite = ray - quarter, ray - 3 * quarter, ray - 2 * quarter
        long_trail = far[ray] - max(min(far[left], far[right]), 0.0)
        short_trail = min(near[ray], near[opposite]) - max(min(near[left], near[right]), 0.0)
        highest = max(highest, long_trail, short_trail)
    return highest


@compile_loop
def _may_have_deficit(pixels: Pixels, x: int, y: int, tolerance: float) -> bool:
    """A pixel is below its 3 x 3 median by over `tolerance` only if it is that far below five neighbors."""
    if not (2 <= x < pixels.shape[1] - 2 and 2 <= y < pixels.shape[0] - 2):
        return True
    for row in range(y - 1, y + 2):
        for column in range(x - 1, x + 2):
            value, count = pixels[np.uint64(row), np.uint64(column)], 0
            for dy in range(-1, 2):
                for dx in range(-1, 2):
                    count += not pixels[np.uint64(row + dy), np.uint64(column + dx)] - value <= tolerance
            if count >= 5:
                return True
    return False


@compile_loop
def _sum_deficits(pixels: Pixels, x: int, y: int, noise: float) -> float:
    """Return the counts that the 3 x 3 pixels around (`x`, `y`) lack, each against its 3 x 3 median."""
    if not _may_have_deficit(pixels, x, y, _DEFICIT_SIGMA * noise):
        return 0.0
    window, top, left = get_window(pixels, x, y, 2).copy(), min(max(y - 1, 0), 1), min(max(x - 1, 0), 1)
    deficits = (filter_median(window) - window)[top : 3 + top, left : 3 + left]
    return float(np.maximum(deficits - _DEFICIT_SIGMA * noise, 0).sum())


@compile_loop
def _measure_shapes(
    science: Pixels,
    reference: Pixels,
    score: Pixels,
    template: Pixels,
    peaks: Column,
    psf_variances: tuple[float, float],
    noises: tuple[float, float],
    flux_scale: float,
    point_sigma: float,
) -> Column:
    """Return the sharpness, elongation and deficit of each (x, y, score) column of `peaks`, as rows."""
    measures, ray_offsets = (
        np.empty((3, peaks.shape[1])),
        np.rint(point_sigma * _RAY_SAMPLES).astype(np.int64),
    )
    for index in range(peaks.shape[1]):
        x, y, peak = peaks[0, index], peaks[1, index], peaks[2, index]
        side = int(peak < 0)
        radius = min(int(3 * math.sqrt(psf_variances[side])) + 2, _MAX_RADIUS_PIXELS)
        left, top = max(round(x) - radius, 0), max(round(y) - radius, 0)
        static, pixels = get_window(template, x, y, radius).copy(), reference if side else science
        stamp = get_window(pixels, x, y, radius).copy()
        if side:
            stamp *= np.float32(flux_scale)
            static += get_window(score, x, y, radius)
        flux = peak * 2 * math.pi * point_sigma**2
        measures[0, index] = _measure_sharpness(
            stamp, static, x - left, y - top, psf_variances[side], noises[side], flux
        )
        measures[1, index] = _measure_elongation(score, round(x), round(y), peak, ray_offsets)
        fainter, scale = (science, 1.0) if side else (reference, flux_scale)
        measures[2, index] = (
            scale * _sum_deficits(fainter, round(x), round(y), noises[1 - side] / scale) / abs(flux)
        )
    return measures


def rate_peaks(difference: Difference, match: Match, x: Column, y: Column, scores: Column) -> Column:
    """Return the reliability of each peak of `difference`, from 0 to 1."""
    science_variance, reference_variance = (
        max(float(variance.mean()), _MIN_PSF_VARIANCE)
        for variance in (match.psf_variance, match.psf_variance - match.excess_variance)
    )
    measures = _measure_shapes(
        difference.science,
        difference.reference,
        difference.score,
        difference.template,
        np.array([x, y, scores]),
        (science_variance, reference_variance),
        (match.science_sky.noise, match.reference_sky.noise * match.flux_scale),
        match.flux_scale,
        difference.point_sigma,
    )
    limits = np.interp([science_variance, reference_variance], _SHARPNESS_LIMIT_VARIANCES, _SHARPNESS_LIMITS)
    excess = np.fmax(
        measures[0] / np.where(scores > 0, limits[0], limits[1]), measures[1] / _ELONGATION_LIMIT
    )
    excess = np.fmax(excess, measures[2] / _DEFICIT_LIMIT)
    return np.asarray(1 / (1 + excess**_STEEPNESS))
