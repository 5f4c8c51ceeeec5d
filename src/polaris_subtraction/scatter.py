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
_MAX_STEP_NOISE = 0.05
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
def _measure_steps(sources: Residuals, x: Column, y: Column, radius: float) -> Column:
    shared, steps = np.zeros(sources.shape[1]), np.zeros(x.size)
    has_step = False
    for index in range(sources.shape[1]):
        residual, votes = sources[HEIGHT, index], 0
        if not _STEP_SIGMA * sources[NOISE, index] < abs(residual) < _MAX_STEP:
            continue
        neighbors = _find_neighbors(sources, sources[X, index], sources[Y, index], radius)
        for rank in range(len(neighbors)):
            noise = math.hypot(sources[NOISE, index], sources[NOISE, neighbors[rank]])
            tolerance = min(_STEP_TOLERANCE * abs(residual) + 2 * noise, abs(residual) / 3)
            votes += (abs(sources[HEIGHT, neighbors[rank]] - residual) < tolerance) * (2 if rank == 0 else 1)
        if votes >= 2:
            shared[index], has_step = abs(residual), True
    for index in range(x.size if has_step else 0):
        steps[index] = _select_largest(shared, _find_neighbors(sources, x[index], y[index], 0.0)[:3], 1)
    return steps


def measure_scale_steps(residuals: Residuals, x: Column, y: Column, radius: float) -> Column:
    """Return the largest step among the three sources nearest to each position, or 0.

    A step is a residual that the source's nearest neighbor or two other neighbors share. The stars of one
    amplifier do so, and their peaks show it however few of them the match has measured.
    """
    indexes = np.flatnonzero(residuals[NOISE] < _MAX_STEP_NOISE)
    sources = residuals.take(indexes[:: len(indexes) // _MAX_SOURCE_COUNT + 1], axis=1)
    return _measure_steps(sources, x, y, radius)
