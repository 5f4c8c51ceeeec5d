"""Composes this site's inventory, and chooses the ledgers that receive it."""

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.ingest.pipelines import PipelineSelector
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.losses import LossDetector
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.object_store.contents import BucketContents
from polaris_relay.ledger.references.knowledge import ReferenceKnowledge
from polaris_relay.ledger.second_copies import SecondCopyPlanner
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.protocol.custody_messages import Inventory
from polaris_relay.protocol.object_store_messages import format_bucket_id
from polaris_relay.storage.space import BULK_LIMIT, RESERVE_LIMIT


class InventoryPublisher:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        images: ImageTracker,
        losses: LossDetector,
        second_copies: SecondCopyPlanner,
        bucket: BucketContents,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._inventories = inventories
        self._images = images
        self._losses = losses
        self._second_copies = second_copies
        self._bucket = bucket

    def publish_inventory(
        self,
        knowledge: ReferenceKnowledge,
        pipelines: PipelineSelector,
        unordered_references: SequenceSet,
        now: float,
        *,
        is_rebuilding: bool,
        unsealed: tuple[Exposure, ...],
    ) -> None:
        reports = self._holdings.reports.values()
        pipeline_ids = set.intersection(*(set(report.pipeline_ids) for report in reports)) if reports else ()
        inventory = Inventory(
            manifests=self._manifests.sequences,
            receipts=self._holdings.receipts,
            # The summit must not give up the alerts of a file that a returning relay may still have.
            unavailable=self._holdings.unavailable
            | self._holdings.find_abandoned(self._images.without_local_batch),
            evicted=self._holdings.evicted,
            distributed=self._context.sets.distributed,
            pipeline_ids=tuple(sorted(pipeline_ids)),
            pipeline_activation=pipelines.activation,
            has_all_relays=self._holdings.has_no_pending_relays,
            lost=self._losses.lost,
            under_replicated=self._find_under_replicated() | unordered_references,
            is_full=self._holdings.compute_shortage_bytes(BULK_LIMIT) > 0,
            references=self._manifests.references,
            has_reference_history=knowledge.has_complete_history,
            has_stored_history=knowledge.has_stored_history,
            lost_references=knowledge.lost_references,
            duplicated=self._holdings.duplicated,
            duplicating=self._second_copies.planned,
            absent_relays=self._holdings.absent_relays,
            in_object_store=self._bucket.held,
            offloaded=self._holdings.offloaded,
            failed_reads=self._holdings.find_failed_reads(),
            forgotten_reads=self._inventories.failed_reads.forgotten,
            bucket_id=format_bucket_id(self._context.config.sites[self._context.site].object_store),
            is_rebuilding=is_rebuilding,
            unsealed=unsealed,
        )
        self._inventories.publish_inventory(inventory, self._list_inventory_recipients(), now)

    def _find_under_replicated(self) -> SequenceSet:
        """A relay that cannot take its copy must not keep a new reference from being used."""
        holdings = self._holdings
        is_blocked = not holdings.has_free_space(RESERVE_LIMIT) or any(
            report.faults for report in holdings.reports.values()
        )
        if self._context.site not in self._context.config.processing_sites or is_blocked:
            return EMPTY_SEQUENCES
        return holdings.find_under_replicated(self._manifests.references - self._context.sets.distributed)

    def _list_inventory_recipients(self) -> list[str]:
        """A dead replica is left out, because it would be sent the whole inventory with every heartbeat."""
        replicas = self._context.replicas
        ledgers = [
            ledger
            for site in (self._context.config.sites if replicas.is_active else [self._context.site])
            for ledger in replicas.list_live_ledgers(site) or [replicas.get_active_ledger(site)]
        ]
        return [ledger for ledger in ledgers if ledger != self._context.node_name]
