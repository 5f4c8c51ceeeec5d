"""Which files the directory watcher takes, and as which images, on a virtual clock."""

import gzip
import os
import shutil
import sqlite3
import sys
import time

import msgspec
import numpy as np
import pytest
from astropy.io import fits

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.watch import planner, scanner, spool, versions, writers
from polaris_relay.client.watch.identity import read_pixel_identity
from polaris_relay.client.watch.journal import WatchJournal
from polaris_relay.client.watch.planner import QUIET_PERIOD_S, ImagePlanner, WatchOptions
from polaris_relay.client.watch.scanner import TRUNCATION_TIMEOUT_S
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.fits.keywords import COMMON_KEYWORDS
from tests.client.fits_files import PIXELS, write_fits


class Watch:
    """A planner with settle_s=2, whose images are saved at once unless `pending` is a list."""

    def __init__(self, directory, monkeypatch):
        self.directory = directory / "camera"
        self.directory.mkdir()
        self.journal = WatchJournal(directory / "journal.sqlite")
        self.now, self.pending, self.archive_only_ids = 0.0, None, set()
        self.declarations, self.held_ids = [], set()
        self.generator = np.random.default_rng(2)
        start_time = time.time()
        for module in (planner, scanner, spool, versions):
            monkeypatch.setattr(module, "time", type("Clock", (), {"time": lambda: start_time + self.now}))

    def start(self, *arguments, **options):
        self.create_planner(*arguments, **options)
        assert self.plan_after(0) == {}

    def create_planner(self, reference_names=(), keywords=COMMON_KEYWORDS, **options):
        detectors = {name: name[0].upper() for name in reference_names}
        config, options = ClusterConfig({}, {}, {}, keywords=keywords), WatchOptions(settle_s=2, **options)
        self.planner = ImagePlanner(
            config, self.directory, options, self.journal, create_declaration, lambda _: detectors
        )

    def plan_after(self, duration_s):
        self.now += duration_s
        images = self.planner.plan_images(self.pending or [], self.held_ids, self.now)
        for image in images:
            self.declarations.append(image.declaration)
            if self.pending is None:
                self.journal.update_image(image, [], is_saved=True)
            else:
                self.pending.append(image)
            if not any(file.is_image for file in image.declaration.files):
                self.archive_only_ids.add(image.image_id)
        return {image.image_id: sorted(file.name for file in image.files) for image in images}

    def plan_changes(self):
        assert self.plan_after(0) == {}
        return self.plan_after(2)

    def write(self, name, second=None, pixels=None, **cards):
        """Each file gets its own noise, as from a camera, unless `pixels` is given."""
        if pixels is None:
            pixels = self.generator.permutation(PIXELS)
        if second is not None:
            cards["DATE-OBS"] = f"2027-01-08T03:00:{second:06.3f}"
        return write_fits(self.directory / name, pixels, **cards)


@pytest.fixture
def watch(tmp_path, monkeypatch):
    watch = Watch(tmp_path, monkeypatch)
    yield watch
    watch.journal.close()


def test_subdirectories_and_file_stems_become_images(watch):
    for name in [
        "one/a.fits",
        "one/b.fits",
        "one/c.fits.tmp",
        "one/.d.fits",
        "M 31.fits.fz",
        "2.part/a.fits",
    ]:
        watch.write(name)
    (watch.directory / "M 31.json").write_text("{}")
    watch.start()
    assert watch.plan_after(2) == {"one": ["a.fits", "b.fits"], "M_31": ["M 31.fits.fz", "M 31.json"]}


@pytest.mark.parametrize("prefix", ["", "night/"])
def test_pattern_groups_the_files_of_a_flat_directory(watch, prefix):
    for name in ["E1_R01.fits", "E1_R02.fits", "E2_R01.fits"]:
        watch.write(prefix + name)
    watch.start(image_id_pattern=r"E\d+")
    assert watch.plan_after(2) == {"E1": ["E1_R01.fits", "E1_R02.fits"], "E2": ["E2_R01.fits"]}


