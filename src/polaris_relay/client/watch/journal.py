"""The watcher's tables in the ingest journal: which file belongs to which image.

Invariant: a file's image ID is durable before that image is declared, so a restart repeats the same
submission and never gives an exposure a second ID.
"""

import contextlib
import fcntl
import itertools
import os
import sqlite3
import time
from collections.abc import Collection, Iterator
from pathlib import Path

import msgspec

from polaris_relay.client.journal import IngestJournal
from polaris_relay.client.watch.identity import MAX_TIME_ERROR_S, HeaderIdentity, PixelIdentity, get_stem_path
from polaris_relay.client.watch.scanner import FINGERPRINT_PREFIX_BYTES, WatchedFile, has_fingerprint
from polaris_relay.model.api import Declaration
from polaris_relay.model.errors import ConflictError

_SCHEMA = """
CREATE TABLE IF NOT EXISTS saved_files (fingerprint BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS deferred_notices (fingerprint BLOB PRIMARY KEY, digest BLOB) WITHOUT ROWID;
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
CREATE TABLE IF NOT EXISTS saved_contents (
    digest BLOB, modification_time_ns TEXT, image_id TEXT, PRIMARY KEY (digest, modification_time_ns)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS watch_start (id INTEGER PRIMARY KEY, start_time REAL);
CREATE TABLE IF NOT EXISTS used_numbers (base_id TEXT PRIMARY KEY, last_number INTEGER) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS closed_images (image_id TEXT PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS spooled_snapshots (directory BLOB, snapshot BLOB);
CREATE TABLE IF NOT EXISTS exposure_times (submission_id TEXT PRIMARY KEY, time_s REAL) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS record_times (
    time_s REAL, detector_names BLOB, fingerprint BLOB, PRIMARY KEY (time_s, fingerprint)) WITHOUT ROWID;
"""
_MAX_QUERY_PARAMETERS = 999
"""The limit of SQLite before version 3.32."""


class PendingFile(msgspec.Struct, frozen=True):
    name: str
    """The name in the image. It differs from the path's if that is not a valid file name."""
    path: bytes
    fingerprint: bytes
    size: int = 0
    modification_time_ns: int = 0
    digest: bytes = b""
    """BLAKE3 of the whole file. Empty in an entry of release 0.5, which lacks the two fields above too."""

    @property
    def local_path(self) -> Path:
        return Path(os.fsdecode(self.path))


class PendingImage(msgspec.Struct):
    """One submission, of a whole image or of its late files, that is not yet saved."""

    submission_id: str
    declaration: Declaration
    files: list[PendingFile]
    refused_names: frozenset[str] = frozenset()
    """The names in a refused declaration, except those that the summit's image lacks."""
    has_lost_file: bool = False
    """Whether a sealed file is at no site and not in the directory, so that the image cannot be saved."""

    @property
    def image_id(self) -> str:
        return self.declaration.object_key.object_id

    @property
    def has_alerts(self) -> bool:
        files = self.declaration.files
        return self.declaration.exposure.is_science and any(file.is_image for file in files)

    @property
    def missing_names(self) -> set[str]:
        """The declared files that this submission does not bring."""
        return {file.name for file in self.declaration.files} - {file.name for file in self.files}


