import random
from collections import Counter

from polaris_relay.model import manifest
from polaris_relay.protocol.custody_messages import ProcessRequest, ProcessResults
from polaris_relay.protocol.network import Envelope
from polaris_relay.testbed.simulation.cluster import MAIN, Scope
from polaris_relay.testbed.simulation.relay_process import create_result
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


def test_lost_request_of_a_late_image_is_repeated_soon_after_the_backlog_has_drained(monkeypatch):
    # Each image of two files delays the repeats of later images by 30 s.
    monkeypatch.setattr(manifest, "_RETRY_S_PER_FILE", 15.0)
    cluster = RecordingCluster(deadline_s=0.001)
    cluster.network.add_filter(ProcessResults)
    publisher, now = cluster.ledgers[MAIN].machine.publisher, cluster.scheduler.now
    for _ in range(20):
        cluster.submit_object()
        cluster.scheduler.advance_clock(0.2)
    *preceding, last = publisher._images.values()
    assert last.request_time > now + 500
    for image in preceding:
        results = [(task, create_result(task, random.Random(0))) for task in image.results.missing_tasks]
        cluster.ledgers[MAIN].receive_message(Envelope(MAIN, ProcessResults(results), now))
    cluster.scheduler.advance_clock(2.0)
    assert last.request_time < cluster.scheduler.now + 30