def test_new_file_delays_its_whole_image(watch):
    watch.write("one/a.fits")
    watch.start()
    watch.write("one/b.fits")
    assert watch.plan_after(2) == {}
    assert watch.plan_after(2) == {"one": ["a.fits", "b.fits"]}


@pytest.mark.parametrize("options", [{"file_count": 2}, {"reference_names": ["a.fits", "b.fits"]}])
def test_image_waits_for_a_camera_that_stalls(watch, options):
    watch.write("one/a.fits")
    watch.start(**options)
    assert watch.plan_after(35) == {}
    watch.write("one/b.fits")
    assert watch.plan_changes() == {"one": ["a.fits", "b.fits"]}


@pytest.mark.parametrize(
    ("reference_names", "expected_names"), [([], "ab"), (["a.fits", "b.fits", "c.fits"], "abc")]
)
def test_image_with_most_files_goes_before_its_deadline_and_the_last_file_joins_it(
    watch, reference_names, expected_names
):
    for name in "ab":
        watch.write(f"one/{name}.fits")
    watch.start(reference_names, file_count=3)
    assert watch.plan_after(40) == {}
    assert watch.plan_after(5) == {"one": ["a.fits", "b.fits"]}
    watch.write("one/c.fits")
    assert watch.plan_changes() == {"one": ["c.fits"]}
    first, second = watch.declarations
    assert [file.name for file in first.files] == [f"{name}.fits" for name in expected_names]
    assert [file.detector for file in first.files[2:]] == ["C"] * bool(reference_names)
    assert (first.adds_files, second.adds_files) == (False, True)
    assert (first.file_count or len(first.files), second.file_count) == (3, None)
    assert not watch.archive_only_ids


def test_image_with_few_files_also_goes_before_its_deadline(watch):
    watch.write("one/a.fits")
    watch.start(file_count=3)
    assert watch.plan_after(40) == {}
    assert watch.plan_after(5) == {"one": ["a.fits"]}


def test_dead_detector_delays_only_the_first_three_images(watch):
    watch.start(reference_names=["a.fits", "b.fits"])
    for index in range(3):
        watch.write(f"E{index}/a.fits", index)
        assert watch.plan_changes() == {}
        assert watch.plan_after(45) == {f"E{index}": ["a.fits"]}
    watch.write("E3/a.fits", 3)
    assert watch.plan_changes() == {"E3": ["a.fits"]}


def test_half_written_fits_file_is_not_taken_and_does_not_make_the_others_late(watch):
    watch.write("one/a.fits")
    content = watch.write("one/b.fits").read_bytes()
    (watch.directory / "one/b.fits").write_bytes(content[: 2 * 2880])
    watch.start()
    assert watch.plan_after(2) == {}
    assert watch.plan_after(43) == {"one": ["a.fits"]}
    (watch.directory / "one/b.fits").write_bytes(content)
    assert watch.plan_changes() == {"one": ["b.fits"]}


def test_file_that_stays_truncated_is_archived_separately_and_its_completion_keeps_the_image_id(watch):
    content = (path := watch.write("a.fits")).read_bytes()
    path.write_bytes(content[:4000])
    watch.start()
    assert watch.plan_after(2) == {}
    path.write_bytes(content[:5000])
    assert watch.plan_after(2 * TRUNCATION_TIMEOUT_S) == {}
    assert watch.plan_after(TRUNCATION_TIMEOUT_S - 1) == {}
    assert watch.plan_after(1) == {"a+truncated": ["a.fits"]}
    path.write_bytes(content)
    assert watch.plan_changes() == {"a": ["a.fits"]}
    assert not watch.archive_only_ids


def test_file_that_lacks_only_padding_keeps_its_image_id(watch):
    fits.writeto(path := watch.directory / "a.fits", np.zeros((10, 10), np.int16))
    path.write_bytes(path.read_bytes()[: 2880 + 200])
    watch.start()
    assert watch.plan_after(2) == {}
    assert watch.plan_after(TRUNCATION_TIMEOUT_S) == {"a": ["a.fits"]}


