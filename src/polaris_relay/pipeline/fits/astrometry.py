"""Sky positions and exposure times from FITS headers. Nothing here uses the network."""

import contextlib
import re
from datetime import UTC, datetime

import erfa
import numpy as np
from astropy import wcs
from astropy.utils import data, iers
from numpy.typing import NDArray

from polaris_relay.model.fits_header import Header
from polaris_relay.pipeline.fits.reader import FitsFile, Hdu

data.conf.allow_internet = False
iers.conf.auto_download = False

_SECONDS_PER_DAY = 86_400
_UNIX_EPOCH_MJD = 40_587
_MAX_MJD = 200_000
_TAI_MINUS_SCALE_S = {"TAI": 0.0, "GPS": 19.0, "TT": -32.184, "TDB": -32.184}
"""TDB stays within 2 ms of TT."""

_LINEAR_KEYWORD = re.compile(r"(CTYPE|CUNIT|CRVAL|CRPIX|CDELT|CROTA|CD[12]_|PC[12]_)[12]|L(ON|AT)POLE")
_NONLINEAR_KEYWORD = re.compile(r"PV\d|A_ORDER|C[PQ]DIS|D2IM|AXISCORR|(PC|CD)0|RADECSYS|EPOCH")


def _is_plain_icrs_projection(header: Header) -> bool:
    default_frame = "FK5" if "EQUINOX" in header.cards else "ICRS"
    return (
        (header.get_text("CTYPE1"), header.get_text("CTYPE2")) == ("RA---TAN", "DEC--TAN")
        and (header.get_text("RADESYS") or default_frame) == "ICRS"
        and not any(map(_NONLINEAR_KEYWORD.match, header.cards))
    )


def _project_with_wcslib(header: Header, positions: NDArray[np.float64]) -> NDArray[np.float64]:
    cards = "".join(card for keyword, card in header.cards.items() if _LINEAR_KEYWORD.fullmatch(keyword))
    world: NDArray[np.float64] = wcs.Wcsprm(cards.encode("ascii", "replace")).p2s(positions, 0)["world"]
    world[:, 0] %= 360
    return world


def _project_with_astropy(file: FitsFile, hdu: Hdu, positions: NDArray[np.float64]) -> NDArray[np.float64]:
    header = file.astropy_hdus[hdu.index if "CTYPE1" in hdu.header.cards else 0].header
    transform = wcs.WCS(header, file.astropy_hdus)
    if transform.naxis > 2:
        transform = transform.sub(2)
    world = transform.all_pix2world(positions, 0)
    longitudes, latitudes = world[:, transform.wcs.lng], world[:, transform.wcs.lat]
    if (transform.wcs.lngtyp, transform.wcs.radesys) == ("RA", "ICRS"):
        return np.column_stack([longitudes % 360, latitudes])
    from astropy.coordinates import SkyCoord  # Most workers never need this 0.3 s import.

    # astropy reads an ecliptic WCS as if it were equatorial.
    is_ecliptic = transform.wcs.lngtyp == "ELON"
    frame = "barycentricmeanecliptic" if is_ecliptic else wcs.utils.wcs_to_celestial_frame(transform)
    icrs = SkyCoord(longitudes, latitudes, unit="deg", frame=frame).icrs
    return np.column_stack([icrs.ra.deg, icrs.dec.deg])


def compute_sky_positions(file: FitsFile, hdu: Hdu, positions: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return ICRS (ra, dec) in degrees for zero-based (x, y) rows; NaN without a usable celestial WCS."""
    header = file.get_header(hdu)
    axis_types = {(header.get_text(keyword) or "")[:4] for keyword in ("CTYPE1", "CTYPE2")}
    if len(positions) == 0 or not axis_types & {"RA--", "GLON", "ELON"}:
        return np.full_like(positions, np.nan)
    try:
        if _is_plain_icrs_projection(hdu.header):
            # astropy.wcs.WCS repairs headers that wcslib alone refuses, such as non-standard units.
            with contextlib.suppress(ValueError):
                return _project_with_wcslib(hdu.header, positions)
        return _project_with_astropy(file, hdu, positions)
    except Exception:  # An invalid WCS raises anything from KeyError to MemoryError.
        return np.full_like(positions, np.nan)


def _convert_unix_to_mjd(unix_time: float) -> float:
    return _UNIX_EPOCH_MJD + unix_time / _SECONDS_PER_DAY


def _parse_date(text: str) -> float | None:
    try:
        parsed = datetime.fromisoformat(text)
    except ValueError:
        return None
    mjd = _convert_unix_to_mjd(parsed.replace(tzinfo=parsed.tzinfo or UTC).timestamp())
    return mjd if 0 < mjd < _MAX_MJD else None


def _read_mjd(header: Header, suffix: str) -> float | None:
    """Return DATE-`suffix` if it has a time of day, else MJD-`suffix`, in the header's time scale."""
    date = header.get_text(f"DATE-{suffix}") or ""
    if ":" not in date:
        date += f"T{header.get_text(f'TIME-{suffix}')}"
    mjd = header.get_number(f"MJD-{suffix}") or 0
    return _parse_date(date) or (mjd if 0 < mjd < _MAX_MJD else None)


def compute_midpoint_mjd_tai(header: Header, readout_time: float) -> float:
    """Return the middle of the exposure. Without a time in `header`, it ended at Unix time `readout_time`."""
    exposure_s = header.get_number("EXPTIME") or header.get_number("XPOSURE") or 0
    half_exposure_days = min(max(exposure_s / 2 / _SECONDS_PER_DAY, 0), 365)
    scale = (header.get_text("TIMESYS") or "UTC").upper()
    midpoint = _read_mjd(header, "AVG")
    if midpoint is None and (start := _read_mjd(header, "BEG") or _read_mjd(header, "OBS")):
        midpoint = start + half_exposure_days
    if midpoint is None:
        midpoint, scale = _convert_unix_to_mjd(readout_time) - half_exposure_days, "UTC"
        # For a file that is ingested long after its night, a date without a time is the better estimate.
        if (day := _parse_date(header.get_text("DATE-OBS") or "")) and abs(midpoint - day) > 2:
            midpoint = day + half_exposure_days
    offset_s = _TAI_MINUS_SCALE_S.get(scale)
    if offset_s is None:
        offset_s = float(erfa.dat(*erfa.jd2cal(erfa.DJM0, midpoint)))
    return midpoint + offset_s / _SECONDS_PER_DAY
