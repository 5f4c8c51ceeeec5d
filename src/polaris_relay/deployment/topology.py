"""The standard four sites, their links and their node names, shared by `polaris init` and the testbed."""

from collections.abc import Mapping
from typing import NamedTuple

from polaris_relay.config.cluster import LinkConfig, SiteConfig, SiteRole
from polaris_relay.model.identifiers import NodeRole

STANDARD_SITES = {
    "summit": SiteConfig(SiteRole.SOURCE),
    "base": SiteConfig(SiteRole.STANDBY),
    "main": SiteConfig(SiteRole.PRIMARY),
    "archive": SiteConfig(SiteRole.ARCHIVE),
}

STANDARD_LINKS = {
    "summit-base": LinkConfig(("summit", "base")),
    "base-main-primary": LinkConfig(("base", "main")),
    "base-main-backup": LinkConfig(("base", "main"), cost=100),
    "main-archive": LinkConfig(("main", "archive")),
    "base-archive": LinkConfig(("base", "archive"), cost=200),
    "public-internet": LinkConfig(("base", "main"), role="gateway"),
}
OCEAN_LINKS = ("base-main-primary", "base-main-backup", "base-archive")
"""Cutting these separates `summit` and `base` from `main` and `archive`."""


class PlannedNode(NamedTuple):
    name: str
    site: str
    role: NodeRole


def plan_edge_links(site: str) -> dict[str, LinkConfig]:
    """Return the links of an edge site, which follows `main` and otherwise `base`. The edge site dials."""
    costs = {"main": 1, "base": 2}
    return {f"{site}-{end}": LinkConfig((site, end), cost, "gateway") for end, cost in costs.items()}


def plan_site_nodes(
    site: str, relay_count: int, gateway_count: int, ledger_count: int = 1
) -> list[PlannedNode]:
    """Return SITE-ledger, SITE-ledger-N from N=1, then SITE-relay-N and SITE-gateway-N from N=0."""
    ledger_names = [f"{site}-ledger", *(f"{site}-ledger-{index}" for index in range(1, ledger_count))]
    nodes = [PlannedNode(name, site, NodeRole.LEDGER) for name in ledger_names[:ledger_count]]
    for role, count in ((NodeRole.RELAY, relay_count), (NodeRole.GATEWAY, gateway_count)):
        nodes += [PlannedNode(f"{site}-{role}-{index}", site, role) for index in range(count)]
    return nodes


def plan_nodes(
    sites: Mapping[str, SiteConfig],
    relays_per_site: int = 1,
    gateways_per_site: int = 1,
    ledger_counts: Mapping[str, int] | None = None,
) -> list[PlannedNode]:
    """Return the nodes of `sites`. Only the two processing sites get gateways.

    A site that `ledger_counts` does not list has one ledger.
    """
    nodes = []
    for name, site in sites.items():
        is_processing = site.role in (SiteRole.PRIMARY, SiteRole.STANDBY)
        gateway_count = gateways_per_site if is_processing else 0
        nodes += plan_site_nodes(name, relays_per_site, gateway_count, (ledger_counts or {}).get(name, 1))
    return nodes
