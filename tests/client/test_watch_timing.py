"""Corrected times, slow writes and early sidecars in an exposure that waits for a detector."""

import os

import pytest
from astropy.io import fits
from blake3 import blake3

from polaris_relay.client.watch import scanner
from tests.client import test_watch_layouts, test_watch_planner
from tests.client.fits_files import PIXELS
from tests.client.test_watch_layouts import NAMES, plan_and_hold, write_sidecar
from tests.client.test_watch_planner import compress_tiles

watch = test_watch_planner.watch
use_virtual_readout_times = test_watch_layouts.use_virtual_readout_times


def list_processed_files(watch):
    return sorted(
        (image.image_id, file.name)
        for image in watch.pending
        for file in image.declaration.files
        if file.is_image and file.name not in image.missing_names
    )


@pytest.mark.parametrize("reference_names", [NAMES, []])
@pytest.mark.parametrize(("edited_count", "wait_s", "delay_s"), [(1, 3, 5), (2, 50, 0), (2, 50, 8)])
def test_file_with_a_corrected_time_does_not_join_a_late_detector(
    watch, reference_names, edited_count, wait_s, delay_s
):
    watch.pending = []
    watch.start(reference_names, file_count=len(NAMES))
    paths = [watch.write(f"E/{name}", 0, CCDNAME=name[0].upper()) for name in NAMES[:2]]
    plan_and_hold(watch, 0, 2, wait_s)
    for path in paths[:edited_count]:
        fits.setval(path, "DATE-OBS", value="2027-01-08T03:00:00.800")
    plan_and_hold(watch, 0, delay_s)
    watch.write("E/c.fits", 0.8, CCDNAME="C")
    plan_and_hold(watch, 0, 2, *[5] * 20)
    assert list_processed_files(watch) == [("E", name) for name in NAMES]


@pytest.mark.parametrize("has_cards", [True, False])
def test_undated_file_that_is_compressed_does_not_join_a_late_detector(watch, has_cards):
    def write_detector(name):
        return watch.write(f"E/{name}", **({"CCDNAME": name[0].upper()} if has_cards else {}))

    watch.pending = []
    watch.start([f"{name}.fz" for name in NAMES])
    paths = list(map(write_detector, NAMES[:2]))
    plan_and_hold(watch, 0, 2, 50)
    for path in [*paths, write_detector("c.fits")]:
        compress_tiles(path)
        path.unlink()
    plan_and_hold(watch, 0, 2, *[5] * 20)
    assert list_processed_files(watch) == [("E", name) for name in ("a.fits", "b.fits", "c.fits.fz")]


@pytest.mark.parametrize("name_format", ["E/{1}", "E/{0}_{1}"])
def test_stuck_detector_stays_in_each_image_that_lacks_another_detector(watch, name_format):
    watch.start(NAMES, file_count=2)
    for second in (0, 20):
        paths = [
            watch.write(name_format.format(second, name), second, pixels, CCDNAME=name[0].upper())
            for name, pixels in [("a.fits", PIXELS), ("b.fits", None)]
        ]
        assert list(watch.plan_changes().values()) == [[path.name for path in paths]]


def test_slowly_written_exposure_that_lacks_a_detector_is_declared_before_its_deadline(watch):
    content = (path := watch.write("E/a.fits", 0)).read_bytes()
    path.unlink()
    watch.start(NAMES)
    for size in (3000, 5000, 7000):
        path.write_bytes(content[:size])
        assert watch.plan_after(0) == watch.plan_after(8) == {}
    path.write_bytes(content)
    assert watch.plan_changes() == watch.plan_after(15) == {}
    assert watch.plan_after(2) == {"E": ["a.fits"]}
    assert scanner.time.time() - watch.declarations[0].exposure.readout_time == pytest.approx(43)


