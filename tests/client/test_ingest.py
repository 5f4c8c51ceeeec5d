"""The ingest client against a scripted summit."""

import asyncio
import time
from collections import Counter
from functools import partial
from pathlib import Path
from unittest.mock import patch

import msgspec
import pytest
from aiohttp import web
from blake3 import blake3

from polaris_relay.client.camera.journal import get_journal_path
from polaris_relay.client.camera.upload import MAX_UPLOADS_PER_RELAY
from polaris_relay.client.camera.upload_guard import CLOSING_WATCH_DURATION_S, WATCH_DURATION_S
from polaris_relay.client.connections import ConnectionPool, Request
from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient, IngestClient
from polaris_relay.config.cluster import Settings
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.model import api
from polaris_relay.model.errors import (
    AuthenticationError,
    ConflictError,
    InvalidInputError,
    PolarisError,
    RetryableError,
)
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import FileEntry, ImageManifest
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.submissions import Wait, WaitState, WaitUpdate
from polaris_relay.node.http_server import detach_stream
from polaris_relay.protocol.ingest_stream import (
    INGEST_STREAM_PATH,
    RequestKind,
    StreamReply,
    encode_body,
    request_decoder,
)
from polaris_relay.runtime.http import create_json_response
from polaris_relay.runtime.message_stream import MessageStream
from tests.client.fits_files import write_fits
from tests.polling import wait_until

KEY = ObjectKey(ObjectKind.IMAGE, "image-1")
RELAYS = ["summit-relay-0", "summit-relay-1"]


class ScriptedSummit:
    def __init__(self) -> None:
        self.incarnation = b"first"
        self.declarations: list[api.Declaration] = []
        self.contents: dict[str, bytes] = {}
        self.before_status = lambda: None
        self.is_full = self.is_silent = False
        self.copies, self.milestones = {}, [api.Milestone.HELD]
        self.waiting_reason = "no link is up"
        self.rank_relays = lambda name: RELAYS
        self.waits, self.probe_count, self.streams = [], 0, []
        self.routes = [
            web.get(INGEST_STREAM_PATH, self.get_incarnation),
            web.post(INGEST_STREAM_PATH, self.start_stream),
            web.get("/healthz", self.get_incarnation),
            web.get("/v1/objects/image/image-1", self.get_status),
        ]

    def get_file_keys(self) -> dict[str, FileKey]:
        return {
            name: FileKey(KEY, name, len(data), blake3(data).digest()) for name, data in self.contents.items()
        }

    def lose_disk(self) -> None:
        self.incarnation, self.contents, self.before_status = b"second", {}, lambda: None

    async def get_incarnation(self, request):
        return create_json_response(api.SummitIdentity(self.incarnation, 0.0))

    def declare_object(self, declaration):
        self.declarations.append(declaration)
        stored, names = self.get_file_keys(), [file.name for file in self.declarations[-1].files]
        uploads = [
            api.Upload(name, name, self.rank_relays(name), stored.get(name), name not in stored)
            for name in names
        ]
        return api.UploadPlan(uploads, b"submission")

    async def store_file(self, ticket, content, digest):
        if self.is_full:
            raise RetryableError("the disk is full")
        assert digest == blake3(content).hexdigest()
        self.contents[ticket] = content

    async def start_stream(self, request):
        def handle_message(message):
            requests = request_decoder.decode(message)
            self.probe_count += not requests
            results = ((item.number, self.handle_request(item)) for item in requests if not self.is_silent)
            replies = [StreamReply(number, 200, encode_body(result)) for number, result in results if result]
            if not self.is_silent:
                stream.send_message(msgspec.json.encode(replies))

        async def start_stream():
            await stream.start()
            stream.send_message(b"[]")

        stream = MessageStream(await detach_stream(request), 2**24, handle_message, lambda: None)
        self.streams.append(stream)
        await asyncio.shield(start_stream())
        return web.Response()

    def handle_request(self, request):
        """A wait lists the stored files once all declared ones are there, whatever files it names."""
        if request.kind is RequestKind.INCARNATION:
            return api.SummitIdentity(self.incarnation, 0.0)
        if request.kind is RequestKind.DECLARATION:
            return self.declare_object(msgspec.json.decode(request.body, type=api.Declaration))
        if request.kind is RequestKind.WAIT:
            self.waits.append(wait := msgspec.json.decode(request.body, type=Wait))
            return self.create_update(wait) if wait.object_key == KEY else None
        return None

    def create_update(self, wait):
        self.before_status()
        if (status := self.create_status()) is None:
            return WaitUpdate(WaitState.DECLARE_AGAIN)
        files = [(file.name, file.digest) for file in self.get_file_keys().values()]
        is_reached = wait.milestone in status.milestones
        return WaitUpdate(WaitState.REACHED if is_reached else WaitState.PENDING, files, [], status)

    async def get_status(self, request):
        status = self.create_status()
        return create_json_response(status or api.ErrorBody("unknown image"), 200 if status else 404)

    def create_status(self):
        exposure, files = self.declarations[-1].exposure, self.declarations[-1].files
        if len(self.contents) < len(files):
            return None
        entries = tuple(FileEntry(file, 0) for file in self.get_file_keys().values())
        manifest = ImageManifest(
            sequence=SequenceNumber(1, 0), object_key=KEY, exposure=exposure, entries=entries
        )
        summary = api.ObjectSummary(KEY, exposure, manifest.total_bytes, self.copies, False, None)
        return api.ObjectStatus("summit", summary, self.milestones, [manifest], [], self.waiting_reason)


