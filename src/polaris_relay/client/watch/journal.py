"""The watcher's tables in the ingest journal.

No image ID depends on them. Without them the watcher hashes and declares its files again, leaves repeated
pixels to the ledgers, attaches no late sidecar to an image whose files are gone, and gives a moved
attachment its current program.
"""

import contextlib
import fcntl
import os
import sqlite3
import time
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec

from polaris_relay.client.camera.journal import IngestJournal
from polaris_relay.client.watch.scanner import FINGERPRINT_PREFIX_BYTES, WatchedFile
from polaris_relay.fits.exposure_key import ExposureKey, get_stem
from polaris_relay.model.errors import ConflictError
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.pixel_sample import PixelSample, encode_sample
from polaris_relay.runtime.sample_index import (
    NEWEST_SAMPLES_QUERY,
    SAMPLE_INSERT_STATEMENT,
    SAMPLE_TABLE_STATEMENT,
    find_first_image,
    list_sample_bounds,
)

_SCHEMA = (
    "keyed_watch_start (start_time REAL, is_imported INTEGER)",
    "saved_files (fingerprint BLOB PRIMARY KEY) WITHOUT ROWID",
    "saved_samples (sample BLOB PRIMARY KEY) WITHOUT ROWID",
    "keyed_images (key TEXT, image_id TEXT, exposure BLOB, PRIMARY KEY (key, image_id)) WITHOUT ROWID",
    "image_stems (stem BLOB, image_id TEXT, exposure BLOB, PRIMARY KEY (stem, image_id)) WITHOUT ROWID",
    "pixel_images (data_digest BLOB PRIMARY KEY, image_id TEXT) WITHOUT ROWID",
    "unkeyed_aliases (alias BLOB PRIMARY KEY, image_id TEXT) WITHOUT ROWID",
    "link_targets (link BLOB, target BLOB, UNIQUE (link, target))",
)
_PROGRAM_TABLE_STATEMENT = (
    "CREATE TABLE IF NOT EXISTS file_programs (digest BLOB PRIMARY KEY, program TEXT) WITHOUT ROWID"
)
_MAX_QUERY_PARAMETERS = 999
"""The limit of SQLite before version 3.32."""


def record_sample(database: sqlite3.Connection, sample: PixelSample, image_id: str) -> str:
    """Return the first image that has had these pixels in any encoding, which may be `image_id`."""
    bounds = list_sample_bounds(sample)
    first_id = find_first_image(database.execute(NEWEST_SAMPLES_QUERY, bounds), sample, image_id)
    database.execute(SAMPLE_INSERT_STATEMENT, (*bounds, encode_sample(sample), first_id, None))
    return first_id


def _encode_stem(file: WatchedFile) -> bytes:
    return os.fsencode(file.relative_path.parent / get_stem(file.relative_path.name))


