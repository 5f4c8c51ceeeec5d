"""Faults that need minutes or a fixed order of steps. Each is a phase that follows the random faults.

A phase starts on a drained cluster. It has its own random stream, so it changes nothing that precedes it.
"""

import asyncio
import contextlib
import enum
import itertools
import math
import random
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.testbed.audit.cameras import Cameras
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.audit.injector import FaultInjector
from polaris_relay.testbed.audit.record import AuditRecord
from polaris_relay.testbed.audit.schedule import Fault, FaultKind, list_cut_links, list_hosts
from polaris_relay.testbed.audit.workload import (
    MANY_FILES_FIELD,
    MOSAIC_FIELD,
    TINY_FIELD,
    Disturbance,
    ImagePlan,
    IngestMethod,
    Workload,
)
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.scenario.record import RunClock
from polaris_relay.testbed.simulation.extra_faults import MAX_HOST_LOSS_GAP_S, SPARE_COPY_DELAY_S, ExtraFault

_LATE_FILE_DELAY_S = 30.0
"""Longer than the audit's deadline, so the image's own batch is published without the file."""
_LEDGER_LOSS_LEAD_S = 4.0
"""Time between the loss of the summit's ledgers and the late files."""
_SUBSET_OUTAGE_S = 30.0
_SUMMIT_IMAGE_COUNT = 4
_BACKLOG_IMAGE_COUNT = 24
_BACKLOG_CADENCE_S = 1.0
_EVICTION_TIME_S = 20.0
_BACKLOG_OUTAGE_S = 40.0
_SEALING_TIME_S = 5.0
_SECOND_BALLOT_TIME_S = 20.0
"""Longer than a processing site waits before it replaces the other as an image's partner."""
_CALIBRATION_IMAGE_COUNT = 8
_OVERLOAD_FACTOR = 5
_BURST_WORK_S = 25.0
"""The time that the cluster needs for a burst at its capacity. With a fault, that still meets P4."""
_BURST_FAULT_S = 8.0
_MAX_HANG_S = 28.0
"""Below `watchdog_timeout_s`, after which a ledger or a gateway exits."""
_FILLER_IMAGE_COUNT, _FILLER_CADENCE_S = 120, 0.5
_EVICTING_FREE_FRACTIONS = {"summit": 0.40, "base": 0.15}
"""Just below the free space at which each site evicts."""
_RESTART_DELAYS_S = (3.0, 36.0)
"""After the images are saved: before the first plan of their second copies, and before its timeout."""


class OverloadPhase(enum.StrEnum):
    BURST = "burst"
    BURST_WITH_FAULTS = "burst-with-faults"


class StoragePhase(enum.StrEnum):
    HUNG_DISKS = "hung-disks"
    HOST_LOSSES_WHILE_EVICTING = "host-losses-while-evicting"


Phase = ExtraFault | OverloadPhase | StoragePhase
PHASES: dict[str, Phase] = {phase: phase for phase in (*ExtraFault, *OverloadPhase, *StoragePhase)}


class SavedFileLostError(Exception):
    """No disk has a file of a saved image, so the cluster cannot drain."""


