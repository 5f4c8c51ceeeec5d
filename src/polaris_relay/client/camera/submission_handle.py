"""What a caller keeps of a submission. A client remembers nothing about it between calls."""

import msgspec

from polaris_relay.model.api import Declaration, ObjectStatus
from polaris_relay.model.identifiers import FileKey, ObjectKey


class SubmissionHandle(msgspec.Struct, frozen=True):
    """Names a submission and the caller's own files. It can be stored or sent as JSON."""

    object_key: ObjectKey
    submission_id: bytes
    declaration: Declaration | None = None
    """Repeated if the summit has forgotten the submission."""
    files: tuple[FileKey, ...] = ()
    """A wait succeeds only if the milestone covers exactly these bytes."""


class SubmissionStatus(ObjectStatus, kw_only=True):
    """The summit's view of an object, in the reply to a call about one of its submissions."""

    handle: SubmissionHandle
    digests: dict[str, bytes]
    """By name, the BLAKE3 digest of each file that has reached the awaited milestone."""


def create_submission_status(
    status: ObjectStatus, handle: SubmissionHandle, digests: dict[str, bytes]
) -> SubmissionStatus:
    return SubmissionStatus(**msgspec.structs.asdict(status), handle=handle, digests=digests)
