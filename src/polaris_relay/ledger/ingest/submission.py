"""Submissions: the declaration of one exposure, and the files that have been uploaded for it.

Invariants:
- A submission has only the files that were uploaded with its tickets, and those that it inherited when it was
  created. Its ID covers the inherited files, so a ticket never applies to a submission that inherited others.
- A later declaration gets the tickets or the files of an earlier submission only if its provenance continues
  that of the submission, or if its client has every file. Such a client compares the inherited digests,
  which every plan lists, with its own files before it uploads.
- No later declaration removes a file name or changes the token. One adds a name only if it fills a
  placeholder, sets `adds_files`, or has every file of the sealed image with equal content.
"""

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from polaris_relay.ledger.ingest.contents import ObjectContents, is_retake
from polaris_relay.ledger.ingest.pairing import Assignment
from polaris_relay.model.api import Declaration
from polaris_relay.model.errors import ConflictError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import BatchManifest, Exposure, Provenance, ReferenceSelection
from polaris_relay.model.unnamed_files import fit_placeholders

_ID_BYTES = 16


class Submission(msgspec.Struct):
    """Also the stored form, at the summit's ledgers and relays."""

    object_key: ObjectKey
    exposure: Exposure
    assignments: dict[str, Assignment]
    """By file name."""
    reference_id: str | None = None
    pipeline_id: str | None = None
    token: bytes | None = None
    files: dict[str, FileKey] = {}
    """By name, the files that a relay has reported or that are inherited. Only a dropped one is removed."""
    reference_selection: ReferenceSelection | None = None
    submission_id: bytes = b""
    declaration_digest: bytes = b""
    """Of the declaration that created the submission."""
    declaring_ledger: str | None = None
    """The replica that seals first. A submission inherits it, so that one replica chooses among rivals."""
    was_declared_late: bool = False
    """The deadline had passed at the first declaration, so the wait for a file counts from the last one."""
    abandoned_names: set[str] = set()
    provenance: Provenance | None = None
    file_count: int = 0
    """`Declaration.file_count`, or 0."""
    is_single_host: bool = False
    """Whether each client that got tickets of this submission has every file."""

    @property
    def storage_key(self) -> ObjectKey:
        """The object of the files. It differs from `object_key` for the late files of a rival image."""
        return next((file.object_key for file in self.files.values()), self.object_key)

    def extends(self, contents: ObjectContents) -> bool:
        """Whether every sealed file of the object is also a file of this submission."""
        return all(self.files.get(name) == entry.file for name, entry in contents.entries.items())

    def is_same_exposure(self, other: "Submission") -> bool:
        """Whether the declarations allow the files of both submissions to form one image."""
        provenance, earlier = self.provenance, other.provenance
        return (
            provenance is not None
            and earlier is not None
            and (provenance == earlier or provenance.continues(earlier))
            and not is_retake(provenance, self.exposure, earlier, other.exposure)
            and all(other.files.get(name, file) == file for name, file in self.files.items())
        )

    def list_declared_names(self, contents: ObjectContents) -> frozenset[str]:
        return fit_placeholders(contents.absent_names.union(self.assignments), self.file_count)


def get_provenance(declaration: Declaration, *, is_subset: bool) -> Provenance:
    """`is_subset` means that the declaration may lack some of the object's files."""
    fingerprints = {file.name: file.fingerprint for file in declaration.files if file.fingerprint}
    is_resubmission = is_subset and declaration.token is None
    return Provenance(
        declaration.camera_id,
        fingerprints,
        declaration.adds_files,
        is_resubmission,
        sidecar_names=tuple(sorted(file.name for file in declaration.files if not file.is_image)),
        declared_count=max(len(declaration.files), declaration.file_count or 0),
    )


def compute_declaration_digest(declaration: Declaration, *, has_readout_time: bool = False) -> bytes:
    """Cover the fields that are the same in each repetition of `declaration`, and at each readout host.

    Hosts' clocks differ, so the readout time counts only with `has_readout_time`, or if nothing else
    distinguishes two cameras.
    """
    is_identified = declaration.camera_id or all(file.fingerprint for file in declaration.files)
    exposure = declaration.exposure
    if is_identified and not has_readout_time:
        exposure = replace(exposure, readout_time=0)
    fields = (declaration.camera_id, exposure, declaration.files, declaration.reference_id)
    return blake3(msgspec.msgpack.encode(fields)).digest(_ID_BYTES)


