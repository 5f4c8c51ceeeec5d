"""Scripted schedules, each of which breaks one simplification of the commit protocol.

The production code passes every script. With its seeded bug, each script breaks a promise.
S, B and M are the ledgers of summit, base and main, and "loses" means a restart with an empty
or rolled-back disk.
"""

import itertools
import random
from collections.abc import Callable
from typing import NamedTuple

from polaris_relay.model.custody_messages import ManifestDelivery, ProcessResults
from polaris_relay.model.publication_messages import (
    Accept,
    BatchTransfer,
    Prepare,
    Promise,
    RecoveryReply,
    RecoveryRequest,
    RegisterReply,
)
from polaris_relay.testbed.simulation.camera import Submission
from polaris_relay.testbed.simulation.cluster import (
    BASE,
    MAIN,
    SUMMIT,
    Scope,
    SimulatedCluster,
    SimulationOptions,
)
from polaris_relay.testbed.simulation.faults import COMMIT_ANNOUNCEMENTS
from polaris_relay.testbed.simulation.ledger_stores import LedgerDisk
from polaris_relay.testbed.simulation.network import MessageFilter
from polaris_relay.testbed.simulation.scheduler import Scheduler
from polaris_relay.testbed.simulation.seeded_bugs import SeededBug

_FAILOVER_DURATION_S = 5.0
"""Longer than the failover threshold plus one commit."""


class ScriptedCluster(SimulatedCluster):
    def __init__(self, options: SimulationOptions) -> None:
        super().__init__(options, Scheduler(random.Random(0)))
        self._isolation: list[MessageFilter] = []
        self.start_cluster()
        self.wait_for_recovery(*self.ledgers)
        self.scheduler.advance_clock(1.0)

    def advance_past_failover(self) -> None:
        self.scheduler.advance_clock(_FAILOVER_DURATION_S)

    def isolate_only(self, ledger: str) -> None:
        """Drop the messages between `ledger` and the other ledgers, and end the previous isolation."""
        for message_filter in self._isolation:
            self.network.filters.remove(message_filter)
        pairs = [pair for pair in itertools.permutations(self.ledgers, 2) if ledger in pair]
        self._isolation = [self.network.add_filter(source=a, destination=b) for a, b in pairs]

    def submit_image_once(self) -> Submission:
        submission = self.camera.create_submission()
        self.camera.submit_once(submission, self.ledgers[SUMMIT])
        return submission

    def restart_ledger(self, ledger: str) -> None:
        self.ledgers[ledger].crash_process()
        self.ledgers[ledger].start_process()

    def lose_disk(self, ledger: str, snapshot: LedgerDisk | None = None) -> None:
        self.ledgers[ledger].replace_disk(snapshot)
        self.ledgers[ledger].start_process()

    def wait_for_recovery(self, *ledgers: str) -> None:
        publishers = [self.ledgers[ledger].machine.publisher for ledger in ledgers]
        self.wait_until(lambda: all(publisher.is_recovered for publisher in publishers), "recovery")

    def wait_for_commit(self) -> None:
        self.wait_until(lambda: self.checker.published, "a commit")


def _resubmit_to_empty_summit(cluster: ScriptedCluster) -> None:
    """M+S commit m. S loses. The camera resubmits with a new time. If S stamps again, B+S commit b."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    cluster.isolate_only(BASE)
    submission = cluster.submit_image_once()
    cluster.wait_for_commit()
    cluster.isolate_only(MAIN)
    cluster.lose_disk(SUMMIT)
    cluster.camera.submit_once(submission)


def _resubmit_to_recovered_summit(cluster: ScriptedCluster) -> None:
    """S loses and recovers while the manifest is in transit. M+B commit m. B loses. A new stamp names B."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    manifests = cluster.network.add_filter(ManifestDelivery)
    submission = cluster.submit_image_once()
    cluster.wait_until(lambda: manifests.withheld, "the manifest")
    cluster.lose_disk(SUMMIT)
    cluster.wait_for_recovery(SUMMIT)
    cluster.isolate_only(SUMMIT)
    cluster.network.release_filter(manifests)
    cluster.wait_for_commit()
    cluster.isolate_only(MAIN)
    cluster.lose_disk(BASE)
    cluster.scheduler.advance_clock(1.0)
    cluster.camera.submit_once(submission)


def _roll_back_to_first_proposal(cluster: ScriptedCluster) -> None:
    """M stores m1, loses, commits m2 with S and rolls back. If both had one ballot, B+M commit m1."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    cluster.network.add_filter(ManifestDelivery, destination=BASE)
    accepts = cluster.network.add_filter(Accept)
    cluster.submit_image_once()
    cluster.wait_until(lambda: accepts.withheld, "the first proposal")
    snapshot = cluster.ledgers[MAIN].copy_disk()
    cluster.lose_disk(MAIN)
    accepts.destination = BASE
    cluster.wait_for_commit()
    cluster.lose_disk(MAIN, snapshot)
    accepts.destination = SUMMIT


def _delay_recovery_of_proposer(cluster: ScriptedCluster) -> None:
    """M+S commit m1. M loses. If M proposes before it has the state of S, M+B commit m2."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    cluster.network.add_filter(ManifestDelivery, destination=BASE)
    requests = cluster.network.add_filter(Prepare, Accept, destination=BASE)
    cluster.submit_image_once()
    cluster.wait_for_commit()
    cluster.network.add_filter(RecoveryReply, source=SUMMIT)
    cluster.lose_disk(MAIN)
    requests.destination = SUMMIT


