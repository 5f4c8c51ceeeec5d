"""K762: `withdraw` and `reprocess` do not deny an image because a ledger has lost its manifest."""

from unittest.mock import AsyncMock, Mock

import pytest

from polaris_relay.client import reprocessing
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.ledger.references.knowledge import ReferenceKnowledge
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.supplements import (
    ReprocessReply,
    ReprocessRequest,
    ReprocessState,
    WithdrawalRequest,
    WithheldAction,
)
from polaris_relay.model.withdrawals import Withdrawal
from polaris_relay.testbed.simulation.cluster import MAIN, Scope
from tests.publication.recording import RecordingCluster
from tests.references.test_simulated_withdrawals import complete_request, publish_image
from tests.simulation.test_keyed_images import NAMES, create_rival


@pytest.mark.parametrize(
    "body",
    [
        WithdrawalRequest("bad"),
        WithdrawalRequest("bad", ReprocessRequest()),
        ReprocessRequest(),
        ReprocessRequest(withheld_action=WithheldAction.DISMISS),
    ],
    ids=["withdraw", "supersede", "reprocess", "dismiss"],
)
def test_ledger_with_an_empty_disk_does_not_deny_a_published_image(body):
    cluster = RecordingCluster(Scope.SYSTEM)
    image_id, ledger = publish_image(cluster), cluster.ledgers[MAIN]
    ledger.destroy_host()
    ledger.replace_host()
    sealer = ledger.machine.supplements
    send_request = sealer.withdraw_image if isinstance(body, WithdrawalRequest) else sealer.reprocess_image
    with pytest.raises(RetryableError, match=image_id):
        send_request(image_id, body)
    assert complete_request(cluster, image_id, name=MAIN).withdrawal == Withdrawal((image_id,), "bad")


def test_release_denies_a_reference_only_if_the_ledger_knows_every_reference(monkeypatch):
    cluster, loser, file = create_rival()
    loser.wait_until_saved(file)
    cluster.scheduler.advance_clock(3.0)
    loser.wait_until_saved(loser.deliver_file(NAMES[1], header_time_s=200.0))
    cluster.scheduler.advance_clock(3.0)
    sealer = cluster.ledgers[MAIN].machine.supplements
    request = ReprocessRequest("absent", withheld_action=WithheldAction.RELEASE)
    with pytest.raises(NotFoundError, match="absent"):
        sealer.reprocess_image("keyed", request)
    monkeypatch.setattr(ReferenceKnowledge, "explain_uncertainty", Mock(return_value="fetching manifests"))
    with pytest.raises(RetryableError, match="fetching manifests"):
        sealer.reprocess_image("keyed", request)


def create_client(lookup_results):
    """Return a client of one site, whose lookups of the image give `lookup_results` in turn."""
    client = Mock(
        config=Mock(processing_sites=["main"], get_site=lambda role: "main"),
        get_site_status=AsyncMock(return_value=Mock(unreachable_sites=[])),
        get_object_status=AsyncMock(side_effect=lookup_results),
        select_ledger=AsyncMock(return_value="main-ledger"),
    )
    client.query_sites = lambda query, sites: AsyncOperatorClient.query_sites(client, query, sites)
    reply = ReprocessReply(ReprocessState.COMPLETE, "image+supp1", withdrawal=Withdrawal(("image",), "bad"))
    client.connections.request_json = AsyncMock(side_effect=[RetryableError("restarting"), reply])
    return client


async def test_command_does_not_deny_an_image_that_it_has_already_found():
    client = create_client([Mock(), NotFoundError("site main knows no image"), Mock()])
    assert (await reprocessing.withdraw_image(client, "image", reason="bad")).image_id == "image+supp1"


async def test_command_denies_an_image_that_no_site_has_reported():
    client = create_client([NotFoundError("site main knows no image")])
    with pytest.raises(NotFoundError):
        await reprocessing.withdraw_image(client, "image", reason="bad")
