"""Layouts in which a file could join the wrong image, or stand for a detector that is absent."""

import pytest
from astropy.io import fits

from polaris_relay.client.watch import scanner
from polaris_relay.client.watch.scanner import DirectoryScanner
from tests.client import test_watch_planner
from tests.client.test_watch_planner import compress_tiles

watch = test_watch_planner.watch
NAMES = ["a.fits", "b.fits", "c.fits"]


@pytest.fixture(autouse=True)
def use_virtual_readout_times(monkeypatch):
    monkeypatch.setattr(DirectoryScanner, "_estimate_readout", lambda *_: scanner.time.time())


def plan_and_hold(watch, *durations_s):
    for duration_s in durations_s:
        watch.plan_after(duration_s)
        watch.held_ids = {image.submission_id for image in watch.pending}


def list_submitted_paths(watch):
    paths = {}
    for image in watch.pending:
        paths.setdefault(image.image_id, set()).update(file.local_path for file in image.files)
    return sorted(map(sorted, paths.values()))


@pytest.mark.parametrize("name_format", ["D{}.fits", "D{}/image.fits"])
def test_sidecar_in_the_directory_of_the_next_exposure_waits_for_it(watch, name_format):
    watch.pending = []
    watch.start()
    for index in range(3):
        (directory := watch.directory / f"night/E{index}").mkdir(parents=True)
        (directory / "meta.json").write_text(str(index))
        plan_and_hold(watch, 0, 2, 15)
        for detector in range(2):
            watch.write(directory / name_format.format(detector), 20 * index, CCDNUM=detector)
    plan_and_hold(watch, 0, 2)
    assert list_submitted_paths(watch) == [
        sorted(watch.directory.glob(f"night/E{index}/**/*.*")) for index in range(3)
    ]


def test_sidecar_of_an_earlier_exposure_does_not_replace_a_detector(watch):
    watch.write("night/E5_D0.fits", 0, CCDNUM=0)
    (watch.directory / "night/E3.json").write_text("{}")
    watch.start(file_count=2)
    assert watch.plan_after(45)["night"] == ["E5_D0.fits"]


@pytest.mark.parametrize("idle_s", [1, 30, 60])
@pytest.mark.parametrize(
    "path_format",
    [
        "night/E{}/D{}.fits",
        "night/E{}/D{}/image.fits",
        "night/E{}_D{}.fits",
        "night/{}_{}.fits",
    ],
)
def test_undated_exposure_does_not_take_its_dropped_detector_from_the_next(watch, path_format, idle_s):
    watch.pending, expected = [], [[], [], []]
    watch.start(file_count=3)
    for index, paths in enumerate(expected):
        for detectors in ([0] if index else [], [1, 2]):
            paths += [watch.write(path_format.format(index, item), DETECTOR=f"D{item}") for item in detectors]
            plan_and_hold(watch, 0, 2, 1)
        plan_and_hold(watch, idle_s)
    plan_and_hold(watch, 45)
    assert list_submitted_paths(watch) == expected


def test_undated_files_that_appear_together_in_the_directories_of_several_hosts_are_one_image(watch):
    for index, name in enumerate(NAMES):
        watch.write(f"E/host{index}/{name}")
    watch.start(NAMES)
    assert watch.plan_after(11) == {"E": NAMES}


def test_fits_file_that_is_no_detector_does_not_replace_one(watch):
    for name in NAMES[:2]:
        watch.write(f"E/{name}")
    fits.BinTableHDU.from_columns([fits.Column("time", "D", array=[1.0])]).writeto(
        watch.directory / "E/table.fits"
    )
    watch.start(NAMES)
    assert watch.plan_after(2) == {}
    assert watch.plan_after(45) == {"E": [*NAMES[:2], "table.fits"]}
    assert {file.name for file in watch.declarations[0].files} == {*NAMES, "table.fits"}


