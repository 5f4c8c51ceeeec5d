"""The stream through nginx, in a browser, and in a reader that limits the length of a line."""

import asyncio
import json
import re
import shutil
import subprocess
import time
import types
from pathlib import Path

import aiohttp
import pytest
from playwright.async_api import async_playwright

from polaris_relay.gateway import browser_access
from polaris_relay.security.tokens import TOKEN_AUDIENCE, issue_token, read_public_keys, verify_claims
from tests.dashboard.browser import isolate_network  # noqa: F401
from tests.gateway.session import TIMEOUT_S, EventReader
from tests.polling import wait_until

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]

STREAM_PATH = "/v1/batches/stream"
READ_RETRY_AFTER = """async ([url, token]) => {
    for (;;) {
        const response = await fetch(url, {headers: {Authorization: `Bearer ${token}`}});
        if (response.status === 429) return response.headers.get("Retry-After");
    }
}"""
NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; events {}
http {
    access_log off;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
    server { listen unix:%s; %s }
}
"""


def read_example(language):
    text = (Path(__file__).parents[2] / "docs/gateway-api.md").read_text()
    return re.search(f"```{language}\n(.*?)```", text, re.DOTALL)[1]


async def get_stream_status(gateway, path=STREAM_PATH, **query):
    async with gateway.http.get(path, params=query) as response:
        return response.status


async def test_multiline_stream_passes_a_line_reader_and_holds_the_same_batch(gateway):
    cursor = await gateway.get_latest_cursor()
    await gateway.commit_image("large", 10_000)
    _, expected = await gateway.fetch_json("/v1/images/large/batch")
    lines = []
    async with gateway.send_request(STREAM_PATH, format="sse-multiline", cursor=cursor) as response:
        async for line in response.content:
            if line.startswith(b"data: "):
                lines.append(line.removeprefix(b"data: "))
            elif lines:
                break
    assert len(lines) > 10_000
    assert json.loads(b"".join(lines)) == expected


async def test_ticket_opens_only_streams_and_only_until_it_expires(gateway, monkeypatch):
    config = gateway.harness.config
    issuer = browser_access.TicketIssuer(config, gateway.name)
    claims = verify_claims(gateway.token, read_public_keys(config), TOKEN_AUDIENCE)
    ticket = issuer.issue_ticket(claims).ticket
    assert await get_stream_status(gateway, ticket=ticket) == 200
    assert await get_stream_status(gateway, "/v1/images", ticket=ticket) == 401
    assert (await gateway.fetch_json("/v1/images", token=ticket))[0] == 401
    assert await get_stream_status(gateway, ticket=ticket[:-4] + "AAAA") == 401
    assert await get_stream_status(gateway, ticket=gateway.token) == 401
    expired_token = issue_token(config, "expired", lifetime_s=-1)
    expired_claims = verify_claims(expired_token, read_public_keys(config), TOKEN_AUDIENCE)
    assert await get_stream_status(gateway, ticket=issuer.issue_ticket(expired_claims).ticket) == 401
    issue_time = time.time() - browser_access.TICKET_LIFETIME_S - 1
    monkeypatch.setattr(browser_access, "time", types.SimpleNamespace(time=lambda: issue_time))
    assert await get_stream_status(gateway, ticket=issuer.issue_ticket(claims).ticket) == 401


@pytest.mark.skipif(shutil.which("chromium") is None, reason="chromium is not on PATH")
async def test_documented_script_subscribes_from_another_origin(gateway):
    await gateway.commit_image("browser")
    limited_token = issue_token(gateway.harness.config, "limited", requests_per_s=1)
    script = f"""([gateway, token]) => new Promise((resolve, reject) => {{
        {read_example("js")}
        subscribe(gateway, token, (batch) => batch.image_id === "browser" && resolve(batch)).catch(reject);
    }})"""
    async with async_playwright() as playwright, asyncio.timeout(TIMEOUT_S):
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = await browser.new_page(ignore_https_errors=True)
        await page.goto(gateway.url.replace("127.0.0.1", "localhost") + "/healthz")
        assert await page.evaluate("location.origin") != gateway.url
        batch = await page.evaluate(script, [gateway.url, gateway.token])
        header = await page.evaluate(
            "async (url) => (await fetch(url)).headers.get('WWW-Authenticate')", gateway.url + STREAM_PATH
        )
        retry_after = await page.evaluate(READ_RETRY_AFTER, [f"{gateway.url}/v1/status", limited_token])
        assert (len(batch["alerts"]), header, retry_after) == (20, "Bearer", "1")


@pytest.mark.skipif(shutil.which("nginx") is None, reason="nginx is not on PATH")
async def test_documented_nginx_configuration_passes_a_small_batch_on(gateway, tmp_path_factory):
    directory = tmp_path_factory.mktemp("nginx")
    socket_path = directory / "s"
    location = read_example("nginx").replace("https://GATEWAY", gateway.url)
    location = location.replace("GATEWAY_NAME", gateway.name).replace(
        "/etc/nginx/polaris-ca.pem", str(gateway.ca_path)
    )
    block = location[location.index("location ") :]
    location += block.replace("/v1/", "/other/").replace(gateway.name, "another-name")
    (directory / "nginx.conf").write_text(NGINX_CONFIG % (socket_path, location))
    with subprocess.Popen(["nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr"]) as nginx:
        try:
            await wait_until(socket_path.exists)
            headers = {"Authorization": f"Bearer {gateway.token}", "Accept-Encoding": "identity"}
            async with (
                asyncio.timeout(TIMEOUT_S),
                aiohttp.ClientSession(connector=aiohttp.UnixConnector(str(socket_path))) as session,
                session.get(f"http://localhost{STREAM_PATH}", headers=headers) as response,
            ):
                # A buffer would fill only after many heartbeats, and release them together.
                assert (await response.content.readany()).count(b": heartbeat") < 10
                await gateway.commit_image("proxied", 1)
                assert await EventReader(response).read_image_ids(1) == ["proxied"]
                async with session.ws_connect(
                    "http://localhost/v1/batches/standby", headers=headers
                ) as standby:
                    assert "is_current" in await standby.receive_json()
                async with session.get("http://localhost/other/") as unverified:
                    assert unverified.status == 502
        finally:
            nginx.terminate()
