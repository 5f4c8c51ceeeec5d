"""Finds or opens the submission of each declaration.

A declaration belongs to a submission if it has that submission's ID or one of its fingerprints. A single host
with every file may also continue one that has a stored science file, because it compares the digests before
it uploads. Any other declaration is another exposure. It competes for an unsealed ID, which the first sealed
submission wins. If two replicas have each sealed one, the batch decides, and the other becomes a rival image.
"""

import math
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.ingest.contents import ContentsIndex, ObjectContents, find_conflict
from polaris_relay.ledger.ingest.keyed_files import assign_keyed_files, withhold_late_detectors
from polaris_relay.ledger.ingest.open_objects import MAX_OPEN_OBJECTS, OpenObjects
from polaris_relay.ledger.ingest.pairing import assign_files, is_ignored
from polaris_relay.ledger.ingest.pinning import Pinner
from polaris_relay.ledger.ingest.programs import (
    assign_file_terms,
    assign_program,
    check_instrument_program,
    check_program,
    copy_program,
    restrict_repeated_files,
)
from polaris_relay.ledger.ingest.published_files import withhold_declared_files
from polaris_relay.ledger.ingest.readiness import Readiness
from polaris_relay.ledger.ingest.spreading import FileSpreader
from polaris_relay.ledger.ingest.submission import Submission, convert_contents
from polaris_relay.ledger.inventories import InventoryExchange
from polaris_relay.ledger.references.selection import ReferenceIndex
from polaris_relay.model.api import Declaration
from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, Provenance, ReferenceManifest
from polaris_relay.model.rival_ids import create_rival_error, is_rival_id
from polaris_relay.model.submissions import create_provenance, is_same_submission
from polaris_relay.model.unnamed_files import fit_placeholders


def _validate_declaration(declaration: Declaration) -> None:
    key, files = declaration.object_key, declaration.files
    if len({file.name for file in files}) != len(files):
        raise InvalidInputError(f"{key} declares the same file name more than once")
    if key.kind is ObjectKind.IMAGE and is_rival_id(key.object_id):
        raise InvalidInputError(
            f"invalid image ID {key.object_id!r}: the suffix +rivalN is reserved for rival images"
        )
    if declaration.exposure.key is not None:
        if key.kind is not ObjectKind.IMAGE:
            raise InvalidInputError(f"{key} has an exposure key, which only an image can have")
        if names := [file.name for file in files if file.digest is None]:
            raise InvalidInputError(f"{key} has an exposure key, so its file {names[0]!r} needs a digest")


def _list_names(declaration: Declaration) -> frozenset[str]:
    return frozenset(file.name for file in declaration.files)


def _count_detectors(reference: ReferenceManifest, ignored_detectors: Sequence[str]) -> int:
    science = (entry for entry in reference.entries if entry.detector)
    return sum(not is_ignored(entry.file.name, entry.detector, ignored_detectors) for entry in science)


def _list_declared_names(submission: Submission, contents: ObjectContents) -> frozenset[str]:
    return submission.list_absent_names(contents).union(submission.files)


def _has_every_name(declaration: Declaration, earlier: Submission, contents: ObjectContents) -> bool:
    names = _list_names(declaration)
    return len(fit_placeholders(_list_declared_names(earlier, contents) | names)) <= max(
        len(names), declaration.file_count or 0
    )


def _has_other_processing(exposure: Exposure, earlier: Exposure) -> bool:
    """Return whether `exposure` states a label or a frame type that `earlier` does not have."""
    stated = {
        name: getattr(exposure, name) or getattr(earlier, name) for name in ("field", "band", "instrument")
    }
    return replace(copy_program(exposure, earlier), readout_time=earlier.readout_time, **stated) != earlier


def _find_sealed_exposure(provenance: Provenance, contents: ObjectContents) -> ObjectContents | None:
    exposures = [contents.find_exposure(provenance.submission_id), contents, *contents.list_complete_rivals()]
    return next(
        (item for item in exposures if item and is_same_submission(provenance, item.list_provenances())), None
    )


