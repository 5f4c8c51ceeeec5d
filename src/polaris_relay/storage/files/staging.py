"""The write path of every file that arrives in order: an upload, or a chunk that is a whole file.

A file is staged under a unique temporary name without its lock, so the clean-up of one attempt cannot affect
another. A batch of staged files is installed together, and shares its writeback and its directory syncs.
"""

import contextlib
import itertools
import os
from collections.abc import Callable, Hashable, Sequence
from typing import NamedTuple

from blake3 import blake3

from polaris_relay.model.errors import CorruptDataError, PolarisError, RetryableError
from polaris_relay.model.identifiers import BLOCK_BYTES, BLOCK_DIGEST_BYTES, FileKey
from polaris_relay.protocol.block_digests import Buffer, compute_block_digests
from polaris_relay.protocol.custody_messages import Chunk, ChunkData, FileCustody, Urgency
from polaris_relay.runtime import durable
from polaris_relay.storage.files.chunk_store import ChunkStore
from polaris_relay.storage.files.complete_files import VerifiedFile
from polaris_relay.storage.files.digests import FileHasher, read_chunk_data
from polaris_relay.storage.files.direct_io import MIN_DIRECT_BYTES, limit_device_queue, write_payload
from polaris_relay.storage.files.layout import create_file
from polaris_relay.storage.files.partial_file import ChunkWrite

_staging_indexes = itertools.count()
"""A store deletes the temporary files of earlier processes when it opens."""


def _create_staging_path(store: ChunkStore) -> str:
    return f"{store.layout.partial_directory}/{next(_staging_indexes)}{durable.TEMPORARY_SUFFIX}"


def _delete_staged_file(path: str) -> None:
    with contextlib.suppress(OSError):  # The next start deletes it.
        os.unlink(path)


def _check_digest(file: FileKey, size: int, digest: bytes) -> None:
    if size != file.size or digest != file.digest:
        raise CorruptDataError(
            f"checksum mismatch: file={file} expected={file.digest.hex()} "
            f"actual={digest.hex()} expected_size={file.size} actual_size={size}"
        )


