"""Checks the point-source profile, which the fluxes assume, against the shapes of the alerts.

The profile comes from the narrowest sources of both images. If those are galaxies, it is too wide, and the
flux of a point source is too high. See journal/decisions/galaxy-profiles.md.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from polaris_subtraction.difference import Difference
from polaris_subtraction.matching import Match
from polaris_subtraction.saturation import Column
from polaris_subtraction.stars import estimate_local_background

_CHECKED_PEAK_COUNT = 8
_MAX_FLUX_BIAS = 0.075
_MEAN_BIAS_LIMIT = (2.7, 0.115)
"""A bias counts above this many errors from the sky noise, added in quadrature to this allowance for the
photon noise of the peaks and of the stars."""
_SINGLE_BIAS_LIMIT = (4.5, 0.35)
"""One peak suffices above this limit, because the others may be residuals of the galaxies."""
_MIN_CONFIRMING_SNR = 30
_MIN_NEIGHBOR_RATIO = 0.1
"""Each pixel around the peak of a resolved source has this share of the peak, unlike with a cosmic ray."""
_MIN_CONFIRMING_STAR_COUNT = 3
_BACKGROUND_RADIUS_SIGMA = 5


def _cut_stamp(pixels: NDArray[Any], x: float, y: float, radius: int) -> NDArray[Any]:
    """Return the pixels within `radius` of (`x`, `y`)."""
    left, top = max(round(x) - radius, 0), max(round(y) - radius, 0)
    return pixels[top : round(y) + radius + 1, left : round(x) + radius + 1]


def _measure_flux_ratio(difference: Difference, match: Match, x: float, y: float, score: float) -> float:
    """Return the flux of a peak at the profile's width over its flux at its own width; NaN on failure.

    The width comes from the curvature of the filtered peak, which is the most precise estimate of it.
    """
    stamp = _cut_stamp(difference.score, x, y, 1) / score
    if stamp.shape != (3, 3) or not stamp.min() > 0:
        return math.nan
    is_undefined = difference.is_undefined
    if is_undefined is not None and _cut_stamp(is_undefined, x, y, int(2 * difference.point_sigma)).any():
        return math.nan
    return _compute_curvature_ratio(difference, match, stamp)


def _compute_curvature_ratio(difference: Difference, match: Match, stamp: NDArray[Any]) -> float:
    """Return the curvature of the positive 3 x 3 `stamp` over that of the filtered Gaussian profile."""
    curvature_x, curvature_y = (
        -math.log(line[0] * line[2] / line[1] ** 2) for line in (stamp[1], stamp[:, 1])
    )
    point_variance = difference.filter_variance + match.psf_variance
    return (curvature_x + curvature_y) / float(np.sum(1 / point_variance))


def _is_resolved(difference: Difference, x: float, y: float, score: float) -> bool:
    """Test the unfiltered image in which the source is brighter."""
    pixels, (left, top) = (
        (difference.science, difference.origin)
        if score > 0
        else (difference.reference, difference.reference_origin)
    )
    surroundings = _cut_stamp(pixels, x + left, y + top, int(2 * difference.point_sigma) + 2)
    core = _cut_stamp(pixels, x + left, y + top, 1) - np.median(surroundings)
    return bool(core.min() > _MIN_NEIGHBOR_RATIO * core.max())


def _estimate_ratio_error(difference: Difference) -> float:
    """Return the standard deviation of a flux ratio, times its peak's signal-to-noise ratio."""
    return difference.point_sigma**2 / (2 * math.sqrt(difference.filter_variance.prod()))


