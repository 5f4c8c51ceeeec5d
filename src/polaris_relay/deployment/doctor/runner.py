"""Selects and runs the checks that apply to this host."""

import asyncio

import aiohttp

from polaris_relay.config.cluster import CA_NAME, ClusterConfig
from polaris_relay.deployment.certificates import list_installed_names
from polaris_relay.deployment.doctor import health_checks, host_checks, network_checks
from polaris_relay.deployment.doctor.results import CheckResult, Severity
from polaris_relay.security.credentials import create_client_context, get_certificate_path, get_key_path


def list_local_nodes(config: ClusterConfig) -> list[str]:
    """Return the nodes of each `host` that is an address of this machine and has a credential installed."""
    hosts = {
        node.host
        for name, node in config.nodes.items()
        if get_certificate_path(config, name).exists() or get_key_path(config, name).exists()
    }
    return [
        name
        for name, node in config.nodes.items()
        if node.host in hosts and network_checks.find_bind_error(node.host, 0) is None
    ]


async def run_checks(config: ClusterConfig, local_nodes: list[str]) -> list[CheckResult]:
    holder_names = dict.fromkeys([*local_nodes, *list_installed_names(config)])
    holder_results = [host_checks.check_certificate(config, name) for name in holder_names]
    results = [
        host_checks.check_bbr(),
        host_checks.check_open_file_limit(),
        *(host_checks.check_disk(config, name) for name in local_nodes),
        *(host_checks.check_membership(config, name) for name in local_nodes),
        *host_checks.check_ledger_hosts(config),
        host_checks.check_certificate(config, CA_NAME),
        *holder_results,
        *([host_checks.check_token_keys(config)] if local_nodes else []),
        *host_checks.check_key_permissions(config),
        *await health_checks.check_pipelines(config, local_nodes),
        *network_checks.check_link_redundancy(config),
    ]
    usable_names = [result.subject for result in holder_results if result.severity is not Severity.ERROR]
    if not usable_names:
        return [
            *results,
            CheckResult("ports", "host", Severity.ERROR, "not checked: no certificate is usable"),
        ]
    results += await _run_network_checks(config, local_nodes, usable_names[0])
    return results + (
        await health_checks.check_cluster(config, local_nodes) if "admin" in usable_names else []
    )


async def _run_network_checks(
    config: ClusterConfig, local_nodes: list[str], holder_name: str
) -> list[CheckResult]:
    context = create_client_context(config, holder_name)
    timeout = aiohttp.ClientTimeout(total=network_checks.PROBE_TIMEOUT_S)
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=context, limit=0), timeout=timeout
    ) as session:
        probes = await asyncio.gather(
            *(network_checks.probe_node(config, session, name) for name in config.nodes)
        )
    link_checks = (
        network_checks.check_link_peer(config, context, link_name, peer_name)
        for link_name, peer_name in _list_dialed_peers(config, local_nodes)
    )
    return [
        *await asyncio.gather(*link_checks),
        *(
            network_checks.check_node(config, probe, is_local=probe.node_name in local_nodes)
            for probe in probes
        ),
        network_checks.check_clocks(probes),
    ]


def _list_dialed_peers(config: ClusterConfig, local_nodes: list[str]) -> list[tuple[str, str]]:
    """Return each (link name, peer name) to which one of `local_nodes` may open a connection."""
    nodes = [config.nodes[name] for name in local_nodes]
    pairs = (
        (link_name, peer_name)
        for link_name, link in config.links.items()
        for node in nodes
        if node.site == link.sites[0] and node.role == link.role
        for peer_name in config.list_nodes(link.sites[1], node.role)
    )
    return list(dict.fromkeys(pairs))
