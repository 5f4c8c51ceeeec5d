"""Cutouts: a fixed function of the science image, the reference and a position, whatever the pipeline."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from polaris_relay.fits.header import CardValue
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.pipeline.builtin import StampCutter
from polaris_relay.pipeline.cutout_format import CUTOUT_SIDE_PIXELS, encode_cutout
from polaris_relay.pipeline.cutout_types import CutoutPosition, Cutouts
from polaris_relay.pipeline.inputs import FilePair

_RADIUS = CUTOUT_SIDE_PIXELS // 2


def _create_wcs_cards(world: NDArray[np.float64]) -> dict[str, CardValue]:
    """Return a tangent projection from (ra, dec) of the central pixel and of the next pixels in x and y."""
    if not np.isfinite(world).all():
        return {}
    ra, dec = np.radians(world).T
    east = np.degrees(np.cos(dec) * np.sin(ra - ra[0]))
    north = np.degrees(np.sin(dec) * np.cos(dec[0]) - np.cos(dec) * np.sin(dec[0]) * np.cos(ra - ra[0]))
    cards: dict[str, CardValue] = {"RADESYS": "ICRS", "CTYPE1": "RA---TAN", "CTYPE2": "DEC--TAN"}
    for axis, steps in (1, east), (2, north):
        cards[f"CRPIX{axis}"], cards[f"CRVAL{axis}"] = _RADIUS + 1.0, float(world[0, axis - 1])
        cards[f"CD{axis}_1"], cards[f"CD{axis}_2"] = float(steps[1]), float(steps[2])
    return cards


def _cut_extension(files: FilePair, extension_index: int, centers: NDArray[np.float64]) -> list[Cutouts]:
    science, reference = files.read_numbered_images(extension_index)
    height, width = science.pixels.shape
    is_inside = ((centers >= -_RADIUS) & (centers < (width + _RADIUS, height + _RADIUS))).all(axis=1)
    if not is_inside.all():
        position = centers[~is_inside][0].tolist()
        raise InvalidInputError(f"cutout position {position} is outside the image: {width=} {height=}")
    points = (centers[:, None] + np.array([(0, 0), (1, 0), (0, 1)])).reshape(-1, 2)
    cutter = StampCutter(science, reference)
    worlds, registered_worlds = (
        item.compute_sky_positions(points).reshape(-1, 3, 2) for item in (science, cutter)
    )
    # Like the alerts, a cutout has the reference's WCS if stars confirm the registration.
    is_registered = np.isfinite(registered_worlds).all(axis=(1, 2))
    worlds[is_registered] = registered_worlds[is_registered]
    cutouts = []
    all_stamps = cutter.cut_stamps(centers, CUTOUT_SIDE_PIXELS)
    for (x, y), world, stamps in zip(centers.astype(int).tolist(), worlds, all_stamps, strict=True):
        # LTV is IRAF's offset from detector pixels to cutout pixels.
        cards = {"LTV1": _RADIUS - x, "LTV2": _RADIUS - y, **_create_wcs_cards(world)}
        cutouts.append(Cutouts(*(encode_cutout(stamp, cards) for stamp in stamps)))
    return cutouts


def compute_cutouts(files: FilePair, positions: Sequence[CutoutPosition]) -> list[Cutouts]:
    """Return the cutouts of each of `positions`, decoding each extension once."""
    cutouts: dict[int, Cutouts] = {}
    for extension_index in sorted({position.extension_index for position in positions}):
        indexes = [index for index, item in enumerate(positions) if item.extension_index == extension_index]
        centers = np.rint([(float(positions[index].x), float(positions[index].y)) for index in indexes])
        cutouts.update(zip(indexes, _cut_extension(files, extension_index, centers), strict=True))
    return [cutouts[index] for index in range(len(positions))]
