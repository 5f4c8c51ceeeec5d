"""A ledger's catalog: one row per manifest, and a small key-value table."""

import contextlib
import logging
import math
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Protocol

import msgspec

from polaris_relay.model.batch_outcome import has_detectors
from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.model.manifest import (
    AmendingManifest,
    Exposure,
    Manifest,
    decode_manifest,
)
from polaris_relay.model.pixel_sample import PixelSample, decode_sample
from polaris_relay.model.programs import ProgramTerms
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.submissions import predates_keys
from polaris_relay.runtime.sample_index import (
    ANY_SAMPLES_QUERY,
    SAMPLE_INSERT_STATEMENT,
    SAMPLE_TABLE_STATEMENT,
    find_first_image,
    list_sample_bounds,
)
from polaris_relay.storage.database import Database

logger = logging.getLogger(__name__)

CATALOG_FILE_NAME = "catalog.sqlite"
_SCHEMA_VERSION = 2
_SCHEMA = """
CREATE TABLE manifests (
    epoch INTEGER NOT NULL, counter INTEGER NOT NULL, kind TEXT NOT NULL, object_id TEXT NOT NULL,
    readout_time REAL NOT NULL, field TEXT, band TEXT, is_calibration INTEGER NOT NULL,
    total_bytes INTEGER NOT NULL, is_supplement INTEGER NOT NULL, record BLOB NOT NULL,
    PRIMARY KEY (epoch, counter)
);
CREATE INDEX manifests_by_object ON manifests (object_id, kind);
CREATE INDEX manifests_by_time ON manifests (kind, readout_time);
CREATE INDEX manifest_sizes ON manifests (epoch, counter, total_bytes);
CREATE TABLE state (key TEXT PRIMARY KEY, record BLOB NOT NULL)
"""
_MIGRATIONS = (
    f"""
    ALTER TABLE manifests ADD COLUMN instrument TEXT;
    ALTER TABLE manifests ADD COLUMN exposure_key TEXT;
    ALTER TABLE manifests ADD COLUMN is_archive_only INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE manifests ADD COLUMN has_detectors INTEGER NOT NULL DEFAULT 1;
    ALTER TABLE manifests ADD COLUMN program TEXT;
    ALTER TABLE manifests ADD COLUMN program_terms BLOB;
    CREATE INDEX references_by_labels ON manifests (field, band, instrument) WHERE kind = 'reference';
    CREATE TABLE digest_images (digest BLOB PRIMARY KEY, image_id TEXT NOT NULL) WITHOUT ROWID;
    {SAMPLE_TABLE_STATEMENT}
    """,
)
_REFERENCES = (
    "manifests INDEXED BY references_by_labels WHERE kind = 'reference' AND field IS ? AND band IS ?"
)
_INDEXED_DIGEST_BYTES = 16
_SAMPLE_PARTITION_S = 86_400
_MAX_CHARACTER = "\U0010ffff"


class CatalogRow(msgspec.Struct, frozen=True):
    sequence: SequenceNumber
    object_key: ObjectKey
    exposure: Exposure
    total_bytes: int
    has_detectors: bool = True


def _convert_row(row: tuple[Any, ...]) -> CatalogRow:
    epoch, counter, kind, object_id, size, detectors = row[:6]
    time, field, band, calibration, instrument, key, archive_only, program, terms = row[6:]
    terms = terms and decode_record(terms, ProgramTerms)
    exposure = Exposure(
        time, field, band, bool(calibration), instrument, key, bool(archive_only), program, terms
    )
    return CatalogRow(
        SequenceNumber(epoch, counter),
        ObjectKey(ObjectKind(kind), object_id),
        exposure,
        size,
        bool(detectors),
    )


def list_pixel_identities(manifest: Manifest) -> list[tuple[bytes, bytes]]:
    """Return a digest and the encoded sample of each file that `manifest` stores and does not withhold.

    The digest is that of the data. A release without keys has only that of the whole file, and no sample.
    """
    if not manifest.exposure.is_science:
        return []
    if predates_keys(manifest):
        return [(entry.file.digest, b"") for entry in manifest.entries]
    origins = (entry.origin for entry in manifest.entries)
    return [
        (item.data_digest, item.sample) for item in origins if item and item.data_digest and not item.withheld
    ]


def _compute_day_span(time: float) -> tuple[float, float]:
    """The samples of one day have equal spans, so the R*Tree divides them by their pixels."""
    start = time - time % _SAMPLE_PARTITION_S
    return start, start + _SAMPLE_PARTITION_S


