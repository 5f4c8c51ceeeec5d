from collections import Counter

from polaris_relay.model import manifest
from polaris_relay.protocol.custody_messages import ProcessRequest, ProcessResults
from polaris_relay.testbed.simulation.cluster import Scope
from tests.publication.recording import RecordingCluster


def test_requests_for_a_backlog_repeat_most_often_for_the_oldest_image(monkeypatch):
    # Makes each simulated image of two files count as 200 files.
    monkeypatch.setattr(manifest, "_RETRY_S_PER_FILE", 100 * manifest._RETRY_S_PER_FILE)
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.network.add_filter(ProcessResults)
    keys = []
    for _ in range(20):
        keys.append(cluster.submit_object().key)
        cluster.scheduler.advance_clock(1.0)
    cluster.sent.clear()
    cluster.scheduler.advance_clock(20.0)
    request_counts = Counter(
        outgoing.message.tasks[0].science.object_key
        for _, outgoing in cluster.list_messages(ProcessRequest)
        if outgoing.destination == "main-relay-0"
    )
    assert request_counts[keys[0]] > 4 * request_counts[keys[-1]] > 0
