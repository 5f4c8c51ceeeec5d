"""Connects the dashboard's fault buttons to a local cluster."""

from polaris_relay.dashboard.faults import FaultStates, TargetKind
from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.network.conditions import DIRECTIONS, LinkChange


class ClusterFaultController:
    """Implements dashboard.faults.FaultController."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster

    def get_states(self) -> FaultStates:
        cluster = self._cluster
        return FaultStates(
            links={
                name: all(
                    cluster.get_link_conditions(name, direction).state == "up" for direction in DIRECTIONS
                )
                for name in cluster.config.links
            },
            sites={
                site: any(cluster.get_node_state(node) == "running" for node in cluster.list_nodes(site))
                for site in cluster.config.sites
            },
        )

    async def set_state(self, kind: TargetKind, name: str, is_up: bool) -> None:
        if kind == "links":
            await self._cluster.change_link(name, LinkChange(state="up" if is_up else "blackhole"))
        elif is_up:
            await self._cluster.start_nodes(name)
        else:
            await self._cluster.kill_nodes(name)