@pytest.mark.parametrize("is_late", [False, True])
def test_compressed_copy_that_is_being_written_is_not_declared(watch, is_late):
    paths = [watch.write(f"E/{name}", 0) for name in NAMES[:2]]
    watch.start(NAMES)
    watch.plan_after(45 * is_late)
    watch.write("E/c.fits", 0)
    (compressed_path := compress_tiles(paths[0])).write_bytes(compressed_path.read_bytes()[:-2880])
    assert list(watch.plan_changes() | watch.plan_after(45)) == ["E"]
    assert {file.name for item in watch.declarations for file in item.files} == set(NAMES)


@pytest.mark.parametrize("is_half_written", [False, True])
@pytest.mark.parametrize("late_index", [0, 2])
def test_late_detector_joins_an_image_whose_files_share_its_base_name(watch, late_index, is_half_written):
    watch.pending, paths = [], [watch.write(f"E/D{index}/image.fits", 0, CCDNUM=index) for index in range(3)]
    content = paths[late_index].read_bytes()
    paths[late_index].unlink()
    if is_half_written:
        paths[late_index].write_bytes(content[:4000])
    watch.start(file_count=3)
    plan_and_hold(watch, 45)
    paths[late_index].write_bytes(content)
    plan_and_hold(watch, 0, 2)
    assert list_submitted_paths(watch) == [paths]
    assert len({file.name for image in watch.pending for file in image.files}) == 3
    assert len({file.name for item in watch.declarations for file in item.files}) == 3


@pytest.mark.parametrize("file_count", [1, 3])
@pytest.mark.parametrize(
    ("sidecar_name", "prefix"),
    [
        ("20260301_030000.json", "20260301_030030_"),
        ("20260301030000.json", "20260301030030_"),
        ("2026-03-01_03-00-00.json", "2026-03-01_03-00-30_"),
        ("20260301T030000.125.json", "20260301T030030.250_"),
        ("1772334000.json", "1772334030_"),
        pytest.param(
            "host0/meta.json",
            "host1/",
            marks=pytest.mark.xfail(strict=True, reason="K242: the directories are numbered like exposures"),
        ),
    ],
)
def test_sidecar_whose_number_names_no_exposure_joins_its_image(watch, file_count, sidecar_name, prefix):
    paths = [watch.write(f"E/{prefix}D{index}.fits", 0, CCDNUM=index) for index in range(2)]
    (sidecar := watch.directory / "E" / sidecar_name).parent.mkdir(exist_ok=True)
    sidecar.write_text("{}")
    watch.start(file_count=file_count)
    assert watch.plan_after(2) == {"E": sorted(path.name for path in [*paths, sidecar])}


@pytest.mark.parametrize("stems", [("20260301_030000", "20260301_030035"), ("1772334000", "1772334035")])
def test_next_timestamped_sidecar_does_not_replace_a_dropped_detector(watch, stems):
    paths = [watch.write(f"night/{stems[0]}_D{index}.fits", 0, CCDNUM=index) for index in range(2)]
    for stem in stems:
        (watch.directory / f"night/{stem}.json").write_text("{}")
    watch.start(file_count=4)
    plans = watch.plan_after(2) | watch.plan_after(60)
    assert list(plans.values()) == [[f"{stems[0]}.json", *(path.name for path in paths)]]


TIMESTAMP_FORMATS = ["20260301_030{:03}", "20260301T030{:03}", "1772334{:03}", "20260301_030{0:03}_{0}"]


def write_sidecar(watch, name):
    (path := watch.directory / name).parent.mkdir(exist_ok=True)
    path.write_text(name)
    return path


@pytest.mark.parametrize("file_count", [1, 4])
@pytest.mark.parametrize("offset_s", [0, 10])
@pytest.mark.parametrize("stem_format", TIMESTAMP_FORMATS)
def test_each_exposure_of_a_night_gets_one_timestamped_sidecar(watch, stem_format, offset_s, file_count):
    watch.pending, expected = [], []
    watch.start(file_count=file_count)
    sidecar = write_sidecar(watch, f"night/{stem_format.format(0)}.json")
    for second in (0, 20, 40):
        stem, detectors = stem_format.format(second + offset_s), range(3 if second else 2)
        paths = [watch.write(f"night/{stem}_D{index}.fits", second, CCDNUM=index) for index in detectors]
        expected.append(sorted([sidecar, *paths]))
        sidecar = write_sidecar(watch, f"night/{stem_format.format(second + 20)}.json")
        plan_and_hold(watch, 0, 2, 45, 1)
    assert list_submitted_paths(watch) == expected
    assert watch.declarations[0].file_count == (4 if file_count > 1 else None)


