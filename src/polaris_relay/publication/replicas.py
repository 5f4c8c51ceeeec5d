"""Which ledger replicas are live, and which one is the active replica of each site.

The active replica does the work that one replica is enough for. This is only an optimization: for a moment a
site may have no active replica or several, and safety never depends on it.

When no live replica is active, the first recovered one in the configuration takes over. It stays active while
it can store batches, so a replica that returns, perhaps with an empty disk, does not take the work back.
Siblings exchange heartbeats. Only the active replica sends them to other sites, with its live siblings.
"""

import math
from collections.abc import Collection
from typing import NamedTuple

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.protocol.network import Envelope, Outbox
from polaris_relay.protocol.publication_messages import VoterHeartbeat
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.publication.peers import HEARTBEATS_PER_TIMEOUT, PeerMonitor

_STARTUP_TIMEOUT_RATIO = 0.4
"""The share of `link_timeout_s` for which a new process waits for a message of an active sibling."""


class _Report(NamedTuple):
    heartbeat: VoterHeartbeat
    sent_time: float


class ReplicaMonitor:
    def __init__(self, config: ClusterConfig, node_name: str, incarnation: bytes, outbox: Outbox) -> None:
        self.node_name = node_name
        self.incarnation = incarnation
        self.peers = PeerMonitor(config, node_name)
        self.site = config.nodes[node_name].site
        self.siblings = [name for name in config.list_ledgers(self.site) if name != node_name]
        self.is_active = not self.siblings
        self.is_recovered, self.is_writable, self.is_abstaining = False, True, False
        self.awaited_sites: tuple[str, ...] = ()
        """The state of this process, which its heartbeats report."""
        self.revision = 0
        """Rises when the live ledgers or the active replica of any site change."""
        self._config = config
        self._outbox = outbox
        self._ledgers = {site: config.list_ledgers(site) for site in config.sites}
        summit_site = config.get_site(SiteRole.SOURCE)
        quorum_peers = dict.fromkeys(config.processing_sites, (summit_site,))
        self._quorum_peer_sites = (
            config.processing_sites if self.site == summit_site else quorum_peers.get(self.site, ())
        )
        self._reports: dict[str, _Report] = {}
        self._live_ledgers: dict[str, list[str]] = {site: [] for site in config.sites}
        self._live_ledgers[self.site] = [node_name]
        self._view = self.peers.view
        self._heartbeat: VoterHeartbeat | None = None
        self._heartbeat_time = self._tick_time = self._election_time = -math.inf

    def list_ledgers(self, site: str) -> list[str]:
        return self._ledgers[site]

    def list_live_ledgers(self, site: str) -> list[str]:
        """Return the live replicas of `site`, the active one first. This process counts as live."""
        return self._live_ledgers[site]

    def get_active_ledger(self, site: str) -> str:
        """Return the replica of `site` to address: the active one, or the first if none is live."""
        return (self._live_ledgers[site] or self._ledgers[site])[0]

    def list_majority(self, site: str) -> list[str]:
        """Return just enough live replicas of `site` to vote, or all replicas if too few are live."""
        if not self.has_majority(site):
            return self._ledgers[site]
        return self._live_ledgers[site][: self._get_site_size(site) // 2 + 1]

    def has_majority(self, site: str) -> bool:
        """Return whether enough replicas of `site` are live to vote."""
        return 2 * len(self._live_ledgers[site]) > self._get_site_size(site)

    def has_voting_majority(self, site: str) -> bool:
        """Like `has_majority`, without the replicas that abstain."""
        voter_count = len(self._live_ledgers[site]) - len(self.list_abstaining_ledgers(site))
        return 2 * voter_count > self._get_site_size(site)

    def list_abstaining_ledgers(self, site: str) -> list[str]:
        """Return the live replicas of `site` that abstain. Another site's active replica reports for all."""

        def is_abstaining(name: str) -> bool:
            if name == self.node_name:
                return self.is_abstaining
            heartbeat = self.get_heartbeat(name if site == self.site else self.get_active_ledger(site))
            return heartbeat is not None and name in heartbeat.abstaining_ledgers

        return list(filter(is_abstaining, self._live_ledgers[site]))

    def reports_silence(self, site: str, other_site: str) -> bool:
        """Return whether the last heartbeat of `site` says that it hears no majority of `other_site`."""
        heartbeat = self.get_heartbeat(self.get_active_ledger(site))
        return heartbeat is not None and other_site in heartbeat.silent_sites

    def get_heartbeat(self, ledger: str) -> VoterHeartbeat | None:
        """Return the last heartbeat of `ledger`, however old it is."""
        return self._reports[ledger].heartbeat if ledger in self._reports else None

    def supports_programs(self, ledger: str) -> bool:
        """False for release 0.6.0, and before the first heartbeat of `ledger`."""
        return (heartbeat := self.get_heartbeat(ledger)) is not None and heartbeat.protocol_version > 2

    def is_summit_awaiting(self, site: str, incarnations: Collection[bytes]) -> bool:
        """Return whether an image that names `incarnations` lacks the summit's votes until `site` returns."""
        summit_site = self._config.get_site(SiteRole.SOURCE)
        sender = self.node_name if self.site == summit_site else self.get_active_ledger(summit_site)
        heartbeat = self._heartbeat if sender == self.node_name else self.get_heartbeat(sender)
        if heartbeat is None or not heartbeat.awaited_sites:
            return False
        live = heartbeat.live_siblings | {sender: heartbeat.incarnation}
        waiting_count = sum(
            site in sites and live[name] not in incarnations
            for name, sites in heartbeat.awaited_sites.items()
        )
        return waiting_count > 0 and 2 * (len(live) - waiting_count) <= heartbeat.site_size

    def handle_message(self, envelope: Envelope, now: float) -> None:
        source, heartbeat = envelope.source, envelope.message
        site = self._config.nodes[source].site
        if not isinstance(heartbeat, VoterHeartbeat) or source not in self._ledgers[site]:
            return
        self.peers.record_message(source, now)
        previous, heartbeat = self._reports.get(source), replace(heartbeat, is_repeat=False)
        if previous and envelope.sent_time < previous.sent_time:
            return
        self._reports[source] = _Report(heartbeat, envelope.sent_time)
        if previous is None or previous.heartbeat != heartbeat:
            self.handle_tick(now)
        is_new_process = previous is None or previous.heartbeat.incarnation != heartbeat.incarnation
        if is_new_process and self._heartbeat:
            self._outbox.send(source, self._heartbeat)

    def handle_tick(self, now: float) -> None:
        timeout_s = self._config.settings.link_timeout_s
        if self.siblings and now - self._tick_time > timeout_s:
            # This process is new or was paused, so a sibling may be active.
            self.is_active, self._election_time = False, now + _STARTUP_TIMEOUT_RATIO * timeout_s
        self._tick_time = now
        live_siblings = [name for name in self.siblings if self._is_sibling_live(name, now)]
        previous = self.is_active, self._live_ledgers.copy()
        self._elect_active_replica(live_siblings, now)
        for site in self._ledgers:
            if site != self.site:
                self._live_ledgers[site] = self._list_remote_ledgers(site, now)
        self.revision += previous != (self.is_active, self._live_ledgers)
        heartbeat = self._create_heartbeat(live_siblings)
        has_new_route, self._view = self.peers.view.has_new_route(self._view), self.peers.view
        if heartbeat != self._heartbeat or now >= self._heartbeat_time or has_new_route:
            message = replace(heartbeat, is_repeat=heartbeat == self._heartbeat and not has_new_route)
            self._heartbeat = heartbeat
            self._heartbeat_time = get_next_period_time(now, timeout_s / HEARTBEATS_PER_TIMEOUT)
            for site in self._ledgers if self.is_active else [self.site]:
                for ledger in self._ledgers[site]:
                    if ledger != self.node_name:
                        self._outbox.send(ledger, message)

    def _get_site_size(self, site: str) -> int:
        """A site knows its own size best."""
        heartbeat = self.get_heartbeat(self.get_active_ledger(site))
        return 1 + len(self.siblings) if site == self.site else heartbeat.site_size if heartbeat else 1

    def _create_heartbeat(self, live_siblings: list[str]) -> VoterHeartbeat:
        awaited_sites = {
            name: self._reports[name].heartbeat.awaited_sites.get(name) for name in live_siblings
        }
        awaited_sites[self.node_name] = self.awaited_sites
        return VoterHeartbeat(
            self.incarnation,
            self.is_active,
            {name: self._reports[name].heartbeat.incarnation for name in live_siblings},
            site_size=1 + len(self.siblings),
            is_recovered=self.is_recovered,
            is_writable=self.is_writable,
            silent_sites=tuple(site for site in self._quorum_peer_sites if not self.has_majority(site)),
            abstaining_ledgers=tuple(self.list_abstaining_ledgers(self.site)),
            awaited_sites={name: sites for name, sites in awaited_sites.items() if sites},
        )

    def _is_sibling_live(self, name: str, now: float) -> bool:
        """The view shows a dead or paused process, and the heartbeats show one that cannot write its disk."""
        if name not in self._reports or self.peers.is_stalled_local_peer(name):
            return False
        return now - self._reports[name].sent_time - self.peers.lag_s < self._config.settings.link_timeout_s

    def _elect_active_replica(self, live_siblings: list[str], now: float) -> None:
        live = [name for name in self._ledgers[self.site] if name in (self.node_name, *live_siblings)]

        abstaining_ledgers = self.list_abstaining_ledgers(self.site)

        def get_rank(name: str) -> tuple[bool, ...]:
            state = self if name == self.node_name else self._reports[name].heartbeat
            return state.is_writable, name not in abstaining_ledgers, state.is_active, state.is_recovered

        chosen = max(live, key=get_rank)
        is_informed = now >= self._election_time or live_siblings == self.siblings
        self.is_active = chosen == self.node_name and (self.is_active or is_informed)
        self._live_ledgers[self.site] = [chosen, *(name for name in live if name != chosen)]

    def _list_remote_ledgers(self, site: str, now: float) -> list[str]:
        """Follow the newest heartbeat of an active replica, because its predecessor may have just failed."""
        live = [name for name in self._ledgers[site] if self.peers.is_live(name, now)]
        reports = {name: self._reports[name] for name in live if name in self._reports}
        active = [name for name, report in reports.items() if report.heartbeat.is_active]
        if not active:
            return live
        newest = max(active, key=lambda name: reports[name].sent_time)
        siblings = reports[newest].heartbeat.live_siblings
        return [newest, *(name for name in self._ledgers[site] if name in siblings)]
