"""The request and the result of a cutout job. Relays use this module, so it does not import numpy."""

import msgspec

MAX_CUTOUTS_PER_CALL = 512
"""Keeps a reply at 40 MB."""


class CutoutPosition(msgspec.Struct, frozen=True, array_like=True):
    extension_index: int
    """Index among the file's numbered HDUs, as in `DetectorResult.extension_counts`."""
    x: float
    y: float


class Cutouts(msgspec.Struct, frozen=True, array_like=True):
    """Three float32 FITS files, centered on the pixel nearest to the alert. NaN outside the detector."""

    science: bytes
    reference: bytes
    difference: bytes
