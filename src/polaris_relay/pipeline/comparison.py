"""Compares every pixel of two versions of one detector's file."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.supplements import Comparison
from polaris_relay.pipeline.fits.reader import FitsFile, Hdu
from polaris_relay.pipeline.inputs import FilePair
from polaris_relay.plugin.interface import Pixels

_QUANTIZATION_COUNT = 4
"""A header edit of compressed tiles can quantize the pixels again. This many errors are tolerated."""
_RELATIVE_TOLERANCE = 4 * float(np.finfo(np.float32).eps)


def _read_pixels(file: FitsFile, hdu: Hdu) -> tuple[Pixels, Pixels | np.float32]:
    pixels = file.read_image(hdu).pixels
    errors = file.read_quantization_errors(hdu, pixels)
    return pixels, np.float32(0) if errors is None else errors


def _pair_images(hdus: Sequence[Hdu], original_hdus: Sequence[Hdu]) -> list[tuple[Hdu, Hdu]]:
    """Pair by EXTNAME if those of one file are distinct and the other file has them all, else in order."""
    named, original_named = ({hdu.name: hdu for hdu in item if hdu.name[0]} for item in (hdus, original_hdus))
    names = sorted(named.keys() & original_named.keys())
    if len(names) == min(len(hdus), len(original_hdus)):
        return [(named[name], original_named[name]) for name in names]
    return list(zip(hdus, original_hdus, strict=False))


def compare_files(files: FilePair) -> Comparison:
    """`files.science` is the version, and `files.reference` the original."""
    pairs = _pair_images(files.science.science_hdus, files.reference.science_hdus)
    for hdu, original_hdu in pairs:
        if hdu.axes[:2] != original_hdu.axes[:2]:
            return Comparison(has_other_pixels=True)
        pixels, errors = _read_pixels(files.science, hdu)
        original, original_errors = _read_pixels(files.reference, original_hdu)
        tolerances: NDArray[np.float32] = _QUANTIZATION_COUNT * np.maximum(errors, original_errors)
        if (np.abs(pixels - original) > tolerances + _RELATIVE_TOLERANCE * np.abs(original)).any():
            return Comparison(has_other_pixels=True)
    paired_indexes = {hdu.index for hdu, _ in pairs}
    names = zip(files.extension_names, files.science.science_hdus, strict=True)
    return Comparison(
        further_extensions=tuple(name for name, hdu in names if hdu.index not in paired_indexes)
    )
