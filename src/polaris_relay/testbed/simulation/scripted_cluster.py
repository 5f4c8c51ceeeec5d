"""A simulated cluster with the steps that scripted schedules need."""

import dataclasses
import itertools
import random
from collections.abc import Callable, Collection
from typing import NamedTuple

from msgspec.structs import replace

from polaris_relay.config.cluster import Settings
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.partner import Partner, decode_incarnations
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol import publication_messages
from polaris_relay.protocol.custody_messages import ManifestDelivery
from polaris_relay.protocol.network import Envelope
from polaris_relay.protocol.publication_messages import BatchTransfer, VoterHeartbeat
from polaris_relay.testbed.simulation.camera import Submission
from polaris_relay.testbed.simulation.cluster import SUMMIT, Scope, SimulatedCluster, SimulationOptions
from polaris_relay.testbed.simulation.ledger_process import create_token
from polaris_relay.testbed.simulation.ledger_stores import LedgerDisk
from polaris_relay.testbed.simulation.network import MessageFilter
from polaris_relay.testbed.simulation.scheduler import Scheduler
from polaris_relay.testbed.simulation.seeded_bugs import SeededBug

_FAILOVER_DURATION_S = 5.0
"""Longer than the failover threshold plus one commit."""


@dataclasses.dataclass(eq=False)
class _GroupFilter(MessageFilter):
    """Withholds the messages of the commit, other than heartbeats, that leave `ledgers`."""

    ledgers: Collection[str] = ()

    def matches_message(self, destination: str, envelope: Envelope) -> bool:
        source, message = envelope.source, envelope.message
        is_of_commit = type(message).__module__ == publication_messages.__name__
        is_inside = source == destination or (source in self.ledgers and destination in self.ledgers)
        return is_of_commit and not isinstance(message, VoterHeartbeat) and not is_inside


class ScriptedCluster(SimulatedCluster):
    def __init__(self, options: SimulationOptions) -> None:
        super().__init__(options, Scheduler(random.Random(0)))
        self._isolation: list[MessageFilter] = []
        self.start_cluster()
        self.wait_for_recovery(*(name for name, ledger in self.ledgers.items() if ledger.is_running))
        self.scheduler.advance_clock(1.0)
        for ledger in self.ledgers.values():
            ledger.take_snapshot()

    def advance_past_failover(self) -> None:
        self.scheduler.advance_clock(_FAILOVER_DURATION_S)

    def isolate_only(self, ledger: str) -> None:
        """Drop the messages between `ledger` and the other ledgers, and end the previous isolation."""
        pairs = [pair for pair in itertools.permutations(self.ledgers, 2) if ledger in pair]
        self._replace_isolation([MessageFilter(source=a, destination=b) for a, b in pairs])

    def connect_only(self, *ledgers: str) -> None:
        """Let only `ledgers` exchange votes, catch-ups and batches, and end the previous isolation."""
        self._replace_isolation([_GroupFilter(ledgers=ledgers)])

    def run_group(self, *ledgers: str) -> None:
        """Connect only `ledgers`, for long enough to finish whatever they can."""
        self.connect_only(*ledgers)
        self.advance_past_failover()

    def submit_image_once(self, partner: Partner | None = None) -> Submission:
        """Without `partner`, the summit chooses one."""
        submission = self.camera.create_submission()
        if partner is not None:
            submission.token, submission.is_first = create_token(self.camera.ledgers, partner), False
        self.camera.submit_once(submission, self.ledgers[SUMMIT])
        return submission

    def deliver_rival(self, ledger: str, partner: Partner) -> None:
        """Give `ledger` another camera's manifest of the first published image, with a new token."""
        rival = replace(
            self._get_published_batch().manifest,
            sequence=SequenceNumber(1, 0),
            partner=partner,
            incarnations=decode_incarnations(create_token(self.camera.ledgers, partner)),
        )
        self.ledgers[ledger].receive_message(
            Envelope(SUMMIT, ManifestDelivery(rival, 0.0), self.scheduler.now)
        )

    def deliver_batch(self, ledger: str, source: str) -> None:
        transfer = BatchTransfer(self._get_published_batch(), None)
        self.ledgers[ledger].receive_message(Envelope(source, transfer, self.scheduler.now))

    def restart_ledger(self, ledger: str) -> None:
        self.ledgers[ledger].crash_process()
        self.ledgers[ledger].start_process()

    def lose_disk(self, ledger: str, snapshot: LedgerDisk | None = None) -> None:
        self.ledgers[ledger].replace_disk(snapshot)
        self.ledgers[ledger].start_process()

    def roll_back_hosts(self, *ledgers: str) -> None:
        """Return the hosts of `ledgers` to their newest snapshots. The first is from the cluster's start."""
        for name in ledgers:
            self.ledgers[name].restore_snapshot(self.ledgers[name].snapshots[-1])
            self.ledgers[name].start_process()

    def replace_dead_hosts(self, *ledgers: str) -> None:
        for old in self.replace_ledgers(list(ledgers)):
            old.crash_process()

    def wait_for_recovery(self, *ledgers: str) -> None:
        publishers = [self.ledgers[ledger].machine.publisher for ledger in ledgers]
        self.wait_until(lambda: all(publisher.is_recovered for publisher in publishers), "recovery")

    def wait_for_commit(self) -> None:
        self.wait_until(lambda: self.checker.published, "a commit")

    def _get_published_batch(self) -> CommittedBatch:
        header = next(iter(self.checker.published.values()))
        return next(
            filter(None, (ledger.disk.batches.get(header.sequence) for ledger in self.ledgers.values()))
        )

    def _replace_isolation(self, filters: list[MessageFilter]) -> None:
        others = [item for item in self.network.filters if item not in self._isolation]
        self.network.filters, self._isolation = others + filters, filters


class Counterexample(NamedTuple):
    script: Callable[[ScriptedCluster], None]
    bug: SeededBug
    violation: str
    """Start of the message that the checker reports when `script` runs with `bug` in `bug_scope`."""
    replicated_sites: tuple[str, ...] = ()
    """The sites that have three ledgers."""
    bug_scope: Scope = Scope.COMMIT

    def run_script(self, scope: Scope) -> None:
        """Run the script, end its faults and wait for convergence. Raises PromiseViolationError."""
        ledger_counts = dict.fromkeys(self.replicated_sites, 3)
        options = SimulationOptions(
            scope, 1, 0, ledger_counts, settings=Settings(seal_timeout_s=10.0), tick_interval_s=0.1
        )
        cluster = ScriptedCluster(options)
        self.script(cluster)
        cluster.advance_past_failover()
        cluster.network.filters.clear()
        for submission in cluster.camera.submissions:
            cluster.camera.submit_until_finished(submission)
        cluster.wait_for_convergence()
