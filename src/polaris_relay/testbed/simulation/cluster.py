"""A simulated cluster, and the conditions that must hold some time after its faults end (P2 and progress)."""

import dataclasses
import enum
from collections.abc import Callable, Iterator
from typing import Any

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, InstrumentConfig, LinkConfig, NodeConfig, Settings
from polaris_relay.deployment.topology import STANDARD_LINKS, STANDARD_SITES, plan_nodes
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.model.identifiers import NodeRole, ObjectKind
from polaris_relay.protocol.network import Envelope
from polaris_relay.testbed.simulation.camera import SimulatedCamera, Submission
from polaris_relay.testbed.simulation.checker import PromiseViolationError, SafetyChecker
from polaris_relay.testbed.simulation.ledger_process import BatchHolderProcess, GatewayProcess, LedgerProcess
from polaris_relay.testbed.simulation.network import SimulatedNetwork
from polaris_relay.testbed.simulation.process import Environment, SimulatedProcess
from polaris_relay.testbed.simulation.relay_process import RelayProcess
from polaris_relay.testbed.simulation.scheduler import Scheduler

SUMMIT, BASE, MAIN, ARCHIVE = "summit-ledger", "base-ledger", "main-ledger", "archive-ledger"
CONVERGENCE_TIMEOUT_S = 180.0


class Scope(enum.StrEnum):
    SYSTEM = "system"
    """Relays, ledgers and gateway replication."""
    COMMIT = "commit"
    """Publishers and gateway replication, without custody."""


@dataclasses.dataclass(frozen=True)
class SimulationOptions:
    scope: Scope
    relays_per_site: int = 1
    gateways_per_site: int = 1
    ledger_counts: dict[str, int] = dataclasses.field(default_factory=dict)
    """Ledgers by site: 1 or 3. A site that is not listed has one."""
    growing_site: str | None = None
    """A site of `ledger_counts` that runs only its first ledger until `grow_site`."""
    has_bypass: bool = False
    """Adds a summit-main link."""
    settings: Settings = dataclasses.field(default_factory=Settings)
    instruments: dict[str, InstrumentConfig] = dataclasses.field(default_factory=dict)
    tick_interval_s: float = 0.05
    max_sync_s: float = 0.002


def create_config(options: SimulationOptions) -> ClusterConfig:
    relay_count = options.relays_per_site if options.scope is Scope.SYSTEM else 0
    nodes = {
        node.name: NodeConfig(
            node.site, node.role, host="", port=1, http_port=1, data_directory="", worker_count=4
        )
        for node in plan_nodes(STANDARD_SITES, relay_count, options.gateways_per_site, options.ledger_counts)
    }
    bypass = {"summit-main": LinkConfig(("summit", "main"), cost=150)} if options.has_bypass else {}
    return ClusterConfig(
        STANDARD_SITES, nodes, STANDARD_LINKS | bypass, options.settings, instruments=options.instruments
    )


