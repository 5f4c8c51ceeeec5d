"""Runs one audit: generates the workload, starts the cluster, injects the faults and records the outcome."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from polaris_relay.client.ingest import AsyncIngestClient
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.config import ClusterConfig, NodeRole
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.pipeline.pool import WorkerPool
from polaris_relay.runtime.host import raise_open_file_limit
from polaris_relay.testbed.audit.clients import RecordingClients
from polaris_relay.testbed.audit.copies import CopyInspector
from polaris_relay.testbed.audit.evictions import EvictionLog
from polaris_relay.testbed.audit.hosts import NodeHost, run_cluster_on_hosts
from polaris_relay.testbed.audit.injector import FaultInjector
from polaris_relay.testbed.audit.record import AuditRecord, BatchRecord, NodeRecord
from polaris_relay.testbed.audit.schedule import FaultKind, draw_faults
from polaris_relay.testbed.audit.workload import STANDIN_INTERVAL, Workload
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.scenario.definition import SubscriberTable
from polaris_relay.testbed.scenario.faults import list_reachable_sites
from polaris_relay.testbed.scenario.record import PathChange, RunClock, RunRecord
from polaris_relay.testbed.scenario.subscribers import RecordingSubscriber
from polaris_relay.testbed.site_pipeline import SITE_PIPELINE_ID

LATE_FLAG_DEADLINE_S = 20.0
"""Shorter than the default, so that many deliveries fall on each side of it."""
DRAIN_TIMEOUT_S = 300.0
"""Time after the last readout for the remaining faults, the backlog and one pass of the scrubber."""
_POLL_INTERVAL_S = 0.1
_DISK_POLL_INTERVAL_S = 2.0
_SUBSCRIBERS = [
    SubscriberTable(kind, site, filter=alert_filter)
    for kind in ("library", "sse")
    for site in ("base", "main")
    for alert_filter in (None, "snr > 20")
]


class AuditOptions(NamedTuple):
    seed: int
    image_count: int
    fault_count: int
    cadence_s: float
    standin_interval: int = STANDIN_INTERVAL


def _edit_config(config: ClusterConfig) -> ClusterConfig:
    settings = replace(config.cluster, pipeline_id=SITE_PIPELINE_ID, deadline_s=LATE_FLAG_DEADLINE_S)
    return replace(config, cluster=settings)


async def run_audit(
    options: AuditOptions, directory: Path, on_progress: Callable[[str], None]
) -> AuditRecord:
    """Run an audit in the empty `directory`, which keeps the logs and disk images."""
    raise_open_file_limit()
    workload = await asyncio.to_thread(
        Workload, directory / "camera", options.seed, options.image_count, options.standin_interval
    )
    cluster_options = ClusterOptions(profile="tiny", network="netns", rate_scale=4, edit_config=_edit_config)
    async with (
        run_cluster_on_hosts(directory, cluster_options) as (cluster, hosts),
        AsyncIngestClient(cluster.config, directory / "camera") as ingest,
        AsyncOperatorClient(cluster.config) as operator,
    ):
        return await _AuditRun(cluster, hosts, ingest, operator, workload, on_progress).record_run(options)


class _AuditRun:
    def __init__(
        self,
        cluster: LocalCluster,
        hosts: dict[str, NodeHost],
        ingest: AsyncIngestClient,
        operator: AsyncOperatorClient,
        workload: Workload,
        on_progress: Callable[[str], None],
    ) -> None:
        config = cluster.config
        self._cluster = cluster
        self._operator = operator
        self._workload = workload
        self._on_progress = on_progress
        self._clock = RunClock()
        self._run = RunRecord(list(config.sites), config.cluster.deadline_s)
        self._record = AuditRecord(self._run)
        self._inspector = CopyInspector(config, workload.originals)
        observers = self._inspector, self._record, self._clock
        ledgers = {site: config.get_ledger(site) for site in config.sites}
        eviction_logs = {
            site: EvictionLog(cluster.get_log_path(name), hosts[name].clock_offsets_s)
            for site, name in ledgers.items()
        }
        self._clients = RecordingClients(ingest, operator, eviction_logs, *observers)
        self._injector = FaultInjector(cluster, hosts, operator, *observers, self._report_progress)

    async def record_run(self, options: AuditOptions) -> AuditRecord:
        for reference in self._workload.references:
            if not reference.image_index:
                await self._clients.submit_reference(reference, 0)
        async with asyncio.TaskGroup() as tasks:
            observers = [
                tasks.create_task(self._monitor_paths()),
                *(tasks.create_task(self._clients.poll_statuses(site)) for site in self._run.sites),
                *(self._start_subscriber(tasks, "live", table) for table in _SUBSCRIBERS),
            ]
            try:
                async with asyncio.timeout(options.image_count * options.cadence_s + DRAIN_TIMEOUT_S):
                    await self._run_workload(options)
                    self._report_progress("Every fault has ended and every image is saved")
                    for site in self._cluster.config.processing_sites:
                        observers.append(
                            self._start_subscriber(tasks, "replay", SubscriberTable("sse", site))
                        )
                    await self._wait_until_drained()
            except TimeoutError:
                self._run.problems.append(f"not drained {DRAIN_TIMEOUT_S:g} s after the last readout")
            self._report_progress("Comparing every copy and every batch with the camera's files")
            await asyncio.to_thread(self._record_copies)
            await self._record_batches()
            await self._record_nodes()
            for task in observers:
                task.cancel()
        return self._record

    def _report_progress(self, message: str) -> None:
        self._on_progress(f"{self._clock.elapsed_s:6.1f} s  {message}")

    def _start_subscriber(
        self, tasks: asyncio.TaskGroup, prefix: str, table: SubscriberTable
    ) -> asyncio.Task[None]:
        name = f"{prefix}-{table.kind}-{table.site}-{len(self._run.subscribers)}"
        subscriber = RecordingSubscriber(name, table, self._clock, lambda delivery: None)
        if prefix == "replay":
            subscriber.record.start_s = self._clock.elapsed_s
        self._run.subscribers.append(subscriber.record)
        return tasks.create_task(subscriber.receive_batches(self._cluster))

    async def _run_workload(self, options: AuditOptions) -> None:
        start_s, duration_s = self._clock.elapsed_s, options.image_count * options.cadence_s
        async with asyncio.TaskGroup() as tasks:
            for fault in draw_faults(self._cluster.config, options.seed, options.fault_count, duration_s):
                tasks.create_task(
                    self._injector.inject_fault(replace(fault, start_s=start_s + fault.start_s))
                )
            for index, key in enumerate(self._workload.image_keys):
                tasks.create_task(self._clients.submit_image(key, start_s + index * options.cadence_s))
            for reference in self._workload.references:
                if reference.image_index:
                    time_s = start_s + reference.image_index * options.cadence_s
                    tasks.create_task(self._clients.submit_reference(reference, time_s))

    async def _monitor_paths(self) -> None:
        changes = self._run.path_changes
        while True:
            sites = list(filter(self._can_publish, list_reachable_sites(self._cluster)))
            if not changes or changes[-1].sites != sites:
                changes.append(PathChange(self._clock.elapsed_s, sites))
            await asyncio.sleep(_POLL_INTERVAL_S)

    def _can_publish(self, site: str) -> bool:
        """Whether the summit can store an image, and its ledger and that of `site` can store a vote."""
        config = self._cluster.config
        groups = [
            config.list_nodes("summit", NodeRole.RELAY),
            *([config.get_ledger(s)] for s in ("summit", site)),
        ]
        return not any(
            all(self._injector.has_fault(name, FaultKind.FULL_DISK, FaultKind.FAILED_FSYNC) for name in names)
            for names in groups
        )

    async def _wait_until_drained(self) -> None:
        image_count = len(self._run.images)
        while any(len(subscriber.deliveries) < image_count for subscriber in self._run.subscribers):
            await asyncio.sleep(_POLL_INTERVAL_S)
        self._report_progress("Every subscriber has every batch")
        for key in self._workload.originals:
            while await asyncio.to_thread(self._inspector.list_identical_sites, key) != self._run.sites:
                await asyncio.sleep(_DISK_POLL_INTERVAL_S)
        for site in self._run.sites:
            while len(await asyncio.to_thread(self._inspector.read_batches, site)) < image_count:
                await asyncio.sleep(_DISK_POLL_INTERVAL_S)

    def _record_copies(self) -> None:
        for image_id, image in self._run.images.items():
            image.verified_sites = self._inspector.list_identical_sites(ObjectKey(ObjectKind.IMAGE, image_id))
        for reference_id, reference in self._record.references.items():
            key = ObjectKey(ObjectKind.REFERENCE, reference_id)
            reference.verified_sites = self._inspector.list_identical_sites(key)

    async def _record_batches(self) -> None:
        versions: dict[str, dict[str, list[CommittedBatch]]] = defaultdict(lambda: defaultdict(list))
        for site in self._run.sites:
            for batch in await asyncio.to_thread(self._inspector.read_batches, site):
                versions[batch.manifest.object_id][site].append(batch)
        async with contextlib.AsyncExitStack() as stack:
            pool = WorkerPool(4, {})
            await pool.start()
            stack.push_async_callback(pool.close)
            for image_id, batches_by_site in versions.items():
                batch = next(iter(batches_by_site.values()))[0]
                self._record.batches[image_id] = BatchRecord(
                    batch.digest,
                    batch.manifest.exposure.field,
                    batch.manifest.reference_id,
                    [site for site, batches in batches_by_site.items() if batches == [batch]],
                    await self._workload.find_wrong_detectors(batch, pool),
                )

    async def _record_nodes(self) -> None:
        """Run last, because a verification starts repairs."""
        try:
            await self._cluster.wait_until_ready()
            for site in self._run.sites:
                report = await asyncio.wait_for(self._operator.verify_site(site), DRAIN_TIMEOUT_S)
                self._run.problems += [f"verify at {site} reports {problem}" for problem in report.problems]
        except (PolarisError, TimeoutError) as error:
            self._run.problems.append(f"the final verification failed: {error!r}")
        for name in self._cluster.list_nodes():
            lines = self._cluster.get_log_path(name).read_text(errors="replace").splitlines()
            fatal_messages = [line for line in lines if '"level": "critical"' in line.lower()]
            self._record.nodes[name] = NodeRecord(self._cluster.get_restart_count(name), fatal_messages)
