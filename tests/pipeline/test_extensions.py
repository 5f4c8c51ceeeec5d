"""Files with several HDUs: which are searched, how they pair, and that each has its own outcome."""

import io
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from astropy.io import fits

from polaris_relay.client.declaration import create_declaration
from polaris_relay.ledger.ingest.pairing import assign_files
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry
from polaris_relay.pipeline.cutout_types import CutoutPosition
from polaris_relay.pipeline.detection import run_pipeline
from polaris_relay.pipeline.inputs import open_file_pair
from polaris_relay.pipeline.jobs import Job
from polaris_relay.pipeline.plugin import Detections
from polaris_relay.pipeline.worker import run_job
from tests.pipeline.frames import (
    SIDE,
    TANGENT_WCS,
    TRANSIENT,
    assert_detections_match,
    create_stars,
    create_task,
    get_detections,
    observe_sources,
    process_files,
)

NAMES = ["S1", "S2", "N1", "N2"]
SCIENCE = [observe_sources([*create_stars(index), TRANSIENT], index) for index in range(4)]
REFERENCE = [observe_sources(create_stars(index), index + 10) for index in range(4)]


def create_ccds(frames, indexes=range(4), labels=lambda index: {"EXTNAME": NAMES[index]}):
    return [
        fits.ImageHDU(
            frames[index], fits.Header({**TANGENT_WCS, "CRVAL2": -30 + 0.06 * index, **labels(index)})
        )
        for index in indexes
    ]


def write_files(directory, science_hdus, reference_hdus):
    paths = directory / "science.fits", directory / "reference.fits"
    for path, hdus in zip(paths, (science_hdus, reference_hdus), strict=True):
        primary = fits.PrimaryHDU(header=fits.Header({"DATE-OBS": "2027-01-05T03:00:00", "EXPTIME": 30}))
        fits.HDUList([primary, *hdus]).writeto(path)
    return paths


def list_failures(result):
    return [(item.extension, item.status) for item in result.problems if item.status is not DetectorStatus.OK]


@pytest.mark.parametrize("has_wcs", [False, True])
@pytest.mark.parametrize("names", [("", "", "", "", ""), ("DATA", "BITS", "SPREAD", "COVERAGE", "SMALL")])
def test_planes_and_previews_are_not_searched(tmp_path, names, has_wcs):
    def create_planes(pixels):
        planes = pixels, (pixels > 400).astype("i2"), pixels / 2 + 9, 1 / pixels, pixels[::4, ::4]
        header = fits.Header(TANGENT_WCS if has_wcs else {})
        return [fits.ImageHDU(plane, header, name or None) for plane, name in zip(planes, names, strict=True)]

    reply = process_files(*write_files(tmp_path, create_planes(SCIENCE[0]), create_planes(REFERENCE[0])))
    assert_detections_match(get_detections(reply), [TRANSIENT])
    assert (reply.result.extension_names, list_failures(reply.result)) == ((), [])


def get_skip_reason(result):
    (reason,) = [item.reason for item in result.problems if item.reason.startswith("not searched")]
    return reason


def create_variance_map(pixels, seed):
    return (pixels + np.random.default_rng(seed).normal(0, 60, pixels.shape)).astype("f4")


@pytest.mark.parametrize("has_wcs", [False, True])
def test_variance_maps_with_their_own_noise_are_skipped_and_named(tmp_path, has_wcs):
    def create_hdus(frames, seed):
        planes = *frames[:2], *(create_variance_map(frame, seed) for frame in frames[:2])
        return [fits.ImageHDU(plane, fits.Header(TANGENT_WCS if has_wcs else {})) for plane in planes]

    result = process_files(*write_files(tmp_path, create_hdus(SCIENCE, 1), create_hdus(REFERENCE, 2))).result
    assert (result.extension_names, result.extension_counts) == (("1", "2"), (1, 1))
    assert "HDU 3 is taken for a plane of HDU 1, because it repeats its sources" in get_skip_reason(result)
    assert "HDU 4 is taken for a plane of HDU 2" in get_skip_reason(result)


