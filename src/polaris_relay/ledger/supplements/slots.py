"""What a keyed image is still owed, by detector and extension.

A slot is one detector of one exposure. It can have many files: previews, compressed or edited versions,
and those of another exposure that reuses the key.

Invariants:
- The committed batches alone decide which extensions of a slot have their alerts, and no plan has those.
- A file joins a slot as a version only if its pixels equal those of the file that holds the slot, or if that
  file is lost. Otherwise it is `reused`, and gets a slot of its own.
"""

import dataclasses
from collections.abc import Callable, Collection, Iterable, Sequence

from msgspec.structs import replace

from polaris_relay.fits.exposure_key import get_stem
from polaris_relay.ledger.ingest.pairing import pair_entries, select_keyed_reference
from polaris_relay.ledger.supplements.comparisons import FilePair, VersionComparer
from polaris_relay.ledger.supplements.coverage import (
    PUBLISHED_STATUSES,
    find_failed_extensions,
    find_lost_input,
)
from polaris_relay.ledger.supplements.exposures import ExposureKey, get_exposure_key
from polaris_relay.ledger.supplements.withholding import MergedRulings, find_reason
from polaris_relay.model.batch import CommittedBatch, DetectorResult, DetectorStatus
from polaris_relay.model.file_origin import (
    MIN_TIME_TOLERANCE_S,
    FileOrigin,
    WithheldReason,
    is_other_exposure,
    is_unfinished,
)
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import FileEntry, ReferenceManifest, SupplementaryManifest
from polaris_relay.model.supplements import Comparison

_MAX_COMPARED_REUSES = 2
"""A version follows its original soon, and a key may have been reused a thousand times."""


def _get_origin(entry: FileEntry) -> FileOrigin:
    return entry.origin or FileOrigin()


def _pair_alone(
    entry: FileEntry, reference: ReferenceManifest | None, *, is_lone_image: bool = False
) -> FileEntry:
    """Return `entry` as a file to process. No other file affects its pairing."""
    entry = replace(entry, detector=entry.detector or entry.archived_detector, archived_detector=None)
    (paired,) = pair_entries([entry], select_keyed_reference(entry, reference), is_lone_image=is_lone_image)
    return paired if paired.reference else replace(entry, reference=None)


def pair_named_files(
    entries: Iterable[FileEntry], reference: ReferenceManifest | None, *, is_lone_image: bool
) -> tuple[FileEntry, ...]:
    """Pair the files of a plan, which keep their distinct detector names."""
    return tuple(
        replace(entry, reference=_pair_alone(entry, reference, is_lone_image=is_lone_image).reference)
        for entry in entries
    )


def pair_sealed_files(
    entries: Sequence[FileEntry], reference: ReferenceManifest | None, *, is_lone_image: bool
) -> tuple[FileEntry, ...]:
    """Pair the first manifest of a keyed image, which the summit may have sealed without the reference.

    Two of its files can then turn out to be of one detector. The second stays unpaired, and is a version.
    """
    paired_entries, references = [], set[FileKey | None]()
    names = {entry.detector for entry in entries}
    for entry in entries:
        paired = _pair_alone(entry, reference, is_lone_image=is_lone_image) if entry.detector else entry
        if paired.reference in references:
            paired = replace(entry, reference=None)
        elif paired.detector in names:
            paired = replace(paired, detector=entry.detector)
        references.add(paired.reference)
        names.add(paired.detector)
        paired_entries.append(paired)
    return tuple(paired_entries)


@dataclasses.dataclass
class _Slot:
    holder: FileEntry
    """The last file that has published alerts, or else the first that is not lost."""
    is_reused: bool
    versions: list[tuple[FileEntry, Comparison]] = dataclasses.field(default_factory=list)
    """The files without alerts, and their comparison with `holder`."""
    is_published: bool = False
    covered_extensions: set[str] = dataclasses.field(default_factory=set)
    failed_extensions: set[str] = dataclasses.field(default_factory=set)

    @property
    def files(self) -> list[FileKey]:
        return [self.holder.file, *(entry.file for entry, _ in self.versions)]


