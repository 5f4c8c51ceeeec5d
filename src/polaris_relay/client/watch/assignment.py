"""Gives each inspected file its image, and a reason if its alerts are withheld (docs/watching.md).

Invariant: the image of a science file follows from that file alone. The journal can only withhold it.
"""

import re
import socket
from datetime import UTC, datetime
from pathlib import PurePath

import msgspec
from cachetools import LRUCache
from msgspec.structs import replace

from polaris_relay.client.watch.first_programs import FirstPrograms
from polaris_relay.client.watch.inspection import Inspection, WatchOptions, encode_file_name
from polaris_relay.client.watch.journal import WatchJournal
from polaris_relay.client.watch.scanner import WatchedFile
from polaris_relay.client.watch.unkeyed_journal import UnkeyedHistory
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.fits.exposure_key import ExposureKey, compute_checksum, format_path_key, match_path
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.file_origin import WithheldReason
from polaris_relay.model.manifest import Exposure, HeaderNames
from polaris_relay.model.programs import UNASSIGNED_PROGRAM

_WORD_PATTERN = re.compile(r"[A-Za-z0-9]+")
_NUMBER_PATTERN = re.compile(r"[0-9]+")
_MAX_KEY_WORDS = 16
_MAX_REMEMBERED_NAMES = 16_384


class Assignment(msgspec.Struct, frozen=True):
    image_id: str
    exposure: Exposure
    declared: DeclaredFile
    file_count: int | None = None
    stored_declaration: Declaration | None = None
    """That of a release without keys. It is sent instead of one with `exposure` and `declared`."""
    fallback: "Assignment | None" = None
    """It applies if `image_id` belongs to an image of another instrument, key or frame type."""
    is_saved: bool = False
    """Whether a release without keys has saved these bytes under `image_id`."""

    @property
    def identity(self) -> tuple[object, ...]:
        """Of the files with one `image_id`, only those with equal values share a declaration."""
        exposure = self.exposure
        return (
            exposure.instrument,
            exposure.key,
            exposure.is_science,
            exposure.program,
            self.stored_declaration,
        )

    def resolve_conflict(self, existing: Exposure | None) -> "Assignment":
        """Return the assignment that applies because `image_id` belongs to an image with `existing`.

        Two keys of one instrument are two exposures, although one ID can stand for both.
        """
        assert self.fallback is not None
        own = self.exposure
        if existing and existing.instrument == own.instrument and existing.key not in (None, own.key):
            return replace(self.fallback, declared=self.declared)
        return self.fallback


def _assign_file(
    inspection: Inspection,
    image_id: str,
    exposure: Exposure,
    file_count: int | None,
    reason: WithheldReason | None = None,
) -> Assignment:
    def create_assignment(image_id: str, reason: WithheldReason | None) -> Assignment:
        has_alerts = inspection.declared.is_image and exposure.is_science
        origin = replace(inspection.origin, withheld=reason if has_alerts else None)
        return Assignment(image_id, exposure, replace(inspection.declared, origin=origin), file_count)

    fallback_id = (
        f"{image_id}+{compute_checksum(f'{exposure.instrument}/{exposure.key}/{exposure.is_science}')}"
    )
    fallback = create_assignment(fallback_id, reason or WithheldReason.KEY_REUSED)
    return replace(create_assignment(image_id, reason), fallback=fallback)


def _isolate_file(assignment: Assignment) -> Assignment:
    """Move a file into a private image, because its pixels and its header may be of two programs."""
    image_id = f"{assignment.image_id}+{compute_checksum(f'{UNASSIGNED_PROGRAM}/{assignment.identity[:3]}')}"
    exposure = replace(assignment.exposure, program=UNASSIGNED_PROGRAM)
    withheld = assignment.fallback or assignment  # A fallback always has a reason.
    return replace(withheld, image_id=image_id, exposure=exposure)


