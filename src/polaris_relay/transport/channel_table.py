"""A node's channels, the choice among them, and their figures by link. Sans-I/O."""

import math
from collections import Counter
from typing import NamedTuple

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.model.api import LinkStatus
from polaris_relay.protocol.network import LinkEstimate, Priority
from polaris_relay.transport.capacity import CapacityEstimator
from polaris_relay.transport.channel import Channel
from polaris_relay.transport.link_cap import LinkCap
from polaris_relay.transport.link_state import merge_estimates
from polaris_relay.transport.peering import list_channel_specs

_PREFERENCE_RATE_RATIO = 4
"""How much faster a costlier link must have proved to be before urgent data moves to it."""
_LINK_PEAK_WINDOW_S = 0.4


class ChannelStatus(NamedTuple):
    """The sending side of a live channel. Rates are in bytes per second."""

    peer: str
    link: str | None
    rtt_s: float
    peak_rate: float
    bulk_pacing_limit: float
    fresh_pacing_limit: float
    open_stream_count: int
    stream_limit: int
    window_bytes: int
    pending_bytes: int


class ChannelTable:
    def __init__(self, config: ClusterConfig, node_name: str, *, uses_bbr: bool) -> None:
        specs = list_channel_specs(config, node_name)
        specs.sort(key=lambda spec: config.links[spec.link].cost if spec.link else 0)
        links = {spec.link: config.links[spec.link] for spec in specs if spec.link}
        self.caps = {
            name: LinkCap(link) for name, link in links.items() if link.max_mbps or link.bulk_max_mbps
        }
        self.channels = [
            Channel(spec, config.settings, uses_bbr=uses_bbr, cap=self.caps.get(spec.link or ""))
            for spec in specs
        ]
        self.by_peer: dict[str, list[Channel]] = {}
        """Cheapest link first."""
        self.by_link: dict[str, list[Channel]] = {}
        self.local = [channel for channel in self.channels if channel.spec.link is None]
        for channel in self.channels:
            self.by_peer.setdefault(channel.spec.peer, []).append(channel)
            if channel.spec.link is not None:
                self.by_link.setdefault(channel.spec.link, []).append(channel)
        self._link_estimators = {link: CapacityEstimator() for link in self.by_link}
        self.archival_links = {
            spec.link
            for spec in specs
            if [config.all_sites[config.nodes[end].site].role for end in (node_name, spec.peer)]
            == [SiteRole.PRIMARY, SiteRole.ARCHIVE]
        }
        """Links on which no alert waits for the files that this node sends."""

    def list_live_channels(self, peer: str) -> list[Channel]:
        """Return the live channels to `peer`, starting with the one that delivers urgent data soonest."""
        channels = [channel for channel in self.by_peer.get(peer, ()) if channel.monitor.is_up]
        for index in range(1, len(channels)):
            best, other = channels[0], channels[index]
            best_rate = min(best.estimator.capacity or math.inf, best.max_rate)
            other_rate = min(other.estimator.capacity or other.estimator.peak_rate, other.max_rate)
            if other_rate > _PREFERENCE_RATE_RATIO * best_rate:
                channels.insert(0, channels.pop(index))
        return channels

    def mark_silent_links(self) -> None:
        """Stall all channels of a link as soon as those with the fastest heartbeats would stall."""
        for channels in self.by_link.values():
            monitors = [channel.monitor for channel in channels if channel.monitor.is_up]
            timeout_s = min((monitor.stall_timeout_s for monitor in monitors), default=0.0)
            if all(monitor.silence_s >= timeout_s for monitor in monitors):
                for monitor in monitors:
                    monitor.is_link_silent = True

    def update_heartbeat_needs(self, now: float) -> None:
        """Partners have fast heartbeats. So have all channels of a link that has no responsive partner."""
        for channels in self.by_link.values():
            partners = [channel.monitor for channel in channels if channel.spec.is_partner]
            has_partner = any(monitor.is_up and not monitor.is_stalled for monitor in partners)
            for channel in channels:
                if channel.needs_fast_heartbeats != (is_needed := channel.spec.is_partner or not has_partner):
                    channel.needs_fast_heartbeats = is_needed
                    channel.mark_active(now)
                    if is_needed:
                        channel.monitor.expect_fast_heartbeats()

    def estimate_links(self) -> dict[str, LinkEstimate]:
        """Return this node's share of each link on which it has a live channel."""
        estimates = {}
        for link, channels in self.by_link.items():
            live = [channel for channel in channels if channel.monitor.is_up]
            if measured := [channel for channel in live if channel.spec.is_partner] or live[:1]:
                is_stalled = all(channel.monitor.is_stalled for channel in live)
                shares = [
                    LinkEstimate(channel.downstream_capacity, round(channel.rtt_s, 3), is_stalled)
                    for channel in measured
                ]
                estimates[link] = merge_estimates(shares)
        return estimates

    def sample_link_rates(self, now: float) -> None:
        """Channels peak at different times, so the sum of their peaks overstates a link's rate."""
        for link, channels in self.by_link.items():
            delivered_bytes = sum(channel.estimator.delivered_bytes for channel in channels)
            self._link_estimators[link].add_sample(now, delivered_bytes, rtt_s=_LINK_PEAK_WINDOW_S / 2)
            self._link_estimators[link].mark_idle()

    def list_statuses(self, congestion_control: str) -> list[LinkStatus]:
        estimates = self.estimate_links()
        statuses = []
        for link, channels in self.by_link.items():
            estimate, sent_bytes = estimates.get(link), sum_sent_bytes(channels)
            # A link that no traffic has saturated reports the highest rate that it has carried.
            peak_rate = self._link_estimators[link].peak_rate
            statuses.append(
                LinkStatus(
                    name=link,
                    is_up=estimate is not None,
                    rtt_s=estimate.rtt_s if estimate else None,
                    capacity_bytes_per_s=(estimate.rate_bytes_per_s or peak_rate or None)
                    if estimate
                    else None,
                    sent_bytes={priority.name: sent_bytes[priority.name] for priority in Priority},
                    congestion_control=congestion_control,
                )
            )
        return statuses

    def list_channel_statuses(self) -> list[ChannelStatus]:
        return [
            ChannelStatus(
                peer=channel.spec.peer,
                link=channel.spec.link,
                rtt_s=channel.rtt_s,
                peak_rate=channel.estimator.peak_rate,
                bulk_pacing_limit=channel.rate_controller.get_pacing_limit(Priority.BULK),
                fresh_pacing_limit=channel.rate_controller.get_pacing_limit(Priority.FRESH),
                open_stream_count=len(channel.data_streams),
                stream_limit=channel.limits.stream_count,
                window_bytes=channel.limits.window_bytes,
                pending_bytes=sum(channel.pending_bytes),
            )
            for channel in self.channels
            if channel.monitor.is_up
        ]


def sum_sent_bytes(channels: list[Channel]) -> Counter[str]:
    return sum((channel.sent_bytes for channel in channels), Counter())
