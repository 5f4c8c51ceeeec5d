"""Applies overlapping faults to a cluster.

Invariants:
- The state of a node or link follows from the set of active faults, so the end of one never undoes another.
- A disk loss starts only when the site of the previous one has recovered, as the fault model requires.
- No ledger loses its disk after a host's death, unless `allows_loss_after_death` is set.
"""

import asyncio
import contextlib
import random
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Mapping
from pathlib import Path

from msgspec.structs import replace

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.file import write_config
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.security.generations import MembershipRecords
from polaris_relay.testbed.audit import corruption
from polaris_relay.testbed.audit.attestation import Attestor
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.audit.hosts import NodeHost
from polaris_relay.testbed.audit.record import AuditRecord, InjectedFault
from polaris_relay.testbed.audit.schedule import Fault, FaultKind
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.network.conditions import Direction, LinkChange, LinkState
from polaris_relay.testbed.scenario.record import RunClock

_POLL_INTERVAL_S = 0.25
_PAUSE_DELAY_S = 0.5
"""Time for the system calls of a node to return after SIGSTOP."""
_BIT_ROT_ATTEMPT_COUNT = 120
_ROLLBACK_KINDS = (FaultKind.ROLLED_BACK_DISK, FaultKind.ROLLED_BACK_HOST)
_REGISTER_FILES = ("registers.dat", "registers.sqlite")
"""The name of the register store in this release, and in earlier ones."""


