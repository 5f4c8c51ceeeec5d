"""What a running watcher uploads to an in-memory summit, and which files it reports as saved."""

import asyncio
import contextlib
import gzip
import json
import os
import shutil
import socket
import sqlite3
import subprocess
import sys
import threading
from unittest import mock

import msgspec
import numpy as np
import pytest
from astropy.io import fits
from blake3 import blake3

from polaris_relay.client.watch import watcher
from polaris_relay.client.watch.journal import WatchJournal
from polaris_relay.client.watch.planner import WatchOptions
from polaris_relay.client.watch.saved_notices import SavedNotices
from polaris_relay.client.watch.versions import VersionSelector
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.api import CopyState, Milestone, ObjectStatus, ObjectSummary
from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError
from polaris_relay.model.manifest import FileEntry, ImageManifest, Provenance
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.watchers import list_digest_keys, parse_camera_id
from polaris_relay.runtime.local_files import compute_file_key
from tests import polling
from tests.client.fits_files import PIXELS, write_fits
from tests.client.test_watch_planner import compress_tiles, edit_header
from tests.deployment.releases import RELEASE_0_5_COMMIT, extract_release


async def wait_until(condition):
    await polling.wait_until(condition, timeout_s=30)


class MemorySummit:
    """The part of an ingest client that a watcher uses. With `is_linked`, a complete image is saved."""

    def __init__(self, journal_path):
        self.config, self.journal = ClusterConfig({}, {}, {}), mock.Mock(path=journal_path)
        self.is_up, self.is_linked, self.request_count = True, True, 0
        self.before_upload, self.rival_ids = lambda: None, {}
        self.erase_disks()

    def erase_disks(self):
        self.exposures, self.camera_ids, self.declared, self.stored = {}, {}, {}, {}

    def list_processed_files(self):
        names = {
            image_id: sorted(name for name in files if self.declared[image_id][name].is_image)
            for image_id, files in self.stored.items()
        }
        return {image_id: items for image_id, items in names.items() if items}

    async def open_connections(self):
        pass

    async def list_reference_files(self, declaration):
        return {}

    async def find_image_ids(self, lookup_keys):
        image_ids = []
        for image_id, camera_id in self.camera_ids.items():
            digests = [file.digest for file in self.stored.get(image_id, {}).values()]
            if set(lookup_keys).intersection(parse_camera_id(camera_id)[1] or list_digest_keys(digests, 5)):
                image_ids.append(image_id)
        return image_ids

    async def receive_request(self):
        self.request_count += 1
        await wait_until(lambda: self.is_up)

    async def declare_object(self, declaration, **_):
        await self.receive_request()
        image_id = declaration.object_key.object_id
        self.exposures.setdefault(image_id, declaration.exposure)
        self.camera_ids.setdefault(image_id, declaration.camera_id)
        declared = {file.name: file for file in declaration.files}
        self.declared[image_id] = declared | self.declared.get(image_id, {})
        return declaration

    async def upload_files(self, declaration, paths, digests=None, **_):
        await self.declare_object(declaration)
        self.before_upload()
        files = {path.name: compute_file_key(declaration.object_key, path) for path in paths}
        if any(files[name].digest != digest for name, digest in (digests or {}).items()):
            raise InvalidInputError("a file changed during ingest")
        stored = self.stored.setdefault(declaration.object_key.object_id, {})
        if any(stored.get(name, file) != file for name, file in files.items()):
            raise ConflictError("the image has other bytes")
        stored |= files

    async def get_object_status(self, key, **_):
        await self.receive_request()
        if (exposure := self.exposures.get(key.object_id)) is None:
            raise NotFoundError(str(key))
        stored = self.stored.get(key.object_id, {})
        missing = sorted(self.declared[key.object_id].keys() - stored.keys())
        milestones = [] if missing else [Milestone.HELD, Milestone.SAVED][: 1 + self.is_linked]
        entries = tuple(
            FileEntry(file, 0, name if self.declared[key.object_id][name].is_image else None)
            for name, file in stored.items()
        )
        manifest = ImageManifest(
            sequence=SequenceNumber(1, 1),
            object_key=key,
            exposure=exposure,
            entries=entries,
            provenance=Provenance(self.camera_ids[key.object_id]),
        )
        copies = {"summit": CopyState.HELD, "base": CopyState.HELD if self.is_linked else CopyState.UNKNOWN}
        summary = ObjectSummary(key, exposure, 0, copies, Milestone.SAVED in milestones, None)
        manifests = [manifest] if stored else []
        return ObjectStatus(
            "summit",
            summary,
            milestones,
            manifests,
            [],
            None,
            missing,
            unheld_files=[],
            rival_ids=self.rival_ids.get(key.object_id, []),
        )


