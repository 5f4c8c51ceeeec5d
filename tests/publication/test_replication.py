import pytest

from polaris_relay.protocol.network import Envelope
from polaris_relay.protocol.publication_messages import BatchAdvertisement, BatchRequest, BatchTransfer
from polaris_relay.testbed.simulation.cluster import ARCHIVE, BASE, MAIN
from tests.publication.recording import BASE_GATEWAY, MAIN_GATEWAY, OCEAN_LINKS, RecordingCluster
from tests.publication.samples import create_batch


def test_gateway_knows_the_age_of_a_batch_despite_a_wrong_wall_clock():
    cluster = RecordingCluster()
    gateway, readout_monotonic = cluster.gateways[MAIN_GATEWAY], cluster.scheduler.now
    gateway.clock_error_s = cluster.ledgers[MAIN].clock_error_s = 3600.0
    cluster.publish_image()
    (sequence,) = gateway.machine.known_sequences
    assert gateway.machine.get_readout_monotonic(sequence) == pytest.approx(readout_monotonic, abs=0.02)


def test_cut_off_gateway_is_current_only_while_it_reaches_the_other_gateway():
    cluster = RecordingCluster()
    replicator = cluster.gateways[MAIN_GATEWAY].machine
    cluster.cut_links(*OCEAN_LINKS, "public-internet")
    assert not replicator.is_current and cluster.gateways[BASE_GATEWAY].machine.is_current
    cluster.cut_links(*OCEAN_LINKS)
    assert replicator.is_current
    cluster.publish_image()
    assert cluster.list_transfers().count((BASE_GATEWAY, MAIN_GATEWAY)) == 1


def test_gateway_returns_to_its_own_ledger_after_a_pause():
    cluster = RecordingCluster()
    cluster.ledgers[MAIN].pause_process()
    cluster.publish_image()
    cluster.ledgers[MAIN].resume_process()
    cluster.advance_past_failover()
    assert (BASE, MAIN_GATEWAY) in cluster.list_transfers()
    cluster.sent.clear()
    cluster.publish_image()
    assert [source for source, destination in cluster.list_transfers() if destination == MAIN_GATEWAY] == [
        MAIN
    ]


def test_gateway_takes_a_batch_from_the_other_site_while_its_own_ledger_still_seems_healthy():
    cluster = RecordingCluster()
    cluster.network.add_filter(BatchTransfer, source=MAIN, destination=MAIN_GATEWAY)
    cluster.network.add_filter(BatchRequest, source=MAIN_GATEWAY, destination=MAIN)
    cluster.submit_object()
    cluster.wait_until(lambda: cluster.ledgers[BASE].batches.sequences, "the commit")
    start_time = cluster.scheduler.now
    cluster.wait_until(lambda: cluster.gateways[MAIN_GATEWAY].batches.sequences, "the batch")
    assert cluster.scheduler.now - start_time < 0.8


def test_batch_crosses_a_slow_link_once_for_main_and_archive():
    cluster = RecordingCluster()
    cluster.cut_links(OCEAN_LINKS[0], "public-internet")
    transfers = cluster.network.add_filter(BatchTransfer, destination=MAIN)
    cluster.scheduler.call_later(1.2, cluster.network.release_filter, transfers)
    cluster.publish_image()
    cluster.wait_for_convergence()
    assert [source for source, destination in cluster.list_transfers() if destination == ARCHIVE] == [MAIN]


def test_gateway_with_a_full_disk_receives_each_new_batch_once():
    cluster = RecordingCluster()
    cluster.gateways[MAIN_GATEWAY].set_disk_full(True)
    for _ in range(4):
        cluster.publish_image()
    cluster.advance_past_failover()
    assert cluster.list_transfers().count((MAIN, MAIN_GATEWAY)) == 4


def test_rolled_back_ledger_fetches_only_the_difference_in_bounded_requests():
    cluster = RecordingCluster()
    for image_count in (10, 40):
        snapshot = cluster.ledgers[ARCHIVE].copy_disk()
        for _ in range(image_count):
            cluster.submit_object()
        cluster.wait_for_convergence()
    cluster.sent.clear()
    cluster.lose_disk(ARCHIVE, snapshot)
    cluster.wait_for_convergence()
    assert [destination for _, destination in cluster.list_transfers()] == [ARCHIVE] * 40
    requests = [sent.message for _, sent in cluster.sent if isinstance(sent.message, BatchRequest)]
    assert max(len(request.sequences) for request in requests) == 8


def test_idle_advertisements_omit_the_sequence_set():
    cluster = RecordingCluster()
    cluster.publish_image()
    cluster.advance_past_failover()
    cluster.sent.clear()
    cluster.advance_past_failover()
    advertisements = [outgoing.message for _, outgoing in cluster.list_messages(BatchAdvertisement)]
    assert advertisements and all(advertisement.sequences is None for advertisement in advertisements)


def test_ledger_ignores_a_batch_from_a_gateway():
    cluster = RecordingCluster()
    ledger = cluster.ledgers[MAIN]
    ledger.receive_message(Envelope(MAIN_GATEWAY, BatchTransfer(create_batch(), None), cluster.scheduler.now))
    assert not ledger.batches.sequences


def test_second_batch_for_a_decided_image_is_refused_and_counted():
    cluster = RecordingCluster()
    cluster.publish_image()
    ledger, batch = cluster.ledgers[MAIN], create_batch()
    ledger.receive_message(Envelope(BASE, BatchTransfer(batch, None), cluster.scheduler.now))
    assert ledger.batches.find_header("image-0") == cluster.checker.published["image-0"]
    assert cluster.get_counters(MAIN)["conflicting_batches"] == 1


def test_advertisements_list_only_unacknowledged_batches():
    cluster = RecordingCluster()
    for _ in range(3):
        cluster.sent.clear()
        cluster.publish_image()
        cluster.advance_past_failover()
    listed = [outgoing.message.sequences for _, outgoing in cluster.list_messages(BatchAdvertisement)]
    assert {len(sequences) for sequences in listed if sequences} == {1}
