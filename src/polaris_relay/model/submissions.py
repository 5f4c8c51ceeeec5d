"""The identity of a submission, and the bodies of the requests that wait for one.

A submission is one exposure's claim to an image ID. Every ticket, wait and abandonment names it, and its
manifests record it. Nothing is inferred from similar times, cameras or file names.
"""

import enum
from collections.abc import Collection, Mapping
from typing import Annotated

import msgspec
from blake3 import blake3

from polaris_relay.model.api import Declaration, Milestone, ObjectStatus, SubmissionId
from polaris_relay.model.identifiers import Digest, ObjectKey
from polaris_relay.model.manifest import (
    Exposure,
    ImageManifest,
    LateFilesManifest,
    Manifest,
    Provenance,
    SubmittedManifest,
)

WAITS_PATH = "/v1/waits"
MAX_WAIT_S = 60.0
MAX_WAITS_PER_REQUEST = 256
_ID_BYTES = 16

FileDigest = tuple[str, Digest]
"""A file's name and its BLAKE3 digest."""


def _derive_submission_id(
    exposure: Exposure, camera_id: str | None, fingerprints: Mapping[str, bytes]
) -> bytes:
    identity: tuple[object, ...]
    if exposure.key is not None:
        # A science file that joined a calibration frame with its key would silently get no alerts.
        identity = exposure.instrument, exposure.key, exposure.is_science
    else:
        identity = exposure, camera_id or sorted(fingerprints.items())
    return blake3(msgspec.msgpack.encode(identity)).digest(_ID_BYTES)


def create_provenance(declaration: Declaration) -> Provenance:
    """Return what identifies `declaration`. Every ledger derives the same `submission_id`."""
    exposure, files = declaration.exposure, declaration.files
    fingerprints = {file.name: file.fingerprint for file in files if file.fingerprint}
    if len(fingerprints) == len(files) and exposure.key is None and not declaration.is_single_host:
        # Hosts that each declare the same files share a submission at any replica, whatever their clocks.
        derived_id = _derive_submission_id(Exposure(0.0), None, fingerprints)
    else:
        derived_id = _derive_submission_id(exposure, declaration.camera_id, fingerprints)
    provenance = Provenance(declaration.camera_id, is_resubmission=declaration.token is None)
    if exposure.key is not None:
        return msgspec.structs.replace(provenance, submission_id=derived_id)
    return msgspec.structs.replace(
        provenance,
        fingerprints=fingerprints,
        adds_files=declaration.adds_files,
        sidecar_names=tuple(sorted(file.name for file in files if not file.is_image)),
        declared_count=max(len(files), declaration.file_count or 0),
        submission_id=declaration.submission_id or derived_id,
    )


def complete_provenance(provenance: Provenance | None, exposure: Exposure) -> Provenance:
    """Give a record of release 0.6.0 or earlier the ID that its declaration would get now."""
    provenance = provenance or Provenance()
    if provenance.submission_id:
        return provenance
    submission_id = _derive_submission_id(exposure, provenance.camera_id, provenance.fingerprints)
    return msgspec.structs.replace(provenance, submission_id=submission_id)


def predates_keys(manifest: Manifest | None) -> bool:
    """Whether a client of release 0.6.0 or earlier, which had no exposure keys, submitted `manifest`."""
    if not isinstance(manifest, ImageManifest | LateFilesManifest) or manifest.exposure.key is not None:
        return False
    provenance = manifest.provenance
    # Only a watcher of release 0.6, which an upgraded summit may have served, has ";lookup=" in its ID.
    return not provenance or not provenance.submission_id or ";lookup=" in (provenance.camera_id or "")


def get_provenance(manifest: SubmittedManifest) -> Provenance:
    return complete_provenance(manifest.provenance, manifest.exposure)


def is_same_submission(provenance: Provenance, others: Collection[Provenance]) -> bool:
    """Return whether one of `others` has the ID or an equal file of `provenance`, and none contradicts it."""
    if any(map(provenance.has_other_files, others)):
        return False
    if any(
        provenance.submission_id == item.submission_id or provenance.has_equal_files(item) for item in others
    ):
        return True
    # Equal sidecars identify a submission only if it consists of them.
    return bool(others) and all(item.has_equal_files(provenance) for item in others)


class Wait(msgspec.Struct, frozen=True, omit_defaults=True):
    object_key: ObjectKey
    submission_id: SubmissionId
    milestone: Milestone = Milestone.SAVED
    files: tuple[FileDigest, ...] = ()
    """The caller's own files. The milestone must cover each of them."""
    is_per_file: bool = False
    """For a keyed image: wait only for `files`, even while the image is partial."""
    includes_status: bool = False


class WaitState(enum.StrEnum):
    PENDING = "pending"
    REACHED = "reached"
    DECLARE_AGAIN = "declare_again"
    """The ledger lacks the submission or one of its `files`, or another submission has the ID."""


class WaitUpdate(msgspec.Struct, omit_defaults=True):
    state: WaitState
    files: list[FileDigest] = []
    """Those that have reached the milestone. With `is_per_file`, only the caller's."""
    abandoned_files: list[str] = []
    status: ObjectStatus | None = None
    rival_id: str | None = None
    """With `is_per_file`, the rival image that has the files, if another exposure has the wait's ID."""


class WaitRequest(msgspec.Struct, omit_defaults=True):
    """Returns when one of `waits` is no longer pending, or after `timeout_s`."""

    waits: Annotated[dict[int, Wait], msgspec.Meta(max_length=MAX_WAITS_PER_REQUEST)] = {}
    """By a number that the client chooses."""
    timeout_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_S)] = MAX_WAIT_S


class WaitReply(msgspec.Struct):
    updates: dict[int, WaitUpdate]
    """It omits the waits that are pending."""
