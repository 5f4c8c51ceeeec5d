"""The exchange of site inventories between ledgers.

An inventory is soft state: the newest one replaces the last, so a site that loses a disk withdraws its
receipts by no longer listing them. An update carries only the epochs that have changed since the version
that its receiver acknowledged, so its size depends neither on the objects nor on past summit restarts.

Every replica of a site computes its inventory from the same relay reports, so any of them represents the
site. Siblings exchange theirs, and only the active replica sends its inventory to other sites.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import asdict, replace

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.ledger.failed_reads import FailedReadMemory
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import find_repeated, group_by_count, join_sequences
from polaris_relay.protocol.custody_messages import (
    Inventory,
    InventoryAcknowledgement,
    InventoryUpdate,
    ScrubProgress,
)
from polaris_relay.protocol.network import Outbox
from polaris_relay.protocol.timers import get_next_period_time

HEARTBEAT_INTERVAL_S = 0.5
UPDATE_BURST_COUNT = 4
"""Changes are sent at once, unless there are more than this many ahead of one for each heartbeat."""
_RECEIPT_INTERVAL_S = 0.05
"""Cameras wait for the receipts of the standby site, so it sends those to the summit this often."""
_ACKNOWLEDGEMENT_INTERVAL_S = 0.4
"""The next heartbeat repeats an update that has no acknowledgement."""
SILENCE_FACTOR = 1.5
"""A ledger is unreachable after this many link timeouts, which leaves time to route around a failure."""
SAVED_COPY_COUNT = 2


def has_saved_copies(receipts_by_site: Iterable[SequenceSet], sequences: Sequence[SequenceNumber]) -> bool:
    """The definition of "saved": two sites each have a receipt for every manifest of `sequences`."""
    holder_count = sum(all(item in receipts for item in sequences) for receipts in receipts_by_site)
    return bool(sequences) and holder_count >= SAVED_COPY_COUNT


@dataclass
class _Peer:
    """Another ledger."""

    site: str
    inventory: Inventory = field(default_factory=Inventory)
    incarnation: bytes | None = None
    received: tuple[bytes, int] | None = None
    acknowledged: tuple[bytes, int] | None = None
    expiry_time: float = -math.inf
    sent_time: float = -math.inf
    """When the peer last stated that `inventory` was its own."""
    next_heartbeat_time: float = -math.inf
    update_time: float = -math.inf
    """When this ledger last sent the peer an update."""
    acknowledgement_time: float = -math.inf


def _get_sets(inventory: Inventory) -> dict[str, SequenceSet]:
    return {name: value for name, value in asdict(inventory).items() if isinstance(value, SequenceSet)}


def _apply_changes(base: Inventory, changes: Inventory, changed_epochs: tuple[int, ...]) -> Inventory:
    sets = {
        name: (sequences - sequences.select_epochs(changed_epochs)) | getattr(changes, name)
        for name, sequences in _get_sets(base).items()
        if sequences
    }
    return replace(changes, **sets)


class InventoryExchange:
    def __init__(self, config: ClusterConfig, node_name: str, incarnation: bytes, outbox: Outbox) -> None:
        self._timeout_s = SILENCE_FACTOR * config.settings.link_timeout_s
        self._site = config.nodes[node_name].site
        self._voting_sites = [config.get_site(SiteRole.SOURCE), *config.processing_sites]
        self._incarnation = incarnation
        self._outbox = outbox
        self._inventory = self._versioned_inventory = self._sent_inventory = Inventory()
        self._version = 0
        """That of `_versioned_inventory`. An inventory gets a version when it is first sent."""
        self._changes_by_base: dict[int, tuple[Inventory, tuple[int, ...]]] = {}
        self._next_update_time = self._heartbeat_time = self._next_receipt_time = -math.inf
        self._sent_receipts = EMPTY_SEQUENCES
        is_standby = config.sites[self._site].role is SiteRole.STANDBY
        self._awaiting_site = config.get_site(SiteRole.SOURCE) if is_standby else None
        self._epoch_versions: dict[int, int] = {}
        """The version in which each epoch last changed."""
        self._peers = {
            name: _Peer(site)
            for site in config.sites
            for name in config.list_ledgers(site)
            if name != node_name
        }
        self._sources = {site: config.list_ledgers(site)[0] for site in config.sites if site != self._site}
        """For each other site, the ledger whose inventory arrived last."""
        self._recipients: list[str] = []
        self.failed_reads = FailedReadMemory()
        self.scrub_progress: ScrubProgress | None = None
        self.lag_s = 0.0
        self.revision = 0
        """Rises when a peer's inventory, or whether it is reachable or current, changes."""
        self.expiry_time = -math.inf
        """The next three attributes stay valid until this time."""
        self.reachable_sites: list[str] = []
        """The other sites from which a ledger has sent an inventory recently."""
        self.current_sites: list[str] = []
        """Those of `reachable_sites` whose inventory did not outlast the timeout in a queue or a pause."""
        self.sibling_inventories: dict[str, Inventory] = {}
        """The inventory of each other replica of this site that has sent one recently."""

    @property
    def version(self) -> int:
        """The newest version. Any inventory that is published from now on and differs gets a higher one."""
        return self._version

    @property
    def timeout_s(self) -> float:
        """Another ledger counts an inventory as current for this long after it was sent."""
        return self._timeout_s

    def is_acknowledged(self, version: int, now: float) -> bool:
        """Whether each ledger that may count an inventory of this process has `version` or a later one."""
        replies = (p.acknowledged for p in self._peers.values() if now < p.update_time + self._timeout_s)
        return all(reply and reply[0] == self._incarnation and reply[1] >= version for reply in replies)

    def get_inventory(self, site: str) -> Inventory:
        """Return the last known inventory of `site`, which may be this site."""
        if site == self._site:
            return self._inventory
        return self.failed_reads.correct_inventory(site, self._peers[self._sources[site]].inventory)

    def get_source(self, site: str) -> str:
        """Return the ledger whose inventory `get_inventory` returns for another site."""
        return self._sources[site]

    def list_reachable_inventories(self) -> list[Inventory]:
        return [self.get_inventory(site) for site in self.reachable_sites]

    def group_by_copy_count(self, sequences: SequenceSet) -> list[SequenceSet]:
        """Element i has those of `sequences` with i complete copies on the live relays of other sites."""
        peers = self.list_reachable_inventories()
        return group_by_count(
            sequences, (held for peer in peers for held in (peer.receipts, peer.duplicated))
        )

    def find_needed_by_peers(self, sequences: SequenceSet) -> SequenceSet:
        """Return those of `sequences` that a reachable site lacks and has space for."""
        peers = (peer for peer in self.list_reachable_inventories() if not peer.is_full)
        return join_sequences(sequences - peer.receipts - peer.evicted - peer.unavailable for peer in peers)

    def list_peer_inventories(self) -> list[Inventory]:
        """Return the inventories of the reachable sites and of the siblings."""
        return [*self.list_reachable_inventories(), *self.sibling_inventories.values()]

    def list_other_voting_sites(self) -> list[str]:
        return [site for site in self._voting_sites if site != self._site]

    def has_reached_all_voters(self) -> bool:
        return set(self.list_other_voting_sites()) <= set(self.reachable_sites)

    def is_saved(self, *sequences: SequenceNumber) -> bool:
        """Whether two sites each report all of `sequences` now. An unreachable site may be destroyed."""
        return has_saved_copies(self._iterate_receipts(self.current_sites), sequences)

    def find_saved(self, sequences: SequenceSet) -> SequenceSet:
        """Return those of `sequences` for which `is_saved` is true."""
        sites = (self._site, *self.current_sites) if sequences else ()
        return find_repeated(sequences & self.get_inventory(site).receipts for site in sites)

    def was_saved(self, sequence: SequenceNumber) -> bool:
        """Whether the last inventories of two sites have a receipt for `sequence`."""
        return has_saved_copies(self._iterate_receipts(self._sources), (sequence,))

    def _iterate_receipts(self, other_sites: Iterable[str]) -> Iterable[SequenceSet]:
        return (self.get_inventory(site).receipts for site in (self._site, *other_sites))

    def handle_update(self, ledger: str, update: InventoryUpdate, now: float, delay_s: float = 0.0) -> None:
        """`delay_s` is the time since `ledger` sent the update."""
        peer = self._peers[ledger]
        known_version = peer.received[1] if peer.received and peer.received[0] == update.incarnation else -1
        if update.version < known_version:
            return
        if update.incarnation != peer.incarnation:
            # A new process needs this inventory, and learns from the reply which one this ledger has.
            peer.incarnation, peer.next_heartbeat_time = update.incarnation, now
            self.revision += 1
        peer.acknowledged = update.acknowledged
        if (inventory := update.inventory) is not None and update.base_version <= max(known_version, 0):
            if update.base_version:
                inventory = _apply_changes(peer.inventory, inventory, update.changed_epochs)
            if inventory != peer.inventory:
                self.revision, self.expiry_time = self.revision + 1, -math.inf
                if forgotten := inventory.forgotten_reads.get(self._site):  # Until the next one is published.
                    self._inventory = replace(self._inventory, receipts=self._inventory.receipts - forgotten)
            peer.inventory, peer.received = inventory, (update.incarnation, update.version)
        is_current = peer.received == (update.incarnation, update.version)
        is_due = inventory is not None and now >= peer.acknowledgement_time + _ACKNOWLEDGEMENT_INTERVAL_S
        if ledger not in self._recipients and (is_due or not is_current):
            peer.acknowledgement_time = now
            self._outbox.send(ledger, InventoryAcknowledgement(peer.received))
        if is_current:
            if self._sources.get(peer.site, ledger) != ledger:
                self.revision, self.expiry_time = self.revision + 1, -math.inf
            elif now >= min(peer.expiry_time, peer.sent_time + self._timeout_s):
                self.expiry_time = -math.inf
            peer.expiry_time = now + self._timeout_s
            peer.sent_time = max(peer.sent_time, now - max(delay_s, 0.0))
            if peer.site != self._site:
                self._sources[peer.site] = ledger
                self.failed_reads.record_inventory(peer.site, update.incarnation, peer.inventory)

    def handle_acknowledgement(self, ledger: str, message: InventoryAcknowledgement) -> None:
        self._peers[ledger].acknowledged = message.acknowledged

    def expire_heartbeats(self) -> None:
        """Make every heartbeat due, because the last ones may have had no route."""
        for peer in self._peers.values():
            peer.next_heartbeat_time = -math.inf

    def update_reachability(self, now: float) -> None:
        if now < self.expiry_time:
            return
        live = {name: peer for name, peer in self._peers.items() if now < peer.expiry_time}
        reachable_sites = [site for site, ledger in self._sources.items() if ledger in live]
        current_sites = [
            site for site in reachable_sites if now < live[self._sources[site]].sent_time + self._timeout_s
        ]
        siblings = {name: peer.inventory for name, peer in live.items() if peer.site == self._site}
        state = reachable_sites, current_sites, siblings
        self.revision += state != (self.reachable_sites, self.current_sites, self.sibling_inventories)
        self.reachable_sites, self.current_sites, self.sibling_inventories = state
        times = (time for p in live.values() for time in (p.expiry_time, p.sent_time + self._timeout_s))
        self.expiry_time = min((time for time in times if time > now), default=math.inf)

    def publish_inventory(self, inventory: Inventory, recipients: list[str], now: float) -> None:
        """Send `inventory` to `recipients` if it has changed, else a heartbeat when one is due."""
        if is_due := now >= self._heartbeat_time:
            self.expiry_time = -math.inf  # Otherwise an outdated one would wake the ledger.
        self.update_reachability(now)
        self._recipients, self._inventory = recipients, inventory
        self._heartbeat_time = get_next_period_time(now, HEARTBEAT_INTERVAL_S)
        has_changed = inventory != self._sent_inventory and (is_due or now >= self._next_update_time)
        if has_changed:
            burst_start_time = now - UPDATE_BURST_COUNT * HEARTBEAT_INTERVAL_S
            next_time = max(self._next_update_time, burst_start_time) + HEARTBEAT_INTERVAL_S
            self._next_update_time = min(next_time, now + 2 * HEARTBEAT_INTERVAL_S)
            self._sent_inventory = inventory
        has_receipts = self._awaiting_site is not None and inventory.receipts != self._sent_receipts
        if has_receipts := has_receipts and (has_changed or now >= self._next_receipt_time):
            self._sent_receipts, self._next_receipt_time = inventory.receipts, now + _RECEIPT_INTERVAL_S
        for ledger in recipients:
            peer = self._peers[ledger]
            is_awaiting = has_receipts and peer.site == self._awaiting_site
            if has_changed or is_awaiting or now >= peer.next_heartbeat_time:
                peer.update_time, peer.next_heartbeat_time = now, self._heartbeat_time
                self._record_version()
                self._outbox.send(ledger, self._create_update(peer))

    def _record_version(self) -> None:
        if self._inventory == self._versioned_inventory:
            return
        self._version += 1
        for name, previous in _get_sets(self._versioned_inventory).items():
            if (current := getattr(self._inventory, name)) != previous:
                self._epoch_versions |= dict.fromkeys((current ^ previous).epochs, self._version)
        self._versioned_inventory, self._changes_by_base = self._inventory, {}

    def _create_update(self, peer: _Peer) -> InventoryUpdate:
        progress = self.scrub_progress if peer.site == self._site else None
        update = InventoryUpdate(
            self._incarnation, self._version, None, peer.received, scrub_progress=progress, lag_s=self.lag_s
        )
        if peer.acknowledged is None or peer.acknowledged[0] != self._incarnation:
            return replace(update, inventory=self._inventory)
        if (base_version := peer.acknowledged[1]) == self._version:
            return update
        if base_version not in self._changes_by_base:
            self._changes_by_base[base_version] = self._select_changes(base_version)
        changes, epochs = self._changes_by_base[base_version]
        return replace(update, inventory=changes, base_version=base_version, changed_epochs=epochs)

    def _select_changes(self, base_version: int) -> tuple[Inventory, tuple[int, ...]]:
        epochs = tuple(epoch for epoch, version in self._epoch_versions.items() if version > base_version)
        sets = {name: value.select_epochs(epochs) for name, value in _get_sets(self._inventory).items()}
        # Only the default value itself is omitted from the message.
        changes = replace(self._inventory, **{name: value or EMPTY_SEQUENCES for name, value in sets.items()})
        return changes, epochs
