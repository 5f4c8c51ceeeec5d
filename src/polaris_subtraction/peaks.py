"""Finds one peak for each source, of either sign and any width, in a filtered difference image."""

import math

import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop

MAX_PEAK_COUNT = 1_000_000
_MAX_REGION_PIXELS = 100_000
_MIN_PROMINENCE_SIGMA = 4.0
_MIN_RELATIVE_PROMINENCE = 0.02
"""A peak is a separate source if every path to a higher one dips by this fraction and by that many sigma."""
_MAX_PEAK_GAIN = 1.15
"""A filtered source has a variance of at least 1, so it peaks at most exp(1/8) above its highest pixel along
one axis. The steep side of a dipole would give up to 1.8."""
_MIN_CENTROID_PIXELS = 40
"""A peak top of this area is flat, so its centroid is a better position than its highest pixel."""


@compile_loop
def _fill_region(
    score: Pixels,
    start: int,
    level: float,
    ceiling: float,
    region: NDArray[np.int64],
    seen: NDArray[np.uint8],
) -> int:
    """List in `region` the flat indexes of the pixels above `level` that are connected to index `start`.

    Values are taken with the sign of the start pixel. Returns their count, or 0 if they do not fit or one
    is above `ceiling`. A tie with `ceiling` goes to the lower index. `seen` has one bit for each pixel, and
    is all zero before and after.
    """
    height, width = score.shape
    sign = 1.0 if score[start // width, start % width] > 0 else -1.0
    region[0], seen[start >> 3] = start, 1 << (start & 7)
    count, next_index, is_valid = 1, 0, True
    while is_valid and next_index < count:
        y, x = divmod(region[next_index], width)
        next_index += 1
        for row in range(max(y - 1, 0), min(y + 2, height)):
            for column in range(max(x - 1, 0), min(x + 2, width)):
                value, index = sign * score[np.uint64(row), np.uint64(column)], row * width + column
                if value <= level or seen[index >> 3] & (1 << (index & 7)):
                    continue
                if value > ceiling or (value == ceiling and index < start) or count == region.size:
                    is_valid = False
                else:
                    region[count] = index
                    seen[index >> 3] |= 1 << (index & 7)
                    count += 1
    for index in range(count):
        seen[region[index] >> 3] = 0
    return count if is_valid else 0


@compile_loop
def _interpolate_peak(before: float, peak: float, after: float) -> tuple[float, float]:
    """Return the offset and the relative height of the Gaussian through three consecutive values."""
    low, high = math.log(max(before / peak, 0.01)), math.log(max(after / peak, 0.01))
    offset = 0.5 * (low - high) / min(low + high, -1e-9)
    return offset, min(math.exp(0.25 * (high - low) * offset), _MAX_PEAK_GAIN)


@compile_loop
def locate_peak(score: Pixels, top_region: NDArray[np.int64]) -> tuple[float, float, float]:
    """Return (x, y, value) of a peak. `top_region` lists the flat indexes of its top, highest pixel first."""
    height, width = score.shape
    y, x = top_region[0] // width, top_region[0] % width
    peak = score[y, x]
    dx, dy, gain_x, gain_y = 0.0, 0.0, 1.0, 1.0
    if 0 < x < width - 1:
        dx, gain_x = _interpolate_peak(score[y, x - 1], peak, score[y, x + 1])
    if 0 < y < height - 1:
        dy, gain_y = _interpolate_peak(score[y - 1, x], peak, score[y + 1, x])
    if top_region.size >= _MIN_CENTROID_PIXELS:
        dx = dy = 0.0
        for index in top_region:
            dx, dy = dx + (index % width - x) / top_region.size, dy + (index // width - y) / top_region.size
    return x + dx, y + dy, peak * gain_x * gain_y


@compile_loop
def _list_extrema(
    score: Pixels, maxima: Pixels, limits: NDArray[np.float64], indexes: NDArray[np.int64]
) -> int:
    """Fill `indexes` with the local extrema beyond the limit of their cell. Return their count."""
    height, width = score.shape
    cell_count = limits.shape[1]
    count = 0
    for y in range(height):
        for cell in range(cell_count):
            limit = np.float32(limits[y * len(limits) // height, cell])
            if maxima[y, cell] <= limit:
                continue
            for x in range(-(-cell * width // cell_count), -(-(cell + 1) * width // cell_count)):
                value = score[y, x]
                if not limit < abs(value) < math.inf or count == indexes.size:
                    continue
                above, below = score[max(y - 1, 0), x], score[min(y + 1, height - 1), x]
                neighbors = (above, below, score[y, max(x - 1, 0)], score[y, min(x + 1, width - 1)])
                if value >= max(neighbors) if value > 0 else value <= min(neighbors):
                    indexes[count] = y * width + x
                    count += 1
    return count


@compile_loop
def _measure_peaks(
    score: Pixels,
    indexes: NDArray[np.int64],
    extended_area: float,
    extended_limit: float,
    variance_per_score: float,
    seen: NDArray[np.uint8],
    peaks: NDArray[np.float64],
) -> None:
    """Set x, y and value in each row of `peaks` whose extremum is a source. The noise column is an input."""
    height, width = score.shape
    region = np.empty(_MAX_REGION_PIXELS, np.int64)
    for row in range(indexes.size):
        start = indexes[row]
        value = float(np.float64(abs(score[start // width, start % width])))
        noise = math.sqrt(peaks[row, 3] ** 2 + variance_per_score * value)
        dip = min(max(_MIN_PROMINENCE_SIGMA * noise, _MIN_RELATIVE_PROMINENCE * value), 0.6 * value)
        area = _fill_region(score, start, value - dip, value, region, seen)
        if area == 0:
            continue
        x, y, peak = locate_peak(score, region[:area])
        area = _fill_region(score, start, value / 2, math.inf, region, seen)
        border_count = 0
        for index in region[: area if area >= extended_area else 0]:
            border_count += index // width % (height - 1) == 0 or index % width % (width - 1) == 0
        is_cut_off = border_count > math.sqrt(area)
        if area > 0 and (area < extended_area or (value > extended_limit and not is_cut_off)):
            peaks[row, 0], peaks[row, 1], peaks[row, 2] = x, y, peak


def find_peaks(
    score: Pixels,
    maxima: Pixels,
    noise: NDArray[np.float64],
    threshold: float,
    extended_area: float,
    extended_limit: float,
    variance_per_score: float,
) -> NDArray[np.float64]:
    """Return a row (x, y, value, noise) for each source beyond `threshold` times the `noise` of its cell.

    A peak that covers `extended_area` pixels at half maximum is an error of the background, and is left
    out, if it lies along the border or is lower than `extended_limit`. `variance_per_score` is a source's
    own photon noise, which must not split it. `maxima` is from `subtract_levels`.
    """
    height, width = score.shape
    indexes = np.empty(min(score.size, MAX_PEAK_COUNT), np.int64)
    indexes = indexes[: _list_extrema(score, maxima, threshold * noise, indexes)]
    if indexes.size == MAX_PEAK_COUNT:
        raise InvalidInputError(f"the difference image reaches the limit of {MAX_PEAK_COUNT} peaks")
    peaks = np.zeros((indexes.size, 4))
    peaks[:, 3] = noise[indexes // width * len(noise) // height, indexes % width * noise.shape[1] // width]
    _measure_peaks(
        score,
        indexes,
        extended_area,
        extended_limit,
        variance_per_score,
        np.zeros(score.size // 8 + 1, np.uint8),
        peaks,
    )
    sources: NDArray[np.float64] = peaks[peaks[:, 2] != 0]
    return sources
