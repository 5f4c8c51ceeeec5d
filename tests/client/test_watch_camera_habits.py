"""Ways of writing files in which the watcher could skip, mix or repeat an exposure, on a virtual clock."""

import contextlib
import ctypes
import mmap
import os
import shutil
import sys

import msgspec
import numpy as np
import pytest
from astropy.io import fits

from polaris_relay.client.watch import inspector, planner, scanner, writers
from polaris_relay.fits.keywords import COMMON_KEYWORDS, KeywordMap
from tests.client.fits_files import PIXELS
from tests.client.test_watch_planner import Watch, compress_tiles

NAMES = ["a.fits", "b.fits", "c.fits"]


@pytest.fixture
def watch(tmp_path, monkeypatch):
    watch = Watch(tmp_path, monkeypatch)
    yield watch
    watch.journal.close()


@contextlib.contextmanager
def map_without_descriptor(path):
    """The `mmap` module would keep a duplicate of the descriptor open."""
    libc, size = ctypes.CDLL(None), ctypes.c_size_t(path.stat().st_size)
    libc.mmap.restype = ctypes.c_void_p
    with path.open("r+b") as file:
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        address = libc.mmap(None, size, protection, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))
    try:
        yield
    finally:
        libc.munmap(ctypes.c_void_p(address), size)


@pytest.mark.skipif(sys.platform != "linux", reason="leases and /proc")
@pytest.mark.parametrize("is_network_file_system", [False, True])
def test_file_is_not_taken_while_it_is_mapped_for_writing(watch, monkeypatch, is_network_file_system):
    path = watch.write("a.fits")
    if is_network_file_system:
        monkeypatch.setattr(writers, "_list_network_devices", lambda: {path.stat().st_dev})
    with map_without_descriptor(path):
        watch.start()
        assert watch.plan_after(100) == {}
    assert watch.plan_after(1) == {"a": ["a.fits"]}


@pytest.mark.parametrize("uncached_file_count", [2000, 0])
def test_each_overwrite_in_place_is_submitted_at_once(watch, monkeypatch, uncached_file_count):
    monkeypatch.setattr(scanner, "_UNCACHED_FILE_COUNT", uncached_file_count)
    contents = [watch.write("a.fits", second).read_bytes() for second in range(3)]
    watch.start()
    assert watch.plan_after(2) == {"a": ["a.fits"]}
    for number, content in enumerate(contents[:2], 2):
        assert watch.plan_after(20) == {}
        (watch.directory / "a.fits").write_bytes(content)
        os.utime(watch.directory / "a.fits", (number, number))
        assert watch.plan_after(1) == {}
        assert watch.plan_after(2) == {f"a+{number}": ["a.fits"]}


@pytest.mark.parametrize(("cadence_s", "cards"), [(16, {"EXPTIME": 10}), (16, {}), (2, {"EXPTIME": 1})])
@pytest.mark.parametrize("is_first_submitted", [False, True])
def test_dropped_detector_is_not_taken_from_the_next_exposure(watch, cadence_s, cards, is_first_submitted):
    watch.start(file_count=3)
    for detector in (1, 2):
        watch.write(f"night/E1_D{detector}.fits", 0, CCDNUM=detector, **cards)
    images = watch.plan_changes() | watch.plan_after(45 * is_first_submitted)
    for detector in (0, 1, 2):
        watch.write(f"night/E2_D{detector}.fits", cadence_s, CCDNUM=detector, **cards)
        images |= watch.plan_changes()
    images |= watch.plan_after(45)
    expected = [["E1_D1.fits", "E1_D2.fits"], ["E2_D0.fits", "E2_D1.fits", "E2_D2.fits"]]
    assert sorted(images.values()) == expected


def test_detectors_whose_clocks_differ_by_more_than_a_short_exposure_stay_together(watch):
    for detector in (0, 1):
        watch.write(f"E1/D{detector}.fits", 3 * detector, CCDNUM=detector, EXPTIME=1)
    watch.start()
    assert watch.plan_after(2) == {"E1": ["D0.fits", "D1.fits"]}


