"""Builds a local cluster's configuration and link conditions from a profile and a topology file."""

import dataclasses
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Annotated, Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from polaris_relay.config.cluster import (
    ClusterConfig,
    InstrumentConfig,
    LinkConfig,
    LinkRateMbps,
    NodeConfig,
    ObjectStoreConfig,
    PositiveFloat,
    PositiveInt,
    ProgramConfig,
    Settings,
    SiteConfig,
    SiteRole,
)
from polaris_relay.config.file import validate_ledger_count
from polaris_relay.config.toml_tables import load_toml, suggest_choice
from polaris_relay.deployment.layout import MIN_RELAYS_PER_SITE
from polaris_relay.deployment.topology import STANDARD_LINKS, STANDARD_SITES, plan_edge_links, plan_site_nodes
from polaris_relay.fits.keywords import COMMON_KEYWORDS, KeywordMap
from polaris_relay.model.errors import ConfigError, InvalidInputError
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.pipeline_tables import PipelineTable
from polaris_relay.runtime.host import get_core_count
from polaris_relay.testbed.network.conditions import LinkChange, LinkConditions
from polaris_relay.testbed.network.emulator import NetworkName


class ClusterProfile(NamedTuple):
    primary_rate_mbps: float
    backup_rate_mbps: float
    settings: Settings
    max_worker_count: int
    """Limit on the default number of worker processes of one node."""


CLUSTER_PROFILES = {
    "standin": ClusterProfile(1000, 10, Settings(), max_worker_count=6),
    "full": ClusterProfile(100_000, 1000, Settings(), max_worker_count=64),
    "tiny": ClusterProfile(100, 10, Settings(link_probe_mb=8), max_worker_count=1),
}


@dataclasses.dataclass(frozen=True, kw_only=True)
class ClusterOptions:
    profile: str = "standin"
    network: NetworkName | None = None
    """None selects `netns` if the machine allows it, and otherwise `proxy`."""
    relays_per_site: int | None = None
    """None selects two, or up to four for the `full` profile on a large machine."""
    gateways_per_site: int = 1
    """Gateways at each of the two processing sites."""
    ledgers_per_site: int = 1
    worker_count: int | None = None
    """Worker processes of each relay and gateway. None divides the machine's cores among them."""
    rate_scale: float = 1.0
    """Factor for the initial rate of every link, for runs with a shortened cadence."""
    mtu: int = 1500
    topology: Path | None = None
    """A TOML file with the tables of Topology."""
    edit_config: Callable[[ClusterConfig], ClusterConfig] | None = None
    """Changes the configuration before the emulator assigns addresses."""
    environments: Mapping[str, Mapping[str, str]] = dataclasses.field(default_factory=dict)
    """Extra environment variables by node name, site name or "*"."""


