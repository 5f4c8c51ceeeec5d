"""Runs one audit: generates the workload, starts the cluster, injects the faults and records the outcome."""

import asyncio
import contextlib
import math
import shutil
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.cluster import ClusterConfig, ProgramConfig
from polaris_relay.model.batch import CommittedBatch, DetectorStatus
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.rival_ids import get_supplemented_id, is_rival_id
from polaris_relay.runtime.host import raise_open_file_limit
from polaris_relay.testbed.audit.alerts import create_batch_records, list_problems, list_subtracted_detectors
from polaris_relay.testbed.audit.arrivals import check_arrivals, follow_feed, hash_files
from polaris_relay.testbed.audit.attestation import Attestor
from polaris_relay.testbed.audit.cameras import Cameras
from polaris_relay.testbed.audit.claims import ClaimRecorder
from polaris_relay.testbed.audit.copies import CopyInspector, read_file
from polaris_relay.testbed.audit.evictions import EvictionLog
from polaris_relay.testbed.audit.hosts import NodeHost, run_cluster_on_hosts
from polaris_relay.testbed.audit.injector import FaultInjector
from polaris_relay.testbed.audit.object_store import BUCKET_SITE, AuditBucket, run_audit_bucket
from polaris_relay.testbed.audit.paths import list_disabling_faults, list_sites_with_path
from polaris_relay.testbed.audit.phases import (
    OverloadPhase,
    Phase,
    PhaseRunner,
    SavedFileLostError,
    StoragePhase,
)
from polaris_relay.testbed.audit.private_program import (
    PrivateProgram,
    check_privacy,
    check_withdrawals,
    is_private,
)
from polaris_relay.testbed.audit.product import ClientError, Product
from polaris_relay.testbed.audit.record import AuditRecord, NodeRecord
from polaris_relay.testbed.audit.rivals import record_rivals
from polaris_relay.testbed.audit.schedule import draw_faults
from polaris_relay.testbed.audit.subscribers import Subscribers
from polaris_relay.testbed.audit.workload import PRIVATE_PROGRAM, STANDIN_INTERVAL, Disturbance, Workload
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.network.conditions import DIRECTIONS
from polaris_relay.testbed.scenario.record import PathChange, RunClock, RunRecord
from polaris_relay.testbed.simulation.extra_faults import ExtraFault
from polaris_relay.testbed.site_pipeline import SITE_PIPELINE_ID

LATE_FLAG_DEADLINE_S = 20.0
"""Shorter than the default, so that many deliveries fall on each side of it."""
DRAIN_TIMEOUT_S = 300.0
"""Time after the last readout for the remaining faults, the backlog and one pass of the scrubber."""
_RELAY_REPLACEMENT_TIMEOUT_S = 30.0
"""For random host deaths. With the default, a site would restore a dead relay's files after the run."""
_PHASE_DURATIONS_S: dict[Phase, float] = {
    ExtraFault.HOST_LOSSES: 300.0,
    ExtraFault.HOST_LOSSES_IN_OUTAGE: 300.0,
    ExtraFault.SUBSETS: 90.0,
    ExtraFault.RENAMED_FILES: 50.0,
    ExtraFault.BACKLOG: 60.0,
    ExtraFault.HOST_ROLLBACK: 120.0,
    StoragePhase.HUNG_DISKS: 200.0,
    StoragePhase.HOST_LOSSES_WHILE_EVICTING: 300.0,
    OverloadPhase.BURST: 60.0,
    OverloadPhase.BURST_WITH_FAULTS: 60.0,
}
"""The longest time for which each phase waits by its own schedule. The drain timeout is added to it."""
_PRIVATE_IMAGE_INTERVAL = 10
"""The private program adds one image for this many others."""
_CONSUMER_TIMEOUT_S = 120.0
_COSTLY_START_SHARE = 0.6
_COSTLY_DURATION_S = 100.0
"""Longer than the deadline, so that P4 fails if the costly subscriber blocks the others."""
_POLL_INTERVAL_S = 0.1
_DISK_POLL_INTERVAL_S = 2.0
_COMMAND_TIMEOUT_S = 60.0


