"""The `proxy` emulator: every node listens on loopback, and each link is a set of TCP proxies."""

import sys
from collections.abc import Sequence

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.testbed.network.addresses import LOOPBACK_HOST
from polaris_relay.testbed.network.emulator import NetworkEmulator

PROXY_LIMITATIONS = (
    "The proxy emulator applies delay, rate and cuts to TCP streams. It cannot drop or reorder packets, "
    "so loss, queue depth and MTU have no effect and its goodput is not a measurement."
)


class ProxyEmulator(NetworkEmulator):
    name = "proxy"

    def wrap_command(self, site: str, command: Sequence[str]) -> list[str]:
        return list(command)

    def _assign_addresses(self, config: ClusterConfig) -> ClusterConfig:
        """Give each node that is dialed across a link a proxy port as its address on that link."""
        nodes = {
            name: replace(
                node,
                host=LOOPBACK_HOST,
                listen_host=LOOPBACK_HOST,
                public_host=None,
                port=self._addresses.allocate_port(),
                http_port=self._addresses.allocate_port(),
                link_addresses={
                    link_name: f"{LOOPBACK_HOST}:{self._addresses.allocate_port()}"
                    for link_name, link in config.links.items()
                    if link.sites[1] == node.site and link.role == node.role.value
                },
            )
            for name, node in config.nodes.items()
        }
        return replace(config, nodes=nodes)

    async def _create_sites(self) -> None:
        """All sites share the host's network."""

    async def _configure_link(self, link_name: str) -> None:
        """A link's process listens on its ports by itself."""

    async def _reset_connections(self, link_name: str) -> None:
        conditions = self.get_conditions(link_name, "forward")
        for state in ("down", conditions.state):
            await self._set_conditions(link_name, "forward", replace(conditions, state=state))

    def _get_link_command(self, link_name: str) -> list[str]:
        port_pairs = [
            f"{node.link_addresses[link_name].rpartition(':')[2]}:{node.port}"
            for node in self.config.nodes.values()
            if link_name in node.link_addresses
        ]
        return [sys.executable, "-m", "polaris_relay.testbed.network.proxy_link", *port_pairs]
