"""Connects a RelayCore to its file store, its pipeline workers and the mesh."""

import asyncio
import contextlib
import logging
import random
import time
from collections import Counter, defaultdict
from collections.abc import Hashable
from functools import partial
from typing import TYPE_CHECKING

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.custody.relay.core import RelayCore
from polaris_relay.custody.relay.instructions import (
    ConfirmShare,
    DeleteFiles,
    Instruction,
    LoadManifest,
    LookUpCustody,
    RunTask,
    VerifyFile,
)
from polaris_relay.custody.relay.share_reporter import REPORT_INTERVAL_S
from polaris_relay.custody.senders import filter_senders
from polaris_relay.model.api import DiskHistory, NodeStatus
from polaris_relay.model.batch import DetectorResult
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKind
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.shares import Share, StorageFault
from polaris_relay.node.cutout_service import CutoutService
from polaris_relay.node.disk_monitor import DiskMonitor
from polaris_relay.node.sidecar_collector import SidecarCollector
from polaris_relay.node.upload_service import UploadService
from polaris_relay.pipeline.pool import CorruptInputError, WorkerPool
from polaris_relay.protocol.custody_messages import (
    BaseAcknowledgement,
    Chunk,
    ChunkData,
    FileCustody,
    Forwarding,
    RelayReport,
    RelayTelemetry,
    Urgency,
)
from polaris_relay.protocol.ingest_messages import ReferenceNotice
from polaris_relay.protocol.network import Envelope, NetworkView, Outbox, Priority
from polaris_relay.protocol.object_store_messages import BucketReply, BucketRequest
from polaris_relay.protocol.report_changes import ReportEncoder
from polaris_relay.protocol.revocations import RevocationSet
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.runtime.scheduler_statistics import read_cpu_wait_s
from polaris_relay.runtime.tasks import exit_on_error
from polaris_relay.storage.file_store import FileStore
from polaris_relay.storage.files.partial_file import ChunkWrite
from polaris_relay.transport.mesh import Mesh

if TYPE_CHECKING:
    from polaris_relay.node.object_store_service import ObjectStoreService

logger = logging.getLogger(__name__)

TICK_INTERVAL_S = 0.1
"""While the core has no pending work, it gets only the ticks at which it sends its report."""
_IDLE_TELEMETRY_INTERVAL_S = 2.0
"""After any other event than a tick, telemetry goes with the next report."""
_ARCHIVING_LOOKUP_DELAY_S = 30.0
"""A queued look-up for archiving lets those pass that arrive up to this much later."""
_FILE_MESSAGE_INTERVAL_S = 0.02
"""Minimum time between messages that list files. Chunks, pipeline runs and last results are not delayed."""


