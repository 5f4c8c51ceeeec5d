"""Scripted schedules, each of which breaks one simplification of the rules for replicated ledgers.

S1 to S3, B1 to B3 and M1 to M3 are the replicas of summit, base and main. S, B or M is a single ledger.
Most scripts end when a counted vote is lost, because a later ballot could then choose a second batch.
"""

from polaris_relay.model.custody_messages import ManifestDelivery, ProcessResults
from polaris_relay.model.publication_messages import (
    Accept,
    MarkReply,
    MarkRequest,
    Prepare,
    RecoveryReply,
    SiblingVoteReply,
    SiblingVoteRequest,
)
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT, Scope
from polaris_relay.testbed.simulation.counterexamples import Counterexample, ScriptedCluster
from polaris_relay.testbed.simulation.faults import COMMIT_ANNOUNCEMENTS
from polaris_relay.testbed.simulation.network import MessageFilter
from polaris_relay.testbed.simulation.seeded_bugs import SeededBug

S2 = "summit-ledger-1"
B1, B2, B3 = BASE, "base-ledger-1", "base-ledger-2"
M1, M2, M3 = MAIN, "main-ledger-1", "main-ledger-2"


def _prepare_at_main(cluster: ScriptedCluster) -> MessageFilter:
    """Complete a prepare phase of main. Returns the filter that withholds its results. Base has none."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    cluster.network.add_filter(Prepare, source=B1)
    results = cluster.network.add_filter(ProcessResults, destination=M1)
    cluster.network.add_filter(ProcessResults)
    cluster.submit_image_once()
    cluster.scheduler.advance_clock(2.0)  # Until every task has finished, and before the failover.
    return results


def _accept_at_two_base_replicas(cluster: ScriptedCluster) -> MessageFilter:
    """B1 and B2 accept the proposal of B1. Returns the filter that withholds it from the other sites."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    cluster.network.add_filter(ManifestDelivery, Accept, destination=MAIN)
    cluster.network.add_filter(SiblingVoteRequest, destination=B3)
    accepts = cluster.network.add_filter(Accept)
    cluster.submit_image_once()
    cluster.wait_until(lambda: accepts.withheld, "the proposal of base")
    return accepts


def _lose_sibling_before_coordinator_votes(cluster: ScriptedCluster) -> None:
    """B2 votes, loses and recovers. Unless B1 had voted before, B1 counts a vote that nobody holds."""
    results = _prepare_at_main(cluster)
    cluster.network.add_filter(SiblingVoteRequest, destination=B3)
    replies = cluster.network.add_filter(SiblingVoteReply, destination=B1)
    cluster.network.release_filter(results)
    cluster.wait_until(lambda: replies.withheld, "the vote of B2")
    cluster.network.add_filter(Accept)
    cluster.lose_disk(B2)
    cluster.wait_for_recovery(B2)
    cluster.network.release_filter(replies)
    cluster.wait_for_commit()


def _lose_coordinator_before_sibling_votes(cluster: ScriptedCluster) -> None:
    """B1 votes, loses and recovers before B2 votes. If B2 replies to the proposer, it counts both."""
    results = _prepare_at_main(cluster)
    cluster.network.add_filter(SiblingVoteRequest, destination=B3)
    requests = cluster.network.add_filter(SiblingVoteRequest, destination=B2)
    cluster.network.release_filter(results)
    cluster.wait_until(lambda: requests.withheld, "the request to B2")
    cluster.network.add_filter(Accept)
    cluster.lose_disk(B1)
    cluster.wait_for_recovery(B1)
    cluster.network.release_filter(requests)


def _lose_other_site_before_own_site_votes(cluster: ScriptedCluster) -> None:
    """If both sites are asked at once, M1 and B vote. B loses and recovers from M2+M3. Then they vote."""
    results = _prepare_at_main(cluster)
    requests = cluster.network.add_filter(SiblingVoteRequest)
    cluster.network.release_filter(results)
    cluster.scheduler.advance_clock(0.5)
    cluster.network.add_filter(RecoveryReply, source=M1)
    cluster.lose_disk(BASE)
    cluster.wait_for_recovery(BASE)
    cluster.network.release_filter(requests)


