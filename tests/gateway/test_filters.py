import contextlib
import random
import re
import sqlite3

import msgspec
import numpy as np
import pytest
from astropy.coordinates import angular_separation
from hypothesis import given, settings
from hypothesis import strategies as st

from polaris_relay.gateway.columns import AlertColumns
from polaris_relay.gateway.filters import compile_filter
from polaris_relay.gateway.scheduler import run_steps
from polaris_relay.model.alert_values import list_alerts, pack_column
from polaris_relay.model.alerts import Alert
from polaris_relay.model.batch import DETECTION_FIELDS, Batch, DetectorResult, DetectorStatus
from polaris_relay.model.errors import InvalidInputError


def create_result(detector, band, count, has_wcs=True):
    rng, detections = np.random.default_rng(count), np.zeros(count, DETECTION_FIELDS)
    for name, _ in DETECTION_FIELDS:
        detections[name] = rng.integers(-5, 6, count)
    detections["ra"] = rng.uniform(0, 360, count) if has_wcs else np.nan
    detections["dec"] = rng.uniform(-90, 90, count) if has_wcs else np.nan
    result = DetectorResult(detector, DetectorStatus.OK, None, float(count), band, detections.tobytes())
    if band is None:
        return result
    magnitudes = pack_column("magnitude", rng.choice([1, 2, np.nan], count))
    return msgspec.structs.replace(
        result, extension_counts=(2, count - 2), extension_names=("r", "g"), columns=(magnitudes,)
    )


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
    return run_steps(compile_filter(text).evaluate_in_steps(COLUMNS)).tolist()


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


GRAMMAR = {
    "N": [
        *("x", "y", "ra", "magnitude", "NULL", "0.0", "1.0", "2e0"),
        *("{N} + {N}", "{N} - {N}", "{N} * {N}", "{N} / {N}", "- {N}", "+ {N}", "abs({N})", "({N})"),
    ],
    "F": ["band", "detector", "extension", "alertId"],
    "T": ["'r'", "'g'", "'R_'", "'%1'", "'i:R1:7'", "NULL"],
    "O": ["=", "<>", "<", ">="],
    "X": ["", "NOT"],
    "C": [
        *("isNegative", "TRUE", "NULL", "{N} {O} {N}", "{N} {X} BETWEEN {N} AND {N}", "{N} IS {X} NULL"),
        *("{N} {X} IN ({N}, {N}, {N})", "{F} {O} {T}", "{T} {O} {F}", "{F} {X} LIKE {T}", "{F} NOT NULL"),
        *("{F} {X} IN ({T}, {T})", "{C} AND {C}", "{C} OR {C}", "NOT {C}", "({C})", "{C} = {C}"),
        *("{C} IS {X} NULL", "{C} IS {X} TRUE", "{C} IS {X} FALSE", "{C} {X} IN ({C}, {C})"),
    ],
}
"""Templates by symbol. They add no parentheses, so they also test the precedence of each operator."""


def expand_symbol(symbol, rng, depth):
    choices = [template for template in GRAMMAR[symbol] if depth > 0 or f"{{{symbol}}}" not in template]
    return re.sub(r"{(.)}", lambda match: expand_symbol(match[1], rng, depth - 1), rng.choice(choices))


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_unparenthesized_filter_equals_sqlite_or_is_a_type_error(database, seed):
    rng, accepted_count = random.Random(seed), 0
    for _ in range(1500):
        text = expand_symbol("C", rng, 3)
        try:
            indexes = select_indexes(text)
        except InvalidInputError as error:
            assert re.search("expected .*, found|SQL dialects", str(error)), text
            continue
        accepted_count += 1
        rows = database.execute(f"SELECT rowid - 1 FROM alerts WHERE {text}")
        assert indexes == [index for (index,) in rows], text
    assert accepted_count > 1000


def test_is_applies_to_the_whole_comparison():
    assert select_indexes("x = ra IS NULL") == select_indexes("ra IS NULL") != []
    assert select_indexes("ra > 180 IS NOT TRUE") == select_indexes("ra <= 180 OR ra IS NULL")


def test_each_operand_of_nested_lists_is_compiled_once():
    text = "(" * 15 + "x>1" + (") IN (" + ",".join(["TRUE", "isNegative"] * 5) + ")") * 15
    assert len(compile_filter(text).instructions) == 3 + 15 * (2 + 2 * 5)
    assert select_indexes(text) == select_indexes("x > 1 OR NOT isNegative")


@pytest.mark.parametrize(("field", "item"), [("alertId", "'{}'"), ("x", "-{}")])
def test_list_of_constants_is_one_set_lookup(field, item):
    text = f"{field} IN ({','.join(map(item.format, range(330)))})"
    assert len(compile_filter(text).instructions) == 3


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
        ("log10(2, y) > 0", "one argument of log10, found 2"),
        ("x IN (1,,2)", "position 9: syntax error"),
        ("x IN (1,)", "position 9: syntax error"),
        ("band = 'r' 'g'", "position 12: syntax error"),
        ("x BETWEEN 1 2", "expected 'AND'"),
        ("x > 1e", "position 5: unexpected '1e'"),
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
        assert len(run_steps(alert_filter.evaluate_in_steps(COLUMNS))) <= BATCH.alert_count
