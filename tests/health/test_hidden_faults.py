"""Faults that leave every process running, or that later images could hide, in every display."""

import asyncio
import contextlib
import os
import signal
import time

import pytest_asyncio
from msgspec.structs import replace
from playwright.async_api import expect

from polaris_relay.client.declaration import create_declaration
from polaris_relay.dashboard import routes
from polaris_relay.dashboard.server import serve_dashboard
from polaris_relay.ledger.ingest.space_grants import REQUEST_TIMEOUT_S
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.node.upload_service import _REFUSAL_TTL_S
from polaris_relay.testbed.cluster_config import ClusterOptions
from tests.dashboard.browser import isolate_network, open_dashboard  # noqa: F401
from tests.gateway.session import list_processes
from tests.health.displays import retry_assertions
from tests.health.observatory import MARKS, run_observatory
from tests.references.survey import poll_until

pytestmark = MARKS

GATEWAYS = ["base-gateway-0", "main-gateway-0"]


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def shared_observatory(tmp_path_factory):
    def edit_config(config):
        relay = replace(config.nodes["summit-relay-0"], capacity_gb=0.05)
        settings = replace(config.settings, watchdog_timeout_s=3600)
        return replace(config, settings=settings, nodes=config.nodes | {"summit-relay-0": relay})

    options = ClusterOptions(
        profile="tiny", network="proxy", relays_per_site=1, worker_count=1, edit_config=edit_config
    )
    async with run_observatory(tmp_path_factory.mktemp("hidden"), options) as observatory:
        yield observatory


async def wait_for_batches(observatory):
    async def has_every_batch():
        sites = (await observatory.read_json("status"))["sites"].values()
        return len({site[key] for site in sites for key in ("batch_count", "image_count", "held_count")}) == 1

    await poll_until(has_every_batch)


async def test_failed_subtraction_outlasts_a_future_image_and_calibration_frames(observatory):
    await observatory.ingest_exposure(readout_time=time.time() + 3 * 3600)
    await wait_for_batches(observatory)
    image_id = await observatory.ingest_exposure(field="no-such-field")
    try:
        await observatory.wait_for_problems("subtraction_failed")
        await observatory.ingest_data_files(17, is_calibration=True)
        await wait_for_batches(observatory)
        await observatory.compare_displays("subtraction_failed")
    finally:
        await observatory.read_output("reprocess", image_id, "--reference-id", "sky")
    await wait_for_batches(observatory)
    status = await observatory.wait_for_problems()
    assert [site["second_copy_count"] for site in status["sites"].values()] == [0] * 4


async def test_failing_disk_of_a_gateway_is_named(observatory):
    path = observatory.cluster.list_data_directories(GATEWAYS[0])[0] / "batches"
    moved_path = path.rename(path.with_suffix(".moved"))
    path.touch()
    try:
        await observatory.ingest_exposure()
        status = await observatory.compare_displays("storage_failing")
        assert [problem["subject"] for problem in status["problems"]] == GATEWAYS[:1]
    finally:
        path.unlink()
        moved_path.rename(path)


async def test_gateways_with_hung_workers_deliver_nothing(observatory, monkeypatch):
    cluster, page, parents = observatory.cluster, observatory.page, list_processes()
    monkeypatch.setattr(routes, "_ALERT_TIMEOUT_S", 0.5, raising=False)

    async def has_recorded_outages():
        sites = (await observatory.read_json("status"))["sites"]
        return all(site in sites and not sites[site]["has_live_gateway"] for site in ("base", "main"))

    with contextlib.ExitStack() as pause:
        for pid, parent_pid in parents.items():
            if parents.get(parent_pid) in map(cluster.get_pid, GATEWAYS):
                os.kill(pid, signal.SIGSTOP)
                pause.callback(os.kill, pid, signal.SIGCONT)
        await poll_until(has_recorded_outages)
        await observatory.find_image(await observatory.ingest_exposure(), "undelivered")
        async with serve_dashboard(cluster.config) as url:
            await open_dashboard(page, url)
            await expect(page.locator("#alerts")).to_have_text("Unknown: no gateway answers.")
            await page.fill("#search input", "image-0:D000:0")
            await page.keyboard.press("Enter")
            await expect(page.locator("#details")).to_contain_text("No gateway has answered")


async def test_incomplete_reference_is_listed_as_partial(observatory):
    camera, paths = observatory.camera, sorted((observatory.directory / "reference").iterdir())
    declaration = await camera.declare_object(
        create_declaration(ObjectKey(ObjectKind.REFERENCE, "incomplete"), paths, field="other")
    )
    await camera.upload_files(declaration, paths[:4])

    async def check_listing():
        rows = map(str.split, (await observatory.read_output("reference", "list")).splitlines())
        assert [row[-2] for row in rows if row[0] == "incomplete"] == ["partial"]

    try:
        await retry_assertions(check_listing)
    finally:
        await camera.upload_files(declaration, paths[4:])


async def test_unsealed_image_has_its_files_counted_and_becomes_overdue(observatory):
    camera, paths = observatory.camera, sorted((observatory.directory / "image-0").iterdir())
    declaration = await camera.declare_object(
        create_declaration(ObjectKey(ObjectKind.IMAGE, "unsealed"), paths, readout_time=time.time() - 100)
    )
    await camera.upload_files(declaration, paths[:2])
    try:
        await observatory.compare_displays("images_partial", "publication_stalled")
        details = await observatory.read_json("status", "unsealed")
        assert (details["file_count"], details["total_bytes"]) == (
            2,
            sum(path.stat().st_size for path in paths[:2]),
        )
        assert "full" not in details["waiting_reasons"]["summit"]
    finally:
        await camera.upload_files(declaration, paths[2:])


async def test_image_that_does_not_fit_at_the_summit_waits_for_space(observatory):
    """It leaves a partial image, so it is the last test."""
    paths = [observatory.directory / name for name in ("large.dat", "large.json")]
    for path, size in zip(paths, (60 * 10**6, 10), strict=True):  # A file of the mean size would fit.
        path.write_bytes(bytes(size))
    upload = asyncio.create_task(observatory.camera.ingest_image(paths, "large"))
    try:

        async def check_reason():
            assert "the summit refuses uploads" in await observatory.read_output("status", "large")
            assert "it refuses the uploads of large" in await observatory.read_page("#problems")

        await retry_assertions(check_reason)
    finally:
        upload.cancel()
        await asyncio.wait([upload])
    await asyncio.sleep(REQUEST_TIMEOUT_S + _REFUSAL_TTL_S + 3)
    await check_reason()
    await expect(observatory.page.locator("[data-site=summit] .badges")).to_contain_text("no space")
    assert "Resolved: Site summit has no space" not in await observatory.read_page("#events")
    await observatory.restart_nodes(["summit-ledger"])
    await retry_assertions(check_reason)
