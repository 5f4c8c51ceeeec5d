"""Binned images, in which a defocused star is as compact as an ordinary one."""

import math
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Image, Pixels
from polaris_subtraction.matching import Match
from polaris_subtraction.neighborhoods import filter_median
from polaris_subtraction.surfaces import Points


def bin_pixels(pixels: Pixels, factor: int) -> Pixels:
    """Return the mean of each whole block of `factor` x `factor` pixels; NaN if one of them is NaN."""
    height, width = (length // factor for length in pixels.shape)
    blocks = pixels[: height * factor, : width * factor]
    rows = blocks.reshape(height, factor, -1).sum(axis=1)
    return np.asarray(sum(rows[:, start::factor] for start in range(factor)) / factor**2, np.float32)


def bin_image(image: Image, factor: int) -> Image:
    """Return `image` binned, and without its hot pixels and cosmic rays, which would pass for stars."""

    def compute_sky_positions(positions: NDArray[np.float64]) -> NDArray[np.float64]:
        return image.compute_sky_positions(factor * positions + (factor - 1) / 2)

    is_undefined = ~np.isfinite(image.pixels)
    pixels = filter_median(np.where(is_undefined, -np.inf, image.pixels))
    pixels[np.isinf(pixels)] = math.nan
    return replace(image, pixels=bin_pixels(pixels, factor), compute_sky_positions=compute_sky_positions)


def bin_points(points: Points, factor: int) -> Points:
    return (points - (1 + 1j) * (factor - 1) / 2) / factor


def unbin_points(points: Points, factor: int) -> Points:
    return factor * points + (1 + 1j) * (factor - 1) / 2


def unbin_match(binned: Match, factor: int, unbinned: Match) -> Match:
    """Convert `binned` to the original pixels. `unbinned` supplies their sky levels."""
    center = (factor - 1) / 2
    variation, error, transform = (
        binned.flux_variation,
        binned.flux_variation_error,
        binned.resampling_transform,
    )
    return replace(
        binned,
        science_sky=unbinned.science_sky,
        reference_sky=unbinned.reference_sky,
        offset=factor * binned.offset,
        psf_variance=factor**2 * binned.psf_variance,
        source_variance=factor**2 * binned.source_variance,
        excess_variance=factor**2 * binned.excess_variance,
        star_positions=factor * binned.star_positions + center,
        point_source_count=binned.star_count,
        profile_positions=factor * binned.profile_positions + center,
        measured_positions=factor * binned.measured_positions + center,
        flux_variation=variation and (lambda points: variation(bin_points(points, factor))),
        flux_variation_error=error and (lambda points: error(bin_points(points, factor))),
        resampling_transform=transform
        and (lambda points: unbin_points(transform(bin_points(points, factor)), factor)),
    )