def derive_submission(earlier: Submission, declaration_digest: bytes) -> Submission:
    """Return a submission that inherits everything from `earlier`. Every replica derives the same ID."""
    identity = msgspec.msgpack.encode((declaration_digest, sorted(earlier.files.values())))
    return replace(
        earlier,
        submission_id=blake3(identity).digest(_ID_BYTES),
        declaration_digest=declaration_digest,
        is_single_host=True,
        assignments=earlier.assignments.copy(),
        files=earlier.files.copy(),
        abandoned_names=earlier.abandoned_names.copy(),
    )


def convert_contents(contents: ObjectContents) -> Submission:
    """Return the submission that continues the sealed files of an object."""
    manifest = contents.manifests[0]
    sealed = Submission(
        object_key=manifest.object_key,
        exposure=manifest.exposure,
        assignments={name: Assignment.from_entry(entry) for name, entry in contents.entries.items()},
        files={name: entry.file for name, entry in contents.entries.items()},
        provenance=contents.provenance,
    )
    if isinstance(manifest, BatchManifest):
        sealed.reference_id, sealed.reference_selection = manifest.reference_id, manifest.reference_selection
        sealed.pipeline_id = manifest.pipeline_id
    return derive_submission(sealed, b"")


def list_absent_names(contents: ObjectContents, submission: Submission | None) -> tuple[list[str], list[str]]:
    """Return the missing and the abandoned files of an object whose open submission is `submission`."""
    if submission is None:
        return sorted(contents.missing_names), sorted(contents.abandoned_names)
    absent_names = submission.list_declared_names(contents).difference(submission.files)
    abandoned_names = absent_names & (submission.abandoned_names | contents.abandoned_names)
    return sorted(absent_names - abandoned_names), sorted(abandoned_names)


def _is_verified_superset(declaration: Declaration, contents: ObjectContents) -> bool:
    """Return whether `declaration` has every file of a sealed image, and otherwise only new detectors.

    One science file must have an equal fingerprint, because two exposures can have equal sidecars.
    """
    key, provenance = declaration.object_key, contents.provenance
    if key.kind is not ObjectKind.IMAGE or provenance is None or contents.is_contested:
        return False
    files = {file.name: file for file in declaration.files}
    if fit_placeholders(contents.absent_names.union(contents.entries, files)) != files.keys():
        return False
    fingerprints = get_provenance(declaration, is_subset=False).fingerprints
    compared_names = fingerprints.keys() & provenance.fingerprints.keys()
    if any(fingerprints[name] != provenance.fingerprints[name] for name in compared_names):
        return False
    # Only a single host compares the digests of the files that have no recorded fingerprint.
    if not declaration.is_single_host and not compared_names >= contents.entries.keys():
        return False
    science_entries = [entry for entry in contents.entries.values() if entry.detector]
    detectors = {entry.detector for entry in science_entries}
    headers = {entry.header_names for entry in science_entries if entry.detector != entry.file.name}
    repeats_detector = any(
        file.detector in detectors or (any(file.header_names) and file.header_names in headers)
        for name, file in files.items()
        if file.is_image and name not in contents.entries
    )
    return not repeats_detector and any(entry.file.name in compared_names for entry in science_entries)


def check_repetition(declaration: Declaration, earlier: Submission, contents: ObjectContents) -> None:
    """Raise ConflictError if `declaration` has another reference, or a file that it may not add."""
    key, declared_names = declaration.object_key, earlier.list_declared_names(contents)
    new_names = {file.name for file in declaration.files} - declared_names
    # A new name can fill a placeholder.
    has_more_files = len(fit_placeholders(declared_names | new_names)) > len(declared_names)
    if has_more_files and not declaration.adds_files and not _is_verified_superset(declaration, contents):
        message = f"{key} already exists with other files: it has no file {min(new_names)!r}"
        if key.kind is ObjectKind.IMAGE:
            message += (
                "; to add detectors, submit them with all files of the sealed image or set adds_files, "
                "and for another exposure use another image ID"
            )
        raise ConflictError(message)
    if declaration.reference_id not in (None, earlier.reference_id) and earlier.exposure.is_science:
        raise ConflictError(f"{key} already exists with reference_id={earlier.reference_id!r}")
