"""Scripted schedules with single ledgers, each of which breaks one simplification of the commit protocol.

The production code passes every script. With its seeded bug, each script breaks a promise.
S, B and M are the ledgers of summit, base and main, and "loses" means a restart with an empty
or rolled-back data directory. A host that is "restored" also gets its old vote log.
"""

from polaris_relay.model.partner import Partner
from polaris_relay.protocol.custody_messages import ManifestDelivery, ProcessResults
from polaris_relay.protocol.publication_messages import (
    AcceptRequest,
    BatchTransfer,
    DecisionReply,
    PrepareRequest,
)
from polaris_relay.testbed.simulation.camera import Submission
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT, Scope
from polaris_relay.testbed.simulation.faults import COMMIT_ANNOUNCEMENTS
from polaris_relay.testbed.simulation.scripted_cluster import Counterexample, ScriptedCluster
from polaris_relay.testbed.simulation.seeded_bugs import SeededBug

TWO_BATCHES, LOST_VOTE = "P3: two batches", "P3: the published batch"


def commit_in_group(cluster: ScriptedCluster, partner: Partner, *ledgers: str) -> Submission:
    """Commit an image with `ledgers`. Only the proposer ever learns of the commit."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    cluster.connect_only(*ledgers)
    submission = cluster.submit_image_once(partner)
    cluster.wait_for_commit()
    cluster.connect_only()
    cluster.scheduler.advance_clock(0.3)
    return submission


def _retry_after_host_rollback(cluster: ScriptedCluster, *, is_resubmission: bool = False) -> None:
    """S and M commit. S is restored, and reads B. If the retry is fresh, S and B commit again."""
    submission = commit_in_group(cluster, Partner.PRIMARY, SUMMIT, MAIN)
    cluster.ledgers[MAIN].crash_process()
    cluster.roll_back_hosts(SUMMIT)
    cluster.restart_ledger(BASE)
    cluster.run_group(SUMMIT, BASE)
    submission.token = None if is_resubmission else submission.token
    cluster.camera.submit_once(submission)
    cluster.scheduler.advance_clock(15.0)
    cluster.ledgers[MAIN].start_process()


def _resubmit_after_host_rollback(cluster: ScriptedCluster) -> None:
    _retry_after_host_rollback(cluster, is_resubmission=True)


def _restore_summit_after_takeover(cluster: ScriptedCluster) -> None:
    """M replaces B as the partner, and commits. S is restored. If B needs no token, it commits too."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    cluster.isolate_only(BASE)
    submission = cluster.submit_image_once(Partner.STANDBY)
    cluster.wait_for_commit()
    cluster.connect_only(SUMMIT, BASE)
    cluster.roll_back_hosts(SUMMIT)
    cluster.advance_past_failover()
    cluster.camera.submit_once(submission)
    cluster.scheduler.advance_clock(15.0)


def _submit_image_after_restart_in_outage(cluster: ScriptedCluster) -> None:
    """S restarts without M. If its own promise ends the freshness of a new image, that image waits."""
    cluster.isolate_only(MAIN)
    cluster.restart_ledger(SUMMIT)
    cluster.advance_past_failover()
    cluster.submit_image_once()
    cluster.wait_for_commit()


def _add_late_file_to_rival_parents(cluster: ScriptedCluster) -> None:
    """S and M commit a late file. S is restored. With a newer rival's token, B commits it again."""
    cluster.camera.stalled_names.add("D1.fits")
    submission = cluster.submit_image_once(Partner.PRIMARY)
    cluster.wait_for_commit()
    cluster.advance_past_failover()
    cluster.ledgers[SUMMIT].take_snapshot()
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    for ledger in (BASE, MAIN):
        cluster.network.add_filter(ManifestDelivery, source=ledger)
    manifests = cluster.network.add_filter(ManifestDelivery, destination=BASE)
    cluster.connect_only(SUMMIT, MAIN)
    cluster.camera.stalled_names.clear()
    cluster.camera.submit_until_finished(submission)
    cluster.scheduler.advance_clock(15.0)
    cluster.connect_only(SUMMIT, BASE)
    cluster.roll_back_hosts(SUMMIT)
    cluster.deliver_rival(BASE, Partner.STANDBY)
    cluster.network.release_filter(manifests)
    cluster.scheduler.advance_clock(15.0)


def _commit_rivals_without_loss(cluster: ScriptedCluster) -> None:
    """S and M commit. If S keeps a register for each partner, S and B commit a rival."""
    commit_in_group(cluster, Partner.PRIMARY, SUMMIT, MAIN)
    cluster.deliver_rival(BASE, Partner.STANDBY)
    cluster.run_group(SUMMIT, BASE)


