"""Recovery of real node processes from lost disks, corruption, full disks and a stalled camera."""

import asyncio
import contextlib
import math
import shutil
from pathlib import Path

import msgspec
import pytest

from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.watch import completion
from polaris_relay.deployment.topology import OCEAN_LINKS
from polaris_relay.model.api import CopyState
from polaris_relay.model.batch import CommittedBatch, DetectorStatus
from polaris_relay.model.errors import PolarisError, RetryableError
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.model.records import decode_record
from polaris_relay.storage.files.chunk_cache import BLOCK_TIMEOUT_S
from polaris_relay.testbed.network.conditions import LinkChange
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.watcher.running import run_watcher

TIMEOUT_S = 120


async def wait_until(condition):
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            with contextlib.suppress(PolarisError, FileNotFoundError):
                if result := await condition():
                    return result
            await asyncio.sleep(0.1)


def corrupt_file(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


class Observatory:
    def __init__(self, cluster, ingest, operator, paths):
        self.cluster, self.ingest, self.operator, self.paths = cluster, ingest, operator, paths

    async def ingest_image(self, image_id):
        return await self.ingest.ingest_image(self.paths, image_id, timeout_s=math.inf)

    async def get_summary(self, site, image_id):
        return (await self.operator.get_object_status(site, ObjectKey(ObjectKind.IMAGE, image_id))).summary

    def list_copies(self, target, image_id):
        directories = self.cluster.list_data_directories(target)
        paths = (path for directory in directories for path in directory.glob(f"images/**/{image_id}/*.fz"))
        return sorted(paths, key=lambda path: path.name)

    async def wait_for_copies(self, image_id, sites=("summit", "base", "main", "archive")):
        expected = [path.read_bytes() for path in self.paths]

        async def has_identical_copies():
            copies = (await self.get_summary("summit", image_id)).copies
            stored = [[path.read_bytes() for path in self.list_copies(site, image_id)] for site in sites]
            with_second_copy = [content for content in expected for _ in range(2)]
            return all(copies[site] is CopyState.HELD for site in sites) and (
                [contents for contents in stored if contents != expected] in ([], [with_second_copy])
            )

        await wait_until(has_identical_copies)

    async def wait_for_batch(self, site, image_id):
        async def has_batch():
            return (await self.get_summary(site, image_id)).batch

        await wait_until(has_batch)
        paths = self.cluster.list_data_directories(f"{site}-ledger")[0].glob("batches/*/*.batch")
        batches = (decode_record(path.read_bytes(), CommittedBatch) for path in paths)
        return next(batch for batch in batches if batch.manifest.object_id == image_id)

    async def set_links(self, names, state):
        for name in names:
            await self.cluster.change_link(name, LinkChange(state=state))

    @contextlib.asynccontextmanager
    async def stop_nodes(self, target):
        await self.cluster.kill_nodes(target)
        yield self.cluster.list_data_directories(target)
        await self.cluster.start_nodes(target)


@pytest.fixture
async def start_observatory(start_cluster, tmp_path):
    sky = SyntheticSky(PROFILES["tiny"], 1)
    async with contextlib.AsyncExitStack() as clients:

        async def start(capacity_gb_by_node=None, **settings):
            def edit_config(config):
                nodes = {
                    name: msgspec.structs.replace(node, capacity_gb=(capacity_gb_by_node or {}).get(name))
                    for name, node in config.nodes.items()
                }
                return msgspec.structs.replace(
                    config, nodes=nodes, settings=msgspec.structs.replace(config.settings, **settings)
                )

            cluster = await start_cluster(edit_config=edit_config)
            ingest = await clients.enter_async_context(
                AsyncIngestClient(cluster.config, tmp_path / "journal")
            )
            operator = await clients.enter_async_context(AsyncOperatorClient(cluster.config))
            await ingest.add_reference(sky.write_reference(tmp_path / "reference"), "reference")
            return Observatory(cluster, ingest, operator, sky.write_exposure(tmp_path / "exposure", 0).paths)

        yield start


async def test_sites_refill_after_corruption_rollback_and_disk_loss(start_observatory, tmp_path):
    observatory = await start_observatory()
    await observatory.ingest_image("first")
    await observatory.wait_for_copies("first")
    async with observatory.stop_nodes("main-relay-0") as (directory,):
        shutil.copytree(directory, tmp_path / "snapshot")
    await observatory.ingest_image("second")
    await observatory.wait_for_copies("second")
    expected_digest = (await observatory.wait_for_batch("summit", "second")).digest

    corrupt_file(observatory.list_copies("archive", "first")[0])
    async with observatory.stop_nodes("main-relay-0") as (directory,):
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "snapshot", directory)
    async with observatory.stop_nodes("base-relay-1") as (directory,):
        catalogs = list(directory.glob("*.sqlite*"))
        assert catalogs
        for path in catalogs:
            path.write_bytes(b"not a database" * 100)
    async with observatory.stop_nodes("summit") as directories:
        for directory in directories:
            shutil.rmtree(directory)

    for image_id in ("first", "second"):
        await observatory.wait_for_copies(image_id)
    assert (await observatory.wait_for_batch("summit", "second")).digest == expected_digest


