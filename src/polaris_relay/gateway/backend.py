"""The state that a gateway's workers share. It lives in the main process, and they call it by RPC."""

import math
import pickle
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Hashable
from functools import partial
from typing import TypeVar

from cachetools import LRUCache, TTLCache
from prometheus_client.core import Metric

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway.cursor_codec import TimeHint
from polaris_relay.gateway.cutouts import CutoutFetcher, CutoutSpans
from polaris_relay.gateway.limits import TokenLimiter
from polaris_relay.gateway.peer_gateways import PeerGateways
from polaris_relay.gateway.process_metrics import ProcessTotals
from polaris_relay.gateway.public_certificate import CertificateState, CertificateWatcher
from polaris_relay.gateway.publication_index import GatewayBatchStore, Publication
from polaris_relay.gateway.replica import BatchReplica
from polaris_relay.gateway.state import Advertisement, ServedBatch, StoreSnapshot
from polaris_relay.gateway_api import cursor_sections
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.manifest import DetectorTask, Exposure
from polaris_relay.model.repairs import find_withdrawal
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.batch_listing import get_exposure
from polaris_relay.protocol.gateway_messages import AlertPosition, GatewayStatus
from polaris_relay.protocol.network import Envelope, Message, NetworkView, Priority
from polaris_relay.protocol.publication_messages import ResultPreview
from polaris_relay.protocol.revocations import RevocationSet
from polaris_relay.runtime.query_process import QueryAddress, QueryProcess, send_query
from polaris_relay.security.access import Principal, Resource, get_edge_principal, is_visible
from polaris_relay.security.file_terms import get_cutout_exposure
from polaris_relay.security.tokens import TokenClaims
from polaris_relay.storage.batch_store import FileBatchStore

T = TypeVar("T")
_MAX_EDGE_BATCHES = 32
_PUBLICATIONS_PER_PAGE = 5000
_MAX_CACHED_LOOKUPS = 16
_LOOKUP_LIFETIME_S = 30.0
COUNTER_NAMES = (
    *(
        "requests",
        "opened_streams",
        "closed_streams",
        "standby_activations",
        "selection_uploads",
        "worker_restarts",
    ),
    *("delivered_batches", "delivered_bytes", "delivered_packets", "packets_without_cutouts"),
    *("late_deliveries", "delayed_deliveries", "stalled_deliveries", "over_budget_slices"),
    *("full_handshakes", "resumed_handshakes", "refused_handshakes"),
    *("batch_write_failures", "quarantined_batches"),
)
"""Each is exported from the start, because Prometheus sees no increase in the first sample of a series."""


