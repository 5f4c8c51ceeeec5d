"""Measures how a science image differs from its reference in sky level, flux scale, seeing and position.

Each quantity is a median over the stars that agree on the flux scale, so stars that really changed do not
bias it. Without such stars, the images are taken to differ in sky level only.
"""

import math
from dataclasses import dataclass, field, replace

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Image
from polaris_subtraction.background import SkyLevel, compute_median, measure_sky_level
from polaris_subtraction.stars import (
    FLUX,
    MIN_RESOLVED_VARIANCE,
    POSITION,
    VARIANCE,
    Stars,
    find_star_candidates,
    get_points,
    get_positions,
    measure_stars,
)
from polaris_subtraction.surfaces import Points, Surface
from polaris_subtraction.transparency import fit_flux_variation, has_flux_variation

Vector = NDArray[np.float64]
"""A value along x and a value along y."""

Indexes = NDArray[np.intp]

ALIGNMENT_TOLERANCE_PIXELS = 0.15
"""A star that is displaced by this much leaves a residual of about 4% of its brightness."""
_MIN_ALIGNED_STARS = 5
_MIN_ALIGNED_SHARE = 0.6
_MIN_UNANIMOUS_STARS = 3
"""Enough if the reference has no other, and none of them can be a hot pixel."""
STAR_COUNT = 40
_DEFAULT_PSF_VARIANCE = 1.5**2
_FLUX_RATIO_TOLERANCES = (0.1, 0.5)
"""The upper limit exists because a fit to noise has an error that would admit any ratio."""
_MIN_SHAPE_CHANGE = 0.4
_MIN_OFFSET_VOTES = 5
_MAX_POINT_SOURCE_RATIO = 1.6
"""Second moments of a point source over those of the narrowest sources."""
_MIN_POINT_SOURCE_COUNT = 3
_STAR_VARIANCE_TOLERANCE = 0.2
"""Relative difference between the second moments of two stars of one image."""
_PIXEL_VARIANCE = 1 / 12
_ERROR_PER_ALIASED_AMPLITUDE = 4.0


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
    source_variance: Vector
    """Second moments of a typical bright source, which may be a galaxy."""
    excess_variance: Vector
    """Science minus reference second moments. Negative if the science image is sharper."""
    star_positions: NDArray[np.float64]
    """Science (x, y) of the stars that did not change, brightest first."""
    is_uniform: bool = False
    """Whether enough stars show that `offset` and `flux_scale` hold all over the image."""
    flux_variation: Surface | None = None
    """Factor on `flux_scale` at a science point."""
    flux_variation_error: Surface | None = None
    """The relative error of that factor."""
    offset_variation: float = 0.0
    """Fraction of a pixel by which the displacement between the files' grids departs from `offset`."""
    resampling_error: float = 0.0
    """Bound on the error of a resampled reference, relative to a star's brightness."""
    star_count: int = 0
    """Resolved stars that agree on `flux_scale`."""
    profile_positions: NDArray[np.float64] = field(default_factory=lambda: np.zeros((0, 2)))
    """Science (x, y) of the stars that gave `psf_variance`, and then of the other constant sources."""
    measured_positions: NDArray[np.float64] = field(default_factory=lambda: np.zeros((0, 2)))
    """Science (x, y) of the stars that both images show, whether or not they agree on the flux scale."""
    point_source_count: int = 0
    """Sources that have the width `psf_variance`, as stars do. At least 1 unless that width is assumed."""
    resampling_transform: Surface | None = None
    """Maps a science point to the reference's stored pixels, if they were resampled."""
    pixel_area: float = 1.0
    """Stored pixels of the reference for each science pixel."""

    @property
    def is_measured(self) -> bool:
        """Whether stars gave `flux_scale` and `offset`. Otherwise both are assumed."""
        return self.star_count >= 2

    @property
    def aliasing_error(self) -> float:
        """Bound on the relative residual of undersampled stars that the two images sample differently.

        The stars that pass for resolved share a position within their pixels, so they understate it.
        """
        variance = np.minimum(self.psf_variance, self.psf_variance - self.excess_variance).min()
        amplitude = math.exp(-2 * math.pi**2 * max(variance - _PIXEL_VARIANCE, 0)) if self.is_measured else 0
        phase = float(np.abs(np.sin(math.pi * self.offset)).max())
        return max(_ERROR_PER_ALIASED_AMPLITUDE * amplitude * phase, self.resampling_error)