@pytest.fixture
async def summit(serve_node, serve_relay) -> ScriptedSummit:
    """Relay 0, the first choice for every file, refuses connections unless a test serves it."""
    scripted = ScriptedSummit()
    await serve_node("summit-ledger", scripted.routes)
    scripted.relay = await serve_relay(RELAYS[1], scripted.store_file, scripted.get_incarnation)
    return scripted


@pytest.fixture
def unbatched_uploads(monkeypatch):
    """Each file takes an upload slot, as a large one does."""
    monkeypatch.setattr("polaris_relay.client.camera.upload.MAX_BATCH_FILES", 1)


@pytest.fixture
async def client(config, tmp_path):
    async with AsyncIngestClient(config, tmp_path / "journal") as ingest_client:
        yield ingest_client


@pytest.fixture
def paths(tmp_path) -> list[Path]:
    return [write_fits(tmp_path / "image" / f"{index}.fits", CCDNUM=index) for index in range(6)]


async def upload_once(client, declaration, paths):
    """Unlike `upload_files`, it does not wait until the scripted ledger lists the files."""
    await client.deliver_files(declaration, {path.name: path for path in paths})


def read_contents(paths: list[Path]) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in paths}


async def test_files_go_to_the_next_relay_when_the_first_is_dead(client, summit, paths):
    await client.ingest_image(paths, "image-1")
    assert summit.contents == read_contents(paths)


async def test_files_go_to_the_next_relay_when_the_first_is_paused(client, summit, paths, node_sockets):
    node_sockets["summit-relay-0"].listen()
    await client.ingest_image(paths, "image-1")
    assert summit.contents == read_contents(paths)


@pytest.mark.slow
@pytest.mark.parametrize("has_idle_sibling", [True, False])
@pytest.mark.usefixtures("unbatched_uploads")
async def test_slow_relay_loses_files_only_to_a_sibling_that_has_finished_a_share(
    client, summit, serve_relay, tmp_path, has_idle_sibling
):
    slow_names = []

    async def store_slowly(ticket, content, digest):
        slow_names.append(ticket)
        await asyncio.sleep(0.4)
        await summit.store_file(ticket, content, digest)

    await serve_relay(RELAYS[0], store_slowly, summit.get_incarnation)
    paths = [write_fits(tmp_path / "image" / f"{index}.fits", CCDNUM=index) for index in range(64)]
    summit.rank_relays = lambda name: RELAYS[::-1] if has_idle_sibling and name == "0.fits" else RELAYS
    await client.ingest_image(paths, "image-1")
    assert summit.contents == read_contents(paths)
    assert (len(slow_names) < len(paths) - 1) == has_idle_sibling


async def test_client_that_waits_for_a_milestone_holds_no_upload_stream(client, summit, paths, monkeypatch):
    monkeypatch.setattr("polaris_relay.client.camera.upload.STREAM_RELEASE_DELAY_S", 0.05)
    ingest = asyncio.create_task(client.ingest_image(paths, "image-1", wait=api.Milestone.SAVED))
    await wait_until(lambda: len(summit.contents) == len(paths) and not summit.relay._streams)
    assert not ingest.done()
    ingest.cancel()