@pytest.mark.parametrize("has_names", [False, True])
def test_ccds_with_one_wcs_are_all_searched_and_their_positions_are_questioned(tmp_path, has_names):
    def get_cards(index):
        return {"CRVAL2": -30.0} | ({"EXTNAME": NAMES[index]} if has_names else {})

    hdus = create_ccds(SCIENCE, labels=get_cards), create_ccds(REFERENCE, labels=get_cards)
    result = process_files(*write_files(tmp_path, *hdus)).result
    assert result.extension_counts == (1, 1, 1, 1)
    named = [item.extension for item in result.problems if item.reason.startswith("ra and dec may be wrong")]
    assert tuple(named) == result.extension_names


def test_unlabelled_dead_ccd_is_named_and_the_others_keep_their_reference(tmp_path):
    science = map(fits.ImageHDU, [SCIENCE[0], observe_sources([], 5), *SCIENCE[2:]])
    result = process_files(*write_files(tmp_path, science, map(fits.ImageHDU, REFERENCE))).result
    assert result.extension_counts == (1, 0, 1, 1)
    assert "HDU 2 is taken for a plane of HDU 1, because it shows no source" in get_skip_reason(result)


def test_cutout_index_counts_the_planes_as_stored_batches_do(tmp_path):
    def create_hdus(frames):
        planes = {"S1": frames[0], "NOISE": np.sqrt(frames[0]), "MASK": frames[0] * 0, "S2": frames[1]}
        return [fits.ImageHDU(plane, name=name) for name, plane in planes.items()]

    paths = write_files(tmp_path, create_hdus(SCIENCE), create_hdus(REFERENCE))
    result = process_files(*paths).result
    assert (result.extension_names, result.extension_counts) == (("S1", "", "S2"), (1, 0, 1))
    # Release 0.3.0 searched NOISE and not MASK, so its batches have these three indexes.
    reply = process_files(*paths, cutout_positions=[CutoutPosition(index, 100, 140) for index in range(3)])
    for cutouts, expected in zip(reply.cutouts, (SCIENCE[0], np.sqrt(SCIENCE[0]), SCIENCE[1]), strict=True):
        assert np.array_equal(fits.getdata(io.BytesIO(cutouts.science)), expected[103:178, 63:138])


def test_distortion_tables_are_not_searched(tmp_path):
    tables = [fits.ImageHDU(SCIENCE[1][:64, :32], name=name, ver=2) for name in ("D2IMARR", "WCSDVARR")]
    paths = write_files(tmp_path, create_ccds(SCIENCE, [0]) + tables, create_ccds(REFERENCE, [0]) + tables)
    result = process_files(*paths).result
    assert (result.alert_count, result.extension_names, result.problems) == (1, (), ())


def test_cube_is_refused_and_its_preview_is_not_searched_instead(tmp_path):
    hdus = [fits.ImageHDU(np.array(SCIENCE)), fits.ImageHDU(SCIENCE[0][:64, :64])]
    assert "is a cube" in process_files(*write_files(tmp_path, hdus, hdus)).reason


def test_unnamed_ccds_without_a_wcs_are_all_searched(tmp_path):
    paths = write_files(tmp_path, map(fits.ImageHDU, SCIENCE), map(fits.ImageHDU, REFERENCE))
    result = process_files(*paths).result
    assert (result.extension_names, result.extension_counts) == (("1", "2", "3", "4"), (1, 1, 1, 1))


