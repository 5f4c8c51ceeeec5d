"""The subscriber protocol: routes, events and JSON bodies. docs/gateway-api.md describes it in full.

Invariants:
- A stream opens with a Heartbeat that carries its cursor, so `start=latest` is resumable at once.
- A cursor takes effect once its batch is complete: a stream that is cut anywhere resumes without a gap.
- A failure is an HTTP status with an ErrorBody, or a final StreamFailure. It is never part of a batch.

gateway_api.stream_codec encodes and decodes the binary form.
"""

import enum
import math
from collections.abc import Iterable

import msgspec

from polaris_relay.gateway_api.sky_selections import WatchlistMatch
from polaris_relay.model.alert_fields import SCHEMA_VERSION
from polaris_relay.model.batch import Corners, DetectorResult, DetectorStatus, Footprint, TimeSource
from polaris_relay.model.batch_outcome import BatchOutcome

STREAM_PATH = "/v1/batches/stream"
"""Query: start=earliest|latest|ISO_TIME, instrument=NAMES, filter=EXPR, format=sse|avro, codec."""
PACKET_STREAM_PATH = "/v1/packets/stream"
"""The Avro form of STREAM_PATH, with the Packet of each alert ahead of its batch. For broker tokens."""
STANDBY_PATHS = {STREAM_PATH: "/v1/batches/standby", PACKET_STREAM_PATH: "/v1/packets/standby"}
"""By stream, a WebSocket with the same request. gateway_api.socket_messages has its text messages."""
BATCH_PATH = "/v1/images/{image_id}/batch"
"""Query: filter, codec, format=json|avro|record. `avro` is a stream of one batch, with an empty cursor."""
IMAGES_PATH = "/v1/images"
"""Query: since=ISO_TIME, until=ISO_TIME, limit=N. Returns a list of ImageListing, newest readout first."""
CUTOUT_PATH = "/v1/alerts/{alert_id}/cutouts/{kind}"
"""`kind` is science, reference or difference. Query: format=fits|png."""
STATUS_PATH = "/v1/status"
"""Returns the Heartbeat of a stream that starts at `latest`."""
SCHEMA_PATH = "/v1/schemas/{name}"
"""`name` is alert, packet or stream."""
OPENAPI_PATH = "/v1/openapi.json"
TICKETS_PATH = "/v1/stream-tickets"
"""POST. Returns a StreamTicket."""
REVOCATIONS_PATH = "/v1/revocations"

CURSOR_HEADER = "Last-Event-ID"
"""Resumes either form of the stream, and overrides `start`. A cursor is opaque ASCII."""
SCHEMA_VERSION_HEADER = "Polaris-Schema-Version"
"""The latest schema version that the client reads. It is a header because gateways ignore unknown headers."""
WITHDRAWN_BY_HEADER = "Polaris-Withdrawn-By"
"""In a reply of BATCH_PATH, the supplementary image that has withdrawn the batch. The body never changes."""
STREAM_VERSION = 6
"""The latest value of that header. It adds the columnar form of a batch, and suffixes in place of cursors."""
DEFAULT_STREAM_VERSION = 5
"""Without that header. Versions 2 to 4 lack the fields that `gateway_api.stream_codec` lists."""
SUFFIX_SEPARATOR = "."
"""A Checkpoint's cursor that begins with it is a suffix, which the client appends to the previous cursor."""
GROUP_INTERVAL_S = 0.24
"""A stream gets small batches in at most one group in each interval of this length."""
MAX_GROUPED_BATCHES = 64
MAX_SMALL_BATCH_ALERTS = 1000
"""Counts the alerts before any filter."""
BINARY_QUERY = {"format": "avro", "codec": "zstandard"}
"""Selects the form that gateway_api.stream_codec.StreamDecoder reads."""
FOOTPRINTS_PARAMETER = "footprints"
"""With the value "true", each envelope has `footprints`."""
MAX_LISTED_IMAGES = 10_000
MAX_FILTER_LENGTH = 4096
FILTER_LENGTH_MESSAGE = (
    f"a filter has at most {MAX_FILTER_LENGTH} characters; for many positions, use a watch list (--watchlist)"
)
HEARTBEAT_INTERVAL_S = 1.0
"""An idle stream carries a Heartbeat this often, and at once when `is_current` changes."""
SILENCE_TIMEOUT_S = 2.0
"""Time without a byte after which a client tries another gateway."""
OVERLOAD_DELAY_S = 2.0
"""A `Heartbeat.delivery_delay_s` that a stream reports. A client does not return to such a gateway."""


