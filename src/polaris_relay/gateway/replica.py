"""The gateway's copy of the committed batches: the replicator and its store, on one thread."""

import asyncio
import contextlib
import heapq
import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway.peer_upgrade_marker import PeerUpgradeMarker
from polaris_relay.gateway.publication_index import GatewayBatchStore
from polaris_relay.gateway.state import UPDATE_INTERVAL_S, GatewayState, ServedBatch
from polaris_relay.gateway_api.cursor import MAX_UNSKETCHED_EPOCHS
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.network import Envelope, NetworkView, Outbox, Outgoing
from polaris_relay.protocol.publication_messages import BatchAdvertisement, BatchTransfer
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.publication.gateway_replication import GatewayReplicator
from polaris_relay.security.credentials import read_chain_expiry_time
from polaris_relay.storage.batch_store import FileBatchStore
from polaris_relay.storage.database import open_when_writable

_TICK_INTERVAL_S = 0.05
_NEWS_LIFETIME_S = 1.0
"""This long after its last batch, a gateway that lacks nothing ticks only when its workers need an update."""
_EXPIRY_RESOLUTION_S = 0.125

T = TypeVar("T")


class BatchReplica:
    """Call every method from the event loop. Disk access never blocks it."""

    def __init__(self, config: ClusterConfig, node_name: str) -> None:
        self._config = config
        self._node_name = node_name
        self._executor = ThreadPoolExecutor(1, "batch-store")
        self._outbox = Outbox()
        self._events: list[Envelope | NetworkView] = []
        self._has_events = asyncio.Event()
        self._next_tick_time = self._wake_time = self._news_time = 0.0
        self._needs_commit = False
        self.is_serving = True
        self.is_ready = False
        self.has_peer_without_sections: bool | None = None
        self._fresh = EMPTY_SEQUENCES
        self._deadlines: list[tuple[float, SequenceNumber]] = []
        """A heap of the fresh batches, by their deadline on the monotonic clock."""
        self._without_age = EMPTY_SEQUENCES
        """The batches that the workers have been given without a known age."""

    async def open(self) -> None:
        self._expiry_time = await asyncio.to_thread(read_chain_expiry_time, self._config, self._node_name)
        """Of the certificate chain at start, which the workers keep. No subscriber can connect after it."""
        directory = Path(self._config.nodes[self._node_name].data_directory)
        self._store = await open_when_writable(partial(GatewayBatchStore, directory))
        self._marker_path = directory / "batches" / "complete"
        """Exists if the store has once held every committed batch."""
        self._knows_old_epochs = self._has_marker = await asyncio.to_thread(self._marker_path.exists)
        self._upgrade_marker = await asyncio.to_thread(
            PeerUpgradeMarker, directory, is_store_empty=not self._store.decided
        )
        self._replicator = GatewayReplicator(self._config, self._node_name, self._store, self._outbox)

    async def close(self) -> None:
        await self.query_store(FileBatchStore.commit)
        await self.query_store(FileBatchStore.close)
        self._executor.shutdown()

    def get_confirmed_time(self) -> float:
        return self._replicator.site_clocks.get_confirmed_time(time.monotonic())

    def add_event(self, event: Envelope | NetworkView) -> None:
        self._events.append(event)
        self._has_events.set()

    async def process_events(self) -> tuple[GatewayState, list[ServedBatch]]:
        """Wait for events or the next tick. Return the state, and the fresh batches that have just arrived.

        Those may be served before `commit_batches`: a committed batch is already durable at two sites.
        """
        delay_s = self._wake_time - time.monotonic()
        timer = asyncio.get_running_loop().call_later(delay_s, self._has_events.set)
        await self._has_events.wait()
        timer.cancel()
        self._has_events.clear()
        events, self._events = self._events, []
        return await self._run_on_thread(partial(self._apply_events, events))

    async def commit_batches(self) -> list[Outgoing]:
        """Make the new batches durable, and return the messages to send."""
        if self._needs_commit:
            await self.query_store(FileBatchStore.commit)
        return self._outbox.take_messages()

    async def query_store(self, query: Callable[[GatewayBatchStore], T]) -> T:
        return await self._run_on_thread(partial(query, self._store))

    async def find_sequences_before(self, readout_time: float, page_size: int = 1000) -> SequenceSet:
        """Read the later batches in pages, so that a start time years ago delays no fresh batch."""
        sequences = await self.query_store(lambda store: store.sequences)
        until = math.inf
        while True:
            headers = await self._run_on_thread(
                partial(self._store.list_headers, readout_time, until, page_size)
            )
            sequences -= SequenceSet.from_numbers(header.sequence for header in headers)
            if len(headers) < page_size:
                return sequences
            if headers[0].readout_time == headers[-1].readout_time:
                page_size *= 2
            until = math.nextafter(headers[-1].readout_time, math.inf)  # Other batches may share that time.

    async def create_served_batch(self, batch: CommittedBatch) -> ServedBatch:
        return await self._run_on_thread(partial(self._attach_readout, batch))

    def _attach_readout(self, batch: CommittedBatch) -> ServedBatch:
        if (readout := self._replicator.get_readout_monotonic(batch.manifest.sequence)) is None:
            self._without_age = self._without_age.with_number(batch.manifest.sequence)
            # A wall clock may have stepped, so a batch of unknown age counts as past its deadline.
            readout = time.monotonic() - self._config.get_deadline_s(batch.manifest.exposure.instrument)
        return ServedBatch.from_batch(batch, readout, self._config)

    async def _run_on_thread(self, function: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function)

    def _apply_events(self, events: list[Envelope | NetworkView]) -> tuple[GatewayState, list[ServedBatch]]:
        now, replicator = time.monotonic(), self._replicator
        self._outbox.now = now
        is_serving = self.is_serving and time.time() < (self._expiry_time or math.inf)
        replicator.set_serving(is_serving)
        for event in events:
            if isinstance(event, Envelope):
                replicator.handle_message(event, now)
                if isinstance(event.message, BatchTransfer):
                    self._news_time = now
            else:
                replicator.handle_view(event, now)
        if is_serving and self.is_ready:
            replicator.record_served_batches(time.time(), now)
        if not events or now >= self._next_tick_time:
            replicator.handle_tick(now)
            self._next_tick_time = get_next_period_time(now, _TICK_INTERVAL_S)
        fresh_batches = self._take_fresh_batches(self._take_dated_batches(events), now)
        is_busy = now < self._news_time + _NEWS_LIFETIME_S or replicator.has_pending_work
        self._wake_time = get_next_period_time(now, _TICK_INTERVAL_S if is_busy else UPDATE_INTERVAL_S)
        self._needs_commit = self._store.is_commit_due(now)
        held, fresh = self._store.sequences, self._fresh
        expiry_time, partial_expiry_time = (
            # Without the rounding, each advertisement would send the state to every worker.
            value // _EXPIRY_RESOLUTION_S * _EXPIRY_RESOLUTION_S if value > now else -math.inf
            for value in (
                replicator.evidence.expiry_time if replicator.is_current else -math.inf,
                replicator.evidence.partial_expiry_time,
            )
        )
        self._record_completeness()
        self._upgrade_marker.record_peer_status(self.has_peer_without_sections)
        if replicator.is_current:
            with contextlib.suppress(RetryableError):  # An earlier quiet time only lengthens cursors.
                self._store.advance_quiet_time(time.time(), self.get_confirmed_time())
        state = GatewayState(
            held,
            replicator.committed_sequences,
            fresh,
            evidence_expiry_time=expiry_time,
            partial_evidence_expiry_time=partial_expiry_time,
            knows_old_epochs=self._knows_old_epochs,
            has_old_peer=replicator.has_old_peer,
            has_peer_without_sections=self._upgrade_marker.has_peer_without_sections,
            quiet_time_s=self._store.quiet_time_s,
            recent=self._store.recent,
            has_summit_contact=replicator.has_summit_contact(now),
            is_writable=self._store.is_writable,
            program_epochs=replicator.epoch_terms.get_program_epochs(),
            withheld_terms=replicator.get_withheld_terms(now),
        )
        return state, fresh_batches

    def _record_completeness(self) -> None:
        if self._has_marker or not self._replicator.is_current:
            return
        self._knows_old_epochs, durable = True, self._store.durable
        range_count = sum(len(counters.boundaries) // 2 for counters in durable.epochs.values())
        if range_count > MAX_UNSKETCHED_EPOCHS and durable == self._replicator.committed_sequences:
            with contextlib.suppress(OSError):
                self._marker_path.touch()
                self._has_marker = True

    def _take_dated_batches(self, events: list[Envelope | NetworkView]) -> list[CommittedBatch]:
        """Return those of `_without_age` whose age `events` have supplied. The workers must replace them."""
        messages = (event.message for event in events if isinstance(event, Envelope) and self._without_age)
        sequences = SequenceSet.from_numbers(
            sequence
            for message in messages
            if isinstance(message, BatchAdvertisement)
            for sequence, _ in message.fresh_ages
            if sequence in self._without_age and self._replicator.get_readout_monotonic(sequence) is not None
        )
        self._without_age -= sequences
        return list(filter(None, map(self._store.get_batch, sequences)))

    def _take_fresh_batches(self, dated: list[CommittedBatch], now: float) -> list[ServedBatch]:
        new_batches = (new.batch for new in self._replicator.take_new_batches())
        batches = list(map(self._attach_readout, (*dated, *new_batches)))
        for batch in batches:
            deadline = now + self._config.get_deadline_s(batch.instrument) - batch.age_s
            heapq.heappush(self._deadlines, (deadline, batch.sequence))
            self._fresh = self._fresh.with_number(batch.sequence)
        while self._deadlines and self._deadlines[0][0] <= now:
            self._fresh = self._fresh.without_number(heapq.heappop(self._deadlines)[1])
        self._fresh &= self._store.sequences
        return [batch for batch in batches if batch.sequence in self._fresh]
