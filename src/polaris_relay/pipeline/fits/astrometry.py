"""Sky positions as plain numbers, for callers that do not report problems."""

import numpy as np

from polaris_relay.fits.header import CardError
from polaris_relay.pipeline.fits.reader import FitsFile, Hdu
from polaris_relay.pipeline.fits.world_coordinates import Coordinates


def compute_sky_positions(file: FitsFile, hdu: Hdu, positions: Coordinates) -> Coordinates:
    """Return ICRS (ra, dec) in degrees for zero-based (x, y) rows; NaN without a usable celestial WCS."""
    try:
        return file.read_wcs(hdu).compute_icrs_positions(positions)
    except CardError:
        return np.full(np.shape(positions), np.nan)
