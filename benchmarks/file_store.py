"""Times a burst of chunks into one FileStore, with checksums and syncs, and checks every stored file.

Example: python benchmarks/file_store.py --file-count 24 --file-kb 32000 --chunk-kb 64 256 1024 4096
"""

import argparse
import asyncio
import os
import resource
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import uvloop
from blake3 import blake3
from cpu_time import read_cpu_time

from polaris_relay.model.identifiers import BLOCK_BYTES, FileKey, ObjectKey, ObjectKind
from polaris_relay.protocol.block_digests import compute_block_digests
from polaris_relay.protocol.custody_messages import Chunk, ChunkData, Urgency
from polaris_relay.runtime.buffers import allocate_buffer
from polaris_relay.storage.file_store import FileStore

CONCURRENT_CHUNKS = 32


def create_chunks(file_count: int, file_bytes: int, chunk_bytes: int) -> list[tuple[Chunk, ChunkData]]:
    """Return the chunks of files that repeat one random payload, so that any size fits in memory."""
    payload = allocate_buffer(chunk_bytes)
    payload[:] = os.urandom(chunk_bytes)
    sizes = {offset: min(chunk_bytes, file_bytes - offset) for offset in range(0, file_bytes, chunk_bytes)}
    data = {
        size: ChunkData(compute_block_digests(payload[:size]), payload[:size]) for size in set(sizes.values())
    }
    hasher = blake3()
    for size in sizes.values():
        hasher.update(data[size].payload)
    object_key = ObjectKey(ObjectKind.IMAGE, "image")
    files = [FileKey(object_key, f"{index}.fits", file_bytes, hasher.digest()) for index in range(file_count)]
    return [
        (Chunk(file, offset // BLOCK_BYTES, -(-(offset + size) // BLOCK_BYTES), Urgency.FRESH, 0), data[size])
        for file in files
        for offset, size in sizes.items()
    ]


async def write_chunks(store: FileStore, pending: Iterator[tuple[Chunk, ChunkData]]) -> None:
    for chunk, data in pending:
        custody = await store.write_chunk(chunk, data)
        assert custody.is_durable and custody.refusal is None, custody


async def measure_burst(directory: Path, chunks: list[tuple[Chunk, ChunkData]]) -> tuple[float, float]:
    """Return the elapsed time, and the CPU time, until every file is durable."""
    async with await FileStore.open(directory) as store:
        pending = iter(chunks)
        start_time, start_cpu_s = time.perf_counter(), read_cpu_time(os.getpid())
        await asyncio.gather(*(write_chunks(store, pending) for _ in range(CONCURRENT_CHUNKS)))
        result = time.perf_counter() - start_time, read_cpu_time(os.getpid()) - start_cpu_s
        assert all(await asyncio.gather(*map(store.verify_file, {chunk.file for chunk, _ in chunks})))
        assert store.counters["stored_files"] == len({chunk.file for chunk, _ in chunks})
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="where to create the temporary store")
    parser.add_argument("--file-count", type=int, default=189)
    parser.add_argument("--file-kb", type=int, default=320, help="in units of 1,000 bytes")
    parser.add_argument(
        "--chunk-kb", type=int, nargs="+", default=[64, 128, 320], help="KiB, multiples of 64"
    )
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    total_mb = arguments.file_count * arguments.file_kb / 1000
    for _ in range(arguments.repeats):
        for chunk_kb in arguments.chunk_kb:
            chunks = create_chunks(arguments.file_count, arguments.file_kb * 1000, chunk_kb * 1024)
            with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
                elapsed_s, cpu_s = uvloop.run(measure_burst(Path(directory), chunks))
            print(f"{chunk_kb=} {elapsed_s=:.3f} {cpu_s=:.2f} mb_per_s={total_mb / elapsed_s:.0f}")
    peak_rss_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
    print(f"{peak_rss_mib=} load_average={os.getloadavg()[0]:.1f}")


if __name__ == "__main__":
    main()
