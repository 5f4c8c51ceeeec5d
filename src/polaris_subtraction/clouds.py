"""Maps the transparency of an image, also under a cloud that the fit of the flux scale has rejected.

See journal/bugs/subtraction/k635-limits-that-do-not-hold.md.
"""

import itertools

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Detections
from polaris_subtraction.difference import Difference
from polaris_subtraction.matching import Match
from polaris_subtraction.saturation import Column
from polaris_subtraction.surfaces import Points

_MAX_FADED_RATIO = 0.8
"""A star has faded if it has less than this share of its expected flux."""
_NEIGHBOR_COUNT = 3
_CELLS_PER_AXIS = 16
_MIN_STAR_SIGMA = 20


def _measure_flux_ratios(difference: Difference) -> tuple[Points, Column]:
    """Return the science point of the template's brightest star in each cell, and its share that remains."""
    template, points, ratios = difference.template, [], []
    bounds = (
        np.unique(np.linspace(1, length - 1, _CELLS_PER_AXIS + 1, dtype=int)) for length in template.shape
    )
    for (top, bottom), (left, right) in itertools.product(*map(itertools.pairwise, bounds)):
        cell = template[top:bottom, left:right]
        y, x = np.add(np.unravel_index(cell.argmax(), cell.shape), (top, left))
        height = template[y, x] - np.median(cell[::4, ::4])
        is_peak = template[y, x] == template[y - 1 : y + 2, x - 1 : x + 2].max()
        if is_peak and height > _MIN_STAR_SIGMA * difference.expected_noise:
            points.append(complex(x, y) + complex(*difference.origin))
            ratios.append(1 + difference.score[y, x] / height)
    return np.array(points), np.array(ratios)


def _find_nearest(points: Points, targets: Points, count: int) -> NDArray[np.intp]:
    return np.argpartition(np.abs(targets[..., None] - points), count - 1)[..., :count]


def map_transparency(
    detections: Detections, difference: Difference, match: Match, shape: tuple[int, ...], sample_count: int
) -> Column | None:
    """Return the flux scale over the typical one on a grid of `sample_count` squared, or None if uniform.

    The image is scanned only if several stars have alerts for fading, so a clear image costs nothing.
    """
    is_faded = np.add(detections.flux, (1 - _MAX_FADED_RATIO) * np.asarray(detections.reference_flux)) < 0
    has_faded_stars = np.count_nonzero(is_faded) >= _NEIGHBOR_COUNT
    if not (has_faded_stars or match.flux_variation):
        return None
    y, x = ((np.arange(sample_count) + 0.5) * length / sample_count for length in shape)
    targets, values = x + 1j * y[:, None], np.ones((sample_count, sample_count))
    if match.flux_variation:
        values *= match.flux_variation(targets.ravel()).reshape(values.shape)
    if has_faded_stars and len((stars := _measure_flux_ratios(difference))[0]) > _NEIGHBOR_COUNT:
        points, ratios = stars
        # A star that has faded without any of its neighbors is variable. Each is nearest to itself.
        faded_counts = (ratios < _MAX_FADED_RATIO)[_find_nearest(points, points, _NEIGHBOR_COUNT + 1)].sum(1)
        ratios = np.where((ratios < _MAX_FADED_RATIO) & (faded_counts > 1), ratios, 1)
        values *= ratios[_find_nearest(points, targets, _NEIGHBOR_COUNT)].min(axis=-1)
    return values
