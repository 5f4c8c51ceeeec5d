"""`reliability` separates point sources from artifacts, and plug-ins may return it."""

import numpy as np
import pytest

from polaris_relay.model.alert_values import get_column
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.pipeline.detection import run_pipeline
from polaris_relay.pipeline.inputs import open_file_pair
from polaris_relay.pipeline.plugin import Detections
from tests.pipeline.frames import create_task, detect_in_arrays, process_files, write_pair
from tests.pipeline.injections import assert_reliability_separates, render_moffat_field

_rng = np.random.default_rng(7)
STARS = np.column_stack([_rng.uniform(0, 400, (70, 2)), 10 ** _rng.uniform(3.3, 5.3, 70)])


def observe_field(sources, fwhm: float, seed: int, beta: float = 4) -> np.ndarray:
    return (
        np.random.default_rng(seed).poisson(500 + render_moffat_field(400, sources, fwhm, beta)).astype("f4")
    )


@pytest.mark.parametrize("fwhms", [(1.8, 1.8), (2.5, 5), (3.5, 3.5), (5, 2.5), (8, 6)])
def test_reliability_keeps_point_sources_and_removes_artifacts(tmp_path, fwhms):
    frames = (observe_field(STARS, fwhm, seed) for seed, fwhm in enumerate(fwhms))
    assert_reliability_separates(tmp_path, *frames, fwhms, round_count=8)


def test_reliability_needs_no_stars(tmp_path):
    frames = (observe_field([], 3.5, seed) for seed in range(2))
    assert_reliability_separates(tmp_path, *frames, (3.5,), round_count=8)


@pytest.mark.parametrize("beta", [2.5, 4, 100])
@pytest.mark.parametrize("fwhm", [2, 6])
def test_flux_includes_the_wings_of_the_profile(tmp_path, beta, fwhm):
    stars = STARS[np.hypot(*(STARS[:, :2] - (100, 140)).T) > 25]
    frames = observe_field([*stars, (100.3, 140.2, 5e4)], fwhm, 1, beta), observe_field(stars, 3, 2, beta)
    assert detect_in_arrays(tmp_path, *frames)["psfFlux"] == pytest.approx([5e4], rel=0.07)


def run_plugin(directory, **fields):
    paths = write_pair(directory, np.zeros((8, 8)), np.zeros((8, 8)))
    with open_file_pair(create_task(*paths), *paths) as files:
        return run_pipeline(files, lambda *_: Detections([1, 2], [1, 2], [10, 90], [1, 1], **fields), {})


def test_plugin_columns_follow_their_detections_and_default_to_null(tmp_path):
    result = run_plugin(tmp_path, reliability=[0.25, 1], warning="no flat field")
    assert get_column(result, "reliability").tolist() == [1, 0.25]
    assert result.problems[0].reason == "no flat field"
    assert [column.name for column in run_plugin(tmp_path).columns] == ["flags"]


@pytest.mark.parametrize(
    "fields",
    [{"reliability": [0, 1.5]}, {"reliability": [0]}, {"flux_scale": [0, 1]}, {"reference_x": [1, 2]}],
)
def test_invalid_plugin_column_fails_the_detector(tmp_path, fields):
    with pytest.raises(InvalidInputError, match="the pipeline returned"):
        run_plugin(tmp_path, **fields)


@pytest.mark.parametrize("frame_index", [0, 1])
@pytest.mark.parametrize("side", [1, 2])
def test_dead_pixels_have_a_low_reliability(tmp_path, frame_index, side):
    frames = [observe_field(STARS, 3.5, seed) + 4000 for seed in range(2)]
    frames[frame_index][140 : 140 + side, 100 : 100 + side] = 0
    (reliability,) = get_column(process_files(*write_pair(tmp_path, *frames)).result, "reliability")
    assert reliability < 0.5


def test_masked_value_of_a_plugin_column_is_not_published(tmp_path):
    with pytest.raises(InvalidInputError, match="masked"):
        run_plugin(tmp_path, reliability=np.ma.array([0.25, 1], mask=[True, False]))
