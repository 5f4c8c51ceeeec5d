"""The simulator's check of P4 passes a healthy cluster, and fails for each way in which alerts are late."""

import pytest

from polaris_relay.protocol.publication_messages import AcceptRequest
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import BASE, SUMMIT, Scope
from polaris_relay.testbed.simulation.deadline import check_deadline, is_reference_missing_at_base
from tests.publication.recording import BASE_GATEWAY, OCEAN_LINKS, RecordingCluster


@pytest.fixture
def cluster():
    return RecordingCluster(Scope.SYSTEM, seal_timeout_s=3.0)


def test_image_is_late_without_a_commit(cluster):
    check_deadline(cluster, [cluster.submit_object()], ["main", "base"])
    cluster.network.add_filter(AcceptRequest)
    with pytest.raises(PromiseViolationError, match="P4: no batch has the alerts"):
        check_deadline(cluster, [cluster.submit_object()], ["base"])


def test_image_is_late_until_its_last_detector_has_alerts(cluster):
    cluster.camera.stalled_names.add("D1.fits")
    submission = cluster.submit_object()
    with pytest.raises(PromiseViolationError, match=r"P4: no batch has the alerts of .*D1\.fits"):
        check_deadline(cluster, [submission], ["base"])
    assert submission.key.object_id in cluster.checker.published
    cluster.camera.stalled_names.clear()
    check_deadline(cluster, [submission], ["base"])


def test_image_is_late_if_a_gateway_lacks_its_batch(cluster):
    cluster.network.add_filter(destination=BASE_GATEWAY)
    with pytest.raises(PromiseViolationError, match=f"P4: {BASE_GATEWAY} lacks the batch"):
        check_deadline(cluster, [cluster.submit_object()], ["base"])


@pytest.mark.parametrize("is_summit_restarted", [False, True])
@pytest.mark.parametrize("lost_nodes", [[BASE], [BASE, "base-relay-0"]])
def test_only_a_missing_reference_excuses_a_new_image(cluster, lost_nodes, is_summit_restarted):
    cluster.cut_links("public-internet", *OCEAN_LINKS)
    for name in lost_nodes:
        cluster.processes[name].replace_disk(None)
    if is_summit_restarted:
        cluster.restart_ledger(SUMMIT)
    for name in lost_nodes:
        cluster.processes[name].start_process()
    cluster.scheduler.advance_clock(10.0)
    assert not is_reference_missing_at_base(cluster)
    check_deadline(cluster, [cluster.submit_object()], ["base"])
    for name in ("summit-relay-0", "base-relay-0"):
        cluster.relays[name].replace_disk(None)
    assert is_reference_missing_at_base(cluster)