async def test_rolled_back_ledger_does_not_report_a_quarantined_file_as_held(start_observatory, tmp_path):
    observatory = await start_observatory()
    await observatory.ingest_image("image")
    await observatory.wait_for_copies("image")

    async def has_second_copies():
        return len(observatory.list_copies("archive", "image")) == 2 * len(observatory.paths)

    await wait_until(has_second_copies)
    await observatory.set_links(["main-archive", "base-archive"], "down")

    async def has_relay_reports():
        nodes = (await observatory.operator.get_site_status("archive")).nodes
        return all(node.capacity_bytes for node in nodes if node.role is NodeRole.RELAY)

    async with observatory.stop_nodes("archive-ledger") as (directory,):
        shutil.copytree(directory, tmp_path / "snapshot")
    await wait_until(has_relay_reports)
    for path in observatory.list_copies("archive", "image")[:2]:  # Both copies of the first file.
        corrupt_file(path)
    await observatory.operator.verify_site("archive")

    async with observatory.stop_nodes("archive-ledger") as (directory,):
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "snapshot", directory)
    await wait_until(has_relay_reports)
    assert (await observatory.get_summary("archive", "image")).copies["archive"] is CopyState.MISSING


async def test_base_keeps_alerting_after_a_restart_and_a_dead_relay_during_an_ocean_outage(start_observatory):
    observatory = await start_observatory()
    await observatory.set_links(OCEAN_LINKS, "blackhole")
    async with observatory.stop_nodes("base-ledger"):
        await observatory.cluster.kill_nodes("base-relay-0")

    async def is_summit_reachable():
        return "summit" not in (await observatory.operator.get_site_status("base")).unreachable_sites

    await wait_until(is_summit_reachable)
    await observatory.ingest_image("image")
    batch = await observatory.wait_for_batch("base", "image")
    assert batch.processing_site == "base"
    assert {result.status for result in batch.decode_batch().results} == {DetectorStatus.OK}

    await observatory.set_links(OCEAN_LINKS, "up")
    await observatory.cluster.start_nodes("base-relay-0")
    assert await observatory.wait_for_batch("main", "image") == batch

    async def has_rebalanced():
        return observatory.list_copies("base-relay-0", "image")

    await wait_until(has_rebalanced)
    await observatory.wait_for_copies("image")


async def test_partial_image_names_the_missing_file_and_publishes_it_later(start_observatory):
    observatory = await start_observatory(seal_timeout_s=5.0)
    declaration = create_declaration(ObjectKey(ObjectKind.IMAGE, "image"), observatory.paths)
    declaration = await observatory.ingest.declare_object(declaration)
    await observatory.ingest.upload_files(declaration, observatory.paths[1:])
    batch = await observatory.wait_for_batch("main", "image")
    missing = [
        result.detector for result in batch.decode_batch().results if result.status is DetectorStatus.MISSING
    ]
    assert missing == [observatory.paths[0].name]

    await observatory.ingest_image("image")
    await observatory.wait_for_copies("image")
    (late_result,) = (await observatory.wait_for_batch("main", "image+supp1")).decode_batch().results
    assert (late_result.detector, late_result.status) == ("D000", DetectorStatus.OK)
    assert (await observatory.wait_for_batch("main", "image")).digest == batch.digest
    assert (await observatory.operator.get_site_status("main")).batch_count == 2


