"""A file's exposure key, and the image ID that follows from it."""

import re
from pathlib import PurePath

import pytest
from hypothesis import given
from hypothesis import strategies as st

from polaris_relay.fits.exposure_key import KeyRule, create_exposure_key, find_exposure_key
from polaris_relay.fits.header import format_hdu, parse_header
from polaris_relay.fits.keywords import COMMON_KEYWORDS
from polaris_relay.model.identifiers import validate_identifier
from polaris_relay.model.rival_ids import is_rival_id
from polaris_relay.model.supplements import format_supplement_id, is_supplement_id

DATED = {"DATE-OBS": "2027-01-08T03:04:05.250"}
PATTERN = KeyRule(path_pattern=re.compile(r"E\d+"))


@pytest.mark.parametrize(
    ("rule", "path", "cards", "expected_id"),
    [
        (KeyRule(), "a.fits", {"OBSID": "MC_O_20270108_000123", **DATED}, "Cam-MC_O_20270108_000123"),
        (KeyRule(), "a.fits", DATED, "Cam-20270108T030405.25"),
        (KeyRule(), "a.fits", {"DATE-OBS": "2027-01-08", "UTSTART": "03:04:05.25"}, "Cam-20270108T030405.25"),
        (KeyRule(), "a.fits", {"MJD-OBS": 61413.125}, "Cam-20270108T030000"),
        (KeyRule(), "E1.fits", {"DATE-OBS": "2027-01-08"}, None),
        (KeyRule(), "E1.fits", {"OBSID": ""}, None),
        (KeyRule(["dayobs", "SEQNUM"]), "a.fits", {"DAYOBS": "20270108", "SEQNUM": 7}, "Cam-20270108_7"),
        (KeyRule(["DAYOBS", "SEQNUM"]), "a.fits", {"SEQNUM": 7, **DATED}, None),
        (PATTERN, "night/E123_R01.fits.fz", DATED, "E123"),
        (PATTERN, "E7/E123.fits", {}, "E7"),
        (PATTERN, "latest.fits", DATED, None),
        (KeyRule(path_pattern=re.compile(".+")), "E 1.2.fits.gz", {}, "E_1.2"),
    ],
)
def test_image_id_follows_from_one_file(rule, path, cards, expected_id):
    header, _ = parse_header(format_hdu(cards))
    key = find_exposure_key(rule, PurePath(path), header, "Cam", COMMON_KEYWORDS)
    assert (key and key.image_id) == expected_id


@given(
    st.none() | st.text(min_size=1), st.text("a1_ :+é", min_size=1) | st.just("a+supp1"), st.integers(0, 300)
)
def test_image_ids_are_valid_and_distinct(instrument, key, prefix_length):
    keys = {"x" * prefix_length + item for item in (key, key + "_", key + " ", key + ":")}
    image_ids = {create_exposure_key(instrument, item).image_id for item in keys}
    assert len(image_ids) == len(keys)
    for image_id in image_ids:
        validate_identifier(format_supplement_id(image_id, 99), "image ID")
        assert not is_supplement_id(image_id)
        assert not is_rival_id(image_id)


def test_instruments_that_differ_only_in_replaced_characters_have_distinct_ids():
    assert len({create_exposure_key(name, "1").image_id for name in ("A é", "A ü", "A__")}) == 3
