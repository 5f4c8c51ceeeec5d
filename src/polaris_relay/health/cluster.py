"""The health of the whole cluster, from one observation of all of its nodes."""

import enum
from collections.abc import Iterator

import msgspec

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.health.certificate_problems import find_certificate_problems
from polaris_relay.health.edge_sites import EdgeHealth, evaluate_edge_sites, find_edge_problems
from polaris_relay.health.node_problems import find_outage_problems, has_live_relay
from polaris_relay.health.problems import HealthProblem, ProblemKind, Severity, create_problem
from polaris_relay.health.publishing import Publishing, find_publishing_site
from polaris_relay.health.site_problems import find_batch_problems, find_commit_waits, find_site_problems
from polaris_relay.health.sites import Observation, SiteHealth, SiteState, evaluate_sites, list_members
from polaris_relay.health.timeliness import (
    ImageHealth,
    Timeliness,
    compute_timeliness,
    evaluate_images,
    find_current_latency,
)
from polaris_relay.model.api import SiteStatus
from polaris_relay.model.batch_comparison import find_differing_batches
from polaris_relay.model.identifiers import NodeRole

TIMELINESS_RANGE_S = 86_400
"""Equals the default range of `polaris report`."""
_REPLICA_PROBLEM_KINDS = (
    ProblemKind.BATCHES_DIFFER,
    ProblemKind.LEDGER_NOT_RECOVERED,
    ProblemKind.OBJECT_STORE_FAILING,
    ProblemKind.STORAGE_FAILING,
    ProblemKind.WATCHER_DOWN,
    ProblemKind.WATCHER_FAILING,
    ProblemKind.WATCHER_WAITING,
)
"""The problems that a ledger replica can have without its siblings knowing."""
_OUTAGE_KINDS = (ProblemKind.NODE_DOWN, ProblemKind.RELAYS_DOWN, ProblemKind.LEDGER_MAJORITY_LOST)
"""The problems for which the nodes' own answers replace the reports of ledgers."""


class HealthState(enum.StrEnum):
    HEALTHY = "healthy"
    DEGRADED = "degraded"
    """Every problem is a warning."""
    CRITICAL = "critical"


class LinkHealth(msgspec.Struct):
    name: str
    sites: tuple[str, str]
    is_up: bool | None
    """None while no ledger at either end answers."""
    rtt_s: float | None
    capacity_bytes_per_s: float | None
    sent_bytes: dict[str, int]
    """Cumulative payload of both directions, by priority class name."""


class ClusterHealth(msgspec.Struct, kw_only=True):
    time: float
    state: HealthState
    problems: list[HealthProblem]
    publishing: Publishing
    timeliness: Timeliness
    latency: ImageHealth | None
    """The image whose `elapsed_s` is the alert latency now."""
    sites: dict[str, SiteHealth]
    links: list[LinkHealth]
    """Ledgers report the links of their relays only, so gateway links are omitted."""
    images: list[ImageHealth]
    """Oldest readout first, without supplementary images."""
    edge_sites: dict[str, EdgeHealth] = {}
    withdrawn_image_ids: set[str] = set()
    """It includes supplementary images."""


def evaluate_health(config: ClusterConfig, observation: Observation) -> ClusterHealth:
    now = observation.time
    sites = evaluate_sites(config, observation)
    silent_sites = [name for name, site in sites.items() if site.status is None]
    # An image is not overdue because the listing that would show its batch is slow.
    images = evaluate_images(config, observation.images, observation.listing_time or now)
    problems = _merge_problems(config, observation, sites)
    if any(problem.severity is Severity.CRITICAL for problem in problems):
        state = HealthState.CRITICAL
    else:
        state = HealthState.DEGRADED if problems else HealthState.HEALTHY
    relay_links = [name for name, link in config.links.items() if link.role == "relay"]
    return ClusterHealth(
        time=now,
        state=state,
        problems=problems,
        publishing=find_publishing_site(config, sites),
        timeliness=compute_timeliness(config, images, silent_sites, now - TIMELINESS_RANGE_S, now),
        latency=find_current_latency(images, now),
        sites=sites,
        links=[_evaluate_link(config, name, sites) for name in relay_links],
        images=[image for image in images if not image.is_supplement],
        edge_sites=evaluate_edge_sites(config, observation),
        withdrawn_image_ids={image.summary.object_key.object_id for image in images if image.is_withdrawn},
    )


