"""Stores a batch of small files, which share their writeback and one sync of each directory.

Invariants:
- A file is reported only after the syncs of its content and its name, and its lock is held until then.
- Locks are acquired without waiting, so holding several cannot deadlock.
- A file that is locked, known or invalid, or whose name is taken, takes the single-file path, as does
  the whole batch after an error.
"""

import contextlib
import logging
from collections.abc import Sequence

from blake3 import blake3

from polaris_relay.model import durable
from polaris_relay.model.block_digests import Buffer, compute_block_digests
from polaris_relay.model.custody_messages import Chunk, ChunkData, FileCustody, Urgency
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import FileKey
from polaris_relay.storage.files.chunk_store import ChunkStore
from polaris_relay.storage.files.complete_files import StagedFile
from polaris_relay.storage.files.digests import is_chunk_valid
from polaris_relay.storage.files.layout import create_file
from polaris_relay.storage.files.partial_file import ChunkWrite

logger = logging.getLogger(__name__)


class SmallFileWriter:
    def __init__(self, store: ChunkStore) -> None:
        self._store = store

    def write_files(self, writes: Sequence[ChunkWrite]) -> list[FileCustody]:
        """Each of `writes` is a whole file."""
        stored_indexes = self._try_batch(writes, is_upload=False)
        return [
            FileCustody(chunk.file, chunk.blocks)
            if index in stored_indexes
            else self._store.write_chunks([(chunk, data)])[0]
            for index, (chunk, data) in enumerate(writes)
        ]

    def write_uploads(self, uploads: Sequence[tuple[FileKey, Buffer]]) -> list[bool]:
        """Return whether each file was stored from its content. The caller gives the others an `Upload`."""
        writes = [
            (
                Chunk(file, 0, file.block_count, Urgency.FRESH, 0.0),
                ChunkData(compute_block_digests(content), content),
            )
            for file, content in uploads
        ]
        stored_indexes = self._try_batch(writes, is_upload=True)
        return [index in stored_indexes for index in range(len(uploads))]

    def _try_batch(self, writes: Sequence[ChunkWrite], *, is_upload: bool) -> set[int]:
        """Return the indexes of the `writes` that were stored."""
        try:
            return self._write_batch(writes, is_upload=is_upload)
        except (OSError, RetryableError) as error:
            logger.debug("storing files one by one: file_count=%d: %s", len(writes), error)
            return set()

    def _write_batch(self, writes: Sequence[ChunkWrite], *, is_upload: bool) -> set[int]:
        store, staged_files, descriptors = self._store, [], []
        staged_writes: dict[int, ChunkWrite] = {}
        available_bytes = store.space.measure_available_bytes()
        with contextlib.ExitStack() as resources, contextlib.ExitStack() as rollback:
            for index, (chunk, data) in enumerate(writes):
                if not self._reserve_file(chunk, data, resources):
                    continue
                resources.enter_context(store.space.admit_file(chunk.file, chunk.urgency, available_bytes))
                path = store.layout.get_partial_path(chunk.file, is_temporary=is_upload)
                descriptor = resources.enter_context(create_file(path))
                rollback.callback(path.unlink, missing_ok=True)
                durable.write_at_offset(descriptor, data.payload, 0)
                if len(writes) > 1:
                    # This starts writeback, so that the first sync's journal commit covers every file.
                    durable.drop_cached_pages(descriptor)
                descriptors.append(descriptor)
                staged_writes[index] = chunk, data
                staged_files.append(StagedFile(chunk.file, path, data.block_digests))
            for descriptor in descriptors:
                durable.sync_file(descriptor)
            store.complete.install_files(staged_files)
            rollback.pop_all()
            for chunk, data in staged_writes.values():
                if is_upload:
                    store.forwarding_cache.add_chunk(chunk.file, 0, data)
                else:
                    store.cache_whole_file(chunk, data)
        store.counters.increment("stored_bytes", sum(staged.file.size for staged in staged_files))
        return set(staged_writes)

    def _reserve_file(self, chunk: Chunk, data: ChunkData, resources: contextlib.ExitStack) -> bool:
        """Return whether the file is valid and new. `resources` then holds its lock."""
        store, file = self._store, chunk.file
        lock = store.locks.get_lock(file)
        is_valid = is_chunk_valid(chunk, data) and blake3(data.payload).digest() == file.digest
        if not (is_valid and lock.acquire(blocking=False)):
            return False
        resources.push(lock)
        return not (
            store.partials.get_loaded(file)
            or store.complete.get_indexed_path(file)
            or store.complete.find_primary_content(file)
        )
