from types import SimpleNamespace

import numpy as np
import pytest
from astropy import units
from astropy.io import fits
from astropy.time import Time

from polaris_relay.fits.keywords import DurationUnit, ExposurePhase, KeywordMap, TimeScale
from polaris_relay.model.alert_values import list_alerts
from polaris_relay.model.batch import TimeSource
from polaris_relay.pipeline.fits.exposure_time import read_exposure_time
from tests.pipeline.frames import TRANSIENT, observe_sources, process_files
from tests.pipeline.headers import Verbatim, read_header

pytestmark = pytest.mark.filterwarnings("ignore::erfa.ErfaWarning")

START = Time("2024-12-20T03:00:00")
MIDPOINT = START + 300 * units.s
END = START + 600 * units.s
READOUT = START + 5 * units.day
DATE, DURATION = {"DATE-OBS": START.isot}, {"EXPTIME": 600}


def assert_midpoint(exposure_time, expected: Time, context=None) -> None:
    assert abs(exposure_time.midpoint_mjd_tai - expected.tai.mjd) * 86_400 < 1e-3, (exposure_time, context)


def test_random_headers_agree_with_astropy():
    generator = np.random.default_rng(2027)
    scales = {"UTC": "utc", "GMT": "utc", "TAI": "tai", "IAT": "tai", "GPS": "tai", "TT": "tt", "TDT": "tt"}
    scales |= {"ET": "tt", "TT(TAI)": "tt", "TDB": "tdb", "TCG": "tcg", "TCB": "tcb"}
    leap_seconds = Time(["1998-12-31T23:59:60", "2012-06-30T23:59:60", "2016-12-31T23:59:60"])
    for index in range(200):
        duration_s, name = generator.uniform(0.1, 900), str(generator.choice(list(scales)))
        midpoint = Time(generator.uniform(44_000, 61_000), format="mjd", scale="tai")
        if index % 4 == 0:
            midpoint, name = leap_seconds[index % 3] + generator.uniform(-200, 200) * units.s, "UTC"
        offsets_s = np.array([-0.5, 0, 0.5]) * duration_s - 19 * (name == "GPS")
        times = getattr(midpoint + offsets_s * units.s, scales[name])
        times.precision = 6
        start, middle, end = times
        durations = [{"EXPTIME": duration_s}, {"EXPOSURE": (duration_s * 1000, "[ms]")}]
        duration = [*durations, {"XPOSURE": duration_s / 60, "TIMEUNIT": "min"}][generator.integers(3)]
        date, clock = start.isot.split("T")
        forms = [
            duration | {"DATE-OBS": start.isot},
            duration | {"DATE-OBS": date, "TIME-OBS": clock},
            duration | {"DATE-OBS": date, "MJD-OBS": start.mjd},
            duration | {"OBSJD": start.jd},
            duration | {"DATE-END": end.isot},
            {"DATE-BEG": start.isot, "MJD-END": end.mjd},
            {"DATE-OBS": start.isot, "DATE-AVG": middle.isot},
        ]
        cards = forms[generator.integers(len(forms))] | {"TIMESYS": name}
        primary = {keyword: cards.pop(keyword) for keyword in ("TIMESYS", *duration) if keyword in cards}
        exposure_time = read_exposure_time(read_header(cards, primary), READOUT.unix)
        assert_midpoint(exposure_time, midpoint, (cards, primary))
        assert exposure_time.is_from_header and exposure_time.problem is None


