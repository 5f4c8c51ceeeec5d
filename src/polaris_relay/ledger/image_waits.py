"""Finds out whether an open image waits for something that its credit does not bring closer."""

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.references.selection import ReferenceIndex
from polaris_relay.model.manifest import BatchManifest
from polaris_relay.publication.open_image import OpenImage, WaitCause

GRACE_S = 3.0
"""A shorter wait for a file or for the check of a reference may be that for an inventory or a report."""


class WaitDetector:
    def __init__(
        self,
        context: LedgerContext,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        references: ReferenceIndex,
    ) -> None:
        self._context = context
        self._holdings = holdings
        self._inventories = inventories
        self._references = references

    def find_wait_cause(
        self, image: OpenImage, resolved: BatchManifest | None, now: float
    ) -> WaitCause | None:
        """`resolved` is the image's manifest with the checked reference, if there is one."""
        has_grace = now < image.open_time + GRACE_S
        if image.waiting_reason is not None:
            reference_id = image.manifest.reference_id
            is_unknown = reference_id is not None and not self._references.list_manifests(reference_id)
            return WaitCause.REFERENCE if is_unknown or not has_grace else None
        if resolved is None or (image.resolved and not image.results.missing_tasks):
            return None
        if self._lacks_pipeline(resolved):
            return WaitCause.PIPELINE
        return WaitCause.FILES if not has_grace and self._lacks_files(image) else None

    def _lacks_pipeline(self, manifest: BatchManifest) -> bool:
        """Whether this site's relays have reported, and none has the pipeline that `manifest` needs."""
        reports = self._holdings.reports.values()
        if not reports or any(manifest.pipeline_id in report.pipeline_ids for report in reports):
            return False
        return bool(manifest.list_tasks())

    def _lacks_files(self, image: OpenImage) -> bool:
        """Whether neither this site nor one that answers holds the image, or one of its inputs."""
        absent = image.inputs.with_number(image.manifest.sequence) - self._holdings.receipts
        for peer in self._inventories.list_reachable_inventories() if absent else ():
            absent -= peer.receipts
        return bool(absent)