def _index_stored_manifests(connection: sqlite3.Connection) -> None:
    """Fill `digest_images` from the manifests of schema version 1. Sorting keeps the writes sequential."""

    def iterate_rows() -> Iterator[tuple[bytes, str]]:
        for (record,) in connection.execute("SELECT CAST(record AS BLOB) FROM manifests ORDER BY rowid"):
            with contextlib.suppress(CorruptDataError):  # `put_manifest` indexes it when it is fetched again.
                manifest = decode_manifest(record)
                for digest, _ in list_pixel_identities(manifest):
                    yield digest[:_INDEXED_DIGEST_BYTES], manifest.object_id

    connection.execute("CREATE TEMP TABLE unsorted (digest, image_id)")
    connection.executemany("INSERT INTO unsorted VALUES (?, ?)", iterate_rows())
    connection.execute("INSERT OR IGNORE INTO digest_images SELECT * FROM unsorted ORDER BY digest, rowid")
    connection.execute("DROP TABLE unsorted")


class Catalog(Protocol):
    """Writes are visible to reads at once, and durable after `commit`."""

    def put_manifest(self, manifest: Manifest) -> None: ...

    def get_manifest(self, sequence: SequenceNumber) -> Manifest | None:
        """Return None if the row is absent or corrupt."""

    def list_sequences(self, object_key: ObjectKey) -> list[SequenceNumber]:
        """Return the sequence numbers of the object's manifests, oldest first."""

    def list_objects(
        self,
        kind: ObjectKind,
        since: float | None,
        until: float | None,
        limit: int | None,
        *,
        is_oldest_first: bool = False,
    ) -> list[CatalogRow]:
        """Return rows with `since <= readout_time < until`, by default newest readout first."""

    def find_references(
        self, field: str | None, band: str | None, instrument: str | None
    ) -> list[CatalogRow]:
        """Return the references with exactly these labels, newest sequence first."""

    def list_reference_instruments(self, field: str | None, band: str | None) -> list[str]:
        """Return the sorted names of the instruments that have a reference with this `field` and `band`."""

    def find_digest_image(self, digest: bytes) -> str | None:
        """Return the ID of the first manifest with `digest` in `list_pixel_identities`."""

    def find_sample_image(
        self, sample: PixelSample, image_id: str, instrument: str | None, since: float | None
    ) -> str:
        """Return the ID of the first manifest with the pixels of `sample`, or else `image_id`.

        It may skip the manifests whose readout time is before `since`.
        """

    def sum_bytes(self, sequences: SequenceSet) -> int: ...

    def put_state(self, key: str, value: bytes) -> None: ...

    def delete_state(self, key: str) -> None: ...

    def list_state(self, prefix: str) -> dict[str, bytes]:
        """Return the values whose key starts with `prefix`, by whole key."""

    def commit(self) -> None:
        """On RetryableError (full disk, I/O error) the writes stay pending for the next call."""

    def close(self) -> None: ...


