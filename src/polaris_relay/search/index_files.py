"""One Parquet file of the search index: the alerts of a set of batches, sorted by HEALPix cell.

Every page has a checksum, and the file's name is the checksum of its footer, so a damaged file gives an error
and never a wrong result.
"""

import contextlib
import os
import secrets
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from blake3 import blake3
from numpy.typing import NDArray

from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.runtime.durable import TEMPORARY_SUFFIX, open_descriptor, sync_directory, sync_file
from polaris_relay.search.tables import CELL, READOUT_TIME

SUFFIX = ".parquet"
ROW_GROUP_SIZE = 16_384
_SUMMARY_KEY = b"polaris-relay search index v3"
"""A file of another version is deleted, and its batches are indexed again."""
_TRAILER_BYTES = 8
"""A Parquet file ends with the length of its footer and a signature."""


class OutdatedIndexError(CorruptDataError):
    """Another release has written the file."""


class _Summary(msgspec.Struct, array_like=True):
    sequences: SequenceSet
    bounds: list[tuple[int, int, float, float]]
    """For each row group, the first and last cell, and the earliest and latest readout time."""


@contextlib.contextmanager
def detect_corruption(path: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError, LookupError, pa.ArrowException, msgspec.DecodeError) as error:
        raise CorruptDataError(f"unreadable index file {path.name}: {error}") from error


def _compute_name(path: Path) -> str:
    with path.open("rb") as stream:
        stream.seek(-_TRAILER_BYTES, os.SEEK_END)
        footer_bytes = int.from_bytes(stream.read(4), "little")
        stream.seek(-_TRAILER_BYTES - footer_bytes, os.SEEK_END)
        return blake3(stream.read()).hexdigest(16) + SUFFIX


class IndexFile:
    """What a search needs to know of a file before it opens it. Raises CorruptDataError."""

    def __init__(self, path: Path) -> None:
        self.path = path
        with detect_corruption(path):
            if _compute_name(path) != path.name:
                raise ValueError("the footer does not match its checksum")
            metadata = pq.read_metadata(path)
            if _SUMMARY_KEY not in metadata.metadata:
                raise OutdatedIndexError(f"index file {path.name} of another release")
            summary = msgspec.json.decode(metadata.metadata[_SUMMARY_KEY], type=_Summary)
            self.schema = metadata.schema.to_arrow_schema().remove_metadata()
            self.size_bytes = path.stat().st_size
        self.row_count: int = metadata.num_rows
        self.sequences = summary.sequences
        columns: Iterator[NDArray[Any]] = (
            np.array([bounds[index] for bounds in summary.bounds], dtype)
            for index, dtype in enumerate((np.int64, np.int64, np.float64, np.float64))
        )
        self.first_cells, self.last_cells, self.earliest_times, self.latest_times = columns

    def open_reader(self, *, keeps_dictionaries: bool) -> pq.ParquetFile:
        names = [field.name for field in self.schema if keeps_dictionaries and field.type == pa.string()]
        with detect_corruption(self.path):
            return pq.ParquetFile(
                self.path, read_dictionary=names, page_checksum_verification=True, pre_buffer=False
            )


def write_index_file(
    directory: Path, schema: pa.Schema, sequences: SequenceSet, row_groups: Iterable[pa.RecordBatch]
) -> IndexFile:
    """Write the sorted `row_groups` durably. They hold every alert of the batches `sequences`."""
    temporary_path = directory / f".{secrets.token_hex(8)}{TEMPORARY_SUFFIX}"
    summary = _Summary(sequences, [])
    repetitive_names = [field.name for field in schema if field.type == pa.string()]
    try:
        with pq.ParquetWriter(
            temporary_path,
            schema,
            compression="lz4",
            use_dictionary=[*repetitive_names, READOUT_TIME, "midpointMjdTai"],
            column_encoding={CELL: "DELTA_BINARY_PACKED"} | dict.fromkeys(("ra", "dec"), "BYTE_STREAM_SPLIT"),
            write_statistics=[CELL, READOUT_TIME],
            write_page_checksum=True,
            store_schema=False,
        ) as writer:
            for rows in row_groups:
                writer.write_batch(rows, len(rows))
                cells, times = rows[CELL].to_numpy(), rows[READOUT_TIME].to_numpy()
                summary.bounds.append((int(cells[0]), int(cells[-1]), float(times.min()), float(times.max())))
            writer.add_key_value_metadata({_SUMMARY_KEY: msgspec.json.encode(summary)})
        with open_descriptor(temporary_path) as descriptor:
            sync_file(descriptor)
        path = temporary_path.rename(directory / _compute_name(temporary_path))
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(directory)
    return IndexFile(path)
