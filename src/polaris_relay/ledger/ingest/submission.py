"""Submissions: one client's attempt to deliver an object, and the files that belong to it.

Invariant: a submission has only the files that were uploaded with its tickets, and those that it inherited
when it was created. Every plan lists the inherited digests, and a client compares them with its own files
before it uploads. A readout host can compare only its own, so a camera with several hosts inherits nothing
from a camera that is known to be another. The ID covers the inherited files, so a ticket never applies to a
submission that inherited others.
"""

import msgspec
from blake3 import blake3

from polaris_relay.ledger.ingest.contents import ObjectContents
from polaris_relay.ledger.ingest.pairing import Assignment, assign_files
from polaris_relay.ledger.references.selection import find_named_reference
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.errors import ConflictError
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.manifest import Exposure, ReferenceSelection

_ID_BYTES = 16


class Submission(msgspec.Struct):
    """Also the stored form. A record of release 0.3.0 has an empty `submission_id`, as its tickets do."""

    object_key: ObjectKey
    exposure: Exposure
    assignments: dict[str, Assignment]
    """By file name."""
    reference_id: str | None = None
    pipeline_id: str | None = None
    token: bytes | None = None
    files: dict[str, FileKey] = {}
    """By name, the files that a relay has reported or that are inherited. An entry never changes."""
    reference_selection: ReferenceSelection | None = None
    submission_id: bytes = b""
    declaration_digest: bytes = b""
    declaring_ledger: str | None = None
    """The replica that seals first. A submission inherits it, so that one replica chooses among rivals."""
    was_declared_late: bool = False
    """The deadline had passed at the first declaration, so sealing without some files cannot meet it."""
    abandoned_names: set[str] = set()
    camera_ids: frozenset[str] = frozenset()
    """The cameras of this submission and of those whose files it inherited, as far as they are known."""

    def may_be_continued(self, declaration: Declaration) -> bool:
        is_other_camera = bool(self.camera_ids) and declaration.camera_id not in (None, *self.camera_ids)
        return declaration.is_single_host or not is_other_camera

    def extends(self, contents: ObjectContents) -> bool:
        """Whether every sealed file of the object is also a file of this submission."""
        return all(self.files.get(name) == entry.file for name, entry in contents.entries.items())


def compute_declaration_digest(declaration: Declaration) -> bytes:
    """Cover the fields that stay the same when a client repeats `declaration`."""
    fields = (declaration.camera_id, declaration.exposure, declaration.files, declaration.reference_id)
    return blake3(msgspec.msgpack.encode(fields)).digest(_ID_BYTES)


def convert_contents(contents: ObjectContents) -> Submission:
    """Return the sealed files of an object in the form of a submission."""
    manifest = contents.manifests[0]
    return Submission(
        object_key=manifest.object_key,
        exposure=manifest.exposure,
        assignments={
            name: Assignment(entry.placement_index, entry.detector, entry.reference)
            for name, entry in contents.entries.items()
        },
        reference_id=manifest.reference_id,
        pipeline_id=manifest.pipeline_id,
        files={name: entry.file for name, entry in contents.entries.items()},
        reference_selection=manifest.reference_selection,
    )


def list_absent_names(contents: ObjectContents, submission: Submission | None) -> tuple[list[str], list[str]]:
    """Return the missing and the abandoned files of an object whose open submission is `submission`."""
    if submission is None:
        return sorted(contents.missing_names), sorted(contents.abandoned_names)
    absent_names = (submission.assignments.keys() | contents.absent_names) - submission.files.keys()
    abandoned_names = absent_names & (submission.abandoned_names | contents.abandoned_names)
    return sorted(absent_names - abandoned_names), sorted(abandoned_names)


def check_repetition(declaration: Declaration, earlier: Submission, contents: ObjectContents) -> None:
    """Raise ConflictError unless `declaration` describes the same object as `earlier`, or a part of it."""
    key, absent_names = declaration.object_key, contents.absent_names
    for file in () if declaration.adds_files else declaration.files:
        if file.name not in earlier.assignments and file.name not in absent_names:
            raise ConflictError(f"{key} already exists with other files: it has no file {file.name!r}")
    if declaration.reference_id not in (None, earlier.reference_id) and not earlier.exposure.is_calibration:
        raise ConflictError(f"{key} already exists with reference_id={earlier.reference_id!r}")


def derive_submission(state: SiteState, declaration: Declaration, earlier: Submission) -> Submission:
    """Return the submission of `declaration`, which inherits the exposure, pairing and files of `earlier`."""
    if not earlier.files or not earlier.may_be_continued(declaration):
        earlier = msgspec.structs.replace(earlier, files={}, abandoned_names=set(), camera_ids=frozenset())
    digest = compute_declaration_digest(declaration)
    identity = msgspec.msgpack.encode((digest, sorted(earlier.files.values())))
    return msgspec.structs.replace(
        earlier,
        submission_id=blake3(identity).digest(_ID_BYTES),
        declaration_digest=digest,
        assignments=_assign_late_files(state, declaration, earlier) | earlier.assignments,
        files=earlier.files.copy(),
        abandoned_names=earlier.abandoned_names.copy(),
        camera_ids=earlier.camera_ids.union(filter(None, [declaration.camera_id])),
    )


def _assign_late_files(
    state: SiteState, declaration: Declaration, earlier: Submission
) -> dict[str, Assignment]:
    """Label and pair the files that `earlier` has no assignment for, as a part of the whole image."""
    late_files = [file for file in declaration.files if file.name not in earlier.assignments]
    if not late_files:
        return {}
    earlier_files = [
        DeclaredFile(name, assignment.detector is not None, assignment.detector)
        for name, assignment in earlier.assignments.items()
    ]
    reference = find_named_reference(state, earlier.reference_id) if earlier.reference_id else None
    whole_declaration = msgspec.structs.replace(declaration, files=earlier_files + late_files)
    return assign_files(whole_declaration, reference)
