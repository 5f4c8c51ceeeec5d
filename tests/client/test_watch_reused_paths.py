"""Exposures that a camera overwrites while they wait for a missing detector."""

import itertools
import os
import shutil

import numpy as np
import pytest
from astropy.io import fits
from blake3 import blake3

from polaris_relay.client.watch import scanner, spool
from tests.client import test_watch_delivery, test_watch_planner
from tests.client.fits_files import PIXELS, write_fits
from tests.client.test_watch_delivery import replace_by_gzip, wait_until

camera = test_watch_delivery.camera
watch = test_watch_planner.watch
NAMES = ["a.fits", "b.fits", "c.fits"]
MODIFICATION_TIMES = itertools.count()


def hash_files(paths):
    return {path.name: blake3(path.read_bytes()).digest() for path in paths}


def write_exposure(watch, second, names=NAMES[:2], pixels=None):
    paths = [watch.write(f"E/{name}", second, pixels, CCDNAME=name[0]) for name in names]
    for path in paths:
        os.utime(path, (next(MODIFICATION_TIMES),) * 2)
    return hash_files(paths)


def list_submitted_digests(watch):
    return [{file.name: file.digest for file in image.files} for image in watch.pending]


@pytest.mark.parametrize("file_count", [1, 3])
@pytest.mark.parametrize("is_dated", [False, True])
@pytest.mark.parametrize("idle_s", [1, 33])
def test_every_exposure_is_submitted_unmixed_and_partial(watch, file_count, is_dated, idle_s):
    watch.pending, expected = [], []
    watch.start(NAMES, file_count=file_count)
    for index in range(4):
        expected.append(write_exposure(watch, 10 * index if is_dated else None))
        for duration_s in (0, 2, 0, idle_s):
            watch.plan_after(duration_s)
    watch.plan_after(45)
    assert list_submitted_digests(watch) == expected
    assert [image.missing_names for image in watch.pending] == [{"c.fits"}] * 4


@pytest.mark.parametrize("seconds", [(None, None), (0, 20)])
@pytest.mark.parametrize("pixels", [None, np.zeros_like(PIXELS)])
def test_first_overwritten_file_ends_the_wait_of_its_whole_exposure(watch, seconds, pixels):
    watch.pending = []
    watch.start(NAMES)
    expected = write_exposure(watch, seconds[0], NAMES[:1], pixels)
    expected |= write_exposure(watch, seconds[0], NAMES[1:2])
    assert watch.plan_changes() == {}
    write_exposure(watch, seconds[1], NAMES[:1], pixels)
    watch.plan_changes()
    assert list_submitted_digests(watch) == [expected]


def test_exposure_that_is_deleted_before_the_next_one_is_submitted(watch, caplog):
    watch.start(NAMES)
    write_exposure(watch, 0)
    assert watch.plan_changes() == {}
    shutil.rmtree(watch.directory / "E")
    assert watch.plan_changes() | watch.plan_after(3) == {"E": NAMES[:2]}
    assert "is lost" not in caplog.text


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_exposure_keeps_its_sidecar_if_the_next_one_replaces_it_early(watch, is_overwritten):
    watch.pending = []
    watch.start(NAMES)
    expected = write_exposure(watch, 0)
    (path := watch.directory / "E/meta.json").write_text("first")
    expected |= hash_files([path])
    assert watch.plan_changes() == {}
    path.write_text("second")
    assert watch.plan_changes() == watch.plan_after(20) == {}
    if is_overwritten:
        write_exposure(watch, 25)
    watch.plan_changes()
    watch.plan_after(20)
    assert list_submitted_digests(watch)[0] == expected


def edit_airmass(path):
    fits.setval(path, "AIRMASS", value=1.2)
    return path


@pytest.mark.parametrize(
    "change_file", [edit_airmass, replace_by_gzip, lambda path: path.chmod(0o400) or path]
)
def test_later_version_of_a_file_does_not_end_the_wait(watch, change_file):
    watch.pending = []
    watch.start(NAMES)
    write_exposure(watch, 0)
    assert watch.plan_changes() == {}
    change_file(watch.directory / "E/a.fits")
    assert watch.plan_changes() == watch.plan_after(10) == {}
    write_exposure(watch, 0, NAMES[2:])
    watch.plan_changes()
    watch.plan_after(60)
    assert list_submitted_digests(watch) == [hash_files(watch.directory.glob("E/*"))]


def test_exposure_that_cannot_be_copied_does_not_wait(watch, monkeypatch):
    monkeypatch.setattr(spool, "_MIN_FREE_BYTES", 2**70)
    watch.start(NAMES)
    write_exposure(watch, 0)
    assert watch.plan_changes() == {"E": NAMES[:2]}
    write_exposure(watch, 0, NAMES[2:])
    assert watch.plan_changes() == {"E": NAMES[2:]}


