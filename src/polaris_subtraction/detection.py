"""The pipeline "builtin-1": register, match, subtract, filter, and report the peaks of both signs.

Stored manifests pin this ID. A correction of wrong results keeps it; a change to the meaning of a parameter
or of an alert's fields needs a new one. See journal/decisions/registration.md.
"""

import math
import sys
from dataclasses import replace
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.errors import ConfigError
from polaris_relay.plugin.interface import Detections, Image, Parameters, Pixels, accept_any_reference_shape
from polaris_subtraction.background import compute_median, subtract_background
from polaris_subtraction.border import fit_border_sources, get_border_noise_factor
from polaris_subtraction.compact_changes import measure_compact_changes
from polaris_subtraction.difference import Difference, subtract_images
from polaris_subtraction.local_noise import measure_difference_noise
from polaris_subtraction.masked_sources import fit_masked_sources
from polaris_subtraction.matching import Match
from polaris_subtraction.peaks import find_peaks
from polaris_subtraction.profile_check import check_profile
from polaris_subtraction.registration import register_and_match
from polaris_subtraction.registration.transforms import measure_pixel_size
from polaris_subtraction.reliability import rate_peaks
from polaris_subtraction.residuals import describe_scale_uncertainty, predict_residuals
from polaris_subtraction.saturation import Column
from polaris_subtraction.seeing import SeeingPair, fit_seeing_pair
from polaris_subtraction.sensitivity import SensitivityProbes
from polaris_subtraction.stars import (
    FLUX,
    MIN_RESOLVED_VARIANCE,
    POSITION,
    Stars,
    get_points,
    measure_aperture_ratios,
    measure_stars,
)
from polaris_subtraction.surfaces import Shape

_EXTENDED_AREA_RATIO = 8
"""A peak is extended if its area at half maximum is this multiple of a point source's."""
_APERTURE_STAR_COUNT = 9
_MIN_APERTURE_STAR_COUNT = 3
_MEDIAN_ERROR_FACTOR = 1.4
"""The medians over sectors and over stars each add to the error of a mean."""
_MIN_APERTURE_CORRECTION = 0.8
_MAX_APERTURE_CORRECTION = 1.5
_MAX_STAR_OFFSET_SIGMA = 0.25
"""A change belongs to a star within this many widths of a filtered point source."""
_MIN_TRUSTED_PSF_VARIANCE = 0.36
"""Narrower stars cannot be told from hot pixels and cosmic rays."""
_MIN_FLUX_EXCESS = 0.1
_FLUX_EXCESS_SIGMA = 6.0
"""In errors of the flux of a fixed width. A free width doubles that error."""
_MIN_FIELD_SOURCES = 12
_BLANK_SIGMA = 7
_MIN_NOISE_RATIO = 0.1
_MAX_NOISE_RATIO = 5.0
"""Measured over expected noise. Resampled images, whose pixels are correlated, stay below this."""
_ROUNDING_ERROR = 2e-6
"""Bound on the relative error of the float32 filters."""


class _Settings(msgspec.Struct, forbid_unknown_fields=True):
    threshold_sigma: Annotated[float, msgspec.Meta(ge=3)] = 5.5
    """Noise alone gives about 100 alerts in 3 Gpx at 5.5, and 1,600 at 5."""
    min_relative_change: Annotated[float, msgspec.Meta(ge=0)] = 0.05
    """Smallest reported change of a source of the reference, as a fraction of its brightness."""


def _bound_noise(
    noise: NDArray[np.float64], difference: Difference, match: Match, threshold: float
) -> NDArray[np.float64]:
    """Correct the measured `noise` of images without independent noise, or with a source that fills them."""
    level = abs(match.science_sky.level) + abs(match.reference_sky.level) * match.flux_scale
    lowest = max(_MIN_NOISE_RATIO * difference.expected_noise, _ROUNDING_ERROR * level)
    highest = _MAX_NOISE_RATIO * difference.expected_noise
    if lowest < noise.min() < highest:
        return noise
    peak = float(np.abs(difference.score).max())
    lowest = max(lowest, _ROUNDING_ERROR * (peak + float(np.abs(difference.template).max())))
    return np.maximum(np.minimum(noise, max(highest, peak / (2 * threshold))), lowest)


