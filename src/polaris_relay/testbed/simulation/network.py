"""The simulated mesh: routes, delays, loss, duplication, reordering, cuts and message filters."""

import dataclasses
import itertools
import math
from collections.abc import Callable
from typing import NamedTuple

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.protocol.network import Envelope, LinkEstimate, Message, NetworkView, Outgoing
from polaris_relay.testbed.simulation.scheduler import Scheduler

LOCAL_LINK = LinkEstimate(rate_bytes_per_s=125e6, rtt_s=0.002)
_OCEAN_LINK = LinkEstimate(rate_bytes_per_s=125e6, rtt_s=0.15)
_BACKUP_LINK = LinkEstimate(rate_bytes_per_s=1.25e6, rtt_s=0.15)
_MEAN_EXTRA_DELAY_S = 2.0


class MessageFaults(NamedTuple):
    """Probabilities for each message, or for each bundle."""

    loss: float = 0.0
    duplication: float = 0.0
    extra_delay: float = 0.0


@dataclasses.dataclass(eq=False)
class MessageFilter:
    """Withholds the matching messages. A `source` or `destination` of None matches every node."""

    types: tuple[type[Message], ...] = (Message,)
    source: str | None = None
    destination: str | None = None
    withheld: list[tuple[str, Envelope]] = dataclasses.field(default_factory=list)

    def matches_message(self, destination: str, envelope: Envelope) -> bool:
        has_endpoints = self.source in (None, envelope.source) and self.destination in (None, destination)
        return has_endpoints and isinstance(envelope.message, self.types)


class SimulatedNetwork:
    def __init__(
        self, config: ClusterConfig, scheduler: Scheduler, deliver_message: Callable[[str, Envelope], None]
    ) -> None:
        self.message_faults = MessageFaults()
        self.has_bundles = False
        """Whether the messages that a node sends to another at one time share their faults.

        That is the usual case between nodes. Separate faults cover large messages and peers of release 0.6.0.
        """
        self._bundle_faults: dict[tuple[str, str], tuple[float, list[float]]] = {}
        """The time and the extra delays of the last bundle, by source and destination."""
        self.filters: list[MessageFilter] = []
        self.cuts: list[tuple[str, str]] = []
        """(link, sending site) pairs that carry nothing. Call `update_routes` after a change."""
        self.responsive_nodes: set[str] = set()
        self.deliver_message = deliver_message
        self._config = config
        self._max_deadline_s = config.max_deadline_s
        self._scheduler = scheduler
        self._live_links: list[str] = []
        self._delays_s: dict[tuple[str, str], float] = {}

    def update_routes(self) -> None:
        """Compute the live links, and the shortest directed delay between sites (Floyd-Warshall)."""
        sites, links = self._config.sites, self._config.links
        delays_s = {(a, b): LOCAL_LINK.rtt_s / 2 if a == b else math.inf for a in sites for b in sites}
        self._live_links = []
        for name in sorted(filter(self._has_endpoints, links), key=lambda name: links[name].cost):
            hops = [
                (a, b) for a, b in itertools.permutations(links[name].sites) if (name, a) not in self.cuts
            ]
            if len(hops) == 2:
                self._live_links.append(name)
            for hop in hops if links[name].role == "relay" else ():
                delays_s[hop] = min(delays_s[hop], self._get_estimate(name).rtt_s / 2)
        for via, a, b in itertools.product(sites, repeat=3):
            delays_s[a, b] = min(delays_s[a, b], delays_s[a, via] + delays_s[via, b])
        self._delays_s = delays_s

    def find_direct_link(self, source: str, destination: str) -> LinkEstimate | None:
        """Return the cheapest live link on which the two nodes have a direct connection."""
        first, second = self._config.nodes[source], self._config.nodes[destination]
        if first.site == second.site:
            return LOCAL_LINK
        for name in self._live_links:
            link = self._config.links[name]
            if (
                first.role == second.role == link.role
                and first.site in link.sites
                and second.site in link.sites
            ):
                return self._get_estimate(name)
        return None

    def is_unobstructed(self, source: str, destination: str) -> bool:
        """Return whether a route leads from `source` to `destination`, and no filter applies to it."""
        nodes = self._config.nodes
        return self._delays_s[nodes[source].site, nodes[destination].site] < math.inf and not any(
            item.source in (None, source) and item.destination in (None, destination) for item in self.filters
        )

    def compute_view(self, node: str) -> NetworkView:
        peers = frozenset(
            peer for peer in self.responsive_nodes - {node} if self.find_direct_link(node, peer)
        )
        relay_links = (name for name in self._live_links if self._config.links[name].role == "relay")
        return NetworkView(peers, {name: self._get_estimate(name) for name in relay_links})

    def send_message(self, source: str, outgoing: Outgoing) -> None:
        scheduler, nodes = self._scheduler, self._config.nodes
        message = outgoing.update_age(scheduler.now, self._max_deadline_s)
        destination, envelope = outgoing.destination, Envelope(source, message, scheduler.now)
        for message_filter in self.filters:
            if message_filter.matches_message(destination, envelope):
                message_filter.withheld.append((destination, envelope))
                return
        delay_s = self._delays_s[nodes[source].site, nodes[destination].site]
        if delay_s == math.inf and (link := self.find_direct_link(source, destination)):
            delay_s = link.rtt_s / 2
        if delay_s == math.inf:
            return
        bundle_time, extra_delays_s = self._bundle_faults.get((source, destination), (None, []))
        if not (self.has_bundles and bundle_time == scheduler.now):
            extra_delays_s = self._draw_extra_delays()
            self._bundle_faults[source, destination] = scheduler.now, extra_delays_s
        for extra_delay_s in extra_delays_s:
            scheduler.call_later(delay_s + extra_delay_s, self.deliver_message, destination, envelope)

    def _draw_extra_delays(self) -> list[float]:
        """Return the extra delay of each copy that arrives."""
        rng, faults = self._scheduler.rng, self.message_faults
        if rng.random() < faults.loss:
            return []
        return [
            rng.expovariate(1 / _MEAN_EXTRA_DELAY_S) if rng.random() < faults.extra_delay else 0.0
            for _ in range(1 + (rng.random() < faults.duplication))
        ]

    def add_filter(
        self, *types: type[Message], source: str | None = None, destination: str | None = None
    ) -> MessageFilter:
        self.filters.append(MessageFilter(types or (Message,), source, destination))
        return self.filters[-1]

    def release_filter(self, message_filter: MessageFilter) -> None:
        """Remove `message_filter`, and deliver the messages that it has withheld."""
        self.filters.remove(message_filter)
        for destination, envelope in message_filter.withheld:
            self._scheduler.call_later(0.0, self.deliver_message, destination, envelope)

    def _has_endpoints(self, link_name: str) -> bool:
        """A site that is simulated without relays counts as having a responsive one."""
        link = self._config.links[link_name]
        ends = (self._config.list_nodes(site, NodeRole(link.role)) for site in link.sites)
        return all(not nodes or self.responsive_nodes.intersection(nodes) for nodes in ends)

    def _get_estimate(self, link_name: str) -> LinkEstimate:
        if link_name == "summit-base":
            return LOCAL_LINK
        return _OCEAN_LINK if self._config.links[link_name].cost == 1 else _BACKUP_LINK