class StagedFile:
    """An upload in parts. `close` deletes the file unless it was installed.

    Methods block, and only `read_chunk` may run beside another.
    """

    def __init__(
        self,
        store: ChunkStore,
        file: FileKey,
        on_readable: Callable[[int], object] = lambda block_count: None,
    ) -> None:
        """`on_readable` gets the number of leading blocks that may be forwarded, whenever that grows."""
        self.file = file
        self.is_identified = any(file.digest)
        """Chunks are named by the file digest, so none can be forwarded before it is known."""
        self._store = store
        self._on_readable = on_readable
        self._hasher = FileHasher()
        self._block_digests = b""
        """Of the blocks that were announced."""
        self._cache_key: Hashable = file if self.is_identified else self
        self._path = _create_staging_path(store)
        self._descriptor: int | None = None
        """Stays None if the store already holds the file: the content is then only checked."""
        self._is_installed = False
        self._resources = contextlib.ExitStack()

    def append_part(self, part: Buffer) -> None:
        self._write_part(part)
        if self.is_identified:
            self._announce_blocks(self._hasher.size // BLOCK_BYTES)

    def finish_file(self, last_part: Buffer) -> None:
        """Append `last_part`, check the digest and make the file durable under its final name."""
        with contextlib.closing(self):
            self._write_part(last_part)
            store, actual = self._store, self._hasher.get_digests()
            _check_digest(self.file, actual.size, actual.digest)
            if self._descriptor is None:
                return
            if self._cache_key is self:
                store.forwarding_cache.rename_key(self, self.file)
                self._cache_key = self.file
            self._announce_blocks(self.file.block_count)
            with limit_device_queue(self.file.size):
                durable.sync_file(self._descriptor)
            if store.install_files([VerifiedFile(self.file, self._path, actual.block_digests)]):
                self._is_installed = True
                store.counters.add_written_bytes(self.file.size, is_copy=False)

    def read_chunk(self, chunk: Chunk) -> ChunkData | None:
        """Return None if a block has not been announced, or once the file is installed or deleted."""
        if chunk.stop_block * BLOCK_DIGEST_BYTES <= len(self._block_digests):
            with contextlib.suppress(OSError), durable.open_descriptor(self._path) as descriptor:
                return read_chunk_data(descriptor, chunk, self._block_digests)
        return None

    def close(self) -> None:
        self._resources.close()

    def _write_part(self, part: Buffer) -> None:
        store, offset = self._store, self._hasher.size
        if offset == 0 and self._descriptor is None and not store.is_indexed_and_held(self.file):
            self._resources.enter_context(store.space.admit_file(self.file, Urgency.FRESH))
            self._resources.callback(self._discard_content)
            self._descriptor = create_file(self._path)
            self._resources.callback(os.close, self._descriptor)
        self._hasher.add_part(part)
        if self._descriptor is None:
            return
        with limit_device_queue(self.file.size):
            write_payload(self._descriptor, part, offset, is_direct=True)
        if offset % BLOCK_BYTES == 0 and (
            len(part) % BLOCK_BYTES == 0 or self._hasher.size == self.file.size
        ):
            data = ChunkData(self._hasher.get_block_digests(offset // BLOCK_BYTES), part)
            store.forwarding_cache.add_chunk(self._cache_key, offset // BLOCK_BYTES, data)

    def _announce_blocks(self, block_count: int) -> None:
        if self._descriptor is not None and block_count * BLOCK_DIGEST_BYTES > len(self._block_digests):
            self._block_digests = self._hasher.get_block_digests(0)[: block_count * BLOCK_DIGEST_BYTES]
            self._on_readable(block_count)

    def _discard_content(self) -> None:
        if not self._is_installed:
            self._store.forwarding_cache.remove_keys([self._cache_key])
            _delete_staged_file(self._path)


class WholeFile(NamedTuple):
    file: FileKey
    content: Buffer
    urgency: Urgency = Urgency.FRESH
    is_direct: bool = True
    """Whether a large write bypasses the page cache."""
    is_forwarded: bool = True
    """Whether the content stays in memory for the next hop."""


class WholeFileWriter:
    def __init__(self, store: ChunkStore) -> None:
        self._store = store

    def write_files(self, whole_files: Sequence[WholeFile]) -> list[PolarisError | None]:
        """Store uploads as one batch. Returns the error of each, or None if it is durable."""
        errors: dict[int, PolarisError] = {}
        unwritten = dict(enumerate(whole_files))
        indexed_files: set[FileKey] = set()
        with contextlib.suppress(RetryableError):  # The installation then returns it for each file.
            indexed_files = self._store.index.find_indexed_names([item.file for item in whole_files])
        for index, item in enumerate(whole_files) if indexed_files else ():
            try:
                if item.file in indexed_files and self._store.is_indexed_and_held(item.file):
                    del unwritten[index]
                    _check_digest(item.file, len(item.content), blake3(item.content).digest())
            except (OSError, RetryableError, CorruptDataError) as error:
                unwritten.pop(index, None)
                errors[index] = _convert_error(error, item.file)
        errors |= self._write_batch(unwritten, is_copy=False)
        return [errors.get(index) for index in range(len(whole_files))]

    def write_chunks(self, writes: Sequence[ChunkWrite], is_copy: bool = False) -> list[FileCustody]:
        """Store chunks that are whole files. A known or failed file takes the path of partial chunks."""
        store = self._store
        indexed_files = store.index.find_indexed_names([chunk.file for chunk, _ in writes])
        whole_files = {
            index: WholeFile(
                chunk.file,
                data.payload,
                chunk.urgency,
                chunk.file.size >= MIN_DIRECT_BYTES and not store.is_read_by_workers(chunk),
                store.is_forwarding and chunk.forwarding is not None,
            )
            for index, (chunk, data) in enumerate(writes)
            if not (chunk.file in indexed_files or store.partials.may_exist(chunk.file))
        }
        errors = self._write_batch(whole_files, is_copy=is_copy)
        return [
            FileCustody(chunk.file, chunk.file.all_blocks)
            if index in whole_files and index not in errors
            else store.write_chunks([(chunk, data)], is_copy)[0]
            for index, (chunk, data) in enumerate(writes)
        ]

    def _write_batch(self, whole_files: dict[int, WholeFile], *, is_copy: bool) -> dict[int, PolarisError]:
        """Return the errors, by the keys of `whole_files`. One unusable path does not fail the others."""
        store, indexes = self._store, list(whole_files)
        staged: dict[int, VerifiedFile] = {}
        descriptors: list[int] = []
        installed_paths: set[str] = set()
        batch_error = None
        with store.space.admit_files((item.file, item.urgency) for item in whole_files.values()) as refusals:
            errors: dict[int, PolarisError] = {indexes[index]: error for index, error in refusals.items()}
            try:
                for index, item in whole_files.items():
                    try:
                        if index not in errors:
                            staged[index] = self._stage_file(item, descriptors)
                    except (OSError, CorruptDataError) as error:
                        errors[index] = _convert_error(error, item.file)
                for descriptor in descriptors[1:]:
                    # This starts writeback, so that the first sync's journal commit covers every file.
                    durable.drop_cached_pages(descriptor)
                for descriptor in descriptors:
                    durable.sync_file(descriptor)
                installed_paths = store.install_files(list(staged.values()))
            except (OSError, RetryableError) as error:
                batch_error = error
            finally:
                for descriptor in descriptors:
                    os.close(descriptor)
                for verified in staged.values():
                    if verified.source not in installed_paths:
                        _delete_staged_file(verified.source)
        if batch_error is None:
            installed = [
                (whole_files[i], item) for i, item in staged.items() if item.source in installed_paths
            ]
            self._record_installed(installed, is_copy)
        elif len(staged) == 1:
            errors |= {index: _convert_error(batch_error, item.file) for index, item in staged.items()}
        else:
            for index in staged:
                errors |= self._write_batch({index: whole_files[index]}, is_copy=is_copy)
        return errors

    def _stage_file(self, item: WholeFile, descriptors: list[int]) -> VerifiedFile:
        """Check and write `item`, and add its open descriptor to `descriptors`."""
        if not self._store.unsynced.is_served(item.file, item.content):
            _check_digest(item.file, len(item.content), blake3(item.content).digest())
        descriptor = create_file(path := _create_staging_path(self._store))
        try:
            write_payload(descriptor, item.content, 0, is_direct=item.is_direct)
        except OSError:
            _delete_staged_file(path)
            os.close(descriptor)
            raise
        descriptors.append(descriptor)
        return VerifiedFile(item.file, path, compute_block_digests(item.content))

    def _record_installed(self, installed: list[tuple[WholeFile, VerifiedFile]], is_copy: bool) -> None:
        self._store.counters.add_written_bytes(sum(item.file.size for item, _ in installed), is_copy=is_copy)
        if contents := {
            item.file: ChunkData(verified.block_digests, item.content)
            for item, verified in installed
            if item.is_forwarded and not self._store.unsynced.is_served(item.file, item.content)
        }:
            self._store.forwarding_cache.add_files(contents)


def _convert_error(error: OSError | PolarisError, file: FileKey) -> PolarisError:
    return durable.convert_os_error(error, file) if isinstance(error, OSError) else error