@pytest.mark.parametrize(
    ("labels", "expected_names"),
    [
        (lambda index: {"EXTNAME": NAMES[index]}, ("N2", "S2", "N1")),
        (lambda index: {"EXTNAME": "SCI", "EXTVER": index + 1}, ("SCI,4", "SCI,2", "SCI,3")),
        (lambda index: {"CCDNUM": index + 1}, ("1", "2", "3")),
        (lambda index: {}, ("1", "2", "3")),
    ],
    ids=["name", "version", "card", "wcs"],
)
def test_absent_and_reordered_ccds_pair_with_their_own_reference(tmp_path, labels, expected_names):
    science, reference = create_ccds(SCIENCE, [3, 1, 2], labels), create_ccds(REFERENCE, labels=labels)
    reply = process_files(*write_files(tmp_path, science, reference))
    assert (reply.result.extension_names, reply.result.extension_counts) == (expected_names, (1, 1, 1))
    assert get_detections(reply)["dec"] == pytest.approx(-29.978 + 0.06 * np.array([3, 1, 2]), abs=1e-3)
    assert [status for _, status in list_failures(reply.result)] == [DetectorStatus.MISSING]


@pytest.mark.parametrize(
    ("science_pixels", "reference_pixels", "expected_status"),
    [
        (observe_sources([], 5), REFERENCE[1], DetectorStatus.FAILED),
        (np.zeros((SIDE, SIDE)), REFERENCE[1], DetectorStatus.FAILED),
        (np.full((SIDE, SIDE), np.nan), REFERENCE[1], DetectorStatus.FAILED),
        (SCIENCE[0], REFERENCE[1], DetectorStatus.FAILED),
        (SCIENCE[1], np.zeros((SIDE, SIDE)), DetectorStatus.NO_REFERENCE),
        (SCIENCE[1], None, DetectorStatus.NO_REFERENCE),
        (None, REFERENCE[1], DetectorStatus.MISSING),
    ],
    ids=["noise", "zero", "nan", "other field", "dead reference", "empty reference", "empty"],
)
def test_one_bad_ccd_fails_alone(tmp_path, science_pixels, reference_pixels, expected_status):
    science, reference = create_ccds(SCIENCE), create_ccds(REFERENCE)
    science[1].data, reference[1].data = science_pixels, reference_pixels
    result = process_files(*write_files(tmp_path, science, reference)).result
    counts = dict(zip(result.extension_names, result.extension_counts, strict=True))
    assert {"S2": 0} | counts == {"S1": 1, "S2": 0, "N1": 1, "N2": 1}
    assert (result.status, list_failures(result)) == (DetectorStatus.OK, [("S2", expected_status)])


def test_file_fails_if_every_ccd_fails(tmp_path):
    reply = process_files(*write_files(tmp_path, create_ccds(SCIENCE[::-1]), create_ccds(REFERENCE)))
    assert reply.reason.startswith("all 4 extensions failed; S1: cannot register")


def test_exception_of_a_plugin_is_retried_and_fails_only_its_extension(tmp_path):
    hdu_indexes = []

    def detect_changes(science, reference, parameters):
        hdu_indexes.append(science.hdu_index)
        if science.hdu_index == 2 or hdu_indexes == [1]:
            raise ZeroDivisionError("bad flat field")
        return Detections([1], [2], [3], [1])

    paths = write_files(tmp_path, create_ccds(SCIENCE), create_ccds(REFERENCE))
    with open_file_pair(create_task(*paths), *paths) as files:
        result = run_pipeline(files, detect_changes, {})
    assert (hdu_indexes, result.extension_counts) == ([1, 1, 2, 2, 2, 3, 4], (1, 0, 1, 1))
    assert "bad flat field" in result.problems[0].reason


def test_cutouts_come_from_the_alerts_own_ccd(tmp_path):
    science = create_ccds([np.zeros((SIDE, SIDE)), *SCIENCE[1:]], [0, 3, 2])
    paths = write_files(tmp_path, science, create_ccds(REFERENCE))
    (cutouts,) = process_files(*paths, cutout_positions=[CutoutPosition(1, 100, 140)]).cutouts
    assert np.array_equal(fits.getdata(io.BytesIO(cutouts.science)), SCIENCE[3][103:178, 63:138])
    assert np.array_equal(fits.getdata(io.BytesIO(cutouts.reference)), REFERENCE[3][103:178, 63:138])


