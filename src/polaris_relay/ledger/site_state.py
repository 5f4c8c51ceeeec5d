"""What one ledger knows about its own site and the others. Its policies share this state."""

import random
from collections.abc import Callable, Container, Iterable
from functools import reduce
from operator import or_

from polaris_relay.custody.placement import Placement
from polaris_relay.ledger.durable_sets import DurableSets
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.share_queries import ShareQueryTracker
from polaris_relay.ledger.timeline import Timeline
from polaris_relay.model.camera_clock import CameraClock
from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.custody_messages import Inventory
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import FileEntry, Manifest
from polaris_relay.model.network import NetworkView, Outbox
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.storage.batch_store import BatchStore
from polaris_relay.storage.catalog import Catalog

BULK_SPACE_MULTIPLE = 1.25
EVICTION_SPACE_MULTIPLE = 2.0
REFILL_SPACE_MULTIPLE = 4.0
"""Free space, in multiples of a relay's reserve, below which bulk stops, eviction runs and refill stops."""
SAVED_COPY_COUNT = 2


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
        self.holdings = SiteHoldings(config, site, incarnation, self.sets, now)
        self.share_queries = ShareQueryTracker(self.holdings, outbox, rng)
        self.inventories = InventoryExchange(config, site, incarnation, outbox)
        self.images = ImageTracker(
            self.manifests,
            self.sets,
            batches,
            self.is_fresh,
            is_processing_site=site in config.processing_sites,
        )

    @property
    def distributed(self) -> SequenceSet:
        return self.sets["distributed"]

    def list_reachable_inventories(self) -> list[Inventory]:
        return [self.inventories.get_inventory(site) for site in self.inventories.reachable_sites]

    def find_unknown_manifests(self) -> SequenceSet:
        """Return the manifests that a reachable ledger or a local relay holds, and this ledger does not."""
        remote = [inventory.manifests for inventory in self.list_reachable_inventories()]
        local = [report.manifests for report in self.holdings.reports.values()]
        return reduce(or_, remote + local, EMPTY_SEQUENCES) - self.manifests.sequences

    def estimate_age(self, manifest: Manifest, now: float) -> float:
        return self.timeline.estimate_age(manifest.object_key, manifest.exposure, now)

    def is_fresh(self, manifest: Manifest, now: float) -> bool:
        return self.estimate_age(manifest, now) < self.config.cluster.deadline_s

    def assign_files(self, entries: Iterable[FileEntry], relays: Container[str]) -> dict[str, list[FileKey]]:
        """Group the files of `entries` by the first of this site's `relays` in each one's ranking."""
        files_by_relay: dict[str, list[FileKey]] = {}
        for entry in entries:
            if relay := self.placement.choose_relay(self.site, entry.placement_index, relays):
                files_by_relay.setdefault(relay, []).append(entry.file)
        return files_by_relay

    def is_saved(self, sequence: SequenceNumber) -> bool:
        """Whether the last inventories of two sites have a receipt for `sequence`."""
        inventories = map(self.inventories.get_inventory, self.config.sites)
        return sum(sequence in inventory.receipts for inventory in inventories) >= SAVED_COPY_COUNT

    def publish_inventory(self, has_reference_history: bool, now: float) -> None:
        reports = self.holdings.reports.values()
        pipeline_ids = set.intersection(*(set(report.pipeline_ids) for report in reports)) if reports else ()
        inventory = Inventory(
            manifests=self.manifests.sequences,
            receipts=self.holdings.receipts,
            unavailable=self.holdings.find_unavailable(now),
            evicted=self.holdings.evicted,
            distributed=self.distributed,
            pipeline_ids=tuple(sorted(pipeline_ids)),
            has_all_relays=self.holdings.has_all_relays,
            is_full=not self.holdings.has_free_space(BULK_SPACE_MULTIPLE),
            references=self.manifests.references,
            has_reference_history=has_reference_history,
        )
        self.inventories.publish_inventory(inventory, now)