@pytest.mark.parametrize(
    "cards",
    [
        {"DATE-OBS": "2024-12-20T02:59:60.000"},
        {"DATE-OBS": "2024-12-20 03:00:00Z"},
        {"DATE-OBS": "2024-12-20T05:30:00+02:30"},
        {"DATE-OBS": "20241220T030000"},
        {"DATE-OBS": "2024/12/20", "UT": " 3:00:00.0"},
        {"DATE-OBS": "2024-12-20", "MJD-OBS": 60664.0, "UT": "03:00:00"},
        {"DATE-OBS": "2024-12-20T03:00:10", "MJD-OBS": START.mjd},
        {"DATE_OBS": START.isot},
        {"DATE-OBS": "2024-12-20T00:00:00.0", "TIME-OBS": "03:00:00"},
        {"MJD-OBS": Verbatim("6.0664125D+04")},
        {"MJD-OBS": 0.0, **DATE},
        {"DATE-AVG": MIDPOINT.isot, "DATE-END": END.isot, **DATE},
        {"DATE-END": END.isot, "EXPTIME": 400, "TELAPSE": 600, **DATE},
        {"TIMESYS": "UTC approximate", **DATE},
        {"EXPSTART": START.mjd, "EXPEND": START.mjd + 600 / 86_400},
        {"MJDREFI": 60664, "MJDREFF": 0.0, "TSTART": 10_837.0, "TIMESYS": "TAI"},
        {"MJDREF": 60664.0, "TSTART": 10_337.0, "TIMEZERO": 500.0, "TIMESYS": "TAI"},
        {"MJDREF": 60664.0, "TSTART": 10_336.5, "TIMEZERI": 500, "TIMEZERF": 0.5, "TIMESYS": "TAI"},
        {"MJDREF": 60664.0, "TSTART": 10_337.0, "TIMEZERO": 500.0, "TIMEOFFS": 500.0, "TIMESYS": "TAI"},
        {"TIMEUNIT": "d", **DATE},
    ],
    ids=str,
)
def test_conventions_give_the_midpoint_without_a_problem(cards):
    exposure_time = read_exposure_time(read_header(DURATION | cards), READOUT.unix)
    assert_midpoint(exposure_time, MIDPOINT)
    assert exposure_time.is_from_header and exposure_time.problem is None


def test_time_of_an_extension_supersedes_the_primary_header():
    header = read_header(DATE, DURATION | {"MJD-AVG": 60000.5})
    assert_midpoint(read_exposure_time(header, READOUT.unix), MIDPOINT)


@pytest.mark.parametrize(
    ("cards", "expected", "keyword"),
    [
        (DATE, START, "EXPTIME"),
        (DATE | {"EXPTIME": Verbatim("600,0")}, START, "EXPTIME"),
        (DATE | {"EXPTIME": -1}, START, "EXPTIME"),
        (DURATION | {"DATE-OBS": "2024-12-21T03:00:00", "MJD-OBS": START.mjd}, MIDPOINT, "DATE-OBS"),
        ({"MJD-AVG": MIDPOINT.mjd, "MJD-BEG": START.mjd, "MJD-OBS": START.mjd - 8}, MIDPOINT, "MJD-OBS"),
        (DURATION | DATE | {"DATE-END": "2024-12-19T00:00:00"}, MIDPOINT, "DATE-END"),
        (DURATION | DATE | {"DATE-END": "2024-12-20T09:00:00"}, START + 3 * units.hour, "DATE-END"),
        (DURATION | DATE | {"DATE-AVG": "2024-12-19T03:05:00"}, MIDPOINT, "DATE-AVG"),
        (DURATION | DATE | {"DATE-AVG": "2024-12-21T03:05:00"}, MIDPOINT + 1 * units.day, "DATE-AVG"),
        (DATE | {"DATE-AVG": MIDPOINT.isot, "DATE-END": "2024-12-20T03:01:00"}, MIDPOINT, "DATE-END"),
        (DATE | {"DATE-END": "2024-12-21T03:00:00"}, START + 12 * units.hour, "DATE-END"),
        (DATE | {"DATE-AVG": "2024-12-21T03:00:00"}, START + 1 * units.day, "DATE-AVG"),
        (DATE | {"EXPOSURE": (10, "Exposure time minutes")}, START, "keywords.exposure_unit"),
        (DATE | {"EXPOSURE": (600_000, "Exposure time, msec")}, START, "keywords.exposure_unit"),
        (DATE | {"EXPTIME": (600_000, "Exposure time (ms)")}, START, "keywords.exposure_unit"),
        (DURATION | {"DATE-OBS": (START.isot, "UTC at mid-exposure")}, MIDPOINT, "keywords.time_marks"),
        (DURATION | {"DATE-OBS": (START.isot, "Est. Frame End")}, MIDPOINT, "keywords.time_marks"),
        (DURATION | {"JD": START.jd}, MIDPOINT, "keywords.time_marks"),
        (DURATION | {"DATE-OBS": (START.isot, "Local time of the start")}, MIDPOINT, "DATE-OBS says 'Local'"),
        (DURATION | DATE | {"TIMESYS": "UT1"}, MIDPOINT, "TIMESYS"),
        (DURATION | DATE | {"TREFPOS": "BARYCENTER"}, MIDPOINT, "TREFPOS"),
        (DURATION | {"DATE-OBS": f"{START.tt.isot}Z", "TIMESYS": "TT"}, MIDPOINT, "DATE-OBS"),
    ],
)
def test_inexact_time_names_the_card(cards, expected, keyword):
    exposure_time = read_exposure_time(read_header(cards), READOUT.unix)
    assert_midpoint(exposure_time, expected)
    assert exposure_time.is_from_header and keyword in exposure_time.problem


