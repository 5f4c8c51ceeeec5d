"""Decides the program and the embargo start of every declared file.

Invariants:
- No later declaration changes or removes the program of a file.
- A file has the terms of its image only if it is known to be of that exposure. In a keyed image, any other
  file gets terms from its own declaration, and is sealed in a manifest that has those.
- A watched file with the restricted pixels of another program's image is `unassigned`.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.ledger.context import LedgerContext
from polaris_relay.ledger.ingest.keyed_files import classify_entries, get_file_name
from polaris_relay.ledger.ingest.published_files import find_first_image_id
from polaris_relay.ledger.ingest.submission import Submission
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.errors import ConflictError, InvalidInputError, RetryableError
from polaris_relay.model.file_origin import FileOrigin, is_other_exposure
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.programs import UNASSIGNED_PROGRAM
from polaris_relay.security.access import PUBLIC, Resource, extract_terms, is_visible
from polaris_relay.security.file_terms import create_terms, get_start_time, is_marked_reused

_UNKNOWN_DIGEST = bytes(32)


def _select_program(config: ClusterConfig, declaration: Declaration, earlier: Exposure | None) -> str | None:
    exposure, key = declaration.exposure, declaration.object_key
    instrument = (exposure.instrument or "").strip() or declaration.default_instrument
    program = exposure.program or config.get_program(instrument) or declaration.default_program
    if earlier and earlier.program:
        # It may be a repetition that omits the program. A keyed file with another gets the terms of both.
        if program is None and not (instrument and earlier.instrument not in (None, instrument)):
            return earlier.program
        if exposure.key is None and exposure.instrument == earlier.instrument:
            return earlier.program
    # A reference without an instrument serves all of them.
    if program or instrument is not None or key.kind is ObjectKind.REFERENCE:
        return program
    if not (names := sorted(name for name, table in config.instruments.items() if table.program)):
        return None
    if exposure.key is not None:  # A watcher cannot state more than a file's header does.
        return UNASSIGNED_PROGRAM
    raise InvalidInputError(
        f"{key} states neither an instrument nor a program, and instrument {names[0]!r} has a program: "
        "set the exposure's `instrument` (--instrument) or `program` (--program)"
    )


def assign_program(
    context: LedgerContext, declaration: Declaration, earlier: Exposure | None, now: float
) -> Exposure:
    """Return the exposure of `declaration`, with its program and the terms as of `now`.

    `earlier` is that of another declaration of the ID, which may have had the same pixels.
    """
    if (program := _select_program(context.config, declaration, earlier)) is None:
        return replace(declaration.exposure, program_terms=None)
    for name in context.replicas.list_live_ledgers(context.site):
        if name in context.replicas.siblings and not context.replicas.supports_programs(name):
            raise RetryableError(
                f"cannot accept {declaration.object_key} with {program=}, because {name} runs release "
                "0.6.0: upgrade or stop it"
            )
    start_time = context.site_clocks.get_start_time(context.get_wall_time(), now)
    terms = create_terms(context.config, program, start_time)
    return replace(declaration.exposure, program=program, program_terms=terms)


def _has_header_time(origin: FileOrigin | None) -> bool:
    return origin is not None and origin.header_time_s is not None


def assign_file_terms(
    submission: Submission, labels: Iterable[str], declared: Exposure, *, is_sealed: bool
) -> None:
    """Give the terms of `declared` to those of the new `labels` that may be of a later exposure.

    Those are the versions and the files that reuse the key. Sidecars and undated files without alerts count
    if they follow those or a manifest, or have another program.
    """
    key, assignments = submission.object_key, submission.assignments
    entries = classify_entries(
        item.create_entry(FileKey(key, get_file_name(label), 0, _UNKNOWN_DIGEST))
        for label, item in assignments.items()
    )
    science = {label: e for label, e in zip(assignments, entries, strict=True) if assignments[label].detector}
    has_first_exposure = not all(map(is_marked_reused, science.values()))
    first_labels = {assignments[label].detector: label for label in reversed(science)}
    exposure = copy_program(submission.exposure, declared)
    first_origin = next((entry.origin for entry in science.values()), None)
    for label in labels:
        may_be_later = (
            is_sealed or bool(submission.file_exposures) or declared.program != submission.exposure.program
        )
        if (entry := science.get(label)) is None:
            has_own_terms = may_be_later
        else:
            has_alerts = entry.detector is not None and submission.exposure.is_science
            is_dated = _has_header_time(entry.origin) and _has_header_time(first_origin)
            has_own_terms = (
                (first_labels[assignments[label].detector] != label and entry.detector is None)
                or (has_first_exposure and is_marked_reused(entry))
                or (
                    is_other_exposure(entry.origin, first_origin)
                    if is_dated
                    else may_be_later and not has_alerts
                )
            )
        if has_own_terms:
            submission.file_exposures[label] = exposure


def _create_unassigned_exposure(config: ClusterConfig, exposure: Exposure, start_time: float) -> Exposure:
    terms = create_terms(config, UNASSIGNED_PROGRAM, start_time)
    return replace(exposure, program=UNASSIGNED_PROGRAM, program_terms=terms)


def _repeats_restricted_pixels(
    context: LedgerContext, image_id: str, file: DeclaredFile, declared: Exposure, now: float
) -> bool:
    """Nearly constant pixels have no sample, and disclose nothing unless the key is equal too."""
    origin, catalog = file.origin, context.catalog
    # A science file that is not withheld has passed this look-up in `withhold_declared_files`.
    if origin is None or not file.is_image or (declared.is_science and not origin.withheld):
        return False
    if (first_id := find_first_image_id(catalog, image_id, declared, file.digest or b"", origin)) == image_id:
        return False
    sequences = catalog.list_sequences(ObjectKey(ObjectKind.IMAGE, first_id))
    confirmed_time = context.site_clocks.get_confirmed_time(now)
    return any(
        first.program != declared.program
        and (bool(origin.sample) or first.key in (None, declared.key))
        and not is_visible(context.config, PUBLIC, first, Resource.PIXELS, confirmed_time)
        for first in (item.exposure for item in map(catalog.get_manifest, sequences) if item)
    )


def restrict_repeated_files(
    context: LedgerContext,
    submission: Submission,
    files: list[DeclaredFile],
    declared: Exposure,
    now: float,
) -> None:
    """Make those of the new `files` `unassigned` that repeat restricted pixels. They may need both programs.

    So are the sidecars of an image that has no other FITS file.
    """
    if declared.program == UNASSIGNED_PROGRAM:
        return
    exposures, image_id = submission.file_exposures, submission.object_key.object_id
    for file in files:
        if _repeats_restricted_pixels(context, image_id, file, declared, now):
            start_time = context.site_clocks.get_start_time(context.get_wall_time(), now)
            exposure = _create_unassigned_exposure(context.config, submission.exposure, start_time)
            exposures[submission.get_label(file)] = exposure
    if not exposures:
        return
    science = [exposures.get(label) for label, item in submission.assignments.items() if item.detector]
    if science and science[0] and all(item and item.program == UNASSIGNED_PROGRAM for item in science):
        exposures.update(dict.fromkeys(map(submission.get_label, files), science[0]))


def select_sealed_labels(
    config: ClusterConfig, submission: Submission, labels: list[str], *, is_sealed: bool
) -> tuple[list[str], Exposure | None]:
    """Return those of `labels` that the next manifest lists, and its exposure if that is not the image's."""
    exposures = submission.file_exposures
    if (shared := [label for label in labels if label not in exposures]) or not labels:
        return shared, None
    terms = extract_terms(exposures[labels[0]])
    labels = [label for label in labels if extract_terms(exposures[label]) == terms]
    exposure = max((exposures[label] for label in labels), key=get_start_time)
    if not is_sealed and submission.exposure.program not in (None, exposure.program):
        # The first manifest has the terms of the whole image, and cannot state both programs.
        exposure = _create_unassigned_exposure(config, exposure, get_start_time(exposure))
    return labels, exposure


def copy_program(exposure: Exposure, source: Exposure) -> Exposure:
    return replace(exposure, program=source.program, program_terms=source.program_terms)


def check_program(declaration: Declaration, existing: Exposure) -> None:
    """A watcher states one program for all files, also for the moved and late ones of an earlier image."""
    if existing.key is not None and declaration.exposure.key is not None:
        return
    if (program := declaration.exposure.program) not in (None, existing.program):
        actual = f"with program={existing.program!r}" if existing.program else "without a program"
        raise ConflictError(
            f"{declaration.object_key} already exists {actual}, which cannot change to {program!r}"
        )


def check_instrument_program(config: ClusterConfig, declaration: Declaration, existing: Exposure) -> None:
    """Raise ConflictError if `declaration` adds files of another instrument, which has another program."""
    instrument = declaration.exposure.instrument
    if instrument != existing.instrument and declaration.exposure.program is None:
        exposure = replace(declaration.exposure, program=config.get_program(instrument))
        check_program(replace(declaration, exposure=exposure), existing)
