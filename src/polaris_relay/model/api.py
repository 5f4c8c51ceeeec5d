"""JSON bodies of the ingest and operator HTTP API. docs/http-api.md lists the routes."""

import enum
from typing import Annotated, Literal

import msgspec

from polaris_relay.model.batch import Problem
from polaris_relay.model.batch_outcome import BatchOutcome
from polaris_relay.model.camera_clock import UnixTime
from polaris_relay.model.deliveries import Delivery
from polaris_relay.model.file_origin import FileOrigin, WithheldReason
from polaris_relay.model.identifiers import (
    MAX_FILE_BYTES,
    Digest,
    FileKey,
    NodeRole,
    ObjectKey,
    validate_file_name,
)
from polaris_relay.model.manifest import (
    MAX_FILES_PER_OBJECT,
    DecodedManifest,
    Exposure,
    Fingerprint,
    HeaderKeywords,
    HeaderNames,
    Label,
    convert_record,
)
from polaris_relay.model.programs import ProgramName
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.model.watchers import WatcherProblems

TICKET_HEADER = "Polaris-Ticket"
DIGEST_HEADER = "Polaris-Digest"
MANIFEST_MERGES_PATH = "/v1/manifest-merges"
PIPELINE_NOT_INSTALLED = "new images need it, and it is not installed"
"""A value of `NodeStatus.pipeline_errors`."""

_MAX_COMMIT_TIME = 2e11
"""Above every `UnixTime`, and before the year 9999."""

SubmissionId = Annotated[bytes, msgspec.Meta(min_length=1, max_length=32)]


class ErrorBody(msgspec.Struct):
    error: str


class SummitIdentity(msgspec.Struct, frozen=True):
    incarnation: bytes
    monotonic_time: float


class ClockComparison(msgspec.Struct, frozen=True):
    """The camera's clock at the time when it received `summit`."""

    summit: SummitIdentity
    camera_time: UnixTime


class DeclaredFile(msgspec.Struct, frozen=True):
    name: str
    is_image: bool = True
    """False for a file that is archived but not processed."""
    detector: Label | None = None
    """From the FITS header, if it names one."""
    header_names: HeaderNames = ()
    """The candidates for `detector`. They let the summit name a file that is declared without the others."""
    fingerprint: Fingerprint | None = None
    """Lets a client with another `camera_id` show that it has this very file."""
    digest: Digest | None = None
    """Required in a keyed image, where `name` and `digest` together identify a file."""
    origin: FileOrigin | None = None
    header_keywords: HeaderKeywords = ()

    def __post_init__(self) -> None:
        validate_file_name(self.name)


class Declaration(msgspec.Struct, frozen=True):
    """Announces the files of an image or reference. If repeated, the first `exposure` applies."""

    object_key: ObjectKey
    exposure: Exposure
    files: Annotated[list[DeclaredFile], msgspec.Meta(min_length=1, max_length=MAX_FILES_PER_OBJECT)]
    reference_id: str | None = None
    token: bytes | None = None
    """What the client journaled before it first submitted this image. See `model.partner`."""
    clocks: ClockComparison | None = None
    """Gives the age of the image, whatever the summit's wall clock shows and however late this arrives."""
    camera_id: Annotated[str, msgspec.Meta(max_length=200)] | None = None
    """Without `submission_id`, declarations with equal `camera_id` and `exposure` are one submission."""
    is_single_host: bool = False
    """The client has every declared file, and checks every `stored` digest before it uploads any.

    If it declares every file of the image, it may therefore continue a submission that it cannot name.
    """
    total_bytes: Annotated[int, msgspec.Meta(ge=0, le=MAX_FILES_PER_OBJECT * MAX_FILE_BYTES)] | None = None
    """The expected size of all `files`, for which the summit reserves space. It may be an estimate."""
    adds_files: bool = False
    """`files` extend the submission, whose camera did not know their names when it declared the image."""
    file_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_FILES_PER_OBJECT)] | None = None
    """The image's number of files, if `files` cannot name all. It is partial until the others are added.

    In a keyed image it counts only detectors, and defaults to those of the reference.
    """
    submission_id: SubmissionId | None = None
    """Declarations with equal values are one submission. The summit derives one if it is None."""
    is_readout_time_default: bool = False
    """The caller stated no readout time, so that of an earlier declaration of the same exposure applies."""
    default_program: ProgramName | None = None
    """From the camera's configuration. It applies to a new object for which the summit's names no program."""
    default_instrument: Label | None = None
    """Selects the program if `exposure` has no instrument. Empty states that the files are of none."""