@pytest.mark.parametrize(
    ("cards", "keyword"),
    [
        ({}, "DATE-OBS"),
        ({"DATE-OBS": "yesterday"}, "DATE-OBS='yesterday'"),
        ({"DATE-OBS": "2024-02-30T03:00:00"}, "DATE-OBS"),
        ({"DATE-OBS": "2024-12-20T25:00:00"}, "DATE-OBS"),
        ({"DATE-OBS": "20/12/24", "UT": "03:00:00"}, "DATE-OBS"),
        ({"DATE-OBS": "2024-12-20", "UT": 3.0}, "UT='3.0'"),
        ({"DATE-OBS": "2024-12-25"}, "no time of day"),
        ({"MJD-OBS": -999}, "MJD-OBS"),
        (DATE | {"TIMESYS": "LOCAL"}, "TIMESYS"),
    ],
)
def test_time_from_the_readout_is_marked_and_names_the_card(cards, keyword):
    exposure_time = read_exposure_time(read_header(DURATION | cards), READOUT.unix)
    assert_midpoint(exposure_time, READOUT - 300 * units.s)
    assert exposure_time.source is TimeSource.READOUT and keyword in exposure_time.problem


def test_replayed_file_with_only_a_date_is_marked_and_keeps_its_day():
    exposure_time = read_exposure_time(read_header(DURATION | {"DATE-OBS": "19/05/94"}), READOUT.unix)
    assert_midpoint(exposure_time, Time("1994-05-19T00:05:00"))
    assert exposure_time.source is TimeSource.DATE and "no time of day" in exposure_time.problem


def test_mapping_replaces_the_conventions():
    keywords = KeywordMap(
        time=("night", "HIERARCH CAM SHUTTER CLOSE"),
        time_marks=ExposurePhase.END,
        time_scale=TimeScale.TAI,
        exposure="ITIME",
        exposure_unit=DurationUnit.MINUTE,
    )
    decoys = {"DATE-AVG": "2001-01-01T01:00:00", "EXPTIME": 1}
    cards = {"NIGHT": "2024-12-20", "HIERARCH CAM SHUTTER CLOSE": "03:10:37", "ITIME": 10}
    assert_midpoint(read_exposure_time(read_header(decoys | cards), READOUT.unix, keywords), MIDPOINT)
    unmapped = read_exposure_time(read_header(decoys), READOUT.unix, keywords)
    assert not unmapped.is_from_header and "NIGHT" in unmapped.problem


def test_result_has_the_time_source_date_if_the_header_has_only_a_date(tmp_path):
    fits.writeto(path := tmp_path / "a.fits", np.ones((64, 64)), fits.Header({"DATE-OBS": "2003-01-01"}))
    assert process_files(path, path).result.time_source is TimeSource.DATE


def test_alert_has_the_time_of_its_own_extension(tmp_path):
    paths, times = (tmp_path / "science.fits", tmp_path / "reference.fits"), [60000.25, 60000.25, 60000.75]
    for path, sources in zip(paths, ([TRANSIENT], []), strict=True):
        hdus = [
            fits.ImageHDU(observe_sources(sources, index + 9 * len(sources)), name="SCI", ver=index + 1)
            for index in range(len(times))
        ]
        for hdu, mjd in zip(hdus, times, strict=True):
            hdu.header.update({"MJD-AVG": mjd, "TIMESYS": "TAI"})
        fits.HDUList([fits.PrimaryHDU(), *hdus]).writeto(path)
    result = process_files(*paths).result
    assert result.midpoint_mjd_tai == times[0]
    alerts = list_alerts(SimpleNamespace(image_id="image-1", results=[result]))
    assert [alert.midpoint_mjd_tai for alert in alerts] == times
    (problem,) = (problem for problem in result.problems if "midpointMjdTai" in problem.reason)
    assert problem.extension == "SCI,3" and "60000.750000" in problem.reason


