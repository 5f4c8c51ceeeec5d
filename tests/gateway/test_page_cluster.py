"""The page's cutouts and light curve, from real pixels and by keyboard alone."""

import re

from astropy.coordinates import SkyCoord
from playwright.async_api import expect

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.reprocessing import withdraw_image
from tests.dashboard.browser import isolate_network, press_by_keyboard  # noqa: F401
from tests.gateway.page_driver import check_layout, open_gateway_page
from tests.search.test_nights import SUPERNOVA, TRANSPARENCIES, get_position, write_frames


async def submit_fields(page, *texts):
    """Type into the focused field and those after it, and press the button that follows them."""
    for text in texts:
        await page.keyboard.type(text)
        await page.keyboard.press("Tab")
    await page.keyboard.press("Enter")


async def test_supernova_has_its_cutouts_and_its_light_curve(start_cluster, tmp_path):
    cluster = await start_cluster(relays_per_site=1, network="proxy")
    ra, dec = get_position(SUPERNOVA)
    async with (
        AsyncIngestClient(cluster.config) as camera,
        open_gateway_page(cluster.list_gateway_urls()[0], cluster.subscriber_token) as page,
    ):
        await submit_fields(page, f"cone({ra}, {dec}, 0.0003)", "All")
        await camera.add_reference(sorted(write_frames(tmp_path / "stack", None).iterdir()), "stack")
        for night in range(len(TRANSPARENCIES)):
            paths = sorted(write_frames(tmp_path / f"night-{night}", night).iterdir())
            await camera.ingest_image(paths, f"night-{night}", reference_id="stack", band="<u>r</u>")
        await expect(page.locator("[data-total=batches]")).to_have_text("7")
        await expect(page.locator("#alerts button")).to_have_count(3)

        await press_by_keyboard(page, "#alerts button")
        await expect(page.locator("#selection img")).to_have_count(3)
        for image in await page.locator("#selection img").all():
            assert await image.evaluate("image => image.decode().then(() => image.naturalWidth)") > 0
        await expect(page.locator("#curve")).to_contain_text("3 detections · 3 limits · 1 not searched")
        statuses = await page.locator("tr[data-status]").evaluate_all(
            "rows => rows.map(row => row.dataset.status)"
        )
        assert statuses[::-1] == [
            "limit",
            "limit",
            "detected",
            "limit",
            "detected",
            "not_searched",
            "detected",
        ]
        path = await page.locator(".plot path.detected").get_attribute("d")
        xs, ys = zip(*(map(float, point) for point in re.findall(r"M([\d.]+) ([\d.]+)m", path)), strict=True)
        assert xs[0] < xs[1] < xs[2] and ys[0] > ys[1] > ys[2], "the source rises"
        await check_layout(page)

        async with AsyncOperatorClient(cluster.config) as operator:
            await withdraw_image(operator, "night-2", reason="wrong flat")
        await expect(page.locator("#curve")).to_contain_text("2 detections · 3 limits · 2 not searched")

        await page.keyboard.press("Tab")
        await submit_fields(page, "10", "95")
        await expect(page.locator("#dec")).to_have_accessible_description(re.compile("95"))
        await page.keyboard.press("Shift+Tab")
        await submit_fields(page, "9")
        await expect(page.locator("#curve")).to_contain_text("No exposure covers this position.")

        position = SkyCoord(ra, dec, unit="deg").to_string("hmsdms", sep=":", precision=3)
        await page.locator("#ra").select_text()
        await submit_fields(page, *position.split())
        await expect(page.locator("#curve")).to_contain_text("2 detections · 3 limits · 2 not searched")
