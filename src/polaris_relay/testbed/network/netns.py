"""The `netns` emulator: a network namespace for each site, joined only by packet-level links.

Link L is a pair of TUN devices with the addresses 10.200.L.1 and 10.200.L.2, carried by `packet_link.c`. A
namespace has no default route and does not forward, so no packet bypasses a link or leaves the machine.

The host reaches site S through a veth pair in 127.B.S.0/30, where B follows from the cluster's address block.
Loopback addresses cannot collide with a real network, and a client that outlives the cluster gets a refused
connection instead of following the host's default route.
"""

import hashlib
import os
import shutil
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.testbed.network.addresses import LOOPBACK_HOST, AddressBlock
from polaris_relay.testbed.network.conditions import DIRECTIONS, Direction, LinkConditions
from polaris_relay.testbed.network.emulator import EmulatorError, NetworkEmulator
from polaris_relay.testbed.network.namespace import NetworkNamespace, run_setup_command

REQUIRED_PROGRAMS = ("ip", "ss", "unshare", "nsenter", "cc")
IP_BATCH_COMMAND = ("ip", "-batch", "-")
PACKET_LINK_SOURCE = Path(__file__).with_name("packet_link.c")
CACHE_DIRECTORY = Path("/var/cache/polaris-relay")
"""Holds the compiled link program. Root runs that program, so no other user may be able to replace it."""
TUN_QUEUE_PACKETS = 2000
"""Buffers packets while a link thread waits for a CPU. Each slot costs 6 KB of kernel memory per device."""


async def check_netns_support() -> None:
    """Raise EmulatorError with the reason if this machine cannot run the emulator."""
    if sys.platform != "linux":
        raise EmulatorError(f"network namespaces need Linux: platform={sys.platform}")
    if os.geteuid() != 0:
        raise EmulatorError(f"network namespaces need root: uid={os.geteuid()}")
    if missing := [program for program in REQUIRED_PROGRAMS if not shutil.which(program)]:
        raise EmulatorError(f"programs not found on PATH: {', '.join(missing)}")
    await run_setup_command(
        ["unshare", "--net", *IP_BATCH_COMMAND], ["tuntap add mode tun", "link add type veth"]
    )
    await compile_packet_link()


async def compile_packet_link() -> Path:
    """Return the path of the link program, compiling it if this version is not in the cache."""
    source_digest = hashlib.sha256(PACKET_LINK_SOURCE.read_bytes()).hexdigest()
    executable = CACHE_DIRECTORY / f"packet-link-{source_digest[:16]}"
    if not executable.exists():
        CACHE_DIRECTORY.mkdir(mode=0o755, parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=CACHE_DIRECTORY) as build_directory:
            output_path = Path(build_directory, executable.name)
            await run_setup_command(
                ["cc", "-O2", "-pthread", "-o", str(output_path), str(PACKET_LINK_SOURCE)]
            )
            output_path.replace(executable)
    return executable


