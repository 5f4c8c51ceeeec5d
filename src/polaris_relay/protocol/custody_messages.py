"""Messages of custody transfer (relay to relay) and reconciliation (relays and ledgers)."""

import enum
from collections.abc import Iterable
from typing import Annotated, Self

import msgspec

from polaris_relay.model.api import DiskHistory, LinkStatus
from polaris_relay.model.batch import DetectorResult
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey, ObjectKey
from polaris_relay.model.manifest import DecodedManifest, DetectorTask, Exposure, convert_record
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import NO_CLAIMS, Share, ShareClaims, ShareRule, StorageFault
from polaris_relay.model.supplements import Comparison
from polaris_relay.protocol.network import Message, Priority

MAX_MANIFESTS_PER_REQUEST = 128


class Urgency(enum.IntEnum):
    """Order of file transfers, disk writes and pipeline runs. Ties go to the oldest readout."""

    FRESH = 0
    UNPROCESSED = 1
    """An image past its deadline that is unsaved or has no batch."""
    REFERENCE = 2
    """A reference, or an image whose files a supplementary image needs."""
    BACKLOG = 3
    """Among the other objects that a site lacks, those with the fewest copies."""
    REFILL = 4

    @property
    def priority(self) -> Priority:
        return Priority.FRESH if self is Urgency.FRESH else Priority.BULK

    @property
    def request_priority(self) -> Priority:
        """Class of the messages that list such files. CONTROL ones are sent four times, ahead of alerts."""
        return Priority.CONTROL if self <= Urgency.REFERENCE else Priority.BULK


class Forwarding(msgspec.Struct, frozen=True, array_like=True):
    """Tells the receiver of a newly ingested file to pass it on and to process it, without a ledger."""

    placement_index: Annotated[int, msgspec.Meta(ge=0)]
    task: DetectorTask | None
    instrument: str = ""


class Chunk(msgspec.Struct, frozen=True, array_like=True):
    """Header of a run of blocks of one file."""

    file: FileKey
    start_block: int
    stop_block: int
    urgency: Urgency
    age_s: float
    forwarding: Forwarding | None = None

    def __post_init__(self) -> None:
        if not 0 <= self.start_block < self.stop_block <= self.file.block_count:
            raise InvalidInputError(
                f"chunk is outside {self.file}: start_block={self.start_block} stop_block={self.stop_block}"
            )

    @property
    def blocks(self) -> RangeSet:
        return RangeSet.from_range(self.start_block, self.stop_block)

    @property
    def offset(self) -> int:
        return self.start_block * BLOCK_BYTES

    @property
    def size(self) -> int:
        return min(self.stop_block * BLOCK_BYTES, self.file.size) - self.offset


class ChunkData(msgspec.Struct, frozen=True):
    block_digests: bytes
    """Concatenated digests of the blocks of `payload`. See `protocol.block_digests`."""
    payload: bytes | bytearray | memoryview
    """Never modified once it is here. A holder may keep it, or a slice, for any time and in any thread."""


class Refusal(enum.StrEnum):
    DEPLETED_STORAGE = "depleted_storage"
    CHECKSUM_MISMATCH = "checksum_mismatch"
    STORAGE_FAILURE = "storage_failure"


class FileCustody(msgspec.Struct, frozen=True, array_like=True):
    """Which blocks of a file a relay holds, verified. All blocks means that the file digest matched too."""

    file: FileKey
    blocks: RangeSet
    is_durable: bool = True
    """False for a file in the transit cache: it is forwarded and processed, and never counts as a copy."""
    refusal: Refusal | None = None

    @property
    def is_complete(self) -> bool:
        return self.blocks.boundaries == (0, self.file.block_count)


class CustodyQuery(Message, frozen=True):
    """Relay to relay: asks for a CustodySignal on `files`, so that only missing blocks are sent."""

    query_id: int
    files: list[FileKey]
    accepts_transit: bool
    """Whether a copy in the transit cache satisfies the sender."""
    priority: Priority = Priority.CONTROL
    """Class of this message and of its answer."""


