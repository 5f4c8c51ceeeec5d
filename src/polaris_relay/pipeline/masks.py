"""Sets the pixels that are not sky to NaN: overscan, and padding with a constant value.

See journal/pixels-that-are-not-sky.md.
"""

import math
import re

import numpy as np
from numpy.typing import NDArray

from polaris_relay.fits.header import Header
from polaris_relay.pipeline.jit import compile_loop
from polaris_relay.pipeline.plugin import Image, Pixels

_RANGE = r"(?:(\d+):(\d+)|-?\*)"
_SECTION = re.compile(rf"\[{_RANGE},{_RANGE}\]")
_RUN_PIXELS = 16
"""Noise does not repeat one value in this many consecutive pixels of a row or column."""
_PROBE_STEP = _RUN_PIXELS // 2
"""Every run includes two pixels whose indexes are consecutive multiples of this."""
_MAX_RUN_COUNT = 65_536
_MAX_FILL_VALUE_COUNT = 16
_SAMPLE_ROW_COUNT = 128
_MIN_MINIMUM_SHARE = 0.08
_MIN_MINIMUM_COUNT = 30
"""Local minima along a row show noise: a third of white noise, and hardly any pixel of a smooth source."""
_BRIGHT_PERCENTILE = 90
_MAX_SKY_SHARE = 0.1
_MAX_CHANCE_PROBABILITY = 1e-6
_MAX_HOLE_SHARE = 0.002
_FILL_ERROR_FACTOR = np.float32(1.25)
"""A sky pixel at the end of a run can narrow the run's range until that excludes the padding's value."""


def _parse_section(header: Header, keyword: str, shape: tuple[int, ...]) -> tuple[slice, slice] | None:
    """Return the rows and columns of an IRAF section, which is one-based, inclusive and in either order."""
    match = _SECTION.fullmatch((header.get_text(keyword) or "").replace(" ", ""))
    if match is None:
        return None
    (left, right), (top, bottom) = (
        sorted(map(int, match.group(first, first + 1))) if match[first] else (1, length)
        for first, length in ((1, shape[1]), (3, shape[0]))
    )
    return np.s_[max(top - 1, 0) : bottom, max(left - 1, 0) : right] if min(right, bottom) > 0 else None


def _mask_overscan(pixels: Pixels, header: Header) -> None:
    data = _parse_section(header, "DATASEC", pixels.shape) or _parse_section(header, "TRIMSEC", pixels.shape)
    section = data or _parse_section(header, "BIASSEC", pixels.shape)
    # A section that exceeds the image describes the frame before it was trimmed or binned.
    if section is None or any(part.stop > length for part, length in zip(section, pixels.shape, strict=True)):
        return
    rows, columns = section
    if data:
        pixels[: rows.start] = pixels[rows.stop :] = np.nan
        pixels[:, : columns.start] = pixels[:, columns.stop :] = np.nan
    else:
        pixels[rows, columns] = np.nan


@compile_loop
def _is_in_range(value: float, error: float, low: float, high: float) -> bool:
    return low - error <= value <= high + error


@compile_loop
def _measure_run(
    pixels: Pixels, errors: Pixels, row: int, column: int, is_vertical: bool
) -> tuple[int, int, float, float]:
    """Return the pixel counts before and after a pixel that may share a value with it, and its range."""
    height, width = pixels.shape
    low, high = np.float64(pixels[row, column]) - errors[row], np.float64(pixels[row, column]) + errors[row]
    before_count = after_count = 0
    for side in range(2):
        dy, dx = (2 * side - 1, 0) if is_vertical else (0, 2 * side - 1)
        y, x = row + dy, column + dx
        while 0 <= y < height and 0 <= x < width and _is_in_range(pixels[y, x], errors[y], low, high):
            value = np.float64(pixels[y, x])
            low, high = max(low, value - errors[y]), min(high, value + errors[y])
            y, x = y + dy, x + dx
        if side:
            after_count = y - row + x - column - 1
        else:
            before_count = row - y + column - x - 1
    return before_count, after_count, low, high


@compile_loop
def _list_runs(pixels: Pixels, errors: Pixels) -> NDArray[np.float64]:
    """Return a flat index, the length, and the lowest and highest possible value of each run."""
    height, width = pixels.shape
    runs, count = np.empty((_MAX_RUN_COUNT, 4)), 0
    for dy, dx in ((0, _PROBE_STEP), (_PROBE_STEP, 0)):
        run_ends = np.zeros(max(height, width), np.int64)
        for row in range(0, height - dy, max(dy, 1)):
            line, other_line, tolerance = pixels[row], pixels[row + dy, dx:], errors[row] + errors[row + dy]
            for column in range(0, width - dx, max(dx, 1)):
                if not abs(line[column] - other_line[column]) <= tolerance:
                    continue
                line_index, position = (column, row) if dy else (row, column)
                if position < run_ends[line_index] or count == _MAX_RUN_COUNT:
                    continue
                before_count, after_count, low, high = _measure_run(pixels, errors, row, column, dy > 0)
                length = before_count + 1 + after_count
                if length >= _RUN_PIXELS:
                    run = runs[count]
                    run[0], run[1], run[2], run[3] = row * width + column, length, low, high
                    run_ends[line_index], count = position + after_count + 1, count + 1
    return runs[:count]


