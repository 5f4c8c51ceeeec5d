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

from polaris_relay.ledger.references.selection import RECOVERED_SET
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.config import SiteRole
from polaris_relay.model.custody_messages import Inventory
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.transport.routing import find_tree_path

_HISTORY_KEY = "has-reference-history"
_OUTAGE_TIMEOUT_MULTIPLE = 3
"""After this many link timeouts without contact, a new reference no longer waits for the primary site."""


def list_other_voting_sites(state: SiteState) -> list[str]:
    """Return the summit and the processing sites, except this site."""
    sites = [state.config.get_site(SiteRole.SOURCE), *state.config.processing_sites]
    return [site for site in sites if site != state.site]


def has_reached_all_voters(state: SiteState) -> bool:
    return set(list_other_voting_sites(state)) <= set(state.inventories.reachable_sites)


def _list_peer_inventories(state: SiteState) -> list[Inventory]:
    return [*state.list_reachable_inventories(), *state.inventories.sibling_inventories.values()]


def find_unmerged_references(state: SiteState) -> SequenceSet:
    """Return the manifests that a peer or a local relay offers, this ledger lacks, and may be references."""
    known = state.manifests.sequences
    peers = _list_peer_inventories(state)
    offered = (((peer.references | peer.distributed) - known) & peer.manifests for peer in peers)
    # A relay does not report the kind of a manifest, but a peer that lists the manifest does.
    stored = (report.manifests - known for report in state.holdings.reports.values())
    unclassified = reduce(or_, stored, EMPTY_SEQUENCES)
    for peer in peers:
        unclassified -= peer.manifests
    return reduce(or_, offered, unclassified)


class ReferenceKnowledge:
    def __init__(self, state: SiteState) -> None:
        self._state = state
        self._primary_site = state.config.get_site(SiteRole.PRIMARY)
        self._standby_site = state.config.get_site(SiteRole.STANDBY)
        self._primary_contact_time = self._standby_contact_time = self._update_time = state.start_time
        self._is_standby_down = False
        """The standby site has stayed silent while the summit answered, which it cannot do in an outage."""
        self._is_durable = state.role is SiteRole.STANDBY
        stored = state.catalog.list_state(_HISTORY_KEY).get(_HISTORY_KEY)
        self._is_catalog_new = self._is_durable and stored is None
        self._reported_relays: set[str] = set()
        self._uncataloged = EMPTY_SEQUENCES
        """Manifests that the relays held when they first reported, and that the catalog still lacks."""
        self.has_history = self._is_durable and stored == b"1"
        if self._is_catalog_new:
            # A catalog of release 0.3.0 has manifests and no record.
            self._record_history(bool(state.manifests.sequences))

    def update_state(self, now: float) -> None:
        self._update_distributed(now)
        has_relay_history = self._merge_first_reports() and self._is_catalog_new
        if self._state.role is SiteRole.PRIMARY and self._check_isolation(now):
            self.has_history = False
        elif not self.has_history and (has_relay_history or self._has_merged_history()):
            self._record_history(True)

    def explain_uncertainty(self, now: float, *, needs_history: bool = True) -> str | None:
        """Return why this processing site may not know a distributed reference, or None if it knows all."""
        state = self._state
        if not state.holdings.has_all_relays and now < state.start_time + state.config.cluster.link_timeout_s:
            return "this ledger has just started, and its relays have not all reported"
        if find_unmerged_references(state) or self._uncataloged & state.manifests.references:
            return "this ledger is fetching manifests that may be references"
        if not needs_history:
            return None
        if not self.has_history:
            cause = "started with empty disks" if self._is_durable else "has been stopped or cut off"
            return f"this site {cause}, and no site that knows all references has answered since"
        return None

    def _check_isolation(self, now: float) -> bool:
        """Return whether the standby site may be distributing a reference without the primary site."""
        state, timeout_s = self._state, self._state.config.cluster.link_timeout_s
        was_paused, self._update_time = now > self._update_time + 2 * timeout_s, now
        if self._standby_site in state.inventories.reachable_sites:
            self._standby_contact_time, self._is_standby_down = now, False
        elif self._has_peer_with_history(list_other_voting_sites(state)):
            self._is_standby_down |= now > self._standby_contact_time + timeout_s
        elif not self._is_standby_down:
            # While a path is up, a running ledger of the standby site receives this site's inventory.
            path = find_tree_path(state.config, state.view.live_links, state.site, self._standby_site)
            return was_paused or path is None
        return was_paused

    def _has_peer_with_history(self, sites: list[str]) -> bool:
        inventories = self._state.inventories
        reachable_sites = (site for site in sites if site in inventories.reachable_sites)
        return any(inventories.get_inventory(site).has_reference_history for site in reachable_sites)

    def _has_merged_history(self) -> bool:
        """The voting sites together know every reference, even if each one has started with empty disks."""
        state = self._state
        has_source = (
            self._has_peer_with_history(list_other_voting_sites(state))
            or any(
                sibling.has_reference_history for sibling in state.inventories.sibling_inventories.values()
            )
            or has_reached_all_voters(state)
        )
        return has_source and not find_unmerged_references(state)

    def _merge_first_reports(self) -> bool:
        """Return whether the first report of a relay lists manifests, which then predate this process.

        A reference that only the relays remember may have been distributed, so it counts as delivered.
        """
        state, reports = self._state, self._state.holdings.reports
        stored = [reports[relay].manifests for relay in reports.keys() - self._reported_relays]
        self._reported_relays.update(reports)
        if state.role is not SiteRole.SOURCE and (stored or self._uncataloged):
            state.sets[RECOVERED_SET] |= self._uncataloged & state.manifests.references
            self._uncataloged = reduce(or_, stored, self._uncataloged) - state.manifests.sequences
        return any(stored)

    def _record_history(self, has_history: bool) -> None:
        self.has_history = has_history
        if self._is_durable:
            self._state.catalog.put_state(_HISTORY_KEY, b"1" if has_history else b"0")

    def _update_distributed(self, now: float) -> None:
        state = self._state
        for inventory in _list_peer_inventories(state):
            state.sets["distributed"] |= inventory.distributed
        if self._primary_site in state.inventories.reachable_sites:
            self._primary_contact_time = now
        if pending := state.manifests.references - state.distributed:
            timeout_s = _OUTAGE_TIMEOUT_MULTIPLE * state.config.cluster.link_timeout_s
            is_alone = state.role is SiteRole.STANDBY and now > self._primary_contact_time + timeout_s
            sites = [state.site] if is_alone else state.config.processing_sites
            inventories = map(state.inventories.get_inventory, sites)
            receipts = (inventory.receipts - inventory.under_replicated for inventory in inventories)
            state.sets["distributed"] |= reduce(and_, receipts, pending)
