"""Tells padding from sky in an image that lossy compression has quantized.

Invariant: every pixel of padding is within its quantization error of one value. Noise moves a share of the
sky's pixels out of that range, so sky fills only small blocks, and has outliers between them. A region whose
noise the quantization may have removed is ambiguous: it is masked with a warning, or searched with a flag.
See journal/bugs/subtraction/k178-quiet-sky-masked.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from polaris_relay.pipeline.morphology import (
    Box,
    Mask,
    close_mask,
    erode_mask,
    flag_enclosed_pixels,
    label_components,
    open_mask,
)
from polaris_relay.plugin.interface import Pixels

RUN_ERROR_FACTOR = 1.25
"""A sky pixel at the end of a run can narrow the run's range until that excludes the padding's value."""
DISJOINT_ERROR_FACTOR = 0.99
"""Without dithering, the full ranges of adjacent quantization levels share a value."""
_ROUNDING_ERROR_FACTOR = 1.0002
NEAR_ERROR_FACTOR = 3
"""An outlier is near if it is at most one quantization step out of range."""
_MAX_CHANCE_PROBABILITY = 1e-7
"""That sky fills a block at a given position."""
_MIN_BLOCK_AREA = 2
_PRIOR_OUTLIER_COUNT = 16
"""Keeps a few stray pixels in padding from passing for a sample of the sky."""
_CORE_AREA_RATIO = 8
"""A region needs a core of this many blocks. Sky that fills a core by chance has many blocks around it."""
_NOISE_RADIUS = 2
_SOURCE_RADIUS = 16
_MIN_OUTLIER_COUNT = 4
_MIN_NOISE_SHARE = 1e-3
_MIN_SOURCE_ASYMMETRY = 10
"""Outliers above the range for each one below it. Noisy sky between two padded regions has both."""
_MAX_UNREPORTED_AREA = 128
"""If padding of this many pixels would pass for sky, the alerts there are flagged."""
_MAX_SKY_VALUE_COUNT = 4
"""Bounds the time for quiet sky with a gradient, which has cores at every level."""
_SAMPLE_COUNT = 200_000
_PROBED_RUN_COUNT = 32
_PROBE_RADIUS = 128
_MIN_PROBED_IMAGE_SIZE = _PROBED_RUN_COUNT * (2 * _PROBE_RADIUS) ** 2
"""A larger image is searched for a value only if one of its longest runs has a core nearby."""
_MAX_NAMED_BOX_COUNT = 8
_TILE_PIXELS = 32
_SKY_TILE_PERCENTILE = 75
_MAX_CHANCE_BLOCK_COUNT = 1e-4
"""The expected number of blocks in an image without padding."""


def _find_blocks(is_in_range: Mask, area: int) -> Mask:
    """Return the squares, and then the remaining rows and columns, that have `area` pixels in range."""
    blocks = open_mask(is_in_range, (math.ceil(math.sqrt(area)),) * 2)
    remainder = is_in_range & ~blocks
    return blocks | open_mask(remainder, (1, area)) | open_mask(remainder, (area, 1))


def _find_cores(is_in_range: Mask, block_area: int) -> Mask:
    area, cores = _CORE_AREA_RATIO * block_area, np.zeros_like(is_in_range)
    for exponent in (0, 0.25, 0.5, 0.75, 1):
        height = round(area**exponent)
        cores |= open_mask(is_in_range, (height, math.ceil(area / height)))
    return cores


def _compute_block_area(is_in_range: Mask, is_outlier: Mask) -> int:
    """Return an area that the sky does not fill by chance. The neighbors of outliers are its sample."""
    neighbor_count = np.count_nonzero(is_outlier[:, :-2] & is_in_range[:, 2:])
    share = neighbor_count / (np.count_nonzero(is_outlier) + _PRIOR_OUTLIER_COUNT) or _MAX_CHANCE_PROBABILITY
    return max(math.ceil(math.log(_MAX_CHANCE_PROBABILITY, share)), _MIN_BLOCK_AREA)


def find_improbable_blocks(is_equal: Mask) -> Mask:
    """Return the blocks of `is_equal` that a sky of few distinct values does not fill by chance."""
    height, width = (length // _TILE_PIXELS for length in is_equal.shape)
    tiles = is_equal[: height * _TILE_PIXELS, : width * _TILE_PIXELS]
    shares = tiles.reshape(height, _TILE_PIXELS, width, _TILE_PIXELS).mean(axis=(1, 3))
    if (shares := shares[(shares > 0) & (shares < 1)]).size == 0:
        return np.zeros_like(is_equal)
    # Sources lower the share of a tile, so most tiles understate that of the sky.
    share = float(np.percentile(shares, _SKY_TILE_PERCENTILE))
    return _find_blocks(is_equal, math.ceil(math.log(_MAX_CHANCE_BLOCK_COUNT / is_equal.size, share)))


def _compare_with_range(pixels: Pixels, errors: Pixels, low: float, high: float) -> tuple[Mask, int]:
    """Return the pixels whose value may have been between `low` and `high`, and their block area."""
    distances = np.abs(pixels - np.clip(pixels, low, high))
    is_in_range = distances <= RUN_ERROR_FACTOR * errors
    is_near = distances <= NEAR_ERROR_FACTOR * errors
    return is_in_range, _compute_block_area(distances <= errors, is_near & ~is_in_range)


def _find_common_value(values: Pixels, errors: Pixels) -> np.float32:
    """Return the original value that the most `values` can have had."""
    step = len(values) // _SAMPLE_COUNT + 1
    lows, highs = (np.sort(values[::step].astype(np.float64) + sign * errors[::step]) for sign in (-1, 1))
    ended_counts = np.searchsorted(highs, lows)
    index = np.argmax(np.arange(len(lows)) - ended_counts)
    return np.float32((lows[index] + highs[ended_counts[index]]) / 2)


def _shows_source(region: Mask, offsets: Pixels, errors: Pixels) -> bool:
    holes = erode_mask(close_mask(region, _SOURCE_RADIUS), _NOISE_RADIUS) & ~region
    offsets, errors = offsets[holes], errors[holes]
    above_count, below_count = (
        np.count_nonzero((values > errors) & (values <= NEAR_ERROR_FACTOR * errors))
        for values in (offsets, -offsets)
    )
    return bool(above_count >= _MIN_OUTLIER_COUNT + _MIN_SOURCE_ASYMMETRY * below_count)


def describe_masked_boxes(boxes: list[Box]) -> str:
    return (
        f"no sensitivity in {_describe_boxes(boxes)}: a region without noise or sources is masked as "
        "padding, but may be sky whose noise lossy compression has removed"
    )


def _describe_boxes(boxes: list[Box]) -> str:
    if len(boxes := sorted(set(boxes))) > _MAX_NAMED_BOX_COUNT:
        tops, bottoms, lefts, rights = zip(*boxes, strict=True)
        return (
            f"{len(boxes)} parts of {_describe_boxes([(min(tops), max(bottoms), min(lefts), max(rights))])}"
        )
    return ", ".join(f"x={left}..{right} y={top}..{bottom}" for top, bottom, left, right in boxes)


class QuantizedImage:
    def __init__(self, pixels: Pixels, errors: Pixels, is_dithered: bool) -> None:
        """`errors` has the largest quantization error of each of `pixels`."""
        self._pixels, self._errors, self._is_dithered = pixels, errors, is_dithered
        self.masked_boxes: list[Box] = []
        """Regions that are masked, and may be sky."""
        self.searched_boxes: list[Box] = []
        """Regions that are not masked, and may hold padding."""
        self._sky_value_count = 0

    def mask_padding(self, low: float, high: float, run_starts: NDArray[np.int64]) -> None:
        """Set the padding whose value is between about `low` and `high` to NaN.

        `run_starts` has a flat index in each run of that value, longest run first.
        """
        if self._pixels.size > _MIN_PROBED_IMAGE_SIZE and not self._probe_runs(low, high, run_starts):
            return
        if (value := self._find_fill_value(low, high)) is not None:
            self._mask_regions(self._pixels - value, 0, 0, 0)

    def _probe_runs(self, low: float, high: float, run_starts: NDArray[np.int64]) -> bool:
        """Return whether a core lies near one of the longest runs. If not, report coarse sky."""
        pixels, errors, step = self._pixels, self._errors, self._pixels.size // _MIN_PROBED_IMAGE_SIZE
        _, area = _compare_with_range(pixels[::step], errors[::step], low, high)
        radius = max(_PROBE_RADIUS, _CORE_AREA_RATIO * area)
        for start in run_starts[:_PROBED_RUN_COUNT].tolist():
            row, column = divmod(start, pixels.shape[1])
            window = np.s_[max(row - radius, 0) : row + radius, max(column - radius, 0) : column + radius]
            is_in_range, _ = _compare_with_range(pixels[window], errors[window], low, high)
            if _find_cores(is_in_range, area).any():
                return True
        self._report_coarse_sky((0, pixels.shape[0] - 1, 0, pixels.shape[1] - 1), area)
        return False

    def _find_fill_value(self, low: float, high: float) -> np.float32 | None:
        pixels, errors = self._pixels, self._errors
        is_in_range, area = _compare_with_range(pixels, errors, low, high)
        box = 0, pixels.shape[0] - 1, 0, pixels.shape[1] - 1
        if area > _MIN_BLOCK_AREA and self._sky_value_count >= _MAX_SKY_VALUE_COUNT:
            self.searched_boxes.append(box)
            return None
        self._report_coarse_sky(box, area)
        if not (cores := _find_cores(is_in_range, area)).any():
            return None
        self._sky_value_count += area > _MIN_BLOCK_AREA
        values, errors = pixels[cores], errors[cores]
        estimate = _find_common_value(values, DISJOINT_ERROR_FACTOR * errors)
        is_close = np.abs(values - estimate) <= RUN_ERROR_FACTOR * errors
        return _find_common_value(values[is_close], errors[is_close])

    def _report_coarse_sky(self, box: Box, block_area: int) -> None:
        if _CORE_AREA_RATIO * block_area > _MAX_UNREPORTED_AREA:
            self.searched_boxes.append(box)

    def _mask_regions(self, offsets: Pixels, top: int, left: int, min_area: int) -> None:
        """`offsets` are pixels from (`left`, `top`) less the padding's value; NaN where not to be tested."""
        window = np.s_[top : top + offsets.shape[0], left : left + offsets.shape[1]]
        pixels, errors = self._pixels[window], _ROUNDING_ERROR_FACTOR * self._errors[window]
        is_in_range = np.abs(offsets) <= errors
        is_outlier = (np.abs(offsets) <= NEAR_ERROR_FACTOR * errors) & ~is_in_range
        area = max(_compute_block_area(is_in_range, is_outlier), min_area)
        self._report_coarse_sky((top, top + pixels.shape[0] - 1, left, left + pixels.shape[1] - 1), area)
        if not (cores := _find_cores(is_in_range, area)).any():
            return
        labels, boxes = label_components(close_mask(_find_blocks(is_in_range, area) | cores, _NOISE_RADIUS))
        # Sky between two padded regions has outliers too, but they are not isolated.
        is_isolated = is_outlier & flag_enclosed_pixels(is_in_range)
        for label in np.flatnonzero(np.bincount(labels[cores])):
            first_row, last_row, first_column, last_column = boxes[label]
            window = np.s_[first_row : last_row + 1, first_column : last_column + 1]
            box = top + first_row, top + last_row, left + first_column, left + last_column
            region = labels[window] == label
            outlier_count = np.count_nonzero(erode_mask(region, _NOISE_RADIUS) & is_isolated[window])
            has_noise = outlier_count >= max(_MIN_OUTLIER_COUNT, _MIN_NOISE_SHARE * int(region.sum()))
            if has_noise and self._is_dithered:
                # This sky is quieter than the rest, so padding that touches it takes larger blocks.
                self._mask_regions(np.where(region, offsets[window], np.nan), box[0], box[2], 2 * area)
                continue
            region &= is_in_range[window]
            # Zero is the usual fill value, and no sky of this image is near it.
            is_zero_fill = (
                area == _MIN_BLOCK_AREA and (np.abs(pixels[window]) <= errors[window])[region].all()
            )
            if outlier_count >= _MIN_OUTLIER_COUNT or not (self._is_dithered or is_zero_fill):
                is_sky = has_noise or _shows_source(region, offsets[window], errors[window])
                (self.searched_boxes if is_sky else self.masked_boxes).append(box)
                if is_sky:
                    continue
            pixels[window][region] = np.nan
