"""The state of each site, its nodes and its backlog."""

import enum
from statistics import fmean

import msgspec

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.health.node_problems import has_ledger_majority, has_live_relay
from polaris_relay.model.api import CopyState, NodeStatus, ObjectSummary, SiteStatus
from polaris_relay.model.identifiers import NodeRole


class Observation(msgspec.Struct, kw_only=True):
    """What the nodes answered to an operator at about `time`."""

    time: float
    ledger_statuses: dict[str, SiteStatus]
    """By the name of the ledger."""
    node_errors: dict[str, str]
    """Why each node that gave no answer did not."""
    stopped_nodes: set[str] = set()
    """Those of `node_errors` whose host has refused the connection. The others may be running."""
    untrusted_nodes: set[str] = set()
    """Those of `node_errors` whose certificate fails verification."""
    cut_off_gateways: set[str] = set()
    """The edge gateways that answer, and get no new batches."""
    edge_storage_errors: dict[str, str] = {}
    """By edge gateway."""
    certificate_expiry_times: dict[str, float] = {}
    """By the holder's name."""
    public_certificate_problems: dict[str, str] = {}
    """By gateway."""
    waiting_reasons: dict[str, str] = {}
    """What each ledger that is not admitted yet waits for."""
    images: list[ObjectSummary] = []
    """Oldest readout first."""
    listing_time: float | None = None
    """When the newest of `images` arrived. None stands for `time`."""


class SiteState(enum.StrEnum):
    UP = "up"
    RECOVERING = "recovering"
    """A ledger has restarted and has not yet recovered its votes from other ledgers."""
    DEGRADED = "degraded"
    """A node is down, or cannot process or store files."""
    UNREACHABLE = "unreachable"
    """No ledger or relay answers the operator, but another site has contact with it."""
    UNKNOWN = "unknown"
    """Neither the operator nor a site that answers has contact with it. It is down or cut off."""
    DOWN = "down"
    """The host of every ledger and relay refuses connections."""

    @property
    def is_visible(self) -> bool:
        return self not in (SiteState.UNREACHABLE, SiteState.UNKNOWN, SiteState.DOWN)


class Backlog(msgspec.Struct):
    """The images that a site lacks, including unknown ones and those on a dead relay, but no references."""

    image_count: int
    size_bytes: int
    is_estimate: bool
    """True if no ledger of the site answers, so that the count comes from its last inventory."""
    is_size_estimate: bool = True
    """False if the size of each of the images is known."""


class SiteHealth(msgspec.Struct):
    role: SiteRole
    state: SiteState
    nodes: list[NodeStatus]
    backlog: Backlog | None
    status: SiteStatus | None
    """Of the best-informed ledger. None while no ledger of the site answers."""
    error: str | None
    """Why there is no `status`."""
    limitation: str | None
    """Why a site that answers does not perform its `role`."""


def describe_unprocessed(status: SiteStatus) -> str:
    """Return the count of images without a batch and, if some wait for credits, the state of the queue."""
    if not (status.queued_count and status.credit_share):
        return f"{status.unprocessed_count:,}"
    trend = "not falling" if status.drain_time_s is None else f"drains in {status.drain_time_s:,.0f} s"
    return (
        f"{status.unprocessed_count:,} ({status.queued_count:,} queued, "
        f"{status.credit_share:.0%} of credits, {trend})"
    )


def list_members(nodes: list[NodeStatus], status: SiteStatus | None) -> list[NodeStatus]:
    """Return those of `nodes` that the site's running configuration has. It lags while a site grows."""
    names = {node.name for node in status.nodes} if status else None
    return [node for node in nodes if names is None or node.name in names]


def select_ledgers(statuses: dict[str, SiteStatus]) -> dict[str, str]:
    """Return the name of the best-informed ledger of each site. A replica with a new disk knows less."""

    def get_rank(name: str) -> tuple[int, int, int, bool, bool]:
        status = statuses[name]
        counts = -len(status.unreachable_sites), status.image_count, status.held_count
        return *counts, status.is_recovered, status.active_ledger == name

    ledgers: dict[str, str] = {}
    for name in sorted(statuses, key=get_rank, reverse=True):
        ledgers.setdefault(statuses[name].site, name)
    return ledgers


