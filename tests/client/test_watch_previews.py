"""A camera that writes a copy of one detector's file as a preview of its mosaic."""

import shutil

import pytest

from tests.client import test_watch_planner

watch = test_watch_planner.watch
REFERENCE_NAMES = ["a_detector.fits", "b_detector.fits"]
OTHER_NAMES = ["exposure1_0.fits", "exposure1_1.fits"]


def list_processed_files(watch):
    return [[file.name for file in item.files if file.is_image] for item in watch.declarations]


@pytest.mark.parametrize("names", [REFERENCE_NAMES, OTHER_NAMES])
@pytest.mark.parametrize("preview_name", ["latest.fits", "E/latest.fits", "A/a_detector.fits"])
@pytest.mark.parametrize("interval_s", [0, 5])
def test_preview_that_follows_its_original_is_not_processed(watch, names, preview_name, interval_s):
    watch.start(REFERENCE_NAMES)
    (watch.directory / "A").mkdir()
    shutil.copy(watch.write(f"E/{names[0]}", 0, CCDNAME="A"), watch.directory / preview_name)
    assert watch.plan_after(0) == watch.plan_after(interval_s) == {}
    watch.write(f"E/{names[1]}", 0, CCDNAME="B")
    assert watch.plan_changes() | watch.plan_after(60) == {"E": names}
    assert list_processed_files(watch) == [names]


@pytest.mark.parametrize("names", [REFERENCE_NAMES, OTHER_NAMES])
@pytest.mark.parametrize("second", [None, 0])
@pytest.mark.parametrize("is_submitted", [False, True])
def test_detector_that_follows_its_preview_is_processed_once(watch, names, second, is_submitted):
    watch.start(REFERENCE_NAMES)
    path = watch.write("latest.fits", second, CCDNAME="A")
    watch.plan_after(0)
    watch.plan_after(1 + is_submitted)
    watch.write(f"E/{names[1]}", second, CCDNAME="B")
    shutil.copy(path, watch.directory / "E" / names[0])
    assert watch.plan_after(0) == watch.plan_after(1) == {}
    assert watch.plan_after(1) | watch.plan_after(60) == {"E": names}
    assert list_processed_files(watch) == ([["latest.fits"], names[1:]] if is_submitted else [names])
