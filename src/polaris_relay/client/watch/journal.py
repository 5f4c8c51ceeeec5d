"""The watcher's tables in the ingest journal: which file belongs to which image.

Invariant: a file's image ID is durable before that image is declared, so a restart repeats the same
submission and never gives an exposure a second ID.
"""

import itertools
import os
import sqlite3
from pathlib import Path

import msgspec

from polaris_relay.client.journal import IngestJournal
from polaris_relay.client.watch.identity import HeaderIdentity, PixelIdentity, get_stem_path
from polaris_relay.model.api import Declaration

_SCHEMA = """
CREATE TABLE IF NOT EXISTS saved_files (fingerprint BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS watch_submissions (
    submission_id TEXT PRIMARY KEY, image_id TEXT, source BLOB, time_cards TEXT, file_count INTEGER,
    is_processed INTEGER, pending BLOB);
CREATE INDEX IF NOT EXISTS watch_submissions_by_source ON watch_submissions (source);
CREATE INDEX IF NOT EXISTS watch_submissions_by_image ON watch_submissions (image_id);
CREATE TABLE IF NOT EXISTS fits_records (
    fingerprint BLOB PRIMARY KEY, submission_id TEXT, stem_path BLOB, pixel_digest BLOB, dated_name BLOB,
    record BLOB);
CREATE INDEX IF NOT EXISTS fits_records_by_dated_name ON fits_records (dated_name);
CREATE INDEX IF NOT EXISTS fits_records_by_submission ON fits_records (submission_id);
CREATE INDEX IF NOT EXISTS fits_records_by_path ON fits_records (stem_path);
CREATE INDEX IF NOT EXISTS fits_records_by_pixels ON fits_records (pixel_digest);
"""


class PendingFile(msgspec.Struct, frozen=True):
    name: str
    """The name in the image. It differs from the path's if that is not a valid file name."""
    path: bytes
    fingerprint: bytes


class PendingImage(msgspec.Struct):
    """One submission, of a whole image or of its late files, that is not yet saved."""

    submission_id: str
    declaration: Declaration
    files: list[PendingFile]
    refused_names: frozenset[str] = frozenset()
    """The names in a refused declaration, except those that the summit's image lacks."""

    @property
    def image_id(self) -> str:
        return self.declaration.object_key.object_id

    @property
    def missing_names(self) -> set[str]:
        """The declared files that this submission does not bring."""
        return {file.name for file in self.declaration.files} - {file.name for file in self.files}


class FitsRecord(msgspec.Struct, frozen=True):
    fingerprint: bytes
    path: bytes
    header: HeaderIdentity
    pixels: PixelIdentity

    @property
    def stem_path(self) -> bytes:
        return get_stem_path(Path(os.fsdecode(self.path)))

    @property
    def dated_name(self) -> bytes | None:
        """The time cards and the file's name without its directory and suffix. None without time cards."""
        time_cards = self.header.time_cards.encode()
        return time_cards + b"/" + os.path.basename(self.stem_path) if time_cards else None

    @property
    def lookup_keys(self) -> tuple[bytes, bytes, bytes | None]:
        """Every record of the same exposure shares at least one of these."""
        return self.stem_path, self.pixels.digest, self.dated_name

    def has_same_name_and_time(self, other: "FitsRecord") -> bool:
        return self.dated_name is not None and self.dated_name == other.dated_name

    def has_same_exposure(self, other: "FitsRecord") -> bool:
        """Whether `other` is this file under another name, or after a header edit or a compression.

        Tile compression changes the data, and may even quantize it, so only the time can be compared.
        """
        has_same_path = self.stem_path == other.stem_path
        if self.pixels.is_tile_compressed == other.pixels.is_tile_compressed:
            return self.pixels.digest == other.pixels.digest and (
                has_same_path or self.header == other.header
            )
        return self.has_same_name_and_time(other) or (
            has_same_path and self.header.time_cards == other.header.time_cards
        )


class SubmittedImage(msgspec.Struct):
    image_id: str
    submission_ids: set[str]
    file_count: int
    records: list[FitsRecord]


def _insert_records(database: sqlite3.Connection, submission_id: str, records: list[FitsRecord]) -> None:
    for record in records:
        keys = (record.fingerprint, submission_id, *record.lookup_keys)
        row = (*keys, msgspec.msgpack.encode(record))
        database.execute("REPLACE INTO fits_records VALUES (?, ?, ?, ?, ?, ?)", row)


def _decode_record(encoded: bytes) -> FitsRecord:
    return msgspec.msgpack.decode(encoded, type=FitsRecord)


def _migrate_records(database: sqlite3.Connection) -> None:
    """Move the records of release 0.4.0, which were indexed by inode, to `fits_records`."""
    if database.execute("SELECT 1 FROM sqlite_master WHERE name = 'watched_fits_files'").fetchall():
        rows = database.execute("SELECT submission_id, record FROM watched_fits_files").fetchall()
        for submission_id, encoded in rows:
            _insert_records(database, submission_id, [_decode_record(encoded)])
        database.execute("DROP TABLE watched_fits_files")