def _recover_without_voting_sibling(cluster: ScriptedCluster) -> None:
    """B1+B2 vote. B2 loses. If it recovers without B1, its vote is gone when the other site votes."""
    accepts = _accept_at_two_base_replicas(cluster)
    cluster.network.add_filter(RecoveryReply, source=B1)
    cluster.lose_disk(B2)
    cluster.scheduler.advance_clock(1.5)
    cluster.network.release_filter(accepts)
    cluster.wait_for_commit()


def _lose_sibling_after_other_sites_answer(cluster: ScriptedCluster) -> None:
    """B1+B2 vote. B2 loses. If the other sites answer it now, they vote later, and B1 loses and answers."""
    accepts = _accept_at_two_base_replicas(cluster)
    answers = cluster.network.add_filter(RecoveryReply, source=B1)
    cluster.lose_disk(B2)
    cluster.scheduler.advance_clock(1.5)
    cluster.network.release_filter(accepts)
    cluster.wait_for_commit()
    cluster.network.add_filter(Prepare, Accept)
    cluster.network.add_filter(RecoveryReply, destination=B1)
    cluster.lose_disk(B1)
    cluster.network.filters.remove(answers)


def _commit_without_third_main_replica(cluster: ScriptedCluster, excluded_site_ledger: str) -> None:
    results = _prepare_at_main(cluster)
    cluster.network.add_filter(SiblingVoteRequest, destination=M3)
    cluster.network.add_filter(Accept, destination=excluded_site_ledger)
    cluster.network.release_filter(results)
    cluster.wait_for_commit()
    cluster.network.add_filter(Prepare, Accept, SiblingVoteRequest)


def _recover_from_unrecovered_majority(cluster: ScriptedCluster) -> None:
    """B+M1+M2 commit. B and M1 lose. If any majority may answer, B recovers from M1+M3."""
    _commit_without_third_main_replica(cluster, SUMMIT)
    cluster.network.add_filter(RecoveryReply, source=M2)
    cluster.lose_disk(M1)
    cluster.lose_disk(BASE)


def _lose_second_site_during_one_recovery(cluster: ScriptedCluster) -> None:
    """S+M1+M2 commit. M1 and M2 lose. M2 answers M1, then recovers. If the budget allows it, S loses too."""
    _commit_without_third_main_replica(cluster, BASE)
    summit_answers = cluster.network.add_filter(RecoveryReply, source=SUMMIT, destination=M1)
    cluster.lose_disk(M1)
    cluster.lose_disk(M2)
    cluster.scheduler.advance_clock(0.5)
    cluster.network.add_filter(RecoveryReply, source=M2)
    cluster.wait_for_recovery(M2)
    if cluster.checker.losses.permits_loss([SUMMIT]):
        cluster.lose_disk(SUMMIT)
    cluster.network.filters.remove(summit_answers)


