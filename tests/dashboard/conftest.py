import shutil

import pytest
from playwright.async_api import async_playwright, expect

from tests.deployment.conftest import config, config_path

__all__ = ["config", "config_path"]

expect.set_options(timeout=60_000)


@pytest.fixture
async def page():
    if not (chromium_path := shutil.which("chromium")):
        pytest.skip("chromium is not on PATH")
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=chromium_path)
        yield await browser.new_page()
        await browser.close()
