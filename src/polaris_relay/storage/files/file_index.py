"""A relay's catalog: one row per object with the digests of its files, and one summary row.

Invariants:
- The files are the truth and the rows are a write-behind cache. A missing or stale entry costs one read of
  the file, so no custody signal waits for a commit, and one commit covers every change since the last.
- A share is claimed only while its object's row lists the sequence and every file of the claim. Removing an
  entry revokes the claims of that row.
- The stored claims are trusted only if the marker file exists. The marker is deleted, which a full disk
  permits, when a revocation cannot be committed.
- The marker has the number of commits with a revocation, and is written before a revoked file is deleted. A
  catalog with a lower number has lost commits, as SQLite does without an error if its log is corrupt.
- A read-only file system records nothing, so there the stale marker is created, on another file system. No
  stored row is trusted if that marker exists at start-up.
- Lock order: a FileLock, `_database_mutex`, `_mutex`. Only a cache miss waits for a commit's sync.
"""

import contextlib
import logging
import os
import sqlite3
import threading
from collections import defaultdict
from collections.abc import Callable, Collection, Container, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
from cachetools import LRUCache
from msgspec.structs import replace

from polaris_relay.model.errors import CorruptDataError, RetryableError
from polaris_relay.model.identifiers import FileKey, ObjectKey
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.ranges import EMPTY_RANGES, RangeSet
from polaris_relay.model.records import T, decode_record, encode_record
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import NO_CLAIMS, ShareClaims, ShareRule
from polaris_relay.runtime.durable import open_descriptor, sync_directory, write_atomically
from polaris_relay.storage.database import Database, DatabaseLostError
from polaris_relay.storage.files.layout import StoreLayout
from polaris_relay.storage.files.manifest_files import scan_manifests

logger = logging.getLogger(__name__)

_SCHEMA_VERSION = 1
_SCHEMA = """
CREATE TABLE objects (key TEXT PRIMARY KEY, record BLOB NOT NULL);
CREATE TABLE summary (id INTEGER PRIMARY KEY, record BLOB NOT NULL)
"""
_MAX_CACHED_ENTRIES = 24_000
"""They take about 7 MB."""
_MIN_ROW_ENTRIES, _MAX_ROW_ENTRIES = 48, 6000
"""A row counts within these limits, so the cache has 4 to 500 rows."""
_MARKER_BYTES = 8
_INVALID_MTIME_NS = -1
"""Marks an entry whose file has failed a read. No path matches it, so each look-up reads the file again."""


class IndexEntry(msgspec.Struct, frozen=True, array_like=True):
    """What one path held when it was last written or hashed."""

    name: str
    size: int
    digest: bytes
    is_alternate: bool
    mtime_ns: int

    def get_file(self, key: ObjectKey) -> FileKey:
        return FileKey(key, self.name, self.size, self.digest)


class ObjectRow(msgspec.Struct, array_like=True):
    key: ObjectKey
    entries: dict[str, IndexEntry] = {}
    sequences: SequenceSet = EMPTY_SEQUENCES
    lost_files: set[tuple[str, bytes]] = set()
    """The name and digest of each file that was found missing or corrupt, and has not been stored again."""


class Summary(msgspec.Struct, frozen=True):
    manifests: SequenceSet = EMPTY_SEQUENCES
    claims: ShareClaims = NO_CLAIMS
    """Absent from a catalog of release 0.3.0. The ledger then has each share confirmed from the rows."""
    used_bytes: int = 0
    relay_name: str | None = None
    """The relay to which the rules of `claims` assign these files. Absent up to release 0.5.0."""
    may_have_unindexed_files: bool = False
    """From a rebuild until every file on the disk has an entry. `used_bytes` omits the others."""
    revoking_commit_count: int = 0


class Confirmation(NamedTuple):
    manifest: Manifest
    candidates: Mapping[ShareRule, RangeSet]
    """This relay's share under each rule that the claim may name."""
    excluded_names: Container[str | None]


def _measure_row(row: ObjectRow) -> int:
    return min(max(len(row.entries), _MIN_ROW_ENTRIES), _MAX_ROW_ENTRIES)