@pytest.mark.parametrize(
    "create_cards",
    [
        lambda index: {"DATE-OBS": "2027-01-08", "UTSTART": f"03:0{index}:00"},
        lambda index: {"UTDATE": "2027-01-08", "UT-TIME": f"03:0{index}:00"},
        lambda index: {"MJDREF": 61000.0, "TSTART": 60.0 * index},
    ],
)
def test_late_file_joins_its_own_exposure_with_any_documented_time_card(watch, create_cards):
    watch.start()
    for index, detector, image_id in [(1, 0, "night"), (2, 0, "night_E2_D0"), (1, 1, "night")]:
        path = watch.write(f"night/E{index}_D{detector}.fits", CCDNUM=detector, **create_cards(index))
        assert watch.plan_changes() == {image_id: [path.name]}


def test_undated_exposures_of_a_night_are_separated_by_their_repeated_detectors(watch):
    watch.start(file_count=2)
    for index, image_id in enumerate(["night", "night_E1"]):
        paths = [watch.write(f"night/E{index}_D{detector}.fits", CCDNUM=detector) for detector in (1, 2)]
        assert watch.plan_changes() == {image_id: [path.name for path in paths]}


@pytest.mark.parametrize("second_directory", ["one", "two"])
@pytest.mark.parametrize("has_time_of_day", [False, True])
def test_new_pixels_under_the_name_of_a_compressed_file_are_processed(
    watch, second_directory, has_time_of_day
):
    watch.start()
    for index, directory in enumerate(["one", second_directory]):
        cards = {"DATE-OBS": "2027-01-08"} | ({"UTSTART": f"03:0{index}:00"} if has_time_of_day else {})
        path = watch.write(f"{directory}/0001.fits", **cards)
        (image_id,) = watch.plan_changes()
        compressed_path = compress_tiles(path)
        (compressed_id,) = watch.plan_changes()
        assert watch.archive_only_ids & {image_id, compressed_id} == {compressed_id}
        compressed_path.unlink()


@pytest.mark.parametrize("second", [None, 0])
def test_header_edit_of_quantized_tiles_is_archived_and_new_pixels_are_processed(watch, second):
    first_pixels, second_pixels = watch.generator.normal(1000, 10, (2, 60, 300)).astype(np.float32)
    path = watch.write("a.fits.fz", second, first_pixels)
    watch.start()
    assert watch.plan_after(2) == {"a": ["a.fits.fz"]}
    fits.setval(path, "AIRMASS", value=1.2, ext=1)
    assert watch.plan_changes() == {"a+2": ["a.fits.fz"]}
    watch.write("a.fits.fz", second, second_pixels)
    assert watch.plan_changes() == {"a+3": ["a.fits.fz"]}
    assert watch.archive_only_ids == {"a+2"}


def test_files_of_one_image_with_equal_names_are_all_submitted(watch):
    watch.write("E/a.fits")
    for name in ("E/E.json", "E.json"):
        (watch.directory / name).write_text("{}")
    watch.start()
    assert watch.plan_after(2) == {"E": ["2_E.json", "E.json", "a.fits"]}


def test_unexpected_error_in_one_exposure_delays_no_other(watch, monkeypatch):
    name_files = planner.name_files
    monkeypatch.setattr(
        planner,
        "name_files",
        lambda paths, *rest: None if paths[0].stem == "bad" else name_files(paths, *rest),
    )
    watch.write("good.fits")
    watch.write("bad.fits")
    watch.start()
    assert watch.plan_after(2) == {"good": ["good.fits"]}


