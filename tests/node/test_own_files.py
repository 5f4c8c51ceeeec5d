"""On real node processes, a milestone describes the files of the client that waits for it."""

import asyncio
import contextlib
import time
from unittest.mock import AsyncMock

import pytest
from blake3 import blake3
from msgspec.structs import replace

from polaris_relay.client.connections import ConnectionPool, Request
from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.own_files import list_sealed_files
from polaris_relay.client.upload import FileUploader
from polaris_relay.model.api import (
    DIGEST_HEADER,
    TICKET_HEADER,
    Declaration,
    DeclaredFile,
    Milestone,
    ObjectStatus,
    SummitIdentity,
    UploadPlan,
)
from polaris_relay.model.errors import ConflictError, InvalidInputError, PolarisError, RetryableError
from polaris_relay.model.manifest import Exposure, FileEntry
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
        self.ledger = "summit-ledger"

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

    async def repeat_declaration(self, query=""):
        request = Request.with_json("POST", "/v1/declarations" + query, self.declaration)
        plan = await self.request_json(request, UploadPlan)
        self.uploads = {upload.name: upload for upload in plan.uploads}

    def get_content(self, name):
        return (name + self.camera_id * name.endswith(".fits")).encode()

    async def upload_files(self, names):
        for name in names:
            content = self.get_content(name)
            headers = {TICKET_HEADER: self.uploads[name].ticket, DIGEST_HEADER: blake3(content).hexdigest()}
            request = Request("PUT", "/v1/files", headers=headers, body=content)
            await self.pool.send_request(self.uploads[name].relays[0], request)

    async def request_saved_status(self, **query):
        request = Request("GET", f"/v1/objects/{self.key}", {"wait": "saved", **query}, timeout_s=TIMEOUT_S)
        return await self.request_json(request, ObjectStatus)

    async def wait_until_saved(self, **query):
        status = await self.request_saved_status(**query)
        assert Milestone.SAVED in status.milestones
        return status

    async def request_json(self, request, reply_type):
        return await self.pool.request_json(self.ledger, request, reply_type)


async def test_http_camera_that_loses_the_id_gets_an_error_before_any_milestone(tiny_cluster, tmp_path):
    async def start_race(image_id, loser_names, **fields):
        winner, loser = (HttpCamera(pool, image_id, camera_id) for camera_id in ("winner", "loser"))
        await winner.declare_image()
        await loser.declare_image(**fields)
        await loser.upload_files(loser_names)
        return winner, loser

    async with open_camera(tiny_cluster, tmp_path):
        with contextlib.closing(ConnectionPool(tiny_cluster.config, "ingest")) as pool:
            for last_name in NAMES[1:]:
                winner, loser = await start_race(last_name, set(NAMES) - {last_name})
                await winner.upload_files(NAMES)
                with pytest.raises((ConflictError, RetryableError)):
                    await loser.upload_files([last_name])

            winner, loser = await start_race("single-host", NAMES[:1], is_single_host=True)
            await winner.upload_files(NAMES)
            await winner.wait_until_saved()
            with pytest.raises(ConflictError):
                await loser.repeat_declaration()

            winner, loser = await start_race("waiting-host", NAMES[:1])
            waiting = asyncio.create_task(loser.wait_until_saved())
            await winner.upload_files(NAMES)
            with pytest.raises(RetryableError, match="repeat the declaration"):
                await waiting
            status = await winner.wait_until_saved(compares_digests=1)
            await winner.repeat_declaration()
            stored_files = {upload.stored for upload in winner.uploads.values()}
            assert stored_files == list_sealed_files(status)
            assert {file.digest for file in stored_files} == {
                blake3(winner.get_content(name)).digest() for name in NAMES
            }
            # Without `compares_digests`, the two cameras send the same request.
            for camera in (loser, winner):
                with pytest.raises(RetryableError, match="repeat the declaration"):
                    await camera.wait_until_saved()
            with pytest.raises(ConflictError):
                await loser.repeat_declaration()