class DetectorProblem(msgspec.Struct, frozen=True, omit_defaults=True):
    detector: str
    status: DetectorStatus
    """OK if the alerts are complete, and `reason` explains a null or substituted value."""
    reason: str | None
    extension: str | None = None
    """Set if the problem concerns only this image extension."""


class DetectorFootprint(msgspec.Struct, frozen=True):
    """The sky that a detector or one of its extensions covers, and its depth. None is unknown."""

    detector: str
    extension: str | None
    status: DetectorStatus
    """Only with OK does the absence of an alert mean that nothing changed."""
    corners: Corners | None
    zero_point: float | None
    """The magnitude of a `psfFlux` of 1."""
    limiting_flux: float | None
    """The `psfFlux` of a point source at 5 sigma."""
    limiting_magnitude: float | None
    unsearched_areas: tuple[Corners, ...] = ()
    """Quadrilaterals in which the absence of an alert means nothing, even with the status OK."""
    limiting_host_fraction: float | None = None
    """On a source of the reference, this fraction of that source's flux adds to `limiting_flux`."""
    searched_box: tuple[float, ...] | None = None
    """(x_min, y_min, x_max, y_max) without the unsearched margins, in fractions of the width and height."""


def list_footprints(results: Iterable[DetectorResult]) -> tuple[DetectorFootprint, ...]:
    """Return an entry for each detector or extension, also if its result has no footprint."""
    entries = []
    for result in results:
        losses = {
            item.extension: item.status for item in result.problems if item.status is not DetectorStatus.OK
        }
        footprints = result.footprints or (Footprint(), *map(Footprint, filter(None, losses)))
        for extension, corners, zero_point, flux, *limits, _, _ in map(msgspec.structs.astuple, footprints):
            magnitude = None if zero_point is None or flux is None else zero_point - 2.5 * math.log10(flux)
            status = losses.get(extension, result.status)
            entries.append(
                DetectorFootprint(
                    result.detector, extension, status, corners, zero_point, flux, magnitude, *limits
                )
            )
    return tuple(entries)


class BatchEnvelope(msgspec.Struct, frozen=True):
    image_id: str
    batch_digest: str
    """BLAKE3 of the committed batch (BATCH_PATH with format=record), whatever the filter."""
    readout_time: str
    """ISO 8601, UTC."""
    publication_time: str
    late: bool
    processing_site: str
    alert_count: int
    """Alerts that passed the filter."""
    total_alert_count: int
    alerts_digest: str
    """BLAKE3 of the concatenated Avro records of the alerts that passed the filter."""
    detector_problems: list[DetectorProblem]
    """Every detector or extension that lacks alerts or values."""
    empty_reason: str | None
    parent_image_id: str | None = None
    """Set for a supplementary image, whose alerts the batch of that image lacks."""
    time_source: TimeSource | None = None
    """READOUT if the time of any detector did not come from its header. None if the batch does not say."""
    matches: list[WatchlistMatch] | None = None
    """In the order of the alerts, and nearest first for each. None without a watch list."""
    reference_id: str | None = None
    """The reference that was subtracted. None if there was none."""
    pipeline_id: str | None = None
    """The pipeline that produced the alerts. None if it did not run."""
    field: str | None = None
    """The sky field that the camera reported."""
    instrument: str | None = None
    """The camera. None if neither its operator nor `INSTRUME` has named it."""
    footprints: tuple[DetectorFootprint, ...] | None = None
    """None unless the request asks for them."""
    withdrawn_image_id: str | None = None
    """The image whose alerts an operator retracts with this batch. The batch's own alerts replace them."""
    withdrawn_image_ids: tuple[str, ...] | None = None
    """`withdrawn_image_id`, and the supplementary images that are retracted with it."""
    withdrawal_reason: str | None = None
    program: str | None = None
    """The observing program. None if the image has none."""

    @property
    def is_empty(self) -> bool:
        """Whether the batch neither has a selected alert nor withdraws any."""
        return not self.alert_count and self.withdrawn_image_id is None


class Checkpoint(msgspec.Struct, frozen=True):
    """Follows each batch in the binary form."""

    cursor: str
    pending_count: int
    """Committed batches that the gateway has yet to send on this stream, or to fetch first.

    It includes batches that the stream will skip, such as those of other instruments.
    It is at least 1 while a gateway that receives new batches may not know of an earlier one.
    With a suffix it is always 1, and the client derives the count from the last Checkpoint of the group.
    """
    deadline_monotonic: float | None = None
    """The deadline of the batch on the clock of `Heartbeat.monotonic_time`.

    A response with one batch has no Heartbeat, and its clock is 0 at the request.
    """