@pytest.mark.parametrize("prefix", ["", "renamed-"])
def test_absent_detector_is_declared_however_many_images_lack_it(watch, prefix):
    watch.start(NAMES)
    for index in range(5):
        for name in NAMES[:2]:
            watch.write(f"E{index}/{prefix}{name}", index)
        assert watch.plan_changes() or watch.plan_after(45)
    assert [item.file_count or len(item.files) for item in watch.declarations] == [3] * 5


def test_fits_file_without_data_is_a_sidecar(watch):
    for name in NAMES:
        watch.write(f"E/{name}", 0)
    fits.PrimaryHDU().writeto(watch.directory / "E/header.fits")
    watch.start(NAMES)
    assert watch.plan_after(2) == {"E": [*NAMES, "header.fits"]}
    assert [file.name for file in watch.declarations[0].files if file.is_image] == NAMES


def test_detector_file_with_only_its_primary_header_is_unfinished(watch):
    for name in NAMES[:2]:
        watch.write(f"E/{name}")
    fits.PrimaryHDU().writeto(path := watch.directory / "E/c.fits")
    watch.start(NAMES)
    assert watch.plan_after(2) == watch.plan_after(20) == {}
    fits.append(path, PIXELS)
    assert watch.plan_changes() == {"E": NAMES}


@pytest.mark.parametrize("prefix", ["", "reference-"])
def test_dead_detector_that_is_written_first_into_a_reused_path_stays_in_its_image(watch, prefix):
    watch.start([prefix + name for name in NAMES])
    for second in (0, 35):
        paths = [watch.write("E/a.fits", second, np.zeros_like(PIXELS), CCDNAME="a")]
        os.utime(paths[0], (second, second))
        assert watch.plan_changes() == {}
        paths += [watch.write(f"E/{name}", second + 0.01, CCDNAME=name[0]) for name in NAMES[1:]]
        assert list(watch.plan_changes().values()) == [NAMES]
        for path in paths:
            path.unlink()


LOOKS_EDITED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K329: it equals a header edit")


@pytest.mark.parametrize("seconds", [(0, 35), pytest.param((None, None), marks=LOOKS_EDITED)])
@pytest.mark.parametrize("delay_s", [0, 5])
def test_dead_detector_stays_in_its_image_while_the_summit_knows_no_reference(watch, seconds, delay_s):
    watch.start(file_count=len(NAMES))
    for index, second in enumerate(seconds):
        os.utime(watch.write("E/a.fits", second, np.zeros_like(PIXELS), CCDNAME="a"), (index, index))
        assert watch.plan_after(0) == watch.plan_after(delay_s) == {}
        for name in NAMES[1:]:
            os.utime(watch.write(f"E/{name}", second, CCDNAME=name[0]), (index, index))
        assert list(watch.plan_changes().values()) == [NAMES]
    assert not watch.archive_only_ids


def test_undated_edit_beside_new_files_is_only_archived_while_the_summit_knows_no_reference(watch):
    watch.start()
    paths = [
        watch.write(f"night/first_{name}", None, np.zeros_like(PIXELS) + index)
        for index, name in enumerate(NAMES)
    ]
    assert watch.plan_changes()
    watch.write(f"night/{paths[0].name}", None, np.zeros_like(PIXELS), OBSERVER="edited")
    for name in NAMES:
        watch.write(f"night/second_{name}")
    images = watch.plan_changes() | watch.plan_after(11)
    assert [images[image_id] for image_id in watch.archive_only_ids] == [[paths[0].name]]


@pytest.mark.parametrize(("sidecar_name", "name"), [("E/meta.json", "E/a.fits"), ("E.json", "E.fits")])
def test_sidecar_that_precedes_its_exposure_waits_for_it(watch, sidecar_name, name):
    watch.start()
    (sidecar_path := watch.directory / sidecar_name).parent.mkdir(exist_ok=True)
    sidecar_path.write_text("{}")
    assert watch.plan_changes() == watch.plan_after(300) == {}
    path = watch.write(name)
    assert watch.plan_changes() == {"E": sorted([path.name, sidecar_path.name])}


