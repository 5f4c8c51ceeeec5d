"""The simulated driver of the production RelayCore: chunk transfers, disk operations and pipeline runs."""

import random
from collections.abc import Mapping
from functools import partial
from typing import assert_never

from msgspec.structs import replace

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
from polaris_relay.ledger.ingest.tickets import Ticket
from polaris_relay.model.batch import DETECTION_BYTES, DetectorResult, DetectorStatus
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey, ObjectKey
from polaris_relay.model.manifest import DetectorTask
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.protocol.custody_messages import Chunk, CustodySignal, FileCustody, OrphanQuery, Urgency
from polaris_relay.protocol.ingest_messages import (
    DeclarationQuery,
    DeclarationReport,
    ObjectClosed,
    UploadQuery,
    create_upload_report,
)
from polaris_relay.protocol.network import Envelope, Outgoing
from polaris_relay.testbed.simulation.process import Environment, SimulatedProcess
from polaris_relay.testbed.simulation.relay_store import DEFAULT_CAPACITY_BYTES, MemoryFileStore, RelayDisk

_CHUNK_BYTES = 4 * 1024**2
_LOSS_DETECTION_S = 0.5
_MEAN_TASK_S = 0.2
_MEAN_FORWARDED_SYNC_S = 0.3
"""Long, so that crashes often occur between the forwarding of a block and its sync."""
_FILE_MESSAGE_INTERVAL_S = 0.02
"""As in the production driver: after a message, those that list files are deferred for this time."""


def create_result(task: DetectorTask, rng: random.Random) -> DetectorResult:
    """Return a result that differs in every run, so that only the commit can make batches agree."""
    return DetectorResult(task.detector, DetectorStatus.OK, detections=rng.randbytes(DETECTION_BYTES))


