"""Assigns each declared file its detector name, reference file and placement index.

A file is described by its detector cards, which are keywords with their values. Names and pairs derive from
those alone, so they do not depend on any node's `keywords.detector`. A file pairs with the reference file

1. that has the same value in its first distinguishing card whose keyword both files have,
2. or, if they have no such keyword, that has the same detector name,
3. or that has the same file name, apart from FITS and compression suffixes,
4. or that is the only one, if the image has one file too.

Invariant: a file that is submitted alone gets the name that it would have had among all files of its image.
"""

import zlib
from collections import Counter
from collections.abc import Container, Iterable, Mapping, Sequence
from pathlib import PurePath
from typing import Annotated, NamedTuple

import msgspec

from polaris_relay.fits.files import FITS_SUFFIX_PATTERN
from polaris_relay.fits.keywords import DETECTOR_KEYWORDS, DETECTOR_RANGE_SEPARATOR
from polaris_relay.model.api import Declaration, DeclaredFile
from polaris_relay.model.file_origin import FileOrigin
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import FileEntry, HeaderKeywords, HeaderNames, ReferenceManifest

_PLACEMENT_OFFSET_COUNT = 16
"""Each placement of small images needs its own epoch of sequence numbers, so there are few."""
_SMALL_OBJECT_FILES = 16
_UNKNOWN_KEYWORD = ""


