"""Whether a ledger knows every reference that a client has seen distributed.

Invariant: a reference is distributed only when the standby site holds it. So the standby site knows every
such reference unless it has lost its disks, and any other ledger knows them once it has merged the
references of a peer that does. A ledger with that knowledge "has the reference history".

Only the standby site trusts its own record that it has the history, and after the loss of its ledger's
catalog it takes the history from its relays' manifests. The summit's disk may have been rolled back, so its
record counts only for a standby site that has lost everything: two sites do not lose disks at one time.

The primary site loses the history whenever it is cut off or stopped, because the standby site then
distributes references alone. It keeps the history if the summit has confirmed that it bypasses the standby
site. That site therefore replaces a reference alone only if it or the summit can exclude a bypass.
"""

from functools import reduce
from operator import and_, or_

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.manifest_offers import ManifestOffers
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.protocol.custody_messages import Inventory
from polaris_relay.transport.routing import find_tree_path

_HISTORY_KEY = "has-reference-history"
_NEW_CATALOG_RECORD = b"new"
"""The catalog has no manifest and no relay has reported, so any manifest on a relay predates the catalog."""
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
        self._source_site = context.config.get_site(SiteRole.SOURCE)
        self._primary_contact_time = self._standby_contact_time = self._update_time = context.start_time
        self._is_standby_down = False
        """The standby site has stayed silent while the summit answered, which it cannot do in an outage."""
        self._is_durable = context.role is SiteRole.STANDBY
        stored = context.catalog.list_state(_HISTORY_KEY).get(_HISTORY_KEY)
        self._is_catalog_new = self._is_durable and stored in (None, _NEW_CATALOG_RECORD)
        self._is_record_pending = self._is_catalog_new and not manifests.sequences
        self._reported_relays: set[str] = set()
        self._uncataloged = EMPTY_SEQUENCES
        """Manifests that the relays held when they first reported, and that the catalog still lacks."""
        self.has_history = self._is_durable and stored == b"1"
        self._was_history_stored = context.role is SiteRole.SOURCE and stored == b"1"
        self._has_bypass_link = any(
            link.role == "relay" and self._source_site in link.sites and self._standby_site not in link.sites
            for link in context.config.links.values()
        )
        self._was_interrupted = True
        """At the standby site: it may have been silent since the primary site last said that it hears it."""
        self.bypasses_standby = context.role is SiteRole.SOURCE
        """See `Inventory.bypasses_standby`. A summit that has just started cannot exclude it."""
        if self._is_record_pending:
            context.catalog.put_state(_HISTORY_KEY, _NEW_CATALOG_RECORD)
        elif self._is_catalog_new:
            # A catalog of release 0.3.0 has manifests and no record.
            self._is_catalog_new = stored is None
            self._record_history(stored is None)

    @property
    def has_stored_history(self) -> bool:
        """A summit that has the history itself need not say so."""
        return (
            self._was_history_stored and not self.has_history and not self._offers.find_unmerged_references()
        )

    @property
    def relies_on_summit(self) -> bool:
        """Whether the standby site has lost the history, and knows only what the summit's disks have kept."""
        source = self._get_reachable_inventory(self._source_site)
        return self._is_durable and not self.has_history and source is not None and source.has_stored_history

    def update_state(self, now: float) -> None:
        timeout_s = self._context.config.settings.link_timeout_s
        was_paused, self._update_time = now > self._update_time + 2 * timeout_s, now
        self._update_bypass(was_paused)
        self._update_distributed(now)
        has_relay_history = self._merge_first_reports() and self._is_catalog_new
        if self._context.role is SiteRole.PRIMARY and self._check_isolation(was_paused, now):
            self.has_history = False
        elif not self.has_history and (has_relay_history or self._has_merged_history()):
            self._record_history(True)
        elif self._is_record_pending and (self._reported_relays or self._manifests.sequences):
            self._record_history(False)

    def explain_uncertainty(self, now: float, *, needs_history: bool = True) -> str | None:
        """Return why this processing site may not know a distributed reference, or None if it knows all."""
        if (
            not self._holdings.has_all_relays
            and now < self._context.start_time + self._context.config.settings.link_timeout_s
        ):
            return "this ledger has just started, and its relays have not all reported"
        if self._offers.find_unmerged_references() or self._uncataloged & self._manifests.references:
            return "this ledger is fetching manifests that may be references"
        if not needs_history:
            return None
        if not self.has_history and not self.relies_on_summit:
            cause = "started with empty disks" if self._is_durable else "has been stopped or cut off"
            return f"this site {cause}, and no site that knows all references has answered since"
        return None

    def _get_reachable_inventory(self, site: str) -> Inventory | None:
        return self._inventories.get_inventory(site) if site in self._inventories.reachable_sites else None

    def _update_bypass(self, was_paused: bool) -> None:
        primary = self._get_reachable_inventory(self._primary_site)
        is_active = self._context.replicas.is_active
        if self._context.role is SiteRole.PRIMARY:
            self.bypasses_standby = self._standby_site not in self._inventories.reachable_sites
        elif self._context.role is SiteRole.STANDBY:
            if was_paused or not is_active or not self._holdings.reports:
                self._was_interrupted = True
            elif primary:
                self._was_interrupted = primary.bypasses_standby
        elif self._context.role is SiteRole.SOURCE:
            # An inactive replica does not know what the active one has confirmed.
            self.bypasses_standby = (
                primary.bypasses_standby if primary else self.bypasses_standby or not is_active
            )
            siblings = self._inventories.sibling_inventories.values()
            self._was_history_stored |= any(sibling.has_stored_history for sibling in siblings)

    def _check_isolation(self, was_paused: bool, now: float) -> bool:
        """Return whether the standby site may be distributing a reference without the primary site."""
        timeout_s = self._context.config.settings.link_timeout_s
        if self._standby_site in self._inventories.reachable_sites:
            self._standby_contact_time, self._is_standby_down = now, False
        elif self._has_peer_with_history(self._inventories.list_other_voting_sites()):
            source = self._get_reachable_inventory(self._source_site)
            is_confirmed = source is not None and source.bypasses_standby
            self._is_standby_down = is_confirmed and now > self._standby_contact_time + timeout_s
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
        self.has_history, self._is_record_pending = has_history, False
        if self._is_durable or self._context.role is SiteRole.SOURCE:
            self._context.catalog.put_state(_HISTORY_KEY, b"1" if has_history else b"0")

    def _update_distributed(self, now: float) -> None:
        for inventory in self._inventories.list_peer_inventories():
            self._context.sets.distributed |= inventory.distributed
        if self._primary_site in self._inventories.reachable_sites:
            self._primary_contact_time = now
        if pending := self._manifests.references - self._context.sets.distributed:
            timeout_s = _OUTAGE_TIMEOUT_MULTIPLE * self._context.config.settings.link_timeout_s
            is_alone = self._context.role is SiteRole.STANDBY and now > self._primary_contact_time + timeout_s
            if is_alone:
                pending -= self._find_blocked_replacements(pending)
            sites = [self._context.site] if is_alone else self._context.config.processing_sites
            inventories = map(self._inventories.get_inventory, sites)
            receipts = (inventory.receipts - inventory.under_replicated for inventory in inventories)
            self._context.sets.distributed |= reduce(and_, receipts, pending)

    def _find_blocked_replacements(self, pending: SequenceSet) -> SequenceSet:
        """Return the references that must wait for the primary site, which may believe that it knows all.

        The first reference of a field and band does not wait. A batch that misses it names its detectors.
        """
        source = self._get_reachable_inventory(self._source_site)
        is_bypass_possible = self._has_bypass_link or self._was_interrupted
        if not is_bypass_possible or (source is not None and not source.bypasses_standby):
            return EMPTY_SEQUENCES
        return SequenceSet.from_numbers(
            manifest.sequence
            for manifest in filter(None, map(self._manifests.get_manifest, pending))
            if any(
                row.object_key != manifest.object_key
                for row in self._context.catalog.find_references(
                    manifest.exposure.field, manifest.exposure.band
                )
            )
        )
