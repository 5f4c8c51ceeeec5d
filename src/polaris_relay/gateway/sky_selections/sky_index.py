"""Indexes of the positions of alerts, which all watch lists and regions share.

Invariants:
- A circle whose radius is at most `MAX_RADII[i]` lies within the HEALPix cell of its center at `ORDERS[i]`
  and that cell's neighbors.
- An AlertGrid only proposes candidates, so it cannot change a result.
"""

import math
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway.columns import compute_unit_vectors
from polaris_relay.gateway_api.sky_selections import MAX_ORDER

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]

ORDERS = np.array([16, 14, 12, 10, 8, 6, 4, 1])
MAX_RADII = np.degrees(0.6 / 2.0**ORDERS)
"""In degrees. Opposite edges of the narrowest cell are about 0.69 / 2**order radians apart."""
_GRID_CELLS_PER_ALERT = 32
_MIN_GRID_SIDE, _MAX_GRID_SIDE = 4, 1024


def compute_cells(ra: Floats, dec: Floats) -> Integers:
    """Return the nested index at MAX_ORDER of each position, which is in degrees."""
    from astropy.coordinates import Latitude, Longitude
    from cdshealpix.nested import lonlat_to_healpix

    if not len(ra):
        return np.empty(0, np.int64)
    cells = lonlat_to_healpix(Longitude(ra, "deg"), Latitude(dec, "deg"), MAX_ORDER, num_threads=1)
    return np.asarray(cells, np.int64)


class AlertGrid:
    """Lists in each cell of a plane the alerts that a circle with its center there may contain.

    The grid wraps around, and thus suits one field as well as many that are far apart.
    """

    def __init__(self, points: Floats, indexes: Integers, max_radius_degrees: float) -> None:
        """`points` are the alerts at `indexes` in a projection that makes no distance longer."""
        self._reach = 1.001 * math.radians(max_radius_degrees)  # The factor covers rounding.
        side = 1 << math.isqrt(_GRID_CELLS_PER_ALERT * len(indexes)).bit_length() - 1
        self._side = min(max(side, _MIN_GRID_SIDE), _MAX_GRID_SIDE)
        self.bounds = points.min(axis=1) - self._reach, points.max(axis=1) + self._reach
        """Beyond these corners, a circle contains no alert."""
        rows, columns = self._locate_cells(points)
        steps = np.arange(-1, 2)[:, None]  # A cell is as wide as the largest radius.
        rows, columns = rows + steps & self._side - 1, columns + steps & self._side - 1
        cells = (rows[:, None] * self._side + columns).ravel()
        self.alert_indexes = np.sort(cells << 32 | np.tile(indexes, 9)).astype(np.int32)
        self._offsets = np.bincount(cells + 1, minlength=self._side**2 + 1).cumsum(dtype=np.int32)

    def _locate_cells(self, points: Floats) -> Integers:
        cells: Integers = ((points - self.bounds[0][:, None]) * (1 / self._reach)).astype(np.int64)
        cells &= self._side - 1
        return cells

    def find_members(self, points: Floats) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
        """Return for each of `points` the start and the stop of its candidates in `alert_indexes`."""
        cells, columns = self._locate_cells(points)
        cells *= self._side
        cells += columns
        return self._offsets.take(cells), self._offsets[1:].take(cells)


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
    def padded_vectors(self) -> Floats:
        """Shape (alert_count, 4), like that of circles. numpy is much faster with contiguous operands."""
        return np.pad(self.unit_vectors, ((0, 0), (0, 1)))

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

    @cached_property
    def _axes(self) -> Floats:
        """Two unit vectors perpendicular to the first alert, with a zero for the radius of a circle."""
        return np.pad(np.linalg.svd(self.unit_vectors[self.located_indexes[:1]])[2][1:], ((0, 0), (0, 1)))

    def project_circles(self, circles: Floats) -> Floats:
        """Return the orthographic projection of the centers. At least one alert must have a position."""
        return self._axes @ circles.T

    def get_grid(self, order: int) -> AlertGrid:
        """Return the grid for the circles of `order`. At least one alert must have a position."""
        if order not in self._grids:
            max_radius = MAX_RADII[ORDERS.tolist().index(order)]
            points = self._axes[:, :3] @ self.unit_vectors[self.located_indexes].T
            self._grids[order] = AlertGrid(points, self.located_indexes, max_radius)
        return self._grids[order]