@pytest.mark.skipif(sys.platform != "linux", reason="open files are found through /proc")
def test_half_written_fits_file_is_never_taken_while_it_is_open_for_writing(watch):
    (path := watch.write("a.fits")).write_bytes(path.read_bytes()[:4000])
    watch.start()
    assert watch.plan_after(2) == {}
    with path.open("ab"):
        assert watch.plan_after(100_000) == {}


@pytest.mark.skipif(sys.platform != "linux", reason="open files are found through /proc")
def test_open_file_is_not_taken_and_delays_its_image_for_the_quiet_period(watch):
    watch.write("one/a.fits")
    with (watch.directory / "one/log.txt").open("w"):
        watch.start()
        assert watch.plan_after(QUIET_PERIOD_S) == {}
        assert watch.plan_after(1) == {"one": ["a.fits"]}
        assert watch.plan_after(1000) == {}
    assert watch.plan_after(1) == {"one+2": ["log.txt"]}


def test_saved_file_is_skipped_until_it_changes(watch):
    (path := watch.directory / "log.txt").write_text("first")
    watch.start()
    assert watch.plan_after(590) == {}
    assert watch.plan_after(20) == {"log": ["log.txt"]}
    watch.start()
    assert watch.plan_after(2) == {}
    path.write_text("second")
    assert watch.plan_changes() == {"log+2": ["log.txt"]}


def edit_header(path):
    fits.setval(path, "HISTORY", value="edited " * 500)
    fits.setval(path, "DATE-OBS", value="2027-01-08T04:00:00")
    return path


def compress_with_gzip(path):
    (compressed := path.with_suffix(".fits.gz")).write_bytes(gzip.compress(path.read_bytes()))
    return compressed


def compress_tiles(path):
    fits.CompImageHDU(*fits.getdata(path, header=True)).writeto(compressed := path.with_suffix(".fits.fz"))
    return compressed


@pytest.mark.parametrize("change_file", [edit_header, compress_with_gzip, compress_tiles])
def test_later_version_is_archived_without_processing_also_after_a_restart(watch, change_file):
    path = watch.write("a.fits", 0)
    watch.start()
    assert watch.plan_after(2) == {"a": ["a.fits"]}
    name = change_file(path).name
    watch.start()
    assert watch.plan_after(2) == {"a+2": [name]}
    assert watch.archive_only_ids == {"a+2"}


def test_two_versions_that_appear_together_are_processed_once(watch):
    compress_tiles(watch.write("a.fits", 0))
    watch.start()
    assert watch.plan_after(2) == {"a": ["a.fits"]}
    assert watch.plan_after(0) == {"a+2": ["a.fits.fz"]}
    assert watch.archive_only_ids == {"a+2"}


def test_later_version_is_processed_if_the_first_never_reached_the_summit(watch):
    path, watch.pending = watch.write("a.fits", 0), []
    watch.start()
    assert watch.plan_after(2) == {"a": ["a.fits"]}
    edit_header(path)
    assert watch.plan_changes() == {}
    image = watch.pending.pop()
    watch.journal.update_image(image, [image.files.pop()], is_saved=True)
    assert watch.plan_after(0) == {"a+2": ["a.fits"]}
    assert not watch.archive_only_ids


def test_new_exposure_under_an_old_name_is_processed(watch):
    path = watch.write("a.fits", pixels=PIXELS)
    watch.start()
    assert watch.plan_after(2) == {"a": ["a.fits"]}
    pixels = PIXELS.copy()
    pixels[30, 30] += 1
    fits.writeto(path, pixels, overwrite=True)
    assert watch.plan_changes() == {"a+2": ["a.fits"]}
    assert not watch.archive_only_ids


def test_other_names_of_a_file_are_skipped(watch):
    path = watch.write("one/a.fits")
    (watch.directory / "0.fits").symlink_to(path)
    (watch.directory / "latest").symlink_to("one")
    watch.start()
    assert watch.plan_after(2) == {"one": ["a.fits"]}
    os.link(path, watch.directory / "hard-link.fits")
    path.rename(watch.directory / "renamed.fits")
    assert watch.plan_changes() == {}
    assert watch.plan_after(100) == {}