class TopologySite(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    role: SiteRole | None = None
    """Defaults to the role of the standard site with this name, and otherwise to archive."""
    relay_count: PositiveInt | None = None
    ledger_count: Literal[1, 3] | None = None
    gateway_count: Annotated[int, msgspec.Meta(ge=0)] | None = None
    capacity_gb: PositiveFloat | None = None
    """Capacity of each relay."""
    object_store: ObjectStoreConfig | None = None
    programs: tuple[str, ...] = ()


class TopologyLink(LinkChange, frozen=True):
    """The keys of LinkConfig, and the initial conditions that differ from the profile's."""

    sites: tuple[str, str] | None = None
    cost: PositiveInt | None = None
    role: Literal["relay", "gateway"] | None = None
    max_mbps: LinkRateMbps | None = None
    bulk_max_mbps: LinkRateMbps | None = None


class Topology(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Additions and changes to the standard sites and links.

    A file that lists `nodes` is a complete configuration, such as that of a real deployment. It replaces the
    standard topology, and only its addresses and directories are ignored.
    """

    sites: dict[str, TopologySite] = {}
    links: dict[str, TopologyLink] = {}
    nodes: dict[str, NodeConfig] = {}
    cluster: dict[str, bool | int | float | str] = {}
    pipelines: dict[str, PipelineTable] = {}
    keywords: KeywordMap = COMMON_KEYWORDS
    instruments: dict[str, InstrumentConfig] = {}
    programs: dict[str, ProgramConfig] = {}
    format_version: Literal[1] = 1


class ClusterPlan(NamedTuple):
    config: ClusterConfig
    """Has no addresses yet. Its paths are relative to the cluster's directory."""
    link_conditions: dict[str, LinkConditions]


def plan_cluster(options: ClusterOptions) -> ClusterPlan:
    if options.profile not in CLUSTER_PROFILES:
        suggestion = suggest_choice(options.profile, CLUSTER_PROFILES)
        raise InvalidInputError(f"unknown profile {options.profile!r}; {suggestion}")
    validate_ledger_count(options.ledgers_per_site, "--ledgers-per-site")
    profile = CLUSTER_PROFILES[options.profile]
    topology = _load_topology(options.topology)
    config = ClusterConfig(
        sites={
            name: SiteConfig(_get_site_role(name, site), site.object_store, site.programs)
            for name, site in topology.sites.items()
        },
        nodes=topology.nodes or _plan_nodes(topology, options),
        links={name: _plan_link(name, link) for name, link in topology.links.items()},
        settings=_plan_settings(topology, profile),
        pipelines=topology.pipelines,
        keywords=topology.keywords,
        instruments=topology.instruments,
        programs=topology.programs,
    )
    config = _assign_node_resources(config, options.worker_count, profile)
    if options.edit_config is not None:
        config = options.edit_config(config)
    link_conditions = {}
    for name in config.links:
        conditions = replace(_get_profile_conditions(name, profile), mtu=options.mtu)
        conditions = topology.links.get(name, TopologyLink()).apply_to(conditions)
        link_conditions[name] = LinkChange(rate_mbps=conditions.rate_mbps * options.rate_scale).apply_to(
            conditions
        )
    return ClusterPlan(config, link_conditions)


def _load_topology(path: Path | None) -> Topology:
    topology = Topology() if path is None else load_toml(path, Topology)
    if topology.nodes:
        return topology
    links = dict.fromkeys(STANDARD_LINKS, TopologyLink()) | topology.links
    for name, site in topology.sites.items():
        if site.role is SiteRole.EDGE and not any(name in (link.sites or ()) for link in links.values()):
            for link_name, default in plan_edge_links(name).items():
                link = links.get(link_name, TopologyLink())
                links[link_name] = replace(
                    link, sites=default.sites, cost=link.cost or default.cost, role=link.role or default.role
                )
    return replace(
        topology, sites=dict.fromkeys(STANDARD_SITES, TopologySite()) | topology.sites, links=links
    )


def _get_profile_conditions(link_name: str, profile: ClusterProfile) -> LinkConditions:
    primary = LinkConditions(profile.primary_rate_mbps, rtt_ms=150, loss_percent=1)
    match link_name:
        case "summit-base":
            return LinkConditions(profile.primary_rate_mbps, rtt_ms=2)
        case "base-main-backup" | "base-archive":
            return replace(primary, rate_mbps=profile.backup_rate_mbps)
        case "public-internet":
            return replace(primary, state="down")
    return primary


def _get_site_role(name: str, site: TopologySite) -> SiteRole:
    return site.role or STANDARD_SITES.get(name, SiteConfig(SiteRole.ARCHIVE)).role


def _plan_link(name: str, link: TopologyLink) -> LinkConfig:
    if link.direction is not None:
        raise ConfigError(
            f"links.{name}.direction: initial conditions apply to both directions; remove the key"
        )
    if name in STANDARD_LINKS:
        default = STANDARD_LINKS[name]
    elif link.sites is not None:
        default = LinkConfig(link.sites)
    else:
        suggestion = suggest_choice(name, STANDARD_LINKS)
        raise ConfigError(f"links.{name}.sites: required, because this is not a standard link; {suggestion}")
    changes = {key: value for key in LinkConfig.__struct_fields__ if (value := getattr(link, key))}
    return replace(default, **changes)


def _plan_settings(topology: Topology, profile: ClusterProfile) -> Settings:
    values = msgspec.to_builtins(profile.settings) | topology.cluster
    # A local cluster must never reissue the certificates of the deployment whose file it was given.
    values.pop("credentials_directory", None)
    try:
        return msgspec.convert(values, Settings)
    except msgspec.ValidationError as error:
        raise ConfigError(f"topology table [cluster]: {error}") from None


def _count_default_relays(profile: str) -> int:
    return min(max(get_core_count() // 8, 2), MIN_RELAYS_PER_SITE) if profile == "full" else 2


def _plan_nodes(topology: Topology, options: ClusterOptions) -> dict[str, NodeConfig]:
    nodes = {}
    for site_name, site in topology.sites.items():
        gateway_count, role = site.gateway_count, _get_site_role(site_name, site)
        if gateway_count is None:
            is_processing = role in (SiteRole.PRIMARY, SiteRole.STANDBY)
            gateway_count = options.gateways_per_site if is_processing else int(role is SiteRole.EDGE)
        relay_count = site.relay_count or options.relays_per_site or _count_default_relays(options.profile)
        ledger_count = site.ledger_count or options.ledgers_per_site
        if role is SiteRole.EDGE:  # The validation refuses a count that the file states.
            relay_count, ledger_count = site.relay_count or 0, site.ledger_count or 0
        for node in plan_site_nodes(site_name, relay_count, gateway_count, ledger_count):
            capacity_gb = site.capacity_gb if node.role is NodeRole.RELAY else None
            nodes[node.name] = NodeConfig(
                site_name, node.role, host="", port=0, http_port=0, data_directory="", capacity_gb=capacity_gb
            )
    return nodes


def _assign_node_resources(
    config: ClusterConfig, worker_count: int | None, profile: ClusterProfile
) -> ClusterConfig:
    """Set data directories and worker counts. Each of the two processing sites gets half of the cores."""
    site_core_count = get_core_count() // 2
    nodes = {}
    for name, node in config.nodes.items():
        nodes[name] = replace(node, data_directory=f"data/{name}")
        if node.role is not NodeRole.LEDGER and node.worker_count is None:
            core_count = max(1, site_core_count // len(config.list_nodes(node.site, node.role)))
            default_count = min(core_count, profile.max_worker_count)
            nodes[name] = replace(nodes[name], worker_count=worker_count or default_count)
    return replace(config, nodes=nodes)