class Heartbeat(msgspec.Struct, frozen=True, omit_defaults=True):
    cursor: str | None
    """None if it equals the previous cursor on this stream."""
    pending_count: int
    gateway: str
    is_current: bool
    """False while the gateway cannot learn of new batches. The client should try the others."""
    gateway_urls: list[str]
    """The other gateways of every site, except those that this one knows to be down."""
    standby_urls: list[str]
    """Those of `gateway_urls` that are at other sites, and so do not fail together with this gateway."""
    monotonic_time: float | None = None
    """The gateway's monotonic clock in seconds. Only the binary form has it."""
    delivery_delay_s: float | None = None
    """The time for which a fresh batch waited in the gateway before its delivery began.

    A stream has it only directly after a batch that waited for OVERLOAD_DELAY_S or more. STATUS_PATH has the
    longest delay of the last two fresh batches.
    """
    load: int | None = None
    """This gateway's open streams for each stream worker."""
    gateway_loads: list[int | None] | None = None
    """For each of `gateway_urls`, its `load`, or None unless it is known to be current."""


class StreamFailure(msgspec.Struct, frozen=True):
    """The last event of a stream that the gateway ends."""

    status: int
    """The equivalent HTTP status. 429 and 5xx are retryable."""
    error: str


class BatchDelivery(msgspec.Struct, frozen=True, gc=False):
    """A batch and its Checkpoint, after the check of `alerts_digest`, or of the checksum of its columns."""

    envelope: BatchEnvelope
    data: bytes
    """Input of `model.alerts.decode_alerts`, or if `is_columnar` of `column_codec.decode_columns`."""
    cursor: str
    pending_count: int
    deadline_monotonic: float | None = None
    schema_version: int = SCHEMA_VERSION
    """The version of the alerts."""
    is_columnar: bool = False
    ends_group: bool = True
    """False if the gateway has sent another batch in the same write."""


class StreamTicket(msgspec.Struct, frozen=True):
    ticket: str
    """Replaces the Authorization header as the query parameter `ticket` of this gateway's STREAM_PATH."""
    lifetime_s: int


class BatchState(enum.StrEnum):
    PUBLISHED = "published"
    PENDING = "pending"
    """The image is sealed, and this gateway has no batch for it yet."""


class FrameType(enum.StrEnum):
    SCIENCE = "science"
    CALIBRATION = "calibration"


class ImageListing(msgspec.Struct, frozen=True):
    image_id: str
    readout_time: str
    state: BatchState
    batch_digest: str | None = None
    alert_count: int | None = None
    processing_site: str | None = None
    publication_time: str | None = None
    commit_time: str | None = None
    outcome: BatchOutcome | None = None
    """Counts of the detectors that are failed, skipped, missing or truncated, each with a reason."""
    failover_reason: str | None = None
    partial: bool = False
    """A declared file is missing or abandoned."""
    missing_file_count: int = 0
    field: str | None = None
    band: str | None = None
    frame_type: FrameType | None = None
    midpoint_mjd_tai: float | None = None
    """The middle of the exposure by its headers. None until a detector with a time card is processed."""
    reference_id: str | None = None
    """The reference that was subtracted. Like the next two fields, it is None until there is a batch."""
    pipeline_id: str | None = None
    parent_image_id: str | None = None
    """Set for a supplementary image, which has the files of that image."""
    repaired_statuses: tuple[DetectorStatus, ...] = ()
    """The statuses in `outcome` whose detectors have got their alerts from later supplementary images."""
    instrument: str | None = None
    archive_only: bool = False
    """Such an image has no `frame_type`, unless it is a calibration frame."""
    program: str | None = None
    withdrawn_by: str | None = None
    """The supplementary image that has withdrawn this one. Its `outcome.withdrawal` has the reason."""

    @property
    def exposure_key(self) -> tuple[str, str, int]:
        """Equal for an image and the supplementary images of the same exposure."""
        exposure_index = (self.outcome.exposure_index or 0) if self.outcome else 0
        return self.parent_image_id or self.image_id, self.readout_time, exposure_index

    @property
    def is_plain_withdrawal(self) -> bool:
        """Whether this image only retracts others, and has no detector of its own."""
        return bool(self.outcome and self.outcome.withdrawal and not self.outcome.detector_count)