def _find_refusal(
    declaration: Declaration, earlier: Submission, contents: ObjectContents, *, is_named: bool
) -> str | None:
    """Return why `declaration` cannot extend `earlier`. `is_named` means that it has the same ID."""
    key = declaration.object_key
    if earlier.is_keyed:
        return None
    if declaration.reference_id not in (None, earlier.reference_id) and earlier.exposure.is_science:
        return f"{key} already exists with reference_id={earlier.reference_id!r}"
    declared_names = _list_declared_names(earlier, contents)
    new_files = [file for file in declaration.files if file.name not in declared_names]
    # A new name can fill a placeholder.
    if len(fit_placeholders(declared_names | _list_names(declaration))) == len(declared_names):
        return None
    science = [(name, item) for name, item in earlier.assignments.items() if item.detector]
    detectors = {item.detector for _, item in science}
    headers = {item.header_names for name, item in science if item.detector != name}
    repeats_detector = any(
        file.detector in detectors or (any(file.header_names) and file.header_names in headers)
        for file in new_files
        if file.is_image
    )
    is_addition = not repeats_detector and (is_named or _has_every_name(declaration, earlier, contents))
    if key.kind is ObjectKind.IMAGE and (is_addition or declaration.adds_files):
        return None
    message = f"{key} already exists with other files: it has no file {new_files[0].name!r}"
    if key.kind is ObjectKind.IMAGE:
        message += (
            "; to add detectors, submit them with all files of the image, and for another exposure use "
            "another image ID"
        )
    return message


