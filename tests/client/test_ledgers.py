import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from polaris_relay.client.ledgers import LedgerSelector
from polaris_relay.model.errors import (
    AuthenticationError,
    ConflictError,
    NotFoundError,
    ProtocolError,
    RetryableError,
)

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


@pytest.mark.parametrize("error_type", [AuthenticationError, ProtocolError])
async def test_refusal_by_one_replica_is_final_only_if_all_refuse(error_type):
    async def send_request(ledger):
        if error := errors.get(ledger):
            raise error(f"{ledger} fails")
        return ledger

    ledgers = ["first", "second", "third"]
    selector = LedgerSelector(SimpleNamespace(sites=["summit"], list_ledgers=lambda site: ledgers))
    errors = {"first": error_type}
    assert await selector.call_ledger("summit", send_request) == "second"
    errors = dict.fromkeys(ledgers, error_type) | {"third": RetryableError}
    with pytest.raises(RetryableError, match="first fails"):
        await selector.call_ledger("summit", send_request)
    errors = dict.fromkeys(ledgers, error_type)
    with pytest.raises(error_type):
        await selector.call_ledger("summit", send_request)
