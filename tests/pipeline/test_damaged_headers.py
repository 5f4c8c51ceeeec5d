"""No value of any card makes the header code raise, because that would cost a file its alerts."""

import io
import math
import random
from pathlib import Path

import numpy as np
import pytest

from polaris_relay.fits.header import CARD_BYTES, format_hdu
from polaris_relay.fits.keywords import COMMON_KEYWORDS, find_band
from polaris_relay.pipeline.fits.calibration import calibrate_sources
from polaris_relay.pipeline.fits.exposure_time import read_exposure_time
from polaris_relay.pipeline.fits.reader import FitsFile
from tests.pipeline.test_world_coordinates import draw_wcs_cards

KEYWORDS = """
    CTYPE1 CTYPE2 CRVAL1 CRVAL2 CRPIX1 CD1_1 CD2_1 PC1_2 PC001001 CDELT1 CROTA2 CUNIT1 CUNIT2 LONPOLE
    LATPOLE RADESYS EQUINOX EPOCH PV1_1 PV2_0 PV2_1 PV2_99 PV1_999 PROJP1 A_ORDER A_1_1 A_99_0 WAT1_001
    CPDIS1 DP1 D2IMDIS1 AXISCORR PLTRAH AMDX1 DATE-OBS MJD-OBS DATE-END MJD-AVG UT JD TSTART MJDREF MJDREFI
    TIMEOFFS TIMESYS TIMEUNIT EXPTIME XPOSURE MAGZP MAGZPT BUNIT PIXAR_SR FLUXMAG0 PHOTFLAM PHOTPLAM FILTER
    FILTER2
"""
VALUES = [
    *(
        "",
        "T",
        "0",
        "-1",
        "2",
        "90",
        "1E308",
        "-1E308",
        "1D-320",
        "1E999",
        "60000.5",
        "2460000.5",
        "1,5",
        "(1, 2)",
    ),
    *("''", "'", "'\xe9\0'", "'&'", "'J'", "'B1950'", "'FK4'", "'TDB'", "'d'", "'rad'", "'Lookup'", "'TPD'"),
    *("'0 Jy'", "'-1 Jy'", "'mag(AB)'", "'MJy/sr'", "'RA---TNX'", "'DEC--TNX'", "'RA---TAB'", "'NAXES: 2'"),
    *("'0000-00-00'", "'9999-12-31T23:59:60.9999999999'", "'1900-01-01T00:00+99'", "'2024-01-01'", "'24:00'"),
]


@pytest.mark.filterwarnings("ignore")
def test_damaged_cards_give_a_value_or_a_reason():
    generator, wcs_generator = random.Random(2027), np.random.default_rng(2027)
    positions, fluxes = np.array([[0.0, 0.0], [900.0, 40.0]]), np.array([100.0, -100.0])
    structure = {"SIMPLE": True, "BITPIX": 8, "NAXIS": 2, "NAXIS1": 2, "NAXIS2": 2}
    located_count = 0
    for _ in range(1000):
        damage = {keyword: generator.choice(VALUES) for keyword in generator.sample(KEYWORDS.split(), 4)}
        data = bytearray(
            format_hdu(structure | draw_wcs_cards(wcs_generator) | dict.fromkeys(damage, 0), bytes(4))
        )
        for keyword, value in damage.items():
            card = f"{keyword:<8}= {value}".ljust(CARD_BYTES).encode("latin-1")
            offset = data.index(card[:9])
            data[offset : offset + CARD_BYTES] = card
        file = FitsFile(Path(), io.BytesIO(data), bytes(data))
        image, header = (file, file.hdus[0]), file.get_header(file.hdus[0])

        calibration = calibrate_sources(image, image, positions, fluxes, np.ones(2))
        is_located = bool((np.abs(calibration.dec) <= 90).all() and np.isfinite(calibration.ra).all())
        assert is_located or any("ra and dec" in problem for problem in calibration.problems), damage
        assert not np.isinf(calibration.magnitude).any(), damage
        time = read_exposure_time(header, 1.8e9)
        assert math.isfinite(time.midpoint_mjd_tai) and (time.is_from_header or time.problem), damage
        assert find_band(header, COMMON_KEYWORDS).value != ""
        located_count += is_located
    assert 100 < located_count < 900
