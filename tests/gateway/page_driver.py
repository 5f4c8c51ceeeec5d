"""Opens a gateway's page in Chromium, and checks the rules that hold in every test of it."""

import contextlib

from playwright.async_api import expect

from tests.dashboard.browser import LAYOUT_SCRIPT, open_page


@contextlib.asynccontextmanager
async def open_gateway_page(url, token):
    """Sign in by keyboard. The browser does not know the test cluster's authority."""
    errors, request_urls = [], []
    async with open_page(ignore_https_errors=True, permissions=["clipboard-read", "clipboard-write"]) as page:
        page.on("pageerror", lambda error: errors.append(str(error)))
        page.on("console", lambda message: errors.append(message.text))
        page.on("request", lambda request: request_urls.append(request.url))
        response = await page.goto(url)
        assert response.headers["content-security-policy"].startswith(
            "default-src 'none'; script-src 'self';"
        )
        await expect(page.get_by_label("Subscriber token")).to_be_focused()
        await page.keyboard.insert_text(f" {token} ")
        await page.keyboard.press("Enter")
        await expect(page.locator("#connection .badge")).to_have_text("Live")
        yield page
        assert not await page.locator("u").count(), "text has become markup"
    assert all(error.startswith("Failed to load resource") for error in errors), errors
    assert any("/v1/batches/stream" in item for item in request_urls)
    assert all(item.removeprefix("blob:").startswith(url) and token not in item for item in request_urls)


async def apply_filter(page, text, start="latest"):
    await page.get_by_label("Start").select_option(start)
    await page.locator("#filter").fill(text)
    await page.keyboard.press("Enter")


async def check_layout(page):
    for width in (390, 1280):
        await page.set_viewport_size({"width": width, "height": 900})
        await page.evaluate("new Promise(requestAnimationFrame)")  # It follows the resize event.
        assert await page.evaluate(LAYOUT_SCRIPT) == [], width