class WatchJournal(IngestJournal):
    def __init__(self, path: Path) -> None:
        super().__init__(path)
        with self._open_transaction() as database:
            database.executescript(_SCHEMA)
            _migrate_records(database)

    def is_file_saved(self, fingerprint: bytes) -> bool:
        query = "SELECT 1 FROM saved_files WHERE fingerprint = ?"
        with self._open_transaction() as database:
            return bool(database.execute(query, (fingerprint,)).fetchall())

    def lacks_record(self, fingerprint: bytes) -> bool:
        """Whether the file is saved without a `FitsRecord`: it is not FITS, or release 0.3.0 submitted it."""
        query = (
            "SELECT 1 FROM saved_files LEFT JOIN fits_records USING (fingerprint) "
            "WHERE fingerprint = ? AND record IS NULL"
        )
        with self._open_transaction() as database:
            return bool(database.execute(query, (fingerprint,)).fetchall())

    def find_unused_id(self, base_id: str) -> str:
        """Return the first of `base_id`, `base_id`+2, `base_id`+3... that no watched image has had."""
        candidates = itertools.chain([base_id], (f"{base_id}+{number}" for number in itertools.count(2)))
        query = "SELECT 1 FROM watch_submissions WHERE image_id = ?"
        with self._open_transaction() as database:
            return next(item for item in candidates if not database.execute(query, (item,)).fetchall())

    def find_nearest_image(self, source: Path, time_cards: str) -> SubmittedImage | None:
        """Return the processed image from `source` that has `time_cards`, or else the latest."""
        image_query = (
            "SELECT image_id FROM watch_submissions WHERE source = ? AND is_processed "
            "ORDER BY time_cards = ? DESC, rowid DESC LIMIT 1"
        )
        count_query = "SELECT submission_id, file_count FROM watch_submissions WHERE image_id = ?"
        record_query = "SELECT record FROM fits_records NATURAL JOIN watch_submissions WHERE image_id = ?"
        with self._open_transaction() as database:
            if (row := database.execute(image_query, (os.fsencode(source), time_cards)).fetchone()) is None:
                return None
            file_counts = dict(database.execute(count_query, row))
            records = [_decode_record(encoded) for (encoded,) in database.execute(record_query, row)]
        return SubmittedImage(row[0], set(file_counts), sum(file_counts.values()), records)

    def list_versions(self, record: FitsRecord) -> list[tuple[str, FitsRecord]]:
        """Return the submission ID and the record of each earlier version of the file `record`."""
        query = (
            "SELECT submission_id, record FROM fits_records "
            "WHERE stem_path = ? OR pixel_digest = ? OR dated_name = ?"
        )
        with self._open_transaction() as database:
            rows = database.execute(query, record.lookup_keys).fetchall()
        candidates = [(submission_id, _decode_record(encoded)) for submission_id, encoded in rows]
        return [
            (submission_id, other) for submission_id, other in candidates if other.has_same_exposure(record)
        ]

    def add_image(
        self, image: PendingImage, source: Path, time_cards: str, records: list[FitsRecord]
    ) -> None:
        is_processed = any(file.is_image for file in image.declaration.files)
        keys = (image.submission_id, image.image_id, os.fsencode(source), time_cards)
        row = (*keys, len(image.files), is_processed, msgspec.msgpack.encode(image))
        with self._open_transaction() as database:
            database.execute("INSERT INTO watch_submissions VALUES (?, ?, ?, ?, ?, ?, ?)", row)
            _insert_records(database, image.submission_id, records)

    def add_saved_alias(self, record: FitsRecord) -> None:
        """Record another name of a saved file. It belongs to no submission."""
        with self._open_transaction() as database:
            _insert_records(database, "", [record])
            database.execute("REPLACE INTO saved_files VALUES (?)", (record.fingerprint,))

    def list_pending_images(self, directory: Path) -> list[PendingImage]:
        query = "SELECT source, pending FROM watch_submissions WHERE pending IS NOT NULL"
        with self._open_transaction() as database:
            rows = database.execute(query).fetchall()
        return [
            msgspec.msgpack.decode(pending, type=PendingImage)
            for source, pending in rows
            if Path(os.fsdecode(source)).parent == directory
        ]

    def update_image(self, image: PendingImage, removed_files: list[PendingFile], is_saved: bool) -> None:
        """Record that `removed_files` did not become part of `image`, so that they count as new again."""
        with self._open_transaction() as database:
            database.executemany(
                "DELETE FROM fits_records WHERE fingerprint = ?",
                [(file.fingerprint,) for file in removed_files],
            )
            database.executemany(
                "REPLACE INTO saved_files VALUES (?)",
                [(file.fingerprint,) for file in image.files if is_saved],
            )
            pending = None if is_saved else msgspec.msgpack.encode(image)
            query = "UPDATE watch_submissions SET pending = ? WHERE submission_id = ?"
            database.execute(query, (pending, image.submission_id))
