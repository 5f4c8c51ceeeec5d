import pytest

from polaris_relay.client.declaration import create_declaration
from polaris_relay.fits.files import is_truncated
from polaris_relay.fits.keywords import KeywordMap, validate_keyword_map
from polaris_relay.model.errors import ConfigError, InvalidInputError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from tests.client.fits_files import write_fits

KEY = ObjectKey(ObjectKind.IMAGE, "image-1")


@pytest.mark.parametrize(
    ("cards", "expected"),
    [
        ({"FILTER": "Open", "FILTER2": "g"}, "g"),
        ({"FILTER1": "CLEAR1L", "FILTER2": "F814W"}, "F814W"),
        ({"FILTER": "F200W", "PUPIL": "CLEAR"}, "F200W"),
        ({"FILTER": "rp", "FILTER1": "rp", "FILTER2": "air"}, "rp"),
        ({"FILTER": "V ND", "FILTER1": "V", "FILTER2": "ND"}, "V ND"),
        ({"FILTER": 3, "FILTNAME": "i"}, "i"),
        ({"FILTER1": 33, "FILTER2": 0, "FILTNAM1": "F555W"}, "F555W"),
        ({"FILTER1": 3, "FILTER2": 1, "FILTNAM1": "i", "FILTNAM2": "open"}, "i"),
        ({"FILTER": "i", "FILTER1": 3, "FILTER2": 1}, "i"),
        ({"HIERARCH ESO INS FILT1 NAME": "R_SPECIAL"}, "R_SPECIAL"),
        ({"BAND": "r", "FILTER": "r_57", "FILTER2": "empty"}, "r"),
        ({"FILTER": "Clear", "FILTER2": "Open"}, "Clear"),
        ({"FILTERID": 2}, None),
        ({"FILTER1": "open1-6", "FILTER2": "r_G0326"}, "r_G0326"),
        ({"FILTER": "r", "FILTER2": "<NO FILTER>", "FILTER3": "NOTPRESENT", "FILTER4": "Open (Lyot)"}, "r"),
    ],
    ids=str,
)
def test_band_is_the_filter_in_the_light_path(tmp_path, caplog, cards, expected):
    assert create_declaration(KEY, [write_fits(tmp_path / "a.fits", **cards)]).exposure.band == expected
    assert not caplog.records


def test_several_filters_are_reported_and_match_only_their_combination(tmp_path, caplog):
    path = write_fits(tmp_path / "a.fits", FILTER="ND2", FILTER2="g")
    assert create_declaration(KEY, [path]).exposure.band == "ND2+g"
    assert "FILTER2='g'" in caplog.text and "keywords.band" in caplog.text
    caplog.clear()
    assert create_declaration(KEY, [path], keywords=KeywordMap(band="FILTER2")).exposure.band == "g"
    assert not caplog.records


@pytest.mark.parametrize(
    ("cards", "expected"),
    [
        ({"FILTER": "g DECam SDSS c0001 4720.0 1520.0"}, "g"),
        ({"BAND": "g DECam SDSS c0001 4720.0 1520.0"}, "g"),
        ({"FILTER": "r", "FILTER01": "W-S-R+"}, "r"),
        ({"FILTER": "ND2", "FILTER2": "i"}, "i"),
        ({"FILTER": "z"}, "z"),
    ],
    ids=str,
)
def test_band_names_map_a_filter_to_its_band(tmp_path, caplog, cards, expected):
    keywords = KeywordMap(band_names={"g DECam SDSS c0001 4720.0 1520.0": "g", "W-S-R+": "r", "ND2+i": "i"})
    declaration = create_declaration(KEY, [write_fits(tmp_path / "a.fits", **cards)], keywords=keywords)
    assert declaration.exposure.band == expected
    assert not caplog.records


@pytest.mark.parametrize(("bands", "expected"), [("ggr", "g"), ("gr", None)])
def test_files_that_disagree_need_a_majority(tmp_path, caplog, bands, expected):
    paths = [write_fits(tmp_path / f"{index}.fits", FILTER=band) for index, band in enumerate(bands)]
    assert create_declaration(KEY, paths).exposure.band == expected
    assert "the headers disagree" in caplog.text