def _merge_problems(
    config: ClusterConfig, observation: Observation, sites: dict[str, SiteHealth]
) -> list[HealthProblem]:
    """Keep the first report of each problem, and omit those that only repeat the effect of another."""
    stopped_sites = {
        name
        for name, site in sites.items()
        if site.state is SiteState.DOWN or (site.state.is_visible and not has_live_relay(site.nodes))
    }
    summit = config.get_site(SiteRole.SOURCE)
    statuses = observation.ledger_statuses.values()
    live_watchers = {name for status in statuses for name, is_up in status.watchers.items() if is_up}
    has_gateway = any(
        node.role is NodeRole.GATEWAY and node.is_up for site in sites.values() for node in site.nodes
    )
    has_hidden_gateway = any(
        sites[name].state in (SiteState.UNKNOWN, SiteState.UNREACHABLE) for name in config.processing_sites
    )

    def is_informative(problem: HealthProblem) -> bool:
        site = problem.reporting_site
        match problem.kind:
            case kind if kind in _OUTAGE_KINDS:
                return site is None
            case ProblemKind.LINK_DOWN:
                link = config.links.get(problem.subject)  # The ledger may have another configuration.
                return link is None or stopped_sites.isdisjoint(link.sites)
            case ProblemKind.SITE_PARTITIONED if site:
                connected_sites = _find_connected_sites(config, site, stopped_sites)
                return not connected_sites.isdisjoint(problem.subject.split(", "))
            case ProblemKind.ALERTS_NOT_DELIVERED if site:
                return (has_gateway or has_hidden_gateway) and site not in stopped_sites
            case ProblemKind.ALERTS_NOT_DELIVERED:
                return not (has_gateway or has_hidden_gateway)
            case ProblemKind.WATCHER_DOWN:
                return problem.subject not in live_watchers
            case ProblemKind.PUBLICATION_STALLED if site and (status := sites[site].status):
                # The summit votes on every batch. A site that is cut off from it only lacks the newest ones.
                return summit not in status.unreachable_sites or sites[summit].status is None
        return True

    problems: dict[tuple[ProblemKind, str], HealthProblem] = {}
    for problem in filter(is_informative, _list_candidate_problems(config, observation, sites)):
        problems.setdefault((problem.kind, problem.subject), problem)
    return sorted(problems.values(), key=lambda problem: list(ProblemKind).index(problem.kind))


def _find_connected_sites(config: ClusterConfig, site: str, stopped_sites: set[str]) -> set[str]:
    """Return the sites that `site` would reach if every link worked."""
    links = [set(link.sites) for link in config.links.values() if link.role == "relay"]
    connected = {site} - stopped_sites
    for _ in config.sites:
        connected = connected.union(*(ends for ends in links if ends & connected)) - stopped_sites
    return connected


def _list_candidate_problems(
    config: ClusterConfig, observation: Observation, sites: dict[str, SiteHealth]
) -> Iterator[HealthProblem]:
    message = "Alerts are not being delivered: no gateway is up"
    yield create_problem(ProblemKind.ALERTS_NOT_DELIVERED, "every gateway", message)
    yield from find_certificate_problems(observation)
    yield from find_edge_problems(config, observation)
    for name, site in sites.items():
        yield from _find_observed_problems(config, name, site, config.nodes.keys() - observation.node_errors)
    statuses = [site.status for site in sites.values() if site.status]
    # The ledger that knows the most images has the most complete counts.
    for status in sorted(statuses, key=lambda status: -status.image_count):
        yield from _add_reporting_site(find_site_problems(config, status), status)
    for status in observation.ledger_statuses.values():
        problems = _add_reporting_site(find_site_problems(config, status), status)
        yield from (problem for problem in problems if problem.kind in _REPLICA_PROBLEM_KINDS)
        site_status = sites[status.site].status
        if site_status and site_status.overdue_count:
            # Only the replica itself knows that its vote log makes it abstain.
            yield from _add_reporting_site(find_commit_waits(status), status)
    recent_batches = {name: status.recent_batches for name, status in observation.ledger_statuses.items()}
    for image_id in find_differing_batches(recent_batches):
        message = f"Two ledgers hold different batches for image {image_id}"
        yield create_problem(ProblemKind.BATCHES_DIFFER, image_id, message)
    if statuses:
        status = max(statuses, key=lambda status: status.batch_count)
        yield from _add_reporting_site(find_batch_problems(status), status)


def _add_reporting_site(problems: Iterator[HealthProblem], status: SiteStatus) -> Iterator[HealthProblem]:
    return (msgspec.structs.replace(problem, reporting_site=status.site) for problem in problems)


def _find_observed_problems(
    config: ClusterConfig, name: str, site: SiteHealth, answering_nodes: set[str]
) -> Iterator[HealthProblem]:
    if site.state.is_visible:
        yield from find_outage_problems(config, name, list_members(site.nodes, site.status), answering_nodes)
        for node in site.nodes:
            if node.waiting_reason:
                yield create_problem(ProblemKind.NODE_WAITING, node.name, node.waiting_reason)
        return
    messages = {
        SiteState.DOWN: f"Site {name} is down: no ledger or relay runs",
        SiteState.UNKNOWN: f"Site {name} is down or cut off: it does not answer, and no site that does "
        f"has contact with it ({site.error})",
        SiteState.UNREACHABLE: f"Cannot see site {name}, although other sites have contact with it: "
        f"{site.error}",
    }
    yield create_problem(ProblemKind.SITE_DOWN, name, messages[site.state])


def _evaluate_link(config: ClusterConfig, name: str, sites: dict[str, SiteHealth]) -> LinkHealth:
    statuses = filter(None, (sites[site].status for site in config.links[name].sites))
    ends = [end for status in statuses for end in status.links if end.name == name]
    live_ends = [end for end in ends if end.is_up]
    return LinkHealth(
        name=name,
        sites=config.links[name].sites,
        is_up=live_ends == ends if ends else None,
        rtt_s=min((end.rtt_s for end in live_ends if end.rtt_s is not None), default=None),
        capacity_bytes_per_s=max((end.capacity_bytes_per_s or 0.0 for end in live_ends), default=0.0) or None,
        sent_bytes={
            priority: sum(end.sent_bytes.get(priority, 0) for end in ends)
            for priority in dict.fromkeys(priority for end in ends for priority in end.sent_bytes)
        },
    )
