"""Scripted schedules with three ledgers at a site, each of which breaks one simplification of the commit.

S1 to S3 and B1 to B3 are the ledgers of summit and base. S, B or M is a single ledger.
Many scripts end when a counted vote is lost, because a later ballot could then choose a second batch.
"""

from polaris_relay.model.partner import Partner
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.protocol.network import Envelope
from polaris_relay.protocol.publication_messages import (
    AcceptRequest,
    BatchTransfer,
    CatchUpRequest,
    DecisionReply,
    PrepareRequest,
)
from polaris_relay.testbed.simulation.cluster import BASE, MAIN, SUMMIT
from polaris_relay.testbed.simulation.counterexamples import LOST_VOTE, TWO_BATCHES, commit_in_group
from polaris_relay.testbed.simulation.faults import COMMIT_ANNOUNCEMENTS
from polaris_relay.testbed.simulation.network import MessageFilter
from polaris_relay.testbed.simulation.scripted_cluster import Counterexample, ScriptedCluster
from polaris_relay.testbed.simulation.seeded_bugs import SeededBug

S1, S2, S3 = SUMMIT, "summit-ledger-1", "summit-ledger-2"
B1, B2, B3 = BASE, "base-ledger-1", "base-ledger-2"


class _MainCatchUpFilter(MessageFilter):
    def matches_message(self, destination: str, envelope: Envelope) -> bool:
        return isinstance(envelope.message, CatchUpRequest) and envelope.message.site == "main"