async def test_retry_after_summit_disk_loss_uploads_again_with_the_original_token(client, summit, paths):
    summit.before_status = summit.lose_disk
    await client.ingest_image(paths, "image-1")
    assert summit.contents == read_contents(paths)
    assert [declaration.token for declaration in summit.declarations] == [b"first", b"first"]


async def test_token_outlives_the_client(config, tmp_path, summit, paths):
    def ingest_with_new_client():
        with IngestClient(config, tmp_path / "journal") as blocking_client:
            blocking_client.ingest_image(paths, "image-1")

    await asyncio.to_thread(ingest_with_new_client)
    summit.lose_disk()
    await asyncio.to_thread(ingest_with_new_client)
    assert [declaration.token for declaration in summit.declarations] == [b"first", b"first"]


async def test_resubmitted_image_never_gets_a_token(client, summit, paths):
    await client.ingest_image(paths, "image-1", resubmit=True)
    await client.ingest_image(paths, "image-1")
    assert [declaration.token for declaration in summit.declarations] == [None, None]


async def test_conflict_with_a_stored_file_is_reported_before_any_upload(client, summit, paths):
    summit.contents["5.fits"] = b"other"
    with pytest.raises(ConflictError, match=r"'5\.fits' with other bytes"):
        await client.ingest_image(paths, "image-1")
    assert summit.contents == {"5.fits": b"other"}


async def test_manifest_sealed_with_a_concurrent_clients_bytes_is_a_conflict(client, summit, paths):
    summit.before_status = lambda: summit.contents.update({"2.fits": b"other"})
    with pytest.raises(ConflictError, match=r"'2\.fits' with other bytes"):
        await client.ingest_image(paths, "image-1")


async def ingest_until_timeout(client, summit, paths, **options):
    """Let `timeout_s` expire after the first attempt has failed, however long that takes."""
    timeout, create_timeout, first_count = asyncio.timeout(None), asyncio.timeout, len(summit.declarations)
    wait_count = len(summit.waits)
    with patch("asyncio.timeout", lambda delay_s: timeout if delay_s == 1.5 else create_timeout(delay_s)):
        ingest = asyncio.create_task(client.ingest_image(paths, "image-1", timeout_s=1.5, **options))
        await wait_until(
            lambda: len(summit.declarations) >= first_count + 2 or len(summit.waits) > wait_count
        )
    timeout.reschedule(0)
    await ingest


async def test_timeout_names_the_last_obstacle(client, summit, paths):
    summit.is_full = True
    with pytest.raises(RetryableError, match="the disk is full"):
        await ingest_until_timeout(client, summit, paths)
    summit.is_full = False
    with pytest.raises(RetryableError, match="not saved yet: no link is up"):
        await ingest_until_timeout(client, summit, paths, wait=api.Milestone.SAVED)


async def test_timeout_without_an_obstacle_names_only_the_milestone(client, summit, paths):
    summit.waiting_reason = None
    with pytest.raises(RetryableError, match=r"not saved yet$"):
        await ingest_until_timeout(client, summit, paths, wait=api.Milestone.SAVED)


async def test_several_hosts_each_upload_a_subset(client, summit, paths):
    declaration = await client.declare_object(create_declaration(KEY, paths))
    await client.upload_files(declaration, paths[:2])
    assert summit.contents == read_contents(paths[:2])
    await client.upload_files(declaration, paths[2:])
    status = await client.wait_for_milestone(declaration, api.Milestone.HELD)
    assert len(status.manifests[0].entries) == len(paths)


async def test_file_without_its_required_digest_is_not_stored(client, summit, paths):
    declaration = await client.declare_object(create_declaration(KEY, paths))
    with pytest.raises(InvalidInputError, match="changed during ingest"):
        await client.upload_files(declaration, paths[:1], digests={paths[0].name: bytes(32)})
    assert not summit.contents


def test_journal_inside_a_summit_data_directory_is_refused(config):
    with pytest.raises(InvalidInputError, match="inside the data directory of summit-ledger"):
        AsyncIngestClient(config, Path(config.nodes["summit-ledger"].data_directory) / "journal")


