"""The peers from which a gateway replicates batches.

A gateway follows the first current peer among: its site's ledgers, the other ledgers (nearest first), and the
gateways across a gateway link. The followed peer pushes each new batch to it. So does every ledger of the
gateway's own site, which makes the failure of one of them cost no time. A gateway that follows its own site
also watches the nearest other one, and fetches from there a batch that its own ledgers are slow to send,
and the backlog if they cannot store it.
"""

import itertools
import math

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.manifest import Exposure
from polaris_relay.protocol.network import Outbox
from polaris_relay.publication.batch_offers import (
    ReplicationPeer,
)
from polaris_relay.publication.peers import (
    PeerMonitor,
)
from polaris_relay.publication.replication import BatchReplicator, SourceRanking
from polaris_relay.storage.batch_store import BatchStore

_OVERDUE_MARGIN_S = 0.1
"""Subscribers wait for this, and a needless copy costs only one batch on a link."""
_WITHHELD_TERMS_LINK_TIMEOUTS = 2.0
"""How long the `withheld_terms` of a silent peer apply. It exceeds the lifetime of that peer's evidence."""


class GatewayReplicator(BatchReplicator):
    def __init__(self, config: ClusterConfig, node_name: str, batches: BatchStore, outbox: Outbox) -> None:
        super().__init__(
            config, node_name, batches, outbox, PeerMonitor(config, node_name), _OVERDUE_MARGIN_S
        )
        self._upstream_gateways = config.list_upstream_gateways(self._offers.site)

    def has_summit_contact(self, now: float) -> bool:
        """Return whether a live peer reports contact with the summit, which may hold any image."""
        return self._has_contact_through(self._offers.peers, now)

    def get_withheld_terms(self, now: float) -> frozenset[Exposure]:
        """Return the terms of the batches that a source withholds. Empty except at an edge site."""
        min_time = now - _WITHHELD_TERMS_LINK_TIMEOUTS * self._config.settings.link_timeout_s
        return frozenset(
            terms
            for name, peer in self._offers.peers.items()
            for terms in peer.withheld_terms
            if peer.receive_time > min_time and self._is_batch_source(name)
        )

    def set_serving(self, is_serving: bool) -> None:
        """Set `BatchAdvertisement.is_serving`. The next tick advertises a change."""
        if is_serving != self._is_serving:
            self._is_serving, self._heartbeat_time = is_serving, -math.inf

    def record_served_batches(self, wall_time: float, now: float) -> None:
        """Call after each step in which the gateway accepts subscribers."""
        self._deliveries.record_served_batches(self.get_readout_monotonic, self.camera_clock, wall_time, now)

    @property
    def _is_active(self) -> bool:
        return True

    def _is_clock_source(self, name: str) -> bool:
        return True

    def _is_batch_source(self, name: str) -> bool:
        return name in self._offers.ledgers or name in self._upstream_gateways

    def _is_early_source(self, name: str) -> bool:
        return True

    def _is_following(self, name: str) -> bool:
        return name == self._fetcher.followed or name in self._offers.local_ledgers

    def _offers_batches(self, name: str) -> bool:
        return name not in self._offers.ledgers

    def _reports_summit_contact(self, now: float) -> bool:
        return self._has_contact_through(self._offers.ledgers, now)

    def _list_recipients(self, is_heartbeat_due: bool, now: float) -> list[str]:
        remote_peers = (
            name for name in sorted(self.monitor.view.live_peers) if not self._offers.is_local(name)
        )
        names = self._offers.ledgers + list(filter(self._offers.is_gateway, remote_peers))
        # Of another site's ledgers, only the active one serves a gateway.
        return [name for name in names if is_heartbeat_due or self.monitor.is_live(name, now)]

    def _rank_sources(self, now: float) -> SourceRanking:
        sources = self._sort_live_peers(self._offers.ledgers, 0, now)  # The least delay first.
        sources.sort(key=self.monitor.is_stalled_local_peer)
        sources += [name for name in self._upstream_gateways if self.monitor.is_live(name, now)]
        followed = next((name for name in sources if self._offers.peers[name].advertisement.is_current), None)
        if followed is not None:
            # The site's other ledgers remain sources, because the followed one may have an empty disk.
            local = [name for name in sources if name != followed and name in self._offers.local_ledgers]
            preceding = [name for name in sources[: sources.index(followed)] if name not in local]
            sources = [
                *itertools.filterfalse(self.monitor.is_stalled_local_peer, local),
                *preceding,
                followed,
                *itertools.islice(
                    filter(self._is_current_remote_ledger, sources), self._offers.is_local(followed)
                ),
            ]
        return SourceRanking(
            sources,
            followed or next(reversed(sources), None),
            followed is not None,
            followed in self._offers.ledgers,
        )

    def _record_evidence(self, source: str, peer: ReplicationPeer) -> None:
        self.evidence.record_forwarded_partial_evidence(peer)
        self.evidence.record_forwarded_evidence(peer)

    def _is_current_remote_ledger(self, name: str) -> bool:
        return (
            name in self._offers.ledgers
            and not self._offers.is_local(name)
            and self._offers.peers[name].advertisement.is_current
        )
