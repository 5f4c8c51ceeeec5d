"""The manifests that other nodes hold and this ledger lacks. While there are any, it may be behind."""

from functools import reduce
from operator import or_

from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.model.shares import join_sequences


class ManifestOffers:
    def __init__(
        self, manifests: ManifestIndex, holdings: SiteHoldings, inventories: InventoryExchange
    ) -> None:
        self._manifests = manifests
        self._holdings = holdings
        self._inventories = inventories

    def find_unmerged_references(self) -> SequenceSet:
        """Return the unknown manifests of peers and local relays that may be references."""
        known = self._manifests.sequences
        peers = self._inventories.list_peer_inventories()
        offered = (((peer.references | peer.distributed) - known) & peer.manifests for peer in peers)
        # A relay does not report the kind of a manifest, but a peer that lists the manifest does.
        stored = (report.manifests - known for report in self._holdings.reports.values())
        unclassified = reduce(or_, stored, EMPTY_SEQUENCES)
        for peer in peers:
            unclassified -= peer.manifests
        return reduce(or_, offered, unclassified)

    def find_unknown_manifests(self) -> SequenceSet:
        """Return the manifests that a reachable ledger or a local relay holds, and this ledger does not."""
        remote = [inventory.manifests for inventory in self._inventories.list_peer_inventories()]
        local = [report.manifests for report in self._holdings.reports.values()]
        return join_sequences(remote + local) - self._manifests.sequences
