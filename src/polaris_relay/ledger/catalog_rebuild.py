"""Whether a ledger has read the manifests that existed at its start.

A process cannot tell whether its catalog is new or an old snapshot. It waits only for the manifests that were
on offer when its relays had answered, because under continuous ingest some manifest is always unknown.
"""

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.manifest_offers import ManifestOffers
from polaris_relay.model.sequence import SequenceSet


class CatalogRebuild:
    def __init__(
        self,
        context: LedgerContext,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        offers: ManifestOffers,
    ) -> None:
        self._context = context
        self._holdings = holdings
        self._inventories = inventories
        self._offers = offers
        self._awaited: SequenceSet | None = None
        self.reason: str | None = "it has just started"
        """Why the catalog may lack a stored manifest. Once it is None, it stays so."""

    def update_state(self, now: float) -> None:
        if self.reason is None:
            return
        if not self._has_heard_sources(now):
            self._awaited = None
            self.reason = f"these relays have not answered: {', '.join(self._holdings.absent_relays)}"
            return
        unknown = self._offers.find_unknown_manifests()
        self._awaited = unknown if self._awaited is None else unknown & self._awaited
        self.reason = f"unknown_manifest_count={len(self._awaited)}" if self._awaited else None

    def _has_heard_sources(self, now: float) -> bool:
        """A relay that is silent for longer than a restart takes is replaced by the other sites."""
        if self._holdings.has_no_pending_relays or self._holdings.has_no_recent_absence(now):
            return True
        has_waited = now >= self._context.start_time + self._context.config.settings.deadline_s
        return has_waited and bool(self._inventories.reachable_sites)