async def test_ledger_without_its_siblings_serves_only_clients_that_compare_digests(start_cluster, tmp_path):
    cluster = await start_cluster(ledgers_per_site=3)
    async with open_camera(cluster, tmp_path):
        with contextlib.closing(ConnectionPool(cluster.config, "ingest")) as pool:
            first, second = (HttpCamera(pool, image_id, "camera") for image_id in ("first", "second"))
            _, *siblings = cluster.config.list_ledgers("summit")
            await cluster.kill_nodes(siblings[0])
            await first.declare_image()
            await first.upload_files(NAMES)
            await first.wait_until_saved()
            await first.wait_until_saved(timeout_s=0)

            await cluster.kill_nodes(siblings[1])
            with pytest.raises(RetryableError, match="no other summit ledger"):
                await second.declare_image()
            await second.repeat_declaration("?compares_digests=1")
            await second.upload_files(NAMES)
            await second.wait_until_saved(compares_digests=1)
            with pytest.raises(RetryableError, match="no other summit ledger"):
                await second.wait_until_saved(timeout_s=0)


async def test_abandoned_file_that_only_one_summit_host_knows_is_not_acknowledged(start_cluster, tmp_path):
    cluster = await start_cluster(ledgers_per_site=3)
    async with open_camera(cluster, tmp_path) as (client, _):
        with contextlib.closing(ConnectionPool(cluster.config, "ingest")) as pool:
            camera = HttpCamera(pool, "image", "camera")
            await camera.declare_image()
            await camera.upload_files(NAMES[1:])
            await client.abandon_files("image", force=True)
            await camera.wait_until_saved()

            # When they return without the third host, the siblings report the image as saved.
            for sibling in cluster.config.list_ledgers("summit")[1:]:
                await cluster.kill_nodes(sibling)
            with pytest.raises(RetryableError):
                await camera.upload_files(NAMES[:1])
            with pytest.raises(RetryableError, match="no other summit ledger"):
                await camera.repeat_declaration()


async def test_resumed_ledger_does_not_report_an_image_with_an_added_file_as_saved(start_cluster, tmp_path):
    cluster = await start_cluster(ledgers_per_site=3)
    async with open_camera(cluster, tmp_path):
        with contextlib.closing(ConnectionPool(cluster.config, "ingest")) as pool:
            camera, host = (HttpCamera(pool, "image", "camera") for _ in range(2))
            host.ledger = cluster.config.list_ledgers("summit")[-1]
            await camera.declare_image()
            await camera.upload_files(NAMES)
            await wait_for_batch(cluster, "image")
            await host.wait_until_saved()

            await cluster.pause_nodes(host.ledger)
            await asyncio.sleep(1.05 * cluster.config.settings.link_timeout_s)  # Its peers disconnect.
            camera.declaration = replace(camera.declaration, files=[DeclaredFile("c.fits")], adds_files=True)
            await camera.repeat_declaration()
            waiting = asyncio.create_task(host.request_saved_status(timeout_s=0))
            await cluster.resume_nodes(host.ledger)
            with contextlib.suppress(RetryableError):
                assert (await waiting).milestones == []


async def test_losing_http_host_that_waits_right_after_the_winners_declaration_gets_an_error(
    tiny_cluster, tmp_path
):
    async with open_camera(tiny_cluster, tmp_path):
        with contextlib.closing(ConnectionPool(tiny_cluster.config, "ingest")) as pool:
            winner, loser = (HttpCamera(pool, "image", camera_id) for camera_id in ("winner", "loser"))
            for camera, names in ((loser, NAMES[:1]), (winner, NAMES)):
                await camera.declare_image()
                await camera.upload_files(names)
            with contextlib.suppress(RetryableError):
                await winner.wait_until_saved()
            await winner.repeat_declaration()
            with pytest.raises((ConflictError, RetryableError)):
                await loser.wait_until_saved()


