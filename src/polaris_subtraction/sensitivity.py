"""Measures where, and down to which flux, the subtraction could report a new source."""

from dataclasses import replace

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from polaris_relay.plugin.interface import AlertFlag, Detections, Image
from polaris_subtraction.background import compute_median
from polaris_subtraction.clouds import find_clouded_stars, flag_clouded_points, map_transparency
from polaris_subtraction.difference import Difference
from polaris_subtraction.edges import UNMEASURED_BORDER_PIXELS
from polaris_subtraction.matching import Match
from polaris_subtraction.samples import StarGrid
from polaris_subtraction.saturation import Column
from polaris_subtraction.thresholds import SOURCE_SIGMA, Peaks, Settings
from polaris_subtraction.unsearched_cells import map_unsearched_cells

_PROBE_INDEXES = np.arange(144) + 0.5
_PROBE_X, _PROBE_Y = _PROBE_INDEXES / len(_PROBE_INDEXES), _PROBE_INDEXES * (5**0.5 - 1) / 2 % 1
"""A Fibonacci lattice, which has no two probes in one row or column."""
_MAX_LIMIT_RATIO = 20
"""A probe is insensitive if its detection limit is this multiple of that from the science image's noise."""
_MIN_SENSITIVE_SHARE = 0.25
_SAMPLES_PER_AXIS = 64
_MAX_BOX_COUNT = 16
_MIN_TRANSPARENCY = 0.5
"""Relative to the typical flux scale. An area with less counts as unsearched."""
_MIN_FIELD_SOURCES = 12
_LIMIT_SIGMA = 5.0
_COMPLETE_QUANTILE = 0.975
_COMPLETE_SIGMA = 1.5
"""A source of twice the limit exceeds the threshold by this many sigma, at that quantile of the probes."""


class SensitivityProbes:
    """Points all over the science image. Create this before the subtraction fills undefined pixels."""

    def __init__(self, science: Image) -> None:
        height, width = science.pixels.shape
        self._x, self._y = (_PROBE_X * width).astype(int), (_PROBE_Y * height).astype(int)
        self._values = science.pixels[self._y, self._x]
        self._is_saturated = self._values >= science.saturation
        self._is_constant = bool(np.ptp(self._values) == 0 and np.ptp(science.pixels) == 0)

    def locate_probes(self, difference: Difference) -> tuple[Column, Column]:
        """Return x and y in `difference` of the unsaturated probes that are defined in both images."""
        x, y = self._x - difference.origin[0], self._y - difference.origin[1]
        is_usable = difference.flag_searched(x, y, 0) & ~self._is_saturated
        return x[is_usable], y[is_usable]

    def describe_insensitivity(self, limits: Column, sky_limit: float) -> str | None:
        """Return why most of the image is not searched, or None. `limits` belong to `locate_probes`."""
        if self._is_constant:
            return f"no sensitivity: every pixel of the science image is {self._values[0]:g}"
        sensitive_count = int((limits <= _MAX_LIMIT_RATIO * sky_limit).sum()) if sky_limit else len(limits)
        if sensitive_count >= _MIN_SENSITIVE_SHARE * len(self._values):
            return None
        undefined_count, saturated_count = (~np.isfinite(self._values)).sum(), self._is_saturated.sum()
        uncovered_count = len(self._values) - len(limits) - undefined_count - saturated_count
        noisy_cause = f"the difference is over {_MAX_LIMIT_RATIO} times as noisy as the science image"
        counts = {
            "the science image is undefined": undefined_count,
            "the science image is saturated": saturated_count,
            "the reference does not cover the image": uncovered_count,
            noisy_cause: len(limits) - sensitive_count,
        }
        cause = max(counts, key=counts.__getitem__)
        return f"no sensitivity in about {1 - sensitive_count / len(self._values):.0%} of the image: {cause}"


def _cover_cells(is_flagged: NDArray[np.bool_]) -> NDArray[np.int64]:
    """Return rows (x_start, y_start, x_stop, y_stop) that cover the flagged cells of a square grid."""
    boxes: list[list[int]] = []
    open_boxes: dict[tuple[int, int], list[int]] = {}
    for y, steps in enumerate(np.diff(is_flagged, prepend=False, append=False)):
        for start, stop in np.flatnonzero(steps).reshape(-1, 2).tolist():
            if (start, stop) not in open_boxes or open_boxes[start, stop][3] != y:
                open_boxes[start, stop] = [start, y, stop, y]
                boxes.append(open_boxes[start, stop])
            open_boxes[start, stop][3] = y + 1
    if len(boxes) <= _MAX_BOX_COUNT:
        return np.array(boxes, np.int64)
    side = len(is_flagged) // 2
    return 2 * _cover_cells(np.asarray(is_flagged.reshape(side, 2, side, 2).any(axis=(1, 3))))


