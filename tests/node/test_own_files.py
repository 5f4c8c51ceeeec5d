"""On real node processes, a milestone describes the files of the client that waits for it."""

import asyncio
import contextlib
import shutil
import time

import pytest
from blake3 import blake3
from msgspec.structs import replace

from polaris_relay.client.connections import ConnectionPool, Request
from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operations.download import download_object
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.api import (
    DIGEST_HEADER,
    TICKET_HEADER,
    Abandonment,
    Declaration,
    DeclaredFile,
    Milestone,
    SummitIdentity,
    UploadPlan,
)
from polaris_relay.model.errors import (
    ConflictError,
    InvalidInputError,
    PolarisError,
    RetryableError,
    UploadRequiredError,
)
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.submissions import WAITS_PATH, Wait, WaitReply, WaitRequest, WaitState
from tests.node.test_sealing import (
    SKY,
    TIMEOUT_S,
    create_key,
    fetch_contents,
    open_camera,
    read_contents,
    wait_for_batch,
)

pytestmark = pytest.mark.slow

NAMES = ["a.fits", "b.fits", "camera.json"]


class HttpCamera:
    """Follows "Submitting an image" of docs/http-api.md. All cameras have an equal sidecar."""

    def __init__(self, pool, image_id, camera_id):
        self.pool, self.key, self.camera_id = pool, create_key(image_id), camera_id
        self.ledger, self.files = "summit-ledger", ()

    async def declare_image(self, **fields):
        summit = await self.request_json(Request("GET", "/v1/incarnation"), SummitIdentity)
        files = [DeclaredFile(name, name.endswith(".fits")) for name in NAMES]
        self.declaration = Declaration(
            self.key,
            Exposure(time.time()),
            files,
            token=summit.incarnation,
            camera_id=self.camera_id,
            **fields,
        )
        await self.repeat_declaration()

    async def repeat_declaration(self):
        request = Request.with_json("POST", "/v1/declarations", self.declaration)
        plan = await self.request_json(request, UploadPlan)
        self.submission_id = plan.submission_id
        self.uploads = {upload.name: upload for upload in plan.uploads}

    def get_content(self, name):
        return (name + self.camera_id * name.endswith(".fits")).encode()

    async def upload_files(self, names):
        for name in names:
            content = self.get_content(name)
            headers = {TICKET_HEADER: self.uploads[name].ticket, DIGEST_HEADER: blake3(content).hexdigest()}
            request = Request("PUT", "/v1/files", headers=headers, body=content)
            await self.pool.send_request(self.uploads[name].relays[0], request)
            self.files += ((name, blake3(content).digest()),)

    async def request_update(self):
        body = WaitRequest({0: Wait(self.key, self.submission_id, files=self.files)})
        reply = await self.request_json(Request.with_json("POST", WAITS_PATH, body, TIMEOUT_S), WaitReply)
        return reply.updates.get(0)

    async def wait_until_saved(self):
        async with asyncio.timeout(TIMEOUT_S):
            while not (update := await self.request_update()) or update.state is not WaitState.REACHED:
                with contextlib.suppress(RetryableError):
                    await self.repeat_declaration()
                await asyncio.sleep(0.05)
        assert set(update.files) == set(self.files)

    async def request_json(self, request, reply_type):
        return await self.pool.request_json(self.ledger, request, reply_type)


async def test_http_camera_that_loses_the_id_is_never_told_saved(tiny_cluster, tmp_path):
    async with open_camera(tiny_cluster, tmp_path):
        with contextlib.closing(ConnectionPool(tiny_cluster.config, "ingest")) as pool:
            for index, (early_names, late_names) in enumerate(
                [([], []), (NAMES[:1], []), (NAMES[:2], NAMES[2:])]
            ):
                winner, loser = (HttpCamera(pool, f"image-{index}", name) for name in ("winner", "loser"))
                await winner.declare_image()
                await loser.declare_image()
                await loser.upload_files(early_names)
                waiting = asyncio.create_task(loser.wait_until_saved())
                await winner.upload_files(NAMES)
                await winner.wait_until_saved()
                await loser.upload_files(late_names)
                assert (await loser.request_update()).state is WaitState.DECLARE_AGAIN
                with pytest.raises(ConflictError):
                    await waiting

            path = f"/v1/objects/{winner.key}"
            with pytest.raises(InvalidInputError, match="submission_id to /v1/waits"):
                await pool.send_request(winner.ledger, Request("GET", path, {"wait": "saved"}))
            with pytest.raises(InvalidInputError, match="upgrade the client"):
                await pool.send_request(
                    winner.ledger, Request.with_json("POST", f"{path}/abandonment", Abandonment())
                )
            # A client of release 0.6.0 refuses such a status, unless it has files to compare.
            assert (
                await pool.get_object_status(winner.ledger, winner.key, Milestone.SAVED)
            ).has_other_exposures


