import re

import numpy as np
import pytest

from polaris_relay.fits.header import CardError
from polaris_relay.fits.keywords import COMMON_KEYWORDS, KeywordMap
from polaris_relay.pipeline.fits.calibration import calibrate_sources
from polaris_relay.pipeline.fits.zero_points import read_zero_point
from tests.pipeline.frames import TANGENT_WCS
from tests.pipeline.headers import Verbatim, open_image, read_header

pytestmark = pytest.mark.filterwarnings("ignore::astropy.io.fits.verify.VerifyWarning")

REFERENCE_PIXEL = np.array([[TANGENT_WCS["CRPIX1"] - 1, TANGENT_WCS["CRPIX2"] - 1]] * 2)
FLUXES = np.array([1e4, -1e4])
HST = {"PHOTFLAM": 7.0e-20, "PHOTPLAM": 8045.0, "EXPTIME": 100}
RATE_COMMENT = {"MAGZERO": (25.0, "zero point, magnitudes/s"), "EXPTIME": 100}


def calibrate_pair(science_cards, reference_cards, **measurements):
    science, reference = open_image(science_cards), open_image(reference_cards)
    return calibrate_sources(science, reference, REFERENCE_PIXEL, FLUXES, np.full(2, 100.0), **measurements)


@pytest.mark.parametrize(
    ("cards", "keywords", "expected"),
    [
        ({"EXPTIME": 100, "BUNIT": "adu"}, COMMON_KEYWORDS, None),
        ({"MAGZP": 28.0, "EXPTIME": 100}, COMMON_KEYWORDS, 28),
        ({"BUNIT": "-1 Jy"}, COMMON_KEYWORDS, None),
        ({"BUNIT": "mag(AB)"}, COMMON_KEYWORDS, None),
        ({"MAGZERO": 30.0, "MAGZPT": 25.0, "EXPTIME": 100}, COMMON_KEYWORDS, 30),
        (RATE_COMMENT, KeywordMap(zero_point_per_second=True), 30),
        (RATE_COMMENT, KeywordMap(zero_point_per_second=False), 25),
        (RATE_COMMENT | {"FLUXMAG0": 1e12}, COMMON_KEYWORDS, 30),
        (RATE_COMMENT | {"FLUXMAG0": 1e10}, COMMON_KEYWORDS, 25),
        (RATE_COMMENT | {"BUNIT": "counts/s"}, COMMON_KEYWORDS, 25),
        ({"MAGZERO": 29.446, "MAGZPT": 24.61, "FLUXMAG0": 6.0034e11, "EXPTIME": 86}, COMMON_KEYWORDS, 29.446),
        ({"MAGZERO": 25.0, "FLUXMAG0": 1e12}, KeywordMap(zero_point="FLUXMAG0"), 30),
        ({"ZP": 25.0, "EXPTIME": 100}, KeywordMap(zero_point="ZP"), 25),
        (HST | {"BUNIT": "erg/s/cm2/Angstrom"}, COMMON_KEYWORDS, None),
        (HST | {"BUNIT": "nJy"}, COMMON_KEYWORDS, 31.4),
        ({"MAGZPT": 25.0, "EXPTIME": 100, "BUNIT": "electrons/s"}, COMMON_KEYWORDS, 25),
        ({"MAGZPT": 25.0, "EXPTIME": 100}, KeywordMap(zero_point_per_second=True), 30),
        ({"MAGZPT": 25.0, "EXPTIME": 100}, KeywordMap(zero_point_per_second=False), 25),
        ({"MAGZP": 20.0, "CALIB": 27.0}, KeywordMap(zero_point="calib"), 27),
        ({"FLUXMAG0": 1e12}, COMMON_KEYWORDS, 30),
        ({"BUNIT": "nJy"}, COMMON_KEYWORDS, 31.4),
        ({"BUNIT": "nanomaggy"}, COMMON_KEYWORDS, 22.5),
        ({"BUNIT": "MJy/sr", "PIXAR_SR": 2.25e-14}, COMMON_KEYWORDS, 28.02),
        (HST | {"BUNIT": "ELECTRONS/S"}, COMMON_KEYWORDS, 25.95),
        (HST | {"BUNIT": "ELECTRONS"}, COMMON_KEYWORDS, 30.95),
    ],
)
def test_zero_point_is_the_magnitude_of_one_count(cards, keywords, expected):
    assert read_zero_point(read_header(cards), keywords) == pytest.approx(expected, abs=0.005)


