"""Finds bright stars and measures their position, width and flux."""

import math

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Pixels
from polaris_relay.plugin.jit import compile_loop
from polaris_subtraction.saturation import is_plateau

Stars = NDArray[np.float64]
"""One row per star, with the columns below. The row is NaN where the measurement failed."""
POSITION = slice(0, 2)
VARIANCE = slice(2, 4)
"""Second moments along x and y, in square pixels."""
FLUX = 4

MIN_RESOLVED_VARIANCE = 0.15
"""A narrower source is a hot pixel or a cosmic ray."""
_MAX_VARIANCE = 150.0
_MAX_DRIFT_PIXELS = 4.0
_BLOCK_PIXELS = 16
_MIN_CONTRAST_SIGMA = 7.0
_MAX_CANDIDATE_COUNT = 1000
_SAMPLE_PIXELS = 2_000_000
_MIN_SAMPLE_COUNT = 100
"""A large image is searched whole only if a sample of its rows has fewer candidates than this."""


def get_points(rows: NDArray[np.float64]) -> NDArray[np.complex128]:
    """Return x + iy for rows that start with x and y."""
    return np.asarray(rows[:, 0] + 1j * rows[:, 1])


def get_positions(points: NDArray[np.complex128]) -> NDArray[np.float64]:
    return np.column_stack([points.real, points.imag])


def find_star_candidates(pixels: Pixels, pixel_noise: float) -> NDArray[np.float64]:
    """Return (x, y) of the brightest pixel of each block that holds a source, highest contrast first."""
    stride = pixels.size // _SAMPLE_PIXELS
    if stride > 1 and len(sample := _search_strips(pixels, pixel_noise, stride)) >= _MIN_SAMPLE_COUNT:
        return sample
    return _search_strips(pixels, pixel_noise, 1)


def _interpolate_isolated_pixels(strips: Pixels) -> Pixels:
    """Return a copy in which each NaN whose neighbors in its strip are defined has the mean of the four."""
    filled = strips.copy()
    for strip in filled:
        padded = np.pad(strip, 1, mode="reflect")
        means = (padded[:-2, 1:-1] + padded[2:, 1:-1] + padded[1:-1, :-2] + padded[1:-1, 2:]) / 4
        np.copyto(strip, means, where=np.isnan(strip))
    return filled


def _search_strips(pixels: Pixels, pixel_noise: float, stride: int) -> NDArray[np.float64]:
    size = min(_BLOCK_PIXELS, *pixels.shape)
    row_count, column_count = pixels.shape[0] // size, pixels.shape[1] // size
    strips = pixels[: row_count * size].reshape(row_count, size, -1)[::stride]
    maxima = strips.max(axis=1)
    if np.isnan(maxima).any():  # One NaN would exclude its whole block.
        strips = _interpolate_isolated_pixels(strips)
        maxima = strips.max(axis=1)
    column_maxima = maxima[:, : column_count * size].reshape(-1, size)
    transposed = np.ascontiguousarray(column_maxima.T)  # numpy reduces a short last axis slowly.
    contrast = np.ptp(transposed, axis=0)
    blocks = np.flatnonzero(contrast > _MIN_CONTRAST_SIGMA * pixel_noise)
    blocks = blocks[np.argsort(-contrast[blocks], kind="stable")[:_MAX_CANDIDATE_COUNT]]
    strip_indexes = blocks // column_count
    x = blocks % column_count * size + column_maxima[blocks].argmax(axis=1)
    y = strip_indexes * stride * size + strips[strip_indexes, :, x].argmax(axis=1)
    return np.column_stack([x, y]).astype(np.float64)


@compile_loop
def estimate_local_background(stamp: Pixels) -> float:
    """Return the median of the means of the four edges of `stamp`, which ignores one neighboring star."""
    height, width = stamp.shape
    top = bottom = left = right = 0.0
    for column in range(width):
        top += stamp[0, column]
        bottom += stamp[height - 1, column]
    for row in range(height):
        left += stamp[row, 0]
        right += stamp[row, width - 1]
    means = (top / width, bottom / width, left / height, right / height)
    return float(means[0] + means[1] + means[2] + means[3] - min(means) - max(means)) / 2


@compile_loop
def _interpolate_pixel(pixels: Pixels, row: int, column: int) -> float:
    """Return a pixel, or the mean of its four neighbors if it is NaN. That is NaN at the edge of a mask."""
    value = pixels[row, column]
    if math.isnan(value) and 0 < row < pixels.shape[0] - 1 and 0 < column < pixels.shape[1] - 1:
        vertical_sum = pixels[row - 1, column] + pixels[row + 1, column]
        return float(vertical_sum + pixels[row, column - 1] + pixels[row, column + 1]) / 4
    return float(value)


