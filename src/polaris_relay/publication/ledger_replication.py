"""The peers with which a ledger replicates batches.

A ledger exchanges batches with its siblings. Only the active replica also does so with the other sites, so a
batch crosses a link once. A ledger that does not vote follows one of these peers, which pushes each new
batch.
"""

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.sequence import EMPTY_SEQUENCES
from polaris_relay.protocol.network import Outbox
from polaris_relay.publication.batch_offers import ReplicationPeer
from polaris_relay.publication.peers import (
    HEARTBEATS_PER_TIMEOUT,
    TYPICAL_BATCH_BYTES,
    PeerMonitor,
)
from polaris_relay.publication.replicas import ReplicaMonitor
from polaris_relay.publication.replication import BatchReplicator, SourceRanking
from polaris_relay.storage.batch_store import BatchStore


class LedgerReplicator(BatchReplicator):
    def __init__(
        self,
        config: ClusterConfig,
        node_name: str,
        batches: BatchStore,
        outbox: Outbox,
        replicas: ReplicaMonitor | None = None,
    ) -> None:
        """Without `replicas`, the ledger is always active, and exchanges batches with every other one."""
        monitor = replicas.peers if replicas else PeerMonitor(config, node_name)
        overdue_margin_s = config.settings.link_timeout_s / HEARTBEATS_PER_TIMEOUT
        super().__init__(config, node_name, batches, outbox, monitor, overdue_margin_s)
        self._replicas = replicas
        self._summit_ledgers = config.list_ledgers(config.get_site(SiteRole.SOURCE))
        self._is_summit_ledger = node_name in self._summit_ledgers

    @property
    def _is_active(self) -> bool:
        return self._replicas is None or self._replicas.is_active

    def _is_clock_source(self, name: str) -> bool:
        return name in self._offers.ledgers

    def _is_batch_source(self, name: str) -> bool:
        return name in self._offers.ledgers

    def _is_early_source(self, name: str) -> bool:
        return self._is_remote_voter(name)

    def _is_following(self, name: str) -> bool:
        return name == self._fetcher.followed

    def _offers_batches(self, name: str) -> bool:
        return True

    def _reports_summit_contact(self, now: float) -> bool:
        return self._is_summit_ledger or self._has_contact_through(self._summit_ledgers, now)

    def _list_recipients(self, is_heartbeat_due: bool, now: float) -> list[str]:
        gateways = filter(self._offers.is_gateway, self._offers.peers)
        served = (name for name in gateways if self._is_active or self._offers.is_local(name))
        return self._list_partner_ledgers() + [name for name in served if self.monitor.is_live(name, now)]

    def _rank_sources(self, now: float) -> SourceRanking:
        # The size of a whole batch avoids a second copy on a slow link.
        sources = self._sort_live_peers(self._list_partner_ledgers(), TYPICAL_BATCH_BYTES, now)
        first = next(filter(self._is_source_of_commits, sources), None)
        return SourceRanking(
            sources, None if self.evidence.is_voter else first, first is not None, first is not None
        )

    def _record_evidence(self, source: str, peer: ReplicationPeer) -> None:
        if self.evidence.is_voter and self._is_remote_voter(source):
            self.evidence.record_quorum(source, peer)
        elif self._is_source_of_commits(source):
            self.evidence.record_forwarded_evidence(peer)
        else:
            self._offers.set_unfetched(peer, EMPTY_SEQUENCES)

    def _is_remote_voter(self, name: str) -> bool:
        return name in self.evidence.voters and not self._offers.is_local(name)

    def _is_source_of_commits(self, ledger: str) -> bool:
        """Two voting sites are a quorum. Any other ledger depends on an active replica that is current."""
        is_current = self._offers.peers[ledger].advertisement.is_current
        if not self._offers.is_local(ledger):
            return ledger in self.evidence.voters and (self.evidence.is_voter or is_current)
        return (
            is_current
            and self._replicas is not None
            and ledger == self._replicas.get_active_ledger(self._offers.site)
        )

    def _list_partner_ledgers(self) -> list[str]:
        """Return the ledgers that this node exchanges advertisements with, those of its own site first."""
        if self._replicas is None:
            return self._offers.ledgers
        sites = self._offers.other_sites if self._is_active else []
        return self._offers.local_ledgers + list(map(self._replicas.get_active_ledger, sites))
