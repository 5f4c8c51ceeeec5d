"""Which processing site publishes the batches now, and why."""

import msgspec

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.health.node_problems import has_ledger_majority, has_live_relay
from polaris_relay.health.sites import SiteHealth, SiteState, list_members
from polaris_relay.model.identifiers import NodeRole

_FAILOVER_DESCRIPTIONS = {
    "unreachable": "{site} was unreachable",
    "slow_route": "the route to {site} was too slow",
    "timeout": "{site} was more than the failover threshold behind",
    "recent_timeout": "{site} had just missed the failover threshold for another image",
}
"""By the value of `publication.failover.FailoverReason`. Only older batches have "recent_timeout"."""


class Publishing(msgspec.Struct):
    site: str | None
    """None if neither processing site can publish."""
    reason: str
    is_known: bool = True
    """False if the sites that publish may be working beyond a cut link."""


def describe_failover(reason: str, primary_site: str = "the primary site") -> str:
    template = _FAILOVER_DESCRIPTIONS.get(reason)
    return template.format(site=primary_site) if template else reason


def find_publishing_site(config: ClusterConfig, sites: dict[str, SiteHealth]) -> Publishing:
    """Return the only site that can publish or, if both can, the one that published the newest batch."""
    primary, standby = config.processing_sites
    summit = config.get_site(SiteRole.SOURCE)
    if sites[summit].state is SiteState.UNKNOWN:
        return Publishing(None, f"no site that answers has contact with {summit}", is_known=False)
    if summit_obstacle := _find_voting_obstacle(summit, sites[summit]):
        return Publishing(None, f"{summit_obstacle}, and every batch needs its vote")
    primary_obstacle, standby_obstacle = (_find_obstacle(config, site, sites) for site in (primary, standby))
    if primary_obstacle and standby_obstacle:
        return Publishing(None, f"{primary_obstacle}, and {standby_obstacle}")
    if primary_obstacle:
        return Publishing(standby, f"{primary_obstacle}; {standby} takes over")
    statuses = [site.status for site in sites.values() if site.status]
    batches = max(statuses, key=lambda status: status.batch_count).recent_batches
    newest = next(iter(batches.values()), None)
    if standby_obstacle or newest is None or newest.processing_site == primary:
        return Publishing(primary, "the primary site")
    reason = newest.failover_reason and describe_failover(newest.failover_reason, primary)
    return Publishing(standby, f"failover: {reason}" if reason else "the newest batch failed over")


def _find_voting_obstacle(name: str, site: SiteHealth) -> str | None:
    if not site.state.is_visible:
        return {SiteState.DOWN: f"{name} is down", SiteState.UNKNOWN: f"{name} is down or cut off"}.get(
            site.state
        )
    if not has_live_relay(site.nodes):
        return f"no relay of {name} is up"
    if not has_ledger_majority(list_members(site.nodes, site.status)):
        return f"{name} has no working ledger majority"
    return None


def _find_obstacle(config: ClusterConfig, name: str, sites: dict[str, SiteHealth]) -> str | None:
    """Return why site `name` cannot publish a new image, or None if nothing is known to prevent it."""
    site, summit = sites[name], config.get_site(SiteRole.SOURCE)
    summit_status = sites[summit].status
    if obstacle := _find_voting_obstacle(name, site):
        return obstacle
    if site.state.is_visible:
        relays = [node for node in site.nodes if node.role is NodeRole.RELAY and node.is_up]
        active_id = summit_status and summit_status.active_pipeline_id
        if all((active_id or config.settings.pipeline_id) in relay.pipeline_errors for relay in relays):
            return f"no relay of {name} can run the pipeline"
    if summit_status and name in summit_status.unreachable_sites:
        return f"{name} is cut off"
    return None