def _seal_again_at_sibling(cluster: ScriptedCluster) -> None:
    """S1 seals. B+M commit. B loses. If S2 extends the stamp by itself, it names the new B."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    requests = cluster.network.add_filter(Prepare, source=BASE)
    submission = cluster.submit_image_once()
    cluster.wait_for_commit()
    cluster.isolate_only(MAIN)
    cluster.lose_disk(BASE)
    cluster.network.filters.remove(requests)
    cluster.scheduler.advance_clock(1.0)
    cluster.camera.submit_once(submission, cluster.ledgers[S2])


def _store_batch_at_one_replica(cluster: ScriptedCluster) -> None:
    """M+B1+B2 commit, and only B1 learns of it. If B2 then deletes its register, B2+B3 know nothing."""
    for ledger in (SUMMIT, B2, B3):
        cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS, destination=ledger)
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS, destination="archive-ledger")
    cluster.network.add_filter(Prepare, destination=SUMMIT)
    cluster.network.add_filter(SiblingVoteRequest, destination=B3)
    cluster.submit_image_once()
    cluster.wait_for_commit()


def _resubmit_image_with_outage_token(cluster: ScriptedCluster) -> None:
    """If a resubmission needs no vote of S, B+M commit it. B loses. B+S vote under the outage token."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    cluster.isolate_only(MAIN)
    cluster.advance_past_failover()
    manifests = cluster.network.add_filter(ManifestDelivery, destination=BASE)
    submission = cluster.submit_image_once()
    cluster.wait_until(lambda: manifests.withheld, "the first manifest")
    manifests.types = ()
    cluster.lose_disk(SUMMIT)
    cluster.isolate_only("archive-ledger")
    cluster.wait_for_recovery(SUMMIT)
    requests = cluster.network.add_filter(Prepare, Accept, destination=SUMMIT)
    submission.token = None
    cluster.camera.submit_once(submission)
    cluster.advance_past_failover()
    cluster.isolate_only(MAIN)
    cluster.lose_disk(BASE)
    cluster.network.filters.remove(requests)
    cluster.network.release_filter(manifests)


def _roll_back_past_marked_relay(cluster: ScriptedCluster) -> None:
    """One relay marks, and M+S commit. S rolls back. If its other relay is proof enough, B+S commit b."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    cluster.isolate_only(BASE)
    replies = cluster.network.add_filter(MarkReply)
    unmarked = cluster.network.add_filter(MarkRequest, destination="summit-relay-1")
    submission = cluster.submit_image_once()
    cluster.wait_until(lambda: any(cluster.ledgers[SUMMIT].disk.registers), "the sealed manifest")
    snapshot = cluster.ledgers[SUMMIT].copy_disk()
    cluster.network.release_filter(replies)
    cluster.wait_for_commit()
    cluster.isolate_only(MAIN)
    cluster.lose_disk(SUMMIT, snapshot)
    cluster.network.filters.remove(unmarked)
    cluster.camera.submit_once(submission)


_LOST_VOTE = "P3: the published batch"

REPLICA_COUNTEREXAMPLES = (
    *(
        Counterexample(script, bug, violation, replicated_sites=(site,))
        for script, bug, violation, site in (
            (_lose_sibling_before_coordinator_votes, SeededBug.COORDINATOR_VOTES_LAST, _LOST_VOTE, "base"),
            (_lose_coordinator_before_sibling_votes, SeededBug.SIBLING_REPLIES_DIRECTLY, _LOST_VOTE, "base"),
            (_lose_other_site_before_own_site_votes, SeededBug.SITES_IN_PARALLEL, _LOST_VOTE, "main"),
            (_recover_without_voting_sibling, SeededBug.SKIP_SILENT_SIBLING, _LOST_VOTE, "base"),
            (_lose_sibling_after_other_sites_answer, SeededBug.ASK_SITES_EARLY, _LOST_VOTE, "base"),
            (_recover_from_unrecovered_majority, SeededBug.ANY_MAJORITY_ANSWERS, _LOST_VOTE, "main"),
            (_lose_second_site_during_one_recovery, SeededBug.SIMULTANEOUS_BUDGET, _LOST_VOTE, "main"),
            (_seal_again_at_sibling, SeededBug.EXTEND_ALONE, "P3: two batches", "summit"),
            (_store_batch_at_one_replica, SeededBug.DELETE_FOR_SIBLING, _LOST_VOTE, "base"),
        )
    ),
    Counterexample(_resubmit_image_with_outage_token, SeededBug.EXEMPT_RESUBMISSION, "P3: two batches"),
    Counterexample(
        _roll_back_past_marked_relay,
        SeededBug.EXTEND_WITH_ONE_RELAY,
        "P3: two batches",
        Scope.SYSTEM,
        relays_per_site=2,
    ),
)