async def test_coordinator_that_reuses_an_id_at_once_is_not_told_saved(tiny_cluster, tmp_path):
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        files = [DeclaredFile(path.name) for path in paths]
        for image_id, camera_id in (("journal-id", None), ("explicit-id", "camera")):
            key = create_key(image_id)
            first, second = (
                Declaration(key, Exposure(time.time() + offset_s), files, camera_id=camera_id)
                for offset_s in (-1, 0)
            )
            await camera.upload_files(await camera.declare_object(first), paths)
            await camera.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)
            with pytest.raises(ConflictError, match="another camera or exposure"):
                await camera.declare_object(second)
            with pytest.raises(ConflictError, match="another camera or exposure"):
                await camera.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)
            async with AsyncIngestClient(tiny_cluster.config, tmp_path / "journal") as restarted:
                if camera_id is None:
                    with pytest.raises(ConflictError, match="another camera or exposure"):
                        await restarted.declare_object(second)
                else:
                    await restarted.declare_object(second)
                with pytest.raises(ConflictError, match="readout_time" if camera_id else "another camera"):
                    await restarted.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)
            await camera.declare_object(first)
            await camera.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)
            with pytest.raises(ConflictError, match="is_calibration=False"):
                await camera.ingest_image(paths, image_id, is_calibration=True)


async def test_wait_after_an_unanswered_declaration_is_not_told_saved(tiny_cluster, tmp_path, monkeypatch):
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        key, files = create_key("image"), [DeclaredFile(path.name) for path in paths]
        first, second = (
            Declaration(key, Exposure(time.time() + offset_s), files, camera_id="camera")
            for offset_s in (-1, 0)
        )
        await camera.upload_files(await camera.declare_object(first), paths)
        await camera.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)
        for method in ("_request_plan", "_fetch_token"):
            async with AsyncIngestClient(tiny_cluster.config, tmp_path / "journal") as restarted:
                with monkeypatch.context() as patch, pytest.raises(RetryableError):
                    patch.setattr(restarted, method, AsyncMock(side_effect=RetryableError("no reply")))
                    await restarted.declare_object(second, timeout_s=0.2)
                with pytest.raises(ConflictError):
                    await restarted.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)
                await restarted.declare_object(first)
                await restarted.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)


async def test_wait_after_unreadable_or_refused_files_is_not_told_saved(tiny_cluster, tmp_path):
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        key, other_paths = create_key("image"), SKY.write_exposure(tmp_path / "other", 1).paths
        files = [DeclaredFile(path.name) for path in paths]
        declaration = await camera.declare_object(Declaration(key, Exposure(time.time()), files))
        await camera.upload_files(declaration, paths)
        await camera.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)
        absent_path = tmp_path / "absent.json"
        calls = [
            (InvalidInputError, lambda client: client.ingest_image([*other_paths, absent_path], "image")),
            (
                InvalidInputError,
                lambda client: client.ingest_image(other_paths, "image", reference_id="a b/"),
            ),
            (ConflictError, lambda client: client.upload_files(declaration, other_paths)),
        ]
        for index, (expected_error, call) in enumerate(calls):
            async with AsyncIngestClient(tiny_cluster.config, tmp_path / f"journal-{index}") as client:
                with pytest.raises(expected_error):
                    await call(client)
                with pytest.raises(ConflictError):
                    await client.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)
                await client.upload_files(declaration, paths)
                await client.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)


async def test_wait_after_a_failed_submission_is_not_told_saved(tiny_cluster, tmp_path, monkeypatch):
    async def fail_call(client, method, call):
        with monkeypatch.context() as patch, pytest.raises(RetryableError):
            patch.setattr(client, method, AsyncMock(side_effect=RetryableError("no reply")))
            await call()

    async def assert_conflict(client):
        with pytest.raises(ConflictError):
            await client.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)

    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        key, other_paths = create_key("image"), SKY.write_exposure(tmp_path / "other", 1).paths
        # A call that fails only in its own wait has stored its files.
        await fail_call(camera, "_poll_milestone", lambda: camera.ingest_image(paths, "image", timeout_s=5))
        await camera.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)
        await fail_call(
            camera, "_request_plan", lambda: camera.ingest_image(other_paths, "image", timeout_s=0.2)
        )
        await assert_conflict(camera)
        await camera.ingest_image(paths, "image")
        await camera.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)
        with pytest.raises(ConflictError):
            await camera.ingest_image(other_paths, "image")
        await assert_conflict(camera)
        async with AsyncIngestClient(tiny_cluster.config, tmp_path / "host-journal") as host:
            retake = create_declaration(key, other_paths)
            await fail_call(
                host, "_request_plan", lambda: host.upload_files(retake, other_paths, timeout_s=0.2)
            )
            await assert_conflict(host)