@pytest.mark.parametrize(
    ("cards", "keywords", "keyword"),
    [
        (HST, COMMON_KEYWORDS, "BUNIT"),
        ({"MAGZP": 99.0}, COMMON_KEYWORDS, "MAGZP"),
        ({"MAGZP": Verbatim("28,0")}, COMMON_KEYWORDS, "MAGZP"),
        ({"MAGZP": 28.0, "ZP": 24.0}, COMMON_KEYWORDS, "keywords.zero_point"),
        ({"MAGZPT": 25.0, "EXPTIME": 100}, COMMON_KEYWORDS, "zero_point_per_second"),
        (RATE_COMMENT, COMMON_KEYWORDS, "MAGZERO=.*zero_point_per_second"),
        (RATE_COMMENT | {"EXPTIME": None}, KeywordMap(zero_point="MAGZERO"), "zero_point_per_second"),
        (RATE_COMMENT | {"FLUXMAG0": 1e11}, COMMON_KEYWORDS, "FLUXMAG0=.* and MAGZERO="),
        ({"MAGZERO": 25.0, "FLUXMAG0": 1e12, "EXPTIME": 100}, COMMON_KEYWORDS, "MAGZERO=.* and FLUXMAG0="),
        (RATE_COMMENT | {"MAGZERO": (25.0, "for unit exposure time")}, COMMON_KEYWORDS, "per_second"),
        ({"MAGZP": 25.0, "BUNIT": "nJy"}, COMMON_KEYWORDS, "MAGZP=.* and BUNIT="),
        ({"MAGZERO": 25.0, "MAGZPT": 25.0, "EXPTIME": 100}, COMMON_KEYWORDS, "zero_point_per_second"),
        ({"ZP": 25.0, "EXPTIME": 100}, COMMON_KEYWORDS, "ZP=.*zero_point_per_second"),
        ({"MAGZP": 25.0}, KeywordMap(zero_point_per_second=True), "EXPTIME"),
        ({"MAGZP": 28.0}, KeywordMap(zero_point="CALIB"), "CALIB"),
    ],
)
def test_invalid_or_ambiguous_zero_point_is_refused(cards, keywords, keyword):
    with pytest.raises(CardError, match=keyword):
        read_zero_point(read_header(cards), keywords)


@pytest.mark.parametrize(
    ("science", "reference", "flux_scales", "expected", "problem_count"),
    [
        (28.0, None, [0.1, 0.1], [18, 18], 0),
        (28.0, 30.0, None, [18, 18], 0),
        (None, 28.0, [0.1, 0.1], [15.5, 15.5], 0),
        (99.0, 28.0, [0.1, 0.1], [15.5, 15.5], 0),
        (25.52, 28.0, [0.1, 0.1], [15.52, 15.52], 0),
        (27.0, 28.0, [0.1, 1.0], [15.5, 18], 0),
        (28.0, 28.0, [0.1, 0.1], [15.5, 15.5], 1),
        (28.0, 28.0, [10, 10], [18, 18], 1),
        (None, 28.0, None, [np.nan, np.nan], 0),
        (None, None, [1, 1], [np.nan, np.nan], 0),
        (99.0, None, [1, 1], [np.nan, np.nan], 1),
    ],
)
def test_magnitude_combines_both_zero_points(science, reference, flux_scales, expected, problem_count):
    calibration = calibrate_pair(
        TANGENT_WCS | {"MAGZP": science},
        {"MAGZP": reference},
        flux_scales=flux_scales and np.array(flux_scales),
    )
    assert calibration.magnitude == pytest.approx(expected, nan_ok=True)
    disagreement = 0.02 if science == 25.52 else 0  # No problem names it, so it adds to the error.
    expected_errors = np.where(np.isnan(expected), np.nan, np.hypot(0.010857, disagreement))
    assert calibration.magnitude_error == pytest.approx(expected_errors, abs=1e-5, nan_ok=True)
    assert len(calibration.problems) == problem_count


