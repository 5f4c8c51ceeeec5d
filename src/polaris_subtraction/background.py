"""Robust estimates of background and noise, from regular samples of an image."""

import math
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.neighborhoods import filter_maximum, filter_median

_SIGMA_PER_MEDIAN_DEVIATION = 1.4826
_SKY_SAMPLES_PER_AXIS = 64
_MIN_CELL_PIXELS = 64
_MAX_CELLS_PER_AXIS = 24
_CELL_SAMPLES_PER_AXIS = 16
_MIN_CELL_SAMPLES = 32
_CLIP_SIGMA = 3.5
_SIGNIFICANT_NOISE_RATIO = 1.2
"""A cell's own noise estimate is used above this multiple of the image's; below, it is sampling error."""
_MIN_SATURATION_SIGMA = 50
_MIN_STEP_COUNT = 3
"""Samples that differ by one step from their neighbors. A constant image has no step."""
_STEP_TOLERANCE = 0.01
_MAX_NOISE_STEPS = 7.5


@dataclass(frozen=True)
class SkyLevel:
    level: float
    noise: float
    """Standard deviation of one pixel, if the noise of neighboring pixels is independent."""
    step: float = 0.0
    """The spacing of discrete values, if it exceeds the noise, which then has long tails. Else 0."""

    @property
    def threshold_noise(self) -> float:
        """A Gaussian noise whose tails are as long as this sky's."""
        return math.hypot(self.noise, self.step)

    @property
    def bright_level(self) -> float:
        """Equal highest pixels show saturation only above this value."""
        return self.level + _MIN_SATURATION_SIGMA * self.threshold_noise

    @property
    def min_plateau_pixels(self) -> int:
        """Equal highest pixels that show saturation. With little noise, a star has up to four."""
        return 2 if self.noise > 1e-4 * abs(self.level) and not self.step else 5


def replace_nan(values: Any) -> NDArray[Any]:
    """Return `values` with 0 for each that is not finite. numpy.nan_to_num takes ten times as long."""
    return np.where(np.isfinite(values), values, 0)


