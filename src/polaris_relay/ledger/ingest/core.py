"""The summit ledger's side of ingest: it answers clients, and joins the parts that seal their objects.

Invariants:
- The first file list and exposure of an object stand, and so does the first submission that is sealed.
- A ledger that may be behind its peers accepts no new object that a peer could contradict.
"""

import math
from collections.abc import Callable

from polaris_relay.ledger.acquisition import Acquirer
from polaris_relay.ledger.ingest.activation import ActivationExchange
from polaris_relay.ledger.ingest.contents import ContentsIndex, ObjectContents, find_conflict
from polaris_relay.ledger.ingest.open_objects import MAX_OPEN_OBJECTS, OpenObjects
from polaris_relay.ledger.ingest.pairing import assign_files
from polaris_relay.ledger.ingest.pinning import pin_declaration, validate_declaration
from polaris_relay.ledger.ingest.sealing import STALL_TIMEOUT_S, Sealer
from polaris_relay.ledger.ingest.space_grants import SpaceGrants, SpaceRequest
from polaris_relay.ledger.ingest.submission import (
    Submission,
    check_repetition,
    compute_declaration_digest,
    convert_contents,
    derive_submission,
)
from polaris_relay.ledger.ingest.tickets import Ticket, encode_ticket
from polaris_relay.ledger.sequences import SequenceAllocator
from polaris_relay.ledger.site_state import SiteState
from polaris_relay.model.api import Abandonment, Declaration, Upload, UploadPlan
from polaris_relay.model.custody_messages import FilesStored
from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.ingest_messages import PipelineUpdate, SubmissionUpdate, UploadQuery, UploadReport
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.network import Envelope
from polaris_relay.model.sequence import EMPTY_SEQUENCES

INGEST_MESSAGES = (UploadReport, SubmissionUpdate, PipelineUpdate, FilesStored)
_SEARCH_INTERVAL_S = 10.0
"""Time between two passes over the partial images, in search of files that release 0.3.0 stored."""