@pytest.mark.parametrize("late_count", [0, 1])
@pytest.mark.parametrize("stem_format", TIMESTAMP_FORMATS[:3])
def test_next_timestamped_sidecar_does_not_complete_a_submitted_image(watch, stem_format, late_count):
    watch.pending, prefix = [], f"night/{stem_format.format(0)}"
    watch.start(file_count=3 + late_count)
    paths = [write_sidecar(watch, f"{prefix}.json"), watch.write(f"{prefix}_D0.fits", 0, CCDNUM=0)]
    plan_and_hold(watch, 0, 2, 45)
    write_sidecar(watch, f"night/{stem_format.format(50)}.json")
    paths += [watch.write(f"{prefix}_D1.fits", 0, CCDNUM=1) for _ in range(late_count)]
    plan_and_hold(watch, 0, 2, 45)
    assert list_submitted_paths(watch) == [paths]


@pytest.mark.parametrize("detector_count", [2, 3])
@pytest.mark.parametrize("name_format", ["meta_000{}.json", "meta_20260301T03000{}.json"])
def test_second_sidecar_of_a_series_counts_only_if_no_detector_is_absent(watch, name_format, detector_count):
    for index in range(detector_count):
        watch.write(f"night/image_{'abc'[index]}.fits", 0, CCDNAME="ABC"[index])
    for number in (1, 2):
        write_sidecar(watch, f"night/{name_format.format(number)}")
    watch.start(NAMES, file_count=detector_count + 2)
    assert bool(watch.plan_after(2)) == (detector_count == 3)
    watch.plan_after(45)
    assert [item.file_count or len(item.files) for item in watch.declarations] == [5]


@pytest.mark.parametrize("name_format", ["20260301_03000{0}_D{0}.json", "20260301_030030_D{0}.json"])
def test_each_detector_keeps_its_timestamped_sidecar(watch, name_format):
    paths = [watch.write(f"E/20260301_030030_D{index}.fits", 0, CCDNUM=index) for index in range(3)]
    paths += [write_sidecar(watch, f"E/{name_format.format(index)}") for index in range(3)]
    watch.start(NAMES, file_count=6)
    assert watch.plan_after(2) == {"E": sorted(path.name for path in paths)}


def test_lower_file_count_includes_the_sidecar_of_each_remaining_detector(watch):
    paths = [watch.write(f"E/D{index}.fits", 0, CCDNUM=index) for index in range(2)]
    paths += [write_sidecar(watch, f"E/meta_D{index}.json") for index in range(2)]
    watch.start(NAMES, file_count=4)
    assert watch.plan_after(2) == {"E": sorted(path.name for path in paths)}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K242: a sidecar may precede or follow its files"
)
def test_sidecars_with_other_timestamps_join_the_exposures_of_a_backlog(watch):
    watch.pending, expected = [], []
    for second in (0, 20):
        paths = [
            watch.write(f"night/17723340{second + 10}_D{index}.fits", second, CCDNUM=index)
            for index in range(2)
        ]
        expected.append([write_sidecar(watch, f"night/17723340{second:02}.json"), *paths])
    watch.start(file_count=3)
    watch.plan_after(45)
    assert list_submitted_paths(watch) == expected


