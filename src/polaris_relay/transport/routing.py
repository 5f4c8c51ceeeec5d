"""Routes between sites, as pure functions of the configuration and the live links.

Invariant: nodes with the same live links compute the same minimum spanning forest, because links are totally
ordered by (cost, position in the configuration). Data that follows the forest crosses each link at most once.
"""

import itertools
from collections.abc import Collection

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.protocol.network import NetworkView


def sort_links(config: ClusterConfig, live_links: Collection[str]) -> list[str]:
    """Return the relay links among `live_links`, cheapest first."""
    names = [name for name, link in config.links.items() if link.role == "relay" and name in live_links]
    return sorted(names, key=lambda name: config.links[name].cost)


def get_remote_site(config: ClusterConfig, link: str, site: str) -> str:
    first, second = config.links[link].sites
    return second if site == first else first


def list_tree_links(config: ClusterConfig, live_links: Collection[str]) -> list[str]:
    """Return the minimum spanning forest of `live_links`, cheapest first (Kruskal's algorithm)."""
    components = {site: site for site in config.sites}
    tree_links = []
    for name in sort_links(config, live_links):
        kept, merged = (components[site] for site in config.links[name].sites)
        if kept != merged:
            components = {site: kept if root == merged else root for site, root in components.items()}
            tree_links.append(name)
    return tree_links


def list_neighbors(config: ClusterConfig, live_links: Collection[str], site: str) -> list[str]:
    """Return the sites that share a live link with `site`, cheapest first."""
    links = [name for name in sort_links(config, live_links) if site in config.links[name].sites]
    return list(dict.fromkeys(get_remote_site(config, name, site) for name in links))


def list_tree_neighbors(config: ClusterConfig, live_links: Collection[str], site: str) -> list[str]:
    return list_neighbors(config, list_tree_links(config, live_links), site)


def find_tree_path(
    config: ClusterConfig, live_links: Collection[str], source_site: str, destination_site: str
) -> list[str] | None:
    """Return the sites from `source_site` to `destination_site`, both included, or None without a route."""
    tree_links = list_tree_links(config, live_links)
    paths = [[source_site]]
    while paths:
        path = paths.pop()
        if path[-1] == destination_site:
            return path
        paths += [[*path, site] for site in list_neighbors(config, tree_links, path[-1]) if site not in path]
    return None


def list_path_links(
    config: ClusterConfig, view: NetworkView, source_site: str, destination_site: str
) -> list[str] | None:
    """Return the links of the tree between two sites, or None without a route."""
    path = find_tree_path(config, view.live_links, source_site, destination_site)
    if path is None:
        return None
    hops = [set(hop) for hop in itertools.pairwise(path)]
    return [
        name for name in list_tree_links(config, view.live_links) if set(config.links[name].sites) in hops
    ]


def estimate_transfer_s(
    config: ClusterConfig, view: NetworkView, source_site: str, destination_site: str, size_bytes: int
) -> float | None:
    """Return the time to move `size_bytes` along the tree, or None without a route.

    Hops overlap, so only the slowest link's rate counts. A link with no measured rate counts as fast.
    """
    links = list_path_links(config, view, source_site, destination_site)
    if links is None:
        return None
    estimates = [view.live_links[name] for name in links]
    durations = [size_bytes / link.rate_bytes_per_s for link in estimates if link.rate_bytes_per_s]
    return sum(link.rtt_s for link in estimates) / 2 + max(durations, default=0.0)
