"""An `object_count` of 0 permits the removal of a relay, so it must never hide a file."""

from polaris_relay.ledger.status import get_site_status
from polaris_relay.protocol.custody_messages import ShareQuery
from polaris_relay.testbed.simulation.cluster import SUMMIT, Scope, SimulationOptions
from polaris_relay.testbed.simulation.scripted_cluster import ScriptedCluster

RELAY = "summit-relay-0"


def get_object_count(cluster):
    status = get_site_status(cluster.ledgers[SUMMIT].machine, cluster.scheduler.now)
    return next(node.object_count for node in status.nodes if node.name == RELAY)


def test_count_of_a_silent_relay_is_unknown():
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM))
    cluster.relays[RELAY].pause_process()
    cluster.scheduler.advance_clock(3.0)
    assert get_object_count(cluster) is None


def test_image_counts_from_its_first_upload_until_it_is_claimed():
    cluster = ScriptedCluster(SimulationOptions(Scope.SYSTEM))
    cluster.network.add_filter(ShareQuery, destination=RELAY)
    cluster.camera.stalled_names = {"D1.fits"}
    submission = cluster.submit_object()
    cluster.scheduler.advance_clock(2.0)
    assert get_object_count(cluster) == 2
    cluster.camera.stalled_names = set()
    cluster.scheduler.advance_clock(3.0)
    assert cluster.ledgers[SUMMIT].machine.manifests.list_sequences(submission.key)
    assert get_object_count(cluster) == 2
