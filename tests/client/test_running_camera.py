"""An ingest client that stays open while the summit changes, or while a backlog builds up."""

import asyncio
import time

import pytest
from aiohttp import web
from msgspec.structs import replace

from polaris_relay.client.camera.submission_handle import SubmissionHandle
from polaris_relay.client.camera.upload import MAX_UPLOADS_PER_RELAY
from polaris_relay.client.declaration import create_declaration
from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.watch.heartbeat import send_heartbeats
from polaris_relay.config.file import load_config, write_config
from polaris_relay.model.api import Milestone
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.watchers import WATCHERS_PATH, WatcherProblems
from tests.client.fits_files import write_fits
from tests.client.test_ingest import KEY, RELAYS, ScriptedSummit, read_contents, upload_once
from tests.polling import wait_until


def write_files(directory, prefix, file_count=2):
    return [write_fits(directory / f"{prefix}{index}.fits") for index in range(file_count)]


async def cancel_tasks(*tasks):
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)


async def test_files_skip_a_relay_that_the_configuration_lacks(config, serve_node, serve_relay, tmp_path):
    summit, paths = ScriptedSummit(), write_files(tmp_path, "file")
    summit.rank_relays = lambda name: ["summit-relay-2", RELAYS[0]]
    await serve_node("summit-ledger", summit.routes)
    await serve_relay(RELAYS[0], summit.store_file, summit.get_incarnation)
    async with AsyncIngestClient(config, tmp_path / "journal") as client:
        await client.ingest_image(paths, "image-1")
    assert summit.contents == read_contents(paths)


async def test_running_ingest_completes_once_its_bundle_lists_the_only_planned_relay(
    config, serve_node, serve_relay, tmp_path, monkeypatch
):
    def rank_relays(name):
        planned_names.append(name)
        return [RELAYS[1]]

    monkeypatch.setattr("polaris_relay.config.file.validate_config", lambda config: None)
    summit, paths, planned_names = ScriptedSummit(), write_files(tmp_path, "file"), []
    summit.rank_relays, config_path = rank_relays, tmp_path / "polaris.toml"
    await serve_node("summit-ledger", summit.routes)
    await serve_relay(RELAYS[1], summit.store_file, summit.get_incarnation)
    old_nodes = {name: node for name, node in config.nodes.items() if name != RELAYS[1]}
    write_config(replace(config, nodes=old_nodes), config_path)
    async with AsyncIngestClient(load_config(config_path), tmp_path / "journal") as client:
        ingest = asyncio.create_task(client.ingest_image(paths, "image-1"))
        await wait_until(lambda: ingest.done() or len(planned_names) > len(paths))
        assert not summit.contents
        write_config(config, config_path)
        await ingest
    assert summit.contents == read_contents(paths)


@pytest.mark.parametrize("old_name", ["summit-ledger", "summit-ledger-1"], ids=["moved", "added"])
async def test_client_and_heartbeat_follow_a_new_configuration(
    config, serve_node, serve_relay, tmp_path, monkeypatch, old_name
):
    async def record_heartbeat(request):
        heartbeats.append(request)
        return web.Response(status=204)

    monkeypatch.setattr("polaris_relay.config.file.validate_config", lambda config: None)
    summit, paths, heartbeats = ScriptedSummit(), write_files(tmp_path, "file"), []
    await serve_node("summit-ledger", [*summit.routes, web.put(WATCHERS_PATH, record_heartbeat)])
    await serve_relay(RELAYS[0], summit.store_file, summit.get_incarnation)
    old_nodes, config_path = dict(config.nodes), tmp_path / "polaris.toml"
    refusing_port = config.nodes["base-gateway-0"].http_port
    old_nodes[old_name] = replace(old_nodes.pop("summit-ledger"), http_port=refusing_port)
    write_config(replace(config, nodes=old_nodes), config_path)
    async with AsyncIngestClient(load_config(config_path), tmp_path / "journal") as client:
        heartbeat = asyncio.create_task(
            send_heartbeats(client.config, tmp_path, client.journal.path, WatcherProblems)
        )
        config_path.write_text("[partly written")
        await client.open_connections()
        write_config(config, config_path)
        await client.ingest_image(paths, "image-1")
        await wait_until(lambda: heartbeats)
        await cancel_tasks(heartbeat)
    assert summit.contents == read_contents(paths)