async def test_corruption_of_the_only_copy_fails_one_detector_and_is_never_reported_saved(start_observatory):
    observatory = await start_observatory(seal_timeout_s=5.0)
    await observatory.set_links(["summit-base"], "down")

    async def is_summit_isolated():
        # Until the relays notice the cut, they read files into socket buffers that outlive it.
        links = (await observatory.operator.get_site_status("summit")).links
        return [link.is_up for link in links] == [False]

    await wait_until(is_summit_isolated)
    await observatory.ingest_image("image")
    await asyncio.sleep(BLOCK_TIMEOUT_S)  # Until then the summit would forward its intact copy in memory.
    corrupt_file(observatory.list_copies("summit", "image")[0])
    await observatory.set_links(["summit-base"], "up")
    results = (await observatory.wait_for_batch("main", "image")).decode_batch().results
    assert [result.status for result in results] == [DetectorStatus.FAILED] + [DetectorStatus.OK] * 5
    assert not (await observatory.get_summary("summit", "image")).saved

    await observatory.ingest_image("image")
    await observatory.wait_for_copies("image")


async def test_camera_repairs_a_corrupt_file_of_a_relay_that_has_lost_its_catalog(start_observatory):
    observatory = await start_observatory()
    cluster = observatory.cluster
    await observatory.set_links(["summit-base"], "down")
    await observatory.ingest_image("image")
    relays = cluster.config.list_nodes("summit", NodeRole.RELAY)
    for relay in relays:
        await cluster.kill_nodes(relay)
    corrupt_file(observatory.list_copies("summit", "image")[0])
    for relay in relays:
        for path in Path(cluster.config.nodes[relay].data_directory).glob("catalog.sqlite*"):
            path.unlink()
        await cluster.start_nodes(relay)

    async def is_missing():
        return (await observatory.get_summary("summit", "image")).copies["summit"] is CopyState.MISSING

    await wait_until(is_missing)
    await observatory.ingest_image("image")
    await observatory.set_links(["summit-base"], "up")
    await observatory.wait_for_copies("image")


async def test_full_base_evicts_the_oldest_images_and_keeps_alerting(start_observatory):
    capacity_gb = 3 * PROFILES["tiny"].frame_bytes / 1e9
    observatory = await start_observatory({"base-relay-0": capacity_gb, "base-relay-1": capacity_gb})
    for index in range(8):
        await observatory.ingest_image(f"image-{index}")
        assert (await observatory.wait_for_batch("main", f"image-{index}")).decode_batch().alert_count > 0
        await observatory.wait_for_copies(f"image-{index}", ("summit", "main", "archive"))
    await observatory.wait_for_copies("image-7")
    assert (await observatory.get_summary("base", "image-0")).copies["base"] is CopyState.EVICTED
    assert observatory.list_copies("base", "image-0") == []


async def test_writer_that_resumes_after_the_truncation_timeout_completes_its_image(
    start_observatory, tmp_path, monkeypatch
):
    monkeypatch.setattr(completion, "TRUNCATION_TIMEOUT_S", 1.0)
    observatory = await start_observatory()
    (directory := tmp_path / "camera" / "image").mkdir(parents=True)
    stalled = observatory.paths[0]
    for path in observatory.paths:
        (directory / path.name).write_bytes(path.read_bytes()[: 20_000 if path == stalled else None])
    async with run_watcher(observatory.ingest, directory.parent):
        failed, *others = (await observatory.wait_for_batch("base", "image")).decode_batch().results
        assert (failed.status, {result.status for result in others}) == (
            DetectorStatus.FAILED,
            {DetectorStatus.OK},
        )
        (directory / stalled.name).write_bytes(stalled.read_bytes())
        (result,) = (await observatory.wait_for_batch("base", "image+supp1")).decode_batch().results
        assert (result.detector, result.status) == (failed.detector, DetectorStatus.OK)