async def test_readout_host_of_the_losing_camera_is_not_told_saved(tiny_cluster, tmp_path):
    async with (
        open_camera(tiny_cluster, tmp_path) as (camera, paths),
        AsyncIngestClient(tiny_cluster.config, tmp_path / "coordinator") as coordinator,
        AsyncIngestClient(tiny_cluster.config, tmp_path / "host") as host,
    ):
        key, other_paths = create_key("image"), SKY.write_exposure(tmp_path / "other", 1).paths
        winner = await camera.declare_object(create_declaration(key, paths))
        loser = await coordinator.declare_object(create_declaration(key, other_paths))
        await host.upload_files(loser, other_paths[:1])
        await camera.upload_files(winner, paths)
        with pytest.raises(ConflictError):
            await host.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)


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
    await client.upload_files(await client.declare_object(declaration), paths[:file_count])


async def test_abandonment_does_not_apply_to_another_cameras_exposure(tiny_cluster, tmp_path):
    async with (
        open_camera(tiny_cluster, tmp_path) as (camera, paths),
        AsyncIngestClient(tiny_cluster.config, tmp_path / "coordinator") as other,
    ):
        await upload_partial_exposure(camera, paths, 2, 3600)
        await upload_partial_exposure(other, SKY.write_exposure(tmp_path / "other", 1).paths, 1, 3600)
        await other.abandon_files("image")
        with pytest.raises((ConflictError, RetryableError)):
            status = await camera.wait_for_milestone(create_key("image"), Milestone.HELD, timeout_s=5)
            assert not status.abandoned_files


async def test_restarted_coordinator_of_the_losing_exposure_is_not_told_saved(tiny_cluster, tmp_path):
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        async with AsyncIngestClient(tiny_cluster.config, tmp_path / "coordinator") as loser:
            await upload_partial_exposure(loser, SKY.write_exposure(tmp_path / "other", 1).paths, 1, 3600)
        await upload_partial_exposure(camera, paths, len(paths), 3600)
        async with AsyncIngestClient(tiny_cluster.config, tmp_path / "coordinator") as restarted:
            with pytest.raises(ConflictError):
                await restarted.wait_for_milestone(create_key("image"), Milestone.SAVED, timeout_s=TIMEOUT_S)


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
            await camera.upload_files(await camera.declare_object(second), retaken_paths[:-1])
            await camera.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)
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


async def test_restarted_coordinator_repeats_the_declaration_of_its_retake(tiny_cluster, tmp_path):
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        first, retake = create_retakes(paths, "camera")
        await camera.declare_object(first)
        await camera.upload_files(await camera.declare_object(retake), paths)
        await camera.wait_for_milestone(retake.object_key, Milestone.SAVED, timeout_s=TIMEOUT_S)
        async with AsyncIngestClient(camera.config, camera.journal.path.parent) as restarted:
            await restarted.declare_object(retake)
            status = await restarted.wait_for_milestone(
                retake.object_key, Milestone.SAVED, timeout_s=TIMEOUT_S
            )
        assert status.summary.saved


async def test_resubmitted_file_joins_a_sealed_retake(tiny_cluster, tmp_path):
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        first, retake = create_retakes(paths)
        await camera.declare_object(first)
        await camera.upload_files(await camera.declare_object(retake), paths[:-1])
        await camera.abandon_files("image")
        await camera.wait_for_milestone(retake.object_key, Milestone.SAVED, timeout_s=TIMEOUT_S)
        status = await camera.ingest_image(paths[-1:], "image", resubmit=True, timeout_s=TIMEOUT_S)
        assert not status.missing_files and not status.abandoned_files


