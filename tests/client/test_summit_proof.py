"""K551: the summit speaks for an unreachable site only through a replica that has read that site."""

import time
from unittest.mock import AsyncMock

import pytest

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.errors import NotFoundError


@pytest.mark.parametrize("has_read_site", [False, True])
async def test_proof_of_a_sibling_does_not_count(config, monkeypatch, has_read_site):
    async def get_merge_ages(client, ledger=None):
        return {"main": 3600.0} if ledger is None or has_read_site else {}

    monkeypatch.setattr(AsyncOperatorClient, "get_merge_ages", get_merge_ages)
    async with AsyncOperatorClient(config) as client:
        start_time = time.monotonic()
        with pytest.raises(NotFoundError):
            await client.call_ledger("summit", AsyncMock(side_effect=NotFoundError("no image")))
        assert (await client.explain_incomplete_replies(["main"], start_time) is None) == has_read_site