def _propose_rival_at_base(cluster: ScriptedCluster) -> None:
    """B restarts, so that it knows only the rival's token."""
    cluster.restart_ledger(BASE)
    cluster.connect_only(SUMMIT, BASE)
    cluster.deliver_rival(BASE, Partner.STANDBY)
    cluster.scheduler.advance_clock(15.0)


def _commit_rivals_across_summit_loss(cluster: ScriptedCluster) -> None:
    """S and M commit. S loses. Unless its log has the ID, S and B commit a rival."""
    commit_in_group(cluster, Partner.PRIMARY, SUMMIT, MAIN)
    cluster.lose_disk(SUMMIT)
    _propose_rival_at_base(cluster)


def _lose_summit_after_rebuild(cluster: ScriptedCluster) -> None:
    """S and M commit. A new S reads M, and loses. Unless its new log has the ID, S and B commit a rival."""
    commit_in_group(cluster, Partner.PRIMARY, SUMMIT, MAIN)
    cluster.replace_dead_hosts(SUMMIT)
    cluster.run_group(SUMMIT, MAIN)
    cluster.run_group()
    cluster.lose_disk(SUMMIT)
    _propose_rival_at_base(cluster)


def _lose_summit_after_host_rollback(cluster: ScriptedCluster) -> None:
    """S and M commit. S is restored, reads M, and loses. Unless its old log has the ID, a rival commits."""
    commit_in_group(cluster, Partner.PRIMARY, SUMMIT, MAIN)
    cluster.roll_back_hosts(SUMMIT)
    cluster.run_group(SUMMIT, MAIN)
    cluster.run_group()
    cluster.lose_disk(SUMMIT)
    _propose_rival_at_base(cluster)


def _catch_up_without_decision(cluster: ScriptedCluster) -> None:
    """S and M commit. S loses, and reads M. If it votes before it has the decision, a rival commits."""
    commit_in_group(cluster, Partner.PRIMARY, SUMMIT, MAIN)
    cluster.advance_past_failover()
    cluster.network.add_filter(DecisionReply)
    cluster.lose_disk(SUMMIT)
    cluster.run_group(SUMMIT, MAIN)
    _propose_rival_at_base(cluster)


def _advertise_batch_without_bytes(cluster: ScriptedCluster) -> None:
    """S and B commit. S learns that B has the batch. If it then deletes its register, only B has it."""
    commit_in_group(cluster, Partner.STANDBY, SUMMIT, BASE)
    cluster.run_group(SUMMIT, BASE)


def _make_base_deaf(cluster: ScriptedCluster) -> None:
    """Only messages from S to B are lost. If heartbeats choose the partner, a new image waits."""
    cluster.network.add_filter(source=SUMMIT, destination=BASE)
    cluster.advance_past_failover()
    cluster.submit_image_once()
    cluster.wait_for_commit()


def _lose_both_sites_at_once(cluster: ScriptedCluster) -> None:
    """S and B commit. B loses. If the budget lets S lose before B has read it, the batch is gone."""
    commit_in_group(cluster, Partner.STANDBY, SUMMIT, BASE)
    cluster.lose_disk(BASE)
    if cluster.checker.losses.permits_loss([SUMMIT]):
        cluster.lose_disk(SUMMIT)
    cluster.run_group(SUMMIT, BASE, MAIN)


def _lose_base_after_deletion(cluster: ScriptedCluster) -> None:
    """S and B commit, and delete their registers. B loses. Unless its loss lasts, only S has the batch."""
    cluster.connect_only(SUMMIT, BASE)
    cluster.submit_image_once()
    cluster.wait_for_commit()
    cluster.advance_past_failover()
    cluster.network.add_filter(BatchTransfer)
    cluster.lose_disk(BASE)
    cluster.run_group(SUMMIT, BASE, MAIN)


def _lose_base_after_commit(cluster: ScriptedCluster) -> None:
    """S and B commit. B loses. Unless its catch-up copies the bytes, only S has them."""
    commit_in_group(cluster, Partner.STANDBY, SUMMIT, BASE)
    cluster.network.add_filter(PrepareRequest)
    cluster.lose_disk(BASE)
    cluster.run_group(SUMMIT, BASE, MAIN)


