"""The cluster configuration. config.file reads and validates its TOML form."""

import enum
import functools
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from polaris_relay.fits.keywords import COMMON_KEYWORDS, KeywordMap
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.model.pipeline_tables import PipelineTable
from polaris_relay.model.programs import MAX_EMBARGO_HOURS, ProgramName, ProgramTerms

CA_NAME = "ca"
CLIENT_NAMES = ("admin", "ingest", "monitor", "reader")
"""Certificate holders that are not nodes. Each name is also the holder's role."""

PositiveFloat = Annotated[float, msgspec.Meta(gt=0, le=1e9)]
LinkRateMbps = Annotated[float, msgspec.Meta(ge=1, le=1e9)]
"""Heartbeats and votes alone can exceed a lower rate."""
PositiveInt = Annotated[int, msgspec.Meta(gt=0)]
Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]


class SiteRole(enum.StrEnum):
    SOURCE = "source"
    STANDBY = "standby"
    PRIMARY = "primary"
    ARCHIVE = "archive"
    EDGE = "edge"
    """Has only gateways, which follow the gateways of other sites."""


class _Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class Settings(_Table, frozen=True):
    deadline_s: PositiveFloat = 60.0
    failover_threshold_s: PositiveFloat = 1.0
    """How far the primary site may be behind the standby site on an image, and still supply its batch."""
    failover_threshold_s_per_gb: Annotated[float, msgspec.Meta(ge=0, le=1e6)] = 0.0
    """The threshold of an image is at least this times its size."""
    seal_timeout_s: PositiveFloat = 600.0
    """Time without a new file after which an image is published without its missing files."""
    link_timeout_s: PositiveFloat = 2.0
    """Silence after which a link or a node counts as down."""
    link_probe_mb: Annotated[float, msgspec.Meta(ge=0, le=1e6)] = 128.0
    """Limit on the padding that measures a long link and opens its TCP windows when it connects."""
    rate_control: bool = True
    """Whether nodes pace chunks and restart BBR on long links. If false, TCP alone sets their rate."""
    relay_replacement_timeout_s: PositiveFloat = 600.0
    """Time after which a site fetches again everything that a dead relay held."""
    watchdog_timeout_s: PositiveFloat = 30.0
    """Time without progress in the event loop or a monitored thread after which a node exits."""
    register_store_mb: PositiveFloat = 64.0
    """Disk space that each ledger preallocates for its votes. On a full disk, an image takes about 0.4 MB."""
    scrub_mb_per_s: PositiveFloat = 20.0
    standby_mode: Literal["hot", "on_demand"] = "hot"
    pipeline_id: str = "builtin-1"
    """The pipeline version that images are pinned to until an operator activates another."""
    credentials_directory: str = "credentials"


class ObjectStoreConfig(_Table, frozen=True):
    """An S3 bucket. Credentials come from the AWS credential chain of each node's process."""

    bucket: str
    prefix: str = ""
    endpoint_url: str | None = None
    """Defaults to Amazon S3."""
    region: str | None = None
    profile: str | None = None
    """A profile of the AWS configuration and credential files."""
    local_retention_days: Annotated[float, msgspec.Meta(ge=0, le=1e6)] = 30.0
    """Time after readout for which an image also stays on the relays' disks."""
    min_free_fraction: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.2
    """Local copies are released earlier, oldest first, while a relay has less free space."""

    @property
    def key_prefix(self) -> str:
        return f"{self.prefix.strip('/')}/".removeprefix("/")

    @property
    def url(self) -> str:
        return f"s3://{self.bucket}/{self.key_prefix}"


class SiteConfig(_Table, frozen=True):
    role: SiteRole
    object_store: ObjectStoreConfig | None = None
    programs: tuple[ProgramName, ...] = ()
    """The programs whose private alerts and embargoed cutouts an edge site gets."""


class PublicCertificateConfig(_Table, frozen=True):
    """A certificate that a gateway serves to the clients that ask for the server name `name`."""

    name: str
    chain_file: str
    key_file: str


