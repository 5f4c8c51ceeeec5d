import asyncio
from unittest.mock import Mock

import pytest

from polaris_relay.client.ledgers import LedgerSelector
from polaris_relay.model.errors import ConflictError, NotFoundError, RetryableError

PAUSED = object()


class ScriptedReplicas:
    """Each replica returns its name, raises its error, or never answers."""

    def __init__(self, *behaviors):
        self.behaviors = dict(zip("abc", behaviors, strict=True))
        self.asked_names = []
        self.selector = LedgerSelector(Mock(sites=["summit"], list_ledgers=lambda site: list("abc")))

    async def send_request(self, name):
        self.asked_names.append(name)
        if (behavior := self.behaviors[name]) is PAUSED:
            await asyncio.Event().wait()
        if behavior is not None:
            raise behavior(f"{name} failed")
        return name

    async def call_ledger(self):
        return await self.selector.call_ledger("summit", self.send_request, hedge_delay_s=0.05)


@pytest.mark.parametrize("behavior", [PAUSED, RetryableError, NotFoundError])
async def test_next_replica_answers_and_is_asked_first_from_then_on(behavior):
    replicas = ScriptedReplicas(behavior, None, PAUSED)
    assert await replicas.call_ledger() == "b"
    replicas.asked_names.clear()
    assert await replicas.call_ledger() == "b"
    assert replicas.asked_names[0] == "b"


@pytest.mark.parametrize(
    ("behaviors", "expected_error"),
    [
        ((NotFoundError, PAUSED, NotFoundError), NotFoundError),
        ((NotFoundError, RetryableError, RetryableError), RetryableError),
        ((PAUSED, ConflictError, PAUSED), ConflictError),
    ],
)
async def test_error_of_a_site(behaviors, expected_error):
    with pytest.raises(expected_error):
        await ScriptedReplicas(*behaviors).call_ledger()
