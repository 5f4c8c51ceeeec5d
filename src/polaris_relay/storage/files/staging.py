"""The write path of every file that arrives in order: an upload, or a chunk that is a whole file.

A file is staged under a unique temporary name without its lock, so the clean-up of one attempt cannot affect
another. A batch of staged files is installed together, and shares its writeback and its directory syncs.
"""

import contextlib
import itertools
import os
from collections.abc import Sequence
from typing import NamedTuple

from polaris_relay.model.errors import CorruptDataError, PolarisError, RetryableError
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey
from polaris_relay.protocol.block_digests import Buffer
from polaris_relay.protocol.custody_messages import ChunkData, FileCustody, Urgency
from polaris_relay.runtime import durable
from polaris_relay.storage.files.chunk_store import ChunkStore
from polaris_relay.storage.files.complete_files import VerifiedFile
from polaris_relay.storage.files.digests import FileHasher
from polaris_relay.storage.files.direct_io import write_payload
from polaris_relay.storage.files.disk_space import FileSystemSpace
from polaris_relay.storage.files.layout import create_file
from polaris_relay.storage.files.partial_file import ChunkWrite

_staging_indexes = itertools.count()
"""A store deletes the temporary files of earlier processes when it opens."""


class WritePolicy(NamedTuple):
    urgency: Urgency = Urgency.FRESH
    is_direct: bool = True
    """Whether large writes bypass the page cache."""
    is_forwarded: bool = True
    """Whether the content stays in memory for the next hop."""
    is_copy: bool = False
    """Whether the content comes from a relay of the same site."""


UPLOAD_POLICY = WritePolicy()


class StagedFile:
    """Methods block, and only one may run at a time. `close` deletes the file unless it was installed."""

    def __init__(self, store: ChunkStore, file: FileKey, policy: WritePolicy = UPLOAD_POLICY) -> None:
        self.file = file
        self._store = store
        self._policy = policy
        self._hasher = FileHasher()
        self._path = f"{store.layout.partial_directory}/{next(_staging_indexes)}{durable.TEMPORARY_SUFFIX}"
        self._descriptor: int | None = None
        """Stays None if the store already holds the file: the content is then only checked."""
        self._is_installed = False
        self._resources = contextlib.ExitStack()

    def append_part(self, part: Buffer, file_system: FileSystemSpace | None = None) -> None:
        """The files of a batch may share one `file_system` from `DiskSpace.measure_file_system`."""
        store, offset = self._store, self._hasher.size
        if offset == 0 and self._descriptor is None and not store.is_indexed_and_held(self.file):
            self._resources.enter_context(
                store.space.admit_file(self.file, self._policy.urgency, file_system)
            )
            self._resources.callback(self._discard_content)
            self._descriptor = self._resources.enter_context(create_file(self._path))
        self._hasher.add_part(part)
        if self._descriptor is None:
            return
        write_payload(self._descriptor, part, offset, is_direct=self._policy.is_direct)
        is_aligned = offset % BLOCK_BYTES == 0 and (
            len(part) % BLOCK_BYTES == 0 or self._hasher.size == self.file.size
        )
        if self._policy.is_forwarded and is_aligned:
            data = ChunkData(self._hasher.get_block_digests(offset // BLOCK_BYTES), part)
            store.forwarding_cache.add_chunk(self, offset // BLOCK_BYTES, data)

    def finish_file(self, last_part: Buffer) -> None:
        """Append `last_part`, check the digest and make the file durable under its final name."""
        with contextlib.closing(self):
            self.append_part(last_part)
            self.check_digest()
            install_staged_files(self._store, [self])

    def check_digest(self) -> None:
        file, actual = self.file, self._hasher.get_digests()
        if not actual.matches_file(file):
            raise CorruptDataError(
                f"checksum mismatch: file={file} expected={file.digest.hex()} "
                f"actual={actual.digest.hex()} expected_size={file.size} actual_size={actual.size}"
            )

    def close(self) -> None:
        self._resources.close()

    def _discard_content(self) -> None:
        if not self._is_installed:
            self._store.forwarding_cache.remove_keys([self])
            with contextlib.suppress(OSError):  # The next start deletes it.
                os.unlink(self._path)


def install_staged_files(store: ChunkStore, staged_files: Sequence[StagedFile]) -> None:
    """Sync and install files whose digests have been checked."""
    written = [(staged, staged._descriptor) for staged in staged_files if staged._descriptor is not None]
    for _, descriptor in written[1:]:
        # This starts writeback, so that the first sync's journal commit covers every file.
        durable.drop_cached_pages(descriptor)
    for _, descriptor in written:
        durable.sync_file(descriptor)
    installed_paths = store.install_files(
        [
            VerifiedFile(staged.file, staged._path, staged._hasher.get_block_digests(0))
            for staged, _ in written
        ]
    )
    for staged, _ in written:
        if staged._path in installed_paths:
            staged._is_installed = True
            store.counters.add_written_bytes(staged.file.size, is_copy=staged._policy.is_copy)
            store.forwarding_cache.rename_key(staged, staged.file)


class WholeFile(NamedTuple):
    file: FileKey
    content: Buffer
    policy: WritePolicy = UPLOAD_POLICY


class WholeFileWriter:
    def __init__(self, store: ChunkStore) -> None:
        self._store = store

    def write_files(self, whole_files: Sequence[WholeFile]) -> list[PolarisError | None]:
        """Store the files as one batch. Returns the error of each, or None if it is durable."""
        store = self._store
        errors: list[PolarisError | None] = [None] * len(whole_files)
        staged_files: dict[int, StagedFile] = {}
        file_system = store.space.measure_file_system()
        with contextlib.ExitStack() as resources:
            for index, (file, content, policy) in enumerate(whole_files):
                staged = StagedFile(store, file, policy)
                resources.callback(staged.close)
                try:
                    staged.append_part(content, file_system)
                    staged.check_digest()
                    staged_files[index] = staged
                except (OSError, RetryableError, CorruptDataError) as error:
                    errors[index] = _convert_error(error, file)
            try:
                install_staged_files(store, list(staged_files.values()))
                return errors
            except (OSError, RetryableError) as error:
                batch_error = error
        for index in staged_files:  # One unusable path must not fail the other files.
            errors[index] = (
                self.write_files([whole_files[index]])[0]
                if len(staged_files) > 1
                else _convert_error(batch_error, whole_files[index].file)
            )
        return errors

    def write_chunks(self, writes: Sequence[ChunkWrite], is_copy: bool = False) -> list[FileCustody]:
        """Store chunks that are whole files. A known or failed file takes the path of partial chunks."""
        store = self._store
        whole_files = {
            index: WholeFile(
                chunk.file,
                data.payload,
                WritePolicy(
                    chunk.urgency,
                    is_direct=not store.is_read_by_workers(chunk),
                    is_forwarded=store.is_forwarding and chunk.forwarding is not None,
                    is_copy=is_copy,
                ),
            )
            for index, (chunk, data) in enumerate(writes)
            if not (store.partials.may_exist(chunk.file) or store.complete.get_indexed_path(chunk.file))
        }
        errors = self.write_files(list(whole_files.values()))
        stored_indexes = {index for index, error in zip(whole_files, errors, strict=True) if error is None}
        return [
            FileCustody(chunk.file, chunk.blocks)
            if index in stored_indexes
            else store.write_chunks([(chunk, data)], is_copy)[0]
            for index, (chunk, data) in enumerate(writes)
        ]


def _convert_error(error: OSError | PolarisError, file: FileKey) -> PolarisError:
    return durable.convert_os_error(error, file) if isinstance(error, OSError) else error
