"""The sans-I/O core of a relay.

The driver verifies and syncs a chunk before it calls `handle_chunk_stored`, so a custody signal follows
the sync. Forwarding and a pipeline run may precede it. After any `handle_` call or instruction callback,
the driver calls `take_instructions`, sends the outbox and offers `list_pending_peers` to the transport.
"""

import math
import random

from cachetools import FIFOCache
from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.custody.relay.instructions import Instruction, LookUpCustody
from polaris_relay.custody.relay.ledger_group import LedgerGroup
from polaris_relay.custody.relay.orphans import OrphanCollector
from polaris_relay.custody.relay.sender import FileSender
from polaris_relay.custody.relay.share_reporter import ShareReporter, StoreState
from polaris_relay.custody.relay.slow_uploads import SlowUploadTracker
from polaris_relay.custody.relay.task_scheduler import TaskScheduler
from polaris_relay.custody.relay.urgency import UrgencyTracker
from polaris_relay.custody.senders import SenderFilter
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.ranges import RangeSet
from polaris_relay.protocol.custody_messages import (
    Chunk,
    CustodyQuery,
    CustodySignal,
    EvictionNotice,
    FileCustody,
    FileRequest,
    FilesStored,
    Forwarding,
    ImageResolved,
    ManifestList,
    ManifestListRequest,
    ManifestRequest,
    OrphanReply,
    ProcessRequest,
    Refusal,
    ReleaseFiles,
    ReportRequest,
    ShareQuery,
    Urgency,
)
from polaris_relay.protocol.ingest_messages import UploadQuery
from polaris_relay.protocol.network import Envelope, Message, NetworkView, Outbox, Priority
from polaris_relay.protocol.scheduling import SchedulingKey
from polaris_relay.storage.space import get_reserved_bytes

MAX_QUERIED_FILES = 16_384
_BUSY_REPORT_INTERVAL_S = 0.1
"""Until the runs of an image end, the ledgers get its files and results in batches this far apart."""
_OVERLOAD_LAG_S = 0.015
_ALERT_WAIT_S = 8.0
"""Longer than the interval at which a ledger requests the results that it lacks."""
_DEFERRAL_CYCLE_S = 4.0
_DEFERRAL_S = 3.7
"""While alerts wait for an overloaded relay, it defers archiving for this part of each cycle."""


