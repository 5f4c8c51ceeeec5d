"""Sets the pixels that are not sky to NaN: overscan, and padding with a constant value.

See journal/decisions/pixels-that-are-not-sky.md.
"""

import math
import re
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polaris_relay.fits.header import Header
from polaris_relay.pipeline.fits.reader import has_hcompress_scale
from polaris_relay.pipeline.lossy_pixels import LossyRegions
from polaris_relay.pipeline.morphology import Mask
from polaris_relay.pipeline.quantized_padding import (
    DISJOINT_ERROR_FACTOR,
    NEAR_ERROR_FACTOR,
    RUN_ERROR_FACTOR,
    QuantizedImage,
    describe_masked_boxes,
    find_improbable_blocks,
)
from polaris_relay.plugin.interface import Image, Pixels
from polaris_relay.plugin.jit import compile_loop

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
def _measure_run(
    pixels: Pixels, errors: Pixels, row: int, column: int, is_vertical: bool
) -> tuple[int, int, float, float]:
    """Return the pixel counts before and after a pixel that may share a value with it, and its range."""
    height, width = pixels.shape
    error = errors[row % len(errors), column]
    low, high = np.float64(pixels[row, column]) - error, np.float64(pixels[row, column]) + error
    before_count = after_count = 0
    for side in range(2):
        dy, dx = (2 * side - 1, 0) if is_vertical else (0, 2 * side - 1)
        y, x = row + dy, column + dx
        while 0 <= y < height and 0 <= x < width:
            value, error = np.float64(pixels[y, x]), errors[y % len(errors), x]
            if not low - error <= value <= high + error:
                break
            low, high = max(low, value - error), min(high, value + error)
            y, x = y + dy, x + dx
        if side:
            after_count = y - row + x - column - 1
        else:
            before_count = row - y + column - x - 1
    return before_count, after_count, low, high


