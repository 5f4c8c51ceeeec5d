"""Locates a sky position on a detector whose edges may be curved, and in its mask of unsearched cells.

A point on a detector is the complex number x + iy, in fractions of its width and height. A lattice has a
square number of equally spaced points, row by row from 0 to 1 + 1j. Polynomials interpolate between them.
"""

import math
import zlib
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.batch import CellMask, Corners

Points = NDArray[np.complex128]

LATTICE_SIDE = 5
"""The polynomials then have the degree 4 along each axis."""
CORNER_ORDER = [0, 1, 3, 2]
"""Converts Corners to a lattice of 2 by 2 points."""
_MAX_MASK_BYTES = 2048
_MAX_EXTRAPOLATION = 0.1
_MAX_ITERATIONS = 30
_TOLERANCE = 1e-7


def create_lattice(side: int = LATTICE_SIDE) -> Points:
    steps = np.linspace(0, 1, side)
    return np.asarray(steps + 1j * steps[:, None]).ravel()


def trace_outline(lattice: Corners) -> Corners:
    """Return the outermost points of `lattice`, in order around it."""
    indexes = np.arange(len(lattice)).reshape(math.isqrt(len(lattice)), -1)
    sides = indexes[0, :-1], indexes[:-1, -1], indexes[-1, :0:-1], indexes[:0:-1, 0]
    return tuple(lattice[index] for index in np.concatenate(sides))


@cache
def _get_basis(side: int) -> NDArray[Any]:
    return np.linalg.inv(np.vander(np.linspace(0, 1, side)))


def interpolate_lattice(values: Points, points: Points) -> Points:
    side = math.isqrt(len(values))
    columns, rows = (np.vander(axis, side) @ _get_basis(side) for axis in (points.real, points.imag))
    return np.asarray((rows @ values.reshape(side, side) * columns).sum(axis=1))


def project_positions(positions: Any) -> Points:
    """Return the stereographic projection of (ra, dec) rows in degrees, around the first of them."""
    ra, dec = np.radians(positions).T
    cosines = np.cos(dec) * np.cos(ra - ra[0])
    north = np.sin(dec) * np.cos(dec[0]) - cosines * np.sin(dec[0])
    depth = np.sin(dec) * np.sin(dec[0]) + cosines * np.cos(dec[0])
    return np.asarray((np.cos(dec) * np.sin(ra - ra[0]) + 1j * north) / np.maximum(1 + depth, 1e-12))


def locate_position(lattice: Corners, position: tuple[float, float]) -> complex | None:
    """Return the point of `position`, or None if it is outside the detector with the sky `lattice`."""
    projected = project_positions([lattice[len(lattice) // 2], position, *lattice])
    target, values, step = projected[1], projected[2:], 1e-4
    point = create_lattice(math.isqrt(len(values)))[np.abs(values - target).argmin()]
    for _ in range(_MAX_ITERATIONS):  # Newton's method.
        value, *neighbors = interpolate_lattice(values, point + np.array([0, step, 1j * step])).tolist()
        slope_x, slope_y = ((neighbor - value) / step for neighbor in neighbors)
        if not (area := (slope_x.conjugate() * slope_y).imag):
            return None
        error = (target - value).conjugate()
        change = complex((error * slope_y).imag, -(error * slope_x).imag) / area
        point += change
        distance = max(abs(point.real - 0.5), abs(point.imag - 0.5))
        if abs(change) < _TOLERANCE:
            return complex(point) if distance < 0.5 else None
        if distance > 0.5 + _MAX_EXTRAPOLATION:
            return None
    return None


def encode_mask(is_flagged: NDArray[np.bool_]) -> CellMask | None:
    """Merge cells until the mask fits in _MAX_MASK_BYTES. Return None if no cell is flagged."""
    if not is_flagged.any():
        return None
    while len(data := zlib.compress(np.packbits(is_flagged).tobytes())) > _MAX_MASK_BYTES:
        for _ in range(2):
            # With an odd count, a cell can overlap two of the larger cells.
            count, merged_count = len(is_flagged), (len(is_flagged) + 1) // 2
            bounds = np.arange(merged_count + 1) * count
            is_merged = np.logical_or.reduceat(is_flagged, bounds[:-1] // merged_count)
            is_flagged = (is_merged | is_flagged[(bounds[1:] - 1) // merged_count]).T
    return CellMask(len(is_flagged), np.size(is_flagged, 1), data)


def is_masked(mask: CellMask, point: complex) -> bool:
    """`point` is inside the detector."""
    index = int(point.imag * mask.row_count) * mask.column_count + int(point.real * mask.column_count)
    return bool(zlib.decompress(mask.data)[index // 8] >> (7 - index % 8) & 1)
