"""File and block digests."""

import os
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from polaris_relay.model.custody_messages import Chunk, ChunkData
from polaris_relay.model.durable import drop_cached_pages
from polaris_relay.model.identifiers import BLOCK_BYTES, BLOCK_DIGEST_BYTES, FileKey

Buffer = bytes | bytearray | memoryview

READ_BYTES = 32 * BLOCK_BYTES


def compute_block_digests(payload: Buffer) -> bytes:
    """Return the concatenated digests of the blocks of `payload`. An empty payload is one empty block."""
    view = memoryview(payload)
    offsets = range(0, max(len(view), 1), BLOCK_BYTES)
    return b"".join(blake3(view[start : start + BLOCK_BYTES]).digest(BLOCK_DIGEST_BYTES) for start in offsets)


def get_digest_slice(start_block: int, stop_block: int) -> slice:
    return slice(start_block * BLOCK_DIGEST_BYTES, stop_block * BLOCK_DIGEST_BYTES)


def is_chunk_valid(chunk: Chunk, data: ChunkData) -> bool:
    return len(data.payload) == chunk.size and compute_block_digests(data.payload) == data.block_digests


class FileDigests(NamedTuple):
    size: int
    digest: bytes
    block_digests: bytes

    def matches_file(self, file: FileKey) -> bool:
        return (self.size, self.digest) == (file.size, file.digest)


class FileHasher:
    """Computes FileDigests from consecutive parts of any size."""

    def __init__(self) -> None:
        self._size = 0
        self._hasher = blake3()
        self._block_digests = bytearray()
        self._incomplete_block = b""

    def add_part(self, part: Buffer) -> None:
        self._size += len(part)
        self._hasher.update(part)
        view = memoryview(self._incomplete_block + part if self._incomplete_block else part)
        if whole_bytes := len(view) - len(view) % BLOCK_BYTES:
            self._block_digests += compute_block_digests(view[:whole_bytes])
        self._incomplete_block = bytes(view[whole_bytes:])

    def get_digests(self) -> FileDigests:
        block_digests = bytes(self._block_digests)
        if self._incomplete_block or not self._size:
            block_digests += compute_block_digests(self._incomplete_block)
        return FileDigests(self._size, self._hasher.digest(), block_digests)


def hash_file(path: Path, *, from_device: bool) -> FileDigests:
    hasher = FileHasher()
    with path.open("rb") as stream:
        if from_device:
            drop_cached_pages(stream.fileno())
        while part := stream.read(READ_BYTES):
            hasher.add_part(part)
    return hasher.get_digests()


def read_chunk_data(descriptor: int, chunk: Chunk, block_digests: Buffer) -> ChunkData | None:
    """Read `chunk` from a file whose blocks have `block_digests`. Returns None if the file is too short."""
    payload = os.pread(descriptor, chunk.size, chunk.offset)
    digests = bytes(block_digests[get_digest_slice(chunk.start_block, chunk.stop_block)])
    return ChunkData(digests, payload) if len(payload) == chunk.size else None
