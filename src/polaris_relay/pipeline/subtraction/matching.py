"""Measures how a science image differs from its reference in sky level, flux scale, seeing and position.

Each quantity is a median over the stars that agree on the flux scale, so stars that really changed do not
bias it. Without such stars, the images are taken to differ in sky level only.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from polaris_relay.pipeline.plugin import Image
from polaris_relay.pipeline.subtraction.background import SkyLevel, compute_median, measure_sky_level
from polaris_relay.pipeline.subtraction.stars import (
    FLUX,
    MIN_RESOLVED_VARIANCE,
    POSITION,
    VARIANCE,
    Stars,
    find_star_candidates,
    measure_stars,
)

Vector = NDArray[np.float64]
"""A value along x and a value along y."""

_STAR_COUNT = 40
_DEFAULT_PSF_VARIANCE = 1.5**2
_FLUX_RATIO_TOLERANCE = 0.1
_MIN_SHAPE_CHANGE = 0.4
_MIN_OFFSET_VOTES = 5


@dataclass(frozen=True)
class Match:
    science_sky: SkyLevel
    reference_sky: SkyLevel
    flux_scale: float
    """Science flux over reference flux."""
    offset: Vector
    """Science position minus reference position."""
    psf_variance: Vector
    """Second moments of a point source in the science image."""
    excess_variance: Vector
    """`psf_variance` minus that of the reference. Negative if the science image is sharper."""
    star_positions: NDArray[np.float64]
    """Science (x, y) of the stars that did not change, brightest first."""


def _select_usable(stars: Stars) -> NDArray[np.bool_]:
    """Select the resolved sources, or every measured one if fewer than three are resolved."""
    is_resolved: NDArray[np.bool_] = stars[:, VARIANCE].min(axis=1) > MIN_RESOLVED_VARIANCE
    return is_resolved if is_resolved.sum() >= 3 else np.isfinite(stars[:, FLUX])


def _find_stars(image: Image, sky: SkyLevel) -> Stars:
    candidates = find_star_candidates(image.pixels, sky.noise)
    stars = measure_stars(image.pixels, image.saturation, sky.min_plateau_pixels, candidates, _STAR_COUNT)
    stars = stars[_select_usable(stars)][:_STAR_COUNT]
    # A star on the boundary of two blocks is a candidate in both.
    points = stars[:, 0] + 1j * stars[:, 1]
    is_duplicate = np.tril(np.abs(points[:, None] - points) < 1, -1).any(axis=1)
    unique_stars: Stars = stars[~is_duplicate]
    return unique_stars


def _select_constant(log_ratios: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Select the stars near the mode of `log_ratios`, which is ordered by brightness and may hold NaN."""
    centers = np.append(0.0, log_ratios)
    distances = np.abs(centers[:, None] - log_ratios)
    weights = np.linspace(1.0, 0.5, len(log_ratios)) ** min(len(log_ratios) / 10, 3)
    density = np.fmax(1 - 2 * distances / _FLUX_RATIO_TOLERANCE, 0) @ weights
    agrees = distances < _FLUX_RATIO_TOLERANCE
    # One star alone cannot show that the flux scale changed.
    density[1:][agrees[1:].sum(axis=1) < 2] = -1
    return np.asarray(agrees[density.argmax()])


def _pair_constant_stars(
    science: Image, sky: SkyLevel, reference_stars: Stars, offset: Vector
) -> tuple[Stars, Stars]:
    """Return the science and reference rows of the stars that agree on the flux scale."""
    positions = np.ascontiguousarray(reference_stars[:, POSITION] + offset)
    science_stars = measure_stars(
        science.pixels, science.saturation, sky.min_plateau_pixels, positions, _STAR_COUNT
    )
    is_constant = _select_constant(np.log(science_stars[:, FLUX] / reference_stars[:, FLUX]))
    if is_constant.sum() < 2:
        # Blended stars disagree on the scale. Several that moved or changed width still show new conditions.
        shape_changes = np.abs(science_stars - reference_stars)[:, :FLUX].max(axis=1)
        if (has_changed := shape_changes > _MIN_SHAPE_CHANGE).sum() >= 2:
            is_constant = has_changed
    return science_stars[is_constant], reference_stars[is_constant]


def _vote_on_offset(science_stars: Stars, reference_stars: Stars) -> Vector | None:
    """Return the displacement that most pairs of a science star and a reference star share, if any."""
    offsets = (science_stars[:, None, POSITION] - reference_stars[:, POSITION]).reshape(-1, 2)
    points = offsets[:, 0] + 1j * offsets[:, 1]
    votes = (np.abs(points[:, None] - points) < 0.7).sum(axis=1)
    required_votes = max(_MIN_OFFSET_VOTES, len(reference_stars) / 3)
    return offsets[votes.argmax()] if votes.max(initial=0) >= required_votes else None


def match_images(science: Image, reference: Image) -> Match:
    science_sky, reference_sky = measure_sky_level(science.pixels), measure_sky_level(reference.pixels)
    reference_stars = _find_stars(reference, reference_sky)
    after, before = _pair_constant_stars(science, science_sky, reference_stars, np.zeros(2))
    science_stars = after
    if 3 * len(after) <= len(reference_stars):
        science_stars = _find_stars(science, science_sky)
        if (offset := _vote_on_offset(science_stars, reference_stars)) is not None:
            after, before = _pair_constant_stars(science, science_sky, reference_stars, offset)
    if len(after) == 0:
        variances = science_stars[:, VARIANCE].T
        psf_variance = compute_median(variances) if variances.size else np.full(2, _DEFAULT_PSF_VARIANCE)
        return Match(
            science_sky, reference_sky, 1.0, np.zeros(2), psf_variance, np.zeros(2), after[:, POSITION]
        )
    # The brighter half has the smaller measurement errors.
    count = max(len(after) // 2, 9)
    after, before = after[:count], before[:count]
    change = compute_median((after - before).T)
    return Match(
        science_sky,
        reference_sky,
        flux_scale=float(compute_median(after[:, FLUX] / before[:, FLUX])),
        offset=change[POSITION],
        psf_variance=compute_median(after[:, VARIANCE].T),
        excess_variance=change[VARIANCE],
        star_positions=after[:, POSITION],
    )
