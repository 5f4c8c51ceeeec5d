"""Reads what a watcher of release 0.3 to 0.6, which had no keys, left in its journal.

Invariant: a file that may be of an exposure which that watcher submitted is finished under its stored
declaration, or withheld. An alias is evidence for that, and never assigns a file to an image.
"""

import contextlib
import os
import re
from collections.abc import Collection, Iterator
from pathlib import Path

import msgspec

from polaris_relay.client.watch.inspection import Inspection, WatchOptions, find_file_key
from polaris_relay.client.watch.journal import WatchJournal
from polaris_relay.client.watch.scanner import FINGERPRINT_PREFIX_BYTES, DirectoryScanner, WatchedFile
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.fits.exposure_key import ExposureKey
from polaris_relay.fits.files import FITS_SUFFIX_PATTERN, read_fits_header
from polaris_relay.fits.header import Header
from polaris_relay.fits.keywords import KeywordMap, list_keywords
from polaris_relay.fits.time_cards import read_header_time_s
from polaris_relay.model.api import Declaration

_TIME_KEYWORD_PATTERN = re.compile(
    r"(DATE|MJD|JD|TIME|UTC?)[-_]?(OBS|BEG|AVG|MID)|OBS[-_]?(MJD|JD)|MJD|JD|UTC?|EXPSTART"
)
"""The cards whose unparsed values those releases stored as `time_cards`."""


class _StoredTimes(msgspec.Struct):
    time_cards: str
    time_s: float | None = None


class _StoredPixels(msgspec.Struct):
    digest: bytes


class _StoredRecord(msgspec.Struct):
    path: bytes
    header: _StoredTimes
    pixels: _StoredPixels


class _StoredFile(msgspec.Struct):
    name: str
    fingerprint: bytes


class _StoredSubmission(msgspec.Struct):
    declaration: Declaration
    files: list[_StoredFile]


def _read_times(header: Header, keywords: KeywordMap) -> _StoredTimes:
    present = header.cards.keys() | (header.parent.cards if header.parent else ())
    cards = list_keywords(keywords.time) or sorted(filter(_TIME_KEYWORD_PATTERN.fullmatch, present))
    return _StoredTimes(
        " ".join(filter(None, map(header.get_text, cards))), read_header_time_s(header, keywords)
    )


def _list_time_aliases(times: _StoredTimes) -> list[bytes]:
    """Return none without a time of day."""
    aliases = [] if times.time_s is None else [f"time/{times.time_s}"]
    aliases += [f"cards/{times.time_cards}"] if re.search(r"\d[:.]\d", times.time_cards) else []
    return [alias.encode() for alias in aliases]


def _format_path_alias(path: bytes | Path, times: _StoredTimes) -> bytes:
    """The alias of an undated file, which compression in place keeps."""
    return os.fsencode(f"path/{times.time_cards}/{FITS_SUFFIX_PATTERN.sub('', os.fsdecode(path))}")


def _list_earlier_paths(file: WatchedFile) -> list[Path]:
    """Return the path of `file`, and each that it had if it was moved into a subdirectory such as done/."""
    parts = file.relative_path.parts
    directory = file.path.parents[len(parts) - 1]
    return [directory.joinpath(*parts[index:]) for index in range(len(parts))]


def _list_key_aliases(key: ExposureKey | None) -> list[bytes]:
    return [os.fsencode(f"key/{key.image_id}")] if key else []


def iterate_aliases(
    journal: WatchJournal, directory: Path, options: WatchOptions, config: ClusterConfig
) -> Iterator[bytes]:
    """Yield the aliases of the journal's records, and of the saved files that are still in `directory`."""
    for table in ("fits_records", "watched_fits_files"):
        for (encoded,) in journal.select_rows(table, "record"):
            record = msgspec.msgpack.decode(encoded, type=_StoredRecord)
            yield from _list_time_aliases(record.header) or [_format_path_alias(record.path, record.header)]
            yield record.pixels.digest
            if (path := Path(os.fsdecode(record.path))).is_relative_to(directory):
                # Without the header, only a pattern gives a key.
                yield from _list_key_aliases(
                    find_file_key(path.relative_to(directory), Header({}), options, config)
                )

    def find_ignored_files(fingerprints: Collection[bytes]) -> set[bytes]:
        return set(fingerprints) - journal.find_saved_fingerprints(fingerprints)

    for file in DirectoryScanner(directory, 0.0, find_ignored_files).list_unsaved_files(0.0):
        with contextlib.suppress(OSError):
            if header := read_fits_header(file.path):
                times = _read_times(header, config.keywords)
                yield from _list_time_aliases(times) or [_format_path_alias(file.path, times)]
                yield from _list_key_aliases(find_file_key(file.relative_path, header, options, config))


class UnkeyedHistory:
    def __init__(self, journal: WatchJournal, import_time: float, keywords: KeywordMap) -> None:
        """`keywords` is the `[keywords]` table, the only one that those releases had."""
        self._journal, self._import_time, self._keywords = journal, import_time, keywords
        self._unsaved_files: dict[bytes, tuple[Declaration, str]] = {}
        for (encoded,) in journal.select_rows("watch_submissions", "pending", "pending IS NOT NULL"):
            stored = msgspec.msgpack.decode(encoded, type=_StoredSubmission)
            self._unsaved_files |= {
                file.fingerprint: (stored.declaration, file.name) for file in stored.files
            }

    @property
    def spool_directory(self) -> Path:
        """It has copies of files that were not submitted, and that the camera may have overwritten."""
        return self._journal.path.with_suffix(".spool")

    def find_declaration(self, file: WatchedFile) -> tuple[Declaration, str] | None:
        """Return the unsaved declaration that has `file`, and the file's name in it."""
        prefix = file.fingerprint[:FINGERPRINT_PREFIX_BYTES]
        return self._unsaved_files.get(file.fingerprint) or self._unsaved_files.get(prefix)

    def find_saved_image(self, file: WatchedFile, inspection: Inspection) -> str | None:
        """Return the ID under which two sites have `file`, which may have moved since."""
        rows = self._journal.select_rows(
            *("saved_contents", "image_id", "digest = ? AND modification_time_ns = ?"),
            *(inspection.declared.digest, str(file.modification_time_ns)),
        )
        return rows[0][0] if rows else None

    def may_be_published(self, file: WatchedFile, inspection: Inspection) -> bool:
        """A camera may reuse a path, so its alias applies only to the first key that is found there."""
        assert inspection.header is not None
        times, image_id = (
            _read_times(inspection.header, self._keywords),
            inspection.key and inspection.key.image_id,
        )
        return (
            file.predates(self._import_time)
            or self._journal.has_alias(
                [
                    *_list_time_aliases(times),
                    *_list_key_aliases(inspection.key),
                    inspection.origin.data_digest,
                ]
            )
            or any(
                self._journal.claim_alias(_format_path_alias(path, times), image_id or "")
                for path in _list_earlier_paths(file)
            )
        )