def _measure_profile_ratio(difference: Difference, match: Match, is_science: bool) -> float:
    """Return the curvature ratio of the sources that gave the profile, in one filtered image; at least 1.

    A profile with wings has a sharper core than its Gaussian, which is no bias of the flux.
    """
    if match.point_source_positions is None:
        return 1.0
    ratios, radius = [], int(_BACKGROUND_RADIUS_SIGMA * difference.point_sigma)
    images = (difference.template, difference.score) if is_science else (difference.template,)
    for x, y in (match.point_source_positions - difference.origin).tolist():
        core, surroundings = (
            np.sum([_cut_stamp(image, x, y, size) for image in images], axis=0) for size in (1, radius)
        )
        if core.shape == (3, 3) and (core := core - estimate_local_background(surroundings)).min() > 0:
            ratios.append(_compute_curvature_ratio(difference, match, core / core.max()))
    return max(float(np.median(ratios)), 1.0) if ratios else 1.0


def _measure_biases(difference: Difference, match: Match, peaks: Column) -> Column:
    """Return the factor by which the profile overstates each peak's flux, or 1 unless it alone shows that."""
    biases, ratio_error = np.ones(peaks.shape[1]), _estimate_ratio_error(difference)
    # The narrower of the two images' filters bounds the noise of a curvature.
    min_variance = difference.filter_variance + np.minimum(match.excess_variance, 0)
    ratio_error *= math.sqrt((difference.filter_variance / min_variance).prod())
    snrs = np.abs(peaks[2]) / peaks[3]
    profile_ratios = [_measure_profile_ratio(difference, match, is_science) for is_science in (False, True)]
    for index, peak in enumerate(peaks[:3].T.tolist()):
        ratio = _measure_flux_ratio(difference, match, *peak) / profile_ratios[peak[2] > 0]
        limit = 1 + math.hypot(_MEAN_BIAS_LIMIT[1], _SINGLE_BIAS_LIMIT[0] * ratio_error / snrs[index])
        if ratio > limit and _is_resolved(difference, *peak):
            biases[index] = ratio
    return biases


def check_profile(
    difference: Difference, match: Match, all_peaks: Column
) -> tuple[Column | float, str | None]:
    """Return the divisor of each flux, and why the fluxes may still be too high.

    `all_peaks` has the rows x, y, score and noise.
    """
    if all_peaks.size == 0 or match.point_source_count == 0:
        return 1.0, None
    peaks = all_peaks[
        :, np.argsort(-np.abs(all_peaks[2]) / all_peaks[3], kind="stable")[:_CHECKED_PEAK_COUNT]
    ]
    ratios = np.array([_measure_flux_ratio(difference, match, *peak) for peak in peaks[:3].T.tolist()])
    for index in np.flatnonzero(ratios > 1 + _MAX_FLUX_BIAS):
        if not _is_resolved(difference, *peaks[:3, index].tolist()):
            ratios[index] = math.nan
    is_measured = np.isfinite(ratios)
    ratios, snrs = ratios[is_measured], (np.abs(peaks[2]) / peaks[3])[is_measured]
    if ratios.size:
        ratio_error = _estimate_ratio_error(difference)
        estimates = [(np.average(ratios, weights=snrs**2), math.hypot(*snrs), _MEAN_BIAS_LIMIT)]
        estimates += [(ratio, snr, _SINGLE_BIAS_LIMIT) for ratio, snr in zip(ratios, snrs, strict=True)]
        for ratio, snr, (sigma, allowance) in estimates:
            if ratio > 1 + math.hypot(allowance, sigma * ratio_error / snr):
                biases = _measure_biases(difference, match, all_peaks)
                return biases, (
                    f"psfFlux and magnitude may be too bright, by a factor of about {ratio:.2f}: alerts "
                    "are narrower than the sources that gave the point-source profile, which may be galaxies"
                    f"; those bright enough to show it are corrected: count={np.count_nonzero(biases > 1)}"
                )
    is_confirming = (snrs >= _MIN_CONFIRMING_SNR) & (ratios < 1 + _MAX_FLUX_BIAS)
    if match.point_source_count >= _MIN_CONFIRMING_STAR_COUNT or is_confirming.any():
        return 1.0, None
    return 1.0, (
        f"psfFlux and magnitude may be too bright: fewer than {_MIN_CONFIRMING_STAR_COUNT} sources share the "
        "width of the point-source profile, so it may be that of a galaxy"
    )