class IngestCore:
    def __init__(
        self,
        state: SiteState,
        index: ContentsIndex,
        acquirer: Acquirer,
        sequences: SequenceAllocator,
        is_token_issuer: Callable[[bytes], bool],
    ) -> None:
        self._state = state
        self._index = index
        self._acquirer = acquirer
        self._is_token_issuer = is_token_issuer
        self._open_objects = OpenObjects(state, index)
        self._sealer = Sealer(state, self._open_objects, sequences)
        self._space_grants = SpaceGrants(self._count_missing_files)
        self.activations = ActivationExchange(state)
        self._tick_time = state.start_time
        self._unsearched = EMPTY_SEQUENCES
        self._search_time = -math.inf

    def is_ready(self, now: float) -> bool:
        """Whether this ledger has heard from another site and its siblings, or has waited long enough."""
        has_heard_peers = (
            bool(self._state.inventories.reachable_sites) and self.activations.has_heard_siblings
        )
        return has_heard_peers or self._has_waited_for_peers(now)

    def find_submission(self, key: ObjectKey) -> Submission | None:
        """Return the most advanced submission of `key`, if the object is waiting for files."""
        open_object = self._open_objects.objects.get(key)
        return open_object.find_leading_submission() if open_object else None

    def list_stalled_submissions(self) -> list[Submission]:
        """Return the most advanced submission of each unsealed object whose upload has stalled."""
        submissions = (
            open_object.find_leading_submission()
            for open_object in self._open_objects.objects.values()
            if not open_object.contents.is_sealed
            and self._tick_time >= open_object.progress_time + STALL_TIMEOUT_S
        )
        return [submission for submission in submissions if submission is not None]

    def declare_object(self, declaration: Declaration, now: float) -> UploadPlan:
        names = self._list_validated_names(declaration)
        if (clocks := declaration.clocks) and self._is_token_issuer(clocks.summit.incarnation):
            self._state.timeline.camera_clock.set_time(clocks.camera_time, clocks.summit.monotonic_time)
        contents = self._index.get_contents(declaration.object_key)
        submission, is_new = self._resolve_submission(declaration, contents, now)
        if is_new:
            self._open_submission(submission, now)
        return self._grant_space(declaration, self._create_upload_plan(names, submission, contents, now), now)

    def abandon_files(self, key: ObjectKey, abandonment: Abandonment, now: float) -> None:
        """Let the image be sealed and saved without the named files. A file that is present stays."""
        contents = self._index.get_contents(key)
        submission = self.find_submission(key)
        if submission is None and not contents.is_sealed:
            raise NotFoundError(f"site {self._state.site} knows no {key.kind} {key.object_id!r}")
        submission = submission or convert_contents(contents)
        declared_names = submission.assignments.keys() | contents.absent_names
        names = declared_names if abandonment.file_names is None else set(abandonment.file_names)
        if undeclared_names := names - declared_names:
            raise InvalidInputError(f"{key} does not declare the file {min(undeclared_names)!r}")
        if not submission.files and names == declared_names:
            raise ConflictError(f"cannot abandon every file of {key}: none has been uploaded")
        if (
            new_names := names
            - submission.files.keys()
            - submission.abandoned_names
            - contents.abandoned_names
        ):
            submission.abandoned_names |= new_names
            open_object = self._open_objects.add_submission(submission, now)
            open_object.record_progress(now)
            self._open_objects.send_query(open_object, now)

    def handle_message(self, envelope: Envelope, now: float) -> None:
        match envelope.message:
            case UploadReport() as report:
                self._open_objects.handle_report(envelope.source, report, now)
                self._adopt_unlogged_files(report, now)
            case SubmissionUpdate() as update:
                self._open_objects.handle_update(update, envelope.sent_time, now)
            case PipelineUpdate() as activation:
                self.activations.handle_update(envelope.source, activation)
            case FilesStored(files, sends_upload_reports=False):
                self._attribute_files(envelope.source, files, now)

    def handle_manifest(self, manifest: Manifest) -> None:
        self._open_objects.refresh_contents(manifest.object_key)
        if manifest.entries:
            self._space_grants.record_file_size(manifest.total_bytes / len(manifest.entries))

    def handle_tick(self, now: float) -> None:
        self._tick_time = now
        self.activations.handle_tick(now)
        self._open_objects.send_queries(now)
        self._search_partial_image(now)

    def seal_due_objects(self, now: float) -> list[tuple[Manifest, bytes | None]]:
        return self._sealer.seal_due_objects(now)

    def _attribute_files(self, relay: str, files: list[FileKey], now: float) -> None:
        """A relay of release 0.3.0 names no submission, so its files join the most advanced one."""
        for file in files:
            if submission := self.find_submission(file.object_key):
                report = UploadReport(file.object_key, {submission.submission_id: [file]}, is_complete=False)
                self._open_objects.handle_report(relay, report, now)

    def _has_waited_for_peers(self, now: float) -> bool:
        return now > self._state.start_time + 2 * self._state.config.cluster.link_timeout_s

    def _list_validated_names(self, declaration: Declaration) -> list[str]:
        """Return the file names of `declaration`. Raises InvalidInputError if it is invalid."""
        names = [file.name for file in declaration.files]
        if len(set(names)) != len(names):
            raise InvalidInputError(f"{declaration.object_key} declares the same file name more than once")
        validate_declaration(self._state, declaration)
        return names

    def _resolve_submission(
        self, declaration: Declaration, contents: ObjectContents, now: float
    ) -> tuple[Submission, bool]:
        """Return the submission of `declaration`, and whether it has files to add and is not open yet."""
        key, digest = declaration.object_key, compute_declaration_digest(declaration)
        open_object = self._open_objects.objects.get(key)
        submissions = open_object.submissions.values() if open_object else ()
        own_submissions = [item for item in submissions if item.declaration_digest == digest]
        own_files = (file for item in own_submissions for file in item.files.values())
        if file := self._open_objects.conflicts.get((key, digest)) or find_conflict(
            contents.entries, own_files
        ):
            raise ConflictError(f"{key} already has a file {file.name!r} with other bytes")
        if extending := [item for item in own_submissions if item.extends(contents)]:
            return max(extending, key=lambda submission: len(submission.files)), False
        earlier = self.find_submission(key) or (
            convert_contents(contents) if contents.is_sealed else self._plan_object(declaration, now)
        )
        check_repetition(declaration, earlier, contents)
        if all(file.name in contents.entries for file in declaration.files):
            return earlier, False
        if contents.is_sealed and not earlier.may_be_continued(declaration):
            raise ConflictError(f"{key} is already sealed with the files of another camera")
        if open_object is None and len(self._open_objects.objects) >= MAX_OPEN_OBJECTS:
            raise RetryableError(f"too many objects are waiting for files: limit={MAX_OPEN_OBJECTS}")
        submission = derive_submission(self._state, declaration, earlier)
        submission.declaring_ledger = earlier.declaring_ledger or self._state.node_name
        return submission, True

    def _open_submission(self, submission: Submission, now: float) -> None:
        key = submission.object_key
        open_object = self._open_objects.add_submission(submission, now)
        open_object.declaration_time = now
        open_object.record_progress(now)
        self._open_objects.send_query(open_object, now)
        timeline = self._state.timeline
        timeline.record_readout(key, now - timeline.estimate_age(key, submission.exposure, now))
        timeline.record_stage(key, "declared", now)

    def _plan_object(self, declaration: Declaration, now: float) -> Submission:
        """Pin and pair an object that this ledger has not heard of."""
        state, key = self._state, declaration.object_key
        # A client asks for a token only before its first submission, so no older manifest is expected.
        is_first_submission = declaration.token is not None and self._is_token_issuer(declaration.token)
        may_be_behind = not self.is_ready(now) or bool(state.find_unknown_manifests())
        if may_be_behind and not (is_first_submission and self._has_waited_for_peers(now)):
            raise RetryableError("the summit ledger is catching up with the other sites")
        pin = pin_declaration(state, declaration, self._open_objects.objects.keys())
        age_s = state.timeline.estimate_age(key, declaration.exposure, now)
        return Submission(
            object_key=key,
            exposure=declaration.exposure,
            assignments=assign_files(declaration, pin.reference),
            reference_id=pin.reference_id,
            pipeline_id=pin.pipeline_id,
            reference_selection=pin.selection,
            token=declaration.token,
            was_declared_late=age_s >= state.config.cluster.deadline_s,
        )

    def _count_missing_files(self, key: ObjectKey) -> int:
        if submission := self.find_submission(key):
            return len(submission.assignments.keys() - submission.files.keys() - submission.abandoned_names)
        return 0

    def _grant_space(self, declaration: Declaration, plan: UploadPlan, now: float) -> UploadPlan:
        """Return `plan`, or raise StorageFullError while the free space is granted to other objects."""
        state, key, exposure = self._state, declaration.object_key, declaration.exposure
        is_recent = state.timeline.estimate_age(key, exposure, now) < state.config.cluster.deadline_s
        request = SpaceRequest(
            object_key=key,
            file_count=len(plan.uploads),
            missing_count=sum(upload.is_needed for upload in plan.uploads),
            total_bytes=declaration.total_bytes,
            is_fresh=is_recent and not exposure.is_calibration,
            readout_time=exposure.readout_time,
        )
        relay_free_bytes = [report.free_bytes for report in state.holdings.reports.values()]
        self._space_grants.request_grant(request, relay_free_bytes, now)
        return plan

    def _create_upload_plan(
        self, names: list[str], submission: Submission, contents: ObjectContents, now: float
    ) -> UploadPlan:
        state, key = self._state, submission.object_key
        relays = state.holdings.reports.keys() & state.view.responsive_peers
        lost_files = set[FileKey]().union(*map(self._acquirer.list_missing_files, contents.sequences))
        held_files = {entry.file for entry in contents.entries.values()} - lost_files
        if open_object := self._open_objects.objects.get(key):
            for relay in relays & open_object.files_by_relay.keys():
                held_files |= open_object.files_by_relay[relay] - lost_files
        age_s = state.timeline.estimate_age(key, submission.exposure, now)
        uploads = []
        for name in names:
            assignment, stored = submission.assignments[name], submission.files.get(name)
            ranking = state.placement.rank_relays(state.site, assignment.placement_index)
            ranking.sort(key=lambda relay: relay not in relays)
            ticket = Ticket(
                *(key, name, assignment, submission.pipeline_id, submission.exposure, age_s),
                submission_id=submission.submission_id,
                digest=stored.digest if stored else None,
            )
            uploads.append(Upload(name, encode_ticket(ticket), ranking, stored, stored not in held_files))
        return UploadPlan(uploads)

    def _search_partial_image(self, now: float) -> None:
        """Ask the relays about the next partial image. Release 0.3.0 could omit files that they stored."""
        state = self._state
        if not self._unsearched and now >= self._search_time and state.holdings.reports:
            self._unsearched, self._search_time = self._index.incomplete, now + _SEARCH_INTERVAL_S
        if (sequence := next(reversed(self._unsearched), None)) is None:
            return
        self._unsearched = self._unsearched.without_number(sequence)
        if manifest := state.manifests.get_manifest(sequence):
            missing_names = self._index.get_contents(manifest.object_key).missing_names
            for relay in state.holdings.reports:
                state.outbox.send(relay, UploadQuery(manifest.object_key, tuple(sorted(missing_names))))

    def _adopt_unlogged_files(self, report: UploadReport, now: float) -> None:
        if not report.unlogged_files:
            return
        key, contents = report.object_key, self._index.get_contents(report.object_key)
        if found := [item for item in report.unlogged_files if item.file.name in contents.missing_names]:
            earlier = self.find_submission(key) or convert_contents(contents)
            declaration = Declaration(key, earlier.exposure, [item.description for item in found])
            submission = derive_submission(self._state, declaration, earlier)
            submission.files = {item.file.name: item.file for item in found} | submission.files
            self._open_objects.add_submission(submission, now).record_progress(now)