class Camera:
    def __init__(self, root):
        self.root, self.directory, self.summit = root, root / "camera", MemorySummit(root / "journal.sqlite")
        self.directory.mkdir()
        self.tasks, self.held_ids, self.generator = [], [], np.random.default_rng(3)

    def start_watcher(self, **options):
        instance = watcher.DirectoryWatcher(self.summit, self.directory, WatchOptions(settle_s=0, **options))
        on_saved = SavedNotices(self.root / "saved", self.directory).write_notice

        def record_held_image(status):
            self.held_ids.append(status.summary.object_key.object_id)

        self.tasks.append(task := asyncio.create_task(instance.submit_images(record_held_image, on_saved)))
        return task

    async def stop_watchers(self):
        for task in self.tasks:
            task.cancel()
        await asyncio.gather(*self.tasks, return_exceptions=True)

    def write_exposure(self, name):
        """Write `name`/a.fits atomically."""
        write_fits(self.root / "staging/a.fits", self.generator.permutation(PIXELS))
        return (self.root / "staging").rename(self.directory / name) / "a.fits"

    async def hold_exposure(self, name):
        """Cut the summit's link, and return the path of a new exposure once the summit holds it."""
        self.summit.is_linked = False
        path = self.write_exposure(name)
        await wait_until(lambda: name in self.held_ids)
        return path

    async def wait_for_scans(self):
        """Return once two further exposures are held, so that a whole scan has seen every earlier change."""
        for _ in range(2):
            self.write_exposure(name := f"marker{len(self.held_ids)}")
            await wait_until(lambda name=name: name in self.held_ids)

    def list_processed_files(self):
        files = self.summit.list_processed_files()
        return {image_id: names for image_id, names in files.items() if not image_id.startswith("marker")}

    def read_notices(self):
        return [json.loads(path.read_text()) for path in self.root.glob("saved/*.json")]

    def has_notice(self, path):
        return any(str(path) in notice["paths"] for notice in self.read_notices())

    def count_pending_images(self):
        database = sqlite3.connect(self.summit.journal.path)
        (count,) = database.execute("SELECT count(pending) FROM watch_submissions").fetchone()
        database.close()
        return count


@pytest.fixture
async def camera(tmp_path, monkeypatch):
    monkeypatch.setattr(watcher, "send_heartbeats", mock.AsyncMock())
    for name in ("_MAX_POLL_DELAY_S", "_IDLE_POLL_INTERVAL_S", "_MIN_RETRY_DELAY_S"):
        monkeypatch.setattr(watcher, name, 0.02)
    camera = Camera(tmp_path)
    camera.start_watcher()
    yield camera
    await camera.stop_watchers()


def replace_by_gzip(path):
    (temporary_path := path.with_suffix(".tmp")).write_bytes(gzip.compress(path.read_bytes()))
    path.unlink()
    return temporary_path.rename(f"{path}.gz")


async def test_notice_has_the_size_and_digest_of_each_file(camera):
    path = camera.write_exposure("E")
    await wait_until(camera.read_notices)
    entry = {"path": str(path), "size": path.stat().st_size, "blake3": blake3(path.read_bytes()).hexdigest()}
    assert camera.read_notices() == [{"image_id": "E", "paths": [str(path)], "files": [entry]}]


async def test_copy_of_a_saved_file_gets_a_notice_and_no_image(camera):
    path = camera.write_exposure("E")
    await wait_until(lambda: camera.has_notice(path))
    copy_path = shutil.move(shutil.copy(path, camera.root), camera.directory / "copy.fits")
    await wait_until(lambda: camera.has_notice(copy_path))
    assert {notice["image_id"] for notice in camera.read_notices()} == set(camera.summit.stored) == {"E"}


