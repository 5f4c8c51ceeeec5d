"""Estimates the light that each change adds to the pixels of its neighbors in a filtered difference."""

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.matching import Vector
from polaris_subtraction.saturation import Column
from polaris_subtraction.surfaces import Points

_REACH_SIGMA = 8.0
_MIN_WING_FACTOR = 1.01


@compile_loop
def _sum_profiles(
    points: Points, heights: Column, samples: Points, ranges: NDArray[np.intp], exponent: float
) -> NDArray[np.float64]:
    """`points` and `samples` are in sigma. `ranges` has (start, stop) indexes of each source's neighbors."""
    sums = np.zeros(samples.shape)
    for index in range(len(points)):
        for band in range(3):
            for other in range(ranges[index, band, 0], ranges[index, band, 1]):
                for column in range(samples.shape[1] if other != index else 0):
                    offset = samples[index, column] - points[other]
                    base = 1 + (offset.real**2 + offset.imag**2) / (2 * exponent)
                    sums[index, column] += heights[other] * base**-exponent
    return sums


def estimate_neighbor_light(
    points: Points, heights: Column, samples: Points, variance: Vector, wing_factor: float
) -> NDArray[np.float64]:
    """Return the light of all other sources at `samples`, which has a row of points near each of `points`.

    Each source is a Moffat profile with the curvature of a Gaussian of `variance`, and `wing_factor` times
    its flux. The time is linear in the number of sources, apart from sorting.
    """
    sigma_x, sigma_y = variance**0.5
    points, samples = (item.real / sigma_x + 1j * item.imag / sigma_y for item in (points, samples))
    # In the order of these keys, the neighbors form one range in each of three horizontal bands.
    stride = points.real.max(initial=0) + 3 * _REACH_SIGMA
    keys = points.imag // _REACH_SIGMA * stride + points.real
    order = np.argsort(keys)
    bounds = np.add.outer((-stride, 0, stride), (-_REACH_SIGMA, _REACH_SIGMA))
    ranges = np.searchsorted(keys[order], keys[order, None, None] + bounds)
    exponent = 1 + 1 / (max(wing_factor, _MIN_WING_FACTOR) - 1)
    light = np.empty(samples.shape)
    light[order] = _sum_profiles(points[order], heights[order], samples[order], ranges, exponent)
    return light
