"""The middle of an exposure from its header (FITS standard 4.0, section 9). Nothing here uses the network."""

import functools
import warnings

from astropy.time import Time
from astropy.utils import data, iers

from polaris_relay.fits.header import Header
from polaris_relay.fits.keywords import COMMON_KEYWORDS, KeywordMap, TimeScale
from polaris_relay.fits.time_cards import SECONDS_PER_DAY, UNIX_EPOCH_MJD, ExposureTime, read_midpoint

data.conf.allow_internet = False
iers.conf.auto_download = False
iers.conf.auto_max_age = None

_TAI_MINUS_GPS_S = 19


@functools.lru_cache(maxsize=64)
def _convert_to_tai(value: str | float, scale: TimeScale) -> float:
    """Convert an ISO date or an MJD. The files of an image share their times, so most calls are cached."""
    is_gps = scale is TimeScale.GPS
    with warnings.catch_warnings(action="ignore"):  # ERFA warns of a 60th second and of future years.
        time = Time(
            value, format="isot" if isinstance(value, str) else "mjd", scale="tai" if is_gps else scale
        )
        return float(time.tai.mjd) + is_gps * _TAI_MINUS_GPS_S / SECONDS_PER_DAY


def load_leap_seconds() -> None:
    """Make astropy read its bundled table now, which it otherwise does in the first conversion."""
    _convert_to_tai(UNIX_EPOCH_MJD, TimeScale.UTC)


def read_exposure_time(
    header: Header, readout_time: float, keywords: KeywordMap = COMMON_KEYWORDS
) -> ExposureTime:
    """Return the result of `read_midpoint` in TAI."""
    return read_midpoint(_convert_to_tai, header, readout_time, keywords)
