"""Indexes of the positions of alerts, which all watch lists and regions share.

Invariants:
- A circle whose radius is at most `MAX_RADII[i]` lies within the HEALPix cell of its center at `ORDERS[i]`
  and that cell's neighbors. search.coverage, search.records and search.histories rely on it.
- An AlertGrid only proposes candidates, so it cannot change a result.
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
_GRID_CELLS_PER_ALERT = 16
"""At most. With twice as many, the masks no longer fit in the processor's cache."""
_SHARED_ORDER, _MAX_CROWDING = 12, 1.6
"""Smaller circles use the grid of this order too unless it is crowded, so that it stays in the cache."""
_MIN_GRID_SIDE, _MAX_GRID_SIDE = 4, 1024


def compute_cells(ra: Floats, dec: Floats) -> Integers:
    """Return the nested index at MAX_ORDER of each position, which is in degrees."""
    from astropy.coordinates import Latitude, Longitude
    from cdshealpix.nested import lonlat_to_healpix

    if not len(ra):
        return np.empty(0, np.int64)
    cells = lonlat_to_healpix(Longitude(ra, "deg"), Latitude(dec, "deg"), MAX_ORDER, num_threads=1)
    return np.asarray(cells, np.int64)


class AlertGrid(NamedTuple):
    """The alerts by their cell in an orthographic projection, which makes no distance longer.

    A cell is wider than the circles of its order, so each of those touches at most four. The grid wraps
    around, and thus suits one field as well as many that are far apart.
    """

    axes: tuple[float, ...]
    """Two vectors that project a unit vector to cell coordinates."""
    bounds: tuple[float, ...]
    """The minimum and maximum of each coordinate at which a circle can contain an alert."""
    cells_per_radian: float
    side: int
    masks: NDArray[np.uint16]
    """A cell has 4 by 4 parts, and a bit for each: whether a circle with its center there may contain an
    alert. Row n is for radii below n + 1 eighths of a cell."""
    offsets: NDArray[np.uint32]
    """The alerts of a cell are those from its offset up to the next in the two arrays below."""
    unit_vectors: Floats
    alert_indexes: Integers


def _create_grid(unit_vectors: Floats, indexes: Integers, max_radius_degrees: float) -> AlertGrid:
    """`indexes` selects at least one of `unit_vectors`, and only finite ones."""
    from polaris_relay.gateway.sky_selections.matching_loops import mark_parts

    unit_vectors, scale = unit_vectors[indexes], 0.499 / math.radians(max_radius_degrees)
    axes = scale * np.linalg.svd(unit_vectors[:1])[2][1:]  # Perpendicular to the first alert.
    points = axes @ unit_vectors.T
    side = 1 << math.isqrt(_GRID_CELLS_PER_ALERT * len(indexes)).bit_length() - 1
    side = min(max(side, _MIN_GRID_SIDE), _MAX_GRID_SIDE)
    rows, columns = np.floor(points).astype(np.int64) & side - 1
    cells = rows * side + columns
    offsets = np.bincount(cells + 1, minlength=side**2 + 1).cumsum(dtype=np.uint32)
    bounds = np.column_stack((points.min(axis=1) - 1, points.max(axis=1) + 1))
    mark_parts(np.ascontiguousarray(points.T), side, masks := np.zeros((4, side**2), np.uint16))
    permutation = np.argsort(cells)
    values = tuple(axes.ravel().tolist()), tuple(bounds.ravel().tolist()), scale, side
    return AlertGrid(*values, masks, offsets, unit_vectors[permutation], indexes[permutation])


def _measure_crowding(grid: AlertGrid) -> float:
    """Return the mean number of alerts in the cell of an alert."""
    return float(np.square(np.diff(grid.offsets), dtype=np.float64).sum()) / len(grid.alert_indexes)


class SkyIndex:
    def __init__(self, ra: Floats, dec: Floats) -> None:
        """Positions are in degrees. One with NaN, which is null, matches nothing."""
        self.alert_count = len(ra)
        self._ra, self._dec = ra, dec
        self._grids: dict[int, AlertGrid] = {}

    @cached_property
    def unit_vectors(self) -> Floats:
        """Shape (alert_count, 3)."""
        with np.errstate(invalid="ignore"):
            return compute_unit_vectors(self._ra, self._dec).T.copy()

    @cached_property
    def located_indexes(self) -> Integers:
        """Those of the alerts that have a position."""
        return np.flatnonzero(np.isfinite(self._ra) & (np.abs(self._dec) <= 90))

    @cached_property
    def sorted_cells(self) -> tuple[Integers, Integers]:
        """The ascending cells at MAX_ORDER of the alerts that have a position, and those alerts' indexes."""
        indexes = self.located_indexes
        cells = compute_cells(self._ra[indexes], self._dec[indexes])
        permutation = np.argsort(cells)
        return cells[permutation], indexes[permutation]

    def get_grid(self, order: int) -> AlertGrid:
        """Return the grid for the circles of `order`. At least one alert must have a position."""
        if order not in self._grids:
            if (
                order > _SHARED_ORDER
                and _measure_crowding(shared := self.get_grid(_SHARED_ORDER)) < _MAX_CROWDING
            ):
                self._grids[order] = shared
            else:
                max_radius = MAX_RADII[ORDERS.tolist().index(order)]
                self._grids[order] = _create_grid(self.unit_vectors, self.located_indexes, max_radius)
        return self._grids[order]
