"""The summit ledger's side of ingest: declarations, upload plans and the sealing of manifests.

Invariants:
- A sequence number is never reused: each incarnation draws new epochs and counts from 0.
- The first bytes stored under a file name stand, and so do an object's file list and exposure.
- The seal timeout runs only while the summit can take files: a partial image omits alerts permanently.
- A ledger that may be behind its peers accepts no declaration that a peer could contradict.
"""

import itertools
import logging

import msgspec
from cachetools import FIFOCache

from polaris_relay.ledger.acquisition import Acquirer
from polaris_relay.ledger.ingest.pairing import Assignment, assign_files
from polaris_relay.ledger.ingest.pinning import (
    choose_reference,
    get_active_pipeline,
    is_reference_distributed,
)
from polaris_relay.ledger.ingest.tickets import Ticket, encode_ticket
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.api import Declaration, Upload, UploadPlan
from polaris_relay.model.errors import ConflictError, InvalidInputError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, Manifest
from polaris_relay.model.sequence import SequenceNumber, create_epoch

logger = logging.getLogger(__name__)

MAX_OPEN_SUBMISSIONS = 1024
_MAX_RECENT_FILES = 4096
_SUBMISSION_PREFIX = "submission/"
_SYNCHRONIZED_KEY = "has-synchronized"
_SAVE_INTERVAL_S = 1.0


class Submission(msgspec.Struct):
    """An object between its declaration and its manifest."""

    object_key: ObjectKey
    exposure: Exposure
    assignments: dict[str, Assignment]
    reference_id: str | None = None
    pipeline_id: str | None = None
    token: bytes | None = None
    is_supplement: bool = False
    files: dict[str, FileKey] = {}


