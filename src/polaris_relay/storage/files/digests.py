"""File and block digests."""

import os
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey
from polaris_relay.protocol.block_digests import (
    Buffer,
    compute_block_digests,
    get_digest_slice,
    has_valid_blocks,
)
from polaris_relay.protocol.custody_messages import Chunk, ChunkData
from polaris_relay.runtime.durable import drop_cached_pages, open_descriptor
from polaris_relay.storage.files.direct_io import MIN_DIRECT_BYTES, read_payload

READ_BYTES = 64 * BLOCK_BYTES


def is_chunk_valid(chunk: Chunk, data: ChunkData) -> bool:
    return len(data.payload) == chunk.size and has_valid_blocks(data)


class FileDigests(NamedTuple):
    size: int
    digest: bytes
    block_digests: bytes

    def matches_file(self, file: FileKey) -> bool:
        return (self.size, self.digest) == (file.size, file.digest)


class FileHasher:
    """Computes FileDigests from consecutive parts of any size."""

    def __init__(self) -> None:
        self.size = 0
        self._hasher = blake3()
        self._block_digests = bytearray()
        self._incomplete_block = self._last_digest = b""

    def add_part(self, part: Buffer) -> None:
        self.size += len(part)
        self._hasher.update(part)
        view = memoryview(self._incomplete_block + part if self._incomplete_block else part)
        if whole_bytes := len(view) - len(view) % BLOCK_BYTES:
            self._block_digests += compute_block_digests(view[:whole_bytes])
        self._incomplete_block, self._last_digest = bytes(view[whole_bytes:]), b""

    def get_block_digests(self, start_block: int) -> bytes:
        """Return the digests of the blocks from `start_block` on. The last block may be incomplete."""
        digests = bytes(self._block_digests[get_digest_slice(start_block, start_block).start :])
        if self._incomplete_block or not self.size:
            self._last_digest = self._last_digest or compute_block_digests(self._incomplete_block)
            digests += self._last_digest
        return digests

    def get_digests(self) -> FileDigests:
        return FileDigests(self.size, self._hasher.digest(), self.get_block_digests(0))


def hash_file(path: Path | str, *, from_device: bool) -> FileDigests:
    hasher = FileHasher()
    with open_descriptor(path) as descriptor:
        if from_device:
            drop_cached_pages(descriptor)
        size = os.fstat(descriptor).st_size
        read_bytes = min(size, READ_BYTES)  # A direct read pins every page of its buffer.
        while hasher.size < size and (
            part := read_payload(descriptor, read_bytes, hasher.size, is_direct=from_device)
        ):
            hasher.add_part(part)
    return hasher.get_digests()


def read_chunk_data(descriptor: int, chunk: Chunk, block_digests: Buffer) -> ChunkData | None:
    """Read `chunk` from a file whose blocks have `block_digests`. Returns None if the file is too short."""
    # A requested file may have just been hashed through the page cache, whereas a pushed one bypassed it.
    is_direct = chunk.forwarding is not None and chunk.size >= MIN_DIRECT_BYTES
    payload = read_payload(descriptor, chunk.size, chunk.offset, is_direct=is_direct)
    digests = bytes(block_digests[get_digest_slice(chunk.start_block, chunk.stop_block)])
    return ChunkData(digests, payload) if len(payload) == chunk.size else None
