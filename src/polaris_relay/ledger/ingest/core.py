"""The summit ledger's side of ingest: it answers clients, and joins the parts that seal their objects.

Invariants:
- A later declaration of an object joins an earlier submission, or is a rival with files of its own. Of two
  rivals, the first that is sealed wins. If two replicas have each sealed one, the batch decides, and
  the other becomes a rival image.
- A conflict is final only if no other exposure can win the ID. Until then it is a RetryableError.
- A ledger that may be behind its peers or its relays accepts no new object that they could contradict.
"""

import itertools
from collections.abc import Callable, Iterable, Sequence

from msgspec.structs import replace

from polaris_relay.ledger.acquisition import Acquirer
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.holdings import SiteHoldings
from polaris_relay.ledger.images import ImageTracker
from polaris_relay.ledger.ingest.activation import ActivationExchange
from polaris_relay.ledger.ingest.contents import ContentsIndex, ObjectContents, find_conflict
from polaris_relay.ledger.ingest.identity import (
    adopt_sealed_identity,
    can_inherit_files,
    choose_declaration_digest,
    corrects_labels,
    find_joined_submission,
    find_own_exposure,
    may_own_files,
)
from polaris_relay.ledger.ingest.open_objects import MAX_OPEN_OBJECTS, OpenObjects
from polaris_relay.ledger.ingest.pairing import assign_files
from polaris_relay.ledger.ingest.pinning import Pinner
from polaris_relay.ledger.ingest.pipelines import PipelineSelector
from polaris_relay.ledger.ingest.sealing import STALL_TIMEOUT_S, Sealer
from polaris_relay.ledger.ingest.space_grants import REQUEST_TIMEOUT_S, SpaceGrants, SpaceRequest
from polaris_relay.ledger.ingest.submission import (
    Submission,
    check_repetition,
    compute_declaration_digest,
    convert_contents,
    derive_submission,
    get_provenance,
)
from polaris_relay.ledger.ingest.tickets import Ticket, encode_ticket
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.losses import LossDetector
from polaris_relay.ledger.manifest_index import ManifestIndex
from polaris_relay.ledger.manifest_offers import ManifestOffers
from polaris_relay.ledger.references.selection import ReferenceIndex
from polaris_relay.ledger.sequences import SequenceAllocator
from polaris_relay.model.api import Abandonment, Declaration, Upload, UploadPlan
from polaris_relay.model.errors import ConflictError, InvalidInputError, NotFoundError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Contention, Manifest, ReferenceManifest
from polaris_relay.model.rival_ids import create_rival_error, is_rival_id
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceSet
from polaris_relay.model.unnamed_files import fit_placeholders
from polaris_relay.protocol.ingest_messages import (
    DeclarationReport,
    PipelineUpdate,
    SubmissionUpdate,
    UnloggedFile,
    UploadConfirmation,
    UploadReport,
)
from polaris_relay.protocol.network import Envelope

INGEST_MESSAGES = (UploadReport, SubmissionUpdate, PipelineUpdate, DeclarationReport)
_REFERENCE_FETCH_TIMEOUT_S = 10.0
"""Time after a ledger becomes ready in which a prediction waits for references that it is fetching."""
_SUBMISSION_SYNC_S = 0.25
"""A sibling sends its open submissions in its first tick after a reconnection, which is within this time."""
_MAX_EXAMINED_PARTIAL_IMAGES = 8
"""A space grant considers this many sealed partial images, the newest ones, to bound its catalog reads."""