def compute_median(values: NDArray[Any]) -> Any:
    """Return the median along the last axis. Sorting is several times faster than numpy.median here."""
    ordered, count = values.copy(), values.shape[-1]
    ordered.sort()
    if values.ndim == 1:  # Arithmetic on scalars is cheaper than on arrays without an axis.
        return (ordered[(count - 1) // 2] + ordered[count // 2]) / 2
    return (ordered[..., (count - 1) // 2] + ordered[..., count // 2]) / 2


@compile_loop
def find_magnitude(values: Pixels) -> float:
    """Return the largest absolute value. Its bits are the largest too, and only integers are vectorized."""
    bits, highest = values.view(np.int32), np.int32(0)
    for index in range(bits.size):
        highest = max(highest, np.int32(bits[index] & 0x7FFFFFFF))
    return float(np.int32(highest).view(np.float32))


@compile_loop
def _sample_curvature(pixels: Pixels, row_step: int, step: int) -> Pixels:
    """Return two rows: the value and the absolute second difference of each sample where both are finite."""
    samples, count = (
        np.empty((2, (len(pixels) // row_step + 1) * (pixels.shape[1] // step + 1)), np.float32),
        0,
    )
    for row in range(0, len(pixels), row_step):
        for column in range(1, pixels.shape[1] - 1, step):
            value = pixels[row, column]
            curvature = abs(pixels[row, column - 1] + pixels[row, column + 1] - (value + value))
            if curvature < math.inf:
                samples[0, count], samples[1, count], count = value, curvature, count + 1
    return samples[:, :count]


def measure_sky_level(pixels: Pixels) -> SkyLevel:
    """The noise comes from second differences, which gradients and wide sources barely affect."""
    row_step, step = (max(1, length // _SKY_SAMPLES_PER_AXIS) for length in pixels.shape)
    if (samples := _sample_curvature(pixels, row_step, step)).size == 0:
        return SkyLevel(0.0, float(np.nan_to_num(pixels[::row_step].std())))
    level, curvature = compute_median(samples).tolist()
    noise = _SIGMA_PER_MEDIAN_DEVIATION * curvature / math.sqrt(6)
    steps = samples[1][samples[1] > 1e-6 * np.abs(samples[0]).max()]
    step = float(steps.min(initial=math.inf))
    step_count = np.count_nonzero(steps < step * (1 + _STEP_TOLERANCE))
    if step <= noise or step_count < max(_MIN_STEP_COUNT, len(steps) / 20):
        return SkyLevel(level, noise)
    # The median of discrete values is too coarse, and is often 0.
    noise = math.sqrt(np.square(samples[1][samples[1] < _MAX_NOISE_STEPS * step], dtype=float).mean() / 6)
    return SkyLevel(level, noise, step)


@lru_cache(maxsize=4)
def _get_sample_indexes(length: int) -> NDArray[np.intp]:
    cell_count = min(max(length // _MIN_CELL_PIXELS, 1), _MAX_CELLS_PER_AXIS)
    sample_count = cell_count * _CELL_SAMPLES_PER_AXIS
    return np.arange(1, 2 * sample_count, 2) * length // (2 * sample_count)


def _group_by_cell(samples: NDArray[Any]) -> NDArray[Any]:
    size = _CELL_SAMPLES_PER_AXIS
    row_count = len(samples) // size
    return samples.reshape(row_count, size, -1, size).swapaxes(1, 2).reshape(row_count, -1, size * size)


def _compute_cell_medians(samples: NDArray[np.float64]) -> NDArray[np.float32]:
    """A cell with too few finite `samples` takes the median of the nearest cell that has enough."""
    cells = np.sort(_group_by_cell(samples.astype(np.float32)))
    if np.isfinite(cells[..., -1]).all():  # NaN sorts last.
        middle = cells.shape[2] // 2
        return np.asarray((cells[..., middle - 1] + cells[..., middle]) / 2)
    counts = np.count_nonzero(cells == cells, axis=2)
    medians = np.take_along_axis(cells, np.dstack([(counts - 1) // 2, counts // 2]), axis=2).sum(axis=2) / 2
    is_measured = counts >= min(_MIN_CELL_SAMPLES, counts.max())
    if not is_measured.all():
        offsets = np.argwhere(~is_measured)[:, None] - np.argwhere(is_measured)
        medians[~is_measured] = medians[is_measured][(offsets**2).sum(axis=2).argmin(axis=1)]
    return np.where(medians == medians, medians, 0)


def _reject_outlier_cells(cells: NDArray[Any]) -> NDArray[np.float64]:
    return filter_median(cells.astype(np.float32)).astype(np.float64)


def _repeat_border(cells: NDArray[np.float64]) -> NDArray[np.float64]:
    rows, columns = (np.arange(-1, length + 1) for length in cells.shape)
    return cells.take(rows, 0, mode="clip").take(columns, 1, mode="clip")


def estimate_levels(samples: NDArray[np.float64]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the level of each cell and of one more on every side, and the range of its 3 x 3 cells."""
    size = _CELL_SAMPLES_PER_AXIS
    # The overall gradient is taken out first: a median filter would flatten it at the edges.
    ramps = []
    for lines in (samples, samples.T):
        half = len(lines) // 2
        rises = (lines[half:, ::4] - lines[:half, ::4]).ravel()
        rises = rises[np.isfinite(rises)]
        slope = compute_median(rises) / half if rises.size >= _MIN_CELL_SAMPLES else 0.0
        ramps.append(slope * np.arange(-size, len(lines) + size))
    flattened = samples - ramps[0][size:-size, None] - ramps[1][size:-size]
    levels = _reject_outlier_cells(medians := _compute_cell_medians(flattened))
    ramp_y, ramp_x = (ramp.reshape(-1, size).mean(axis=1) for ramp in ramps)
    ranges = filter_maximum(cells := medians.astype(np.float64)) + filter_maximum(-cells)
    return np.asarray(_repeat_border(levels) + ramp_y[:, None] + ramp_x, np.float64), ranges


@compile_loop
def interpolate_columns(levels: NDArray[np.float64], width: int) -> Pixels:
    """Return each row of the levels of `estimate_levels` at `width` columns."""
    lines = np.empty((len(levels), width), np.float32)
    for column in range(width):
        position = (column + 0.5) * (levels.shape[1] - 2) / width + 0.5
        cell, weight = int(position), position % 1
        for index in range(len(levels)):
            lines[index, column] = levels[index, cell] * (1 - weight) + levels[index, cell + 1] * weight
    return lines


@compile_loop
def subtract_row_level(pixels: Pixels, row: int, lines: Pixels, maxima: Pixels) -> None:
    """`lines` is from `interpolate_columns`. `maxima` gets the row's largest magnitude in each cell."""
    position, line = (row + 0.5) * (len(lines) - 2) / len(pixels) + 0.5, pixels[row]
    above, below, fraction = lines[int(position)], lines[int(position) + 1], np.float32(position % 1)
    for column in range(len(line)):
        line[column] -= above[column] + (below[column] - above[column]) * fraction
    count = maxima.shape[1]
    for cell in range(count):
        maxima[row, cell] = find_magnitude(
            line[-(-cell * len(line) // count) : -(-(cell + 1) * len(line) // count)]
        )


@compile_loop
def subtract_levels(pixels: Pixels, levels: NDArray[np.float64]) -> Pixels:
    """Subtract the bilinear interpolation of `levels`. Return the `maxima` of `subtract_row_level`."""
    maxima = np.empty((len(pixels), levels.shape[1] - 2), np.float32)
    lines = interpolate_columns(levels, pixels.shape[1])
    for row in range(len(pixels)):
        subtract_row_level(pixels, row, lines, maxima)
    return maxima


def interpolate_cells(cells: NDArray[np.float64], shape: tuple[int, ...]) -> Pixels:
    """Return an image of `shape` that is bilinear between the centers of a regular grid of `cells`."""
    pixels = np.zeros(shape, np.float32)
    subtract_levels(pixels, -_repeat_border(cells))
    return pixels


@compile_loop
def _measure_cell_moments(samples: NDArray[np.float64], is_source: NDArray[np.uint8]) -> NDArray[np.float64]:
    """Return the count, the sum and the sum of squares of each cell's finite samples that are not sources."""
    size = _CELL_SAMPLES_PER_AXIS
    moments = np.zeros((3, samples.shape[0] // size, samples.shape[1] // size))
    for row in range(len(samples)):
        for cell in range(moments.shape[2]):
            count = total = square_total = 0.0
            for column in range(cell * size, (cell + 1) * size):
                value = samples[row, column]
                if is_source[row, column] == 0 and abs(value) < math.inf:
                    count, total, square_total = count + 1, total + value, square_total + value * value
            moments[0, row // size, cell] += count
            moments[1, row // size, cell] += total
            moments[2, row // size, cell] += square_total
    return moments


def measure_noise(samples: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the standard deviation of each cell of `sample_cells`, without sources and NaN."""
    deviations = np.abs(samples)
    noise = _reject_outlier_cells(_SIGMA_PER_MEDIAN_DEVIATION * _compute_cell_medians(deviations))
    for _ in range(2):
        limits = (_CLIP_SIGMA * noise).repeat(_CELL_SAMPLES_PER_AXIS, 1).repeat(_CELL_SAMPLES_PER_AXIS, 0)
        moments = _measure_cell_moments(samples, filter_maximum(deviations > limits).view(np.uint8))
        counts, (means, mean_squares) = moments[0], moments[1:] / np.maximum(moments[0], 1)
        is_measured = counts >= min(_MIN_CELL_SAMPLES, counts.max())
        # Crowded sources of one sign bias the level of every cell alike, which is not noise.
        bias = compute_median(means[is_measured])
        noise = np.sqrt(np.maximum(mean_squares - means**2, 0) + (means - bias) ** 2)
        typical = compute_median(noise[is_measured])
        noise = _reject_outlier_cells(np.where(is_measured, noise, typical))
    highest_nearby = filter_maximum(noise)
    return np.where(highest_nearby > _SIGNIFICANT_NOISE_RATIO * typical, highest_nearby, typical)


def sample_cells(pixels: NDArray[Any]) -> NDArray[Any]:
    """Return a regular grid of `pixels`, with an equal number of samples in each cell."""
    rows, columns = map(_get_sample_indexes, pixels.shape)
    return pixels.take(rows, 0).take(columns, 1)


def sample_undefined(is_undefined: NDArray[np.bool_] | None) -> NDArray[np.float64]:
    """Return an addend that makes the samples of undefined pixels NaN."""
    return np.where(is_undefined is not None and sample_cells(is_undefined), np.nan, 0.0)


def flatten_image(pixels: Pixels, is_undefined: NDArray[np.bool_]) -> tuple[NDArray[np.float64], Pixels]:
    """Subtract a smooth background in place. Return the noise of each cell, and the maxima."""
    undefined_samples = sample_undefined(is_undefined)
    maxima = subtract_levels(pixels, estimate_levels(sample_cells(pixels) + undefined_samples)[0])
    return measure_noise(sample_cells(pixels) + undefined_samples), maxima


def match_background(science: Pixels, reference: Pixels, flux_scale: float) -> None:
    """Give `science` the smooth background of the scaled `reference`, measured where both are finite."""
    samples = sample_cells(science) - flux_scale * sample_cells(reference).astype(np.float64)
    subtract_levels(science, estimate_levels(np.where(np.isfinite(samples), samples, np.nan))[0])
