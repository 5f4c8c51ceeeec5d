"""Decides when no site can supply the missing files of an object, and lets its batch go ahead without them.

The batch waits for an absent relay only while it can still meet its deadline, because a file that returns
gets a supplementary image. The object is reported as lost only when every absent relay has been given up.
"""

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.protocol.custody_messages import FilesLost
from polaris_relay.publication.replicas import ReplicaMonitor

_MIN_AGE_DEADLINE_SHARE = 0.5
"""Until an image has used this share of its deadline, its camera may still upload a file again."""
_ABSENCE_DEADLINE_SHARE = 2 / 3
"""Until an image has used this share of its deadline, its batch waits for a relay that may return."""


class LossDetector:
    def __init__(
        self,
        context: LedgerContext,
        images: ImageTracker,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        replicas: ReplicaMonitor,
    ) -> None:
        self._context = context
        self._images = images
        self._holdings = holdings
        self._inventories = inventories
        self._replicas = replicas
        links = [link.sites for link in context.config.links.values() if context.site in link.sites]
        self._neighbors = {site for sites in links for site in sites} - {context.site}
        self._remote_sites = sorted(context.config.sites.keys() - self._neighbors - {context.site})
        self._unheard_sites = set(self._remote_sites)
        """The remote sites of which this process has had no inventory."""
        self._stored_inputs: object = None
        self.lost = EMPTY_SEQUENCES
        """Objects that lack a file here, after a search of every neighbor, and that no site lists."""

    def record_failed_search(
        self, sequence: SequenceNumber, files: list[FileKey], age_s: float, now: float
    ) -> None:
        """Record that repeated requests to the neighbors have brought none of `files`."""
        context = self._context
        deadline_share = age_s / context.config.settings.deadline_s
        if deadline_share <= _MIN_AGE_DEADLINE_SHARE or self._may_have_unreachable_copy(sequence):
            return
        if self._holdings.has_no_pending_relays and all(
            self._inventories.get_inventory(site).has_all_relays for site in self._neighbors
        ):
            self.lost = self.lost.with_number(sequence)
        elif deadline_share <= _ABSENCE_DEADLINE_SHARE or not self._holdings.has_no_recent_absence(now):
            return
        if context.role is SiteRole.SOURCE and self._images.is_awaited(sequence):
            self.send_loss(SiteRole.STANDBY, FilesLost(sequence, files))

    def send_loss(self, role: SiteRole, loss: FilesLost) -> None:
        """The primary site hears of a loss from the standby site, which may still be sending it the files."""
        self._context.outbox.send(self._replicas.get_active_ledger(self._context.config.get_site(role)), loss)

    def find_lost(self) -> SequenceSet:
        """Return the objects that lack a file at every site, as the active replica has determined."""
        siblings = self._inventories.sibling_inventories.values()
        return join_sequences([self.lost, *(inventory.lost for inventory in siblings)])

    def handle_tick(self) -> None:
        if self._context.role is SiteRole.SOURCE:
            self._store_remote_receipts()
        if not self._replicas.is_active:
            self.lost = EMPTY_SEQUENCES
        for site in self._context.config.sites if self.lost else ():
            self.lost -= self._inventories.get_inventory(site).receipts

    def _store_remote_receipts(self) -> None:
        """Inventories live in memory, and a restart in an outage must not make a saved file count as lost."""
        self._unheard_sites.difference_update(self._inventories.reachable_sites)
        receipts = [self._inventories.get_inventory(site).receipts for site in self._remote_sites]
        if (inputs := (receipts, bool(self._unheard_sites))) != self._stored_inputs:
            self._stored_inputs, sets = inputs, self._context.sets
            earlier = sets.remote_receipts if self._unheard_sites else EMPTY_SEQUENCES
            sets.remote_receipts = join_sequences([earlier, *receipts])

    def _may_have_unreachable_copy(self, sequence: SequenceNumber) -> bool:
        """Whether a site last listed a copy, or a neighbor, through which files leave, cannot be searched."""
        if sequence in self._context.sets.remote_receipts:
            return True
        for site in self._context.config.sites.keys() - {self._context.site}:
            inventory = self._inventories.get_inventory(site)
            if sequence in inventory.receipts or sequence in inventory.unavailable:
                return True
            if site in self._neighbors and site not in self._inventories.reachable_sites:
                return True
        return False