class NodeConfig(_Table, frozen=True):
    site: str
    role: NodeRole
    host: str
    """Address for the nodes of the same site."""
    port: Port
    """Port for other nodes."""
    http_port: Port
    """HTTPS port for clients, health checks and metrics."""
    data_directory: str
    listen_host: str = "0.0.0.0"
    public_host: str | None = None
    """Address for clients. Defaults to `host`."""
    link_addresses: dict[str, str] = {}
    """This node's "host" or "host:port" on each link. Defaults to `host` and `port`."""
    worker_count: PositiveInt | None = None
    """Pipeline workers of a relay, or stream workers of a gateway. Defaults to the core count, which the
    relays of one host divide."""
    reference_cache_gb: Annotated[float, msgspec.Meta(ge=0)] | None = None
    """Memory for the decoded references of a relay's workers. See `compute_reference_cache_bytes`."""
    capacity_gb: PositiveFloat | None = None
    """Limit on a relay's stored files. Defaults to the size of the file system."""
    draining: bool = False
    """A draining relay takes no new files, and its files move to the site's other relays."""
    generation: Annotated[int, msgspec.Meta(ge=0, lt=2**31)] = 0
    """How often the node has been replaced. See `security.generations`."""
    public_certificate: PublicCertificateConfig | None = None
    egress_mbps: LinkRateMbps | None = None
    """What a gateway can send to its subscribers. It paces large batches at this rate, so that small ones
    do not queue behind them in the network. No default suits every host. Set it if a large batch saturates
    the link for over a second: journal/decisions/large-batches.md."""

    @property
    def public_url(self) -> str | None:
        """For clients that use the system's trust store."""
        return (
            None if (public := self.public_certificate) is None else f"https://{public.name}:{self.http_port}"
        )

    @property
    def url(self) -> str:
        host = self.public_host or self.host
        return f"https://[{host}]:{self.http_port}" if ":" in host else f"https://{host}:{self.http_port}"


class LinkConfig(_Table, frozen=True):
    sites: tuple[str, str]
    """Nodes of the first site dial. "forward" is the direction from the first site to the second."""
    cost: PositiveInt = 1
    """Routing preference: files follow the cheapest live links. Ties go to the link listed first."""
    role: Literal["relay", "gateway"] = "relay"
    """Which nodes the link joins. A gateway link carries only committed batches, and no routed traffic."""
    max_mbps: LinkRateMbps | None = None
    """Cap on all that each of the two sites sends to the link."""
    bulk_max_mbps: LinkRateMbps | None = None
    """Cap on the part of it that is of the class BULK."""


class InstrumentConfig(_Table, frozen=True):
    """One `[instruments.NAME]` table. An instrument without a table has these defaults."""

    keywords: KeywordMap | None = None
    """Defaults to the `[keywords]` table."""
    exposure_cards: tuple[str, ...] = ()
    """The header cards whose values identify an exposure. Defaults to `OBSID`, or else the header's time."""
    ignored_detectors: tuple[str, ...] = ()
    """Detectors that are only archived, such as wavefront sensors."""
    pipeline_id: str | None = None
    """Defaults to the active pipeline."""
    deadline_s: PositiveFloat | None = None
    """Defaults to the cluster's."""
    weight: PositiveFloat = 1.0
    """The instrument's share of links and workers under contention."""
    program: str | None = None
    """The program of the images and references that state none."""


class ProgramConfig(_Table, frozen=True):
    """One `[programs.NAME]` table. `security.access` applies it."""

    embargo_hours: Annotated[float, msgspec.Meta(ge=0)] | None = None
    """Defaults to no end with `private_alerts`, and otherwise to 0."""
    private_alerts: bool = False
    revision: Annotated[int, msgspec.Meta(ge=0, lt=2**31)] = 0
    """The table can relax the terms only of images that were ingested under a lower revision."""

    def create_terms(self, start_time: float) -> ProgramTerms:
        default_hours = MAX_EMBARGO_HOURS if self.private_alerts else 0.0
        hours = default_hours if self.embargo_hours is None else min(self.embargo_hours, MAX_EMBARGO_HOURS)
        return ProgramTerms(start_time, hours, self.private_alerts, self.revision)


