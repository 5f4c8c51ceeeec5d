import contextlib
import sqlite3

import msgspec
import numpy as np
import pytest
from astropy.coordinates import angular_separation
from hypothesis import given, settings
from hypothesis import strategies as st

from polaris_relay.gateway.columns import AlertColumns
from polaris_relay.gateway.filters import compile_filter
from polaris_relay.model.alerts import Alert, list_alerts
from polaris_relay.model.batch import DETECTION_FIELDS, Batch, DetectorResult, DetectorStatus
from polaris_relay.model.errors import InvalidInputError


def create_result(detector, band, count, has_wcs=True):
    rng, detections = np.random.default_rng(count), np.zeros(count, DETECTION_FIELDS)
    for name, _ in DETECTION_FIELDS:
        detections[name] = rng.integers(-5, 6, count)
    detections["ra"] = rng.uniform(0, 360, count) if has_wcs else np.nan
    detections["dec"] = rng.uniform(-90, 90, count) if has_wcs else np.nan
    return DetectorResult(detector, DetectorStatus.OK, None, float(count), band, detections.tobytes())


BATCH = Batch(
    image_id="i",
    results=(
        create_result("R1", "r", 400),
        create_result("R2", None, 20),
        create_result("S[1]", "g", 3, False),
    ),
)
COLUMNS = AlertColumns(BATCH)


def select_indexes(text):
    return compile_filter(text).select_indexes(COLUMNS).tolist()


def fill_templates(templates, *operands):
    return st.builds(str.format, st.sampled_from(templates), *operands)


numbers = st.recursive(
    st.sampled_from(
        ["x", "SNR", "psfflux", "ra", "dec", '"dec"', "midpointMjdTai", "0.0", "3.0", ".5", "1e2"]
    ),
    lambda inner: fill_templates(
        ["{} + {}", "{} - {}", "{} * {}", "{} / {}", "- {}", "abs({})", "({})"], inner, inner
    ),
    max_leaves=3,
)
comparisons = st.sampled_from(["=", "==", "<>", "!=", "<", "<=", ">", ">="])
predicates = st.one_of(
    fill_templates(["{} {} {}"], numbers, comparisons, numbers),
    fill_templates(
        [
            "{} BETWEEN {} AND {}",
            "{} not between {} and {}",
            "{} IN ({}, {})",
            "{} NOT IN ({})",
            "{} IS NULL",
            "{} IS NOT NULL",
        ],
        *[numbers] * 3,
    ),
    fill_templates(
        ["{0} {2} {1}", "{1} {2} {0}", "{} LIKE {}", "{} NOT LIKE {}", "{} IN ({}, 'g')", "{} IS NULL"],
        st.sampled_from(["band", "detector", "alertId"]),
        st.sampled_from(["'r'", "'R_'", "'R2'", "'%1%'", "'S[1]'", "'it''s'", "''"]),
        comparisons,
    ),
    st.sampled_from(
        ["isNegative", "isNegative = false", "TRUE <> isNegative", "isNegative IS TRUE", "TRUE", "false"]
    ),
)
conditions = st.recursive(
    predicates,
    lambda inner: fill_templates(
        ["{} AND {}", "{} or {}", "NOT {}", "({})", "({}) IS NOT TRUE"], inner, inner
    ),
    max_leaves=5,
)


@pytest.fixture(scope="module")
def database():
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.execute("PRAGMA case_sensitive_like = ON")
        connection.execute(f"CREATE TABLE alerts ({', '.join(Alert.__struct_encode_fields__)})")
        connection.executemany(
            f"INSERT INTO alerts VALUES ({', '.join('?' * len(Alert.__struct_fields__))})",
            map(msgspec.structs.astuple, list_alerts(BATCH)),
        )
        yield connection


@settings(deadline=None, max_examples=300)
@given(text=conditions)
def test_filter_selects_the_same_rows_as_sqlite(database, text):
    assert select_indexes(text) == [
        index for (index,) in database.execute(f"SELECT rowid - 1 FROM alerts WHERE {text}")
    ]


@pytest.mark.parametrize(
    "cone", [(0, 0, 20), (359.9, 10, 30), (-5, 10, 30), (12, 90, 8), (200, -88, 6), (1, 2, 180)]
)
def test_cone_agrees_with_astropy_across_ra_zero_and_at_the_poles(cone):
    ra, dec, radius = np.radians(cone)
    separations = angular_separation(
        ra, dec, np.radians(COLUMNS.numbers["ra"]), np.radians(COLUMNS.numbers["dec"])
    )
    assert select_indexes(f"cone{cone}") == np.flatnonzero(separations <= radius).tolist() != []
    assert select_indexes(f"NOT cone{cone}") == np.flatnonzero(separations > radius).tolist()


def test_cone_resolves_a_milliarcsecond():
    alert, offset = list_alerts(BATCH)[7], 1 / 3.6e6
    assert select_indexes(f"cone({alert.ra}, {alert.dec + offset}, 1.01 / 3.6e6)") == [7]
    assert select_indexes(f"cone({alert.ra}, {alert.dec + offset}, 0.99 / 3.6e6)") == []


def test_functions_are_null_outside_their_domain():
    assert select_indexes("log10(x) < 0.5") == select_indexes("x IN (1, 2, 3)")
    assert select_indexes("sqrt(x) IS NULL") == select_indexes("x < 0")


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("snr > 5 AND color < 20", "position 13: unknown field 'color'"),
        ('band = "r"', "position 8: unknown field 'r'.*single quotes"),
        ("band = 'r", "position 8: unterminated"),
        ("snr > 5)", "position 8: syntax error"),
        ("+", "expected a condition"),
        ("x < log10()", "expected a number"),
        ("snr > 5\n  x", "position 11: syntax error"),
        ("snr > 5; x", "position 8: unexpected ';'"),
        ("x < 1 AND snr", "position 11: expected a condition"),
        ("snr > 'high'", "position 7: expected a number"),
        ("band = 5", "position 8: expected text"),
        ("1 < snr < 5", "expected a number"),
        ("round(snr) = 5", "unknown function 'round'"),
        ("cone(10, 91, 1)", "position 10: expected a constant declination"),
        ("cone(ra, 0, 1)", "constant right ascension"),
        ("cone(1, 2)", r"cone\(RA, DEC, RADIUS\)"),
        pytest.param("(" * 17 + "TRUE" + ")" * 17, "nest at most 16", id="nested"),
        pytest.param("NOT " * 1000 + "TRUE", "invalid filter at position", id="negated"),
        pytest.param("x" + "+x" * 600 + ">0", "at most 1024 tokens", id="tokens"),
        pytest.param("x" * 4097, "at most 4096 characters", id="long"),
    ],
)
def test_invalid_filter_names_the_position_and_cause(text, message):
    with pytest.raises(InvalidInputError, match=message):
        compile_filter(text)


@settings(deadline=None, max_examples=200)
@given(
    st.text()
    | st.lists(
        st.sampled_from(
            [
                *"x1(),.*-=<'",
                "band",
                "'r'",
                "1e",
                "cone(",
                "abs(",
                "log10(",
                "NOT",
                "AND",
                "IN",
                "IS",
                "NULL",
                "LIKE",
                "BETWEEN",
            ]
        )
    ).map(" ".join)
)
def test_arbitrary_text_is_rejected_or_evaluates(text):
    try:
        alert_filter = compile_filter(text)
    except InvalidInputError as error:
        assert "position" in str(error)
    else:
        assert len(alert_filter.select_indexes(COLUMNS)) <= BATCH.alert_count
