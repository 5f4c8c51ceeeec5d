"""One run of a scenario on a cluster that is ready and holds the reference."""

import asyncio
import contextlib
import zlib
from collections.abc import Callable
from functools import partial

import msgspec
from blake3 import blake3

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscriber import AsyncSubscriber, get_gateway_access
from polaris_relay.config.cluster import SiteRole
from polaris_relay.health.publishing import describe_failover
from polaris_relay.model.api import BatchSummary
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.scenario.camera import Camera, get_image_key
from polaris_relay.testbed.scenario.definition import Fault, Scenario, StageTrigger
from polaris_relay.testbed.scenario.disk_monitor import DiskMonitor
from polaris_relay.testbed.scenario.faults import list_reachable_sites, wait_for_stage
from polaris_relay.testbed.scenario.frames import Frame, score_alerts
from polaris_relay.testbed.scenario.process_monitor import ProcessGroups, sample_processes
from polaris_relay.testbed.scenario.record import (
    COUNTER_LAG_S,
    Delivery,
    DuplicateSample,
    ImageRecord,
    PathChange,
    RunClock,
    RunEvent,
    RunRecord,
)
from polaris_relay.testbed.scenario.script import FaultScript
from polaris_relay.testbed.scenario.subscribers import RecordingSubscriber, convert_load_logs
from polaris_relay.testbed.subscriber_load import SubscriberLoad
from polaris_relay.testbed.worker_process import WorkerProcess

_POLL_INTERVAL_S = 0.1
_TRACE_DELAY_S = 2.0
"""Ledgers keep stage events in memory, so they are read this long after a batch as well as at the end."""
_ARRAY_TRACE_STRIDE = 16
"""One in this many images of an array is traced, so that status requests are a small part of the load."""
_SUMMARY_INTERVAL_S = 10.0
_CHECKING_TASK_COUNT = 4

ProgressCallback = Callable[[str], None]


