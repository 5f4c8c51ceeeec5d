"""The local error of the flux scale, from all measured stars, including those that the match rejects.

Cloud and gain steps change many neighboring stars, and real variability changes few.
See journal/bugs/subtraction/k460-scatter-of-the-flux-scale.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.saturation import Column

Residuals = NDArray[np.float64]
"""The rows below, with one column for each position. The last three are relative to the template there."""
X, Y, NOISE, HEIGHT, FLUX = range(5)
_Box = tuple[float, float, float, float]
"""(x_min, y_min, x_max, y_max)."""

_NEIGHBOR_COUNT = 8
_MIN_STAR_COUNT = 6
_MAX_NOISE_BY_RANK = np.repeat([0.1, 0.03, 0.007], [8, 8, 1])
"""Noisy stars hide the scatter, so they count only among the most precise. The last limit has no rank."""
_NOISE_SIGMA = np.array([[1.5], [2.5]])
"""A smaller HEIGHT or FLUX is noise. A free width makes the flux noisier than the height."""
_DEVIATION_PER_MEDIAN = 1.48
_MAX_MEDIAN_RATIO = 3.0
"""If the third largest residual of the neighbors exceeds their median by more, three of them are variable."""
_MAX_STEP, _MAX_MEDIANS = 0.25, 8.0
"""A larger residual is a real change, unless within that multiple of the five most precise stars' median."""
_MAX_STEP_NOISE, _MAX_CONSTANT_NOISE = 0.08, 0.025
_STEP_SIGMA = 4.0
_STEP_TOLERANCE = 0.075
"""The relative deviation of the residuals within one step, beyond their noise."""
_MIN_EVIDENCE, _MAX_EVIDENCE = 4.0, 7.0
"""Log-likelihood ratios: the threshold, and the most that one source adds, because it may be variable."""
_MAX_SOURCE_COUNT = 2000
"""Bounds the quadratic search for neighbors."""


@compile_loop
def _find_neighbors(residuals: Residuals, x: float, y: float, radius: float) -> NDArray[np.int64]:
    """Return the nearest columns, nearest first. Columns within `radius` of each other are one source."""
    distances, neighbors, count = np.empty(_NEIGHBOR_COUNT + 1), np.empty(_NEIGHBOR_COUNT + 1, np.int64), 0
    for column in range(residuals.shape[1]):
        other_x, other_y = residuals[X, column], residuals[Y, column]
        distance = (other_x - x) ** 2 + (other_y - y) ** 2
        if distance < radius**2 or (count == _NEIGHBOR_COUNT and distance >= distances[count - 1]):
            continue
        for listed in neighbors[:count]:
            if (residuals[X, listed] - other_x) ** 2 + (residuals[Y, listed] - other_y) ** 2 < radius**2:
                break
        else:
            slot, count = count, min(count + 1, _NEIGHBOR_COUNT)
            while slot > 0 and distances[slot - 1] > distance:
                distances[slot], neighbors[slot], slot = distances[slot - 1], neighbors[slot - 1], slot - 1
            distances[slot], neighbors[slot] = distance, column
    return neighbors[:count]


@compile_loop
def _select_largest(values: Column, indexes: NDArray[np.int64], rank: int) -> float:
    """Return the largest value that `rank` of `values[indexes]` reach, or 0. A sort compiles slowly."""
    result = 0.0
    for candidate in indexes:
        if values[candidate] > result:
            count = 0
            for other in indexes:
                count += values[other] >= values[candidate]
            result = values[candidate] if count >= rank else result
    return result


@compile_loop
def _measure_local_scatter(stars: Residuals, x: Column, y: Column, radius: float) -> NDArray[np.float64]:
    scatter = np.empty((2, x.size))
    for index in range(x.size):
        neighbors = _find_neighbors(stars, x[index], y[index], radius)
        for row in range(2):
            values = stars[HEIGHT + row]
            limit = _MAX_MEDIAN_RATIO * _select_largest(values, neighbors, 4)
            # The third largest of eight residuals is about one standard deviation.
            scatter[row, index] = min(_select_largest(values, neighbors, 3), limit)
    return scatter