def _lose_counted_promise(cluster: ScriptedCluster) -> None:
    """B counts the promise of S, and S loses. Unless B holds that promise, M+S commit m and B+S commit b."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    main_results = cluster.network.add_filter(ProcessResults, destination=MAIN)
    promises = cluster.network.add_filter(Promise, destination=BASE)
    prepares = cluster.network.add_filter(Prepare, source=BASE, destination=MAIN)
    cluster.submit_image_once()
    cluster.advance_past_failover()
    prepares.destination = None
    cluster.network.add_filter(Prepare, Accept, destination=BASE)
    cluster.lose_disk(SUMMIT)
    cluster.wait_for_recovery(SUMMIT)
    cluster.network.release_filter(main_results)
    cluster.wait_for_commit()
    cluster.network.release_filter(promises)


def _lose_stamped_voter(cluster: ScriptedCluster) -> None:
    """M+B commit m. B loses. If B gets the incarnation that the stamp names again, B+S commit b."""
    cluster.network.add_filter(*COMMIT_ANNOUNCEMENTS)
    requests = cluster.network.add_filter(Prepare, Accept, destination=SUMMIT)
    cluster.submit_image_once()
    cluster.wait_for_commit()
    cluster.isolate_only(MAIN)
    cluster.lose_disk(BASE)
    cluster.network.filters.remove(requests)


def _delay_request_of_old_incarnation(cluster: ScriptedCluster) -> None:
    """A request of the previous process of B arrives late. S must still vote for the live process."""
    requests = cluster.network.add_filter(RecoveryRequest, source=BASE)
    cluster.restart_ledger(BASE)
    cluster.wait_until(lambda: requests.withheld, "a recovery request")
    requests.types = ()
    cluster.restart_ledger(BASE)
    cluster.wait_for_recovery(BASE)
    cluster.network.release_filter(requests)
    cluster.isolate_only(MAIN)
    cluster.submit_image_once()
    cluster.wait_for_commit()


def _restart_all_voters(cluster: ScriptedCluster) -> None:
    """All three voters restart during a ballot. If only recovered voters answer, none recovers."""
    results = cluster.network.add_filter(ProcessResults)
    cluster.submit_image_once()
    cluster.advance_past_failover()
    for ledger in (SUMMIT, BASE, MAIN):
        cluster.restart_ledger(ledger)
    cluster.network.filters.remove(results)
    cluster.wait_for_commit()


def _lose_both_acceptors_in_turn(cluster: ScriptedCluster) -> None:
    """M+B commit. B loses and recovers. M loses. Unless B has recovered the bytes, the batch is gone."""
    cluster.network.add_filter(Prepare, Accept, destination=SUMMIT)
    transfers = cluster.network.add_filter(BatchTransfer, RegisterReply)
    cluster.submit_image_once()
    cluster.wait_for_commit()
    cluster.lose_disk(BASE)
    cluster.advance_past_failover()
    if not cluster.ledgers[BASE].machine.publisher.is_recovered:
        cluster.network.release_filter(transfers)
        cluster.wait_for_recovery(BASE)
    cluster.lose_disk(MAIN)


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


class Counterexample(NamedTuple):
    script: Callable[[ScriptedCluster], None]
    bug: SeededBug
    violation: str
    """Start of the message that the checker reports when `script` runs with `bug` in `bug_scope`."""
    bug_scope: Scope = Scope.COMMIT
    replicated_sites: tuple[str, ...] = ()
    """The sites that have three ledgers."""
    relays_per_site: int = 1

    def run_script(self, scope: Scope) -> None:
        """Run the script, end its faults and wait for convergence. Raises PromiseViolationError."""
        ledger_counts = dict.fromkeys(self.replicated_sites, 3)
        cluster = ScriptedCluster(
            SimulationOptions(scope, self.relays_per_site, 0, ledger_counts, tick_interval_s=0.1)
        )
        self.script(cluster)
        cluster.advance_past_failover()
        cluster.network.filters.clear()
        for submission in cluster.camera.submissions:
            cluster.camera.submit_until_finished(submission)
        cluster.wait_for_convergence()


COUNTEREXAMPLES = (
    Counterexample(_resubmit_to_empty_summit, SeededBug.STAMP_WITHOUT_TOKEN, "P3: two batches"),
    Counterexample(_resubmit_to_recovered_summit, SeededBug.STAMP_AFTER_RECOVERY, "P3: two batches"),
    Counterexample(_roll_back_to_first_proposal, SeededBug.FIXED_FIRST_BALLOT, "P3"),
    Counterexample(_delay_recovery_of_proposer, SeededBug.VOTE_BEFORE_RECOVERY, "P3: two batches"),
    Counterexample(_lose_counted_promise, SeededBug.OWN_PROMISE_LAST, "P3"),
    Counterexample(_lose_stamped_voter, SeededBug.INCARNATION_COUNTER, "P3: two batches"),
    Counterexample(_delay_request_of_old_incarnation, SeededBug.FENCE_BY_INCARNATION, "progress"),
    Counterexample(_restart_all_voters, SeededBug.ANSWER_ONLY_RECOVERED, "progress"),
    Counterexample(_lose_both_acceptors_in_turn, SeededBug.MERGE_WITHOUT_BYTES, "P3: the published batch"),
    Counterexample(
        _seal_after_lost_manifest, SeededBug.CONTINUE_SEQUENCE, "P3: sequence number", Scope.SYSTEM
    ),
    Counterexample(_give_image_two_numbers, SeededBug.LOCAL_SEQUENCE, "P3"),
)
