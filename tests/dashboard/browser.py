"""Opens pages in Chromium, isolated from the network interfaces that other tests add and remove."""

import contextlib
import ctypes
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from playwright.async_api import async_playwright, expect

expect.set_options(timeout=60_000)

LAYOUT_SCRIPT = Path(__file__).with_name("layout_faults.js").read_text()
_CLONE_NEWNET = 0x4000_0000


@pytest.fixture(scope="module", autouse=True)
def isolate_network():
    """Run the importing module in its own network namespace.

    Chromium aborts every open request when an interface changes. A process that may not create a namespace
    cannot change an interface either.
    """
    if sys.platform != "linux" or not shutil.which("ip"):
        yield
        return
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original:
        if libc.unshare(_CLONE_NEWNET):
            yield
            return
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            # A new interface would otherwise get a link-local address a second or two after its creation.
            with contextlib.suppress(FileNotFoundError):
                Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
            yield
        finally:
            assert libc.setns(original.fileno(), _CLONE_NEWNET) == 0


async def open_dashboard(page, url):
    await page.goto(url)
    await page.wait_for_selector("#health .badge", timeout=60_000)


async def press_by_keyboard(page, selector):
    """Press Tab until the first match of `selector` has the focus, and then Enter."""
    for _ in range(100):
        await page.keyboard.press("Tab")
        if await page.locator(selector).first.evaluate("element => element === document.activeElement"):
            await page.keyboard.press("Enter")
            return
    pytest.fail(f"Tab does not reach {selector}")


@contextlib.asynccontextmanager
async def open_page(**options):
    if not (chromium_path := shutil.which("chromium")):
        pytest.skip("chromium is not on PATH")
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=chromium_path)
        yield await browser.new_page(**options)
        await browser.close()