class CustodySignal(Message, frozen=True):
    """Relay to relay: sent after the blocks and their record are synced."""

    files: list[FileCustody]
    query_id: int | None = None


class FileRequest(Message, frozen=True):
    """To a relay: send each listed file that you hold to the relay that it is listed under."""

    files_by_target: dict[str, list[FileKey]]
    urgency: Urgency
    age_s: float
    instrument: str = ""


class SlowUpload(msgspec.Struct, frozen=True, array_like=True):
    """An image of which a summit relay is still taking files in the second half of its deadline, or later."""

    readout_time: float
    object_key: ObjectKey
    instrument: str | None


class RelayReport(Message, frozen=True, kw_only=True):
    """Relay to its ledgers, periodically and on change: everything that the relay holds now."""

    incarnation: bytes
    version: int
    manifests: SequenceSet
    free_bytes: int
    capacity_bytes: int
    pipeline_ids: list[str]
    claims: ShareClaims = NO_CLAIMS
    layout: tuple[str, ...] = ()
    """The relays that take files, by this relay's configuration."""
    nonces: tuple[int, ...] = ()
    """The nonce of each ledger's last ReportRequest."""
    faults: tuple[StorageFault, ...] = ()
    is_overloaded: bool = False
    """The relay's event loop is short of CPU time."""
    slow_uploads: tuple[SlowUpload, ...] = ()
    """The oldest one of each instrument."""
    is_base: bool = False
    """Asks for a BaseAcknowledgement (protocol.report_changes)."""


class ReportRequest(Message, frozen=True):
    """Ledger to relay: send a report that echoes `nonce`, which shows that it was not delayed."""

    nonce: int


class RelayTelemetry(Message, frozen=True):
    """Relay to its ledger, for status and metrics only."""

    links: list[LinkStatus]
    counters: dict[str, int]
    pipeline_errors: dict[str, str] = msgspec.field(default_factory=dict)
    disk_history: DiskHistory | None = None


class FilesStored(Message, frozen=True):
    """Relay to its ledger: these files have just become complete and durable."""

    files: list[FileKey]


class ShareQuery(Message, frozen=True):
    """Ledger to relay: store `manifest`, and confirm which of its files you hold (your share)."""

    query_id: int
    manifest: DecodedManifest
    acknowledged: tuple[bytes, int]
    """Incarnation and version of the ledger's newest RelayReport. Another incarnation ignores the query."""
    verify: bool = False
    """Read the files from disk again, and quarantine those that fail their digest."""
    absent_relays: tuple[str, ...] = ()
    """Relays that are not answering. Their files may be a part of this relay's share."""
    needs_reply: bool = True
    """If False, the query is sent once, and one RelayReport follows all such queries that end together."""
    accepts_other_shares: bool = False
    """Whether the ledger reads `ShareReply.other_shares`. One of release 0.6.0 does not."""

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "manifest", convert_record(self.manifest))


class ShareReply(Message, frozen=True):
    query_id: int
    held: list[int]
    """Indexes into the manifest's entries."""
    corrupt: list[int]
    report: RelayReport
    """The relay's state just after it confirmed the share."""
    faults: tuple[StorageFault, ...] = ()
    missing: tuple[int, ...] = ()
    lost: tuple[int, ...] = ()
    other_shares: dict[int, Share] = msgspec.field(default_factory=dict)
    """By query ID, the answers that were ready at the same time. A report can be far larger than they are."""

    @classmethod
    def from_share(cls, query_id: int, share: Share, report: RelayReport) -> "ShareReply":
        return cls(query_id, share.held, share.corrupt, report, share.faults, share.missing, share.lost)


class ReportChanges(Message, frozen=True):
    """Relay to ledger, in place of `message`. Its report has no manifests and no claims.

    The other fields are their differences from the report `base_version`, by `SequenceSet.list_changes`.
    """

    message: RelayReport | ShareReply
    base_version: int
    manifests: dict[int, RangeSet]
    by_rule: list[tuple[int | ShareRule, dict[int, RangeSet]]]
    """Every rule of the claims. An integer is an index into those of the base."""
    itemized: dict[SequenceNumber, RangeSet] | None
    """None if it is unchanged."""
    empty: dict[int, RangeSet]
    evicted: dict[int, RangeSet]