def _get_entry_key(file: FileKey, is_alternate: bool) -> str:
    return f"{file.digest.hex()}/{file.name}" if is_alternate else file.name


def _find_entries(row: ObjectRow, manifest: Manifest, excluded_names: Container[str | None]) -> RangeSet:
    if not row.entries:
        return EMPTY_RANGES
    indexed = {
        (entry.name, entry.digest) for entry in row.entries.values() if entry.mtime_ns != _INVALID_MTIME_NS
    }
    files = enumerate(entry.file for entry in manifest.entries)
    return RangeSet.from_values(
        index
        for index, file in files
        if (file.name, file.digest) in indexed and file.name not in excluded_names
    )


class FileIndex:
    """Thread-safe. While the database cannot be written, changes accumulate in memory."""

    def __init__(self, layout: StoreLayout, stale_marker_path: Path | None = None) -> None:
        self.summary = Summary()
        self.rebuild_count = 0
        self.on_revocation: Callable[[], object] = lambda: None
        """Called in the thread that has removed claims. It must not use the index."""
        self._layout = layout
        self._stale_marker_path = stale_marker_path
        self._has_stale_marker = stale_marker_path is not None and os.path.exists(stale_marker_path)
        self._mutex = threading.Lock()
        self._database_mutex = threading.Lock()
        self._cached_rows = LRUCache[ObjectKey, ObjectRow](_MAX_CACHED_ENTRIES, _measure_row)
        self._dirty_rows: dict[ObjectKey, ObjectRow] = {}
        self._suspended_keys: list[ObjectKey] = []
        self._revocation_count = self._committed_revocation_count = 0
        self._marked_commit_count = self._read_marker()
        self._database = self._open_database()
        stored = self._query_records(Summary, "summary")
        if stored:
            self.summary = stored[0][1]
        self._written_summary = self.summary
        if not stored:
            self._rebuild()
        elif self._has_stale_marker:
            logger.warning("reading every file again, because %s was read-only", layout.root)
            self._rebuild()
        elif (
            self._marked_commit_count is None
            or self._marked_commit_count > self.summary.revoking_commit_count
        ):
            self.summary = replace(self.summary, claims=ShareClaims(evicted=self.summary.claims.evicted))

    def get_entry(self, file: FileKey, is_alternate: bool) -> IndexEntry | None:
        """Return the entry for a path of `file`. The primary path may hold another digest."""
        with self._mutex:  # The usual case, without the cost of `_lock_rows`.
            if row := self._dirty_rows.get(file.object_key) or self._cached_rows.get(file.object_key):
                return row.entries.get(_get_entry_key(file, is_alternate))
        with self._lock_row(file.object_key) as row:
            return row.entries.get(_get_entry_key(file, is_alternate))

    def copy_entries(self, keys: Collection[ObjectKey]) -> dict[ObjectKey, dict[str, IndexEntry]]:
        """Return each object's entries. That of a primary path is under its file's name."""
        with self._lock_rows(keys) as rows:
            return {key: row.entries.copy() for key, row in rows.items()}

    def get_sequences(self, key: ObjectKey) -> SequenceSet:
        """Return the object's confirmed sequences."""
        with self._lock_row(key) as row:
            return row.sequences

    def find_lost_entries(self, manifest: Manifest) -> RangeSet:
        """Return the indexes of the manifest's entries whose files are in `ObjectRow.lost_files`."""
        with self._lock_row(manifest.object_key) as row:
            files = enumerate(entry.file for entry in manifest.entries)
            return RangeSet.from_values(i for i, file in files if (file.name, file.digest) in row.lost_files)

    def find_indexed_names(self, files: Sequence[FileKey]) -> set[FileKey]:
        """Return the files whose primary or alternate path has an entry. It may be of other bytes."""
        with self._lock_rows({file.object_key for file in files}) as rows:
            return {
                file
                for file in files
                if (entries := rows[file.object_key].entries)
                and (file.name in entries or _get_entry_key(file, True) in entries)
            }

    def add_entries(self, additions: Sequence[tuple[FileKey, bool, int]]) -> None:
        """Each addition has the file, `is_alternate` and `mtime_ns`."""
        with self._lock_rows({file.object_key for file, _, _ in additions}) as rows:
            used_bytes = self.summary.used_bytes
            for file, is_alternate, mtime_ns in additions:
                row, entry_key = rows[file.object_key], _get_entry_key(file, is_alternate)
                used_bytes += 0 if entry_key in row.entries else file.size
                row.entries[entry_key] = IndexEntry(file.name, file.size, file.digest, is_alternate, mtime_ns)
                if row.lost_files:
                    row.lost_files.discard((file.name, file.digest))
            self.summary = replace(self.summary, used_bytes=used_bytes)
            self._dirty_rows |= rows

    def remove_entry(self, file: FileKey, is_alternate: bool, *, is_lost: bool = False) -> None:
        with self._lock_row(file.object_key) as row:
            if entry := row.entries.pop(_get_entry_key(file, is_alternate), None):
                self.summary = replace(self.summary, used_bytes=self.summary.used_bytes - entry.size)
                if is_lost:
                    row.lost_files.add((entry.name, entry.digest))
                self._revoke_row(row)

    def invalidate_file(self, file: FileKey) -> list[IndexEntry]:
        """Revoke the claims on `file` durably. It cannot be claimed until it is added again.

        Returns the entries that this call has invalidated, with their previous `mtime_ns`.
        """
        invalidated_entries = []
        with self._lock_row(file.object_key) as row:
            for entry_key in (_get_entry_key(file, is_alternate) for is_alternate in (False, True)):
                entry = row.entries.get(entry_key)
                if entry and entry.digest == file.digest and entry.mtime_ns != _INVALID_MTIME_NS:
                    row.entries[entry_key] = replace(entry, mtime_ns=_INVALID_MTIME_NS)
                    self._revoke_row(row)
                    self._revocation_count += 1  # Also without a claim, because the stored entry permits one.
                    invalidated_entries.append(entry)
        if invalidated_entries:
            self.commit()
        return invalidated_entries

    def set_relay_name(self, relay_name: str, *, keeps_claims: bool) -> None:
        with self._mutex:
            if not keeps_claims:
                self._revoke_sequences(self.summary.claims.confirmed)
            self.summary = replace(self.summary, relay_name=relay_name)
        self.commit()

    def revoke_object(self, key: ObjectKey) -> None:
        """Remove the claims of the object's manifests."""
        with self._lock_row(key) as row:
            self._revoke_row(row)

    @contextlib.contextmanager
    def suspend_claims(self, keys: Collection[ObjectKey]) -> Iterator[None]:
        """Revoke the objects durably, and let nothing claim them while their files are being removed."""
        with self._mutex:
            self._suspended_keys.extend(keys)
        try:
            for key in keys:
                self.revoke_object(key)
            self.commit()
            yield
        finally:
            with self._mutex:
                for key in keys:
                    self._suspended_keys.remove(key)

    def list_sequences(self, key: ObjectKey) -> SequenceSet:
        with self._lock_row(key) as row:
            return row.sequences

    def find_indexed_entries(self, manifest: Manifest, excluded_names: Container[str | None]) -> RangeSet:
        """Return the indexes of the manifest's entries whose files are indexed."""
        with self._lock_row(manifest.object_key) as row:
            return _find_entries(row, manifest, excluded_names)

    def confirm_shares(self, confirmations: Sequence[Confirmation]) -> list[RangeSet]:
        """Record stored manifests. Claim and return the entries of each that are indexed at that instant."""
        results, claimed = [], defaultdict(list)
        with self._lock_rows({item.manifest.object_key for item in confirmations}) as rows:
            for manifest, candidates, excluded_names in confirmations:
                row = rows[manifest.object_key]
                results.append(held := _find_entries(row, manifest, excluded_names))
                if row.key not in self._suspended_keys:
                    claimed[held, tuple(candidates.items())].append(manifest.sequence)
                    if manifest.sequence not in row.sequences:
                        row.sequences = row.sequences.with_number(manifest.sequence)
                        self._dirty_rows[row.key] = row
            claims = self.summary.claims
            for (held, shares), sequences in claimed.items():
                claims = claims.with_shares(SequenceSet.from_numbers(sequences), held, dict(shares))
            added = SequenceSet.from_numbers(item.manifest.sequence for item in confirmations)
            self.summary = replace(self.summary, manifests=self.summary.manifests | added, claims=claims)
        return results

    def record_evictions(self, sequences: SequenceSet) -> None:
        with self._mutex:
            self.summary = replace(self.summary, claims=self.summary.claims.with_evictions(sequences))

    def record_all_files_indexed(self, rebuild_count: int) -> None:
        """Has no effect if the catalog has been rebuilt since `rebuild_count` was read."""
        with self._mutex:
            if rebuild_count == self.rebuild_count:
                self.summary = replace(self.summary, may_have_unindexed_files=False)

    def remove_manifest(self, sequence: SequenceNumber) -> None:
        with self._mutex:
            self.summary = replace(self.summary, manifests=self.summary.manifests.without_number(sequence))
            self._revoke_sequences(SequenceSet.from_numbers([sequence]))

    def list_rows(self, before_row_id: float, limit: int) -> list[tuple[int, ObjectRow]]:
        """Return written rows with their row IDs, most recently changed first."""
        with self._database_mutex:
            source = "objects WHERE rowid < ? ORDER BY rowid DESC LIMIT ?"
            return self._query_records(ObjectRow, source, before_row_id, limit)

    def commit(self) -> None:
        """Make every change durable. If that fails, no revoked claim returns on restart."""
        with self._database_mutex:
            try:
                self._commit_changes()
            except DatabaseLostError as error:
                self._handle_loss(error)
            except (RetryableError, OSError) as error:
                logger.debug("catalog commit postponed: %s", error)
                if self._database is None or self._revocation_count > self._committed_revocation_count:
                    self._delete_marker()

    def close(self) -> None:
        self.commit()
        if self._database:
            self._database.close()

    def _commit_changes(self) -> None:
        self._database = self._database or self._open_empty_database()
        if self._database is None:
            raise RetryableError(f"cannot open {self._layout.catalog_path}")
        self._database.check_file()
        with self._mutex:
            rows = [
                replace(row, entries=row.entries.copy(), lost_files=row.lost_files.copy())
                for row in self._dirty_rows.values()
            ]
            self._cached_rows.update(self._dirty_rows)  # This measures the rows that have grown.
            self._dirty_rows.clear()
            if (revocation_count := self._revocation_count) > self._committed_revocation_count:
                commit_count = self.summary.revoking_commit_count + 1
                self.summary = replace(self.summary, revoking_commit_count=commit_count)
            summary = self.summary
        for row in rows:
            if row.entries or row.sequences or row.lost_files:
                self._database.write(
                    "REPLACE INTO objects VALUES (?, ?)", (str(row.key), encode_record(row)), key=row.key
                )
            else:
                self._database.write("DELETE FROM objects WHERE key = ?", (str(row.key),), key=row.key)
        if rows or summary != self._written_summary:
            self._database.write(
                "REPLACE INTO summary VALUES (0, ?)", (encode_record(summary),), key="summary"
            )
            self._written_summary = summary
        self._database.commit()
        self._committed_revocation_count = revocation_count
        marker_path = self._layout.catalog_marker_path
        if summary.revoking_commit_count != self._marked_commit_count or not marker_path.exists():
            with open_descriptor(marker_path, os.O_WRONLY | os.O_CREAT) as descriptor:
                os.write(descriptor, summary.revoking_commit_count.to_bytes(_MARKER_BYTES))
            self._marked_commit_count = summary.revoking_commit_count
        if self._stale_marker_path and self._has_stale_marker:
            self._stale_marker_path.unlink(missing_ok=True)
            self._has_stale_marker = False

    def _read_marker(self) -> int | None:
        """The marker of release 0.7.0 is empty, which reads as 0."""
        try:
            return int.from_bytes(self._layout.catalog_marker_path.read_bytes()[:_MARKER_BYTES])
        except OSError:
            return None

    def _delete_marker(self) -> None:
        try:
            with contextlib.suppress(FileNotFoundError):
                self._layout.catalog_marker_path.unlink()
                sync_directory(self._layout.root)
        except OSError:
            if self._stale_marker_path and not self._has_stale_marker:
                with contextlib.suppress(OSError):  # The next commit retries.
                    write_atomically(self._stale_marker_path, b"")
                    self._has_stale_marker = True

    def _revoke_sequences(self, sequences: SequenceSet) -> None:
        self._revocation_count += bool(sequences)
        self.summary = replace(self.summary, claims=self.summary.claims.without_shares(sequences))
        if sequences:
            self.on_revocation()

    def _revoke_row(self, row: ObjectRow) -> None:
        self._revoke_sequences(row.sequences)
        row.sequences = EMPTY_SEQUENCES
        self._dirty_rows[row.key] = row

    @contextlib.contextmanager
    def _lock_row(self, key: ObjectKey) -> Iterator[ObjectRow]:
        with self._lock_rows([key]) as rows:
            yield rows[key]

    @contextlib.contextmanager
    def _lock_rows(self, keys: Collection[ObjectKey]) -> Iterator[dict[ObjectKey, ObjectRow]]:
        """The rows that are not in memory share one query."""
        with self._mutex:
            if len(rows := self._get_loaded_rows(keys)) == len(keys):
                yield rows
                return
        with self._database_mutex:
            source = f"objects WHERE key IN ({', '.join('?' * len(keys))})"
            stored = {row.key: row for _, row in self._query_records(ObjectRow, source, *map(str, keys))}
            with self._mutex:
                rows = self._get_loaded_rows(keys)
                for key in keys:
                    if key not in rows:
                        rows[key] = self._cached_rows[key] = stored.get(key) or ObjectRow(key)
                yield rows

    def _get_loaded_rows(self, keys: Collection[ObjectKey]) -> dict[ObjectKey, ObjectRow]:
        return {key: row for key in keys if (row := self._dirty_rows.get(key) or self._cached_rows.get(key))}

    def _query_records(self, record_type: type[T], source: str, *parameters: object) -> list[tuple[int, T]]:
        if self._database is None:
            return []
        try:
            rows = self._database.query(f"SELECT rowid, CAST(record AS BLOB) FROM {source}", parameters)
            return [(row_id, decode_record(record or b"", record_type)) for row_id, record in rows]
        except CorruptDataError as error:
            self._handle_loss(self._database.discard(str(error)))
        except DatabaseLostError as error:
            self._handle_loss(error)
        return []

    def _open_database(self) -> Database | None:
        try:
            return Database(self._layout.catalog_path, _SCHEMA, _SCHEMA_VERSION)
        except (sqlite3.OperationalError, OSError) as error:
            logger.debug("cannot open catalog: path=%s: %s", self._layout.catalog_path, error)
            return None

    def _open_empty_database(self) -> Database | None:
        database = self._database or self._open_database()
        if database:
            database.write("DELETE FROM objects")
            database.write("DELETE FROM summary")
        return database

    def _handle_loss(self, error: DatabaseLostError) -> None:
        logger.error("rebuilding the catalog: %s", error)
        self._database = None
        self._rebuild()

    def _rebuild(self) -> None:
        """Start again from the manifest files. The ledger then queries each share, which adopts its files."""
        with self._mutex:
            self.rebuild_count += 1
            self._cached_rows.clear()
            self._dirty_rows.clear()
            self.summary = self._written_summary = Summary(
                claims=ShareClaims(evicted=self.summary.claims.evicted),
                relay_name=self.summary.relay_name,
                may_have_unindexed_files=True,
            )
        self._database = self._open_empty_database()
        manifests = scan_manifests(self._layout)
        with self._mutex:
            self.summary = replace(self.summary, manifests=manifests)
        self.on_revocation()
