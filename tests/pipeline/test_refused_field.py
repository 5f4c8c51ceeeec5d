"""A simulated frame of the release audit. See journal/bugs/subtraction/k763-right-field-refused.md."""

import importlib
from pathlib import Path

import numpy as np
import pytest

from polaris_relay.plugin.interface import Detections
from polaris_subtraction import detect_changes, measure_relation
from tests.expected_failures import parametrize_trigger
from tests.pipeline.frames import process_files

DATA_DIRECTORY = Path(__file__).parent / "data"


@pytest.mark.parametrize("frame_name", ["reference", "science"])
def test_frame_of_the_reference_field_is_subtracted(frame_name):
    reply = process_files(
        DATA_DIRECTORY / f"k763-{frame_name}.fits.fz", DATA_DIRECTORY / "k763-reference.fits.fz"
    )
    assert reply.result is not None, reply.reason


def observe_field(monkeypatch, kind, seed):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "benchmarks")
    field = importlib.import_module("subtraction_fields").Field(kind, seed)
    changes = field.draw_changes()
    return field.observe_changes(*changes), changes[0]


@parametrize_trigger("seed", 1011, 1012, "K982: most of the few sources of a rotated field have changed")
def test_rotated_field_of_few_stars_is_subtracted(monkeypatch, seed):
    images, _ = observe_field(monkeypatch, "rotated", seed)
    with np.errstate(all="ignore"):
        relation = measure_relation(*images, Detections([], [], [], []))
    assert relation.match is not None, relation.detections.warning


@pytest.mark.parametrize(("kind", "seed"), [("nebula", 1017), ("nebula", 1108), ("faint-stars", 1152)])
def test_field_whose_source_lists_differ_is_subtracted(monkeypatch, kind, seed):
    images, points = observe_field(monkeypatch, kind, seed)
    with np.errstate(all="ignore"):
        detections = detect_changes(*images, {})
    is_real = np.abs((detections.x + 1j * detections.y)[:, None] - points).min(axis=1) < 3
    assert is_real.any()
    assert detections.flags[~is_real].all()
