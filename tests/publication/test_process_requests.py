"""A ledger repeats its request for results only on evidence of loss."""

from collections import Counter

from polaris_relay.protocol.custody_messages import ProcessRequest, ProcessResults
from polaris_relay.publication import publisher
from polaris_relay.testbed.simulation.cluster import MAIN, Scope
from tests.publication.recording import RecordingCluster

RELAY = "main-relay-0"


def create_waiting_images(image_count, **settings):
    """Return a cluster whose ledgers have requested the results of new images, and have received none."""
    cluster = RecordingCluster(Scope.SYSTEM, **settings)
    results = cluster.network.add_filter(ProcessResults)
    for _ in range(image_count):
        cluster.submit_object()
        cluster.scheduler.advance_clock(0.5)
    cluster.scheduler.advance_clock(5.0)
    cluster.sent.clear()
    return cluster, [envelope for ledger, envelope in results.withheld if ledger == MAIN]


def count_requests(cluster):
    return Counter(
        outgoing.message.tasks[0].science.object_key
        for _, outgoing in cluster.list_messages(ProcessRequest)
        if outgoing.destination == RELAY
    )


def test_no_request_is_repeated_while_results_arrive():
    cluster, envelopes = create_waiting_images(20)
    for _ in range(40):
        cluster.ledgers[MAIN].receive_message(
            next(item for item in envelopes if len(item.message.results) == 1)
        )
        cluster.scheduler.advance_clock(0.25)
    assert not count_requests(cluster)


def test_rate_of_repeated_requests_does_not_grow_with_the_open_images():
    cluster, _ = create_waiting_images(40)
    cluster.scheduler.advance_clock(20.0)
    request_counts = count_requests(cluster)
    assert len(request_counts) == 40
    assert request_counts.total() < 15 * 20


def test_lost_results_of_a_late_image_are_requested_again_within_seconds():
    cluster, _ = create_waiting_images(20, deadline_s=0.001)
    cluster.network.filters.clear()
    cluster.wait_until(lambda: len(cluster.checker.published) == 20, "the batches", timeout_s=8.0)


def test_lost_results_of_an_image_with_a_credit_are_requested_again_however_many_images_are_open(monkeypatch):
    """K790. The factor stands for a thousand open images."""
    monkeypatch.setattr(publisher, "_TASKS_PER_REQUEST", 24 * 100)
    cluster, _ = create_waiting_images(10)
    cluster.network.filters.clear()
    cluster.wait_until(lambda: len(cluster.checker.published) == 10, "the batches", timeout_s=20.0)
