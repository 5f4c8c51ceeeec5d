"""The health of the whole cluster, from one observation of all of its nodes."""

import enum
from collections.abc import Iterator
from statistics import fmean

import msgspec

from polaris_relay.health.problems import HealthProblem, ProblemKind, Severity, create_problem
from polaris_relay.health.publishing import Publishing, find_publishing_site
from polaris_relay.health.site_problems import create_node_problem, find_batch_problems, find_site_problems
from polaris_relay.health.sites import Observation, SiteHealth, SiteState, evaluate_sites
from polaris_relay.health.timeliness import ImageHealth, Timeliness, compute_timeliness, evaluate_images
from polaris_relay.model.config import ClusterConfig, NodeRole

TIMELINESS_RANGE_S = 86_400
"""Equals the default range of `polaris report`."""
_REPLICA_PROBLEM_KINDS = (ProblemKind.LEDGER_NOT_RECOVERED, ProblemKind.STORAGE_FAILING)
"""The problems that a ledger replica can have without its siblings knowing."""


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
    sites: dict[str, SiteHealth]
    links: list[LinkHealth]
    """Ledgers report the links of their relays only, so gateway links are omitted."""
    images: list[ImageHealth]
    """Oldest readout first, without supplementary images."""


def evaluate_health(config: ClusterConfig, observation: Observation) -> ClusterHealth:
    now = observation.time
    mean_image_bytes = fmean([image.total_bytes for image in observation.images if image.total_bytes] or [0])
    sites = evaluate_sites(config, observation, mean_image_bytes)
    silent_sites = [name for name, site in sites.items() if site.status is None]
    images = evaluate_images(config, observation.images, observation.outages, silent_sites, now)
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
        timeliness=compute_timeliness(images, config.cluster.deadline_s, now - TIMELINESS_RANGE_S, now),
        sites=sites,
        links=[_evaluate_link(config, name, sites) for name in relay_links],
        images=[image for image in images if not image.is_supplement],
    )


def _merge_problems(
    config: ClusterConfig, observation: Observation, sites: dict[str, SiteHealth]
) -> list[HealthProblem]:
    """Keep the first report of each problem, and omit those that only repeat that a site is down."""
    down_sites = {name for name, site in sites.items() if site.state is SiteState.DOWN}
    down_nodes = {node.name for site in sites.values() for node in site.nodes if not node.is_up}
    has_gateway = any(
        node.role is NodeRole.GATEWAY and node.is_up for site in sites.values() for node in site.nodes
    )

    def is_informative(problem: HealthProblem) -> bool:
        match problem.kind:
            case ProblemKind.NODE_DOWN:
                return problem.subject in down_nodes and config.nodes[problem.subject].site not in down_sites
            case ProblemKind.LINK_DOWN:
                return down_sites.isdisjoint(config.links[problem.subject].sites)
            case ProblemKind.SITE_PARTITIONED:
                return not down_sites.issuperset(problem.subject.split(", "))
            case ProblemKind.ALERTS_NOT_DELIVERED:
                return has_gateway == (problem.subject in sites)
        return True

    problems: dict[tuple[ProblemKind, str], HealthProblem] = {}
    for problem in filter(is_informative, _list_candidate_problems(config, observation, sites)):
        problems.setdefault((problem.kind, problem.subject), problem)
    return sorted(problems.values(), key=lambda problem: list(ProblemKind).index(problem.kind))


def _list_candidate_problems(
    config: ClusterConfig, observation: Observation, sites: dict[str, SiteHealth]
) -> Iterator[HealthProblem]:
    message = "Alerts are not being delivered: no gateway is up"
    yield create_problem(ProblemKind.ALERTS_NOT_DELIVERED, "every gateway", message)
    for name, site in sites.items():
        if site.state is SiteState.DOWN:
            message = f"Site {name} is down: no node answers, and no other site has contact with it"
            yield create_problem(ProblemKind.SITE_DOWN, name, message)
        elif site.state is SiteState.UNREACHABLE:
            message = f"Cannot see site {name}, although other sites have contact with it: {site.error}"
            yield create_problem(ProblemKind.SITE_DOWN, name, message)
        else:
            yield from (create_node_problem(node.name) for node in site.nodes)
    statuses = [site.status for site in sites.values() if site.status]
    # The ledger that knows the most images has the most complete counts.
    for status in sorted(statuses, key=lambda status: -status.image_count):
        yield from find_site_problems(config, status)
    for status in observation.ledger_statuses.values():
        problems = find_site_problems(config, status)
        yield from (problem for problem in problems if problem.kind in _REPLICA_PROBLEM_KINDS)
    if statuses:
        yield from find_batch_problems(max(statuses, key=lambda status: status.batch_count))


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
