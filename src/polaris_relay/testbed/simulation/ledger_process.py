"""The simulated drivers of a ledger's core and of a GatewayReplicator."""

import contextlib
import copy
import random
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.event_queue import EventClass, EventQueue, classify_message
from polaris_relay.ledger.step import commit_step
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.partner import Partner, encode_token
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.network import Envelope, Outgoing
from polaris_relay.publication.gateway_replication import GatewayReplicator
from polaris_relay.security.generations import GenerationTable
from polaris_relay.testbed.simulation.commit_core import CommitCore
from polaris_relay.testbed.simulation.ledger_stores import (
    LedgerDisk,
    MemoryBatchStore,
    MemoryCatalog,
    MemoryMembershipRecords,
    MemoryRegisterStore,
)
from polaris_relay.testbed.simulation.process import Environment, SimulatedProcess
from polaris_relay.testbed.simulation.scheduler import Arguments

_SCRUB_INTERVAL_S = 3.0


class HostSnapshot(NamedTuple):
    """A ledger's data directory together with its `credentials/membership/`."""

    disk: LedgerDisk
    membership_records: MemoryMembershipRecords
    logged_sites: frozenset[str]


class BatchHolderProcess(SimulatedProcess[LedgerDisk]):
    def __init__(self, environment: Environment, name: str) -> None:
        super().__init__(environment, name, LedgerDisk())
        self._checker = environment.checker

    def set_disk_full(self, is_full: bool) -> None:
        self.disk.is_full = is_full

    def corrupt_batch(self, sequence: SequenceNumber) -> None:
        self._scheduler.trace_event(self.name, "has bit rot in batch", sequence)
        self.disk.batches[sequence] = None

    def _open_batches(self) -> None:
        self.batches = MemoryBatchStore(self.disk, partial(self._checker.check_publication, self.name))

    def _scrub_batches(self) -> None:
        for sequence in list(self.disk.batches):
            self.batches.verify_batch(sequence)
        self._scheduler.call_later(_SCRUB_INTERVAL_S, self.create_callback(self._scrub_batches))


class GatewayProcess(BatchHolderProcess):
    machine: GatewayReplicator

    def _create_machine(self, rng: random.Random) -> None:
        self._open_batches()
        self._scrub_batches()
        self.machine = GatewayReplicator(self._environment.config, self.name, self.batches, self._outbox)

    def _record_disk_loss(self, replacement: LedgerDisk) -> None:
        """No promise counts a gateway's copies."""

    def _finish_step(self) -> list[Outgoing]:
        self.machine.take_new_batches()
        self.machine.record_served_batches(self.get_wall_time(), self._scheduler.now)
        self.batches.commit()
        return self._outbox.take_messages()