@pytest.mark.parametrize(
    ("science", "reference", "is_registered", "expected_dec"),
    [
        (TANGENT_WCS | {"CRVAL2": -31.0}, TANGENT_WCS, True, -30),
        ({}, TANGENT_WCS, True, -30),
        (TANGENT_WCS | {"CRVAL2": -31.0}, TANGENT_WCS, False, -31),
        (TANGENT_WCS | {"CRVAL2": -31.0}, TANGENT_WCS | {"CRPIX1": None}, True, -31),
    ],
)
def test_positions_come_from_a_registered_reference(science, reference, is_registered, expected_dec):
    calibration = calibrate_pair(
        science, reference, reference_positions=REFERENCE_PIXEL if is_registered else None
    )
    assert calibration.ra == pytest.approx([150, 150])
    assert calibration.dec == pytest.approx([expected_dec] * 2)
    is_pointing_error = bool(science) and expected_dec == -30
    assert ["3600.0 arcseconds" in problem for problem in calibration.problems] == [True] * is_pointing_error


def test_null_positions_name_the_card_of_each_image():
    calibration = calibrate_pair(
        TANGENT_WCS | {"CRVAL1": "n/a"}, TANGENT_WCS | {"CRPIX2": None}, reference_positions=REFERENCE_PIXEL
    )
    assert np.isnan([calibration.ra, calibration.dec]).all()
    (problem,) = calibration.problems
    assert "CRVAL1='n/a'" in problem and "CRPIX2" in problem


def test_sip_coefficients_that_ctype_does_not_declare_are_named():
    calibration = calibrate_pair(TANGENT_WCS | {"A_ORDER": 2, "B_ORDER": 2, "A_2_0": 1e-5}, {})
    assert calibration.dec == pytest.approx([-30, -30])
    (problem,) = calibration.problems
    assert "A_ORDER" in problem and "CTYPE1='RA---TAN'" in problem


@pytest.mark.parametrize(
    ("science", "reference", "expected", "reasons"),
    [
        ({"MAGZERO": 25.0}, {}, np.nan, ["science image, MAGZERO=.*add 5.00 .*zero_point_per_second"]),
        ({}, {"MAGZERO": 25.0}, np.nan, ["reference image, MAGZERO="]),
        ({"MAGZERO": 25.0}, {"MAGZERO": 25.0}, np.nan, ["science image, MAGZERO="]),
        ({"MAGZERO": 25.0}, {"FLUXMAG0": 1e12}, 20, ["use the second"]),
        ({"MAGZERO": 25.0}, {"FLUXMAG0": 1e10}, 15, []),
        ({"MAGZERO": 25.0, "FLUXMAG0": 1e10}, {}, 15, []),
        ({"MAGZERO": 29.8, "MAGZPT": 25.0}, {}, 19.8, []),
        ({"MAGZERO": 24.8, "MAGZPT": 25.0}, {}, np.nan, ["science image, MAGZERO="]),
        ({"MAGZERO": 25.0, "BUNIT": "adu/s"}, {}, 15, []),
        ({"MAGZERO": 25.0, "EXPTIME": 1}, {}, 15, []),
    ],
)
def test_magzero_is_confirmed_or_named(science, reference, expected, reasons):
    cards = TANGENT_WCS | {"EXPTIME": 100}
    calibration = calibrate_pair(cards | science, cards | reference, flux_scales=np.ones(2))
    assert calibration.magnitude == pytest.approx([expected] * 2, nan_ok=True)
    assert all(re.search(*pair) for pair in zip(reasons, calibration.problems, strict=True))


@pytest.mark.parametrize("cards", [{"CROTA2": 90.0}, {"EQUINOX": 1950.0}], ids=str)
def test_wcs_are_compared_at_every_detection(cards):
    positions, images = REFERENCE_PIXEL + np.array([[0], [99]]), (TANGENT_WCS | cards, TANGENT_WCS)
    calibration = calibrate_sources(
        *map(open_image, images), positions, FLUXES, np.ones(2), reference_positions=positions
    )
    assert any("disagree" in problem for problem in calibration.problems)


def test_unconfirmed_magzero_gives_no_magnitude():
    calibration = calibrate_pair(TANGENT_WCS | {"MAGZERO": 25.0, "EXPTIME": 100}, {})
    assert np.isnan(calibration.magnitude).all() and "MAGZERO" in calibration.problems[0]


@pytest.mark.parametrize("unit", ["CPS", "eps", "count rate", "ADU/secs"])
def test_zero_point_per_second_applies_to_a_count_rate_unchanged(unit):
    header = read_header({"MAGZP": 25.0, "EXPTIME": 100, "BUNIT": unit})
    assert read_zero_point(header, KeywordMap(zero_point_per_second=True)) == 25