async def test_file_gets_its_notice_only_after_a_late_writer_closes_it(camera):
    path = await camera.hold_exposure("E")
    with path.open("r+b"):
        camera.summit.is_linked = True
        await wait_until(lambda: camera.count_pending_images() == 0)
        assert not camera.has_notice(path)
    await wait_until(lambda: camera.has_notice(path))
    assert set(camera.summit.stored) == {"E"}


async def test_rewrite_that_keeps_size_and_modification_time_is_another_exposure(camera):
    path = camera.write_exposure("E")
    await wait_until(lambda: camera.has_notice(path) and camera.count_pending_images() == 0)
    next(camera.root.glob("saved/*.json")).unlink()
    other_path = write_fits(camera.root / "other.fits")
    shutil.copystat(path, other_path)
    other_path.rename(path)
    await wait_until(lambda: camera.has_notice(path) and camera.count_pending_images() == 0)
    assert [notice["image_id"] for notice in camera.read_notices()] == ["E_a"]
    assert camera.list_processed_files() == {"E": ["a.fits"], "E_a": ["a.fits"]}


async def test_image_that_is_saved_while_the_mount_point_is_empty_gets_a_notice(camera):
    path = await camera.hold_exposure("E")
    unmounted_directory = camera.directory.rename(camera.root / "unmounted")
    camera.directory.mkdir()
    camera.summit.is_linked = True
    await wait_until(lambda: camera.count_pending_images() == 0)
    unmounted_directory.rename(camera.directory)
    await wait_until(lambda: camera.has_notice(path))
    assert set(camera.summit.stored) == {"E"}


async def test_moved_exposure_whose_id_is_taken_is_uploaded(camera):
    path = camera.write_exposure("E")
    await wait_until(lambda: camera.has_notice(path))
    await camera.stop_watchers()
    shutil.rmtree(path.parent)
    camera.summit.journal.path, camera.summit.is_up = camera.root / "other.sqlite", False
    camera.start_watcher()
    digest = blake3(camera.write_exposure("E").read_bytes()).digest()
    await wait_until(camera.count_pending_images)
    os.renames(path.parent, camera.directory / "done/E")
    camera.summit.is_up = True
    await wait_until(lambda: camera.has_notice(camera.directory / "done/E/a.fits"))
    assert camera.summit.stored["done"]["a.fits"].digest == digest
    assert camera.list_processed_files() == {"E": ["a.fits"], "done": ["a.fits"]}


async def test_images_that_become_partial_delay_no_other_image(camera):
    for index in range(4):
        await camera.hold_exposure(f"partial{index}")
        camera.summit.declared[f"partial{index}"]["late.fits"] = None
    camera.summit.is_linked = True
    for name in ("before-restart", "after-restart"):
        path = camera.write_exposure(name)
        await wait_until(lambda path=path: camera.has_notice(path))
        await camera.stop_watchers()
        camera.start_watcher()
    assert len(camera.read_notices()) == 2


