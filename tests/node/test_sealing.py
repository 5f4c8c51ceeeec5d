"""Ingest on real node processes while summit ledgers and cameras fail."""

import asyncio
import contextlib
import shutil
import tarfile
import time
from pathlib import Path

import pytest

from polaris_relay.client.camera.submission_handle import SubmissionHandle
from polaris_relay.client.camera.upload import FileUploader
from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operations.download import download_object
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.model.api import Milestone
from polaris_relay.model.errors import ConflictError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.sky import PROFILES, SyntheticSky

pytestmark = pytest.mark.slow

TIMEOUT_S = 120
SKY = SyntheticSky(PROFILES["tiny"], 1)


def create_key(image_id):
    return ObjectKey(ObjectKind.IMAGE, image_id)


def read_contents(paths):
    return {path.name: path.read_bytes() for path in paths}


async def fetch_contents(cluster, image_id):
    output_directory = cluster.directory / "fetched" / image_id
    async with AsyncOperatorClient(cluster.config) as operator:
        await download_object(operator, create_key(image_id), output_directory)
    return read_contents(output_directory.iterdir())


async def find_handle(client, image_id):
    """Return the submission that the status shows, as an operator would name it."""
    key = create_key(image_id)
    return SubmissionHandle(key, (await client.get_object_status(key, timeout_s=TIMEOUT_S)).submission_id)


async def wait_for_batch(cluster, image_id):
    async with (
        asyncio.timeout(TIMEOUT_S),
        AsyncSubscriber(*get_gateway_access(cluster.config), start="earliest") as subscriber,
    ):
        return await anext(batch async for batch in subscriber if batch.image_id == image_id)


@contextlib.asynccontextmanager
async def open_camera(cluster, tmp_path):
    async with AsyncIngestClient(cluster.config, tmp_path / "journal") as camera:
        await camera.add_reference(SKY.write_reference(tmp_path / "reference"), "reference")
        yield camera, SKY.write_exposure(tmp_path / "exposure", 0).paths


async def test_files_uploaded_while_the_ledger_is_down_are_sealed_after_the_summit_restarts(
    tiny_cluster, tmp_path, monkeypatch
):
    upload_files = FileUploader.upload_files

    class CameraExitError(Exception):
        """Ends the call before it declares the image again, so the summit must seal from its own disks."""

    async def upload_without_ledger(uploader, uploads):
        await tiny_cluster.kill_nodes("summit-ledger")
        await upload_files(uploader, uploads)
        await tiny_cluster.kill_nodes("summit")
        await tiny_cluster.start_nodes("summit")
        raise CameraExitError

    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        declaration = await camera.declare_object(create_declaration(create_key("image"), paths))
        await camera.upload_files(declaration, paths[:2])
        monkeypatch.setattr(FileUploader, "upload_files", upload_without_ledger)
        with pytest.raises(CameraExitError):
            await camera.upload_files(declaration, paths[2:], timeout_s=TIMEOUT_S)
        status = await camera.wait_for_milestone(declaration, Milestone.SAVED, timeout_s=TIMEOUT_S)
    assert [len(manifest.entries) for manifest in status.manifests] == [len(paths)]
    assert await fetch_contents(tiny_cluster, "image") == read_contents(paths)


async def test_one_of_two_racing_cameras_wins_with_all_its_files(tiny_cluster, tmp_path):
    async with open_camera(tiny_cluster, tmp_path) as (camera, first_paths):
        exposures = [first_paths, SKY.write_exposure(tmp_path / "other", 1).paths[::-1]]
        for image_id in ("race-0", "race-1", "race-2"):
            options = {"readout_time": time.time(), "timeout_s": TIMEOUT_S}
            submissions = (camera.ingest_image(paths, image_id, **options) for paths in exposures)
            results = await asyncio.gather(*submissions, return_exceptions=True)
            is_conflict = [isinstance(result, ConflictError) for result in results]
            assert sorted(is_conflict) == [False, True], results
            winner_paths = exposures[is_conflict.index(False)]
            await camera.ingest_image(winner_paths, image_id, wait=Milestone.SAVED, timeout_s=TIMEOUT_S)
            assert await fetch_contents(tiny_cluster, image_id) == read_contents(winner_paths)


async def test_camera_and_operator_move_between_three_replicas(start_cluster, tmp_path):
    cluster = await start_cluster(ledgers_per_site=3)

    async def empty_ledger(name):
        await cluster.kill_nodes(name)
        shutil.rmtree(cluster.list_data_directories(name)[0])
        await cluster.start_nodes(name)

    faults = [
        ("summit-ledger", cluster.pause_nodes, cluster.resume_nodes),
        ("summit-ledger-1", cluster.kill_nodes, cluster.start_nodes),
        ("summit-ledger", empty_ledger, cluster.wait_until_ready),
    ]
    async with (
        open_camera(cluster, tmp_path) as (camera, paths),
        AsyncOperatorClient(cluster.config) as operator,
    ):
        for index, (ledger, inject_fault, repair) in enumerate(faults):
            key = create_key(f"image-{index}")
            declaration = await camera.declare_object(create_declaration(key, paths))
            await camera.upload_files(declaration, paths[:3])
            await inject_fault(ledger)
            handle = await camera.upload_files(declaration, paths[3:])
            status = await camera.wait_for_milestone(handle, Milestone.SAVED, timeout_s=TIMEOUT_S)
            assert not status.summary.partial
            assert len(await operator.list_objects("summit", ObjectKind.IMAGE)) == index + 1
            assert (await operator.get_object_status("summit", key)).manifests
            assert not (await wait_for_batch(cluster, key.object_id)).detector_problems
            await repair(ledger)
            await cluster.wait_until_ready(ledger)


async def test_image_that_release_0_3_0_sealed_without_stored_files_is_completed(tmp_path):
    """Release 0.3.0 wrote the archive. Its ledger was down while three of the image's four files arrived."""
    with tarfile.open(Path(__file__).with_name("data-dfd21cb-partial.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # From Python 3.11.4.
        archive.extractall(tmp_path)
    paths = sorted((tmp_path / "frames" / "image").iterdir())
    async with (
        LocalCluster(tmp_path, ClusterOptions(profile="tiny")) as cluster,
        AsyncIngestClient(cluster.config, tmp_path / "journal") as camera,
    ):
        handle = await find_handle(camera, "image")
        status = await camera.wait_for_milestone(handle, Milestone.SAVED, timeout_s=TIMEOUT_S)
        first_manifest, *late_manifests = status.manifests
        assert list(first_manifest.missing_files) == [path.name for path in paths[1:]]
        late_entries = [entry for manifest in late_manifests for entry in manifest.entries]
        assert sorted(entry.reference.name for entry in late_entries) == [path.name for path in paths[1:]]
        assert await fetch_contents(cluster, "image") == read_contents(paths)
        assert (await wait_for_batch(cluster, "image+supp1")).alert_count > 0
