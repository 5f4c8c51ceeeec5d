"""Keeps a proposer from deciding again an image whose batch an archive site holds.

Within the fault budget the voters know every decision. After the loss of all three voting sites only an
archive does, and its manifests arrive sooner than its batches.
"""

import math

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.publication.batch_offers import BatchOffers
from polaris_relay.publication.replicas import ReplicaMonitor

_WAIT_LINK_TIMEOUTS = 2


class ArchiveWitness:
    def __init__(
        self, config: ClusterConfig, replicas: ReplicaMonitor, offers: BatchOffers, *, is_store_empty: bool
    ) -> None:
        self._replicas = replicas
        self._offers = offers
        self._sites = [name for name, site in config.sites.items() if site.role is SiteRole.ARCHIVE]
        self._wait_s = _WAIT_LINK_TIMEOUTS * config.settings.link_timeout_s
        self._wait_deadlines = dict.fromkeys(self._sites, math.inf) if is_store_empty else {}
        """For each site whose batches are not known yet. The wait starts when a route to it appears."""

    @property
    def is_waiting(self) -> bool:
        """Whether this ledger has started without batches, and is about to learn those of an archive."""
        return any(map(math.isfinite, self._wait_deadlines.values()))

    def handle_tick(self, now: float) -> None:
        for site, deadline in list(self._wait_deadlines.items()):
            ledger = self._replicas.get_active_ledger(site)
            peer = self._offers.peers.get(ledger)
            if now >= deadline or (peer and peer.fingerprint == peer.advertisement.fingerprint):
                del self._wait_deadlines[site]
            elif self._replicas.peers.estimate_transfer_s(ledger, 0) is not None:
                self._wait_deadlines[site] = min(deadline, now + self._wait_s)

    def has_batch(self, sequence: SequenceNumber) -> bool:
        """Whether a live archive offers it. A replica that is not active learns that from the active one."""
        replicas, peers = self._replicas, self._offers.peers
        if not replicas.is_active:
            active = peers.get(replicas.get_active_ledger(replicas.site))
            return active is not None and sequence in active.advertisement.unfetched
        ledgers = (ledger for site in self._sites for ledger in replicas.list_live_ledgers(site)[:1])
        return any(sequence in peers[ledger].sequences for ledger in ledgers if ledger in peers)