async def test_compressed_version_gets_the_alerts_of_an_original_that_no_site_has(camera, monkeypatch):
    monkeypatch.setattr(watcher, "_LOSS_TIMEOUT_S", 0.0)
    path = replace_by_gzip(await camera.hold_exposure("E"))
    await camera.wait_for_scans()
    camera.summit.erase_disks()
    camera.summit.is_linked = True
    await wait_until(lambda: camera.has_notice(path))
    assert list(camera.list_processed_files().values()) == [["a.fits.gz"]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K330: the image awaits other file names")
async def test_compressed_version_of_a_lost_original_leaves_no_image_without_files(camera, monkeypatch):
    monkeypatch.setattr(watcher, "_LOSS_TIMEOUT_S", 0.0)
    path = replace_by_gzip(await camera.hold_exposure("E"))
    camera.summit.erase_disks()
    camera.summit.is_linked = True
    await wait_until(lambda: camera.has_notice(path))
    assert camera.summit.declared.keys() == camera.summit.stored.keys()


async def test_compressed_version_waits_while_an_emptied_summit_is_cut_off(camera, monkeypatch):
    monkeypatch.setattr(watcher, "_LOSS_TIMEOUT_S", 0.0)
    summit, path = camera.summit, await camera.hold_exposure("E")
    base_copies = summit.stored
    summit.erase_disks()
    path = replace_by_gzip(path)
    await camera.wait_for_scans()
    await wait_until(lambda: "E" in summit.declared)
    await camera.wait_for_scans()
    summit.stored |= base_copies
    summit.is_linked = True
    await wait_until(lambda: camera.has_notice(path))
    assert camera.list_processed_files() == {"E": ["a.fits"]}


async def test_files_that_moved_while_unsaved_are_uploaded_again_under_their_id(camera):
    path = await camera.hold_exposure("E")
    os.renames(path.parent, camera.directory / "done/E")
    await camera.wait_for_scans()
    camera.summit.erase_disks()
    camera.summit.is_linked = True
    await wait_until(lambda: camera.has_notice(camera.directory / "done/E/a.fits"))
    assert camera.list_processed_files() == {"E": ["a.fits"]}


async def test_version_that_is_overwritten_before_its_upload_is_reported(camera, caplog, monkeypatch):
    monkeypatch.setattr(watcher, "_MOVE_TIMEOUT_S", 0.0)
    camera.summit.is_up = False
    path = camera.write_exposure("E")
    await wait_until(camera.count_pending_images)
    write_fits(camera.root / "other.fits").rename(path)
    camera.summit.is_up = True
    await wait_until(lambda: camera.has_notice(path) and camera.count_pending_images() == 0)
    assert f"{path} changed or vanished before it was archived" in caplog.text
    assert len(camera.summit.declared) == len(camera.read_notices()) == 1


async def test_file_that_is_edited_just_before_its_upload_is_processed_once(camera, monkeypatch):
    monkeypatch.setattr(watcher, "_LOSS_TIMEOUT_S", 0.0)

    def edit_file():
        camera.summit.before_upload = lambda: None
        fits.setval(path, "AIRMASS", value=1.2)

    camera.summit.before_upload = edit_file
    path = camera.write_exposure("E")
    await wait_until(lambda: camera.has_notice(path) and camera.count_pending_images() == 0)
    assert camera.list_processed_files() == {"E": ["a.fits"]}


async def test_version_is_processed_if_its_original_is_given_up_during_a_scan(camera, monkeypatch):
    monkeypatch.setattr(watcher, "_LOSS_TIMEOUT_S", 0.0)
    path = replace_by_gzip(await camera.hold_exposure("E"))
    await camera.wait_for_scans()
    is_scanning, is_removed, update_image = threading.Event(), threading.Event(), WatchJournal.update_image
    select_files = VersionSelector.select_files

    def select_files_slowly(*arguments):
        for file, is_version in select_files(*arguments):
            if file.source == "other" and not is_scanning.is_set():
                is_scanning.set()
                is_removed.wait(1)  # This times out if the removal waits for the end of the scan.
            yield file, is_version

    def record_removal(journal, image, removed_files, *arguments, **options):
        update_image(journal, image, removed_files, *arguments, **options)
        if removed_files:
            is_removed.set()

    monkeypatch.setattr(VersionSelector, "select_files", select_files_slowly)
    monkeypatch.setattr(WatchJournal, "update_image", record_removal)
    (camera.directory / "other.long-suffix").write_text("Files are examined by the length of their names.")
    await wait_until(is_scanning.is_set)
    camera.summit.erase_disks()
    camera.summit.is_linked = True
    await wait_until(lambda: camera.has_notice(path))
    assert list(camera.list_processed_files().values()) == [["a.fits.gz"]]


async def test_exposure_that_the_cluster_publishes_as_a_rival_is_not_submitted_again(camera):
    summit, path = camera.summit, await camera.hold_exposure("E")
    for table in (summit.exposures, summit.camera_ids, summit.declared, summit.stored):
        table["E+rival1"] = table["E"]
    summit.stored["E"] = {"a.fits": msgspec.structs.replace(summit.stored["E"]["a.fits"], digest=bytes(32))}
    summit.rival_ids["E"], summit.is_linked = ["E+rival1"], True
    await wait_until(lambda: camera.has_notice(path))
    assert [notice["image_id"] for notice in camera.read_notices()] == ["E+rival1"]
    assert summit.stored.keys() == {"E", "E+rival1"}


async def test_second_watcher_of_a_journal_refuses_to_start(camera):
    await camera.hold_exposure("E")
    with pytest.raises(ConflictError, match="another watcher is using the ingest journal"):
        await asyncio.wait_for(camera.start_watcher(), 30)


JOURNAL_PROGRAM = """
import pathlib, sys
from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.watch.journal import WatchJournal
from polaris_relay.client.watch.planner import ImagePlanner, WatchOptions
from polaris_relay.config.cluster import ClusterConfig

directory, journal = pathlib.Path(sys.argv[1]), WatchJournal(pathlib.Path(sys.argv[2]))
config, options = ClusterConfig({}, {}, {}), WatchOptions(settle_s=0)
planner = ImagePlanner(config, directory, options, journal, create_declaration, lambda _: {})
for image in planner.plan_images([], [], 0.0):
    journal.update_image(image, [], is_saved=image.image_id.startswith("saved"))
"""


async def test_journal_of_release_0_5_is_continued_and_nothing_is_processed_again(camera):
    await camera.stop_watchers()
    image_ids = [
        "saved",
        "saved-moved",
        "saved-compressed",
        "held",
        "held-moved",
        "held-compressed",
        "unsent",
    ]
    for minute, image_id in enumerate(image_ids):
        cards = {"DATE-OBS": "2027-01-08", "UTSTART": f"03:0{minute}:00"}
        write_fits(camera.directory / image_id / "a.fits", camera.generator.permutation(PIXELS), **cards)
    (camera.directory / "saved/log.txt").write_text("clear")
    environment = extract_release(RELEASE_0_5_COMMIT, camera.root / "release", compiles_pipeline=False)
    camera.summit.journal.path = journal_path = camera.root / "old.sqlite"
    command = [sys.executable, "-c", JOURNAL_PROGRAM, camera.directory, journal_path]
    subprocess.run(command, env=environment, check=True)
    journal = WatchJournal(journal_path)
    for image in journal.list_pending_images():
        if image.image_id != "unsent":
            await camera.summit.upload_files(image.declaration, [file.local_path for file in image.files])
    journal.close()
    for state in ("saved", "held"):
        os.renames(camera.directory / f"{state}-moved", camera.directory / "done" / state)
    paths = [replace_by_gzip(path) for path in list(camera.directory.glob("*-compressed/a.fits"))]
    paths += [camera.directory / name / "a.fits" for name in ("held", "done/held", "unsent")]
    camera.start_watcher()
    await wait_until(lambda: all(map(camera.has_notice, paths)) and camera.count_pending_images() == 0)
    assert sorted(camera.list_processed_files()) == sorted(image_ids[3:])
    assert camera.summit.stored.keys() - image_ids[3:] == {"saved-compressed_a", "held-compressed_a"}


def rename_file(path):
    os.renames(path, new_path := path.parent.with_name("renamed") / f"new-{path.name}")
    return new_path


def rename_and_edit_file(path):
    fits.setval(path, "AIRMASS", value=1.2)
    return rename_file(path)


def replace_by_tiles(path):
    compressed_path = compress_tiles(path)
    path.unlink()
    return compressed_path


async def change_files_without_journal(camera, cards, change_file, late_names=()):
    """Save the image E, whose first detector is dead. Then lose the journal, and change each file."""
    for name, noise in (("a.fits", 0), ("b.fits", 10), ("c.fits", 10)):
        pixels = camera.generator.normal(1000, noise, (20, 300)).astype(np.float32)
        write_fits(camera.root / "staging" / name, pixels, **cards)
    late_paths = [(camera.root / "staging" / name).rename(camera.root / name) for name in late_names]
    directory = (camera.root / "staging").rename(camera.directory / "E")
    await wait_until(lambda: "E" in camera.held_ids)
    for path in late_paths:
        shutil.move(path, directory)
    paths = sorted(directory.iterdir())
    await wait_until(lambda: all(map(camera.has_notice, paths)))
    await camera.stop_watchers()
    shutil.rmtree(camera.root / "saved")
    camera.summit.journal.path, paths = camera.root / "other.sqlite", list(map(change_file, paths))
    camera.start_watcher()
    await wait_until(lambda: all(map(camera.has_notice, paths)))


TIME_CARDS = {"DATE-OBS": "2027-01-08T03:00:00"}


@pytest.mark.parametrize("cards", [{}, TIME_CARDS])
@pytest.mark.parametrize(
    "change_file", [rename_file, rename_and_edit_file, edit_header, replace_by_gzip, replace_by_tiles]
)
async def test_watcher_without_its_journal_does_not_process_changed_files_again(camera, cards, change_file):
    await change_files_without_journal(camera, cards, change_file)
    assert camera.list_processed_files() == {"E": ["a.fits", "b.fits", "c.fits"]}
    assert len(camera.summit.stored) == (1 if change_file is rename_file else 2)


@pytest.mark.parametrize("cards", [{}, TIME_CARDS])
async def test_watcher_without_its_journal_processes_new_pixels_beside_a_dead_detector(camera, cards):
    def write_new_pixels(path):
        return (
            path if path.name == "a.fits" else write_fits(path, camera.generator.permutation(PIXELS), **cards)
        )

    await change_files_without_journal(camera, cards, write_new_pixels)
    assert list(camera.list_processed_files()) == ["E", "E+2"]
    assert {"b.fits", "c.fits"} <= set(camera.list_processed_files()["E+2"])


async def test_watcher_without_its_journal_recognizes_a_compressed_image_with_a_late_file(camera):
    await change_files_without_journal(camera, TIME_CARDS, replace_by_tiles, late_names=["b.fits"])
    assert camera.list_processed_files() == {"E": ["a.fits", "b.fits", "c.fits"]}


async def test_watcher_without_its_journal_processes_new_undated_tiles_under_the_same_paths(camera):
    def write_new_tiles(path):
        if path.name == "c.fits":
            write_fits(path, camera.generator.normal(1000, 10, (20, 300)).astype(np.float32))
        return replace_by_tiles(path)

    await change_files_without_journal(camera, {}, write_new_tiles)
    assert any("c.fits.fz" in names for names in camera.list_processed_files().values())


@pytest.mark.parametrize("file_count", [1, 3])
async def test_watcher_without_its_journal_processes_the_next_undated_tiles_of_a_crowded_field(
    camera, file_count
):
    levels = 40_000 * camera.generator.normal(1, 0.04, (file_count, 20, 300))
    paths = [camera.directory / "E" / f"{index}.fits.fz" for index in range(file_count)]
    (camera.directory / "E").mkdir()
    for index in range(2):
        await camera.stop_watchers()
        shutil.rmtree(camera.root / "saved", ignore_errors=True)
        for path, pixels in zip(paths, camera.generator.normal(levels, 200).astype(np.float32), strict=True):
            fits.CompImageHDU(pixels, quantize_level=4, dither_seed=1).writeto(path, overwrite=True)
        camera.summit.journal.path = camera.root / f"journal{index}.sqlite"
        camera.start_watcher()
        await wait_until(lambda: all(map(camera.has_notice, paths)))
    assert list(camera.list_processed_files().values()) == [[path.name for path in paths]] * 2


LACKS_PIXEL_DIGEST = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K26: release 0.5 recorded no digest of the pixels"
)