def estimate_scatter(stars: Residuals, x: Column, y: Column, radius: float) -> NDArray[np.float64]:
    """Return two rows: the scatter of HEIGHT and of FLUX around each position, beyond the noise.

    A star within `radius` of a position is the source itself, and does not count there.
    """
    order = np.argsort(stars[NOISE])
    is_precise = stars[NOISE, order] < _MAX_NOISE_BY_RANK.take(np.arange(len(order)), mode="clip")
    stars = stars.take(order[is_precise], axis=1)
    if stars.shape[1] < _MIN_STAR_COUNT:
        return np.zeros((2, len(x)))
    stars[HEIGHT:] = np.sqrt(np.fmax(stars[HEIGHT:] ** 2 - (_NOISE_SIGMA * stars[NOISE]) ** 2, 0))
    limit = max(_MAX_STEP, _MAX_MEDIANS * np.sort(stars[HEIGHT, :5])[2])
    stars = stars.compress(stars[HEIGHT] <= limit, axis=1)
    deviations = _DEVIATION_PER_MEDIAN * np.sort(stars[HEIGHT:])[:, (stars.shape[1] - 1) // 2, None]
    return np.asarray(np.maximum(_measure_local_scatter(stars, x, y, radius), deviations))


@compile_loop
def _compute_evidence(sources: Residuals, column: int, anchor: int) -> float:
    """Return the log-likelihood ratio for `column` to share the residual of `anchor`, and not to be 0."""
    height, step, variance = sources[HEIGHT, column], sources[HEIGHT, anchor], sources[NOISE, column] ** 2
    step_variance = variance + sources[NOISE, anchor] ** 2 + (_STEP_TOLERANCE * step) ** 2
    return float(min(height**2 / variance / 2, _MAX_EVIDENCE) - (height - step) ** 2 / step_variance / 2)


@compile_loop
def _extend_box(box: _Box, x: float, y: float) -> _Box:
    return min(box[0], x), min(box[1], y), max(box[2], x), max(box[3], y)


@compile_loop
def _find_step_box(sources: Residuals, anchor: int, radius: float) -> tuple[_Box, float]:
    """Return a box around `anchor` whose other sources share its residual, and their total evidence."""
    x, y = sources[X, anchor], sources[Y, anchor]
    box, evidence, neighbors = (x, y, x, y), 0.0, _find_neighbors(sources, x, y, radius)
    for neighbor in neighbors:
        larger, total = _extend_box(box, sources[X, neighbor], sources[Y, neighbor]), 0.0
        for other in neighbors:
            if larger[0] <= sources[X, other] <= larger[2] and larger[1] <= sources[Y, other] <= larger[3]:
                total += _compute_evidence(sources, other, anchor)
        if total > evidence:
            box, evidence = larger, total
    return box, evidence


@compile_loop
def _has_constant_source(
    sources: Residuals, anchor: int, box: _Box, x: float, y: float, radius: float
) -> bool:
    """Return whether a source in `box` contradicts the residual of `anchor`, except that at (x, y)."""
    for other in range(sources.shape[1]):
        other_x, other_y = sources[X, other], sources[Y, other]
        if box[0] <= other_x <= box[2] and box[1] <= other_y <= box[3]:
            is_distinct = (other_x - x) ** 2 + (other_y - y) ** 2 > radius**2
            if is_distinct and _compute_evidence(sources, other, anchor) < -_MIN_EVIDENCE:
                return True
    return False


@compile_loop
def _spread_steps(sources: Residuals, x: Column, y: Column, radius: float) -> Column:
    steps = np.zeros(x.size)
    for anchor in range(sources.shape[1]):
        if abs(sources[HEIGHT, anchor]) <= _STEP_SIGMA * sources[NOISE, anchor]:
            continue
        size, (box, evidence) = abs(sources[HEIGHT, anchor]), _find_step_box(sources, anchor, radius)
        for index in range(x.size if evidence > _MIN_EVIDENCE else 0):
            larger = _extend_box(box, x[index], y[index])
            if size > steps[index] and not _has_constant_source(
                sources, anchor, larger, x[index], y[index], radius
            ):
                steps[index] = size
    return steps


@compile_loop
def _flag_unconfirmed(sources: Residuals, positions: Residuals, radius: float) -> NDArray[np.bool_]:
    is_unconfirmed, heights, distances = np.zeros(positions.shape[1], np.bool_), np.empty(4), np.empty(4)
    for index in range(positions.shape[1]):
        height = positions[HEIGHT, index]
        if not abs(height) < _MAX_STEP:
            continue
        heights[:], distances[:] = height, math.inf  # An empty quadrant confirms nothing.
        for source in range(sources.shape[1]):
            dx, dy = sources[X, source] - positions[X, index], sources[Y, source] - positions[Y, index]
            quadrant, distance = (dx > 0) + 2 * (dy > 0), dx * dx + dy * dy
            if radius**2 < distance < distances[quadrant] and sources[NOISE, source] < _MAX_CONSTANT_NOISE:
                heights[quadrant], distances[quadrant] = sources[HEIGHT, source], distance
        for other in heights:
            is_unconfirmed[index] |= other * height > height**2 / 2
    return is_unconfirmed


def measure_scale_steps(residuals: Residuals, count: int, radius: float) -> tuple[Column, NDArray[np.bool_]]:
    """Return for the first `count` columns the step that may include each or 0, and whether it may be one.

    An amplifier is a rectangle. A step is a residual that the sources of a box share, and it may include
    every position to which that box extends without a constant source. A small change is confirmed only if
    the nearest precise source of every quadrant is constant. Peaks count as sources, like measured stars.
    """
    columns = np.flatnonzero((residuals[NOISE] < _MAX_STEP_NOISE) & (np.abs(residuals[HEIGHT]) < _MAX_STEP))
    sources = residuals.take(columns[:: len(columns) // _MAX_SOURCE_COUNT + 1], axis=1)
    positions = residuals[:, :count].copy()
    steps = _spread_steps(sources, positions[X], positions[Y], radius)
    return steps, _flag_unconfirmed(sources, positions, radius)
