"""Checks of ports, link addresses and clocks. They contact only addresses of the configuration."""

import asyncio
import os
import socket
import ssl
import time
from collections.abc import Iterator
from email.utils import parsedate_to_datetime
from functools import partial
from itertools import combinations
from typing import NamedTuple

import aiohttp

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.config.file import get_link_address
from polaris_relay.deployment.doctor.results import CheckResult, Severity
from polaris_relay.model.identifiers import NodeRole

PROBE_TIMEOUT_S = 3.0
MAX_CLOCK_OFFSET_S = 2.0


class NodeProbe(NamedTuple):
    node_name: str
    error: str | None
    is_ready: bool = False
    clock_offset_s: float = 0.0
    """The node's clock minus this host's: the smallest offset that explains its Date header."""


async def probe_node(config: ClusterConfig, session: aiohttp.ClientSession, node_name: str) -> NodeProbe:
    request_time = time.time()
    try:
        async with session.get(
            f"{config.nodes[node_name].url}/readyz", server_hostname=node_name
        ) as response:
            node_time = parsedate_to_datetime(response.headers["Date"]).timestamp()
    except (aiohttp.ClientError, OSError) as error:
        return NodeProbe(node_name, _describe_error(error))
    # Date is truncated to whole seconds, and was read between the request and the response.
    offset_s = max(node_time - time.time(), 0) + min(node_time + 1 - request_time, 0)
    return NodeProbe(node_name, None, response.ok, offset_s)


def check_node(config: ClusterConfig, probe: NodeProbe, *, is_local: bool) -> CheckResult:
    """A node must answer, or be a local node whose ports are free for it to start."""
    create_result = partial(CheckResult, "ports", probe.node_name)
    node = config.nodes[probe.node_name]
    if probe.is_ready:
        return create_result(Severity.OK, f"ready at {node.url}")
    if probe.error is None:
        return create_result(Severity.WARNING, f"answers at {node.url}, but is not ready")
    if not is_local:
        return create_result(Severity.WARNING, f"no answer at {node.url}: {probe.error}")
    for port in (node.port, node.http_port):
        if error := find_bind_error(node.listen_host, port):
            return create_result(Severity.ERROR, f"cannot listen on {node.listen_host} port {port}: {error}")
    return create_result(Severity.OK, f"not running; ports {node.port} and {node.http_port} are free")


def find_bind_error(host: str, port: int) -> str | None:
    try:
        socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET).close()
    except OSError as error:
        return _describe_error(error)
    return None


def check_clocks(probes: list[NodeProbe]) -> CheckResult:
    create_result = partial(CheckResult, "clock", "host")
    answered = [probe for probe in probes if probe.error is None]
    if not answered:
        return create_result(Severity.WARNING, "not compared, because no node answers")
    worst = max(answered, key=lambda probe: abs(probe.clock_offset_s))
    if abs(worst.clock_offset_s) > MAX_CLOCK_OFFSET_S:
        detail = f"{worst.node_name} differs by {worst.clock_offset_s:+.0f} s; enable NTP on both hosts"
        return create_result(Severity.WARNING, detail)
    return create_result(Severity.OK, f"agrees with {len(answered)} nodes")


async def check_link_peer(
    config: ClusterConfig, context: ssl.SSLContext, link_name: str, peer_name: str
) -> CheckResult:
    """Check that `peer_name`, and no other node, answers at its address on `link_name`."""
    create_result = partial(CheckResult, "link", link_name)
    host, port = get_link_address(config, peer_name, link_name)
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            _, writer = await asyncio.open_connection(host, port, ssl=context, server_hostname=peer_name)
    except OSError as error:
        detail = f"no answer from {peer_name} at {host} port {port}: {_describe_error(error)}"
        return create_result(Severity.WARNING, detail)
    writer.transport.abort()
    return create_result(Severity.OK, f"{peer_name} answers at {host} port {port}")


def check_link_redundancy(config: ClusterConfig) -> Iterator[CheckResult]:
    """Yield a warning for each two links that dial the same address, and so take the same route."""
    for (first_name, first), (second_name, second) in combinations(config.links.items(), 2):
        if (first.sites, first.role) != (second.sites, second.role):
            continue
        for node_name in config.list_nodes(first.sites[1], NodeRole(first.role)):
            if get_link_address(config, node_name, first_name) == get_link_address(
                config, node_name, second_name
            ):
                detail = f"shares its route with {first_name}; set nodes.{node_name}.link_addresses"
                yield CheckResult("link", second_name, Severity.WARNING, detail)


def _describe_error(error: BaseException) -> str:
    if isinstance(error, TimeoutError):
        return f"timed out after {PROBE_TIMEOUT_S:g} s"
    error = error.__cause__ or error
    if isinstance(error, OSError) and error.errno and not isinstance(error, ssl.SSLError | socket.gaierror):
        return os.strerror(error.errno)
    return str(error)
