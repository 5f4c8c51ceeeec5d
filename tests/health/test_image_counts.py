"""What a ledger's status counts as an image, and as an overdue one. All times are virtual."""

import pytest

from polaris_relay.cli.status import _format_held_images
from polaris_relay.ledger.status import get_site_status
from polaris_relay.testbed.simulation.cluster import ARCHIVE, MAIN, Scope
from tests.publication.recording import RecordingCluster
from tests.references.test_simulated_withdrawals import complete_request, publish_image


def test_withdrawal_is_not_shown_as_a_held_image():
    """K806."""
    cluster = RecordingCluster(Scope.SYSTEM)
    complete_request(cluster, publish_image(cluster))
    cluster.wait_for_convergence()
    for ledger in cluster.ledgers.values():
        assert _format_held_images(get_site_status(ledger.machine, cluster.scheduler.now)) == "1/1"


@pytest.mark.parametrize("name", [MAIN, ARCHIVE])
def test_emptied_ledger_calls_no_published_image_overdue(name):
    """K706: it reads the manifests from its relays before any peer has advertised their batches."""
    cluster = RecordingCluster(Scope.SYSTEM)
    publish_image(cluster)
    cluster.scheduler.advance_clock(100.0)
    cluster.lose_disk(name)
    for _ in range(1500):
        cluster.scheduler.advance_clock(0.01)
        assert not get_site_status(cluster.ledgers[name].machine, cluster.scheduler.now).overdue_count
