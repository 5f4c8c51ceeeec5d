"""The stored bytes of committed batches: a file for each, or a shared segment for small ones.

A segment is an append-only file of entries. An entry is a marker, a size and the checksummed record that the
batch's own file would contain. A scan searches for the marker, so damage costs only the entries that it hits.
"""

import contextlib
import os
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from polaris_relay.model.batch import CommittedBatch
from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.records import decode_record
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.runtime import durable

MAX_SEGMENT_BYTES = 16 * 1024**2
_FILES_PER_DIRECTORY = 1000
_ENTRY_HEADER = struct.Struct("<8sI")
_MARKER = b"PLRBAT\x00\x01"
"""Ends with the format version."""


class SegmentLocation(NamedTuple):
    """The position of a record."""

    segment_number: int
    offset: int
    size_bytes: int


def get_batch_path(directory: Path, sequence: SequenceNumber) -> Path:
    group = f"{sequence.epoch:016x}-{sequence.counter // _FILES_PER_DIRECTORY}"
    return directory / "batches" / group / f"{sequence}.batch"


def get_segment_path(directory: Path, segment_number: int) -> Path:
    return directory / f"batches/segments/{segment_number:08}.segment"


def list_segment_numbers(directory: Path) -> list[int]:
    names = (path.stem for path in directory.glob("batches/segments/*.segment"))
    return sorted(map(int, filter(str.isdecimal, names)))


def read_batch_file(path: Path, *, from_device: bool = False) -> CommittedBatch:
    with path.open("rb") as stream:
        if from_device:
            durable.drop_cached_pages(stream.fileno())
        batch = decode_record(stream.read(), CommittedBatch)
    if str(batch.manifest.sequence) != path.stem:
        raise CorruptDataError(f"misnamed batch file: path={path} sequence={batch.manifest.sequence}")
    return batch


def scan_segment(directory: Path, segment_number: int) -> Iterator[tuple[CommittedBatch, SegmentLocation]]:
    """Yield the intact entries."""
    data, offset = get_segment_path(directory, segment_number).read_bytes(), 0
    while (marker_offset := data.find(_MARKER, offset)) >= 0:
        offset = marker_offset + len(_MARKER)
        with contextlib.suppress(struct.error, CorruptDataError):
            start = marker_offset + _ENTRY_HEADER.size
            _, size_bytes = _ENTRY_HEADER.unpack_from(data, marker_offset)
            batch = decode_record(data[start : start + size_bytes], CommittedBatch)
            offset = start + size_bytes
            yield batch, SegmentLocation(segment_number, start, size_bytes)


class BatchFileReader(contextlib.ExitStack):
    """Opens each segment once. With `from_device`, it also evicts that segment's cached pages once."""

    def __init__(self, directory: Path, *, from_device: bool = False) -> None:
        super().__init__()
        self._directory = directory
        self._from_device = from_device
        self._descriptors: dict[int, int] = {}

    def read_batch(self, sequence: SequenceNumber, location: SegmentLocation | None) -> CommittedBatch:
        """Raises OSError or CorruptDataError. Without `location`, the batch has its own file."""
        if location is None:
            return read_batch_file(get_batch_path(self._directory, sequence), from_device=self._from_device)
        number, offset, size_bytes = location
        if number not in self._descriptors:
            path = get_segment_path(self._directory, number)
            self._descriptors[number] = self.enter_context(durable.open_descriptor(path))
            if self._from_device:
                durable.drop_cached_pages(self._descriptors[number])
        batch = decode_record(os.pread(self._descriptors[number], size_bytes, offset), CommittedBatch)
        if batch.manifest.sequence != sequence:
            raise CorruptDataError(f"misplaced batch: {location} sequence={batch.manifest.sequence}")
        return batch


class SegmentWriter:
    """A process appends only to segments that it has created, and to none after a failed append."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._segment_number: int | None = None
        self._size_bytes = MAX_SEGMENT_BYTES

    def append_records(self, records: list[bytes]) -> list[SegmentLocation]:
        """Store `records` durably, or raise OSError."""
        if self._segment_number is None:
            self._segment_number = max(list_segment_numbers(self._directory), default=0)
        is_new = self._size_bytes >= MAX_SEGMENT_BYTES
        number, start = (self._segment_number + 1, 0) if is_new else (self._segment_number, self._size_bytes)
        data, locations = bytearray(), []
        for record in records:
            data += _ENTRY_HEADER.pack(_MARKER, len(record))
            locations.append(SegmentLocation(number, start + len(data), len(record)))
            data += record
        path, self._size_bytes = get_segment_path(self._directory, number), MAX_SEGMENT_BYTES
        if is_new:
            durable.write_atomically(path, bytes(data))
        else:
            with durable.open_descriptor(path, os.O_WRONLY) as descriptor:
                durable.write_at_offset(descriptor, data, start)
                durable.sync_file(descriptor)
        self._segment_number, self._size_bytes = number, start + len(data)
        return locations
