import contextlib

import msgspec
import pytest

from polaris_relay.model.batch import Batch
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.network import Envelope, Outbox
from polaris_relay.protocol.publication_messages import BatchAdvertisement, BatchRequest, BatchTransfer
from polaris_relay.publication.gateway_replication import GatewayReplicator
from polaris_relay.publication.ledger_replication import LedgerReplicator
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.testbed.gateway_batches import create_committed_batch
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


def list_false_claims(cluster, gateway_name, duration_s):
    """Return the times at which the gateway is current although it does not know every published batch."""
    published, times = {header.sequence for header in cluster.checker.published.values()}, []
    for _ in range(round(duration_s / 0.01)):
        cluster.scheduler.advance_clock(0.01)
        replicator = cluster.gateways[gateway_name].machine
        if replicator.is_current and not published <= set(replicator.committed_sequences):
            times.append(cluster.scheduler.now)
    assert replicator.is_current
    return times


def publish_in_outage(cluster, image_count):
    cluster.cut_links(*OCEAN_LINKS, "public-internet")
    for _ in range(image_count):
        cluster.publish_image([BASE_GATEWAY])


def restore_ocean_links(cluster):
    cluster.network.cuts = [cut for cut in cluster.network.cuts if cut[0] not in OCEAN_LINKS]
    cluster.update_topology()


@pytest.mark.parametrize("ledger_count", [1, 3])
def test_gateway_is_current_after_an_outage_only_when_it_knows_the_missed_batches(ledger_count):
    cluster = RecordingCluster(ledger_count=ledger_count)
    publish_in_outage(cluster, 5)
    restore_ocean_links(cluster)
    assert not list_false_claims(cluster, MAIN_GATEWAY, 4.0)


def test_gateway_knows_of_batches_that_its_only_ledger_has_yet_to_fetch():
    cluster = RecordingCluster()
    publish_in_outage(cluster, 3)
    for ledger in cluster.ledgers.keys() - {MAIN}:
        cluster.network.add_filter(BatchAdvertisement, source=ledger, destination=MAIN_GATEWAY)
    cluster.network.add_filter(BatchTransfer, destination=MAIN)
    restore_ocean_links(cluster)
    assert not list_false_claims(cluster, MAIN_GATEWAY, 4.0)
    assert not cluster.gateways[MAIN_GATEWAY].batches.sequences


def get_last_advertisement(cluster):
    sent = reversed(cluster.list_messages(BatchAdvertisement))
    return next(item.message for source, item in sent if (source, item.destination) == (MAIN, MAIN_GATEWAY))


def test_emptied_gateway_is_not_current_by_an_advertisement_for_its_previous_process(tmp_path):
    cluster = RecordingCluster()
    cluster.publish_image()
    cluster.advance_past_failover()
    with contextlib.closing(FileBatchStore(tmp_path)) as store:
        replicator, now = (
            GatewayReplicator(cluster.config, MAIN_GATEWAY, store, Outbox()),
            cluster.scheduler.now,
        )
        replicator.handle_message(Envelope(MAIN, get_last_advertisement(cluster), now), now)
        replicator.handle_view(cluster.gateways[MAIN_GATEWAY].machine.monitor.view, now)
        assert not replicator.is_current


def test_advertisement_that_waited_during_a_pause_is_no_evidence():
    cluster = RecordingCluster()
    cluster.advance_past_failover()
    replicator, now = cluster.gateways[MAIN_GATEWAY].machine, cluster.scheduler.now + 30
    replicator.handle_message(Envelope(MAIN, get_last_advertisement(cluster), now), now)
    replicator.handle_tick(now)
    assert not replicator.is_current


def test_gateway_is_current_with_a_ledger_of_release_0_5():
    cluster = RecordingCluster()
    cluster.advance_past_failover()
    fields = msgspec.to_builtins(get_last_advertisement(cluster))
    names = ("type", "fingerprint", "sequences", "acknowledged", "is_current", "is_following", "clock_sample")
    advertisement = msgspec.convert({name: fields[name] for name in names}, BatchAdvertisement)
    replicator, now = cluster.gateways[MAIN_GATEWAY].machine, cluster.scheduler.now + 30
    replicator.handle_message(Envelope(MAIN, advertisement, now), now)
    replicator.handle_tick(now)
    assert replicator.is_current


def test_gateway_fetches_the_backlog_that_its_full_ledger_cannot_store():
    cluster = RecordingCluster()
    cluster.ledgers[MAIN].set_disk_full(True)
    cluster.publish_image()
    publish_in_outage(cluster, 12)
    cluster.scheduler.advance_clock(cluster.config.settings.deadline_s)
    restore_ocean_links(cluster)
    cluster.scheduler.advance_clock(10.0)
    assert len(cluster.gateways[MAIN_GATEWAY].batches.sequences) == 13


def test_new_batch_overtakes_the_backlog_although_supplements_have_a_later_epoch(tmp_path):
    cluster, outboxes = RecordingCluster(), {BASE: Outbox(), MAIN: Outbox()}
    view, requested = cluster.gateways[MAIN_GATEWAY].machine.monitor.view, set()

    def store_batches(*sequences):
        """Only the advertisements arrive, so the first requests stay outstanding."""
        for sequence in sequences:
            batch = create_committed_batch(Batch(image_id=f"image-{sequence}", results=()), sequence, 0.0)
            replicators[BASE].add_batch(batch, None, 0.0)
        for name in (BASE, MAIN):
            replicators[name].handle_view(view, 0.0)
            for outgoing in outboxes[name].take_messages():
                if isinstance(outgoing.message, BatchRequest):
                    requested.update(outgoing.message.sequences)
                elif outgoing.destination in replicators:
                    replicators[outgoing.destination].handle_message(
                        Envelope(name, outgoing.message, 0.0), 0.0
                    )

    with contextlib.ExitStack() as stack:
        replicators = {}
        for name, outbox in outboxes.items():
            (tmp_path / name).mkdir()
            store = stack.enter_context(contextlib.closing(FileBatchStore(tmp_path / name)))
            replicators[name] = LedgerReplicator(cluster.config, name, store, outbox)
        for counter in range(2):
            batch = Batch(image_id=f"old+supp{counter + 1}", results=())
            for replicator in replicators.values():
                replicator.add_batch(
                    create_committed_batch(batch, SequenceNumber(2, counter), 0.0), None, 0.0
                )
        store_batches()
        store_batches(*(SequenceNumber(1, counter) for counter in range(20)))
    assert SequenceNumber(1, 0) in requested and SequenceNumber(1, 19) in requested


def test_gateway_is_not_current_by_the_advertisement_of_an_emptied_site():
    cluster = RecordingCluster()
    publish_in_outage(cluster, 1)
    cluster.gateways[BASE_GATEWAY].crash_process()
    cluster.cut_links(*OCEAN_LINKS, "public-internet", "summit-base")
    cluster.lose_disk(BASE)
    cluster.cut_links("public-internet", "summit-base")
    replicator = cluster.gateways[MAIN_GATEWAY].machine
    assert not replicator.is_current or replicator.committed_sequences
