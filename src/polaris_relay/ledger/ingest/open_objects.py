"""The objects that are waiting for files, as one summit ledger knows them.

Invariant: no message that this module relies on is sent only once. While an object is open, the ledger
repeatedly asks its relays which uploads they hold, and sends the object's submissions to the other replicas.
A lost message, a restart or a pause therefore only delays the manifest.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

import msgspec
from cachetools import FIFOCache

from polaris_relay.ledger.ingest.contents import ContentsIndex, ObjectContents, find_conflict
from polaris_relay.ledger.ingest.submission import Submission
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.config import NodeRole
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.ingest_messages import SubmissionUpdate, UploadQuery, UploadReport
from polaris_relay.model.manifest import scale_retry_interval

MAX_OPEN_OBJECTS = 1024
_MAX_SUBMISSIONS_PER_OBJECT = 16
_SUBMISSION_PREFIX = "submission/"
_MIN_QUERY_INTERVAL_S = 0.5
_MAX_QUERY_INTERVAL_S = 5.0
_QUERY_INTERVAL_PER_IDLE_S = 0.125


@dataclass(eq=False)
class OpenObject:
    key: ObjectKey
    contents: ObjectContents
    """What is already sealed."""
    progress_time: float
    """When the object last got a file, or when the summit last was unable to take one."""
    submissions: dict[bytes, Submission] = field(default_factory=dict)
    """By submission ID, oldest first."""
    files_by_relay: dict[str, set[FileKey]] = field(default_factory=dict)
    """The current report of each answering relay."""
    query_time: float = -math.inf
    """When the relays were last queried."""
    declaration_time: float = -math.inf
    """When a client last opened a submission at this process."""
    has_unsaved_changes: bool = False
    check_time: float = -math.inf
    """When the sealer next decides whether to seal."""
    due_time: float | None = None
    """Since when a manifest has been due."""

    def find_leading_submission(self) -> Submission | None:
        """Return the submission with the most files, among those that agree with the sealed ones."""
        candidates = (item for item in self.submissions.values() if item.extends(self.contents))
        return max(candidates, key=lambda submission: len(submission.files), default=None)

    def record_progress(self, now: float) -> None:
        self.progress_time, self.check_time, self.has_unsaved_changes = now, now, True


def _get_state_key(submission: Submission) -> str:
    suffix = f"/{submission.submission_id.hex()}" if submission.submission_id else ""
    return f"{_SUBMISSION_PREFIX}{submission.object_key}{suffix}"


class OpenObjects:
    def __init__(self, state: SiteState, index: ContentsIndex) -> None:
        self._state = state
        self._index = index
        self._relays = state.config.list_nodes(state.site, NodeRole.RELAY)
        self._live_peers: frozenset[str] = frozenset()
        self.objects: dict[ObjectKey, OpenObject] = {}
        self.conflicts: FIFOCache[tuple[ObjectKey, bytes], FileKey] = FIFOCache(MAX_OPEN_OBJECTS)
        """By object and declaration digest, a file of each recent submission that lost to other bytes."""
        for record in state.catalog.list_state(_SUBMISSION_PREFIX).values():
            self.add_submission(msgspec.msgpack.decode(record, type=Submission), state.start_time)

    def add_submission(self, submission: Submission, progress_time: float) -> OpenObject:
        """Store `submission`. `progress_time` applies if its object is not open yet."""
        key = submission.object_key
        if key not in self.objects:
            self.objects[key] = OpenObject(key, self._index.get_contents(key), progress_time)
        open_object = self.objects[key]
        submissions = open_object.submissions
        if len(submissions) >= _MAX_SUBMISSIONS_PER_OBJECT and submission.submission_id not in submissions:
            smallest = min(submissions.values(), key=lambda other: len(other.files))
            self._state.catalog.delete_state(_get_state_key(submissions.pop(smallest.submission_id)))
        submissions[submission.submission_id] = submission
        self._state.catalog.put_state(_get_state_key(submission), msgspec.msgpack.encode(submission))
        open_object.query_time = open_object.check_time = -math.inf
        return open_object

    def close_object(self, open_object: OpenObject) -> None:
        del self.objects[open_object.key]
        for submission in open_object.submissions.values():
            self._state.catalog.delete_state(_get_state_key(submission))
            if file := find_conflict(open_object.contents.entries, submission.files.values()):
                self.conflicts[open_object.key, submission.declaration_digest] = file

    def refresh_contents(self, key: ObjectKey) -> bool:
        """Read the manifests of `key` again if it is open. Returns whether they have changed."""
        open_object = self.objects.get(key)
        if open_object is None:
            return False
        contents = self._index.get_contents(key)
        if contents.sequences == open_object.contents.sequences:
            return False
        open_object.contents, open_object.check_time, open_object.due_time = contents, -math.inf, None
        if contents.is_sealed and not contents.absent_names:
            self.close_object(open_object)
        return True

    def handle_report(self, relay: str, report: UploadReport, now: float) -> None:
        if (open_object := self.objects.get(report.object_key)) is None:
            return
        if report.has_write_errors:
            open_object.progress_time = now
        if report.is_complete:
            open_object.files_by_relay[relay] = set()
        for submission_id, files in report.files_by_submission.items():
            open_object.files_by_relay.setdefault(relay, set()).update(files)
            if submission := open_object.submissions.get(submission_id):
                self._add_files(open_object, submission, files, now)

    def handle_update(self, update: SubmissionUpdate, sent_time: float, now: float) -> None:
        received = msgspec.msgpack.decode(update.record, type=Submission)
        open_object = self.objects.get(received.object_key)
        if open_object and (submission := open_object.submissions.get(received.submission_id)):
            self._add_files(open_object, submission, received.files.values(), now)
            if received.abandoned_names - submission.abandoned_names:
                submission.abandoned_names |= received.abandoned_names
                open_object.record_progress(now)
            return
        contents = self._index.get_contents(received.object_key)
        is_expired = update.idle_s >= self._state.config.cluster.seal_timeout_s
        if (contents.absent_names or not contents.is_sealed) and not is_expired:
            self.add_submission(received, sent_time - update.idle_s)

    def send_queries(self, now: float) -> None:
        """Query the relays and update the siblings about each object whose turn has come."""
        live_peers = self._state.view.live_peers
        has_new_peer, self._live_peers = bool(live_peers - self._live_peers), live_peers
        for open_object in self.objects.values():
            idle_s = now - open_object.progress_time
            file_count = max(len(submission.assignments) for submission in open_object.submissions.values())
            interval_s = min(
                _MIN_QUERY_INTERVAL_S + idle_s * _QUERY_INTERVAL_PER_IDLE_S, _MAX_QUERY_INTERVAL_S
            )
            if has_new_peer or now >= open_object.query_time + scale_retry_interval(interval_s, file_count):
                self.send_query(open_object, now)

    def send_query(self, open_object: OpenObject, now: float) -> None:
        state = self._state
        open_object.query_time = now
        for relay in self._relays:
            if relay in state.view.live_peers:
                state.outbox.send(relay, UploadQuery(open_object.key))
            else:
                open_object.files_by_relay.pop(relay, None)
        for submission in open_object.submissions.values():
            record = msgspec.msgpack.encode(submission)
            if open_object.has_unsaved_changes:
                state.catalog.put_state(_get_state_key(submission), record)
            for sibling in state.replicas.siblings:
                state.outbox.send(sibling, SubmissionUpdate(record, now - open_object.progress_time))
        open_object.has_unsaved_changes = False

    def _add_files(
        self, open_object: OpenObject, submission: Submission, files: Iterable[FileKey], now: float
    ) -> None:
        for file in files:
            if file.name in submission.assignments and file.name not in submission.files:
                submission.files[file.name] = file
                open_object.record_progress(now)
