"""The commit with three ledgers a site, on a virtual clock."""

import pytest

from polaris_relay.model.partner import Partner
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.protocol.network import Envelope
from polaris_relay.protocol.publication_messages import (
    AcceptReply,
    AcceptRequest,
    Ballot,
    BatchAdvertisement,
    BatchTransfer,
    CommitNotice,
    DecisionReply,
    Origin,
    PrepareReply,
    PrepareRequest,
    VoterHeartbeat,
)
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT
from tests.publication.recording import BASE_GATEWAY, OCEAN_LINKS, RecordingCluster


def list_active_ledgers(cluster, site):
    ledgers = [ledger for ledger in cluster.ledgers.values() if ledger.site == site and ledger.is_responsive]
    return [ledger.name for ledger in ledgers if ledger.machine.publisher.replicas.is_active]


def list_site_transfers(cluster):
    sites = [tuple(cluster.config.nodes[name].site for name in pair) for pair in cluster.list_transfers()]
    return sorted(pair for pair in sites if pair[0] != pair[1])


@pytest.mark.parametrize("links", [(), OCEAN_LINKS[:1]])
@pytest.mark.usefixtures("equal_results")
def test_batch_enters_each_site_once(links):
    cluster = RecordingCluster(ledger_count=3)
    cluster.cut_links(*links)
    cluster.delay_results("main", 8.0 if links else 0.4)
    cluster.publish_image()
    cluster.wait_for_convergence()
    assert list_site_transfers(cluster) == [("base", "main"), ("base", "summit"), ("main", "archive")]


def test_differing_simultaneous_results_enter_each_site_once():
    cluster = RecordingCluster(ledger_count=3)
    cluster.delay_results("main", 0.0)
    cluster.publish_image()
    cluster.wait_for_convergence()
    expected = [("base", "main"), ("base", "summit"), ("main", "archive"), ("main", "base")]
    assert list_site_transfers(cluster) == expected


def test_siblings_add_no_ocean_round_trip():
    single_s, replicated_s = (RecordingCluster(ledger_count=count).publish_image()[1] for count in (1, 3))
    assert replicated_s - single_s < 0.05


def test_only_active_replicas_send_periodic_messages_to_other_sites():
    cluster = RecordingCluster(ledger_count=3)
    cluster.advance_past_failover()
    nodes = cluster.config.nodes
    senders = {
        source
        for source, outgoing in cluster.list_messages(VoterHeartbeat | BatchAdvertisement)
        if source in cluster.ledgers and nodes[source].site != nodes[outgoing.destination].site
    }
    assert senders == {SUMMIT, BASE, MAIN, "archive-ledger"}


@pytest.mark.parametrize("fault", ["crash_process", "pause_process"])
def test_replica_that_returns_does_not_become_active_again(fault):
    cluster = RecordingCluster(ledger_count=3)
    getattr(cluster.ledgers[MAIN], fault)()
    cluster.advance_past_failover()
    assert list_active_ledgers(cluster, "main") == ["main-ledger-1"]
    cluster.ledgers[MAIN].resume_process()
    cluster.ledgers[MAIN].start_process()
    cluster.advance_past_failover()
    assert list_active_ledgers(cluster, "main") == ["main-ledger-1"]
    assert cluster.ledgers[BASE].machine.publisher.replicas.get_active_ledger("main") == "main-ledger-1"


@pytest.mark.parametrize("links", [(), OCEAN_LINKS])
@pytest.mark.parametrize("fault", ["destroy_host", "pause_process"])
@pytest.mark.parametrize("delay_s", [0.02, 0.1, 0.2, 0.28, 0.312, 0.35])
def test_image_commits_when_the_active_replica_of_every_site_fails(links, fault, delay_s):
    cluster = RecordingCluster(ledger_count=3)
    cluster.cut_links(*links)
    results = cluster.network.add_filter(ProcessResults)
    cluster.scheduler.call_later(0.19, cluster.network.release_filter, results)
    for ledger in (SUMMIT, BASE, MAIN):
        cluster.scheduler.call_later(delay_s, getattr(cluster.ledgers[ledger], fault))
    assert cluster.publish_image([BASE_GATEWAY])[1] < 5.0


@pytest.mark.parametrize("ledger", [SUMMIT, BASE])
def test_emptied_replica_copies_the_batches_in_an_ocean_outage(ledger):
    cluster = RecordingCluster(ledger_count=3)
    cluster.cut_links(*OCEAN_LINKS)
    cluster.publish_image([BASE_GATEWAY])
    cluster.lose_disk(ledger)
    publisher = cluster.ledgers[ledger].machine.publisher
    cluster.wait_until(lambda: publisher.unrecovered_sites == ["main"], "the recovery")
    assert cluster.ledgers[ledger].disk.holds_value(cluster.checker.published["image-0"])