class GatewayBackend:
    def __init__(
        self, config: ClusterConfig, node_name: str, send: Callable[[str, Message, Priority], None]
    ) -> None:
        self._config = config
        self.replica = BatchReplica(config, node_name)
        self.revocations = RevocationSet(config, node_name, send)
        self.peers = PeerGateways(config, node_name)
        self.advertisement = Advertisement()
        self.counters: Counter[str] = Counter(dict.fromkeys(COUNTER_NAMES, 0))
        self.processes = ProcessTotals()
        self.cutouts = CutoutFetcher(config, node_name, send, self._may_send_cutouts)
        self.queries = QueryProcess("polaris_relay.node.gateway_queries", config, node_name)
        self.certificate = CertificateWatcher(config.nodes[node_name].public_certificate)
        self.on_preview: Callable[[ServedBatch], None] = lambda preview: None
        self._limiter = TokenLimiter()
        self._lookups = TTLCache[Hashable, SequenceSet](_MAX_CACHED_LOOKUPS, _LOOKUP_LIFETIME_S)
        self._edge_inputs = LRUCache[SequenceNumber, tuple[set[DetectorTask], list[Exposure]]](
            _MAX_EDGE_BATCHES
        )
        self._streams: dict[tuple[int, int], TokenClaims] = {}
        """By worker process ID and stream ID."""

    def handle_message(self, envelope: Envelope) -> None:
        if isinstance(envelope.message, ResultPreview):
            self.on_preview(ServedBatch.from_batch(envelope.message.batch, time.monotonic(), self._config))
            return
        self.replica.add_event(envelope)
        self.revocations.handle_message(envelope)
        self.cutouts.handle_message(envelope)
        self.peers.handle_message(envelope, time.monotonic())

    def handle_view(self, view: NetworkView) -> None:
        self.replica.add_event(view)
        self.peers.view = view

    def exchange_status(self, worker_count: int, is_current: bool) -> None:
        status = GatewayStatus(len(self._streams) // worker_count, is_current, cursor_sections.VERSION)
        for name in self.peers.names:
            self.revocations.query_gateway(name, status)
        self.advertisement = self.peers.create_advertisement(status, time.monotonic())

    async def admit_request(self, claims: TokenClaims) -> None:
        self.counters["requests"] += 1
        self._limiter.admit_request(claims, time.monotonic())

    async def open_stream(self, pid: int, stream_id: int, claims: TokenClaims) -> None:
        self._limiter.open_stream(claims)
        self._streams[pid, stream_id] = claims
        self.counters["opened_streams"] += 1

    async def close_stream(self, pid: int, stream_id: int) -> None:
        """Does nothing if the stream is not open."""
        if (claims := self._streams.pop((pid, stream_id), None)) is not None:
            self._limiter.close_stream(claims)
            self.counters["closed_streams"] += 1

    async def close_worker_streams(self, worker_pid: int) -> None:
        for pid, stream_id in list(self._streams):
            if pid == worker_pid:
                await self.close_stream(pid, stream_id)

    async def add_revocation(self, revocation: str) -> None:
        self.revocations.add_revocation(revocation)

    async def get_certificate_state(self) -> CertificateState:
        return self.certificate.state

    async def get_confirmed_time(self) -> float:
        return self.replica.get_confirmed_time()

    async def get_counters(self) -> dict[str, int]:
        return dict(self.counters) | await self.replica.query_store(lambda store: dict(store.counters))

    async def collect_process_metrics(self) -> list[Metric]:
        return self.processes.collect_metrics()

    async def find_sequence(self, image_id: str, principal: Principal) -> SequenceNumber:
        header = await self.replica.query_store(lambda store: store.find_listed_header(image_id))
        if header is None or not is_visible(self._config, principal, get_exposure(header), Resource.ALERTS):
            raise NotFoundError(f"this gateway has no batch for image {image_id[:140]!r}")
        return header.sequence

    async def find_withdrawing_id(self, image_id: str) -> str | None:
        def find_in_store(store: FileBatchStore) -> str | None:
            withdrawal = find_withdrawal(
                image_id,
                lambda later_id: summary.outcome if (summary := store.get_summary(later_id)) else None,
            )
            return withdrawal[0] if withdrawal else None

        return await self.replica.query_store(find_in_store)

    async def find_sequences_before(self, claims: TokenClaims, readout_time: float) -> SequenceSet:
        async with self._limiter.acquire_query_slot(claims):
            return await self.replica.find_sequences_before(readout_time)

    async def find_implied_sequences(self, claims: TokenClaims, readout_time: float) -> SequenceSet:
        return await self._run_lookup(claims, self.replica.find_sequences_before, readout_time)

    async def find_published_by(self, claims: TokenClaims, hint: TimeHint) -> SequenceSet:
        return await self._run_lookup(claims, self._read_published_by, hint)

    async def _run_lookup(
        self, claims: TokenClaims, find_sequences: Callable[[T], Awaitable[SequenceSet]], argument: T
    ) -> SequenceSet:
        """A client whose request has timed out meanwhile finds the result when it retries."""
        if (sequences := self._lookups.get(key := (find_sequences, argument))) is None:
            async with self._limiter.acquire_query_slot(claims):
                if (sequences := self._lookups.get(key)) is None:
                    sequences = self._lookups[key] = await find_sequences(argument)
        return sequences

    async def _read_published_by(self, hint: TimeHint) -> SequenceSet:
        """Read the later batches in pages, so that a cursor from years ago delays no fresh batch."""
        query_store = self.replica.query_store
        sequences = await query_store(lambda store: store.durable)
        publication_time = (
            await query_store(partial(GatewayBatchStore.find_publication_time, sequences=hint))
            if isinstance(hint, tuple)
            else hint
        )
        after: Publication | None = publication_time, math.inf, 0
        while after is not None:
            later, after = await query_store(
                partial(GatewayBatchStore.list_publications, after=after, limit=_PUBLICATIONS_PER_PAGE)
            )
            sequences -= later
        return sequences

    async def get_history_address(self) -> QueryAddress:
        """Streams wait for histories, and those for the index, so neither may wait for an idle core."""
        self.queries.raise_priority()
        return self.queries.get_address()

    async def prepare_query(self, known: SequenceSet, is_current: bool) -> tuple[QueryAddress, StoreSnapshot]:
        """The snapshot follows the commit of every batch that a worker has been given."""
        take_snapshot = partial(_take_snapshot, known, is_current)
        return self.queries.get_address(), await self.replica.query_store(take_snapshot)

    async def verify_unreadable_batches(self) -> None:
        """Start the query process if need be, and quarantine the corrupt batches that it has found."""
        async with send_query(self.queries.get_address(), "take_unreadable_batches") as reply:
            sequences, index_corruption = pickle.loads(await reply.read())
        if index_corruption is not None:
            await self.replica.query_store(partial(FileBatchStore.discard_index, reason=index_corruption))
        for sequence in sequences:
            await self.replica.query_store(partial(FileBatchStore.verify_batch, sequence=sequence))

    async def get_batch(self, sequence: SequenceNumber) -> ServedBatch:
        return await self.replica.create_served_batch(await self._read_batch(sequence))

    async def get_tasks(self, sequence: SequenceNumber) -> dict[str, DetectorTask]:
        """Return the inputs of the batch's subtractions, by detector."""
        return {task.detector: task for task in (await self._read_batch(sequence)).manifest.list_tasks()}

    async def locate_cutouts(
        self, task: DetectorTask, positions: tuple[AlertPosition, ...]
    ) -> list[CutoutSpans]:
        return await self.cutouts.locate_cutouts(task, positions)

    async def _may_send_cutouts(self, gateway: str, task: DetectorTask) -> bool:
        """The edge gateway states `task`, so only the stored batch shows which terms apply to it."""
        principal = get_edge_principal(self._config, self._config.nodes[gateway].site)
        sequence = await self.replica.query_store(lambda store: store.find_sequence(task.image_key.object_id))
        if sequence is None:
            return False
        if (inputs := self._edge_inputs.get(sequence)) is None:
            batch = await self._read_batch(sequence)
            manifest, is_supplement = batch.manifest, task.supplement_key is not None
            exposure = get_cutout_exposure(manifest.exposure, is_supplement, batch.publication_time)
            exposures = [exposure, *filter(None, [manifest.reference_exposure or None])]
            inputs = self._edge_inputs[sequence] = set(manifest.list_tasks()), exposures
        confirmed_time = self.replica.get_confirmed_time()
        return task in inputs[0] and all(
            is_visible(self._config, principal, item, Resource.PIXELS, confirmed_time) for item in inputs[1]
        )

    async def _read_batch(self, sequence: SequenceNumber) -> CommittedBatch:
        batch = await self.replica.query_store(lambda store: store.get_batch(sequence))
        if batch is None:
            raise RetryableError(
                f"batch {sequence} was unreadable at this gateway, which is fetching it again"
            )
        return batch


def _take_snapshot(known: SequenceSet, is_current: bool, store: FileBatchStore) -> StoreSnapshot:
    store.commit()
    unstored = filter(None, map(store.get_header, store.sequences - store.durable))
    headers = [store.find_listed_header(header.image_id) or header for header in unstored]
    counts = len(known - store.durable), len(known - store.sequences)
    return StoreSnapshot(store.durable, headers, *counts, is_current)