class IngestCore:
    def __init__(
        self,
        context: LedgerContext,
        manifests: ManifestIndex,
        holdings: SiteHoldings,
        inventories: InventoryExchange,
        images: ImageTracker,
        offers: ManifestOffers,
        references: ReferenceIndex,
        pipelines: PipelineSelector,
        contents: ContentsIndex,
        pinner: Pinner,
        acquirer: Acquirer,
        losses: LossDetector,
        sequences: SequenceAllocator,
        is_token_issuer: Callable[[bytes], bool],
    ) -> None:
        self._context = context
        self._manifests = manifests
        self._holdings = holdings
        self._inventories = inventories
        self._offers = offers
        self._references = references
        self._contents = contents
        self._pinner = pinner
        self._acquirer = acquirer
        self._losses = losses
        self._is_token_issuer = is_token_issuer
        self._open_objects = OpenObjects(context, holdings, contents)
        self._sealer = Sealer(
            context,
            manifests,
            holdings,
            images,
            offers,
            contents,
            self._open_objects,
            sequences,
            self._find_lost_files,
            self._has_sibling_manifests,
        )
        self._space_grants = SpaceGrants(
            self._count_missing_files,
            self._sum_stored_bytes,
            self._estimate_missing_bytes,
            self._holdings.list_evictable_bytes,
        )
        self.activations = ActivationExchange(context, pipelines)
        self._tick_time = self._unready_time = context.start_time
        self._contact_time = context.start_time
        """When this process last resumed from a pause, or a sibling last became reachable."""
        self._reachable_siblings: set[str] = set()
        self._has_read_declarations = self._has_synchronized = False
        self._unconfirmed_reports: list[tuple[str, UploadReport]] = []

    def is_ready(self, now: float) -> bool:
        """Whether this ledger has its relays' declarations, and its peers' state or a timeout for that."""
        has_peer_state = bool(self._inventories.reachable_sites) and self.activations.has_sibling_updates
        return self._open_objects.has_recovered(now) and (has_peer_state or self._has_waited_for_peers(now))

    def find_submission(self, key: ObjectKey) -> Submission | None:
        """Return the most advanced submission of `key`, if the object is waiting for files."""
        open_object = self._open_objects.objects.get(key)
        return open_object.find_leading_submission() if open_object else None

    def has_pending_additions(self, key: ObjectKey) -> bool:
        open_object = self._open_objects.objects.get(key)
        return open_object is not None and open_object.has_pending_additions()

    def find_contention(self, key: ObjectKey, contents: ObjectContents) -> Contention:
        open_object = self._open_objects.objects.get(key)
        return max(contents.contention, open_object.find_contention() if open_object else Contention.NONE)

    def is_declaration_replicated(self, key: ObjectKey, submission_id: bytes) -> bool:
        """Whether a majority of the replicas knows the open submission, or needs not know it.

        A single host of an unsealed object waits for a milestone only after it has won.
        """
        open_object = self._open_objects.objects.get(key)
        if not self._context.replicas.siblings or open_object is None:
            return True
        submission = open_object.submissions.get(submission_id)
        if submission is None or (submission.is_single_host and not open_object.contents.is_sealed):
            return True
        return any(
            (submission_id, is_single_host) in open_object.replicated_ids
            for is_single_host in (False, submission.is_single_host)
        )

    def are_manifests_replicated(self, key: ObjectKey) -> bool:
        """Whether there is no sibling, or one that responds has every manifest of `key`."""
        sequences = SequenceSet.from_numbers(self._manifests.list_sequences(key))
        return not self._context.replicas.siblings or any(
            name in self._context.view.responsive_peers and not sequences - inventory.manifests
            for name, inventory in self._inventories.sibling_inventories.items()
        )

    def _has_sibling_manifests(self, start_time: float) -> bool:
        """Whether there is no sibling, or this ledger has every manifest that one had after `start_time`."""
        return not self._context.replicas.siblings or any(
            self._inventories.get_sent_time(name) >= start_time
            and not inventory.manifests - self._manifests.sequences
            for name, inventory in self._inventories.sibling_inventories.items()
        )

    def has_majority_state(self, key: ObjectKey, start_time: float) -> bool:
        """Whether this ledger knows what a sibling knew after `start_time`, and that one has sealed `key`."""
        if not self._context.replicas.siblings:
            return True
        start_time = max(start_time, self._contact_time + _SUBMISSION_SYNC_S)
        return any(
            self._inventories.get_sent_time(name) >= start_time
            and not inventory.manifests - self._manifests.sequences
            and any(sequence in inventory.manifests for sequence in self._manifests.list_sequences(key))
            for name, inventory in self._inventories.sibling_inventories.items()
        )

    def has_other_exposures(self, key: ObjectKey, contents: ObjectContents) -> bool:
        return bool(contents.rivals or self.find_contention(key, contents))

    def find_extended_manifests(self) -> SequenceSet:
        """Return the manifests of the complete images for which a camera may have further files."""
        if not self._has_read_declarations:
            return self._context.sets.needing_manifest_merge
        extended = (item for item in self._open_objects.objects.values() if item.has_pending_additions())
        return SequenceSet.from_numbers(sequence for item in extended for sequence in item.contents.sequences)

    def list_unsealed_keys(self, relay: str) -> list[ObjectKey] | None:
        return self._open_objects.list_unsealed_keys(relay)

    def count_rival_files(self, key: ObjectKey, names: Iterable[str]) -> int:
        """Count the `names` that the most advanced submission of `key` lacks, and that another one has."""
        open_object = self._open_objects.objects.get(key)
        submissions = open_object.submissions.values() if open_object else ()
        return sum(any(name in submission.files for submission in submissions) for name in names)

    def list_stalled_submissions(self) -> list[Submission]:
        """Return the most advanced submission of each unsealed object whose upload has stalled."""
        submissions = (
            open_object.find_leading_submission()
            for open_object in self._open_objects.objects.values()
            if not open_object.contents.is_sealed
            and self._tick_time >= open_object.progress_time + STALL_TIMEOUT_S
        )
        return [submission for submission in submissions if submission is not None]

    def is_waiting_for_space(self, key: ObjectKey, now: float) -> bool:
        return self._space_grants.is_waiting(key, self._list_free_bytes(), now)

    def predict_reference(self, declaration: Declaration, now: float) -> ReferenceManifest | None:
        """Raises RetryableError instead of returning None while this ledger is catching up."""
        reference = self._pinner.pin_declaration(declaration, ()).reference
        is_starting = now < self._unready_time + _REFERENCE_FETCH_TIMEOUT_S
        if reference is None and (
            not self.is_ready(now) or (is_starting and self._offers.find_unmerged_references())
        ):
            raise RetryableError("the summit ledger is reading the references of its relays and peers")
        return reference

    def declare_object(
        self, declaration: Declaration, now: float, *, needs_majority: bool = False
    ) -> UploadPlan:
        """`needs_majority` is copied to the tickets of an exposure that is not a sealed rival."""
        names = self._list_validated_names(declaration)
        if (clocks := declaration.clocks) and self._is_token_issuer(clocks.summit.incarnation):
            self._context.timeline.camera_clock.set_time(clocks.camera_time, clocks.summit.monotonic_time)
        contents = self._contents.get_contents(declaration.object_key)
        declaration = adopt_sealed_identity(declaration, contents)
        own = find_own_exposure(declaration, contents) if contents.rivals else None
        if own and own.entries.keys() >= set(names) and (own is not contents or contents.is_contested):
            return self._plan_sealed_rival(names, own, contents, now)
        if own and own is not contents:  # Its absent files go to the rival image.
            if (rival_id := self._contents.find_rival_id(own)) is None:
                raise RetryableError(
                    f"{declaration.object_key} has two exposures, which are not published yet"
                )
            declaration = replace(declaration, object_key=ObjectKey(ObjectKind.IMAGE, rival_id))
            contents = self._contents.get_contents(declaration.object_key)
        submission = self._identify_submission(declaration, contents, own, now)
        if not contents.entries.keys() >= set(names):
            self._open_submission(submission, declaration, now)
            if declaration.is_single_host and self._is_racing(submission, contents):
                raise RetryableError(
                    f"{declaration.object_key} has several submissions, and none is sealed yet"
                )
        plan = self._create_upload_plan(names, submission, contents, now, needs_majority=needs_majority)
        return self._grant_space(declaration, plan, now)

    def _is_racing(self, submission: Submission, contents: ObjectContents) -> bool:
        """Whether the open `submission` has all its files, and one with other bytes may be sealed first."""
        submissions = self._open_objects.objects[submission.object_key].list_extending_submissions()
        return len(submission.files) == len(submission.assignments) > len(contents.entries) and not all(
            item.is_same_exposure(submission) for item in submissions if item is not submission
        )

    def _identify_submission(
        self, declaration: Declaration, contents: ObjectContents, own: ObjectContents | None, now: float
    ) -> Submission:
        """`own` is the sealed exposure of `declaration`. A conflict that is not final is a RetryableError."""
        try:
            if not own and self._is_other_camera(declaration, contents) and not self._is_decided(contents):
                raise ConflictError(f"{declaration.object_key} has the files of another camera")
            return self._resolve_submission(declaration, contents, now)
        except ConflictError as error:
            if declaration.object_key.kind is ObjectKind.REFERENCE or self._is_decided(contents):
                raise
            raise RetryableError(f"{error}, but no batch has decided yet") from error

    def abandon_files(self, key: ObjectKey, abandonment: Abandonment, now: float) -> None:
        """Let the image be sealed and saved without the named files. A file that is present stays."""
        contents = self._contents.get_contents(key)
        submission = self.find_submission(key)
        if submission is None and not contents.is_sealed:
            raise NotFoundError(f"site {self._context.site} knows no {key.kind} {key.object_id!r}")
        if declaration := abandonment.declaration:
            if declaration.object_key != key:
                raise InvalidInputError(f"declaration.object_key={declaration.object_key}: expected {key}")
            self._list_validated_names(declaration)
            declaration = adopt_sealed_identity(declaration, contents)
            own = find_own_exposure(declaration, contents) if contents.rivals else None
            if own and own is not contents:
                return  # A complete rival has no missing file.
            submission = self._identify_submission(declaration, contents, own, now)
        elif not abandonment.force and self.has_other_exposures(key, contents):
            raise ConflictError(
                f"{key} has had several exposures: send the camera's declaration, or set force (--force) "
                "to abandon files of the exposure that `polaris status` shows"
            )
        submission = submission or convert_contents(contents)
        declared_names = submission.list_declared_names(contents)
        names = declared_names if abandonment.file_names is None else frozenset(abandonment.file_names)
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
        self._abandon_lost_files(key, contents, set(abandonment.file_names or ()))

    def find_abandonable_files(self, contents: ObjectContents) -> set[FileKey]:
        """Return the sealed files that the summit lacks after a failed search of every other site."""
        lost = self._losses.find_lost() if self._holdings.has_no_pending_relays else EMPTY_SEQUENCES
        manifests = (self._manifests.get_manifest(item) for item in contents.sequences if item in lost)
        return {e.file for item in filter(None, manifests) for e in self._holdings.list_missing_entries(item)}

    def _abandon_lost_files(self, key: ObjectKey, contents: ObjectContents, names: set[str]) -> None:
        """Their camera has uploaded them and may still have them, so only explicit `names` count."""
        lost_files = {file for file in self.find_abandonable_files(contents) if file.name in names}
        unheld_files = self._find_lost_files(contents) if self._holdings.has_no_pending_relays else set()
        pending_files = unheld_files - lost_files if contents.has_batch else unheld_files | lost_files
        if pending_names := names.intersection(file.name for file in pending_files):
            raise RetryableError(
                f"cannot abandon {min(pending_names)!r} of {key} yet: the image needs its batch, and every "
                "site must have been searched for the file"
            )
        if lost_files:
            self._sealer.seal_replacement(contents, lost_files)

    def adopt_files(self, key: ObjectKey, files: Sequence[UnloggedFile], now: float) -> None:
        """Seal those of `files` that the image lacks. The relays hold them, outside any submission."""
        if not files:
            return
        contents = self._contents.get_contents(key)
        if found := [item for item in files if item.file.name in contents.missing_names]:
            earlier = self.find_submission(key) or convert_contents(contents)
            declaration = Declaration(key, earlier.exposure, [item.description for item in found])
            submission = self._assign_new_files(derive_submission(earlier, b""), declaration)
            submission.files = {item.file.name: item.file for item in found} | submission.files
            self._open_objects.add_submission(submission, now).record_progress(now)

    def handle_message(self, envelope: Envelope, now: float) -> None:
        match envelope.message:
            case UploadReport() as report:
                self._open_objects.handle_report(envelope.source, report, now)
                if report.request_id:
                    self._unconfirmed_reports.append((envelope.source, report))
            case SubmissionUpdate() as update:
                self._open_objects.handle_update(envelope.source, update, envelope.sent_time, now)
            case PipelineUpdate() as activation:
                self.activations.handle_update(envelope.source, activation)
            case DeclarationReport(records):
                self._open_objects.recover_submissions(envelope.source, records, now)

    def handle_manifest(self, manifest: Manifest) -> None:
        for open_object in self._open_objects.list_objects(manifest.object_key):
            self._open_objects.refresh_contents(open_object.key)
        if manifest.entries:
            self._space_grants.record_file_size(manifest.total_bytes / len(manifest.entries))

    def handle_tick(self, now: float) -> None:
        siblings = set(self._context.view.live_peers).intersection(self._context.replicas.siblings)
        if siblings - self._reachable_siblings or now > self._tick_time + STALL_TIMEOUT_S / 2:
            self._contact_time = now
        self._tick_time, self._reachable_siblings = now, siblings
        if not self.is_ready(now):
            self._unready_time = now
        self._has_read_declarations |= self._open_objects.has_recovered(now) or self._has_waited_for_peers(
            now
        )
        if not self._has_synchronized and self._inventories.has_reached_all_voters():
            self._has_synchronized = not self._offers.find_unknown_manifests()
        self.activations.handle_tick(now)
        self._open_objects.send_queries(now)
        self._holdings.expected_bytes = self._space_grants.estimate_upload_bytes(self._open_objects.objects)

    def seal_due_objects(self, now: float) -> list[Manifest]:
        manifests = self._sealer.seal_due_objects(now)
        while self._unconfirmed_reports:
            relay, report = self._unconfirmed_reports.pop()
            for submission_id, files in report.files_by_submission.items():
                if files and (reply := self._confirm_upload(report.request_id, submission_id, files[0])):
                    self._context.outbox.send(relay, reply)
        return manifests

    def _confirm_upload(
        self, request_id: bytes, submission_id: bytes, file: FileKey
    ) -> UploadConfirmation | None:
        """Return None while the only exposure has all its files, and is not sealed yet."""
        key = file.object_key
        submissions = (item.submissions.get(submission_id) for item in self._open_objects.list_objects(key))
        submission = next(filter(None, submissions), None)
        contents = self._contents.get_contents(submission.object_key if submission else key)
        if submission and submission.extends(contents) and submission.files.get(file.name) == file:
            if self._is_racing(submission, contents):
                return UploadConfirmation(request_id, False, is_contested=True)
            is_due = len(submission.files) == len(submission.assignments) > len(contents.entries)
            return None if is_due else UploadConfirmation(request_id, True)
        entries = (
            entry for manifest in (*contents.manifests, *contents.rivals) for entry in manifest.entries
        )
        is_sealed = (key, submission_id) in self._open_objects.sealed_submissions
        # Two exposures can have equal sidecars.
        if any(entry.file == file and (is_sealed or entry.detector) for entry in entries):
            return UploadConfirmation(request_id, True)
        has_other_bytes = bool(find_conflict(contents.entries, [file]))
        is_contested = has_other_bytes or bool(contents.contention and file.name in contents.entries)
        return UploadConfirmation(
            request_id, False, has_other_bytes and self._is_decided(contents), is_contested
        )

    def _find_lost_files(self, contents: ObjectContents) -> set[FileKey]:
        """Return the files that the summit lacks, of the manifests that no site is known to have held."""
        receipts = [self._inventories.get_inventory(site).receipts for site in self._context.config.sites]
        return {
            file
            for sequence in contents.sequences
            if not self._inventories.was_saved(sequence) and not any(sequence in item for item in receipts)
            for file in self._acquirer.list_missing_files(sequence)
        }

    def _has_waited_for_peers(self, now: float) -> bool:
        return now > self._context.start_time + 2 * self._context.config.settings.link_timeout_s

    def _is_other_camera(self, declaration: Declaration, contents: ObjectContents) -> bool:
        """Whether a plan may list other digests than the client's, which is a final conflict for it."""
        key, provenance = declaration.object_key, get_provenance(declaration, is_subset=True)
        if key.kind is not ObjectKind.IMAGE:
            return False
        if not contents.is_sealed:
            earlier = self.find_submission(key)
            return bool(earlier and earlier.files and provenance.has_other_files(earlier.provenance))
        if not contents.entries.keys() >= {file.name for file in declaration.files}:
            return provenance.has_other_files(contents.provenance) and not provenance.adds_files
        is_repetition = contents.provenance and provenance.camera_id == contents.provenance.camera_id
        if contents.is_contested or provenance.has_other_files(contents.provenance):
            return True
        return not (is_repetition or provenance.fingerprints or provenance.continues(contents.provenance))

    def _is_decided(self, contents: ObjectContents) -> bool:
        """Whether the ID cannot go to another exposure than that of `contents`.

        A summit that has not heard both processing sites since its start may have forgotten the winner.
        A sibling that lists the manifest seals no rival afterwards, and lists any that it sealed before.
        """
        if contents.has_batch or contents.is_contested or not self._has_synchronized:
            return contents.has_batch
        siblings, inventories = self._context.replicas.siblings, self._inventories.sibling_inventories
        if not siblings or not contents.is_sealed:
            return True
        return not self._offers.find_unknown_manifests() and all(
            name in inventories and contents.sequences[0] in inventories[name].manifests for name in siblings
        )

    def _plan_sealed_rival(
        self, names: list[str], own: ObjectContents, contents: ObjectContents, now: float
    ) -> UploadPlan:
        """Keep the camera of `own` supplying lost files. A loser's conflict waits until they are saved."""
        if (
            contents.has_batch
            and self._inventories.is_saved(*own.sequences)
            and (rival_id := self._contents.find_rival_id(own))
        ):
            raise create_rival_error(own.manifests[0].object_key, rival_id)
        uploads = self._create_upload_plan(names, convert_contents(own), own, now).uploads
        # The batch may choose either camera, so neither learns of other digests before it exists.
        return UploadPlan([replace(item, stored=None) if contents.is_contested else item for item in uploads])

    def _list_validated_names(self, declaration: Declaration) -> list[str]:
        """Return the file names of `declaration`. Raises InvalidInputError if it is invalid."""
        names = [file.name for file in declaration.files]
        if len(set(names)) != len(names):
            raise InvalidInputError(f"{declaration.object_key} declares the same file name more than once")
        if (key := declaration.object_key).kind is ObjectKind.IMAGE and is_rival_id(key.object_id):
            raise InvalidInputError(
                f"invalid image ID {key.object_id!r}: the suffix +rivalN is reserved for rival images"
            )
        self._pinner.validate_declaration(declaration)
        return names

    def _resolve_submission(
        self, declaration: Declaration, contents: ObjectContents, now: float
    ) -> Submission:
        """Return the submission that `declaration` repeats, joins or creates. Raises ConflictError."""
        key = declaration.object_key
        open_object = self._open_objects.objects.get(key)
        submissions = list(open_object.submissions.values()) if open_object else []
        conflicts = self._open_objects.conflicts
        for has_readout_time in (False, True) if conflicts else ():
            digest = compute_declaration_digest(declaration, has_readout_time=has_readout_time)
            if closed := conflicts.get((key, digest)):
                submissions.append(closed)
        digest = choose_declaration_digest(declaration, submissions)
        own_files = (
            file for item in submissions if item.declaration_digest == digest for file in item.files.values()
        )
        if file := find_conflict(contents.entries, own_files):
            raise ConflictError(f"{key} already has a file {file.name!r} with other bytes")
        candidates = open_object.list_extending_submissions() if open_object else []
        if own := next((item for item in candidates if item.declaration_digest == digest), None):
            return own
        if contents.is_sealed:
            candidates.append(convert_contents(contents))
        if not candidates:
            return derive_submission(self._plan_object(declaration, now), digest)
        earlier, names = candidates[0], {file.name for file in declaration.files}
        declared_names = earlier.list_declared_names(contents)
        check_repetition(declaration, earlier, contents)
        is_subset = len(fit_placeholders(declared_names | names)) > len(names)
        if contents.entries.keys() >= names:
            if not any(may_own_files(declaration, item, is_subset=is_subset) for item in candidates):
                raise ConflictError(f"{key} already has the files of another camera or exposure")
            return earlier
        provenance = get_provenance(declaration, is_subset=is_subset)
        joined = find_joined_submission(declaration, candidates, contents, is_subset=is_subset)
        has_every_file = declaration.is_single_host and not is_subset
        is_corrected = not contents.is_sealed and corrects_labels(declaration.exposure, earlier.exposure)
        if (
            has_every_file
            and not is_corrected
            and (joined is earlier or can_inherit_files(declaration, earlier))
        ):
            if earlier.provenance and len(provenance.fingerprints) == len(names):
                # Fingerprints identify this client. The earlier one may have only its `camera_id`.
                provenance = replace(provenance, camera_id=earlier.provenance.camera_id)
            return derive_submission(replace(earlier, provenance=provenance), digest)
        if joined is not None and not has_every_file:
            return joined
        if is_subset or contents.is_sealed or (declaration.camera_id is None and not has_every_file):
            raise ConflictError(
                f"{key} is already declared with the files of another camera or exposure: to complete it, "
                "submit all of its files, or use the declaration or the journal of its camera"
            )
        # A rival has its own exposure and pairing. An image ID has one partner, so the token stays.
        rival = replace(self._plan_object(declaration, now), token=earlier.token, provenance=provenance)
        return derive_submission(rival, digest)

    def _assign_new_files(self, submission: Submission, declaration: Declaration) -> Submission:
        reference_id = submission.reference_id
        reference = self._references.find_named_reference(reference_id) if reference_id else None
        ignored = self._context.config.get_instrument(submission.exposure.instrument).ignored_detectors
        submission.assignments = assign_files(declaration, reference, submission.assignments, ignored)
        return submission

    def _open_submission(self, submission: Submission, declaration: Declaration, now: float) -> None:
        """Store `submission` with every file of `declaration`, unless it is stored so already."""
        key, objects = submission.object_key, self._open_objects.objects
        was_single_host = submission.is_single_host
        submission.is_single_host &= declaration.is_single_host and (
            submission.assignments.keys() <= {file.name for file in declaration.files}
        )
        if any(file.name not in submission.assignments for file in declaration.files):
            self._assign_new_files(submission, declaration)
        elif (
            key in objects
            and submission.submission_id in objects[key].submissions
            and submission.is_single_host == was_single_host
        ):
            return
        if (
            key not in objects
            and len(objects) >= MAX_OPEN_OBJECTS
            and not self._open_objects.close_idle_object()
        ):
            raise RetryableError(f"too many objects are waiting for files: limit={MAX_OPEN_OBJECTS}")
        leading = self.find_submission(key)
        submission.declaring_ledger = (leading and leading.declaring_ledger) or self._context.node_name
        open_object = self._open_objects.add_submission(submission, now)
        open_object.declaration_time = now
        open_object.record_progress(now)
        self._open_objects.send_query(open_object, now)
        timeline = self._context.timeline
        timeline.record_readout(
            key, submission.exposure, now - timeline.estimate_age(key, submission.exposure, now)
        )
        timeline.record_stage(key, "declared", now)

    def _plan_object(self, declaration: Declaration, now: float) -> Submission:
        """Pin and pair an object that this ledger does not know."""
        key = declaration.object_key
        # A client asks for a token only before its first submission, so no older manifest is expected.
        is_first_submission = declaration.token is not None and self._is_token_issuer(declaration.token)
        may_be_behind = not self.is_ready(now) or bool(self._offers.find_unknown_manifests())
        if may_be_behind and not (is_first_submission and self._has_waited_for_peers(now)):
            raise RetryableError("the summit ledger is catching up with the other sites")
        if not self._open_objects.has_recovered(now):
            raise RetryableError("the summit ledger is reading the declarations that its relays have stored")
        pin = self._pinner.pin_declaration(declaration, self._open_objects.objects.keys())
        age_s = self._context.timeline.estimate_age(key, declaration.exposure, now)
        return Submission(
            object_key=key,
            exposure=declaration.exposure,
            assignments=assign_files(
                declaration,
                pin.reference,
                None,
                self._context.config.get_instrument(declaration.exposure.instrument).ignored_detectors,
            ),
            reference_id=pin.reference_id,
            pipeline_id=pin.pipeline_id,
            reference_selection=pin.selection,
            token=declaration.token,
            was_declared_late=age_s >= self._context.config.settings.deadline_s,
            provenance=get_provenance(declaration, is_subset=True),
            file_count=declaration.file_count or 0,
        )

    def _count_missing_files(self, key: ObjectKey) -> int:
        if submission := self.find_submission(key):
            return max(
                len(submission.assignments) - len(submission.files) - len(submission.abandoned_names), 0
            )
        return 0

    def _sum_stored_bytes(self, key: ObjectKey) -> int:
        submission = self.find_submission(key)
        return sum(file.size for file in submission.files.values()) if submission else 0

    def _estimate_missing_bytes(self) -> dict[ObjectKey, float]:
        """Return the space that completes each partial object, by the mean size of the files that it has."""
        missing_bytes = {}
        newest = itertools.islice(reversed(self._contents.incomplete), _MAX_EXAMINED_PARTIAL_IMAGES)
        for manifest in filter(None, map(self._manifests.get_manifest, newest)):
            contents = self._contents.get_contents(manifest.object_key)
            if sizes := [entry.file.size for entry in contents.entries.values()]:
                missing_bytes[manifest.object_key] = len(contents.missing_names) * sum(sizes) / len(sizes)
        for key in self._open_objects.objects:
            submission, missing_count = self.find_submission(key), self._count_missing_files(key)
            if submission and submission.files and missing_count:
                missing_bytes[key] = missing_count * self._sum_stored_bytes(key) / len(submission.files)
        return missing_bytes

    def _list_free_bytes(self) -> list[int]:
        """Relays that share a host may report the same file system, so their reports are averaged."""
        reports, nodes = self._holdings.reports, self._context.config.nodes
        hosts = self._context.placement.number_hosts(tuple(reports)) or range(len(reports))
        return [
            report.free_bytes // (1 if nodes[relay].capacity_gb else hosts.count(host))
            for (relay, report), host in zip(reports.items(), hosts, strict=True)
        ]

    def _grant_space(self, declaration: Declaration, plan: UploadPlan, now: float) -> UploadPlan:
        """Return `plan`, or raise StorageFullError while the free space is granted to other objects."""
        key, exposure = declaration.object_key, declaration.exposure
        is_recent = (
            self._context.timeline.estimate_age(key, exposure, now) < self._context.config.settings.deadline_s
        )
        request = SpaceRequest(
            object_key=key,
            file_count=len(plan.uploads),
            missing_count=sum(upload.is_needed for upload in plan.uploads),
            total_bytes=declaration.total_bytes,
            is_fresh=is_recent and exposure.is_science,
            readout_time=exposure.readout_time,
        )
        if self._context.replicas.is_active or not self._holdings.reports:
            sibling_keys = (
                item.key
                for item in self._open_objects.objects.values()
                if now < item.progress_time + REQUEST_TIMEOUT_S
                and (leading := item.find_leading_submission())
                and leading.declaring_ledger in self._context.replicas.siblings
            )
            self._space_grants.request_grant(request, self._list_free_bytes(), now, sibling_keys)
        else:
            missing_count = sum(map(self._count_missing_files, self._open_objects.objects))
            open_object = self._open_objects.objects.get(key)
            is_reserved = open_object is None or open_object.is_known_to_active
            self._space_grants.check_spare_space(
                request, self._list_free_bytes(), missing_count, is_reserved=is_reserved
            )
        return plan

    def _create_upload_plan(
        self,
        names: list[str],
        submission: Submission,
        contents: ObjectContents,
        now: float,
        *,
        needs_majority: bool = False,
    ) -> UploadPlan:
        key = submission.object_key
        relays = self._holdings.reports.keys() & self._context.view.responsive_peers
        lost_files = set[FileKey]().union(*map(self._acquirer.list_missing_files, contents.sequences))
        held_files = {entry.file for entry in contents.entries.values()} - lost_files
        if open_object := self._open_objects.objects.get(key):
            for relay in relays & open_object.files_by_relay.keys():
                held_files |= open_object.files_by_relay[relay] - lost_files
        age_s = self._context.timeline.estimate_age(key, submission.exposure, now)
        file_bytes = max(1, self._space_grants.file_bytes, *(file.size for file in submission.files.values()))
        full_relays = {relay for relay in relays if self._holdings.reports[relay].free_bytes < file_bytes}
        uploads = []
        for name in names:
            assignment, stored = submission.assignments[name], submission.files.get(name)
            ranking = self._context.placement.rank_relays(self._context.site, assignment.placement_index)
            ranking.sort(key=lambda relay: (relay not in relays, relay in full_relays))
            ticket = Ticket(
                *(
                    submission.storage_key,
                    name,
                    assignment,
                    submission.pipeline_id,
                    submission.exposure,
                    age_s,
                ),
                submission_id=submission.submission_id,
                digest=stored.digest if stored else None,
                needs_majority=needs_majority,
            )
            uploads.append(Upload(name, encode_ticket(ticket), ranking, stored, stored not in held_files))
        return UploadPlan(uploads, submission.submission_id)