@pytest.mark.parametrize("idle_s", [0, 45])
def test_exposure_does_not_take_its_dropped_detector_from_one_that_is_four_seconds_later(watch, idle_s):
    watch.pending, expected = [], [[], [], []]
    watch.start(NAMES)
    for index, paths in enumerate(expected):
        for names in (NAMES[:1] if index else [], NAMES[1:]):
            paths += [watch.write(f"night/E{index}/{name}", 4 * index, EXPTIME=1) for name in names]
            plan_and_hold(watch, 0, 2)
        plan_and_hold(watch, idle_s)
    plan_and_hold(watch, 45)
    assert list_submitted_paths(watch) == expected


def test_hosts_whose_clocks_differ_by_more_than_a_short_exposure_write_one_image(watch):
    for index, name in enumerate(NAMES):
        watch.write(f"E/host{index}/{name}", 2 * index, EXPTIME=1)
    watch.start(NAMES)
    assert watch.plan_after(11) == {"E": NAMES}


@pytest.mark.parametrize("late_s", [0, 45])
def test_undated_files_that_are_named_by_raft_and_sensor_are_one_image(watch, late_s):
    watch.pending, paths = [], []
    watch.start(file_count=3)
    for number, stem in enumerate(["0_1", "0_2", "1_0"]):
        paths.append(watch.write(f"E/{stem}.fits", CCDNUM=number))
        plan_and_hold(watch, 0, 2, late_s * (number == 1))
    plan_and_hold(watch, 9)
    assert list_submitted_paths(watch) == [paths]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K217: it may be a late file of a raft")
def test_undated_file_that_precedes_its_exposure_by_over_ten_seconds_waits_for_it(watch):
    watch.pending, expected = [], [[], []]
    watch.start(file_count=3)
    for index, detectors in [(0, [1, 2]), (1, [0]), (1, [1, 2])]:
        expected[index] += [watch.write(f"night/{index}_{item}.fits", CCDNUM=item) for item in detectors]
        plan_and_hold(watch, 0, 2, 15)
    plan_and_hold(watch, 45)
    assert list_submitted_paths(watch) == expected


@pytest.mark.parametrize("idle_s", [None, 5])
def test_saved_sidecar_of_a_renamed_directory_does_not_join_a_new_exposure(watch, idle_s):
    watch.start(NAMES)
    for name in NAMES:
        watch.write(f"night/E0_{name}", 0, CCDNAME=name[0].upper())
    write_sidecar(watch, "night/meta.json")
    assert watch.plan_changes()
    (watch.directory / "night").rename(watch.directory / "renamed")
    if idle_s:
        assert watch.plan_after(0) == watch.plan_after(idle_s) == {}
    paths = [watch.write(f"renamed/E1_{name}", 30, CCDNAME=name[0].upper()) for name in NAMES]
    plans = watch.plan_changes() | watch.plan_after(700)
    assert list(plans.values()) == [[path.name for path in paths]]


@pytest.mark.parametrize(("pause_s", "readout_s"), [(1, 0), (8, 0), (30, 90)])
def test_readout_time_is_the_start_of_a_continuous_write(watch, pause_s, readout_s):
    content = (path := watch.write("a.fits")).read_bytes()
    path.unlink()
    watch.start()
    start_time = scanner.time.time()
    for size in (3000, 5000, 7000):
        path.write_bytes(content[:size])
        assert watch.plan_after(0) == watch.plan_after(pause_s) == {}
    path.write_bytes(content)
    assert watch.plan_changes() == {"a": ["a.fits"]}
    assert watch.declarations[0].exposure.readout_time == pytest.approx(start_time + readout_s, abs=0.01)


@pytest.mark.parametrize("idle_s", [0, 45])
@pytest.mark.parametrize(
    ("sidecar_format", "path_formats"),
    [
        ("night/E{}.json", ["night/E{}_D0.fits", "night/E{}_D1.fits"]),
        ("night/E{}.json", ["night/E{}.fits"]),
        ("night/E{}/meta.json", ["night/E{}/D0.fits", "night/E{}/D1.fits"]),
    ],
)
def test_late_sidecar_joins_its_own_image_after_later_exposures(watch, sidecar_format, path_formats, idle_s):
    watch.pending, expected = [], {}
    watch.start(file_count=len(path_formats) + 1)
    for second, number in [(0, 1), (20, 10), (40, 12)]:
        expected[number] = [
            watch.write(item.format(number), second, CCDNUM=index) for index, item in enumerate(path_formats)
        ]
        plan_and_hold(watch, 0, 2, idle_s if number == 12 else 45)
    for numbers in ([10, 1], [12]):
        for number in numbers:
            expected[number].append(write_sidecar(watch, sidecar_format.format(number)))
        plan_and_hold(watch, 0, 2)
    assert list_submitted_paths(watch) == sorted(map(sorted, expected.values()))


