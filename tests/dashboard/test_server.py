"""The dashboard's server, with every node stopped."""

import asyncio
import contextlib
import ssl

import aiohttp
import pytest
from yarl import URL

from polaris_relay.config.file import load_config
from polaris_relay.dashboard.server import serve_dashboard
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.security.credentials import get_ca_path, get_certificate_path, get_key_path
from tests.deployment.loopback import POLARIS_COMMAND, run_polaris, write_loopback_config
from tests.deployment.servers import fetch_text


async def test_every_route_requires_the_token(config):
    routes = [
        "GET /",
        "GET /static/main.js",
        "GET /api/snapshot",
        "GET /api/cutout",
        "GET /api/image",
        "PUT /api/sites/main/down",
    ]
    async with serve_dashboard(config) as url, aiohttp.ClientSession(URL(url).origin()) as session:
        for method, path in map(str.split, routes):
            for parameters in ({}, {"token": "wrong"}, {"token": "\u00e9"}):
                async with session.request(method, path, params=parameters) as response:
                    assert response.status == 401, (path, parameters)


async def test_snapshot_names_unreachable_sites_and_faults_are_off_by_default(config):
    async with serve_dashboard(config) as url, asyncio.timeout(30):
        headers = {"Authorization": f"Bearer {URL(url).query['token']}"}
        async with aiohttp.ClientSession(URL(url).origin(), headers=headers) as session:
            snapshot = await (await session.get("/api/snapshot")).json()
            assert (await session.put("/api/sites/main/down")).status == 404
    assert all("is unreachable" in site["error"] for site in snapshot["health"]["sites"].values())
    assert snapshot["health"]["state"] == "critical"
    assert {link["is_up"] for link in snapshot["health"]["links"]} == {None}
    assert snapshot["faults"] is None


async def test_plain_http_is_refused_beyond_localhost(config):
    with pytest.raises(InvalidInputError, match="requires --certificate"):
        async with serve_dashboard(config, host=config.nodes["main-ledger"].host):
            pass


async def test_command_serves_the_page_over_https(config, config_path):
    certificate, key = get_certificate_path(config, "main-ledger"), get_key_path(config, "main-ledger")
    options = [f"--config={config_path}", "--port=0", f"--certificate={certificate}", f"--key={key}"]
    process = await asyncio.create_subprocess_exec(
        *POLARIS_COMMAND, "dashboard", *options, stdout=asyncio.subprocess.PIPE
    )
    try:
        url = (await process.stdout.readline()).decode().split()[-1]
        status, page = await fetch_text(url, ssl.create_default_context(cafile=get_ca_path(config)))
    finally:
        process.terminate()
        await process.wait()
    assert url.startswith("https://") and status == 200 and "<h1>Polaris Relay</h1>" in page


async def test_command_follows_its_configuration_under_the_same_url(tmp_path):
    config_path = write_loopback_config(tmp_path)
    run_polaris("init", "--directory", tmp_path)
    old_host = load_config(config_path).nodes["main-ledger"].host
    new_host = f"{old_host.rpartition('.')[0]}.100"
    process = await asyncio.create_subprocess_exec(
        *POLARIS_COMMAND, "dashboard", f"--config={config_path}", "--port=0", stdout=asyncio.subprocess.PIPE
    )

    async def wait_for_host(url, host):
        async with aiohttp.ClientSession() as session, asyncio.timeout(60):
            while True:
                with contextlib.suppress(aiohttp.ClientError):
                    if host in await (await session.get(url)).text():
                        return
                await asyncio.sleep(0.2)

    try:
        url = URL((await process.stdout.readline()).decode().split()[-1])
        url = url.with_path("/api/snapshot").with_query(url.query)
        await wait_for_host(url, old_host)
        run_polaris("hosts", "replace", f"{old_host}={new_host}", "--config", config_path)
        await wait_for_host(url, new_host)
    finally:
        process.terminate()
        await process.wait()
