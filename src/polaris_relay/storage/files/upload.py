"""One attempt to ingest a file. Its temporary name is unique, so its clean-up cannot affect a retry."""

import contextlib
import functools
import secrets
from pathlib import Path

from polaris_relay.model import durable
from polaris_relay.model.block_digests import Buffer
from polaris_relay.model.custody_messages import ChunkData, Urgency
from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey
from polaris_relay.storage.files.chunk_store import ChunkStore
from polaris_relay.storage.files.digests import FileHasher
from polaris_relay.storage.files.direct_io import write_payload
from polaris_relay.storage.files.layout import create_file


class Upload:
    """Methods block, and only one may run at a time."""

    def __init__(self, store: ChunkStore, file: FileKey) -> None:
        self._store = store
        self._file = file
        self._hasher = FileHasher()
        self._descriptor: int | None = None
        """Stays None if the store already holds the file: the body is then only checked."""
        self._resources = contextlib.ExitStack()
        self._resources.callback(store.forwarding_cache.remove_keys, [self])

    @functools.cached_property
    def _path(self) -> Path:
        """Created on first use, in a thread: `token_hex` would make the event loop release the GIL."""
        return self._store.layout.partial_directory / f"{secrets.token_hex(16)}{durable.TEMPORARY_SUFFIX}"

    def finish_file(self, last_part: Buffer) -> None:
        """Append `last_part`, check the digest and make the file durable under its final name."""
        with self._resources:
            self.write_part(last_part)
            actual = self._hasher.get_digests()
            if not actual.matches_file(self._file):
                raise CorruptDataError(
                    f"checksum mismatch: file={self._file} expected={self._file.digest.hex()} "
                    f"actual={actual.digest.hex()} expected_size={self._file.size} actual_size={actual.size}"
                )
            if self._descriptor is not None:
                durable.sync_file(self._descriptor)
                self._store.install_upload(self._file, self._path, actual.block_digests)
                self._store.forwarding_cache.rename_key(self, self._file)

    def close(self) -> None:
        self._resources.close()

    def write_part(self, part: Buffer) -> None:
        offset = self._hasher.size
        if offset == 0 and self._descriptor is None and self._store.is_upload_needed(self._file):
            self._descriptor = self._create_file()
        self._hasher.add_part(part)
        if self._descriptor is None:
            return
        write_payload(self._descriptor, part, offset, is_direct=True)
        if offset % BLOCK_BYTES == 0 and (
            len(part) % BLOCK_BYTES == 0 or self._hasher.size == self._file.size
        ):
            data = ChunkData(self._hasher.get_block_digests(offset // BLOCK_BYTES), part)
            self._store.forwarding_cache.add_chunk(self, offset // BLOCK_BYTES, data)

    def _create_file(self) -> int:
        self._resources.enter_context(self._store.space.admit_file(self._file, Urgency.FRESH))
        self._resources.callback(self._path.unlink, missing_ok=True)
        return self._resources.enter_context(create_file(self._path))