def assign_attachment(file: WatchedFile, inspection: Inspection) -> Assignment:
    """The files of one directory, minute, instrument and program share an image, which is only archived."""
    minute = datetime.fromtimestamp(min(max(file.modification_time_ns / 1e9, 0), 2**32), UTC)
    instrument, program = inspection.exposure.instrument, inspection.exposure.program
    source = compute_checksum(
        ":".join(filter(None, (socket.gethostname(), str(file.path.parent), instrument, program)))
    )
    image_id = f"attachments-{minute:%Y%m%dT%H%M}-{source}"
    declared = DeclaredFile(inspection.declared.name, is_image=False, digest=inspection.declared.digest)
    exposure = Exposure(
        file.readout_time, instrument=instrument, key=image_id, is_archive_only=True, program=program
    )
    return _assign_file(replace(inspection, declared=declared), image_id, exposure, None)


def _list_word_runs(path: PurePath) -> set[str]:
    """Return each part of a component that starts and ends at the boundaries of words."""
    runs = set()
    for part in path.parts:
        words = list(_WORD_PATTERN.finditer(part.encode(errors="replace").decode()))
        for index, first in enumerate(words):
            runs |= {
                first.string[first.start() : last.end()] for last in words[index : index + _MAX_KEY_WORDS]
            }
    return runs


def _has_larger_number(path: PurePath, key: str) -> bool:
    """Return whether `key` is a number, and `path` has a larger one, which may be a later exposure's key."""
    numbers = _NUMBER_PATTERN.findall(str(path)) if _NUMBER_PATTERN.fullmatch(key) else []
    return any(int(number) > int(key) for number in numbers)


