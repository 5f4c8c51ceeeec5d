"""The sky that an image extension covers, and the size of its pixels there."""

from typing import NamedTuple

import numpy as np

from polaris_relay.model.batch import Corners, Footprint
from polaris_relay.model.detector_maps import (
    CORNER_ORDER,
    LATTICE_SIDE,
    create_lattice,
    interpolate_lattice,
    project_positions,
)
from polaris_relay.pipeline.fits.astrometry import compute_sky_positions
from polaris_relay.pipeline.fits.calibration import Column, FileImage, compute_separations_arcseconds
from polaris_relay.pipeline.fits.world_coordinates import Coordinates

_UNIT_CORNERS = np.array([(0, 0), (1, 0), (1, 1), (0, 1)])
_MAX_PIXEL_ASPECT_RATIO = 1.1
_MAX_CURVATURE_PIXELS = 1.0
_LATTICE = create_lattice()
_CORNER_INDEXES = np.array([0, LATTICE_SIDE - 1, -1, -LATTICE_SIDE])


class Outline(NamedTuple):
    corners: Corners | None
    sky_lattice: Corners | None = None
    curvature_pixels: float = 0.0
    """With `sky_lattice`, the largest error of an interpolation between `corners`."""


def _convert_to_tuples(world: Coordinates) -> Corners:
    return tuple(map(tuple, world.tolist()))


class SkyMapping:
    """Locates the pixels of `image`: through the reference's WCS if that is registered, else by its own."""

    def __init__(
        self,
        image: FileImage,
        reference: FileImage | None = None,
        reference_corners: Coordinates | None = None,
        reference_lattice: Coordinates | None = None,
    ) -> None:
        self._image, self._reference, self._reference_corners = image, reference, reference_corners
        self._reference_lattice = reference_lattice
        self._size = np.array(image[1].axes[:2], np.float64)

    def _locate_pixels(self, pixels: Coordinates) -> Coordinates:
        if self._reference is not None and self._reference_corners is not None:
            u, v = ((pixels + 0.5) / self._size).T
            weights = np.column_stack([(1 - u) * (1 - v), u * (1 - v), u * v, (1 - u) * v])
            positions = weights @ self._reference_corners
            if self._reference_lattice is not None:
                points = interpolate_lattice(self._reference_lattice @ np.array([1, 1j]), u + 1j * v)
                positions = np.column_stack([points.real, points.imag])
            world = compute_sky_positions(*self._reference, positions)
            if np.isfinite(world).all():
                return world
        return compute_sky_positions(*self._image, pixels)

    def find_corners(self, box: Column | None = None) -> Corners | None:
        """Locate `box`, which is (x_min, y_min, x_max, y_max) in pixels, or else the whole image."""
        start, size = (-0.5, self._size) if box is None else (box[:2], box[2:] - box[:2])
        world = self._locate_pixels(_UNIT_CORNERS * size + start)
        return _convert_to_tuples(world) if np.isfinite(world).all() else None

    def find_outline(self) -> Outline:
        world = self._locate_pixels(np.column_stack([_LATTICE.real, _LATTICE.imag]) * self._size - 0.5)
        if not np.isfinite(world).all():
            return Outline(self.find_corners())
        points = project_positions(np.vstack([world[len(world) // 2], world]))[1:]
        corners = points[_CORNER_INDEXES]
        error = np.abs(interpolate_lattice(corners[CORNER_ORDER], _LATTICE) - points).max()
        curvature = float(error / (np.abs(corners[[1, 3]] - corners[0]) / self._size).min())
        outline = Outline(_convert_to_tuples(world[_CORNER_INDEXES]))
        if not _MAX_CURVATURE_PIXELS < curvature < np.inf:
            return outline
        return Outline(outline.corners, _convert_to_tuples(world), curvature)

    def normalize_box(self, box: Column) -> tuple[float, ...]:
        """Convert (x_min, y_min, x_max, y_max) from pixels to fractions of the image's width and height."""
        return tuple(((box.reshape(2, 2) + 0.5) / self._size).ravel().tolist())

    def convert_to_arcseconds(self, pixels: Coordinates, distances: Column) -> Column:
        """Convert `distances` from `pixels`. They have no direction, so non-square pixels give NaN."""
        points = np.concatenate([pixels + offset for offset in ((0, 0), (1, 0), (0, 1))])
        centers, *neighbors = np.split(self._locate_pixels(points), 3)
        widths, heights = (compute_separations_arcseconds(centers, neighbor) for neighbor in neighbors)
        is_square = np.maximum(widths, heights) <= _MAX_PIXEL_ASPECT_RATIO * np.minimum(widths, heights)
        return np.where(is_square, distances * np.sqrt(widths * heights), np.nan)


def create_stated_footprint(extension: str | None, *images: FileImage) -> Footprint:
    """Return the footprint of the first of `images` that has a WCS."""
    for image in images:
        if (outline := SkyMapping(image).find_outline()).corners:
            return Footprint(extension, outline.corners, sky_lattice=outline.sky_lattice)
    return Footprint(extension)
