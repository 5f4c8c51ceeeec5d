"""Which processing site publishes the batches now, and why."""

import msgspec

from polaris_relay.health.sites import SiteHealth, SiteState, has_ledger_majority
from polaris_relay.model.config import ClusterConfig, NodeRole, SiteRole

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


def describe_failover(reason: str, primary_site: str = "the primary site") -> str:
    template = _FAILOVER_DESCRIPTIONS.get(reason)
    return template.format(site=primary_site) if template else reason


def find_publishing_site(config: ClusterConfig, sites: dict[str, SiteHealth]) -> Publishing:
    """Return the only site that can publish or, if both can, the one that published the newest batch."""
    primary, standby = config.processing_sites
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


def _find_obstacle(config: ClusterConfig, name: str, sites: dict[str, SiteHealth]) -> str | None:
    """Return why site `name` cannot publish a new image, or None if nothing is known to prevent it."""
    site, summit = sites[name], config.get_site(SiteRole.SOURCE)
    summit_status = sites[summit].status
    if site.state is SiteState.DOWN:
        return f"{name} is down"
    if site.state is not SiteState.UNREACHABLE:
        if not has_ledger_majority(site):
            return f"{name} has no working ledger majority"
        relays = [node for node in site.nodes if node.role is NodeRole.RELAY and node.is_up]
        active_id = summit_status and summit_status.active_pipeline_id
        if all((active_id or config.cluster.pipeline_id) in relay.pipeline_errors for relay in relays):
            return f"no relay of {name} can run the pipeline"
    if summit_status and name in summit_status.unreachable_sites:
        return f"{name} is cut off"
    return None
