"""What an audit observes, beyond the RunRecord of a scenario. Times are seconds since the run started."""

from typing import Literal

import msgspec

from polaris_relay.model.batch import DetectorStatus
from polaris_relay.testbed.audit.schedule import Fault
from polaris_relay.testbed.audit.workload import ImagePlan
from polaris_relay.testbed.scenario.record import RunRecord


class InjectedFault(msgspec.Struct, frozen=True):
    fault: Fault
    start_s: float
    stop_s: float


class SummitLoss(msgspec.Struct):
    """While a summit ledger has not recovered from an old or empty disk, no operator may attest it."""

    ledger: str
    restart_s: float
    recovery_s: float | None = None


class CopyReport(msgspec.Struct, frozen=True):
    """A reply that claims copies of an image, and what was on disk when it arrived."""

    claim: Literal["ingested", "saved", "held"]
    image_id: str
    site: str
    """The site that replied."""
    time_s: float
    holders: list[str]
    """The sites that had the camera's bytes. For "held", only `site` is inspected."""
    is_evicted_after_request: bool = False
    """Whether `site` had the bytes until an eviction between the status request and their comparison."""


class ReferenceRecord(msgspec.Struct):
    field: str
    submitted_s: float
    confirmed_s: float | None = None
    verified_sites: list[str] = []


class SubmissionRecord(msgspec.Struct):
    """What the camera declared and did for one image."""

    plan: ImagePlan
    detectors: list[str]
    ready_s: float
    """From this time on, the camera offered every file that it did not abandon."""
    abandoned_detectors: list[str] = []
    conflict_count: int = 0
    """Cameras that were told that the image ID has other bytes."""
    acknowledged_cameras: list[int] = []
    """Of two cameras with one ID, those that were told that their exposure is saved or published."""
    published_cameras: dict[str, int | None] = {}
    """For that ID and each of its rival images, the camera whose files the batch has. None for a mixture."""
    punctual_detectors: list[str] = []
    """Those whose files were on the summit's disks after half of the deadline, if the image was not held."""
    reprocess_s: float | None = None
    """When the operator asked for the alerts that a batch named as failed."""
    wrong_fetched_files: list[str] = []
    """Names that `polaris fetch` omitted, added, or wrote with other bytes than the camera's."""


class BatchRecord(msgspec.Struct):
    """A batch as a subscriber received it, and as the ledgers store it at the end of the run."""

    digest: str
    parent_image_id: str | None
    reference_id: str | None
    sites: list[str]
    """The sites at which every living ledger has exactly this batch."""
    correct_detectors: list[str]
    """Subtracted detectors whose alerts equal a separate pipeline run on the camera's own files."""
    wrong_detectors: list[str] = []
    """Subtracted detectors whose alerts differ from that run."""
    problems: dict[str, DetectorStatus] = {}
    """The detectors for which the envelope names a reason instead of alerts."""


class NodeRecord(msgspec.Struct):
    restart_count: int
    """Exits that the audit did not request."""
    fatal_messages: list[str]
    """Log lines of level CRITICAL."""


class FeedRecord(msgspec.Struct):
    """Each file is its image ID, its name and its digest."""

    expected_files: set[str] = set()
    contested_files: set[str] = set()
    """Of two cameras with one image ID. Only those of a published exposure are also expected."""
    listed_files: dict[str, set[str]] = {}
    """By site."""
    errors: list[str] = []


class MemberDelivery(msgspec.Struct, frozen=True):
    image_id: str
    digest: str
    withdrawn_image_id: str | None = None


class WithdrawalRecord(msgspec.Struct):
    supersedes: bool
    requested_s: float
    confirmed_s: float | None = None


class StandingAnswer(msgspec.Struct, frozen=True):
    """What a complete reply says about the first batch of an image."""

    route: str
    image_id: str
    start_s: float
    end_s: float
    is_standing: bool
    replacement_count: int | None = None
    """None if the route shows no replacement."""


class ProgramRecord(msgspec.Struct):
    """The images of the private program."""

    withdrawal_counts: dict[str, int] = {}
    """By submitted image, 1 if the operators withdraw or supersede it, and otherwise 0."""
    unfinished_ids: set[str] = set()
    errors: list[str] = []
    deliveries: dict[str, list[MemberDelivery]] = {}
    """By the site of the member's gateways."""
    batch_digests: dict[str, set[str]] = {}
    """By image ID, of the bytes that the member has fetched during the run."""
    stored_digests: dict[str, dict[str, str]] = {}
    """By site and image ID, at the end of the run."""
    answered_routes: set[str] = set()
    """Those that have shown a private image to the member."""
    disclosures: list[str] = []
    withdrawals: dict[str, WithdrawalRecord] = {}
    answers: list[StandingAnswer] = []
    history_count: int = 0
    """The histories that were compared with a search and a listing."""
    wrong_answers: list[str] = []
    """Light curves and histories that contradict other replies of their gateway."""


class AuditRecord(msgspec.Struct):
    run: RunRecord
    faults: list[InjectedFault] = []
    summit_losses: list[SummitLoss] = []
    attestation_times_s: list[float] = []
    bucket_fault_counts: dict[str, int] = {}
    submissions: dict[str, SubmissionRecord] = {}
    ingest_errors: list[str] = []
    slow_subscribers: list[str] = []
    """Names of the subscribers that do not keep up on purpose."""
    costly_request_counts: dict[str, int] = {}
    """By HTTP status or error."""
    copy_reports: list[CopyReport] = []
    lost_files: list[str] = []
    """Files of saved images that no disk had after the loss of one host at every site."""
    references: dict[str, ReferenceRecord] = {}
    batches: dict[str, BatchRecord] = {}
    nodes: dict[str, NodeRecord] = {}
    feeds: FeedRecord = msgspec.field(default_factory=FeedRecord)
    program: ProgramRecord = msgspec.field(default_factory=ProgramRecord)
