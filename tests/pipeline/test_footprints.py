"""Calibrated values, flags and footprints for any plug-in, and the corners of detectors without a result."""

import numpy as np
import pytest
from astropy.io import fits
from astropy.wcs import WCS

from polaris_relay.gateway_api.stream import list_footprints
from polaris_relay.model.alert_values import list_alerts
from polaris_relay.model.batch import Batch, DetectorStatus
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.pipeline.detection import run_pipeline
from polaris_relay.pipeline.inputs import open_file_pair
from polaris_relay.pipeline.plugin import AlertFlag, Detections
from polaris_relay.pipeline.pool import WorkerPool
from tests.pipeline.frames import TANGENT_WCS, create_task

NOISE = np.random.default_rng(0).normal(200, 10, (48, 64)).astype("f4")
PIXEL_CORNERS = np.array([(-0.5, -0.5), (63.5, -0.5), (63.5, 47.5), (-0.5, 47.5)])
OTHER_WCS = TANGENT_WCS | {"CRVAL1": 151.0}
COLUMNS = {"x": [10, 20], "y": [10, 20], "flux": [1000, -100], "flux_error": [10, 10]}


def locate_corners(cards, offset=0):
    return pytest.approx(WCS(fits.Header(cards)).all_pix2world(PIXEL_CORNERS + offset, 0), abs=1e-8)


def write_files(directory, *all_cards):
    paths = directory / "science.fits", directory / "reference.fits"
    for path, cards in zip(paths, all_cards, strict=True):
        fits.writeto(path, NOISE, fits.Header(cards), overwrite=True)
    return paths


def run_plugin(paths, **fields):
    with open_file_pair(create_task(*paths), *paths) as files, np.errstate(all="ignore"):
        result = run_pipeline(files, lambda *_: Detections(**COLUMNS | fields), {})
    return list_alerts(Batch(image_id="image", results=(result,))), list_footprints([result])


def test_plugin_values_are_calibrated(tmp_path):
    alerts, (footprint,) = run_plugin(
        write_files(tmp_path, TANGENT_WCS | {"MAGZP": 28.9}, TANGENT_WCS),
        flags=[0, AlertFlag.NEAR_MASK | AlertFlag.PSF_UNCERTAIN],
        reference_distance=[10, np.nan],
        reference_flux=[10_000, np.nan],
        limiting_flux=100,
    )
    assert [alert.flags for alert in alerts] == [[], ["psf_uncertain", "near_mask"]]
    assert [alert.calibrated_flux for alert in alerts] == pytest.approx([10_000, -1000])
    assert [alert.calibrated_flux_err for alert in alerts] == pytest.approx([100, 100])
    assert [alert.reference_distance for alert in alerts] == [pytest.approx(7.2), None]
    assert [alert.reference_magnitude for alert in alerts] == [pytest.approx(18.9), None]
    assert np.array(footprint.corners) == locate_corners(TANGENT_WCS)
    assert (footprint.zero_point, footprint.limiting_magnitude) == pytest.approx((28.9, 23.9))


def test_values_that_nothing_states_are_null(tmp_path):
    alerts, (footprint,) = run_plugin(
        write_files(tmp_path, {}, {}), reference_distance=[1, 2], reference_flux=[5, 6]
    )
    for alert in alerts:
        assert alert.flags == []
        assert {alert.calibrated_flux, alert.reference_distance, alert.reference_magnitude} == {None}
    assert {footprint.corners, footprint.zero_point, footprint.limiting_magnitude} == {None}


@pytest.mark.parametrize(
    ("science_cards", "expected_error"), [({}, np.hypot(0.01, 0.1)), ({"MAGZP": 28.9}, 0.01)]
)
def test_error_of_the_flux_scale_counts_only_if_the_zero_point_uses_it(
    tmp_path, science_cards, expected_error
):
    paths = write_files(tmp_path, science_cards, {"MAGZP": 31.4})
    (alert, _), _ = run_plugin(paths, flux_scale=[0.1, 0.1], flux_scale_error=[0.1, 0.1])
    assert (alert.calibrated_flux, alert.psf_flux_err) == pytest.approx((10_000, 10))
    assert alert.calibrated_flux_err / alert.calibrated_flux == pytest.approx(expected_error)
    assert alert.magnitude_err == pytest.approx(2.5 / np.log(10) * expected_error)


