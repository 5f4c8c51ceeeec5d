"""The sky that an image extension covers, and the size of its pixels there."""

import numpy as np

from polaris_relay.model.batch import Corners
from polaris_relay.pipeline.fits.astrometry import compute_sky_positions
from polaris_relay.pipeline.fits.calibration import Column, FileImage, compute_separations_arcseconds
from polaris_relay.pipeline.fits.world_coordinates import Coordinates

_UNIT_CORNERS = np.array([(0, 0), (1, 0), (1, 1), (0, 1)])
_MAX_PIXEL_ASPECT_RATIO = 1.1


class SkyMapping:
    """Locates the pixels of `image`: through the reference's WCS if that is registered, else by its own."""

    def __init__(
        self,
        image: FileImage,
        reference: FileImage | None = None,
        reference_corners: Coordinates | None = None,
    ) -> None:
        self._image, self._reference, self._reference_corners = image, reference, reference_corners
        self._size = np.array(image[1].axes[:2], np.float64)

    def _locate_pixels(self, pixels: Coordinates) -> Coordinates:
        if self._reference is not None and self._reference_corners is not None:
            u, v = ((pixels + 0.5) / self._size).T
            weights = np.column_stack([(1 - u) * (1 - v), u * (1 - v), u * v, (1 - u) * v])
            world = compute_sky_positions(*self._reference, weights @ self._reference_corners)
            if np.isfinite(world).all():
                return world
        return compute_sky_positions(*self._image, pixels)

    def find_corners(self, box: Column | None = None) -> Corners | None:
        """Locate `box`, which is (x_min, y_min, x_max, y_max) in pixels, or else the whole image."""
        start, size = (-0.5, self._size) if box is None else (box[:2], box[2:] - box[:2])
        world = self._locate_pixels(_UNIT_CORNERS * size + start)
        return tuple(map(tuple, world.tolist())) if np.isfinite(world).all() else None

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


def find_stated_corners(*images: FileImage) -> Corners | None:
    """Return the corners of the first of `images` that has a WCS."""
    return next(filter(None, (SkyMapping(image).find_corners() for image in images)), None)