def _find_unsearched_boxes(
    difference: Difference, shape: tuple[int, ...], is_obscured: NDArray[np.bool_] | None
) -> Column | None:
    """Return boxes around the areas that are undefined, obscured or outside the reference, in science pixels.

    An area counts if it has 2 by 2 adjacent samples, which excludes bad columns and small offsets.
    """
    cell_size = np.array(shape[::-1]) / _SAMPLES_PER_AXIS
    centers = ((np.arange(_SAMPLES_PER_AXIS)[:, None] + 0.5) * cell_size).astype(int) - difference.origin
    is_covered = centers[0].min() >= 0 and (centers[-1] < difference.score.shape[::-1]).all()
    if is_covered and difference.is_undefined is None and is_obscured is None:
        return None
    x, y = np.meshgrid(centers[:, 0], centers[:, 1])
    is_unsearched = ~difference.flag_searched(x, y, 0) | (False if is_obscured is None else is_obscured)
    if not is_unsearched.any():
        return None
    cores = sliding_window_view(is_unsearched, (2, 2)).all(axis=(2, 3))
    # The border of an area lies anywhere between two samples, so each core grows by one sample.
    boxes = _cover_cells(np.asarray(sliding_window_view(np.pad(cores, 2), (4, 4)).any(axis=(2, 3))))
    return np.asarray(boxes.reshape(-1, 4) * np.tile(cell_size, 2) - 0.5)


def _find_searched_box(difference: Difference) -> Column:
    """Return the overlap in science pixels, without its undefined rim and the margin that hides a peak."""
    starts, stops = np.zeros(2), np.array(difference.score.shape[::-1]) - 1.0
    if (mask := difference.is_undefined) is not None:
        for axis, lines in enumerate((mask, mask.T)):
            is_defined = ~np.asarray(lines[:: max(len(lines) // _SAMPLES_PER_AXIS, 1)].all(axis=0))
            starts[axis] += is_defined.argmax()
            stops[axis] -= is_defined[::-1].argmax()
    # A source merges with its mirror image into a peak that is nearer to the border than the source is.
    margin = UNMEASURED_BORDER_PIXELS + difference.point_sigma
    return np.append(difference.origin + starts + margin, difference.origin + stops - margin)


def add_searched_area(
    detections: Detections,
    difference: Difference,
    match: Match,
    shape: tuple[int, ...],
    hidden_count: int = 0,
) -> Detections:
    """State where `limiting_flux` holds, and raise it to hold under the thinner parts of a cloud.

    The detections under a cloud that the flux scale does not describe get a flag.
    """
    limit, is_obscured, flags = detections.limiting_flux, None, detections.flags
    stars = find_clouded_stars(detections, difference, match, hidden_count)
    if (transparencies := map_transparency(stars, match, shape, _SAMPLES_PER_AXIS)) is not None:
        is_obscured = transparencies < _MIN_TRANSPARENCY
        limit = limit and limit / float(transparencies[~is_obscured].min(initial=1))
    if stars:
        points = np.asarray(detections.x) + 1j * np.asarray(detections.y)
        is_clouded = flag_clouded_points(stars, points)
        flags = AlertFlag.SCALE_UNMEASURED.value * is_clouded | np.asarray(0 if flags is None else flags, int)
    return replace(
        detections,
        flags=flags,
        limiting_flux=limit,
        unsearched_boxes=_find_unsearched_boxes(difference, shape, is_obscured),
        searched_box=_find_searched_box(difference),
        unsearched_mask=map_unsearched_cells(difference, shape),
    )


def describe_omissions(
    difference: Difference, match: Match, stars: StarGrid, peaks: Peaks, settings: Settings
) -> str | None:
    """Name a blank reference, and the changes of known sources that have no alert."""
    reasons, is_change, template = [], np.abs(peaks.scores) > peaks.limits, difference.template
    is_field = not match.is_measured and (count := is_change.sum()) >= _MIN_FIELD_SOURCES
    if is_field and template.max() - np.median(template) <= SOURCE_SIGMA * difference.expected_noise:
        reasons.append(f"the reference shows no source, so all {count} sources are reported as changes")
    if (is_hidden := ~is_change & peaks.is_small_change).any():
        index = np.argmax(np.abs(peaks.scores) * is_hidden)
        column, row = np.array([peaks.x[index], peaks.y[index]]) + difference.origin
        reasons.append(
            f"changes of known sources below min_relative_change={settings.min_relative_change:g}, or below "
            f"the errors of the subtraction, have no alert: count={is_hidden.sum()}, the largest at "
            f"x={column:.1f} y={row:.1f}"
        )
    tolerance = settings.threshold_sigma * stars.scale_error
    if match.is_measured and stars.has_bright_star and tolerance > 3 * settings.min_relative_change:
        reasons.append(
            f"changes of bright stars below about {min(tolerance, 0.9):.0%} may have no alert, "
            "or an alert on another star: fewer than 2 bright stars agree on the flux scale"
        )
    return "; ".join(reasons) or None


def estimate_limiting_score(probes: Peaks, variance_per_score: float) -> float | None:
    """Return the score of a new source of 5 sigma at the median probe, or None without a searched probe.

    It is raised until a source of twice that score is found nearly everywhere, as crowding makes necessary.
    """
    if not (is_searched := np.isfinite(probes.limits)).any():
        return None
    limits, variances = probes.limits[is_searched], (probes.noise + probes.scale + probes.shape)[is_searched]
    own_photons = _LIMIT_SIGMA**2 * variance_per_score / 2
    typical = own_photons + np.sqrt(own_photons**2 + _LIMIT_SIGMA**2 * compute_median(variances))
    complete = np.sort(limits + _COMPLETE_SIGMA * np.sqrt(variances + variance_per_score * limits))
    return float(max(typical, complete[int(_COMPLETE_QUANTILE * len(complete))] / 2))