async def test_wait_after_a_submission_covers_the_submitted_files(tiny_cluster, tmp_path, monkeypatch):
    async def submit_without_summit(files):
        """The summit holds `files`, and then loses them with its disks."""

        async def read_files(declaration, uploader):
            for file in uploader._files.values():
                file.compute_digest()
            entries = tuple(FileEntry(file, 0) for file in uploader.list_file_keys())
            manifests = [replace(first_status.manifests[0], entries=entries)]
            held_status = replace(first_status, milestones=[Milestone.HELD], manifests=manifests)
            patch.setattr(camera, "_poll_milestone", AsyncMock(return_value=held_status))

        with monkeypatch.context() as patch:
            patch.setattr(camera, "_upload_declared_files", read_files)
            await camera.ingest_image(files, "image")

    async def wait_until_saved(timeout_s=TIMEOUT_S):
        await camera.wait_for_milestone(create_key("image"), Milestone.SAVED, timeout_s=timeout_s)

    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        other_paths = SKY.write_exposure(tmp_path / "other", 1).paths
        first_status = await camera.ingest_image(paths[:-1], "image", wait=Milestone.SAVED)
        await submit_without_summit(paths)
        with pytest.raises(RetryableError):
            await wait_until_saved(1)
        await camera.ingest_image(paths, "image")
        await wait_until_saved()

        await submit_without_summit(other_paths)
        with pytest.raises(ConflictError, match="other bytes"):
            await wait_until_saved()


async def test_abandonment_after_a_failed_submission_permits_a_wait_only_for_its_files(
    tiny_cluster, tmp_path, monkeypatch
):
    async def fail_and_abandon(files, method, replacement):
        with monkeypatch.context() as patch, pytest.raises(OSError):
            patch.setattr(*method, replacement)
            await camera.ingest_image(files, "image")
        await camera.abandon_files("image")
        return await camera.wait_for_milestone(create_key("image"), Milestone.SAVED, timeout_s=TIMEOUT_S)

    async def upload_first_file(uploader, uploads):
        await upload_files(uploader, uploads[:1])
        while not (await camera.get_object_status(create_key("image"))).unsealed_files:
            await asyncio.sleep(0.05)
        raise OSError

    upload_files = FileUploader.upload_files
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        status = await fail_and_abandon(paths, (FileUploader, "upload_files"), upload_first_file)
        assert len(status.abandoned_files) == len(paths) - 1
        other_paths = SKY.write_exposure(tmp_path / "other", 1).paths
        with pytest.raises(ConflictError):
            await fail_and_abandon(other_paths, (camera, "_request_plan"), AsyncMock(side_effect=OSError))


async def test_milestone_from_a_ledger_that_missed_a_declared_file_is_not_accepted(
    tiny_cluster, tmp_path, monkeypatch
):
    async with open_camera(tiny_cluster, tmp_path) as (camera, paths):
        key = create_key("image")
        stale_status = await camera.ingest_image(paths[:-1], "image", wait=Milestone.SAVED)
        addition = Declaration(
            key, stale_status.summary.exposure, [DeclaredFile(paths[-1].name)], adds_files=True
        )
        await camera.declare_object(addition)
        with monkeypatch.context() as patch:
            replies = [stale_status, OSError("second poll")] * 2
            patch.setattr(camera, "_poll_milestone", AsyncMock(side_effect=replies))
            with pytest.raises(OSError, match="second poll"):
                await camera.wait_for_milestone(key, Milestone.SAVED)
            with pytest.raises(OSError, match="second poll"):
                await camera.ingest_image(paths[:1], "image", wait=Milestone.SAVED)
        await camera.abandon_files("image")
        await camera.wait_for_milestone(key, Milestone.SAVED, timeout_s=TIMEOUT_S)
