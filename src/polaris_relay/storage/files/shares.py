"""Blocking operations on a relay's share of an object: the files of a manifest that this relay holds."""

import contextlib
import itertools
import logging
from collections.abc import Callable, Iterable, Mapping, Sequence

from blake3 import blake3

from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.ranges import RangeSet
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.shares import Share, ShareRule, StorageFault
from polaris_relay.storage.files.chunk_store import ChunkStore
from polaris_relay.storage.files.direct_io import MIN_DIRECT_BYTES, read_file_directly
from polaris_relay.storage.files.file_index import Confirmation, IndexEntry, ObjectRow
from polaris_relay.storage.files.layout import list_directory

logger = logging.getLogger(__name__)

_SAMPLED_CLAIMS_PER_RULE = 64

ShareFunction = Callable[[Manifest, ShareRule], Mapping[str, RangeSet]]
"""Returns the entry indexes that a rule assigns to each relay."""


def assign_to_relay(store: ChunkStore, relay_name: str, apply_rule: ShareFunction) -> None:
    previous_name = store.index.summary.relay_name
    if previous_name != relay_name:
        keeps_claims = False
        with contextlib.suppress(OSError, RetryableError):
            keeps_claims = previous_name is None and _has_own_claims(store, relay_name, apply_rule)
        if not keeps_claims:
            logger.warning("revoking claims that may be another relay's: previous_name=%s", previous_name)
        store.index.set_relay_name(relay_name, keeps_claims=keeps_claims)


