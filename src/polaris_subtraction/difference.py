"""The matched-filtered difference of two images.

Filtering the science image with its point-spread function, and the reference with a Gaussian that leads to
the same width, applies the matched filter and matches the seeing in one step. Neither image is deconvolved,
whichever is sharper.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.plugin.interface import Image, Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.background import match_background
from polaris_subtraction.gaussian_filter import MIN_KERNEL_RADIUS, GaussianFilter, Region
from polaris_subtraction.matching import Match, Vector
from polaris_subtraction.saturation import BrightPixels
from polaris_subtraction.transparency import apply_flux_variation

_SAMPLE_ROW_STEP = 61
_MIN_FILTER_VARIANCE = 1.0
_MAX_FILTER_RATIO = 2.5
"""A filter of this multiple of a point source's variance loses 10% of its signal-to-noise ratio."""
_MAX_FILTER_VARIANCE = 16.0
"""Without stars to measure, the width may be that of a galaxy."""


@dataclass(frozen=True)
class Difference:
    """`score`, `template` and `is_undefined` cover the region where the two images overlap."""

    science: Pixels
    """The whole unfiltered image, with its undefined pixels filled. So is `reference`."""
    reference: Pixels
    bright_science: BrightPixels
    bright_reference: BrightPixels
    origin: Vector
    """Science (x, y) of the first pixel of that region."""
    reference_origin: Vector
    score: Pixels
    """Filtered science image minus `template`."""
    template: Pixels
    """Filtered reference, at the position, seeing and flux scale of the filtered science image."""
    is_undefined: NDArray[np.bool_] | None
    """Pixels that are not finite in one of the images. None if there are none."""
    filter_variance: Vector
    source_sigma: float
    """Width of a typical bright source in `score`, which is the reach of its residuals."""
    point_sigma: float
    """Width of a point source in `score`."""
    science_noise: float
    """The part of `expected_noise` from the science image."""
    expected_noise: float
    """Standard deviation of `score` if the noise of all pixels of both images is independent."""
    step_score: float
    """The score of one `SkyLevel.step` in one pixel."""


def _get_overlap(image: Image, other: Image, shift: Vector) -> Region:
    """Return the region of `image` that `other` covers if its first pixel is at `shift`."""
    rows, columns = (
        slice(max(int(start), 0), max(min(length, int(start) + other_length), 0))
        for start, length, other_length in zip(
            shift[::-1], image.pixels.shape, other.pixels.shape, strict=True
        )
    )
    return rows, columns


@compile_loop
def _copy_defined(
    science: Pixels,
    reference: Pixels,
    flux_scale: float,
    reference_level: float,
    is_undefined: NDArray[np.bool_],
) -> None:
    for index in range(science.size):
        is_undefined[index] = not (math.isfinite(science[index]) and math.isfinite(reference[index]))
        if is_undefined[index]:
            if math.isfinite(science[index]):
                reference[index] = science[index] / flux_scale
            elif not math.isfinite(reference[index]):
                reference[index] = reference_level
            science[index] = reference[index] * flux_scale


def _fill_undefined(science: Pixels, reference: Pixels, match: Match) -> NDArray[np.bool_]:
    """Replace each undefined pixel by the other image's, so that its difference is 0. Return their mask."""
    # Unequal backgrounds would leave a step in the difference at the edge of an undefined region.
    match_background(science, reference, match.flux_scale)
    is_undefined = np.empty(science.shape, np.bool_)
    for row in range(len(science)):
        _copy_defined(
            science[row], reference[row], match.flux_scale, match.reference_sky.level, is_undefined[row]
        )
    if is_undefined.all():
        raise InvalidInputError("no pixel is finite in both the science image and the reference")
    return is_undefined


def _get_filtered_noise(pixel_noise: float, variance: Vector) -> float:
    return pixel_noise / math.sqrt(4 * math.pi * math.sqrt(variance[0] * variance[1]))


def subtract_images(science: Image, reference: Image, match: Match) -> Difference:
    """Overwrites both images if they have undefined pixels or the flux scale varies."""
    shift = np.rint(match.offset)
    science_region = _get_overlap(science, reference, shift)
    reference_region = _get_overlap(reference, science, -shift)
    if science.pixels[science_region].size == 0:
        raise InvalidInputError(
            "cannot register the reference: it does not overlap the science image: "
            f"its offset is x={shift[0]:g}, y={shift[1]:g} pixels"
        )
    lowest_variance = _MIN_FILTER_VARIANCE + np.maximum(-match.excess_variance, 0)
    highest_variance = _MAX_FILTER_RATIO * match.psf_variance if match.is_measured else _MAX_FILTER_VARIANCE
    filter_variance = np.maximum(np.minimum(match.source_variance, highest_variance), lowest_variance)
    source_variance = np.minimum(match.source_variance, _MAX_FILTER_RATIO * match.psf_variance)
    template_variance = filter_variance + match.excess_variance
    science_filter = GaussianFilter(filter_variance, np.zeros(2))
    template_filter = GaussianFilter(template_variance, match.offset - shift, match.flux_scale)
    bright_science = BrightPixels(science, match.science_sky)
    bright_reference = BrightPixels(reference, match.reference_sky)
    origin = np.maximum(shift, 0)
    if match.flux_variation:
        bright_reference.record_pixels()
        level = match.reference_sky.level
        apply_flux_variation(
            reference.pixels[reference_region], level, match.flux_variation, complex(*origin)
        )

    def filter_images() -> tuple[Pixels, Pixels]:
        template = template_filter.apply(reference.pixels, reference_region)
        return template, science_filter.apply(science.pixels, science_region, subtrahend=template)

    # A sample shows most images with undefined pixels, and the filters spread any other into a sampled one.
    overlaps, is_undefined = (science.pixels[science_region], reference.pixels[reference_region]), None
    is_finite = all(np.isfinite(pixels[::_SAMPLE_ROW_STEP]).all() for pixels in overlaps)
    if is_finite:
        template, score = filter_images()
        is_finite = bool(np.isfinite(score[:: MIN_KERNEL_RADIUS + 1, :: MIN_KERNEL_RADIUS + 1]).all())
    if not is_finite:
        bright_science.record_pixels()
        bright_reference.record_pixels()
        is_undefined = _fill_undefined(*overlaps, match)
        template, score = filter_images()
    science_noise = _get_filtered_noise(match.science_sky.noise, filter_variance)
    return Difference(
        science.pixels,
        reference.pixels,
        bright_science,
        bright_reference,
        origin=origin,
        reference_origin=origin - shift,
        score=score,
        template=template,
        is_undefined=is_undefined,
        filter_variance=filter_variance,
        source_sigma=float(np.prod(filter_variance + source_variance) ** 0.25),
        point_sigma=float(np.prod(filter_variance + match.psf_variance) ** 0.25),
        science_noise=science_noise,
        expected_noise=math.hypot(
            science_noise,
            _get_filtered_noise(match.reference_sky.noise * match.flux_scale, template_variance),
        ),
        step_score=max(
            match.science_sky.step / math.sqrt(filter_variance.prod()),
            match.reference_sky.step * match.flux_scale / math.sqrt(template_variance.prod()),
        )
        / (2 * math.pi),
    )