@pytest.mark.parametrize("interval_s", [0, 12])
def test_early_sidecar_starts_neither_the_deadline_nor_the_wait_for_detectors(watch, interval_s):
    watch.start(NAMES)
    write_sidecar(watch, "E/meta.json")
    assert watch.plan_changes() == watch.plan_after(70) == {}
    readout_time = scanner.time.time()
    for name in NAMES[:2]:
        watch.write(f"E/{name}", 0)
        assert watch.plan_after(0) == watch.plan_after(interval_s) == {}
    watch.write("E/c.fits", 0)
    assert watch.plan_changes() == {"E": [*NAMES, "meta.json"]}
    assert watch.declarations[0].exposure.readout_time == pytest.approx(readout_time, abs=0.01)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K343: it equals the saved sidecar")
def test_constant_sidecar_with_a_preserved_time_waits_in_a_reused_directory(watch):
    watch.start(file_count=2)
    for second in (0, 30):
        os.utime(sidecar := write_sidecar(watch, "E/config.json"), (1, 1))
        assert watch.plan_changes() == watch.plan_after(6) == {}
        path = watch.write("E/a.fits", second)
        assert list(watch.plan_changes().values()) == [["a.fits", "config.json"]]
        for item in (sidecar, path):
            item.unlink()


def test_saved_sidecar_whose_mode_changes_does_not_join_the_next_exposure(watch):
    watch.start(file_count=2)
    for second, sidecar_name in [(0, "clear.json"), (30, "cloudy.json")]:
        path = watch.write(f"night/E{second}.fits", second)
        assert watch.plan_changes() == {}
        sidecar = write_sidecar(watch, f"night/{sidecar_name}")
        assert list(watch.plan_changes().values()) == [[path.name, sidecar_name]]
        sidecar.chmod(0o400)
        assert watch.plan_changes() == watch.plan_after(20) == {}


IS_ONLY_COPY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K360: no nearer sidecar is left")


@pytest.mark.parametrize(
    ("seconds", "delay_s"),
    [((0, 30), 0), ((0, 30), 8), ((None, None), 0), pytest.param((None, None), 8, marks=IS_ONLY_COPY)],
)
def test_moved_exposure_leaves_the_constant_sidecar_of_the_next(watch, seconds, delay_s):
    watch.start(NAMES, file_count=4)
    (watch.directory / "night/done").mkdir(parents=True)
    for index, second in enumerate(seconds):
        if index:
            (watch.directory / "night/E0").rename(watch.directory / "night/done/E0")
        (sidecar := watch.directory / f"night/E{index}/config.json").parent.mkdir()
        sidecar.write_text("{}")
        os.utime(sidecar, (1, 1))
        assert watch.plan_after(0) == watch.plan_after(delay_s) == watch.plan_after(0) == {}
        for name in NAMES:
            watch.write(f"night/E{index}/{name}", second)
        assert list(watch.plan_changes().values()) == [[*NAMES, "config.json"]]


@pytest.mark.parametrize("suffix", ["", ".fz"])
@pytest.mark.parametrize("link_directory", ["A", "done"])
def test_dead_detector_of_a_reused_path_stays_in_its_image_if_the_files_are_linked(
    watch, suffix, link_directory
):
    watch.start([name + suffix for name in NAMES])
    for second in (0, 30):
        for name in NAMES:
            pixels = 0 * PIXELS if name == "c.fits" else None
            os.utime(
                path := watch.write(f"E/{name}", second, pixels, CCDNAME=name[0].upper()), (second, second)
            )
            if second:
                (watch.directory / link_directory).mkdir(exist_ok=True)
                os.link(path, watch.directory / link_directory / name)
        assert list((watch.plan_changes() | watch.plan_after(45)).values()) == [NAMES]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_slowly_written_exposure_keeps_the_sidecar_that_the_next_exposure_overwrites(watch, is_restarted):
    content = (path := watch.write("night/a.fits", 0)).read_bytes()
    path.unlink()
    watch.pending = []
    watch.start(NAMES)
    (sidecar := watch.directory / "night/status.json").write_bytes(b"first")
    path.write_bytes(content[:3000])
    assert watch.plan_after(0) == watch.plan_after(8) == {}
    path.write_bytes(content)
    assert watch.plan_changes() == watch.plan_after(13) == {}
    if is_restarted:
        watch.start(NAMES)
    sidecar.write_bytes(b"second")
    plan_and_hold(watch, 0, *[1] * 30)
    digests = {file.name: file.digest for file in watch.pending[0].files}
    assert digests == {"a.fits": blake3(content).digest(), "status.json": blake3(b"first").digest()}