class FaultInjector:
    def __init__(
        self,
        cluster: LocalCluster,
        hosts: dict[str, NodeHost],
        operator: AsyncOperatorClient,
        attestor: Attestor,
        inspector: CopyInspector,
        record: AuditRecord,
        clock: RunClock,
        on_progress: Callable[[str], None],
    ) -> None:
        self.allows_loss_after_death = False
        self._cluster = cluster
        self._config = cluster.config
        self._hosts = hosts
        self._operator = operator
        self._attestor = attestor
        self._membership_directory = MembershipRecords(cluster.config).directory
        self._inspector = inspector
        self._record = record
        self._clock = clock
        self._on_progress = on_progress
        self._active_faults: list[Fault] = []
        self._locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        """By node or link name."""
        self._fill_tasks: dict[str, asyncio.Task[None]] = {}
        self._disk_loss_lock = asyncio.Lock()
        self._disk_loss_site: str | None = None
        self._has_host_died = False
        self._bit_rot_lock = asyncio.Lock()
        directory = hosts[self._config.list_ledgers("summit")[0]].data_directory
        register_file = min(_REGISTER_FILES, key=lambda name: not (directory / name).exists())
        self._vote_files = (register_file, "batches.sqlite")
        for path in (directory / name for name in (*self._vote_files, "catalog.sqlite")):
            if not path.exists():
                raise FileNotFoundError(f"the audit would corrupt {path}, which this release does not have")

    async def inject_fault(self, fault: Fault) -> None:
        """Wait for the start of `fault`, and return when it has ended."""
        await asyncio.sleep(fault.start_s - self._clock.elapsed_s)
        rng = random.Random(fault.seed)
        match fault.kind:
            case (
                FaultKind.EMPTY_DISK
                | FaultKind.ROLLED_BACK_DISK
                | FaultKind.ROLLED_BACK_HOST
                | FaultKind.CORRUPT_VOTES
            ):
                async with self._disk_loss_lock:
                    if nodes := tuple(filter(self._may_lose_disk, fault.nodes)):
                        await self._inject_disk_loss(replace(fault, nodes=nodes), rng)
            case FaultKind.HOST_DEATH:
                async with self._disk_loss_lock:
                    self._has_host_died = True
                    await self._inject_disk_loss(fault, rng)
                if fault.duration_s:
                    await self._replace_host(fault)
            case FaultKind.CORRUPT_CATALOG | FaultKind.DELETED_CATALOG:
                async with self._record_fault(fault):
                    for name in fault.nodes:
                        await self._damage_catalog(name, fault.kind, rng)
            case FaultKind.IMAGE_BIT_ROT | FaultKind.REFERENCE_BIT_ROT | FaultKind.BATCH_BIT_ROT:
                await self._inject_bit_rot(fault, rng)
            case _:
                async with self.hold_fault(fault):
                    await asyncio.sleep(fault.duration_s)

    @contextlib.asynccontextmanager
    async def hold_fault(self, fault: Fault) -> AsyncIterator[None]:
        """Apply a fault of processes or links for the duration of the context."""
        async with self._record_fault(fault), self._activate_fault(fault):
            yield

    @contextlib.asynccontextmanager
    async def hang_disk(self, node_name: str) -> AsyncIterator[None]:
        fault = Fault(FaultKind.HUNG_DISK, self._clock.elapsed_s, 0, 0, (node_name,))
        async with self._record_fault(fault), self._hosts[node_name].freeze_disk():
            yield

    async def destroy_host(self, nodes: tuple[str, ...]) -> None:
        """Destroy `nodes` at once, without waiting for the recovery from an earlier disk loss."""
        fault = Fault(FaultKind.HOST_DEATH, self._clock.elapsed_s, 0, 0, nodes)
        await self._damage_disks(fault, random.Random(fault.seed))

    async def restore_hosts(self, nodes: tuple[str, ...]) -> None:
        """Return `nodes` to the state of `take_snapshots` at once, with their membership records."""
        fault = Fault(FaultKind.ROLLED_BACK_HOST, self._clock.elapsed_s, 0, 0, nodes)
        await self._damage_disks(fault, random.Random(fault.seed))

    async def take_snapshots(self, nodes: tuple[str, ...]) -> None:
        async with self._activate_fault(Fault(FaultKind.PAUSE, self._clock.elapsed_s, 0, 0, nodes)):
            await asyncio.sleep(_PAUSE_DELAY_S)
            for name in nodes:
                async with self._locks[name]:
                    await self._hosts[name].take_snapshot(self._membership_directory)

    async def replace_dead_hosts(self) -> None:
        """Start the dead nodes on empty disks, one site at a time."""
        for site in self._config.sites:
            if nodes := tuple(
                sorted(self._inspector.dead_nodes.intersection(self._cluster.list_nodes(site)))
            ):
                await self._replace_host(Fault(FaultKind.HOST_DEATH, self._clock.elapsed_s, 0, 0, nodes))
                await self._wait_for_recovery(nodes, set())
        self._has_host_died = False

    async def restart_with_capacities(self, capacities_bytes: Mapping[str, int | None]) -> None:
        """Set `capacity_gb` of each named relay, and restart it. None means its whole disk."""
        nodes = dict(self._config.nodes)
        for name, capacity_bytes in capacities_bytes.items():
            nodes[name] = replace(nodes[name], capacity_gb=capacity_bytes and capacity_bytes / 1e9)
        async with self.hold_fault(
            Fault(FaultKind.KILL, self._clock.elapsed_s, 0, 0, tuple(capacities_bytes))
        ):
            write_config(replace(self._config, nodes=nodes), self._cluster.config_path)
        await self._cluster.wait_until_ready()

    def _may_lose_disk(self, node_name: str) -> bool:
        is_ledger = self._config.nodes[node_name].role is NodeRole.LEDGER
        is_spared = is_ledger and self._has_host_died and not self.allows_loss_after_death
        return node_name not in self._inspector.dead_nodes and not is_spared

    async def _replace_host(self, fault: Fault) -> None:
        await asyncio.sleep(fault.duration_s)
        async with self._attestor.record_loss(fault.nodes):
            self._inspector.dead_nodes.difference_update(fault.nodes)
            await self._update_targets(fault)
        self._on_progress(f"REPLACED {fault}")

    def has_fault(self, node_name: str, *kinds: FaultKind) -> bool:
        return any(fault.kind in kinds and node_name in fault.nodes for fault in self._active_faults)

    @contextlib.asynccontextmanager
    async def _record_fault(self, fault: Fault) -> AsyncIterator[None]:
        start_s = self._clock.elapsed_s
        self._on_progress(f"START {fault}")
        yield
        self._record.faults.append(InjectedFault(fault, start_s, self._clock.elapsed_s))
        self._on_progress(f"END   {fault}")

    @contextlib.asynccontextmanager
    async def _activate_fault(self, fault: Fault) -> AsyncIterator[None]:
        self._active_faults.append(fault)
        await self._update_targets(fault)
        yield
        self._active_faults.remove(fault)
        await self._update_targets(fault)

    async def _update_targets(self, fault: Fault) -> None:
        await asyncio.gather(
            *map(self._update_node, fault.nodes), *(self._update_link(*link) for link in fault.links)
        )

    async def _update_link(self, name: str, direction: Direction) -> None:
        async with self._locks[name]:
            kinds = {fault.kind for fault in self._active_faults if (name, direction) in fault.links}
            state: LinkState = "down" if FaultKind.LINK_DOWN in kinds else "blackhole" if kinds else "up"
            await self._cluster.change_link(name, LinkChange(state=state, direction=direction))

    async def _update_node(self, name: str) -> None:
        async with self._locks[name]:
            faults = [fault for fault in self._active_faults if name in fault.nodes]
            self._hosts[name].set_process_faults(
                sum(fault.clock_offset_s for fault in faults),
                sum(fault.sync_failure_percent for fault in faults),
            )
            self._set_disk_full(name, self.has_fault(name, FaultKind.FULL_DISK))
            is_dead = name in self._inspector.dead_nodes
            if is_dead or self.has_fault(name, FaultKind.KILL, FaultKind.CLUSTER_RESTART):
                await self._cluster.kill_nodes(name)
            elif self.has_fault(name, FaultKind.PAUSE, FaultKind.LONG_PAUSE):
                await self._cluster.pause_nodes(name)
            else:
                await self._cluster.start_nodes(name)

    def _set_disk_full(self, name: str, is_full: bool) -> None:
        if is_full and name not in self._fill_tasks:
            self._fill_tasks[name] = asyncio.create_task(self._hosts[name].keep_disk_full())
        elif not is_full and name in self._fill_tasks:
            self._fill_tasks.pop(name).cancel()
            self._hosts[name].release_space()

    async def _damage_catalog(self, name: str, kind: FaultKind, rng: random.Random) -> None:
        is_gateway = self._config.nodes[name].role is NodeRole.GATEWAY
        path = self._hosts[name].data_directory / ("batches.sqlite" if is_gateway else "catalog.sqlite")
        async with self._locks[name]:
            if kind is FaultKind.DELETED_CATALOG:
                corruption.delete_database(path)
            else:
                corruption.corrupt_database(path, rng)

    async def _inject_bit_rot(self, fault: Fault, rng: random.Random) -> None:
        """Wait for a file that has a copy elsewhere. A fault that finds none is not recorded."""
        for _ in range(_BIT_ROT_ATTEMPT_COUNT):
            paths = []
            for name in fault.nodes:
                async with self._bit_rot_lock, self._locks[name]:
                    paths.append(await asyncio.to_thread(self._corrupt_file, name, fault.kind, rng))
            if any(paths):
                async with self._record_fault(fault):
                    self._on_progress(f"      {' '.join(str(path) for path in paths if path)}")
                return
            await asyncio.sleep(_POLL_INTERVAL_S)

    def _corrupt_file(self, name: str, kind: FaultKind, rng: random.Random) -> Path | None:
        site = self._config.nodes[name].site
        other_sites = [other for other in self._config.sites if other not in (site, self._disk_loss_site)]
        if kind is FaultKind.BATCH_BIT_ROT:
            return corruption.corrupt_batch_file(self._config, name, other_sites, rng)
        object_kind = ObjectKind.IMAGE if kind is FaultKind.IMAGE_BIT_ROT else ObjectKind.REFERENCE
        return corruption.corrupt_object_file(self._inspector, name, object_kind, other_sites, rng)

    async def _inject_disk_loss(self, fault: Fault, rng: random.Random) -> None:
        async with self._bit_rot_lock:
            site = self._disk_loss_site = self._config.nodes[fault.nodes[0]].site
        while await asyncio.to_thread(self._inspector.has_last_copy_after_bit_rot, site):
            await asyncio.sleep(_POLL_INTERVAL_S)
        if fault.kind in _ROLLBACK_KINDS:
            await self.take_snapshots(fault.nodes)
            await asyncio.sleep(fault.duration_s)
        await self._wait_for_recovery(fault.nodes, await self._damage_disks(fault, rng))
        self._disk_loss_site = None

    async def _damage_disks(self, fault: Fault, rng: random.Random) -> set[ObjectKey]:
        async with (
            self._attestor.record_loss(() if fault.kind is FaultKind.HOST_DEATH else fault.nodes),
            self._record_fault(fault),
            self._activate_fault(replace(fault, kind=FaultKind.KILL)),
        ):
            lost_keys = await asyncio.gather(
                *(self._damage_disk(name, fault.kind, rng) for name in fault.nodes)
            )
        return set().union(*lost_keys)

    async def _damage_disk(self, name: str, kind: FaultKind, rng: random.Random) -> set[ObjectKey]:
        """Return the objects of which the node may have lost a file."""
        host = self._hosts[name]
        async with self._locks[name]:
            self._set_disk_full(name, False)
            keys = await asyncio.to_thread(self._inspector.record_disk_loss, name)
            if kind is FaultKind.CORRUPT_VOTES:
                for file_name in self._vote_files:
                    corruption.corrupt_database(host.data_directory / file_name, rng)
            else:
                await (host.restore_snapshot() if kind in _ROLLBACK_KINDS else host.erase_disk())
            if kind is FaultKind.ROLLED_BACK_HOST:
                host.restore_records(self._membership_directory)
            if kind is FaultKind.HOST_DEATH:
                self._inspector.dead_nodes.add(name)
        return keys

    async def _wait_for_recovery(self, nodes: tuple[str, ...], lost_keys: set[ObjectKey]) -> None:
        """Wait until the living ledgers in `nodes` have recovered, and `lost_keys` are at two sites."""
        for name in set(nodes) - self._inspector.dead_nodes:
            while self._config.nodes[name].role is NodeRole.LEDGER and not await self._is_recovered(name):
                await asyncio.sleep(_POLL_INTERVAL_S)
        for key in lost_keys:
            while not await asyncio.to_thread(self._inspector.is_at_two_sites, key):
                await asyncio.sleep(_POLL_INTERVAL_S)

    async def _is_recovered(self, ledger: str) -> bool:
        try:
            return (await self._operator.get_ledger_status(ledger)).is_recovered
        except RetryableError:
            return False
