"""Renders a node's status as Prometheus metrics. docs/operations.md lists them."""

from collections.abc import Iterator, Sequence

from prometheus_client import Counter, Gauge, Histogram, Info, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from polaris_relay import __version__
from polaris_relay.config.cluster import CA_NAME, ClusterConfig
from polaris_relay.health.problems import HealthProblem, ProblemKind
from polaris_relay.model.api import LinkStatus, NodeStatus, SiteStatus
from polaris_relay.model.identifiers import NodeRole
from polaris_relay.security.credentials import get_certificate_path, read_expiry_time
from polaris_relay.transport.channel_table import ChannelStatus

_NODE_INFO = Info("polaris_node", "Software version of this node.")
_DEADLINE = Gauge("polaris_deadline_seconds", "The configured alert deadline.")
_CERTIFICATE_EXPIRY = Gauge(
    "polaris_certificate_expiry_timestamp_seconds",
    "Expiry of a certificate that this process loaded.",
    ["certificate"],
)
_COMMIT_LATENCY = Histogram(
    "polaris_commit_latency_seconds",
    "Time from readout until this ledger stored the committed batch.",
    buckets=(0.5, 1, 2, 3, 5, 7.5, 10, 15, 30, 60, 120, 600, 3600),
)
_LATE_COMMITS = Counter("polaris_late_commits", "Batches that were committed after the deadline.")
_CHANNEL_GAUGES = {
    "rtt_s": ("rtt_seconds", "Minimum recent round-trip time."),
    "peak_rate": ("rate_bytes_per_second", "Highest rate since traffic last saturated the channel."),
    "bulk_pacing_limit": ("bulk_pacing_bytes_per_second", "Pacing limit of bulk chunks."),
    "fresh_pacing_limit": ("fresh_pacing_bytes_per_second", "Pacing limit of fresh chunks."),
    "open_stream_count": ("open_streams", "Open data streams."),
    "stream_limit": ("stream_limit", "Data streams that chunks may use."),
    "window_bytes": ("window_bytes", "Limit on unacknowledged bytes."),
    "pending_bytes": ("pending_bytes", "Bytes that are loading, waiting or unacknowledged."),
}
"""Metric name and description by field of ChannelStatus."""


def record_process_metrics(config: ClusterConfig, node_name: str) -> None:
    """Set the metrics that are constant for the life of the process."""
    _NODE_INFO.info({"version": __version__})
    _DEADLINE.set(config.settings.deadline_s)
    for name in (node_name, CA_NAME):
        _CERTIFICATE_EXPIRY.labels(name).set(read_expiry_time(get_certificate_path(config, name)) or 0)


def record_commit_latency(latency_s: float, deadline_s: float) -> None:
    """Count one batch that was stored `latency_s` after its image's readout. Thread-safe."""
    _COMMIT_LATENCY.observe(latency_s)
    _LATE_COMMITS.inc(latency_s > deadline_s)


def render_metrics(
    status: SiteStatus | NodeStatus,
    channels: Sequence[ChannelStatus],
    problems: Sequence[HealthProblem],
    contacts: dict[str, bool],
) -> bytes:
    """Return the process's metrics and those of the arguments in the Prometheus text format."""
    return generate_latest() + generate_latest(_StatusCollector(status, channels, problems, contacts))


class _StatusCollector:
    def __init__(
        self,
        status: SiteStatus | NodeStatus,
        channels: Sequence[ChannelStatus],
        problems: Sequence[HealthProblem],
        contacts: dict[str, bool],
    ) -> None:
        self._problems = problems
        self._contacts = contacts
        self._status = status
        self._channels = channels

    def collect(self) -> Iterator[Metric]:
        yield from _collect_channels(self._channels)
        if isinstance(self._status, NodeStatus):
            yield from _collect_node(self._status)
            yield from _collect_problems(self._problems) if self._problems else ()
            return
        yield from _collect_site(self._status)
        yield from _collect_problems(self._problems)
        yield from _collect_links(self._status.links)
        yield from _collect_contacts(self._contacts)
        # Relays and gateways export their own counters. Repeating them here would double every sum.
        for node in self._status.nodes:
            if node.role is NodeRole.LEDGER:
                yield from _collect_node(node)


