"""Decides whether a declaration describes the exposure of an earlier submission with the same ID.

A coordinator has no file to compare with the stored digests, so only these rules keep it from taking the
milestones of another exposure for its own.
"""

from collections.abc import Collection

from msgspec.structs import replace

from polaris_relay.ledger.ingest.contention import compute_contention
from polaris_relay.ledger.ingest.contents import ObjectContents, is_retake
from polaris_relay.ledger.ingest.submission import (
    Submission,
    compute_declaration_digest,
    convert_contents,
    get_provenance,
)
from polaris_relay.model.api import Declaration
from polaris_relay.model.manifest import Exposure, has_equal_readout


def is_later_exposure(declaration: Declaration, earlier: Submission) -> bool:
    """Return whether the exposure of `declaration`, which has every file, contradicts that of `earlier`."""
    provenance = get_provenance(declaration, is_subset=True)
    return is_retake(provenance, declaration.exposure, earlier.provenance, earlier.exposure)


def adopt_sealed_identity(declaration: Declaration, contents: ObjectContents) -> Declaration:
    """Give `declaration` the camera and readout time of `contents`, if its uploads have equaled that."""
    if contents.provenance and has_equal_readout(
        contents.manifests, declaration.camera_id, declaration.exposure
    ):
        camera_id = contents.provenance.camera_id
        return replace(declaration, exposure=contents.manifests[0].exposure, camera_id=camera_id)
    return declaration


def choose_declaration_digest(declaration: Declaration, submissions: Collection[Submission]) -> bytes:
    """Return a digest with the readout time if an earlier exposure had an otherwise equal declaration."""
    digest = compute_declaration_digest(declaration)
    if not submissions:
        return digest
    timed_digest = compute_declaration_digest(declaration, has_readout_time=True)
    is_retaken = any(
        item.declaration_digest == timed_digest
        or (
            item.declaration_digest == digest
            and is_later_exposure(declaration, item)
            and not (declaration.is_single_host and item.files)
        )
        for item in submissions
    )
    return timed_digest if is_retaken else digest


def corrects_labels(exposure: Exposure, earlier: Exposure) -> bool:
    """Return whether `exposure` states a field, a band or a frame type that `earlier` does not have."""
    labels = exposure.field or earlier.field, exposure.band or earlier.band, exposure.is_calibration
    return labels != (earlier.field, earlier.band, earlier.is_calibration)


def can_inherit_files(declaration: Declaration, earlier: Submission) -> bool:
    """Return whether equal digests would show a single host that `earlier` is its own exposure."""
    if any(earlier.assignments[name].detector for name in earlier.files):
        return True
    has_other_files = get_provenance(declaration, is_subset=False).has_other_files(earlier.provenance)
    return bool(earlier.files) and not (
        has_other_files or declaration.exposure.has_other_labels(earlier.exposure)
    )


def can_join(declaration: Declaration, earlier: Submission, *, is_subset: bool) -> bool:
    """Return whether the files of `declaration` may be added to those of `earlier`."""
    # A resubmission alone is weaker evidence than a contradicting field or band.
    has_other_labels = declaration.exposure.has_other_labels(earlier.exposure)
    provenance = get_provenance(declaration, is_subset=is_subset and not has_other_labels)
    return provenance.continues(earlier.provenance) and (
        is_subset or earlier.provenance is None or not is_later_exposure(declaration, earlier)
    )


def find_joined_submission(
    declaration: Declaration, candidates: list[Submission], contents: ObjectContents, *, is_subset: bool
) -> Submission | None:
    """Return the first of `candidates` that `declaration` may add its files to.

    A resubmission states that its exposure is among them. Only a fingerprint or `camera_id` tells which.
    """
    joinable = [item for item in candidates if can_join(declaration, item, is_subset=is_subset)]
    if len(joinable) > 1 and get_provenance(declaration, is_subset=is_subset).is_resubmission:
        provenance = get_provenance(declaration, is_subset=False)
        if identified := [item for item in joinable if provenance.continues(item.provenance)]:
            return max(identified, key=lambda item: provenance.has_equal_files(item.provenance))
        if compute_contention(joinable, joinable[0], contents):
            return None
    return next(iter(joinable), None)


def may_own_files(declaration: Declaration, sealed: Submission, *, is_subset: bool) -> bool:
    """Return whether a client may get the plan of `sealed`, which has every file that it declares.

    A single host compares the digests itself. So does a client with the fingerprints of only its own files.
    """
    provenance = get_provenance(declaration, is_subset=True)
    if declaration.is_single_host or 0 < len(provenance.fingerprints) < provenance.declared_count:
        return True
    if sealed.provenance is None or (declaration.camera_id is None and not provenance.fingerprints):
        return is_subset or not is_later_exposure(declaration, sealed)
    return can_join(declaration, sealed, is_subset=is_subset or provenance.is_resubmission)


def find_own_exposure(declaration: Declaration, contents: ObjectContents) -> ObjectContents | None:
    """Return `contents` or the complete rival in it that `declaration` identifies, and adds no file to."""
    names = {file.name for file in declaration.files}
    provenance = get_provenance(declaration, is_subset=False)
    exposures = [
        item
        for item in (contents, *contents.list_complete_rivals())
        if names <= item.entries.keys() | item.absent_names
        and (item.provenance or item is contents)
        and can_join(declaration, convert_contents(item), is_subset=False)
    ]
    return max(exposures, key=lambda item: provenance.has_equal_files(item.provenance), default=None)
