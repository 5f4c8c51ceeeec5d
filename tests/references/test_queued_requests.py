"""K1041: a request that arrives while an earlier supplementary image has no batch."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from polaris_relay.client import reprocessing
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.supplements import ReprocessReply, ReprocessState
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.testbed.simulation.cluster import Scope
from tests.expected_failures import parametrize_trigger
from tests.publication.recording import RecordingCluster
from tests.references.test_simulated_withdrawals import (
    BASE_GATEWAY,
    add_reference,
    publish_image,
    send_request,
)


@parametrize_trigger("has_earlier_request", False, True, "K1041: only one request is queued for an image")
def test_request_behind_a_queued_image_takes_effect(has_earlier_request):
    cluster = RecordingCluster(Scope.SYSTEM)
    image_id = publish_image(cluster)
    first_id, second_id = add_reference(cluster), add_reference(cluster)
    results = cluster.network.add_filter(ProcessResults)
    if has_earlier_request:
        send_request(cluster, image_id, first_id)
    send_request(cluster, image_id, second_id)
    cluster.network.filters.remove(results)
    cluster.scheduler.advance_clock(60.0)
    gateway = cluster.gateways[BASE_GATEWAY]
    sequences = (gateway.batches.find_sequence(item) for item in cluster.checker.published)
    assert second_id in {gateway.batches.get_batch(item).manifest.reference_id for item in sequences}


@pytest.mark.parametrize("first_state", [ReprocessState.CREATED, ReprocessState.PENDING])
def test_timeout_states_whether_the_request_is_queued(first_state, monkeypatch):
    states = iter([first_state])
    client = Mock()
    client.connections.request_json = AsyncMock(
        side_effect=lambda *_: ReprocessReply(next(states, ReprocessState.PENDING), "E1+supp1")
    )
    client.connections.get_object_status = AsyncMock()
    monkeypatch.setattr(reprocessing._SupplementRequester, "_select_ledger", AsyncMock(return_value="base"))
    with pytest.raises(RetryableError, match=r"E1\+supp1 has no batch") as raised:
        asyncio.run(reprocessing.withdraw_image(client, "E1", reason="bad", timeout_s=0.1))
    assert ("is not queued" in str(raised.value)) == (first_state is ReprocessState.PENDING)
