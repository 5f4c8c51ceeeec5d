"""Injects a scenario's faults, and derives from the testbed's own state which paths are up."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.cluster import SiteRole
from polaris_relay.model.errors import NotFoundError, RetryableError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.network.conditions import DIRECTIONS, LinkChange
from polaris_relay.testbed.scenario.camera import get_image_key
from polaris_relay.testbed.scenario.definition import Fault, StageTrigger
from polaris_relay.transport.routing import find_tree_path

_STAGE_POLL_INTERVAL_S = 0.02

UndoAction = Callable[[], Awaitable[None]]


async def wait_for_stage(operator: AsyncOperatorClient, trigger: StageTrigger) -> None:
    while True:
        with contextlib.suppress(NotFoundError, RetryableError):
            status = await operator.get_object_status(trigger.site, get_image_key(trigger.image_index))
            if any(event.stage == trigger.stage for event in status.events):
                return
        await asyncio.sleep(_STAGE_POLL_INTERVAL_S)


async def apply_fault(cluster: LocalCluster, fault: Fault) -> list[UndoAction]:
    """Apply `fault`, and return the actions that restore what it changed."""
    undo_actions: list[UndoAction] = []
    field_names = msgspec.to_builtins(fault.change).keys() - {"direction"}
    for link in fault.links:
        for direction in fault.change.directions:
            conditions = cluster.get_link_conditions(link, direction)
            previous = {name: getattr(conditions, name) for name in field_names}
            undo_actions.append(
                partial(cluster.change_link, link, LinkChange(direction=direction, **previous))
            )
    await asyncio.gather(*(cluster.change_link(link, fault.change) for link in fault.links))
    for target in fault.nodes:
        await (cluster.kill_nodes(target) if fault.action == "kill" else cluster.pause_nodes(target))
        undo_actions.append(partial(cluster.start_nodes, target))
    return undo_actions


def list_reachable_sites(cluster: LocalCluster) -> list[str]:
    """Return the processing sites that have a path from a running summit.

    A site runs if a relay, a majority of its ledgers and, at a processing site, a gateway do.
    """
    config = cluster.config
    running = {
        (node.site, node.role)
        for name, node in config.nodes.items()
        if cluster.get_node_state(name) == "running"
    }
    for site in config.sites:
        states = [cluster.get_node_state(name) for name in config.list_ledgers(site)]
        if 2 * states.count("running") <= len(states):
            running.discard((site, NodeRole.LEDGER))
    live_links = [
        name
        for name, link in config.links.items()
        if link.role == "relay"
        and all((site, NodeRole.RELAY) in running for site in link.sites)
        and all(cluster.get_link_conditions(name, direction).state == "up" for direction in DIRECTIONS)
    ]
    summit = config.get_site(SiteRole.SOURCE)
    if (summit, NodeRole.LEDGER) not in running:
        return []
    return [
        site
        for site in config.processing_sites
        if all((site, role) in running for role in NodeRole)
        and find_tree_path(config, live_links, summit, site)
    ]
