"""Maps the transparency of an image, also under a cloud that the fit of the flux scale has rejected.

See journal/bugs/subtraction/k635-limits-that-do-not-hold.md.
"""

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Detections, Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.difference import Difference
from polaris_subtraction.matching import Match
from polaris_subtraction.samples import measure_surroundings
from polaris_subtraction.saturation import Column
from polaris_subtraction.surfaces import Points

CloudedStars = tuple[Points, Column]
"""The science points of bright stars, and their transparencies, which are 1 outside a cloud."""

_MAX_FADED_RATIO = 0.8
"""A star has faded if it has less than this share of its expected flux."""
_MIN_FADED_COUNT = 2
"""A cloud over one star gives the same pixels as a variable star."""
_MIN_GROUP_COUNT = 4
_NEIGHBOR_COUNT = 3
_CELLS_PER_AXIS = 16
_MIN_STAR_SIGMA = 20


@compile_loop
def find_cell_peaks(pixels: Pixels) -> NDArray[np.int64]:
    """Return rows of y and x: the highest pixel of each cell, unless a pixel beside it is higher."""
    (height, width), count = pixels.shape, 0
    peaks = np.empty((2, _CELLS_PER_AXIS**2), np.int64)
    for row, column in np.ndindex(_CELLS_PER_AXIS, _CELLS_PER_AXIS):
        highest, peak_y, peak_x = np.float32(-np.inf), 0, 0
        left, right = (width - 2) * column // _CELLS_PER_AXIS, (width - 2) * (column + 1) // _CELLS_PER_AXIS
        for y in range((height - 2) * row // _CELLS_PER_AXIS, (height - 2) * (row + 1) // _CELLS_PER_AXIS):
            line = pixels[y + 1, left + 1 : right + 1]
            for x in range(len(line)):
                if line[x] > highest:
                    highest, peak_y, peak_x = line[x], y + 1, left + 1 + x
        peaks[0, count], peaks[1, count] = peak_y, peak_x
        count += peak_y > 0 and highest == pixels[peak_y - 1 : peak_y + 2, peak_x - 1 : peak_x + 2].max()
    return peaks[:, :count]


def _measure_flux_ratios(difference: Difference) -> tuple[Points, Column]:
    """Return the science point of the template's brightest star in each cell, and its share that remains."""
    y, x = find_cell_peaks(difference.template)
    heights = (
        difference.template[y, x] - measure_surroundings(difference, x.astype(float), y.astype(float))[0]
    )
    is_star = heights > _MIN_STAR_SIGMA * difference.expected_noise
    points = x + 1j * y + complex(*difference.origin)
    return points[is_star], (1 + difference.score[y, x] / heights)[is_star]


def _find_nearest(points: Points, targets: Points, count: int) -> NDArray[np.intp]:
    return np.argpartition(np.abs(targets[..., None] - points), count - 1)[..., :count]


def find_clouded_stars(
    detections: Detections, difference: Difference, match: Match, hidden_count: int
) -> CloudedStars | None:
    """Return None if no adjacent stars have faded.

    The image is scanned only if several stars have alerts for fading, or `hidden_count` have faded without
    one, so a clear image costs nothing.
    """
    if detections.reference_flux is None:  # They are another pipeline's.
        may_be_clouded = match.is_measured
    else:
        is_faded = np.add(detections.flux, (1 - _MAX_FADED_RATIO) * np.asarray(detections.reference_flux)) < 0
        may_be_clouded = bool(np.count_nonzero(is_faded) >= _MIN_FADED_COUNT)
        may_be_clouded |= match.is_measured and hidden_count >= _MIN_GROUP_COUNT
    if not may_be_clouded:
        return None
    points, ratios = _measure_flux_ratios(difference)
    if len(points) <= _NEIGHBOR_COUNT:
        return None
    # A star that has faded without any of its neighbors is variable. Each is nearest to itself.
    is_clouded = ratios < _MAX_FADED_RATIO
    neighbors = _find_nearest(points, points[is_clouded], _NEIGHBOR_COUNT + 1)
    is_clouded[is_clouded.copy()] = is_clouded[neighbors].sum(axis=1) >= _MIN_FADED_COUNT
    return (points, np.where(is_clouded, ratios, 1)) if is_clouded.any() else None


def flag_clouded_points(stars: CloudedStars, targets: Points) -> NDArray[np.bool_]:
    """Flag the targets beside a group of faded stars that is too large to be variable stars by chance."""
    points, ratios = stars
    is_faded = ratios < 1
    is_linked = np.zeros((len(points),) * 2, np.bool_)
    np.put_along_axis(is_linked, _find_nearest(points, points, _NEIGHBOR_COUNT + 1), True, axis=1)
    is_linked = (is_linked | is_linked.T) & is_faded & is_faded[:, None]
    paths = np.linalg.matrix_power(is_linked.astype(np.float32), _MIN_GROUP_COUNT - 1)
    is_clouded = np.count_nonzero(paths, axis=1) >= _MIN_GROUP_COUNT
    return np.asarray(is_clouded[_find_nearest(points, targets, _NEIGHBOR_COUNT)].any(axis=-1))


def map_transparency(
    stars: CloudedStars | None, match: Match, shape: tuple[int, ...], sample_count: int
) -> Column | None:
    """Return the flux scale over the typical one on a grid of `sample_count` squared, or None if uniform."""
    if not (stars or match.flux_variation):
        return None
    y, x = ((np.arange(sample_count) + 0.5) * length / sample_count for length in shape)
    targets, values = x + 1j * y[:, None], np.ones((sample_count, sample_count))
    if match.flux_variation:
        values *= match.flux_variation(targets.ravel()).reshape(values.shape)
    if stars:
        points, ratios = stars
        values *= ratios[_find_nearest(points, targets, _NEIGHBOR_COUNT)].min(axis=-1)
    return values
