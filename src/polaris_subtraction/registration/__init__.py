"""Brings a reference onto the pixel grid of a science image. See journal/decisions/registration.md."""

import contextlib
from dataclasses import replace

import numpy as np

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.plugin.interface import Image
from polaris_subtraction.local_noise import measure_noise_ratios
from polaris_subtraction.matching import STAR_COUNT, Match, match_images, match_known_stars
from polaris_subtraction.registration.binning import bin_image, bin_points, unbin_match, unbin_points
from polaris_subtraction.registration.evidence import (
    MIN_BLOCK_COUNT,
    has_reference_sources,
    match_extended_light,
    removes_most_blocks,
    verify_registration,
)
from polaris_subtraction.registration.resampling import resample_image
from polaris_subtraction.registration.search import Registration, UnpairedSourcesError, find_registration
from polaris_subtraction.registration.transforms import (
    create_wcs_transform,
    get_translation,
    measure_pixel_size,
)
from polaris_subtraction.samples import get_window
from polaris_subtraction.stars import find_star_candidates, get_points, get_positions

__all__ = ["align_by_headers", "register_and_match", "register_reference"]

_ERROR_PER_NYQUIST_AMPLITUDE = 2.0
_MAX_SUBPIXEL_SHIFT = 0.5
_BINNING_FACTORS = (2, 4, 8, 16)
_MIN_BINNED_SIDE = 32
_MIN_STAR_COUNT = 4
_CONCLUSIVE_STAR_COUNT = 12
_MIN_BLOCK_SIGMA = 5.0
_MIN_DEFOCUS_RATIO = 2.0
_MIN_MEASURED_SHARE = 0.4
"""If a smaller share of the sources can be measured as stars, they may be parts of defocused stars."""


def _bound_resampling_error(match: Match, scale: float) -> float:
    """No interpolation restores the part of a star's spectrum beyond the reference's Nyquist frequency.

    The error depends on each star's position within its pixel, so a median over stars understates it.
    """
    reference_variance = (match.psf_variance - match.excess_variance).min() * scale**2
    return float(_ERROR_PER_NYQUIST_AMPLITUDE * np.exp(-(np.pi**2) * reference_variance / 2))


def _match_by_search(
    science: Image, reference: Image, match: Match, registration: Registration
) -> tuple[Image, Match]:
    transform, points, shape = registration.transform, registration.paired_sources, science.pixels.shape
    if (offset := get_translation(transform, shape)) is not None:
        return reference, match_known_stars(science, reference, match, points, offset)
    reference = resample_image(reference, match.reference_sky, transform, shape)
    match = match_known_stars(science, reference, match, points, np.zeros(2))
    size = measure_pixel_size(transform, shape)
    if len(match.star_positions) == 0:
        # Another geometry implies other conditions, so whichever sources there are calibrate the tolerance.
        match = replace(match, flux_scale=size.area, star_positions=get_positions(points))
    error = _bound_resampling_error(match, min(size.width, size.height))
    return reference, replace(
        match,
        offset_variation=_MAX_SUBPIXEL_SHIFT,
        resampling_error=error,
        resampling_transform=transform,
        pixel_area=size.area,
    )


def _match_binned_images(science: Image, reference: Image, match: Match) -> Match | None:
    """Return the match at the binning factor that measures the most stars."""
    best = None
    for factor in _BINNING_FACTORS:
        if min(science.pixels.shape + reference.pixels.shape) < factor * _MIN_BINNED_SIDE:
            break
        images = bin_image(science, factor), bin_image(reference, factor)
        with contextlib.suppress(InvalidInputError):
            binned = match_images(*images)
            if not binned.is_uniform:
                binned = _match_by_search(*images, binned, find_registration(*images, binned))[1]
            if binned.is_measured and binned.star_count > (best.star_count if best else 0):
                best = unbin_match(binned, factor, match)
    return best


def _may_be_defocused(reference: Image, registration: Registration, match: Match) -> bool:
    source_count = min(registration.science_count, registration.reference_count)
    if source_count >= _MIN_STAR_COUNT:
        return match.star_count < _MIN_MEASURED_SHARE * min(source_count, STAR_COUNT)
    # The widest rings are not listed as sources, but each of them fills several blocks.
    candidates = find_star_candidates(reference.pixels, match.reference_sky.threshold_noise)
    return not match.is_measured and len(candidates) >= MIN_BLOCK_COUNT


def _shows_defocus(binned: Match, unbinned: Match) -> bool:
    """Binning biases the width of an ordinary star, so it must reveal stars that were not measured before."""
    is_wider = bool(binned.source_variance.mean() > _MIN_DEFOCUS_RATIO * unbinned.source_variance.mean())
    return binned.star_count > unbinned.star_count and (is_wider or not unbinned.is_measured)


def _apply_binned_match(science: Image, reference: Image, binned: Match) -> tuple[Image, Match]:
    if transform := binned.resampling_transform:
        reference = resample_image(reference, binned.reference_sky, transform, science.pixels.shape)
    return reference, binned


def _match_binned_sources(
    science: Image, reference: Image, match: Match, registration: Registration, factor: int
) -> Match:
    """Measure the reference's sources where `registration` expects them, which suits faint wide stars."""
    images = bin_image(science, factor), bin_image(reference, factor)
    binned = replace(
        registration,
        transform=lambda points: bin_points(registration.transform(unbin_points(points, factor)), factor),
        paired_sources=bin_points(registration.expected_sources, factor),
    )
    return unbin_match(_match_by_search(*images, match_images(*images), binned)[1], factor, match)