def _collect_gauges(gauges: list[tuple[str, str, float | None]]) -> Iterator[Metric]:
    for name, description, value in gauges:
        if value is not None:
            yield GaugeMetricFamily(f"polaris_{name}", description, value=value)


def _collect_node(node: NodeStatus) -> Iterator[Metric]:
    yield from _collect_gauges(
        [
            ("disk_free_bytes", "Space left for stored files.", node.free_bytes),
            ("disk_capacity_bytes", "Limit on stored files.", node.capacity_bytes),
        ]
    )
    for name, value in sorted(node.counters.items()):
        description = f"{name.replace('_', ' ').capitalize()} since the node started."
        yield CounterMetricFamily(f"polaris_{name}", description, value=value)


def _collect_site(site: SiteStatus) -> Iterator[Metric]:
    yield from _collect_gauges(
        [
            ("images", "Images that this site knows of.", site.image_count),
            ("held_images", "Images that this site holds completely.", site.held_count),
            ("evicted_images", "Images that this site evicted.", site.evicted_count),
            ("misplaced_objects", "Objects with files to move between relays.", site.misplaced_count),
            ("object_store_images", "Images in the object store of this site.", site.object_store_count or 0),
            ("single_host_objects", "Objects that no site has on two hosts.", site.single_host_count),
            ("backlog_objects", "Images and references that this site lacks.", site.backlog_count),
            ("backlog_bytes", "Size of the images and references that this site lacks.", site.backlog_bytes),
            ("batches", "Committed batches that this site holds.", site.batch_count),
            ("unprocessed_images", "Images without a committed batch.", site.unprocessed_count),
            ("overdue_images", "Images past the deadline without a batch.", site.overdue_count),
            ("partial_images", "Images with missing files.", site.partial_count),
            ("unreachable_sites", "Sites that this site has no contact with.", len(site.unreachable_sites)),
            (
                "ledger_recovered",
                "1 once this ledger holds the other sites' votes and batches.",
                site.is_recovered,
            ),
            ("publishing", "1 if this site processed the newest batch.", site.publishing_site == site.site),
        ]
    )
    peers = GaugeMetricFamily("polaris_peer_up", "1 if a node of this site answers.", labels=["peer"])
    for node in site.nodes:
        peers.add_metric([node.name], node.is_up)
    yield peers


def _collect_problems(problems: Sequence[HealthProblem]) -> Iterator[Metric]:
    family = GaugeMetricFamily("polaris_problems", "Problems that this node sees now.", labels=["kind"])
    for kind in ProblemKind:
        family.add_metric([kind], sum(problem.kind is kind for problem in problems))
    yield family


def _collect_contacts(contacts: dict[str, bool]) -> Iterator[Metric]:
    description = "1 if any route reaches the site at the other end of the link."
    family = GaugeMetricFamily("polaris_neighbor_contact", description, labels=["link"])
    for link, has_contact in contacts.items():
        family.add_metric([link], has_contact)
    yield family


def _collect_channels(channels: Sequence[ChannelStatus]) -> Iterator[Metric]:
    for field, (name, description) in _CHANNEL_GAUGES.items():
        family = GaugeMetricFamily(f"polaris_channel_{name}", description, labels=["peer", "link"])
        for channel in channels:
            family.add_metric([channel.peer, channel.link or ""], getattr(channel, field))
        yield family


def _collect_links(links: list[LinkStatus]) -> Iterator[Metric]:
    is_up = GaugeMetricFamily("polaris_link_up", "1 if the link works in both directions.", labels=["link"])
    rtt = GaugeMetricFamily("polaris_link_rtt_seconds", "Measured round-trip time.", labels=["link"])
    capacity = GaugeMetricFamily("polaris_link_capacity_bytes_per_second", "Measured rate.", labels=["link"])
    sent = CounterMetricFamily("polaris_link_sent_bytes", "Payload sent.", labels=["link", "priority"])
    for link in links:
        for family, value in ((is_up, link.is_up), (rtt, link.rtt_s), (capacity, link.capacity_bytes_per_s)):
            if value is not None:
                family.add_metric([link.name], value)
        for priority, byte_count in link.sent_bytes.items():
            sent.add_metric([link.name, priority.lower()], byte_count)
    yield from (is_up, rtt, capacity, sent)
