import gzip
import os
from unittest.mock import ANY

import pytest

from polaris_relay.client.declaration import create_declaration, list_input_files
from polaris_relay.fits.files import is_truncated
from polaris_relay.model.api import DeclaredFile
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from tests.client.fits_files import write_fits

KEY = ObjectKey(ObjectKind.IMAGE, "image-1")
FITS_NAMES = ["a.fits", "a.fits.fz", "a.fits.gz"]


@pytest.mark.parametrize("name", [*FITS_NAMES, "no-suffix"])
def test_detector_field_and_band_come_from_the_header(tmp_path, name):
    path = write_fits(tmp_path / name, DETECTOR="R22/S11", OBJECT="Barnard's star", FILTER="r")
    declaration = create_declaration(KEY, [path], readout_time=5.0)
    expected = DeclaredFile(name, True, "R22/S11", ("R22/S11",), ANY, header_keywords=("DETECTOR",))
    assert declaration.files == [expected]
    assert declaration.exposure == Exposure(5.0, "Barnard's star", "r")


def test_arguments_override_the_header(tmp_path):
    path = write_fits(tmp_path / "a.fits", FIELD="one", FILTER="r", IMAGETYP="FLAT")
    declaration = create_declaration(
        KEY, [path], readout_time=5.0, field="two", band="g", is_calibration=False
    )
    assert declaration.exposure == Exposure(5.0, "two", "g")


@pytest.mark.parametrize(
    ("frame_type", "expected"),
    [("Bias Frame", True), ("dome flat", True), ("DARK", True), ("Light Frame", False), ("search", False)],
)
def test_frame_type_marks_calibration_frames(tmp_path, frame_type, expected):
    path = write_fits(tmp_path / "a.fits", IMAGETYP=frame_type)
    assert create_declaration(KEY, [path]).exposure.is_calibration is expected


def test_detector_keyword_shared_by_all_files_yields_to_one_that_distinguishes_them(tmp_path):
    paths = [write_fits(tmp_path / f"{index}.fits", DETECTOR="E2V", CCDNUM=index) for index in (0, 1)]
    assert [file.detector for file in create_declaration(KEY, paths).files] == ["0", "1"]


@pytest.mark.parametrize("name", FITS_NAMES)
def test_every_prefix_of_a_fits_file_is_a_truncated_image(tmp_path, name):
    path = write_fits(tmp_path / name)
    content = path.read_bytes()
    assert not is_truncated(path)
    for size in [*range(0, len(content), 240), 1, 2885, len(content) - 1]:
        path.write_bytes(content[:size])
        assert is_truncated(path), size
        assert create_declaration(KEY, [path]).files[0].is_image


@pytest.mark.parametrize(
    "content", [b"", b'{"airmass": 1.2}', gzip.compress(b"log", mtime=0), b"\x1f\x8bnot gzip"]
)
def test_other_files_are_archived_without_processing(tmp_path, content):
    (path := tmp_path / "sidecar").write_bytes(content)
    assert create_declaration(KEY, [path]).files == [DeclaredFile("sidecar", False, None, (), ANY)]


def test_directories_expand_recursively_without_hidden_or_repeated_files(tmp_path):
    expected = [write_fits(tmp_path / "a.fits"), write_fits(tmp_path / "raft" / "b.fits")]
    (tmp_path / ".DS_Store").touch()
    assert list_input_files([tmp_path, str(tmp_path / "a.fits")]) == expected


def test_unusable_inputs_are_refused_by_name(tmp_path):
    with pytest.raises(InvalidInputError, match="no input files"):
        list_input_files(tmp_path)
    with pytest.raises(InvalidInputError, match="absent: No such file"):
        list_input_files(tmp_path / "absent")
    with pytest.raises(InvalidInputError, match="same name"):
        list_input_files([write_fits(tmp_path / raft / "a.fits") for raft in "xy"])
    os.mkfifo(tmp_path / "fifo")
    with pytest.raises(InvalidInputError, match="fifo is neither"):
        list_input_files(tmp_path / "fifo")


@pytest.mark.parametrize(("option", "expected"), [(None, "LSSTCam"), (" other ", "other"), ("", None)])
def test_instrument_defaults_to_the_header(tmp_path, option, expected):
    path = write_fits(tmp_path / "a.fits", INSTRUME="LSSTCam")
    assert create_declaration(KEY, [path], instrument=option).exposure.instrument == expected


@pytest.mark.parametrize(
    ("frame_type", "expected"),
    [
        *((name, True) for name in ("FOCUS", "ENGTEST", "Focus Frame", "cwfs", "SPECTRUM", "engineering")),
        *((name, False) for name in ("OBJECT", "defocused", "Light Frame", "BIAS")),
    ],
)
def test_engineering_frames_and_spectra_are_only_archived(tmp_path, frame_type, expected):
    path = write_fits(tmp_path / "a.fits", IMGTYPE=frame_type)
    assert create_declaration(KEY, [path]).exposure.is_archive_only is expected
    assert create_declaration(KEY, [path], is_calibration=False).exposure.is_science
    assert not create_declaration(KEY, [path], archive_only=True).exposure.is_science


@pytest.mark.parametrize(
    ("keyword", "label"), [("FIELD", "field"), ("FILTER", "band"), ("INSTRUME", "instrument")]
)
def test_reference_with_two_values_of_a_label_is_refused_unless_the_caller_states_one(
    tmp_path, keyword, label
):
    paths = [write_fits(tmp_path / f"{index}.fits", **{keyword: value}) for index, value in enumerate("ggr")]
    key = ObjectKey(ObjectKind.REFERENCE, "reference")
    with pytest.raises(
        InvalidInputError, match=f"2 {label}s, such as 'g' in .*0.fits, 'r' in .*2.fits.*--{label}"
    ):
        create_declaration(key, paths)
    assert getattr(create_declaration(key, paths, **{label: "g"}).exposure, label) == "g"
