"""Derives from the injected faults alone whether a path from the summit to a processing site is up."""

import math
from collections.abc import Collection

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.testbed.audit.schedule import FaultKind
from polaris_relay.testbed.scenario.record import PathChange


def list_disabling_faults(role: NodeRole) -> list[FaultKind]:
    """Return the faults that make a node unwritable. A ledger votes on a full disk."""
    return [FaultKind.FAILED_FSYNC] + ([] if role is NodeRole.LEDGER else [FaultKind.FULL_DISK])


def list_sites_with_path(
    config: ClusterConfig, running_nodes: Collection[str], unwritable_nodes: Collection[str], links: list[str]
) -> list[str]:
    """Return the processing sites that can publish and serve an image, when only `links` work.

    Both ends need most of their ledgers to be running and writable. One running relay suffices for a site
    on the path, and at the summit it must be writable.
    """

    def count_nodes(site: str, role: NodeRole, excluded_nodes: Collection[str] = ()) -> int:
        return sum(
            name in running_nodes and name not in excluded_nodes for name in config.list_nodes(site, role)
        )

    def has_majority(site: str) -> bool:
        return 2 * count_nodes(site, NodeRole.LEDGER, unwritable_nodes) > len(config.list_ledgers(site))

    if not has_majority("summit") or not count_nodes("summit", NodeRole.RELAY, unwritable_nodes):
        return []
    live_links = [
        name
        for name in links
        if config.links[name].role == "relay"
        and all(count_nodes(site, NodeRole.RELAY) for site in config.links[name].sites)
    ]
    reachable_sites = {"summit"}
    for link in [config.links[name] for name in live_links] * len(config.sites):
        if reachable_sites.intersection(link.sites):
            reachable_sites.update(link.sites)
    return [
        site
        for site in config.processing_sites
        if has_majority(site) and count_nodes(site, NodeRole.GATEWAY) and site in reachable_sites
    ]


def compute_uptime_s(changes: list[PathChange], site: str | None, start_s: float, stop_s: float) -> float:
    """Return the time between `start_s` and `stop_s` with a path to `site`, or to any site if it is None."""
    end_times = [*(change.time_s for change in changes[1:]), math.inf]
    return sum(
        max(0.0, min(end_s, stop_s) - max(change.time_s, start_s))
        for change, end_s in zip(changes, end_times, strict=True)
        if (site in change.sites if site else change.sites)
    )
