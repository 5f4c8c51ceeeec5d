"""Circles and convex polygons on the sky. Angles are in degrees, and edges are great circles."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Circle = tuple[float, float, float]
"""The ra, dec and radius."""
_Floats = NDArray[np.float64]


def convert_to_vectors(points: Any) -> _Floats:
    """Return the unit vector of each (ra, dec) in the last axis of `points`."""
    ra, dec = np.moveaxis(np.radians(points), -1, 0)
    return np.stack([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)], axis=-1)


def compute_separations(vectors: _Floats, other_vectors: _Floats) -> _Floats:
    chords = np.linalg.norm(vectors - other_vectors, axis=-1)
    return np.asarray(np.degrees(2 * np.arcsin(np.minimum(chords / 2, 1))))


def enclose_polygons(polygons: Any) -> _Floats:
    """Return a Circle that contains each of `polygons`, whose shape is (polygon_count, point_count, 2)."""
    vectors = convert_to_vectors(polygons)
    x, y, z = vectors.sum(axis=1).T
    centers = np.degrees([np.arctan2(y, x) % (2 * np.pi), np.arctan2(z, np.hypot(x, y))]).T
    radii = compute_separations(vectors, convert_to_vectors(centers)[:, None]).max(axis=1)
    return np.column_stack([centers, radii])


def _compute_edge_normals(polygons: Any) -> _Floats:
    """Return the normals that point into each polygon, whichever way its corners turn."""
    corners = convert_to_vectors(polygons)
    normals = np.cross(corners, np.roll(corners, -1, axis=-2) - corners)
    orientations = np.sign((normals.sum(axis=-2) * corners.sum(axis=-2)).sum(axis=-1))
    return np.asarray(normals * orientations[..., None, None])


def flag_in_box(corners: Any, box: tuple[float, ...], vectors: _Floats) -> NDArray[np.bool_]:
    """`box` is (x_min, y_min, x_max, y_max), where the four `corners` are (0, 0), (1, 0), (1, 1), (0, 1)."""
    points = convert_to_vectors(corners)
    # The sines of the distances to the edges y=0, x=1, y=1 and x=0, and their values at the opposite edges.
    normals = _compute_edge_normals(corners)
    extents = (normals * (np.roll(points, 1, 0) + np.roll(points, 2, 0)) / 2).sum(axis=1)
    return np.asarray(
        (vectors @ normals.T / extents >= (box[1], 1 - box[2], 1 - box[3], box[0])).all(axis=-1)
    )


def flag_contained(polygons: Any, vectors: _Floats) -> NDArray[np.bool_]:
    """Return whether each polygon contains one vector, or whether one polygon contains each of `vectors`."""
    products = _compute_edge_normals(polygons) @ vectors.T
    return np.asarray((products > 0).all(axis=-1 if vectors.ndim == 1 else 0))