def test_corrupt_journal_is_reported_and_not_replaced(config, tmp_path):
    (path := get_journal_path(config, tmp_path)).write_bytes(b"damaged" * 1000)
    with pytest.raises(PolarisError, match="--resubmit"):
        AsyncIngestClient(config, tmp_path)
    assert path.read_bytes() == b"damaged" * 1000


async def test_summit_with_a_certificate_of_another_authority_is_refused(config, summit, paths, tmp_path):
    other_config = msgspec.structs.replace(
        config, settings=Settings(credentials_directory=str(tmp_path / "other"))
    )
    create_credentials(other_config)
    async with AsyncIngestClient(other_config, tmp_path) as other_client:
        with pytest.raises(AuthenticationError, match="cannot verify the certificate of summit-ledger"):
            await other_client.ingest_image(paths, "image-1")


async def test_cancellation_closes_a_connection_that_is_stuck_in_its_handshake(config, node_sockets):
    accepted = asyncio.Queue()
    pool = ConnectionPool(config, "admin")
    async with await asyncio.start_server(
        lambda *streams: accepted.put(streams), sock=node_sockets["summit-ledger"]
    ):
        task = asyncio.create_task(pool.send_request("summit-ledger", Request("GET", "/", timeout_s=None)))
        reader, writer = await accepted.get()
        await reader.read(1)
        task.cancel()
        await reader.read()
        assert reader.at_eof()
        writer.close()
    pool.close()


@pytest.mark.parametrize(("second_age_s", "expected_group_count"), [(0, 1), (3600, 2)])
@pytest.mark.usefixtures("unbatched_uploads")
async def test_overlapping_images_share_upload_slots_and_one_health_check(
    client, summit, serve_relay, tmp_path, monkeypatch, second_age_s, expected_group_count
):
    # No timer may give up the blocked relay before the requests are counted.
    monkeypatch.setattr("polaris_relay.client.connections._SUBSTITUTION_DELAY_S", 600.0)
    monkeypatch.setattr("polaris_relay.client.camera.upload._STALL_TIMEOUT_S", 600.0)
    msgspec.structs.force_setattr(client.config.settings, "link_timeout_s", 600.0)
    request_counts, is_released = Counter(), asyncio.Event()

    async def block_request(method, *_):
        request_counts[method] += 1
        await is_released.wait()
        return web.Response(status=204)

    await serve_relay(RELAYS[0], partial(block_request, "PUT"), partial(block_request, "GET"))
    paths = [write_fits(tmp_path / f"{index}.fits") for index in range(MAX_UPLOADS_PER_RELAY)]
    declarations = [
        create_declaration(KEY, paths, readout_time=time.time() - age_s) for age_s in (0, second_age_s)
    ]
    uploads = asyncio.gather(*(upload_once(client, declaration, paths) for declaration in declarations))
    expected_counts = Counter(PUT=expected_group_count * MAX_UPLOADS_PER_RELAY, GET=1)
    async with asyncio.timeout(30):
        while not request_counts >= expected_counts:
            await asyncio.sleep(0.01)
    await asyncio.sleep(0.1)
    assert request_counts == expected_counts
    is_released.set()
    await uploads


@pytest.mark.usefixtures("unbatched_uploads")
async def test_science_image_overtakes_queued_calibration_frames(client, summit, serve_relay, tmp_path):
    names, is_released = [], asyncio.Event()

    async def record_upload(ticket, content, digest):
        names.append(ticket)
        await is_released.wait()

    await serve_relay(RELAYS[0], record_upload, summit.get_incarnation)
    summit.rank_relays = lambda name: RELAYS[:1]
    uploads = []
    for index, prefix in enumerate(["bias", "science"], 1):
        paths = [write_fits(tmp_path / f"{prefix}{n}.fits") for n in range(3 * MAX_UPLOADS_PER_RELAY)]
        declaration = create_declaration(KEY, paths, is_calibration=prefix == "bias")
        uploads.append(asyncio.create_task(upload_once(client, declaration, paths)))
        await wait_until(lambda count=index * MAX_UPLOADS_PER_RELAY: len(names) == count)
    is_released.set()
    await asyncio.gather(*uploads)
    is_science = [name.startswith("science") for name in names[MAX_UPLOADS_PER_RELAY:]]
    assert is_science == sorted(is_science, reverse=True)


