"""The page in Chromium, against a live cluster."""

import re

import pytest
from playwright.async_api import expect

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.dashboard.server import serve_dashboard
from polaris_relay.testbed.fault_controller import ClusterFaultController
from polaris_relay.testbed.sky import PROFILES, SyntheticSky
from tests.dashboard.browser import LAYOUT_SCRIPT, isolate_network, open_dashboard, press_by_keyboard  # noqa: F401

pytestmark = pytest.mark.slow


async def check_layout(page):
    for width in (390, 1280):
        await page.set_viewport_size({"width": width, "height": 800})
        clock = page.locator("#clock")
        await expect(clock).not_to_have_text(await clock.inner_text())  # The chart adapts at the next poll.
        assert await page.evaluate(LAYOUT_SCRIPT) == [], width


async def test_page_follows_images_through_faults_that_its_buttons_inject(page, start_cluster, tmp_path):
    cluster = await start_cluster(relays_per_site=1)
    sky = SyntheticSky(PROFILES["tiny"], seed=1)
    errors, request_urls = [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: errors.append(message.text))
    page.on("request", lambda request: request_urls.append(request.url))

    async def ingest_image(index):
        paths = sky.write_exposure(tmp_path / f"image-{index}", index).paths
        await camera.ingest_image(paths, f"image-{index}", reference_id="reference", band="<u>r</u>")

    async def click_button(name):
        await page.get_by_role("button", name=name, exact=True).click()

    async with (
        serve_dashboard(cluster.config, faults=ClusterFaultController(cluster)) as url,
        AsyncIngestClient(cluster.config, tmp_path / "journal") as camera,
    ):
        await open_dashboard(page, url)
        await camera.add_reference(sky.write_reference(tmp_path / "reference"), "reference")
        await expect(page.locator("#health")).to_contain_text("All sites and links up")
        await ingest_image(0)
        await expect(page.locator(".copy.held")).to_have_count(4)
        await expect(page.locator("#alerts img")).to_have_count(18)
        await expect(page.locator("#alerts img").first).not_to_have_js_property("naturalWidth", 0)
        await expect(page.locator("#alerts")).to_contain_text("<u>r</u> band")
        await expect(page.locator("#alerts h3").first).to_contain_text("image-0:D00")
        await expect(page.locator("#alerts time").first).to_contain_text("UTC")

        await press_by_keyboard(page, "[data-alert-id]")
        cutout = page.locator("dialog img").first
        await expect(cutout).not_to_have_js_property("naturalWidth", 0)
        assert (await cutout.bounding_box())["width"] > 3 * (
            await page.locator("#alerts img").first.bounding_box()
        )["width"]
        await page.keyboard.press("Escape")
        await press_by_keyboard(page, "#images [data-image-id]")
        await expect(page.locator("#details")).to_contain_text("committed")
        await check_layout(page)
        await page.keyboard.press("Escape")
        for text, expected in (("absent", "knows an image with the ID absent"), ("<b>/", "invalid image ID")):
            await page.fill("#search input", text)
            await page.keyboard.press("Enter")
            await expect(page.locator("#details")).to_contain_text(expected)
            await page.keyboard.press("Escape")

        await click_button("Cut base-main-primary")
        await expect(page.locator("[data-link=base-main-primary]")).to_have_attribute("data-state", "down")
        await click_button("Kill main")
        await expect(page.locator("[data-site=main]")).to_have_attribute("data-state", "down")
        await ingest_image(1)
        await expect(page.locator("[data-site=base] .badges")).to_contain_text("publishing")
        await expect(page.locator("[data-copy-site=main].unknown")).to_have_count(2)
        await expect(page.locator("#summary")).to_contain_text("of 2 images")
        await expect(page.locator("[data-figure=disk]")).to_contain_text(
            re.compile(r"full in\s*[\d.,]+\s(s|min|h)\s*\w+-relay-0")
        )
        await check_layout(page)

        await click_button("Start main")
        await click_button("Restore base-main-primary")
        await expect(page.locator(".copy.held")).to_have_count(8)
        await expect(page.locator("#health")).to_contain_text("All sites and links up")
        assert errors == []
    await expect(page.locator("#error")).to_contain_text(
        "not updating. The dashboard server does not answer."
    )
    assert "token" not in page.url
    assert [request_url for request_url in request_urls if not request_url.startswith(page.url)] == []
