"""The summit's vote log: rivals with different partners, and the waits that it causes. Times are virtual."""

import copy
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from polaris_relay.ledger.status import get_site_status
from polaris_relay.model.partner import Partner
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.protocol.publication_messages import (
    AcceptRequest,
    BatchTransfer,
    PrepareRequest,
    VoteRejection,
)
from polaris_relay.publication import vote_log
from polaris_relay.security.generations import MembershipRecords
from polaris_relay.testbed.cluster_config import ClusterOptions, plan_cluster
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT, Scope
from tests.publication.recording import BASE_GATEWAY, OCEAN_LINKS, RecordingCluster

LEDGERS = {Partner.STANDBY: BASE, Partner.PRIMARY: MAIN}


def get_commit_waits(cluster):
    return get_site_status(cluster.ledgers[SUMMIT].machine, cluster.scheduler.now).commit_waits


def connect_quorum(cluster, partner):
    site = cluster.config.nodes[LEDGERS[partner]].site
    cluster.connect_only(*cluster.config.list_ledgers("summit"), *cluster.config.list_ledgers(site))


@pytest.mark.parametrize("loses_log", [False, True])
@pytest.mark.parametrize("ledger_count", [1, 3])
@pytest.mark.parametrize(("first", "second"), [tuple(Partner), tuple(reversed(Partner))])
def test_rival_with_the_other_partner_loses_after_a_summit_loss(first, second, ledger_count, loses_log):
    cluster = RecordingCluster(ledger_count=ledger_count)
    connect_quorum(cluster, first)
    submission = cluster.submit_image_once(first)
    cluster.wait_for_commit()
    cluster.run_group()
    for name in cluster.config.list_ledgers("summit"):
        cluster.ledgers[name].crash_process()
        if loses_log:
            cluster.ledgers[name].erase_vote_log()
        cluster.lose_disk(name)
    connect_quorum(cluster, second)
    cluster.deliver_rival(LEDGERS[second], second)
    cluster.scheduler.advance_clock(15.0)
    assert not cluster.ledgers[LEDGERS[second]].batches.sequences
    cluster.network.filters.clear()
    cluster.camera.submit_until_finished(submission)
    cluster.wait_for_convergence()


def test_rebuild_covers_every_page_of_decisions_before_the_batches_arrive(monkeypatch):
    monkeypatch.setattr(vote_log, "_REBUILD_PAGE_SIZE", 2)
    cluster = RecordingCluster()
    for _ in range(5):
        cluster.publish_image()
    cluster.wait_for_convergence()
    cluster.network.add_filter(BatchTransfer, destination=SUMMIT)
    cluster.replace_dead_hosts(SUMMIT)
    cluster.advance_past_failover()
    cluster.cut_links(*OCEAN_LINKS)
    cluster.lose_disk(SUMMIT)
    log = cluster.ledgers[SUMMIT].machine.publisher.vote_log
    incarnations = [cluster.ledgers[SUMMIT].machine.incarnation]
    votes = [log.record_vote(Partner.STANDBY, f"image-{index}", incarnations) for index in range(6)]
    assert votes == [False] * 5 + [True]
    cluster.publish_image([BASE_GATEWAY])


def test_replaced_summit_waits_once_for_both_sites_and_status_names_the_wait():
    cluster = RecordingCluster(Scope.SYSTEM)
    cluster.cut_links(*OCEAN_LINKS)
    cluster.replace_dead_hosts(SUMMIT)
    image_id = cluster.submit_object().key.object_id
    cluster.scheduler.advance_clock(15.0)
    assert not cluster.checker.published
    assert "has read the votes of main, because its vote log is new" in get_commit_waits(cluster)[image_id]
    cluster.cut_links()
    cluster.wait_for_convergence()
    cluster.cut_links(*OCEAN_LINKS)
    cluster.lose_disk(SUMMIT)
    assert cluster.publish_image([BASE_GATEWAY])[1] < 15.0


def test_two_intact_siblings_commit_while_a_replacement_lacks_its_log():
    cluster = RecordingCluster(ledger_count=3)
    cluster.cut_links(*OCEAN_LINKS)
    cluster.replace_dead_hosts(SUMMIT)
    assert cluster.publish_image([BASE_GATEWAY])[1] < 5.0


def test_rejected_ballot_of_the_absent_partner_causes_no_wait_after_an_attestation():
    cluster = RecordingCluster()
    prepares = cluster.network.add_filter(PrepareRequest, source=BASE, destination=SUMMIT)
    accepts = cluster.network.add_filter(AcceptRequest, destination=SUMMIT)
    cluster.submit_image_once(Partner.STANDBY)
    cluster.scheduler.advance_clock(0.5)
    cluster.ledgers[BASE].crash_process()
    cluster.wait_until(lambda: cluster.ledgers[SUMMIT].disk.registers, "the promise to main")
    cluster.network.release_filter(prepares)
    cluster.wait_until(lambda: cluster.list_messages(VoteRejection), "the rejection")
    cluster.restart_ledger(SUMMIT)
    cluster.network.filters.remove(accepts)
    cluster.wait_for_attestation()
    cluster.wait_for_commit()