class RelayCore:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        store: StoreState,
        pipeline_ids: list[str],
        outbox: Outbox,
        rng: random.Random,
    ) -> None:
        self._config = config
        self._site = config.nodes[node_name].site
        self._ledgers = LedgerGroup(config, self._site, outbox)
        self._senders = SenderFilter(config, node_name)
        role = config.sites[self._site].role
        self._processes_on_arrival = role is SiteRole.PRIMARY or (
            role is SiteRole.STANDBY and config.settings.standby_mode == "hot"
        )
        self._store = store
        self._outbox = outbox
        self._instructions: list[Instruction] = []
        self._urgencies = UrgencyTracker(config)
        self._sender = FileSender(config, node_name, self._urgencies, outbox, self._instructions, rng)
        self._tasks = TaskScheduler(config, node_name, self._urgencies, outbox, self._instructions)
        self._reporter = ShareReporter(
            config,
            node_name,
            self._ledgers,
            rng.randbytes(16),
            store,
            pipeline_ids,
            outbox,
            self._instructions,
        )
        self._orphans = OrphanCollector(config, store, self._reporter, outbox, rng)
        self.slow_uploads = SlowUploadTracker(config)
        self._live_ledgers: frozenset[str] = frozenset()
        self._unsent_signals: dict[str, list[FileCustody]] = {}
        self._unreported_files: dict[FileKey, None] = {}
        self._next_report_time = self._mean_lag_s = 0.0
        self._process_request_time = -math.inf
        self._querying_peers: FIFOCache[FileKey, tuple[str, ...]] = FIFOCache(MAX_QUERIED_FILES)
        """Peers that may be sending each file. They are told of blocks that another peer delivers."""

    @property
    def has_pending_work(self) -> bool:
        """Whether a timer may be shorter than the interval of the reports, so that ticks must be frequent."""
        return (
            self._tasks.has_unfinished_tasks
            or self._sender.has_transfers
            or self._reporter.is_overloaded
            or self._reporter.has_unreported_claims
        )

    def send_to_ledgers(self, message: Message) -> None:
        """Queue `message` for every ledger replica of this site."""
        self._ledgers.send_to_all(message)

    def handle_file_ingested(
        self, file: FileKey, forwarding: Forwarding, urgency: Urgency, readout_monotonic: float, now: float
    ) -> None:
        """Start moving a file that the camera uploaded and that is now durable."""
        self._unreported_files[file] = None
        self._orphans.record_use([file.object_key])
        order = SchedulingKey(urgency, readout_monotonic, forwarding.instrument)
        self._sender.push_upload(file, forwarding, order, now)

    def forward_upload(
        self,
        file: FileKey,
        blocks: RangeSet,
        forwarding: Forwarding,
        urgency: Urgency,
        readout_monotonic: float,
        now: float,
    ) -> None:
        """Start moving `blocks` of an upload that is not durable yet. No blocks means that it has failed."""
        if blocks:
            order = SchedulingKey(urgency, readout_monotonic, forwarding.instrument)
            self._sender.push_upload(file, forwarding, order, now, blocks)
        else:
            self._sender.abort_upload(file)

    def handle_chunk_stored(
        self, peer: str, chunk: Chunk, custody: FileCustody, sent_time: float, now: float
    ) -> None:
        """Signal, forward and process. `custody` is the store's answer to the write of `chunk`."""
        self._orphans.record_use([chunk.file.object_key])
        self._unsent_signals.setdefault(peer, []).append(custody)
        file, is_complete = chunk.file, custody.is_complete
        if custody.is_durable and file in self._querying_peers:
            for other_peer in self._querying_peers[file] if custody.refusal is None else ():
                if other_peer != peer:
                    self._unsent_signals.setdefault(other_peer, []).append(custody)
            if is_complete:
                del self._querying_peers[file]
        if is_complete and custody.is_durable:
            self._unreported_files[file] = None
        if is_complete and custody.refusal is None:
            self._tasks.handle_file_stored(file, now)
        self.forward_chunk(peer, chunk, custody, sent_time, now)

    def forward_chunk(
        self, peer: str, chunk: Chunk, custody: FileCustody, sent_time: float, now: float
    ) -> None:
        """Forward and process the verified blocks in `custody`, which the store can serve."""
        if custody.refusal is not None or chunk.forwarding is None:
            return
        claimed = SchedulingKey(chunk.urgency, sent_time - chunk.age_s, chunk.forwarding.instrument)
        order = self._urgencies.rank_object(chunk.file.object_key, claimed, now)
        self._sender.push_file(custody, chunk.forwarding, order, self._config.nodes[peer].site, now)
        task = chunk.forwarding.task
        if (
            task
            and custody.is_complete
            and self._processes_on_arrival
            and order.urgency <= Urgency.UNPROCESSED
        ):
            self._tasks.start_task(task, order.readout_monotonic, now)

    def handle_file_verified(self, chunk: Chunk, now: float) -> None:
        """Process the file of `chunk`, which is complete in memory and not durable yet, if it is fresh."""
        task = chunk.forwarding.task if chunk.forwarding else None
        readout = self._urgencies.get_fresh_readout(chunk.file.object_key)
        if task and readout is not None and self._processes_on_arrival:
            self._tasks.start_task(task, readout, now)

    def handle_chunk_lost(self, peer: str, chunk: Chunk) -> None:
        if queue := self._sender.queues.get(peer):
            queue.handle_chunk_lost(chunk)

    def handle_chunk_unreadable(self, chunk: Chunk) -> None:
        self._sender.drop_file(chunk.file)

    def handle_message(self, envelope: Envelope, now: float) -> None:
        if not self._senders.is_permitted(envelope):
            return
        match envelope.message:
            case CustodySignal() as signal:
                self._sender.handle_signal(envelope.source, signal, now)
            case CustodyQuery() as query:
                self._orphans.record_use(file.object_key for file in query.files)
                self._answer_query(envelope.source, query)
            case OrphanReply() as reply:
                self._orphans.handle_reply(envelope.source, reply, now)
            case FileRequest() as request:
                self._sender.handle_request(request, envelope.sent_time)
            case ManifestListRequest(request_time):
                self._outbox.send(envelope.source, ManifestList(request_time, self._store.manifests))
            case ManifestRequest() as manifest_request:
                self._reporter.handle_manifest_request(envelope.source, manifest_request)
            case _ if envelope.source in self._ledgers.names:
                self._handle_ledger_message(envelope, now)

    def handle_view(self, view: NetworkView, now: float) -> None:
        self._sender.handle_view(view, now)
        previous, self._live_ledgers = self._live_ledgers, view.live_peers.intersection(self._ledgers.names)
        for ledger in sorted(self._live_ledgers - previous):
            self._reporter.handle_ledger_connected(ledger, now)

    def handle_tick(self, now: float, lag_s: float = 0.0) -> None:
        """`lag_s` is the time for which the tick waited for the event loop, or the loop for a processor."""
        self._mean_lag_s += (min(lag_s, 10 * _OVERLOAD_LAG_S) - self._mean_lag_s) / 10
        self._reporter.is_overloaded = self._mean_lag_s > _OVERLOAD_LAG_S
        self._sender.defer_archiving(
            self._reporter.is_overloaded
            and now < self._process_request_time + _ALERT_WAIT_S
            and now % _DEFERRAL_CYCLE_S < _DEFERRAL_S
        )
        self._sender.handle_tick(now)
        self._reporter.slow_uploads = self.slow_uploads.list_oldest_uploads(now)
        self._reporter.handle_tick(now)
        self._orphans.handle_tick(now)

    def get_query_order(self, key: ObjectKey, now: float) -> float:
        """Order store queries by readout for fresh images, and otherwise by arrival, so that none starves."""
        readout = self._urgencies.get_fresh_readout(key)
        return now if readout is None else readout

    def get_pending_priority(self, peer: str) -> Priority | None:
        queue = self._sender.queues.get(peer)
        return None if queue is None else queue.get_pending_priority()

    @property
    def is_forwarding(self) -> bool:
        """Whether a pushed chunk will be sent on once it is stored."""
        return self._sender.has_downstream_sites

    def list_pending_peers(self) -> list[str]:
        return [peer for peer, queue in self._sender.queues.items() if queue.has_sendable_transfer]

    def take_chunk(
        self, peer: str, max_bytes: int, priority: Priority, now: float, *, allows_bulk: bool = True
    ) -> Chunk | None:
        queue = self._sender.queues.get(peer)
        return None if queue is None else queue.take_chunk(max_bytes, priority, now, allows_bulk=allows_bulk)

    def has_express_chunk(self, peer: str) -> bool:
        return self._sender.queues[peer].find_express_transfer() is not None

    def take_express_chunk(self, peer: str, max_bytes: int, now: float) -> Chunk | None:
        queue = self._sender.queues.get(peer)
        return None if queue is None else queue.take_express_chunk(max_bytes, now)

    def take_instructions(self, now: float, *, defers_file_messages: bool = False) -> list[Instruction]:
        """Move the coalesced messages to the outbox, and return the instructions to execute.

        With `defers_file_messages`, custody signals, queries and stored files accumulate for a later call.
        """
        self._reporter.send_claims(now)
        if not defers_file_messages:
            self._send_file_messages(now)
        elif not self._tasks.has_unfinished_tasks:
            self._tasks.send_results()
        instructions = self._instructions.copy()
        self._instructions.clear()
        return instructions

    def _send_file_messages(self, now: float) -> None:
        for peer, files in self._unsent_signals.items():
            self._outbox.send(peer, CustodySignal(files))
        self._unsent_signals.clear()
        tasks = self._tasks
        if now >= self._next_report_time or tasks.has_finished_image or not tasks.has_unfinished_tasks:
            self._send_progress_reports(now)
        self._sender.send_queries(now)

    def _send_progress_reports(self, now: float) -> None:
        self._next_report_time = now + _BUSY_REPORT_INTERVAL_S
        if self._unreported_files:
            self.send_to_ledgers(FilesStored(list(self._unreported_files)))
            self._unreported_files.clear()
        self._tasks.send_results()

    def _handle_ledger_message(self, envelope: Envelope, now: float) -> None:
        match envelope.message:
            case ProcessRequest() as request:
                self._process_request_time = now
                self._tasks.handle_request(envelope.source, request, envelope.sent_time, now)
            case ImageResolved(object_key):
                self._urgencies.mark_resolved(object_key)
                self._tasks.cancel_queued_tasks(object_key)
                self._sender.handle_image_resolved(object_key, now)
            case UploadQuery(object_key):
                self._orphans.record_use([object_key])
            case ShareQuery() as query:
                self._orphans.record_use([query.manifest.object_key])
                self._reporter.handle_query(envelope.source, query, now)
            case ReportRequest() as report_request:
                self._reporter.handle_report_request(envelope.source, report_request)
            case EvictionNotice() as notice:
                self._reporter.handle_eviction_notice(notice)
            case ReleaseFiles() as release:
                self._reporter.handle_release(release, now)

    def _refuse_unstorable(self, held: list[FileCustody]) -> list[FileCustody]:
        """Refuse the bulk files that the store has no space for, before the peer sends a byte of them."""
        admitted_bytes = self._store.free_bytes - get_reserved_bytes(self._store.capacity_bytes)
        return [
            replace(custody, refusal=Refusal.DEPLETED_STORAGE)
            if custody.file.size > admitted_bytes
            and custody.file.object_key.kind is ObjectKind.IMAGE
            and not custody.blocks
            else custody
            for custody in held
        ]

    def _answer_query(self, peer: str, query: CustodyQuery) -> None:
        def send_signal(held: list[FileCustody], now: float) -> None:
            for custody in held:
                if custody.is_complete and custody.is_durable:
                    self._querying_peers.pop(custody.file, None)
            answers = held if query.accepts_transit else self._refuse_unstorable(held)
            self._outbox.send(peer, CustodySignal(answers, query.query_id), query.priority)

        for file in query.files:
            if peer not in (peers := self._querying_peers.get(file, ())):
                self._querying_peers[file] = (*peers, peer)
        self._instructions.append(LookUpCustody(query.files, send_signal, query.accepts_transit))
