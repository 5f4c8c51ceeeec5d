"""Messages of the summit about objects that still lack files."""

from collections.abc import Iterable

import msgspec

from polaris_relay.model.api import DeclaredFile
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.protocol.network import Message


class UploadQuery(Message, frozen=True):
    """Summit ledger to its relays, repeated while the object lacks files: send a complete UploadReport."""

    object_key: ObjectKey
    missing_names: tuple[str, ...] = ()
    """Files that the image was sealed without. The relay looks for them among its unlogged files."""
    declarations: tuple[tuple[bytes, bytes], ...] = ()
    """The ID and the record of each open submission. The relay stores the first record of each ID."""


class ObjectClosed(Message, frozen=True):
    """Summit ledger to its relays: delete the object's declarations. Repeated after a DeclarationReport."""

    object_key: ObjectKey


class DeclarationQuery(Message, frozen=True):
    """Summit ledger to its relays, repeated after its start until each has sent a DeclarationReport."""


class DeclarationReport(Message, frozen=True):
    """Summit relay to a ledger: the stored records of `UploadQuery.declarations`."""

    records: list[bytes]


class UnloggedFile(msgspec.Struct, frozen=True, array_like=True):
    """A file that a relay stored before its upload log existed, and so belongs to no known submission."""

    file: FileKey
    description: DeclaredFile


class UploadReport(Message, frozen=True):
    """Summit relay to its ledgers: uploaded files of one object that the relay holds durably."""

    object_key: ObjectKey
    files_by_submission: dict[bytes, list[FileKey]]
    """By submission ID."""
    is_complete: bool
    """True in the reply to an UploadQuery. False if it lists only new files, which merely saves time."""
    unlogged_files: tuple[UnloggedFile, ...] = ()
    has_write_errors: bool = False
    """An upload of this object has just failed with an I/O error, so its camera has not stalled."""
    lacks_space: bool = False
    """The relay has just refused a file of this object, for which it has no space."""


class SubmissionUpdate(Message, frozen=True):
    """Summit ledger to its other replicas, repeated while the submission is open."""

    record: bytes
    """The MessagePack form of a `ledger.ingest.submission.Submission`."""
    idle_s: float
    """Time since the submission's object last received a file."""


class PipelineUpdate(Message, frozen=True):
    """Summit ledger to its other replicas, periodically: the newest activation that the sender knows."""

    activation_time: float
    """Orders activations. It is a Unix time, raised if necessary to exceed that of the previous one."""
    pipeline_id: str


class ReferenceNotice(Message, frozen=True):
    """Summit ledger to a relay of a processing site, once: an image that needs these files is expected."""

    files: list[FileKey]
    instrument: str | None


def create_upload_report(
    key: ObjectKey,
    entries: Iterable[tuple[bytes, FileKey]],
    *,
    is_complete: bool,
    unlogged_files: Iterable[UnloggedFile] = (),
    has_write_errors: bool = False,
    lacks_space: bool = False,
) -> UploadReport:
    """Report `entries`, each of which is a submission ID and a durable file of `key`."""
    files_by_submission: dict[bytes, list[FileKey]] = {}
    for submission_id, file in entries:
        files_by_submission.setdefault(submission_id, []).append(file)
    return UploadReport(
        key,
        files_by_submission,
        is_complete,
        tuple(unlogged_files),
        has_write_errors,
        lacks_space=lacks_space,
    )