@dataclasses.dataclass
class SupplementPlan:
    entries: list[FileEntry]
    """Paired files of one exposure, at most one for each slot."""
    extensions: dict[str, tuple[str, ...]]
    """By detector, the only extensions that may be published."""
    reused_origin: FileOrigin | None = None
    """Describes the exposure, if that is not the image's own."""
    released_key: ExposureKey | None = None
    """Identifies that exposure, if it already has a batch."""
    is_lone_image: bool = False


class SlotCoverage:
    def __init__(
        self,
        batches: Iterable[CommittedBatch],
        entries: Iterable[FileEntry],
        rulings: MergedRulings,
        reference: ReferenceManifest | None,
        comparer: VersionComparer,
        dropped_files: Collection[FileKey],
        name_entry: Callable[[FileEntry], FileEntry] = lambda entry: entry,
        superseded_ids: Collection[str] = (),
    ) -> None:
        """`entries` are the stored files, oldest first. `reference` shows which have one detector.

        The batches of `superseded_ids` only show which files are lost.
        """
        self._rulings, self._reference, self._comparer = rulings, reference, comparer
        self._dropped_files = dropped_files
        self._has_lone_reference = (
            reference is not None and sum(bool(e.detector) for e in reference.entries) == 1
        )
        self._slots: list[_Slot] = []
        self._results: dict[FileKey, DetectorResult | None] = {}
        """The last attempt of each file that a batch was computed from."""
        self.lost_files: dict[FileKey, FileKey] = {}
        """For each file that its last batch left out, the input that no site could supply."""
        self.reused_digests: set[bytes] = set()
        """The files that differ from their slot's, and that no ruling withholds yet."""
        self.awaited_pairs: set[FilePair] = set()
        self._released_keys: dict[FileKey, ExposureKey] = {}
        """The exposure of the last batch that was computed from each file which reuses the key."""
        unpublished = self._add_batches(batches, superseded_ids)
        stored = {
            e.file: e for e in entries if e.file not in self._results and (e.detector or e.archived_detector)
        }
        unfinished = {file: entry for file, entry in stored.items() if is_unfinished(entry.origin)}
        for entry in (*unpublished.values(), *(e for e in stored.values() if e.file not in unfinished)):
            self._add_file(_pair_alone(name_entry(entry), reference))
        # A release gives a detector without any other file its newest unfinished one.
        for entry in (e for e in reversed(unfinished.values()) if not self._is_withheld(e)):
            paired = _pair_alone(name_entry(entry), reference)
            if all(slot.is_reused for slot in self._list_peers(paired)):
                self._add_file(paired)

    def _add_batches(
        self, batches: Iterable[CommittedBatch], superseded_ids: Collection[str]
    ) -> dict[FileKey, FileEntry]:
        """Return the attempted files that have no alerts."""
        unpublished, published_slots = dict[FileKey, FileEntry](), dict[FileKey, _Slot]()
        for batch in batches:
            manifest, results = batch.manifest, {item.detector: item for item in batch.decode_batch().results}
            selections = manifest.retried_extensions if isinstance(manifest, SupplementaryManifest) else {}
            for entry in (entry for entry in manifest.batch_entries if entry.detector):
                result = results.get(entry.detector or "")
                if _get_origin(entry).withheld is WithheldReason.KEY_REUSED:
                    self._released_keys[entry.file] = get_exposure_key(manifest)
                self.lost_files.pop(entry.file, None)
                if result and (lost_input := find_lost_input(entry, result)):
                    self.lost_files[entry.file] = lost_input
                elif manifest.object_id in superseded_ids:
                    continue
                self._results[entry.file] = result
                if result is None or result.status not in PUBLISHED_STATUSES:
                    unpublished[entry.file] = entry
                    continue
                paired, selection = _pair_alone(entry, self._reference), selections.get(result.detector)
                is_reused = self._is_reused(entry)
                peers = (
                    [item for item in self._list_peers(paired) if item.is_reused == is_reused]
                    if selection
                    else []
                )
                if (slot := published_slots.get(entry.file) or next(reversed(peers), None)) is None:
                    self._slots.append(slot := _Slot(paired, is_reused, is_published=True))
                published_slots[entry.file], slot.holder = slot, paired
                failed = find_failed_extensions(result)
                slot.covered_extensions |= set(selection or result.extension_names) - failed
                slot.failed_extensions = (slot.failed_extensions | failed) - slot.covered_extensions
        holders = {slot.holder.file for slot in self._slots}
        return {file: entry for file, entry in unpublished.items() if file not in holders}

    def _is_reused(self, entry: FileEntry) -> bool:
        return find_reason(entry, self._rulings) is WithheldReason.KEY_REUSED

    def _is_withheld(self, entry: FileEntry) -> bool:
        is_released = entry.file.digest in self._rulings.released or entry.file in self._results
        has_reason = find_reason(entry, self._rulings) is not None
        return entry.file.digest in self.reused_digests or (has_reason and not is_released)

    def _is_lost(self, entry: FileEntry) -> bool:
        return self.lost_files.get(entry.file) == entry.file or entry.file in self._dropped_files

    def _has_detector(self, entry: FileEntry, slot: _Slot) -> bool:
        other, has_cards = slot.holder, any(entry.header_names) and any(slot.holder.header_names)
        if entry.reference and other.reference:
            return entry.reference == other.reference
        if self._has_lone_reference:
            return entry.header_names == other.header_names or not has_cards
        if entry.reference and not slot.is_published:
            return False
        if has_cards and entry.header_names != other.header_names:
            return False
        # Without a reference, equal cards show nothing, because all detectors of a camera may share them.
        has_equal_pixels = _get_origin(entry).data_digest == _get_origin(other).data_digest != b""
        return (
            has_equal_pixels
            or entry.detector == other.detector
            or get_stem(entry.file.name) == get_stem(other.file.name)
        )

    def _list_peers(self, entry: FileEntry) -> list[_Slot]:
        return [slot for slot in self._slots if self._has_detector(entry, slot)]

    def _add_file(self, entry: FileEntry) -> None:
        is_reused, origin, peers = self._is_reused(entry), _get_origin(entry), self._list_peers(entry)
        if equal := [s for s in peers if _get_origin(s.holder).data_digest == origin.data_digest != b""]:
            candidates = equal[:1]
        else:
            reuses = [s for s in peers if s.is_reused and not is_other_exposure(origin, s.holder.origin)]
            own = [] if is_reused else [slot for slot in peers if not slot.is_reused][:1]
            candidates = own + reuses[-_MAX_COMPARED_REUSES:] if is_reused or own else []
        if is_reused and self._is_withheld(entry):
            candidates = []  # It needs no comparison before its release.
        for slot in candidates:
            if self._is_lost(slot.holder) and not slot.is_published:
                slot.holder, comparison = entry, Comparison()
            elif self._is_lost(entry):
                comparison = Comparison()
            elif (result := self._comparer.find_result(slot.holder, entry)) is None:
                self.awaited_pairs.add((slot.holder.file, entry.file))
                return
            else:
                comparison = result
            if not comparison.has_other_pixels:
                slot.versions.append((entry, comparison))
                return
        if candidates and not is_reused:
            self.reused_digests.add(entry.file.digest)
        self._slots.append(_Slot(entry, is_reused or bool(candidates), [(entry, Comparison())]))

    def _choose_file(
        self, slot: _Slot, recovered_files: Collection[FileKey], is_retry: bool
    ) -> tuple[FileEntry, set[str]] | None:
        """Return the file that supplies `slot`, and the extensions to publish if it has some alerts."""
        if self._is_withheld(slot.holder):
            return None
        results = [self._results[entry.file] for entry, _ in slot.versions if entry.file in self._results]
        has_reference = all(result and result.status is not DetectorStatus.NO_REFERENCE for result in results)
        holder_digest = _get_origin(slot.holder).data_digest
        choices = []
        for entry, comparison in [*slot.versions, *[(slot.holder, Comparison())] * slot.is_published]:
            further = (
                set(comparison.further_extensions) - slot.covered_extensions if slot.is_published else set()
            )
            extensions = further | slot.failed_extensions
            if (
                self._is_withheld(entry)
                or entry.file in self._dropped_files
                or (slot.is_published and not extensions)
            ):
                continue
            if entry.file in self._results:
                is_owed = self.lost_files.get(entry.file) in recovered_files
            elif slot.is_published:
                is_owed = bool(further) or _get_origin(entry).data_digest != holder_digest
            else:
                is_owed = has_reference or entry.reference is not None
            if is_owed or is_retry:
                choices.append(
                    (
                        (is_owed, not self._is_lost(entry), len(comparison.further_extensions)),
                        entry,
                        extensions,
                    )
                )
        return max(choices, key=lambda choice: choice[0])[1:] if choices else None

    def plan_supplements(
        self,
        recovered_files: Collection[FileKey],
        *,
        is_retry: bool,
        attempted_files: Collection[FileKey] = (),
    ) -> list[SupplementPlan]:
        """Return what each exposure is owed, the image's own first, except for slots of `attempted_files`.

        Without `is_retry`, plan no file that has had an attempt, unless its lost input is recovered.
        """
        plans: list[tuple[_Slot, SupplementPlan]] = []
        own_times = {_get_origin(slot.holder).header_time_s for slot in self._slots if not slot.is_reused}
        for slot in sorted(self._slots, key=lambda slot: slot.is_reused):
            choice = self._choose_file(slot, recovered_files, is_retry)
            if choice is None or any(file in attempted_files for file in slot.files):
                continue
            (entry, extensions), key = choice, self._find_released_key(slot, own_times)
            detector = slot.holder.detector if slot.is_published else entry.detector
            for first, plan in plans:
                is_equal = key == plan.released_key and (key or _is_one_exposure(first, slot, own_times))
                if is_equal and all(item.detector != detector for item in plan.entries):
                    break
            else:
                plan = SupplementPlan([], {}, _get_origin(slot.holder) if slot.is_reused else None, key)
                plans.append((slot, plan))
            origin = (
                replace(_get_origin(entry), withheld=WithheldReason.KEY_REUSED)
                if slot.is_reused
                else entry.origin
            )
            plan.entries.append(replace(entry, detector=detector, origin=origin))
            plan.extensions |= {detector: tuple(sorted(extensions))} if detector and extensions else {}
        has_lone_slot = sum(not slot.is_reused for slot in self._slots) <= 1
        for _, plan in plans:
            plan.is_lone_image = len(plan.entries) == 1 and has_lone_slot
        return [plan for _, plan in plans]

    def _get_attempted_key(self, slot: _Slot) -> ExposureKey | None:
        return next(filter(None, map(self._released_keys.get, slot.files)), None) if slot.is_reused else None

    def _find_released_key(self, slot: _Slot, own_times: Collection[float | None]) -> ExposureKey | None:
        """Return the released exposure that has a batch of `slot`, or else one that lacks its detector."""
        if (key := self._get_attempted_key(slot)) or not slot.is_reused:
            return key
        siblings = [item for item in self._slots if _is_one_exposure(item, slot, own_times)]
        peers = (item for item in siblings if self._has_detector(slot.holder, item))
        excluded_keys = {None, *map(self._get_attempted_key, peers)}
        return next((key for key in map(self._get_attempted_key, siblings) if key not in excluded_keys), None)


def _is_one_exposure(slot: _Slot, other: _Slot, own_times: Collection[float | None]) -> bool:
    """Files that reuse a key share a batch only if they agree in every label and time.

    That needs a header time which is not among the image's `own_times`, because arrival times show nothing.
    """
    if not (slot.is_reused and other.is_reused):
        return slot.is_reused == other.is_reused
    first, second = _get_origin(slot.holder), _get_origin(other.holder)
    if first.header_time_s is None or first.header_time_s in own_times:
        return False
    return (first.field, first.band, first.header_time_s) == (
        second.field,
        second.band,
        second.header_time_s,
    ) and abs((first.readout_time or 0) - (second.readout_time or 0)) <= MIN_TIME_TOLERANCE_S
