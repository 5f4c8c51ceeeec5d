"""The files of a keyed image, which grows file by file.

A file is identified by its name and digest. Of a detector's files, the first that is finished and does not
reuse the key is processed or withheld, and each later one is a version, which is only archived. Sidecars
never count toward completeness.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec.structs import replace

from polaris_relay.fits.files import FITS_SUFFIX_PATTERN
from polaris_relay.ledger.ingest.pairing import Assignment, assign_files, select_keyed_reference
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.file_origin import FileOrigin, WithheldReason, is_other_exposure, is_unfinished
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import Exposure, FileEntry, ReferenceManifest
from polaris_relay.model.pixel_sample import decode_sample


def get_label(file: FileKey | DeclaredFile, exposure: Exposure) -> str:
    """Return what distinguishes `file` from the other files of the image with `exposure`."""
    return file.name if exposure.key is None else _format_label(file)


def get_file_name(label: str) -> str:
    return label.rpartition("/")[2]


def _format_label(file: FileKey | DeclaredFile) -> str:
    return f"{(file.digest or b'').hex()}/{file.name}"


def _get_withheld_reason(origin: FileOrigin | None) -> WithheldReason | None:
    return origin.withheld if origin else None


def _mark_key_reused(origin: FileOrigin | None) -> FileOrigin:
    return replace(origin or FileOrigin(), withheld=_get_withheld_reason(origin) or WithheldReason.KEY_REUSED)


def _contradicts(origin: FileOrigin | None, first: FileOrigin | None) -> bool:
    if origin is None or first is None:
        return False
    labels, first_labels = (Exposure(0.0, item.field, item.band) for item in (origin, first))
    return is_other_exposure(origin, first) or labels.has_other_labels(first_labels)


def _is_marked_by_comparison(origin: FileOrigin, first: FileEntry) -> bool:
    """Whether only a comparison with a first file can have marked `origin`. An emptied summit has another.

    A watcher marks every file of its image, and the mark of a file without an origin has no `data_digest`.
    """
    is_marked = origin.withheld is WithheldReason.KEY_REUSED and not origin.is_ambiguous
    return is_marked and bool(origin.data_digest) and not _get_withheld_reason(first.origin)


def classify_entries(entries: Iterable[FileEntry]) -> Iterator[FileEntry]:
    """Yield `entries`, which are in the order of declaration. Versions and withheld files lose `detector`."""
    first: FileEntry | None = None
    processed: set[str] = set()
    for entry in entries:
        if (detector := entry.detector or entry.archived_detector) is None:
            yield entry
            continue
        origin = entry.origin
        if first is not None and _contradicts(origin, first.origin):
            origin = _mark_key_reused(origin)
        elif first is None and _get_withheld_reason(origin) is not WithheldReason.KEY_REUSED:
            first = entry
        elif first and origin and _is_marked_by_comparison(origin, first):
            origin = replace(origin, withheld=None)
        if entry.detector is None or detector in processed or _get_withheld_reason(origin):
            yield replace(entry, detector=None, reference=None, origin=origin, archived_detector=detector)
        else:
            yield entry
        if _get_withheld_reason(origin) not in (WithheldReason.KEY_REUSED, WithheldReason.UNFINISHED):
            processed.add(detector)


def _mark_ambiguous(origin: FileOrigin) -> FileOrigin:
    return origin if origin.withheld else replace(_mark_key_reused(origin), is_ambiguous=True)


def _has_equal_pixels(origin: FileOrigin, other: FileOrigin) -> bool:
    if origin.data_digest == other.data_digest or origin.sample == other.sample != b"":
        return True
    sample, other_sample = decode_sample(origin.sample), decode_sample(other.sample)
    return bool(sample and other_sample and sample.is_other_encoding(other_sample))


def map_original_labels(assignments: Mapping[str, Assignment]) -> dict[str, str]:
    """Return the first declared file of each detector that is not unfinished."""
    items = reversed(list(assignments.items()))
    return {item.detector: label for label, item in items if item.detector and not is_unfinished(item.origin)}


def withhold_substitute(entry: FileEntry, original: Assignment) -> FileEntry:
    """`entry` has arrived and `original` has not. With other pixels, it leaves the slot open."""
    origin, first = entry.origin, original.origin
    if origin is None or first is None or first.withheld or _contradicts(origin, first):
        return entry
    return entry if _has_equal_pixels(origin, first) else replace(entry, origin=_mark_ambiguous(origin))


def withhold_late_detectors(
    assignments: dict[str, Assignment], earlier: Mapping[str, Assignment], deadline_s: float
) -> dict[str, Assignment]:
    """Withhold each new, undated detector that appeared over `deadline_s` after the image's first file.

    Nothing tells it from a file of a later exposure with the same key.
    """
    first: FileOrigin | None = None
    detectors, result = set[str](), dict(assignments)
    for label, item in assignments.items():
        if item.detector is None or (origin := item.origin) is None:
            continue
        first = first or origin
        is_dated = origin.header_time_s is not None and first.header_time_s is not None
        delay_s = (
            origin.readout_time - first.readout_time if origin.readout_time and first.readout_time else 0
        )
        if is_dated or delay_s <= deadline_s or (label in earlier and not origin.withheld):
            detectors.add(item.detector)
        elif label not in earlier and item.detector not in detectors:
            result[label] = replace(item, origin=_mark_ambiguous(origin))
    return result


def select_versions(assignments: dict[str, Assignment]) -> dict[str, str]:
    """Return the label of one version by name: the first of a science file, and the newest of a sidecar.

    If a detector has several files, the newest sidecar may be another exposure's, so the first is taken.
    """
    detectors = [item.detector for item in assignments.values() if item.detector is not None]
    is_one_exposure = len(detectors) == len(set(detectors))
    labels: dict[str, str] = {}
    for label in assignments:
        if is_one_exposure or get_file_name(label) not in labels:
            labels[get_file_name(label)] = label
    return labels


def list_counted_labels(entries: Iterable[FileEntry]) -> set[str]:
    return set(map(_format_label, map_counted_files(entries).values()))


def map_counted_files(entries: Iterable[FileEntry]) -> dict[str | None, FileKey]:
    """Return one file of each detector that has arrived. `entries` are classified.

    Files that reuse the key count only if the image has no others, as under the ID that replaces a taken one.
    """
    science = [entry for entry in entries if entry.detector or entry.archived_detector]
    own = [entry for entry in science if _get_withheld_reason(entry.origin) is not WithheldReason.KEY_REUSED]
    return {entry.detector or entry.archived_detector: entry.file for entry in own or science}


def _is_same_detector(label: str, assignment: Assignment, other_label: str, other: Assignment) -> bool:
    """Without a reference, equal cards show nothing, because all detectors of a camera may share them."""
    if assignment.reference and other.reference:
        return assignment.reference == other.reference
    if assignment.header_names != other.header_names:
        return False
    stem, other_stem = (FITS_SUFFIX_PATTERN.sub("", get_file_name(item)) for item in (label, other_label))
    digest, other_digest = (item.origin and item.origin.data_digest for item in (assignment, other))
    # A withheld file's entry has no reference file, even if its cards pair with one.
    is_label_unique = assignment.reference is not None or not any(assignment.header_names)
    has_equal_label = is_label_unique and assignment.detector == other.detector
    return stem == other_stem or has_equal_label or (bool(digest) and digest == other_digest)


def assign_keyed_files(
    declaration: Declaration,
    exposure: Exposure,
    reference: ReferenceManifest | None,
    earlier: Mapping[str, Assignment],
    ignored_detectors: Sequence[str],
) -> dict[str, Assignment]:
    """Return `earlier`, and an assignment for each further file. `exposure` is that of the image.

    Each file is paired alone, so its detector does not depend on which files have arrived.
    """
    assignments = dict(earlier)
    for file in declaration.files:
        if (label := _format_label(file)) in assignments:
            continue
        selected = select_keyed_reference(file, reference, assignments.values())
        (assignment,) = assign_files(
            replace(declaration, files=[file]), selected, None, ignored_detectors
        ).values()
        assignment = replace(assignment, origin=file.origin)
        if assignment.reference is None:
            assignment = replace(assignment, placement_index=assignment.placement_index + len(assignments))
        if assignment.detector:
            science = {key: item for key, item in assignments.items() if item.detector}
            same = (item for key, item in science.items() if _is_same_detector(label, assignment, key, item))
            if first := next(same, None):
                assignment = replace(assignment, detector=first.detector)
            elif any(item.detector == assignment.detector for item in science.values()):
                assignment = replace(assignment, detector=file.name)  # The detectors share that header value.
            # `classify_entries` compares a file's own labels. Its declaration may have those of others.
            if file.origin is None and declaration.exposure.has_other_labels(exposure):
                assignment = replace(assignment, origin=_mark_key_reused(file.origin))
        assignments[label] = assignment
    return assignments