async def test_copy_is_uploaded_after_a_restart_and_is_then_deleted(camera):
    await camera.stop_watchers()
    camera.summit.is_up = False
    camera.start_watcher(file_count=2)
    spool_directory = spool.get_spool_directory(camera.summit.journal.path)
    digest = hash_files([path := camera.write_exposure("E")])["a.fits"]
    await wait_until((spool_directory / digest.hex()).exists)
    camera.write_exposure("next")
    await wait_until(lambda: len(list(spool_directory.iterdir())) == 2)
    write_fits(camera.root / "other.fits").rename(path)
    await wait_until(camera.count_pending_images)
    await camera.stop_watchers()
    camera.summit.is_up = True
    camera.start_watcher(file_count=2)
    await wait_until(lambda: not (spool_directory / digest.hex()).exists())
    assert camera.summit.stored["E"]["a.fits"].digest == digest
    await wait_until(lambda: camera.count_pending_images() == 0)
    assert not camera.read_notices()


async def test_new_journal_skips_the_ids_that_a_reused_path_has_had(camera):
    summit, path = camera.summit, await camera.hold_exposure("E")
    await camera.stop_watchers()
    shutil.rmtree(path.parent)
    for table in (summit.exposures, summit.camera_ids, summit.declared, summit.stored):
        table |= {f"E+{number}": table["E"] for number in range(2, 101)}
    summit.journal.path, summit.request_count = camera.root / "other.sqlite", 0
    camera.start_watcher()
    camera.write_exposure("E")
    await wait_until(lambda: "E+101" in summit.declared or summit.request_count > 100)
    assert "E+101" in summit.declared


@pytest.mark.parametrize("second", [None, 0])
@pytest.mark.parametrize("directory_name", ["E", "F"])
@pytest.mark.parametrize("pixels", [None, np.zeros_like(PIXELS)])
def test_spooled_exposure_with_an_edited_time_is_submitted_once(watch, second, directory_name, pixels):
    watch.pending = []
    watch.start(NAMES)
    write_exposure(watch, second, NAMES[:1], pixels)
    write_exposure(watch, second, NAMES[1:2])
    assert watch.plan_changes() == {}
    write_exposure(watch, second, NAMES[2:])
    for path in watch.directory.glob("E/*"):
        fits.setval(path, "DATE-OBS", value="2027-01-08T03:00:20")
    directory = (watch.directory / "E").rename(watch.directory / directory_name)
    for duration_s in (0, 2, 0, 60):
        watch.plan_after(duration_s)
    assert list_submitted_digests(watch) == [hash_files(directory.iterdir())]


def test_repeated_edits_and_a_rename_do_not_split_a_spooled_exposure(watch):
    watch.start(NAMES)
    write_exposure(watch, 0)
    assert watch.plan_changes() == {}
    write_exposure(watch, 0, NAMES[2:])
    for index in range(4):
        for path in watch.directory.glob("E/*"):
            fits.setval(path, "AIRMASS", value=index)
            os.utime(path, (next(MODIFICATION_TIMES),) * 2)
        assert watch.plan_after(0) == watch.plan_after(1.5) == {}
    (watch.directory / "E").rename(watch.directory / "F")
    assert watch.plan_changes() | watch.plan_after(60) == {"F": NAMES}


def test_spooled_exposure_meets_its_deadline_while_its_path_stays_open(watch):
    watch.start(NAMES)
    write_exposure(watch, 0)
    assert watch.plan_changes() == {}
    with (watch.directory / "E/a.fits").open("wb"):
        assert {"E": NAMES[:2]} in [watch.plan_after(1) for _ in range(50)]


def test_spooled_exposure_that_is_overwritten_during_a_restart_is_submitted(watch):
    watch.pending = []
    watch.start(NAMES)
    expected = write_exposure(watch, 0)
    assert watch.plan_changes() == {}
    write_exposure(watch, 35)
    watch.start(NAMES)
    for duration_s in (2, 5, 60):
        watch.plan_after(duration_s)
    assert expected in list_submitted_digests(watch)


def restart_planner(watch):
    """Unlike `Watch.start`, this lets the first scan submit images."""
    watch.create_planner(NAMES)
    watch.pending = watch.journal.list_pending_images()


@pytest.mark.parametrize("downtime_s", [0, 600])
@pytest.mark.parametrize("is_overwritten_first", [False, True])
@pytest.mark.parametrize("seconds", [(None, None), (0, 35)])
def test_spooled_exposure_survives_repeated_restarts(watch, seconds, is_overwritten_first, downtime_s):
    watch.start(NAMES)
    (path := watch.directory / "E/meta.json").parent.mkdir()
    path.write_text("first")
    first = write_exposure(watch, seconds[0]) | hash_files([path])
    assert watch.plan_changes() == {}
    watch.now += downtime_s
    if not is_overwritten_first:
        restart_planner(watch)
        assert watch.plan_after(0) == {}
    path.write_text("second")
    second = write_exposure(watch, seconds[1]) | hash_files([path])
    for _ in range(3):
        restart_planner(watch)
        for duration_s in (0, 2, 1, 60):
            watch.plan_after(duration_s)
    assert list_submitted_digests(watch) == [first, second]
    spool_directory = spool.get_spool_directory(watch.journal.path)
    assert all(
        hash_files([spool_directory / digest.hex()]) == {digest.hex(): digest} for digest in first.values()
    )


