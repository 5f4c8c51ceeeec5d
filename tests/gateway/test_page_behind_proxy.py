"""The page for scientists in Chromium, behind nginx with a path."""

import asyncio
import shutil
import socket
import subprocess

import pytest
from playwright.async_api import expect

from tests.dashboard.browser import isolate_network  # noqa: F401
from tests.gateway.page_driver import open_gateway_page
from tests.gateway.test_web_access import NGINX_CONFIG, read_example

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]


@pytest.mark.skipif(shutil.which("nginx") is None, reason="nginx is not on PATH")
async def test_page_stays_below_the_path_of_the_proxy(gateway, tmp_path):
    location = (
        read_example("nginx")
        .replace("location /v1/", "location /survey/alerts/")
        .replace("https://GATEWAY;", f"{gateway.url}/;")
        .replace("GATEWAY_NAME", gateway.name)
        .replace("/etc/nginx/polaris-ca.pem", str(gateway.ca_path))
    )
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    config_path, url = tmp_path / "nginx.conf", f"http://127.0.0.1:{port}/survey/alerts/"
    config_path.write_text(NGINX_CONFIG.replace("unix:", "127.0.0.1:") % (port, location))
    with subprocess.Popen(["nginx", "-p", tmp_path, "-e", "stderr", "-c", config_path]) as nginx:
        try:
            while not (tmp_path / "nginx.pid").exists():
                assert nginx.poll() is None
                await asyncio.sleep(0.05)
            async with open_gateway_page(url, gateway.token) as page:
                await gateway.commit_image("proxied", 3)
                await expect(page.locator("#alerts button")).to_have_count(3)
                await expect(page.locator("#command")).to_contain_text(f"--url {url.removesuffix('/')}")
                for name in ("ra", "dec"):
                    await page.locator(f"#{name}").fill("10")
                await page.get_by_role("button", name="Plot").click()
                await expect(page.locator("#curve")).to_contain_text("covers this position")
        finally:
            nginx.terminate()
