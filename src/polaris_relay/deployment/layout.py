"""Assigns the nodes of the standard topology to real hosts, ports and data directories."""

import math
from collections import Counter
from dataclasses import dataclass, field

from polaris_relay.config.cluster import ClusterConfig, LinkConfig, NodeConfig, SiteConfig, SiteRole
from polaris_relay.config.file import validate_config, validate_ledger_count
from polaris_relay.config.toml_tables import suggest_choice
from polaris_relay.deployment.topology import (
    STANDARD_LINKS,
    STANDARD_SITES,
    PlannedNode,
    plan_edge_links,
    plan_nodes,
    plan_site_nodes,
)
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import NodeRole

FIRST_PORT = 7400
FIRST_HTTP_PORT = 8400
DEFAULT_DATA_ROOT = "/var/lib/polaris"
LOOPBACK_HOST = "127.0.0.1"
MIN_RELAYS_PER_SITE = 4
"""One relay's interpreter lock limits it to about 5 Gb/s (journal/decisions/data-path-designs.md)."""


@dataclass(frozen=True)
class HostLayout:
    hosts_by_site: dict[str, list[str]]
    relays_per_site: int | None = None
    """Defaults to the same number on each host, and to at least MIN_RELAYS_PER_SITE in all."""
    gateways_per_site: int = 1
    ledgers_per_site: int | None = None
    """Defaults to three at a site with at least three hosts, and otherwise to one."""
    link_addresses: dict[tuple[str, str], str] = field(default_factory=dict)
    """Address by (host, link name)."""
    public_hosts: dict[str, str] = field(default_factory=dict)
    """Address at which subscribers reach the gateways of a host."""
    data_root: str = DEFAULT_DATA_ROOT
    hosts_by_edge_site: dict[str, list[str]] = field(default_factory=dict)
    """Each of these hosts gets one gateway."""

    @property
    def links(self) -> dict[str, LinkConfig]:
        edge_links = (item for site in self.hosts_by_edge_site for item in plan_edge_links(site).items())
        return STANDARD_LINKS | dict(edge_links)


def create_config(layout: HostLayout) -> ClusterConfig:
    """Return a valid configuration for `layout`.

    A site's ledgers and its relays each go to its hosts round-robin from the first. Its gateways go
    round-robin from the last, so that they avoid the first ledger's host and use hosts without a relay.
    """
    _validate_layout(layout)
    nodes: dict[str, NodeConfig] = {}
    node_counts: Counter[str] = Counter()
    for site, site_config in STANDARD_SITES.items():
        hosts = list(dict.fromkeys(layout.hosts_by_site[site]))
        relay_count = layout.relays_per_site or _count_default_relays(layout.hosts_by_site[site])
        ledger_count = layout.ledgers_per_site or (3 if len(hosts) >= 3 else 1)
        planned = plan_nodes({site: site_config}, relay_count, layout.gateways_per_site, {site: ledger_count})
        role_counts: Counter[NodeRole] = Counter()
        for node in planned:
            ordered_hosts = hosts[::-1] if node.role is NodeRole.GATEWAY else hosts
            host = ordered_hosts[role_counts[node.role] % len(hosts)]
            nodes[node.name] = _create_node(layout, node, host, node_counts[host])
            role_counts[node.role] += 1
            node_counts[host] += 1
    for site, edge_hosts in layout.hosts_by_edge_site.items():
        hosts = list(dict.fromkeys(edge_hosts))
        for node, host in zip(plan_site_nodes(site, 0, len(hosts), 0), hosts, strict=True):
            nodes[node.name] = _create_node(layout, node, host, node_counts[host])
            node_counts[host] += 1
    sites = STANDARD_SITES | dict.fromkeys(layout.hosts_by_edge_site, SiteConfig(SiteRole.EDGE))
    config = ClusterConfig(sites=sites, nodes=nodes, links=layout.links)
    validate_config(config)
    return config


def _count_default_relays(hosts: list[str]) -> int:
    """A deployment on the loopback address is a trial, in which all sites share one machine."""
    return len(hosts) * (1 if hosts[0].startswith("127.") else math.ceil(MIN_RELAYS_PER_SITE / len(hosts)))


def select_listen_host(host: str) -> str:
    return host if host.startswith("127.") else "::" if ":" in host else "0.0.0.0"


def _create_node(layout: HostLayout, node: PlannedNode, host: str, port_offset: int) -> NodeConfig:
    link_addresses = {
        name: layout.link_addresses[host, name]
        for name, link in layout.links.items()
        if (host, name) in layout.link_addresses and link.role == node.role and node.site in link.sites
    }
    return NodeConfig(
        site=node.site,
        role=node.role,
        host=host,
        port=FIRST_PORT + port_offset,
        http_port=FIRST_HTTP_PORT + port_offset,
        data_directory=f"{layout.data_root}/{node.name}",
        listen_host=select_listen_host(host),
        public_host=layout.public_hosts.get(host) if node.role is NodeRole.GATEWAY else None,
        link_addresses=link_addresses,
    )


def _validate_layout(layout: HostLayout) -> None:
    if layout.ledgers_per_site is not None:
        validate_ledger_count(layout.ledgers_per_site, "--ledgers-per-site")
    for site in layout.hosts_by_site:
        _validate_choice("--host", "site", site, list(STANDARD_SITES))
    for site in STANDARD_SITES:
        if not layout.hosts_by_site.get(site):
            raise InvalidInputError(f"site {site!r} has no host; add --host {site}=ADDRESS")
    for site in layout.hosts_by_edge_site.keys() & STANDARD_SITES.keys():
        raise InvalidInputError(f"--edge: {site!r} is a standard site; choose another name")
    hosts_by_site = layout.hosts_by_site | layout.hosts_by_edge_site
    hosts = [host for site_hosts in hosts_by_site.values() for host in site_hosts]
    for host in layout.public_hosts:
        _validate_choice("--public-host", "host", host, hosts)
    for host, link_name in layout.link_addresses:
        _validate_choice("--link-address", "host", host, hosts)
        host_links = [
            name
            for name, link in layout.links.items()
            if any(host in hosts_by_site[site] for site in link.sites)
        ]
        _validate_choice(f"--link-address {host}", "link", link_name, host_links)


def _validate_choice(option: str, kind: str, value: str, choices: list[str]) -> None:
    if value not in choices:
        raise InvalidInputError(f"{option}: unknown {kind} {value!r}; {suggest_choice(value, choices)}")
