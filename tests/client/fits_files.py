"""Small FITS files, written by astropy."""

from pathlib import Path

import numpy as np
from astropy.io import fits

PIXELS = np.random.default_rng(1).integers(0, 1000, (60, 60), dtype=np.int16)


def write_fits(path: Path, pixels: np.ndarray = PIXELS, **cards: object) -> Path:
    """A name ending in .fz gets Rice tiles with `cards` in HDU 1, and one ending in .gz is gzipped."""
    path.parent.mkdir(parents=True, exist_ok=True)
    hdu = fits.CompImageHDU(pixels) if path.suffix == ".fz" else fits.PrimaryHDU(pixels)
    hdu.header.update(cards)
    hdu.writeto(path, overwrite=True)
    return path