class NetnsEmulator(NetworkEmulator):
    name = "netns"

    def __init__(self, config: ClusterConfig, addresses: AddressBlock) -> None:
        self._site_indexes = {site: index for index, site in enumerate(config.all_sites)}
        self._link_indexes = {link_name: index for index, link_name in enumerate(config.links)}
        self._namespaces: dict[str, NetworkNamespace] = {}
        super().__init__(config, addresses)

    def wrap_command(self, site: str, command: Sequence[str]) -> list[str]:
        return self._namespaces[site].wrap_command(command)

    def get_link_address(self, link_name: str, endpoint_index: int) -> str:
        """Return the address of the link's first site (`endpoint_index` 0) or second site (1)."""
        return f"10.200.{self._link_indexes[link_name]}.{endpoint_index + 1}"

    def _get_host_subnet(self, site: str) -> str:
        """Return the first three octets of the subnet between the host (.1) and `site` (.2)."""
        return f"127.{100 + self._addresses.index}.{self._site_indexes[site]}"

    def _get_link_device(self, link_name: str) -> str:
        return f"wan{self._link_indexes[link_name]}"

    def _assign_addresses(self, config: ClusterConfig) -> ClusterConfig:
        nodes = {
            name: replace(
                node,
                host=LOOPBACK_HOST,
                listen_host="0.0.0.0",
                public_host=f"{self._get_host_subnet(node.site)}.2",
                port=self._addresses.allocate_port(),
                http_port=self._addresses.allocate_port(),
                link_addresses={
                    link_name: self.get_link_address(link_name, link.sites.index(node.site))
                    for link_name, link in config.links.items()
                    if node.site in link.sites and link.role == node.role.value
                },
            )
            for name, node in config.nodes.items()
        }
        return replace(config, nodes=nodes)

    async def _create_sites(self) -> None:
        self._executable = await compile_packet_link()
        for site in self.config.all_sites:
            self._namespaces[site] = await NetworkNamespace.create()
            self._exit_stack.push_async_callback(self._namespaces[site].close)
            await self._connect_host(site)

    async def _connect_host(self, site: str) -> None:
        """Join `site` to the host with a veth pair, which the kernel removes with the namespace."""
        namespace = self._namespaces[site]
        subnet = self._get_host_subnet(site)
        # The kernel removes devices asynchronously, so those of the block's previous owner may still exist.
        host_device = f"polaris{os.urandom(4).hex()}"
        await run_setup_command(
            IP_BATCH_COMMAND, [f"link add {host_device} type veth peer name host0 netns {namespace.path}"]
        )
        await run_setup_command(*_describe_veth_setup(host_device, f"{subnet}.1", f"{subnet}.2"))
        command, input_lines = _describe_veth_setup("host0", f"{subnet}.2", f"{subnet}.1")
        await run_setup_command(namespace.wrap_command(command), ["link set lo up", *input_lines])

    def _get_link_command(self, link_name: str) -> list[str]:
        namespace_paths = [self._namespaces[site].path for site in self.config.links[link_name].sites]
        return [str(self._executable), self._get_link_device(link_name), *namespace_paths]

    async def _reset_connections(self, link_name: str) -> None:
        for endpoint_index, site in enumerate(self.config.links[link_name].sites):
            peer = self.get_link_address(link_name, 1 - endpoint_index)
            await run_setup_command(
                self.wrap_command(site, ["ss", "--kill", "--tcp", "--numeric", "dst", peer])
            )

    async def _configure_link(self, link_name: str) -> None:
        device = self._get_link_device(link_name)
        for endpoint_index, site in enumerate(self.config.links[link_name].sites):
            await run_setup_command(
                self.wrap_command(site, IP_BATCH_COMMAND),
                [
                    f"address add {self.get_link_address(link_name, endpoint_index)}/32 dev {device}",
                    f"link set {device} txqueuelen {TUN_QUEUE_PACKETS}",
                ],
            )

    async def _set_conditions(self, link_name: str, direction: Direction, conditions: LinkConditions) -> None:
        """Also configure the sender's device: its MTU, and a route that exists unless the link is down."""
        await super()._set_conditions(link_name, direction, conditions)
        sender_index = DIRECTIONS.index(direction)
        device = self._get_link_device(link_name)
        peer = self.get_link_address(link_name, 1 - sender_index)
        route = f"unreachable {peer}" if conditions.state == "down" else f"{peer} dev {device}"
        await run_setup_command(
            self.wrap_command(self.config.links[link_name].sites[sender_index], IP_BATCH_COMMAND),
            [f"link set {device} mtu {conditions.mtu} up", f"route replace {route}"],
        )


def _describe_veth_setup(device: str, address: str, peer_address: str) -> tuple[list[str], list[str]]:
    """Return the command and its input that route the loopback address `peer_address` through `device`."""
    script = f"echo 1 > /proc/sys/net/ipv4/conf/{device}/route_localnet && exec {' '.join(IP_BATCH_COMMAND)}"
    return ["sh", "-c", script], [
        f"address add {address}/32 dev {device} scope link",
        f"link set {device} up",
        # Only a route in the local table takes precedence over that table's route for 127.0.0.0/8.
        f"route replace {peer_address} dev {device} src {address} table local",
    ]