@pytest.mark.parametrize(
    "change_file",
    [
        rename_file,
        replace_by_gzip,
        pytest.param(edit_header, marks=LACKS_PIXEL_DIGEST),
        pytest.param(replace_by_tiles, marks=LACKS_PIXEL_DIGEST),
    ],
)
async def test_watcher_without_its_journal_does_not_process_changed_files_of_release_0_5(camera, change_file):
    def change_file_of_release_0_5(path):
        camera.summit.camera_ids["E"] = "submission-without-lookup-keys"
        return change_file(path)

    await change_files_without_journal(camera, TIME_CARDS, change_file_of_release_0_5)
    assert camera.list_processed_files() == {"E": ["a.fits", "b.fits", "c.fits"]}


def replace_by_square_tiles(path):
    hdu = fits.CompImageHDU(fits.getdata(path), tile_shape=(10, 10))
    hdu.writeto(compressed_path := path.with_suffix(".fits.fz"))
    path.unlink()
    return compressed_path


@pytest.mark.parametrize(
    "change_file",
    [
        replace_by_square_tiles,
        pytest.param(
            lambda path: rename_file(replace_by_tiles(path)),
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="K26: a signature needs the path"
            ),
        ),
    ],
)
async def test_watcher_without_its_journal_does_not_process_undated_tiles_again(camera, change_file):
    await change_files_without_journal(camera, {}, change_file)
    assert camera.list_processed_files() == {"E": ["a.fits", "b.fits", "c.fits"]}


