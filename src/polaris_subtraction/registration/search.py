"""Chooses the transform from science pixels to reference pixels that the most stars confirm.

The candidates are the two WCS solutions, the measured offset, each of them corrected by similar triangles of
stars, and the peak of the cross-correlation. A header can be wrong, so it decides alone only where there are
too few stars.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.plugin.interface import Image
from polaris_subtraction.gaussian_filter import Region
from polaris_subtraction.matching import Match
from polaris_subtraction.registration.correlation import correlate_images
from polaris_subtraction.registration.sources import find_sources
from polaris_subtraction.registration.transforms import (
    Transform,
    add_transforms,
    compute_directions,
    create_grid,
    create_wcs_transform,
    fit_affine,
    flag_inside,
    get_translation,
)
from polaris_subtraction.registration.triangles import find_nearest, find_similarity
from polaris_subtraction.surfaces import Points, Shape, fit_surface

_PAIR_RADII_PIXELS = (3.0, 3.0, 2.0, 1.5)
"""For each round of pairing and fitting."""
_CONFIRMATION_RADIUS_PIXELS = 1.0
_MIN_CONFIRMED_SHARE = 0.1
_CONCLUSIVE_SHARE = 0.7
_MIN_COMPLETE_PAIRS = 5
"""So few pairs confirm a transform if they leave hardly a source of either image unpaired."""
_TRIANGLE_STAR_COUNT = 3
_CHANCE_RADIUS_PIXELS = 1.5
"""Above the confirmation radius, because a fit pulls chance pairs together."""
_MAX_CHANCE_PROBABILITY = 1e-4
_TRIANGLES_PER_STAR = 10
_MIN_CROPPED_AREA_RATIO = 2
_SEARCH_MARGIN = 0.25
"""Of the size of the frame, on each side."""
_MIN_UNPAIRED_REFERENCE_SOURCES = 8
_MIN_UNPAIRED_SOURCES = 12
"""Fewer sources without a counterpart, in the reference or in both images, may all be real changes."""


@dataclass(frozen=True)
class Registration:
    transform: Transform
    paired_sources: Points
    """Sources of the science image that `transform` puts on a source of the reference, brightest first."""
    expected_sources: Points
    """The science points of the reference's sources, brightest first."""
    science_count: int
    """Sources of the science image on defined pixels of the reference."""
    reference_count: int
    chance_count: int
    """Upper bound on the pairs that the same search finds in unrelated images."""

    @property
    def significant_count(self) -> int:
        return len(self.paired_sources) - self.chance_count

    def is_confirmed(self, share: float) -> bool:
        counts, pair_count = (self.science_count, self.reference_count), len(self.paired_sources)
        if pair_count >= max(_MIN_COMPLETE_PAIRS, _CONCLUSIVE_SHARE * max(counts)):
            return True
        return pair_count >= _TRIANGLE_STAR_COUNT and self.significant_count > share * min(counts)

    def needs_confirmation(self, shape: Shape) -> bool:
        """Return whether this unconfirmed transform leaves too many sources unpaired."""
        counts = self.science_count, self.reference_count
        is_doubtful = sum(counts) >= _MIN_UNPAIRED_SOURCES or get_translation(self.transform, shape) is None
        if is_doubtful and min(counts) - len(self.paired_sources) >= _TRIANGLE_STAR_COUNT:
            return True
        return self.reference_count >= _MIN_UNPAIRED_REFERENCE_SOURCES


class UnpairedSourcesError(InvalidInputError):
    """The lists of sources confirm no transform. The pixels may still confirm one of `candidates`."""

    candidates: Sequence[Registration] = ()


def _bound_chance_count(expected_count: float, trial_count: int) -> int:
    """Return a count that the highest of `trial_count` Poisson variables is unlikely to exceed."""
    count = math.floor(expected_count)
    log_limit = math.log(_MAX_CHANCE_PROBABILITY / trial_count) + expected_count
    while expected_count and (count + 1) * math.log(expected_count) - math.lgamma(count + 2) > log_limit:
        count += 1
    return count


def _count_defined(image: Image, points: Points) -> int:
    inside = points[flag_inside(points, image.pixels.shape)]
    return int(np.isfinite(image.pixels[inside.imag.astype(int), inside.real.astype(int)]).sum())


def _get_search_region(shape: Shape, reference_shape: Shape, prior: Transform | None) -> Region:
    if prior is None or math.prod(reference_shape) < _MIN_CROPPED_AREA_RATIO * math.prod(shape):
        return np.s_[0:, 0:]
    footprint = prior(create_grid(shape))
    rows, columns = (
        slice(*(max(int(limit), 0) for limit in (axis.min() - margin, axis.max() + margin)))
        for axis in (footprint.imag, footprint.real)
        for margin in [_SEARCH_MARGIN * np.ptp(axis)]
    )
    return rows, columns