class BaseAcknowledgement(Message, frozen=True):
    """Ledger to relay: ReportChanges may refer to this report, or with version 0 to none."""

    incarnation: bytes
    version: int

    @property
    def is_heartbeat(self) -> bool:
        return True


class ReleaseFiles(Message, frozen=True):
    """Ledger to relay: delete `files`, of which verified copies exist elsewhere."""

    files: list[FileKey]
    query_id: int
    """The relay obeys only if this is still its latest ShareQuery for the object."""
    is_eviction: bool = False
    """The copies are at other sites. The relay records the manifest as evicted."""


class EvictionNotice(Message, frozen=True):
    """Ledger to relay: record these manifests as evicted. Their files are deleted by other means."""

    sequences: SequenceSet


class ImageResolved(Message, frozen=True):
    """Ledger to its relays: the image has a batch, so its files are no longer urgent."""

    object_key: ObjectKey


class ProcessRequest(Message, frozen=True):
    """Ledger to its relays: run, or repeat the result of, each task whose science file you hold or get."""

    tasks: list[DetectorTask]
    age_s: float


_MAX_RESULTS_BYTES = 32 * 1024**2


class ProcessResults(Message, frozen=True):
    """Relay to its ledger. Results can arrive before the manifest does."""

    results: list[tuple[DetectorTask, DetectorResult]]

    @classmethod
    def create_messages(cls, results: Iterable[tuple[DetectorTask, DetectorResult]]) -> list[Self]:
        """Split `results`, whose extra fields could exceed the size of one message."""
        messages: list[Self] = []
        size_bytes = 0
        for task, result in results:
            size_bytes += result.size_bytes
            if not messages or size_bytes > _MAX_RESULTS_BYTES:
                messages.append(cls([]))
                size_bytes = result.size_bytes
            messages[-1].results.append((task, result))
        return messages


class Inventory(msgspec.Struct, frozen=True, omit_defaults=True):
    """Everything that one site holds."""

    manifests: SequenceSet = EMPTY_SEQUENCES
    receipts: SequenceSet = EMPTY_SEQUENCES
    """The site durably holds the manifest and every file, on relays that are answering."""
    unavailable: SequenceSet = EMPTY_SEQUENCES
    """Held when last seen, partly on a relay that is not answering."""
    evicted: SequenceSet = EMPTY_SEQUENCES
    distributed: SequenceSet = EMPTY_SEQUENCES
    """References that both processing sites have held at some time, or the standby site during an outage."""
    pipeline_ids: tuple[str, ...] = ()
    pipeline_activation: tuple[float, str] | None = None
    """`PipelineSelector.activation`."""
    has_all_relays: bool = False
    """Every relay answers, except those that the site has given up."""
    is_full: bool = False
    """The site has no space for bulk files, so it cannot pass them on."""
    references: SequenceSet = EMPTY_SEQUENCES
    """The manifests that add or retire a reference."""
    has_reference_history: bool = False
    """The ledger knows every distributed reference."""
    has_stored_history: bool = False
    """From the source site: it has the reference history, unless its disks were rolled back."""
    lost_references: SequenceSet = EMPTY_SEQUENCES
    """From the source site: references that it had seen distributed before it lost its disks."""
    under_replicated: SequenceSet = EMPTY_SEQUENCES
    """New references that still wait for the second copy of a file, or for their order."""
    lost: SequenceSet = EMPTY_SEQUENCES
    """Objects that lack a file which the site has searched for at every neighbor."""
    duplicated: SequenceSet = EMPTY_SEQUENCES
    """Each file is on two hosts of the site, or in its object store."""
    duplicating: SequenceSet = EMPTY_SEQUENCES
    """Objects of which the site is about to make a second copy."""
    absent_relays: tuple[str, ...] = ()
    in_object_store: SequenceSet = EMPTY_SEQUENCES
    offloaded: SequenceSet = EMPTY_SEQUENCES
    """Objects with a receipt, of which some file is only in the object store."""
    bucket_id: str | None = None
    """The bucket that `in_object_store` describes."""
    failed_reads: SequenceSet = EMPTY_SEQUENCES
    """Objects that a restarted relay of the site must read again. See `ledger.failed_reads`."""
    forgotten_reads: dict[str, SequenceSet] = {}
    """By site, the `failed_reads` of its earlier ledger processes that the current one has not listed."""
    is_rebuilding: bool = False
    """Whether `manifests` may lack some that the site had before the ledger started."""
    unsealed: tuple[Exposure, ...] = ()
    """At the summit: of each program, the earliest science image that is declared and not sealed."""


