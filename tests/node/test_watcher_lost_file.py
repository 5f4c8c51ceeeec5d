"""A summit relay loses the only copy of a sealed file, which the camera has since changed."""

import asyncio
import shutil

import pytest

from polaris_relay.client.download import download_object
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.upload_guard import UploadGuard
from polaris_relay.client.watch import planner, watcher
from polaris_relay.model.api import Milestone
from polaris_relay.runtime.tasks import TaskSet
from tests.client.test_watch_delivery import replace_by_gzip
from tests.node import test_recovery
from tests.node.test_sealing import find_handle
from tests.polling import wait_until

start_observatory = test_recovery.start_observatory


@pytest.fixture
async def damaged_image(start_observatory, tmp_path, monkeypatch, request):
    """Yields the observatory, the name of the lost file, and the paths that are still without a notice."""
    monkeypatch.setattr(watcher, "_LOSS_TIMEOUT_S", 1.0)
    # The guard could upload the file to another relay before the camera changes it.
    monkeypatch.setattr(UploadGuard, "watch_upload", lambda *arguments: None)
    observatory = await start_observatory()
    await observatory.set_links(["summit-base"], "down")
    (directory := tmp_path / "camera" / "image").mkdir(parents=True)
    for path in observatory.paths:
        shutil.copy(path, directory)
    held_statuses, unreported_paths, tasks = asyncio.Queue(), set(), TaskSet()

    def record_notice(_image_id, files):
        unreported_paths.difference_update(file.local_path for file in files)

    camera = watcher.DirectoryWatcher(observatory.ingest, directory.parent, planner.WatchOptions(settle_s=0))
    tasks.start_task(camera.submit_images(held_statuses.put_nowait, record_notice))
    try:
        await asyncio.wait_for(held_statuses.get(), test_recovery.TIMEOUT_S)
        lost_name = observatory.list_copies("summit-relay-1", "image")[0].name
        async with observatory.stop_nodes("summit-relay-1") as (data_directory,):
            path = replace_by_gzip(directory / lost_name)
            path.rename(path.with_name(getattr(request, "param", "") + path.name))
            unreported_paths.update(directory.iterdir())
            shutil.rmtree(data_directory)
        await observatory.set_links(["summit-base"], "up")
        yield observatory, lost_name, unreported_paths
    finally:
        await tasks.close()


@pytest.mark.parametrize("damaged_image", ["", "renamed-"], indirect=True)
async def test_every_file_in_the_directory_gets_a_notice(damaged_image):
    _, _, unreported_paths = damaged_image
    await wait_until(lambda: not unreported_paths, test_recovery.TIMEOUT_S)


async def test_lost_file_can_be_abandoned(damaged_image, tmp_path):
    observatory, lost_name, _ = damaged_image
    await observatory.wait_for_batch("summit", "image")
    async with AsyncIngestClient(observatory.ingest.config, tmp_path / "other-journal") as client:
        status = await client.abandon_files(
            await find_handle(client, "image"), [lost_name], timeout_s=test_recovery.TIMEOUT_S
        )
        assert status.abandoned_files == [lost_name]
        key = status.summary.object_key
        await client.wait_for_milestone(
            status.handle, Milestone.DISTRIBUTED, timeout_s=test_recovery.TIMEOUT_S
        )
    files = await download_object(observatory.operator, key, tmp_path / "fetched", site="base")
    assert {file.name for file in files} == {path.name for path in observatory.paths} - {lost_name}
