"""The health of the edge sites. No ledger has contact with them, so only their own answers count."""

from collections.abc import Iterator

import msgspec

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.health.certificate_problems import create_public_certificate_problem
from polaris_relay.health.node_problems import create_storage_problem, find_outage_problems
from polaris_relay.health.problems import HealthProblem, ProblemKind, create_problem
from polaris_relay.health.sites import Observation, SiteState
from polaris_relay.model.api import Liveness, NodeStatus
from polaris_relay.model.identifiers import NodeRole


class EdgeHealth(msgspec.Struct):
    state: SiteState
    nodes: list[NodeStatus]


def evaluate_edge_sites(config: ClusterConfig, observation: Observation) -> dict[str, EdgeHealth]:
    sites = {}
    for site in config.edge_sites:
        names = config.list_nodes(site, NodeRole.GATEWAY)
        silent_names = (observation.node_errors.keys() | observation.waiting_reasons.keys()) & set(names)
        failing_names = observation.cut_off_gateways | observation.edge_storage_errors.keys()
        if len(silent_names) == len(names):
            state = SiteState.DOWN if silent_names <= observation.stopped_nodes else SiteState.UNKNOWN
        elif silent_names or failing_names.intersection(names):
            state = SiteState.DEGRADED
        else:
            state = SiteState.UP
        errors = observation.edge_storage_errors
        nodes = [
            NodeStatus(name, NodeRole.GATEWAY, name not in silent_names, storage_error=errors.get(name))
            for name in names
        ]
        sites[site] = EdgeHealth(state, nodes)
    return sites


def create_cut_off_problem(gateway: str) -> HealthProblem:
    message = f"Edge gateway {gateway} gets no new batches: it has no contact with a current gateway"
    return create_problem(ProblemKind.EDGE_CUT_OFF, gateway, message)


def find_gateway_problems(gateway: str, liveness: Liveness) -> Iterator[HealthProblem]:
    """Yield the problems that only `gateway` itself can report."""
    if liveness.is_cut_off:
        yield create_cut_off_problem(gateway)
    if liveness.storage_error is not None:
        yield create_storage_problem(gateway, liveness.storage_error)
    if liveness.certificate_problem is not None:
        yield create_public_certificate_problem(gateway, liveness.certificate_problem)


def find_edge_problems(config: ClusterConfig, observation: Observation) -> Iterator[HealthProblem]:
    for name, site in evaluate_edge_sites(config, observation).items():
        yield from find_outage_problems(config, name, site.nodes)
    yield from map(create_cut_off_problem, sorted(observation.cut_off_gateways))
    for name, cause in sorted(observation.edge_storage_errors.items()):
        yield create_storage_problem(name, cause)