def _estimate_aperture_correction(ratios: Column, errors: Column) -> float:
    """Return the total flux of a star over its Gaussian flux, which lacks the wings of a real profile."""
    if len(ratios) == 0:
        return 1.0
    ratio = compute_median(ratios)
    # The scatter of a few stars can be small by chance.
    scatter = max(2 * compute_median(np.abs(ratios - ratio)), _MEDIAN_ERROR_FACTOR * compute_median(errors))
    error = scatter / math.sqrt(len(ratios))
    # A correction counts only to the extent that it exceeds its own error.
    weight = max(1 - error**2 / max((ratio - 1) ** 2, 1e-12), 0)
    return float(min(max(1 + weight * (ratio - 1), _MIN_APERTURE_CORRECTION), _MAX_APERTURE_CORRECTION))


def _measure_aperture_corrections(
    science: Image, reference: Image, match: Match, seeings: SeeingPair
) -> tuple[float, float]:
    """Return the corrections of the science image and of the reference, from the same stars."""
    if match.point_source_positions is None:
        return 1.0, 1.0
    positions = match.point_source_positions
    if match.constant_stars and any(seeings):
        # The narrowest stars are then those in the best seeing, and may be faint.
        positions = match.constant_stars[0][:, POSITION]
    positions = np.ascontiguousarray(positions[:_APERTURE_STAR_COUNT])
    reference_variance = np.maximum(match.psf_variance - match.excess_variance, MIN_RESOLVED_VARIANCE)
    samples = []
    for image, centers, variance, sky, seeing in (
        (science, positions, match.psf_variance, match.science_sky, seeings[0]),
        (reference, positions - match.offset, reference_variance, match.reference_sky, seeings[1]),
    ):
        variances = (
            seeing(get_points(positions)) if seeing else np.full(len(centers), np.prod(variance) ** 0.5)
        )
        ratios, errors = measure_aperture_ratios(image.pixels, centers, variances)
        samples.append((ratios[is_finite := np.isfinite(ratios)], sky.noise * errors[is_finite]))
    # The wider of the two apertures can cross the border, which must not leave one image uncorrected.
    if max(len(ratios) for ratios, _ in samples) < _MIN_APERTURE_STAR_COUNT:
        return 1.0, 1.0
    return _estimate_aperture_correction(*samples[0]), _estimate_aperture_correction(*samples[1])


def _is_blank(difference: Difference) -> bool:
    template = difference.template
    return bool(template.max() - np.median(template) <= _BLANK_SIGMA * difference.expected_noise)


def _describe_unmeasured_changes(difference: Difference, x: Column, y: Column) -> str | None:
    """Name the changes at (`x`, `y`) that lie on a source of the reference, whose flux scale is assumed."""
    template = difference.template
    indexes = np.ravel_multi_index(np.rint([y, x]).astype(int), template.shape, mode="clip")
    count = np.count_nonzero(
        template.flat[indexes] - np.median(template) > _BLANK_SIGMA * difference.expected_noise
    )
    if count == 0:
        return None
    return (
        "alerts on known sources may be changes of seeing or transparency, which fewer than 2 stars cannot "
        f"measure: count={count}"
    )


def _measure_sources(pixels: Pixels, x: Column, y: Column) -> Stars:
    """Fit a Gaussian of free width at each position, without a test for saturation."""
    return measure_stars(pixels, math.inf, sys.maxsize, np.column_stack([x, y]), len(x))


def _measure_width_factors(score: Pixels, x: Column, y: Column, fluxes: Column, errors: Column) -> Column:
    """Return the flux of each source at its own width over `fluxes`, or 1 unless that is significant."""
    factors = np.ones(len(x))
    for sign, rows in ((1, fluxes > 0), (-1, fluxes < 0)):
        if rows.any():
            sources = _measure_sources(score if sign > 0 else -score, x[rows], y[rows])
            factors[rows] = sources[:, FLUX] / np.abs(fluxes[rows])
    limits = 1 + np.maximum(_MIN_FLUX_EXCESS, _FLUX_EXCESS_SIGMA * errors / np.abs(fluxes))
    return np.where(factors > limits, factors, 1)


def _measure_seeing_biases(
    difference: Difference, match: Match, seeings: SeeingPair, columns: Column, biases: Column
) -> Column:
    """Replace the flux `biases` of sources in an image with varying seeing. `columns` has x, y and flux."""
    points = get_points(columns[:2].T + difference.origin)
    filter_variances = difference.filter_variance, difference.filter_variance + match.excess_variance
    for seeing, variance, rows in zip(
        seeings, filter_variances, (columns[2] > 0, columns[2] < 0), strict=True
    ):
        if seeing:
            local_variances = np.sqrt((seeing(points)[:, None] + variance).prod(axis=1))
            biases = np.where(rows, difference.point_sigma**2 / local_variances, biases)
    return biases