class AuditOptions(NamedTuple):
    seed: int
    image_count: int
    fault_count: int
    cadence_s: float
    standin_interval: int = STANDIN_INTERVAL
    ledgers_per_site: int = 1
    host_replacement_s: float = 0.0
    """Time after which an empty host replaces a dead one. With 0, none does."""
    drain_timeout_s: float = DRAIN_TIMEOUT_S
    python_path: str = sys.executable
    """The interpreter of the nodes, the client libraries and the commands."""
    extra_faults: Sequence[Phase] = ()
    """The phases that follow the random faults, in order."""
    allows_loss_after_death: bool = False
    """Whether ledgers still lose disks after a host has died, as the fault model allows.

    It changes the faults of a seed, so it is off to keep earlier results comparable. Set it for every new
    seed. See journal/decisions/extra-faults.md.
    """
    has_object_store: bool = False
    """Whether the archive keeps its images in a MinIO bucket, which has faults of its own.

    The links are then TCP proxies, because a site's network namespace cannot reach MinIO on loopback.
    """
    has_consumers: bool = True
    """Whether arrivals feeds are followed, and a private program adds images. Release 0.6.0 has neither."""


def _create_cluster_options(options: AuditOptions, bucket: AuditBucket | None) -> ClusterOptions:
    ledger_count = options.ledgers_per_site

    def edit_config(config: ClusterConfig) -> ClusterConfig:
        settings = replace(config.settings, pipeline_id=SITE_PIPELINE_ID, deadline_s=LATE_FLAG_DEADLINE_S)
        if ledger_count > 1 and options.image_count:
            settings = replace(settings, relay_replacement_timeout_s=_RELAY_REPLACEMENT_TIMEOUT_S)
        site = replace(config.sites[BUCKET_SITE], object_store=bucket.config if bucket else None)
        if options.has_consumers:
            config = replace(config, programs={PRIVATE_PROGRAM: ProgramConfig(private_alerts=True)})
        return replace(config, settings=settings, sites=config.sites | {BUCKET_SITE: site})

    return ClusterOptions(
        profile="tiny",
        network="proxy" if bucket else "netns",
        environments={"*": bucket.environment} if bucket else {},
        rate_scale=4,
        edit_config=edit_config,
        ledgers_per_site=ledger_count,
        relays_per_site=max(2, ledger_count),
        gateways_per_site=ledger_count,
    )


async def run_audit(
    options: AuditOptions, directory: Path, on_progress: Callable[[str], None]
) -> AuditRecord:
    """Run an audit in the empty `directory`, which keeps the logs and disk images."""
    raise_open_file_limit()
    sizes = options.image_count, options.cadence_s, options.standin_interval
    workload = await asyncio.to_thread(Workload, directory / "camera", options.seed, *sizes)
    bucket_context = (
        run_audit_bucket(directory / "minio") if options.has_object_store else contextlib.nullcontext()
    )
    async with (
        bucket_context as bucket,
        run_cluster_on_hosts(directory, _create_cluster_options(options, bucket), options.python_path) as (
            cluster,
            hosts,
        ),
        AsyncOperatorClient(cluster.config) as operator,
    ):
        product = Product(options.python_path, cluster.config_path, directory / "clients")
        return await _AuditRun(cluster, hosts, product, operator, workload, bucket, on_progress).record_run(
            options
        )


