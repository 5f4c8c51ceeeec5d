"""The JSON document that the page polls. Times are Unix seconds on the dashboard server's clock."""

import msgspec

from polaris_relay.model.alerts import Alert
from polaris_relay.model.api import ObjectSummary, SiteStatus
from polaris_relay.model.config import SiteRole


class Backlog(msgspec.Struct):
    object_count: int
    size_bytes: int
    drain_s: float | None
    """None unless the site stores bytes faster than the camera produces them."""


class SiteView(msgspec.Struct):
    name: str
    role: SiteRole
    status: SiteStatus | None
    """None while the site's ledger does not answer."""
    error: str | None
    backlog: Backlog | None
    disk_full_s: dict[str, float]
    """By relay, at the current observing rate. Empty while the telescope is not observing."""


class LinkView(msgspec.Struct):
    name: str
    sites: tuple[str, str]
    is_up: bool | None
    """None while neither end's ledger answers."""
    rtt_s: float | None
    bytes_per_s: dict[str, float]
    """By priority class, summed over both directions."""


class Delivery(msgspec.Struct):
    """A batch, as the dashboard's own subscriber received it."""

    image_id: str
    latency_s: float
    late: bool
    processing_site: str


class DeliveryTotals(msgspec.Struct):
    """Since the dashboard started."""

    batch_count: int = 0
    late_count: int = 0
    alert_count: int = 0
    max_latency_s: float = 0.0
    latest: Delivery | None = None


class ImageView(msgspec.Struct):
    summary: ObjectSummary
    delivery: Delivery | None


class AlertView(msgspec.Struct):
    alert: Alert
    has_cutouts: bool


class HistoryPoint(msgspec.Struct):
    time: float
    backlog_counts: dict[str, int]
    """By site, for the sites that answered."""


class StateChange(msgspec.Struct):
    time: float
    subject: str
    state: str


class FaultStates(msgspec.Struct):
    """Whether the fault controller has left each link and site up."""

    links: dict[str, bool]
    sites: dict[str, bool]


class Snapshot(msgspec.Struct):
    time: float
    deadline_s: float
    publishing_site: str | None
    sites: list[SiteView]
    links: list[LinkView]
    images: list[ImageView]
    """Oldest readout first."""
    totals: DeliveryTotals
    alerts: list[AlertView]
    subscriber_error: str | None
    history: list[HistoryPoint]
    changes: list[StateChange]
    """Newest first."""
    faults: FaultStates | None = None
