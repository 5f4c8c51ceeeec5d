"""The changes between successive observations of the cluster's health."""

from collections.abc import Iterator

import msgspec

from polaris_relay.health.cluster import ClusterHealth
from polaris_relay.health.problems import HealthProblem, ProblemKind
from polaris_relay.model.identifiers import NodeRole


class Event(msgspec.Struct):
    time: float
    text: str
    kind: str
    """A problem's severity when it begins, "unknown" or "resolved" when it disappears, or "publishing"."""


class EventTracker:
    """A problem that disappears is resolved only once the nodes that could report it answer."""

    def __init__(self, publishing_site: str) -> None:
        self._problems: dict[tuple[ProblemKind, str], HealthProblem] = {}
        self._unknown_problems: dict[tuple[ProblemKind, str], HealthProblem] = {}
        self._publishing: tuple[str | None, bool] = publishing_site, True

    def record_health(self, health: ClusterHealth) -> Iterator[Event]:
        """Yield the events since the previous call."""
        problems = {(problem.kind, problem.subject): problem for problem in health.problems}
        unknown_problems = {}
        for key, problem in (self._unknown_problems | self._problems).items():
            if key in problems:
                continue
            if _is_observable(problem, health):
                yield Event(health.time, problem.message, "resolved")
                continue
            unknown_problems[key] = problem
            if key in self._problems:
                yield Event(health.time, problem.message, "unknown")
        for key, problem in problems.items():
            if key not in self._problems:
                yield Event(health.time, problem.message, problem.severity)
        publishing = health.publishing
        if (publishing.site, publishing.is_known) != self._publishing:
            subject = (
                f"{publishing.site or 'No site'} publishes"
                if publishing.is_known
                else "Publishing is unknown"
            )
            yield Event(health.time, f"{subject}: {publishing.reason}", "publishing")
        self._problems, self._unknown_problems = problems, unknown_problems
        self._publishing = publishing.site, publishing.is_known


def _is_observable(problem: HealthProblem, health: ClusterHealth) -> bool:
    sites = health.sites
    match problem.kind:
        case ProblemKind.SITE_DOWN:
            return True
        case ProblemKind.SUBTRACTION_FAILED | ProblemKind.DETECTORS_LOST if any(
            site.status and site.status.unlisted_instrument_count for site in sites.values()
        ):
            return False
        case ProblemKind.LINK_DOWN:
            return any(link.is_up for link in health.links if link.name == problem.subject)
        case ProblemKind.ALERTS_NOT_DELIVERED if problem.reporting_site is None:
            return any(
                node.is_up for site in sites.values() for node in site.nodes if node.role is NodeRole.GATEWAY
            )
        case ProblemKind.SITE_PARTITIONED if (
            site := sites.get(problem.reporting_site or "")
        ) and site.status:
            return set(problem.subject.split(", ")).isdisjoint(site.status.unreachable_sites)
    nodes = [node for site in sites.values() for node in site.nodes]
    nodes += [node for site in health.edge_sites.values() for node in site.nodes]
    silent_names = {name for name, site in sites.items() if site.status is None} | {
        node.name for node in nodes if not node.is_up
    }
    return silent_names.isdisjoint((problem.subject, problem.reporting_site))