class _AuditRun:
    def __init__(
        self,
        cluster: LocalCluster,
        hosts: dict[str, NodeHost],
        product: Product,
        operator: AsyncOperatorClient,
        workload: Workload,
        bucket: AuditBucket | None,
        on_progress: Callable[[str], None],
    ) -> None:
        config = cluster.config
        self._cluster = cluster
        self._product = product
        self._operator = operator
        self._workload = workload
        self._on_progress = on_progress
        self._clock = RunClock()
        self._run = RunRecord(list(config.sites), config.settings.deadline_s)
        self._record = AuditRecord(self._run)
        self._inspector = CopyInspector(config, workload.originals)
        self._inspector.contested_exposures = {
            key: [workload.originals[key], paths] for key, paths in workload.second_camera_files.items()
        }
        self._bucket = bucket
        if bucket:
            self._inspector.bucket_readers[BUCKET_SITE] = bucket.read_copy
        observers = self._inspector, self._record, self._clock
        eviction_logs = {
            site: [
                EvictionLog(cluster.get_log_path(name), hosts[name].clock_offsets_s)
                for name in config.list_ledgers(site)
            ]
            for site in config.sites
        }
        self._claims = ClaimRecorder(operator, eviction_logs, *observers)
        self._cameras = Cameras(product, workload, self._claims, *observers)
        self._subscribers = Subscribers(cluster, product, self._record, self._clock)
        self._program = PrivateProgram(cluster, product, self._record.program, self._clock)
        self._private_images: dict[str, list[Path]] = {}
        self._attestor = Attestor(product, operator, self._record, self._clock)
        self._injector = FaultInjector(
            cluster, hosts, operator, self._attestor, *observers, self._report_progress
        )
        self._pending_condition = "the end of every fault and every ingest"

    async def record_run(self, options: AuditOptions) -> AuditRecord:
        self._injector.allows_loss_after_death = options.allows_loss_after_death
        if options.has_consumers:
            private_count = math.ceil(options.image_count / _PRIVATE_IMAGE_INTERVAL)
            self._private_images = await asyncio.to_thread(self._workload.write_private_images, private_count)
        async with self._cameras.start_clients(), asyncio.TaskGroup() as tasks:
            observers = [
                tasks.create_task(self._monitor_paths()),
                tasks.create_task(self._attestor.attest_periodically()),
                tasks.create_task(self._subscribers.receive_live_batches()),
                *(tasks.create_task(self._claims.poll_statuses(site)) for site in self._run.sites),
            ]
            for reference in self._workload.references:
                if not reference.start_s:
                    await self._cameras.submit_reference(reference, 0)
            if options.has_consumers:
                observers.append(tasks.create_task(self._run_consumers(options.cadence_s)))
            try:
                async with asyncio.timeout(options.image_count * options.cadence_s + options.drain_timeout_s):
                    if options.image_count:
                        await self._run_workload(options)
                    self._report_progress("Every fault and every ingest has ended")
                    for site in self._cluster.config.processing_sites:
                        observers.append(tasks.create_task(self._subscribers.replay_batches(site)))
                    await self._wait_until_drained()
            except TimeoutError:
                self._run.problems.append(
                    f"not drained {options.drain_timeout_s:g} s after the last readout: "
                    f"waiting for {self._pending_condition}"
                )
            else:
                await self._run_phases(options)
            self._report_progress("Comparing every copy and every batch with the camera's files")
            await self._lacks_exposures()
            if options.has_consumers:
                await self._wait_for_consumers()
            await asyncio.to_thread(self._record_copies)
            await self._record_batches()
            await self._record_fetches()
            await self._record_nodes()
            for task in observers:
                task.cancel()
        return self._record

    def _report_progress(self, message: str) -> None:
        self._on_progress(f"{self._clock.elapsed_s:6.1f} s  {message}")

    async def _run_workload(self, options: AuditOptions) -> None:
        start_s, duration_s = self._clock.elapsed_s, options.image_count * options.cadence_s
        costly_period = start_s + _COSTLY_START_SHARE * duration_s, _COSTLY_DURATION_S
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._subscribers.send_costly_requests(*costly_period))
            config, replacement_s = self._cluster.config, options.host_replacement_s
            for fault in draw_faults(config, options.seed, options.fault_count, duration_s, replacement_s):
                tasks.create_task(
                    self._injector.inject_fault(replace(fault, start_s=start_s + fault.start_s))
                )
            for index, plan in enumerate(self._workload.plans):
                tasks.create_task(self._cameras.submit_image(plan, start_s + index * options.cadence_s))
            for reference in self._workload.references:
                if reference.start_s:
                    tasks.create_task(self._cameras.submit_reference(reference, start_s + reference.start_s))
            if self._bucket:
                self._record.bucket_fault_counts = await self._bucket.inject_faults(
                    config, self._inspector, options.seed, duration_s, self._report_progress
                )

    async def _run_consumers(self, cadence_s: float) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._program.run_clients())
            for site in self._run.sites:
                tasks.create_task(follow_feed(self._product, site, self._record.feeds))
            for index, (image_id, paths) in enumerate(self._private_images.items()):
                start_s = self._clock.elapsed_s + index * _PRIVATE_IMAGE_INTERVAL * cadence_s
                tasks.create_task(self._program.submit_image(image_id, paths, start_s))

    async def _wait_for_consumers(self) -> None:
        """Return when their checks pass, or after a timeout. No wait can undo a wrong answer."""
        record, inspector = self._record, self._inspector
        keys = (submission.plan.key for submission in record.submissions.values())
        images = [(inspector.storage_keys.get(key, key).object_id, inspector.originals[key]) for key in keys]
        contested = [
            (key.object_id, paths)
            for key, exposures in inspector.contested_exposures.items()
            for paths in exposures
        ]
        record.feeds.expected_files = await asyncio.to_thread(
            hash_files, [*images, *self._private_images.items()]
        )
        record.feeds.contested_files = await asyncio.to_thread(hash_files, contested)
        end_s = self._clock.elapsed_s + _CONSUMER_TIMEOUT_S
        while True:
            await asyncio.to_thread(self._program.record_stored_batches, inspector)
            checks = check_arrivals, check_withdrawals, check_privacy
            if self._clock.elapsed_s > end_s or not any(any(check(record)) for check in checks):
                return
            await asyncio.sleep(_DISK_POLL_INTERVAL_S)

    async def _run_phases(self, options: AuditOptions) -> None:
        """Stop at the first phase after which the cluster does not drain."""
        actors = self._cluster, self._workload, self._cameras, self._injector
        observers = self._inspector, self._record, self._clock
        runner = PhaseRunner(*actors, *observers, self._wait_until_drained, self._wait_for_batches)
        for phase in options.extra_faults:
            self._report_progress(f"PHASE {phase}")
            timeout_s = _PHASE_DURATIONS_S[phase] + options.drain_timeout_s
            try:
                await asyncio.wait_for(runner.run_phase(phase, options.seed), timeout_s)
            except (TimeoutError, SavedFileLostError) as error:
                self._run.problems.append(
                    f"the phase {phase} did not drain: {error!r} timeout_s={timeout_s:g}"
                )
                return

    async def _monitor_paths(self) -> None:
        cluster, changes = self._cluster, self._run.path_changes
        while True:
            running_nodes = {
                name for name in cluster.config.nodes if cluster.get_node_state(name) == "running"
            }
            unwritable_nodes = {
                name
                for name in running_nodes
                if self._injector.has_fault(name, *list_disabling_faults(cluster.config.nodes[name].role))
            }
            links = [
                name
                for name in cluster.config.links
                if all(cluster.get_link_conditions(name, direction).state == "up" for direction in DIRECTIONS)
            ]
            sites = list_sites_with_path(cluster.config, running_nodes, unwritable_nodes, links)
            if not changes or changes[-1].sites != sites:
                changes.append(PathChange(self._clock.elapsed_s, sites))
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _wait_for_batches(self) -> None:
        while image_ids := self._run.images.keys() - self._subscribers.batches.keys():
            self._pending_condition = f"the batch of {min(image_ids)}"
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _wait_until_drained(self) -> None:
        batches = self._subscribers.batches
        await self._wait_for_batches()
        self._pending_condition = "the batch of every acknowledged exposure"
        while await self._lacks_exposures():
            await asyncio.sleep(_DISK_POLL_INTERVAL_S)
        self._pending_condition = "the alerts of every detector"
        await self._reprocess_failures()
        while await asyncio.to_thread(self._lacks_alerts):
            await asyncio.sleep(_DISK_POLL_INTERVAL_S)
        self._pending_condition = "the delivery to every subscriber"
        while any(len(subscriber.deliveries) < len(batches) for subscriber in self._run.subscribers):
            await asyncio.sleep(_POLL_INTERVAL_S)
        self._report_progress("Every subscriber has every batch")
        list_identical_sites = self._inspector.list_identical_sites
        for key in self._workload.originals:
            self._pending_condition = f"the first comparison of {key}"
            while (sites := await asyncio.to_thread(list_identical_sites, key)) != self._run.sites:
                self._pending_condition = f"the copies of {key}, which is identical only at {sites}"
                await asyncio.sleep(_DISK_POLL_INTERVAL_S)
        for site in self._run.sites:
            self._pending_condition = f"the first comparison of the batches of {site}"
            while image_ids := batches.keys() - await asyncio.to_thread(self._inspector.read_batches, site):
                self._pending_condition = f"the batch of {min(image_ids)} at every ledger of {site}"
                await asyncio.sleep(_DISK_POLL_INTERVAL_S)

    async def _reprocess_failures(self) -> None:
        """Act on each named failure as an operator would. A missing file needs no operator."""
        for batch in list(self._subscribers.batches.values()):
            image_id = batch.envelope.parent_image_id or batch.envelope.image_id
            submission = self._record.submissions.get(image_id)
            if submission is None or submission.reprocess_s:
                continue
            if set(list_problems(batch.envelope, submission.detectors).values()) - {DetectorStatus.MISSING}:
                submission.reprocess_s = self._clock.elapsed_s
                try:
                    await self._product.run_command("operator", "reprocess", image_id)
                except ClientError as error:
                    self._run.problems.append(f"polaris reprocess {image_id} failed: {error}")

    async def _lacks_exposures(self) -> bool:
        """Record the rival images, and return whether an acknowledged exposure has no batch yet."""
        record_rivals(
            self._record, self._inspector, await asyncio.to_thread(self._inspector.read_batches, "main")
        )
        return any(
            index not in submission.published_cameras.values()
            for submission in self._record.submissions.values()
            for index in submission.acknowledged_cameras
        )

    def _lacks_alerts(self) -> bool:
        """Whether the delivered batches omit a detector that the camera has not abandoned."""
        delivered = {
            (get_supplemented_id(batch.manifest) or image_id, detector)
            for image_id, batch in self._inspector.read_batches("main").items()
            if image_id in self._subscribers.batches
            for detector in list_subtracted_detectors(batch)
        }
        return any(
            (image_id, detector) not in delivered and detector not in submission.abandoned_detectors
            for image_id, submission in self._record.submissions.items()
            for detector in submission.detectors
        )

    def _record_copies(self) -> None:
        for image_id, image in self._run.images.items():
            image.verified_sites = self._inspector.list_identical_sites(ObjectKey(ObjectKind.IMAGE, image_id))
        for reference_id, reference in self._record.references.items():
            key = ObjectKey(ObjectKind.REFERENCE, reference_id)
            reference.verified_sites = self._inspector.list_identical_sites(key)

    async def _record_batches(self) -> None:
        batches_by_site: dict[str, dict[str, CommittedBatch]] = {
            site: await asyncio.to_thread(self._inspector.read_batches, site) for site in self._run.sites
        }
        for site, batches in batches_by_site.items():
            batches_by_site[site] = {key: batch for key, batch in batches.items() if not is_private(key)}
        async with self._product.start_program("pipeline") as program:
            self._record.batches = await create_batch_records(
                self._subscribers.batches, batches_by_site, self._workload.originals, program
            )

    async def _record_fetches(self) -> None:
        for image_id, submission in self._record.submissions.items():
            if submission.plan.disturbance is Disturbance.NONE and not is_rival_id(image_id):
                continue
            directory = self._product.directory / "fetched"
            # A partial image has a non-zero exit status. A failure shows in the files.
            with contextlib.suppress(ClientError, TimeoutError):
                async with asyncio.timeout(_COMMAND_TIMEOUT_S):
                    await self._product.run_command("operator", "fetch", image_id, "--output", directory)
            expected = {
                path.name: path.read_bytes() for path in self._workload.originals[submission.plan.key]
            }
            names = expected.keys() | {path.name for path in directory.glob("*")}
            submission.wrong_fetched_files = sorted(
                name for name in names if read_file(directory / name) != expected.get(name)
            )
            shutil.rmtree(directory, ignore_errors=True)

    async def _record_nodes(self) -> None:
        """Run last, because a verification starts repairs."""
        partial_subjects = {
            f"image/{image_id}"
            for image_id, item in self._record.submissions.items()
            if item.abandoned_detectors
        }
        try:
            await self._cluster.wait_until_ready()
            for site in self._run.sites:
                report = await asyncio.wait_for(self._operator.verify_site(site), DRAIN_TIMEOUT_S)
                self._run.problems += [
                    f"verify at {site} reports {problem}"
                    for problem in report.problems
                    if not (problem.problem == "partial" and problem.subject in partial_subjects)
                ]
        except (PolarisError, TimeoutError) as error:
            self._run.problems.append(f"the final verification failed: {error!r}")
        for name in self._cluster.list_nodes():
            lines = self._cluster.get_log_path(name).read_text(errors="replace").splitlines()
            fatal_messages = [line for line in lines if '"level": "critical"' in line.lower()]
            self._record.nodes[name] = NodeRecord(self._cluster.get_restart_count(name), fatal_messages)
