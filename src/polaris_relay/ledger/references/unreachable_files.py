"""Lets a batch go ahead without the detectors whose reference file no reachable site can supply.

Invariant: such a detector is owed its alerts, which follow in a supplementary image once a processing site
stores the file. A wrong decision therefore only splits a batch.
"""

import math

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.batch import DetectorResult, DetectorStatus
from polaris_relay.model.manifest import DetectorTask
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.supplements import LOST_REFERENCE_REASON
from polaris_relay.protocol.custody_messages import ProcessResults
from polaris_relay.protocol.network import Envelope
from polaris_relay.publication.publisher import Publisher

_CHECK_INTERVAL_S = 1.0
_WAIT_DEADLINE_SHARE = 0.5


class ReferenceLossDetector:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        images: ImageTracker,
        publisher: Publisher,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._inventories = inventories
        self._images = images
        self._publisher = publisher
        self._check_time = -math.inf
        self._start_times: dict[SequenceNumber, float] = {}
        """Since when open images have needed each reference of which no reachable site has a whole copy."""

    def handle_tick(self, now: float) -> None:
        if now < self._check_time:
            return
        self._check_time = now + _CHECK_INTERVAL_S
        self._start_times = {key: self._start_times.get(key, now) for key in self._find_unheld_references()}
        cutoff_time = now - _WAIT_DEADLINE_SHARE * self._context.config.settings.deadline_s
        results = [
            (task, DetectorResult(task.detector, DetectorStatus.FAILED, LOST_REFERENCE_REASON))
            for sequence, start_time in self._start_times.items()
            if start_time <= cutoff_time and self._holdings.has_no_recent_absence(now)
            for task in self._list_blocked_tasks(sequence, cutoff_time)
        ]
        if results:
            self._publisher.handle_message(
                Envelope(self._context.node_name, ProcessResults(results), now), now
            )

    def _find_unheld_references(self) -> SequenceSet:
        """Without the summit nothing commits, so a site that is cut off from it gives up no file."""
        if self._context.config.get_site(SiteRole.SOURCE) not in self._inventories.reachable_sites:
            return EMPTY_SEQUENCES
        references = (self._images.required & self._manifests.references) - self._holdings.receipts
        for inventory in self._inventories.list_reachable_inventories() if references else ():
            references -= inventory.receipts
        return references

    def _list_blocked_tasks(self, sequence: SequenceNumber, cutoff_time: float) -> list[DetectorTask]:
        """A supplementary image gets a wait of its own, because the site that sealed it may have the file."""
        reference = self._manifests.get_manifest(sequence)
        missing_files = (
            {entry.file for entry in self._holdings.list_missing_entries(reference)} if reference else ()
        )
        return [
            task
            for image in self._images.open_images.values()
            if image.manifest.parent_image_id is None or image.resolution_time <= cutoff_time
            for task in image.results.missing_tasks
            if task.reference in missing_files
        ]
