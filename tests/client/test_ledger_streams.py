"""The client's streams to the summit's ledgers, against scripted ledgers."""

import asyncio
import itertools
import math
import os
import socket
import types
from functools import partial

import pytest
from msgspec.structs import replace

from polaris_relay.client.camera import retries
from polaris_relay.client.camera.journal import IngestJournal
from polaris_relay.client.camera.submission_handle import SubmissionHandle
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.ledger.ingest.space_grants import REQUEST_TIMEOUT_S
from polaris_relay.model.api import Milestone
from polaris_relay.model.errors import RetryableError
from polaris_relay.protocol.ingest_stream import RequestKind
from polaris_relay.runtime.blocking_sockets import FrameSocket
from polaris_relay.runtime.encryption import create_codecs, create_stream_secret
from polaris_relay.runtime.framing import MAX_PAYLOAD_BYTES
from polaris_relay.runtime.message_stream import MessageStream
from tests.client.test_ingest import KEY, RELAYS, ScriptedSummit, read_contents
from tests.client.test_running_camera import cancel_tasks, write_files
from tests.polling import wait_until

SIBLING = "summit-ledger-1"


@pytest.fixture
def config(config, node_sockets, tmp_path):
    """Adds a second summit ledger, at the address of an unused gateway."""
    node_sockets[SIBLING] = node_sockets["main-gateway-0"]
    sibling = replace(config.nodes["summit-ledger"], http_port=node_sockets[SIBLING].getsockname()[1])
    settings = replace(config.settings, credentials_directory=str(tmp_path / "two-ledgers"))
    config = replace(config, nodes=config.nodes | {SIBLING: sibling}, settings=settings)
    create_credentials(config)
    return config


@pytest.fixture
async def ledgers(serve_node, serve_relay):
    """They share their state, and record their own waits and streams."""
    first, sibling = ScriptedSummit(), ScriptedSummit()
    sibling.declarations, sibling.contents = first.declarations, first.contents
    await serve_node("summit-ledger", first.routes)
    await serve_node(SIBLING, sibling.routes)
    await serve_relay(RELAYS[0], first.store_file, first.get_incarnation)
    return first, sibling


@pytest.fixture
async def client(config, tmp_path):
    async with AsyncIngestClient(config, tmp_path / "journal") as client:
        yield client


async def test_image_costs_one_ledger_three_requests(client, ledgers, tmp_path, monkeypatch):
    def record_request(handle_request, request):
        kinds.append(request.kind)
        return handle_request(request)

    for module in ("summit", "wait_sessions"):
        monkeypatch.setattr(f"polaris_relay.client.camera.{module}.HEDGE_DELAY_S", 600.0)
    monkeypatch.setattr("polaris_relay.client.camera.upload_guard.HEALTH_CHECK_INTERVAL_S", 600.0)
    kinds, (first, sibling) = [], ledgers
    first.handle_request = partial(record_request, first.handle_request)
    first.milestones = [Milestone.HELD, Milestone.SAVED]
    await client.ingest_image(write_files(tmp_path, "file"), "image-1", wait=Milestone.SAVED)
    await client.finish_background_work()
    assert kinds == [RequestKind.INCARNATION, RequestKind.DECLARATION, RequestKind.WAIT]
    assert (len(first.streams), len(sibling.streams)) == (1, 0)


async def test_wait_that_one_ledger_never_ends_goes_to_the_other(client, ledgers, tmp_path, monkeypatch):
    monkeypatch.setattr("polaris_relay.client.camera.summit.HEDGE_DELAY_S", 600.0)
    ledgers[0].create_update = lambda wait: None
    paths = write_files(tmp_path, "file")
    status = await client.ingest_image(paths, "image-1", timeout_s=30)
    assert status.digests.keys() == read_contents(paths).keys() and ledgers[0].waits


async def test_wait_is_sent_again_on_a_new_stream(client, ledgers):
    handle = SubmissionHandle(replace(KEY, object_id="pending"), b"id")
    waiting = asyncio.create_task(client.wait_for_milestone(handle, Milestone.SAVED))
    await wait_until(lambda: all(ledger.waits for ledger in ledgers))
    ledgers[0].streams[0].close()
    await wait_until(lambda: len(ledgers[0].waits) == 2)
    assert len(ledgers[1].waits) == 1 and not waiting.done()
    await cancel_tasks(waiting)


async def test_wait_fails_when_every_ledger_has_become_silent(client, ledgers, monkeypatch):
    for name in ("_TICK_INTERVAL_S", "_MIN_PROBE_INTERVAL_S", "DEFAULT_TIMEOUT_S"):
        monkeypatch.setattr(f"polaris_relay.client.camera.ledger_stream.{name}", 0.01)
    monkeypatch.setattr("polaris_relay.client.camera.retries.FAILURE_TIMEOUT_S", 0.0)
    await client.open_connections()
    for ledger in ledgers:
        ledger.is_silent = True
    with pytest.raises(RetryableError, match="unreachable: timeout"):
        await client.wait_for_milestone(SubmissionHandle(KEY, b"id"), Milestone.SAVED)


async def test_messages_keep_their_boundaries_up_to_the_size_limit():
    secret, received, is_closed = create_stream_secret(), [], asyncio.Event()
    sender, receiver = streams = [
        MessageStream(
            FrameSocket(connection, *create_codecs(secret, is_dialer=is_dialer)),
            2 * MAX_PAYLOAD_BYTES,
            received.append,
            is_closed.set,
        )
        for connection, is_dialer in zip(socket.socketpair(), (True, False), strict=True)
    ]
    await asyncio.gather(*(stream.start() for stream in streams))
    messages = [os.urandom(size) for size in (0, 1, MAX_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES + 1, 5)]
    for message in (*messages, bytes(2 * MAX_PAYLOAD_BYTES + 1)):
        sender.send_message(message)
    await is_closed.wait()
    assert received == messages
    sender.close()
    receiver.close()


async def test_overlapping_journal_writes_share_a_transaction_and_keep_the_first_token(tmp_path):
    journal, statements = IngestJournal(tmp_path / "journal.sqlite"), []
    journal._database.set_trace_callback(statements.append)
    writes = [partial(journal.record_token, f"image-{index % 10}", bytes([index])) for index in range(20)]
    tokens = await asyncio.gather(*map(journal.run_write, writes))
    assert tokens == [bytes([index % 10]) for index in range(20)] and statements.count("COMMIT") == 1
    journal.close()


async def test_retries_become_rarer_while_a_failure_lasts(monkeypatch):
    """K534."""

    async def advance_clock(delay_s):
        clock.now += delay_s

    async def fail_for_ten_minutes():
        attempt_times.append(clock.now)
        if clock.now < 600:
            raise RetryableError("the disk is full")

    clock, attempt_times = types.SimpleNamespace(now=0.0, monotonic=lambda: clock.now), []
    monkeypatch.setattr(retries, "time", clock)
    monkeypatch.setattr(retries, "asyncio", types.SimpleNamespace(sleep=advance_clock))
    await retries.Retries(KEY, math.inf).retry_operation(fail_for_ten_minutes)
    delays_s = {start: stop - start for start, stop in itertools.pairwise(attempt_times)}
    assert max(delay_s for start, delay_s in delays_s.items() if start < 5) == pytest.approx(0.25)
    assert len(attempt_times) < 300 and max(delays_s.values()) < REQUEST_TIMEOUT_S
