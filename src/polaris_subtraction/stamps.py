"""Small science, reference and difference images around given positions."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.errors import InvalidInputError
from polaris_relay.plugin.interface import Image, Pixels
from polaris_subtraction.gaussian_filter import GaussianFilter
from polaris_subtraction.registration import align_by_headers, register_and_match
from polaris_subtraction.stars import get_points

_MARGIN = 8
"""Pixels around a stamp that the seeing-matching kernel reads."""
_INNER = (slice(_MARGIN, -_MARGIN),) * 2


def _extract_stamp(pixels: Pixels, x: int, y: int, size: int) -> Pixels:
    """Return a copy of the `size` x `size` pixels around (`x`, `y`), with NaN outside `pixels`."""
    left, top = x - size // 2, y - size // 2
    stamp = np.full((size, size), np.nan, np.float32)
    overlap = pixels[max(top, 0) : max(top + size, 0), max(left, 0) : max(left + size, 0)]
    stamp[max(-top, 0) :, max(-left, 0) :][: overlap.shape[0], : overlap.shape[1]] = overlap
    return stamp


def _subtract_level(stamp: Pixels, level: float) -> Pixels:
    return np.where(np.isfinite(stamp), stamp - level, 0)


class StampCutter:
    def __init__(self, science: Image, reference: Image) -> None:
        self._science = science
        try:
            self._reference, self._match = register_and_match(science, reference)
        except InvalidInputError:  # Another pipeline can have alerts in a pair without common stars.
            self._reference, self._match = align_by_headers(science, reference)

    def compute_sky_positions(self, positions: NDArray[np.float64]) -> NDArray[np.float64]:
        """Apply the reference's WCS to science (x, y) rows. NaN unless stars confirm the registration."""
        if not self._match.is_measured:
            return np.full(positions.shape, np.nan)
        return self._reference.compute_sky_positions(positions - self._match.offset)

    def cut_stamps(
        self, centers: NDArray[np.float64], side_pixels: int
    ) -> Iterator[tuple[Pixels, Pixels, Pixels]]:
        """Yield the science, reference and difference stamps around each integer (x, y) row of `centers`."""
        science, reference, match = self._science, self._reference, self._match
        shift, size = np.rint(match.offset), side_pixels + 2 * _MARGIN
        # The sharper image is blurred to the seeing of the other.
        science_filter = GaussianFilter(np.maximum(-match.excess_variance, 0), np.zeros(2))
        reference_filter = GaussianFilter(
            np.maximum(match.excess_variance, 0), match.offset - shift, match.flux_scale
        )
        factors = match.flux_variation(get_points(centers)) if match.flux_variation else np.ones(len(centers))
        for (x, y), factor in zip(centers.astype(int).tolist(), factors.astype(np.float32), strict=True):
            science_stamp = _extract_stamp(science.pixels, x, y, size)
            reference_stamp = _extract_stamp(reference.pixels, x - int(shift[0]), y - int(shift[1]), size)
            difference = science_filter.apply(_subtract_level(science_stamp, match.science_sky.level))
            difference -= factor * reference_filter.apply(
                _subtract_level(reference_stamp, match.reference_sky.level)
            )
            difference[~np.isfinite(science_stamp + reference_stamp)] = np.nan
            yield science_stamp[_INNER], reference_stamp[_INNER], difference[_INNER]