class DeclarationResolver:
    def __init__(
        self,
        context: LedgerContext,
        inventories: InventoryExchange,
        references: ReferenceIndex,
        contents: ContentsIndex,
        pinner: Pinner,
        open_objects: OpenObjects,
        readiness: Readiness,
        is_token_issuer: Callable[[bytes], bool],
    ) -> None:
        self._context = context
        self._inventories = inventories
        self._references = references
        self._contents = contents
        self._pinner = pinner
        self._open_objects = open_objects
        self._readiness = readiness
        self._is_token_issuer = is_token_issuer
        self._spreader = FileSpreader(context.placement)

    def resolve_declaration(self, declaration: Declaration, now: float) -> tuple[Submission, ObjectContents]:
        """Return the submission, which has an assignment for each declared file, and what it has sealed."""
        _validate_declaration(declaration)
        self._pinner.validate_declaration(declaration)
        if (clocks := declaration.clocks) and self._is_token_issuer(clocks.summit.incarnation):
            if not self._context.start_time <= (sample_time := clocks.summit.monotonic_time) <= now:
                raise InvalidInputError(
                    f"invalid clocks.summit.monotonic_time={sample_time}: expected the value that "
                    "GET /v1/incarnation returned with this incarnation"
                )
            self._context.timeline.camera_clock.set_time(
                clocks.camera_time, clocks.summit.monotonic_time, declaration.exposure.instrument
            )
        key, provenance = declaration.object_key, create_provenance(declaration)
        contents = self._contents.get_contents(key)
        own = _find_sealed_exposure(provenance, contents)
        if own is not None and own is not contents:
            rival, rival_id = convert_contents(own), self._contents.find_rival_id(own)
            check_program(declaration, rival.exposure)
            if all(rival.get_label(file) in rival.files for file in declaration.files):
                # Until then its camera keeps supplying lost files. A keyed image's files are saved singly.
                if rival_id and not rival.is_keyed and self._inventories.is_saved(*own.sequences):
                    raise create_rival_error(key, rival_id)
                return rival, own
            if rival_id is None:
                raise RetryableError(f"{key} has two exposures, which are not published yet")
            declaration = replace(declaration, object_key=ObjectKey(ObjectKind.IMAGE, rival_id))
            contents = self._contents.get_contents(declaration.object_key)
        submission = self._find_submission(declaration, provenance, contents, now)
        check_program(declaration, submission.exposure)
        if not all(submission.get_label(file) in contents.entries for file in declaration.files):
            check_instrument_program(self._context.config, declaration, submission.exposure)
            self._open_submission(submission, declaration, contents, now)
        return submission, contents

    def assign_new_files(self, submission: Submission, declaration: Declaration) -> None:
        reference_id = submission.reference_id
        reference = self._references.find_named_reference(reference_id) if reference_id else None
        exposure, earlier = submission.exposure, submission.assignments
        ignored = self._context.config.get_instrument(exposure.instrument).ignored_detectors
        if submission.is_keyed:
            submission.counts_only_paired_files &= reference is not None and (
                (declaration.file_count or 0) <= _count_detectors(reference, ignored)
            )
            file_count = declaration.file_count or submission.file_count or None
            declaration = replace(declaration, file_count=file_count)
            submission.assignments = assign_keyed_files(declaration, exposure, reference, earlier, ignored)
            if exposure.is_science:
                deadline_s = self._context.config.get_deadline_s(exposure.instrument)
                submission.assignments = withhold_late_detectors(submission.assignments, earlier, deadline_s)
        else:
            submission.assignments = assign_files(declaration, reference, earlier, ignored)

    def _find_submission(
        self, declaration: Declaration, provenance: Provenance, contents: ObjectContents, now: float
    ) -> Submission:
        """Return the submission that `declaration` repeats, continues or starts."""
        key, open_object = declaration.object_key, self._open_objects.objects.get(declaration.object_key)
        candidates = open_object.list_extending_submissions() if open_object else []
        if contents.is_sealed and not candidates:
            candidates = [convert_contents(contents)]
        if not candidates:
            return self._create_submission(declaration, provenance, now)
        named = open_object.find_submission(provenance.submission_id) if open_object else None
        if named and (file := find_conflict(contents.entries, named.files.values())):
            message = f"{key} already has a file {file.name!r} with other bytes"
            raise self._readiness.create_conflict(key, contents, message)
        candidates.sort(key=lambda item: item is not named)
        sealed = contents.list_provenances()
        same = (
            item for item in candidates if is_same_submission(provenance, [item.get_provenance(), *sealed])
        )
        if (earlier := next(same, None)) is None:
            return self._handle_other_submission(declaration, provenance, candidates[0], contents, now)
        is_named = earlier is named or contents.find_exposure(provenance.submission_id) is contents
        if refusal := _find_refusal(declaration, earlier, contents, is_named=is_named):
            raise self._readiness.create_conflict(key, contents, refusal)
        # Fingerprints are samples, so two hosts that start at the same time do not share their uploads.
        is_restart = not earlier.files or _has_other_processing(declaration.exposure, earlier.exposure)
        is_whole = declaration.is_single_host and _has_every_name(declaration, earlier, contents)
        if is_restart and is_whole and not is_named and not contents.is_sealed:
            exposure = replace(declaration.exposure, readout_time=earlier.exposure.readout_time)
            restart = self._create_competitor(
                replace(declaration, exposure=exposure), provenance, earlier, now
            )
            if restart.exposure.program == earlier.exposure.program:
                restart.set_exposure(copy_program(restart.exposure, earlier.exposure))
            return restart
        return earlier

    def _handle_other_submission(
        self,
        declaration: Declaration,
        provenance: Provenance,
        earlier: Submission,
        contents: ObjectContents,
        now: float,
    ) -> Submission:
        """Nothing in `declaration` shows that it belongs to `earlier`, the object's leading submission."""
        key, names = declaration.object_key, _list_names(declaration)
        has_other_files = provenance.has_other_files(earlier.provenance)
        is_keyed = earlier.is_keyed or declaration.exposure.key is not None
        declared_names = _list_declared_names(earlier, contents)
        has_equal_names = _has_every_name(declaration, earlier, contents) and (
            len(fit_placeholders(declared_names | names)) == len(declared_names)
        )
        has_science_file = any(earlier.assignments[label].detector for label in earlier.files)
        is_comparable = declaration.is_single_host and (has_science_file or contents.entries.keys() >= names)
        is_named = provenance.submission_id == earlier.submission_id
        is_identified = declaration.camera_id or declaration.submission_id or provenance.fingerprints
        is_stored = earlier.files.keys() >= names
        if is_comparable and not is_keyed and not has_other_files and (is_stored or names == declared_names):
            if refusal := _find_refusal(declaration, earlier, contents, is_named=False):
                raise self._readiness.create_conflict(key, contents, refusal)
            if self._readiness.is_decided(key, contents):  # Another digest in the plan is a final conflict.
                return earlier
        elif (
            has_equal_names
            and is_identified
            and not (is_keyed or is_comparable or is_named or contents.is_sealed)
        ):
            exposure = declaration.exposure
            is_contradicted = has_other_files or exposure.has_other_labels(earlier.exposure)
            if declaration.is_readout_time_default and not is_contradicted:
                exposure = replace(exposure, readout_time=earlier.exposure.readout_time)
            return self._create_competitor(replace(declaration, exposure=exposure), provenance, earlier, now)
        if has_other_files:
            fingerprints = earlier.get_provenance().fingerprints
            name = min(
                n for n, value in provenance.fingerprints.items() if fingerprints.get(n, value) != value
            )
            message = (
                f"{key} already has a file {name!r} with other bytes: it is of another camera or exposure"
            )
        elif is_keyed:
            message = f"{key} is of another exposure, with exposure_key={earlier.exposure.key!r}"
        else:
            message = (
                f"{key} already exists with other files, or those of another camera or exposure: for a new "
                "exposure use another ID; if these files are of the same one, state its submission ID "
                f"(--submission {earlier.submission_id.hex()})"
            )
        raise self._readiness.create_conflict(key, contents, message)

    def _create_competitor(
        self, declaration: Declaration, provenance: Provenance, earlier: Submission, now: float
    ) -> Submission:
        """It has its own exposure and pairing. An image ID has one partner, so the token stays."""
        competitor = self._create_submission(declaration, provenance, now, earlier.exposure)
        return replace(competitor, token=earlier.token)

    def _create_submission(
        self, declaration: Declaration, provenance: Provenance, now: float, earlier: Exposure | None = None
    ) -> Submission:
        key, token = declaration.object_key, declaration.token
        exposure = assign_program(self._context, declaration, earlier, now)
        # A client asks for a token only before its first submission, so no older manifest is expected.
        self._readiness.check_new_object(
            now, is_first_submission=bool(token and self._is_token_issuer(token))
        )
        pin = self._pinner.pin_declaration(
            replace(declaration, exposure=exposure), self._open_objects.objects.keys()
        )
        config, file_count = self._context.config, declaration.file_count or 0
        if exposure.key is not None and not file_count and pin.reference:
            file_count = _count_detectors(
                pin.reference, config.get_instrument(exposure.instrument).ignored_detectors
            )
        age_s = self._context.timeline.estimate_age(key, exposure, now)
        return Submission(
            object_key=key,
            exposure=exposure,
            assignments={},
            reference_id=pin.reference_id,
            pipeline_id=pin.pipeline_id,
            reference_selection=pin.selection,
            token=token,
            submission_id=provenance.submission_id,
            was_declared_late=age_s >= config.get_deadline_s(exposure.instrument),
            provenance=provenance,
            file_count=file_count,
            is_single_host=declaration.is_single_host,
        )

    def _open_submission(
        self, submission: Submission, declaration: Declaration, contents: ObjectContents, now: float
    ) -> None:
        """Store `submission` with every file of `declaration`, unless it is stored so already."""
        key, objects = submission.object_key, self._open_objects.objects
        is_open = key in objects and submission.submission_id in objects[key].submissions
        has_new_files = any(
            submission.get_label(file) not in submission.assignments for file in declaration.files
        )
        submission.is_single_host &= declaration.is_single_host
        is_closing = (  # The next check would close the object before the client's files arrive.
            is_open
            and objects[key].contents.is_sealed
            and now >= objects[key].progress_time + self._context.config.settings.seal_timeout_s
        )
        if is_open and not has_new_files and not is_closing:
            return
        if (
            key not in objects
            and len(objects) >= MAX_OPEN_OBJECTS
            and not self._open_objects.close_idle_object()
        ):
            raise RetryableError(f"too many objects are waiting for files: limit={MAX_OPEN_OBJECTS}")
        if has_new_files:
            declaration = withhold_declared_files(self._context.catalog, declaration)
            is_new, earlier = not submission.assignments, submission.assignments
            is_later = submission.is_keyed and not is_new
            declared = (
                assign_program(self._context, declaration, submission.exposure, now)
                if is_later
                else submission.exposure
            )
            self.assign_new_files(submission, declaration)
            if submission.is_keyed and declared.program:
                if declared.program != submission.exposure.program and submission.exposure.is_science:
                    # However soon it appears, only a header time shows that a detector is of this exposure.
                    submission.assignments = withhold_late_detectors(
                        submission.assignments, earlier, -math.inf
                    )
                labels = [label for label in submission.assignments if label not in earlier]
                assign_file_terms(submission, labels, declared, is_sealed=contents.is_sealed)
            if submission.is_keyed:
                files = [file for file in declaration.files if submission.get_label(file) not in earlier]
                restrict_repeated_files(self._context, submission, files, declared, now)
            if is_new and submission.file_count <= 1:
                self._spreader.spread_file(submission, now)
        if is_open and submission.is_keyed:
            # Its record is written and sent once for many files. A client repeats a lost declaration.
            if declaration.file_count and not objects[key].contents.is_sealed:
                submission.file_count = declaration.file_count
            self._open_objects.record_progress(objects[key], now)
            self._open_objects.request_query(objects[key], now)
            return
        leading = objects[key].find_leading_submission() if key in objects else None
        submission.declaring_ledger = (leading and leading.declaring_ledger) or self._context.node_name
        is_first_attempt = declaration.submission_id is None
        has_file = declaration.is_single_host or submission.is_keyed
        is_one_upload = is_first_attempt and has_file and len(submission.assignments) == 1
        self._open_objects.open_submission(submission, now, is_one_upload=is_one_upload)
        timeline = self._context.timeline
        timeline.record_readout(
            key, submission.exposure, now - timeline.estimate_age(key, submission.exposure, now)
        )
        timeline.record_stage(key, "declared", now)