@pytest.mark.parametrize("path_format", ["E{}/D{}.fits", "night/E{}_D{}.fits"])
def test_backlog_is_read_in_parts_and_the_newest_exposure_goes_first(watch, monkeypatch, path_format):
    monkeypatch.setattr(inspector, "MAX_FILES_PER_SCAN", 4)
    for index in range(6):
        for detector in range(3):
            path = watch.write(path_format.format(index, detector), 10 * index, CCDNUM=detector)
            os.utime(path, (1e9 + 60 * index,) * 2)
    watch.start()
    assert len(watch.plan_after(2)) == 1
    for _ in range(5):
        watch.plan_after(1)
    images = [(item.exposure.readout_time, len(item.files)) for item in watch.declarations]
    assert images == [(1e9 + 60 * index, 3) for index in reversed(range(6))]


@pytest.mark.parametrize("is_added", [False, True])
@pytest.mark.parametrize(
    "keywords", [KeywordMap(time="DATE-OBS"), KeywordMap(time="SHUTTER", detector="CHIP")]
)
def test_copies_and_versions_are_recognized_after_a_change_of_the_keywords(watch, keywords, is_added):
    path = watch.write("a.fits", 0, CHIP=1, SHUTTER=61413.1251, **{"MJD-OBS": 61413.12501})
    watch.start(keywords=COMMON_KEYWORDS if is_added else keywords)
    assert watch.plan_after(2) == {"a": ["a.fits"]}
    watch.start(keywords=keywords if is_added else COMMON_KEYWORDS)
    os.renames(compress_tiles(path), watch.directory / "done/a.fits.fz")
    fits.setval(shutil.copy(path, watch.directory / "edited.fits"), "AIRMASS", value=1.2)
    assert (watch.plan_changes() | watch.plan_after(0)).keys() == watch.archive_only_ids == {"done", "edited"}
    shutil.copy(path, watch.directory / "copy.fits")
    assert watch.plan_changes() == {}


def test_suffix_of_a_rival_image_is_replaced_in_an_image_id(watch):
    watch.write("a+rival1.fits")
    watch.start()
    assert watch.plan_after(2) == {"a_rival1": ["a+rival1.fits"]}


def rename_and_compress(path):
    return compress_tiles(path.rename(path.with_name(".b.fits"))).rename(path.with_name("b.fits.fz"))


def copy_and_edit_tiles(path):
    fits.setval(shutil.copy(path, path.with_name("b.fits.fz")), "AIRMASS", value=1.2, ext=1)


def rename_and_add_time(path):
    fits.setval(path.rename(path.with_name("b.fits")), "MJD-OBS", value=61413.12501)


@pytest.mark.parametrize("cards", [{}, {"CCDNUM": 1}])
@pytest.mark.parametrize(
    ("name", "change_file"),
    [("a.fits", rename_and_compress), ("a.fits.fz", copy_and_edit_tiles), ("a.fits", rename_and_add_time)],
)
def test_version_under_another_name_is_not_processed(watch, name, change_file, cards):
    path = watch.write(
        f"E/{name}", 1, watch.generator.normal(1000, 10, (20, 300)).astype(np.float32), **cards
    )
    watch.start()
    assert watch.plan_after(2) == {"E": [name]}
    change_file(path)
    assert watch.plan_changes().keys() == watch.archive_only_ids == {"E_b"}


@pytest.mark.parametrize("name", ["one/a.fits", "one/a.fits.fz", "two/a.fits"])
def test_date_without_a_time_of_day_does_not_make_new_pixels_a_version(watch, name):
    first_pixels, second_pixels = watch.generator.integers(0, 1000, (2, 60, 60), dtype=np.int16)
    first_pixels[30] = second_pixels[30] = 0  # The sample is constant.
    path = watch.write("one/a.fits", None, first_pixels, **{"DATE-OBS": "2027-01-08"})
    watch.start()
    assert watch.plan_after(2) == {"one": ["a.fits"]}
    compress_tiles(path)
    assert watch.plan_changes() == {"one_a": ["a.fits.fz"]}
    watch.write(name, None, second_pixels, **{"DATE-OBS": "2027-01-08"})
    assert watch.plan_changes()
    assert watch.archive_only_ids == {"one_a"}


