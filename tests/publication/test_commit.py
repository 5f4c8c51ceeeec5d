import pytest
from msgspec.structs import replace

from polaris_relay.protocol.custody_messages import ManifestDelivery, ProcessResults
from polaris_relay.protocol.network import Priority
from polaris_relay.protocol.publication_messages import (
    AcceptReply,
    AcceptRequest,
    BatchTransfer,
    Candidate,
    PrepareRequest,
)
from polaris_relay.testbed.simulation.cluster import ARCHIVE, BASE, MAIN, SUMMIT
from polaris_relay.testbed.simulation.faults import COMMIT_ANNOUNCEMENTS
from tests.publication.recording import (
    BASE_GATEWAY,
    MAIN_GATEWAY,
    OCEAN_LINKS,
    RecordingCluster,
    carries_batch,
)


@pytest.mark.parametrize(("links", "main_delay_s"), [((), 0.4), ((), 8.0), (OCEAN_LINKS[:1], 8.0)])
@pytest.mark.usefixtures("equal_results")
def test_batch_crosses_the_ocean_once_and_reaches_each_node_once(links, main_delay_s):
    cluster = RecordingCluster()
    cluster.cut_links(*links)
    cluster.delay_results("main", main_delay_s)
    cluster.publish_image()
    cluster.wait_for_convergence()
    expected = [(BASE, MAIN), (BASE, SUMMIT), (MAIN, ARCHIVE), (BASE, BASE_GATEWAY), (MAIN, MAIN_GATEWAY)]
    assert sorted(cluster.list_transfers()) == sorted(expected)


def test_differing_simultaneous_results_cross_the_ocean_once_each_and_reach_other_nodes_once():
    cluster = RecordingCluster()
    cluster.delay_results("main", 0.0)
    assert cluster.publish_image()[0] == "main"
    cluster.wait_for_convergence()
    expected = [(BASE, SUMMIT), (MAIN, ARCHIVE), (BASE, BASE_GATEWAY), (MAIN, MAIN_GATEWAY)]
    assert sorted(cluster.list_transfers()) == sorted([(BASE, MAIN), (MAIN, BASE), *expected])


@pytest.mark.parametrize(("deadline_s", "expected"), [(60.0, Priority.ALERT), (0.01, Priority.BULK)])
def test_batch_bytes_have_alert_priority_only_before_the_deadline(deadline_s, expected):
    cluster = RecordingCluster(deadline_s=deadline_s)
    cluster.delay_results("base", 0.02)  # The preview would precede even the shorter deadline.
    cluster.publish_image()
    assert {outgoing.priority for _, outgoing in cluster.sent if carries_batch(outgoing.message)} == {
        expected
    }


@pytest.mark.parametrize(("is_lost", "expected_count"), [(False, 1), (True, 2)])
@pytest.mark.parametrize(
    ("message_type", "route"), [(Candidate, (MAIN, BASE)), (AcceptRequest, (BASE, SUMMIT))]
)
def test_bytes_are_resent_only_after_the_transfer_timeout(message_type, route, is_lost, expected_count):
    cluster = RecordingCluster(failover_threshold_s=30.0)
    transfers = cluster.network.add_filter(message_type, destination=route[1])
    cluster.submit_object()
    cluster.wait_until(lambda: transfers.withheld, "the bytes")
    transfers.types = ()
    cluster.scheduler.advance_clock(0.8)
    if not is_lost:
        cluster.network.release_filter(transfers)
    cluster.wait_for_convergence()
    assert cluster.list_transfers().count(route) == expected_count
    assert (MAIN, SUMMIT) not in cluster.list_transfers()


def test_base_with_an_empty_disk_commits_old_and_new_images_during_an_ocean_outage():
    cluster = RecordingCluster()
    cluster.cut_links(*OCEAN_LINKS)
    results = cluster.network.add_filter(ProcessResults)
    cluster.submit_object()
    cluster.scheduler.advance_clock(1.0)
    cluster.lose_disk(BASE)
    cluster.network.filters.remove(results)
    cluster.scheduler.advance_clock(1.0)
    cluster.publish_image([BASE_GATEWAY])
    assert not cluster.ledgers[BASE].machine.publisher.is_recovered
    assert list(cluster.checker.published) == ["image-0", "image-1"]
    cluster.cut_links()
    cluster.wait_for_convergence()


