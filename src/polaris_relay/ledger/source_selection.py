"""Chooses the neighboring site from which a ledger requests the files of an object."""

import itertools
from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

from polaris_relay.config.cluster import SiteRole
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.eviction import EVICTING_ROLES
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.model.identifiers import FileKey, NodeRole
from polaris_relay.model.manifest import FileEntry
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.network import NetworkView
from polaris_relay.transport.routing import find_tree_path, list_neighbors


class TransitRoute(NamedTuple):
    """A route through a `neighbor` that does not fetch the object itself."""

    neighbor: str
    sources: list[str]
    """The sites next to `neighbor` that are asked to send it the files."""
    uses_reserve: bool
    """The neighbor takes the files only into its reserved space or its transit cache."""


class SourceSelector:
    """Requests follow the routing tree, so an object crosses the ocean once however many sites lack it."""

    def __init__(self, context: LedgerContext, inventories: InventoryExchange) -> None:
        self._config = context.config
        self._site = context.site
        self._placement = context.placement
        self._inventories = inventories
        self._paths: dict[str, list[str]] = {}
        """The sites from the first hop to each site that has a route, nearest site first."""
        self._neighbors: dict[str, list[str]] = {}
        """The neighbors of each neighbor."""

    @property
    def routable_sites(self) -> list[str]:
        return list(self._paths)

    def update_routes(self, view: NetworkView) -> None:
        config, links, own_site = self._config, view.live_links, self._site
        paths = [find_tree_path(config, links, own_site, site) for site in config.sites if site != own_site]
        self._paths = {path[-1]: path[1:] for path in sorted(filter(None, paths), key=len)}
        neighbors = list_neighbors(config, links, own_site)
        self._neighbors = {site: list_neighbors(config, links, site) for site in neighbors}

    def list_holders(self, sequence: SequenceNumber) -> list[str]:
        get_inventory = self._inventories.get_inventory
        return [site for site in self._paths if sequence in get_inventory(site).receipts]

    def find_supply_path(self, sequence: SequenceNumber) -> list[str]:
        """Return the sites up to the nearest holder whose complete copy can come here, or none."""
        reachable_sites = self._inventories.reachable_sites
        for holder in self.list_holders(sequence):
            path = self._paths[holder]
            if holder in reachable_sites and all(self._will_forward(site, sequence) for site in path[:-1]):
                return path
        return []

    def choose_source(self, sequence: SequenceNumber, failure_count: int) -> str | None:
        """Return a neighbor. `failure_count` is the number of requests since a file last arrived."""
        if path := self.find_supply_path(sequence):
            return path[0]
        holders = self.list_holders(sequence)
        # No complete copy is on its way. Partial copies at several neighbors may still add up to one.
        upstream = self._paths.get(self._config.get_site(SiteRole.SOURCE), [])[:1]
        direct_holders = [site for site in self._neighbors if site in holders]
        candidates = list(dict.fromkeys([*direct_holders, *upstream, *self._neighbors]))
        return candidates[failure_count % len(candidates)] if candidates else None

    def find_transit_route(self, sequence: SequenceNumber, *, is_stalled: bool) -> TransitRoute | None:
        """Return a route if no neighbor holds the object, and none fetches it or that `is_stalled`."""
        reachable_sites, get_inventory = self._inventories.reachable_sites, self._inventories.get_inventory
        holders = [site for site in self.list_holders(sequence) if site in reachable_sites]
        if self._neighbors.keys() & holders or (not is_stalled and self.find_supply_path(sequence)):
            return None
        for neighbor, adjacent_sites in self._neighbors.items():
            is_blocked = is_stalled and bool(holders)
            if neighbor not in reachable_sites or (self._will_forward(neighbor, sequence) and not is_blocked):
                continue
            # Without a complete copy, any site may have some of the files.
            sources = [site for site in holders or self._paths if site in adjacent_sites]
            uses_reserve = is_blocked or get_inventory(neighbor).is_full
            # Only eviction frees the reserved space again.
            if sources and (not uses_reserve or self._config.sites[neighbor].role in EVICTING_ROLES):
                return TransitRoute(neighbor, sources[:1] if holders else sources, uses_reserve)
        return None

    def address_transit_requests(
        self, sequence: SequenceNumber, entries: Collection[FileEntry], failure_count: int
    ) -> Iterator[tuple[str, dict[str, list[FileKey]]]]:
        """Yield the requests, as a relay and its `files_by_target`, of each silent site on the supply path.

        The relays of such a site pass files on, but none of its ledgers requests those that it lacks.
        """
        reachable_sites = self._inventories.reachable_sites
        holders = [*self.list_holders(sequence), self._config.get_site(SiteRole.SOURCE)]
        path = self._paths.get(next((site for site in holders if site in reachable_sites), ""), [])
        for site, source in itertools.pairwise(path):
            if site in reachable_sites:
                continue
            files_by_target: dict[str, list[FileKey]] = {}
            for entry in entries:
                # Nobody reports which of the relays are live, so repeated requests move on to the next one.
                relays = self._placement.rank_relays(site, entry.placement_index)
                files_by_target.setdefault(relays[failure_count // 2 % len(relays)], []).append(entry.file)
            for relay in self._config.list_nodes(source, NodeRole.RELAY):
                yield relay, files_by_target

    def address_requests(
        self, site: str, sequence: SequenceNumber, entries: Collection[FileEntry], *, is_broadcast: bool
    ) -> Mapping[str, Collection[FileEntry]]:
        """Return the relays of `site` to ask for `entries`. Both holders of a file would send all of it."""
        inventory = self._inventories.get_inventory(site)
        has_second_copy = sequence in inventory.duplicated or sequence in inventory.duplicating
        if is_broadcast or not has_second_copy or site not in self._inventories.reachable_sites:
            return dict.fromkeys(self._config.list_nodes(site, NodeRole.RELAY), entries)
        return self.assign_entries(site, entries)

    def address_restores(
        self, site: str, sequence: SequenceNumber, entries: Collection[FileEntry], rank: int
    ) -> Mapping[str, Collection[FileEntry]]:
        """Return the relays of `site` to ask for `entries` from their object store, if it may have them."""
        is_offloaded = sequence in self._inventories.get_inventory(site).offloaded
        if self._config.sites[site].object_store and (is_offloaded or not self.list_holders(sequence)):
            return self.assign_entries(site, entries, rank)
        return {}

    def assign_entries(
        self, site: str, entries: Collection[FileEntry], rank: int = 0
    ) -> dict[str, list[FileEntry]]:
        """Give each entry to the live relay at index `rank` of its ranking, modulo their number."""
        absent_relays = self._inventories.get_inventory(site).absent_relays
        entries_by_relay: dict[str, list[FileEntry]] = {}
        for entry in entries:
            ranking = self._placement.rank_relays(site, entry.placement_index)
            if relays := [relay for relay in ranking if relay not in absent_relays]:
                entries_by_relay.setdefault(relays[rank % len(relays)], []).append(entry)
        return entries_by_relay

    def list_alternatives(self, site: str, sequence: SequenceNumber) -> list[str]:
        """If `site` has the object only in its bucket, return the other neighbors that hold it."""
        if sequence not in self._inventories.get_inventory(site).offloaded:
            return []
        return [other for other in self.list_holders(sequence) if other != site and other in self._neighbors]

    def _will_forward(self, site: str, sequence: SequenceNumber) -> bool:
        inventory = self._inventories.get_inventory(site)
        is_reachable = site in self._inventories.reachable_sites
        if self._config.sites[site].object_store and sequence in inventory.unavailable:
            return False  # The site may be waiting for its bucket.
        return is_reachable and not inventory.is_full and sequence not in inventory.evicted