def _prepare_at_b1(cluster: ScriptedCluster) -> dict[str, MessageFilter]:
    """Complete a prepare phase of B1. Returns the filters that withhold each ledger's results."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    results = {
        name: cluster.network.add_filter(ProcessResults, destination=name) for name in (B1, B2, B3, MAIN)
    }
    cluster.submit_image_once()
    cluster.scheduler.advance_clock(10.0)
    return results


def _accept_in_group(cluster: ScriptedCluster, *ledgers: str) -> None:
    """`ledgers` get the accept of B1, and no other ballot starts."""
    results = _prepare_at_b1(cluster)
    cluster.network.add_filter(PrepareRequest)
    cluster.connect_only(*ledgers)
    cluster.network.release_filter(results[B1])
    cluster.advance_past_failover()


def _lose_summit_between_accepts(cluster: ScriptedCluster) -> None:
    """S and B1 accept. S loses, and reads B2 and B3. Without a confirmation, the vote of B2 commits."""
    _accept_in_group(cluster, SUMMIT, B1)
    cluster.lose_disk(SUMMIT)
    cluster.run_group(SUMMIT, B2, B3, MAIN)
    cluster.run_group(B1, B2)


def _lose_summit_between_promises(cluster: ScriptedCluster) -> None:
    """S and B2 promise a higher ballot. S loses. B3 promises, and loses. Then both ballots commit."""
    results = _prepare_at_b1(cluster)
    cluster.network.add_filter(PrepareRequest, source=B3)
    accepts = cluster.network.add_filter(AcceptRequest, source=B2)
    cluster.connect_only(SUMMIT, B2)
    cluster.network.release_filter(results[B2])
    cluster.advance_past_failover()
    cluster.lose_disk(SUMMIT)
    cluster.run_group(SUMMIT, B1, B3, MAIN)
    cluster.run_group(B2, B3)
    cluster.lose_disk(B3)
    cluster.network.release_filter(results[B1])
    cluster.run_group(SUMMIT, B1, B3, MAIN)
    cluster.connect_only(SUMMIT, B2, B3)
    cluster.network.filters.remove(accepts)
    cluster.scheduler.advance_clock(30.0)


def _lose_voter_between_its_replies(cluster: ScriptedCluster) -> None:
    """B2 accepts and loses. S accepts, confirms and loses. If the new B2 may confirm, that commits."""
    _accept_in_group(cluster, B1, B2)
    cluster.lose_disk(B2)
    cluster.run_group(SUMMIT, B2, MAIN)
    cluster.run_group(SUMMIT, B1)
    cluster.lose_disk(SUMMIT)
    cluster.run_group(SUMMIT, B2, B3, MAIN)
    cluster.run_group(B1, B2)


def _accept_at_base_alone(cluster: ScriptedCluster) -> None:
    """B1, B2 and B3 accept. If that majority of four ledgers is a quorum, one site has the only copies."""
    _accept_in_group(cluster, B1, B2, B3)


def _join_during_two_losses(cluster: ScriptedCluster) -> None:
    """S, B1 and B2 commit. The new B1 reads B2 during its loss, and S during the later loss of S."""
    commit_in_group(cluster, Partner.STANDBY, SUMMIT, B1, B2)
    cluster.network.add_filter(PrepareRequest)
    cluster.replace_dead_hosts(B1)
    cluster.lose_disk(B2)
    cluster.run_group(B1, B2, B3)
    cluster.run_group(SUMMIT, B2, MAIN)
    cluster.lose_disk(SUMMIT)
    cluster.run_group(SUMMIT, B1, B3, MAIN)


def _join_without_voting_sibling(cluster: ScriptedCluster) -> None:
    """S, B1 and B2 commit. S loses. If the new B2 need not read B1, S recovers from B2 and B3."""
    commit_in_group(cluster, Partner.STANDBY, SUMMIT, B1, B2)
    cluster.lose_disk(SUMMIT)
    cluster.replace_dead_hosts(B2)
    cluster.run_group(SUMMIT, B2, B3, MAIN)


def _join_before_copying_decisions(cluster: ScriptedCluster) -> None:
    """S, B1 and B2 store a batch. If the new B2 joins without the decision, most of B lacks it."""
    commit_in_group(cluster, Partner.STANDBY, SUMMIT, B1, B2)
    for ledger in (SUMMIT, B2):
        cluster.deliver_batch(ledger, B1)
    cluster.network.add_filter(BatchTransfer, DecisionReply, PrepareRequest)
    cluster.advance_past_failover()
    cluster.replace_dead_hosts(B2)
    cluster.run_group(SUMMIT, B1, B2, B3, MAIN)


def _read_replaced_host(cluster: ScriptedCluster) -> None:
    """S, B2 and the new B1 commit. S loses. Unless it discards the old B1, it recovers from that and B3."""
    (old,) = cluster.replace_ledgers([B1])
    old.pause_process()
    cluster.wait_for_recovery(B1)
    old.crash_process()
    commit_in_group(cluster, Partner.STANDBY, SUMMIT, B1, B2)
    cluster.ledgers[B1].crash_process()
    old.is_replaced = False
    old.start_process()
    old.is_replaced = True
    cluster.lose_disk(SUMMIT)
    accepts = cluster.network.add_filter(AcceptRequest)  # The recovery of S precedes any second commit.
    cluster.run_group(SUMMIT, B1, B3, MAIN)
    cluster.network.filters.remove(accepts)
    cluster.advance_past_failover()
    old.crash_process()
    cluster.ledgers[B1].start_process()


def _replace_two_siblings(cluster: ScriptedCluster) -> None:
    """B1 and B2 are replaced together. If each waits until the other has joined, neither does."""
    cluster.replace_dead_hosts(B1, B2)
    cluster.wait_for_recovery(B1, B2)


def _join_base_after_commit_with_main(cluster: ScriptedCluster) -> None:
    """S1, S2 and M commit. If the new S1 joins B without that vote, S1, S3 and B commit a rival."""
    commit_in_group(cluster, Partner.PRIMARY, S1, S2, MAIN)
    cluster.network.filters.append(_MainCatchUpFilter())
    cluster.replace_dead_hosts(S1)
    cluster.run_group(S1, S2, S3, BASE)
    cluster.connect_only(S1, S3, BASE)
    cluster.deliver_rival(BASE, Partner.STANDBY)
    cluster.scheduler.advance_clock(15.0)


def _join_base_during_loss_of_sibling(cluster: ScriptedCluster) -> None:
    """S1, S2 and M commit. S2 loses. If the new S1 has joined M by joining B, M recovers from S1 and S3."""
    commit_in_group(cluster, Partner.PRIMARY, S1, S2, MAIN)
    cluster.lose_disk(S2)
    cluster.replace_dead_hosts(S1)
    cluster.run_group(S1, S2, S3, BASE)
    cluster.deliver_batch(S2, MAIN)
    cluster.run_group(S2, MAIN)
    cluster.connect_only()
    cluster.lose_disk(MAIN)
    cluster.run_group(S1, S3, BASE, MAIN)


def _submit_rival_before_second_join(cluster: ScriptedCluster) -> None:
    """S1, S2 and B commit. S1 loses. The new S2 joins M. S1 recovers. S2, S3 and M could commit a rival."""
    commit_in_group(cluster, Partner.STANDBY, S1, S2, BASE)
    cluster.lose_disk(S1)
    cluster.replace_dead_hosts(S2)
    cluster.run_group(S1, S2, S3, MAIN)
    cluster.deliver_batch(S1, BASE)
    cluster.run_group(S1, BASE)
    cluster.restart_ledger(MAIN)
    cluster.connect_only(S2, S3, MAIN)
    cluster.deliver_rival(MAIN, Partner.PRIMARY)


def _restore_sibling_of_running_ledger(cluster: ScriptedCluster) -> None:
    """S1, S2 and M commit. S2 is restored. If the token's S3 vouches for it, S2, S3 and B commit again."""
    submission = commit_in_group(cluster, Partner.PRIMARY, S1, S2, MAIN)
    for ledger in (S1, MAIN):
        cluster.ledgers[ledger].pause_process()
    cluster.roll_back_hosts(S2)
    cluster.run_group(S2, S3, BASE)
    cluster.camera.submit_once(submission)
    cluster.scheduler.advance_clock(15.0)
    for ledger in (S1, MAIN):
        cluster.ledgers[ledger].resume_process()


