"""Sky positions and the exposure midpoint as plain numbers, for callers that do not report problems."""

import numpy as np

from polaris_relay.fits.header import CardError, Header
from polaris_relay.pipeline.fits.exposure_time import read_exposure_time
from polaris_relay.pipeline.fits.reader import FitsFile, Hdu
from polaris_relay.pipeline.fits.world_coordinates import Coordinates


def compute_sky_positions(file: FitsFile, hdu: Hdu, positions: Coordinates) -> Coordinates:
    """Return ICRS (ra, dec) in degrees for zero-based (x, y) rows; NaN without a usable celestial WCS."""
    try:
        return file.read_wcs(hdu).compute_icrs_positions(positions)
    except CardError:
        return np.full(np.shape(positions), np.nan)


def compute_midpoint_mjd_tai(header: Header, readout_time: float) -> float:
    """Return the middle of the exposure, by the common keywords."""
    return read_exposure_time(header, readout_time).midpoint_mjd_tai
