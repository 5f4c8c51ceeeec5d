"""The JSON document that the page polls. Times are Unix seconds on the dashboard server's clock."""

import msgspec

from polaris_relay.dashboard.faults import FaultStates
from polaris_relay.health.cluster import ClusterHealth
from polaris_relay.health.events import Event
from polaris_relay.health.timeliness import AlertState


class SiteForecast(msgspec.Struct):
    drain_s: float | None
    """None unless the site stores bytes faster than the camera produces them."""
    incoming_bytes_per_s: float | None
    """The rate at which files reach the site. None if it is unknown."""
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
    is_withdrawn: bool = False


class HistoryPoint(msgspec.Struct):
    time: float
    backlog_counts: dict[str, int]


class MissedImage(msgspec.Struct):
    image_id: str
    state: AlertState


class Snapshot(msgspec.Struct, kw_only=True):
    health: ClusterHealth
    """Its `images` are the newest ones only."""
    descriptions: Descriptions
    forecasts: dict[str, SiteForecast]
    link_rates: dict[str, dict[str, float | None]]
    """Bytes per second by link and priority class, summed over both directions. None is unknown."""
    history: list[HistoryPoint]
    events: list[Event]
    """Newest first."""
    missed_images: list[MissedImage]
    """The newest of the `missed_count` due images of `health.timeliness` that are not on time."""
    missed_count: int
    max_age_s: float
    """Older data is not live. Until then, a poll may only be waiting for a silent node."""
    age_s: float = 0.0
    """Since the states of the nodes were requested."""
    image_age_s: float = 0.0
    """The same for the newest images and the figures that follow from them. It is at least `age_s`."""
    alerts: list[AlertView] = []
    withdrawn_image_ids: list[str] = []
    """Those whose alerts the page may have received."""
    subscriber_error: str | None = None
    faults: FaultStates | None = None