def _restart_summit_in_outage(cluster: ScriptedCluster) -> None:
    """S1 to S3 restart without M. If a token names only its issuer, a new image waits."""
    cluster.isolate_only(MAIN)
    for ledger in (S1, S2, S3):
        cluster.restart_ledger(ledger)
    cluster.advance_past_failover()
    cluster.submit_image_once()
    cluster.wait_for_commit()


REPLICA_COUNTEREXAMPLES = tuple(
    Counterexample(script, bug, violation, replicated_sites=(site,))
    for script, bug, violation, site in (
        (_lose_summit_between_accepts, SeededBug.UNCONFIRMED_ACCEPT, LOST_VOTE, "base"),
        (_lose_summit_between_promises, SeededBug.UNCONFIRMED_PREPARE, "P3", "base"),
        (_join_during_two_losses, SeededBug.UNCONFIRMED_CATCH_UP, LOST_VOTE, "base"),
        (_lose_voter_between_its_replies, SeededBug.ANY_INCARNATION_CONFIRMS, LOST_VOTE, "base"),
        (_lose_voter_between_its_replies, SeededBug.INCARNATION_COUNTER, LOST_VOTE, "base"),
        (_accept_at_base_alone, SeededBug.MAJORITY_OF_ALL_LEDGERS, LOST_VOTE, "base"),
        (_join_without_voting_sibling, SeededBug.JOIN_WITHOUT_SIBLINGS, LOST_VOTE, "base"),
        (_join_before_copying_decisions, SeededBug.JOIN_WITHOUT_DECISIONS, LOST_VOTE, "base"),
        (_read_replaced_host, SeededBug.IGNORE_GENERATIONS, LOST_VOTE, "base"),
        (_replace_two_siblings, SeededBug.WAIT_FOR_JOINING_SIBLING, "progress", "base"),
        (_join_base_after_commit_with_main, SeededBug.MERGE_ONE_PARTNER, TWO_BATCHES, "summit"),
        (_join_base_during_loss_of_sibling, SeededBug.JOIN_BOTH_SITES_AT_ONCE, LOST_VOTE, "summit"),
        (_restore_sibling_of_running_ledger, SeededBug.ONE_NAMED_SIBLING_SUFFICES, TWO_BATCHES, "summit"),
        (_restart_summit_in_outage, SeededBug.TOKEN_NAMES_ONLY_ISSUER, "progress", "summit"),
        (_submit_rival_before_second_join, SeededBug.TRUST_ABSENT_LOG, TWO_BATCHES, "summit"),
    )
)