class Abandonment(msgspec.Struct, frozen=True):
    """The camera gives up declared files of an image, which can then be saved without them."""

    file_names: Annotated[list[str], msgspec.Meta(max_length=MAX_FILES_PER_OBJECT)] | None = None
    """None means every file that is missing. It does not include `ObjectStatus.lost_files`."""
    submission_id: SubmissionId | None = None
    """From the UploadPlan. A request without it is refused."""


class Upload(msgspec.Struct):
    name: str
    ticket: str
    """Opaque value for TICKET_HEADER."""
    relays: list[str]
    """Summit relays to try, in order."""
    stored: FileKey | None = None
    """Set when the name already has bytes. A client with another digest must report a conflict."""
    is_needed: bool = True
    """False when the summit already holds the bytes."""


class UploadPlan(msgspec.Struct):
    uploads: list[Upload]
    submission_id: bytes = b""
    """Named by every ticket of `uploads`, and by the client's waits and abandonments."""


class Milestone(enum.StrEnum):
    """States that a status request can wait for."""

    HELD = "held"
    SAVED = "saved"
    DISTRIBUTED = "distributed"
    """Both processing sites hold the object. For a reference during an outage, the standby site suffices."""


class CopyState(enum.StrEnum):
    HELD = "held"
    MISSING = "missing"
    EVICTED = "evicted"
    UNKNOWN = "unknown"
    """The site, or a relay with part of the object, is not answering."""


