"""The operator's verification of a site whose ledgers are busy, or fail meanwhile."""

import asyncio
import gc

import pytest
from aiohttp import web
from msgspec.structs import replace

from polaris_relay.client import operator
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.file import load_config
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.model.api import VerifyReport
from polaris_relay.model.errors import RetryableError
from polaris_relay.runtime.http import create_json_response
from tests.deployment.loopback import write_loopback_config


async def test_failure_leaves_no_unretrieved_exception(tmp_path, monkeypatch):
    create_credentials(config := load_config(write_loopback_config(tmp_path, {"base": 3})))
    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda loop, context: errors.append(context))

    async def select_ledger(site):
        return "base-ledger"

    async with AsyncOperatorClient(config) as client:
        monkeypatch.setattr(client, "select_ledger", select_ledger)
        monkeypatch.setattr(client, "_list_batch_problems", lambda *_: asyncio.Event().wait())
        with pytest.raises(RetryableError):
            await client.verify_site("base")
    await asyncio.sleep(0.01)
    gc.collect()
    assert errors == []


@pytest.fixture
def create_config(config, monkeypatch):
    monkeypatch.setattr(operator, "_HEALTH_CHECK_INTERVAL_S", 0.01)
    return lambda **settings: replace(config, settings=replace(config.settings, **settings))


async def serve_ledger(serve_node, check_busy_health):
    """Serve a ledger whose verification ends when `check_busy_health` has returned once."""
    started, finished = asyncio.Event(), asyncio.Event()

    async def verify_site(request):
        started.set()
        await finished.wait()
        return create_json_response(VerifyReport("summit", object_count=7))

    async def check_health(request):
        if started.is_set():
            await check_busy_health()
            finished.set()
        return web.Response()

    await serve_node(
        "summit-ledger", [web.post("/v1/verify", verify_site), web.get("/healthz", check_health)]
    )


async def test_verification_waits_for_a_ledger_whose_replies_exceed_the_link_timeout(
    create_config, serve_node
):
    await serve_ledger(serve_node, lambda: asyncio.sleep(2.5))
    async with AsyncOperatorClient(create_config(link_timeout_s=2.0)) as client:
        assert (await client.verify_site("summit")).object_count == 7


async def test_verification_fails_if_its_ledger_is_silent_for_the_watchdog_timeout(create_config, serve_node):
    await serve_ledger(serve_node, asyncio.Event().wait)
    async with AsyncOperatorClient(create_config(watchdog_timeout_s=1.0)) as client:
        with pytest.raises(RetryableError, match="timeout"):
            await asyncio.wait_for(client.verify_site("summit"), 20.0)
