"""A relay's side of its site's bookkeeping: reports, share confirmations and releases.

Invariants:
- A sequence that left `intact` does not enter it again before the ledger has seen a report without it. The
  ledger therefore never keeps a receipt across the loss of a file.
- No confirmation of an object starts between its release and the end of the deletion.
"""

import itertools
from functools import partial
from typing import Protocol

from cachetools import FIFOCache

from polaris_relay.custody.interning import intern_manifest
from polaris_relay.custody.relay.instructions import ConfirmShare, DeleteFiles, Instruction, LoadManifest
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
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet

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


class ShareReporter:
    def __init__(
        self,
        ledger: str,
        incarnation: bytes,
        store: StoreState,
        pipeline_ids: list[str],
        outbox: Outbox,
        instructions: list[Instruction],
    ) -> None:
        self._ledger = ledger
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
        self._running_queries: FIFOCache[int, float] = FIFOCache(MAX_TRACKED_QUERIES)
        self._latest_query_ids: FIFOCache[ObjectKey, int] = FIFOCache(MAX_TRACKED_QUERIES)
        self._running_deletions: set[ObjectKey] = set()

    def send_report(self, now: float) -> None:
        self._next_report_time = now + REPORT_INTERVAL_S
        self._outbox.send(self._ledger, self._create_report())

    def handle_tick(self, now: float) -> None:
        if self._record_losses() or now >= self._next_report_time:
            self.send_report(now)

    def handle_query(self, query: ShareQuery, now: float) -> None:
        self._record_losses()
        incarnation, version = query.acknowledged
        if incarnation == self._incarnation and version >= self._loss_version:
            self._unacknowledged_losses = EMPTY_SEQUENCES
        is_deleting = query.manifest.object_key in self._running_deletions
        if incarnation != self._incarnation or query.manifest.sequence in self._unacknowledged_losses:
            self.send_report(now)
        elif not is_deleting and now >= self._running_queries.get(query.query_id, now):
            self._running_queries[query.query_id] = now + CONFIRMATION_TIMEOUT_S
            self._latest_query_ids[query.manifest.object_key] = query.query_id
            callback = partial(self._send_share, query.query_id)
            self._instructions.append(
                ConfirmShare(intern_manifest(query.manifest), query.verify, query.generation, callback)
            )

    def handle_release(self, release: ReleaseFiles) -> None:
        files = [f for f in release.files if self._latest_query_ids.get(f.object_key) == release.query_id]
        keys = {file.object_key for file in files}
        for key in keys:
            del self._latest_query_ids[key]
        if files:
            self._running_deletions |= keys
            self._instructions.append(DeleteFiles(files, partial(self._finish_deletion, keys)))

    def handle_manifest_request(self, request: ManifestRequest) -> None:
        for sequence in itertools.islice(request.sequences, MAX_MANIFESTS_PER_REQUEST):
            self._instructions.append(LoadManifest(sequence, self._send_manifest))

    def _finish_deletion(self, keys: set[ObjectKey], now: float) -> None:
        self._running_deletions -= keys

    def _send_share(self, query_id: int, held: list[int], corrupt: list[int], now: float) -> None:
        self._running_queries.pop(query_id, None)
        self._outbox.send(self._ledger, ShareReply(query_id, held, corrupt, self._create_report()))

    def _send_manifest(self, manifest: Manifest | None, now: float) -> None:
        if manifest is not None:
            self._outbox.send(self._ledger, ManifestDelivery(manifest))

    def _record_losses(self) -> bool:
        """Return whether a sequence has left `intact` since the last call."""
        previous, self._reported_intact = self._reported_intact, self._store.intact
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
