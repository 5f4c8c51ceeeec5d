"""The limit for a change on a source of the reference, relative to that source's flux.

See journal/bugs/subtraction/k302-bright-variable-among-faint-stars.md.
"""

import numpy as np

from polaris_subtraction.difference import Difference
from polaris_subtraction.matching import Match
from polaris_subtraction.samples import StarGrid, measure_surroundings
from polaris_subtraction.thresholds import Peaks, Settings


def estimate_host_fraction(
    difference: Difference, match: Match, stars: StarGrid, peaks: Peaks, settings: Settings
) -> float:
    """Return the largest relative residual without an alert, plus the change that the flux scale can absorb.

    A residual counts by its excess over twice the noise's threshold, which the limiting flux covers.
    """
    excesses = np.abs(peaks.scores) - 2 * settings.threshold_sigma * np.sqrt(peaks.noise)
    is_hidden = (excesses > 0) & (np.abs(peaks.scores) <= peaks.limits) & np.isfinite(peaks.limits)
    absorbed = settings.threshold_sigma * stars.scale_error if match.is_measured else 0
    if not is_hidden.any():
        return float(settings.min_relative_change + absorbed)
    brightness = measure_surroundings(difference, peaks.x[is_hidden], peaks.y[is_hidden])[1]
    fractions = (excesses[is_hidden] / brightness)[brightness > np.abs(peaks.scores[is_hidden])]
    return float(fractions.max(initial=settings.min_relative_change) + absorbed)