async def test_ledger_without_its_siblings_reports_the_saved_files(start_cluster, tmp_path):
    cluster = await start_cluster(ledgers_per_site=3)
    async with open_camera(cluster, tmp_path) as (client, paths):
        for sibling in cluster.config.list_ledgers("summit")[1:]:
            await cluster.kill_nodes(sibling)
        status = await client.ingest_image(paths, "image", wait=Milestone.SAVED, timeout_s=TIMEOUT_S)
    assert status.digests == {path.name: blake3(path.read_bytes()).digest() for path in paths}


async def test_handle_detects_a_file_that_the_summit_lost_after_its_abandonment(tiny_cluster, tmp_path):
    """K371, K378 and K379: a new client with another journal knows only the handle."""
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        declaration = await camera.declare_object(create_declaration(create_key("image"), paths))
        await camera.upload_files(declaration, paths[1:])
        await camera.abandon_files(declaration)
        await camera.wait_for_milestone(declaration, Milestone.SAVED, timeout_s=TIMEOUT_S)
        await wait_for_batch(tiny_cluster, "image")
        await tiny_cluster.kill_nodes("base")
        handle = await camera.upload_files(declaration, paths[:1])
        await tiny_cluster.kill_nodes("summit")
        for directory in tiny_cluster.list_data_directories("summit"):
            shutil.rmtree(directory)
        await asyncio.gather(tiny_cluster.start_nodes("summit"), tiny_cluster.start_nodes("base"))
    async with AsyncIngestClient(tiny_cluster.config, tmp_path / "other-journal") as host:
        status = await host.wait_for_milestone(declaration, Milestone.SAVED, timeout_s=TIMEOUT_S)
        assert status.digests.keys() == {path.name for path in paths[1:]}
        with pytest.raises(InvalidInputError, match="upgrade the client"):  # The wait of release 0.6.0.
            await host._connections.get_object_status("summit-ledger", handle.object_key, Milestone.SAVED)
        with pytest.raises(UploadRequiredError) as raised:
            await host.wait_for_milestone(handle, Milestone.SAVED, timeout_s=TIMEOUT_S)
        assert raised.value.file_names == (paths[0].name,)
        await host.upload_files(declaration, paths[:1], timeout_s=TIMEOUT_S)
        await host.wait_for_milestone(handle, Milestone.SAVED, timeout_s=TIMEOUT_S)
    assert await fetch_contents(tiny_cluster, "image") == read_contents(paths)


async def test_coordinator_that_reuses_an_id_at_once_is_not_told_saved(tiny_cluster, tmp_path):
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        files = [DeclaredFile(path.name) for path in paths]
        other_paths = SKY.write_exposure(tmp_path / "other", 1).paths
        for image_id, camera_id in (("journal-id", None), ("explicit-id", "camera")):
            first, second = (
                Declaration(
                    create_key(image_id), Exposure(time.time() + offset_s), files, camera_id=camera_id
                )
                for offset_s in (-1, 0)
            )
            handle = await camera.upload_files(await camera.declare_object(first), paths)
            await camera.wait_for_milestone(handle, Milestone.SAVED, timeout_s=TIMEOUT_S)
            with pytest.raises(ConflictError, match="another camera or exposure"):
                await camera.declare_object(second)
            async with AsyncIngestClient(tiny_cluster.config, tmp_path / "journal") as restarted:
                with pytest.raises(ConflictError, match="another camera or exposure"):
                    await restarted.declare_object(second)
                repeated = await restarted.declare_object(first)
                await restarted.wait_for_milestone(repeated, Milestone.SAVED, timeout_s=TIMEOUT_S)
                with pytest.raises(ConflictError, match="other bytes"):
                    await restarted.upload_files(repeated, other_paths)
            other_file = replace(handle.files[0], digest=bytes(32))
            with pytest.raises(ConflictError, match="other bytes"):
                await camera.wait_for_milestone(replace(handle, files=(other_file,)), Milestone.SAVED)
            with pytest.raises(ConflictError, match="is_calibration=False"):
                await camera.ingest_image(paths, image_id, is_calibration=True)


