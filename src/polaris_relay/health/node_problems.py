"""What the dead nodes of a site stop, what still works, and what one more failure would stop."""

from collections.abc import Container, Iterator, Sequence

from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.health.problems import HealthProblem, ProblemKind, create_problem, format_count
from polaris_relay.model.api import NodeStatus
from polaris_relay.model.identifiers import NodeRole

_EFFECTS_OF_LOST_MAJORITY = {
    SiteRole.SOURCE: "no image gets its batch",
    SiteRole.STANDBY: "images that name {site} move to {primary}, and new images need {primary}",
    SiteRole.PRIMARY: "images that name {site} move to {standby}, and new images need {standby}",
}
"""Each image commits with the votes of the summit and of its partner. The archive has no vote."""


def has_ledger_majority(nodes: Sequence[NodeStatus]) -> bool:
    ledgers = [node for node in nodes if node.role is NodeRole.LEDGER]
    return 2 * sum(ledger.is_up for ledger in ledgers) > len(ledgers)


def has_live_relay(nodes: Sequence[NodeStatus]) -> bool:
    return any(node.is_up for node in nodes if node.role is NodeRole.RELAY)


def create_storage_problem(node: str, cause: str) -> HealthProblem:
    return create_problem(ProblemKind.STORAGE_FAILING, node, f"The storage of {node} is failing: {cause}")


def find_outage_problems(
    config: ClusterConfig, site: str, nodes: Sequence[NodeStatus], answering_nodes: Container[str] = ()
) -> Iterator[HealthProblem]:
    """`nodes` has all or none of the site's nodes of each role."""
    for role in NodeRole:
        peers = [node for node in nodes if node.role is role]
        if not (dead_names := [node.name for node in peers if not node.is_up and not node.waiting_reason]):
            continue
        action, effect = _describe_remedy(config, dead_names, answering_nodes), ""
        if role is NodeRole.RELAY and not has_live_relay(peers):
            message = (
                f"Every relay of {site} is down ({', '.join(dead_names)}): the site stores, processes and "
                "forwards nothing, and has no contact with the others"
            )
            yield create_problem(ProblemKind.RELAYS_DOWN, site, message, action)
        elif role is NodeRole.RELAY:
            live_count = sum(node.is_up for node in peers)
            effect = f". {site} continues with {live_count} of {len(peers)} relays"
            effect += "; if that one fails too, the site is cut off" * (live_count == 1)
        elif role is NodeRole.LEDGER and config.sites[site].role is SiteRole.ARCHIVE:
            has_ledger = any(node.is_up for node in peers)
            effect = f". Alerts are not affected, and {site} "
            effect += "continues while one ledger is up" if has_ledger else "confirms and repairs no copy"
        elif role is NodeRole.LEDGER and has_ledger_majority(peers):
            effect = (
                f". {site} still votes with {sum(node.is_up for node in peers)} of {len(peers)} ledgers; "
                f"if another fails, {_describe_lost_majority(config, site)}"
            )
        elif role is NodeRole.LEDGER:
            yield create_problem(
                ProblemKind.LEDGER_MAJORITY_LOST, site, _describe_minority(config, site, peers), action
            )
        for name in dead_names:
            yield create_problem(ProblemKind.NODE_DOWN, name, f"Node {name} is down{effect}", action)


def _describe_lost_majority(config: ClusterConfig, site: str) -> str:
    primary, standby = config.processing_sites
    template = _EFFECTS_OF_LOST_MAJORITY[config.sites[site].role]
    return template.format(site=site, primary=primary, standby=standby)


def _describe_minority(config: ClusterConfig, site: str, ledgers: list[NodeStatus]) -> str:
    live_count = sum(ledger.is_up for ledger in ledgers)
    if config.sites[site].role is not SiteRole.SOURCE:
        remainder = "Its relays still store and forward files"
    else:
        remainder = f"The camera {'can still' if live_count else 'cannot'} submit images"
    return (
        f"{site} cannot vote with {live_count} of {format_count(len(ledgers), 'ledger')}: "
        f"{_describe_lost_majority(config, site)}. {remainder}"
    )


def _describe_remedy(config: ClusterConfig, dead_names: list[str], answering_nodes: Container[str]) -> str:
    """Several hosts of a site are replaced in one command, because each new ledger waits for its siblings."""
    silent_names = [name for name in dead_names if name in config.nodes and name not in answering_nodes]
    if not silent_names:
        return (
            "The node answers, but its site has no contact with it. Check the site's network, and that "
            "its hosts have the same configuration."
        )
    command = (
        f"`polaris hosts replace {' '.join(dict.fromkeys(config.nodes[name].host for name in silent_names))}`"
    )
    if len(dead_names) == 1:
        return f"Read the node's log, and start it. If its host is gone, run {command}."
    return f"Read the nodes' logs, and start them. If their hosts are gone, run {command}."
