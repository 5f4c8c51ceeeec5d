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

_SECTION = re.compile(r"\[(\d+):(\d+),(\d+):(\d+)\]")
_RUN_PIXELS = 16
"""Noise does not repeat one value in this many consecutive pixels of a row or column."""
_MAX_RUN_COUNT = 65_536
_MAX_FILL_VALUE_COUNT = 4
_SAMPLE_ROW_COUNT = 128
_MIN_MINIMUM_SHARE = 0.08
_MIN_MINIMUM_COUNT = 30
"""Local minima along a row show noise: a third of white noise, and hardly any pixel of a smooth source."""
_BRIGHT_PERCENTILE = 90
_MAX_SKY_SHARE = 0.1


def _parse_section(header: Header, keyword: str) -> tuple[slice, slice] | None:
    """Return the rows and columns of an IRAF section, which is one-based, inclusive and in either order."""
    match = _SECTION.fullmatch((header.get_text(keyword) or "").replace(" ", ""))
    if match is None:
        return None
    (left, right), (top, bottom) = (sorted(map(int, match.group(first, first + 1))) for first in (1, 3))
    return np.s_[max(top - 1, 0) : bottom, max(left - 1, 0) : right] if min(right, bottom) > 0 else None


def _mask_overscan(pixels: Pixels, header: Header) -> None:
    data = _parse_section(header, "DATASEC") or _parse_section(header, "TRIMSEC")
    section = data or _parse_section(header, "BIASSEC")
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
def _is_run(flat_pixels: Pixels, start: int, step: int) -> bool:
    count = 1
    while count < _RUN_PIXELS and flat_pixels[start + count * step] == flat_pixels[start]:
        count += 1
    return count == _RUN_PIXELS and math.isfinite(flat_pixels[start])


@compile_loop
def _list_runs(pixels: Pixels) -> NDArray[np.int64]:
    """Return flat indexes in runs of equal pixels. Every region that is long and wide enough has one."""
    (height, width), flat_pixels = pixels.shape, pixels.reshape(pixels.size)
    starts, count = np.empty(_MAX_RUN_COUNT, np.int64), 0
    for row in range(height):
        is_sampled = row % _RUN_PIXELS == 0 or row == height - 1
        for column in range(0, width - _RUN_PIXELS + 1 if is_sampled else 0, _RUN_PIXELS):
            is_repeated = pixels[row, column] == pixels[row, column + 1]
            if is_repeated and count < starts.size and _is_run(flat_pixels, row * width + column, 1):
                starts[count], count = row * width + column, count + 1
    for row in range(0, height - _RUN_PIXELS + 1, max(_RUN_PIXELS, height // 8)):
        for column in range(width):
            is_repeated = pixels[row, column] == pixels[row + 1, column]
            if is_repeated and count < starts.size and _is_run(flat_pixels, row * width + column, width):
                starts[count], count = row * width + column, count + 1
    return starts[:count]


@compile_loop
def _fill_regions(pixels: Pixels, starts: NDArray[np.int64], value: np.float32) -> None:
    """Set the pixels of `value` that are connected to one of the flat indexes `starts` to NaN."""
    height, width = pixels.shape
    pending = list(starts)
    while pending:
        row, left = divmod(pending.pop(), width)
        line, right = pixels[row], left
        if line[left] != value:
            continue
        while left > 0 and line[left - 1] == value:
            left -= 1
        while right < width and line[right] == value:
            right += 1
        line[left:right] = math.nan
        for neighbor in range(max(row - 1, 0), min(row + 2, height)):
            for column in range(left, right):
                if pixels[neighbor, column] == value and (
                    column == left or pixels[neighbor, column - 1] != value
                ):
                    pending.append(neighbor * width + column)


def _sample_noise(pixels: Pixels) -> Pixels | None:
    """Return (left neighbor, pixel, right neighbor) columns of pixels that differ from both neighbors.

    Returns None if the image has no noise.
    """
    rows = pixels[:: max(len(pixels) // _SAMPLE_ROW_COUNT, 1)]
    before, center, after = rows[:, :-2], rows[:, 1:-1], rows[:, 2:]
    is_varying = (center != before) & (center != after) & np.isfinite(before + center + after)
    minimum_count = np.count_nonzero(is_varying & (center < before) & (center < after))
    if minimum_count < max(_MIN_MINIMUM_COUNT, _MIN_MINIMUM_SHARE * np.count_nonzero(is_varying)):
        return None
    return np.array([before[is_varying], center[is_varying], after[is_varying]])


def _mask_padding(pixels: Pixels) -> None:
    """Mask each connected region of one value that contains a run, in an image that otherwise has noise."""
    starts = _list_runs(pixels)
    if starts.size == 0 or (sample := _sample_noise(pixels)) is None:
        return
    run_values, bright_level = pixels.ravel()[starts], np.percentile(sample[1], _BRIGHT_PERCENTILE)
    values, counts = np.unique(run_values, return_counts=True)
    border = np.concatenate([pixels[0], pixels[-1], pixels[:, 0], pixels[:, -1]])
    for value in values[np.argsort(-counts, kind="stable")[:_MAX_FILL_VALUE_COUNT]]:
        # A bright plateau is a saturated star, unless it lines a part of the border as padding does.
        if value > bright_level and np.count_nonzero(border == value) < min(pixels.shape) / 2:
            continue
        # Runs of a value that also surrounds the noise are the sky of an image with few counts.
        if np.mean((sample[0] == value) & (sample[2] == value)) > _MAX_SKY_SHARE:
            continue
        _fill_regions(pixels, starts[run_values == value], value)


def mask_non_sky_pixels(image: Image) -> None:
    _mask_overscan(image.pixels, image.header)
    _mask_padding(image.pixels)
