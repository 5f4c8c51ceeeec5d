"""The standard four sites, their links and their node names, shared by `polaris init` and the testbed."""

from collections.abc import Mapping
from typing import NamedTuple

from polaris_relay.model.config import LinkConfig, NodeRole, SiteConfig, SiteRole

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


class PlannedNode(NamedTuple):
    name: str
    site: str
    role: NodeRole


def plan_site_nodes(site: str, relay_count: int, gateway_count: int) -> list[PlannedNode]:
    """Return SITE-ledger, then SITE-relay-N, then SITE-gateway-N, with N counting from 0."""
    nodes = [PlannedNode(f"{site}-ledger", site, NodeRole.LEDGER)]
    for role, count in ((NodeRole.RELAY, relay_count), (NodeRole.GATEWAY, gateway_count)):
        nodes += [PlannedNode(f"{site}-{role}-{index}", site, role) for index in range(count)]
    return nodes


def plan_nodes(
    sites: Mapping[str, SiteConfig], relays_per_site: int = 1, gateways_per_site: int = 1
) -> list[PlannedNode]:
    """Return the nodes of `sites`. Only the two processing sites get gateways."""
    nodes = []
    for name, site in sites.items():
        is_processing = site.role in (SiteRole.PRIMARY, SiteRole.STANDBY)
        nodes += plan_site_nodes(name, relays_per_site, gateways_per_site if is_processing else 0)
    return nodes