class BatchInputs(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a batch was computed from. The names are those of a BatchManifest."""

    reference_id: str | None = None
    pipeline_id: str | None = None
    parent_image_id: str | None = None


class BatchSummary(msgspec.Struct, frozen=True, omit_defaults=True):
    digest: str
    alert_count: int
    processing_site: str
    publication_time: float
    """When the batch was proposed, by the processing site's clock."""
    commit_time: float | None = None
    """When a quorum had accepted it, by the camera's clock. It is not part of the committed value."""
    outcome: BatchOutcome | None = None
    """In listings only. None for a batch that release 0.3.0 indexed."""
    failover_reason: str | None = None
    """In listings only. Why the standby site proposed the batch."""
    exposure: Exposure | None = None
    """In listings only, like `midpoint_mjd_tai`. None for a batch that release 0.3.0 indexed."""
    midpoint_mjd_tai: float | None = None
    inputs: BatchInputs | None = None
    """In listings only. None for a batch that release 0.4.0 or an earlier one indexed."""
    delivery: Delivery | None = None
    """In listings only. None if it was not recorded, as by release 0.6.0."""
    reference_exposure: Exposure | None = None
    """In listings only. None unless the reference has a program."""

    def __post_init__(self) -> None:
        # Release 0.7.0 accepted any clock sample from a camera, and stored the time that followed from it.
        if self.commit_time is not None and not 0 <= self.commit_time <= _MAX_COMMIT_TIME:
            msgspec.structs.force_setattr(self, "commit_time", None)

    @property
    def availability_time(self) -> float:
        """`commit_time`, or its lower bound for a batch that was stored without one."""
        return self.commit_time or self.publication_time


class ObjectSummary(msgspec.Struct):
    object_key: ObjectKey
    exposure: Exposure
    total_bytes: int
    copies: dict[str, CopyState]
    """By site."""
    saved: bool
    batch: BatchSummary | None
    partial: bool = False
    """Whether a declared file is missing or abandoned."""
    missing_file_count: int = 0
    """Declared files that have not arrived and are not abandoned. Until it is 0, no site holds the image."""
    retired: bool = False
    """Whether the object is a retired reference."""
    has_pending_additions: bool = False
    """Whether the summit knows of added files that it has not yet joined with the image's other files."""
    has_detectors: bool = True
    """False for an image of sidecars only."""
    partial_copies: list[str] = []
    """The sites that hold every sealed file of an image that lacks others. Their `copies` are MISSING."""

    @property
    def is_science(self) -> bool:
        """Whether the image has a deadline for its alerts."""
        outcome = self.batch.outcome if self.batch else None
        return self.exposure.is_science and (outcome.detector_count > 0 if outcome else self.has_detectors)


Stage = Literal[
    "declared",
    "first_file",
    "last_file",
    "manifest",
    "receipt",
    "saved",
    "processed",
    "proposed",
    "committed",
]
"""The steps of an object at one site, in their usual order."""


class StageEvent(msgspec.Struct, frozen=True):
    stage: Stage
    age_s: float
    """Seconds after readout."""


class WithheldFile(msgspec.Struct, frozen=True):
    name: str
    blake3: str
    reason: WithheldReason


class ObjectStatus(msgspec.Struct):
    """One ledger's view of an image or reference."""

    site: str
    summary: ObjectSummary
    milestones: list[Milestone]
    manifests: list[DecodedManifest]
    """Empty until the object is sealed."""
    events: list[StageEvent]
    """At this site. Kept in memory, for recent objects."""
    waiting_reason: str | None
    missing_files: list[str] = []
    """Declared files that have not arrived and are not abandoned."""
    abandoned_files: list[str] = []
    detector_problems: dict[str, list[Problem]] = {}
    """By detector, for those of the committed batch that have any."""
    committed_sequence: SequenceNumber | None = None
    """Which of `manifests` the committed batch belongs to."""
    supplement_ids: list[str] = []
    """The supplementary images, which hold alerts that the batch of this image lacks."""
    withheld_files: list[WithheldFile] = []
    """Science files that get no alerts until an operator releases them."""
    rival_files: list[str] = []
    """Science files of another exposure with this ID. They are archived, and get no alerts under this ID."""
    unheld_files: list[str] | None = None
    """Files of `manifests` that this site is known to lack. None from a ledger of release 0.4."""
    rival_ids: list[str] = []
    """The images that complete exposures became after they had lost this ID."""
    unsealed_files: list[FileKey] = []
    """Files that have reached the summit, and that no manifest lists yet."""
    has_other_exposures: bool = False
    """Whether the ID has several sealed exposures. True in each reply to a wait that names only the ID."""
    lost_files: list[str] = []
    """Files of `manifests` of which no site has an intact copy, as the summit has determined."""
    submission_id: bytes = b""
    """The submission that this status describes."""
    unsealed_exposures: list[tuple[FileKey, Exposure]] = []
    """For those of `unsealed_files` that have program terms of their own."""
    confirmed_time: float | None = None
    """By which this ledger ends embargoes. None if it knows the clock of no other site."""

    def __post_init__(self) -> None:
        self.manifests = list(map(convert_record, self.manifests))


class LinkStatus(msgspec.Struct):
    """One end of a link: a relay's figures, or the sum over a site's relays."""

    name: str
    is_up: bool
    rtt_s: float | None
    capacity_bytes_per_s: float | None
    sent_bytes: dict[str, int]
    """Cumulative payload by priority class name."""
    congestion_control: str


class DiskHistory(msgspec.Struct, omit_defaults=True):
    """How a relay's data directory differed at its start from the start before."""

    empty_start_time: float | None = None
    """When the relay started, if the directory had become empty."""
    mount_error: str | None = None
    """Set if the file system that held the directory is not mounted."""


class Liveness(msgspec.Struct, omit_defaults=True):
    """The reply of /healthz."""

    status: str
    is_cut_off: bool = False
    """True at an edge gateway that gets no new batches. No ledger can report that."""
    certificate_problem: str | None = None
    """What is wrong with a gateway's public certificate."""
    storage_error: str | None = None
    """Why the disk of an edge gateway is failing now."""


class NodeStatus(msgspec.Struct):
    name: str
    role: NodeRole
    is_up: bool
    free_bytes: int | None = None
    capacity_bytes: int | None = None
    object_count: int | None = None
    """Objects of which this relay may hold a needed file. 0 when it is drained, and None if unknown."""
    counters: dict[str, int] = {}
    """Cumulative since the node started, such as stored_bytes, duplicate_bytes and quarantined_files."""
    pipeline_errors: dict[str, str] = {}
    """Why this relay's workers cannot run a pipeline, by pipeline ID."""
    storage_error: str | None = None
    """Why this node's disk is failing now."""
    disk_history: DiskHistory | None = None
    waiting_reason: str | None = None
    """Set by the operator's client for a new ledger that has not joined its site yet. It is not `is_up`."""


class SiteStatus(msgspec.Struct):
    site: str
    wall_time: float
    is_recovered: bool
    """Whether this voter holds everything that both other voting sites held at some time since it started."""
    unreachable_sites: list[str]
    nodes: list[NodeStatus]
    links: list[LinkStatus]
    image_count: int
    held_count: int
    evicted_count: int
    misplaced_count: int
    backlog_count: int
    """Images and references that this site knows of and lacks."""
    backlog_bytes: int
    """An estimate above 5,000 objects."""
    batch_count: int
    unprocessed_count: int
    publishing_site: str | None
    """Processing site of the newest batch."""
    pipeline_ids: list[str]
    active_pipeline_id: str | None
    """Reported by the summit only."""
    partial_count: int = 0
    """Images with missing files. An upload that is making progress does not count."""
    lost_files: dict[str, list[str]] = {}
    """Names of the files of which no site has an intact copy, by image/ID or reference/ID."""
    queued_count: int = 0
    """Those of `unprocessed_count` on which the site has not started."""
    credit_share: float = 0.0
    """The share of the site's credits for open images that is in use. From 1 on, further images queue."""
    drain_time_s: float | None = None
    """When `unprocessed_count` reaches 0, at its net rate of the last 30 s. None unless it is falling."""
    overdue_count: int = 0
    """Science images past their deadline for which this ledger knows of no batch."""
    overdue_image_ids: list[str] = []
    partial_image_ids: list[str] = []
    """The first few of `partial_count`, as `overdue_image_ids` has those of `overdue_count`."""
    is_awaiting_reports: bool = False
    """The ledger has just started, and a relay has yet to report its files."""
    lacking_image_counts: dict[str, int] = {}
    """By site, the images known here that its last inventory lacks. Sites without one are omitted."""
    linked_sites: list[str] = []
    """Sites at an end of a live link. The relays of such a site work, even if its ledgers are silent."""
    is_full: bool = False
    """The site has no space for its backlog."""
    has_live_gateway: bool = True
    """False at a processing site that has contact with no gateway of any site."""
    recent_batches: dict[str, BatchSummary] = {}
    """The newest batches by image ID, and then the newest of each instrument with detector problems.

    Those of one instrument are newest first. Each is followed by those of its supplements.
    """
    unlisted_instrument_count: int = 0
    """The instruments with detector problems that `recent_batches` omits."""
    active_ledger: str | None = None
    """The site's active replica, as the answering ledger sees it."""
    second_copy_count: int = 0
    """Images of which this site holds each file on two hosts, or in its object store."""
    object_store_count: int | None = None
    """Images in the site's object store, when it last answered. None if the site has none."""
    object_store_error: str | None = None
    single_host_count: int = 0
    """Saved objects held here that no reachable site holds on two hosts."""
    second_copies_lacking_space: int = 0
    """Those of `single_host_count` that this site has no space to copy, and no other site plans to copy."""
    missing_second_copy_count: int = 0
    """Those of `single_host_count` whose copy here is lost or overdue, while every relay answers."""
    unrecovered_sites: list[str] = []
    """The sites because of which `is_recovered` is false."""
    commit_waits: dict[str, str] = {}
    """For the newest images whose quorum cannot vote, by ID: the partner, the cause and the remedy."""
    unavailable_count: int = 0
    """Images that lack files because a relay does not answer. They are neither held nor in the backlog."""
    postponed_count: int = 0
    """Those of `unavailable_count` that are fetched again only after `relay_replacement_timeout_s`."""
    at_risk_count: int = 0
    """Those of `unavailable_count` that fewer than two reachable sites hold."""
    space_shortage: str | None = None
    """Names a relay and a file of the backlog that does not fit on it."""
    oldest_needed_time: float | None = None
    """The earliest readout time of the objects that this site is fetching."""
    watchers: dict[str, bool] = {}
    """Whether each camera's watcher is up, by HOST:DIRECTORY. Reported by the summit only."""
    watcher_problems: dict[str, WatcherProblems] = {}
    """Of the watchers that are up and have any."""
    outage_log_start_time: float = 0.0
    """The ledger has no record of earlier outages."""
    supplement_count: int = 0
    """The supplementary images among `image_count`. They have no files, so displays leave them out."""
    held_supplement_count: int = 0
    withheld_count: int = 0
    """Images with withheld files."""
    withheld_reasons: dict[str, dict[WithheldReason, int]] = {}
    """For the newest of those by ID, the number of files by reason."""
    manifest_merge_ages_s: dict[str, float] = {}
    """At the summit, by site: the time since this ledger process first had every manifest of that site."""


class VerifyRequest(msgspec.Struct):
    since: float | None = None
    image_id: str | None = None
    batches_only: bool = False
    """Read only the batches of the ledger that is asked, because another replica reads the files."""


class VerifyProblem(msgspec.Struct, frozen=True):
    subject: str
    """One of image/ID, reference/ID, batch/ID and site/NAME."""
    problem: str
    """partial, missing, corrupt, differs, storage_error or unreachable."""
    file_names: list[str] = []
    cause: str | None = None
    """The node that has the problem and, for a storage_error, the error's text, which names the path."""


class VerifyReport(msgspec.Struct):
    site: str
    object_count: int = 0
    batch_count: int = 0
    verified_bytes: int = 0
    evicted_count: int = 0
    problems: list[VerifyProblem] = []


class VerifyProgress(msgspec.Struct, frozen=True):
    """Counts the manifests of the verifications that are running at one ledger."""

    finished_count: int
    total_count: int


class PipelineActivation(msgspec.Struct):
    pipeline_id: str
