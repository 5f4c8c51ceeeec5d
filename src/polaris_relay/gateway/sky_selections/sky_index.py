"""A HEALPix index of the positions of alerts, which all watch lists and regions share.

Invariant: a circle whose radius is at most `MAX_RADII[i]` lies within the cell of its center at `ORDERS[i]`
and that cell's neighbors. The index only proposes candidates, so it cannot change a result.
"""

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
