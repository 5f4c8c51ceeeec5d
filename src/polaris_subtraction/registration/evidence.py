"""Accepts a registration that few stars confirm only if the subtraction removes the reference's light."""

import math
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.plugin.interface import Image
from polaris_subtraction.difference import Difference, subtract_images
from polaris_subtraction.matching import Match
from polaris_subtraction.refinement import refine_difference
from polaris_subtraction.registration.sources import find_sources
from polaris_subtraction.samples import StarGrid, get_window
from polaris_subtraction.saturation import Column
from polaris_subtraction.stars import estimate_local_background, get_positions

_BLOCK_PIXELS = 16
MIN_BLOCK_COUNT = 16
"""If fewer blocks of the reference hold a source, all of these may be real changes."""
_MAX_SAMPLES_PER_AXIS = 500
_MIN_SLOPE_SIGMA = 7.0
_MAX_REMAINING_SLOPE = 0.5
_MIN_REMOVED_SHARE = 0.5
_MAX_REMAINING_HEIGHT = 0.5
_CHANCE_REMOVAL_PROBABILITY = 0.25
"""Whatever its deviation, Gaussian noise imitates a source to within half of its height at most so often."""
_MAX_CHANCE_PROBABILITY = 1e-3
_MAX_TESTED_SOURCES = 100


def _subtract_copies(science: Image, reference: Image, match: Match) -> Difference:
    science, reference = (replace(image, pixels=image.pixels.copy()) for image in (science, reference))
    return subtract_images(science, reference, match)


def match_extended_light(science: Image, reference: Image, match: Match, positions: Column) -> Match:
    """Refine `match` on the bright regions at `positions` of the reference, which then count as stars."""
    match = replace(match, star_positions=np.vstack([match.star_positions, positions + match.offset]))
    for _ in range(2):
        difference = _subtract_copies(science, reference, match)
        terms = refine_difference(difference, StarGrid(difference, match), is_measured=False).coefficients
        offset, scale = (
            match.offset - difference.point_sigma * terms[1:3],
            match.flux_scale * np.exp(terms[0]),
        )
        excess_variance = match.excess_variance + 2 * difference.point_sigma**2 * terms[3:5]
        match = replace(match, flux_scale=float(scale), offset=offset, excess_variance=excess_variance)
    return replace(match, star_count=len(match.star_positions))


def has_reference_sources(science: Image, reference: Image, match: Match) -> bool:
    """Return whether `science` shows most sources of the registered `reference`, and more than by chance.

    A source is measured at its known position, so it need not be significant in `science`.
    """
    difference = _subtract_copies(science, reference, match)
    points = find_sources(reference, match.reference_sky).points[:_MAX_TESTED_SOURCES]
    x, y = np.rint(get_positions(points) + match.offset - difference.origin).T
    is_searched, radius = difference.flag_searched(x, y, 1), round(3.5 * difference.point_sigma)
    count, removed_count = int(is_searched.sum()), 0
    for column, row in zip(x[is_searched], y[is_searched], strict=True):
        height, residual = (
            pixels[int(row), int(column)] - estimate_local_background(get_window(pixels, column, row, radius))
            for pixels in (difference.template, difference.score)
        )
        removed_count += bool(abs(residual) < _MAX_REMAINING_HEIGHT * height)
    chance = _CHANCE_REMOVAL_PROBABILITY
    probability = sum(
        math.comb(count, index) * chance**index * (1 - chance) ** (count - index)
        for index in range(removed_count, count + 1)
    )
    return removed_count > _MIN_REMOVED_SHARE * count and probability < _MAX_CHANCE_PROBABILITY


def _flag_removed_blocks(science: Image, reference: Image, match: Match) -> NDArray[np.bool_]:
    """Return for each block with significant slopes in the template whether the subtraction removes them.

    Slopes ignore the background, and wide sources that merely overlap keep them. Each block counts once, so
    neither a bright star that changed nor hot pixels, which match in any field, can decide.
    """
    difference = _subtract_copies(science, reference, match)
    stride, step = max(difference.score.shape) // _MAX_SAMPLES_PER_AXIS + 1, round(difference.point_sigma)
    corners = [
        (slice(top, top - step or None, stride), slice(left, left - step or None, stride))
        for top, left in ((0, 0), (0, step), (step, 0))
    ]
    slopes, remainders = (
        np.hypot(pixels[corners[1]] - pixels[corners[0]], pixels[corners[2]] - pixels[corners[0]])
        for pixels in (difference.template, difference.score)
    )
    is_significant = slopes > _MIN_SLOPE_SIGMA * max(difference.expected_noise, difference.step_score)
    if difference.is_undefined is not None:
        is_significant &= ~difference.is_undefined[corners[0]]
    rows, columns = np.array(np.nonzero(is_significant)) * stride // _BLOCK_PIXELS
    blocks = np.unique(rows * difference.score.shape[1] + columns, return_inverse=True)[1]
    remaining, total = (np.bincount(blocks, values[is_significant]) for values in (remainders, slopes))
    return np.asarray(remaining < _MAX_REMAINING_SLOPE * total)


def removes_most_blocks(science: Image, reference: Image, match: Match) -> bool:
    is_removed = _flag_removed_blocks(science, reference, match)
    return len(is_removed) >= MIN_BLOCK_COUNT and bool(is_removed.mean() >= _MIN_REMOVED_SHARE)


def verify_registration(science: Image, reference: Image, match: Match) -> None:
    """Raise InvalidInputError if the subtraction leaves the slopes of most of many blocks."""
    is_removed = _flag_removed_blocks(science, reference, match)
    if len(is_removed) >= MIN_BLOCK_COUNT and is_removed.mean() < _MIN_REMOVED_SHARE:
        raise InvalidInputError(
            f"cannot register the reference: the best match removes only {is_removed.mean():.0%} of its "
            "sources: it shows another field, or the stars are too defocused or too narrow to measure"
        )