STRUCTURED_LEVEL = np.random.default_rng(5).normal(1000, 100, (20, 300))
"""A field whose structure exceeds the noise, so that all its exposures have the same sign mask."""


def write_field_exposure(camera, directory, band, level=1000):
    pixels = camera.generator.normal(level, 10, (20, 300)).astype(np.float32)
    pixels[10, 100:102] = 0, 5000  # The extremes of the sample are those of the field.
    write_fits(camera.root / "staging/image.fits.fz", pixels, FILTER=band, **TIME_CARDS)
    return (camera.root / "staging").rename(directory) / "image.fits.fz"


@pytest.mark.parametrize(
    ("band", "is_started_late", "level"),
    [
        ("g", False, 1000),
        ("r", False, 1000),
        ("r", True, 1000),
        ("g", True, 1000),
        ("g", False, STRUCTURED_LEVEL),
        ("r", True, STRUCTURED_LEVEL),
        pytest.param(
            "g",
            True,
            STRUCTURED_LEVEL,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="K281: the keys are equal"),
        ),
    ],
)
async def test_simultaneous_exposure_of_another_watcher_is_not_taken_for_an_earlier_version(
    camera, band, is_started_late, level
):
    other_directory, other_journal_path = camera.root / "other", camera.root / "other.sqlite"
    other_directory.mkdir()
    if not is_started_late:
        WatchJournal(other_journal_path).close()
    path = write_field_exposure(camera, camera.directory / "first", "g", level)
    await wait_until(lambda: camera.has_notice(path))
    path = write_field_exposure(camera, other_directory / "second", band, level)
    camera.directory, camera.summit.journal.path = other_directory, other_journal_path
    camera.start_watcher()
    await wait_until(lambda: camera.has_notice(path))
    assert camera.list_processed_files() == {"first": ["image.fits.fz"], "second": ["image.fits.fz"]}


