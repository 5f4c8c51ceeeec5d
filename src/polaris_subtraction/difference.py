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
from polaris_subtraction.background import match_background, sample_cells, sample_undefined
from polaris_subtraction.gaussian_filter import MIN_KERNEL_RADIUS, GaussianFilter, Region
from polaris_subtraction.matching import Match, Vector
from polaris_subtraction.saturation import Column, SaturatedPixels
from polaris_subtraction.transparency import apply_flux_variation

_SAMPLE_ROW_STEP = 61
_MIN_FILTER_VARIANCE = 1.0
_MAX_FILTER_RATIO = 2.5
"""A filter of this multiple of a point source's variance loses 10% of its signal-to-noise ratio."""
_MAX_FILTER_VARIANCE = 16.0
"""Without stars to measure, the width may be that of a galaxy."""
_MIN_WIDE_STAR_COUNT = 4
_MAX_UNCONFIRMED_VARIANCE = 5.0
"""Fewer sources of a larger width may be the knots of a nebula, whose filter would dilute a point source."""


@dataclass(frozen=True)
class Difference:
    """All images cover the region where the two images overlap."""

    science: Pixels
    """Unfiltered, with its undefined pixels filled. So is `reference`."""
    reference: Pixels
    saturated: tuple[SaturatedPixels, SaturatedPixels]
    origin: Vector
    """Science (x, y) of the first pixel of that region."""
    reference_origin: Vector
    score: Pixels
    """Filtered science image minus `template`."""
    template: Pixels
    """Filtered reference, at the position, seeing and flux scale of the filtered science image."""
    template_samples: Pixels
    """See `sample_cells`."""
    is_undefined: NDArray[np.bool_] | None
    """Pixels that are not finite in one of the images. None if there are none."""
    undefined_samples: NDArray[np.float64]
    """See `sample_undefined`."""
    filter_variance: Vector
    filter_variances: Column
    """Of the science image's filter and of the reference's, each the geometric mean over both axes."""
    point_variance: Vector
    """Of a point source in `score`."""
    source_sigma: float
    """Width of a typical bright source in `score`, which is the reach of its residuals."""
    point_sigma: float
    """Width of a point source in `score`."""
    expected_noise: float
    """Standard deviation of `score` if the noise of all pixels of both images is independent."""
    noise_shares: Column
    """Of the science image and of the reference in that variance."""
    step_score: float
    """The score of one `SkyLevel.step` in one pixel."""

    def flag_searched(self, x: Column, y: Column, margin: float) -> NDArray[np.bool_]:
        """Flag the whole-numbered positions that are defined and at least `margin` inside the border."""
        height, width = self.score.shape
        is_searched = (x >= margin) & (x <= width - 1 - margin) & (y >= margin) & (y <= height - 1 - margin)
        if self.is_undefined is not None:
            is_searched[is_searched] = ~self.is_undefined[
                y[is_searched].astype(int), x[is_searched].astype(int)
            ]
        return np.asarray(is_searched)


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
def _fill_undefined(science: Pixels, reference: Pixels, flux_scale: float, level: float) -> NDArray[np.bool_]:
    """Replace each undefined pixel by the other image's, so that its difference is 0. Return their mask."""
    is_undefined = np.zeros(science.shape, np.bool_)
    for y in range(len(science)):
        for x in range(science.shape[1]):
            if not (math.isfinite(science[y, x]) and math.isfinite(reference[y, x])):
                if not math.isfinite(reference[y, x]):
                    reference[y, x] = science[y, x] / flux_scale if math.isfinite(science[y, x]) else level
                science[y, x], is_undefined[y, x] = reference[y, x] * flux_scale, True
    return is_undefined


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
    psf_variance = match.psf_variance
    if match.is_measured and match.point_source_count < _MIN_WIDE_STAR_COUNT:
        highest_variance = np.minimum(highest_variance, _MAX_UNCONFIRMED_VARIANCE)
        psf_variance = np.minimum(psf_variance, _MAX_UNCONFIRMED_VARIANCE)
    filter_variance = np.maximum(np.minimum(match.source_variance, highest_variance), lowest_variance)
    source_variance = np.minimum(match.source_variance, _MAX_FILTER_RATIO * match.psf_variance)
    template_variance = filter_variance + match.excess_variance
    science_filter = GaussianFilter(filter_variance, np.zeros(2))
    template_filter = GaussianFilter(template_variance, match.offset - shift, match.flux_scale)
    saturated_science = SaturatedPixels(science, match.science_sky)
    saturated_reference = SaturatedPixels(reference, match.reference_sky)
    origin = np.maximum(shift, 0)
    if match.flux_variation:
        saturated_reference.record_pixels()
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
        saturated_science.record_pixels()
        saturated_reference.record_pixels()
        # Unequal backgrounds would leave a step in the difference at the edge of an undefined region.
        match_background(*overlaps, match.flux_scale)
        if (is_undefined := _fill_undefined(*overlaps, match.flux_scale, match.reference_sky.level)).all():
            raise InvalidInputError("no pixel is finite in both the science image and the reference")
        template, score = filter_images()
    variances = np.sqrt([filter_variance.prod(), template_variance.prod()])
    skies = match.science_sky, match.reference_sky
    noises, steps = np.transpose([(sky.noise, sky.step) for sky in skies]) * (1, match.flux_scale)
    noises /= np.sqrt(4 * math.pi * variances)
    return Difference(
        *overlaps,
        (saturated_science, saturated_reference),
        origin=origin,
        reference_origin=origin - shift,
        score=score,
        template=template,
        template_samples=sample_cells(template),
        is_undefined=is_undefined,
        undefined_samples=sample_undefined(is_undefined),
        filter_variance=filter_variance,
        filter_variances=variances,
        point_variance=filter_variance + psf_variance,
        source_sigma=float(np.prod(filter_variance + source_variance) ** 0.25),
        point_sigma=float(np.prod(filter_variance + psf_variance) ** 0.25),
        expected_noise=math.hypot(*noises),
        noise_shares=(noises / math.hypot(*noises)) ** 2 if noises.any() else np.full(2, 0.5),
        step_score=float((steps / variances).max()) / (2 * math.pi),
    )