@pytest.mark.parametrize(
    "cards",
    [
        DATE | {"EXPOSURE": (10, "[min] Exposure time")},
        DATE | {"EXPOSURE": (600, "Exposure time (sec)")},
        DATE | {"EXPTIME": (600, "min of the second shutter's times")},
        DURATION | DATE | {"MJD-OBS": (MIDPOINT.mjd, "Modified Julian Date of midtime")},
        DURATION | {"DATE-OBS": (START.isot, "Start; see DATE-END for the end")},
    ],
    ids=str,
)
def test_comment_that_leaves_no_ambiguity_gives_no_problem(cards):
    exposure_time = read_exposure_time(read_header(cards), READOUT.unix)
    assert_midpoint(exposure_time, MIDPOINT)
    assert exposure_time.problem is None


@pytest.mark.parametrize("start", [START, Time("2024-12-20T23:58:00")], ids=str)
def test_configured_time_of_day_replaces_that_of_the_date(start):
    midpoint = start + 300 * units.s
    header = read_header(DURATION | {"DATE-OBS": start.isot, "UTMIDDLE": midpoint.isot[11:]})
    keywords = KeywordMap(time=("DATE-OBS", "UTMIDDLE"), time_marks=ExposurePhase.MIDDLE)
    exposure_time = read_exposure_time(header, READOUT.unix, keywords)
    assert_midpoint(exposure_time, midpoint)
    assert exposure_time.problem is None


@pytest.mark.parametrize(
    "cards",
    [
        {"DATE-OBS": (START.tai.isot, "[TAI] shutter opens")},
        DATE | {"EXPTIME": (600_000, "[millisecond]")},
        DATE | {"EXPTIME": (10, "[mins]")},
        DATE | {"EXPTIME": (0.6, "[ks]")},
    ],
    ids=str,
)
def test_unit_or_unambiguous_card_gives_the_midpoint(cards):
    exposure_time = read_exposure_time(read_header(DURATION | cards), READOUT.unix)
    assert_midpoint(exposure_time, MIDPOINT)
    assert exposure_time.problem is None


@pytest.mark.parametrize(
    ("cards", "expected_text"),
    [
        ({"DATE-OBS": "2024-12-20", "TIME-OBS": ("03:00:00", "local time")}, "TIME-OBS says 'local'"),
        ({"DATE-OBS": "2024-12-20", "UT": ("03:00:00", "at the end")}, "keywords.time_marks"),
        ({"DATE-OBS": (START.isot, "TAI of the start")}, "keywords.time_scale"),
        ({"DATE-OBS": (START.isot, "[UTC]"), "TIMESYS": "TAI"}, "keywords.time_scale"),
        (DATE | {"EXPTIME": (600_000, "integration (msecs)")}, "keywords.exposure_unit"),
        (DATE | {"EXPTIME": (0.2, "integration in hrs")}, "keywords.exposure_unit"),
        ({"DATE-OBS": [START.isot, END.isot]}, "DATE-OBS is repeated"),
        (DATE | {"TIMESYS": ["UTC", "TAI"]}, "TIMESYS is repeated"),
    ],
    ids=str,
)
def test_contradiction_in_any_card_of_the_time_is_named(cards, expected_text):
    assert expected_text in (read_exposure_time(read_header(DURATION | cards), READOUT.unix).problem or "")


def test_comment_does_not_select_another_time_of_day():
    cards = {
        "DATE-OBS": "2024-12-20",
        "TIME-OBS": ("03:00:00", "from the local NTP server"),
        "UT": "03:11:00",
    }
    assert_midpoint(read_exposure_time(read_header(DURATION | cards), READOUT.unix), MIDPOINT)
