"""The manifests that other nodes hold and this ledger lacks. While there are any, it may be behind."""

from functools import reduce
from operator import or_

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.references.standby_relays import StandbyRelayPoll
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.model.shares import join_sequences


class ManifestOffers:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
    ) -> None:
        self.standby_relays = StandbyRelayPoll(context)
        self._manifests = manifests
        self._holdings = holdings
        self._inventories = inventories
        self._inputs: object = None
        self._unknown = EMPTY_SEQUENCES

    def list_relay_manifests(self) -> dict[str, SequenceSet]:
        """Return the manifests of each local relay, and of each relay of the standby site that was asked."""
        local = {relay: report.manifests for relay, report in self._holdings.reports.items()}
        return local | self.standby_relays.manifests_by_relay

    def find_unmerged_references(self) -> SequenceSet:
        """Return the unknown manifests of peers and relays that may be references."""
        if not self.find_unknown_manifests() and not self.standby_relays.manifests_by_relay:
            return EMPTY_SEQUENCES
        known = self._manifests.sequences
        peers = self._inventories.list_peer_inventories()
        offered = (((peer.references | peer.distributed) - known) & peer.manifests for peer in peers)
        # A relay does not report the kind of a manifest, but a peer that lists the manifest does.
        stored = (manifests - known for manifests in self.list_relay_manifests().values())
        unclassified = reduce(or_, stored, EMPTY_SEQUENCES)
        for peer in peers:
            unclassified -= peer.manifests
        return reduce(or_, offered, unclassified)

    def find_unknown_manifests(self) -> SequenceSet:
        """Return the manifests that a reachable ledger or a local relay holds, and this ledger does not."""
        inputs = self._manifests.sequences, self._inventories.revision, self._holdings.revision
        if inputs != self._inputs:
            remote = [inventory.manifests for inventory in self._inventories.list_peer_inventories()]
            local = [report.manifests for report in self._holdings.reports.values()]
            self._inputs, self._unknown = inputs, join_sequences(held - inputs[0] for held in remote + local)
        return self._unknown
