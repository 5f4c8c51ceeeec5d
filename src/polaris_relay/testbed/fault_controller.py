"""Connects the dashboard's fault buttons to a local cluster."""

from polaris_relay.testbed.cluster import LocalCluster
from polaris_relay.testbed.network.conditions import LinkChange


class ClusterFaultController:
    """Implements dashboard.faults.FaultController."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster

    def is_link_up(self, name: str) -> bool:
        forward = self._cluster.get_link_conditions(name, "forward")
        reverse = self._cluster.get_link_conditions(name, "reverse")
        return forward.state == reverse.state == "up"

    def is_site_up(self, site: str) -> bool:
        return all(self._cluster.get_node_state(node) == "running" for node in self._cluster.list_nodes(site))

    async def set_link_up(self, name: str, is_up: bool) -> None:
        await self._cluster.change_link(name, LinkChange(state="up" if is_up else "blackhole"))

    async def set_site_up(self, site: str, is_up: bool) -> None:
        if is_up:
            await self._cluster.start_nodes(site)
        else:
            await self._cluster.kill_nodes(site)
