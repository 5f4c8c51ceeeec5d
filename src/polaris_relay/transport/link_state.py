"""Distribution of link state to every node, by path vector. Sans-I/O.

A relay reports to each peer its own live links, and the links that it learned of from other sites.
Invariants:
- A report is valid exactly as long as the channel that carried it, so nothing ages out or needs a version.
- A route is never reported to a site on its path, so the report of a dead link cannot circulate.
- Only a site's own relays decide whether a link of that site is live.
- A link is stalled if either end says so, because only one end notices a one-way failure promptly. Each end
  reports only its own observation to other sites, so a stall cannot sustain itself.
"""

import math

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.protocol.network import LinkEstimate
from polaris_relay.transport.frames import LinkReport, LinkRoute
from polaris_relay.transport.peering import ChannelSpec
from polaris_relay.transport.routing import sort_links

_RELATIVE_TOLERANCE = 0.05
_RTT_TOLERANCE_S = 0.003
"""A smaller change of an estimate is not worth a report to every node."""


def _is_similar(first: LinkEstimate, second: LinkEstimate) -> bool:
    rates = first.rate_bytes_per_s or 0.0, second.rate_bytes_per_s or 0.0
    return (
        first.is_stalled == second.is_stalled
        and math.isclose(*rates, rel_tol=_RELATIVE_TOLERANCE)
        and math.isclose(first.rtt_s, second.rtt_s, rel_tol=_RELATIVE_TOLERANCE, abs_tol=_RTT_TOLERANCE_S)
    )


def merge_estimates(estimates: list[LinkEstimate]) -> LinkEstimate:
    """Combine the estimates of channels that share a link. An unmeasured channel counts as an average one."""
    rates = [estimate.rate_bytes_per_s for estimate in estimates if estimate.rate_bytes_per_s]
    total_rate = sum(rates) * len(estimates) / len(rates) if rates else None
    is_stalled = all(estimate.is_stalled for estimate in estimates)
    return LinkEstimate(total_rate, min(estimate.rtt_s for estimate in estimates), is_stalled)


class LinkStateTable:
    def __init__(self, config: ClusterConfig, node_name: str) -> None:
        self.own_links: dict[str, LinkEstimate] = {}
        """Links on which this relay has a live channel, with its share of their capacity."""
        self._config = config
        self._site = config.nodes[node_name].site
        self._reports: dict[ChannelSpec, LinkReport] = {}

    def update_own_links(self, estimates: dict[str, LinkEstimate]) -> bool:
        """Return whether `own_links` has changed. It keeps each estimate that is similar to the new one."""
        previous = self.own_links
        self.own_links = {
            link: previous[link] if link in previous and _is_similar(previous[link], estimate) else estimate
            for link, estimate in estimates.items()
        }
        return self.own_links != previous

    def put_report(self, channel: ChannelSpec, report: LinkReport) -> None:
        self._reports[channel] = report

    def remove_report(self, channel: ChannelSpec) -> None:
        self._reports.pop(channel, None)

    def list_links(self, sibling: ChannelSpec) -> list[str]:
        """Return the links on which the relay at the other end of `sibling` has a live channel."""
        report = self._reports.get(sibling)
        return [link for link, route in report.routes.items() if not route.path] if report else []

    def create_report(self, receiving_site: str) -> LinkReport:
        """Nodes of this site get this relay's share of each link, and other sites get the site's total."""
        estimates = self.own_links if receiving_site == self._site else self._merge_shares()
        routes = {link: LinkRoute(estimates[link], ()) for link in self.own_links}
        for channel, link, route in self._list_routes():
            path = (*route.path, self._config.nodes[channel.peer].site)
            if channel.link is not None and not self._is_adjacent(link) and receiving_site not in path:
                routes.setdefault(link, LinkRoute(route.estimate, path))
        if receiving_site == self._site:
            estimates = self._apply_remote_stalls({link: route.estimate for link, route in routes.items()})
            routes = {link: LinkRoute(estimates[link], route.path) for link, route in routes.items()}
        return LinkReport(routes)

    def compute_live_links(self) -> dict[str, LinkEstimate]:
        return self._apply_remote_stalls(self._merge_shares())

    def _apply_remote_stalls(self, links: dict[str, LinkEstimate]) -> dict[str, LinkEstimate]:
        """One report of a stall outweighs the others, which may predate the stall of their own channel."""
        links = dict(links)
        for channel, link, route in self._list_routes():
            if channel.link is not None and route.estimate.is_stalled and link in links:
                links[link] = replace(links[link], is_stalled=True)
        return links

    def _merge_shares(self) -> dict[str, LinkEstimate]:
        shares = {link: [estimate] for link, estimate in self.own_links.items()}
        for channel, link, route in self._list_routes():
            if not self._is_adjacent(link):
                shares.setdefault(link, [route.estimate])
            elif channel.link is None:
                shares.setdefault(link, []).append(route.estimate)
        return {link: merge_estimates(shares[link]) for link in sort_links(self._config, shares)}

    def _list_routes(self) -> list[tuple[ChannelSpec, str, LinkRoute]]:
        """Return every reported route to a configured link, shortest first."""
        routes = [
            (channel, link, route)
            for channel, report in self._reports.items()
            for link, route in report.routes.items()
            if link in self._config.links
        ]
        return sorted(routes, key=lambda entry: len(entry[2].path))

    def _is_adjacent(self, link: str) -> bool:
        return self._site in self._config.links[link].sites