def evaluate_sites(config: ClusterConfig, observation: Observation) -> dict[str, SiteHealth]:
    """Return the sites in the order in which an image visits them."""
    ledger_statuses = observation.ledger_statuses
    statuses = {site: ledger_statuses[name] for site, name in select_ledgers(ledger_statuses).items()}
    sites = {}
    for name in sorted(config.sites, key=lambda site: list(SiteRole).index(config.sites[site].role)):
        status, nodes = statuses.get(name), _merge_nodes(config, name, statuses.get(name), observation)
        state = _get_site_state(config, name, nodes, observation)
        sites[name] = SiteHealth(
            role=config.sites[name].role,
            state=state,
            nodes=nodes,
            backlog=_estimate_backlog(config, name, statuses, observation),
            status=status,
            error=None if status else observation.node_errors.get(config.list_ledgers(name)[0]),
            limitation=_find_limitation(config.sites[name].role, list_members(nodes, status), status)
            if state.is_visible
            else None,
        )
    return sites


def _merge_nodes(
    config: ClusterConfig, site: str, status: SiteStatus | None, observation: Observation
) -> list[NodeStatus]:
    """A node is up if it answers the operator, unless its own site has lost contact with it."""
    nodes = []
    for name, node in config.nodes.items():
        if node.site == site:
            source = observation.ledger_statuses.get(name, status)
            reports = (report for report in (source.nodes if source else []) if report.name == name)
            report, reason = next(reports, None), observation.waiting_reasons.get(name)
            if source and report is None:
                reason = reason or f"{name} is not in the configuration that the ledgers of {site} run with"
            is_up = (report is None or report.is_up) and name not in observation.node_errors and not reason
            report = report or NodeStatus(name, node.role, is_up)
            nodes.append(msgspec.structs.replace(report, is_up=is_up, waiting_reason=reason))
    return nodes


def _get_site_state(
    config: ClusterConfig, site: str, nodes: list[NodeStatus], observation: Observation
) -> SiteState:
    statuses = observation.ledger_statuses.values()
    # Gateways are reached over the public internet, so one may answer from beyond a cut link.
    names = {node.name for node in nodes if node.role is not NodeRole.GATEWAY}
    if names <= observation.node_errors.keys():
        has_contact = any(
            site in set(status.linked_sites) - set(status.unreachable_sites) for status in statuses
        )
        if has_contact:
            return SiteState.UNREACHABLE
        return SiteState.DOWN if names <= observation.stopped_nodes else SiteState.UNKNOWN
    if any(not node.is_up or node.pipeline_errors or node.storage_error for node in nodes):
        return SiteState.DEGRADED
    is_recovered = all(status.is_recovered for status in statuses if status.site == site)
    return (
        SiteState.UP if is_recovered or config.sites[site].role is SiteRole.ARCHIVE else SiteState.RECOVERING
    )


def _find_limitation(role: SiteRole, members: list[NodeStatus], status: SiteStatus | None) -> str | None:
    if not has_live_relay(members):
        return "no relay"
    if role is not SiteRole.ARCHIVE and not has_ledger_majority(members):
        return "cannot vote"
    return "no space" if status and (status.is_full or status.space_shortage) else None


def _estimate_backlog(
    config: ClusterConfig, site: str, statuses: dict[str, SiteStatus], observation: Observation
) -> Backlog | None:
    own_status = statuses.get(site)
    if own_status and own_status.is_awaiting_reports:
        return None
    sources = [own_status] if own_status else list(statuses.values())
    held_counts = [
        status.image_count - status.lacking_image_counts[site]
        for status in sources
        if site in status.lacking_image_counts
    ]
    if not held_counts:
        return None
    image_count = max(0, max(status.image_count for status in statuses.values()) - max(held_counts))
    image_count += own_status.unavailable_count if own_status else 0
    if not image_count and config.get_site(SiteRole.SOURCE) not in statuses:
        return None  # The summit may have images that are unknown to every site that answers.
    size_bytes, is_exact = _estimate_backlog_size(site, image_count, observation.images)
    listing_age_s = observation.time - (observation.listing_time or observation.time)
    is_exact &= not image_count or listing_age_s < config.settings.link_timeout_s
    return Backlog(image_count, size_bytes, own_status is None, not (own_status and is_exact))


def _estimate_backlog_size(site: str, image_count: int, images: list[ObjectSummary]) -> tuple[int, bool]:
    """Return the bytes of the `image_count` images that `site` lacks, and whether `images` has just those."""
    images = [image for image in images if image.total_bytes]
    sizes = [
        image.total_bytes
        for image in reversed(images)
        if image.copies.get(site) in (CopyState.MISSING, CopyState.UNKNOWN)
        and site not in image.partial_copies
    ]
    mean_bytes = fmean(sizes or [image.total_bytes for image in images] or [0])
    size_bytes = sum(sizes[:image_count]) + round(max(image_count - len(sizes), 0) * mean_bytes)
    return size_bytes, image_count in (0, len(sizes))