class SqliteCatalog:
    """The Catalog on disk. After DatabaseLostError the ledger must restart, and finds an empty catalog."""

    def __init__(self, directory: Path) -> None:
        self._database = Database(
            directory / CATALOG_FILE_NAME, _SCHEMA, _SCHEMA_VERSION, _MIGRATIONS, _index_stored_manifests
        )

    def put_manifest(self, manifest: Manifest) -> None:
        sequence, exposure = manifest.sequence, manifest.exposure
        is_amendment = isinstance(manifest, AmendingManifest)
        self._database.write(
            "INSERT OR REPLACE INTO manifests VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
            (
                *(sequence.epoch, sequence.counter, manifest.object_key.kind.value, manifest.object_id),
                *(exposure.readout_time, exposure.field, exposure.band, exposure.is_calibration),
                *(
                    manifest.total_bytes,
                    is_amendment,
                    encode_record(manifest, is_fast=len(manifest.entries) == 1),
                ),
                *(exposure.instrument, exposure.key, exposure.is_archive_only, has_detectors(manifest)),
                *(exposure.program, exposure.program_terms and encode_record(exposure.program_terms)),
            ),
        )
        for digest, sample_data in list_pixel_identities(manifest):
            key = digest[:_INDEXED_DIGEST_BYTES]
            if sample := decode_sample(sample_data):
                self._database.write(
                    f"{SAMPLE_INSERT_STATEMENT} WHERE ? NOT IN (SELECT digest FROM digest_images)",
                    (
                        *list_sample_bounds(sample, _compute_day_span(exposure.readout_time)),
                        sample_data,
                        manifest.object_id,
                        exposure.instrument,
                        key,
                    ),
                )
            self._database.write(
                "INSERT OR IGNORE INTO digest_images VALUES (?, ?)", (key, manifest.object_id)
            )

    def find_digest_image(self, digest: bytes) -> str | None:
        statement = "SELECT image_id FROM digest_images WHERE digest = ?"
        rows = self._database.query(statement, (digest[:_INDEXED_DIGEST_BYTES],))
        return rows[0][0] if rows else None

    def find_sample_image(
        self, sample: PixelSample, image_id: str, instrument: str | None, since: float | None
    ) -> str:
        bounds = list_sample_bounds(sample, (-math.inf if since is None else since, math.inf))
        return find_first_image(self._database.query(ANY_SAMPLES_QUERY, bounds), sample, image_id, instrument)

    def get_manifest(self, sequence: SequenceNumber) -> Manifest | None:
        rows = self._database.query(
            "SELECT CAST(record AS BLOB) FROM manifests WHERE epoch = ? AND counter = ?",
            (sequence.epoch, sequence.counter),
        )
        try:
            manifest = decode_manifest(rows[0][0]) if rows else None
        except CorruptDataError as error:
            logger.error("corrupt catalog row: sequence=%s: %s", sequence, error)
            return None
        return manifest if manifest and manifest.sequence == sequence else None

    def list_sequences(self, object_key: ObjectKey) -> list[SequenceNumber]:
        rows = self._select_rows(
            "manifests WHERE object_id = ? AND kind = ?", object_key.object_id, object_key.kind.value
        )
        return sorted(row.sequence for row in rows)

    def list_objects(
        self,
        kind: ObjectKind,
        since: float | None,
        until: float | None,
        limit: int | None,
        *,
        is_oldest_first: bool = False,
    ) -> list[CatalogRow]:
        return self._select_rows(
            "manifests WHERE kind = ? AND readout_time >= ? AND readout_time < ?"
            f" ORDER BY readout_time {'ASC' if is_oldest_first else 'DESC'} LIMIT ?",
            kind.value,
            float("-inf") if since is None else since,
            float("inf") if until is None else until,
            -1 if limit is None else limit,
        )

    def find_references(
        self, field: str | None, band: str | None, instrument: str | None
    ) -> list[CatalogRow]:
        rows = self._select_rows(f"{_REFERENCES} AND instrument IS ?", field, band, instrument)
        return sorted(rows, key=lambda row: row.sequence, reverse=True)

    def list_reference_instruments(self, field: str | None, band: str | None) -> list[str]:
        statement = f"SELECT DISTINCT instrument FROM {_REFERENCES} AND instrument NOT NULL ORDER BY 1"
        return [instrument for (instrument,) in self._database.query(statement, (field, band))]

    def sum_bytes(self, sequences: SequenceSet) -> int:
        statement = "SELECT sum(total_bytes) FROM manifests WHERE epoch = ? AND counter >= ? AND counter < ?"
        return sum(
            self._database.query(statement, (epoch, start, stop))[0][0] or 0
            for epoch, counters in sequences.epochs.items()
            for start, stop in counters.ranges
        )

    def put_state(self, key: str, value: bytes) -> None:
        self._database.write(
            "INSERT OR REPLACE INTO state VALUES (?, ?)", (key, encode_record(value, is_fast=True)), key=key
        )

    def delete_state(self, key: str) -> None:
        self._database.write("DELETE FROM state WHERE key = ?", (key,), key=key)

    def list_state(self, prefix: str) -> dict[str, bytes]:
        rows = self._database.query(
            "SELECT key, CAST(record AS BLOB) FROM state WHERE key BETWEEN ? AND ? ORDER BY key",
            (prefix, prefix + _MAX_CHARACTER),
        )
        try:
            return {key: decode_record(record, bytes) for key, record in rows}
        except CorruptDataError as error:
            raise self._database.discard(str(error)) from error

    def commit(self) -> None:
        self._database.commit()

    def close(self) -> None:
        self._database.close()

    def _select_rows(self, source: str, *parameters: object) -> list[CatalogRow]:
        rows = self._database.query(
            "SELECT epoch, counter, kind, object_id, total_bytes, has_detectors, readout_time, field, band,"
            f" is_calibration, instrument, exposure_key, is_archive_only, program, program_terms"
            f" FROM {source}",
            parameters,
        )
        try:
            return list(map(_convert_row, rows))
        except (TypeError, ValueError, CorruptDataError) as error:
            raise self._database.discard(str(error)) from error
