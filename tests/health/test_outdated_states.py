"""States that later events make wrong, or must not end, in the dashboard and in `polaris status`."""

import asyncio
import contextlib
import os
import re
import shutil
import subprocess
import time

import pytest
import pytest_asyncio
from playwright.async_api import expect

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.dashboard.server import serve_dashboard
from polaris_relay.model.errors import RetryableError
from polaris_relay.testbed.cluster_config import ClusterOptions
from tests.dashboard.browser import LAYOUT_SCRIPT, isolate_network, open_dashboard  # noqa: F401
from tests.health.displays import retry_assertions
from tests.health.observatory import MARKS, run_observatory

pytestmark = MARKS


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def shared_observatory(tmp_path_factory):
    options = ClusterOptions(profile="tiny", network="proxy", relays_per_site=1, worker_count=1)
    async with run_observatory(tmp_path_factory.mktemp("outdated"), options) as observatory:
        yield observatory


async def test_withdrawn_alerts_are_not_shown_as_valid(observatory):
    page, image_id = observatory.page, await observatory.ingest_exposure()
    alert = page.locator(f"[data-alert-id^='{image_id}:']").first
    await alert.click()
    alert_id = (await observatory.read_page("#dialog-title")).removeprefix("Alert ")
    await observatory.read_output("withdraw", image_id, "--reason", "wrong filter")
    await expect(page.locator("#details")).to_contain_text("This alert is withdrawn")
    await page.keyboard.press("Escape")

    async def check_page():
        column = page.locator(f"#images [data-image-id={image_id}]")
        await expect(column).to_have_attribute("data-state", "withdrawn")
        await expect(page.locator("#alerts")).to_contain_text("image-0:")
        await expect(page.locator("#alerts")).not_to_contain_text(image_id)
        await expect(page.locator("[data-figure=latency]")).to_contain_text("withdrawn")

    await check_page()
    await observatory.find_image(image_id, "alerts withdrawn (was ")
    assert f"({image_id}: withdrawn)" in await observatory.read_output("status")
    async with serve_dashboard(observatory.cluster.config) as url:
        await open_dashboard(page, url)
        await check_page()
        await page.fill("#search input", alert_id)
        await page.keyboard.press("Enter")
        await expect(page.locator("#details")).to_contain_text("This alert is withdrawn")


async def test_failed_instrument_and_late_image_outlast_the_images_of_another(observatory):
    page = observatory.page
    late_id = await observatory.ingest_exposure(readout_time=time.time() - 100)
    failed_id = await observatory.ingest_exposure(instrument="north", field="no-such-field")
    try:
        await observatory.wait_for_problems("subtraction_failed")
        await observatory.ingest_data_files(50)
        image_id = await observatory.ingest_exposure()
        await expect(page.locator("#alerts")).to_contain_text(image_id)
        status = await observatory.compare_displays("subtraction_failed")
        assert f"newest image of north, {failed_id}," in status["problems"][0]["message"]
        assert "Resolved: No detector" not in await observatory.read_page("#events")

        await expect(page.locator(f"#images [data-image-id={failed_id}]")).to_have_count(0)
        await page.locator("#missed summary").click()
        await expect(page.locator("#missed")).to_contain_text(f"{late_id}: late")
        assert await page.evaluate(LAYOUT_SCRIPT) == []
        await page.get_by_role("button", name=f"{failed_id}: failed").click()
        await expect(page.locator("#details")).to_contain_text("no-such-field")
        await page.keyboard.press("Escape")
    finally:
        await observatory.read_output("withdraw", failed_id, "--reason", "no reference")
    await expect(page.locator("#events")).to_contain_text("Resolved: No detector")


@pytest.mark.parametrize("fault", ["slow listing", "failing listing", "slow server"])
async def test_old_data_is_not_shown_as_live(observatory, monkeypatch, fault):
    page, has_ended, list_objects = observatory.page, asyncio.Event(), AsyncOperatorClient.list_objects

    async def list_after_fault(*arguments, **options):
        if fault == "failing listing" and not has_ended.is_set():
            raise RetryableError("the ledger is busy")
        await has_ended.wait()
        return await list_objects(*arguments, **options)

    async def delay_request(route):
        await has_ended.wait()
        await route.continue_()

    await expect(page.locator("#age")).to_be_hidden()
    if fault == "slow server":
        await page.route("**/api/snapshot", delay_request)
    else:
        monkeypatch.setattr(AsyncOperatorClient, "list_objects", list_after_fault)
    try:
        await expect(page.locator("#age")).to_have_text(re.compile(r"not live: \w+ data is [\d.]+\ss old"))
        if fault != "slow server":
            clock = page.locator("#clock")
            await expect(clock).not_to_have_text(await clock.inner_text())  # The health is still polled.
            await expect(page.locator("#age")).to_contain_text("The chart")
    finally:
        has_ended.set()
    await expect(page.locator("#age")).to_be_hidden()
    await page.unroute_all(behavior="ignoreErrors")


async def test_site_with_a_full_file_system_says_so_until_it_has_space(observatory):
    cluster, page, relay = observatory.cluster, observatory.page, "archive-relay-0"
    (directory,) = cluster.list_data_directories(relay)
    await cluster.kill_nodes(relay)
    copy = shutil.copytree(directory, observatory.directory / "relay-copy")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", directory]).returncode:
        pytest.skip("this process may not mount a file system")
    try:
        shutil.copytree(copy, directory, dirs_exist_ok=True)
        await cluster.start_nodes(relay)
        await observatory.wait_for_problems()
        with contextlib.suppress(OSError), open(directory / "filler", "wb", buffering=0) as file:
            while True:
                file.write(bytes(2**20))
        image_id, path = "large", observatory.directory / "large.dat"
        path.write_bytes(os.urandom(8 * 10**6))  # A smaller file would fit in the relay's own reserve.
        await observatory.camera.ingest_image([path], image_id)
        card = page.locator("[data-site=archive]")
        await expect(card.locator(".badges")).to_contain_text("no space")
        await expect(card.locator(f"[data-node={relay}]")).to_have_class("row warning")

        async def check_backlog():
            size_bytes = (await observatory.read_json("status", image_id))["total_bytes"]
            site = (await observatory.read_json("status"))["site_health"]["archive"]
            assert site["limitation"] == "no space"
            assert site["backlog"] == {
                "image_count": 1,
                "size_bytes": size_bytes,
                "is_estimate": False,
                "is_size_estimate": False,
            }

        await retry_assertions(check_backlog)
        (directory / "filler").unlink()
        await expect(card.locator(".badges")).not_to_contain_text("no space")
        await observatory.wait_for_backlogs(archive=0)
    finally:
        await cluster.kill_nodes(relay)
        subprocess.run(["umount", "--lazy", directory], check=True)
