import numpy as np
import pytest
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.io import fits
from astropy.time import Time
from astropy.wcs import WCS

from tests.pipeline.frames import (
    READOUT_TIME,
    TANGENT_WCS,
    detect_in_arrays,
    process_files,
    render_gaussians,
    write_pair,
)

pytestmark = pytest.mark.filterwarnings("ignore::astropy.wcs.FITSFixedWarning", "ignore::erfa.ErfaWarning")

FRAMES = render_gaussians(64, [(10.25, 50.5, 900), (55, 12, 500)]), np.zeros((64, 64))
SIP = {"CTYPE1": "RA---TAN-SIP", "CTYPE2": "DEC--TAN-SIP", "A_ORDER": 2, "B_ORDER": 2, "A_2_0": 1e-3}


@pytest.mark.parametrize(
    "cards",
    [
        {},
        {"CRVAL1": 0.0, "CROTA2": 30.0},
        {"CRVAL1": -10.0, "CRVAL2": 89.999},
        {"PC1_2": 0.3, "PC2_1": -0.3},
        {"CD1_1": 1e-4, "CD1_2": 2e-4, "CD2_1": 2e-4},
        {"CUNIT1": "arcsec", "CUNIT2": "arcsec"},
        {"CUNIT1": "degree", "CUNIT2": "DEG"},
        {"EQUINOX": 2000.0},
        {"RADESYS": "FK5", "EQUINOX": 1975.0},
        {"EQUINOX": 1950.0},
        {"CTYPE1": "DEC--TAN", "CTYPE2": "RA---TAN", "CRVAL1": 20.0},
        {"CTYPE1": "GLON-CAR", "CTYPE2": "GLAT-CAR"},
        {"CTYPE1": "RA---TPV", "CTYPE2": "DEC--TPV", "PV1_1": 1.01, "PV2_1": 1.0, "PV1_4": 0.5}
        | {"CD1_1": -2e-4, "CD2_2": 2e-4},
        SIP,
    ],
    ids=str,
)
def test_sky_positions_agree_with_astropy(tmp_path, cards):
    header = fits.Header(TANGENT_WCS | cards)
    detections = detect_in_arrays(tmp_path, *FRAMES, header)
    expected = WCS(header).pixel_to_world(detections["x"], detections["y"]).icrs
    assert len(detections) == 2
    assert detections["ra"] == pytest.approx(expected.ra.deg, abs=1e-8)
    assert detections["dec"] == pytest.approx(expected.dec.deg, abs=1e-8)


def test_ecliptic_positions_are_converted(tmp_path):
    cards = {"CTYPE1": "ELON-TAN", "CTYPE2": "ELAT-TAN", "CRVAL1": 90.0, "CRVAL2": 0.0}
    detections = detect_in_arrays(tmp_path, *FRAMES, TANGENT_WCS | cards)
    solstice = SkyCoord(90, 23.44, unit="deg")
    assert SkyCoord(detections["ra"], detections["dec"], unit="deg").separation(solstice).deg.max() < 0.02


@pytest.mark.parametrize(
    "cards",
    [
        {},
        {"CTYPE1": "LAMBDA", "CTYPE2": "ANGLE"},
        TANGENT_WCS | {"CDELT1": 0.0},
        {"CTYPE1": "RA---XYZ"},
        TANGENT_WCS | {"CD1_1": 1e-4},
    ],
)
def test_alerts_without_a_usable_celestial_wcs_have_no_sky_position(tmp_path, cards):
    detections = detect_in_arrays(tmp_path, *FRAMES, cards)
    assert len(detections) == 2
    assert np.isnan([detections["ra"], detections["dec"]]).all()


@pytest.mark.parametrize(
    ("cards", "start"),
    [
        ({"DATE-OBS": "2018-08-04T09:23:31.598"}, Time("2018-08-04T09:23:31.598")),
        ({"DATE-OBS": "1998-04-20", "TIME-OBS": "18:38:15"}, Time("1998-04-20T18:38:15")),
        ({"DATE-OBS": "2013-07-13", "MJD-OBS": 56486.25}, Time(56486.25, format="mjd")),
        ({"DATE-OBS": "2013-07-13"}, Time("2013-07-13")),
        ({"DATE-OBS": "2020-01-01T00:00:00Z", "TIMESYS": "TT"}, Time("2020-01-01", scale="tt")),
        ({"DATE-AVG": "2020-01-01T00:00:15", "TIMESYS": "TAI"}, Time("2020-01-01", scale="tai")),
        ({"DATE-OBS": "yesterday"}, Time(READOUT_TIME - 30, format="unix")),
    ],
)
def test_midpoint_agrees_with_astropy(tmp_path, cards, start):
    result = process_files(*write_pair(tmp_path, *FRAMES, {"EXPTIME": 30, "FILTER": "g", **cards})).result
    assert result.midpoint_mjd_tai == pytest.approx((start.tai + 15 * units.s).mjd, abs=1e-8, rel=0)
    assert result.band == "g"
