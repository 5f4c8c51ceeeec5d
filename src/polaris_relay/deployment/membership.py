"""Changes a configuration's nodes: replaces hosts, and grows a site to three ledgers."""

import time
from collections.abc import Mapping, Sequence
from pathlib import Path, PurePath
from typing import Any

import msgspec
import tomlkit
from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig, NodeConfig
from polaris_relay.config.file import load_config, validate_config
from polaris_relay.config.toml_tables import suggest_choice
from polaris_relay.deployment.bundles import group_nodes_by_host
from polaris_relay.deployment.certificates import read_issued_generations
from polaris_relay.deployment.layout import FIRST_HTTP_PORT, FIRST_PORT, select_listen_host
from polaris_relay.deployment.topology import plan_site_nodes
from polaris_relay.model.errors import ConflictError, InvalidInputError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.runtime.durable import write_atomically
from polaris_relay.security.generations import MIN_UNIQUE_GENERATION

_GENERATION_EPOCH = 1_577_836_800
"""2020-01-01 as a Unix time. The seconds since then fit a generation until 2088."""


def restore_generations(config: ClusterConfig) -> ClusterConfig:
    """Raise each node's generation to the highest that the credentials directory has for its name."""
    generations = read_issued_generations(config)
    return replace(
        config,
        nodes={name: replace(node, generation=generations[name]) for name, node in config.nodes.items()},
    )


def replace_hosts(config: ClusterConfig, new_hosts: Mapping[str, str]) -> ClusterConfig:
    """Give the nodes of each host in `new_hosts` a new generation, at the address that it maps to.

    The generation follows the clock, so it also exceeds those that a restored `config` does not know.
    """
    nodes_by_host, nodes = group_nodes_by_host(config), dict(config.nodes)
    generation = max(
        int(time.time()) - _GENERATION_EPOCH,
        MIN_UNIQUE_GENERATION,
        *(node.generation + 1 for node in nodes.values()),
    )
    for host, new_host in new_hosts.items():
        if host not in nodes_by_host:
            raise InvalidInputError(f"unknown host {host!r}; {suggest_choice(host, nodes_by_host)}")
        occupants = [name for name, node in nodes.items() if node.host == new_host]
        if new_host != host and occupants:
            raise ConflictError(f"host {new_host} already runs {', '.join(occupants)}")
        for name in nodes_by_host[host]:
            node = replace(nodes[name], generation=generation)
            if new_host != host:
                is_bound = node.listen_host == host or (":" in host) != (":" in new_host)
                listen_host = select_listen_host(new_host) if is_bound else node.listen_host
                node = replace(node, host=new_host, listen_host=listen_host)
            nodes[name] = node
    return _replace_nodes(config, nodes)


def grow_site(config: ClusterConfig, site: str, hosts: Sequence[str]) -> ClusterConfig:
    """Add a ledger on each of the two `hosts`. By default they are the site's first hosts without one."""
    if site not in config.sites:
        raise InvalidInputError(f"unknown site {site!r}; {suggest_choice(site, config.sites)}")
    first_name, *sibling_names = config.list_ledgers(site)
    if sibling_names:
        raise ConflictError(f"site {site!r} already has three ledgers")
    first = config.nodes[first_name]
    site_hosts = dict.fromkeys(node.host for node in config.nodes.values() if node.site == site)
    hosts = hosts or [host for host in site_hosts if host != first.host][:2]
    if len(hosts) != 2 or len({first.host, *hosts}) != 3:
        raise InvalidInputError(
            f"site {site!r} needs two more hosts besides {first.host}, got {list(hosts)}; "
            f"name them, as in `polaris hosts grow {site} HOST HOST`"
        )
    nodes = dict(config.nodes)
    for planned, host in zip(plan_site_nodes(site, 0, 0, 3)[1:], hosts, strict=True):
        if planned.name in nodes:
            raise ConflictError(f"nodes.{planned.name} exists and is not a ledger of {site!r}; rename it")
        nodes[planned.name] = _create_ledger(nodes, first, planned.name, host)
    return _replace_nodes(config, nodes)


def update_node_tables(config: ClusterConfig, path: Path) -> None:
    """Write the node keys in which `config` differs from the file at `path`. Its comments and layout stay."""
    old_nodes = load_config(path).nodes
    document = tomlkit.parse(path.read_text(encoding="utf-8-sig"))
    tables: Any = document["nodes"]
    for name, node in config.nodes.items():
        if name not in old_nodes:
            tables[name] = msgspec.to_builtins(node)
            continue
        for key in node.__struct_fields__:
            if getattr(node, key) != getattr(old_nodes[name], key):
                tables[name][key] = getattr(node, key)
    write_atomically(path.resolve(), tomlkit.dumps(document).encode(), path.stat().st_mode & 0o777)


def _create_ledger(nodes: Mapping[str, NodeConfig], first: NodeConfig, name: str, host: str) -> NodeConfig:
    """The ledger gets the first unused pair of ports on `host`, and a data directory beside `first`'s."""
    used_ports = {
        port for node in nodes.values() if node.host == host for port in (node.port, node.http_port)
    }
    offset = 0
    while used_ports & {FIRST_PORT + offset, FIRST_HTTP_PORT + offset}:
        offset += 1
    return NodeConfig(
        site=first.site,
        role=NodeRole.LEDGER,
        host=host,
        port=FIRST_PORT + offset,
        http_port=FIRST_HTTP_PORT + offset,
        data_directory=str(PurePath(first.data_directory).parent / name),
        listen_host=select_listen_host(host),
    )


def _replace_nodes(config: ClusterConfig, nodes: dict[str, NodeConfig]) -> ClusterConfig:
    config = replace(config, nodes=nodes)
    validate_config(config)
    return config