def write_constant_sidecar(watch, name):
    (sidecar := watch.directory / name).parent.mkdir(parents=True, exist_ok=True)
    sidecar.write_text("{}")
    os.utime(sidecar, (1, 1))


@pytest.mark.parametrize(
    ("exposure_count", "sidecar_names"), [(3, ["config.json"]), (1, ["ready", "logs/errors.txt"])]
)
def test_equal_sidecars_of_a_renamed_directory_are_reported_at_once(
    watch, monkeypatch, exposure_count, sidecar_names
):
    watch.start(NAMES, file_count=len(NAMES) + len(sidecar_names))
    for index in range(exposure_count):
        for name in NAMES:
            watch.write(f"night/E{index}/{name}", 20 * index)
        for name in sidecar_names:
            write_constant_sidecar(watch, f"night/E{index}/{name}")
        assert len(watch.plan_changes()) == 1
    reported_paths = set()

    def report_saved_files(image_id, files):
        reported_paths.update(file.local_path for file in files)
        return files

    monkeypatch.setattr(watch.planner._versions, "_report_saved_files", report_saved_files)
    directory = (watch.directory / "night").rename(watch.directory / "night_done")
    assert watch.plan_changes() == watch.plan_after(2) == {}
    assert reported_paths == {path for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize(
    "extra_kind",
    [
        None,
        *(
            pytest.param(
                kind,
                marks=pytest.mark.xfail(
                    strict=True, raises=AssertionError, reason="K365: it joins the late detector"
                ),
            )
            for kind in ("dead", "guider")
        ),
    ],
)
def test_time_correction_beside_a_late_detector_is_not_processed_again(watch, extra_kind):
    watch.pending = []
    watch.start(NAMES)
    paths = [
        watch.write("E/a.fits", 0, 0 * PIXELS if extra_kind == "dead" else None, CCDNAME="A"),
        watch.write("E/b.fits", 0, CCDNAME="B"),
    ]
    if extra_kind == "guider":
        watch.write("E/guider.fits", 0)
    plan_and_hold(watch, 0, 2, 50)
    for path in paths:
        fits.setval(path, "DATE-OBS", value="2027-01-08T03:00:00.800")
    watch.write("E/c.fits", 0.8, CCDNAME="C")
    plan_and_hold(watch, 0, 2, *[5] * 20)
    assert [item for item in list_processed_files(watch) if item[1] in NAMES] == [
        ("E", name) for name in NAMES
    ]


@pytest.mark.parametrize(
    "is_moved",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="K366: both sidecars are equally near"
            ),
        ),
    ],
)
def test_exposure_that_moves_into_a_subdirectory_leaves_the_constant_sidecar_of_the_next(watch, is_moved):
    watch.start(NAMES, file_count=4)
    (directory := watch.directory / "night/done").mkdir(parents=True)
    for index in (1, 2):
        for path in list(directory.parent.glob("E*")) if is_moved else ():
            path.rename(directory / path.name)
        write_constant_sidecar(watch, f"night/E{index}_config.json")
        for name in NAMES:
            watch.write(f"night/E{index}_{name}", 20 * index, CCDNAME=name[0].upper())
        expected_names = [f"E{index}_{name}" for name in sorted([*NAMES, "config.json"])]
        assert list(watch.plan_changes().values()) == [expected_names]


LACKS_DETECTOR = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K370: a detector is missing")


