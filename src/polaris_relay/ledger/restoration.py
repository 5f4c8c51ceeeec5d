"""Restores a committed batch whose file is corrupt at every ledger that had it.

The bytes come from a gateway's cache or, at the site that processed the image, from running its tasks again.

Invariant: only bytes with the committed digest are taken. The rest of the value comes from this ledger's own
index and catalog, so neither a gateway nor a nondeterministic pipeline can create a second version. A rebuilt
catalog may have the summit's prediction of the reference and the pipeline, so the index determines those.
"""

import itertools
import logging
import math
from typing import NamedTuple

from blake3 import blake3

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.references.resolution import PinResolver, cancel_empty_supersession
from polaris_relay.ledger.timeline import Timeline
from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.manifest import BatchManifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.protocol.batch_listing import get_batch_inputs
from polaris_relay.protocol.custody_messages import ProcessRequest, ProcessResults
from polaris_relay.protocol.network import Message
from polaris_relay.protocol.publication_messages import BatchHeader, BatchRequest, BatchTransfer
from polaris_relay.publication.assembly import ImageResults, encode_batch
from polaris_relay.publication.publisher import Publisher
from polaris_relay.storage.batch_store import BatchStore

logger = logging.getLogger(__name__)

_REQUEST_INTERVAL_S = 2.0
_WINDOW_BATCH_COUNT = 4
_WINDOW_TIMEOUT_S = 120.0
"""After this long the next lost batches are tried, so that one which cannot be restored blocks no other."""


class _Restoration(NamedTuple):
    header: BatchHeader
    manifest: BatchManifest
    results: ImageResults
    needs_confirmation: bool
    """Whether a gateway must confirm the inputs of `manifest`, because release 0.4.0 did not index them."""


class BatchRestorer:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        timeline: Timeline,
        publisher: Publisher,
        batches: BatchStore,
        pins: PinResolver,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._timeline = timeline
        self._publisher = publisher
        self._batches = batches
        self._pins = pins
        nodes = context.config.nodes
        self._gateways = itertools.cycle([name for name in nodes if nodes[name].role is NodeRole.GATEWAY])
        self._window: dict[SequenceNumber, _Restoration] = {}
        self._untried = EMPTY_SEQUENCES
        self._request_time = self._window_deadline = -math.inf

    def handle_tick(self, now: float) -> None:
        if now < self._request_time:
            return
        self._request_time = now + _REQUEST_INTERVAL_S
        lost = self._batches.decided - self._publisher.known_sequences
        self._window = {sequence: entry for sequence, entry in self._window.items() if sequence in lost}
        if not self._window or now >= self._window_deadline:
            self._open_window(lost, now)
        if self._window and (gateway := next(self._gateways, None)):
            self._context.outbox.send(gateway, BatchRequest(list(self._window)))
        for _, manifest, results, _ in self._window.values():
            request = ProcessRequest(
                list(results.missing_tasks), self._timeline.estimate_manifest_age(manifest, now)
            )
            for relay in self._holdings.reports if request.tasks else ():
                self._context.outbox.send(relay, request)

    def handle_message(self, message: Message, now: float) -> None:
        if not self._window:
            return
        match message:
            case BatchTransfer(batch) if restoration := self._window.get(batch.manifest.sequence):
                has_same_inputs = get_batch_inputs(batch.manifest) == get_batch_inputs(restoration.manifest)
                if has_same_inputs or not restoration.needs_confirmation:
                    self._restore_batch(restoration, batch.data, now)
            case ProcessResults():
                for restoration in self._window.values():
                    self._add_results(restoration, message, now)

    def _open_window(self, lost: SequenceSet, now: float) -> None:
        self._window, self._window_deadline = {}, now + _WINDOW_TIMEOUT_S
        candidates = self._untried & lost or lost
        sequences = list(itertools.islice(reversed(candidates), _WINDOW_BATCH_COUNT))
        self._untried = candidates - SequenceSet.from_numbers(sequences)
        for sequence in sequences:
            header, manifest = (
                self._batches.get_header(sequence),
                self._manifests.get_manifest(sequence),
            )
            if header is None or not isinstance(manifest, BatchManifest):
                continue
            summary = self._batches.get_summary(header.image_id)
            inputs = summary.inputs if summary else None
            needs_confirmation = inputs is None and manifest.reference_selection is not None
            if manifest := self._pins.restore_inputs(manifest, inputs) if inputs else manifest:
                manifest = self._pins.record_reference_program(manifest, manifest.reference_id)
                if summary and summary.outcome and not summary.outcome.withdrawal:
                    manifest = cancel_empty_supersession(manifest)
                results = ImageResults(now)
                self._window[sequence] = _Restoration(header, manifest, results, needs_confirmation)
                if header.summary.processing_site == self._context.site and not needs_confirmation:
                    results.expect_tasks(manifest.list_tasks())
                    self._assemble_if_complete(self._window[sequence], now)

    def _add_results(self, restoration: _Restoration, message: ProcessResults, now: float) -> None:
        for task, result in message.results:
            if task in restoration.results.missing_tasks:
                restoration.results.add_result(task, result)
                self._assemble_if_complete(restoration, now)

    def _assemble_if_complete(self, restoration: _Restoration, now: float) -> None:
        if (results := restoration.results).missing_tasks:
            return
        data = encode_batch(restoration.manifest, results.by_task)
        # A batch of release 0.6.0 or earlier has no footprints of skipped detectors.
        if blake3(data).hexdigest() != restoration.header.summary.digest:
            results.expect_tasks(restoration.manifest.list_footprint_tasks())
        if not results.missing_tasks:
            self._restore_batch(restoration, data, now)

    def _restore_batch(self, restoration: _Restoration, data: bytes, now: float) -> None:
        summary, extra = restoration.header.summary, {"image_id": restoration.header.image_id}
        batch = CommittedBatch(restoration.manifest, data, summary.processing_site, summary.publication_time)
        if batch.digest == summary.digest:
            logger.warning("restored a batch of which no ledger had an intact copy", extra=extra)
            self._publisher.restore_batch(batch, now)
        else:
            message = "cannot restore a batch from other bytes: expected_digest=%s actual_digest=%s"
            logger.error(message, summary.digest, batch.digest, extra=extra)
