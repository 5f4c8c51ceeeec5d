"""Damages stored files. Bit rot never takes the last intact copy, which no system could repair."""

import contextlib
import os
import random
from pathlib import Path

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.runtime.durable import open_descriptor
from polaris_relay.storage.batch_files import (
    get_batch_path,
    get_segment_path,
    list_segment_numbers,
    scan_segment,
)
from polaris_relay.testbed.audit.copies import BATCH_PATTERN, CopyInspector, read_batch

_SECTOR_BYTES = 512
_CORRUPT_SECTOR_COUNT = 8


def flip_bit(path: Path, rng: random.Random, offsets: range | None = None) -> bool:
    """Invert one bit and keep the modification time. Returns False if `path` does not exist."""
    with contextlib.suppress(FileNotFoundError), open_descriptor(path, os.O_RDWR) as descriptor:
        status = os.fstat(descriptor)
        offset = rng.choice(offsets or range(status.st_size))
        os.pwrite(descriptor, bytes([os.pread(descriptor, 1, offset)[0] ^ 1 << rng.randrange(8)]), offset)
        os.utime(descriptor, ns=(status.st_atime_ns, status.st_mtime_ns))
        return True
    return False


def corrupt_database(path: Path, rng: random.Random) -> None:
    """Overwrite random sectors of a store and of its write-ahead log, apart from preallocated zeros."""
    for file_path in (path, Path(f"{path}-wal")):
        with contextlib.suppress(FileNotFoundError), open_descriptor(file_path, os.O_RDWR) as descriptor:
            offsets = range(0, len(file_path.read_bytes().rstrip(b"\0")), _SECTOR_BYTES)
            for offset in rng.sample(offsets, min(_CORRUPT_SECTOR_COUNT, len(offsets))):
                os.pwrite(descriptor, rng.randbytes(_SECTOR_BYTES), offset)


def delete_database(path: Path) -> None:
    for suffix in ("", "-wal", "-shm"):
        Path(f"{path}{suffix}").unlink(missing_ok=True)


def corrupt_object_file(
    inspector: CopyInspector, relay: str, kind: ObjectKind, other_sites: list[str], rng: random.Random
) -> Path | None:
    """Damage a file of `relay` that one of `other_sites` has intact, and return its path.

    Half of the calls take the newest such file, which the next hop may not have yet.
    """
    keys = [key for key in reversed(inspector.originals) if key.kind is kind]
    if rng.random() < 0.5:
        rng.shuffle(keys)
    for key in keys:
        original = rng.choice(inspector.originals[key])
        path = inspector.get_copy_path(relay, key, original)
        if path.exists() and any(inspector.has_copy(other, key, original) for other in other_sites):
            inspector.record_bit_rot(relay, key, original)
            if flip_bit(path, rng):
                return path
    return None


def _locate_batches(directory: Path) -> dict[SequenceNumber, tuple[Path, range | None]]:
    """Return the path of each intact batch and, in a segment, its byte offsets."""
    locations: dict[SequenceNumber, tuple[Path, range | None]] = {}
    for batch in filter(None, map(read_batch, directory.glob(BATCH_PATTERN))):
        locations[batch.manifest.sequence] = get_batch_path(directory, batch.manifest.sequence), None
    for number in list_segment_numbers(directory):
        with contextlib.suppress(FileNotFoundError):
            for batch, (_, offset, size_bytes) in scan_segment(directory, number):
                offsets = range(offset, offset + size_bytes)
                locations[batch.manifest.sequence] = get_segment_path(directory, number), offsets
    return locations


def corrupt_batch_file(
    config: ClusterConfig, node_name: str, other_sites: list[str], rng: random.Random
) -> Path | None:
    """Damage a batch of `node_name` that a ledger of one of `other_sites` has intact."""
    directory = Path(config.nodes[node_name].data_directory)
    other_ledgers = [ledger for site in other_sites for ledger in config.list_ledgers(site)]
    other_directories = [Path(config.nodes[ledger].data_directory) for ledger in other_ledgers]
    locations = _locate_batches(directory)
    sequences = sorted(locations.keys() & set().union(*map(_locate_batches, other_directories)))
    rng.shuffle(sequences)
    for path, offsets in map(locations.__getitem__, sequences):
        if flip_bit(path, rng, offsets):
            return path
    return None