def test_sidecar_whose_timestamp_follows_its_submitted_files_does_not_join_the_next_exposure(watch):
    watch.start()
    for second in (0, 30):
        paths = [
            watch.write(f"night/17723340{second:02}_D{index}.fits", second, CCDNUM=index)
            for index in range(2)
        ]
        assert list(watch.plan_changes().values()) == [[path.name for path in paths]]
        sidecar = write_sidecar(watch, f"night/17723340{second + 5:02}.json")
        assert list(watch.plan_changes().values()) == [[sidecar.name]]


@pytest.mark.parametrize("detector_count", [2, 3])
def test_second_timestamped_sidecar_joins_an_image_that_lacks_only_that_file(watch, detector_count):
    paths = [watch.write(f"E/1772334000_D{index}.fits", 0, CCDNUM=index) for index in range(detector_count)]
    sidecars = [write_sidecar(watch, f"E/{number}.json") for number in (1772334000, 1772334030)]
    watch.start(NAMES, file_count=5)
    assert watch.plan_after(45) == {
        "E": sorted(path.name for path in [*paths, *sidecars[: detector_count - 1]])
    }


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K308: the directory may be one for sidecars")
def test_sidecar_in_an_unnumbered_sibling_directory_waits_for_its_exposure(watch):
    watch.write("night/A/a.fits", 0)
    write_sidecar(watch, "night/B/meta.json")
    watch.start(file_count=2)
    assert watch.plan_after(45) == {"night": ["a.fits"]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K306: it may stand for a dropped detector")
def test_second_timestamped_sidecar_joins_an_image_without_a_reference(watch):
    paths = [watch.write(f"E/1772334000_D{index}.fits", 0, CCDNUM=index) for index in range(3)]
    paths += [write_sidecar(watch, f"E/{number}.json") for number in (1772334000, 1772334030)]
    watch.start(file_count=5)
    assert watch.plan_after(45) == {"E": sorted(path.name for path in paths)}


@pytest.mark.parametrize("has_earlier_fits_file", [False, True])
def test_sidecar_in_a_directory_for_sidecars_joins_its_exposure(watch, has_earlier_fits_file):
    watch.start(file_count=2)
    if has_earlier_fits_file:
        watch.write("night/meta/guider.fits", 0)
        write_sidecar(watch, "night/meta/guider.json")
        assert watch.plan_changes() == {"night": ["guider.fits", "guider.json"]}
    watch.write("night/raw/a.fits", 50)
    write_sidecar(watch, "night/meta/weather.json")
    assert list(watch.plan_changes().values()) == [["a.fits", "weather.json"]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K328: one reference may have both bands")
def test_simultaneous_files_of_two_bands_in_one_subdirectory_are_two_images(watch):
    for band in "gr":
        watch.write(f"E/{band}.fits", 0, CCDNAME=band.upper(), FILTER=band)
    watch.start()
    watch.plan_after(2)
    assert {declaration.exposure.band for declaration in watch.declarations} == {"g", "r"}


@pytest.mark.parametrize("bands", ["gri", "rrg"])
def test_mosaic_whose_detectors_have_different_band_cards_is_one_image(watch, bands):
    for name, band in zip(NAMES, bands, strict=True):
        watch.write(f"E/{name}", 0, CCDNAME=name[0].upper(), FILTER=band)
    watch.start(NAMES)
    assert watch.plan_after(2) == {"E": NAMES}
