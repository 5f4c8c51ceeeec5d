"""What one ledger knows about its own site and the others. Status queries and ingest read this state."""

import random
from collections.abc import Callable

from polaris_relay.custody.placement import Placement
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.ledger.holdings import BULK_SPACE_MULTIPLE, SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.losses import LossDetector
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.object_store.contents import BucketContents
from polaris_relay.ledger.second_copies import SecondCopyPlanner
from polaris_relay.ledger.share_queries import ShareQueryTracker
from polaris_relay.ledger.timeline import Timeline
from polaris_relay.model.camera_clock import CameraClock
from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.custody_messages import Inventory
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.network import NetworkView, Outbox
from polaris_relay.model.scheduling import is_within_deadline
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.catalog import Catalog


class SiteState:
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        incarnation: bytes,
        catalog: Catalog,
        batches: BatchStore,
        outbox: Outbox,
        rng: random.Random,
        camera_clock: CameraClock,
        replicas: ReplicaMonitor,
        get_wall_time: Callable[[], float],
        now: float,
    ) -> None:
        self.config = config
        self.node_name = node_name
        self.site = site = config.nodes[node_name].site
        self.replicas = replicas
        self.role = config.sites[site].role
        self.incarnation = incarnation
        self.catalog = catalog
        self.outbox = outbox
        self.rng = rng
        self.get_wall_time = get_wall_time
        self.start_time = now
        self.view = NetworkView()
        self.placement = Placement(config)
        self.timeline = Timeline(camera_clock, get_wall_time)
        self.sets = DurableSets(catalog)
        self.manifests = ManifestIndex(catalog, self.sets)
        self.context = LedgerContext(config, site, self.placement, outbox, rng, now)
        self.bucket = BucketContents(self.sets, now)
        self.holdings = SiteHoldings(self.context, self.manifests, self.sets)
        self.share_queries = ShareQueryTracker(self.context, self.holdings)
        self.inventories = InventoryExchange(config, node_name, incarnation, outbox)
        self.images = ImageTracker(
            self.manifests,
            self.sets,
            batches,
            self.is_fresh,
            is_processing_site=site in config.processing_sites,
        )
        self.second_copies = SecondCopyPlanner(
            self.context, self.manifests, self.holdings, self.inventories, self.sets
        )
        self.losses = LossDetector(self.context, self.images, self.holdings, self.inventories, replicas)

    @property
    def distributed(self) -> SequenceSet:
        return self.sets["distributed"]

    def list_reachable_inventories(self) -> list[Inventory]:
        return self.inventories.list_reachable_inventories()

    def find_unknown_manifests(self) -> SequenceSet:
        """Return the manifests that a reachable ledger or a local relay holds, and this ledger does not."""
        inventories = [*self.list_reachable_inventories(), *self.inventories.sibling_inventories.values()]
        remote = [inventory.manifests for inventory in inventories]
        local = [report.manifests for report in self.holdings.reports.values()]
        return join_sequences(remote + local) - self.manifests.sequences

    def estimate_age(self, manifest: Manifest, now: float) -> float:
        return self.timeline.estimate_manifest_age(manifest, now)

    def is_fresh(self, manifest: Manifest, now: float) -> bool:
        return is_within_deadline(self.estimate_age(manifest, now), self.config.cluster)

    def is_saved(self, sequence: SequenceNumber) -> bool:
        return self.inventories.is_saved(sequence)

    def find_lost(self) -> SequenceSet:
        """Return the objects that lack a file at every site, as the active replica has determined."""
        siblings = self.inventories.sibling_inventories.values()
        return join_sequences([self.losses.lost, *(inventory.lost for inventory in siblings)])

    def publish_inventory(self, has_reference_history: bool, now: float) -> None:
        reports = self.holdings.reports.values()
        pipeline_ids = set.intersection(*(set(report.pipeline_ids) for report in reports)) if reports else ()
        inventory = Inventory(
            manifests=self.manifests.sequences,
            receipts=self.holdings.receipts,
            # The summit must not give up the alerts of a file that a returning relay may still have.
            unavailable=self.holdings.unavailable
            | self.holdings.find_abandoned(self.images.without_local_batch),
            evicted=self.holdings.evicted,
            distributed=self.distributed,
            pipeline_ids=tuple(sorted(pipeline_ids)),
            has_all_relays=self.holdings.is_settled,
            lost=self.losses.lost,
            under_replicated=self._find_under_replicated(),
            is_full=not self.holdings.has_free_space(BULK_SPACE_MULTIPLE),
            references=self.manifests.references,
            has_reference_history=has_reference_history,
            duplicated=self.holdings.duplicated,
            duplicating=self.second_copies.planned,
            absent_relays=self.holdings.absent_relays,
            in_object_store=self.bucket.held,
            offloaded=self.holdings.offloaded,
        )
        self.inventories.publish_inventory(inventory, self._list_inventory_recipients(), now)

    def _find_under_replicated(self) -> SequenceSet:
        """A relay that cannot take its copy must not keep a new reference from being used."""
        holdings = self.holdings
        is_blocked = not holdings.has_free_space(1.0) or any(
            report.faults for report in holdings.reports.values()
        )
        if self.site not in self.config.processing_sites or is_blocked:
            return EMPTY_SEQUENCES
        return holdings.find_under_replicated(self.manifests.references - self.distributed)

    def _list_inventory_recipients(self) -> list[str]:
        """A dead replica is left out, because it would be sent the whole inventory with every heartbeat."""
        replicas = self.replicas
        ledgers = [
            ledger
            for site in (self.config.sites if replicas.is_active else [self.site])
            for ledger in replicas.list_live_ledgers(site) or [replicas.get_active_ledger(site)]
        ]
        return [ledger for ledger in ledgers if ledger != self.node_name]