def _describe_small_changes(
    difference: Difference, match: Match, peaks: Column, noise: float, settings: _Settings
) -> str | None:
    """Name the stars that half of `min_relative_change` would report. `peaks` has rows x, y, score, limit."""
    if peaks.size:
        # The residual of a constant star, and a new source beside one, are no change of that star's flux.
        positions = peaks[:2].T + difference.origin
        after = _measure_sources(difference.science, *positions.T)
        before = _measure_sources(difference.reference, *(positions - match.offset).T)
        changes = np.sign(peaks[2]) * (after[:, FLUX] / (before[:, FLUX] * match.flux_scale) - 1)
        offsets = np.abs(get_points(after) - get_points(positions))
        is_centered = offsets < _MAX_STAR_OFFSET_SIGMA * difference.point_sigma
        peaks = peaks[:, is_centered & (changes > settings.min_relative_change / 2)]
    if peaks.size == 0:
        return None
    x, y, scores, limits = np.ascontiguousarray(peaks)
    residuals = predict_residuals(difference, match, x, y, scores, noise, settings.min_relative_change / 2)
    is_change = np.abs(scores) > np.hypot(limits, residuals)
    if not is_change.any():
        return None
    column, row = peaks[:2, np.argmax(np.abs(scores) * is_change)] + difference.origin
    return (
        f"changes of known sources below min_relative_change={settings.min_relative_change:g} have no alert: "
        f"count={is_change.sum()}, the largest at x={column:.1f} y={row:.1f}"
    )


def _create_detections(
    difference: Difference, match: Match, x: Column, y: Column, fluxes: Column, errors: Column
) -> Detections:
    variances_x, variances_y = zip(match.psf_variance, difference.filter_variance, strict=True)
    fitted_x, factors_x = fit_border_sources(difference.score, x, y, *variances_x)
    fitted_y, factors_y = fit_border_sources(difference.score.T, y, x, *variances_y)
    factors, (left, top) = factors_x * factors_y, difference.origin
    if difference.is_undefined is not None:
        variances = float(match.psf_variance.mean()), float(difference.filter_variance.mean())
        dx, dy, mask_factors = fit_masked_sources(difference.is_undefined, x.copy(), y.copy(), *variances)
        fitted_x, fitted_y, factors = fitted_x + dx, fitted_y + dy, factors * mask_factors
    return Detections(x=fitted_x + left, y=fitted_y + top, flux=fluxes * factors, flux_error=errors * factors)


def _relate_to_reference(detections: Detections, match: Match, shape: Shape) -> Detections:
    """Add the position in the stored reference and the flux scale of each detection."""
    points = get_points(np.array([detections.x, detections.y], np.float32).T.astype(np.float64))
    flux_scales = match.flux_scale * (
        match.flux_variation(points) if match.flux_variation else np.ones(len(points))
    )
    # Rounding below the measurement error keeps the exact positions of images that share a pixel grid.
    points = points - complex(*match.offset.round(2))
    if transform := match.resampling_transform:
        # Resampling keeps the value of a pixel, so it divides the counts of a source by the area ratio.
        points, flux_scales = transform(points), flux_scales / measure_pixel_size(transform, shape).area
    return replace(detections, reference_x=points.real, reference_y=points.imag, flux_scale=flux_scales)


def _parse_settings(parameters: Parameters) -> _Settings:
    try:
        return msgspec.convert(parameters, _Settings)
    except msgspec.ValidationError as error:
        raise ConfigError(f"invalid parameters of the built-in pipeline: {error}") from error


