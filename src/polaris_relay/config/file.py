"""Reads, validates and writes the TOML form of the cluster configuration."""

import contextlib
import ipaddress
import os
import re
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import tomli_w
from msgspec.structs import replace

from polaris_relay.config.cluster import (
    CA_NAME,
    CLIENT_NAMES,
    ClusterConfig,
    InstrumentConfig,
    NodeConfig,
    SiteRole,
)
from polaris_relay.config.toml_tables import load_toml, suggest_choice
from polaris_relay.fits.keywords import MAX_LABEL_LENGTH, validate_keyword_map, validate_keywords
from polaris_relay.model.errors import ConfigError, InvalidInputError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.pipeline_tables import parse_command_settings
from polaris_relay.model.programs import validate_program_name

LEDGER_COUNTS = (1, 3)
LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")
_LABEL = r"[A-Za-z0-9]([A-Za-z0-9-]{0,61}[A-Za-z0-9])?"
_NAME_PATTERN = re.compile(_LABEL)
"""A name is a DNS label, because a node's certificate lists the node's name as a host name."""
_HOST_PATTERN = re.compile(rf"(?![0-9.]+$){_LABEL}(\.{_LABEL})*")
_BUCKET_PATTERN = re.compile(r"([A-Za-z0-9_]*:)?[A-Za-z0-9][A-Za-z0-9._-]{2,254}")
_KEY_PREFIX_PATTERN = re.compile(r"([A-Za-z0-9_][A-Za-z0-9._-]{0,63}/){0,6}")
_LABEL_RULE = f"expected 1 to {MAX_LABEL_LENGTH} printable characters, without outer spaces"
_RESERVED_NODE_NAMES = (CA_NAME, "token-signing", *CLIENT_NAMES)


def load_config(path: Path | str) -> ClusterConfig:
    """Read and validate the file at `path`. Relative paths in it are relative to its directory."""
    path = Path(path)
    config = load_toml(path, ClusterConfig)
    try:
        config = _resolve_paths(config, path.absolute().parent)
        validate_config(config)
    except ConfigError as error:
        raise ConfigError(f"{path}: {error}") from error
    vars(config)["source_path"] = path.absolute()
    return config


class ReloadingConfig:
    """The configuration of a long-lived client, which follows the file that it was loaded from."""

    def __init__(self, config: ClusterConfig) -> None:
        self.config = config
        self._file_version: tuple[int, int, int] | None = None

    def reload_file(self) -> bool:
        """Return whether `config` has changed. It is kept while the file is absent or invalid."""
        previous, path = self.config, self.config.source_path
        with contextlib.suppress(OSError, ConfigError):
            status = path.stat() if path else None
            version = status and (status.st_ino, status.st_ctime_ns, status.st_size)
            if path and version != self._file_version:
                self._file_version = version
                self.config = load_config(path)
        return self.config is not previous and self.config != previous


def format_config(config: ClusterConfig) -> str:
    """Return the TOML text of `config`, without the keys that have their default value."""
    tables = msgspec.to_builtins(config)
    tables["sites"] |= tables.pop("edge_sites", {})
    return tomli_w.dumps(tables)


def write_config(config: ClusterConfig, path: Path | str) -> None:
    Path(path).write_text(format_config(config), encoding="utf-8")


def get_node(config: ClusterConfig, node_name: str) -> NodeConfig:
    """Look up a `node_name` that a user typed. Raises ConfigError if it is unknown."""
    if node_name not in config.nodes:
        raise ConfigError(f"unknown node {node_name!r}; {suggest_choice(node_name, config.nodes)}")
    return config.nodes[node_name]


def parse_address(address: str, default_port: int) -> tuple[str, int]:
    """Split "host", "host:port" or "[IPv6]:port" into host and port. Raises ValueError."""
    if is_valid_host(address):
        return address, default_port
    parts = urlsplit(f"//{address}")
    host = parts.hostname or ""
    if parts.netloc != address or "@" in address or parts.port == 0 or not is_valid_host(host):
        raise ValueError(f"invalid address {address!r}")
    return host, parts.port or default_port