@pytest.mark.usefixtures("unbatched_uploads")
async def test_files_of_a_relay_that_falls_silent_are_uploaded_again(client, summit, serve_relay, paths):
    accepted_names = []

    async def answer_two_uploads(ticket, content, digest):
        if len(accepted_names) == 2:
            await asyncio.Event().wait()
        accepted_names.append(ticket)

    async def ignore_health_check(request):
        await asyncio.Event().wait()

    await serve_relay(RELAYS[0], answer_two_uploads, ignore_health_check)
    await upload_once(client, create_declaration(KEY, paths), paths)
    assert len(accepted_names) == 2
    assert summit.contents == read_contents(paths)


async def test_files_of_a_relay_that_falls_silent_after_the_call_are_uploaded_again(
    client, summit, serve_relay, paths
):
    accepted_names = []

    async def accept_file(ticket, content, digest):
        accepted_names.append(ticket)

    async def check_health(request):
        if has_returned:
            await asyncio.Event().wait()
        return web.Response(status=204)

    has_returned = False
    await serve_relay(RELAYS[0], accept_file, check_health)
    await upload_once(client, create_declaration(KEY, paths), paths)
    has_returned = True
    assert len(accepted_names) == len(paths) and not summit.contents
    await wait_until(lambda: summit.contents == read_contents(paths))


@pytest.mark.parametrize("is_base_reachable", [True, False])
async def test_closing_client_watches_a_large_image_only_while_it_can_leave_the_summit(
    client, summit, serve_relay, paths, monkeypatch, is_base_reachable
):
    is_silent = False

    async def check_health(request):
        if is_silent:
            await asyncio.Event().wait()
        return web.Response(status=204)

    monkeypatch.setattr("polaris_relay.client.camera.upload_guard._MIN_FORWARDING_BYTES_PER_S", 1.0)
    base_state = api.CopyState.MISSING if is_base_reachable else api.CopyState.UNKNOWN
    summit.copies = {"summit": api.CopyState.HELD, "base": base_state}
    await serve_relay(RELAYS[0], summit.store_file, check_health)
    await client.ingest_image(paths, "image-1")
    closing = asyncio.create_task(client.finish_background_work())
    if is_base_reachable:
        await asyncio.sleep(2 * CLOSING_WATCH_DURATION_S)
        is_silent, summit.contents = True, {}
        await wait_until(lambda: summit.contents == read_contents(paths))
    await asyncio.wait_for(closing, WATCH_DURATION_S / 2)


async def test_failure_timeout_restarts_when_a_file_is_stored(
    client, summit, serve_relay, paths, monkeypatch
):
    async def store_one_file_per_attempt(ticket, content, digest):
        if len(summit.contents) >= len(summit.declarations):
            raise RetryableError("the connection was reset")
        await summit.store_file(ticket, content, digest)

    monkeypatch.setattr("polaris_relay.client.camera.retries.FAILURE_TIMEOUT_S", 0.0)
    await serve_relay(RELAYS[0], store_one_file_per_attempt, summit.get_incarnation)
    summit.rank_relays = lambda name: RELAYS[:1]
    await client.ingest_image(paths, "image-1")
    assert summit.contents == read_contents(paths)


async def test_milestone_of_a_ledger_that_missed_a_declared_file_is_not_accepted(client, summit, paths):
    declaration = await client.declare_object(create_declaration(KEY, paths))
    handle = await client.upload_files(declaration, paths[:-1])
    summit.declarations.append(create_declaration(KEY, paths[:-1]))
    waiting = asyncio.create_task(client.wait_for_milestone(handle, api.Milestone.HELD))
    await wait_until(lambda: len(summit.declarations[-1].files) == len(paths))
    assert not waiting.done()
    await client.upload_files(declaration, paths[-1:])
    assert len((await waiting).digests) == len(paths)


@pytest.mark.parametrize("submission", [KEY, "image-1", "undeclared"])
async def test_call_that_names_no_submission_is_refused(client, paths, submission):
    submission = create_declaration(KEY, paths) if submission == "undeclared" else submission
    with pytest.raises(InvalidInputError, match="pass the result of declare_object or upload_files"):
        await client.wait_for_milestone(submission, api.Milestone.SAVED)
    with pytest.raises(InvalidInputError, match="abandon_files needs a submission"):
        await client.abandon_files(submission)