async def test_hosts_of_the_losing_camera_are_not_told_saved(tiny_cluster, tmp_path):
    async with (
        open_camera(tiny_cluster, tmp_path) as (camera, paths),
        AsyncIngestClient(tiny_cluster.config, tmp_path / "coordinator") as coordinator,
        AsyncIngestClient(tiny_cluster.config, tmp_path / "host") as host,
    ):
        key, other_paths = create_key("image"), SKY.write_exposure(tmp_path / "other", 1).paths
        winner = await camera.declare_object(create_declaration(key, paths))
        loser = await coordinator.declare_object(create_declaration(key, other_paths))
        handle = await host.upload_files(loser, other_paths[:1])
        await camera.upload_files(winner, paths)
        for submission in (handle, loser):
            with pytest.raises(ConflictError):
                await host.wait_for_milestone(submission, Milestone.SAVED, timeout_s=TIMEOUT_S)


async def test_fetch_writes_the_files_of_an_unsealed_partial_image(tiny_cluster, tmp_path):
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        declaration = create_declaration(create_key("image"), paths, readout_time=time.time() - 3600)
        await camera.upload_files(await camera.declare_object(declaration), paths[:2])
    with pytest.raises(PolarisError, match="is partial: wrote 2 files"):
        await fetch_contents(tiny_cluster, "image")
    assert read_contents((tiny_cluster.directory / "fetched" / "image").iterdir()) == read_contents(paths[:2])


async def upload_partial_exposure(client, paths, file_count, age_s):
    files = [DeclaredFile(path.name) for path in paths]
    declaration = Declaration(create_key("image"), Exposure(time.time() - age_s), files)
    return await client.upload_files(await client.declare_object(declaration), paths[:file_count])


async def test_abandonment_does_not_apply_to_another_cameras_exposure(tiny_cluster, tmp_path):
    async with (
        open_camera(tiny_cluster, tmp_path) as (camera, paths),
        AsyncIngestClient(tiny_cluster.config, tmp_path / "coordinator") as other,
    ):
        handle = await upload_partial_exposure(camera, paths, 2, 3600)
        other_paths = SKY.write_exposure(tmp_path / "other", 1).paths
        await other.abandon_files(await upload_partial_exposure(other, other_paths, 1, 3600))
        with pytest.raises((ConflictError, RetryableError)):
            status = await camera.wait_for_milestone(handle, Milestone.HELD, timeout_s=5)
            assert not status.abandoned_files


async def test_coordinator_that_reuses_a_partial_images_id_at_once_mixes_no_files(tiny_cluster, tmp_path):
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        retaken_paths = SKY.write_exposure(tmp_path / "other", 1).paths
        files = [DeclaredFile(path.name) for path in paths]
        for image_id, camera_id in (("journal-id", None), ("explicit-id", "camera")):
            key = create_key(image_id)
            first, second = (
                Declaration(key, Exposure(time.time() + offset_s), files, camera_id=camera_id)
                for offset_s in (-1, 0)
            )
            await camera.upload_files(await camera.declare_object(first), paths[:-1])
            await camera.upload_files(await camera.declare_object(second), retaken_paths[-1:])
            assert (await camera.get_object_status(key)).missing_files
            handle = await camera.upload_files(await camera.declare_object(second), retaken_paths[:-1])
            await camera.wait_for_milestone(handle, Milestone.SAVED, timeout_s=TIMEOUT_S)
            assert await fetch_contents(tiny_cluster, image_id) == read_contents(retaken_paths)


async def test_repeated_reference_with_another_label_gets_a_conflict(tiny_cluster, tmp_path):
    async with open_camera(tiny_cluster, tmp_path) as (camera, _):
        for label in ("field", "band"):
            with pytest.raises(ConflictError, match=f"sealed with {label}="):
                await camera.add_reference(tmp_path / "reference", "reference", **{label: "other"})