@accept_any_reference_shape
def detect_changes(science: Image, reference: Image, parameters: Parameters) -> Detections:
    settings = _parse_settings(parameters)
    threshold = settings.threshold_sigma
    reference, match = register_and_match(science, reference)
    is_psf_trusted = match.is_measured and match.psf_variance.min() >= _MIN_TRUSTED_PSF_VARIANCE
    seeings = fit_seeing_pair(match.constant_stars if is_psf_trusted else None, science.pixels.shape)
    aperture_correction, reference_correction = _measure_aperture_corrections(
        science, reference, match, seeings
    )
    probes = SensitivityProbes(science)
    difference = subtract_images(science, reference, match)
    background = subtract_background(difference.score, difference.is_undefined)
    # At 5.5 sigma, the kurtosis of Poisson counts acts like this added variance (Cornish-Fisher expansion).
    cell_noise = np.hypot(_bound_noise(background.noise, difference, match, threshold), difference.step_score)

    flux_per_score = 2 * math.pi * difference.point_sigma**2 * aperture_correction
    extended_area = _EXTENDED_AREA_RATIO * math.log(2) * 2 * math.pi * difference.source_sigma**2
    peaks = find_peaks(difference.score, cell_noise, threshold, extended_area, background.level_range)
    x, y, scores, _ = np.ascontiguousarray(peaks.T)
    noise = measure_difference_noise(difference, match, peaks.T, cell_noise.min())
    height, width = difference.score.shape
    noise *= get_border_noise_factor(x, width, difference.filter_variance[0])
    noise *= get_border_noise_factor(y, height, difference.filter_variance[1])
    # The probes share one call with the peaks, because a call has a high fixed cost.
    probe_x, probe_y = probes.locate_probes(difference)
    points = np.hstack([[x, y, scores], [probe_x, probe_y, np.ones(len(probe_x))]])
    residuals = predict_residuals(
        difference, match, points[0], points[1], points[2], cell_noise.min(), settings.min_relative_change
    )
    is_change = np.abs(scores) > np.hypot(threshold * noise, residuals[: len(x)])
    hidden = np.flatnonzero(
        ~is_change & (np.abs(scores) > threshold * noise) & np.isfinite(residuals[: len(x)])
    )
    compact_fluxes = measure_compact_changes(difference, match, points[:, : len(x)], hidden)
    is_change |= (is_compact := np.isfinite(compact_fluxes))
    probe_limits = np.hypot(threshold * compute_median(cell_noise.ravel()), residuals[len(x) :])
    warning = probes.describe_insensitivity(probe_limits, threshold * difference.science_noise)
    if not match.is_measured and is_change.sum() >= _MIN_FIELD_SOURCES and _is_blank(difference):
        warning = f"the reference shows no source, so all {is_change.sum()} sources are reported as changes"
    if not (match.is_measured or warning) and is_change.any():
        warning = _describe_unmeasured_changes(difference, x[is_change], y[is_change])
    is_near_limit = ~is_change & (2 * np.abs(scores) > residuals[: len(x)])
    near_peaks = np.array([x, y, scores, threshold * noise])[:, is_near_limit]
    flux_biases = np.ones(len(x))
    flux_biases[is_change & ~is_compact], flux_warning = check_profile(
        difference, match, np.array([x, y, scores, noise])[:, is_change & ~is_compact]
    )
    if is_change.any() and not _MIN_APERTURE_CORRECTION < aperture_correction < _MAX_APERTURE_CORRECTION:
        flux_warning = (
            "psfFlux and magnitude may be wrong: the stars' profile is far from a Gaussian, and "
            f"aperture_correction={aperture_correction:g} is at its limit"
        )
    warning = warning or _describe_small_changes(difference, match, near_peaks, cell_noise.min(), settings)
    scale_warning = describe_scale_uncertainty(match, settings.min_relative_change)
    columns = np.array([x, y, scores * flux_per_score, noise * flux_per_score])[:, is_change]
    columns[2:] /= _measure_seeing_biases(difference, match, seeings, columns, flux_biases[is_change])
    if not is_psf_trusted:
        columns[2:] *= _measure_width_factors(difference.score, *columns)
    columns[2:] *= np.nan_to_num(compact_fluxes[is_change] / columns[2], nan=1)
    reliability = rate_peaks(difference, match, x[is_change], y[is_change], scores[is_change])
    detections = replace(
        _create_detections(difference, match, *columns),
        reliability=reliability,
        warning="; ".join(filter(None, (warning, scale_warning, flux_warning))) or None,
    )
    # Zero points refer to total fluxes, whose ratio differs from the Gaussian one if the wings differ.
    match = replace(match, flux_scale=match.flux_scale * aperture_correction / reference_correction)
    return _relate_to_reference(detections, match, science.pixels.shape) if match.is_measured else detections


vars(detect_changes)["validate_parameters"] = _parse_settings  # A worker calls it after the import.
