"""The position of a light curve, as the gateway parses it."""

import pytest

from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.search.light_curves import parse_light_curve_query


def parse_position(ra, dec):
    query = parse_light_curve_query({"ra": ra, "dec": dec, "radius_arcsec": "1"}, BatchSelection())
    return query.ra, query.dec


@pytest.mark.parametrize(
    "texts",
    [
        ("150.125", "-0.51"),
        ("10:00:30", "-00:30:36"),
        (" 10 00 30.0", "\N{MINUS SIGN}0 30 36 "),
        ("10h00m30s", "-0°30\N{PRIME}36\N{DOUBLE PRIME}"),
        ("150d07m30s", "-0:30.6"),
    ],
)
def test_each_form_gives_the_same_position(texts):
    assert parse_position(*texts) == pytest.approx((150.125, -0.51))


@pytest.mark.parametrize("text", ["", "nan", "361", "25:00:00", "10:61:00", "9" * 5000 + ":00"])
def test_invalid_right_ascension_is_refused_by_name(text):
    with pytest.raises(InvalidInputError, match=r"invalid ra .* or HH:MM:SS"):
        parse_position(text, "0")
