"""A summit relay loses the only copy of a sealed file, which the camera has since changed."""

import asyncio
import shutil

import pytest

from polaris_relay.client.watch import planner, watcher
from polaris_relay.runtime.tasks import TaskSet
from tests.client.test_watch_delivery import replace_by_gzip
from tests.node import test_recovery
from tests.polling import wait_until

start_observatory = test_recovery.start_observatory


@pytest.fixture
async def damaged_image(start_observatory, tmp_path, monkeypatch):
    """Yields the observatory, the name of the lost file, and the paths that are still without a notice."""
    monkeypatch.setattr(watcher, "_LOSS_TIMEOUT_S", 1.0)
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
            replace_by_gzip(directory / lost_name)
            unreported_paths.update(directory.iterdir())
            shutil.rmtree(data_directory)
        await observatory.set_links(["summit-base"], "up")
        yield observatory, lost_name, unreported_paths
    finally:
        await tasks.close()


async def test_every_file_in_the_directory_gets_a_notice(damaged_image):
    _, _, unreported_paths = damaged_image
    await wait_until(lambda: not unreported_paths, test_recovery.TIMEOUT_S)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K229: a sealed file cannot be abandoned")
async def test_lost_file_can_be_abandoned(damaged_image):
    observatory, lost_name, _ = damaged_image
    await observatory.wait_for_batch("summit", "image")
    status = await observatory.ingest.abandon_files("image", [lost_name])
    assert status.abandoned_files == [lost_name]