class Assignment(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """A FileEntry before its bytes are known."""

    placement_index: Annotated[int, msgspec.Meta(ge=0)]
    detector: str | None
    reference: FileKey | None
    header_names: HeaderNames = ()
    header_keywords: HeaderKeywords = ()
    origin: FileOrigin | None = None

    @classmethod
    def from_entry(cls, entry: FileEntry) -> "Assignment":
        assignment = cls(**{name: getattr(entry, name) for name in cls.__struct_fields__})
        return msgspec.structs.replace(assignment, detector=entry.detector or entry.archived_detector)

    def create_entry(self, file: FileKey) -> FileEntry:
        return FileEntry(file, **msgspec.structs.asdict(self))


class _File(NamedTuple):
    name: str
    detector: str | None
    cards: dict[str, str]
    """Values by keyword, best first."""


class _Pair(NamedTuple):
    detector: str
    reference: FileEntry | None


def _list_cards(described: DeclaredFile | Assignment | FileEntry) -> dict[str, str]:
    """Release 0.6.0 stored a value for each of DETECTOR_KEYWORDS, or one value of any keyword."""
    values = described.header_names
    keywords = described.header_keywords or (DETECTOR_KEYWORDS if len(values) > 1 else [_UNKNOWN_KEYWORD])
    return {keyword: value for keyword, value in zip(keywords, values, strict=False) if value}


def _describe_file(name: str, described: DeclaredFile | Assignment | FileEntry) -> _File:
    """A `detector` that no card gives has been stated by the client, and replaces the cards."""
    cards, detector = _list_cards(described), described.detector
    if detector is not None and detector not in (name, *cards.values()):
        cards = {_UNKNOWN_KEYWORD: detector}
    return _File(name, detector, cards)


def _get_first_ccd(detector: str) -> str:
    """A stored reference may name a file with several CCDs by its first CCD alone."""
    return detector.partition(DETECTOR_RANGE_SEPARATOR)[0]


def _get_stem(file_name: str) -> str:
    return FITS_SUFFIX_PATTERN.sub("", file_name)


def _select_distinguishing_cards(
    files: Sequence[_File], others: Iterable[_File] = ()
) -> list[dict[str, str]]:
    """Return the cards of each of `files` that no other file has, in `others` either."""
    counts = Counter(card for file in (*files, *others) for card in file.cards.items())
    return [dict(card for card in file.cards.items() if counts[card] == 1) for file in files]


class _ReferenceIndex:
    def __init__(self, reference: ReferenceManifest | None, is_lone_image: bool) -> None:
        entries = [entry for entry in reference.entries if entry.detector is not None] if reference else []
        files = [_describe_file(entry.file.name, entry) for entry in entries]
        self.file_count = len(entries)
        self._cards = dict(
            zip((file.name for file in files), _select_distinguishing_cards(files), strict=True)
        )
        self._by_card = {
            (keyword, _get_first_ccd(value)): entry
            for entry in entries
            for keyword, value in self._cards[entry.file.name].items()
        }
        self._by_detector = {_get_first_ccd(entry.detector): entry for entry in entries if entry.detector}
        self._by_name = {entry.file.name: entry for entry in entries}
        stem_counts = Counter(map(_get_stem, self._by_name))
        stems = ((_get_stem(name), entry) for name, entry in self._by_name.items())
        self._by_stem = {stem: entry for stem, entry in stems if stem_counts[stem] == 1}
        self.lone_entry = entries[0] if is_lone_image and len(entries) == 1 else None

    def match_cards(self, file: _File, cards: Mapping[str, str]) -> _Pair | None:
        """Apply rule 1 to the distinguishing `cards` of `file`."""
        for keyword, value in cards.items():
            entry = self._by_card.get((keyword, _get_first_ccd(value))) if keyword else None
            if entry and self._find_common_keyword(file, entry) == keyword:
                return _Pair(value, entry)
        return None

    def match_names(self, file: _File, names: Iterable[str]) -> _Pair | None:
        """Apply rule 2 to the possible detector `names` of `file`.

        `file` may have an unread card with the keyword that names the reference file, unless every client
        reads that keyword. That card could name another detector.
        """
        for name in names:
            entry = self._by_detector.get(_get_first_ccd(name))
            if entry and not self._find_common_keyword(file, entry):
                keyword = next(iter(self._cards[entry.file.name]), _UNKNOWN_KEYWORD)
                if keyword in (_UNKNOWN_KEYWORD, *DETECTOR_KEYWORDS) or _UNKNOWN_KEYWORD in file.cards:
                    return _Pair(name, entry)
        return None

    def match_file_name(self, name: str, *, is_stem_unique: bool) -> FileEntry | None:
        return self._by_name.get(name) or (self._by_stem.get(_get_stem(name)) if is_stem_unique else None)

    def _find_common_keyword(self, file: _File, entry: FileEntry) -> str | None:
        return next((key for key in self._cards[entry.file.name] if key and key in file.cards), None)


def _has_card_name(entry: FileEntry) -> bool:
    return entry.detector != entry.file.name


def _pair_files(files: Sequence[_File], others: Sequence[_File], index: _ReferenceIndex) -> dict[str, _Pair]:
    """Return the detector name and the reference file of each science file. `others` keep their names."""
    files = sorted(files, key=lambda file: file.name)
    has_siblings = sum(bool(file.cards) for file in (*files, *others)) > 1
    own_cards = _select_distinguishing_cards(files, others)
    labels = [
        next(iter(cards.values()), file.name) if has_siblings else file.detector or file.name
        for file, cards in zip(files, own_cards, strict=True)
    ]
    # A card that distinguishes a reference's files names a detector, even if an earlier file has it too.
    # An earlier file that is named by its file name shows the opposite.
    unnamed = [file for file in others if file.detector == file.name]
    matched_cards = _select_distinguishing_cards(files, unnamed) if index.file_count > 1 else own_cards
    used_names = {file.detector for file in others}
    label_counts = Counter([*labels, *used_names])
    stem_counts = Counter(_get_stem(file.name) for file in files)
    pairs = {}
    for file, label, cards in zip(files, labels, matched_cards, strict=True):
        names = [label] if has_siblings and label != file.name else cards.values()
        label = label if label_counts[label] == 1 else file.name
        if pair := index.match_cards(file, cards) or index.match_names(file, names):
            name, entry = pair
            name = name if entry and _has_card_name(entry) else label
        elif entry := index.match_file_name(file.name, is_stem_unique=stem_counts[_get_stem(file.name)] == 1):
            # The reference shows that all files have the value, which a file that comes alone cannot.
            name = file.name if not _has_card_name(entry) and label in entry.header_names else label
        else:
            name, entry = label, index.lone_entry
        name = next((item for item in (name, label) if item not in used_names), file.name)
        used_names.add(name)
        pairs[file.name] = _Pair(name, entry)
    return pairs


def _has_differing_card(cards: Mapping[str, str], other_cards: Mapping[str, str]) -> bool:
    """A range of CCDs names no detector, because a mosaic may lack some of its extensions.

    A value that was stored without its keyword must be one of `cards`.
    """
    unknown = other_cards.get(_UNKNOWN_KEYWORD)
    default = None if unknown in cards.values() else unknown
    values = ((value, other_cards.get(keyword, default or value)) for keyword, value in cards.items())
    return any(one != other and DETECTOR_RANGE_SEPARATOR not in one + other for one, other in values)


def select_keyed_reference(
    file: DeclaredFile | FileEntry, reference: ReferenceManifest | None, earlier: Iterable[Assignment] = ()
) -> ReferenceManifest | None:
    """Return `reference`, or None if its only file is of another detector than `file` of a keyed image.

    Neither has siblings that show which cards distinguish detectors, so each card that both have must agree.
    That also applies to the `earlier` files of the image that pair with it.
    """
    entries = [entry for entry in reference.entries if entry.detector] if reference else []
    if len(entries) != 1:
        return reference
    others: list[FileEntry | Assignment] = [*entries, *(item for item in earlier if item.reference)]
    cards = _list_cards(file)
    return None if any(_has_differing_card(cards, _list_cards(other)) for other in others) else reference


def is_ignored(file_name: str, detector: str | None, ignored_detectors: Container[str]) -> bool:
    """A file that is named by its file name is also ignored under its stem."""
    return detector in ignored_detectors or (
        detector == file_name and _get_stem(file_name) in ignored_detectors
    )


def _find_ignored_files(
    files: Sequence[_File], others: Sequence[_File], index: _ReferenceIndex, ignored: Container[str]
) -> set[str]:
    """An unpaired file without siblings does not show which of its cards is the name, so each counts."""
    pairs, is_alone = _pair_files(files, others, index), len(files) + len(others) == 1
    return {
        file.name
        for file in files
        if is_ignored(file.name, pairs[file.name].detector, ignored)
        or (is_alone and not pairs[file.name].reference and any(v in ignored for v in file.cards.values()))
    }


def assign_files(
    declaration: Declaration,
    reference: ReferenceManifest | None,
    earlier: Mapping[str, Assignment] | None = None,
    ignored_detectors: Sequence[str] = (),
) -> dict[str, Assignment]:
    """Return the `earlier` assignments of the object, and one for each further file of `declaration`.

    An image's file whose name is in `ignored_detectors` gets no detector, so it is only archived.
    """
    assignments = dict(earlier or {})
    others = [_describe_file(name, item) for name, item in assignments.items() if item.detector is not None]
    new_files = {file.name: file for file in declaration.files if file.name not in assignments}
    science = [_describe_file(name, file) for name, file in new_files.items() if file.is_image]
    if ignored_detectors and declaration.object_key.kind is ObjectKind.IMAGE:
        ignored = _find_ignored_files(science, others, _ReferenceIndex(reference, False), ignored_detectors)
        science = [file for file in science if file.name not in ignored]
    expected_count = declaration.file_count if declaration.exposure.key is not None else None
    is_lone_image = max(len(science) + len(others), expected_count or 0) == 1
    pairs = _pair_files(science, others, _ReferenceIndex(reference, is_lone_image))
    science_names = {file.name for file in (*science, *others)}
    names = sorted([*assignments, *new_files], key=lambda name: (name not in science_names, name))
    for placement_index, name in enumerate(
        names, _choose_placement_offset(declaration.object_key, len(names))
    ):
        if (file := new_files.get(name)) is not None:
            detector, paired = pairs.get(name, (None, None))
            assignments[name] = Assignment(
                paired.placement_index if paired else placement_index,
                detector,
                paired.file if paired else None,
                file.header_names,
                file.header_keywords,
            )
    return assignments


def pair_entries(
    entries: Sequence[FileEntry],
    reference: ReferenceManifest | None,
    *,
    is_lone_image: bool,
    published: Sequence[FileEntry] = (),
) -> tuple[FileEntry, ...]:
    """Pair the sealed `entries` that are not paired with `reference` yet. Their placement stays.

    `published` are the image's files that have alerts. Such a file keeps its detector name.
    """
    files = {entry.file for entry in reference.entries} if reference else set()
    published_entries = {entry.file.name: entry for entry in published}
    published_names = {entry.detector for entry in published}
    fixed = {
        entry.file.name: entry
        for entry in entries
        if not entry.detector or (entry.reference in files and entry.detector not in published_names)
    }
    unpaired = {entry.file.name: entry for entry in entries if entry.file.name not in fixed}
    if not unpaired:
        return tuple(entries)
    others = (item for item in (published_entries | fixed).items() if item[0] not in unpaired)
    pairs = _pair_files(
        [_describe_file(name, entry) for name, entry in unpaired.items()],
        [_describe_file(name, entry) for name, entry in others if entry.detector],
        _ReferenceIndex(reference, is_lone_image),
    )

    def pair_entry(entry: FileEntry) -> FileEntry:
        label, paired = pairs[entry.file.name]
        detector = entry.detector if entry.file.name in published_entries else label
        return msgspec.structs.replace(entry, detector=detector, reference=paired.file if paired else None)

    return tuple(pair_entry(entry) if entry.file.name in pairs else entry for entry in entries)


def add_detector_card(entry: FileEntry, keyword: str, value: str) -> FileEntry:
    """Return `entry` with a card that was read after its declaration, in place of any configured one."""
    cards = {
        key: item for key, item in _list_cards(entry).items() if key in DETECTOR_KEYWORDS and key != keyword
    }
    return msgspec.structs.replace(
        entry, detector=value, header_keywords=(keyword, *cards), header_names=(value, *cards.values())
    )


def has_lone_image(entries: Iterable[FileEntry], missing_files: Iterable[str]) -> bool:
    """Return whether an object has one science file. A missing file with the same suffix is another."""
    names = {entry.file.name for entry in entries if entry.detector is not None}
    if len(names) != 1:
        return False
    suffixes = {PurePath(name).suffix for name in names}
    return len(names | {name for name in missing_files if PurePath(name).suffix in suffixes}) == 1


def _choose_placement_offset(key: ObjectKey, file_count: int) -> int:
    """Spread small objects over the relays. Large ones start at 0, so a detector keeps its relay."""
    if file_count > _SMALL_OBJECT_FILES:
        return 0
    return zlib.crc32(key.object_id.encode()) % _PLACEMENT_OFFSET_COUNT