class Sealer:
    def __init__(self, state: SiteState, acquirer: Acquirer) -> None:
        self._state = state
        self._acquirer = acquirer
        # Only manifests that yield a batch share an epoch, which keeps subscribers' cursors free of gaps.
        self._epochs: dict[bool, int] = {}
        self._counters = {flag: itertools.count() for flag in (False, True)}
        stored = state.catalog.list_state(_SUBMISSION_PREFIX).values()
        submissions = [msgspec.msgpack.decode(value, type=Submission) for value in stored]
        self.submissions = {submission.object_key: submission for submission in submissions}
        self._progress_times = dict.fromkeys(self.submissions, state.start_time)
        self._tick_time = state.start_time
        self._save_times: dict[ObjectKey, float] = {}
        self._recent_files: FIFOCache[tuple[ObjectKey, str], FileKey] = FIFOCache(_MAX_RECENT_FILES)
        """An upload that outlasts the seal timeout counts when its object is declared again."""
        self._has_synchronized = bool(state.catalog.list_state(_SYNCHRONIZED_KEY))
        self._sealed: list[tuple[Manifest, bytes | None]] = []

    def is_ready(self, now: float) -> bool:
        """Whether this ledger knows the references. With an empty disk, that takes a peer's inventory."""
        state = self._state
        has_waited = now > state.start_time + 2 * state.config.cluster.link_timeout_s
        # A peer is reachable one step before its inventory is merged into `state.distributed`.
        has_references = not (state.distributed - state.manifests.sequences) and not any(
            inventory.distributed - state.distributed for inventory in state.list_reachable_inventories()
        )
        return (
            has_references
            and self._has_synchronized
            and (has_waited or bool(state.inventories.reachable_sites))
        )

    def declare_object(self, declaration: Declaration, now: float) -> UploadPlan:
        state, key = self._state, declaration.object_key
        names = [file.name for file in declaration.files]
        if len(set(names)) != len(names):
            raise InvalidInputError(f"{key} declares the same file name more than once")
        if (clocks := declaration.clocks) and clocks.summit.incarnation == state.incarnation:
            state.timeline.camera_clock.set_time(clocks.camera_time, clocks.summit.monotonic_time)
        manifests = state.manifests.list_manifests(key)
        if all(manifest.is_supplement for manifest in manifests):
            manifests = []  # A lost disk can leave only the stragglers' manifest, which yields no batch.
        if key not in self.submissions and not manifests:
            self._open_submission(self._create_submission(declaration, now), now)
            uploaded = (self._recent_files.get((key, name)) for name in names)
            self.handle_files_stored(list(filter(None, uploaded)), now)
            if key not in self.submissions:
                manifests = state.manifests.list_manifests(key)
        plans = self._list_plans(key, manifests)
        self._check_repetition(declaration, plans, manifests)
        planned_names = {name for plan in plans for name in plan.assignments}
        if stragglers := [name for name in names if name not in planned_names]:
            supplement = self.submissions.get(key) or Submission(
                key, plans[0].exposure, {}, is_supplement=True
            )
            supplement.assignments |= {
                name: Assignment(index, None, None) for index, name in enumerate(stragglers)
            }
            self._open_submission(supplement, now)
            plans.append(supplement)
        return self._create_upload_plan(names, plans, manifests, now)

    def handle_files_stored(self, files: list[FileKey], now: float) -> None:
        for file in files:
            self._recent_files[file.object_key, file.name] = file
            submission = self.submissions.get(file.object_key)
            if submission and file.name in submission.assignments and file.name not in submission.files:
                submission.files[file.name] = file
                self._progress_times[file.object_key] = now
                self._save_times.setdefault(file.object_key, now + _SAVE_INTERVAL_S)
                if len(submission.files) == len(submission.assignments):
                    self._seal(submission)

    def restart_timeout(self, key: ObjectKey, now: float) -> None:
        if key in self.submissions:
            self._progress_times[key] = now

    def handle_tick(self, now: float) -> None:
        state = self._state
        if not self._has_synchronized and state.inventories.reachable_sites:
            self._has_synchronized = True
            state.catalog.put_state(_SYNCHRONIZED_KEY, b"")
        was_paused = now > self._tick_time + state.config.cluster.link_timeout_s
        self._tick_time = now
        for key, submission in list(self.submissions.items()):
            if was_paused or self._is_upload_blocked(submission):
                self._progress_times[key] = now
            if now < self._progress_times[key] + state.config.cluster.seal_timeout_s:
                if self._save_times.get(key, float("inf")) <= now:
                    self._save_submission(submission)
            elif submission.files and key.kind is ObjectKind.IMAGE:
                self._seal(submission)
            else:
                # An empty image or a partial reference is useless, and a later declaration starts it again.
                self._close_submission(key)

    def take_sealed(self) -> list[tuple[Manifest, bytes | None]]:
        """Return the manifests sealed since the last call, each with its client's token."""
        sealed, self._sealed = self._sealed, []
        return sealed

    def _is_upload_blocked(self, submission: Submission) -> bool:
        """Whether no relay answers, or none has space for another file until a stored image is evicted."""
        holdings = self._state.holdings
        if not holdings.reports:
            return True
        file_bytes = max((file.size for file in submission.files.values()), default=0)
        is_full = all(report.free_bytes < file_bytes for report in holdings.reports.values())
        return is_full and bool(holdings.complete - self._state.manifests.references)

    def _create_submission(self, declaration: Declaration, now: float) -> Submission:
        state = self._state
        is_first_submission = declaration.token == state.incarnation
        is_catch_up_long = now > state.start_time + state.config.cluster.seal_timeout_s
        is_behind = bool(state.find_unknown_manifests())
        if not self.is_ready(now) or (is_behind and not (is_first_submission and is_catch_up_long)):
            raise RetryableError("the summit ledger is catching up with the other sites")
        # Only a processing site or the client can reveal a rollback to before the newest reference.
        is_informed = any(site in state.config.processing_sites for site in state.inventories.reachable_sites)
        for reference_id in () if is_informed else declaration.known_reference_ids:
            if not is_reference_distributed(state, reference_id):
                raise RetryableError(f"the summit must recover reference {reference_id!r} from another site")
        if len(self.submissions) >= MAX_OPEN_SUBMISSIONS:
            raise RetryableError(f"too many unsealed objects: limit={MAX_OPEN_SUBMISSIONS}")
        reference = choose_reference(state, declaration)
        return Submission(
            object_key=declaration.object_key,
            exposure=declaration.exposure,
            assignments=assign_files(declaration, reference),
            reference_id=reference.object_id if reference else None,
            pipeline_id=get_active_pipeline(state) if reference else None,
            token=declaration.token,
        )

    def _list_plans(self, key: ObjectKey, manifests: list[Manifest]) -> list[Submission]:
        """Return the object's manifests in the form of submissions, then its open submission."""
        plans = [
            Submission(
                object_key=key,
                exposure=manifest.exposure,
                assignments={
                    e.file.name: Assignment(e.placement_index, e.detector, e.reference)
                    for e in manifest.entries
                },
                reference_id=manifest.reference_id,
                pipeline_id=manifest.pipeline_id,
                files={entry.file.name: entry.file for entry in manifest.entries},
            )
            for manifest in sorted(manifests, key=lambda manifest: manifest.is_supplement)
        ]
        return [*plans, self.submissions[key]] if key in self.submissions else plans

    def _check_repetition(
        self, declaration: Declaration, plans: list[Submission], manifests: list[Manifest]
    ) -> None:
        key, reference_id = declaration.object_key, plans[0].reference_id
        known_names = set().union(
            *(plan.assignments for plan in plans), *(m.missing_files for m in manifests)
        )
        for file in declaration.files:
            if file.name not in known_names:
                raise ConflictError(f"{key} already exists with other files: it has no file {file.name!r}")
        if declaration.reference_id not in (None, reference_id) and not plans[0].exposure.is_calibration:
            raise ConflictError(f"{key} already exists with reference_id={reference_id!r}")

    def _create_upload_plan(
        self, names: list[str], plans: list[Submission], manifests: list[Manifest], now: float
    ) -> UploadPlan:
        state, key = self._state, plans[0].object_key
        acquisitions = filter(None, (self._acquirer.acquisitions.get(m.sequence) for m in manifests))
        lost_files = {file for acquisition in acquisitions for file in acquisition.missing}
        age_s = state.timeline.estimate_age(key, plans[0].exposure, now)
        uploads = []
        for name in names:
            plan = next(plan for plan in plans if name in plan.assignments)
            assignment, stored = plan.assignments[name], plan.files.get(name)
            ranking = state.placement.rank_relays(state.site, assignment.placement_index)
            ranking.sort(key=lambda relay: relay not in state.holdings.reports)
            ticket = encode_ticket(Ticket(key, name, assignment, plan.pipeline_id, plan.exposure, age_s))
            uploads.append(Upload(name, ticket, ranking, stored, stored is None or stored in lost_files))
        return UploadPlan(uploads)

    def _open_submission(self, submission: Submission, now: float) -> None:
        key, timeline = submission.object_key, self._state.timeline
        self.submissions[key] = submission
        self._progress_times[key] = now
        self._save_submission(submission)
        timeline.record_readout(key, now - timeline.estimate_age(key, submission.exposure, now))
        timeline.record_stage(key, "declared", now)

    def _save_submission(self, submission: Submission) -> None:
        self._save_times.pop(submission.object_key, None)
        encoded = msgspec.msgpack.encode(submission)
        self._state.catalog.put_state(f"{_SUBMISSION_PREFIX}{submission.object_key}", encoded)

    def _close_submission(self, key: ObjectKey) -> None:
        del self.submissions[key], self._progress_times[key]
        self._save_times.pop(key, None)
        self._state.catalog.delete_state(f"{_SUBMISSION_PREFIX}{key}")

    def _create_sequence(self, needs_batch: bool) -> SequenceNumber:
        """Sequence order selects the newest reference, so an epoch follows the known ones on any clock."""
        state = self._state
        if needs_batch not in self._epochs:
            newest_epoch = max(state.manifests.sequences.epochs, default=0)
            self._epochs[needs_batch] = create_epoch(state.get_wall_time(), state.rng, newest_epoch)
        return SequenceNumber(self._epochs[needs_batch], next(self._counters[needs_batch]))

    def _seal(self, submission: Submission) -> None:
        key = submission.object_key
        needs_batch = key.kind is ObjectKind.IMAGE and not submission.is_supplement
        files = sorted(submission.files.values())
        manifest = Manifest(
            sequence=self._create_sequence(needs_batch),
            object_key=key,
            exposure=submission.exposure,
            entries=tuple(submission.assignments[file.name].create_entry(file) for file in files),
            missing_files=tuple(sorted(submission.assignments.keys() - submission.files.keys())),
            reference_id=submission.reference_id,
            pipeline_id=submission.pipeline_id,
            is_supplement=submission.is_supplement,
        )
        if manifest.missing_files:
            extra = {"image_id": key.object_id}
            logger.warning("sealing %s without %d files", key, len(manifest.missing_files), extra=extra)
        self._close_submission(key)
        self._state.manifests.add_manifest(manifest)
        self._sealed.append((manifest, submission.token))
