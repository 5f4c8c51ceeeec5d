"""The operator's verification of a site of three ledgers that fails meanwhile."""

import asyncio
import gc

import pytest

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.file import load_config
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.model.errors import RetryableError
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
