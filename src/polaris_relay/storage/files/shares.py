"""Blocking operations on a relay's share of an object: the files of a manifest that this relay holds."""

from collections.abc import Sequence

import msgspec

from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import Manifest
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.storage.files.chunk_store import ChunkStore
from polaris_relay.storage.files.file_index import ObjectRow
from polaris_relay.storage.files.layout import list_directory
from polaris_relay.storage.files.manifest_files import has_identical_manifest, read_manifest, write_manifest


class Share(msgspec.Struct, frozen=True):
    """Indexes into the manifest's entries."""

    held: list[int]
    corrupt: list[int]
    """Files that a verification has just quarantined."""


def get_manifest(store: ChunkStore, sequence: SequenceNumber) -> Manifest | None:
    manifest = read_manifest(store.layout, sequence)
    if manifest is None:
        store.index.remove_manifest(sequence)
    return manifest


def confirm_share(
    store: ChunkStore, manifest: Manifest, verify: bool, generation: int, was_intact: bool
) -> Share:
    sequence = manifest.sequence
    is_stored = sequence in store.index.summary.manifests and (
        has_identical_manifest(store.layout, manifest) or get_manifest(store, sequence) is not None
    )
    if not is_stored:
        write_manifest(store.layout, manifest)
    files = [entry.file for entry in manifest.entries]
    held, corrupt = [], []
    is_intact = True
    absent_files = store.find_absent_files(files)
    for index, file in enumerate(files):
        if file in absent_files:
            continue
        with store.locks.get_lock(file):
            indexed_path = store.complete.get_indexed_path(file)
            was_present = verify and indexed_path is not None and indexed_path.exists()
            if _check_file(store, file, verify):
                held.append(index)
            elif indexed_path:
                is_intact = False
                if was_present:
                    corrupt.append(index)
    # A file lost since its check has not revoked this sequence, so it must not be reported.
    indexed = store.index.confirm_sequence(manifest.object_key, sequence, is_intact, generation, was_intact)
    store.index.commit()
    return Share([index for index in held if (files[index].name, files[index].digest) in indexed], corrupt)


def _check_file(store: ChunkStore, file: FileKey, verify: bool) -> bool:
    path = store.complete.find_path(file)
    if path is not None and verify:
        path = store.verify_complete_file(file, path)
    if path is None:
        return False
    if path != store.layout.get_file_path(file):
        content = store.complete.find_primary_content(file)
        if content is None or not store.is_in_confirmed_manifest(content):
            store.complete.claim_primary_path(file)
    return True


def delete_files(store: ChunkStore, files: Sequence[FileKey]) -> None:
    """Revoke the objects durably first, so that a crash never leaves a deleted file's sequence intact."""
    for key in {file.object_key for file in files}:
        store.index.revoke_object(key)
    store.index.commit()
    for file in files:
        store.delete_file(file)
    store.index.commit()


def detect_missing_files(store: ChunkStore, row: ObjectRow) -> None:
    """Revoke the object if a file of `row` no longer exists, at the cost of one directory listing."""
    names = list_directory(store.layout.get_object_directory(row.key))
    for entry in row.entries.values():
        if entry.is_alternate or entry.name not in names:
            file = entry.get_file(row.key)
            with store.locks.get_lock(file):
                store.complete.find_path(file)