def move_directory(path):
    return path.parent.rename(path.parent.with_name("F")) / path.name


@pytest.mark.parametrize("downtime_s", [0, 600])
@pytest.mark.parametrize("change_file", [lambda path: path, edit_airmass, replace_by_gzip, move_directory])
def test_spooled_exposure_that_is_completed_during_a_restart_is_submitted_once(
    watch, change_file, downtime_s
):
    watch.start(NAMES)
    write_exposure(watch, 0)
    assert watch.plan_changes() == {}
    write_exposure(watch, 0, NAMES[2:])
    directory = change_file(watch.directory / "E/a.fits").parent
    expected = hash_files(directory.iterdir())
    watch.now += downtime_s
    restart_planner(watch)
    assert len(watch.plan_changes()) == 1
    shutil.rmtree(directory)
    restart_planner(watch)
    assert watch.plan_changes() == watch.plan_after(60) == {}
    assert list_submitted_digests(watch) == [expected]


def test_exposure_that_is_journaled_just_before_a_crash_is_not_restored(watch, monkeypatch):
    watch.pending = []
    watch.start(NAMES)
    expected = write_exposure(watch, 0)
    assert watch.plan_changes() == {}
    with monkeypatch.context() as patch:
        patch.setattr(spool.ExposureSpool, "remove_files", lambda *_: None)
        assert watch.plan_after(45) == {"E": NAMES[:2]}
    shutil.rmtree(watch.directory / "E")
    restart_planner(watch)
    assert watch.plan_changes() == watch.plan_after(60) == {}
    assert list_submitted_digests(watch) == [expected]


def test_spooled_exposure_survives_a_watcher_of_another_directory(watch):
    watch.start(NAMES)
    expected, directory = write_exposure(watch, 0), watch.directory
    assert watch.plan_changes() == {}
    shutil.rmtree(directory / "E")
    watch.directory = directory.with_name("other")
    watch.directory.mkdir()
    restart_planner(watch)
    assert watch.plan_changes() == watch.plan_after(10) == {}
    watch.directory = directory
    restart_planner(watch)
    watch.plan_changes()
    watch.plan_after(3)
    assert list_submitted_digests(watch) == [expected]


@pytest.mark.parametrize("pause_s", [1, 20])
def test_next_frame_of_a_stuck_detector_does_not_replace_the_spooled_one(watch, pause_s):
    watch.pending, expected = [], []
    watch.start(NAMES)
    for second, names in [(0, NAMES[1:2]), (20, NAMES[1:])]:
        digests = write_exposure(watch, second, NAMES[:1], PIXELS)
        for duration_s in (0, 2, pause_s if second else 0):
            watch.plan_after(duration_s)
        expected.append(digests | write_exposure(watch, second, names))
        for duration_s in (0, 2, 0, 20):
            watch.plan_after(duration_s)
    assert list_submitted_digests(watch) == expected
    assert not watch.archive_only_ids


def test_slow_time_edit_of_a_spooled_exposure_is_submitted_once(watch):
    watch.pending = []
    watch.start(NAMES)
    write_exposure(watch, 0)
    assert watch.plan_changes() == {}
    for name in NAMES[:2]:
        fits.setval(watch.directory / "E" / name, "DATE-OBS", value="2027-01-08T03:00:20.000")
        assert watch.plan_changes() == watch.plan_after(5) == {}
    write_exposure(watch, 20, NAMES[2:])
    assert watch.plan_changes() | watch.plan_after(60) == {"E": NAMES}
    assert list_submitted_digests(watch) == [hash_files(watch.directory.glob("E/*"))]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K273: the clocks of detectors may differ by 5 s"
)
def test_exposures_under_five_seconds_apart_do_not_mix_in_reused_paths(watch):
    watch.pending = []
    watch.start(NAMES)
    expected = write_exposure(watch, 0, NAMES[1:])
    assert watch.plan_changes() == {}
    for names in (NAMES[:1], NAMES[1:]):
        write_exposure(watch, 4, names)
        watch.plan_changes()
    assert list_submitted_digests(watch)[0] == expected


def test_exposure_whose_sidecar_is_45_seconds_early_is_spooled(watch, monkeypatch):
    monkeypatch.setattr(scanner.DirectoryScanner, "_estimate_readout", lambda *_: scanner.time.time())
    watch.pending = []
    watch.start(NAMES)
    (path := watch.directory / "E/meta.json").parent.mkdir()
    path.write_text("first")
    assert watch.plan_changes() == watch.plan_after(45) == {}
    expected = write_exposure(watch, 0) | hash_files([path])
    assert watch.plan_changes() == {}
    write_exposure(watch, 20, NAMES)
    watch.plan_changes()
    assert list_submitted_digests(watch) == [expected]