@pytest.mark.parametrize("reference_names", [NAMES, pytest.param([*NAMES, "d.fits"], marks=LACKS_DETECTOR)])
def test_slowly_written_exposure_waits_for_its_sidecar(watch, reference_names):
    paths = [watch.write(f"night/E1_{name}", 0, CCDNAME=name[0].upper()) for name in NAMES]
    contents = {path: path.read_bytes() for path in paths}
    for path in paths:
        path.unlink()
    watch.start(reference_names, file_count=4)
    for size in (3000, 4000, 5000, 7000, None):
        for path, content in contents.items():
            path.write_bytes(content[:size])
        assert watch.plan_after(0) == watch.plan_after(8) == {}
    assert watch.plan_after(5) == {}
    write_sidecar(watch, "night/E1_meta.json")
    assert list(watch.plan_changes().values()) == [[*(path.name for path in paths), "E1_meta.json"]]


HAS_CHANGED_SIDECAR = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K370: a sidecar changed")


@pytest.mark.parametrize("is_appended", [False, pytest.param(True, marks=HAS_CHANGED_SIDECAR)])
def test_slowly_written_exposure_with_a_log_waits_for_its_last_sidecar(watch, is_appended):
    paths = [watch.write(f"night/E1_{name}", 0, CCDNAME=name[0].upper()) for name in NAMES]
    contents = {path: path.read_bytes() for path in paths}
    for path in paths:
        path.unlink()
    watch.start(NAMES, file_count=5)
    log_path = write_sidecar(watch, "night/E1_log.txt")
    for size in (3000, 4000, 5000, 7000, None):
        for path, content in contents.items():
            path.write_bytes(content[:size])
        assert watch.plan_after(0) == watch.plan_after(7) == {}
    if is_appended:
        with log_path.open("a") as log_file:
            log_file.write("readout complete")
    assert watch.plan_changes() == watch.plan_after(5) == {}
    write_sidecar(watch, "night/E1_meta.json")
    expected_names = [*(path.name for path in paths), "E1_log.txt", "E1_meta.json"]
    assert list(watch.plan_changes().values()) == [expected_names]


IS_TOP_LEVEL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K364: the sources differ")


@pytest.mark.parametrize("prefix", ["night/", pytest.param("", marks=IS_TOP_LEVEL)])
def test_equal_sidecars_of_renamed_exposure_directories_are_reported_at_once(watch, monkeypatch, prefix):
    watch.start(NAMES, file_count=4)
    for index in range(3):
        for name in NAMES:
            watch.write(f"{prefix}E{index}/{name}", 20 * index)
        write_constant_sidecar(watch, f"{prefix}E{index}/config.json")
        assert len(watch.plan_changes()) == 1
    reported_paths = set()

    def report_saved_files(image_id, files):
        reported_paths.update(file.local_path for file in files)
        return files

    monkeypatch.setattr(watch.planner._versions, "_report_saved_files", report_saved_files)
    for index in range(3):
        (watch.directory / f"{prefix}E{index}").rename(watch.directory / f"{prefix}E{index}_done")
    assert watch.plan_changes() == watch.plan_after(2) == {}
    assert reported_paths == {path for path in watch.directory.rglob("*") if path.is_file()}


HAS_OTHER_SUFFIX = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K376: the suffixes differ")


@pytest.mark.parametrize("reference_suffix", ["", pytest.param(".fz", marks=HAS_OTHER_SUFFIX)])
@pytest.mark.parametrize("has_exposure_id", [True, False])
def test_undated_dead_detector_of_a_reused_path_stays_in_its_image(watch, reference_suffix, has_exposure_id):
    watch.start([name + reference_suffix for name in NAMES], file_count=3)
    for index in range(2):
        cards = {"OBSID": index} if has_exposure_id else {}
        for name in NAMES:
            pixels = 0 * PIXELS if name == "a.fits" else None
            path = watch.write(f"E/{name}", None, pixels, CCDNAME=name[0].upper(), **cards)
            os.utime(path, (16 * index, 16 * index))
        assert list((watch.plan_changes() | watch.plan_after(45)).values()) == [NAMES]