class _StarLists:
    def __init__(self, science: Image, reference: Image, match: Match, prior: Transform | None) -> None:
        """If the reference is much larger than the frame, only its sources near `prior`'s footprint count."""
        self._science, self._reference, self._shape = science, reference, science.pixels.shape
        self._sources, self._source_uncertainties = find_sources(science, match.science_sky)
        rows, columns = _get_search_region(self._shape, reference.pixels.shape, prior)
        pixels = np.ascontiguousarray(reference.pixels[rows, columns])
        targets, self._target_uncertainties = find_sources(
            replace(reference, pixels=pixels), match.reference_sky
        )
        self._targets, self._searched_area = targets + complex(columns.start, rows.start), max(pixels.size, 1)

    def _pair_stars(self, transform: Transform, radius: float) -> tuple[Points, Points, NDArray[np.float64]]:
        """Return the sources within `radius` of a target, their errors and the errors' uncertainties."""
        if not (len(self._sources) and len(self._targets)):
            return self._sources[:0], self._targets[:0], np.zeros(0)
        predictions = transform(self._sources)
        nearest = find_nearest(predictions, self._targets)
        errors = self._targets[nearest] - predictions
        uncertainties = np.hypot(self._source_uncertainties, self._target_uncertainties[nearest])
        is_paired = np.abs(errors) < radius
        return self._sources[is_paired], errors[is_paired], uncertainties[is_paired]

    def refine_transform(self, initial: Transform, fitted_count: int) -> Registration:
        """`fitted_count` is the number of pairs that `initial` was computed from."""
        transform, fitted_sources = initial, self._sources[:0]
        for radius in _PAIR_RADII_PIXELS:
            sources, errors, uncertainties = self._pair_stars(transform, radius)
            if len(sources) < 2:
                break
            if np.array_equal(sources, fitted_sources):
                continue
            fitted_sources = sources
            errors += transform(sources) - initial(sources)
            transform = add_transforms(initial, fit_surface(sources, errors, uncertainties, self._shape))
        inverse = fit_affine(transform(grid := create_grid(self._shape)), grid)
        science_count = _count_defined(self._reference, transform(self._sources))
        covered_share = len(self._targets) * math.pi * _CHANCE_RADIUS_PIXELS**2 / self._searched_area
        trial_count = _TRIANGLES_PER_STAR * max(len(self._sources), 1) if fitted_count else 1
        return Registration(
            transform,
            paired_sources=self._pair_stars(transform, _CONFIRMATION_RADIUS_PIXELS)[0],
            expected_sources=(expected := inverse(self._targets))[flag_inside(expected, self._shape)],
            science_count=science_count,
            reference_count=_count_defined(self._science, expected),
            chance_count=fitted_count + _bound_chance_count(science_count * covered_share, trial_count),
        )

    def _correct_by_triangles(self, prior: Transform) -> Transform:
        similarity = find_similarity(prior(self._sources), self._targets)
        return lambda points: similarity(prior(points))

    def generate_solutions(self, priors: list[Transform]) -> Iterator[Registration]:
        """Yield the refined `priors`, and then their more costly corrections by triangles."""
        for prior in priors:
            yield (solution := self.refine_transform(prior, 0))
            if len(solution.paired_sources) >= len(self._targets):
                return  # No other transform can pair more.
        if min(len(self._sources), len(self._targets)) > _TRIANGLE_STAR_COUNT:
            for prior in priors:
                yield self.refine_transform(self._correct_by_triangles(prior), _TRIANGLE_STAR_COUNT)


def _measure_separation_degrees(science: Image, reference: Image) -> float:
    first, second = (
        compute_directions(image, create_grid(image.pixels.shape).mean(keepdims=True))
        for image in (science, reference)
    )
    chord = np.linalg.norm(first - second)
    return math.degrees(2 * math.asin(min(float(chord) / 2, 1)))


def find_registration(science: Image, reference: Image, match: Match) -> Registration:
    """Raises InvalidInputError, with the cause, if the two images do not show the same part of the sky."""
    shape, offset = science.pixels.shape, complex(*match.offset)
    priors: list[Transform] = [lambda points: points - offset]
    wcs_transform = create_wcs_transform(science, reference)
    if wcs_transform and flag_inside(wcs_transform(create_grid(shape)), reference.pixels.shape).any():
        priors.insert(0, wcs_transform)
    solutions = []
    star_lists = _StarLists(science, reference, match, priors[0] if wcs_transform in priors else None)
    for solution in star_lists.generate_solutions(priors):
        if solution.is_confirmed(_CONCLUSIVE_SHARE):
            return solution
        solutions.append(solution)
    if (
        min(solutions[0].science_count, solutions[0].reference_count) > _TRIANGLE_STAR_COUNT
        or shape != reference.pixels.shape
    ):
        shift = correlate_images(science, reference)
        star_lists = _StarLists(science, reference, match, lambda points: points - shift)
        solutions.append(star_lists.refine_transform(lambda points: points - shift, _TRIANGLE_STAR_COUNT))
    if confirmed := [solution for solution in solutions if solution.is_confirmed(_MIN_CONFIRMED_SHARE)]:
        return max(confirmed, key=lambda solution: solution.significant_count)
    if wcs_transform and wcs_transform not in priors:
        raise InvalidInputError(
            "cannot register the reference: it does not overlap the science image: their WCS centers are "
            f"{_measure_separation_degrees(science, reference):.3g} degrees apart"
        )
    best = max(solutions[: len(priors)], key=lambda solution: len(solution.paired_sources))
    if best.needs_confirmation(shape):
        error = UnpairedSourcesError(
            "cannot register the reference: no offset, rotation or scale matches its "
            f"{best.reference_count} sources to the science image's {best.science_count}: "
            "it shows another field, or this is an exposure without stars"
        )
        error.candidates = [best, *solutions[len(priors) :][-1:]]
        raise error
    return best