def _select_usable(stars: Stars) -> NDArray[np.bool_]:
    """Select the resolved sources, or every measured one if fewer than three are resolved."""
    is_resolved: NDArray[np.bool_] = stars[:, VARIANCE].min(axis=1) > MIN_RESOLVED_VARIANCE
    return is_resolved if is_resolved.sum() >= 3 else np.isfinite(stars[:, FLUX])


def _measure_image(
    image: Image, sky: SkyLevel, positions: NDArray[np.float64], count: int = STAR_COUNT
) -> Stars:
    return measure_stars(image.pixels, image.saturation, sky.min_plateau_pixels, positions, count)


def _find_stars(image: Image, sky: SkyLevel) -> Stars:
    stars = _measure_image(image, sky, find_star_candidates(image.pixels, sky.threshold_noise))
    stars = stars[_select_usable(stars)][:STAR_COUNT]
    # A star on the boundary of two blocks is a candidate in both.
    points = get_points(stars)
    is_duplicate = np.tril(np.abs(points[:, None] - points) < 1, -1).any(axis=1)
    unique_stars: Stars = stars[~is_duplicate]
    return unique_stars


def _select_constant(log_ratios: NDArray[np.float64], errors: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Select the stars near the mode of `log_ratios`, which is ordered by brightness and may hold NaN."""
    centers = np.append(0.0, log_ratios)
    distances = np.abs(centers[:, None] - log_ratios)
    weights = np.linspace(1.0, 0.5, len(log_ratios)) ** min(len(log_ratios) / 10, 3)
    # If even the best stars are faint, a fixed tolerance would select a few that agree by chance.
    error = np.sort(errors[np.isfinite(errors)])[:_MIN_POINT_SOURCE_COUNT].max(initial=0)
    tolerance = np.clip(3 * error, *_FLUX_RATIO_TOLERANCES)
    density = np.fmax(1 - 2 * distances / tolerance, 0) @ weights
    agrees = distances < tolerance
    # One star alone cannot show that the flux scale changed.
    density[1:][agrees[1:].sum(axis=1) < 2] = -1
    if agrees[best := density.argmax()].sum() < 2:
        return np.asarray(distances[best] < _FLUX_RATIO_TOLERANCES[0])
    return np.asarray(agrees[best])


def _pair_constant_stars(
    skies: tuple[SkyLevel, SkyLevel], science_stars: Stars, reference_stars: Stars
) -> Indexes:
    """Return the indexes of the stars that agree on the flux scale."""
    errors = _estimate_ratio_errors(skies, science_stars, reference_stars)
    is_constant = _select_constant(np.log(science_stars[:, FLUX] / reference_stars[:, FLUX]), errors)
    if is_constant.sum() < 2:
        # Blended stars disagree on the scale. Several that moved or changed width still show new conditions.
        shape_changes = np.abs(science_stars - reference_stars)[:, :FLUX].max(axis=1)
        if (has_changed := shape_changes > _MIN_SHAPE_CHANGE).sum() >= 2:
            is_constant = has_changed
    return np.flatnonzero(is_constant)


def _vote_on_offset(science_stars: Stars, reference_stars: Stars) -> Vector | None:
    """Return the displacement that most pairs of a science star and a reference star share, if any."""
    offsets = (science_stars[:, None, POSITION] - reference_stars[:, POSITION]).reshape(-1, 2)
    points = get_points(offsets)
    votes = (np.abs(points[:, None] - points) < 0.7).sum(axis=1)
    required_votes = max(_MIN_OFFSET_VOTES, len(reference_stars) / 3)
    return offsets[votes.argmax()] if votes.max(initial=0) >= required_votes else None


def _estimate_ratio_errors(
    skies: tuple[SkyLevel, SkyLevel], after: Stars, before: Stars
) -> NDArray[np.float64]:
    """Return the relative error of each flux ratio. A free width and background double a matched filter's."""
    science_errors, reference_errors = (
        2 * sky.noise * np.sqrt(2 * np.pi * stars[:, VARIANCE].sum(axis=1)) / stars[:, FLUX]
        for sky, stars in zip(skies, (after, before), strict=True)
    )
    return np.asarray(np.hypot(science_errors, reference_errors))


def _select_point_sources(
    after: Stars, before: Stars, ratio_errors: NDArray[np.float64]
) -> NDArray[np.bool_]:
    """Select the narrowest sources. Galaxies, blends and stars that bleed are wider, and often brighter."""
    sizes = (after + before)[:, VARIANCE].max(axis=1)
    narrow = np.argsort(sizes, kind="stable")[:_MIN_POINT_SOURCE_COUNT][-1]
    # The relative error of a second moment is about that of the flux.
    tolerances = _STAR_VARIANCE_TOLERANCE + 3 * np.hypot(ratio_errors, ratio_errors[narrow])
    return np.asarray(sizes <= np.fmin(1 + tolerances, _MAX_POINT_SOURCE_RATIO) * sizes[narrow])


def _count_point_sources(stars: Stars, psf_variance: Vector) -> int:
    is_similar = np.abs(stars[:, VARIANCE] - psf_variance) <= _STAR_VARIANCE_TOLERANCE * psf_variance
    return max(int(np.count_nonzero(is_similar.all(axis=1))), min(len(stars), 1))


def _estimate_flux_scale(ratios: NDArray[np.float64], errors: NDArray[np.float64]) -> float:
    """Return the median ratio. Of only two bright stars, the faint ones and a prior of 1 choose one."""
    is_bright = errors < _FLUX_RATIO_TOLERANCES[0] / 3
    if (
        is_bright.sum() != 2
        or is_bright.all()
        or np.ptp(np.log(ratios[is_bright])) < _FLUX_RATIO_TOLERANCES[0]
    ):
        return float(compute_median(ratios))
    weights, candidates = errors[~is_bright] ** -2, np.log(ratios[is_bright])
    chi_squares = (candidates[:, None] - np.log(ratios[~is_bright])) ** 2 @ weights
    return math.exp(
        candidates[np.argmin(chi_squares - 4 * (np.abs(candidates) < _FLUX_RATIO_TOLERANCES[0] / 2))]
    )


def _create_match(skies: tuple[SkyLevel, SkyLevel], after: Stars, before: Stars, constant: Indexes) -> Match:
    is_resolved = np.minimum(after, before)[:, VARIANCE].min(axis=1) > MIN_RESOLVED_VARIANCE
    star_count = int(np.count_nonzero(is_resolved[constant]))
    ratios, ratio_errors = after[:, FLUX] / before[:, FLUX], _estimate_ratio_errors(skies, after, before)
    is_point_source = _select_point_sources(after[constant], before[constant], ratio_errors[constant])
    point_sources = after[constant[is_point_source]]
    # The brighter half has the smaller measurement errors.
    count = max(len(constant) // 2, 9)
    brighter, psf_variance = constant[:count], compute_median(point_sources[:count, VARIANCE].T)
    # A star that changed still shows the offset and the seeing, so the precise ones decide these.
    repeats = 1 + (8 / (1 + (ratio_errors[brighter] / 0.02) ** 2)).astype(int)
    change = compute_median((after - before)[brighter].repeat(repeats, axis=0).T)
    return Match(
        *skies,
        flux_scale=_estimate_flux_scale(ratios[brighter], ratio_errors[brighter]),
        offset=change[POSITION],
        psf_variance=psf_variance,
        source_variance=compute_median(after[brighter, VARIANCE].T),
        excess_variance=change[VARIANCE],
        star_positions=after[constant, POSITION],
        profile_positions=np.vstack([point_sources, after[constant[~is_point_source]]])[:, POSITION],
        measured_positions=after[is_resolved, POSITION],
        point_source_count=_count_point_sources(point_sources, psf_variance),
        star_count=star_count,
        # A rotation displaces the corners twice as far as the median star.
        offset_variation=2 * float(compute_median(np.abs(get_points((after - before - change)[brighter])))),
    )


def _is_uniform(science_stars: Stars, reference_stars: Stars, offset: Vector) -> bool:
    errors = np.abs(get_points(science_stars - reference_stars) - complex(*offset))
    required_count = max(_MIN_ALIGNED_STARS, _MIN_ALIGNED_SHARE * len(errors))
    if len(errors) >= _MIN_UNANIMOUS_STARS and (reference_stars[:, VARIANCE] > MIN_RESOLVED_VARIANCE).all():
        required_count = min(required_count, len(errors))
    is_aligned = np.count_nonzero(errors < ALIGNMENT_TOLERANCE_PIXELS) >= required_count
    return bool(is_aligned) and not has_flux_variation(science_stars, reference_stars)


def _create_default_match(skies: tuple[SkyLevel, SkyLevel], psf_variance: Vector, offset: Vector) -> Match:
    return Match(*skies, 1.0, offset, psf_variance, psf_variance, np.zeros(2), np.zeros((0, 2)))


def match_images(science: Image, reference: Image) -> Match:
    """Match from a quick search for bright stars, assuming that the pixel grids differ by a translation."""
    skies = science_sky, reference_sky = (
        measure_sky_level(science.pixels),
        measure_sky_level(reference.pixels),
    )
    reference_stars = _find_stars(reference, reference_sky)
    counterparts = _measure_image(science, science_sky, reference_stars[:, POSITION].copy())
    constant = _pair_constant_stars(skies, counterparts, reference_stars)
    if 3 * len(constant) <= len(reference_stars):
        science_stars = _find_stars(science, science_sky)
        if (offset := _vote_on_offset(science_stars, reference_stars)) is not None:
            counterparts = _measure_image(science, science_sky, reference_stars[:, POSITION] + offset)
            constant = _pair_constant_stars(skies, counterparts, reference_stars)
        if len(constant) == 0:
            variances = science_stars[:, VARIANCE].T
            psf_variance = compute_median(variances) if variances.size else np.full(2, _DEFAULT_PSF_VARIANCE)
            match = _create_default_match(skies, psf_variance, np.zeros(2))
            return replace(match, point_source_count=_count_point_sources(science_stars, psf_variance))
    match = _create_match(skies, counterparts, reference_stars, constant)
    # Hot pixels are aligned wherever the telescope points.
    is_uniform = match.is_measured and _is_uniform(counterparts, reference_stars, match.offset)
    return replace(match, is_uniform=is_uniform)


def match_known_stars(
    science: Image, reference: Image, previous: Match, points: Points, offset: Vector
) -> Match:
    """Match from the sources at science `points`, brightest first, which have moved by about `offset`."""
    # Resampling correlates the noise of neighboring pixels, so the sky is not measured again.
    skies, positions = (previous.science_sky, previous.reference_sky), get_positions(points)
    after = _measure_image(science, previous.science_sky, positions, len(positions))
    before = _measure_image(reference, previous.reference_sky, positions - offset, len(positions))
    is_usable = _select_usable(np.minimum(after, before))
    after, before = after[is_usable], before[is_usable]
    ratio_errors = _estimate_ratio_errors(skies, after, before)
    variation, error = fit_flux_variation(after, before, ratio_errors, science.pixels.shape)
    if variation:
        before[:, FLUX] *= variation(get_points(after))
    constant = _pair_constant_stars(skies, after[:STAR_COUNT], before[:STAR_COUNT])
    if len(constant) == 0:
        match = _create_default_match(skies, previous.psf_variance, offset)
        return replace(match, point_source_count=previous.point_source_count)
    match = _create_match(skies, after[:STAR_COUNT], before[:STAR_COUNT], constant)
    match = replace(match, flux_variation=variation, flux_variation_error=error)
    match = replace(match, measured_positions=after[:, POSITION])
    # All of the brightest stars may bleed. The fainter ones then give the point sources.
    sizes = after[:, VARIANCE].max(axis=1)
    if match.psf_variance.max() > (size_limit := _MAX_POINT_SOURCE_RATIO * compute_median(sizes)):
        point_sources = after[sizes <= size_limit][:STAR_COUNT]
        psf_variance = compute_median(point_sources[:, VARIANCE].T)
        return replace(
            match,
            psf_variance=psf_variance,
            profile_positions=point_sources[:, POSITION],
            point_source_count=_count_point_sources(point_sources, psf_variance),
        )
    return match
