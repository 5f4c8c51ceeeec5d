"""Lists the sources of one image for registration, including faint, saturated and extended ones."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Image, Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.background import SkyLevel, flatten_image
from polaris_subtraction.gaussian_filter import GaussianFilter
from polaris_subtraction.local_noise import measure_noise_ratios
from polaris_subtraction.peaks import find_peaks
from polaris_subtraction.stars import (
    MIN_RESOLVED_VARIANCE,
    VARIANCE,
    get_points,
    measure_stars,
)
from polaris_subtraction.surfaces import Points

_THRESHOLD_SIGMA = 6.0
_FILTER_PEAK = 1 / (2 * math.pi)
_MAX_DYNAMIC_RANGE = 1e5
"""Highest value over the noise, for an image without noise."""
_MAX_AREA_BINS = 200.0
_MAX_SOURCE_COUNT = 500
_POSITION_ERROR_PIXELS_AT_UNIT_SNR = 3.0
_STAR_ERROR_PIXELS = 0.02
_PEAK_ERROR_PIXELS = 0.3
"""For a source that cannot be measured as a star: saturated, blended or cut off by the border."""


class Sources(NamedTuple):
    points: Points
    """Brightest first."""
    uncertainties: NDArray[np.float64]
    """Of each position, in pixels."""


@compile_loop
def _bin_pixels(pixels: Pixels, level: np.float32, bins: Pixels) -> None:
    """Add the excess over `level` of each finite pixel to its 2 x 2 bin."""
    for row in range(2 * len(bins)):
        line, output = pixels[row], bins[row // 2]
        for column in range(output.size):
            for index in range(2):
                value = line[2 * column + index] - level
                output[column] += value if abs(value) < math.inf else np.float32(0)


def find_sources(image: Image, sky: SkyLevel) -> Sources:
    bins = np.zeros([length // 2 for length in image.pixels.shape], np.float32)
    if bins.size == 0:
        return Sources(np.zeros(0, np.complex128), np.zeros(0))
    _bin_pixels(image.pixels, np.float32(sky.level), bins)
    bins = GaussianFilter(np.ones(2), np.zeros(2)).apply(bins)
    is_undefined = ~np.isfinite(image.pixels[1::2, 1::2])
    noise, maxima = flatten_image(bins, is_undefined)
    noise = np.hypot(np.maximum(noise, bins.max() / _MAX_DYNAMIC_RANGE), sky.step * _FILTER_PEAK)
    peaks = find_peaks(
        np.maximum(bins, 0, out=bins), maxima, noise, _THRESHOLD_SIGMA, _MAX_AREA_BINS, math.inf, 0.0
    )
    peaks = peaks[np.argsort(-peaks[:, 2], kind="stable")[: 2 * _MAX_SOURCE_COUNT]]
    peaks[:, :2] = 2 * peaks[:, :2] + 0.5
    ratios = measure_noise_ratios(image.pixels, sky, peaks[:, 0], peaks[:, 1], peaks[:, 2] / peaks[:, 3])
    peaks[:, 3] = np.maximum(peaks[:, 3], noise.min() * ratios)
    peaks = peaks[peaks[:, 2] > _THRESHOLD_SIGMA * peaks[:, 3]]
    positions = np.ascontiguousarray(peaks[:, :2])
    stars = measure_stars(
        image.pixels, image.saturation, sky.min_plateau_pixels, positions, _MAX_SOURCE_COUNT
    )
    is_star = np.abs(get_points(stars) - get_points(positions)) < 1
    points = np.where(is_star, get_points(stars), get_points(positions))
    uncertainties = np.hypot(
        np.where(is_star, _STAR_ERROR_PIXELS, _PEAK_ERROR_PIXELS),
        _POSITION_ERROR_PIXELS_AT_UNIT_SNR * peaks[:, 3] / peaks[:, 2],
    )
    # Hot pixels stay where they are when the telescope turns, so they would confirm a wrong transform.
    rows = np.flatnonzero(~(stars[:, VARIANCE].min(axis=1) <= MIN_RESOLVED_VARIANCE))[:_MAX_SOURCE_COUNT]
    return Sources(points[rows], uncertainties[rows])
