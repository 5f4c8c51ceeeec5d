"""K762, open part: a lookup while the ledgers of every site rebuild their catalogs from the relays."""

from polaris_relay.ledger.status import get_object_status
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.testbed.simulation.cluster import MAIN, Scope
from tests.expected_failures import parametrize_trigger
from tests.publication.recording import RecordingCluster


def is_denied(ledger, key):
    try:
        get_object_status(ledger.machine, key, 0.0, requires_complete=True)
    except (NotFoundError, RetryableError) as error:
        return isinstance(error, NotFoundError)
    return False


@parametrize_trigger("intact_ledgers", {MAIN}, set(), "K762: a ledger with an empty catalog denies images")
def test_some_site_does_not_deny_an_image_that_the_relays_hold(intact_ledgers):
    cluster = RecordingCluster(Scope.SYSTEM)
    key = cluster.submit_object().key
    cluster.wait_for_convergence()
    for name in sorted(cluster.ledgers.keys() - intact_ledgers):
        cluster.ledgers[name].destroy_host()
        cluster.ledgers[name].replace_host()
    assert not all(is_denied(ledger, key) for ledger in cluster.ledgers.values())