def test_detector_without_alerts_is_located_and_calibrated_by_its_reference(tmp_path):
    alerts, (footprint,) = run_plugin(
        write_files(tmp_path, OTHER_WCS, TANGENT_WCS | {"MAGZP": 30}),
        **{name: [] for name in COLUMNS},
        reference_corners=PIXEL_CORNERS + 7,
        typical_flux_scale=0.1,
        limiting_flux=100,
    )
    assert alerts == []
    assert np.array(footprint.corners) == locate_corners(TANGENT_WCS, 7)
    assert (footprint.zero_point, footprint.limiting_magnitude) == pytest.approx((27.5, 22.5))


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(("flags", [0, value]) for value in (-1, 0.5, 1 << 15, "near_mask")),
        ("flags", [0]),
        ("reference_distance", [1, -1]),
        ("flux_scale_error", [0.1, np.nan]),
        ("limiting_flux", 0),
        ("limiting_flux", [1, 2]),
        ("typical_flux_scale", np.inf),
        ("reference_corners", [1, 2]),
        *(
            ("unsearched_boxes", rows)
            for rows in ([1, 2], [[5, 0, 5, 9]], [[0, 0, 9, np.nan]], [[0, 0, 9, 9]] * 17)
        ),
    ],
)
def test_invalid_value_is_refused_by_name(tmp_path, name, value):
    with pytest.raises(InvalidInputError, match=name):
        run_plugin(write_files(tmp_path, {}, {}), **{name: value})


def test_failed_and_missing_extensions_have_the_corners_that_a_header_states(tmp_path):
    paths = tmp_path / "science.fits", tmp_path / "reference.fits"
    cards = {name: TANGENT_WCS | {"CRVAL1": 150.0 + index} for index, name in enumerate(("A1", "A2", "A3"))}
    for path, headers in zip(paths, ({"A1": cards["A1"], "A2": {"BZERO": "text"}}, cards), strict=True):
        hdus = [fits.ImageHDU(NOISE, name=name) for name in headers]
        for hdu, header in zip(hdus, headers.values(), strict=True):
            hdu.header.update({name.replace("BZERO", "XZERO"): value for name, value in header.items()})
        fits.HDUList([fits.PrimaryHDU(), *hdus]).writeto(path)
        path.write_bytes(path.read_bytes().replace(b"XZERO", b"BZERO"))
    _, footprints = run_plugin(paths)
    assert [(item.extension, item.status) for item in footprints] == [
        ("A1", "ok"),
        ("A2", "failed"),
        ("A3", "missing"),
    ]
    for item in footprints:
        assert np.array(item.corners) == locate_corners(cards[item.extension])


async def test_failed_detector_has_the_corners_of_its_header_or_else_of_its_reference(tmp_path):
    pool = WorkerPool(1, {})
    await pool.start()
    try:
        for is_fits, reference_cards, expected in (
            (True, TANGENT_WCS, OTHER_WCS),
            (False, TANGENT_WCS, TANGENT_WCS),
            (False, {}, None),
        ):
            paths = write_files(tmp_path, OTHER_WCS | {"XZERO": "text"}, reference_cards)
            paths[0].write_bytes(paths[0].read_bytes().replace(b"XZERO", b"BZERO") if is_fits else b"garbage")
            (footprint,) = list_footprints([await pool.run_task(create_task(*paths), *paths, (0, 0.0))])
            assert footprint.status is DetectorStatus.FAILED
            assert (
                (footprint.corners and np.array(footprint.corners)) is None
                if expected is None
                else np.array(footprint.corners) == locate_corners(expected)
            )
    finally:
        await pool.close()


@pytest.mark.parametrize(
    ("cards", "expected_mjd"), [({"MJD-AVG": 61_400.5, "TIMESYS": "TAI"}, 61_400.5), ({}, 0)]
)
async def test_failed_detector_has_only_the_time_of_its_own_header(tmp_path, cards, expected_mjd):
    paths = write_files(tmp_path, OTHER_WCS | cards | {"XZERO": "text"}, TANGENT_WCS | {"MJD-AVG": 61_000.5})
    paths[0].write_bytes(paths[0].read_bytes().replace(b"XZERO", b"BZERO"))
    pool = WorkerPool(1, {})
    await pool.start()
    try:
        result = await pool.run_task(create_task(*paths), *paths, (0, 0.0))
    finally:
        await pool.close()
    assert (result.status, result.midpoint_mjd_tai) == (DetectorStatus.FAILED, expected_mjd)


@pytest.mark.parametrize("fields", [{"x": [10, 1e9]}, {"x": [-100, 10]}, {"y": [10, 90]}])
def test_detection_outside_the_detector_is_refused(tmp_path, fields):
    with pytest.raises(InvalidInputError, match="outside the image of 64 by 48 pixels"):
        run_plugin(write_files(tmp_path, {}, {}), **fields)


def test_centroid_just_beyond_the_border_is_accepted(tmp_path):
    assert len(run_plugin(write_files(tmp_path, {}, {}), x=[-3, 66], y=[50, -3])[0]) == 2