def get_link_address(config: ClusterConfig, node_name: str, link_name: str) -> tuple[str, int]:
    """Return the host and port at which peers across `link_name` reach `node_name`."""
    node = config.nodes[node_name]
    return parse_address(node.link_addresses.get(link_name, node.host), node.port)


def is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


def is_valid_host(host: str) -> bool:
    return bool(_HOST_PATTERN.fullmatch(host)) or is_ip_address(host)


def validate_ledger_count(count: int, parameter: str) -> None:
    if count not in LEDGER_COUNTS:
        raise ConfigError(f"{parameter}: invalid value {count}; expected 1 or 3")


def validate_config(config: ClusterConfig) -> None:
    """Check the rules that span several keys. Raises ConfigError for the first violation."""
    for table, names in (("sites", config.all_sites), ("links", config.links), ("nodes", config.nodes)):
        for name in names:
            if not _NAME_PATTERN.fullmatch(name):
                raise ConfigError(
                    f"{table}.{name}: invalid name; expected 1 to 63 letters, digits and inner hyphens"
                )
    for link_name in config.links:
        _validate_link(config, link_name)
    for node_name in config.nodes:
        _validate_node(config, node_name)
        _validate_link_addresses(config, node_name)
    _validate_sites(config)
    for site in (name for name, table in config.sites.items() if table.programs):
        raise ConfigError(f"sites.{site}.programs: only an edge site is limited to programs; remove the key")
    for site in config.edge_sites:
        _validate_edge_site(config, site)
    _validate_object_stores(config)
    _validate_exclusive_resources(config)
    _validate_connectivity(config)
    validate_keyword_map(config.keywords)
    for pipeline_id, parameters in config.pipelines.items():
        parse_command_settings(pipeline_id, parameters)
    for name, instrument in config.instruments.items():
        if not _is_valid_label(name):
            raise ConfigError(f"instruments: invalid name {name!a}; {_LABEL_RULE}")
        try:
            _validate_instrument(instrument)
        except ConfigError as error:
            raise ConfigError(f"instruments.{name}.{error}") from error
    _validate_programs(config)


def _validate_programs(config: ClusterConfig) -> None:
    for name in config.programs:
        try:
            validate_program_name(name)
        except InvalidInputError as error:
            raise ConfigError(f"programs: {error}") from error
    for name, instrument in config.instruments.items():
        if (program := instrument.program) is not None and program not in config.programs:
            hint = suggest_choice(program, config.programs) if config.programs else "add its table"
            raise ConfigError(f"instruments.{name}.program: there is no [programs.{program}]; {hint}")


def _is_valid_label(text: str) -> bool:
    return 0 < len(text) <= MAX_LABEL_LENGTH and text.isprintable() and text == text.strip()


def _validate_instrument(instrument: InstrumentConfig) -> None:
    """The message of a ConfigError starts with a key of the instrument's table."""
    if instrument.keywords is not None:
        validate_keyword_map(instrument.keywords)
    validate_keywords(instrument.exposure_cards, "exposure_cards")
    for detector in instrument.ignored_detectors:
        if not _is_valid_label(detector):
            raise ConfigError(f"ignored_detectors: invalid name {detector!a}; {_LABEL_RULE}")
    if instrument.pipeline_id is not None and not _is_valid_label(instrument.pipeline_id):
        raise ConfigError(f"pipeline_id: invalid value {instrument.pipeline_id!a}; {_LABEL_RULE}")


def _resolve_paths(config: ClusterConfig, base_directory: Path) -> ClusterConfig:
    def resolve_path(path: str, key: str) -> str:
        _validate_path(path, key)
        return os.path.normpath(base_directory / os.path.expanduser(path))

    def resolve_node(node: NodeConfig, key: str) -> NodeConfig:
        if (public := node.public_certificate) is not None:
            public = replace(
                public,
                chain_file=resolve_path(public.chain_file, f"{key}.public_certificate.chain_file"),
                key_file=resolve_path(public.key_file, f"{key}.public_certificate.key_file"),
            )
        directory = resolve_path(node.data_directory, f"{key}.data_directory")
        return replace(node, data_directory=directory, public_certificate=public)

    nodes = {name: resolve_node(node, f"nodes.{name}") for name, node in config.nodes.items()}
    directory = resolve_path(config.settings.credentials_directory, "cluster.credentials_directory")
    return replace(config, nodes=nodes, settings=replace(config.settings, credentials_directory=directory))


