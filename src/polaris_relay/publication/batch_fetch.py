"""Requests the batches that a ledger or gateway lacks from its sources, the nearest first."""

import itertools
import math
from collections.abc import Callable
from functools import reduce
from operator import or_

import msgspec

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.protocol.network import Outbox
from polaris_relay.protocol.publication_messages import (
    MAX_BATCHES_PER_REQUEST,
    BatchRequest,
)
from polaris_relay.publication.batch_offers import (
    BatchOffers,
    ReplicationPeer,
)
from polaris_relay.publication.peers import (
    SMALL_BATCH_BYTES,
    TYPICAL_BATCH_BYTES,
    PeerMonitor,
    estimate_size_bytes,
)
from polaris_relay.storage.batch_store import BatchStore

_RECENT_BATCH_COUNT = 2
"""Batches that can be within their deadline at once, at a 35 s cadence and a 60 s deadline."""
_FETCH_BATCH_COUNT = 8
"""The source loads all batches of a request at once, per requester (journal/decisions/ledger-memory.md)."""
_MAX_TIMEOUT_DOUBLINGS = 3


class _Fetch(msgspec.Struct):
    """The outstanding request for one class of batches."""

    source: str = ""
    sequences: SequenceSet = EMPTY_SEQUENCES
    progress_time: float = 0.0
    timeout_count: int = 0


def _find_newest_sequences(peer: ReplicationPeer) -> SequenceSet:
    candidates = peer.sequences, peer.sequences.select_epochs([peer.latest_epoch])
    newest = (itertools.islice(reversed(sequences), _RECENT_BATCH_COUNT) for sequences in candidates)
    return SequenceSet.from_numbers(itertools.chain.from_iterable(newest))


class BatchFetcher:
    def __init__(
        self,
        config: ClusterConfig,
        batches: BatchStore,
        offers: BatchOffers,
        monitor: PeerMonitor,
        outbox: Outbox,
        *,
        overdue_margin_s: float,
        is_early_source: Callable[[str], bool],
    ) -> None:
        """`is_early_source` selects the sources that get a new batch about as soon as any other source."""
        self.sources: list[str] = []
        self.followed: str | None = None
        """The peer that pushes each new batch to this node."""
        self.has_missing = False
        """Whether a source offered a missing batch at the last `fetch_missing`."""
        self._config = config
        self._batches = batches
        self._offers = offers
        self._monitor = monitor
        self._outbox = outbox
        self._overdue_margin_s = overdue_margin_s
        self._is_early_source = is_early_source
        self._recent_fetch, self._backlog_fetch, self._watched_fetch = _Fetch(), _Fetch(), _Fetch()
        self._missing = self._overdue = EMPTY_SEQUENCES
        self._overdue_time = -math.inf
        self._small_batch_count = 0
        """Received in a row. After MAX_BATCHES_PER_REQUEST of them, a request names that many."""

    def record_transfer(self, batch: CommittedBatch, now: float) -> None:
        """Call after storing `batch`. If it completes a request, this sends the next one."""
        is_small = estimate_size_bytes(batch) < SMALL_BATCH_BYTES
        self._small_batch_count = self._small_batch_count + 1 if is_small else 0
        for fetch in (self._recent_fetch, self._backlog_fetch, self._watched_fetch):
            if batch.manifest.sequence in fetch.sequences and not fetch.sequences - self._batches.sequences:
                self.fetch_missing(now)

    def update_overdue(self, now: float) -> None:
        """A missing batch is overdue once it has had time to reach the nearest source from any other."""
        if now < self._overdue_time:
            return
        times = (self._monitor.estimate_transfer_s(name, TYPICAL_BATCH_BYTES) or 0.0 for name in self.sources)
        timeout_s = self._config.settings.link_timeout_s
        self._overdue_time = now + min(self._overdue_margin_s + max(times, default=0), timeout_s)
        missing = reduce(or_, filter(None, map(self._offers.get_missing, self.sources)), EMPTY_SEQUENCES)
        self._overdue, self._missing = self._missing, missing

    def fetch_missing(self, now: float) -> None:
        """Request the newest batches and, separately, the oldest, so that a backlog delays no fresh batch."""
        self.has_missing = False
        for index, source in enumerate(self.sources):
            missing = self._offers.get_missing(source)
            self.has_missing |= bool(missing)
            if missing and self._is_nearer_source_expected(index):
                missing &= self._overdue
            if not missing:
                continue
            recent = missing & _find_newest_sequences(self._offers.peers[source])
            nearer = self.sources[:index]
            is_watched = self.followed in nearer  # The other site, which the gateway does not follow.
            self._request_batches(
                self._watched_fetch if is_watched else self._recent_fetch, source, recent, now
            )
            if is_watched and any(self._offers.peers[name].advertisement.is_writable for name in nearer):
                continue
            if self._batches.is_writable:
                self._request_batches(self._backlog_fetch, source, missing - recent, now)

    def _is_nearer_source_expected(self, index: int) -> bool:
        """Return whether a source before the one at `index` may be about to offer what that one offers."""
        if self._offers.is_local(self.sources[index]):
            return False
        return any(map(self._is_early_source, self.sources[:index]))

    def _request_batches(self, fetch: _Fetch, source: str, missing: SequenceSet, now: float) -> None:
        if missing and not self._poll_fetch(fetch, now):
            are_small = self._small_batch_count >= MAX_BATCHES_PER_REQUEST
            count = MAX_BATCHES_PER_REQUEST if are_small else _FETCH_BATCH_COUNT
            sequences = list(itertools.islice(missing, count))
            fetch.source, fetch.progress_time = source, now
            fetch.sequences = SequenceSet.from_numbers(sequences)
            self._outbox.send(source, BatchRequest(sequences))

    def _poll_fetch(self, fetch: _Fetch, now: float) -> bool:
        """Record the progress of `fetch`, and return whether its batches are still expected."""
        if fetch.source not in self.sources:
            return False
        remaining = fetch.sequences & self._offers.get_missing(fetch.source)
        if remaining != fetch.sequences:
            fetch.sequences, fetch.progress_time, fetch.timeout_count = remaining, now, 0
        if not remaining:
            return False
        timeout_s = self._monitor.get_transfer_timeout_s(fetch.source, TYPICAL_BATCH_BYTES)
        if now - fetch.progress_time < timeout_s * (1 << fetch.timeout_count):
            return True
        fetch.timeout_count = min(fetch.timeout_count + 1, _MAX_TIMEOUT_DOUBLINGS)
        return False
