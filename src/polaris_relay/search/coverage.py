"""The parts of the sky to which a cone, a watch list or a region confines a search.

Invariant: a coverage contains every alert that its source can pass. It only saves reads, and the stream's own
selector decides each alert.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from astropy import units
from astropy.coordinates import Latitude, Longitude
from cdshealpix.nested import neighbours
from mocpy import MOC
from numpy.typing import NDArray

from polaris_relay.gateway.filter_operations import match_cone
from polaris_relay.gateway.filters import AlertFilter
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.gateway.sky_selections.segments import RegionSegment, WatchlistSegment
from polaris_relay.gateway.sky_selections.sky_index import MAX_RADII, ORDERS, Integers, compute_cells
from polaris_relay.gateway_api.sky_selections import MAX_ORDER
from polaris_relay.model.batch import Corners
from polaris_relay.search.gaps import WHOLE_SKY_DEGREES, enclose_points

_CELLS_PER_RADIUS = 32
_MAX_DETAILED_POSITIONS = 50_000
_COARSE_ORDER = 7
"""The finest order for a longer watch list, which bounds its coverage at 196,608 cells."""


class Coverage(NamedTuple):
    """Ranges of cells at MAX_ORDER, which may overlap. Starts and exclusive stops are sorted separately."""

    starts: Integers
    stops: Integers

    def intersects(self, firsts: Integers, lasts: Integers) -> NDArray[np.bool_]:
        """Return whether each inclusive range has a covered cell."""
        return np.searchsorted(self.starts, lasts, "right") > np.searchsorted(self.stops, firsts, "right")


def _join_ranges(parts: Sequence[Integers]) -> Coverage:
    return Coverage(*np.sort(np.concatenate(parts, axis=1)))


def _cover_neighbors(cells: Integers, order: int) -> Integers:
    neighbors = neighbours(np.unique(cells), order, num_threads=1).ravel()
    cells = np.unique(neighbors[neighbors >= 0]).astype(np.int64)
    return np.array([cells, cells + 1]) << 2 * (MAX_ORDER - order)


def convert_cone(center: NDArray[np.float64], squared_chord: float) -> tuple[float, float, float]:
    """Return the ra, dec and radius in degrees of the arguments of `match_cone`."""
    x, y, z = center.ravel()
    radius = 2 * np.arcsin(min(1.0, np.sqrt(squared_chord) / 2))
    ra, dec, radius = np.degrees([np.arctan2(y, x), np.arctan2(z, np.hypot(x, y)), radius]).tolist()
    return ra, dec, radius


def find_cone_order(radius: Any) -> Any:
    """Return the finest order at which a cell and its neighbors contain a cone of up to MAX_RADII[-1]."""
    # The largest radius that an order admits halves from each order to the next.
    return np.minimum(ORDERS[0], ORDERS[-1] + np.log2(MAX_RADII[-1] / radius)).astype(int)


def _cover_cone(center: NDArray[np.float64], squared_chord: float) -> Integers | None:
    ra, dec, radius = convert_cone(center, squared_chord)
    return None if radius > MAX_RADII[-1] else cover_circle(ra, dec, radius)


def cover_circle(ra: float, dec: float, radius: float) -> Integers:
    """Return the starts and the stops of ascending, disjoint ranges. `radius` is at most MAX_RADII[-1]."""
    order, cells = int(find_cone_order(radius)), compute_cells(np.array([ra]), np.array([dec]))
    return _cover_neighbors(cells >> 2 * (MAX_ORDER - order), order)


def cover_filter(
    alert_filter: AlertFilter, cover_cone: Callable[..., Integers | None] = _cover_cone
) -> Coverage | None:
    """Return where the filter can be true, or None if its cones do not confine it."""
    stack: list[Any] = []
    for function, operand_count, arguments, _ in alert_filter.instructions:
        operands = [stack.pop() for _ in range(operand_count)]
        confined = [ranges for ranges in operands if ranges is not None]
        if function is match_cone:
            stack.append(cover_cone(*arguments))
        elif function is np.minimum:  # AND
            stack.append(
                min(confined, key=lambda ranges: np.sum(ranges[1] - ranges[0], dtype=float), default=None)
            )
        elif function is np.maximum and len(confined) == operand_count:  # OR
            stack.append(np.concatenate(confined, axis=1))
        else:
            stack.append(None)
    return None if stack[0] is None else _join_ranges(stack)


def cover_watchlist(segments: Sequence[WatchlistSegment]) -> Steps[Coverage]:
    is_long = sum(segment.row_count for segment in segments) > _MAX_DETAILED_POSITIONS
    cells_by_order = defaultdict(list)
    for segment in segments:
        for order, start, stop in segment.row_ranges:
            coarse_order = min(order, _COARSE_ORDER) if is_long else order
            cells_by_order[coarse_order].append(
                np.unique(segment.cells[start:stop] >> 2 * (order - coarse_order))
            )
            yield
    return _join_ranges(
        [_cover_neighbors(np.concatenate(cells), order) for order, cells in cells_by_order.items()]
    )


def cover_region(segments: Sequence[RegionSegment]) -> Coverage:
    return _join_ranges([segment.ranges for segment in segments])


def _choose_order(radius: float) -> int:
    return int(np.clip(math.ceil(math.log2(_CELLS_PER_RADIUS / math.radians(max(radius, 1e-5)))), 0, 24))


def create_circle(ra: float, dec: float, radius: float) -> Any:
    if radius >= WHOLE_SKY_DEGREES:
        return MOC.new_empty(0).complement()
    center = Longitude(ra, "deg"), Latitude(dec, "deg")
    return MOC.from_cone(*center, radius=max(radius, 1e-5) * units.deg, max_depth=_choose_order(radius))


def create_polygon(corners: Corners) -> Any:
    ra, dec = np.array(corners).T
    order = _choose_order(enclose_points(corners)[2])
    return MOC.from_polygon(Longitude(ra, "deg"), Latitude(dec, "deg"), max_depth=order)


def get_ranges(area: Any) -> Integers:
    return np.asarray(area.to_depth29_ranges, np.int64).reshape(-1, 2).T


def flag_near_circles(coverages: Sequence[Coverage], ra: Any, dec: Any, radii: Any) -> NDArray[np.bool_]:
    """Return whether each circle may overlap all of `coverages`."""
    is_near = np.ones(len(radii), np.bool_)
    orders = np.where(radii <= MAX_RADII[-1], find_cone_order(radii), -1)
    cells = compute_cells(ra, dec)
    for order in np.unique(orders[orders >= ORDERS[-1]]).tolist():
        shift, rows = 2 * (MAX_ORDER - order), orders == order
        firsts = neighbours(cells[rows] >> shift, order, num_threads=1).astype(np.int64) << shift
        for coverage in coverages:
            is_near[rows] &= coverage.intersects(firsts, firsts + (1 << shift) - 1).any(axis=1)
    return is_near
