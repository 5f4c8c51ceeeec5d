"""An open submission: the declaration of one exposure, and the files that have been uploaded for it.

Invariants:
- A submission has only the files that were uploaded with its tickets, and the sealed files of its exposure.
- No later declaration removes a file name or changes the token.
"""

import msgspec

from polaris_relay.ledger.ingest import keyed_files
from polaris_relay.ledger.ingest.contents import ObjectContents
from polaris_relay.ledger.ingest.pairing import Assignment
from polaris_relay.model.api import DeclaredFile
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.manifest import BatchManifest, Exposure, FileEntry, Provenance, ReferenceSelection
from polaris_relay.model.submissions import complete_provenance, is_same_submission
from polaris_relay.model.unnamed_files import fit_placeholders


class Submission(msgspec.Struct):
    """Also the stored form, at the summit's ledgers and relays."""

    object_key: ObjectKey
    exposure: Exposure
    assignments: dict[str, Assignment]
    """By label. See `keyed_files.get_label`."""
    reference_id: str | None = None
    pipeline_id: str | None = None
    token: bytes | None = None
    files: dict[str, FileKey] = {}
    """By label, the files that a relay has reported or that are sealed. Only a dropped one is removed."""
    reference_selection: ReferenceSelection | None = None
    submission_id: bytes = b""
    declaring_ledger: str | None = None
    """The replica that seals first. A submission inherits it, so that one replica chooses among rivals."""
    was_declared_late: bool = False
    """The deadline had passed at the first declaration, so the wait for a file counts from the last one."""
    abandoned_names: set[str] = set()
    provenance: Provenance | None = None
    file_count: int = 0
    """The expected number of files or, in a keyed image, of detectors. 0 if it is unknown."""
    is_single_host: bool = False
    """Whether each client that got tickets of this submission has every file."""
    counts_only_paired_files: bool = True
    """Whether a keyed image counts only the detectors of its reference, because no larger count is stated."""
    has_program: bool | bytes | msgspec.UnsetType = msgspec.field(
        default=msgspec.UNSET, name="declaration_digest"
    )
    """Release 0.6.0 expects bytes under this name. It then fails, instead of sealing without the program."""
    file_exposures: dict[str, Exposure] = {}
    """By label, for the files of a keyed image that have program terms of their own."""

    def __post_init__(self) -> None:
        self.set_exposure(self.exposure)

    def set_exposure(self, exposure: Exposure) -> None:
        self.exposure, self.has_program = exposure, True if exposure.program else msgspec.UNSET

    @property
    def storage_key(self) -> ObjectKey:
        """The object of the files. It differs from `object_key` for the late files of a rival image."""
        return next((file.object_key for file in self.files.values()), self.object_key)

    @property
    def is_keyed(self) -> bool:
        return self.exposure.key is not None

    def get_label(self, file: FileKey | DeclaredFile) -> str:
        return keyed_files.get_label(file, self.exposure)

    def list_file_exposures(self, files: list[FileKey]) -> list[tuple[FileKey, Exposure]]:
        return [(file, item) for file in files if (item := self.file_exposures.get(self.get_label(file)))]

    def get_provenance(self) -> Provenance:
        return complete_provenance(self.provenance, self.exposure)

    def has_id(self, submission_id: bytes) -> bool:
        """The two IDs differ only in a record of release 0.6.0."""
        return submission_id in (self.submission_id, self.get_provenance().submission_id)

    def extends(self, contents: ObjectContents) -> bool:
        """Whether every sealed file of the object is also a file of this submission."""
        return all(self.files.get(label) == entry.file for label, entry in contents.entries.items())

    def can_inherit(self, contents: ObjectContents) -> bool:
        """Whether `contents` are sealed files of this submission."""
        return is_same_submission(self.get_provenance(), contents.list_provenances()) and all(
            self.files.get(label, entry.file) == entry.file for label, entry in contents.entries.items()
        )

    def create_entries(self, contents: ObjectContents) -> tuple[FileEntry, ...]:
        """Return the entries of the files that `contents` lacks: by name, or as declared if it is keyed."""
        entries = [
            assignment.create_entry(self.files[label])
            for label, assignment in self.assignments.items()
            if label in self.files and label not in contents.entries
        ]
        if not self.is_keyed:
            return tuple(sorted(entries, key=lambda entry: entry.file))
        if len(self.files) < len(self.assignments):
            labels = keyed_files.map_original_labels(self.assignments).items()
            owed = {
                detector: self.assignments[label] for detector, label in labels if label not in self.files
            }
            entries = [
                keyed_files.withhold_substitute(entry, owed[entry.detector])
                if entry.detector in owed
                else entry
                for entry in entries
            ]
        classified = keyed_files.classify_entries([*contents.entries.values(), *entries])
        return tuple(classified)[len(contents.entries) :]

    def list_absent_names(self, contents: ObjectContents) -> frozenset[str]:
        """Return the missing and abandoned files. A keyed image has a placeholder for each such detector."""
        if not self.is_keyed:
            declared_names = contents.absent_names.union(self.assignments)
            return fit_placeholders(declared_names, self.file_count).difference(self.files)
        entries = [*contents.entries.values(), *self.create_entries(contents)]
        counted, file_count = keyed_files.list_counted_labels(entries), self.file_count
        names = contents.absent_names - {file.name for file in self.files.values()}
        if unpaired_count := self._count_new_unpaired_detectors(contents, entries):
            sealed = keyed_files.list_counted_labels(contents.entries.values())
            file_count = len(fit_placeholders(names | sealed, file_count)) + unpaired_count
        return fit_placeholders(names | counted, file_count) - counted

    def _count_new_unpaired_detectors(self, contents: ObjectContents, entries: list[FileEntry]) -> int:
        """Each raises the image's count, so that it fills no placeholder of a detector of the reference.

        An abandoned placeholder is filled, because one with a higher number would be missing again.
        """
        if not self.counts_only_paired_files or contents.abandoned_names:
            return 0
        paired = {item.detector for item in self.assignments.values() if item.reference}
        sealed = keyed_files.map_counted_files(contents.entries.values())
        return len(keyed_files.map_counted_files(entries).keys() - sealed.keys() - paired)

    def awaits_original(self, contents: ObjectContents) -> bool:
        """Whether a detector's unsealed file has arrived before its first declared one."""
        if not self.is_keyed or len(self.files) == len(self.assignments):
            return False
        first_labels = keyed_files.map_original_labels(self.assignments)
        arrived = {self.assignments[label].detector for label in self.files}
        sealed = {self.assignments[label].detector for label in self.files if label in contents.entries}
        return any(first_labels[item] not in self.files for item in first_labels.keys() & (arrived - sealed))

    def list_awaited_names(self, contents: ObjectContents) -> set[str]:
        """Return the files that the next manifest waits for."""
        if self.is_keyed and (self.file_count or contents.is_sealed):
            return set(self.list_absent_names(contents)) - self.abandoned_names
        return self.assignments.keys() - self.files.keys() - self.abandoned_names

    def has_every_file(self, contents: ObjectContents) -> bool:
        """Whether no further file is expected, so that the new ones are sealed without a delay."""
        if not self.is_keyed:
            return len(self.files) == len(self.assignments)
        if contents.missing_names or (self.file_count and not contents.is_sealed):
            return not self.list_absent_names(contents)
        is_attachment = not self.exposure.is_science and not any(
            item.detector for item in self.assignments.values()
        )
        return is_attachment and len(self.files) == len(self.assignments)


def convert_contents(contents: ObjectContents) -> Submission:
    """Return the submission that continues the sealed files of an object."""
    manifest = contents.manifests[0]
    provenance = next(iter(contents.list_provenances()), complete_provenance(None, manifest.exposure))
    sealed = Submission(
        object_key=manifest.object_key,
        exposure=manifest.exposure,
        assignments={label: Assignment.from_entry(entry) for label, entry in contents.entries.items()},
        files={label: entry.file for label, entry in contents.entries.items()},
        submission_id=provenance.submission_id,
        provenance=provenance,
    )
    if isinstance(manifest, BatchManifest):
        sealed.reference_id, sealed.reference_selection = manifest.reference_id, manifest.reference_selection
        sealed.pipeline_id = manifest.pipeline_id
    return sealed


def list_absent_names(contents: ObjectContents, submission: Submission | None) -> tuple[list[str], list[str]]:
    """Return the missing and the abandoned files of an object whose open submission is `submission`."""
    if submission is None:
        return sorted(contents.missing_names), sorted(contents.abandoned_names)
    absent_names = submission.list_absent_names(contents)
    abandoned_names = absent_names & (submission.abandoned_names | contents.abandoned_names)
    return sorted(absent_names - abandoned_names), sorted(abandoned_names)