class RelayProcess(SimulatedProcess[RelayDisk]):
    machine: RelayCore

    def __init__(self, environment: Environment, name: str, relays: Mapping[str, "RelayProcess"]) -> None:
        super().__init__(environment, name, RelayDisk())
        self.pipeline_ids = [environment.config.settings.pipeline_id]
        """The versions that are installed at the next start."""
        self._relays = relays
        self._checker = environment.checker
        self._checker.relay_disks[name] = self.disk
        self.forwards_before_sync = False
        """As the production driver does with uploads, and with fresh chunks of files above BLOCK_BYTES."""

    def set_disk_full(self, is_full: bool) -> None:
        """Leave between 0 and 30% of the used space free, which spans every threshold of the space policy."""
        used_bytes = sum(file.size for file in self.disk.blocks)
        limit_bytes = int(max(used_bytes, _CHUNK_BYTES) * self._scheduler.rng.uniform(1.0, 1.3))
        self.disk.capacity_bytes = limit_bytes if is_full else DEFAULT_CAPACITY_BYTES

    def corrupt_file(self, file: FileKey) -> None:
        self._scheduler.trace_event(self.name, "has bit rot in", file)
        self.disk.corrupt_files.add(file)
        self._checker.record_destruction(self.name, file)

    def has_space(self, file: FileKey) -> bool:
        return file in self.disk.blocks or file.size <= self._store.free_bytes

    def start_upload(self, file: FileKey, ticket: Ticket) -> None:
        if not self.forwards_before_sync:
            self.store_upload(file, ticket)
            return
        write, readout = (file, file.all_blocks), self._scheduler.now - ticket.age_s

        def forward_blocks(blocks: RangeSet) -> None:
            forwarding, now = ticket.create_forwarding(file), self._scheduler.now
            self.machine.forward_upload(file, blocks, forwarding, ticket.urgency, readout, now)

        def finish_upload() -> None:
            self._store.unsynced_writes.remove(write)
            if self._scheduler.rng.random() < self._environment.network.message_faults.loss:
                forward_blocks(EMPTY_RANGES)  # The camera's connection has failed.
                return
            self.store_upload(file, ticket)
            if file.object_key in self._refused_keys:
                forward_blocks(EMPTY_RANGES)

        self._store.unsynced_writes.append(write)
        forward_blocks(file.all_blocks)
        sync_s = self._scheduler.rng.expovariate(1 / _MEAN_FORWARDED_SYNC_S)
        self._scheduler.call_later(sync_s, self.create_callback(finish_upload))

    def store_upload(self, file: FileKey, ticket: Ticket) -> None:
        now, uploads = self._scheduler.now, self.machine.slow_uploads
        uploads.finish_write(uploads.start_write(file.object_key, ticket.exposure, now - ticket.age_s), now)
        self._refused_keys.add(file.object_key)
        if self._store.write_blocks(file, file.all_blocks, Urgency.FRESH):
            self._refused_keys.remove(file.object_key)
            self.disk.uploads[ticket.submission_id, file] = None
            self.machine.send_to_ledgers(
                create_upload_report(file.object_key, [(ticket.submission_id, file)], is_complete=False)
            )
            forwarding = ticket.create_forwarding(file)
            self.machine.handle_file_ingested(file, forwarding, ticket.urgency, now - ticket.age_s, now)

    def receive_chunk(self, peer: str, chunk: Chunk, is_valid: bool, sent_time: float) -> None:
        is_whole = chunk.size == chunk.file.size
        is_served = (
            self.forwards_before_sync
            and is_valid
            and chunk.urgency is Urgency.FRESH
            and chunk.forwarding is not None
            and chunk.file.size > BLOCK_BYTES
            and (is_whole or self.machine.is_forwarding)
        )
        sync_s = self._draw_sync_s()
        if is_served:
            self._store.unsynced_writes.append((chunk.file, chunk.blocks))
            custody = FileCustody(chunk.file, chunk.blocks, is_durable=False)
            self.machine.forward_chunk(peer, chunk, custody, sent_time, self._scheduler.now)
            chunk = replace(chunk, forwarding=None) if is_whole else chunk
            sync_s = self._scheduler.rng.expovariate(1 / _MEAN_FORWARDED_SYNC_S)

        def store_chunk() -> None:
            if is_served:
                self._store.unsynced_writes.remove((chunk.file, chunk.blocks))
            custody = self._store.write_chunk(chunk, is_valid)
            self._scheduler.trace_event(
                peer, "->", self.name, "chunk", chunk.file, chunk.blocks, custody.refusal
            )
            self.machine.handle_chunk_stored(peer, chunk, custody, sent_time, self._scheduler.now)

        self._scheduler.call_later(sync_s, self.create_callback(store_chunk))

    def _handle_message(self, envelope: Envelope) -> None:
        super()._handle_message(envelope)
        if isinstance(query := envelope.message, UploadQuery):
            key, disk = query.object_key, self.disk
            disk.declarations[key] = dict(query.declarations) | disk.declarations.get(key, {})
            entries = [
                entry for entry in disk.uploads if entry[1].object_key == key and disk.is_complete(entry[1])
            ]
            report = create_upload_report(
                key, entries, is_complete=True, lacks_space=key in self._refused_keys
            )
            self._outbox.send(envelope.source, report)
        elif isinstance(query, DeclarationQuery):
            records = [record for item in self.disk.declarations.values() for record in item.values()]
            self._outbox.send(envelope.source, DeclarationReport(records))
        elif isinstance(query, ObjectClosed):
            self.disk.declarations.pop(query.object_key, None)

    def _tick_machine(self) -> None:
        self.machine.handle_tick(self._scheduler.now, self.event_lag_s)

    def _create_machine(self, rng: random.Random) -> None:
        config = self._environment.config
        self._store = MemoryFileStore(self.disk, partial(self._checker.record_sync, self.name))
        self._busy_peers: set[str] = set()
        self._refused_keys: set[ObjectKey] = set()
        self._orphans: set[FileKey] = set()
        """The files that no manifest listed when the last OrphanQuery about them was sent."""
        self._defers_file_messages = False
        self.machine = RelayCore(config, self.name, self._store, self.pipeline_ids, self._outbox, rng)

    def _record_disk_loss(self, replacement: RelayDisk) -> None:
        for file in filter(self.disk.holds_file, self.disk.blocks):
            if not replacement.holds_file(file):
                self._checker.record_destruction(self.name, file)

    def _finish_step(self) -> list[Outgoing]:
        now, is_deferring = self._scheduler.now, self._defers_file_messages
        for instruction in self.machine.take_instructions(now, defers_file_messages=is_deferring):
            is_task = isinstance(instruction, RunTask)
            duration_s = self._scheduler.rng.expovariate(1 / _MEAN_TASK_S) if is_task else self._draw_sync_s()
            self._scheduler.call_later(duration_s, self.create_callback(self._run_instruction), instruction)
        for peer in self.machine.list_pending_peers():
            self._send_chunk(peer)
        messages = self._outbox.take_messages()
        for outgoing in messages:
            if isinstance(outgoing.message, CustodySignal):
                self._checker.check_signal(self.name, outgoing.message)
            elif isinstance(outgoing.message, OrphanQuery):
                self._orphans.difference_update(outgoing.message.files)
                self._orphans |= self._checker.find_unlisted_files(outgoing.message.files)
        if messages and not is_deferring:
            self._defers_file_messages = True
            resume_messages = self.create_callback(self._resume_file_messages)
            self._scheduler.call_later(_FILE_MESSAGE_INTERVAL_S, resume_messages)
        return messages

    def _resume_file_messages(self) -> None:
        self._defers_file_messages = False

    def _send_chunk(self, peer: str) -> None:
        now, priority = self._scheduler.now, self.machine.get_pending_priority(peer)
        if peer in self._busy_peers or priority is None:
            return
        if (chunk := self.machine.take_chunk(peer, _CHUNK_BYTES, priority, now)) is None:
            return
        if (is_valid := self._store.read_chunk(chunk)) is None:
            self.machine.handle_chunk_unreadable(chunk)
            return
        link = self._environment.network.find_direct_link(self.name, peer)
        duration_s = _LOSS_DETECTION_S
        if link and link.rate_bytes_per_s:
            duration_s = link.rtt_s / 2 + chunk.size / link.rate_bytes_per_s
        self._busy_peers.add(peer)
        finish_transfer = self.create_callback(self._finish_transfer)
        self._scheduler.call_later(duration_s, finish_transfer, peer, chunk, is_valid, now)

    def _finish_transfer(self, peer: str, chunk: Chunk, is_valid: bool, sent_time: float) -> None:
        """Deliver `chunk`. The chunk, or only its acknowledgement, can be lost."""
        network, receiver, rng = self._environment.network, self._relays[peer], self._scheduler.rng
        self._busy_peers.remove(peer)
        is_connected = receiver.is_running and network.find_direct_link(self.name, peer) is not None
        is_delivered = is_connected and rng.random() >= network.message_faults.loss
        if is_delivered:
            receiver.run_event(receiver.receive_chunk, self.name, chunk, is_valid, sent_time)
        if not is_delivered or receiver.is_paused or rng.random() < network.message_faults.loss:
            self.machine.handle_chunk_lost(peer, chunk)

    def _run_instruction(self, instruction: Instruction) -> None:
        store, now = self._store, self._scheduler.now
        match instruction:
            case LookUpCustody(files):
                instruction.callback(
                    [store.get_custody(file, instruction.accepts_transit) for file in files], now
                )
            case VerifyFile():
                instruction.callback(store.verify_file(instruction.file), now)
            case ConfirmShare(manifest, verify, candidates):
                instruction.callback(store.confirm_share(manifest, verify, candidates), now)
            case LoadManifest():
                instruction.callback(self.disk.manifests.get(instruction.sequence), now)
            case DeleteFiles():
                self._delete_files(instruction)
                instruction.callback(now)
            case RunTask(task):
                unusable = [
                    file
                    for file in (task.science, task.reference)
                    if not store.verify_file(file) and (file, file.all_blocks) not in store.unsynced_writes
                ]
                instruction.callback(
                    unusable[0] if unusable else create_result(task, self._scheduler.rng), now
                )
            case _:
                assert_never(instruction)

    def _delete_files(self, instruction: DeleteFiles) -> None:
        self._store.record_evictions(instruction.evicted)
        held_files = list(filter(self.disk.holds_file, instruction.files))
        for file in instruction.files:
            self._delete_file(file)
        if not instruction.evicted and not self._environment.config.sites[self.site].object_store:
            for file in held_files:
                if not self._is_orphan(file):
                    self._checker.check_release(self.name, file)

    def _delete_file(self, file: FileKey) -> None:
        was_held = self.disk.holds_file(file)
        self._store.delete_file(file)
        if was_held:
            self._scheduler.trace_event(self.name, "deletes", file)
            if self._is_orphan(file):
                self._checker.check_expiry(self.name, file)
            else:
                self._checker.check_deletion(self.name, file)

    def _is_orphan(self, file: FileKey) -> bool:
        entries = (entry for manifest in self.disk.manifests.values() for entry in manifest.entries)
        return file in self._orphans and all(entry.file != file for entry in entries)