async def test_watcher_restores_and_completes_an_image_that_is_not_sealed(start_observatory, tmp_path):
    observatory = await start_observatory(deadline_s=600.0)
    await observatory.set_links(["summit-base"], "down")
    (directory := tmp_path / "camera" / "image").mkdir(parents=True)
    paths = [shutil.copy(path, directory) for path in observatory.paths[1:]]

    async def has_first_files():
        return len(observatory.list_copies("summit", "image")) == len(paths)

    async with run_watcher(observatory.ingest, directory.parent):
        await wait_until(has_first_files)
        async with observatory.stop_nodes("summit-relay-0") as (relay_directory,):
            shutil.rmtree(relay_directory)
        await wait_until(has_first_files)
        await observatory.set_links(["summit-base"], "up")
        shutil.copy(observatory.paths[0], directory)
        batch = (await observatory.wait_for_batch("base", "image")).decode_batch()
        assert [result.status for result in batch.results] == [DetectorStatus.OK] * len(observatory.paths)


async def test_summit_that_is_rebuilding_its_catalogs_does_not_deny_a_reference(start_observatory):
    """A watcher of release 0.6 takes the names of an image's missing detectors from this reply."""
    observatory = await start_observatory()
    declaration = create_declaration(ObjectKey(ObjectKind.IMAGE, "image"), observatory.paths)
    expected = await observatory.ingest.list_reference_files(declaration)
    assert expected.keys() == {path.name for path in observatory.paths}

    async def get_first_reply():
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                with contextlib.suppress(RetryableError):
                    return await observatory.ingest.list_reference_files(declaration)
                await asyncio.sleep(0.005)

    await observatory.set_links(["summit-base"], "down")
    async with asyncio.TaskGroup() as tasks, observatory.stop_nodes("summit") as directories:
        for path in [path for directory in directories for path in directory.glob("catalog.sqlite*")]:
            path.unlink()
        first_reply = tasks.create_task(get_first_reply())
    assert first_reply.result() == expected


async def test_watcher_uploads_every_unsaved_image_to_an_emptied_summit(start_observatory, tmp_path):
    observatory = await start_observatory()
    await observatory.set_links(["summit-base"], "down")
    sky, image_ids = SyntheticSky(PROFILES["tiny"], 1), ["first", "second", "third"]
    for index, image_id in enumerate(image_ids):
        paths = sky.write_exposure(tmp_path / image_id, index).paths
        (directory := tmp_path / "camera" / image_id).mkdir(parents=True)
        for path in paths:
            shutil.copy(path, directory)

    async def has_every_file():
        return all(len(observatory.list_copies("summit", image_id)) == len(paths) for image_id in image_ids)

    async with run_watcher(observatory.ingest, directory.parent, file_count=len(paths)) as reports:
        async with asyncio.timeout(TIMEOUT_S):
            for _ in image_ids:
                await reports.held_ids.get()
        async with observatory.stop_nodes("summit") as directories:
            for data_directory in directories:
                shutil.rmtree(data_directory)
        await wait_until(has_every_file)
        await observatory.set_links(["summit-base"], "up")
        for image_id in image_ids:
            batch = (await observatory.wait_for_batch("base", image_id)).decode_batch()
            assert [result.status for result in batch.results] == [DetectorStatus.OK] * len(paths)


async def test_watcher_uploads_late_files_to_an_emptied_summit_behind_an_unsaved_image(
    start_observatory, tmp_path
):
    observatory = await start_observatory()
    await observatory.set_links(["summit-base"], "down")
    sky, camera_directory = SyntheticSky(PROFILES["tiny"], 1), tmp_path / "camera"
    older_paths, paths = (sky.write_exposure(tmp_path / str(index), index).paths for index in range(2))
    camera_directory.mkdir()

    async def has_every_file():
        return len(observatory.list_copies("summit", "image")) == len(paths)

    async with run_watcher(observatory.ingest, camera_directory, file_count=len(paths) - 1) as reports:
        for image_id, part in (("older", older_paths[:-1]), ("image", paths[:-1]), ("image", paths[-1:])):
            (camera_directory / image_id).mkdir(exist_ok=True)
            for path in part:
                shutil.copy(path, camera_directory / image_id)
            assert await asyncio.wait_for(reports.held_ids.get(), TIMEOUT_S) == image_id
        async with observatory.stop_nodes("summit") as directories:
            for data_directory in directories:
                shutil.rmtree(data_directory)
        await wait_until(has_every_file)