def test_emptied_replica_sends_its_gateway_no_old_batch():
    cluster = RecordingCluster(ledger_count=3, deadline_s=2.0)
    cluster.publish_image()
    cluster.advance_past_failover()
    cluster.sent.clear()
    cluster.ledgers[BASE].replace_disk(None)
    cluster.advance_past_failover()
    transfers = cluster.network.add_filter(BatchTransfer, destination=BASE)
    cluster.ledgers[BASE].start_process()
    cluster.advance_past_failover()
    cluster.network.release_filter(transfers)
    cluster.wait_for_convergence()
    assert {destination for _, destination in cluster.list_transfers()} == {BASE}


def test_unrecovered_sibling_of_a_dead_host_votes_on_new_images():
    cluster = RecordingCluster(ledger_count=3)
    cluster.cut_links(*OCEAN_LINKS)
    cluster.ledgers[SUMMIT].destroy_host()
    cluster.restart_ledger("summit-ledger-1")
    cluster.advance_past_failover()
    cluster.publish_image([BASE_GATEWAY])
    assert not cluster.ledgers["summit-ledger-1"].machine.publisher.is_recovered


@pytest.mark.parametrize("ledger", [SUMMIT, BASE])
@pytest.mark.parametrize("message_type", [AcceptRequest, AcceptReply])
def test_siblings_finish_a_ballot_without_waiting_for_failure_detection(ledger, message_type):
    cluster = RecordingCluster(ledger_count=3, link_timeout_s=20.0)
    cluster.scheduler.advance_clock(20.0)
    cluster.cut_links(*OCEAN_LINKS)
    cluster.scheduler.advance_clock(30.0)
    messages = cluster.network.add_filter(message_type)
    cluster.submit_object()
    cluster.wait_until(lambda: messages.withheld, "the accept phase")
    cluster.ledgers[ledger].pause_process()
    cluster.network.release_filter(messages)
    cluster.wait_until(lambda: cluster.checker.published, "the commit", timeout_s=1.0)


def test_siblings_start_no_ballot_while_the_active_ledger_waits_for_slow_votes():
    cluster = RecordingCluster(ledger_count=3)
    replies = cluster.network.add_filter(AcceptReply)
    cluster.scheduler.call_later(4.0, cluster.network.release_filter, replies)
    cluster.publish_image()
    assert {source for source, _ in cluster.list_messages(PrepareRequest)} == {BASE}


def test_replica_that_cannot_store_batches_gives_up_the_active_role():
    cluster = RecordingCluster(ledger_count=3)
    cluster.ledgers["archive-ledger"].set_disk_full(True)
    cluster.publish_image()
    cluster.advance_past_failover()
    assert list_active_ledgers(cluster, "archive") == ["archive-ledger-1"]


def test_every_ledger_lists_the_reason_of_a_failover():
    cluster = RecordingCluster(ledger_count=3)
    cluster.publish_image()
    cluster.cut_links(*OCEAN_LINKS)
    cluster.publish_image([BASE_GATEWAY])
    cluster.cut_links()
    cluster.wait_for_convergence()
    for ledger in cluster.ledgers.values():
        reasons = [ledger.batches.get_summary(f"image-{index}").failover_reason for index in range(2)]
        assert reasons == [None, "unreachable"]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_replacement_votes_once_it_has_the_decisions_and_before_it_has_the_batches(is_restarted):
    cluster, replacement = RecordingCluster(ledger_count=3), "base-ledger-1"
    for _ in range(3):
        cluster.publish_image()
    cluster.wait_for_convergence()
    old_headers = list(cluster.checker.published.values())
    cluster.network.add_filter(BatchTransfer, destination=replacement)
    decisions = cluster.network.add_filter(DecisionReply)
    cluster.replace_dead_hosts(replacement)
    cluster.advance_past_failover()
    assert not cluster.ledgers[replacement].machine.publisher.may_vote(Partner.STANDBY)
    cluster.network.filters.remove(decisions)
    cluster.advance_past_failover()
    cluster.ledgers[BASE].destroy_host()
    if is_restarted:
        cluster.restart_ledger(replacement)
    cluster.publish_image()
    assert len(cluster.ledgers[replacement].batches.sequences) <= 1

    origin = Origin(SUMMIT, bytes(16), 0, 3, {})
    request = PrepareRequest(origin, 1, Partner.STANDBY, old_headers[0].image_id, Ballot(9, "base", b""))
    cluster.sent.clear()
    cluster.ledgers[replacement].receive_message(Envelope(SUMMIT, request, cluster.scheduler.now))
    cluster.scheduler.advance_clock(0.1)
    answers = cluster.list_messages(PrepareReply | CommitNotice)
    answers = [
        outgoing.message
        for source, outgoing in answers
        if (source, outgoing.destination) == (replacement, SUMMIT)
    ]
    assert CommitNotice(old_headers[0], None) in answers
    assert not any(isinstance(answer, PrepareReply) for answer in answers)