async def test_camera_id_of_a_large_mosaic_is_valid(camera):
    for index in range(8):
        write_fits(camera.root / f"staging/{index}.fits", camera.generator.permutation(PIXELS), **TIME_CARDS)
    (camera.root / "staging").rename(camera.directory / "E")
    await wait_until(camera.read_notices)
    assert len(camera.summit.camera_ids["E"]) == 200  # The limit of a declaration since release 0.5.


async def test_stopped_watcher_keeps_its_journal_until_its_scan_has_ended(camera, monkeypatch):
    has_started, may_end = threading.Event(), threading.Event()

    def plan_images(*arguments):
        has_started.set()
        may_end.wait(30)
        return []

    monkeypatch.setattr(watcher.ImagePlanner, "plan_images", plan_images)
    await wait_until(has_started.is_set)
    (task,) = camera.tasks
    task.cancel()
    stopped_tasks, _ = await asyncio.wait([task], timeout=0.2)
    may_end.set()
    assert not stopped_tasks
    await wait_until(task.cancelled)


async def test_stopped_watcher_does_not_wait_for_a_silent_summit(camera, monkeypatch):
    request = mock.AsyncMock()

    async def wait_forever(declaration):
        await request()
        await asyncio.Event().wait()

    monkeypatch.setattr(camera.summit, "list_reference_files", wait_forever)
    camera.write_exposure("E")
    await wait_until(lambda: request.called)
    async with asyncio.timeout(30):
        await camera.stop_watchers()


async def test_watched_link_is_followed_to_its_next_target(camera):
    await camera.stop_watchers()
    first_directory, camera.directory = camera.directory, camera.root / "tonight"
    camera.directory.symlink_to(first_directory)
    camera.start_watcher()
    await camera.wait_for_scans()
    (camera.root / "night2").mkdir()
    camera.directory.unlink()
    camera.directory.symlink_to("night2")
    paths = [camera.write_exposure("E2").resolve()]
    await wait_until(lambda: "E2" in camera.held_ids)
    paths.append(write_fits(camera.root / "E1.fits").rename(first_directory / "E1.fits"))
    await wait_until(lambda: all(map(camera.has_notice, paths)))
    assert camera.list_processed_files() == {"E1": ["E1.fits"], "E2": ["a.fits"]}