class RelayDriver:
    """Also the mesh's ChunkHandler. An exception in the core or in a task of `tasks` ends the process."""

    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        store: FileStore,
        pool: WorkerPool | None,
        tasks: asyncio.TaskGroup,
        disk_history: DiskHistory | None = None,
    ) -> None:
        self._disk_history = disk_history
        self._node_name = node_name
        self._site_relays = frozenset(config.list_nodes(config.nodes[node_name].site, NodeRole.RELAY))
        self._takeover_relays = sorted(
            relay for relay in self._site_relays - {node_name} if not config.nodes[relay].draining
        )
        self._disk_monitor: DiskMonitor | None = None
        self._store = store
        self._pool = pool
        self._tasks = tasks
        self._outbox = Outbox()
        self._reports = ReportEncoder()
        pipeline_ids = pool.pipeline_ids if pool else []
        self._core = RelayCore(config, node_name, store, pipeline_ids, self._outbox, random.SystemRandom())
        self.slow_uploads = self._core.slow_uploads
        self.mesh = Mesh(
            config,
            node_name,
            on_message=filter_senders(config, node_name, self._handle_message),
            on_view=self._handle_view,
            chunk_handler=self,
            memory=store.memory,
        )
        self.object_store: ObjectStoreService | None = None
        if bucket := config.sites[config.nodes[node_name].site].object_store:
            # Only a site with an object store needs the slow import of botocore.
            from polaris_relay.node import object_store_service

            self.object_store = object_store_service.ObjectStoreService(
                config, node_name, bucket, store, self.mesh.send, self._handle_message
            )
        self._cutouts = (
            CutoutService(config, node_name, store, pool, self.mesh.send, self.object_store) if pool else None
        )
        self._sidecars = SidecarCollector(
            node_name, sorted(self._site_relays - {node_name}), store, self.mesh.send
        )
        is_source = config.sites[config.nodes[node_name].site].role is SiteRole.SOURCE
        self.uploads = UploadService(config, node_name, store, self.mesh.send) if is_source else None
        self.revocations = RevocationSet(config, node_name, self.mesh.send, self.mesh.generations)
        self._loop = asyncio.get_running_loop()
        self._dispatch: asyncio.Handle | None = None
        self._deferred_dispatch: asyncio.TimerHandle | None = None
        self._tick: asyncio.TimerHandle | None = None
        """None unless the driver is running."""
        self._tick_time = self._previous_tick_time = self._cpu_wait_s = 0.0
        self._telemetry_time = self._file_message_time = 0.0
        self._announced_priorities: dict[str, Priority | None] = {}
        """By peer, the pending class that the mesh knows. It asks again whenever it has capacity."""
        self._unfinished_lookups: dict[Hashable, set[FileKey]] = defaultdict(set)

    def start(self) -> None:
        self._store.set_revocation_listener(self._request_dispatch)
        self._store.set_copy_listener(self._handle_file_verified)
        self._tasks.create_task(self._run_ticks())

    def attach_disk_monitor(self, disk_monitor: DiskMonitor) -> None:
        self._disk_monitor = disk_monitor
        disk_monitor.require_takeover(self._takeover_relays, self.mesh.send)

    def is_ready(self) -> bool:
        return bool(self.mesh.view.live_peers) and (self._pool is None or self._pool.is_ready)

    async def collect_status(self) -> NodeStatus:
        free_bytes, capacity_bytes = self._store.free_bytes, self._store.capacity_bytes
        status = NodeStatus(self._node_name, NodeRole.RELAY, True, free_bytes, capacity_bytes)
        telemetry = self._create_telemetry()
        status.counters, status.pipeline_errors = telemetry.counters, telemetry.pipeline_errors
        return status

    @exit_on_error
    def handle_file_ingested(
        self, file: FileKey, forwarding: Forwarding, urgency: Urgency, readout: float
    ) -> None:
        self._core.handle_file_ingested(file, forwarding, urgency, readout, time.monotonic())
        self._pause_object_store(urgency)
        self._request_dispatch()

    @exit_on_error
    def forward_upload(
        self, file: FileKey, blocks: RangeSet, forwarding: Forwarding, urgency: Urgency, readout: float
    ) -> None:
        self._core.forward_upload(file, blocks, forwarding, urgency, readout, time.monotonic())
        self._request_dispatch()

    @exit_on_error
    def get_pending_priority(self, peer: str) -> Priority | None:
        priority = self._announced_priorities[peer] = self._core.get_pending_priority(peer)
        return priority

    @exit_on_error
    def take_chunk(self, peer: str, max_bytes: int, priority: Priority, allows_bulk: bool) -> Chunk | None:
        self._announced_priorities[peer] = None
        return self._core.take_chunk(peer, max_bytes, priority, time.monotonic(), allows_bulk=allows_bulk)

    @exit_on_error
    def take_express_chunk(self, peer: str, max_bytes: int) -> Chunk | None:
        return self._core.take_express_chunk(peer, max_bytes, time.monotonic())

    async def read_chunks(self, chunks: list[Chunk]) -> list[ChunkData | None]:
        contents = await self._store.read_chunks(chunks)
        for chunk, data in zip(chunks, contents, strict=True):
            if data is None:
                exit_on_error(self._core.handle_chunk_unreadable)(chunk)
        return contents

    @exit_on_error
    def handle_chunk_lost(self, peer: str, chunk: Chunk) -> None:
        self._core.handle_chunk_lost(peer, chunk)
        self._request_dispatch()

    async def receive_chunks(self, peer: str, writes: list[ChunkWrite], sent_time: float) -> None:
        """Only the first chunk of a frame can have more than one block."""
        chunks, (first, data) = [chunk for chunk, _ in writes], writes[0]
        if self._pool and first.start_block == 0 and first.file.object_key.kind is ObjectKind.IMAGE:
            self._pool.prepare_worker(first.file.size)
        self._store.set_forwarding(self._core.is_forwarding)
        with self._store.serve_from_memory(first, data) as is_served:
            if is_served:
                self._forward_chunk(peer, first, sent_time)
                if first.size == first.file.size:  # The write of a part may still start a run.
                    chunks[0] = replace(first, forwarding=None)
            custodies = await self._store.write_chunks(writes, is_copy=peer in self._site_relays)
        self._handle_chunks_stored(peer, chunks, custodies, sent_time)

    @exit_on_error
    def _forward_chunk(self, peer: str, chunk: Chunk, sent_time: float) -> None:
        custody = FileCustody(chunk.file, chunk.blocks, is_durable=False)
        self._core.forward_chunk(peer, chunk, custody, sent_time, time.monotonic())
        self._request_dispatch()

    @exit_on_error
    def _handle_file_verified(self, chunk: Chunk) -> None:
        self._core.handle_file_verified(chunk, time.monotonic())
        self._request_dispatch()

    @exit_on_error
    def _handle_chunks_stored(
        self, peer: str, chunks: list[Chunk], custodies: list[FileCustody], sent_time: float
    ) -> None:
        now = time.monotonic()
        for chunk, custody in zip(chunks, custodies, strict=True):
            self._core.handle_chunk_stored(peer, chunk, custody, sent_time, now)
        self._pause_object_store(chunks[0].urgency)
        self._request_dispatch()

    def _pause_object_store(self, urgency: Urgency) -> None:
        if self.object_store is not None and urgency is Urgency.FRESH:
            self.object_store.pause.record_fresh_work(time.monotonic())

    @exit_on_error
    def _handle_message(self, envelope: Envelope) -> None:
        if isinstance(envelope.message, BaseAcknowledgement):
            self._reports.handle_acknowledgement(envelope.source, envelope.message)
            return
        self._core.handle_message(envelope, time.monotonic())
        self._request_dispatch()
        self.revocations.handle_message(envelope)
        if self._disk_monitor is not None:
            self._disk_monitor.handle_message(envelope)
        if self.uploads is not None:
            self.uploads.handle_message(envelope)
        if self.object_store is not None:
            self.object_store.handle_message(envelope)
        elif isinstance(envelope.message, BucketRequest):
            error = f"{self._node_name}: its configuration has no object_store table"
            self.mesh.send(envelope.source, BucketReply(envelope.message.request_id, error=error))
        if self._cutouts is not None:
            self._cutouts.handle_message(envelope)
        if self._pool is not None:
            self._sidecars.handle_message(envelope)
        if self._pool is not None and isinstance(notice := envelope.message, ReferenceNotice):
            for file in notice.files:
                self._pool.prepare_reference(file, self._store.get_usual_path(file), notice.instrument)

    @exit_on_error
    def _handle_view(self, view: NetworkView) -> None:
        self._core.handle_view(view, time.monotonic())
        self._announced_priorities.clear()
        self._request_dispatch()

    async def _run_ticks(self) -> None:
        """Timers and callbacks do the work, because each step of a task is another iteration of the loop."""
        self._tick_time, self._cpu_wait_s = time.monotonic(), read_cpu_wait_s()
        try:
            self._handle_tick()
            await asyncio.Event().wait()
        finally:
            if self._tick is not None:
                self._tick.cancel()
            self._tick = None

    @exit_on_error
    def _handle_tick(self) -> None:
        now = max(time.monotonic(), self._tick_time)  # A timer can be a millisecond early.
        previous_wait_s, self._cpu_wait_s = self._cpu_wait_s, read_cpu_wait_s()
        interval_count = max(round((self._tick_time - self._previous_tick_time) / TICK_INTERVAL_S), 1)
        cpu_wait_s = (self._cpu_wait_s - previous_wait_s) / interval_count
        self._core.handle_tick(now, lag_s=max(now - self._tick_time, cpu_wait_s))
        if now >= self._telemetry_time:
            self._telemetry_time = get_next_period_time(now, _IDLE_TELEMETRY_INTERVAL_S)
            self._core.send_to_ledgers(self._create_telemetry())
        self._previous_tick_time = now
        self._schedule_tick(get_next_period_time(now, REPORT_INTERVAL_S))
        self._announced_priorities.clear()
        self._dispatch_outputs()

    def _schedule_tick(self, tick_time: float) -> None:
        if self._tick is not None:
            self._tick.cancel()
        self._tick_time = tick_time
        self._tick = self._loop.call_later(tick_time - time.monotonic(), self._handle_tick)

    def _create_telemetry(self) -> RelayTelemetry:
        counters = Counter(self._store.counters)
        counters.update(self.mesh.get_counters())
        counters.update(self._pool.counters if self._pool else {})
        errors = self._pool.get_errors() if self._pool else {}
        return RelayTelemetry(self.mesh.get_link_statuses(), dict(counters), errors, self._disk_history)

    def _request_dispatch(self) -> None:
        """One dispatch follows all events of a loop iteration, which coalesces their messages."""
        if self._dispatch is None:
            self._dispatch = self._loop.call_soon(self._dispatch_events)

    def _dispatch_events(self) -> None:
        self._dispatch = None
        report_time = get_next_period_time(self._previous_tick_time, REPORT_INTERVAL_S)
        self._telemetry_time = min(self._telemetry_time, report_time)
        self._dispatch_outputs()

    @exit_on_error
    def _dispatch_outputs(self) -> None:
        if self._tick is None:
            return
        now, core = time.monotonic(), self._core
        is_deferring = now < self._file_message_time
        for instruction in core.take_instructions(now, defers_file_messages=is_deferring):
            self._tasks.create_task(self._run_instruction(instruction))
        for outgoing in self._outbox.take_messages():
            message = self._reports.encode_message(outgoing.destination, outgoing.message, now)
            self.mesh.send(outgoing.destination, message, outgoing.priority)
            if not (is_deferring or isinstance(outgoing.message, RelayReport | RelayTelemetry)):
                self._file_message_time = now + _FILE_MESSAGE_INTERVAL_S
        if is_deferring and self._deferred_dispatch is None:
            self._deferred_dispatch = self._loop.call_later(self._file_message_time - now, self._end_deferral)
        for peer in core.list_pending_peers():
            priority = core.get_pending_priority(peer)
            if priority is not self._announced_priorities.get(peer) or core.has_express_chunk(peer):
                self._announced_priorities[peer] = priority
                self.mesh.notify_chunks(peer)
        tick_time = get_next_period_time(max(now, self._previous_tick_time), TICK_INTERVAL_S)
        if tick_time < self._tick_time - TICK_INTERVAL_S / 2 and core.has_pending_work:
            self._schedule_tick(tick_time)

    def _end_deferral(self) -> None:
        self._deferred_dispatch, self._file_message_time = None, 0.0
        self._dispatch_outputs()

    async def _run_instruction(self, instruction: Instruction) -> None:
        try:
            match instruction:
                case LookUpCustody():
                    instruction.callback(await self._look_up_custody(instruction), time.monotonic())
                case VerifyFile(file):
                    instruction.callback(await self._store.verify_file(file), time.monotonic())
                case ConfirmShare():
                    instruction.callback(await self._confirm_share(instruction), time.monotonic())
                case LoadManifest(sequence):
                    instruction.callback(await self._store.get_manifest(sequence), time.monotonic())
                case DeleteFiles(files, evicted):
                    try:
                        await self._store.delete_files(files, evicted)
                    finally:
                        instruction.callback(time.monotonic())
                case RunTask():
                    instruction.callback(await self._run_task(instruction), time.monotonic())
                    self._pause_object_store(instruction.urgency)
        except (PolarisError, OSError) as error:
            logger.warning("%s failed: %s", type(instruction).__name__, error)
        self._request_dispatch()

    async def _confirm_share(self, instruction: ConfirmShare) -> Share:
        """Return an error as a fault, so that the ledger's query ends and can name it."""
        manifest, candidates = instruction.manifest, instruction.candidates
        order = self._core.get_query_order(manifest.object_key, time.monotonic())
        try:
            return await self._store.confirm_share(manifest, instruction.verify, candidates, order=order)
        except PolarisError as error:
            return Share([], [], (StorageFault(manifest.object_key, None, str(error)),))

    async def _look_up_custody(self, instruction: LookUpCustody) -> list[FileCustody]:
        key = instruction.request_key
        unfinished = set() if key is None else self._unfinished_lookups[key]
        if not (files := [file for file in instruction.files if file not in unfinished]):
            return []
        unfinished.update(files)
        order = self._core.get_query_order(files[0].object_key, time.monotonic())
        order += _ARCHIVING_LOOKUP_DELAY_S * instruction.is_for_archiving
        try:
            return await self._store.get_custody(files, instruction.accepts_transit, order=order)
        finally:
            unfinished.difference_update(files)

    async def _run_task(self, instruction: RunTask) -> DetectorResult | FileKey | None:
        """A worker verifies its inputs, so the files are looked up only if their usual paths fail."""
        task, order = (
            instruction.task,
            (max(instruction.urgency, Urgency.UNPROCESSED), instruction.start_time),
        )
        if self._pool is None:
            return task.science
        copy = self._store.take_memory_copy(task.science)
        run_task = partial(
            self._pool.run_task, task, order=order, science_copy_path=copy.path if copy else None
        )
        try:
            if self._pool.needs_sidecars(task):
                if (sidecar_paths := await self._sidecars.collect_sidecars(task.science)) is None:
                    return None
                run_task = partial(run_task, sidecar_paths=sidecar_paths)
            with contextlib.suppress(CorruptInputError):
                return await run_task(*map(self._store.get_usual_path, (task.science, task.reference)))
            if (science_path := await self._store.get_path(task.science)) is None:
                return task.science
            if (reference_path := await self._store.get_path(task.reference)) is None:
                return task.reference
            try:
                return await run_task(science_path, reference_path)
            except CorruptInputError as error:
                await self._store.verify_file(error.file)
                return error.file
        except (PolarisError, OSError) as error:
            image_id = task.science.object_key.object_id
            logger.warning("cannot process %s: %s", task.science, error, extra={"image_id": image_id})
            return None
