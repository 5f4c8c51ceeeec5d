"""Extra fields from a plug-in's arrays to filters and encodings, without a cluster."""

import io
import itertools

import fastavro
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from polaris_relay.gateway import extras
from polaris_relay.gateway.columns import AlertColumns
from polaris_relay.gateway.filters import compile_filter
from polaris_relay.gateway.scheduler import run_steps
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.model.alert_values import pack_column
from polaris_relay.model.batch import Batch, Column, DetectorStatus
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.extra_fields import AVRO_FIELD
from polaris_relay.pipeline import extra_columns
from polaris_relay.pipeline.detection import run_pipeline
from polaris_relay.pipeline.inputs import open_file_pair
from polaris_relay.pipeline.plugin import declare_extra_fields
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.publication import assembly
from tests.extra_fields.extra_plugin import EXPECTED, EXTRAS, TYPES, create_detections
from tests.pipeline.frames import create_task, write_pair


def run_plugin(directory, values):
    paths = write_pair(directory, np.zeros((8, 8)), np.zeros((8, 8)))
    with open_file_pair(create_task(*paths), *paths) as files:
        return run_pipeline(files, declare_extra_fields(**TYPES)(lambda *_: create_detections(values)), {})


@pytest.fixture(scope="module")
def result(tmp_path_factory):
    return run_plugin(tmp_path_factory.mktemp("frames"), EXTRAS)


@pytest.fixture(scope="module")
def columns(result):
    """Alerts 0 to 2 have the values EXPECTED. Alerts 3 to 5 are of a detector without extra fields."""
    return AlertColumns(Batch(image_id="image", results=(result, replace(result, detector="z", columns=()))))


def test_values_follow_their_detections_into_json_and_avro(columns, monkeypatch):
    monkeypatch.setattr(extras, "_MAX_ALERTS_PER_STEP", 4)
    for names, expected in ((("*",), EXPECTED + EXPECTED[2:] * 3), (("absent",), [{}] * 6)):
        selected, indexes = run_steps(columns.extras.select_columns(names)), np.arange(6)
        assert list(map(msgspec.json.decode, run_steps(extras.encode_json_objects(selected, indexes)))) == [
            row | {"gaiaId": "4295806720038848001"} if row is EXPECTED[1] else row for row in expected
        ]
        source = io.BytesIO(b"".join(run_steps(extras.encode_avro_maps(selected, indexes))))
        assert [fastavro.schemaless_reader(source, AVRO_FIELD["type"]) for _ in indexes] == expected
        assert not source.read()


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("extras.fwhm > 3", [0]),
        ("NOT 1 + 2 < EXTRAS.FWHM", [1]),
        ("extras.fwhm * 2 BETWEEN 4 AND 6 AND snr > 5", [1]),
        ("extras.fwhm IS NULL", [2, 3, 4, 5]),
        ("extras.label IS NOT NULL AND extras.isStar IS NOT NULL", [0, 1]),
        ("extras.isStar", [1]),
        ("NOT extras.isStar", [0]),
        ("FALSE = extras.isStar", [0]),
        ("extras.label LIKE 'é%'", [1]),
        ("'galaxy' = extras.label", [0]),
        ("extras.label IN (NULL, 'galaxy', 'other')", [0]),
        ("extras.gaiaId IN (-5, 7)", [0]),
        ("extras.gaiaId = '4295806720038848001'", [1]),
        ("extras.gaiaId = '4295806720038848002'", []),
        ("extras.mjd > extras.fwhm", [1]),
        ("extras.label = NULL OR extras.absent = 'a' OR extras.absent OR extras.label > 1", []),
    ],
)
def test_filters(columns, expression, expected):
    assert run_steps(compile_filter(expression).evaluate_in_steps(columns)).tolist() == expected


