"""Brings a reference onto the pixel grid of a science image. See journal/registration.md."""

from dataclasses import replace

import numpy as np

from polaris_relay.pipeline.plugin import Image
from polaris_subtraction.matching import Match, match_images, match_known_stars
from polaris_subtraction.registration.resampling import resample_image
from polaris_subtraction.registration.search import find_registration
from polaris_subtraction.registration.transforms import get_translation, measure_scale
from polaris_subtraction.stars import get_positions

__all__ = ["register_and_match", "register_reference"]

_ERROR_PER_NYQUIST_AMPLITUDE = 2.0
_MAX_SUBPIXEL_SHIFT = 0.5


def _bound_resampling_error(match: Match, scale: float) -> float:
    """No interpolation restores the part of a star's spectrum beyond the reference's Nyquist frequency.

    The error depends on each star's position within its pixel, so a median over stars understates it.
    """
    reference_variance = (match.psf_variance - match.excess_variance).min() * scale**2
    return float(_ERROR_PER_NYQUIST_AMPLITUDE * np.exp(-(np.pi**2) * reference_variance / 2))


def register_and_match(science: Image, reference: Image) -> tuple[Image, Match]:
    """Return a reference that differs from the grid of `science` by the returned match's `offset` only.

    That is `reference` itself, unless it needs resampling. Raises InvalidInputError for another field.
    """
    match = match_images(science, reference)
    if match.is_uniform:
        return reference, match
    registration = find_registration(science, reference, match)
    transform, points, shape = registration.transform, registration.paired_sources, science.pixels.shape
    if (offset := get_translation(transform, shape)) is not None:
        return reference, match_known_stars(science, reference, match, points, offset)
    reference = resample_image(reference, match.reference_sky, transform, shape)
    match = match_known_stars(science, reference, match, points, np.zeros(2))
    scale = measure_scale(transform, shape)
    if len(match.star_positions) == 0:
        # Another geometry implies other conditions, so whichever sources there are calibrate the tolerance.
        match = replace(match, flux_scale=scale**2, star_positions=get_positions(points))
    error = _bound_resampling_error(match, scale)
    return reference, replace(
        match, offset_variation=_MAX_SUBPIXEL_SHIFT, resampling_error=error, resampling_transform=transform
    )


def register_reference(science: Image, reference: Image) -> Image:
    """For plug-ins: return `reference` on the pixel grid of `science`, with NaN where it has no pixels."""
    match = match_images(science, reference)
    transform = find_registration(science, reference, match).transform
    return resample_image(reference, match.reference_sky, transform, science.pixels.shape)