@pytest.mark.parametrize("instruments", ["AAB", "AB"])
def test_files_of_several_instruments_are_refused_unless_one_is_stated(tmp_path, instruments):
    paths = [write_fits(tmp_path / f"{index}.fits", INSTRUME=name) for index, name in enumerate(instruments)]
    with pytest.raises(InvalidInputError, match=r"2 instruments, .* one image for each .* --instrument"):
        create_declaration(KEY, paths)
    assert create_declaration(KEY, paths, instrument="A").exposure.instrument == "A"
    assert create_declaration(KEY, [paths[0], write_fits(tmp_path / "none.fits")]).exposure.instrument == "A"


def test_mapping_replaces_the_conventions_and_reports_absent_cards(tmp_path, caplog):
    keywords = KeywordMap(field="hierarch survey  tile", band=("WHEELA", "WHEELB"), detector=("RAFT", "SLOT"))
    decoys = {"OBJECT": "decoy", "FILTER": "decoy", "DETECTOR": "decoy"}
    cards = {"HIERARCH SURVEY TILE": 17, "WHEELA": "open", "WHEELB": "z", "RAFT": "R22", "SLOT": "S11"}
    for path, expected in (
        (write_fits(tmp_path / "a.fits.fz", **decoys, **cards), ("17", "z", "R22_S11")),
        (write_fits(tmp_path / "b.fits", **decoys), (None, None, None)),
    ):
        assert not caplog.records
        declaration = create_declaration(KEY, [path], keywords=keywords)
        exposure = declaration.exposure
        assert (exposure.field, exposure.band, declaration.files[0].detector) == expected
    assert all(keyword in caplog.text for keyword in ("SURVEY TILE", "WHEELA", "RAFT"))


@pytest.mark.parametrize("prefix", ["Barnard's star / field & more " * 3, "x" * 300])
def test_long_strings_are_read_whole_and_stay_distinct(tmp_path, prefix):
    paths = [write_fits(tmp_path / f"{index}.fits", OBJECT=f"{prefix}{index}") for index in (0, 1)]
    first, second = (create_declaration(KEY, [path]).exposure.field for path in paths)
    assert first != second
    assert first == f"{prefix}0" if len(prefix) < 200 else first.startswith(prefix[:190])


def test_bzip2_file_is_an_image_with_a_header(tmp_path):
    path = write_fits(tmp_path / "a.fits.bz2", FILTER="r")
    assert create_declaration(KEY, [path]).exposure.band == "r"
    assert not is_truncated(path)
    path.write_bytes(path.read_bytes()[:-20])
    assert is_truncated(path)
    assert create_declaration(KEY, [path]).files[0].is_image


@pytest.mark.parametrize(
    "entries",
    [
        {"band": "FILTER1, FILTER2"},
        {"band_names": {"Sloan g": ""}},
        {"field": ""},
        {"time": ("A", "B", "C")},
        {"time_marks": "end"},
    ],
)
def test_invalid_mapping_names_its_key(entries):
    with pytest.raises(ConfigError, match=f"keywords.{next(iter(entries))}:"):
        validate_keyword_map(KeywordMap(**entries))


@pytest.mark.parametrize("keywords", [KeywordMap(), KeywordMap(band=("FILTER1", "FILTER2"))])
@pytest.mark.parametrize("name", ["6563", 5007, 656.3, 3])
def test_filter_whose_name_is_a_number_is_part_of_the_band(tmp_path, keywords, name):
    path = write_fits(tmp_path / "a.fits", FILTER1=name, FILTER2="GG495")
    assert create_declaration(KEY, [path], keywords=keywords).exposure.band == f"{name}+GG495"


@pytest.mark.parametrize(
    "frame_type", ["flat-fielded", "object, bias and dark subtracted", "FLATTENED", "flat_corrected"]
)
def test_calibrated_science_frame_is_not_a_calibration_frame(tmp_path, frame_type):
    path = write_fits(tmp_path / "a.fits", IMAGETYP=frame_type)
    assert not create_declaration(KEY, [path]).exposure.is_calibration


@pytest.mark.parametrize("frame_type", ["Dark (bias subtracted)", "Flat, dark subtracted"])
def test_calibrated_calibration_frame_is_a_calibration_frame(tmp_path, frame_type):
    path = write_fits(tmp_path / "a.fits", IMAGETYP=frame_type)
    assert create_declaration(KEY, [path]).exposure.is_calibration


def test_unnumbered_position_belongs_to_the_first_wheel(tmp_path):
    path = write_fits(tmp_path / "a.fits", FILTER=3, FILTNAM1="R")
    assert create_declaration(KEY, [path]).exposure.band == "R"