@compile_loop
def _fill_regions(pixels: Pixels, errors: Pixels, starts: NDArray[np.int64], low: float, high: float) -> None:
    """Set the pixels from `low` to `high` that are connected to one of the flat indexes `starts` to NaN."""
    height, width = pixels.shape
    pending = list(starts)
    while pending:
        row, left = divmod(pending.pop(), width)
        line, error, right = pixels[row], errors[row], left
        if not _is_in_range(line[left], error, low, high):
            continue
        while left > 0 and _is_in_range(line[left - 1], error, low, high):
            left -= 1
        while right < width and _is_in_range(line[right], error, low, high):
            right += 1
        line[left:right] = math.nan
        for neighbor in range(max(row - 1, 0), min(row + 2, height)):
            was_in_range = False
            for column in range(left, right):
                is_in_range = _is_in_range(pixels[neighbor, column], errors[neighbor], low, high)
                if is_in_range and not was_in_range:
                    pending.append(neighbor * width + column)
                was_in_range = is_in_range


def _sample_noise(pixels: Pixels, errors: Pixels) -> Pixels | None:
    """Return (left neighbor, pixel, right neighbor, error) columns of pixels that differ from both neighbors.

    Returns None if the image has no noise.
    """
    step = max(len(pixels) // _SAMPLE_ROW_COUNT, 1)
    before, center, after = pixels[::step, :-2], pixels[::step, 1:-1], pixels[::step, 2:]
    error = np.broadcast_to(errors[::step, None], center.shape)
    is_varying = np.minimum(np.abs(center - before), np.abs(center - after)) > 2 * error
    is_varying &= np.isfinite(before + center + after)
    minimum_count = np.count_nonzero(is_varying & (center < before) & (center < after))
    if minimum_count < max(_MIN_MINIMUM_COUNT, _MIN_MINIMUM_SHARE * np.count_nonzero(is_varying)):
        return None
    return np.array([values[is_varying] for values in (before, center, after, error)])


def _find_region(pixels: Pixels, errors: Pixels, start: int, low: float, high: float) -> NDArray[np.bool_]:
    _fill_regions(filled := pixels.copy(), errors, np.array([start]), low, high)
    return np.asarray(np.isnan(filled) & ~np.isnan(pixels))


def _is_solid(region: NDArray[np.bool_]) -> bool:
    """Sky whose noise is below the quantization step has runs too, but its outliers leave holes."""
    is_enclosed = region[:-2, 1:-1] & region[2:, 1:-1] & region[1:-1, :-2] & region[1:-1, 2:]
    return bool(np.count_nonzero(is_enclosed & ~region[1:-1, 1:-1]) <= _MAX_HOLE_SHARE * region.sum())


def _mask_padding(pixels: Pixels, errors: Pixels) -> None:
    """Mask each connected region of one value that contains a run, in an image that otherwise has noise."""
    runs = _list_runs(pixels, errors)
    if runs.size == 0 or (sample := _sample_noise(pixels, errors)) is None:
        return
    bright_level = np.percentile(sample[1], _BRIGHT_PERCENTILE)
    border = np.concatenate([pixels[0], pixels[-1], pixels[:, 0], pixels[:, -1]])
    border_errors = np.concatenate([np.repeat(errors[[0, -1]], pixels.shape[1]), errors, errors])
    for _ in range(_MAX_FILL_VALUE_COUNT):
        if runs.size == 0:
            return
        start, length, low, high = runs[runs[:, 1].argmax()]
        is_same_value = (runs[:, 2] <= high) & (runs[:, 3] >= low)
        value_runs, runs = runs[is_same_value], runs[~is_same_value]
        starts = value_runs[:, 0].astype(np.int64)
        # A bright plateau is a saturated star, unless it lines a part of the border as padding does.
        border_count = np.count_nonzero((border >= low - border_errors) & (border <= high + border_errors))
        if low > bright_level and border_count < min(pixels.shape) / 2:
            continue
        # Runs of a value that also surrounds the noise are the sky of an image with few counts.
        share = ((sample[:3:2] >= low - sample[3]) & (sample[:3:2] <= high + sample[3])).all(axis=0).mean()
        is_chance = low < high and share ** (length / 2) * pixels.size > _MAX_CHANCE_PROBABILITY
        if share > _MAX_SKY_SHARE or is_chance:
            continue
        if not errors.any():
            _fill_regions(pixels, errors, starts, low, high)
            continue
        region = _find_region(pixels, _FILL_ERROR_FACTOR * errors, int(start), low, high)
        if _is_solid(region):
            pixels[region] = np.nan
        elif low == high:
            _fill_regions(pixels, np.zeros_like(errors), starts, low, high)
        runs = np.concatenate([runs, value_runs[~region.flat[starts] & (starts != start)]])


def mask_non_sky_pixels(image: Image, quantization_errors: Pixels | None = None) -> None:
    """`quantization_errors` bounds, for each row, how far lossy compression has moved a pixel's value."""
    _mask_overscan(image.pixels, image.header)
    _mask_padding(
        image.pixels,
        np.zeros(len(image.pixels), np.float32) if quantization_errors is None else quantization_errors,
    )
