"""How the partner of a ballot is chosen. A wrong choice delays a batch, and is never unsafe.

A summit ledger probes the standby site, and the primary site only while the standby is silent.
"""

import math

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.partner import Partner
from polaris_relay.protocol.network import Outbox
from polaris_relay.protocol.publication_messages import ContactProbe, ContactReply
from polaris_relay.protocol.timers import get_next_period_time
from polaris_relay.publication.membership import is_majority
from polaris_relay.publication.peers import HEARTBEATS_PER_TIMEOUT
from polaris_relay.publication.replicas import ReplicaMonitor

_FALLBACK_TIMEOUT_MULTIPLE = 4
"""In link timeouts. It outlasts a restart, so that two sites seldom compete for an image."""


class PartnerChooser:
    def __init__(self, config: ClusterConfig, outbox: Outbox) -> None:
        self._outbox = outbox
        self._timeout_s = config.settings.link_timeout_s
        self._primary_ledgers, self._standby_ledgers = map(config.list_ledgers, config.processing_sites)
        self._replies: dict[str, ContactReply] = {}
        self._probe_time = self._next_probe_time = self._tick_time = -math.inf
        self._resume_time = math.inf
        """When this process started or last resumed from a pause."""

    def choose_partner(self, now: float) -> Partner:
        start_time = now - self._timeout_s
        needs_primary = (
            self._resume_time <= start_time
            and not self._was_paused(now)
            and self._has_answered(self._primary_ledgers, start_time)
            and not self._has_answered(self._standby_ledgers, start_time)
        )
        return Partner.PRIMARY if needs_primary else Partner.STANDBY

    def handle_reply(self, source: str, reply: ContactReply) -> None:
        previous = self._replies.get(source)
        previous_time = previous.probe_time if previous else -math.inf
        if reply.can_vote and previous_time < reply.probe_time <= self._probe_time:
            self._replies[source] = reply

    def handle_tick(self, now: float) -> None:
        if self._was_paused(now):
            self._resume_time = now
        self._tick_time = now
        if now >= self._next_probe_time:
            self._next_probe_time = get_next_period_time(now, self._timeout_s / HEARTBEATS_PER_TIMEOUT)
            is_standby_silent = not self._has_answered(self._standby_ledgers, self._probe_time)
            self._probe_time = now
            for ledger in self._standby_ledgers + (self._primary_ledgers if is_standby_silent else []):
                self._outbox.send(ledger, ContactProbe(now))

    def _was_paused(self, now: float) -> bool:
        return now > self._tick_time + self._timeout_s / 2

    def _has_answered(self, ledgers: list[str], start_time: float) -> bool:
        replies = filter(None, map(self._replies.get, ledgers))
        return is_majority([reply.site_size for reply in replies if reply.probe_time >= start_time])


class FallbackPolicy:
    """Decides when a processing site proposes the images whose quorum includes the other one."""

    def __init__(self, config: ClusterConfig, replicas: ReplicaMonitor) -> None:
        self._replicas = replicas
        self._summit_site = config.get_site(SiteRole.SOURCE)
        (self._other_site,) = set(config.processing_sites) - {replicas.site}
        self._timeout_s = _FALLBACK_TIMEOUT_MULTIPLE * config.settings.link_timeout_s
        self._start_time = math.inf
        """Since when the summit has had contact in both directions with this site, and not with the other."""

    def handle_tick(self, now: float) -> None:
        replicas, summit_site, other_site = self._replicas, self._summit_site, self._other_site
        has_contact = replicas.has_majority(summit_site) and not replicas.reports_silence(
            summit_site, replicas.site
        )
        is_absent = (
            not replicas.has_voting_majority(other_site)
            or replicas.reports_silence(other_site, summit_site)
            or replicas.reports_silence(summit_site, other_site)
        )
        self._start_time = min(self._start_time, now) if has_contact and is_absent else math.inf

    def is_due(self, now: float) -> bool:
        return now >= self._start_time + self._timeout_s
