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
from polaris_relay.client.watch.identity import PixelIdentity
from polaris_relay.model.api import Declaration

_SCHEMA = """
CREATE TABLE IF NOT EXISTS saved_files (fingerprint BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS watched_images (
    image_id TEXT PRIMARY KEY, source BLOB, time_cards TEXT, file_count INTEGER, pending BLOB);
CREATE INDEX IF NOT EXISTS watched_images_by_source ON watched_images (source);
CREATE TABLE IF NOT EXISTS watched_fits_files (
    fingerprint BLOB PRIMARY KEY, image_id TEXT, stem_path BLOB, inode_key BLOB, time_cards TEXT,
    pixel_digest BLOB, is_tile_compressed INTEGER) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS watched_fits_files_by_path ON watched_fits_files (stem_path);
CREATE INDEX IF NOT EXISTS watched_fits_files_by_inode ON watched_fits_files (inode_key);
CREATE TABLE IF NOT EXISTS awaited_files (
    path BLOB, time_cards TEXT, image BLOB, PRIMARY KEY (path, time_cards));
"""
_UPDATE_PENDING = "UPDATE watched_images SET pending = ? WHERE image_id = ?"


class PendingFile(msgspec.Struct, frozen=True):
    name: str
    """The name in the image. It differs from the path's if that is not a valid file name."""
    path: bytes
    fingerprint: bytes


class PendingImage(msgspec.Struct):
    """An image that has an ID and is not yet saved."""

    declaration: Declaration
    files: list[PendingFile]

    @property
    def image_id(self) -> str:
        return self.declaration.object_key.object_id


class FitsRecord(msgspec.Struct, frozen=True):
    fingerprint: bytes
    stem_path: bytes
    time_cards: str
    pixels: PixelIdentity

    def has_same_exposure(self, other: "FitsRecord") -> bool:
        """Whether `other` is this file under another name, or after a header edit or a compression.

        Tile compression changes the data, and may even quantize it, so only the time can be compared.
        """
        if self.pixels.inode_key == other.pixels.inode_key:
            return True
        if self.pixels.is_tile_compressed == other.pixels.is_tile_compressed:
            return self.stem_path == other.stem_path and self.pixels.digest == other.pixels.digest
        return self.stem_path == other.stem_path and self.time_cards == other.time_cards


def _insert_records(database: sqlite3.Connection, image_id: str, records: list[FitsRecord]) -> None:
    for record in records:
        pixels = record.pixels
        keys = (record.fingerprint, image_id, record.stem_path, pixels.inode_key)
        values = (record.time_cards, pixels.digest, pixels.is_tile_compressed)
        database.execute("REPLACE INTO watched_fits_files VALUES (?, ?, ?, ?, ?, ?, ?)", keys + values)


class WatchJournal(IngestJournal):
    def __init__(self, path: Path) -> None:
        super().__init__(path)
        with self._open_transaction() as database:
            database.executescript(_SCHEMA)

    def is_file_saved(self, fingerprint: bytes) -> bool:
        query = "SELECT 1 FROM saved_files WHERE fingerprint = ?"
        with self._open_transaction() as database:
            return bool(database.execute(query, (fingerprint,)).fetchall())

    def find_unused_id(self, base_id: str) -> str:
        """Return the first of `base_id`, `base_id`+2, `base_id`+3... that no watched image has had."""
        candidates = itertools.chain([base_id], (f"{base_id}+{number}" for number in itertools.count(2)))
        query = "SELECT 1 FROM watched_images WHERE image_id = ?"
        with self._open_transaction() as database:
            return next(item for item in candidates if not database.execute(query, (item,)).fetchall())

    def count_files(self, source: Path) -> dict[str, int]:
        """Return the number of files that have come from `source`, by the time cards of their exposure."""
        query = "SELECT time_cards, sum(file_count) FROM watched_images WHERE source = ? GROUP BY time_cards"
        with self._open_transaction() as database:
            return dict(database.execute(query, (os.fsencode(source),)))

    def list_versions(self, record: FitsRecord) -> list[tuple[str, FitsRecord]]:
        """Return the image ID and the record of each earlier version of the file `record`."""
        query = "SELECT * FROM watched_fits_files WHERE stem_path = ? OR inode_key = ?"
        with self._open_transaction() as database:
            rows = database.execute(query, (record.stem_path, record.pixels.inode_key)).fetchall()
        candidates = [
            (image_id, FitsRecord(fingerprint, path, time, PixelIdentity(digest, bool(is_tiled), inode_key)))
            for fingerprint, image_id, path, inode_key, time, digest, is_tiled in rows
        ]
        return [(image_id, other) for image_id, other in candidates if other.has_same_exposure(record)]

    def add_image(
        self,
        image: PendingImage,
        source: Path,
        time_cards: str,
        records: list[FitsRecord],
        awaited_files: list[tuple[PendingFile, str]],
    ) -> None:
        """`awaited_files` are declared and still incomplete. Each comes with its time cards."""
        encode = msgspec.msgpack.encode
        row = (image.image_id, os.fsencode(source), time_cards, len(image.files), encode(image))
        with self._open_transaction() as database:
            database.execute("INSERT INTO watched_images VALUES (?, ?, ?, ?, ?)", row)
            _insert_records(database, image.image_id, records)
            for file, file_time_cards in awaited_files:
                awaited = (file.path, file_time_cards, encode(PendingImage(image.declaration, [file])))
                database.execute("REPLACE INTO awaited_files VALUES (?, ?, ?)", awaited)

    def find_awaiting_image(self, path: Path, time_cards: str) -> PendingImage | None:
        """Return the image that declared the file at `path` while it was incomplete, with only that file."""
        query = "SELECT image FROM awaited_files WHERE path = ? AND time_cards = ?"
        with self._open_transaction() as database:
            row = database.execute(query, (os.fsencode(path), time_cards)).fetchone()
        return msgspec.msgpack.decode(row[0], type=PendingImage) if row else None

    def reopen_image(self, image: PendingImage, records: list[FitsRecord]) -> None:
        """Make a saved image pending again. Its files, which `records` describe, were awaited."""
        with self._open_transaction() as database:
            _insert_records(database, image.image_id, records)
            database.executemany(
                "DELETE FROM awaited_files WHERE path = ? AND time_cards = ?",
                [(file.path, record.time_cards) for file, record in zip(image.files, records, strict=True)],
            )
            database.execute(_UPDATE_PENDING, (msgspec.msgpack.encode(image), image.image_id))

    def add_saved_alias(self, image_id: str, record: FitsRecord) -> None:
        """Record another name of a file that is saved in `image_id`."""
        with self._open_transaction() as database:
            _insert_records(database, image_id, [record])
            database.execute("REPLACE INTO saved_files VALUES (?)", (record.fingerprint,))

    def list_pending_images(self, directory: Path) -> list[PendingImage]:
        query = "SELECT source, pending FROM watched_images WHERE pending IS NOT NULL"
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
                "DELETE FROM watched_fits_files WHERE fingerprint = ?",
                [(file.fingerprint,) for file in removed_files],
            )
            database.executemany(
                "REPLACE INTO saved_files VALUES (?)",
                [(file.fingerprint,) for file in image.files if is_saved],
            )
            pending = None if is_saved else msgspec.msgpack.encode(image)
            database.execute(_UPDATE_PENDING, (pending, image.image_id))
