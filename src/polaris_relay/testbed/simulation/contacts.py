"""Derives from the faults alone with which sites each voter must have been synchronized.

It reads only what the fault injector controls: processes, disks, routes and message filters. A state machine
that fails to synchronize therefore cannot excuse its own wait.
"""

import itertools
from collections import Counter

from polaris_relay.testbed.simulation.cluster import SimulatedCluster
from polaris_relay.testbed.simulation.ledger_process import LedgerProcess

CONTACT_TIME_S = 6.0
"""Twice the longest catch-up with the slowest ticks and syncs, at `_MAX_MESSAGE_FAULT_PROBABILITY`."""
_MAX_MESSAGE_FAULT_PROBABILITY = 0.02
_POLL_INTERVAL_S = 0.25
_VOTING_SITES = ("summit", "base", "main")


class ContactMonitor:
    """A ledger has *had contact* with a site once it could read a majority there for CONTACT_TIME_S."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._durations_s: dict[tuple[LedgerProcess, int, LedgerProcess, int], float] = {}
        """For each pair of processes with their start counts, how long no fault has separated them."""
        self._joined_sites: set[tuple[LedgerProcess, str]] = set()

    def poll_periodically(self) -> None:
        cluster, durations_s = self._cluster, {}
        voters = [
            item for item in cluster.ledgers.values() if item.site in _VOTING_SITES and item.is_responsive
        ]
        faults = cluster.network.message_faults
        is_reliable = max(faults.loss, faults.extra_delay) <= _MAX_MESSAGE_FAULT_PROBABILITY
        for ledger in (item for item in voters if is_reliable and len(item.contacted_sites) < 2):
            peer_counts: Counter[str] = Counter()
            for peer in (peer for peer in voters if peer is not ledger and self._can_read(ledger, peer)):
                key = ledger, ledger.start_count, peer, peer.start_count
                durations_s[key] = self._durations_s.get(key, -_POLL_INTERVAL_S) + _POLL_INTERVAL_S
                peer_counts[peer.site] += durations_s[key] >= CONTACT_TIME_S
            for site in (site for site in _VOTING_SITES if site != ledger.site):
                has_siblings = peer_counts[ledger.site] == 2 or not self._may_be_joining(ledger, site)
                if has_siblings and 2 * peer_counts[site] > len(ledger.installed_config.list_ledgers(site)):
                    self._record_contact(ledger, site)
        for ledger in cluster.camera.ledgers:
            ledger.contacted_incarnations.clear()
        siblings = [item for item in voters if is_reliable and item.site == "summit"]
        for ledger, peer in itertools.permutations(siblings, 2):
            if self._can_read(ledger, peer):
                key = ledger, ledger.start_count, peer, peer.start_count
                durations_s[key] = self._durations_s.get(key, -_POLL_INTERVAL_S) + _POLL_INTERVAL_S
                if durations_s[key] >= CONTACT_TIME_S:
                    ledger.contacted_incarnations.add(peer.machine.publisher.replicas.incarnation)
        self._durations_s = durations_s
        cluster.scheduler.call_later(_POLL_INTERVAL_S, self.poll_periodically)

    def _record_contact(self, ledger: LedgerProcess, site: str) -> None:
        self._joined_sites.add((ledger, site))
        ledger.contacted_sites.add(site)
        ledger.logged_sites.add(site)

    def _may_be_joining(self, ledger: LedgerProcess, site: str) -> bool:
        config = ledger.installed_config
        is_replacement = config.nodes[ledger.name].generation and len(config.list_ledgers(ledger.site)) > 1
        return bool(is_replacement) and (ledger, site) not in self._joined_sites

    def _can_read(self, ledger: LedgerProcess, peer: LedgerProcess) -> bool:
        """Return whether no fault keeps `ledger` from reading and storing the votes of `peer`."""
        if not ledger.disk.is_writable or peer.disk.fails_sync:
            return False
        if ledger.name not in peer.running_config.nodes or peer.name not in ledger.running_config.nodes:
            return False
        if peer.site != ledger.site and self._may_be_joining(peer, ledger.site):
            return False
        network = self._cluster.network
        if ledger.site != "summit" and network.filters:
            return False  # It needs the batches, which may come through its active sibling.
        return network.is_unobstructed(ledger.name, peer.name) and network.is_unobstructed(
            peer.name, ledger.name
        )