async def test_exposure_that_waits_in_the_previous_target_of_a_link_is_submitted_after_a_restart(camera):
    await camera.stop_watchers()
    first_directory, camera.directory = camera.directory, camera.root / "tonight"
    camera.directory.symlink_to(first_directory)
    camera.start_watcher(file_count=2)
    camera.write_exposure("E")
    journal = WatchJournal(camera.summit.journal.path)
    await wait_until(journal.list_snapshots)
    journal.close()
    await camera.stop_watchers()
    (camera.root / "night2").mkdir()
    camera.directory.unlink()
    camera.directory.symlink_to("night2")
    (first_directory / "E/meta.json").write_text("{}")
    camera.start_watcher(file_count=2)
    await wait_until(lambda: camera.has_notice(first_directory / "E/a.fits"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K281: it looks like another channel's")
async def test_watcher_without_its_journal_recognizes_tiles_with_a_corrected_band(camera):
    def correct_band(path):
        fits.setval(path, "FILTER", value="r")
        return replace_by_tiles(path)

    await change_files_without_journal(camera, TIME_CARDS | {"FILTER": "g"}, correct_band)
    assert camera.list_processed_files() == {"E": ["a.fits", "b.fits", "c.fits"]}


async def copy_journal(camera, backup_path):
    await camera.wait_for_scans()
    await camera.stop_watchers()
    with (
        contextlib.closing(sqlite3.connect(camera.summit.journal.path)) as database,
        contextlib.closing(sqlite3.connect(backup_path)) as backup,
    ):
        database.backup(backup)
    camera.start_watcher()


@pytest.mark.parametrize("cards", [TIME_CARDS, {}])
async def test_watcher_with_an_older_copy_of_its_journal_recognizes_later_tiles(camera, cards):
    await copy_journal(camera, camera.root / "other.sqlite")  # The restarted watcher opens this path.
    await change_files_without_journal(camera, cards, replace_by_tiles)
    assert camera.list_processed_files() == {"E": ["a.fits", "b.fits", "c.fits"]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K281: it looks like a cloned journal")
@pytest.mark.parametrize("changed_part", ["host_name", "directory"])
async def test_moved_watcher_with_an_older_copy_of_its_journal_recognizes_later_tiles(
    camera, monkeypatch, changed_part
):
    await copy_journal(camera, backup_path := camera.root / "other.sqlite")
    path = write_field_exposure(camera, camera.directory / "E", "g")
    await wait_until(lambda: camera.has_notice(path))
    await camera.stop_watchers()
    shutil.rmtree(camera.root / "saved")
    fits.CompImageHDU(*fits.getdata(path, header=True), quantize_level=8).writeto(path, overwrite=True)
    if changed_part == "host_name":
        monkeypatch.setattr(socket, "gethostname", lambda: "replacement")
    else:
        camera.directory = camera.directory.rename(camera.root / "replacement")
    camera.summit.journal.path = backup_path
    camera.start_watcher()
    await wait_until(lambda: camera.has_notice(camera.directory / "E" / path.name))
    assert camera.list_processed_files() == {"E": [path.name]}


async def test_simultaneous_exposure_of_a_watcher_with_a_cloned_journal_is_processed(camera):
    await copy_journal(camera, camera.root / "other.sqlite")
    path = write_field_exposure(camera, camera.directory / "first", "g", STRUCTURED_LEVEL)
    await wait_until(lambda: camera.has_notice(path))
    camera.directory, camera.summit.journal.path = camera.root / "other", camera.root / "other.sqlite"
    camera.directory.mkdir()
    path = write_field_exposure(camera, camera.directory / "second", "g", STRUCTURED_LEVEL)
    camera.start_watcher()
    await wait_until(lambda: camera.has_notice(path))
    assert camera.list_processed_files() == {"first": ["image.fits.fz"], "second": ["image.fits.fz"]}


@pytest.mark.parametrize(
    "quantize_level",
    [
        4,
        pytest.param(
            1,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="K367: no sample key is queried"
            ),
        ),
    ],
)
async def test_watcher_without_its_journal_does_not_process_quantized_files_again(camera, quantize_level):
    def quantize_file(path):
        hdu = fits.CompImageHDU(
            *fits.getdata(path, header=True), quantize_level=quantize_level, dither_seed=1
        )
        hdu.writeto(compressed_path := path.with_suffix(".fits.fz"))
        path.unlink()
        return compressed_path

    await change_files_without_journal(camera, TIME_CARDS, quantize_file)
    assert camera.list_processed_files() == {"E": ["a.fits", "b.fits", "c.fits"]}
