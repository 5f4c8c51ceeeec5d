"""A HEALPix index of the positions of alerts, which all watch lists and regions share.

Invariant: a circle whose radius is at most `MAX_RADII[i]` lies within the cell of its center at `ORDERS[i]`
and that cell's neighbors. The index only proposes candidates, so it cannot change a result. A DistanceMap
only removes candidates that cannot match.
"""

import math
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway.columns import compute_unit_vectors
from polaris_relay.gateway_api.sky_selections import MAX_ORDER

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]

ORDERS = np.array([16, 14, 12, 10, 8, 6, 4, 1])
MAX_RADII = np.degrees(0.6 / 2.0**ORDERS)
"""In degrees. Opposite edges of the narrowest cell are about 0.69 / 2**order radians apart."""
_MAP_REACH = 7
"""The largest distance that a DistanceMap records, in pixels."""
_MAP_PIXELS_PER_ALERT = 400
_MAX_MAP_SIDE = 2048
_MIN_PIXEL_SIZE = 1e-7
"""In radians. Far above the rounding error of a projection."""


def compute_cells(ra: Floats, dec: Floats) -> Integers:
    """Return the nested index at MAX_ORDER of each position, which is in degrees."""
    from astropy.coordinates import Latitude, Longitude
    from cdshealpix.nested import lonlat_to_healpix

    if not len(ra):
        return np.empty(0, np.int64)
    cells = lonlat_to_healpix(Longitude(ra, "deg"), Latitude(dec, "deg"), MAX_ORDER, num_threads=1)
    return np.asarray(cells, np.int64)


class Neighborhoods(NamedTuple):
    """The alerts in or beside `cells[i]` are `alert_indexes[offsets[i] : offsets[i + 1]]`."""

    cells: Integers
    offsets: NDArray[np.int32]
    alert_indexes: NDArray[np.int32]


class DistanceMap:
    """For each pixel of a plane, a lower bound of the distance to the nearest alert.

    Neither the orthographic projection nor clipping to the map makes a distance longer, so the bound holds
    for the chord between any two positions on the sphere.
    """

    def __init__(self, unit_vectors: Floats) -> None:
        """`unit_vectors` has a finite row for each alert, and at least one."""
        axes = np.linalg.svd(unit_vectors[:1])[2][1:]  # Perpendicular to the first alert.
        points = np.einsum("ij,kj->ki", unit_vectors, axes)
        side = min(math.isqrt(_MAP_PIXELS_PER_ALERT * len(unit_vectors)), _MAX_MAP_SIDE)
        pixel_size = max(float(np.ptp(points, axis=1).max()) / side, _MIN_PIXEL_SIZE)
        self._side = side + 2 * _MAP_REACH + 4
        self._axes = np.pad(axes / pixel_size, ((0, 0), (0, 1)))
        self._origin = points.min(axis=1, keepdims=True) / pixel_size - _MAP_REACH - 2
        self._squared_pixel_size = 0.999 * pixel_size**2  # The factor covers rounding.
        offsets = np.arange(-_MAP_REACH, _MAP_REACH + 1)
        squared_gaps = np.maximum(np.abs(offsets) - 1, 0) ** 2
        squared_distances = np.add.outer(squared_gaps, squared_gaps)
        pixel_offsets = np.add.outer(offsets * self._side, offsets)
        self._squared_distances = np.full(self._side**2, _MAP_REACH**2, np.uint8)
        pixels = np.sort(self._locate_pixels(np.pad(unit_vectors, ((0, 0), (0, 1)))))[:, None]
        for value in np.unique(squared_distances[squared_distances < _MAP_REACH**2])[::-1]:
            self._squared_distances[pixels + pixel_offsets[squared_distances == value]] = value

    def _locate_pixels(self, circles: Floats) -> Integers:
        points = self._axes @ circles.T
        points -= self._origin
        rows, columns = points.clip(0, self._side - 1, out=points).astype(np.int32)
        rows *= self._side
        pixels: Integers = np.add(rows, columns, dtype=np.int64)
        return pixels

    def find_candidates(self, circles: Floats) -> Integers:
        """Return the rows of `circles` (unit vector and squared chord) that may contain an alert."""
        bounds = self._squared_distances.take(self._locate_pixels(circles))
        return np.flatnonzero(bounds * self._squared_pixel_size <= circles[:, 3])


class SkyIndex:
    def __init__(self, ra: Floats, dec: Floats) -> None:
        """Positions are in degrees. One with NaN, which is null, matches nothing."""
        self.alert_count = len(ra)
        self._ra, self._dec = ra, dec
        self._neighborhoods: dict[int, Neighborhoods] = {}

    @cached_property
    def unit_vectors(self) -> Floats:
        """Shape (alert_count, 3)."""
        with np.errstate(invalid="ignore"):
            return compute_unit_vectors(self._ra, self._dec).T.copy()

    @cached_property
    def sorted_cells(self) -> tuple[Integers, Integers]:
        """The ascending cells at MAX_ORDER of the alerts that have a position, and those alerts' indexes."""
        indexes = np.flatnonzero(np.isfinite(self._ra) & (np.abs(self._dec) <= 90))
        cells = compute_cells(self._ra[indexes], self._dec[indexes])
        permutation = np.argsort(cells)
        return cells[permutation], indexes[permutation]

    @cached_property
    def distance_map(self) -> DistanceMap:
        """At least one alert must have a position."""
        return DistanceMap(self.unit_vectors[self.sorted_cells[1]])

    def get_neighborhoods(self, order: int) -> Neighborhoods:
        """At least one alert must have a position."""
        from cdshealpix.nested import neighbours

        if order not in self._neighborhoods:
            cells, indexes = self.sorted_cells
            neighbors = neighbours(cells >> 2 * (MAX_ORDER - order), order, num_threads=1).T.ravel()
            permutation = np.argsort(neighbors, kind="stable")
            # A neighbor that does not exist is -1. The difference from -1 omits it from `offsets`.
            neighbors = neighbors[permutation]
            offsets = np.flatnonzero(np.diff(neighbors, prepend=-1, append=-2)).astype(np.int32)
            self._neighborhoods[order] = Neighborhoods(
                neighbors[offsets[:-1]], offsets, indexes[permutation % len(indexes)].astype(np.int32)
            )
        return self._neighborhoods[order]