def _has_own_claims(store: ChunkStore, relay_name: str, apply_rule: ShareFunction) -> bool:
    """Whether the catalog lists the files that the oldest and newest claims of each rule imply."""
    for rule, sequences in store.index.summary.claims.by_rule.items():
        samples = (
            itertools.islice(order, _SAMPLED_CLAIMS_PER_RULE // 2)
            for order in (sequences, reversed(sequences))
        )
        for manifest in filter(None, map(store.manifests.read_manifest, set(itertools.chain(*samples)))):
            share = apply_rule(manifest, rule).get(relay_name)
            if rule.owners and (not share or share - store.index.find_indexed_entries(manifest, ())):
                return False
    return True


def get_manifest(store: ChunkStore, sequence: SequenceNumber) -> Manifest | None:
    manifest = store.manifests.read_manifest(sequence)
    if manifest is None:
        store.index.remove_manifest(sequence)
    return manifest


def confirm_shares(
    items: list[tuple[Manifest, Mapping[ShareRule, RangeSet]]], store: ChunkStore, verify: bool
) -> list[Share]:
    """Confirm each manifest with its candidate shares. They share their syncs and one commit of the index."""
    manifests = [manifest for manifest, _ in items]
    presence = store.presence.check_files(entry.file for manifest in manifests for entry in manifest.entries)
    known_files = presence.absent | presence.held
    missing = [_list_missing_indexes(store, item, known_files) if verify else () for item in manifests]
    settled_files = known_files
    if verify:
        settled_files = presence.absent | {
            file for file in presence.held if _is_small_and_intact(store, file)
        }
    checks = [_check_files(store, manifest, settled_files, verify) for manifest in manifests]
    with contextlib.suppress(OSError, RetryableError):
        entries = store.index.copy_entries({manifest.object_key for manifest in manifests})
        for manifest in manifests:
            key = manifest.object_key
            store.unlisted_files[key] = _list_unlisted_files(store, manifest, entries[key].values())
    manifest_errors = _store_manifests(store, manifests)
    confirmations = [
        Confirmation(manifest, candidates, {fault.file_name for fault in faults})
        for (manifest, candidates), (_, faults) in zip(items, checks, strict=True)
    ]
    stored = [item for item in confirmations if item.manifest.sequence not in manifest_errors]
    claimed, shares = iter(store.index.confirm_shares(stored)), []
    has_faults = bool(store.faults.list_faults())
    for (manifest, _, unreadable_names), (corrupt, faults), absent in zip(
        confirmations, checks, missing, strict=True
    ):
        key = manifest.object_key
        if error := manifest_errors.get(manifest.sequence):
            faults.append(store.faults.record_fault(key, None, error))
            held = list(store.index.find_indexed_entries(manifest, unreadable_names))
        else:
            held = list(next(claimed))
            if has_faults:
                store.faults.clear_faults(key, {None, *(manifest.entries[i].file.name for i in held)})
        if faults:
            logger.error("cannot access %s: %s", key, faults[0].cause, extra={"image_id": key.object_id})
        lost = {*store.index.find_lost_entries(manifest)}.difference(held, corrupt, absent) if verify else ()
        shares.append(Share(held, corrupt, tuple(faults), absent, tuple(sorted(lost))))
    store.index.commit()
    return shares


def _is_small_and_intact(store: ChunkStore, file: FileKey) -> bool:
    """Verify a held file without its lock and look-ups, which cost more than the read of a small one."""
    if file.size < MIN_DIRECT_BYTES:
        with contextlib.suppress(OSError):  # `_check_file` repeats the read, and reports its error.
            path = f"{store.layout.format_object_directory(file.object_key)}/{file.name}"
            return blake3(read_file_directly(path, file.size)).digest() == file.digest
    return False


def _check_files(
    store: ChunkStore, manifest: Manifest, settled_files: set[FileKey], verify: bool
) -> tuple[list[int], list[StorageFault]]:
    """Return the indexes of the entries that a verification has quarantined, and the faults."""
    corrupt, faults = [], []
    for index, entry in enumerate(manifest.entries):
        try:
            if entry.file not in settled_files and _check_file(store, entry.file, verify):
                corrupt.append(index)
        except (OSError, RetryableError) as error:
            faults.append(store.faults.record_fault(manifest.object_key, entry.file.name, error))
    return corrupt, faults


def _list_unlisted_files(
    store: ChunkStore, manifest: Manifest, entries: Iterable[IndexEntry]
) -> list[IndexEntry]:
    key = manifest.object_key
    listed = {(entry.file.name, entry.file.digest) for entry in manifest.entries}
    files = {entry.get_file(key): entry for entry in entries if (entry.name, entry.digest) not in listed}
    for sequence in store.index.get_sequences(key) if files else ():
        if other := store.manifests.read_manifest(sequence):
            for listed_entry in other.entries:
                files.pop(listed_entry.file, None)
    return list(files.values())


def _list_missing_indexes(
    store: ChunkStore, manifest: Manifest, known_files: set[FileKey]
) -> tuple[int, ...]:
    files = enumerate(entry.file for entry in manifest.entries)
    return tuple(index for index, file in files if file not in known_files and _is_missing(store, file))


def _is_missing(store: ChunkStore, file: FileKey) -> bool:
    """Whether the index lists `file` at a path that does not exist. `_check_file` reports other errors."""
    with contextlib.suppress(OSError, RetryableError), store.locks.get_lock(file):
        try:
            if path := store.complete.get_indexed_path(file):
                path.stat()
        except FileNotFoundError:
            return True
    return False


def _store_manifests(store: ChunkStore, manifests: list[Manifest]) -> dict[SequenceNumber, Exception]:
    """Return the errors of the manifests that are not durable."""
    errors: dict[SequenceNumber, Exception] = {}
    unstored, indexed = [], store.index.summary.manifests
    identical = store.manifests.find_identical_manifests(
        item for item in manifests if item.sequence in indexed
    )
    for manifest in manifests:
        sequence = manifest.sequence
        try:
            if sequence not in indexed or not (sequence in identical or get_manifest(store, sequence)):
                unstored.append(manifest)
        except (OSError, RetryableError) as error:
            errors[sequence] = error
    return errors | store.manifests.write_manifests(unstored)


def _check_file(store: ChunkStore, file: FileKey, verify: bool) -> bool:
    """Reconcile the index with the disk for `file`. Returns True if a verification has quarantined it."""
    with store.locks.get_lock(file):
        store.persist_transit_copy(file)
        indexed_path = store.complete.get_indexed_path(file)
        was_present = verify and indexed_path is not None and indexed_path.exists()
        path = store.complete.find_path(file)
        if path is not None and verify:
            path = store.verify_complete_file(file, path)
        if path is not None and path != store.layout.get_file_path(file):
            content = store.complete.find_primary_content(file)
            if content is None or not store.is_in_confirmed_manifest(content):
                store.complete.claim_primary_path(file)
        elif path is None and verify:
            # A rebuilt catalog adopts corrupt bytes, and no repair replaces them if a sibling has the file.
            content = store.complete.find_primary_content(file)
            if content is not None and not store.is_in_confirmed_manifest(content):
                store.complete.clear_primary_path(file)
                message = "moved bytes that match no manifest to alternates/: file=%s"
                logger.warning(message, file, extra={"image_id": file.object_key.object_id})
        return path is None and was_present


def delete_files(store: ChunkStore, files: Sequence[FileKey], evicted: SequenceSet) -> None:
    store.index.record_evictions(evicted)
    with store.index.suspend_claims({file.object_key for file in files}):
        for file in files:
            store.delete_file(file)
    store.index.commit()


def detect_missing_files(store: ChunkStore, row: ObjectRow) -> None:
    """Revoke the object if a file of `row` is gone or inaccessible, at the cost of one directory listing."""
    try:
        names = list_directory(store.layout.get_object_directory(row.key))
        for entry in row.entries.values():
            if entry.is_alternate or entry.name not in names:
                file = entry.get_file(row.key)
                with store.locks.get_lock(file):
                    store.complete.find_path(file)
    except OSError as error:
        store.faults.record_fault(row.key, None, error)
        store.index.revoke_object(row.key)
