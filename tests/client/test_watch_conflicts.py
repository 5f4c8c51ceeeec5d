"""What the watcher does with the files of a submission that a mock summit refuses."""

import asyncio
import shutil
from unittest.mock import AsyncMock, MagicMock

import pytest
from astropy.io import fits

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.watch.identity import read_header_identity, read_pixel_identity
from polaris_relay.client.watch.journal import FitsRecord
from polaris_relay.client.watch.planner import WatchOptions
from polaris_relay.client.watch.recovery import LookupKeys
from polaris_relay.client.watch.watcher import DirectoryWatcher
from polaris_relay.fits.keywords import COMMON_KEYWORDS
from polaris_relay.model.errors import ConflictError
from polaris_relay.model.manifest import ImageManifest, Provenance
from polaris_relay.model.watchers import format_camera_id
from polaris_relay.runtime.local_files import compute_file_key
from tests.client.test_watch_planner import Watch


@pytest.fixture
def watch(tmp_path, monkeypatch):
    """The summit has the files A and B of the image E, and the watcher's journal is empty."""
    watch = Watch(tmp_path, monkeypatch)
    watch.pending = []
    watch.start()
    for name in "AB":
        shutil.copy(watch.write(f"E/{name}.fits", 1, DETECTOR=name), tmp_path)
    yield watch
    watch.journal.close()


def refuse_submission(watch, image, camera_id=None, **status_fields):
    client = AsyncMock(journal=MagicMock(path=watch.directory.with_name("journal.sqlite")))
    client.submit_object.side_effect = client.declare_object.side_effect = ConflictError("refused")
    paths = [*watch.directory.parent.glob("*.fits"), *watch.directory.glob("E/*.json")]
    entries = [MagicMock(file=compute_file_key(image.declaration.object_key, path)) for path in paths]
    client.get_object_status.return_value = MagicMock(
        manifests=[MagicMock(ImageManifest, batch_entries=entries, provenance=Provenance(camera_id))],
        **status_fields,
    )
    watcher = DirectoryWatcher(client, watch.directory, WatchOptions(), create_declaration)
    watch.planner._refused_files = watcher._refused_files
    try:
        asyncio.run(watcher._submit_image(image))
    finally:
        watcher._journal.close()
    watch.held_ids.add(image.submission_id)


def test_new_file_joins_the_image_and_an_edited_file_is_only_archived(watch):
    fits.setval(watch.directory / "E" / "B.fits", "OBSERVER", value="edited")
    watch.write("E/C.fits", 1, DETECTOR="C")
    assert watch.plan_changes() == {"E": ["A.fits", "B.fits", "C.fits"]}
    refuse_submission(watch, watch.pending[-1])
    assert watch.plan_after(2) == {"E": ["B.fits", "C.fits"]}
    refuse_submission(watch, watch.pending[-1])
    assert watch.plan_after(2) == {"E": ["C.fits"], "E_B": ["B.fits"]}
    assert watch.archive_only_ids == {"E_B"}


@pytest.mark.parametrize("names", [["A.fits", "B.fits"], ["A2.fits", "B2.fits"]])
def test_new_exposure_with_an_old_id_and_an_equal_sidecar_is_processed(watch, names):
    for detector, name in zip("AB", names, strict=True):
        (watch.directory / "E" / f"{detector}.fits").unlink()
        watch.write(f"E/{name}", 40, DETECTOR=detector)
    (watch.directory / "E" / "camera.json").write_text("{}")
    assert watch.plan_changes() == {"E": [*names, "camera.json"]}
    refuse_submission(watch, watch.pending[-1])
    watch.pending = watch.journal.list_pending_images()
    assert watch.plan_after(2) == {"E+2": names}
    assert not watch.archive_only_ids


@pytest.mark.parametrize("status_field", ["missing_files", "abandoned_files"])
@pytest.mark.parametrize(
    ("second", "has_keys", "image_id"), [(1, True, "E"), (36, True, "E+2"), (1, False, "E+2")]
)
def test_refused_file_that_the_image_lacks_joins_it_only_with_its_time(
    watch, status_field, second, has_keys, image_id
):
    path = watch.directory / "E/A.fits"
    record = FitsRecord(
        b"", bytes(path), read_header_identity(path, COMMON_KEYWORDS), read_pixel_identity(path)
    )
    camera_id = format_camera_id(
        "other", LookupKeys([record], watch.directory).list_declared_keys() * has_keys
    )
    for path in list(watch.directory.glob("E/*.fits")):
        path.unlink()
    watch.write("E/C.fits", second, DETECTOR="C")
    (watch.directory / "E" / "camera.json").write_text("{}")
    assert watch.plan_changes() == {"E": ["C.fits", "camera.json"]}
    refuse_submission(watch, watch.pending[-1], camera_id, **{status_field: ["C.fits"]})
    assert watch.plan_after(2) == {image_id: ["C.fits"]}


def test_refused_file_of_a_dead_detector_is_not_skipped_as_a_copy(watch):
    watch.start(["A.fits", "B.fits", "C.fits"])
    path = watch.write("E/B.fits", 1)
    shutil.copy(path, watch.directory.parent)
    shutil.copy(path, path.with_name("C.fits"))
    assert watch.plan_changes() == {"E": ["A.fits", "B.fits", "C.fits"]}
    refuse_submission(watch, watch.pending[-1])
    assert watch.plan_after(2) == {"E": ["C.fits"]}


def test_late_file_that_is_refused_for_another_cause_stays_pending(watch):
    watch.write("E/C.fits", 1, DETECTOR="C")
    watch.plan_changes()
    refuse_submission(watch, watch.pending[-1])
    assert watch.plan_after(2) == {"E": ["C.fits"]}
    with pytest.raises(ConflictError):
        refuse_submission(watch, watch.pending[-1])
    assert [file.name for file in watch.pending[-1].files] == ["C.fits"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K29: the image has no digest of its pixels")
def test_late_file_with_new_pixels_under_a_taken_name_is_processed(watch):
    for name in "BC":
        watch.write(f"E/{name}.fits", 1, DETECTOR=name)
    watch.plan_changes()
    for _ in range(2):
        refuse_submission(watch, watch.pending[-1])
        watch.plan_after(2)
    assert not watch.archive_only_ids