@pytest.mark.parametrize("second", [None, 0])
def test_copies_of_a_file_are_skipped(watch, second):
    path = watch.write("a.fits", second)
    shutil.copy(path, watch.directory / "a-1.fits")
    watch.start()
    assert watch.plan_after(2) == {"a": ["a.fits"]}
    shutil.copy(path, watch.directory / "moved.fits")
    path.unlink()
    assert watch.plan_changes() == {}
    assert watch.plan_after(100) == {}


def test_tile_compressed_copy_in_another_directory_is_archived_without_processing(watch):
    path = watch.write("a.fits", 0)
    watch.start()
    assert watch.plan_after(2) == {"a": ["a.fits"]}
    (watch.directory / "done").mkdir()
    compress_tiles(path).rename(watch.directory / "done/a.fits.fz")
    assert watch.plan_changes() == {"done": ["a.fits.fz"]}
    assert watch.archive_only_ids == {"done"}


def test_edited_copy_is_archived_without_processing(watch):
    path = watch.write("a.fits", 0)
    watch.start()
    assert watch.plan_after(2) == {"a": ["a.fits"]}
    fits.setval(shutil.copy(path, watch.directory / "b.fits"), "OBSERVER", value="edited")
    assert watch.plan_changes() == {"b": ["b.fits"]}
    assert watch.archive_only_ids == {"b"}


def test_copy_of_a_directory_is_skipped_even_beside_a_late_file(watch):
    for name in "ab":
        watch.write(f"one/{name}.fits", 0)
    shutil.copytree(watch.directory / "one", watch.directory / "two")
    watch.start(["a.fits", "b.fits", "c.fits"])
    assert watch.plan_after(45) == {"one": ["a.fits", "b.fits"]}
    shutil.copytree(watch.directory / "one", watch.directory / "three")
    watch.write("three/c.fits", 0)
    assert watch.plan_after(0) == {}
    assert list(watch.plan_after(45).values()) == [["c.fits"]]


@pytest.mark.parametrize("seconds", [(None, None), (0, 1)])
def test_dead_detectors_with_equal_pixels_stay_in_each_exposure(watch, seconds):
    names = ["a.fits", "b.fits", "c.fits"]
    watch.start(names)
    for image_id, second in zip(["one", "two"], seconds, strict=True):
        for name in names:
            watch.write(f"{image_id}/{name}", second, None if name == "c.fits" else np.zeros_like(PIXELS))
        assert watch.plan_changes() == {image_id: names}
    assert not watch.archive_only_ids


def test_equal_pixels_with_another_time_are_another_exposure(watch):
    for second in (0, 1):
        watch.write(f"{second}.fits", second, PIXELS)
    watch.start()
    assert watch.plan_after(2) == {"0": ["0.fits"], "1": ["1.fits"]}
    assert not watch.archive_only_ids


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_later_version_of_a_file_in_an_old_journal_is_not_processed(watch, release):
    path = watch.write("a.fits", 0)
    fingerprint = scanner.compute_fingerprint(str(path), path.stat())[: scanner.FINGERPRINT_PREFIX_BYTES]
    with sqlite3.connect(watch.journal.path) as database:
        database.execute("INSERT INTO saved_files VALUES (?)", (fingerprint,))
        if release == "0.4.0":
            header = {"time_cards": "2027-01-08T03:00:00.000", "detector_names": []}
            pixels = {
                "digest": read_pixel_identity(path).digest,
                "is_tile_compressed": False,
                "inode_key": b"1",
            }
            record = {"fingerprint": fingerprint, "path": bytes(path), "header": header, "pixels": pixels}
            database.execute("CREATE TABLE watched_fits_files (submission_id TEXT, record BLOB)")
            database.execute(
                "INSERT INTO watched_fits_files VALUES ('1', ?)", (msgspec.msgpack.encode(record),)
            )
            edit_header(path)
    database.close()
    watch.journal.close()
    watch.journal = WatchJournal(watch.journal.path)
    watch.start()
    if release == "0.3.0":
        edit_header(path)
    assert watch.plan_after(0) == {}
    assert list(watch.plan_after(2).values()) == [["a.fits"]]
    assert len(watch.archive_only_ids) == 1


