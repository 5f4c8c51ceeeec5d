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
from polaris_relay.custody.senders import filter_senders
from polaris_relay.model.api import DiskHistory, NodeStatus
from polaris_relay.model.batch import DetectorResult
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKind
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.shares import Share, StorageFault
from polaris_relay.node.cutout_service import CutoutService
from polaris_relay.node.upload_service import UploadService
from polaris_relay.pipeline.pool import CorruptInputError, WorkerPool
from polaris_relay.pipeline.registry import list_pipeline_ids
from polaris_relay.protocol.custody_messages import (
    Chunk,
    ChunkData,
    FileCustody,
    Forwarding,
    RelayReport,
    RelayTelemetry,
    Urgency,
)
from polaris_relay.protocol.network import Envelope, Message, NetworkView, Outbox, Priority
from polaris_relay.protocol.object_store_messages import BucketReply, BucketRequest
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
TELEMETRY_INTERVAL_S = 0.5
"""Also the interval of the ticks while the core has no pending work."""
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
        self._store = store
        self._pool = pool
        self._tasks = tasks
        self._outbox = Outbox()
        pipeline_ids = list_pipeline_ids() if pool else []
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
        is_source = config.sites[config.nodes[node_name].site].role is SiteRole.SOURCE
        self.uploads = UploadService(config, node_name, store, self.mesh.send) if is_source else None
        self.revocations = RevocationSet(config, node_name, self.mesh.send)
        self._has_output = asyncio.Event()
        self._has_pending_work = asyncio.Event()
        self._defers_file_messages = False
        self._unfinished_lookups: dict[Hashable, set[FileKey]] = defaultdict(set)

    def start(self) -> None:
        for loop in (self._dispatch_outputs, self._send_ticks):
            self._tasks.create_task(loop())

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
        self._has_output.set()

    @exit_on_error
    def forward_upload(
        self, file: FileKey, blocks: RangeSet, forwarding: Forwarding, urgency: Urgency, readout: float
    ) -> None:
        self._core.forward_upload(file, blocks, forwarding, urgency, readout, time.monotonic())
        self._has_output.set()

    @exit_on_error
    def send_to_ledgers(self, message: Message) -> None:
        self._core.send_to_ledgers(message)
        self._has_output.set()

    @exit_on_error
    def get_pending_priority(self, peer: str) -> Priority | None:
        return self._core.get_pending_priority(peer)

    @exit_on_error
    def take_chunk(self, peer: str, max_bytes: int, priority: Priority) -> Chunk | None:
        return self._core.take_chunk(peer, max_bytes, priority, time.monotonic())

    async def read_chunks(self, chunks: list[Chunk]) -> list[ChunkData | None]:
        contents = await self._store.read_chunks(chunks)
        for chunk, data in zip(chunks, contents, strict=True):
            if data is None:
                exit_on_error(self._core.handle_chunk_unreadable)(chunk)
        return contents

    @exit_on_error
    def handle_chunk_lost(self, peer: str, chunk: Chunk) -> None:
        self._core.handle_chunk_lost(peer, chunk)
        self._has_output.set()

    async def receive_chunks(self, peer: str, writes: list[ChunkWrite], sent_time: float) -> None:
        """Only the first chunk of a frame can have more than one block."""
        chunks, (first, data) = [chunk for chunk, _ in writes], writes[0]
        if self._pool and first.start_block == 0 and first.file.object_key.kind is ObjectKind.IMAGE:
            self._pool.prepare_worker(first.file.size)
        self._store.set_forwarding(self._core.is_forwarding)
        with self._store.serve_from_memory(first, data) as is_served:
            if is_served:
                self._forward_chunk(peer, first, sent_time)
                if (
                    first.size == first.file.size
                ):  # Otherwise its write may complete the file, and start a run.
                    chunks[0] = replace(first, forwarding=None)
            custodies = await self._store.write_chunks(writes, is_copy=peer in self._site_relays)
        self._handle_chunks_stored(peer, chunks, custodies, sent_time)

    @exit_on_error
    def _forward_chunk(self, peer: str, chunk: Chunk, sent_time: float) -> None:
        custody = FileCustody(chunk.file, chunk.blocks, is_durable=False)
        self._core.forward_chunk(peer, chunk, custody, sent_time, time.monotonic())
        self._has_output.set()

    @exit_on_error
    def _handle_chunks_stored(
        self, peer: str, chunks: list[Chunk], custodies: list[FileCustody], sent_time: float
    ) -> None:
        now = time.monotonic()
        for chunk, custody in zip(chunks, custodies, strict=True):
            self._core.handle_chunk_stored(peer, chunk, custody, sent_time, now)
        self._pause_object_store(chunks[0].urgency)
        self._has_output.set()

    def _pause_object_store(self, urgency: Urgency) -> None:
        if self.object_store is not None and urgency is Urgency.FRESH:
            self.object_store.pause.record_fresh_work(time.monotonic())

    @exit_on_error
    def _handle_message(self, envelope: Envelope) -> None:
        self._core.handle_message(envelope, time.monotonic())
        self._has_output.set()
        self.revocations.handle_message(envelope)
        if self.uploads is not None:
            self.uploads.handle_message(envelope)
        if self.object_store is not None:
            self.object_store.handle_message(envelope)
        elif isinstance(envelope.message, BucketRequest):
            error = f"{self._node_name}: its configuration has no object_store table"
            self.mesh.send(envelope.source, BucketReply(envelope.message.request_id, error=error))
        if self._cutouts is not None:
            self._cutouts.handle_message(envelope)

    @exit_on_error
    def _handle_view(self, view: NetworkView) -> None:
        self._core.handle_view(view, time.monotonic())
        self._has_output.set()

    async def _send_ticks(self) -> None:
        due_time = previous_time = telemetry_time = time.monotonic()
        cpu_wait_s = read_cpu_wait_s()
        while True:
            now, previous_wait_s, cpu_wait_s = time.monotonic(), cpu_wait_s, read_cpu_wait_s()
            tick_count = max(round((due_time - previous_time) / TICK_INTERVAL_S), 1)
            self._core.handle_tick(now, max(now - due_time, (cpu_wait_s - previous_wait_s) / tick_count))
            if due_time >= telemetry_time:
                self._core.send_to_ledgers(self._create_telemetry())
                telemetry_time = get_next_period_time(max(now, due_time), TELEMETRY_INTERVAL_S)
            self._has_output.set()
            previous_time = max(now, due_time)
            due_time = min(get_next_period_time(previous_time, TICK_INTERVAL_S), telemetry_time)
            if not self._core.has_pending_work:
                self._has_pending_work.clear()
                timer = asyncio.get_running_loop().call_later(
                    telemetry_time - time.monotonic(), self._has_pending_work.set
                )
                await self._has_pending_work.wait()
                timer.cancel()
                due_time = min(get_next_period_time(time.monotonic(), TICK_INTERVAL_S), telemetry_time)
            await asyncio.sleep(due_time - time.monotonic())

    def _create_telemetry(self) -> RelayTelemetry:
        counters = Counter(self._store.counters)
        counters.update(self.mesh.get_counters())
        errors = self._pool.get_errors() if self._pool else {}
        return RelayTelemetry(self.mesh.get_link_statuses(), dict(counters), errors, self._disk_history)

    async def _dispatch_outputs(self) -> None:
        """Runs once per event loop iteration at most, which coalesces the signals of a group commit."""
        while await self._has_output.wait():
            self._has_output.clear()
            for instruction in self._core.take_instructions(
                time.monotonic(), defers_file_messages=self._defers_file_messages
            ):
                self._tasks.create_task(self._run_instruction(instruction))
            for outgoing in self._outbox.take_messages():
                self.mesh.send(outgoing.destination, outgoing.message, outgoing.priority)
                if not isinstance(outgoing.message, RelayReport | RelayTelemetry):
                    self._defer_file_messages()
            for peer in self._core.list_pending_peers():
                self.mesh.notify_chunks(peer)
            if not self._has_pending_work.is_set() and self._core.has_pending_work:
                self._has_pending_work.set()

    def _defer_file_messages(self) -> None:
        if not self._defers_file_messages:
            self._defers_file_messages = True
            asyncio.get_running_loop().call_later(_FILE_MESSAGE_INTERVAL_S, self._resume_file_messages)

    def _resume_file_messages(self) -> None:
        self._defers_file_messages = False
        self._has_output.set()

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
        self._has_output.set()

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
