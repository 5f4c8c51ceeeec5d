"""The JSON document that the page polls. Times are Unix seconds on the dashboard server's clock."""

import msgspec

from polaris_relay.dashboard.faults import FaultStates
from polaris_relay.health.cluster import ClusterHealth
from polaris_relay.health.events import Event


class SiteForecast(msgspec.Struct):
    drain_s: float | None
    """None unless the site stores bytes faster than the camera produces them."""
    incoming_bytes_per_s: float
    """The rate at which files reach the site."""
    disk_full_s: dict[str, float]
    """By relay, at the current observing rate. Empty while the telescope is not observing."""


class Descriptions(msgspec.Struct):
    """The health model's own wording of its figures, which the command line prints too."""

    on_time_share: str | None
    on_time_counts: str
    detector_problems: str
    image_notes: dict[str, str]
    """The failover reason, missing files and detector problems of each image that has any."""
    unprocessed_counts: dict[str, str]
    """For each processing site that answers."""


class AlertView(msgspec.Struct):
    alert: dict[str, object]
    """The fields of the alert's Avro record."""
    image_id: str
    readout_time: str | None
    has_cutouts: bool


class HistoryPoint(msgspec.Struct):
    time: float
    backlog_counts: dict[str, int]


class Snapshot(msgspec.Struct, kw_only=True):
    health: ClusterHealth
    """Its `images` are the newest ones only."""
    descriptions: Descriptions
    forecasts: dict[str, SiteForecast]
    link_rates: dict[str, dict[str, float]]
    """Bytes per second by link and priority class, summed over both directions."""
    history: list[HistoryPoint]
    events: list[Event]
    """Newest first."""
    alerts: list[AlertView] = []
    subscriber_error: str | None = None
    faults: FaultStates | None = None
