"""States in which the commit still breaks a promise. See journal/bugs/commit/k48-two-batches.md."""

import copy

import pytest

from polaris_relay.model.partner import Partner
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT
from polaris_relay.testbed.simulation.counterexamples import commit_in_group
from tests.publication.recording import OCEAN_LINKS, RecordingCluster


def expect_violation(reason):
    return pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason=reason)


@expect_violation("K48: a vote log that was rolled back equals a current one")
def test_one_batch_after_a_rollback_of_the_whole_summit_host():
    cluster = RecordingCluster()
    summit = cluster.ledgers[SUMMIT]
    disk, records = summit.copy_disk(), copy.deepcopy(summit.membership_records)
    commit_in_group(cluster, Partner.PRIMARY, SUMMIT, MAIN)
    summit.membership_records = records
    cluster.lose_disk(SUMMIT, disk)
    cluster.deliver_rival(BASE, Partner.STANDBY)
    cluster.run_group(SUMMIT, BASE)
    assert not cluster.ledgers[BASE].batches.sequences


@expect_violation("K48: a rolled-back vote log also forgets a ballot that replaced an absent partner")
@pytest.mark.parametrize(("first", "second"), [(MAIN, BASE), (BASE, MAIN)])
def test_one_batch_without_a_rival_after_a_rollback_of_the_whole_summit_host(first, second):
    cluster = RecordingCluster()
    summit = cluster.ledgers[SUMMIT]
    cluster.connect_only()
    cluster.submit_image_once(Partner.STANDBY)
    cluster.scheduler.advance_clock(0.5)
    disk, records = summit.copy_disk(), copy.deepcopy(summit.membership_records)
    cluster.ledgers[second].crash_process()
    cluster.connect_only(SUMMIT, first)
    cluster.scheduler.advance_clock(20.0)
    assert cluster.checker.published
    cluster.ledgers[first].crash_process()
    summit.membership_records = records
    cluster.lose_disk(SUMMIT, disk)
    cluster.ledgers[second].start_process()
    cluster.connect_only(SUMMIT, second)
    cluster.scheduler.advance_clock(20.0)
    assert not cluster.ledgers[second].batches.sequences


@expect_violation("K63: a new summit cannot know whether its predecessor committed the ID with main")
def test_replaced_summit_commits_in_an_ocean_outage():
    cluster = RecordingCluster()
    cluster.cut_links(*OCEAN_LINKS)
    cluster.replace_dead_hosts(SUMMIT)
    cluster.submit_object()
    cluster.wait_for_commit()


@expect_violation("K63: a restarted summit cannot know whether it has forgotten a commit with the partner")
def test_image_commits_if_its_partner_dies_during_the_ballot_and_the_summit_restarts():
    cluster = RecordingCluster()
    results = cluster.network.add_filter(ProcessResults)
    cluster.submit_object()
    cluster.advance_past_failover()
    cluster.ledgers[BASE].crash_process()
    cluster.restart_ledger(SUMMIT)
    cluster.network.filters.remove(results)
    cluster.wait_for_commit()


@pytest.mark.parametrize(
    "ledger",
    [pytest.param(SUMMIT, marks=expect_violation("K63: a restarted summit equals a restored one")), BASE],
)
def test_resubmitted_image_commits_after_a_restart_in_an_ocean_outage(ledger):
    cluster = RecordingCluster()
    cluster.cut_links(*OCEAN_LINKS)
    cluster.restart_ledger(ledger)
    cluster.camera.resubmit_object(cluster.camera.create_submission())
    cluster.wait_for_commit()


@expect_violation("K63: a new host of base cannot know what its predecessor committed under release 0.4")
def test_resubmitted_image_commits_with_a_new_host_of_base_in_an_ocean_outage():
    cluster = RecordingCluster()
    cluster.cut_links(*OCEAN_LINKS)
    cluster.replace_dead_hosts(BASE)
    cluster.camera.resubmit_object(cluster.camera.create_submission())
    cluster.wait_for_commit()
