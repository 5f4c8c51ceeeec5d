"""The exchange of site inventories between ledgers.

An inventory is soft state: the newest one replaces the last, so a site that loses a disk withdraws its
receipts by no longer listing them. Its size follows the number of gaps, not the number of objects.
"""

from dataclasses import dataclass, field

from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.custody_messages import Inventory, InventoryUpdate
from polaris_relay.model.network import Outbox

HEARTBEAT_INTERVAL_S = 0.5
SILENCE_FACTOR = 1.5
"""A ledger is unreachable after this many link timeouts, which leaves time to route around a failure."""


@dataclass
class _Peer:
    inventory: Inventory = field(default_factory=Inventory)
    received: tuple[bytes, int] | None = None
    acknowledged: tuple[bytes, int] | None = None
    expiry_time: float = float("-inf")


class InventoryExchange:
    def __init__(self, config: ClusterConfig, site: str, incarnation: bytes, outbox: Outbox) -> None:
        self._ledgers = {name: config.get_ledger(name) for name in config.sites}
        self._timeout_s = SILENCE_FACTOR * config.cluster.link_timeout_s
        self._site = site
        self._incarnation = incarnation
        self._outbox = outbox
        self._inventory = Inventory()
        self._version = 0
        self._next_heartbeat_time = 0.0
        self._peers = {name: _Peer() for name in config.sites if name != site}
        self.reachable_sites: list[str] = []
        """The other sites whose ledgers have been heard recently."""

    def get_inventory(self, site: str) -> Inventory:
        """Return the last known inventory of `site`, which may be this site."""
        return self._inventory if site == self._site else self._peers[site].inventory

    def handle_update(self, site: str, update: InventoryUpdate, now: float) -> None:
        peer = self._peers[site]
        is_known = peer.received is not None and peer.received[0] == update.incarnation
        if is_known and peer.received and update.version < peer.received[1]:
            return
        peer.acknowledged = update.acknowledged
        if update.inventory is not None:
            peer.inventory, peer.received = update.inventory, (update.incarnation, update.version)
        if is_known or update.inventory is not None:
            peer.expiry_time = now + self._timeout_s

    def publish_inventory(self, inventory: Inventory, now: float) -> None:
        """Send `inventory` if it has changed, else a heartbeat when one is due."""
        self.reachable_sites = [site for site, peer in self._peers.items() if now < peer.expiry_time]
        if inventory != self._inventory:
            self._inventory = inventory
            self._version += 1
        elif now < self._next_heartbeat_time:
            return
        self._next_heartbeat_time = now + HEARTBEAT_INTERVAL_S
        for site, peer in self._peers.items():
            body = None if peer.acknowledged == (self._incarnation, self._version) else inventory
            update = InventoryUpdate(self._incarnation, self._version, body, peer.received)
            self._outbox.send(self._ledgers[site], update)