class PhaseRunner:
    def __init__(
        self,
        cluster: LocalCluster,
        workload: Workload,
        cameras: Cameras,
        injector: FaultInjector,
        inspector: CopyInspector,
        record: AuditRecord,
        clock: RunClock,
        wait_until_drained: Callable[[], Awaitable[None]],
        wait_for_batches: Callable[[], Awaitable[None]],
    ) -> None:
        self._config = cluster.config
        self._workload = workload
        self._cameras = cameras
        self._injector = injector
        self._inspector = inspector
        self._record = record
        self._clock = clock
        self._wait_until_drained = wait_until_drained
        self._wait_for_batches = wait_for_batches
        self._rng = random.Random()

    async def run_phase(self, phase: Phase, seed: int) -> None:
        """Replace the hosts that are dead, inject `phase`, and return when the cluster has drained."""
        self._rng.seed(f"{phase}-{seed}")
        await self._replace_hosts()
        match phase:
            case ExtraFault.HOST_LOSSES | ExtraFault.HOST_LOSSES_IN_OUTAGE:
                for gap_s in (self._rng.uniform(0, MAX_HOST_LOSS_GAP_S), 0.0):
                    await self._destroy_hosts(gap_s, has_outage=phase is ExtraFault.HOST_LOSSES_IN_OUTAGE)
                    await self._replace_hosts()
            case ExtraFault.SUBSETS:
                for has_outage in (False, True):
                    await self._submit_subsets(has_outage=has_outage)
                    await self._wait_until_drained()
            case ExtraFault.RENAMED_FILES:
                await self._submit_renamed_files()
            case ExtraFault.BACKLOG:
                await self._fill_summit()
            case ExtraFault.HOST_ROLLBACK:
                for sites in itertools.permutations(self._config.processing_sites):
                    await self._roll_back_summit_hosts(*sites)
                    await self._wait_until_drained()
            case StoragePhase.HUNG_DISKS:
                await self._hang_disks()
            case StoragePhase.HOST_LOSSES_WHILE_EVICTING:
                await self._destroy_hosts_while_evicting()
            case OverloadPhase():
                await self._submit_burst(has_faults=phase is OverloadPhase.BURST_WITH_FAULTS)
        await self._wait_until_drained()

    async def _replace_hosts(self) -> None:
        await self._injector.replace_dead_hosts()
        await self._wait_until_drained()

    async def _add_image(
        self,
        field_index: int,
        method: IngestMethod = IngestMethod.PYTHON,
        disturbance: Disturbance = Disturbance.NONE,
        delay_s: float = 0.0,
        *,
        is_renamed: bool = False,
    ) -> ImagePlan:
        arguments = field_index, method, disturbance, delay_s, self._rng if is_renamed else None
        return await asyncio.to_thread(self._workload.add_image, *arguments)

    async def _submit_images(self, plans: Iterable[ImagePlan], cadence_s: float = 0.0) -> None:
        """Return when every image is saved."""
        async with asyncio.TaskGroup() as tasks:
            for index, plan in enumerate(plans):
                tasks.create_task(self._cameras.submit_image(plan, self._clock.elapsed_s + index * cadence_s))

    async def _save_new_images(self) -> list[ImagePlan]:
        plans = [await self._add_image(field_index) for field_index in (TINY_FIELD, MANY_FILES_FIELD)]
        await self._submit_images(plans)
        return plans

    async def _publish_new_images(self) -> None:
        await self._save_new_images()
        await self._wait_for_batches()

    def _cut_links(self, kind: FaultKind, sites: list[str]) -> contextlib.AbstractAsyncContextManager[None]:
        links = tuple(list_cut_links(self._config, sites, is_one_way=False))
        return self._injector.hold_fault(Fault(kind, self._clock.elapsed_s, 0, 0, links=links))

    def _choose_host(self, site: str, key: ObjectKey, original: Path) -> tuple[str, ...]:
        """Return the nodes of a host of `site`, whose relay has `original` if any relay there does."""
        relays = self._config.list_nodes(site, NodeRole.RELAY)
        holders = [relay for relay in relays if self._inspector.get_copy_path(relay, key, original).exists()]
        relay = self._rng.choice(holders or relays)
        return next((host for host in list_hosts(self._config, site) if relay in host), (relay,))

    async def _destroy_hosts(
        self, gap_s: float, *, has_outage: bool, restart_delays_s: Iterable[float] = ()
    ) -> None:
        """Destroy a host at every site. If it runs the site's only ledger, only its relay loses its disk."""
        sites = self._rng.sample(list(self._config.sites), len(self._config.sites))
        async with contextlib.AsyncExitStack() as outage:
            if has_outage:
                await outage.enter_async_context(self._cut_links(FaultKind.OCEAN_OUTAGE, ["summit", "base"]))
            key = self._rng.choice(await self._save_new_images()).key
            original = self._rng.choice(self._workload.originals[key])
            ledgers = (*self._config.list_ledgers("summit"), *self._config.list_ledgers("base"))
            restarts = (
                Fault(FaultKind.KILL, self._clock.elapsed_s + delay_s, 0, 0, ledgers)
                for delay_s in restart_delays_s
            )
            await asyncio.gather(
                asyncio.sleep(SPARE_COPY_DELAY_S), *map(self._injector.inject_fault, restarts)
            )
            async with contextlib.AsyncExitStack() as stopped_nodes:

                async def destroy_host(site: str, delay_s: float) -> None:
                    await asyncio.sleep(delay_s)
                    nodes = self._choose_host(site, key, original)
                    if len(self._config.list_ledgers(site)) == 1:
                        kill = Fault(FaultKind.KILL, self._clock.elapsed_s, 0, 0, nodes)
                        await stopped_nodes.enter_async_context(self._injector.hold_fault(kill))
                        nodes = tuple(set(nodes).intersection(self._config.list_nodes(site, NodeRole.RELAY)))
                    await self._injector.destroy_host(nodes)

                await asyncio.gather(*(destroy_host(site, index * gap_s) for index, site in enumerate(sites)))
                self._record.lost_files = await asyncio.to_thread(self._inspector.list_lost_files)
            if not self._record.lost_files:
                await self._publish_new_images()
        if self._record.lost_files:
            raise SavedFileLostError(f"gap_s={gap_s:.1f} lost_file_count={len(self._record.lost_files)}")

    async def _destroy_hosts_while_evicting(self) -> None:
        """Make `summit` and `base` evict for each new image, and then destroy hosts in an ocean outage."""
        plans = [await self._add_image(TINY_FIELD) for _ in range(_FILLER_IMAGE_COUNT)]
        await self._submit_images(plans, _FILLER_CADENCE_S)
        await self._wait_until_drained()
        capacities_bytes = {
            relay: int(
                self._inspector.get_stored_bytes(relay, self._workload.originals) / (1 - free_fraction)
            )
            for site, free_fraction in _EVICTING_FREE_FRACTIONS.items()
            for relay in self._config.list_nodes(site, NodeRole.RELAY)
        }
        await self._injector.restart_with_capacities(capacities_bytes)
        await self._save_new_images()
        await asyncio.sleep(_EVICTION_TIME_S)
        if all(self._inspector.has_object("summit", key) for key in self._workload.originals):
            self._record.run.problems.append("the summit has evicted no image")
        await self._destroy_hosts(0.0, has_outage=True, restart_delays_s=_RESTART_DELAYS_S)
        await self._injector.replace_dead_hosts()
        await self._injector.restart_with_capacities(dict.fromkeys(capacities_bytes))

    async def _hang_disks(self) -> None:
        """In an ocean outage, images need both `summit` and `base`, so no hung node of those may matter."""
        for site, role in itertools.product(("summit", "base"), NodeRole):
            if len(nodes := self._config.list_nodes(site, role)) < 2:
                continue
            # The first ledger is the active one.
            node = nodes[0] if role is NodeRole.LEDGER else self._rng.choice(nodes)
            async with (
                self._cut_links(FaultKind.OCEAN_OUTAGE, ["summit", "base"]),
                asyncio.TaskGroup() as tasks,
                self._injector.hang_disk(node),
            ):
                publication = tasks.create_task(self._publish_new_images())
                if not (await asyncio.wait([publication], timeout=_MAX_HANG_S))[0]:
                    self._record.ingest_errors.append(f"the hung disk of {node} held up new images")
            await self._wait_until_drained()

    async def _submit_subsets(self, *, has_outage: bool) -> None:
        """Empty the summit's ledgers between the first files of each image and the others.

        The older images have a batch by then, and the newer ones are not sealed.
        """
        delays_s = _LATE_FILE_DELAY_S, 2 * _LEDGER_LOSS_LEAD_S
        cases = (
            (TINY_FIELD, IngestMethod.PYTHON, Disturbance.SUBSETS),
            (MANY_FILES_FIELD, IngestMethod.PYTHON, Disturbance.SUBSETS),
            (MANY_FILES_FIELD, IngestMethod.WATCHER, Disturbance.STRAGGLER),
        )
        plans = [
            await self._add_image(*case, delay_s, is_renamed=self._rng.random() < 0.5)
            for case, delay_s in itertools.product(cases, delays_s)
        ]
        end_s = self._clock.elapsed_s + _LATE_FILE_DELAY_S
        ledgers = tuple(self._config.list_ledgers("summit"))
        async with asyncio.TaskGroup() as tasks:
            for plan in plans:
                tasks.create_task(self._cameras.submit_image(plan, end_s - plan.delay_s))
            loss = Fault(FaultKind.EMPTY_DISK, end_s - _LEDGER_LOSS_LEAD_S, 0, 0, ledgers)
            tasks.create_task(self._injector.inject_fault(loss))
            if has_outage:
                await asyncio.sleep(loss.start_s - self._clock.elapsed_s)
                async with self._cut_links(FaultKind.LINK_DOWN, ["summit"]):
                    await asyncio.sleep(_SUBSET_OUTAGE_S)

    async def _submit_renamed_files(self) -> None:
        """Submit files that only their headers pair with the reference, at once and with late files.

        The summit's ledgers restart before the late files, so they know only what they have stored.
        """
        await self._cameras.submit_reference(await asyncio.to_thread(self._workload.add_mosaic_reference), 0)
        cases = (
            *((method, Disturbance.NONE) for method in IngestMethod),
            (IngestMethod.WATCHER, Disturbance.LATE_FILE),
            (IngestMethod.SEVERAL_HOSTS, Disturbance.STRAGGLER),
            (IngestMethod.PYTHON, Disturbance.SUBSETS),
        )
        plans = [
            await self._add_image(field_index, *case, _LATE_FILE_DELAY_S, is_renamed=True)
            for field_index, case in itertools.product((TINY_FIELD, MOSAIC_FIELD), cases)
        ]
        start_s = self._clock.elapsed_s + _LATE_FILE_DELAY_S - _LEDGER_LOSS_LEAD_S
        restart = Fault(FaultKind.KILL, start_s, 1.0, 0, tuple(self._config.list_ledgers("summit")))
        await asyncio.gather(self._submit_images(plans), self._injector.inject_fault(restart))

    async def _add_mixed_images(self, image_count: int) -> list[ImagePlan]:
        fields = itertools.islice(itertools.cycle((TINY_FIELD, MANY_FILES_FIELD)), image_count)
        return [await self._add_image(field_index) for field_index in fields]

    async def _submit_burst(self, *, has_faults: bool) -> None:
        """Measure the capacity, and then read out images at _OVERLOAD_FACTOR times that rate."""
        plans, start_s = await self._add_mixed_images(_CALIBRATION_IMAGE_COUNT), self._clock.elapsed_s
        await self._submit_images(plans)
        await self._wait_for_batches()
        interval_s = (self._clock.elapsed_s - start_s) / len(plans)
        plans = await self._add_mixed_images(math.ceil(_BURST_WORK_S / interval_s))
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._submit_images(plans, interval_s / _OVERLOAD_FACTOR))
            await asyncio.sleep(_BURST_WORK_S / _OVERLOAD_FACTOR)
            if has_faults:
                nodes = (self._rng.choice(self._config.list_nodes("base", NodeRole.RELAY)),)
                kill = Fault(FaultKind.KILL, self._clock.elapsed_s, 0, 0, nodes)
                async with (
                    self._injector.hold_fault(kill),
                    self._cut_links(FaultKind.LINK_DOWN, ["summit", "base"]),
                ):
                    await asyncio.sleep(_BURST_FAULT_S)
        await self._wait_until_drained()
        batches = await asyncio.to_thread(self._inspector.read_batches, "base")
        for image_id in (plan.key.object_id for plan in plans):
            if any(
                result.status is DetectorStatus.MISSING for result in batches[image_id].decode_batch().results
            ):
                self._record.run.problems.append(f"the complete {image_id} was published as partial")

    async def _fill_summit(self) -> None:
        """Read out six times as many images as the isolated summit has space for, and then reconnect it.

        Each image has a command of its own, because one Python client uploads its images in order.
        """
        plans = [
            await self._add_image(MANY_FILES_FIELD, IngestMethod.COMMAND) for _ in range(_BACKLOG_IMAGE_COUNT)
        ]
        originals, relays = self._workload.originals, self._config.list_nodes("summit", NodeRole.RELAY)
        image_bytes = sum(path.stat().st_size for path in originals[plans[0].key])
        references = [key for key in originals if key.kind is ObjectKind.REFERENCE]
        capacities_bytes = {
            relay: self._inspector.get_stored_bytes(relay, references)
            + _SUMMIT_IMAGE_COUNT * image_bytes // len(relays)
            for relay in relays
        }
        await self._injector.restart_with_capacities(capacities_bytes)
        await asyncio.sleep(_EVICTION_TIME_S)
        async with asyncio.TaskGroup() as tasks, self._cut_links(FaultKind.LINK_DOWN, ["summit"]):
            tasks.create_task(self._submit_images(plans, self._rng.uniform(0.2, _BACKLOG_CADENCE_S)))
            await asyncio.sleep(_BACKLOG_OUTAGE_S)
            is_held = [self._inspector.has_object("summit", plan.key) for plan in plans]
            if not any(is_held):
                self._record.ingest_errors.append("the isolated summit had space, and took no whole image")
            if all(is_held):
                self._record.run.problems.append("the backlog did not fill the summit")
        await self._wait_for_batches()
        await self._injector.restart_with_capacities(dict.fromkeys(relays))

    async def _roll_back_summit_hosts(self, first_site: str, second_site: str) -> None:
        """Commit an image with `first_site`, restore the summit's hosts, and leave them only the other."""

        def kill_ledgers(*sites: str) -> contextlib.AbstractAsyncContextManager[None]:
            ledgers = tuple(itertools.chain(*map(self._config.list_ledgers, sites)))
            return self._injector.hold_fault(Fault(FaultKind.KILL, self._clock.elapsed_s, 0, 0, ledgers))

        old_plan, new_plan = [await self._add_image(TINY_FIELD) for _ in range(2)]
        summit_ledgers = tuple(self._config.list_ledgers("summit"))
        async with (
            asyncio.TaskGroup() as tasks,
            kill_ledgers("archive"),
            contextlib.AsyncExitStack() as outage,
        ):
            async with kill_ledgers(second_site):
                async with kill_ledgers(first_site):
                    tasks.create_task(self._submit_images([old_plan]))
                    await asyncio.sleep(_SEALING_TIME_S)
                    await self._injector.take_snapshots(summit_ledgers)
                await self._wait_for_batches()
                await outage.enter_async_context(kill_ledgers(first_site))
                await self._injector.restore_hosts(summit_ledgers)
            await asyncio.sleep(_SECOND_BALLOT_TIME_S)
            await self._submit_images([new_plan])
            await self._wait_for_batches()