class LedgerProcess(BatchHolderProcess):
    """Runs LedgerCore, or CommitCore in a cluster without relays."""

    machine: LedgerCore | CommitCore

    def __init__(self, environment: Environment, name: str) -> None:
        super().__init__(environment, name)
        self._checker.ledger_disks[name] = self.disk
        self.installed_config = self.running_config = environment.config
        """The host's configuration, and the one with which the process started."""
        self.is_replaced = False
        """Whether another host has taken over the name. This one may still run."""
        self.membership_records = MemoryMembershipRecords()
        self.logged_sites: set[str] = set()
        """The sites with which the ledger has been synchronized since it got its present vote log."""
        self.contacted_sites: set[str] = set()
        """The sites with which ContactMonitor has found it in contact since its start."""
        self.contacted_incarnations: set[bytes] = set()
        """The summit processes that ContactMonitor has found in contact with this one at its last poll."""
        self.stale_log_sites: set[str] = set()
        """The sites with which it has not been synchronized since its host returned to a snapshot."""
        self.is_attested = False
        self.snapshots: list[HostSnapshot] = []
        self.events = EventQueue[Callable[[], object]]()
        """Used only with `cpu_costs`."""
        self._is_stepping = False
        self._send_s = self._sync_s = 0.0
        """Of the last step."""

    def receive_message(self, envelope: Envelope) -> None:
        event = partial(self._handle_message, envelope)
        self._queue_event(event, *classify_message(envelope.message), is_message=True)

    def run_event(self, event: Callable[[*Arguments], object], *arguments: *Arguments) -> None:
        self.post_event(lambda: event(*arguments), EventClass.REQUEST)

    def post_event(self, event: Callable[[], object], event_class: EventClass, flow: str = "") -> None:
        self._queue_event(event, event_class, flow, is_message=False)

    def erase_vote_log(self) -> None:
        """Call this only while the process is down."""
        self._scheduler.trace_event(self.name, "loses its vote log")
        self.membership_records.logs.clear()
        self.membership_records.erase_records("votes-")
        self.logged_sites.clear()
        self.stale_log_sites.clear()

    def take_snapshot(self) -> None:
        """Add to `snapshots`, unless the return to this state would be another replacement of the host."""
        if not self.is_destroyed and not self._checker.losses.joining_sites.get(self.name):
            records = copy.deepcopy(self.membership_records)
            self.snapshots.append(HostSnapshot(self.copy_disk(), records, frozenset(self.logged_sites)))

    def restore_snapshot(self, snapshot: HostSnapshot) -> None:
        """Crash, and return the whole host to `snapshot`."""
        self.replace_disk(snapshot.disk)
        self._scheduler.trace_event(self.name, "rolls its membership records back")
        self.membership_records = copy.deepcopy(snapshot.membership_records)
        self.logged_sites = set(snapshot.logged_sites)
        self.stale_log_sites = set(self.running_config.processing_sites)

    def attest_disks(self) -> None:
        self._scheduler.trace_event(self.name, "is attested")
        self.machine.publisher.attest_disks()
        self.is_attested = True

    def destroy_host(self) -> None:
        super().destroy_host()
        self._checker.losses.record_death(self.name)

    def replace_host(self) -> None:
        """Start an empty host under the same generation, which is a disk loss."""
        self.is_destroyed = False
        self.erase_vote_log()
        super().replace_host()

    def start_process(self) -> None:
        if not self.is_replaced:
            super().start_process()

    def crash_process(self) -> None:
        """Crash before, between or after the commits of the open step, without sending its messages."""
        if self.is_responsive:
            with contextlib.suppress(RetryableError):
                self._commit_stores(self._scheduler.rng.randint(0, len(self._stores)))
        self.events, self._is_stepping = EventQueue(), False
        super().crash_process()

    def resume_process(self) -> None:
        super().resume_process()
        self._wake_up()

    def _queue_event(
        self, event: Callable[[], object], event_class: EventClass, flow: str, *, is_message: bool
    ) -> None:
        if (self.cpu_costs or self.events) and self.is_running:
            self.events.add_event(event, event_class, flow, self._scheduler.now, is_message=is_message)
            self._wake_up()
        else:
            self._execute_event(event)

    def _wake_up(self) -> None:
        if self.events and self.is_responsive and not self._is_stepping:
            self._is_stepping = True
            self.events.start_step(self._scheduler.now, finish_s=self._send_s, fixed_s=self._sync_s)
            self._scheduler.call_at(max(self._busy_time, self._scheduler.now), self._run_step, self.events)

    def _run_step(self, events: EventQueue[Callable[[], object]]) -> None:
        """As in the production driver, no message leaves before the step's last event and its sync."""
        now = self._outbox.now = self._scheduler.now
        if events is not self.events:
            return  # The process has crashed.
        if self.is_responsive and (event := events.take_event(now)):
            self._charge_cpu(event_count=1)
            event()
            self._scheduler.call_at(max(self._busy_time, now), self._run_step, events)
            return
        if isinstance(self.machine, LedgerCore):
            self.machine.context.lags.record_queue(events, now)
        self._scheduler.call_later(self._draw_sync_s(), self._end_step, events, now)

    def _end_step(self, events: EventQueue[Callable[[], object]], sync_start_time: float) -> None:
        if events is self.events:
            self._close_step(self._start_count)
            self._is_stepping = False
            self._send_s = max(self._busy_time - self._scheduler.now, 0.0)
            self._sync_s = self._scheduler.now - sync_start_time
            self._wake_up()

    def _create_machine(self, rng: random.Random) -> None:
        config = self.running_config = self.installed_config
        self.contacted_sites.clear()
        self.contacted_incarnations.clear()
        self.is_attested = False
        self._open_batches()
        catalog, registers = MemoryCatalog(self.disk), MemoryRegisterStore(self.disk)
        self._stores = (registers, catalog, self.batches)
        arguments = (
            config,
            self.name,
            GenerationTable(config, self.membership_records),
            catalog,
            registers,
            self.batches,
            self._outbox,
            rng,
            self.get_wall_time,
        )
        if config.list_nodes(self.site, NodeRole.RELAY):
            self.machine = LedgerCore(*arguments, self._scheduler.now)
        else:
            self.machine = CommitCore(*arguments)
            self._scrub_batches()

    def _handle_message(self, envelope: Envelope) -> None:
        if envelope.source in self.running_config.nodes:
            super()._handle_message(envelope)

    def _record_synchronization(self) -> None:
        if self.site == "summit" and (self.stale_log_sites or len(self.logged_sites) < 2):
            sites = {*self.running_config.processing_sites} - {*self.machine.publisher.unsynchronized_sites}
            self.logged_sites |= sites
            self.stale_log_sites -= sites

    def _record_disk_loss(self, replacement: LedgerDisk) -> None:
        replacement.fails_sync = False
        if not self.is_destroyed:
            self._checker.losses.record_loss(self.name)
        self._checker.replaced_ledgers.add(self.name)

    def _commit_stores(self, store_count: int) -> None:
        self.machine.finish_step(self._scheduler.now)
        for store in self._stores[:store_count]:
            store.commit()

    def _finish_step(self) -> list[Outgoing]:
        self.machine.finish_step(self._scheduler.now)
        registers, catalog, _ = self._stores
        messages, _ = commit_step(self.machine.publisher, registers, catalog, self._outbox)
        # The production driver commits the batches after it sends, so a crash must be able to lose them.
        if self._scheduler.rng.randint(0, 1):
            self.batches.commit()
        if not self.is_replaced:
            publisher = self.machine.publisher
            self._checker.losses.record_recovery(
                self.name, publisher.unrecovered_sites, publisher.unjoined_sites
            )
        self._record_synchronization()
        self._checker.check_ledger_commit(self.name)
        if isinstance(self.machine, LedgerCore):
            for sequence, manifest in self.disk.manifests.items():
                if sequence not in self._checker.saved_sequences and self.machine.inventories.is_saved(
                    sequence
                ):
                    self._checker.check_saved(manifest)
        return messages


def create_token(ledgers: Iterable[LedgerProcess], partner: Partner, *, is_first: bool = True) -> bytes:
    """Return a token that names `partner` and the running processes of the summit's `ledgers`.

    A second token of an ID omits a restored host whose vote log is stale. That is outside the fault model.
    """
    named = (item for item in ledgers if item.is_running and (is_first or not item.stale_log_sites))
    issuer, *siblings = [item.machine.publisher.replicas.incarnation for item in named] or [bytes(16)]
    return encode_token(issuer, partner, siblings)