def _validate_path(path: str, key: str) -> None:
    if not path or not path.isprintable() or path != path.strip():
        raise ConfigError(f"{key}: invalid value {path!r}; expected a printable path without outer spaces")


def _validate_site_name(config: ClusterConfig, site: str, key: str) -> None:
    if site not in config.all_sites:
        raise ConfigError(f"{key}: unknown site {site!r}; {suggest_choice(site, config.all_sites)}")


def _validate_link(config: ClusterConfig, name: str) -> None:
    sites = config.links[name].sites
    for site in sites:
        _validate_site_name(config, site, f"links.{name}.sites")
    if sites[0] == sites[1]:
        raise ConfigError(f"links.{name}.sites: expected two different sites, got {sites[0]!r} twice")


def _validate_node(config: ClusterConfig, name: str) -> None:
    node = config.nodes[name]
    if name.lower() in _RESERVED_NODE_NAMES:
        raise ConfigError(f"nodes.{name}: the name is reserved for a credential; rename the node")
    _validate_site_name(config, node.site, f"nodes.{name}.site")
    _validate_path(node.data_directory, f"nodes.{name}.data_directory")
    for key in ("host", "listen_host", "public_host"):
        host = getattr(node, key)
        if host is not None and not is_valid_host(host):
            raise ConfigError(
                f"nodes.{name}.{key}: invalid value {host!r}; "
                "expected a host name or an IP address, without a scheme or a port"
            )
    if node.draining and node.role is not NodeRole.RELAY:
        raise ConfigError(f"nodes.{name}.draining: only a relay can drain, and this node is a {node.role}")
    if node.egress_mbps is not None and node.role is not NodeRole.GATEWAY:
        raise ConfigError(f"nodes.{name}.egress_mbps: only a gateway has it, and this node is a {node.role}")
    if node.public_certificate is not None:
        _validate_public_name(name, node, node.public_certificate.name)


def _validate_public_name(node_name: str, node: NodeConfig, public_name: str) -> None:
    key = f"nodes.{node_name}.public_certificate"
    if node.role is not NodeRole.GATEWAY:
        raise ConfigError(f"{key}: only a gateway serves one, and this node is a {node.role}")
    if not is_valid_host(public_name) or is_ip_address(public_name) or public_name.endswith("."):
        raise ConfigError(
            f"{key}.name: invalid value {public_name!r}; expected a name such as alerts.example.org"
        )
    if public_name.lower() in (node_name.lower(), (node.public_host or node.host).lower()):
        raise ConfigError(
            f"{key}.name: clients that trust only the cluster's authority connect to {public_name!r}; "
            "choose another name, or set public_host to another name or to an IP address"
        )


def _validate_link_addresses(config: ClusterConfig, name: str) -> None:
    node = config.nodes[name]
    site_links = [link_name for link_name, link in config.links.items() if node.site in link.sites]
    for link_name, address in node.link_addresses.items():
        key = f"nodes.{name}.link_addresses.{link_name}"
        if link_name not in site_links:
            suggestion = suggest_choice(link_name, site_links)
            raise ConfigError(f"{key}: site {node.site!r} has no such link; {suggestion}")
        try:
            parse_address(address, node.port)
        except ValueError as error:
            raise ConfigError(
                f"{key}: invalid value {address!r}; expected HOST, HOST:PORT or [IPV6]:PORT"
            ) from error


def _validate_sites(config: ClusterConfig) -> None:
    for role in (SiteRole.SOURCE, SiteRole.STANDBY, SiteRole.PRIMARY):
        sites = [name for name, site in config.sites.items() if site.role is role]
        if len(sites) != 1:
            raise ConfigError(f'sites: expected exactly one site with role = "{role}", found {sites}')
    for site in config.sites:
        ledgers = config.list_nodes(site, NodeRole.LEDGER)
        if len(ledgers) not in LEDGER_COUNTS:
            raise ConfigError(f'nodes: expected one or three ledgers with site = "{site}", found {ledgers}')
        if all(config.nodes[relay].draining for relay in config.list_nodes(site, NodeRole.RELAY)):
            raise ConfigError(f'nodes: expected a relay with site = "{site}" that is not draining; add one')