@pytest.mark.parametrize("name", ["extras.score", "reliability", "abs(-extras.score)"])
def test_float_equals_the_constant_from_which_it_was_rounded(result, name):
    stored = (pack_column(name, [0.9, 0.1, 0]) for name in ("extras.score", "reliability"))
    columns = AlertColumns(Batch(image_id="image", results=(replace(result, columns=tuple(stored)),)))
    for template, expected in {
        "{} >= 0.9": [0],
        "0.9 > {}": [1, 2],
        "{} > 0.1": [0],
        "{} = 0.8999999761581421": [0],
        "{} IN (0.9, 0.1, 1e-60)": [0, 1],
        "{} BETWEEN 0.1 AND 0.9": [0, 1],
    }.items():
        assert (
            run_steps(compile_filter(template.format(name)).evaluate_in_steps(columns)).tolist() == expected
        )


def test_every_filter_that_compiles_evaluates(columns):
    operands = [f"extras.{name}" for name in [*TYPES, "absent"]] + ["1", "'a'", "NULL", "TRUE", "band", "x"]
    templates = [
        "{} = {}",
        "{} < {}",
        "{} LIKE {}",
        "{} IN ({}, {})",
        "{} BETWEEN {} AND {}",
        "-{} = {} OR {}",
    ]
    compiled_count = 0
    for text in {
        template.format(*values) for template in templates for values in itertools.product(operands, repeat=3)
    }:
        try:
            alert_filter = compile_filter(text)
        except InvalidInputError:
            continue
        run_steps(alert_filter.evaluate_in_steps(columns))
        compiled_count += 1
    assert compiled_count > 1000


@pytest.mark.parametrize(
    "expression", ["extras.gaiaId = 4295806720038848001", "extras.a IN (1, 9007199254740993)"]
)
def test_rounded_integer_is_refused(expression):
    with pytest.raises(InvalidInputError, match="single quotes"):
        compile_filter(expression)


def test_unknown_name_and_wrong_type_get_warnings(columns):
    selector = AlertSelector(
        compile_filter("extras.fwhn > 1 OR extras.label > 1"), extra_names=("fwhm", "fwhn")
    )
    assert run_steps(selector.select_alerts(columns)).warnings == [
        "this batch lacks extras.fwhn; its extra fields are: fwhm, mjd, gaiaid, label, isstar",
        "extras.label is a string, and is null as a number",
    ]


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"other": [1, 2, 3]}, "undeclared extra field 'other'"),
        ({"fwhm": [1, 2]}, "'fwhm' has shape"),
        ({"fwhm": ["1", "2", "3"]}, "expected float"),
        ({"gaiaId": [1.5, 2, 3]}, "expected long"),
        ({"gaiaId": np.array([2**63, 1, 1], np.uint64)}, "magnitude"),
        ({"isStar": [0, 1, 2]}, "expected boolean"),
        ({"label": ["é" * 33, "", ""]}, "over 64 bytes"),
    ],
)
def test_invalid_column_fails_the_detector(tmp_path, values, message):
    with pytest.raises(InvalidInputError, match=message):
        run_plugin(tmp_path, values)


@pytest.mark.parametrize("types", [{"a": "int"}, {"a.b": "long"}, {"a": "long", "A": "long"}])
def test_invalid_declaration(types):
    with pytest.raises(InvalidInputError, match="extra field"):
        declare_extra_fields(**types)


def test_oversized_extra_fields_cost_no_alert(result, tmp_path, monkeypatch):
    large = replace(
        result, detector="large", columns=(Column("extras.a", "S1", bytes(assembly.MAX_BATCH_BYTES - 200)),)
    )
    limited, small = assembly._limit_extra_fields([result, large], assembly.MAX_BATCH_BYTES)
    assert small == result
    assert [len(message.results) for message in ProcessResults.create_messages([(None, large)] * 2)] == [1, 1]
    monkeypatch.setattr(extra_columns, "MAX_DETECTOR_BYTES", 10)
    flags = Column("flags", "<u2", bytes(2 * result.alert_count))
    for reduced, expected_columns in (limited, ()), (run_plugin(tmp_path, EXTRAS), (flags,)):
        assert (reduced.status, reduced.detections, reduced.columns) == (
            DetectorStatus.OK,
            result.detections,
            expected_columns,
        )
        assert "extra fields are omitted" in reduced.problems[-1].reason