def _roll_back_to_first_proposal(cluster: ScriptedCluster) -> None:
    """B stores b1, loses, commits b2 with S and rolls back. If both had one ballot, B keeps b1."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    accepts = cluster.network.add_filter(AcceptRequest, destination=SUMMIT)
    cluster.network.add_filter(ProcessResults, destination=MAIN)
    cluster.submit_image_once()
    cluster.wait_until(lambda: accepts.withheld, "the first proposal")
    cluster.scheduler.advance_clock(0.1)
    snapshot = cluster.ledgers[BASE].copy_disk()
    cluster.lose_disk(BASE)
    cluster.network.filters.remove(accepts)
    cluster.wait_for_commit()
    cluster.network.add_filter(AcceptRequest)
    cluster.lose_disk(BASE, snapshot)


def _restart_all_voters(cluster: ScriptedCluster) -> None:
    """All voters restart during a ballot. If only those that have caught up answer, none catches up."""
    results = cluster.network.add_filter(ProcessResults)
    cluster.submit_image_once()
    cluster.advance_past_failover()
    cluster.connect_only(SUMMIT, BASE)
    for ledger in (SUMMIT, BASE):
        cluster.restart_ledger(ledger)
    cluster.ledgers[SUMMIT].attest_disks()
    cluster.network.filters.remove(results)
    cluster.wait_for_commit()


def _seal_after_lost_manifest(cluster: ScriptedCluster) -> None:
    """Manifest n is in transit. The summit loses every disk. If it continues its counter, it reissues n."""
    cluster.submit_image_once()
    cluster.wait_for_commit()
    manifests = cluster.network.add_filter(ManifestDelivery, source=SUMMIT)
    cluster.submit_image_once()
    cluster.advance_past_failover()
    for process in cluster.list_site_processes("summit"):
        process.replace_disk(None)
        process.start_process()
    cluster.advance_past_failover()
    cluster.submit_image_once()
    cluster.advance_past_failover()
    cluster.network.release_filter(manifests)


def _give_image_two_numbers(cluster: ScriptedCluster) -> None:
    """M has the first manifest of a resubmitted image and B the second. Both must serve the same number."""
    results = cluster.network.add_filter(ProcessResults)
    manifests = cluster.network.add_filter(ManifestDelivery, destination=BASE)
    submission = cluster.submit_image_once()
    cluster.scheduler.advance_clock(1.0)
    cluster.lose_disk(SUMMIT)
    cluster.wait_for_recovery(SUMMIT)
    cluster.network.filters.remove(manifests)
    cluster.camera.submit_once(submission)
    cluster.scheduler.advance_clock(1.0)
    cluster.network.release_filter(results)


COUNTEREXAMPLES = (
    Counterexample(_retry_after_host_rollback, SeededBug.NO_FRESHNESS, TWO_BATCHES),
    Counterexample(_retry_after_host_rollback, SeededBug.NEW_TOKEN_ON_RETRY, TWO_BATCHES),
    Counterexample(_resubmit_after_host_rollback, SeededBug.MISSING_TOKEN_IS_FRESH, TWO_BATCHES),
    Counterexample(_restore_summit_after_takeover, SeededBug.FRESHNESS_ONLY_FOR_MAIN, TWO_BATCHES),
    Counterexample(_submit_image_after_restart_in_outage, SeededBug.GUARD_READS_CURRENT_LOG, "progress"),
    Counterexample(_lose_summit_after_host_rollback, SeededBug.REBUILD_ONLY_NEW_LOG, TWO_BATCHES),
    Counterexample(
        _add_late_file_to_rival_parents, SeededBug.TOKEN_OF_ANY_PARENT, TWO_BATCHES, bug_scope=Scope.SYSTEM
    ),
    Counterexample(_commit_rivals_without_loss, SeededBug.REGISTER_PER_PARTNER, "P3"),
    Counterexample(_commit_rivals_across_summit_loss, SeededBug.NO_VOTE_LOG, TWO_BATCHES),
    Counterexample(_lose_summit_after_rebuild, SeededBug.REBUILD_WITHOUT_ENTRIES, TWO_BATCHES),
    Counterexample(_catch_up_without_decision, SeededBug.SYNCHRONIZE_WITHOUT_DECISIONS, TWO_BATCHES),
    Counterexample(_advertise_batch_without_bytes, SeededBug.DELETE_WITHOUT_BATCH, LOST_VOTE),
    Counterexample(_make_base_deaf, SeededBug.HEARTBEATS_CHOOSE_PARTNER, "progress"),
    Counterexample(_lose_both_sites_at_once, SeededBug.OVERLAPPING_LOSSES, LOST_VOTE),
    Counterexample(_lose_base_after_deletion, SeededBug.LOSS_ENDS_BEFORE_BATCHES, LOST_VOTE),
    Counterexample(_lose_base_after_commit, SeededBug.MERGE_WITHOUT_BYTES, LOST_VOTE),
    Counterexample(_roll_back_to_first_proposal, SeededBug.FIXED_FIRST_BALLOT, LOST_VOTE),
    Counterexample(_restart_all_voters, SeededBug.ANSWER_ONLY_AFTER_CATCH_UP, "progress"),
    Counterexample(
        _seal_after_lost_manifest, SeededBug.CONTINUE_SEQUENCE, "P3: sequence number", bug_scope=Scope.SYSTEM
    ),
    Counterexample(_give_image_two_numbers, SeededBug.LOCAL_SEQUENCE, "P3"),
)
