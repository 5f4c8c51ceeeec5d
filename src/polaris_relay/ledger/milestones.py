"""Which milestones an object has reached. Every answer about "held" or "saved" comes from here."""

from collections.abc import Callable

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.ingest.contents import ContentsIndex
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.manifest_offers import ManifestOffers
from polaris_relay.ledger.summaries import CustodySnapshot, SiteCopies, is_saved
from polaris_relay.model.api import Milestone
from polaris_relay.model.identifiers import ObjectKey
from polaris_relay.model.manifest import ImageManifest
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet


class Milestones:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        images: ImageTracker,
        offers: ManifestOffers,
        contents: ContentsIndex,
        find_extended: Callable[[], SequenceSet],
    ) -> None:
        """`find_extended` returns the manifests of the images for which a camera may have further files."""
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._inventories = inventories
        self._images = images
        self._offers = offers
        self._contents = contents
        self._find_extended = find_extended

    def has_reached(self, key: ObjectKey, milestone: Milestone) -> bool:
        return milestone in self.list_milestones(self._contents.list_complete_sequences(key))

    def list_milestones(self, sequences: list[SequenceNumber]) -> list[Milestone]:
        """Return the milestones of the object that has all its files in the manifests `sequences`."""
        extended = self._find_extended()
        if any(sequence in extended for sequence in sequences):
            return []
        return self.list_copy_milestones(sequences, is_confirmed=not any(map(self.is_unconfirmed, sequences)))

    def list_copy_milestones(
        self, sequences: list[SequenceNumber], *, is_confirmed: bool = True
    ) -> list[Milestone]:
        """Return the milestones of the files of `sequences`, whatever other files their object has."""
        receipts = self._holdings.receipts
        conditions = {
            Milestone.HELD: all(item in receipts or self._inventories.was_saved(item) for item in sequences),
            Milestone.SAVED: is_saved(self.get_site_copies(), sequences, is_confirmed=is_confirmed),
            Milestone.DISTRIBUTED: all(map(self._is_distributed, sequences)),
        }
        return [milestone for milestone, is_met in conditions.items() if is_met and sequences]

    def is_unconfirmed(self, sequence: SequenceNumber) -> bool:
        """Whether a manifest that this ledger is fetching may declare more files of the image, or be a rival.

        A batch excludes that, unless the image was resubmitted to a summit that did not know it.
        """
        if not self.is_fetching_manifests():
            return False
        if not isinstance(manifest := self._manifests.get_manifest(sequence), ImageManifest):
            return False
        is_resubmission = manifest.provenance is not None and manifest.provenance.is_resubmission
        return is_resubmission or sequence in self._images.without_local_batch

    def take_snapshot(self) -> CustodySnapshot:
        """Applies `is_unconfirmed` to whole sets. `single_manifests` excludes resubmissions."""
        unconfirmed = self._images.without_local_batch if self.is_fetching_manifests() else EMPTY_SEQUENCES
        single_manifests = self._contents.single_manifests - self._find_extended()
        return CustodySnapshot(self.get_site_copies(), single_manifests, unconfirmed)

    def get_site_copies(self) -> dict[str, SiteCopies | None]:
        """A site without a current inventory has None, because it may be destroyed."""
        copies: dict[str, SiteCopies | None] = dict.fromkeys(self._context.config.sites)
        for site in (self._context.site, *self._inventories.current_sites):
            inventory = self._inventories.get_inventory(site)
            copies[site] = SiteCopies(inventory.receipts, inventory.unavailable, inventory.evicted)
        return copies

    def list_deciding_sets(self) -> list[SequenceSet]:
        """Return the sets of which one must gain or lose a manifest before its copies' milestones change."""
        receipts = (item.receipts if item else EMPTY_SEQUENCES for item in self.get_site_copies().values())
        return [*receipts, self._holdings.receipts, self._context.sets.distributed]

    def is_fetching_manifests(self) -> bool:
        return self._context.role is SiteRole.SOURCE and bool(self._offers.find_unknown_manifests())

    def _is_distributed(self, sequence: SequenceNumber) -> bool:
        if sequence in self._manifests.references:
            return sequence in self._context.sets.distributed
        sites = self._context.site, *self._inventories.current_sites
        return all(
            site in sites and sequence in self._inventories.get_inventory(site).receipts
            for site in self._context.config.processing_sites
        )
