"""Sample files, chunks and manifests for the storage tests."""

import os
import random
from collections.abc import AsyncIterator
from pathlib import Path

from blake3 import blake3

from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey, ObjectKey, ObjectKind
from polaris_relay.model.manifest import Exposure, FileEntry, ImageManifest
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.protocol.block_digests import compute_block_digests
from polaris_relay.protocol.custody_messages import Chunk, ChunkData, Urgency
from polaris_relay.storage.file_store import FileStore

IMAGE_KEY = ObjectKey(ObjectKind.IMAGE, "image-1")


class SampleFile:
    def __init__(
        self,
        name: str = "a.fits",
        size: int = 4 * BLOCK_BYTES - 100,
        seed: int = 0,
        object_key: ObjectKey = IMAGE_KEY,
    ) -> None:
        self.content = random.Random(f"{name}{seed}").randbytes(size)
        self.key = FileKey(object_key, name, size, blake3(self.content).digest())

    def create_chunk(
        self, start_block: int = 0, stop_block: int | None = None, urgency: Urgency = Urgency.BACKLOG
    ) -> tuple[Chunk, ChunkData]:
        chunk = Chunk(self.key, start_block, stop_block or self.key.block_count, urgency, 0.0)
        payload = self.content[chunk.offset : chunk.offset + chunk.size]
        return chunk, ChunkData(compute_block_digests(payload), payload)

    async def stream_content(self) -> AsyncIterator[bytes]:
        for offset in range(0, len(self.content), 100_000):
            yield self.content[offset : offset + 100_000]


def create_manifest(samples: list[SampleFile], counter: int = 0) -> ImageManifest:
    entries = tuple(FileEntry(sample.key, index) for index, sample in enumerate(samples))
    return ImageManifest(
        sequence=SequenceNumber(1, counter), object_key=IMAGE_KEY, exposure=Exposure(1.0), entries=entries
    )


async def store_image(store: FileStore, file_count: int = 3) -> tuple[list[SampleFile], ImageManifest]:
    """Store and confirm an image."""
    samples = [SampleFile(f"{index}.fits") for index in range(file_count)]
    for sample in samples:
        await store.write_chunk(*sample.create_chunk())
    manifest = create_manifest(samples)
    assert (await store.confirm_share(manifest, False, {})).held == list(range(file_count))
    assert manifest.sequence in store.claims.stored
    return samples, manifest


def list_claimed_indexes(store: FileStore, manifest: ImageManifest) -> list[int]:
    return list(store.claims.itemized.get(manifest.sequence, ()))


async def list_held_blocks(store: FileStore, sample: SampleFile) -> list[int]:
    (custody,) = await store.get_custody([sample.key], accepts_transit=False)
    return list(custody.blocks)


async def read_content(store: FileStore, sample: SampleFile) -> bytes | None:
    path = await store.get_path(sample.key)
    return path.read_bytes() if path else None


def flip_bit(path: Path, offset: int) -> None:
    """Corrupt one byte and keep the modification time, as a failing device does."""
    status = path.stat()
    with path.open("r+b") as stream:
        (value,) = os.pread(stream.fileno(), 1, offset)
        os.pwrite(stream.fileno(), bytes([value ^ 1]), offset)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
