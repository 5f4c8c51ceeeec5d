"""A summit relay loses the only copy of a sealed file, which the camera has since compressed."""

import asyncio
import gzip
import shutil

from polaris_relay.client.camera.upload_guard import UploadGuard
from polaris_relay.client.operations.download import download_object
from polaris_relay.client.watch import delivery
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from tests.node import test_recovery
from tests.polling import wait_until
from tests.watcher.running import run_watcher

start_observatory = test_recovery.start_observatory


async def test_every_file_gets_a_notice_and_the_version_supplies_the_lost_slot(
    start_observatory, tmp_path, monkeypatch
):
    monkeypatch.setattr(delivery, "_MOVE_TIMEOUT_S", 1.0)
    # The guard could upload the file to another relay before the camera changes it.
    monkeypatch.setattr(UploadGuard, "watch_upload", lambda *arguments: None)
    observatory = await start_observatory()
    await observatory.set_links(["summit-base"], "down")
    (directory := tmp_path / "camera" / "image").mkdir(parents=True)
    for path in observatory.paths:
        shutil.copy(path, directory)
    async with run_watcher(observatory.ingest, directory.parent, settle_s=0) as reports:
        await asyncio.wait_for(reports.held_ids.get(), test_recovery.TIMEOUT_S)
        path = directory / observatory.list_copies("summit-relay-1", "image")[0].name
        async with observatory.stop_nodes("summit-relay-1") as (data_directory,):
            path.with_name(f"renamed-{path.name}.gz").write_bytes(gzip.compress(path.read_bytes()))
            path.unlink()
            shutil.rmtree(data_directory)
        await observatory.set_links(["summit-base"], "up")
        await wait_until(lambda: reports.saved_paths == set(directory.iterdir()), test_recovery.TIMEOUT_S)
    detectors, number = [], 0
    while len(detectors) < len(observatory.paths):
        batch = await observatory.wait_for_batch("base", f"image+supp{number}" if number else "image")
        detectors += [
            item.detector for item in batch.decode_batch().results if item.status is DetectorStatus.OK
        ]
        number += 1
    assert sorted(detectors) == sorted(path.name.partition(".")[0] for path in observatory.paths)
    files = await download_object(
        observatory.operator, ObjectKey(ObjectKind.IMAGE, "image"), tmp_path / "fetched", site="base"
    )
    assert {file.name for file in files} == {path.name for path in directory.iterdir()}
