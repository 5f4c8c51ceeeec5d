"""The exchange of site inventories between ledgers.

An inventory is soft state: the newest one replaces the last, so a site that loses a disk withdraws its
receipts by no longer listing them. An update carries only the epochs that have changed since the version
that its receiver acknowledged, so its size depends neither on the objects nor on past summit restarts.
"""

from dataclasses import dataclass, field

from msgspec.structs import asdict, replace

from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.custody_messages import Inventory, InventoryUpdate
from polaris_relay.model.network import Outbox
from polaris_relay.model.sequence import SequenceSet

HEARTBEAT_INTERVAL_S = 0.5
SILENCE_FACTOR = 1.5
"""A ledger is unreachable after this many link timeouts, which leaves time to route around a failure."""


@dataclass
class _Peer:
    inventory: Inventory = field(default_factory=Inventory)
    received: tuple[bytes, int] | None = None
    acknowledged: tuple[bytes, int] | None = None
    expiry_time: float = float("-inf")


def _get_sets(inventory: Inventory) -> dict[str, SequenceSet]:
    return {name: value for name, value in asdict(inventory).items() if isinstance(value, SequenceSet)}


def _apply_changes(base: Inventory, changes: Inventory, changed_epochs: tuple[int, ...]) -> Inventory:
    sets = {
        name: (sequences - sequences.select_epochs(changed_epochs)) | getattr(changes, name)
        for name, sequences in _get_sets(base).items()
    }
    return replace(changes, **sets)


class InventoryExchange:
    def __init__(self, config: ClusterConfig, site: str, incarnation: bytes, outbox: Outbox) -> None:
        self._ledgers = {name: config.get_ledger(name) for name in config.sites}
        self._timeout_s = SILENCE_FACTOR * config.cluster.link_timeout_s
        self._site = site
        self._incarnation = incarnation
        self._outbox = outbox
        self._inventory = Inventory()
        self._version = 0
        self._epoch_versions: dict[int, int] = {}
        """The version in which each epoch last changed."""
        self._next_heartbeat_time = 0.0
        self._peers = {name: _Peer() for name in config.sites if name != site}
        self.reachable_sites: list[str] = []
        """The other sites whose ledgers have been heard recently."""

    def get_inventory(self, site: str) -> Inventory:
        """Return the last known inventory of `site`, which may be this site."""
        return self._inventory if site == self._site else self._peers[site].inventory

    def handle_update(self, site: str, update: InventoryUpdate, now: float) -> None:
        peer = self._peers[site]
        known_version = peer.received[1] if peer.received and peer.received[0] == update.incarnation else -1
        if update.version < known_version:
            return
        peer.acknowledged = update.acknowledged
        if (inventory := update.inventory) is not None and update.base_version <= max(known_version, 0):
            if update.base_version:
                inventory = _apply_changes(peer.inventory, inventory, update.changed_epochs)
            peer.inventory, peer.received = inventory, (update.incarnation, update.version)
        elif known_version < 0:
            return
        peer.expiry_time = now + self._timeout_s

    def publish_inventory(self, inventory: Inventory, now: float) -> None:
        """Send `inventory` if it has changed, else a heartbeat when one is due."""
        self.reachable_sites = [site for site, peer in self._peers.items() if now < peer.expiry_time]
        if inventory != self._inventory:
            self._record_version(inventory)
        elif now < self._next_heartbeat_time:
            return
        self._next_heartbeat_time = now + HEARTBEAT_INTERVAL_S
        for site, peer in self._peers.items():
            self._outbox.send(self._ledgers[site], self._create_update(peer))

    def _record_version(self, inventory: Inventory) -> None:
        self._version += 1
        for name, previous in _get_sets(self._inventory).items():
            if (current := getattr(inventory, name)) != previous:
                changes = (current - previous) | (previous - current)
                self._epoch_versions |= dict.fromkeys(changes.epochs, self._version)
        self._inventory = inventory

    def _create_update(self, peer: _Peer) -> InventoryUpdate:
        update = InventoryUpdate(self._incarnation, self._version, None, peer.received)
        if peer.acknowledged is None or peer.acknowledged[0] != self._incarnation:
            return replace(update, inventory=self._inventory)
        if (base_version := peer.acknowledged[1]) == self._version:
            return update
        epochs = tuple(epoch for epoch, version in self._epoch_versions.items() if version > base_version)
        sets = {name: value.select_epochs(epochs) for name, value in _get_sets(self._inventory).items()}
        changes = replace(self._inventory, **sets)
        return replace(update, inventory=changes, base_version=base_version, changed_epochs=epochs)