def test_ledger_abstains_until_it_can_write_its_log():
    cluster = RecordingCluster(Scope.SYSTEM)
    (log,) = cluster.ledgers[SUMMIT].membership_records.logs.values()
    log.write_error = "read-only file system"
    image_id = cluster.submit_object().key.object_id
    cluster.advance_past_failover()
    assert not cluster.ledgers[SUMMIT].disk.registers and not cluster.checker.published
    assert log.write_error in get_commit_waits(cluster)[image_id]
    log.write_error = None
    cluster.wait_for_convergence()


def test_log_of_release_0_6_stays_complete_and_keeps_its_entries(tmp_path):
    config = plan_cluster(ClusterOptions()).config
    records = MembershipRecords(
        replace(config, settings=replace(config.settings, credentials_directory=str(tmp_path)))
    )
    entries = ["complete/standby", "complete/primary", "standby/first", "primary/second"]
    assert records.open_log(SUMMIT, "votes-0").add_keys(entries)
    replicas = Mock(node_name=SUMMIT, incarnation=b"new")
    catch_ups = dict.fromkeys(config.processing_sites, Mock(is_synchronized=False))
    for expected in ([False, False, True], [False, False, False]):
        log = vote_log.VoteLog(config, replicas, records, catch_ups, Mock(), Mock())
        for partner in Partner:
            votes = [log.record_vote(partner, name, [b"new"]) for name in ("first", "second", "third")]
            assert votes == expected


def test_summit_host_that_is_restored_to_its_promise_gives_no_second_batch():
    """The state equals that after a restart during the ballot, so that wait must stay."""
    cluster = RecordingCluster()
    summit, results = cluster.ledgers[SUMMIT], cluster.network.add_filter(ProcessResults)
    cluster.connect_only(SUMMIT, BASE)
    image_id = cluster.submit_image_once(Partner.STANDBY).key.object_id
    cluster.wait_until(lambda: image_id in summit.disk.registers, "the promise")
    disk, records = summit.copy_disk(), copy.deepcopy(summit.membership_records)
    cluster.network.filters.remove(results)
    cluster.wait_for_commit()
    cluster.ledgers[BASE].crash_process()
    summit.membership_records = records
    cluster.lose_disk(SUMMIT, disk)
    cluster.connect_only(SUMMIT, MAIN)
    cluster.scheduler.advance_clock(20.0)
    assert not cluster.ledgers[MAIN].batches.sequences


def test_image_that_is_resubmitted_to_a_restored_summit_host_gets_no_second_batch():
    """The state equals that after a restart in an ocean outage, so that wait must stay."""
    cluster = RecordingCluster()
    summit = cluster.ledgers[SUMMIT]
    disk, records = summit.copy_disk(), copy.deepcopy(summit.membership_records)
    cluster.isolate_only(BASE)
    submission = cluster.submit_image_once(Partner.PRIMARY)
    cluster.wait_for_commit()
    cluster.ledgers[MAIN].crash_process()
    summit.membership_records = records
    cluster.lose_disk(SUMMIT, disk)
    cluster.connect_only(SUMMIT, BASE)
    cluster.camera.resubmit_object(submission)
    cluster.scheduler.advance_clock(45.0)
    assert not cluster.ledgers[BASE].batches.sequences


def test_log_that_has_lost_its_entries_is_rebuilt_by_the_running_ledger():
    cluster = RecordingCluster()
    cluster.publish_image()
    cluster.wait_for_convergence()
    (log,) = cluster.ledgers[SUMMIT].membership_records.logs.values()
    keys = set(log._keys)
    log._keys.clear()
    log.loss_count += 1
    cluster.scheduler.advance_clock(1.0)
    assert len(log._keys) == len(keys) == 3 and {"complete/primary", "complete/standby"} < log._keys


def test_ledger_that_is_reading_its_log_votes_only_when_it_is_synchronized(monkeypatch):
    """K526."""
    cluster = RecordingCluster(Scope.SYSTEM)
    (log,) = cluster.ledgers[SUMMIT].membership_records.logs.values()
    monkeypatch.setattr(log, "poll_index", lambda: False)
    cluster.restart_ledger(SUMMIT)
    assert cluster.publish_image()[1] < 5.0
    cluster.cut_links(*OCEAN_LINKS)
    cluster.restart_ledger(SUMMIT)
    image_id = cluster.submit_object().key.object_id
    cluster.scheduler.advance_clock(15.0)
    assert "it is still reading its vote log" in get_commit_waits(cluster)[image_id]
    monkeypatch.undo()
    cluster.wait_until(lambda: image_id in cluster.checker.published, "the commit", 5.0)