def test_header_edit_of_quantized_tiles_with_a_record_of_release_0_5_is_not_processed(watch):
    path = watch.write("a.fits.fz", 0, watch.generator.normal(1000, 10, (20, 300)).astype(np.float32))
    watch.start()
    assert watch.plan_after(2) == {"a": ["a.fits.fz"]}
    with watch.journal._open_transaction() as database:
        record = msgspec.msgpack.decode(database.execute("SELECT record FROM fits_records").fetchone()[0])
        del record["has_digest"], record["header"]["time_s"]
        del record["pixels"]["sample"], record["pixels"]["is_lossy"]
        database.execute("UPDATE fits_records SET record = ?", (msgspec.msgpack.encode(record),))
    fits.setval(path, "AIRMASS", value=1.2, ext=1)
    assert watch.plan_changes().keys() == watch.archive_only_ids == {"a+2"}


def test_partial_image_does_not_claim_to_have_every_file(watch):
    """The summit would let such a declaration inherit the files of another camera."""
    watch.write("E/a.fits", 0)
    watch.start(NAMES)
    assert watch.plan_after(45) == {"E": ["a.fits"]}
    assert not watch.declarations[0].is_single_host


@pytest.mark.parametrize(
    ("late_name", "expected_name"),
    [("E/c.fits.gz", "c.fits"), ("E-done/c.fits", "c.fits"), ("E/meta.json", "meta.json")],
)
def test_late_file_completes_its_image_if_it_is_compressed_moved_or_a_sidecar(
    watch, late_name, expected_name
):
    is_sidecar, watch.pending = late_name.endswith(".json"), []
    for name in NAMES[:2]:
        watch.write(f"E/{name}", 0)
    watch.start(NAMES[: 3 - is_sidecar], file_count=3)
    assert watch.plan_after(45) == {"E": NAMES[:2]}
    watch.held_ids = {watch.pending[0].submission_id}
    (watch.directory / "E").rename((path := watch.directory / late_name).parent)
    if is_sidecar:
        path.write_text("{}")
    else:
        watch.write(late_name, 0)
    assert watch.plan_changes() == {"E": [expected_name]}
    assert [file.name for file in watch.declarations[1].files] == [expected_name]


def test_late_sidecar_does_not_stand_for_an_absent_detector(watch):
    for name in NAMES[:2]:
        watch.write(f"E/renamed-{name}", 0)
    watch.start(NAMES, file_count=3)
    assert watch.plan_after(45)
    (watch.directory / "E/log.txt").write_text("clear")
    assert watch.plan_changes() | watch.plan_after(45) == {"E+2": ["log.txt"]}


@pytest.mark.parametrize("file_count", [1, 3])
def test_late_file_of_a_rival_image_declares_no_other_file_as_missing(watch, file_count):
    for name in NAMES[:2]:
        watch.write(f"E/{name}", 0)
    watch.start(NAMES, file_count=file_count)
    assert watch.plan_after(45) == {"E": NAMES[:2]}
    watch.journal.close_image("E")
    watch.write("E/c.fits", 0)
    assert "E" not in watch.plan_changes() | watch.plan_after(45)
    late = watch.declarations[1]
    assert ([(file.name, file.is_image) for file in late.files], late.file_count) == (
        [("c.fits", True)],
        None,
    )