class FitsRecord(msgspec.Struct, frozen=True):
    fingerprint: bytes
    path: bytes
    header: HeaderIdentity
    pixels: PixelIdentity
    has_digest: bool = False
    """Whether `saved_contents` lists the file once it is saved. False if release 0.5 or older saved it."""

    @property
    def stem_path(self) -> bytes:
        return get_stem_path(Path(os.fsdecode(self.path)))

    @property
    def dated_name(self) -> bytes | None:
        """The time cards and the file's name without its directory and suffix. None without time cards."""
        return self.format_dated_name(self.header.unmapped) or self.format_dated_name(self.header)

    def format_dated_name(self, header: HeaderIdentity | None) -> bytes | None:
        time_key = header.time_key if header else ""
        return time_key.encode() + b"/" + os.path.basename(self.stem_path) if time_key else None

    @property
    def lookup_keys(self) -> tuple[bytes, bytes, bytes | None]:
        """A record of the same exposure shares one of these, or else the time and the detector."""
        return self.stem_path, self.pixels.digest, self.dated_name

    def has_same_name_and_date(self, other: "FitsRecord") -> bool:
        has_same_name = os.path.basename(self.stem_path) == os.path.basename(other.stem_path)
        return has_same_name and self.dated_name is not None and self.header.has_same_time(other.header)

    def has_same_name_and_time(self, other: "FitsRecord") -> bool:
        has_times = self.header.has_time_of_day and other.header.has_time_of_day
        return has_times and self.has_same_name_and_date(other)

    def has_appended_images(self, earlier: "FitsRecord") -> bool:
        """Whether this file is `earlier` with further extensions."""
        return (
            (self.path, self.header) == (earlier.path, earlier.header)
            and self.pixels.image_count > earlier.pixels.image_count
            and self.pixels.differs_only_by_rounding(earlier.pixels)
            and ((self.pixels.has_noise and earlier.pixels.has_noise) or self.header.has_time_of_day)
        )

    def has_same_exposure(self, other: "FitsRecord", is_latest_of_path: bool = True) -> bool:
        """Whether this file is `other` under another name, or after a header edit or a compression.

        Tile compression changes the data, and may even quantize it, so a sample of the pixels is compared.
        `is_latest_of_path` is false if `other` has a successor under its stem.
        """
        header, pixels = self.header, self.pixels
        has_same_format = pixels.is_tile_compressed == other.pixels.is_tile_compressed
        has_same_data = has_same_format and pixels.digest == other.pixels.digest
        # Release 0.5 did not record `is_lossy`.
        is_lossy = pixels.is_lossy and (other.pixels.is_lossy or not other.has_digest)
        is_unstable = pixels.has_unstable_encoding or other.pixels.has_unstable_encoding
        if has_same_format and not (has_same_data or is_lossy or is_unstable):
            return False
        matches = pixels.compare_samples(other.pixels)
        is_match = False if False in matches else matches[0]  # A further image may be a constant weight map.
        if is_match and header.has_similar_time(other.header) and header.has_same_detector(other.header):
            return True
        has_same_path, has_same_time = self.stem_path == other.stem_path, header.has_same_time(other.header)
        has_same_header = has_same_time and header.has_same_detector(other.header)
        if has_same_data:
            return has_same_path or has_same_header or pixels.has_same_content(other.pixels)
        if is_match is not None:
            # If only the first image is compared, it may be that of a dead detector.
            is_decisive = has_same_time or (
                pixels.image_count <= len(matches)
                and (matches.count(True) > 1 or pixels.has_same_constant_images(other.pixels))
            )
            if not (has_same_time and header.has_time_of_day):
                # Static structure can set a quantization step that hides the noise of another exposure.
                is_replaced = has_same_format and has_same_path and not is_latest_of_path
                is_decisive = (
                    is_decisive and not is_replaced and pixels.differs_only_by_rounding(other.pixels)
                )
            return is_match and is_decisive and (has_same_path or self.has_same_name_and_date(other))
        if has_same_format:
            return has_same_path and has_same_header and self.has_same_name_and_time(other)
        is_compressed_in_place = pixels.is_tile_compressed and has_same_path and is_latest_of_path
        return self.has_same_name_and_time(other) or (is_compressed_in_place and has_same_time)


class SubmittedImage(msgspec.Struct):
    image_id: str
    submission_ids: set[str]
    file_count: int
    records: list[FitsRecord]
    is_closed: bool = False
    """Whether its late files need an ID of their own."""

    @property
    def fits_paths(self) -> list[Path]:
        return [Path(os.fsdecode(record.path)) for record in self.records]

    def list_headers(self) -> dict[WatchedFile, HeaderIdentity]:
        return {
            WatchedFile(path, record.fingerprint, 0.0, 0.0): record.header
            for path, record in zip(self.fits_paths, self.records, strict=True)
        }

    @property
    def has_sidecars(self) -> bool:
        return self.file_count > len(self.records)