_DEFAULT_INSTRUMENT = InstrumentConfig()


class ClusterConfig(_Table, frozen=True, dict=True):
    """After loading, every path is absolute."""

    sites: dict[str, SiteConfig]
    """The sites that store images. An edge site that is passed here moves to `edge_sites`."""
    nodes: dict[str, NodeConfig]
    links: dict[str, LinkConfig]
    settings: Settings = msgspec.field(default=Settings(), name="cluster")
    pipelines: dict[str, PipelineTable] = {}
    keywords: KeywordMap = COMMON_KEYWORDS
    instruments: dict[str, InstrumentConfig] = {}
    format_version: Literal[1] = 1
    edge_sites: dict[str, SiteConfig] = {}
    programs: dict[str, ProgramConfig] = {}

    def __post_init__(self) -> None:
        sites = self.all_sites
        for field, is_edge in (("sites", False), ("edge_sites", True)):
            selected = {name: site for name, site in sites.items() if (site.role is SiteRole.EDGE) == is_edge}
            msgspec.structs.force_setattr(self, field, selected)

    @property
    def all_sites(self) -> dict[str, SiteConfig]:
        return self.sites | self.edge_sites

    @property
    def source_path(self) -> Path | None:
        """The file that `load_config` has read. It is no field, so a modified copy has none."""
        return vars(self).get("source_path")

    def get_instrument(self, instrument: str | None) -> InstrumentConfig:
        return self.instruments.get(instrument or "", _DEFAULT_INSTRUMENT)

    def get_program(self, instrument: str | None) -> str | None:
        """The case of `instrument` is ignored, because a mismatch would make its images public."""
        if instrument in self.instruments:
            return self.instruments[instrument].program
        return self._programs_by_instrument.get((instrument or "").casefold())

    @functools.cached_property
    def _programs_by_instrument(self) -> dict[str, str]:
        return {name.casefold(): table.program for name, table in self.instruments.items() if table.program}

    def get_deadline_s(self, instrument: str | None) -> float:
        return self.get_instrument(instrument).deadline_s or self.settings.deadline_s

    @functools.cached_property
    def max_deadline_s(self) -> float:
        return max(map(self.get_deadline_s, (None, *self.instruments)))

    def get_keywords(self, instrument: str | None) -> KeywordMap:
        return self.get_instrument(instrument).keywords or self.keywords

    def get_site(self, role: SiteRole) -> str:
        """Return the one site whose role is source, standby or primary."""
        return self._sites_by_role[role]

    @functools.cached_property
    def _sites_by_role(self) -> dict[SiteRole, str]:
        return {site.role: name for name, site in self.sites.items()}

    def list_nodes(self, site: str, role: NodeRole) -> list[str]:
        return [name for name, node in self.nodes.items() if node.site == site and node.role is role]

    def list_ledgers(self, site: str) -> list[str]:
        return self.list_nodes(site, NodeRole.LEDGER)

    def list_upstream_gateways(self, site: str) -> list[str]:
        """Return the gateways across the gateway links of `site`, cheapest link first, except edge sites'."""
        links = [link for link in self.links.values() if link.role == "gateway" and site in link.sites]
        ends = (end for link in sorted(links, key=lambda link: link.cost) for end in link.sites)
        sites = dict.fromkeys(end for end in ends if end != site and end in self.sites)
        return [name for other_site in sites for name in self.list_nodes(other_site, NodeRole.GATEWAY)]

    @property
    def processing_sites(self) -> tuple[str, str]:
        return self.get_site(SiteRole.PRIMARY), self.get_site(SiteRole.STANDBY)
