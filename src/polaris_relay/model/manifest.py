"""Manifests: the immutable description of an image or reference, or of a later change to it."""

import enum
from typing import TYPE_CHECKING, Annotated, ClassVar, Literal

import msgspec

from polaris_relay.model.camera_clock import UnixTime
from polaris_relay.model.file_origin import FileOrigin, WithheldReason
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.partner import Partner
from polaris_relay.model.programs import ProgramName, ProgramTerms
from polaris_relay.model.records import decode_record
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.withdrawals import Withdrawal

BUILTIN_PIPELINE_ID = "builtin-1"
MAX_FILES_PER_OBJECT = 20_000
_RETRY_S_PER_FILE = 0.003

Label = Annotated[str, msgspec.Meta(max_length=200)]
HeaderNames = Annotated[tuple[Label | None, ...], msgspec.Meta(max_length=16)]
"""The values of the FITS cards that can name a detector, best first."""
HeaderKeywords = Annotated[tuple[Label, ...], msgspec.Meta(max_length=16)]
"""The keyword of each of those cards. Release 0.6.0 stored none."""
Fingerprint = Annotated[bytes, msgspec.Meta(max_length=32)]
"""A digest of a file's size and of samples of its bytes. It is known before the file is hashed."""


class Exposure(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the camera reports about an image or reference as a whole."""

    readout_time: UnixTime
    """Unix time in seconds."""
    field: Label | None = None
    band: Label | None = None
    is_calibration: bool = False
    instrument: Label | None = None
    """The camera's name. None if neither the caller nor `INSTRUME` states one."""
    key: Label | None = None
    """The exposure key that each of the image's files states. Equal keys of one instrument are one image."""
    is_archive_only: bool = False
    """The image is stored without subtraction, alerts or alarms."""
    program: ProgramName | None = None
    """None is public. In a declaration, None means the program of the existing image or of the instrument."""
    program_terms: ProgramTerms | None = None
    """Set by the summit together with `program`. It ignores a declaration's value."""

    @property
    def is_science(self) -> bool:
        """Whether the image is to be subtracted, and so has a deadline."""
        return not (self.is_calibration or self.is_archive_only)

    def has_other_labels(self, other: "Exposure") -> bool:
        """Return whether both exposures state a field, a band or an instrument, and disagree."""
        pairs = (self.field, other.field), (self.band, other.band), (self.instrument, other.instrument)
        return any(label and other_label and label != other_label for label, other_label in pairs)


class Provenance(msgspec.Struct, frozen=True, omit_defaults=True):
    """The part of a declaration that identifies its submission."""

    camera_id: str | None = None
    fingerprints: dict[str, Fingerprint] = {}
    """By file name, also of files that have not arrived."""
    adds_files: bool = False
    """The camera has stated that the files belong to the existing image."""
    is_resubmission: bool = False
    """The declaration had no commit token, so another site may have an earlier one."""
    sidecar_names: tuple[str, ...] = ()
    """The files that are only archived. Two exposures can have equal ones."""
    declared_count: int = 0
    """The number of declared files, including placeholders and files without a fingerprint."""
    submission_id: bytes = b""
    """Empty up to release 0.6.0. See `model.submissions.complete_provenance`."""

    def has_other_files(self, other: "Provenance | None") -> bool:
        """Return whether a file has another fingerprint in `other`."""
        return other is not None and any(
            other.fingerprints.get(name, value) != value for name, value in self.fingerprints.items()
        )

    def has_equal_files(self, other: "Provenance | None") -> bool:
        """An equal science file identifies the exposure. An equal sidecar identifies only itself."""
        if other is None or self.has_other_files(other):
            return False
        names = self.fingerprints.keys() & other.fingerprints.keys()
        return bool(names.difference(self.sidecar_names)) or 0 < len(names) == self.declared_count


class FileEntry(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    file: FileKey
    placement_index: Annotated[int, msgspec.Meta(ge=0)]
    """Input of the placement function. A science file has the index of its reference file."""
    detector: Label | None = None
    """Unique in the object. None for a file that is archived but not processed, such as a JSON sidecar."""
    reference: FileKey | None = None
    header_names: HeaderNames = ()
    origin: FileOrigin | None = None
    archived_detector: Label | None = None
    """Replaces `detector` in a science file that is only archived: a withheld file, or else a version."""
    header_keywords: HeaderKeywords = ()


class DetectorTask(msgspec.Struct, frozen=True, array_like=True, cache_hash=True, omit_defaults=True):
    """Every input of one pipeline run. Equal tasks may share one result."""

    science: FileKey
    reference: FileKey
    detector: str
    pipeline_id: str
    exposure: Exposure
    supplement_key: ObjectKey | None = None
    """Set if the result belongs to a supplementary image, so that no earlier failure is reused."""

    @property
    def image_key(self) -> ObjectKey:
        """The image whose batch waits for the result."""
        return self.supplement_key or self.science.object_key

    @property
    def is_footprint_only(self) -> bool:
        """Whether the file has no reference, so that the task only reads its sky corners."""
        return self.reference == self.science


def create_task(
    entry: FileEntry, pipeline_id: str | None, exposure: Exposure, supplement_key: ObjectKey | None = None
) -> DetectorTask | None:
    """Return the pipeline run for `entry`, or None if it has nothing to subtract."""
    if entry.detector is None or entry.reference is None or pipeline_id is None:
        return None
    return DetectorTask(entry.file, entry.reference, entry.detector, pipeline_id, exposure, supplement_key)


def scale_retry_interval(min_interval_s: float, file_count: int) -> float:
    """Lengthen the interval of a request with `file_count`, so that repeats cost a fixed share of a core."""
    return max(min_interval_s, file_count * _RETRY_S_PER_FILE)


class ReferenceSelection(enum.StrEnum):
    """How an image's reference is chosen."""

    NAMED = "named"
    """The client gave `reference_id`."""
    NEWEST = "newest"
    """The newest reference of the image's field and band."""


class Rulings(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a processing site has decided about stored files of a keyed image, by their digests."""

    reused: tuple[bytes, ...] = ()
    """Withheld, because their pixels differ from those of the file that holds their slot."""
    released: tuple[bytes, ...] = ()
    dismissed: tuple[bytes, ...] = ()
    published: tuple[tuple[bytes, WithheldReason], ...] = ()
    """Withheld, because they may have alerts under another image ID."""
    cleared: tuple[bytes, ...] = ()
    """Sealed as `key_reused` by a summit that lacked the image's first file, with which they agree."""


Entries = Annotated[tuple[FileEntry, ...], msgspec.Meta(max_length=MAX_FILES_PER_OBJECT)]


class _BaseManifest(msgspec.Struct, frozen=True, kw_only=True, tag_field="kind"):
    format_version: Literal[1, 2] = 1
    """2 with a program or a withdrawal, so that release 0.6.0, which would drop them, cannot decode it."""
    sequence: SequenceNumber
    object_key: ObjectKey
    exposure: Exposure
    entries: Entries = ()
    """The files that every site stores for this manifest."""

    def __post_init__(self) -> None:
        if self.exposure.program is not None or getattr(self, "withdrawal", None):
            msgspec.structs.force_setattr(self, "format_version", 2)

    @property
    def object_id(self) -> str:
        return self.object_key.object_id

    @property
    def total_bytes(self) -> int:
        return sum(entry.file.size for entry in self.entries)

    @property
    def batch_entries(self) -> tuple[FileEntry, ...]:
        """The files that this manifest describes. A batch is computed from them."""
        return self.entries


class _BaseBatchManifest(_BaseManifest, frozen=True, kw_only=True):
    reference_id: str | None = None
    """None for a calibration frame, and for an image that no reference matches."""
    pipeline_id: str | None = None
    reference_selection: ReferenceSelection | None = None
    """If set, `reference_id` and the pairing are a prediction, which the proposer checks and may replace."""
    reference_problem: str | None = None
    """Why the proposer could not use `reference_id` or, if files pair with it, a warning for each of them."""
    partner: Partner | None = None
    """The site that first proposes the image's batch. None means the standby site."""
    incarnations: tuple[bytes, ...] | msgspec.UnsetType = msgspec.UNSET
    """The summit processes that the image's token names. They started before any vote on the ID.

    An image that the summit derives from another copies them from that image's committed manifest.
    """
    reference_exposure: Exposure | msgspec.UnsetType = msgspec.UNSET
    """Set by the proposer if the reference has a program, because cutouts show the reference's pixels."""

    def list_tasks(self) -> list[DetectorTask]:
        key = self.object_key if isinstance(self, SupplementaryManifest) else None
        tasks = (create_task(entry, self.pipeline_id, self.exposure, key) for entry in self.batch_entries)
        return [task for task in tasks if task is not None]

    def list_footprint_tasks(self) -> list[DetectorTask]:
        """Return a task for each skipped detector, with the science file as its own reference.

        A relay of release 0.6.0 subtracts it with the built-in pipeline, and its result has no footprint.
        """
        key = self.object_key if isinstance(self, SupplementaryManifest) else None
        return [
            DetectorTask(entry.file, entry.file, entry.detector, BUILTIN_PIPELINE_ID, self.exposure, key)
            for entry in self.batch_entries
            if entry.detector is not None and entry.reference is None and self.exposure.is_science
        ]

    def list_required_tasks(self) -> list[DetectorTask]:
        """Return the tasks for whose results the batch waits."""
        return self.list_tasks() + self.list_footprint_tasks()


class ImageManifest(_BaseBatchManifest, frozen=True, kw_only=True, tag="image"):
    """The files from which an image's batch is computed. A resubmission to an emptied summit is another."""

    missing_files: tuple[str, ...] = ()
    """Declared files that had not arrived when this manifest was sealed. See also `model.unnamed_files`."""
    abandoned_files: tuple[str, ...] = ()
    """Missing files that the camera has given up. The image can be saved without them."""
    provenance: Provenance | None = None
    absent_detectors: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    """Set by the proposer of a keyed or resubmitted image: the reference's detectors without a file."""
    parent_image_id: ClassVar[None] = None


class LateFilesManifest(_BaseManifest, frozen=True, kw_only=True, tag="late_files"):
    """Files that arrived or were abandoned after an ImageManifest. The fields mean the same as there."""

    missing_files: tuple[str, ...] = ()
    abandoned_files: tuple[str, ...] = ()
    provenance: Provenance | None = None
    replaced_sequences: tuple[SequenceNumber, ...] | msgspec.UnsetType = msgspec.UNSET
    """Manifests with a file that was lost and then abandoned. `entries` has all their other files."""
    rulings: Rulings | msgspec.UnsetType = msgspec.UNSET
    is_supplement: bool = True
    """Identifies this kind in the stored form."""


class SupplementaryManifest(_BaseBatchManifest, frozen=True, kw_only=True, tag="supplementary_image"):
    """An image whose batch holds alerts that the batch of its parent lacks. It has no `entries`.

    A rival image has this form too. See `ledger.supplements.rivals`.
    """

    parent_image_id: str
    """The ID under which the files are stored. `model.rival_ids.get_supplemented_id` is for users."""
    parent_entries: Entries
    """The parent's files that this image processes."""
    retried_extensions: dict[str, tuple[str, ...]] = {}
    """By detector, the only extensions that this image publishes. The others have their alerts."""
    absent_detectors: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    """Of a rival image: the declared files that had not arrived."""
    withdrawal: Withdrawal | msgspec.UnsetType = msgspec.UNSET
    """With `parent_entries`, this image supersedes the withdrawn ones. Without any, it only retracts them."""
    exposure_index: int | msgspec.UnsetType = msgspec.UNSET
    """Counts the exposures that share the parent's key and this readout time. The first has none."""

    @property
    def batch_entries(self) -> tuple[FileEntry, ...]:
        return self.parent_entries


class ReferenceManifest(_BaseManifest, frozen=True, kw_only=True, tag="reference"):
    preceding_images: SequenceSet = EMPTY_SEQUENCES
    """The images that had no batch yet when this reference was sealed. They keep their reference."""
    replaced_ids: tuple[str, ...] | None = None
    """The references of the same field and band that precede this one. None before release 0.6.0."""
    provenance: Provenance | None = None


class RetirementManifest(_BaseManifest, frozen=True, kw_only=True, tag="retirement"):
    """Withdraws a reference. It has no `entries`."""

    is_supplement: bool = True
    """Identifies this kind in the stored form."""


BatchManifest = ImageManifest | SupplementaryManifest
"""The kinds that yield a batch."""
SubmittedManifest = ImageManifest | LateFilesManifest | ReferenceManifest
"""The kinds whose files a client has submitted."""
AmendingManifest = LateFilesManifest | RetirementManifest
"""The kinds that change an object which another manifest describes."""
Manifest = BatchManifest | AmendingManifest | ReferenceManifest


def get_parent_id(manifest: Manifest) -> str | None:
    return manifest.parent_image_id if isinstance(manifest, SupplementaryManifest) else None


def get_withdrawal(manifest: Manifest) -> Withdrawal | None:
    return (manifest.withdrawal or None) if isinstance(manifest, SupplementaryManifest) else None


def get_exposure_index(manifest: Manifest) -> int:
    return (manifest.exposure_index or 0) if isinstance(manifest, SupplementaryManifest) else 0


class ManifestRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Reads a manifest of any kind and release. Before release 0.5 they had no tag, and these fields."""

    format_version: Literal[1, 2] = 1
    sequence: SequenceNumber
    object_key: ObjectKey
    exposure: Exposure
    entries: Entries
    missing_files: tuple[str, ...] = ()
    abandoned_files: tuple[str, ...] = ()
    reference_id: str | None = None
    pipeline_id: str | None = None
    is_supplement: bool = False
    reference_selection: ReferenceSelection | None = None
    reference_problem: str | None = None
    preceding_images: SequenceSet = EMPTY_SEQUENCES
    replaced_ids: tuple[str, ...] | None = None
    parent_image_id: str | None = None
    parent_entries: Entries = ()
    retried_extensions: dict[str, tuple[str, ...]] = {}
    partner: Partner | None = None
    incarnations: tuple[bytes, ...] | msgspec.UnsetType = msgspec.UNSET
    reference_exposure: Exposure | msgspec.UnsetType = msgspec.UNSET
    provenance: Provenance | None = None
    absent_detectors: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    replaced_sequences: tuple[SequenceNumber, ...] | msgspec.UnsetType = msgspec.UNSET
    rulings: Rulings | msgspec.UnsetType = msgspec.UNSET
    withdrawal: Withdrawal | msgspec.UnsetType = msgspec.UNSET
    exposure_index: int | msgspec.UnsetType = msgspec.UNSET


def convert_record(record: ManifestRecord | Manifest) -> Manifest:
    """Return the manifest that `record` encodes. Every stored or received manifest passes through here."""
    if not isinstance(record, ManifestRecord):
        return record
    kind: type[Manifest]
    if record.object_key.kind is ObjectKind.REFERENCE:
        kind = RetirementManifest if record.is_supplement else ReferenceManifest
    elif record.parent_image_id is not None:
        kind = SupplementaryManifest
    else:
        kind = LateFilesManifest if record.is_supplement else ImageManifest
    return kind(**{name: getattr(record, name) for name in kind.__struct_fields__})


def decode_manifest(data: bytes) -> Manifest:
    """Decode the `encode_record` form of a manifest. Raises CorruptDataError."""
    return convert_record(decode_record(data, ManifestRecord))


# msgspec cannot decode a union without its tag. A struct therefore declares a manifest with one of these
# types, which decode as a ManifestRecord, and its `__post_init__` applies `convert_record`.
if TYPE_CHECKING:
    DecodedManifest = Manifest
    DecodedBatchManifest = BatchManifest
else:
    DecodedManifest = DecodedBatchManifest = ManifestRecord