@pytest.mark.parametrize("is_retake_smaller", [True, False])
async def test_journal_does_not_add_files_of_a_retake_to_the_first_exposure(
    tiny_cluster, tmp_path, is_retake_smaller
):
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        retaken_paths = SKY.write_exposure(tmp_path / "other", 1).paths
        await upload_partial_exposure(camera, paths, len(paths) - 1, 3600)
        if is_retake_smaller:
            submission = upload_partial_exposure(camera, retaken_paths[-1:], 1, 3565)
        else:
            await upload_partial_exposure(camera, retaken_paths, len(paths) - 1, 3565)
            submission = camera.ingest_image(retaken_paths[-1:], "image")
        with pytest.raises(ConflictError, match="another camera or exposure"):
            await submission


def create_retakes(paths, camera_id=None):
    """Return two declarations of one ID without fingerprints, 35 s apart."""
    files = [DeclaredFile(path.name) for path in paths]
    return [
        Declaration(create_key("image"), Exposure(time.time() - age_s), files, camera_id=camera_id)
        for age_s in (3600, 3565)
    ]


async def test_journal_of_a_readout_host_does_not_mix_a_retake(tiny_cluster, tmp_path):
    async with (
        open_camera(tiny_cluster, tmp_path) as (camera, paths),
        AsyncIngestClient(camera.config, tmp_path / "host") as host,
    ):
        retaken_paths = SKY.write_exposure(tmp_path / "other", 1).paths
        for declaration, files in zip(create_retakes(paths), (paths, retaken_paths), strict=True):
            await host.upload_files(await camera.declare_object(declaration), files[:-1])
        with pytest.raises(ConflictError, match="another camera or exposure"):
            await host.ingest_image(retaken_paths[-1:], "image")


async def test_late_file_joins_the_sealed_retake_that_it_names(tiny_cluster, tmp_path):
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        first, retake = create_retakes(paths, "camera")
        await camera.declare_object(first)
        await camera.upload_files(await camera.declare_object(retake), paths[:-1])
    async with AsyncIngestClient(camera.config, camera.journal.path.parent) as restarted:
        handle = (await restarted.abandon_files(await restarted.declare_object(retake))).handle
        await restarted.wait_for_milestone(handle, Milestone.SAVED, timeout_s=TIMEOUT_S)
        with pytest.raises(ConflictError, match=f"--submission {handle.submission_id.hex()}"):
            await restarted.ingest_image(paths[-1:], "image", resubmit=True, timeout_s=TIMEOUT_S)
        status = await restarted.ingest_image(
            paths[-1:], "image", submission_id=handle.submission_id, timeout_s=TIMEOUT_S
        )
        assert not status.missing_files and not status.abandoned_files


async def test_each_file_and_version_of_a_keyed_image_is_saved_and_fetched(tiny_cluster, tmp_path):
    async def deliver_file(name, path):
        (file,) = create_declaration(key, [path]).files
        file = replace(file, name=name, digest=blake3(path.read_bytes()).digest())
        declaration = Declaration(key, replace(exposure, key="key"), [file])
        return await camera.deliver_files(declaration, {name: path}, timeout_s=TIMEOUT_S)

    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        key, version_path = create_key("image"), SKY.write_exposure(tmp_path / "other", 1).paths[0]
        exposure = create_declaration(key, paths).exposure
        handles = await asyncio.gather(*(deliver_file(path.name, path) for path in paths[:-1]))
        assert (await camera.abandon_files(handles[0])).abandoned_files == [f"unnamed/{len(paths)}"]
        handles.append(await deliver_file(paths[0].name, version_path))
        await asyncio.gather(*(camera.wait_for_files(handle, timeout_s=TIMEOUT_S) for handle in handles))
    async with AsyncOperatorClient(tiny_cluster.config) as operator:
        await download_object(operator, key, directory := tmp_path / "fetched")
    assert read_contents(directory.glob("*.fits*")) == read_contents(paths[:-1])
    assert [path.read_bytes() for path in directory.glob("versions/*/*")] == [version_path.read_bytes()]