@compile_loop
def _probe_row(pixels: Pixels, errors: Pixels, row: int, dy: int, dx: int, columns: NDArray[np.int64]) -> int:
    """List in `columns` the probes that may equal the pixel (`dy`, `dx`) away, and return their count."""
    # Unsigned indexes need no check for a negative value.
    y, other_y, step, count = np.uint64(row), np.uint64(row + dy), max(dx, 1), 0
    error_y, other_error_y = np.uint64(row % len(errors)), np.uint64((row + dy) % len(errors))
    for index in range(-((dx - pixels.shape[1]) // step)):
        x, other_x = np.uint64(index * step), np.uint64(index * step + dx)
        if (
            abs(pixels[y, x] - pixels[other_y, other_x])
            <= errors[error_y, x] + errors[other_error_y, other_x]
        ):
            columns[count], count = x, count + 1
    return count


@compile_loop
def _list_runs(pixels: Pixels, errors: Pixels, is_searched: Mask, min_length: int) -> NDArray[np.float64]:
    """Return a flat index, the length, and the lowest and highest possible value of each run.

    Horizontal runs are listed only in the rows for which `is_searched` is set.
    """
    height, width = pixels.shape
    runs, count, columns = np.empty((_MAX_RUN_COUNT, 4)), 0, np.empty(width, np.int64)
    for dy, dx in ((0, _PROBE_STEP), (_PROBE_STEP, 0)):
        run_ends = np.zeros(max(height, width), np.int64)
        for row in range(0, height - dy, max(dy, 1)):
            for index in range(
                _probe_row(pixels, errors, row, dy, dx, columns) if dy or is_searched[row] else 0
            ):
                column = columns[index]
                line_index, position = (column, row) if dy else (row, column)
                if position < run_ends[line_index] or count == _MAX_RUN_COUNT:
                    continue
                before_count, after_count, low, high = _measure_run(pixels, errors, row, column, dy > 0)
                length = before_count + 1 + after_count
                if length >= min_length:
                    run = runs[count]
                    run[0], run[1], run[2], run[3] = row * width + column, length, low, high
                    run_ends[line_index], count = position + after_count + 1, count + 1
    return runs[:count]


@compile_loop
def _fill_regions(pixels: Pixels, starts: NDArray[np.int64], value: float) -> None:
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
            was_equal = False
            for column in range(left, right):
                is_equal = pixels[neighbor, column] == value
                if is_equal and not was_equal:
                    pending.append(neighbor * width + column)
                was_equal = is_equal


def _sample_triples(pixels: Pixels) -> Pixels:
    """Return the left neighbors, the pixels and the right neighbors of a sample of the rows."""
    rows = pixels[:: max(len(pixels) // _SAMPLE_ROW_COUNT, 1)]
    return np.array([rows[:, :-2], rows[:, 1:-1], rows[:, 2:]])


def _sample_noise(triples: Pixels) -> Pixels | None:
    """Return the pixels that differ from both neighbors, or None if the image has no noise."""
    before, center, after = triples
    is_varying = np.minimum(np.abs(center - before), np.abs(center - after)) > 0
    is_varying &= np.isfinite(before + center + after)
    minimum_count = np.count_nonzero(is_varying & (center < before) & (center < after))
    # Rounding to integers makes many minima two pixels wide.
    minimum_count += np.count_nonzero(
        ((center < before) & (center == after))[:, :-1] & (center < after)[:, 1:]
    )
    if minimum_count < max(_MIN_MINIMUM_COUNT, _MIN_MINIMUM_SHARE * np.count_nonzero(is_varying)):
        return None
    return np.asarray(center[is_varying]) if np.count_nonzero(is_varying) >= _MIN_MINIMUM_COUNT else None


def _has_noise(pixels: Pixels) -> bool:
    return _sample_noise(_sample_triples(pixels)) is not None


def _is_low_count_sky(triples: Pixels, errors: Pixels, value: float) -> bool:
    """Return whether `value` surrounds noise that comes in units above the quantization step."""
    is_disjoint = np.abs(triples[::2] - triples[1]) > DISJOINT_ERROR_FACTOR * (errors[::2] + errors[1])
    varying_count = np.count_nonzero(is_disjoint.all(axis=0) & np.isfinite(triples).all(axis=0))
    distances = np.abs(triples - np.float32(value))
    is_in_range = distances <= RUN_ERROR_FACTOR * errors
    is_outlier = is_in_range[0] & ~is_in_range[1] & is_in_range[2] & np.isfinite(triples[1])
    far_count = np.count_nonzero(is_outlier & (distances[1] > NEAR_ERROR_FACTOR * errors[1]))
    return bool(far_count > max(_MAX_SKY_SHARE * varying_count, np.count_nonzero(is_outlier) / 2))


def _has_step_for_each_row(rows: Pixels, value: float) -> bool:
    """Return whether `rows` were quantized one by one, as by fpack. A count has one size in all rows."""
    distances = np.abs(rows - np.float32(value))
    steps = np.where(distances > 0, distances, np.inf).min(axis=1)
    is_repeated = (distances == steps[:, None]).sum(axis=1) > 1
    row_counts = np.unique(steps[is_repeated], return_counts=True)[1]
    return bool(row_counts.sum() - row_counts.max(initial=0) > len(rows) / 2)


def _list_longest_runs(pixels: Pixels, errors: Pixels, is_searched: Mask) -> NDArray[np.float64]:
    """Coarsely quantized sky has so many short runs that they would displace those of padding."""
    run_lists = [_list_runs(pixels, errors, is_searched, _RUN_PIXELS)]
    while len(run_lists[-1]) == _MAX_RUN_COUNT and errors.any():
        run_lists.append(_list_runs(pixels, errors, is_searched, _RUN_PIXELS << len(run_lists)))
    return np.concatenate(run_lists)


def _get_border(pixels: Pixels) -> Pixels:
    return np.concatenate([pixels[0], pixels[-1], pixels[:, 0], pixels[:, -1]])


def _lines_border(border: Pixels, errors: Pixels, low: float, high: float, shape: tuple[int, ...]) -> bool:
    """A bright plateau is a saturated star, unless it lines a part of the border as padding does."""
    return bool(np.count_nonzero((border >= low - errors) & (border <= high + errors)) >= min(shape) / 2)


def _mask_padding(
    pixels: Pixels,
    errors: Pixels,
    runs: NDArray[np.float64],
    quantized: QuantizedImage | None,
    regions: LossyRegions,
) -> bool:
    """Mask each connected region of one value that has one of `runs`, in an image that otherwise has noise.

    `errors` has the shape of `pixels`, or one row that applies to all rows. Return whether a value fit.
    A region whose value is also that of the sky is added to `regions` instead.
    """
    if runs.size == 0 or (sample := _sample_noise(triples := _sample_triples(pixels))) is None:
        return False
    bright_level = np.percentile(sample, _BRIGHT_PERCENTILE)
    triple_errors = _sample_triples(np.broadcast_to(errors, pixels.shape))
    border, border_errors = _get_border(pixels), _get_border(np.broadcast_to(errors, pixels.shape))
    has_fill_value = False
    for _ in range(_MAX_FILL_VALUE_COUNT):
        if runs.size == 0:
            break
        start, _, low, high = runs[runs[:, 1].argmax()]
        margin = (RUN_ERROR_FACTOR - 1) * errors.flat[int(start) % errors.size]
        is_same_value = (runs[:, 2] <= high + margin) & (runs[:, 3] >= low - margin)
        lengths = runs[is_same_value, 1]
        starts, runs = runs[is_same_value, 0].astype(np.int64), runs[~is_same_value]
        if low > bright_level and not _lines_border(border, border_errors, low, high, pixels.shape):
            continue
        if _is_low_count_sky(triples, triple_errors, (low + high) / 2):
            if _has_step_for_each_row(triples[1], low):
                regions.add_boxes([(0, pixels.shape[0] - 1, 0, pixels.shape[1] - 1)])
            else:
                regions.add_pixels(
                    find_improbable_blocks((pixels >= low - errors) & (pixels <= high + errors))
                )
            continue
        has_fill_value = True
        if quantized:
            quantized.mask_padding(float(low), float(high), starts[np.argsort(-lengths, kind="stable")])
        else:
            _fill_regions(pixels, starts, low)
    return has_fill_value


class MaskDoubts(NamedTuple):
    warning: str | None
    """Names the masked regions that may be sky."""
    lossy_regions: LossyRegions


def mask_non_sky_pixels(
    image: Image, quantization_errors: Pixels | None = None, rows_with_repeats: Mask | None = None
) -> MaskDoubts:
    """`quantization_errors` bounds how far lossy compression has moved each pixel's value.

    `rows_with_repeats` is unset for rows without a run, which saves a pass over the pixels.
    """
    pixels, header = image.pixels, image.header
    _mask_overscan(pixels, header)
    errors = np.zeros_like(pixels[:1]) if quantization_errors is None else quantization_errors
    is_smoothed = has_hcompress_scale(header)
    # HCOMPRESS with a scale removes the outliers by which dithered sky differs from padding.
    is_dithered = "SUBTRACTIVE" in (header.get_text("ZQUANTIZ") or "") and not is_smoothed
    quantized = QuantizedImage(pixels, errors, is_dithered) if errors.any() else None
    regions = LossyRegions(pixels, _has_noise)
    is_searched = np.ones(len(pixels), np.bool_) if rows_with_repeats is None else rows_with_repeats
    runs = _list_longest_runs(pixels, DISJOINT_ERROR_FACTOR * errors, is_searched)
    has_fill_value = _mask_padding(pixels, errors, runs, quantized, regions)
    masked, searched = (quantized.masked_boxes, quantized.searched_boxes) if quantized else ([], [])
    if is_smoothed:
        searched = [(0, pixels.shape[0] - 1, 0, pixels.shape[1] - 1)]
        masked = searched if has_fill_value and not quantized else masked
    regions.add_boxes(searched)
    bits_per_pixel = header.get_number("ZBITPIX") or header.get_number("BITPIX") or -32
    regions.add_dithered_regions(quantization_errors, is_floating_point=bits_per_pixel < 0)
    return MaskDoubts(describe_masked_boxes(masked) if masked else None, regions)