def _insert_records(database: sqlite3.Connection, submission_id: str, records: list[FitsRecord]) -> None:
    for record in records:
        keys = (record.fingerprint, submission_id, *record.lookup_keys)
        row = (*keys, msgspec.msgpack.encode(record))
        database.execute("REPLACE INTO fits_records VALUES (?, ?, ?, ?, ?, ?)", row)
        if (time_s := record.header.time_s) is not None:
            detector_names = msgspec.msgpack.encode(record.header.detector_names)
            database.execute(
                "REPLACE INTO record_times VALUES (?, ?, ?)", (time_s, detector_names, record.fingerprint)
            )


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
            query = "SELECT 1 FROM saved_files UNION ALL SELECT 1 FROM watch_submissions LIMIT 1"
            start_time = 0.0 if database.execute(query).fetchall() else time.time()
            database.execute("INSERT OR IGNORE INTO watch_start VALUES (0, ?)", (start_time,))
            self.start_time: float = database.execute("SELECT start_time FROM watch_start").fetchall()[0][0]
            """A file from before this Unix time may have been submitted with another journal."""

    @contextlib.contextmanager
    def acquire_lock(self) -> Iterator[None]:
        """Exclude other watchers, which would give the same files other IDs. Raises ConflictError."""
        with self._convert_errors():
            lock_file = self.path.with_suffix(".lock").open("ab")
        with lock_file:
            with self._convert_errors():
                try:
                    fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    raise ConflictError(
                        f"another watcher is using the ingest journal {self.path}; stop it, or, if it "
                        "watches another directory, give each watcher its own --journal-directory"
                    ) from None
            yield

    def find_saved_fingerprints(self, fingerprints: Collection[bytes]) -> set[bytes]:
        keys, found = [*fingerprints, *(key[:FINGERPRINT_PREFIX_BYTES] for key in fingerprints)], set[bytes]()
        for start in range(0, len(keys), _MAX_QUERY_PARAMETERS):
            part = keys[start : start + _MAX_QUERY_PARAMETERS]
            query = f"SELECT fingerprint FROM saved_files WHERE fingerprint IN ({','.join('?' * len(part))})"
            with self._open_transaction() as database:
                found.update(key for (key,) in database.execute(query, part))
        return {key for key in fingerprints if key in found or key[:FINGERPRINT_PREFIX_BYTES] in found}

    def list_unrecorded_prefixes(self) -> set[bytes]:
        """Return the files that an earlier release saved without a `FitsRecord`, as 0.3.0 saved all."""
        query = (
            "SELECT fingerprint FROM saved_files WHERE length(fingerprint) = ? "
            "AND fingerprint NOT IN (SELECT fingerprint FROM fits_records)"
        )
        with self._open_transaction() as database:
            return {key for (key,) in database.execute(query, (FINGERPRINT_PREFIX_BYTES,))}

    def find_saved_content(self, file: PendingFile, *, requires_same_time: bool) -> str | None:
        """Return the ID of a saved image with the bytes of `file`, and optionally its modification time."""
        query = (
            "SELECT image_id, modification_time_ns = ? AS has_same_time FROM saved_contents "
            "WHERE digest = ? AND has_same_time >= ? ORDER BY has_same_time DESC LIMIT 1"
        )
        parameters = str(file.modification_time_ns), file.digest, requires_same_time
        with self._open_transaction() as database:
            row = database.execute(query, parameters).fetchone()
        return row[0] if row else None

    def has_deferred_notice(self, file: PendingFile) -> bool:
        """Whether `file` itself, and not a copy, was among the `unreported_files` of a saved image."""
        query = "SELECT 1 FROM deferred_notices WHERE fingerprint = ? AND digest = ?"
        with self._open_transaction() as database:
            return bool(database.execute(query, (file.fingerprint, file.digest)).fetchall())

    def has_submission(self, submission_id: str) -> bool:
        query = "SELECT 1 FROM watch_submissions WHERE submission_id = ?"
        with self._open_transaction() as database:
            return bool(database.execute(query, (submission_id,)).fetchall())

    def has_record(self, fingerprint: bytes) -> bool:
        query = "SELECT 1 FROM fits_records WHERE fingerprint IN (?, ?)"
        with self._open_transaction() as database:
            return bool(
                database.execute(query, (fingerprint, fingerprint[:FINGERPRINT_PREFIX_BYTES])).fetchall()
            )

    def list_snapshots(self) -> list[tuple[Path, bytes]]:
        """Return each encoded snapshot of the spool with its watched directory, oldest first."""
        with self._open_transaction() as database:
            rows = database.execute(
                "SELECT directory, snapshot FROM spooled_snapshots ORDER BY rowid"
            ).fetchall()
        return [(Path(os.fsdecode(directory)), snapshot) for directory, snapshot in rows]

    def replace_snapshots(self, directory: Path, snapshots: list[bytes]) -> None:
        key = os.fsencode(directory)
        with self._open_transaction() as database:
            database.execute("DELETE FROM spooled_snapshots WHERE directory = ?", (key,))
            database.executemany(
                "INSERT INTO spooled_snapshots VALUES (?, ?)", [(key, item) for item in snapshots]
            )

    def find_unused_id(self, base_id: str) -> str:
        """Return the first of `base_id`, `base_id`+2, `base_id`+3... that no watched image has had."""
        query = "SELECT 1 FROM watch_submissions WHERE image_id = ?"
        with self._open_transaction() as database:
            row = database.execute(
                "SELECT last_number FROM used_numbers WHERE base_id = ?", (base_id,)
            ).fetchone()
            numbers = itertools.count(row[0] + 1 if row else 2)
            candidates = itertools.chain([base_id], (f"{base_id}+{number}" for number in numbers))
            return next(item for item in candidates if not database.execute(query, (item,)).fetchall())

    def record_used_number(self, base_id: str, number: int) -> None:
        """Make `find_unused_id` continue after `base_id`+`number`, which the cluster has."""
        with self._open_transaction() as database:
            database.execute("REPLACE INTO used_numbers VALUES (?, ?)", (base_id, number))

    def find_nearest_image(self, source: Path, header: HeaderIdentity) -> SubmittedImage | None:
        """Return the processed image from `source` whose time is nearest to `header`, or else the latest."""
        image_query = (
            "SELECT image_id FROM watch_submissions LEFT JOIN exposure_times USING (submission_id) "
            "WHERE source = ? AND is_processed "
            "ORDER BY coalesce(abs(time_s - ?), (time_cards != ?) * 1e18), "
            "watch_submissions.rowid DESC LIMIT 1"
        )
        return self._find_image(image_query, (os.fsencode(source), header.time_s, header.time_cards))

    def find_image_by_prefix(self, prefix: Path) -> SubmittedImage | None:
        """Return the latest processed image with a FITS file whose path starts with the words of `prefix`."""
        image_query = (
            "SELECT image_id FROM fits_records CROSS JOIN watch_submissions USING (submission_id) "
            "WHERE stem_path BETWEEN ? AND ? "
            "AND hex(substr(stem_path, ?, 1)) IN ('', '2D', '2E', '2F', '5F') "
            "AND is_processed ORDER BY +fits_records.rowid DESC LIMIT 1"
        )  # Those bytes are "-", ".", "/" and "_". The backtick follows them.
        key = os.fsencode(prefix)
        return self._find_image(image_query, (key, key + b"`", len(key) + 1))

    def find_image_by_submission(self, submission_id: str) -> SubmittedImage | None:
        image_query = "SELECT image_id FROM watch_submissions WHERE submission_id = ?"
        return self._find_image(image_query, (submission_id,))

    def _find_image(self, image_query: str, parameters: tuple[object, ...]) -> SubmittedImage | None:
        count_query = "SELECT submission_id, file_count FROM watch_submissions WHERE image_id = ?"
        record_query = "SELECT record FROM fits_records NATURAL JOIN watch_submissions WHERE image_id = ?"
        with self._open_transaction() as database:
            if (row := database.execute(image_query, parameters).fetchone()) is None:
                return None
            file_counts = dict(database.execute(count_query, row))
            records = [_decode_record(encoded) for (encoded,) in database.execute(record_query, row)]
            is_closed = bool(
                database.execute("SELECT 1 FROM closed_images WHERE image_id = ?", row).fetchall()
            )
        return SubmittedImage(row[0], set(file_counts), sum(file_counts.values()), records, is_closed)

    def list_versions(self, record: FitsRecord) -> list[tuple[str, FitsRecord]]:
        """Return the submission ID and the record of each earlier version of the file `record`."""
        query = (
            "SELECT submission_id, record FROM fits_records "
            "WHERE stem_path = ? OR pixel_digest = ? OR dated_name IN (?, ?) OR fingerprint IN "
            "(SELECT fingerprint FROM record_times WHERE time_s BETWEEN ? AND ? AND detector_names = ?) "
            "ORDER BY +rowid"  # The operator keeps SQLite from scanning the table in that order.
        )
        time_s = record.header.time_s or 0.0
        parameters = (
            *(*record.lookup_keys, record.format_dated_name(record.header)),
            *(time_s - MAX_TIME_ERROR_S, time_s + MAX_TIME_ERROR_S),
            msgspec.msgpack.encode(record.header.detector_names),
        )
        with self._open_transaction() as database:
            rows = database.execute(query, parameters).fetchall()
        candidates = [(submission_id, _decode_record(encoded)) for submission_id, encoded in rows]
        latest = next(
            (other for _, other in reversed(candidates) if other.stem_path == record.stem_path), None
        )
        return [
            (item, other) for item, other in candidates if record.has_same_exposure(other, other is latest)
        ]

    def list_simultaneous_records(self, time_s: float, *, requires_alias: bool = False) -> list[FitsRecord]:
        """Return the files of about `time_s`, optionally only those that have no submission."""
        query = (
            "SELECT record FROM record_times CROSS JOIN fits_records USING (fingerprint) "
            "WHERE time_s BETWEEN ? AND ? AND (submission_id = '') >= ?"
        )
        parameters = time_s - MAX_TIME_ERROR_S, time_s + MAX_TIME_ERROR_S, requires_alias
        with self._open_transaction() as database:
            return [_decode_record(encoded) for (encoded,) in database.execute(query, parameters)]

    def list_earlier_release_records(self, time_s: float) -> list[FitsRecord]:
        """Return the files of about `time_s` that an earlier release saved, and that have no submission."""
        return [
            item
            for item in self.list_simultaneous_records(time_s, requires_alias=True)
            if not item.has_digest
        ]

    def list_undated_earlier_release_records(self, directory: Path) -> list[FitsRecord]:
        """Like `list_earlier_release_records`, for the unchanged files below `directory` without a time."""
        query = "SELECT record FROM fits_records WHERE stem_path BETWEEN ? AND ? AND +submission_id = ''"
        prefix = os.fsencode(directory)
        with self._open_transaction() as database:
            rows = database.execute(query, (prefix + b"/", prefix + b"0")).fetchall()  # "0" follows "/".
        return [
            record
            for record in (_decode_record(encoded) for (encoded,) in rows)
            if not record.has_digest
            and record.header.time_s is None
            and has_fingerprint(record.path, record.fingerprint)
        ]

    def add_image(
        self, image: PendingImage, source: Path, header: HeaderIdentity, records: list[FitsRecord]
    ) -> None:
        is_processed = any(file.is_image for file in image.declaration.files)
        keys = (image.submission_id, image.image_id, os.fsencode(source), header.time_cards)
        row = (*keys, len(image.files), is_processed, msgspec.msgpack.encode(image))
        with self._open_transaction() as database:
            database.execute("INSERT INTO watch_submissions VALUES (?, ?, ?, ?, ?, ?, ?)", row)
            database.execute("INSERT INTO exposure_times VALUES (?, ?)", (image.submission_id, header.time_s))
            _insert_records(database, image.submission_id, records)

    def close_image(self, image_id: str) -> None:
        """Let no late file join `image_id`, because it cannot be saved or another exposure has its ID."""
        with self._open_transaction() as database:
            database.execute("REPLACE INTO closed_images VALUES (?)", (image_id,))

    def add_saved_aliases(self, fingerprints: list[bytes], records: list[FitsRecord]) -> None:
        """Record other names of saved files. A record that belongs to a submission stays in it."""
        query = "SELECT 1 FROM fits_records WHERE fingerprint = ? AND submission_id != ''"
        with self._open_transaction() as database:
            aliases = [
                item for item in records if not database.execute(query, (item.fingerprint,)).fetchall()
            ]
            _insert_records(database, "", aliases)
            database.executemany("REPLACE INTO saved_files VALUES (?)", zip(fingerprints))

    def list_pending_images(self) -> list[PendingImage]:
        query = "SELECT pending FROM watch_submissions WHERE pending IS NOT NULL"
        with self._open_transaction() as database:
            rows = database.execute(query).fetchall()
        return [msgspec.msgpack.decode(pending, type=PendingImage) for (pending,) in rows]

    def update_image(
        self,
        image: PendingImage,
        removed_files: list[PendingFile],
        is_saved: bool,
        unreported_files: frozenset[PendingFile] = frozenset(),
        rival_id: str | None = None,
    ) -> None:
        """Record that `removed_files` did not become part of `image`, so that they count as new again.

        No notice lists `unreported_files`, so a scan that finds them examines them again.
        `rival_id` is the ID under which the files are saved, if another exposure has won that of `image`.
        """
        saved_files, saved_id = image.files if is_saved else [], rival_id or image.image_id
        with self._open_transaction() as database:
            database.executemany(
                "DELETE FROM fits_records WHERE fingerprint = ?",
                [(file.fingerprint,) for file in removed_files],
            )
            database.executemany(
                "REPLACE INTO saved_files VALUES (?)",
                [(file.fingerprint,) for file in saved_files if file not in unreported_files],
            )
            database.executemany(
                "REPLACE INTO deferred_notices VALUES (?, ?)",
                [(file.fingerprint, file.digest) for file in saved_files if file in unreported_files],
            )
            database.executemany(
                "REPLACE INTO saved_contents VALUES (?, ?, ?)",
                [(file.digest, str(file.modification_time_ns), saved_id) for file in saved_files],
            )
            pending = None if is_saved else msgspec.msgpack.encode(image)
            query = "UPDATE watch_submissions SET pending = ? WHERE submission_id = ?"
            database.execute(query, (pending, image.submission_id))
