"""The page in Chromium, against a live cluster."""

import shutil

import pytest
from playwright.async_api import async_playwright, expect

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.dashboard.server import serve_dashboard
from polaris_relay.testbed.fault_controller import ClusterFaultController
from polaris_relay.testbed.sky import PROFILES, SyntheticSky

CHROMIUM_PATH = shutil.which("chromium")
pytestmark = pytest.mark.skipif(not CHROMIUM_PATH, reason="chromium is not on PATH")
expect.set_options(timeout=60_000)


@pytest.fixture
async def page():
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM_PATH)
        yield await browser.new_page()
        await browser.close()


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
        await page.goto(url)
        await camera.add_reference(sky.write_reference(tmp_path / "reference"), "reference")
        await expect(page.locator("#health")).to_contain_text("All sites and links up")
        await ingest_image(0)
        await expect(page.locator(".copy.held")).to_have_count(4)
        await expect(page.locator("#alerts img")).to_have_count(18)
        await expect(page.locator("#alerts img").first).not_to_have_js_property("naturalWidth", 0)
        await expect(page.locator("#alerts")).to_contain_text("<u>r</u> band")

        await click_button("Cut base-main-primary")
        await expect(page.locator("[data-link=base-main-primary]")).to_have_attribute("data-state", "down")
        await click_button("Kill main")
        await expect(page.locator("[data-site=main]")).to_have_attribute("data-state", "down")
        await ingest_image(1)
        await expect(page.locator("[data-site=base] .badges")).to_contain_text("publishing")
        await expect(page.locator("[data-copy-site=main].unknown")).to_have_count(2)
        await expect(page.locator("#summary")).to_contain_text("of 2 images")
        await expect(page.locator("[data-figure=disk]")).to_contain_text("-relay-0")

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
