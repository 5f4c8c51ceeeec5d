"""The digests of a file's blocks, which find accidental damage in a chunk or in a partial file.

A block digest is XXH3-128, which takes a fifth of the time of BLAKE3 and keeps the interpreter lock. Only
the file's BLAKE3 digest identifies content. Release 0.3.0 used the first 16 bytes of a block's BLAKE3
digest, so the partial files that it stored have that kind.
"""

from blake3 import blake3
from xxhash import xxh3_128_digest

from polaris_relay.model.identifiers import BLOCK_BYTES, BLOCK_DIGEST_BYTES
from polaris_relay.protocol.custody_messages import ChunkData

Buffer = bytes | bytearray | memoryview


def compute_block_digests(payload: Buffer) -> bytes:
    """Return the concatenated digests of the blocks of `payload`. An empty payload is one empty block."""
    if len(payload) <= BLOCK_BYTES:
        return xxh3_128_digest(payload)
    return b"".join(map(xxh3_128_digest, _split_blocks(payload)))


def get_digest_slice(start_block: int, stop_block: int) -> slice:
    return slice(start_block * BLOCK_DIGEST_BYTES, stop_block * BLOCK_DIGEST_BYTES)


def has_valid_blocks(data: ChunkData) -> bool:
    """Return whether each block has its digest, of either kind."""
    if compute_block_digests(data.payload) == data.block_digests:
        return True
    blocks = _split_blocks(data.payload)
    return len(data.block_digests) == len(blocks) * BLOCK_DIGEST_BYTES and all(
        data.block_digests[get_digest_slice(index, index + 1)]
        in (_compute_blake3_digest(block), xxh3_128_digest(block))
        for index, block in enumerate(blocks)
    )


def _split_blocks(payload: Buffer) -> list[memoryview]:
    view = memoryview(payload)
    return [view[start : start + BLOCK_BYTES] for start in range(0, max(len(view), 1), BLOCK_BYTES)]


def _compute_blake3_digest(block: memoryview) -> bytes:
    return blake3(block).digest(BLOCK_DIGEST_BYTES)
