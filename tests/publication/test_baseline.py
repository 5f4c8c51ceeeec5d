"""A processing site keeps the commits of release 0.4 safe without the other one. All times are virtual."""

import pytest

from polaris_relay.protocol.publication_messages import AcceptReply
from polaris_relay.publication.baseline import VoteBaseline
from polaris_relay.testbed.simulation.checker import PromiseViolationError
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT
from tests.publication.recording import OCEAN_LINKS, RecordingCluster


def lose_old_commit(cluster, survivor, absent, loss):
    """The summit stays synchronized and never learns of the commit, so only `survivor` can protect it."""
    snapshot = cluster.ledgers[survivor].copy_disk()
    cluster.connect_only(BASE, MAIN)
    with cluster.vote_without_summit():
        replies = cluster.network.add_filter(AcceptReply)
        cluster.camera.resubmit_object(cluster.camera.create_submission())
        if loss != "open_register":
            cluster.network.filters.remove(replies)
        cluster.advance_past_failover()
        cluster.ledgers[survivor].disk.is_upgrading = True
        cluster.restart_ledger(survivor)
        cluster.advance_past_failover()
        if loss == "open_register":
            cluster.network.filters.remove(replies)
        cluster.wait_for_commit()
        cluster.connect_only()
    cluster.ledgers[absent].crash_process()
    cluster.scheduler.advance_clock(1.0)
    cluster.lose_disk(survivor, snapshot if loss == "rollback" else None)
    cluster.connect_only(SUMMIT, survivor)
    cluster.scheduler.advance_clock(40.0)


@pytest.mark.parametrize(
    ("survivor", "absent", "loss"),
    [(BASE, MAIN, "empty"), (MAIN, BASE, "rollback"), (MAIN, BASE, "open_register")],
)
def test_ledger_that_has_lost_a_vote_of_its_baseline_abstains(monkeypatch, survivor, absent, loss):
    cluster = RecordingCluster()
    lose_old_commit(cluster, survivor, absent, loss)
    assert not cluster.ledgers[survivor].batches.sequences
    monkeypatch.setattr(VoteBaseline, "covers_image", lambda *_: True)
    with pytest.raises(PromiseViolationError, match="P3"):
        cluster.scheduler.advance_clock(10.0)


@pytest.mark.parametrize("ledger_count", [1, 3])
def test_resubmitted_image_commits_after_base_has_lost_its_disks_in_an_ocean_outage(ledger_count):
    cluster = RecordingCluster(ledger_count=ledger_count)
    cluster.publish_image()
    cluster.cut_links(*OCEAN_LINKS)
    for name in cluster.config.list_ledgers("base"):
        cluster.lose_disk(name)
    cluster.camera.resubmit_object(cluster.camera.create_submission())
    cluster.wait_until(lambda: len(cluster.checker.published) == 2, "the batch", 40.0)