def _validate_edge_site(config: ClusterConfig, site: str) -> None:
    if config.edge_sites[site].object_store is not None:
        raise ConfigError(f"sites.{site}.object_store: an edge site stores no images; remove the table")
    for name, node in config.nodes.items():
        if node.site == site and node.role is not NodeRole.GATEWAY:
            raise ConfigError(f"nodes.{name}.role: edge site {site!r} can have only gateways")
    if not config.list_nodes(site, NodeRole.GATEWAY):
        raise ConfigError(f'nodes: expected a gateway with site = "{site}"; add one')
    for name, link in config.links.items():
        if site in link.sites and link.role != "gateway":
            raise ConfigError(f'links.{name}.role: edge site {site!r} has no relays; set role = "gateway"')
        if site in link.sites and config.edge_sites.keys() >= set(link.sites):
            raise ConfigError(f"links.{name}.sites: an edge site cannot follow another edge site")
    if not config.list_upstream_gateways(site):
        raise ConfigError(f"links: no link leads from edge site {site!r} to a site with gateways; add one")


def _validate_object_stores(config: ClusterConfig) -> None:
    stores = {name: site.object_store for name, site in config.sites.items() if site.object_store}
    for site, store in stores.items():
        key = f"sites.{site}.object_store"
        if not _BUCKET_PATTERN.fullmatch(store.bucket):
            raise ConfigError(
                f"{key}.bucket: invalid value {store.bucket!r}; expected a name without s3:// or a path"
            )
        if not _KEY_PREFIX_PATTERN.fullmatch(store.key_prefix):
            raise ConfigError(
                f"{key}.prefix: invalid value {store.prefix!r}; "
                "expected names of letters, digits, '.', '_' and '-', separated by '/'"
            )
        if store.endpoint_url is not None and not _is_valid_endpoint(store.endpoint_url):
            raise ConfigError(f"{key}.endpoint_url: expected https://HOST[:PORT] or http://HOST[:PORT]")
        if store.region is not None and not _NAME_PATTERN.fullmatch(store.region):
            raise ConfigError(f"{key}.region: invalid value {store.region!r}; expected a name like us-east-1")
        for other_site, other in stores.items():
            if (
                other_site != site
                and _identify_endpoint(other.endpoint_url) == _identify_endpoint(store.endpoint_url)
                and store.url.startswith(other.url)
            ):
                raise ConfigError(
                    f"{key}: {store.url} is within that of site {other_site!r}, and would count as two "
                    "sites' copies; use another bucket"
                )


def _identify_endpoint(url: str | None) -> str | None:
    """Return the server's address without a standard port, or None for Amazon S3, whose names are global."""
    address = (
        (url or "").lower().removesuffix("/").partition("://")[2].removesuffix(":443").removesuffix(":80")
    )
    return None if not address or address.endswith(".amazonaws.com") else address


def _is_valid_endpoint(url: str) -> bool:
    scheme, _, address = url.removesuffix("/").partition("://")
    try:
        parse_address(address, 1)
    except ValueError:
        return False
    return scheme in ("http", "https")


def _validate_exclusive_resources(config: ClusterConfig) -> None:
    owners: dict[tuple[str, int | str], str] = {}
    for name, node in config.nodes.items():
        for field in ("port", "http_port", "data_directory"):
            key, value = f"nodes.{name}.{field}", getattr(node, field)
            owner = owners.setdefault((node.host, value), key)
            if owner != key:
                raise ConfigError(f"{key}: {value} on host {node.host} is also {owner}; change one of them")


def _validate_connectivity(config: ClusterConfig) -> None:
    source_site = config.get_site(SiteRole.SOURCE)
    reachable_sites = {source_site}
    for _ in config.sites:
        for link in config.links.values():
            if link.role == "relay" and reachable_sites.intersection(link.sites):
                reachable_sites.update(link.sites)
    for site in config.sites:
        if site not in reachable_sites:
            raise ConfigError(f"links: no relay links lead from {source_site!r} to {site!r}; add a link")
