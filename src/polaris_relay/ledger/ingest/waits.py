"""The waits of ingest clients. A wait names its submission, and learns which files have reached a milestone.

Invariants:
- An update is computed at the end of a step, from the manifests of the wait's own submission.
- Sessions are only in memory, and carry no promise: a client adds its waits again if its connection ends.
- An image that the summit holds, and that waits for another site, is examined when a receipt or a manifest of
  it changes. A backlog of waiting images therefore costs no requests, and no work in each step.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from polaris_relay.ledger.ingest.contents import ContentsIndex, ObjectContents
from polaris_relay.ledger.ingest.open_objects import OpenObjects
from polaris_relay.ledger.ingest.readiness import Readiness
from polaris_relay.ledger.ingest.submission import Submission
from polaris_relay.ledger.ingest.upload_plans import UploadPlanner
from polaris_relay.ledger.milestones import Milestones
from polaris_relay.model.api import Milestone
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.submissions import FileDigest, Wait, WaitState, WaitUpdate
from polaris_relay.protocol.timers import Timers

_MAX_WAIT_COUNT = 1_000_000
_MIN_UNSETTLED_INTERVAL_S, _MAX_UNSETTLED_INTERVAL_S = 0.5, 4.0
"""For a submission that waits for more than receipts, such as a repair. It grows until the next change."""
_INTERVAL_PER_UNCHANGED_S = 0.25
_SETTLED_INTERVAL_S = 120.0
_MAX_OBJECTS_PER_STEP = 256

NumberedUpdate = tuple[int, Wait, WaitUpdate]


@dataclass(eq=False)
class Session:
    send_updates: Callable[[list[NumberedUpdate]], object]
    """Called at the end of each step that changes the state of a wait. One that is reached has ended."""
    entries: dict[int, "_Entry"] = field(default_factory=dict)


@dataclass(eq=False)
class _Entry:
    session: Session
    number: int
    wait: Wait
    sent_state: WaitState = WaitState.PENDING


@dataclass
class _Progress:
    """The state of one submission."""

    held_files: set[FileDigest] | None
    """The files that need no further upload. None if the submission must be declared again."""
    files: dict[FileDigest, set[Milestone]] = field(default_factory=dict)
    """The sealed files, and the milestones that each has reached by itself."""
    milestones: list[Milestone] = field(default_factory=list)
    """Of the whole object."""
    abandoned_names: frozenset[str] = frozenset()
    is_settled: bool = False
    """Whether only a receipt or a manifest can change it."""
    rival_id: str | None = None

    def create_update(self, wait: Wait) -> WaitUpdate:
        if wait.is_per_file:
            if self.files and all(wait.milestone in self.files.get(file, ()) for file in wait.files):
                return WaitUpdate(WaitState.REACHED, list(wait.files), rival_id=self.rival_id)
        elif wait.milestone in self.milestones and all(file in self.files for file in wait.files):
            return WaitUpdate(WaitState.REACHED, sorted(self.files), sorted(self.abandoned_names))
        is_pending = self.held_files is not None and self.held_files.issuperset(wait.files)
        return WaitUpdate(WaitState.PENDING if is_pending else WaitState.DECLARE_AGAIN)


def _get_pair(file: FileKey) -> FileDigest:
    return file.name, file.digest


class WaitRegistry:
    def __init__(
        self,
        contents: ContentsIndex,
        milestones: Milestones,
        open_objects: OpenObjects,
        planner: UploadPlanner,
        readiness: Readiness,
    ) -> None:
        self._contents = contents
        self._milestones = milestones
        self._open_objects = open_objects
        self._planner = planner
        self._readiness = readiness
        self._change_times: dict[ObjectKey, float] = {}
        """For each object that has been examined since its last change, when that first happened."""
        self._entries: dict[ObjectKey, dict[_Entry, None]] = {}
        self._entry_count = 0
        self._examinations = Timers[ObjectKey]()
        self._sequences: dict[ObjectKey, list[SequenceNumber]] = {}
        self._keys: dict[SequenceNumber, set[ObjectKey]] = {}
        """The awaited objects that depend on each manifest."""
        self._deciding_sets: list[SequenceSet] = []

    def add_wait(self, session: Session, number: int, wait: Wait) -> None:
        self.remove_waits(session, [number])
        if self._entry_count >= _MAX_WAIT_COUNT:
            raise RetryableError(f"too many clients are waiting: limit={_MAX_WAIT_COUNT}")
        entry = session.entries[number] = _Entry(session, number, wait)
        self._entries.setdefault(wait.object_key, {})[entry] = None
        self._entry_count += 1
        self.handle_change(wait.object_key)

    def remove_waits(self, session: Session, numbers: Iterable[int]) -> None:
        for entry in list(filter(None, map(session.entries.get, numbers))):
            self._remove_entry(entry)

    def examine_wait(self, wait: Wait, now: float) -> WaitUpdate:
        return self._create_update(wait, {}, now)

    def handle_change(self, key: ObjectKey) -> None:
        """Call this when `key` has a new manifest or its batch."""
        if key in self._entries:
            self._examinations.schedule_item(key, -math.inf)
            self._change_times.pop(key, None)

    def finish_step(self, now: float) -> None:
        self._find_changed_receipts()
        updates: dict[Session, list[NumberedUpdate]] = {}
        for key in self._examinations.take_due_items(now, _MAX_OBJECTS_PER_STEP):
            self._examine_object(key, updates, now)
        for session, session_updates in updates.items():
            session.send_updates(session_updates)

    def _find_changed_receipts(self) -> None:
        sets = self._milestones.list_deciding_sets() if self._entries else []
        changed = EMPTY_SEQUENCES
        for earlier, current in zip(self._deciding_sets, sets, strict=False):
            if earlier is not current and earlier != current:
                changed |= (current - earlier) | (earlier - current)
        self._deciding_sets = sets
        # A site that returns changes its whole history.
        sequences = changed if len(changed) < len(self._keys) else filter(changed.__contains__, self._keys)
        for key in sorted({key for sequence in sequences for key in self._keys.get(sequence, ())}):
            self.handle_change(key)

    def _examine_object(
        self, key: ObjectKey, updates: dict[Session, list[NumberedUpdate]], now: float
    ) -> None:
        progress: dict[tuple[ObjectKey, bytes], _Progress] = {}
        for entry in list(self._entries[key]):
            if (update := self._create_update(entry.wait, progress, now)).state is not entry.sent_state:
                entry.sent_state = update.state
                updates.setdefault(entry.session, []).append((entry.number, entry.wait, update))
            if update.state is WaitState.REACHED:
                self._remove_entry(entry)
        if key in self._entries:
            self._watch_sequences(key, self._contents.list_sequences(key))
            interval_s = (now - self._change_times.setdefault(key, now)) * _INTERVAL_PER_UNCHANGED_S
            interval_s = min(max(interval_s, _MIN_UNSETTLED_INTERVAL_S), _MAX_UNSETTLED_INTERVAL_S)
            is_settled = all(item.is_settled for item in progress.values())
            self._examinations.schedule_item(key, now + (_SETTLED_INTERVAL_S if is_settled else interval_s))

    def _watch_sequences(self, key: ObjectKey, sequences: list[SequenceNumber]) -> None:
        for sequence in self._sequences.pop(key, ()):
            self._keys[sequence].discard(key)
            if not self._keys[sequence]:
                del self._keys[sequence]
        if sequences:
            self._sequences[key] = sequences
        for sequence in sequences:
            self._keys.setdefault(sequence, set()).add(key)

    def _remove_entry(self, entry: _Entry) -> None:
        key = entry.wait.object_key
        del entry.session.entries[entry.number], self._entries[key][entry]
        self._entry_count -= 1
        if not self._entries[key]:
            del self._entries[key]
            self._examinations.cancel_item(key)
            self._change_times.pop(key, None)
            self._watch_sequences(key, [])

    def _create_update(
        self, wait: Wait, progress: dict[tuple[ObjectKey, bytes], _Progress], now: float
    ) -> WaitUpdate:
        """`progress` holds the results of this call for the other waits of the same submission."""
        if (identity := (wait.object_key, wait.submission_id)) not in progress:
            progress[identity] = self._compute_progress(*identity)
        update = progress[identity].create_update(wait)
        if update.state is WaitState.DECLARE_AGAIN:
            progress[identity].is_settled = False
            if not self._readiness.is_ready(now):  # The relays or a peer may have what this ledger lacks.
                return WaitUpdate(WaitState.PENDING)
        return update

    def _compute_progress(self, key: ObjectKey, submission_id: bytes) -> _Progress:
        contents, open_object = self._contents.get_contents(key), self._open_objects.objects.get(key)
        submission = open_object.find_submission(submission_id) if open_object else None
        own = contents.find_exposure(submission_id)
        if own is None and not (submission and submission.extends(contents)):
            return _Progress(None)
        if own is not None and own is not contents:
            return self._compute_rival_progress(key, own)
        if own is not None:  # The open submission of a sealed image may have joined it by its fingerprints.
            submission = self._open_objects.find_leading_submission(key)
        progress = self._compute_file_progress(key, contents, submission)
        progress.milestones = self._milestones.list_milestones(
            contents.sequences if contents.is_complete else []
        )
        copies = progress.milestones
        if not copies or self._milestones.is_fetching_manifests():
            copies = self._milestones.list_copy_milestones(contents.sequences)
        progress.is_settled = copies == [Milestone.HELD] and (
            open_object is None or progress.milestones == copies or open_object.is_fully_recorded()
        )
        return progress

    def _compute_rival_progress(self, key: ObjectKey, rival: ObjectContents) -> _Progress:
        """The whole of a rival reaches no milestone. Its next declaration names the saved rival image."""
        if (rival_id := self._contents.find_rival_id(rival)) is None:
            progress = self._compute_file_progress(key, rival, None)
            progress.files = {}  # The client could not tell which image has them.
            return progress
        key = ObjectKey(key.kind, rival_id)
        progress = self._compute_file_progress(key, rival, self._open_objects.find_leading_submission(key))
        progress.rival_id = rival_id
        if not rival.is_keyed and Milestone.SAVED in self._milestones.list_copy_milestones(rival.sequences):
            progress.held_files = None
        return progress

    def _compute_file_progress(
        self, key: ObjectKey, contents: ObjectContents, submission: Submission | None
    ) -> _Progress:
        """The files of a partial image without a key reach no milestone, because it may yet lose its ID."""
        known_files = contents.files.union(submission.files.values() if submission else ())
        held_files = self._planner.find_held_files(key, contents) & known_files
        progress = _Progress(set(map(_get_pair, held_files)), abandoned_names=contents.abandoned_names)
        sequences = contents.sequences
        for manifest in contents.manifests:
            milestones = []
            if contents.is_keyed and manifest.sequence in sequences:
                # Late files alone make no image, so they depend on the first manifest or on its batch.
                first = [] if contents.has_batch else sequences[:1]
                milestones = self._milestones.list_copy_milestones([manifest.sequence, *first])
            for entry in manifest.entries:
                progress.files.setdefault(_get_pair(entry.file), set()).update(milestones)
        return progress
