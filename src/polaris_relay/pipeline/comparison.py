"""Compares every pixel of two versions of one detector's file."""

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


def compare_files(files: FilePair) -> Comparison:
    """`files.science` is the version, and `files.reference` the original. Images are paired in order."""
    original_hdus = files.reference.science_hdus
    for hdu, original_hdu in zip(files.science.science_hdus, original_hdus, strict=False):
        if hdu.axes[:2] != original_hdu.axes[:2]:
            return Comparison(has_other_shape=True)
        pixels, errors = _read_pixels(files.science, hdu)
        original, original_errors = _read_pixels(files.reference, original_hdu)
        tolerances: NDArray[np.float32] = _QUANTIZATION_COUNT * np.maximum(errors, original_errors)
        if (np.abs(pixels - original) > tolerances + _RELATIVE_TOLERANCE * np.abs(original)).any():
            return Comparison(has_other_pixels=True)
    return Comparison(further_extensions=tuple(files.extension_names[len(original_hdus) :]))
