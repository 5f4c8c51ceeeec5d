"""The simulator's check of P4 passes a healthy cluster, and fails for each way in which alerts are late."""

import pytest

from polaris_relay.model.publication_messages import Accept
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import Scope
from polaris_relay.testbed.simulation.deadline import check_deadline
from tests.publication.recording import BASE_GATEWAY, RecordingCluster


@pytest.fixture
def cluster():
    return RecordingCluster(Scope.SYSTEM, seal_timeout_s=3.0)


def test_image_is_late_without_a_commit(cluster):
    check_deadline(cluster, [cluster.submit_object()], ["main", "base"])
    cluster.network.add_filter(Accept)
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
