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
_MAX_STEP_NOISE = 0.025
_STEP_SIGMA = 4.0
_STEP_TOLERANCE = 0.15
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
def measure_scale_steps(residuals: Residuals, count: int, radius: float) -> NDArray[np.float64]:
    """Return two rows for the first `count` columns: the step nearby or 0, and 1 if HEIGHT may be a step.

    An amplifier is a rectangle, so it includes one quadrant around each of its positions. A small change is
    therefore confirmed only if the nearest precise source of every quadrant is constant. A step is a residual
    that two of these five share. Peaks count as sources, however few stars the match has measured.
    """
    heights, noises, results = residuals[HEIGHT], residuals[NOISE], np.zeros((2, count))
    sources = np.flatnonzero((noises < _MAX_STEP_NOISE) & (np.abs(heights) < _MAX_STEP))
    sources = sources[:: len(sources) // _MAX_SOURCE_COUNT + 1]
    nearest, distances = np.empty(5, np.int64), np.empty(4)
    for index in range(count):
        nearest[:], distances[:] = index, math.inf
        for source in sources:
            dx, dy = residuals[X, source] - residuals[X, index], residuals[Y, source] - residuals[Y, index]
            quadrant, distance = (dx > 0) + 2 * (dy > 0), dx * dx + dy * dy
            if radius**2 < distance < distances[quadrant]:
                nearest[quadrant], distances[quadrant] = source, distance
        for first in nearest[:4]:  # An empty quadrant has `index`, which confirms nothing.
            size = abs(heights[first])
            if abs(heights[index]) < _MAX_STEP and heights[first] * heights[index] > heights[index] ** 2 / 2:
                results[1, index] = 1
            for second in nearest[: 5 * (_STEP_SIGMA * noises[first] < size < _MAX_STEP)]:
                tolerance = _STEP_TOLERANCE * size + 2 * math.hypot(noises[first], noises[second])
                if second != first and abs(heights[second] - heights[first]) < min(tolerance, size / 3):
                    results[0, index] = max(results[0, index], size)
    return results
