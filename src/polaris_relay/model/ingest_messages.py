"""Messages inside the summit about objects that still lack declared files."""

import msgspec

from polaris_relay.model.api import DeclaredFile
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.network import Message


class UploadQuery(Message, frozen=True):
    """Summit ledger to its relays, repeated while the object lacks files: send a complete UploadReport."""

    object_key: ObjectKey
    missing_names: tuple[str, ...] = ()
    """Files that the image was sealed without. The relay looks for them among its unlogged files."""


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
