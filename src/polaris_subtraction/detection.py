"""The pipeline "builtin-1": register, match, subtract, filter, and report the peaks of both signs.

Stored manifests pin this ID. A correction of wrong results keeps it; a change to the meaning of a parameter
or of an alert's fields needs a new one. See journal/decisions/registration.md.
"""

import math
from dataclasses import replace

import msgspec
import numpy as np

from polaris_relay.model.errors import ConfigError
from polaris_relay.plugin import interface
from polaris_relay.plugin.interface import AlertFlag, Detections, Image, Parameters
from polaris_subtraction.border import fit_border_sources
from polaris_subtraction.difference import Difference, subtract_images
from polaris_subtraction.host_limit import estimate_host_fraction
from polaris_subtraction.masked_sources import fit_masked_sources
from polaris_subtraction.matching import Match
from polaris_subtraction.peaks import find_peaks
from polaris_subtraction.photometry import Shapes, measure_constant_stars, measure_fluxes, measure_total_scale
from polaris_subtraction.reference_sources import find_reference_sources
from polaris_subtraction.refinement import refine_difference, subtract_residuals
from polaris_subtraction.registration import register_and_match
from polaris_subtraction.relation import relate_to_reference
from polaris_subtraction.reliability import rate_peaks
from polaris_subtraction.samples import StarGrid
from polaris_subtraction.saturation import Column
from polaris_subtraction.sensitivity import (
    SensitivityProbes,
    add_searched_area,
    describe_omissions,
    estimate_limiting_score,
)
from polaris_subtraction.stars import MIN_RESOLVED_VARIANCE
from polaris_subtraction.thresholds import Peaks, Settings, assess_peaks
from polaris_subtraction.variance import VarianceModel

_EXTENDED_AREA_RATIO = 8
"""A peak is extended if its area at half maximum is this multiple of a point source's."""
_MAX_HIDDEN_SHARE = 0.01


def _correct_truncated_sources(
    difference: Difference, match: Match, x: Column, y: Column
) -> tuple[Column, Column, Column]:
    """Return the position of each source, and a factor for the flux that the border or a mask changes."""
    variances_x, variances_y = zip(match.psf_variance, difference.filter_variance, strict=True)
    fitted_x, factors_x = fit_border_sources(difference.score, x, y, *variances_x)
    fitted_y, factors_y = fit_border_sources(difference.score.T, y, x, *variances_y)
    if difference.is_undefined is None:
        return fitted_x, fitted_y, factors_x * factors_y
    variances = float(match.psf_variance.mean()), float(difference.filter_variance.mean())
    dx, dy, mask_factors = fit_masked_sources(difference.is_undefined, x, y, *variances)
    return fitted_x + dx, fitted_y + dy, factors_x * factors_y * mask_factors


def _measure_changes(
    difference: Difference, match: Match, model: VarianceModel, stars: Shapes, changes: Peaks, probes: Peaks
) -> Detections:
    x, y, factors = _correct_truncated_sources(difference, match, changes.x, changes.y)
    is_whole = np.abs(factors - 1) < _MAX_HIDDEN_SHARE
    reliability = rate_peaks(difference, match, changes.x, changes.y, changes.scores)
    fluxes, errors, is_uncertain, profile = measure_fluxes(difference, stars, changes, is_whole, reliability)
    flux_per_score = 2 * math.pi * difference.point_sigma**2 * profile.wing_factor * profile.width
    distances, heights = find_reference_sources(difference, match, model, x, y)
    flags = AlertFlag.NEAR_MASK.value * ~is_whole + AlertFlag.PSF_UNCERTAIN.value * is_uncertain
    # A match of hot pixels, as among stars that are too defocused to measure, says nothing of a point source.
    is_resolved = profile.is_confirmed or match.psf_variance.max() >= MIN_RESOLVED_VARIANCE
    limit = estimate_limiting_score(probes, model.variance_per_score[0]) if is_resolved else None
    return Detections(
        x + difference.origin[0],
        y + difference.origin[1],
        flux=fluxes * factors,
        flux_error=np.abs(fluxes * factors) * errors,
        reliability=reliability,
        flags=changes.flags | flags,
        reference_distance=distances,
        reference_flux=heights * flux_per_score,
        limiting_flux=limit and limit * flux_per_score,
    )


def _parse_settings(parameters: Parameters) -> Settings:
    try:
        return msgspec.convert(parameters, Settings)
    except msgspec.ValidationError as error:
        raise ConfigError(f"invalid parameters of the built-in pipeline: {error}") from error


@interface.accept_any_reference_shape
@np.errstate(divide="ignore", invalid="ignore")
def detect_changes(science: Image, reference: Image, parameters: Parameters) -> Detections:
    settings = _parse_settings(parameters)
    threshold, gains = settings.threshold_sigma, (science.gain, reference.gain)
    reference, match = register_and_match(science, reference)
    probes = SensitivityProbes(science)
    difference = subtract_images(science, reference, match)
    science_shapes, reference_shapes = measure_constant_stars(difference, match)
    refinement = refine_difference(difference, StarGrid(difference, match), match.is_measured)
    level_range, sky_ranges, maxima = subtract_residuals(difference, refinement)
    stars, (probe_x, probe_y) = StarGrid(difference, match), probes.locate_probes(difference)
    model = VarianceModel(
        difference, match, refinement, sky_ranges, stars, (probe_x, probe_y), gains, threshold
    )

    area = _EXTENDED_AREA_RATIO * math.log(2) * 2 * math.pi * difference.source_sigma**2
    noise = np.hypot(model.sky_noise, difference.step_score)
    extrema = find_peaks(
        difference.score, maxima, noise, threshold, area, level_range, model.variance_per_score[0]
    )
    # The probes share one call with the peaks, because a call has a high fixed cost.
    points = np.hstack([extrema[:, :3].T, [probe_x, probe_y, np.zeros(len(probe_x))]])
    peaks = assess_peaks(difference, match, model, np.ascontiguousarray(points), settings)
    changes, at_probes = map(peaks.select_rows, (np.abs(peaks.scores) > peaks.limits, peaks.scores == 0))
    sky_limit = threshold * difference.expected_noise * math.sqrt(difference.noise_shares[0])
    warning = probes.describe_insensitivity(at_probes.limits, sky_limit)
    warning = warning or describe_omissions(difference, match, stars, peaks, settings)
    detections = _measure_changes(difference, match, model, science_shapes, changes, at_probes)
    hidden_count = np.count_nonzero(
        peaks.is_small_change & (peaks.scores < 0) & (-peaks.scores <= peaks.limits)
    )
    detections = add_searched_area(detections, difference, match, science.pixels.shape, int(hidden_count))
    fraction = estimate_host_fraction(difference, match, stars, peaks, settings)
    detections = replace(detections, warning=warning, limiting_host_fraction=fraction)
    if not match.is_measured:
        return detections
    # Zero points refer to total fluxes, whose ratio differs from that of the cores if the wings differ.
    scale, error = measure_total_scale(science_shapes, reference_shapes, refinement)
    error = math.hypot(error, stars.scale_doubt * (changes.flags & AlertFlag.SCALE_UNMEASURED.value).any())
    errors = np.maximum(error, changes.scale_errors)
    detections = replace(detections, flux_scale_error=errors, typical_flux_scale_error=error)
    return relate_to_reference(detections, match, science.pixels.shape, scale)


vars(detect_changes)["validate_parameters"] = _parse_settings  # A worker calls it after the import.
vars(detect_changes)["measures_relation"] = True  # The relay need not call `measure_relation`.