async def test_fresh_image_overtakes_one_that_has_become_late(
    config, serve_node, serve_relay, tmp_path, monkeypatch
):
    async def store_file(ticket, content, digest):
        started_names.append(ticket)
        if ticket.startswith("late"):
            await (has_passed_deadline if len(started_names) <= MAX_UPLOADS_PER_RELAY else is_released).wait()
        await summit.store_file(ticket, content, digest)

    def start_upload(paths, age_s):
        declaration = create_declaration(KEY, paths, readout_time=time.time() - age_s)
        return asyncio.create_task(upload_once(client, declaration, paths))

    monkeypatch.setattr("polaris_relay.client.camera.upload.MAX_BATCH_FILES", 1)
    monkeypatch.setattr(
        "polaris_relay.client.camera.delivery._is_fresh",
        lambda exposure, _: time.time() - exposure.readout_time < 1000 or not has_passed_deadline.is_set(),
    )
    summit, started_names = ScriptedSummit(), []
    has_passed_deadline, is_released = asyncio.Event(), asyncio.Event()
    await serve_node("summit-ledger", summit.routes)
    await serve_relay(RELAYS[0], store_file, summit.get_incarnation)
    async with AsyncIngestClient(config, tmp_path / "journal") as client:
        late = start_upload(write_files(tmp_path, "late", 3 * MAX_UPLOADS_PER_RELAY), 1000)
        await wait_until(lambda: len(started_names) == MAX_UPLOADS_PER_RELAY)
        has_passed_deadline.set()
        await asyncio.wait_for(start_upload(write_files(tmp_path, "fresh"), 0), 30)
        assert len(summit.contents) == MAX_UPLOADS_PER_RELAY + 2
        assert len(started_names) <= 2 * MAX_UPLOADS_PER_RELAY + 2
        is_released.set()
        await late


async def test_waiting_images_share_one_stream_and_are_sent_once(
    config, serve_node, serve_relay, tmp_path, monkeypatch
):
    monkeypatch.setattr("polaris_relay.client.connections._MAX_CONCURRENT_REQUESTS", 16)
    monkeypatch.setattr("polaris_relay.client.camera.ledger_stream._TICK_INTERVAL_S", 0.005)
    monkeypatch.setattr("polaris_relay.client.camera.ledger_stream._MIN_PROBE_INTERVAL_S", 0.001)
    summit = ScriptedSummit()
    await serve_node("summit-ledger", summit.routes)
    await serve_relay(RELAYS[0], summit.store_file, summit.get_incarnation)
    async with AsyncIngestClient(config, tmp_path / "journal") as client:
        handles = [SubmissionHandle(ObjectKey(ObjectKind.IMAGE, f"old-{n}"), b"id") for n in range(600)]
        waits = [asyncio.create_task(client.wait_for_milestone(item, Milestone.SAVED)) for item in handles]
        try:
            await wait_until(lambda: summit.probe_count > 5 and len(summit.waits) >= len(handles))
            assert (len(summit.waits), summit.declarations, len(summit.streams)) == (len(handles), [], 1)
            status = await client.ingest_image(write_files(tmp_path, "file"), "image-1", timeout_s=30)
        finally:
            await cancel_tasks(*waits)
    assert status.milestones == [Milestone.HELD]


async def test_burst_reads_few_headers_ahead_of_its_uploads_and_delays_no_other_instrument(
    config, tmp_path, monkeypatch
):
    started_ids, paths = [], write_files(tmp_path, "file")

    async def block_preparation(client, key, *arguments):
        started_ids.append(key.object_id)
        await asyncio.Event().wait()

    monkeypatch.setattr(AsyncIngestClient, "_prepare_declaration", block_preparation)
    async with AsyncIngestClient(config, tmp_path / "journal") as client:
        tasks = [
            asyncio.create_task(client.ingest_image(paths, f"late-{index}", readout_time=1e9))
            for index in range(100)
        ]
        await wait_until(lambda: len(started_ids) >= 24)
        tasks.append(asyncio.create_task(client.ingest_image(paths, "fresh")))
        tasks.append(
            asyncio.create_task(client.ingest_image(paths, "other", readout_time=1e9, instrument="B"))
        )
        await wait_until(lambda: {"fresh", "other"} <= set(started_ids))
        assert len(started_ids) == 26
        await cancel_tasks(*tasks)