def test_new_version_joins_the_image_that_the_summit_is_waiting_for(watch):
    path, watch.pending = watch.write("a.fits", 0), []
    watch.start()
    assert watch.plan_after(2) == {"a": ["a.fits"]}
    edit_header(path)
    (image,) = watch.pending
    watch.journal.update_image(image, [image.files.pop()], is_saved=False)
    watch.held_ids = {image.submission_id}
    assert watch.plan_changes() == {"a": ["a.fits"]}
    assert not watch.archive_only_ids


def test_night_directory_yields_one_image_per_exposure(watch):
    for second, name in enumerate(["night/m31-1.fits", "night/m31-2.fits"]):
        watch.write(name, second)
    (watch.directory / "night/m31-2.json").write_text("{}")
    watch.start()
    assert watch.plan_after(2) == {"night_m31-1": ["m31-1.fits"], "night_m31-2": ["m31-2.fits", "m31-2.json"]}
    watch.write("night/m31-3.fits", 3)
    assert watch.plan_changes() == {"night_m31-3": ["m31-3.fits"]}


def test_reference_with_one_detector_separates_undated_exposures(watch):
    for name in ["night/1.fits", "night/2.fits"]:
        watch.write(name)
    watch.start(reference_names=["reference.fits"])
    assert watch.plan_after(2) == {"night_1": ["1.fits"], "night_2": ["2.fits"]}


@pytest.mark.parametrize("separator", ["_", "/"])
def test_detectors_with_slightly_different_times_stay_together(watch, separator):
    for exposure in (1, 2):
        for detector in (1, 2):
            second = 10 * exposure + detector / 100
            watch.write(f"night/E{exposure}{separator}R{detector}.fits", second, CCDNUM=detector)
    watch.start()
    images = watch.plan_after(2)
    assert {image_id: len(names) for image_id, names in images.items()} == {"night_E1": 2, "night_E2": 2}


def test_distinct_names_get_distinct_ids(watch):
    names = [
        "M 31.fits",
        "M_31.fits",
        "M#31.fits",
        "x" * 150 + "1.fits",
        "x" * 150 + "2.fits",
        "a+supp1.fits",
    ]
    for name in names:
        watch.write(name)
    watch.start()
    assert sorted(watch.plan_after(2).values()) == [[name] for name in sorted(names)]


def test_undecodable_sidecar_name_is_percent_encoded(watch):
    watch.write("one/a.fits")
    (watch.directory / os.fsdecode(b"one/m\xe9t\xe9o.txt")).write_text("clear")
    watch.start()
    assert watch.plan_after(2) == {"one": ["a.fits", "m%E9t%E9o.txt"]}


def test_absent_directory_is_scanned_when_it_returns(watch):
    watch.write("a.fits")
    watch.start()
    moved_directory = watch.directory.rename(watch.directory.with_name("moved"))
    assert watch.plan_after(2) == {}
    moved_directory.rename(watch.directory)
    assert watch.plan_after(0) == {"a": ["a.fits"]}


@pytest.mark.skipif(sys.platform != "linux", reason="leases")
def test_closed_file_needs_no_search_of_every_process(watch, monkeypatch):
    monkeypatch.setattr(writers, "list_paths_open_for_writing", lambda: pytest.fail("searched /proc"))
    watch.start(file_count=1)
    watch.write("first.fits")
    assert watch.plan_changes()


def test_late_scan_does_not_move_the_readout_time(watch):
    watch.start(file_count=1)
    path = watch.write("first.fits")
    assert watch.plan_after(30) == {}
    assert watch.plan_after(2)
    assert watch.declarations[0].exposure.readout_time == pytest.approx(path.stat().st_ctime, abs=1.0)
