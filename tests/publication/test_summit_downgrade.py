"""A summit of release 0.5 has no vote log, and may have replaced one that has voted with the other site."""

import msgspec
import pytest

from polaris_relay.model.partner import Partner
from polaris_relay.publication.membership import Membership
from polaris_relay.publication.vote_log import VoteLog
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT
from tests.publication.recording import OCEAN_LINKS, RecordingCluster


def remove_vote_log(monkeypatch):
    create_origin = Membership.create_origin

    def create_old_summit_origin(membership):
        origin = create_origin(membership)
        return msgspec.structs.replace(origin, supports_vote_log=not origin.ledger.startswith(SUMMIT))

    monkeypatch.setattr(Membership, "create_origin", create_old_summit_origin)
    monkeypatch.setattr(VoteLog, "record_vote", lambda *arguments: True)


@pytest.mark.parametrize("is_partner_restarted", [False, True])
@pytest.mark.parametrize(
    ("partner", "first", "second"), [(Partner.STANDBY, MAIN, BASE), (Partner.PRIMARY, BASE, MAIN)]
)
def test_one_batch_after_the_summit_returns_to_a_backup_of_release_0_5(
    monkeypatch, partner, first, second, is_partner_restarted
):
    cluster = RecordingCluster()
    cluster.connect_only()
    cluster.submit_image_once(partner)
    cluster.scheduler.advance_clock(0.5)
    disk = cluster.ledgers[SUMMIT].copy_disk()
    cluster.ledgers[second].pause_process()
    cluster.connect_only(SUMMIT, first)
    cluster.wait_until(lambda: cluster.checker.published, "the batch of the other site", timeout_s=30.0)

    remove_vote_log(monkeypatch)
    cluster.lose_disk(SUMMIT, disk)
    cluster.connect_only(SUMMIT, second)
    cluster.ledgers[second].resume_process()
    if is_partner_restarted:
        cluster.restart_ledger(second)
    cluster.scheduler.advance_clock(20.0)
    assert not cluster.ledgers[second].batches.sequences
    publisher = cluster.ledgers[second].machine.publisher
    assert not publisher.can_all_quorums_vote
    assert "has no vote log" in publisher.explain_quorum_wait(cluster._get_published_batch().manifest)

    cluster.connect_only(SUMMIT, first, second)
    cluster.wait_until(lambda: cluster.ledgers[second].batches.sequences, "the first batch")


def test_summit_that_is_not_upgraded_yet_commits_in_an_ocean_outage(monkeypatch):
    remove_vote_log(monkeypatch)
    cluster = RecordingCluster()
    cluster.cut_links(*OCEAN_LINKS)
    cluster.submit_object()
    cluster.wait_for_commit()