class ScenarioRun:
    def __init__(
        self,
        scenario: Scenario,
        cluster: LocalCluster,
        script: FaultScript,
        operator: AsyncOperatorClient,
        frames: list[Frame],
        on_progress: ProgressCallback,
    ) -> None:
        self._scenario = scenario
        self._cluster = cluster
        self._script = script
        self._operator = operator
        self._frames = frames
        self._on_progress = on_progress
        self._record = RunRecord(list(cluster.config.sites), cluster.config.settings.deadline_s)
        self._monitor = DiskMonitor(cluster.config, [frame.files for frame in frames])
        self._delivered_ids: set[str] = set()
        self._tasks = asyncio.TaskGroup()
        self._clock = RunClock()

    async def record_run(
        self, cameras: list[Camera], load: SubscriberLoad, sampler: WorkerProcess | None
    ) -> RunRecord:
        record, exposure_count = self._record, sum(camera.table.exposure_count for camera in cameras)
        record.start_time, record.main_camera_name = self._clock.start_time, self._scenario.camera.name
        self._script.start(self._clock, self._record_fault_event)
        async with self._tasks as tasks:
            fault_tasks = [
                tasks.create_task(self._inject_fault(index, fault))
                for index, fault in enumerate(self._scenario.faults)
            ]
            background_tasks = [
                *self._start_subscribers(),
                tasks.create_task(self._monitor_paths()),
                tasks.create_task(self._monitor_counters()),
                tasks.create_task(self._monitor.sample_periodically(record, self._clock)),
                *(
                    tasks.create_task(item.take_exposures(record, self._monitor, self._clock))
                    for item in cameras
                ),
            ]
            progress_tasks = [tasks.create_task(self._report_totals())] if self._scenario.arrays else []
            if sampler:
                list_roots = partial(self._list_process_groups, cameras, load)
                progress_tasks.append(
                    tasks.create_task(sample_processes(sampler, list_roots, record, self._clock))
                )
            await _wait_until(lambda: len(record.images) == exposure_count)
            await _wait_until(lambda: all(task.done() for task in fault_tasks))
            await self._script.finish()
            await self._wait_until_drained(load)
            for task in progress_tasks:
                task.cancel()
            # Subscribers stay connected meanwhile, so that a trailing duplicate is recorded.
            await asyncio.gather(self._collect_results(), asyncio.sleep(2 * COUNTER_LAG_S))
            logs = await load.collect_logs()
            record.subscribers += convert_load_logs(logs, self._cluster, self._clock)
            record.wrong_deliveries += await load.find_wrong_deliveries(logs)
            record.problems += sorted({log.error for log in logs if log.error})
            for task in background_tasks:
                task.cancel()
        return record

    def _report_progress(self, message: str) -> None:
        self._on_progress(f"{self._clock.elapsed_s:6.1f} s  {message}")

    async def _report_totals(self) -> None:
        while True:
            await asyncio.sleep(_SUMMARY_INTERVAL_S)
            images = self._record.images.values()
            saved_count = sum(image.saved_s is not None for image in images)
            archived_count = sum(len(image.arrival_s) == len(self._record.sites) for image in images)
            self._report_progress(
                f"{len(images):,} images: {saved_count:,} saved, {len(self._delivered_ids):,} published, "
                f"{archived_count:,} at every site"
            )

    def _list_process_groups(self, cameras: list[Camera], load: SubscriberLoad) -> ProcessGroups:
        groups = {worker.process.pid: ("cameras",) * 2 for camera in cameras for worker in camera.workers}
        groups |= {process.pid: ("subscribers",) * 2 for process in load.processes}
        for name, node in self._cluster.config.nodes.items():
            if pid := self._cluster.get_pid(name):
                group = f"{node.site} {node.role}s"
                groups[pid] = group, f"{node.site} workers" if node.role is NodeRole.RELAY else group
        return groups

    def _is_traced(self, image: ImageRecord) -> bool:
        is_sampled = zlib.crc32(image.image_id.encode()) % _ARRAY_TRACE_STRIDE == 0
        return is_sampled or image.camera_name == self._scenario.camera.name

    def _start_subscribers(self) -> list[asyncio.Task[None]]:
        tables = [table for table in self._scenario.subscribers for _ in range(table.count)]
        subscribers = [
            RecordingSubscriber(
                f"{table.kind}-{table.site}-{index}", table, self._clock, self._handle_delivery
            )
            for index, table in enumerate(tables)
        ]
        self._record.subscribers += [subscriber.record for subscriber in subscribers]
        return [
            self._tasks.create_task(subscriber.receive_batches(self._cluster)) for subscriber in subscribers
        ]

    def _handle_delivery(self, delivery: Delivery) -> None:
        image = self._record.images.get(delivery.image_id)
        if image is None or image.image_id in self._delivered_ids:
            return
        self._delivered_ids.add(image.image_id)
        self._tasks.create_task(self._collect_trace(image, _TRACE_DELAY_S))
        if image.camera_name != self._scenario.camera.name:
            return
        self._report_progress(
            f"{image.image_id}: {delivery.alert_count:,} alerts from {delivery.processing_site} "
            f"after {delivery.received_s - image.readout_s:.2f} s{' (late)' if delivery.is_late else ''}"
        )

    async def _inject_fault(self, index: int, fault: Fault) -> None:
        if fault.after and not await self._wait_for_trigger(fault.after):
            self._record.problems.append(f"a fault was never triggered: {fault.after}")
            return
        await self._script.play_fault(index)

    async def _wait_for_trigger(self, trigger: StageTrigger) -> bool:
        await _wait_until(lambda: get_image_key(trigger.image_index).object_id in self._record.images)
        try:
            await asyncio.wait_for(wait_for_stage(self._operator, trigger), self._scenario.drain_timeout_s)
        except TimeoutError:
            return False
        return True

    def _record_fault_event(self, description: str, is_recovery: bool) -> None:
        self._record.fault_events.append(RunEvent(self._clock.elapsed_s, description, is_recovery))
        self._record_paths()
        self._report_progress(description)

    def _record_paths(self) -> None:
        sites, changes = list_reachable_sites(self._cluster), self._record.path_changes
        if not changes or changes[-1].sites != sites:
            changes.append(PathChange(self._clock.elapsed_s, sites))

    async def _monitor_paths(self) -> None:
        """Also record faults that come from the dashboard or from `polaris cluster`."""
        while True:
            self._record_paths()
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _monitor_counters(self) -> None:
        counters = self._record.counters
        while True:
            for status in (await self._operator.query_sites(self._operator.get_site_status)).values():
                if not isinstance(status, PolarisError):
                    counters |= {node.name: node.counters for node in status.nodes}
            totals = (
                sum(values.get(name, 0) for values in counters.values())
                for name in ("duplicate_bytes", "tail_duplicate_bytes")
            )
            self._record.duplicate_samples.append(DuplicateSample(self._clock.elapsed_s, *totals))
            await asyncio.sleep(COUNTER_LAG_S / 2)

    async def _wait_until_drained(self, load: SubscriberLoad) -> None:
        self._report_progress("Waiting for the remaining batches and copies")
        timeout_s = self._scenario.drain_timeout_s
        try:
            async with asyncio.timeout(timeout_s):
                await _wait_until(self._is_drained)
                while not await load.wait_for_batches(len(self._record.images), _POLL_INTERVAL_S):
                    pass
        except TimeoutError:
            self._record.problems.append(
                f"batches or copies were outstanding after drain_timeout_s={timeout_s:g}"
            )

    def _is_drained(self) -> bool:
        record = self._record
        return all(
            image.fewest_sites is not None and len(image.arrival_s) == len(record.sites)
            for image in record.images.values()
        ) and all(len(subscriber.deliveries) >= len(record.images) for subscriber in record.subscribers)

    async def _collect_results(self) -> None:
        self._report_progress("Comparing every copy with the camera's files, and every batch with the sky")
        unchecked_images = iter(self._record.images.values())

        async def check_images() -> None:
            for image in unchecked_images:
                await asyncio.gather(
                    asyncio.to_thread(self._monitor.verify_image, image),
                    asyncio.to_thread(self._monitor.record_relay_shares, image, self._clock),
                    self._collect_trace(image),
                    self._score_batch(subscriber, image),
                )

        async with AsyncSubscriber(*get_gateway_access(self._cluster.config)) as subscriber:
            await asyncio.gather(*(check_images() for _ in range(_CHECKING_TASK_COUNT)))
        for name in self._cluster.list_nodes():
            if restart_count := self._cluster.get_restart_count(name):
                self._record.problems.append(f"{name} exited by itself: restart_count={restart_count}")

    async def _score_batch(self, subscriber: AsyncSubscriber, image: ImageRecord) -> None:
        with contextlib.suppress(PolarisError):  # An image without a score fails `check_alerts`.
            batch = await subscriber.fetch_batch(image.image_id)
            if batch.instrument != image.instrument:
                self._record.wrong_deliveries.append(f"{image.image_id} has instrument={batch.instrument!r}")
            self._record.wrong_deliveries += [
                f"{image.image_id} was complete, but its batch lacks {problem.detector}: {problem.status}"
                for problem in batch.detector_problems
                if problem.status is DetectorStatus.MISSING
            ]
            exposure = self._frames[image.frame_index].exposure
            score = score_alerts(batch.alerts, exposure)
            positions = [(alert.detector, alert.x, alert.y) for alert in batch.alerts]
            image.detections_digest = blake3(msgspec.msgpack.encode(positions)).hexdigest()
            image.missed_count = score.missed_count
            image.completeness, image.purity = score.completeness, score.purity

    async def _collect_trace(self, image: ImageRecord, delay_s: float = 0.0) -> None:
        if not self._is_traced(image):
            return
        await asyncio.sleep(delay_s)
        key = ObjectKey(ObjectKind.IMAGE, image.image_id)
        statuses = await self._operator.query_sites(lambda site: self._operator.get_object_status(site, key))
        for site, status in statuses.items():
            if not isinstance(status, PolarisError):
                events = image.events.setdefault(site, [])
                known_stages = {event.stage for event in events}
                events += [event for event in status.events if event.stage not in known_stages]
                self._record_failover(image, status.summary.batch)

    def _record_failover(self, image: ImageRecord, batch: BatchSummary | None) -> None:
        if batch and batch.failover_reason and image.failover_reason is None:
            image.failover_reason = batch.failover_reason
            if image.camera_name != self._scenario.camera.name:
                return
            reason = describe_failover(batch.failover_reason, self._cluster.config.get_site(SiteRole.PRIMARY))
            self._report_progress(f"{image.image_id} failed over because {reason}")


async def _wait_until(predicate: Callable[[], bool]) -> None:
    while not predicate():
        await asyncio.sleep(_POLL_INTERVAL_S)