@compile_loop
def _refine_star(pixels: Pixels, saturation: float, star: NDArray[np.float64]) -> float:
    """Update the row `star` from Gaussian-weighted moments. Return the size of the update, NaN on failure.

    The weight is wider than the star by one square pixel, so that undersampled stars converge. Its effect
    on the moments is removed analytically, which is exact for a Gaussian star.
    """
    x, y, window_x, window_y = star[0], star[1], star[2] + 1, star[3] + 1
    radius = int(4 * math.sqrt(max(window_x, window_y))) + 1
    left, top = max(round(x) - radius, 0), max(round(y) - radius, 0)
    margin = radius / 2
    if not (margin <= x <= pixels.shape[1] - 1 - margin and margin <= y <= pixels.shape[0] - 1 - margin):
        return math.nan
    stamp = pixels[top : round(y) + radius + 1, left : round(x) + radius + 1]
    background = estimate_local_background(stamp)
    if math.isnan(background):
        filled = np.empty(stamp.shape, np.float32)
        for row, column in np.ndindex(stamp.shape):
            filled[row, column] = _interpolate_pixel(pixels, top + row, left + column)
        stamp = filled
        background = estimate_local_background(stamp)
    column_weights = np.empty(stamp.shape[1])
    for column in range(stamp.shape[1]):
        column_weights[column] = math.exp(-0.5 * (left + column - x) ** 2 / window_x)
    total = sum_x = sum_y = sum_xx = sum_yy = 0.0
    for row in range(stamp.shape[0]):
        dy = top + row - y
        row_weight = math.exp(-0.5 * dy * dy / window_y)
        row_total = row_x = row_xx = 0.0
        for column in range(stamp.shape[1]):
            if stamp[row, column] >= saturation:
                return math.nan
            dx, value = left + column - x, (stamp[row, column] - background) * column_weights[column]
            if abs(value) < math.inf:
                row_total, row_x, row_xx = row_total + value, row_x + value * dx, row_xx + value * dx * dx
        row_total *= row_weight
        total, sum_x, sum_xx = total + row_total, sum_x + row_x * row_weight, sum_xx + row_xx * row_weight
        sum_y, sum_yy = sum_y + row_total * dy, sum_yy + row_total * dy * dy
    mean_x, mean_y = sum_x / total, sum_y / total
    moment_x, moment_y = sum_xx / total - mean_x * mean_x, sum_yy / total - mean_y * mean_y
    if not total > 0:
        return math.nan
    gain_x = 1 / (1 - min(max(moment_x / window_x, 0.0), 0.8))
    gain_y = 1 / (1 - min(max(moment_y / window_y, 0.0), 0.8))
    star[0], star[1] = x + mean_x * gain_x, y + mean_y * gain_y
    star[2], star[3] = window_x * (gain_x - 1), window_y * (gain_y - 1)
    star[FLUX] = total * math.sqrt(gain_x * gain_y)
    width_change = abs((star[2] + 1) / window_x - 1) + abs((star[3] + 1) / window_y - 1)
    return float(abs(mean_x) + abs(mean_y) + width_change)


@compile_loop
def measure_stars(
    pixels: Pixels, saturation: float, min_plateau_pixels: int, positions: NDArray[np.float64], max_count: int
) -> Stars:
    """Measure the unsaturated source near each (x, y) of `positions`, up to `max_count` resolved ones."""
    stars = np.empty((len(positions), 5))
    resolved_count = 0
    for index in range(len(positions)):
        x, y, star = positions[index, 0], positions[index, 1], stars[index]
        star[0], star[1], star[2], star[3] = x, y, 3.0, 3.0
        is_usable = False
        for _ in range(12 if resolved_count < max_count else 0):
            update = _refine_star(pixels, saturation, star)
            drift = math.hypot(star[0] - x, star[1] - y)
            if math.isnan(update) or drift > _MAX_DRIFT_PIXELS or max(star[2], star[3]) > _MAX_VARIANCE:
                break
            if update < 0.03:
                is_usable = not is_plateau(pixels, round(star[0]), round(star[1]), min_plateau_pixels)
                break
        if not is_usable:
            for column in range(5):
                star[column] = math.nan
        elif min(star[2], star[3]) > MIN_RESOLVED_VARIANCE:
            resolved_count += 1
    return stars
