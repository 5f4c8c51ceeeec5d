"""Renders a list of point sources as pixels, with sky noise and photon noise."""

import functools
import math
from dataclasses import dataclass
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop

_HALO_FLUX_SHARE = 0.05
_HALO_WIDTH_RATIO = 2.0
"""A wider second Gaussian, so that the built-in pipeline's Gaussian model is not exact."""
_GAIN = 0.02
"""Electrons per count."""


@dataclass(frozen=True)
class Conditions:
    sky_level: float
    pixel_noise: float
    flux_scale: float
    psf_sigma: float
    offset: tuple[float, float]

    def transform_sources(self, sources: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return the (x, y, flux) rows of `sources` as they appear under these conditions."""
        return np.asarray(sources * (1, 1, self.flux_scale) + (*self.offset, 0))


@compile_loop
def _add_gaussians(pixels: Pixels, sources: NDArray[np.float64], sigma: float, flux_share: float) -> None:
    radius = int(4.5 * sigma) + 1
    profile = np.empty(2 * radius + 1)
    for index in range(len(sources)):
        x, y = sources[index, 0], sources[index, 1]
        amplitude = flux_share * sources[index, 2] / (2 * math.pi * sigma * sigma)
        left, top = max(round(x) - radius, 0), max(round(y) - radius, 0)
        stamp = pixels[top : round(y) + radius + 1, left : round(x) + radius + 1]
        for column in range(stamp.shape[1]):
            profile[column] = amplitude * math.exp(-0.5 * ((left + column - x) / sigma) ** 2)
        for row in range(stamp.shape[0]):
            weight = math.exp(-0.5 * ((top + row - y) / sigma) ** 2)
            for column in range(stamp.shape[1]):
                stamp[row, column] += weight * profile[column]


@functools.cache
def _list_normal_quantiles() -> Pixels:
    """Drawing from this table is several times faster than numpy's normal distribution."""
    return np.array(list(map(NormalDist().inv_cdf, (np.arange(2**16) + 0.5) / 2**16)), np.float32)


@compile_loop
def _add_sky_and_noise(
    pixels: Pixels, quantiles: Pixels, indexes: NDArray[np.uint16], sky_level: float, sky_variance: float
) -> None:
    for index in range(pixels.size):
        variance = np.float32(sky_variance + pixels[index] * (1 / _GAIN))
        pixels[index] += sky_level + quantiles[indexes[index]] * np.sqrt(variance)


def render_image(
    side_pixels: int, sources: NDArray[np.float64], conditions: Conditions, rng: np.random.Generator
) -> Pixels:
    """Render `sources`, (x, y, flux) rows in the coordinates and the flux scale of the reference."""
    pixels = np.zeros((side_pixels, side_pixels), np.float32)
    observed = conditions.transform_sources(sources)
    _add_gaussians(pixels, observed, conditions.psf_sigma, 1 - _HALO_FLUX_SHARE)
    _add_gaussians(pixels, observed, conditions.psf_sigma * _HALO_WIDTH_RATIO, _HALO_FLUX_SHARE)
    indexes = rng.bit_generator.random_raw(pixels.size // 4 + 1).view(np.uint16)
    _add_sky_and_noise(
        pixels.ravel(), _list_normal_quantiles(), indexes, conditions.sky_level, conditions.pixel_noise**2
    )
    return pixels
