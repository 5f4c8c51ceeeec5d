"""The edge of the commit's fault model. docs/guarantees.md says why no rule removes these states."""

import pytest

from polaris_relay.model.partner import Partner
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT
from polaris_relay.testbed.simulation.counterexamples import commit_in_group
from polaris_relay.testbed.simulation.ledger_stores import MemoryBatchStore
from tests.publication.recording import OCEAN_LINKS, RecordingCluster


def expect_violation(reason):
    return pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason=reason)


@expect_violation("a second token for an ID on a restored host equals the first token of a new ID")
def test_one_batch_for_a_reused_id_after_a_rollback_of_the_whole_summit_host():
    cluster = RecordingCluster()
    commit_in_group(cluster, Partner.PRIMARY, SUMMIT, MAIN)
    cluster.roll_back_hosts(SUMMIT)
    cluster.restart_ledger(BASE)
    cluster.deliver_rival(BASE, Partner.STANDBY)
    cluster.run_group(SUMMIT, BASE)
    assert not cluster.ledgers[BASE].batches.sequences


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K526: every start visits all decisions")
def test_restarted_summit_does_not_visit_the_decisions_that_its_vote_log_covers(monkeypatch):
    cluster = RecordingCluster()
    cluster.publish_image()
    cluster.restart_ledger(SUMMIT)
    cluster.advance_past_failover()
    list_decided_ids, visited_ids = MemoryBatchStore.list_decided_ids, []

    def record_ids(store, *arguments):
        visited_ids.extend(image_ids := list_decided_ids(store, *arguments))
        return image_ids

    monkeypatch.setattr(MemoryBatchStore, "list_decided_ids", record_ids)
    cluster.restart_ledger(SUMMIT)
    cluster.advance_past_failover()
    assert not visited_ids