@pytest.mark.parametrize("summit_loses_disk", [False, True])
def test_quarantined_batch_does_not_reopen_its_register(summit_loses_disk):
    cluster = RecordingCluster()
    cluster.isolate_only(BASE)
    cluster.advance_past_failover()
    cluster.network.add_filter(BatchTransfer, destination=ARCHIVE)
    cluster.publish_image([MAIN_GATEWAY])
    cluster.advance_past_failover()
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    cluster.ledgers[MAIN].corrupt_batch(cluster.checker.published["image-0"].sequence)
    cluster.advance_past_failover()
    assert not cluster.ledgers[MAIN].batches.sequences and not cluster.ledgers[MAIN].disk.registers
    cluster.isolate_only(ARCHIVE)
    if summit_loses_disk:
        cluster.ledgers[ARCHIVE].batches.put_batch(*cluster.ledgers[SUMMIT].disk.batches.values())
        cluster.scheduler.advance_clock(0.1)
        cluster.lose_disk(SUMMIT)
        cluster.wait_for_recovery(SUMMIT)
    manifest = next(sent for sent in cluster.list_messages(ManifestDelivery) if sent[1].destination == BASE)
    cluster.sent.clear()
    delivery = manifest[1].message
    resubmitted = replace(delivery, manifest=replace(delivery.manifest, partner=None))
    cluster.network.send_message(manifest[0], replace(manifest[1], message=resubmitted))
    cluster.scheduler.advance_clock(10.0)
    assert {outgoing.destination for _, outgoing in cluster.list_messages(PrepareRequest)} == {
        SUMMIT,
        BASE,
    }
    assert not cluster.list_messages(AcceptRequest)
    cluster.network.filters.clear()
    cluster.wait_for_convergence()


def test_quarantined_batch_is_restored_from_a_voter_that_never_learned_of_the_commit():
    cluster = RecordingCluster()
    cluster.isolate_only(BASE)
    cluster.advance_past_failover()
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    cluster.submit_object()
    cluster.advance_past_failover()
    sequence = cluster.checker.published["image-0"].sequence
    cluster.ledgers[MAIN].corrupt_batch(sequence)
    cluster.advance_past_failover()
    assert not any(holder.batches.sequences for holder in cluster.batch_holders)
    cluster.network.filters.clear()
    cluster.network.add_filter(ManifestDelivery)
    cluster.wait_for_convergence()


def test_register_is_not_released_for_a_batch_file_that_is_already_corrupt():
    cluster = RecordingCluster()
    cluster.cut_links(*OCEAN_LINKS)
    cluster.submit_object()
    holders = [cluster.ledgers[BASE], cluster.ledgers[SUMMIT]]
    while holders:
        cluster.wait_until(lambda: any(holder.disk.batches for holder in holders), "a batch file")
        holder = next(holder for holder in holders if holder.disk.batches)
        holder.corrupt_batch(*holder.disk.batches)
        holders.remove(holder)
    cluster.cut_links()
    cluster.wait_for_convergence()


def test_register_is_not_released_for_a_repaired_batch_that_is_only_in_memory():
    cluster = RecordingCluster()
    cluster.cut_links(*OCEAN_LINKS)
    cluster.submit_object()
    base = cluster.ledgers[BASE]
    cluster.wait_until(lambda: base.disk.batches, "a batch file")
    base.corrupt_batch(*base.disk.batches)
    base.batches.commit = lambda: None  # The batch cannot be written again, while registers still can.
    cluster.advance_past_failover()
    assert base.batches.sequences and not base.disk.batches
    assert base.disk.holds_value(cluster.checker.published["image-0"])


def test_restarted_proposer_finishes_an_accepted_value_without_receiving_its_manifest_again():
    cluster = RecordingCluster()
    replies = cluster.network.add_filter(AcceptReply)
    cluster.submit_object()
    cluster.wait_until(lambda: replies.withheld, "an acceptance")
    cluster.network.add_filter(ManifestDelivery)
    cluster.scheduler.advance_clock(0.5)
    cluster.network.filters.remove(replies)
    cluster.restart_ledger(BASE)
    cluster.restart_ledger(MAIN)
    cluster.wait_for_convergence()
