"""Decides from the variance model which score is a change at each position, and which doubts it has."""

import math
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import AlertFlag
from polaris_subtraction.border import get_border_noise_factor
from polaris_subtraction.difference import Difference
from polaris_subtraction.edges import measure_edge_tolerances
from polaris_subtraction.local_noise import measure_local_noise
from polaris_subtraction.matching import Match
from polaris_subtraction.saturation import Column
from polaris_subtraction.variance import VarianceModel

_BOUND_SIGMA = 4.0
"""A bound on a residual counts as this many standard deviations."""
_MIN_NAMED_SIGMA = 3.5
SOURCE_SIGMA = 7


class Settings(msgspec.Struct, forbid_unknown_fields=True):
    threshold_sigma: Annotated[float, msgspec.Meta(ge=3)] = 5.5
    """Noise alone gives about 100 alerts in 3 Gpx at 5.5, and 1,600 at 5."""
    min_relative_change: Annotated[float, msgspec.Meta(ge=0)] = 0.05
    """Smallest reported change of a point source of the reference, as a fraction of its brightness."""


class Peaks(NamedTuple):
    """Positions in a difference. `noise`, `scale` and `shape` are as in `Variances`, with the change."""

    x: Column
    y: Column
    scores: Column
    noise: Column
    scale: Column
    shape: Column
    limits: Column
    """The score that an alert needs."""
    flags: NDArray[Any]
    is_small_change: NDArray[Any]
    """Whether this is a known source that has probably changed, whatever `limits` says."""
    scale_errors: Column
    """The relative error of the local flux scale."""

    def select_rows(self, rows: NDArray[np.bool_] | slice) -> "Peaks":
        return Peaks(*(column[rows] for column in self))


def assess_peaks(
    difference: Difference, match: Match, model: VarianceModel, points: Column, settings: Settings
) -> Peaks:
    """`points` has the rows x, y and score. A probe has a score of 0."""
    (x, y, scores), (height, width), threshold = points, difference.score.shape, settings.threshold_sigma
    terms, heights = model.compute_variances(x, y), np.abs(scores)
    raised = measure_local_noise(difference, match, points, np.sqrt(terms.noise), model.sky_noise.min()) ** 2
    border_factors = get_border_noise_factor(x, width, difference.filter_variance[0]) ** 2
    border_factors *= get_border_noise_factor(y, height, difference.filter_variance[1]) ** 2
    # If nothing changed, the mean of both images shows a constant source better than the template does.
    null_photons = model.variance_per_score.sum() * np.clip(scores / 2, -terms.level / 2, terms.level)
    noise, null_noise = (
        np.maximum(terms.noise + photons, np.maximum(raised, terms.noise / 10)) * border_factors
        for photons in (model.variance_per_score[0] * scores, null_photons)
    )
    # At 5.5 sigma, the kurtosis of Poisson counts acts like this added variance (Cornish-Fisher expansion).
    noise_limits = threshold * np.sqrt(null_noise + difference.step_score**2)

    edges, bounds, is_hidden = measure_edge_tolerances(
        difference, match, x, y, scores, terms.nearby_brightness
    )
    mismatch, aliasing = np.sqrt(terms.scale + terms.shape), match.aliasing_error * terms.nearby_sharpness
    residuals = np.minimum(np.hypot(threshold * mismatch, aliasing) + edges, bounds)
    smallest_changes = settings.min_relative_change * terms.nearby_sharpness
    limits = np.where(is_hidden, math.inf, np.hypot(noise_limits, np.maximum(residuals, smallest_changes)))

    doubt = model.stars.scale_doubt
    hosts = terms.level * (terms.level > np.maximum(SOURCE_SIGMA * difference.expected_noise, heights / 20))
    scale = np.maximum(terms.scale, (terms.flux_scatter * terms.sharpness) ** 2)
    scale += ((edges + aliasing) / _BOUND_SIGMA) ** 2 + (doubt * hosts) ** 2
    scale = np.maximum(scale, (terms.scale_step * hosts) ** 2)
    is_unmeasured = hosts > 0 if doubt else heights < 2 * _BOUND_SIGMA * model.stars.scale_error * hosts
    is_unmeasured |= (heights < 2 * terms.scale_step * hosts) | terms.is_unconfirmed
    is_noisy = (raised > 0) | (heights < noise_limits + terms.sky_step)
    flags = AlertFlag.SCALE_UNMEASURED.value * is_unmeasured + AlertFlag.NOISE_UNCERTAIN.value * is_noisy
    flags += AlertFlag.NEAR_MASK.value * ((edges > heights / 10) | ((edges >= bounds) & (edges > 0)))
    # The mismatch has long tails, and extended sources do not show that of a star.
    doubts = np.maximum(2 * _BOUND_SIGMA * mismatch, 0.2 * terms.sharpness * (match.point_source_count < 3))
    flags += AlertFlag.PSF_UNCERTAIN.value * (heights < doubts)
    is_small_change = (terms.sharpness > 0.75 * terms.nearby_sharpness) & ~is_hidden
    is_small_change &= heights > np.maximum(2 * noise_limits, smallest_changes / 2)
    is_small_change &= heights > np.minimum(_MIN_NAMED_SIGMA * mismatch, 1.5 * smallest_changes)
    scale_errors = np.maximum(terms.scale_scatter, terms.scale_step)
    return Peaks(x, y, scores, noise, scale, terms.shape, limits, flags, is_small_change, scale_errors)