class WatchJournal(IngestJournal):
    @contextlib.contextmanager
    def acquire_lock(self) -> Iterator[None]:
        """Exclude other watchers. Raises ConflictError."""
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

    def group_writes(self) -> contextlib.AbstractContextManager[object]:
        """The calls in this context are synced once, at its end."""
        return self._open_transaction()

    def select_rows(self, table: str, columns: str, condition: str = "1", *values: object) -> list[Any]:
        """Return no rows if `table` does not exist, because each earlier release had other tables."""
        if not self._has_table(table):
            return []
        with self._open_transaction() as database:
            return database.execute(f"SELECT {columns} FROM {table} WHERE {condition}", values).fetchall()

    def _select_matches(self, table: str, columns: str, column: str, values: Collection[object]) -> list[Any]:
        items, rows = list(values), []
        for start in range(0, len(items), _MAX_QUERY_PARAMETERS):
            part = items[start : start + _MAX_QUERY_PARAMETERS]
            rows += self.select_rows(table, columns, f"{column} IN ({','.join('?' * len(part))})", *part)
        return rows

    def needs_import(self) -> bool:
        """Whether a release without keys has written the journal, and `start_watching` has not."""
        return self._has_table("saved_files") and not self._has_table("keyed_watch_start")

    def _has_table(self, name: str) -> bool:
        with self._open_transaction() as database:
            return bool(database.execute("SELECT 1 FROM sqlite_master WHERE name = ?", (name,)).fetchall())

    def start_watching(self, aliases: Iterable[bytes] | None) -> tuple[float, bool]:
        """Create the tables once. Return the Unix time of that call, and whether it had `aliases`."""
        if not self.select_rows("keyed_watch_start", "1"):
            with self._open_transaction() as database:
                database.execute("BEGIN IMMEDIATE")
                for table in _SCHEMA:
                    database.execute(f"CREATE TABLE IF NOT EXISTS {table}")
                database.execute(SAMPLE_TABLE_STATEMENT)
                row = time.time(), aliases is not None
                database.execute("INSERT INTO keyed_watch_start VALUES (?, ?)", row)
                database.executemany("REPLACE INTO unkeyed_aliases VALUES (?, NULL)", zip(aliases or ()))
        ((start_time, is_imported),) = self.select_rows("keyed_watch_start", "start_time, is_imported")
        return start_time, bool(is_imported)

    def record_link_target(self, link: Path, target: Path) -> list[Path]:
        """Return the targets of `link` that are not removed, the newest first, which is `target`."""
        query = "link_targets", "target", "link = ? ORDER BY rowid DESC", os.fsencode(link)
        if self.select_rows(*query)[:1] != [(os.fsencode(target),)]:
            with self._open_transaction() as database:
                row = os.fsencode(link), os.fsencode(target)
                database.execute("REPLACE INTO link_targets VALUES (?, ?)", row)
        return [Path(os.fsdecode(item)) for (item,) in self.select_rows(*query)]

    def remove_link_target(self, link: Path, target: Path) -> None:
        with self._open_transaction() as database:
            row = os.fsencode(link), os.fsencode(target)
            database.execute("DELETE FROM link_targets WHERE link = ? AND target = ?", row)

    def find_saved_fingerprints(self, fingerprints: Collection[bytes]) -> set[bytes]:
        keys = [*fingerprints, *(key[:FINGERPRINT_PREFIX_BYTES] for key in fingerprints)]
        found = {key for (key,) in self._select_matches("saved_files", "fingerprint", "fingerprint", keys)}
        return {key for key in fingerprints if key in found or key[:FINGERPRINT_PREFIX_BYTES] in found}

    def find_saved_samples(self, samples: Collection[bytes]) -> set[bytes]:
        return {sample for (sample,) in self._select_matches("saved_samples", "sample", "sample", samples)}

    def record_saved_files(self, files: Collection[WatchedFile]) -> None:
        with self._open_transaction() as database:
            database.executemany("REPLACE INTO saved_files VALUES (?)", [(f.fingerprint,) for f in files])
            database.executemany("REPLACE INTO saved_samples VALUES (?)", [(f.sample,) for f in files])

    def record_images(
        self, files: list[tuple[ExposureKey, Exposure, str, bytes, PixelSample | None]]
    ) -> dict[bytes, str]:
        """Record each file's image. Return, by data digest, the first image that has had those pixels.

        New pixels are recorded under the third item of their file.
        """
        first_ids = {}
        with self._open_transaction() as database:
            for key, exposure, owner_id, data_digest, sample in files:
                row = key.key, key.image_id, msgspec.msgpack.encode(exposure)
                database.execute("INSERT OR IGNORE INTO keyed_images VALUES (?, ?, ?)", row)
                query = "SELECT image_id FROM pixel_images WHERE data_digest = ?"
                if (known := database.execute(query, (data_digest,)).fetchone()) is None:
                    known = (record_sample(database, sample, owner_id) if sample else owner_id,)
                    database.execute("INSERT INTO pixel_images VALUES (?, ?)", (data_digest, *known))
                first_ids[data_digest] = known[0]
        return first_ids

    def record_programs(self, programs: Mapping[bytes, str | None]) -> dict[bytes, str]:
        """Record the program of each new digest, unless it is None. Return the first program by digest."""
        if rows := [row for row in programs.items() if row[1] is not None]:
            with self._open_transaction() as database:
                database.execute(_PROGRAM_TABLE_STATEMENT)
                database.executemany("INSERT OR IGNORE INTO file_programs VALUES (?, ?)", rows)
        return dict(self._select_matches("file_programs", "digest, program", "digest", programs))

    def find_exposures(self, image_ids: Collection[str]) -> dict[str, Exposure]:
        """This reads every image's row, unless `image_ids` is empty."""
        rows = self._select_matches("keyed_images", "image_id, exposure", "image_id", image_ids)
        return {image_id: msgspec.msgpack.decode(exposure, type=Exposure) for image_id, exposure in rows}

    def list_instruments(self) -> set[str | None]:
        """Return those of the recorded images."""
        rows = self.select_rows("keyed_images", "exposure")
        return {msgspec.msgpack.decode(exposure, type=Exposure).instrument for (exposure,) in rows}

    def find_images(self, keys: Collection[str]) -> list[tuple[str, Exposure]]:
        """Return the ID and the exposure of each recorded image that has one of `keys`."""
        rows = self._select_matches("keyed_images", "image_id, exposure", "key", keys)
        return [(image_id, msgspec.msgpack.decode(exposure, type=Exposure)) for image_id, exposure in rows]

    def record_stems(self, files: Iterable[tuple[WatchedFile, str, Exposure]]) -> None:
        """Record the image ID and the exposure of each file under its path without the suffix."""
        rows = [
            (_encode_stem(file), image_id, msgspec.msgpack.encode(item)) for file, image_id, item in files
        ]
        with self._open_transaction() as database:
            database.executemany("INSERT OR IGNORE INTO image_stems VALUES (?, ?, ?)", rows)

    def find_stem_exposure(self, file: WatchedFile, image_id: str) -> Exposure | None:
        """Return the exposure of the file of `image_id` that has the directory and the stem of `file`."""
        rows = self.select_rows(
            "image_stems", "exposure", "stem = ? AND image_id = ?", _encode_stem(file), image_id
        )
        return msgspec.msgpack.decode(rows[0][0], type=Exposure) if rows else None

    def has_alias(self, aliases: Collection[bytes]) -> bool:
        return bool(self._select_matches("unkeyed_aliases", "1", "alias", aliases))

    def claim_alias(self, alias: bytes, image_id: str) -> bool:
        """Return whether `alias` exists, and no call has had it with another `image_id`."""
        with self._open_transaction() as database:
            statement = (
                "UPDATE unkeyed_aliases SET image_id = ?1 WHERE alias = ?2 AND ifnull(image_id, ?1) = ?1"
            )
            return database.execute(statement, (image_id, alias)).rowcount > 0
