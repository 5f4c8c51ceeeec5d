"""A relay's side of its site's bookkeeping: reports, share confirmations and releases.

Invariants:
- A sequence that left `intact` does not enter it again before the ledger has seen a report without it. The
  ledger therefore never keeps a receipt across the loss of a file.
- No confirmation of an object starts between its release and the end of the deletion, and no report in
  that interval lists the released sequence as intact.
- A release is ignored after another survey's query for the object, or after a reconnection of the ledger.
"""

import itertools
import math
from functools import partial
from typing import NamedTuple, Protocol

from cachetools import FIFOCache

from polaris_relay.custody.interning import intern_manifest
from polaris_relay.custody.relay.instructions import ConfirmShare, DeleteFiles, Instruction, LoadManifest
from polaris_relay.custody.relay.ledger_group import LedgerGroup
from polaris_relay.model.custody_messages import (
    MAX_MANIFESTS_PER_REQUEST,
    ManifestDelivery,
    ManifestRequest,
    RelayReport,
    ReleaseFiles,
    ShareQuery,
    ShareReply,
)
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.network import Outbox
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet

REPORT_INTERVAL_S = 0.5
CONFIRMATION_TIMEOUT_S = 20.0
"""A repeated query is ignored for this long while its first confirmation runs."""
MAX_TRACKED_QUERIES = 4096


class StoreState(Protocol):
    """In-memory properties of a relay's file store."""

    @property
    def manifests(self) -> SequenceSet: ...
    @property
    def intact(self) -> SequenceSet: ...
    @property
    def confirmation_count(self) -> int: ...
    @property
    def generation(self) -> int: ...
    @property
    def free_bytes(self) -> int: ...
    @property
    def capacity_bytes(self) -> int: ...


class _Query(NamedTuple):
    query_id: int
    sequence: SequenceNumber


class ShareReporter:
    def __init__(
        self,
        ledgers: LedgerGroup,
        incarnation: bytes,
        store: StoreState,
        pipeline_ids: list[str],
        outbox: Outbox,
        instructions: list[Instruction],
    ) -> None:
        self._ledgers = ledgers
        self._incarnation = incarnation
        self._store = store
        self._pipeline_ids = pipeline_ids
        self._outbox = outbox
        self._instructions = instructions
        self._version = 0
        self._reported_intact = store.intact
        self._unacknowledged_losses = EMPTY_SEQUENCES
        self._loss_version = 0
        self._next_report_time = 0.0
        self._retry_times: FIFOCache[int, float] = FIFOCache(MAX_TRACKED_QUERIES)
        """By query ID, the time from which a repeated query starts another confirmation."""
        self._latest_queries: FIFOCache[ObjectKey, _Query] = FIFOCache(MAX_TRACKED_QUERIES)
        self._running_deletions: dict[ObjectKey, SequenceNumber] = {}

    def handle_ledger_connected(self, now: float) -> None:
        self._latest_queries.clear()
        self._send_report(now)

    def handle_tick(self, now: float) -> None:
        if self._record_losses() or now >= self._next_report_time:
            self._send_report(now)

    def handle_query(self, ledger: str, query: ShareQuery, now: float) -> None:
        self._record_losses()
        incarnation, version = query.acknowledged
        if incarnation == self._incarnation and version >= self._loss_version:
            self._unacknowledged_losses = EMPTY_SEQUENCES
        is_deleting = query.manifest.object_key in self._running_deletions
        if incarnation != self._incarnation or query.manifest.sequence in self._unacknowledged_losses:
            self._send_report(now)
        elif not is_deleting and now >= self._retry_times.get(query.query_id, now):
            self._record_query(query, now)
            callback = partial(self._send_share, ledger, query.query_id)
            manifest = intern_manifest(query.manifest)
            was_intact = manifest.sequence in self._reported_intact
            self._instructions.append(
                ConfirmShare(manifest, query.verify, query.generation, was_intact, callback)
            )

    def handle_release(self, release: ReleaseFiles, now: float) -> None:
        files = [file for file in release.files if self._is_latest_query(file.object_key, release.query_id)]
        keys = {file.object_key for file in files}
        for key in keys:
            self._running_deletions[key] = self._latest_queries.pop(key).sequence
        if files:
            self._send_report(now)
            self._instructions.append(DeleteFiles(files, partial(self._finish_deletion, keys)))

    def handle_manifest_request(self, ledger: str, request: ManifestRequest) -> None:
        for sequence in itertools.islice(request.sequences, MAX_MANIFESTS_PER_REQUEST):
            self._instructions.append(LoadManifest(sequence, partial(self._send_manifest, ledger)))

    def _is_latest_query(self, key: ObjectKey, query_id: int) -> bool:
        return key in self._latest_queries and self._latest_queries[key].query_id == query_id

    def _record_query(self, query: ShareQuery, now: float) -> None:
        key = query.manifest.object_key
        if query.query_id not in self._retry_times:
            self._latest_queries[key] = _Query(query.query_id, query.manifest.sequence)
        elif not self._is_latest_query(key, query.query_id):
            self._latest_queries.pop(key, None)
        self._retry_times[query.query_id] = now + CONFIRMATION_TIMEOUT_S

    def _finish_deletion(self, keys: set[ObjectKey], now: float) -> None:
        for key in keys:
            del self._running_deletions[key]

    def _send_report(self, now: float) -> None:
        self._next_report_time = now + REPORT_INTERVAL_S
        self._ledgers.send_to_all(self._create_report())

    def _send_share(
        self, ledger: str, query_id: int, held: list[int], corrupt: list[int], now: float
    ) -> None:
        self._retry_times[query_id] = -math.inf
        self._outbox.send(ledger, ShareReply(query_id, held, corrupt, self._create_report()))

    def _send_manifest(self, ledger: str, manifest: Manifest | None, now: float) -> None:
        if manifest is not None:
            self._outbox.send(ledger, ManifestDelivery(manifest))

    def _record_losses(self) -> bool:
        """Return whether a sequence has left `intact` since the last call."""
        previous, self._reported_intact = self._reported_intact, self._store.intact
        # A confirmation queued before the sequence was first intact can add it again after a loss.
        if self._unacknowledged_losses:
            self._reported_intact -= self._unacknowledged_losses
        if self._running_deletions:
            self._reported_intact -= SequenceSet.from_numbers(self._running_deletions.values())
        if previous is self._reported_intact or not (losses := previous - self._reported_intact):
            return False
        self._unacknowledged_losses |= losses
        self._loss_version = self._version + 1
        return True

    def _create_report(self) -> RelayReport:
        self._record_losses()
        self._version += 1
        return RelayReport(
            incarnation=self._incarnation,
            version=self._version,
            manifests=self._store.manifests,
            intact=self._reported_intact,
            free_bytes=self._store.free_bytes,
            capacity_bytes=self._store.capacity_bytes,
            pipeline_ids=self._pipeline_ids,
            confirmation_count=self._store.confirmation_count,
            generation=self._store.generation,
        )
