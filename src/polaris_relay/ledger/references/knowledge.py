"""Whether a ledger knows every reference that a client has seen distributed.

Invariant: a reference is distributed only when the standby site holds it. So the standby site knows every
such reference unless it has lost its disks, and any other ledger knows them once it has merged the
references of a peer that does. A ledger with that knowledge "has the reference history".

Only the standby site records that it has the history, and after the loss of its ledger's catalog it takes the
history from its relays' manifests. The summit's disk may have been rolled back. The primary site loses the
history whenever it is cut off or stopped, because the standby site then distributes references alone.
"""

from functools import reduce
from operator import and_, or_

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.manifest_offers import ManifestOffers
from polaris_relay.model.config import SiteRole
from polaris_relay.model.sequence import EMPTY_SEQUENCES
from polaris_relay.transport.routing import find_tree_path

_HISTORY_KEY = "has-reference-history"
_OUTAGE_TIMEOUT_MULTIPLE = 3
"""After this many link timeouts without contact, a new reference no longer waits for the primary site."""


class ReferenceKnowledge:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        offers: ManifestOffers,
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._inventories = inventories
        self._offers = offers
        self._primary_site = context.config.get_site(SiteRole.PRIMARY)
        self._standby_site = context.config.get_site(SiteRole.STANDBY)
        self._primary_contact_time = self._standby_contact_time = self._update_time = context.start_time
        self._is_standby_down = False
        """The standby site has stayed silent while the summit answered, which it cannot do in an outage."""
        self._is_durable = context.role is SiteRole.STANDBY
        stored = context.catalog.list_state(_HISTORY_KEY).get(_HISTORY_KEY)
        self._is_catalog_new = self._is_durable and stored is None
        self._reported_relays: set[str] = set()
        self._uncataloged = EMPTY_SEQUENCES
        """Manifests that the relays held when they first reported, and that the catalog still lacks."""
        self.has_history = self._is_durable and stored == b"1"
        if self._is_catalog_new:
            # A catalog of release 0.3.0 has manifests and no record.
            self._record_history(bool(manifests.sequences))

    def update_state(self, now: float) -> None:
        self._update_distributed(now)
        has_relay_history = self._merge_first_reports() and self._is_catalog_new
        if self._context.role is SiteRole.PRIMARY and self._check_isolation(now):
            self.has_history = False
        elif not self.has_history and (has_relay_history or self._has_merged_history()):
            self._record_history(True)

    def explain_uncertainty(self, now: float, *, needs_history: bool = True) -> str | None:
        """Return why this processing site may not know a distributed reference, or None if it knows all."""
        if (
            not self._holdings.has_all_relays
            and now < self._context.start_time + self._context.config.cluster.link_timeout_s
        ):
            return "this ledger has just started, and its relays have not all reported"
        if self._offers.find_unmerged_references() or self._uncataloged & self._manifests.references:
            return "this ledger is fetching manifests that may be references"
        if not needs_history:
            return None
        if not self.has_history:
            cause = "started with empty disks" if self._is_durable else "has been stopped or cut off"
            return f"this site {cause}, and no site that knows all references has answered since"
        return None

    def _check_isolation(self, now: float) -> bool:
        """Return whether the standby site may be distributing a reference without the primary site."""
        timeout_s = self._context.config.cluster.link_timeout_s
        was_paused, self._update_time = now > self._update_time + 2 * timeout_s, now
        if self._standby_site in self._inventories.reachable_sites:
            self._standby_contact_time, self._is_standby_down = now, False
        elif self._has_peer_with_history(self._inventories.list_other_voting_sites()):
            self._is_standby_down |= now > self._standby_contact_time + timeout_s
        elif not self._is_standby_down:
            # While a path is up, a running ledger of the standby site receives this site's inventory.
            path = find_tree_path(
                self._context.config, self._context.view.live_links, self._context.site, self._standby_site
            )
            return was_paused or path is None
        return was_paused

    def _has_peer_with_history(self, sites: list[str]) -> bool:
        inventories = self._inventories
        reachable_sites = (site for site in sites if site in inventories.reachable_sites)
        return any(inventories.get_inventory(site).has_reference_history for site in reachable_sites)

    def _has_merged_history(self) -> bool:
        """The voting sites together know every reference, even if each one has started with empty disks."""
        has_source = (
            self._has_peer_with_history(self._inventories.list_other_voting_sites())
            or any(
                sibling.has_reference_history for sibling in self._inventories.sibling_inventories.values()
            )
            or self._inventories.has_reached_all_voters()
        )
        return has_source and not self._offers.find_unmerged_references()

    def _merge_first_reports(self) -> bool:
        """Return whether the first report of a relay lists manifests, which then predate this process.

        A reference that only the relays remember may have been distributed, so it counts as delivered.
        """
        reports = self._holdings.reports
        stored = [reports[relay].manifests for relay in reports.keys() - self._reported_relays]
        self._reported_relays.update(reports)
        if self._context.role is not SiteRole.SOURCE and (stored or self._uncataloged):
            self._context.sets.recovered_references |= self._uncataloged & self._manifests.references
            self._uncataloged = reduce(or_, stored, self._uncataloged) - self._manifests.sequences
        return any(stored)

    def _record_history(self, has_history: bool) -> None:
        self.has_history = has_history
        if self._is_durable:
            self._context.catalog.put_state(_HISTORY_KEY, b"1" if has_history else b"0")

    def _update_distributed(self, now: float) -> None:
        for inventory in self._inventories.list_peer_inventories():
            self._context.sets.distributed |= inventory.distributed
        if self._primary_site in self._inventories.reachable_sites:
            self._primary_contact_time = now
        if pending := self._manifests.references - self._context.sets.distributed:
            timeout_s = _OUTAGE_TIMEOUT_MULTIPLE * self._context.config.cluster.link_timeout_s
            is_alone = self._context.role is SiteRole.STANDBY and now > self._primary_contact_time + timeout_s
            sites = [self._context.site] if is_alone else self._context.config.processing_sites
            inventories = map(self._inventories.get_inventory, sites)
            receipts = (inventory.receipts - inventory.under_replicated for inventory in inventories)
            self._context.sets.distributed |= reduce(and_, receipts, pending)