def _confirm_by_pixels(
    science: Image, reference: Image, match: Match, error: UnpairedSourcesError, binned: Match | None
) -> tuple[Image, Match]:
    """Faint stars, and those on a nebula, can be in the list of only one image. Raises `error` otherwise."""
    pairs = [
        _match_by_search(science, reference, match, replace(item, paired_sources=item.expected_sources))
        for item in error.candidates
    ]
    if not binned and min(science.pixels.shape + reference.pixels.shape) >= 2 * _MIN_BINNED_SIDE:
        binned = _match_binned_sources(science, reference, match, error.candidates[-1], 2)
    if binned and binned.is_measured:
        # Stars that are too faint to give the offset and the flux scale still give the width of the filter.
        variance = np.full(2, binned.psf_variance.mean())
        pairs = [
            (
                image,
                item if item.is_measured else replace(item, psf_variance=variance, source_variance=variance),
            )
            for image, item in pairs
        ]
        pairs.append(_apply_binned_match(science, reference, binned))
    for registered, candidate in sorted(pairs, key=lambda pair: -pair[1].star_count):
        with contextlib.suppress(InvalidInputError):
            if has_reference_sources(science, registered, candidate):
                return registered, candidate
    raise error


def _search_match(science: Image, reference: Image, match: Match) -> tuple[Image, Match]:
    try:
        registration = find_registration(science, reference, match)
    except InvalidInputError as error:
        binned = _match_binned_images(science, reference, match)
        if binned and binned.star_count >= _MIN_STAR_COUNT:
            return _apply_binned_match(science, reference, binned)
        if isinstance(error, UnpairedSourcesError):
            return _confirm_by_pixels(science, reference, match, error, binned)
        raise
    registered, refined = _match_by_search(science, reference, match, registration)
    if _may_be_defocused(reference, registration, refined):
        binned = _match_binned_images(science, reference, match)
        if binned and binned.star_count >= _MIN_STAR_COUNT and _shows_defocus(binned, refined):
            return _apply_binned_match(science, reference, binned)
    return registered, refined


def _verify_or_rematch(science: Image, reference: Image, match: Match) -> Match:
    """A few variable stars can agree on a flux scale by chance. The other stars then give the match."""
    try:
        verify_registration(science, reference, match)
    except InvalidInputError:
        points, rejected = get_points(match.measured_positions), get_points(match.star_positions)
        others = points[(np.abs(points[:, None] - rejected) > 1).all(axis=1)]
        second = replace(
            match_known_stars(science, reference, match, others, match.offset),
            measured_positions=match.measured_positions,
            offset_variation=match.offset_variation,
            resampling_error=match.resampling_error,
            resampling_transform=match.resampling_transform,
            pixel_area=match.pixel_area,
        )
        if not (second.is_measured and removes_most_blocks(science, reference, second)):
            raise
        return second
    return match


def register_and_match(science: Image, reference: Image) -> tuple[Image, Match]:
    """Return a reference that differs from the grid of `science` by the returned match's `offset` only.

    That is `reference` itself, unless it needs resampling. Raises InvalidInputError without evidence that
    both images show one field.
    """
    match = match_images(science, reference)
    if match.is_uniform:
        return reference, match
    reference, match = _search_match(science, reference, match)
    if match.star_count >= _CONCLUSIVE_STAR_COUNT:
        return reference, match
    pixels, sky = reference.pixels, match.reference_sky
    blocks = find_star_candidates(pixels, sky.threshold_noise)[: 4 * STAR_COUNT]
    windows = [get_window(pixels, x, y, 2) for x, y in blocks.tolist()]
    floors, peaks = np.reshape([(item.min(), item.max()) for item in windows], (-1, 2)).T - sky.level
    noise = sky.threshold_noise * measure_noise_ratios(
        pixels, sky, blocks[:, 0], blocks[:, 1], np.ones(len(blocks))
    )
    noise += 1e-5 * np.nanmax(peaks, initial=0)
    if np.count_nonzero(peaks > _MIN_BLOCK_SIGMA * noise) >= MIN_BLOCK_COUNT:
        match = _verify_or_rematch(science, reference, match)
    # Extended light, such as a nebula, calibrates the subtraction in place of the missing stars.
    if len(extended := blocks[floors > _MIN_BLOCK_SIGMA * noise]) >= MIN_BLOCK_COUNT:
        match = match_extended_light(science, reference, match, extended)
    return reference, match


def align_by_headers(science: Image, reference: Image) -> tuple[Image, Match]:
    """Like `register_and_match` without stars: by both WCS, else by equal shapes, else all NaN."""
    match, shape = match_images(science, reference), science.pixels.shape
    transform, offset = create_wcs_transform(science, reference), np.zeros(2)
    if transform is None:
        if reference.pixels.shape != shape:
            reference = replace(reference, pixels=np.full(shape, np.nan, np.float32))
    elif (translation := get_translation(transform, shape)) is None:
        reference = resample_image(reference, match.reference_sky, transform, shape)
    else:
        offset = translation
    variances = match.psf_variance, match.source_variance, np.zeros(2)
    return reference, Match(match.science_sky, match.reference_sky, 1.0, offset, *variances, np.empty((0, 2)))


def register_reference(science: Image, reference: Image) -> Image:
    """For plug-ins: return `reference` on the pixel grid of `science`, with NaN where it has no pixels."""
    registered, match = register_and_match(science, reference)
    if match.resampling_transform:
        return registered
    offset = complex(*match.offset)
    return resample_image(
        reference, match.reference_sky, lambda points: points - offset, science.pixels.shape
    )