class ScrubProgress(msgspec.Struct, frozen=True, array_like=True):
    object_count: int
    """Counts the objects that the site's running ledgers have scrubbed, so the higher value is the newer."""
    last_sequence: SequenceNumber


class InventoryUpdate(Message, frozen=True):
    """Ledger to ledger, periodically and on change."""

    incarnation: bytes
    version: int
    inventory: Inventory | None
    """Omitted when the receiver has acknowledged `version`."""
    acknowledged: tuple[bytes, int] | None
    """Incarnation and version of the receiver's inventory that the sender holds."""
    base_version: int = 0
    """The update applies to this version or any later one. Version 0 is the empty inventory."""
    changed_epochs: tuple[int, ...] = ()
    """With a `base_version`, the sets of `inventory` replace only these epochs."""
    scrub_progress: ScrubProgress | None = None
    """Sent only to the replicas of the sender's site."""
    lag_s: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    """The time for which the sender's events wait."""

    @property
    def is_heartbeat(self) -> bool:
        return self.inventory is None


class InventoryAcknowledgement(Message, frozen=True):
    """Ledger to ledger, in place of `InventoryUpdate.acknowledged` from a replica that sends no updates."""

    acknowledged: tuple[bytes, int] | None

    @property
    def is_heartbeat(self) -> bool:
        return True


class ManifestListRequest(Message, frozen=True):
    """Primary ledger to a relay of the standby site, while the ledgers of that site are silent."""

    request_time: float
    """On the sender's monotonic clock."""


class ManifestList(Message, frozen=True):
    request_time: float
    manifests: SequenceSet


class ManifestRequest(Message, frozen=True):
    """Ledger to a ledger or a relay that has listed the manifests."""

    sequences: SequenceSet


class ManifestDelivery(Message, frozen=True):
    manifest: DecodedManifest
    age_s: float | None = None
    """None when the sender has no monotonic age, as after a restart."""

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "manifest", convert_record(self.manifest))


class FilesLost(Message, frozen=True):
    """Summit to standby to primary ledger, and on to their relays: do not delay the batch for these files."""

    sequence: SequenceNumber
    files: list[FileKey]


class VerificationRequest(Message, frozen=True):
    """Ledger to ledger, before an eviction: read your copies from disk again."""

    request_id: int
    sequences: SequenceSet


class VerificationReply(Message, frozen=True):
    request_id: int
    verified: SequenceSet


ORPHAN_QUERY_TIMEOUT_S = 5.0


class OrphanQuery(Message, frozen=True):
    """Relay to every ledger of the cluster: which of these files belong to no manifest or submission?"""

    query_id: int
    files: list[FileKey]
    needs_space: bool = True
    """Otherwise the files of an object without any manifest stay, because they may be all that is left."""


class OrphanReply(Message, frozen=True):
    """A ledger that may lack a manifest or a submission of its site sends no reply."""

    query_id: int
    files: list[FileKey]
    dead_ledgers: tuple[str, ...] = ()
    """The sender's siblings that have been down for `relay_replacement_timeout_s`."""


class DiskQuery(Message, frozen=True):
    """A relay whose disk does not answer asks a sibling whether it can take over."""


class DiskReply(Message, frozen=True):
    """The sender has completed a write that it started after the DiskQuery."""


class ComparisonRequest(Message, frozen=True):
    """Asks the relay that holds `version` to compare its pixels with those of `original`."""

    original: FileKey
    version: FileKey


class ComparisonReply(Message, frozen=True):
    original: FileKey
    version: FileKey
    comparison: Comparison
