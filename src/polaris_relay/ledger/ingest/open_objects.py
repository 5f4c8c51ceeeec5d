"""The objects that are waiting for files, as one summit ledger knows them.

Invariant: no message that this module relies on is sent only once. While an open object gets no file, the
ledger repeatedly asks its relays which uploads they hold, and sends its submissions to the other replicas.
A lost message, a restart or a pause therefore only delays the manifest. The relays store the submissions too,
and a ledger reads them back when it starts, so the loss of its disk loses no declaration.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import msgspec

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.ingest.contents import ContentsIndex, ObjectContents
from polaris_relay.ledger.ingest.programs import copy_program
from polaris_relay.ledger.ingest.submission import Submission, convert_contents
from polaris_relay.model.identifiers import FileKey, NodeRole, ObjectKey
from polaris_relay.model.manifest import scale_retry_interval
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.ingest_messages import (
    DeclarationQuery,
    ObjectClosed,
    SubmissionUpdate,
    UploadQuery,
    UploadReport,
)
from polaris_relay.protocol.timers import Timers

MAX_OPEN_OBJECTS = 4096
"""Each of 1,250 cameras may declare its next images while its last one is still being uploaded."""
_MAX_SUBMISSIONS_PER_OBJECT = 16
_SUBMISSION_PREFIX = "submission/"
_REFUSAL_PREFIX = "space-refusal/"
_MIN_QUERY_INTERVAL_S = 0.5
_MAX_QUERY_INTERVAL_S = 5.0
_QUERY_INTERVAL_PER_IDLE_S = 0.125
_FIRST_QUERY_DELAY_S = 1.0
"""For a new submission that two replicas know. Most are sealed by then, and cost no query."""
_UPDATE_DELAY_S = 0.1
"""The declarations of a keyed image within this time share one write and one message to each node."""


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
    has_report: bool = False
    """Whether a relay has answered a query of this process."""
    declaration_time: float = -math.inf
    """When a client last opened a submission at this process."""
    is_known_to_active: bool = False
    """Whether the active replica has sent an update of the object, which follows those of earlier ones."""
    has_unsaved_changes: bool = False
    has_queried: bool = False
    """Whether this process has sent the submissions to the relays."""
    file_time: float = -math.inf
    """When a relay last reported a new file."""
    query_deadline: float = -math.inf
    """Until then, arriving files postpone the next query."""
    refusing_relays: set[str] = field(default_factory=set)
    """Those whose last complete report says that they have no space for a file."""
    was_refused: bool = False
    """Whether a relay or this process has refused an upload for space, and no plan has fitted since."""
    declared_bytes: int = 0
    """The largest `Declaration.total_bytes` that this process has received."""
    due_time: float | None = None
    """Since when a manifest has been due."""

    @property
    def storage_key(self) -> ObjectKey:
        return next((item.storage_key for item in self.submissions.values()), self.key)

    def list_extending_submissions(self) -> list[Submission]:
        """Return the submissions that have every sealed file, those with the most files first.

        For a sealed object, a tie goes to the most declared files, because an addition repeats earlier ones.
        """
        candidates = (item for item in self.submissions.values() if item.extends(self.contents))
        is_sealed = self.contents.is_sealed
        return sorted(
            candidates, key=lambda item: (-len(item.files), -len(item.assignments) if is_sealed else 0)
        )

    def find_leading_submission(self) -> Submission | None:
        return next(iter(self.list_extending_submissions()), None)

    def find_submission(self, submission_id: bytes) -> Submission | None:
        return next((item for item in self.submissions.values() if item.has_id(submission_id)), None)

    def inherit_sealed_files(self) -> None:
        """Add the sealed files to each submission of the same exposure, and remove the dropped ones."""
        if not self.contents.is_sealed:
            return
        sealed = convert_contents(self.contents)
        for item in self.submissions.values():
            for file in self.contents.dropped_files:
                if item.files.get(item.get_label(file)) == file and self.is_dropped(file):
                    del item.files[item.get_label(file)]
            if item.can_inherit(self.contents):
                item.assignments |= sealed.assignments
                item.files |= sealed.files

    def is_dropped(self, file: FileKey) -> bool:
        """Whether `file` was lost and abandoned, and no relay has reported it again."""
        return file in self.contents.dropped_files and not any(
            file in files for files in self.files_by_relay.values()
        )

    def needs_manifest(self) -> bool:
        """Whether the object lacks a declared file, or a submission that can be sealed declares another."""
        names = self.contents.entries.keys()
        has_additions = any(item.assignments.keys() > names for item in self.list_extending_submissions())
        return not self.contents.is_sealed or bool(self.contents.absent_names) or has_additions

    def has_pending_additions(self) -> bool:
        """Whether the manifests lack no file, but a submission has another, or waits for one."""
        contents = self.contents
        if not contents.is_sealed or contents.missing_names or not (item := self.find_leading_submission()):
            return False
        # An abandoned file may have arrived. After a restart, only the relays know.
        if len(item.files) > len(contents.entries) or not self.has_report:
            return True
        known_names = contents.entries.keys() | contents.abandoned_names | item.abandoned_names
        return not item.is_keyed and not item.assignments.keys() <= known_names

    def is_fully_recorded(self) -> bool:
        """Whether the manifests already list every name, file and abandonment of the submissions."""
        contents = self.contents
        if not contents.is_sealed:
            return False
        return all(
            item.files.keys() <= contents.entries.keys()
            and (item.is_keyed or item.assignments.keys() <= contents.entries.keys() | contents.absent_names)
            and item.abandoned_names.isdisjoint(contents.missing_names)
            for item in self.list_extending_submissions()
        )


def _get_state_key(submission: Submission) -> str:
    suffix = f"/{submission.submission_id.hex()}" if submission.submission_id else ""
    return f"{_SUBMISSION_PREFIX}{submission.object_key}{suffix}"


class OpenObjects:
    def __init__(self, context: LedgerContext, holdings: SiteHoldings, contents: ContentsIndex) -> None:
        self._context = context
        self._holdings = holdings
        self._contents = contents
        self._relays = context.config.list_nodes(context.site, NodeRole.RELAY)
        self._live_peers: frozenset[str] = frozenset()
        self.objects: dict[ObjectKey, OpenObject] = {}
        self._rival_images: dict[ObjectKey, OpenObject] = {}
        """Those of `objects` whose files are stored under another key."""
        self.checks = Timers[OpenObject]()
        """When the sealer next decides whether to seal each object."""
        self._queries = Timers[OpenObject]()
        self.on_change: Callable[[ObjectKey], None] = lambda key: None
        """Called when an object is opened or closed, or its files or declared names change."""
        self._changed_objects: set[OpenObject] = set()
        self._extended_sequences: dict[OpenObject, list[SequenceNumber]] = {}
        """The manifests of each object with pending additions, unless it is in `_changed_objects`."""
        self._extended: SequenceSet | None = None
        self._unanswered_since: dict[str, float] = {}
        """For each relay that has not sent its DeclarationReport, when it was first asked."""
        self._recovered_relays: set[str] = set()
        self._recovery_time = -math.inf
        for record in context.catalog.list_state(_SUBMISSION_PREFIX).values():
            self.add_submission(msgspec.msgpack.decode(record, type=Submission), context.start_time)
        refusals = context.catalog.list_state(_REFUSAL_PREFIX)
        for key, open_object in self.objects.items():
            if size := refusals.get(f"{_REFUSAL_PREFIX}{key}"):
                open_object.was_refused, open_object.declared_bytes = True, int(size)

    def set_refused(self, open_object: OpenObject, was_refused: bool) -> None:
        """Set `was_refused`. The catalog keeps it, because a camera that has given up causes no other."""
        state_key, catalog = f"{_REFUSAL_PREFIX}{open_object.key}", self._context.catalog
        if was_refused and not open_object.was_refused:
            catalog.put_state(state_key, b"%d" % open_object.declared_bytes)
        elif open_object.was_refused and not was_refused:
            catalog.delete_state(state_key)
        open_object.was_refused = was_refused

    def add_submission(self, submission: Submission, progress_time: float) -> OpenObject:
        """Store `submission`. `progress_time` applies if its object is not open yet."""
        open_object = self._insert_submission(submission, progress_time)
        self._context.catalog.put_state(_get_state_key(submission), msgspec.msgpack.encode(submission))
        self.request_query(open_object, -math.inf)
        return open_object

    def open_submission(self, submission: Submission, now: float, *, is_one_upload: bool) -> None:
        """Store a client's `submission`, and send it to the siblings and the relays.

        `is_one_upload` means that it is new and has one file, which the client is about to upload. A sibling
        that responds then stands in for the relays' copy, until the first query.
        """
        context, is_new = self._context, submission.object_key not in self.objects
        open_object = self._insert_submission(submission, now)
        open_object.declaration_time = now
        self.record_progress(open_object, now)
        has_sibling = not context.view.responsive_peers.isdisjoint(context.replicas.siblings)
        if is_one_upload and is_new and has_sibling and not open_object.contents.is_sealed:
            self._replicate_submissions(open_object, now)
            self._schedule_query(open_object, _FIRST_QUERY_DELAY_S, now)
        else:
            self.send_query(open_object, now)

    def _insert_submission(self, submission: Submission, progress_time: float) -> OpenObject:
        key = submission.object_key
        if key not in self.objects:
            self.objects[key] = OpenObject(key, self._contents.get_contents(key), progress_time)
        open_object = self.objects[key]
        submissions = open_object.submissions
        if len(submissions) >= _MAX_SUBMISSIONS_PER_OBJECT and submission.submission_id not in submissions:
            smallest = min(submissions.values(), key=lambda other: len(other.files))
            self._context.catalog.delete_state(_get_state_key(submissions.pop(smallest.submission_id)))
        submissions[submission.submission_id] = submission
        if submission.storage_key != key:
            self._rival_images[key] = open_object
        open_object.inherit_sealed_files()
        self._record_change(open_object)
        return open_object

    def find_leading_submission(self, key: ObjectKey) -> Submission | None:
        """Return the most advanced submission of `key`, if the object is waiting for files."""
        open_object = self.objects.get(key)
        return open_object.find_leading_submission() if open_object else None

    def record_progress(self, open_object: OpenObject, now: float) -> None:
        open_object.progress_time, open_object.has_unsaved_changes = now, True
        self._record_change(open_object)

    def request_query(self, open_object: OpenObject, now: float) -> None:
        open_object.query_deadline = -math.inf
        self._queries.schedule_item(open_object, now + _UPDATE_DELAY_S)

    def _schedule_query(self, open_object: OpenObject, delay_s: float, now: float) -> None:
        open_object.query_deadline = now + _MAX_QUERY_INTERVAL_S
        self._queries.cancel_item(open_object)
        self._queries.schedule_item(open_object, now + delay_s + self._context.lags.reply_lag_s)

    def _record_change(self, open_object: OpenObject) -> None:
        self.checks.schedule_item(open_object, -math.inf)
        self._changed_objects.add(open_object)
        self.on_change(open_object.key)

    def find_extended_manifests(self) -> SequenceSet:
        """Return the manifests of the objects with pending additions. Only changed objects are examined."""
        while self._changed_objects:
            open_object = self._changed_objects.pop()
            if open_object.has_pending_additions():
                self._extended_sequences[open_object], self._extended = open_object.contents.sequences, None
            elif self._extended_sequences.pop(open_object, None):
                self._extended = None
        if self._extended is None:
            sequences = self._extended_sequences.values()
            self._extended = SequenceSet.from_numbers(item for items in sequences for item in items)
        return self._extended

    def list_objects(self, storage_key: ObjectKey) -> list[OpenObject]:
        """Return the open objects whose files are stored under `storage_key`."""
        rival_images = [item for item in self._rival_images.values() if item.storage_key == storage_key]
        return [self.objects[storage_key], *rival_images] if storage_key in self.objects else rival_images

    def close_object(self, open_object: OpenObject) -> None:
        del self.objects[open_object.key]
        self.set_refused(open_object, False)
        self._rival_images.pop(open_object.key, None)
        for relay in self._relays if open_object.has_queried else ():
            self._context.outbox.send(relay, ObjectClosed(open_object.storage_key))
        for submission in open_object.submissions.values():
            self._context.catalog.delete_state(_get_state_key(submission))
        self.checks.cancel_item(open_object)
        self._queries.cancel_item(open_object)
        self._changed_objects.discard(open_object)
        self.on_change(open_object.key)
        if self._extended_sequences.pop(open_object, None):
            self._extended = None

    def close_idle_object(self) -> bool:
        """Close the least recently active object whose manifests hold all of its progress, if there is one.

        A later declaration opens it again, so partial images cannot use up MAX_OPEN_OBJECTS.
        """
        idle_objects = (item for item in self.objects.values() if item.is_fully_recorded())
        if oldest := min(idle_objects, key=lambda item: item.progress_time, default=None):
            self.close_object(oldest)
        return oldest is not None

    def refresh_contents(self, key: ObjectKey) -> bool:
        """Read the manifests of `key` again if it is open. Returns whether they have changed."""
        open_object = self.objects.get(key)
        if open_object is None:
            return False
        contents = self._contents.get_contents(key)
        if contents.sequences == open_object.contents.sequences:
            return False
        open_object.contents, open_object.due_time = contents, None
        self._record_change(open_object)
        open_object.inherit_sealed_files()
        if not open_object.needs_manifest():
            self.close_object(open_object)
        return True

    def handle_report(self, relay: str, report: UploadReport, now: float) -> None:
        for open_object in self.list_objects(report.object_key):
            self._apply_report(open_object, relay, report, now)

    def _apply_report(self, open_object: OpenObject, relay: str, report: UploadReport, now: float) -> None:
        if report.has_write_errors:
            open_object.progress_time = now
        if report.is_complete:
            open_object.refusing_relays.discard(relay)
            if report.lacks_space:
                open_object.refusing_relays.add(relay)
                self.set_refused(open_object, True)
            open_object.files_by_relay[relay], open_object.has_report = set(), True
            self._changed_objects.add(open_object)
        for submission_id, files in report.files_by_submission.items():
            open_object.files_by_relay.setdefault(relay, set()).update(files)
            if submission := open_object.submissions.get(submission_id):
                self._add_files(open_object, submission, files, now)
        if not report.is_complete:
            open_object.file_time = now

    def handle_update(self, sibling: str, update: SubmissionUpdate, sent_time: float, now: float) -> None:
        received = msgspec.msgpack.decode(update.record, type=Submission)
        self._merge_submission(received, update, sent_time, now)
        is_active = sibling == self._context.replicas.get_active_ledger(self._context.site)
        if is_active and (open_object := self.objects.get(received.object_key)):
            open_object.is_known_to_active = True

    def _merge_submission(
        self, received: Submission, update: SubmissionUpdate, sent_time: float, now: float
    ) -> None:
        open_object = self.objects.get(key := received.object_key)
        if open_object and (submission := open_object.submissions.get(received.submission_id)):
            if received.exposure.program and not submission.exposure.program:  # Configurations can differ.
                submission.set_exposure(copy_program(submission.exposure, received.exposure))
                open_object.has_unsaved_changes = True
            submission.file_exposures = received.file_exposures | submission.file_exposures
            if not received.assignments.keys() <= submission.assignments.keys():
                submission.assignments = received.assignments | submission.assignments
                submission.file_count = submission.file_count or received.file_count
                open_object.has_unsaved_changes = True
                self._record_change(open_object)
                self.request_query(open_object, now)  # A relay may have reported such a file already.
            self._add_files(open_object, submission, received.files.values(), now)
            # Two replicas can accept one declaration at the same time, and would then both seal first.
            ledgers = filter(None, (submission.declaring_ledger, received.declaring_ledger))
            submission.declaring_ledger = min(ledgers, default=None)
            if submission.is_single_host and not received.is_single_host:
                submission.is_single_host, open_object.has_unsaved_changes = False, True
            if received.abandoned_names - submission.abandoned_names:
                submission.abandoned_names |= received.abandoned_names
                self.record_progress(open_object, now)
        elif not (open_object or received.files or update.idle_s or self._contents.list_sequences(key)):
            # The sender has just stored it, and the relays will report each of its files.
            open_object = self._insert_submission(received, sent_time)
            open_object.has_unsaved_changes = True
            self._schedule_query(open_object, _FIRST_QUERY_DELAY_S, now)
            if self._context.replicas.is_active:  # The sender learns that the space is reserved.
                self._replicate_submissions(open_object, now)
        elif update.idle_s < self._context.config.settings.seal_timeout_s:
            self._adopt_submission(received, sent_time - update.idle_s)

    def recover_submissions(self, relay: str, records: list[bytes], now: float) -> None:
        """Open the submissions that `relay` has stored and that this ledger does not know."""
        self._recovered_relays.add(relay)
        self._unanswered_since.pop(relay, None)
        for record in records:
            stored = msgspec.msgpack.decode(record, type=Submission)
            open_object = self.objects.get(stored.object_key)
            if open_object is None or stored.submission_id not in open_object.submissions:
                self._adopt_submission(stored, now)
            if stored.object_key not in self.objects:
                self._context.outbox.send(relay, ObjectClosed(stored.storage_key))

    def list_unsealed_keys(self, relay: str) -> list[ObjectKey] | None:
        """Return the objects of which `relay` may hold a file that no manifest lists, or None if unknown."""
        if relay not in self._recovered_relays:
            return None
        return [
            key
            for key, item in self.objects.items()
            if relay not in item.files_by_relay or not item.files_by_relay[relay] <= item.contents.files
        ]

    def may_seal_files(self, storage_key: ObjectKey) -> bool:
        """Whether the object is open, or a relay may have a declaration that this ledger has not read."""
        return bool(self.list_objects(storage_key)) or not self._recovered_relays.issuperset(self._relays)

    def has_recovered(self, now: float) -> bool:
        """Whether the relays that answer have sent their declarations."""
        timeout_s, relays = self._context.config.settings.link_timeout_s, self._holdings.reports
        return bool(self._recovered_relays or self._unanswered_since) and all(
            relay in self._recovered_relays or now > self._unanswered_since.get(relay, now) + timeout_s
            for relay in relays
        )

    def _adopt_submission(self, submission: Submission, progress_time: float) -> None:
        """Add another node's `submission`, unless it has nothing left to seal."""
        key = submission.object_key
        probe = OpenObject(key, self._contents.get_contents(key), progress_time, {b"": submission})
        probe.inherit_sealed_files()
        # A rival image is never sealed from a submission, so its manifest must be known first.
        if probe.needs_manifest() and (submission.storage_key == key or probe.contents.entries):
            self.add_submission(submission, progress_time)

    def send_queries(self, now: float) -> None:
        """Query the relays and update the siblings about each object whose query is due."""
        self._query_declarations(now)
        live_peers = self._context.view.live_peers
        has_new_peer, self._live_peers = bool(live_peers - self._live_peers), live_peers
        due_objects = self._queries.take_due_items(now)
        for open_object in self.objects.values() if has_new_peer else due_objects:
            stall_time = min(open_object.file_time + _MIN_QUERY_INTERVAL_S, open_object.query_deadline)
            if now < stall_time and not has_new_peer:
                self._queries.schedule_item(open_object, stall_time)
            else:
                self.send_query(open_object, now)

    def send_query(self, open_object: OpenObject, now: float) -> None:
        idle_s = now - open_object.progress_time
        file_count = max(len(submission.assignments) for submission in open_object.submissions.values())
        interval_s = min(_MIN_QUERY_INTERVAL_S + idle_s * _QUERY_INTERVAL_PER_IDLE_S, _MAX_QUERY_INTERVAL_S)
        if idle_s > _MIN_QUERY_INTERVAL_S and not any(
            item.files for item in open_object.submissions.values()
        ):
            interval_s = (
                _MAX_QUERY_INTERVAL_S if open_object.has_report else interval_s
            )  # Its client is queued.
        self._schedule_query(open_object, scale_retry_interval(interval_s, file_count), now)
        query = UploadQuery(open_object.storage_key, (), self._replicate_submissions(open_object, now))
        open_object.has_queried = True
        for relay in self._relays:
            if relay in self._context.view.live_peers:
                self._context.outbox.send(relay, query)
            else:
                open_object.files_by_relay.pop(relay, None)

    def _replicate_submissions(self, open_object: OpenObject, now: float) -> tuple[tuple[bytes, bytes], ...]:
        """Store the submissions and send them to the siblings. Returns the ID and the record of each."""
        records = {key: msgspec.msgpack.encode(item) for key, item in open_object.submissions.items()}
        for submission_id, submission in open_object.submissions.items():
            update = SubmissionUpdate(records[submission_id], now - open_object.progress_time)
            if open_object.has_unsaved_changes:
                self._context.catalog.put_state(_get_state_key(submission), update.record)
            for sibling in self._context.replicas.siblings:
                if not submission.exposure.program or self._context.replicas.supports_programs(sibling):
                    self._context.outbox.send(sibling, update)
        open_object.has_unsaved_changes = False
        return tuple(records.items())

    def _query_declarations(self, now: float) -> None:
        """Ask only the relays whose report has arrived, which shows the manifests that this ledger lacks."""
        for relay in sorted(self._holdings.reports.keys() - self._recovered_relays):
            if relay not in self._unanswered_since or now >= self._recovery_time:
                self._unanswered_since.setdefault(relay, now)
                self._context.outbox.send(relay, DeclarationQuery())
        if now >= self._recovery_time:
            self._recovery_time = now + _MIN_QUERY_INTERVAL_S

    def _add_files(
        self, open_object: OpenObject, submission: Submission, files: Iterable[FileKey], now: float
    ) -> None:
        for file in files:
            label = submission.get_label(file)
            if (
                label in submission.assignments
                and label not in submission.files
                and not open_object.is_dropped(file)
            ):
                submission.files[label] = file
                self.record_progress(open_object, now)
