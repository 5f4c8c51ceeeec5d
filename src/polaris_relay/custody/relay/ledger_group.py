"""The ledger replicas of a relay's site. A relay does not know which of them is active."""

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.protocol.network import Message, Outbox


class LedgerGroup:
    def __init__(self, config: ClusterConfig, site: str, outbox: Outbox) -> None:
        self.names = config.list_ledgers(site)
        self._outbox = outbox

    def send_to_all(self, message: Message) -> None:
        for ledger in self.names:
            self._outbox.send(ledger, message)