class FileAssigner:
    def __init__(
        self,
        options: WatchOptions,
        config: ClusterConfig,
        journal: WatchJournal,
        history: UnkeyedHistory | None,
    ) -> None:
        self._options, self._journal, self._history = options, journal, history
        self._config = config
        self.first_programs = FirstPrograms(options, config, journal)
        self._instruments = journal.list_instruments() if options.instrument is None else set()
        self._detector_cards: LRUCache[tuple[str, str], HeaderNames] = LRUCache(_MAX_REMEMBERED_NAMES)
        """By image ID and file name."""

    @property
    def _requires_stem(self) -> bool:
        """Whether a key cannot identify the image of a sidecar, because instruments may have equal keys."""
        tables = self._config.instruments.values()
        return self._options.instrument is None and (
            len(tables) > 1 or len(self._instruments - {None}) > 1 or any(table.program for table in tables)
        )

    def _record_pixels(
        self, files: list[tuple[WatchedFile, Inspection, ExposureKey, Exposure]]
    ) -> tuple[dict[WatchedFile, WithheldReason], set[WatchedFile]]:
        """Return the reason of each file with another image's pixels, and those of another program."""
        recorded = dict(self._journal.find_images({key.key for _, _, key, _ in files}))
        rows, owners = [], []
        for file, item, key, exposure in files:
            # An ID from a path lacks the instrument, so it may belong to another instrument's image.
            is_taken = recorded.get(key.image_id, exposure).instrument != exposure.instrument
            owners.append(f"{key.image_id}/{exposure.instrument}" if is_taken else key.image_id)
            # The sample of an unfinished file would withhold the finished one, if its writer changes the key.
            sample = None if file.is_preallocated else item.pixel_sample
            rows.append((key, exposure, owners[-1], item.origin.data_digest, sample))
        first_ids, reasons, repetitions = self._journal.record_images(rows), {}, []
        for (file, item, key, _), owner in zip(files, owners, strict=True):
            if (first_id := first_ids[item.origin.data_digest]) != owner:
                repetitions.append((file, item, first_id))
                if first_id != key.image_id:
                    reasons[file] = WithheldReason.REPEATED_PIXELS
        return reasons, self.first_programs.find_foreign_files(repetitions)

    def assign_science_files(self, files: dict[WatchedFile, Inspection]) -> dict[WatchedFile, Assignment]:
        """The journal has each key and data digest before this returns."""
        exposures = {
            file: replace(item.exposure, key=item.key.key) for file, item in files.items() if item.key
        }
        # Of two files with equal pixels, the older one keeps its alerts.
        ordered = sorted(files.items(), key=lambda item: item[0].modification_time_ns)
        reasons, foreign_files = self._record_pixels(
            [(file, item, item.key, exposures[file]) for file, item in ordered if item.key]
        )
        self._instruments.update(exposure.instrument for exposure in exposures.values())
        if self._requires_stem:
            self._journal.record_stems(
                (file, item.key.image_id, exposures[file]) for file, item in ordered if item.key
            )
        assignments = {}
        file_count: int | None
        reason: WithheldReason | None
        for file, item in files.items():
            if item.key is None and not item.exposure.is_science:
                assignments[file] = assign_attachment(file, item)
                continue
            if item.key is None:
                image_id, reason = (
                    f"unkeyed-{item.origin.data_digest[:8].hex()}",
                    WithheldReason.NO_EXPOSURE_KEY,
                )
                exposure, file_count = replace(item.exposure, key=image_id), 1
            else:
                image_id, exposure, file_count = item.key.image_id, exposures[file], self._options.file_count
                reason = WithheldReason.UNFINISHED if file.is_preallocated else reasons.get(file)
            if self._history and self._history.may_be_published(file, item):
                reason = WithheldReason.PREDATES_KEYS
            assignments[file] = _assign_file(
                self._name_file(file, item, image_id), image_id, exposure, file_count, reason
            )
        return assignments | {file: _isolate_file(assignments[file]) for file in foreign_files}

    def _name_file(self, file: WatchedFile, inspection: Inspection, image_id: str) -> Inspection:
        """A manifest has each name once, so a further detector with that name is stored under its path."""
        declared = inspection.declared
        if (
            self._detector_cards.setdefault((image_id, declared.name), declared.header_names)
            == declared.header_names
        ):
            return inspection
        return replace(inspection, declared=replace(declared, name=encode_file_name(str(file.relative_path))))

    def find_stated_key(self, file: WatchedFile, inspection: Inspection) -> str | None:
        """Return the key that a sidecar has in its FITS header or by `image_id_pattern`."""
        if inspection.key or not (pattern := self._options.image_id_pattern):
            return inspection.key and inspection.key.key
        return (match := match_path(pattern, file.relative_path)) and format_path_key(match)

    def assign_sidecar(self, file: WatchedFile, inspection: Inspection) -> Assignment | None:
        """Return None unless exactly one recorded image has a key that the sidecar states or its path has."""
        stated_key = self.find_stated_key(file, inspection)
        images = self._journal.find_images([stated_key]) if stated_key else []
        if not images and not self._options.image_id_pattern:
            images = self._journal.find_images(_list_word_runs(file.relative_path))
        if instrument := inspection.exposure.instrument or (self._options.instrument or "").strip():
            images = [image for image in images if image[1].instrument in (instrument, None)]
        elif self._requires_stem:
            images = [
                (image_id, exposure)
                for image_id, _ in images
                if (exposure := self._journal.find_stem_exposure(file, image_id))
            ]
        keys = [exposure.key or "" for _, exposure in images]
        # The path "run_12" has the keys "12" and "run_12", and denotes the second.
        images = [
            image for image, key in zip(images, keys, strict=True) if all(other in key for other in keys)
        ]
        if len(images) != 1:
            return None
        if (key := images[0][1].key or "") != stated_key and _has_larger_number(file.relative_path, key):
            return None
        if not self.first_programs.admit_sidecar(file, inspection, *images[0]):
            return None
        return _assign_file(inspection, *images[0], self._options.file_count)

    def find_earlier_assignment(
        self, file: WatchedFile, inspection: Inspection, fallback: Assignment
    ) -> Assignment | None:
        """Return the assignment that a release without keys has given these bytes."""
        if self._history is None:
            return None
        if image_id := self._history.find_saved_image(file, inspection):
            return replace(fallback, image_id=image_id, is_saved=True)
        if (stored := self._history.find_declaration(file)) is None:
            return None
        declaration, declared = stored[0], replace(inspection.declared, name=stored[1])
        return Assignment(
            declaration.object_key.object_id, declaration.exposure, declared, None, declaration, fallback
        )
