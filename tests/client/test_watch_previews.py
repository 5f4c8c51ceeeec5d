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


def submit_mosaic_after_unpublished_preview(watch, names):
    """Return the pending image of the preview."""
    watch.pending = []
    watch.start(REFERENCE_NAMES)
    path = watch.write("latest.fits", 0, CCDNAME="A")
    assert watch.plan_changes() == {"latest": ["latest.fits"]}
    watch.write(f"E/{names[1]}", 0, CCDNAME="B")
    shutil.copy(path, watch.directory / "E" / names[0])
    assert "E" in watch.plan_changes() | watch.plan_after(60)
    watch.held_ids = {image.submission_id for image in watch.pending}
    return watch.pending.pop(0)


@pytest.mark.parametrize("names", [OTHER_NAMES, REFERENCE_NAMES])
def test_detector_whose_preview_is_lost_is_processed(watch, names):
    preview = submit_mosaic_after_unpublished_preview(watch, names)
    (watch.directory / "latest.fits").unlink()
    watch.journal.update_image(preview, preview.files, is_saved=False)
    assert watch.plan_after(1) == {"E": names[:1]}
    assert list_processed_files(watch)[-1] == names[:1]


@pytest.mark.parametrize("names", [OTHER_NAMES, REFERENCE_NAMES])
def test_detector_whose_preview_is_published_late_joins_its_image_without_alerts(watch, names):
    preview = submit_mosaic_after_unpublished_preview(watch, names)
    watch.journal.update_image(preview, [], is_saved=True)
    assert watch.plan_after(1) == {"E": names[:1]}
    assert not any(names[0] in files for files in list_processed_files(watch))


def test_detector_that_follows_both_its_preview_and_its_image_is_processed_once(watch):
    watch.pending = []
    watch.start(REFERENCE_NAMES)
    path = watch.write("latest.fits", 0, CCDNAME="A")
    assert watch.plan_changes() == {"latest": ["latest.fits"]}
    watch.journal.update_image(watch.pending.pop(), [], is_saved=True)
    watch.write(f"E/{REFERENCE_NAMES[1]}", 0, CCDNAME="B")
    assert watch.plan_changes() | watch.plan_after(60) == {"E": REFERENCE_NAMES[1:]}
    assert watch.declarations[-1].file_count == 2
    watch.held_ids = {watch.pending[0].submission_id}
    shutil.copy(path, watch.directory / "E" / REFERENCE_NAMES[0])
    assert watch.plan_changes() == {"E": REFERENCE_NAMES[:1]}
    assert list_processed_files(watch) == [["latest.fits"], REFERENCE_NAMES[1:], []]


def test_preview_does_not_shorten_the_wait_of_its_mosaic(watch):
    watch.start(REFERENCE_NAMES)
    watch.write("latest.fits", 0, CCDNAME="A")
    assert watch.plan_changes() == {"latest": ["latest.fits"]}
    watch.write(f"E/{REFERENCE_NAMES[1]}", 0, CCDNAME="B")
    assert watch.plan_changes() == watch.plan_after(20) == {}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K243: it is declared as a missing science file"
)
def test_late_detector_whose_preview_follows_its_image_is_processed_once(watch):
    watch.pending = []
    watch.start(REFERENCE_NAMES)
    watch.write(f"E/{REFERENCE_NAMES[1]}", 0, CCDNAME="B")
    assert watch.plan_changes() | watch.plan_after(60) == {"E": REFERENCE_NAMES[1:]}
    watch.held_ids = {watch.pending[0].submission_id}
    path = watch.write("latest.fits", 0, CCDNAME="A")
    watch.plan_changes()
    shutil.copy(path, watch.directory / "E" / REFERENCE_NAMES[0])
    watch.plan_changes()
    assert sum(map(len, list_processed_files(watch))) == 2
