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
    points: Points, heights: Column, samples: Points, keys: Column, stride: float, exponent: float
) -> NDArray[np.float64]:
    """`points` and `samples` are in sigma, and in the order of `keys`."""
    sums, starts = np.zeros(samples.shape), np.zeros(3, np.int64)
    for index in range(len(points)):
        for band in range(3):
            low, high = (band - 1) * stride - _REACH_SIGMA, (band - 1) * stride + _REACH_SIGMA
            while starts[band] < len(keys) and keys[starts[band]] < keys[index] + low:
                starts[band] += 1
            other = starts[band]
            while other < len(keys) and keys[other] < keys[index] + high:
                for column in range(samples.shape[1] if other != index else 0):
                    offset = samples[index, column] - points[other]
                    base = 1 + (offset.real**2 + offset.imag**2) / (2 * exponent)
                    sums[index, column] += heights[other] * base**-exponent
                other += 1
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
    exponent = 1 + 1 / (max(wing_factor, _MIN_WING_FACTOR) - 1)
    light = np.empty(samples.shape)
    light[order] = _sum_profiles(points[order], heights[order], samples[order], keys[order], stride, exponent)
    return light