class SimulatedCluster:
    def __init__(self, options: SimulationOptions, scheduler: Scheduler) -> None:
        self.config = config = create_config(options)
        self.scheduler = scheduler
        self.network = SimulatedNetwork(config, scheduler, self._deliver_message)
        self.checker = SafetyChecker(config)
        self._environment = environment = Environment(
            config,
            scheduler,
            self.network,
            self.checker,
            options.tick_interval_s,
            options.max_sync_s,
            self.update_topology,
        )
        self.relays: dict[str, RelayProcess] = {}
        self.ledgers: dict[str, LedgerProcess] = {}
        self.gateways: dict[str, GatewayProcess] = {}
        for name, node in config.nodes.items():
            if node.role is NodeRole.RELAY:
                self.relays[name] = RelayProcess(environment, name, self.relays)
            elif node.role is NodeRole.LEDGER:
                self.ledgers[name] = LedgerProcess(environment, name)
            else:
                self.gateways[name] = GatewayProcess(environment, name)
        self.batch_holders: list[BatchHolderProcess] = [*self.ledgers.values(), *self.gateways.values()]
        self.processes: dict[str, SimulatedProcess[Any]] = {**self.ledgers, **self.relays, **self.gateways}
        summit_ledgers = [self.ledgers[name] for name in config.list_ledgers("summit")]
        self.camera = SimulatedCamera(scheduler, summit_ledgers, self.relays, self.checker)
        self._stale_views: set[str] = set()
        self._replaced_ledgers: list[LedgerProcess] = []
        self._newest_config = config
        self.added_ledgers = config.list_ledgers(options.growing_site)[1:] if options.growing_site else []
        """The ledgers that `grow_site` has yet to add."""
        for name in self.added_ledgers:
            self.ledgers[name].destroy_host()
        self._install_config(*self.ledgers.values())

    def start_cluster(self) -> None:
        """Start every process and, where there are relays, distribute a reference."""
        for process in self.processes.values():
            process.start_process()
        for process in self.processes.values():
            process.update_view()
        if self.relays:
            reference = self.submit_object(ObjectKind.REFERENCE)
            self.wait_until(lambda: reference.is_finished, "the distribution of the reference")

    def submit_object(self, kind: ObjectKind = ObjectKind.IMAGE) -> Submission:
        submission = self.camera.create_submission(kind)
        self.camera.submit_until_finished(submission)
        return submission

    def replace_ledgers(self, names: list[str]) -> list[LedgerProcess]:
        """Give `names`, all of one site, new hosts of the next generation. Returns the old processes."""
        nodes, site = dict(self._newest_config.nodes), self.config.nodes[names[0]].site
        nodes |= {name: replace(nodes[name], generation=nodes[name].generation + 1) for name in names}
        self._newest_config = replace(self._newest_config, nodes=nodes)
        siblings = [name for name in self.config.list_ledgers(site) if name not in names]
        replaced = [self.ledgers[name] for name in names]
        for old in replaced:
            self.scheduler.trace_event(old.name, "is replaced")
            old.is_replaced = True
            new = self.ledgers[old.name] = self.processes[old.name] = LedgerProcess(
                self._environment, old.name
            )
            self.batch_holders[self.batch_holders.index(old)] = new
            self.camera.ledgers = [new if ledger is old else ledger for ledger in self.camera.ledgers]
            self.checker.replaced_ledgers.add(old.name)
            self.checker.losses.record_replacement(old.name, siblings)
            if len(siblings) != 2:
                self.checker.losses.record_loss(old.name)
            self._install_config(new)
            new.start_process()
        self._replaced_ledgers += replaced
        return replaced

    def grow_site(self) -> None:
        """Install the new configuration everywhere. Admission makes the new ledgers wait for the first."""
        added, self.added_ledgers = [self.ledgers[name] for name in self.added_ledgers], []
        self._install_config(*self.ledgers.values())
        first = self.ledgers[self.config.list_ledgers(added[0].site)[0]]
        first.crash_process()
        first.start_process()
        for ledger in added:
            ledger.replace_host()

    def _install_config(self, *ledgers: LedgerProcess) -> None:
        nodes = {
            name: node for name, node in self._newest_config.nodes.items() if name not in self.added_ledgers
        }
        for ledger in ledgers:
            ledger.installed_config = replace(self._newest_config, nodes=nodes)

    def list_site_processes(self, site: str) -> list[SimulatedProcess[Any]]:
        return [process for process in self.processes.values() if process.site == site]

    def list_batch_holders(self) -> list[BatchHolderProcess]:
        return [holder for holder in self.batch_holders if not holder.is_destroyed]

    def update_topology(self) -> None:
        """Apply a change of links or liveness. Each node detects it after a delay of its own."""
        self.network.responsive_nodes = {name for name, node in self.processes.items() if node.is_responsive}
        self.network.update_routes()
        for name in self.processes:
            if name not in self._stale_views:
                self._stale_views.add(name)
                delay_s = self.scheduler.rng.uniform(0, self.config.settings.link_timeout_s)
                self.scheduler.call_later(delay_s, self._update_view, name)

    def wait_until(self, condition: Callable[[], object], description: str, timeout_s: float = 60.0) -> None:
        if not self._poll_condition(condition, timeout_s, interval_s=0.01):
            raise PromiseViolationError(f"progress: timeout waiting for {description}: timeout_s={timeout_s}")

    def wait_for_convergence(self) -> None:
        def has_converged() -> bool:
            return not any(self._find_divergences())

        if not self._poll_condition(has_converged, CONVERGENCE_TIMEOUT_S, interval_s=0.5):
            raise PromiseViolationError(
                f"{next(self._find_divergences())}: timeout_s={CONVERGENCE_TIMEOUT_S}"
            )

    def _poll_condition(self, condition: Callable[[], object], timeout_s: float, interval_s: float) -> bool:
        deadline = self.scheduler.now + timeout_s
        while not condition():
            if self.scheduler.now >= deadline:
                return False
            self.scheduler.advance_clock(interval_s)
        return True

    def _deliver_message(self, destination: str, envelope: Envelope) -> None:
        self.processes[destination].receive_message(envelope)
        for ledger in self._replaced_ledgers:
            if ledger.name == destination:
                ledger.receive_message(envelope)

    def _update_view(self, name: str) -> None:
        self._stale_views.remove(name)
        self.processes[name].update_view()

    def _find_divergences(self) -> Iterator[str]:
        for submission in self.camera.submissions:
            yield from self._find_missing_copies(submission)
        for name, ledger in self.ledgers.items():
            if ledger.is_destroyed:
                continue
            if not ledger.machine.publisher.is_recovered:
                yield f"progress: {name} has not recovered"
            if ledger.disk.registers:
                yield f"progress: {name} keeps the registers of {sorted(ledger.disk.registers)}"
            if isinstance(ledger.machine, LedgerCore):
                core = ledger.machine
                if core.offers.find_unknown_manifests() or core.manifests.sequences - core.holdings.receipts:
                    yield f"P2: {name} lacks a manifest or a receipt"
                if core.images.without_local_batch:
                    yield f"progress: {name} counts a published image as unprocessed"

    def _find_missing_copies(self, submission: Submission) -> Iterator[str]:
        if not submission.is_finished:
            yield f"progress: the submission of {submission.key} has not finished"
        for file in submission.files.values() if self.relays else ():
            if missing_sites := self.config.sites.keys() - self.checker.find_file_sites(file):
                yield f"P2: {file} is missing or corrupt at sites={sorted(missing_sites)}"
        if submission.key.kind is ObjectKind.IMAGE:
            for file in filter(
                self.checker.is_awaiting_alerts, submission.files.values() if self.relays else ()
            ):
                yield f"P4: no batch has the alerts of {file}"
            header = self.checker.published.get(submission.key.object_id)
            for holder in self.list_batch_holders():
                if header is None or not holder.disk.batches.get(header.sequence):
                    yield f"progress: {holder.name} lacks the batch of {submission.key}"