@pytest.mark.parametrize("suffixes", [[".fits"], ["_D0.fits", "_D1.fits"]])
@pytest.mark.parametrize("has_file_count", [False, True])
@pytest.mark.parametrize(("interval_s", "has_first_sidecar"), [(0, True), (0, False), (45, False)])
def test_early_sidecar_waits_for_its_own_exposure(
    watch, suffixes, has_file_count, interval_s, has_first_sidecar
):
    watch.start(file_count=1 + len(suffixes) * has_file_count)
    (directory := watch.directory / "night").mkdir()
    if has_first_sidecar:
        (directory / "E8.json").write_text("8")
    images = []
    for number in (8, 9, 10):
        for index, suffix in enumerate(suffixes):
            watch.write(f"night/E{number}{suffix}", 20 * (number - 8), CCDNUM=index)
        images += [*watch.plan_after(0).values(), *watch.plan_after(interval_s).values()]
        (directory / f"E{number + 1}.json").write_text(str(number + 1))
        images += [*watch.plan_changes().values(), *watch.plan_after(60).values()]
    assert images == [sorted(path.name for path in directory.glob(f"E{number}*")) for number in (8, 9, 10)]


@pytest.mark.parametrize(
    ("names", "sidecar_name"),
    [
        (["D0.fits", "D1.fits"], "D2.json"),
        (["20270108T030000.fits"], "20270108T030001.json"),
        (["0001.fits"], "20270108.log"),
    ],
)
def test_sidecar_with_the_number_of_a_detector_or_a_time_stays_in_its_image(watch, names, sidecar_name):
    for index, name in enumerate(names):
        watch.write(f"E/{name}", 0, CCDNUM=index)
    (watch.directory / "E" / sidecar_name).write_text("{}")
    watch.start()
    assert watch.plan_after(2) == {"E": sorted([*names, sidecar_name])}


def test_numbered_sidecars_of_a_backlog_join_their_mosaics(watch):
    for number in (1, 2):
        for detector in (0, 1):
            watch.write(f"night/E{number}_D{detector}.fits", 20 * number, CCDNUM=detector)
        (watch.directory / f"night/E{number}.json").write_text("{}")
    watch.start(file_count=3)
    assert watch.plan_after(2) == {
        f"night_{stem}": [f"{stem}.json", f"{stem}_D0.fits", f"{stem}_D1.fits"] for stem in ("E1", "E2")
    }


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K198: the rewrite may also be an update after the readout"
)
def test_sidecar_that_is_rewritten_for_the_next_exposure_within_the_settle_time_does_not_join(watch):
    watch.pending = []
    (path := watch.directory / "E.json").write_text("first")
    watch.start()
    assert watch.plan_after(30) == {}
    watch.write("E.fits", 0)
    path.write_text("second")
    assert watch.plan_changes() == {"E": ["E.fits", "E.json"]}
    assert watch.pending[0].files[1].size == len("first")


@pytest.mark.parametrize("short_count", [1, 3])
def test_images_wait_for_every_detector_again_after_a_late_file(watch, short_count):
    watch.start(NAMES)
    for index in range(short_count + 3):
        for name in NAMES[:2]:
            watch.write(f"E{index}/{name}", 10 * index)
        images = watch.plan_changes() | watch.plan_after(45 if index < short_count else 2)
        assert bool(images) == (index < short_count or index == short_count == 3)
        if index >= short_count:
            watch.write(f"E{index}/c.fits", 10 * index)
            assert watch.plan_changes() == {f"E{index}": NAMES[2:] if images else NAMES}


@pytest.mark.parametrize("directory_format", ["E{}", "night/E{}"])
def test_constant_sidecar_with_a_preserved_time_waits_for_a_long_exposure(watch, directory_format):
    (template_path := watch.directory.with_name("camera.json")).write_text("{}")
    watch.start(file_count=2)
    for index in range(2):
        (directory := watch.directory / directory_format.format(index)).mkdir(parents=True)
        shutil.copy2(template_path, directory)
        assert watch.plan_changes() == watch.plan_after(300) == {}
        watch.write(directory / "a.fits", 30 * index)
        assert list(watch.plan_changes().values()) == [["a.fits", "camera.json"]]
