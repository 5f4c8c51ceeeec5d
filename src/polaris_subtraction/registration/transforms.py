"""Maps from science pixels to reference pixels."""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polaris_relay.plugin.interface import Image
from polaris_subtraction.matching import ALIGNMENT_TOLERANCE_PIXELS
from polaris_subtraction.stars import get_positions
from polaris_subtraction.surfaces import Points, Shape, fit_polynomial

Transform = Callable[[Points], Points]

_GRID_POINTS_PER_AXIS = 12
_DISTORTION_DEGREE = 5
_MIN_COSINE = 1e-3


class PixelSize(NamedTuple):
    width: float
    height: float
    area: float


def create_grid(shape: Shape) -> Points:
    """Return points that cover an image of `shape` evenly, including its corners."""
    y, x = (np.linspace(-0.5, length - 0.5, _GRID_POINTS_PER_AXIS) for length in shape)
    return np.asarray(x + 1j * y[:, None]).ravel()


def flag_inside(points: Points, shape: Shape) -> NDArray[np.bool_]:
    return (points.real > -1) & (points.real < shape[1]) & (points.imag > -1) & (points.imag < shape[0])


def get_translation(transform: Transform, shape: Shape) -> NDArray[np.float64] | None:
    """Return science position minus reference position, if that is the same all over the image."""
    offsets = (grid := create_grid(shape)) - transform(grid)
    mean = offsets.mean()
    is_constant = np.abs(offsets - mean).max() < ALIGNMENT_TOLERANCE_PIXELS
    return np.array([mean.real, mean.imag]) if is_constant else None


def measure_pixel_size(transform: Transform, shape: Shape) -> PixelSize:
    """Return the size of a science pixel in reference pixels."""
    grid = create_grid(shape)
    along_x, along_y = (transform(grid + step) - transform(grid) for step in (1, 1j))
    area = (along_x.conjugate() * along_y).imag
    return PixelSize(*np.median(np.abs([along_x, along_y, area]), axis=1).tolist())


def add_transforms(first: Transform, second: Transform) -> Transform:
    return lambda points: first(points) + second(points)


def fit_affine(sources: Points, targets: Points) -> Transform:
    def list_terms(points: Points) -> NDArray[Any]:
        return np.column_stack([np.ones(len(points)), points.real, points.imag])

    coefficients = np.linalg.pinv(list_terms(sources)) @ targets
    return lambda points: list_terms(points) @ coefficients


def compute_directions(image: Image, points: Points) -> NDArray[np.float64]:
    """Return the ICRS unit vector of each of `points`."""
    ra, dec = np.radians(image.compute_sky_positions(get_positions(points))).T
    return np.column_stack([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)])


def create_wcs_transform(science: Image, reference: Image) -> Transform | None:
    """Return the transform that the two WCS solutions give, or None unless both are usable."""
    shape = science.pixels.shape
    grid, reference_grid = create_grid(shape), create_grid(reference.pixels.shape)
    directions = np.array([compute_directions(science, grid), compute_directions(reference, reference_grid)])
    if not np.isfinite(directions).all():
        return None
    # The first principal axis points to the reference's center, and the other two span its tangent plane.
    depth, u, v = np.moveaxis(directions @ np.linalg.svd(directions[1], full_matrices=False).Vh.T, -1, 0)
    science_plane, reference_plane = (u + 1j * v) / np.maximum(depth * np.sign(depth[1, 0]), _MIN_COSINE)
    science_plane[depth[0] * depth[1, 0] < 0] = 1 / _MIN_COSINE  # The far hemisphere has no projection.
    to_undistorted = fit_affine(reference_plane, reference_grid)
    undistorted = to_undistorted(reference_plane)
    distortion = fit_polynomial(
        undistorted, reference_grid - undistorted, _DISTORTION_DEGREE, reference.pixels.shape
    )
    linear = fit_affine(grid, targets := to_undistorted(science_plane))
    project = add_transforms(linear, fit_polynomial(grid, targets - linear(grid), _DISTORTION_DEGREE, shape))
    return lambda points: (projected := project(points)) + distortion(projected)