def test_ccd_whose_wcs_disagrees_with_the_reference_is_named(tmp_path):
    science = create_ccds(SCIENCE)
    science[1].header["CRVAL2"] += 20 / 3600
    science[2].header["CRVAL2"] += 2 / 3600
    (problem,) = process_files(*write_files(tmp_path, science, create_ccds(REFERENCE))).result.problems
    assert (problem.extension, problem.status) == ("S2", DetectorStatus.OK)
    assert "disagree by 20.0 arcseconds; ra and dec use the reference's" in problem.reason


@pytest.mark.parametrize(("image_band", "expected_count"), [(None, 0), ("g", 0), ("r", 1)])
def test_file_with_another_band_than_its_image_is_named(tmp_path, image_band, expected_count):
    paths = write_files(
        tmp_path, create_ccds(SCIENCE, [0], lambda _: {"FILTER": "g"}), create_ccds(REFERENCE, [0])
    )
    task = msgspec.structs.replace(create_task(*paths), exposure=Exposure(0, band=image_band))
    result = run_job(Job(task, *map(str, paths))).result
    assert result.band == (image_band or "g")
    assert ["the header's band is 'g'" in problem.reason for problem in result.problems] == [
        True
    ] * expected_count


@pytest.mark.parametrize(("ccd_numbers", "expected"), [([7, 8], None), ([7, 7], "7"), ([7], "7")])
def test_mosaic_file_is_not_named_after_its_first_ccd(tmp_path, ccd_numbers, expected):
    hdus = create_ccds(SCIENCE, range(len(ccd_numbers)), lambda index: {"CCDNUM": ccd_numbers[index]})
    declaration = create_declaration(
        ObjectKey(ObjectKind.IMAGE, "mosaic"), write_files(tmp_path, hdus, hdus)[:1]
    )
    assert declaration.files[0].detector == expected


@pytest.mark.parametrize("reference_labels", [("1..3", "4..6"), ("1", "4")])
def test_files_with_several_ccds_are_named_by_their_range_and_pair_with_any_reference(
    tmp_path, reference_labels
):
    paths = write_files(
        tmp_path,
        *(
            create_ccds(SCIENCE, range(3), lambda index, first=first: {"CCDNUM": first + index})
            for first in (1, 4)
        ),
    )
    declaration = create_declaration(ObjectKey(ObjectKind.IMAGE, "mosaic"), paths)
    assert [file.detector for file in declaration.files] == ["1..3", "4..6"]
    key = ObjectKey(ObjectKind.REFERENCE, "stored")
    entries = [FileEntry(FileKey(key, f"{label}.fits", 1, bytes(32)), 0, label) for label in reference_labels]
    assignments = assign_files(declaration, SimpleNamespace(entries=entries))
    assert [assignments[path.name].reference for path in paths] == [entry.file for entry in entries]


@pytest.mark.parametrize("columns", [SIDE, SIDE // 2])
def test_part_of_an_image_that_another_reference_extension_covers_is_named(tmp_path, columns):
    halves = [
        fits.ImageHDU(half, fits.Header(TANGENT_WCS | {"CRPIX1": 32.0 - index * SIDE / 2}), f"AMP{index}")
        for index, half in enumerate(np.hsplit(REFERENCE[0], 2))
    ]
    science = [fits.ImageHDU(SCIENCE[0][:, :columns], fits.Header(TANGENT_WCS))]
    problems = process_files(*write_files(tmp_path, science, halves)).result.problems
    reasons = [problem.reason for problem in problems if problem.reason.startswith("no sensitivity")]
    assert len(reasons) == (columns == SIDE) and all("AMP" in reason for reason in reasons)
