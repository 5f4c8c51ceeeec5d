"""Finds the rotation, flip, scale and offset between two lists of stars from their similar triangles."""

import itertools
import math

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.neighborhoods import filter_maximum
from polaris_subtraction.registration.transforms import Transform
from polaris_subtraction.surfaces import Points

_BRIGHTEST_COUNTS = (10, 20, 40, 80, 160)
"""Triangles are formed at several depths, so that lists of unequal star density share some."""
_NEIGHBOR_COUNT = 5
_MAX_SCALE = 5.0
_VERIFICATION_CELLS_PER_AXIS = 512


@compile_loop
def find_nearest(points: Points, candidates: Points) -> NDArray[np.intp]:
    """Return the index of the nearest of `candidates` for each of `points`. `candidates` is not empty."""
    nearest = np.zeros(len(points), np.intp)
    for row in range(len(points)):
        lowest = math.inf
        for index in range(len(candidates)):
            step = candidates[index] - points[row]
            distance_squared = step.real * step.real + step.imag * step.imag
            if distance_squared < lowest:
                lowest, nearest[row] = distance_squared, index
    return nearest


def _list_triangles(stars: Points) -> Points:
    """Return rows of three neighboring `stars`, ordered by the length of the opposite side."""
    corners = [
        (0, *pair) for pair in itertools.combinations(range(1, min(_NEIGHBOR_COUNT + 1, len(stars))), 2)
    ]
    indexes = [
        np.argsort(np.abs(stars[:count, None] - stars[:count]), kind="stable")[:, corners].reshape(-1, 3)
        for count in _BRIGHTEST_COUNTS
    ]
    triangles = stars[np.unique(np.sort(np.vstack(indexes)), axis=0)]
    sides = np.abs(np.roll(triangles, 1, axis=1) - np.roll(triangles, 2, axis=1))
    return np.take_along_axis(triangles, np.argsort(sides, kind="stable"), axis=1)


def _compute_shapes(triangles: Points) -> Points:
    """Return the third vertex when the longest side runs from 0 to 1. A flip conjugates it."""
    return np.nan_to_num((triangles[:, 2] - triangles[:, 0]) / (triangles[:, 1] - triangles[:, 0]))


def _count_coincidences(predictions: Points, targets: Points) -> NDArray[np.intp]:
    """Count the points in each row of `predictions` that are in or beside a grid cell with a target."""
    size = _VERIFICATION_CELLS_PER_AXIS
    cells_per_pixel = (size - 6) / max(targets.real.max(), targets.imag.max())

    def get_cells(points: Points) -> tuple[NDArray[np.intp], ...]:
        return tuple(
            np.clip(axis * cells_per_pixel + 3, 0, size - 1).astype(np.intp)
            for axis in (points.imag, points.real)
        )

    has_target = np.zeros((size, size), np.uint8)
    has_target[get_cells(targets)] = 1
    return np.asarray(filter_maximum(has_target)[get_cells(predictions)].sum(axis=1), np.intp)


def find_similarity(sources: Points, targets: Points) -> Transform:
    """Return the similarity that moves the most `sources` onto `targets`, which may be a chance result.

    Both lists have at least three stars, brightest first.
    """
    source_triangles, target_triangles = _list_triangles(sources), _list_triangles(targets)
    source_shapes, target_shapes = _compute_shapes(source_triangles), _compute_shapes(target_triangles)
    nearest = find_nearest(
        *(shapes.real + 1j * np.abs(shapes.imag) for shapes in (source_shapes, target_shapes))
    )
    is_flipped = (source_shapes.imag * target_shapes.imag[nearest] < 0)[:, None]
    before, after = np.where(is_flipped, source_triangles.conj(), source_triangles), target_triangles[nearest]
    factors = (after[:, 1:2] - after[:, :1]) / (before[:, 1:2] - before[:, :1])
    shifts = after[:, :1] - factors * before[:, :1]

    def apply_similarities(points: Points, rows: slice | int) -> Points:
        return np.asarray(np.where(is_flipped[rows], points.conj(), points) * factors[rows] + shifts[rows])

    count = _BRIGHTEST_COUNTS[-1]
    votes = _count_coincidences(
        np.nan_to_num(apply_similarities(sources[:count], slice(None))), targets[:count]
    )
    best = int(np.argmax(votes * (np.abs(np.log(np.abs(factors[:, 0]))) < np.log(_MAX_SCALE))))
    return lambda points: apply_similarities(points, best)
