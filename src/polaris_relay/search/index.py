"""The search index of a gateway: Parquet files that are derived from its batches, and merged as they grow.

Invariants:
- Each batch is in at most one of `files`. A search reads the other batches from the batch store, so the
  index changes only the speed of a search, and any of its files can be deleted.
- A file replaces its sources only when it is durable. After a crash, the next start deletes the sources.
- A replaced file stays on disk until no search refers to it.
"""

import contextlib
import itertools
import logging
import math
import shutil
import threading
import weakref
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import duckdb
import pyarrow as pa

from polaris_relay.model.errors import CorruptDataError, RetryableError, StorageFullError
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.runtime.durable import create_directory
from polaris_relay.search.index_files import (
    ROW_GROUP_SIZE,
    SUFFIX,
    IndexFile,
    OutdatedIndexError,
    detect_corruption,
    write_index_file,
)
from polaris_relay.search.tables import CELL, DecodedBatch, create_table
from polaris_relay.storage.readers import BatchSeriesReader

logger = logging.getLogger(__name__)

DIRECTORY_NAME = "search-index"
MIN_BATCHES_PER_FILE = 8
"""Fewer batches stay outside the index. A search converts each in about 5 ms."""
_MAX_BATCHES_PER_FILE = 1024
_MAX_NEW_FILE_BYTES = 128 * 1024**2
"""The size in memory of the alerts from which a new file is sorted."""
_ROW_BYTES = 140
"""In memory, without extra fields."""
_MERGE_FACTOR = 8
_FINAL_ROW_COUNT = 4 * 1024**2
"""A file with this many rows is not merged again, so none has more than _MERGE_FACTOR times as many."""
_MERGE_MEMORY_LIMIT = "512MiB"
_MIN_FREE_BYTES = 1024**3
"""Left to the batch store."""
_MERGE_SPACE_FACTOR = 4
"""The output of a merge and the uncompressed runs of its sort, as a multiple of the input."""


class AlertIndex:
    """One thread at a time calls `load_files` and `update_files`. The rest is thread-safe."""

    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        self._directory = data_directory / DIRECTORY_NAME
        self._spill_directory = self._directory / "sort"
        self._lock = threading.Lock()
        self._unreadable = EMPTY_SEQUENCES
        self.files: tuple[IndexFile, ...] = ()

    def load_files(self) -> None:
        shutil.rmtree(self._spill_directory, ignore_errors=True)
        files, indexed = [], EMPTY_SEQUENCES
        for path in self._directory.glob("*"):
            try:
                files.append(IndexFile(path))
            except CorruptDataError as error:
                is_expected = path.suffix != SUFFIX or isinstance(error, OutdatedIndexError)
                logger.log(logging.INFO if is_expected else logging.ERROR, "deleting %s", str(error))
                path.unlink()
        for file in sorted(files, key=lambda file: -len(file.sequences)):
            if file.sequences & indexed:
                file.path.unlink()
            else:
                indexed |= file.sequences
                self.files += (file,)

    def discard_file(self, file: IndexFile, error: CorruptDataError) -> None:
        """Its batches are searched in the batch store until they are indexed again."""
        with self._lock:
            if file in self.files:
                logger.error("deleting %s", str(error))
                file.path.unlink(missing_ok=True)
                self.files = tuple(other for other in self.files if other is not file)

    @contextlib.contextmanager
    def discard_if_corrupt(self, file: IndexFile) -> Iterator[None]:
        try:
            yield
        except CorruptDataError as error:
            self.discard_file(file, error)
            raise

    def read_batch(self, sequence: SequenceNumber) -> DecodedBatch:
        with BatchSeriesReader(self._data_directory) as reader:
            return self._decode_batch(reader, sequence)

    def _decode_batch(self, reader: BatchSeriesReader, sequence: SequenceNumber) -> DecodedBatch:
        try:
            return DecodedBatch(reader.load_batch(sequence))
        except RetryableError:
            with self._lock:
                self._unreadable = self._unreadable.with_number(sequence)
            raise

    def take_unreadable(self) -> SequenceSet:
        """Return the batches whose files have failed since the last call. Indexing tries them again."""
        with self._lock:
            sequences, self._unreadable = self._unreadable, EMPTY_SEQUENCES
        return sequences

    def update_files(self, stored: SequenceSet) -> bool:
        """Merge files, or index the newest of the batches `stored` that no file has. Return False if idle."""
        for file in self.files:
            if not file.path.exists():
                self.discard_file(file, CorruptDataError(f"missing index file {file.path.name}"))
        if sources := self._find_merge_sources():
            self._merge_files(sources)
            return True
        pending = stored - join_sequences([file.sequences for file in self.files])
        if len(readable := pending - self._unreadable) < MIN_BATCHES_PER_FILE:
            return False
        self._add_batches(list(itertools.islice(reversed(readable), _MAX_BATCHES_PER_FILE)))
        return True

    def check_free_space(self, required_bytes: int) -> None:
        if shutil.disk_usage(self._data_directory).free < _MIN_FREE_BYTES + required_bytes:
            raise StorageFullError(f"the disk has less than {_MIN_FREE_BYTES + required_bytes} free bytes")

    def _prepare_directory(self, required_bytes: int) -> None:
        self.check_free_space(required_bytes)
        create_directory(self._directory)

    def _replace_files(self, sources: list[IndexFile], file: IndexFile) -> None:
        with self._lock:
            self.files = (*(other for other in self.files if other not in sources), file)
        for source in sources:
            weakref.finalize(source, source.path.unlink, missing_ok=True)

    def _add_batches(self, sequences: list[SequenceNumber]) -> None:
        self._prepare_directory(0)
        groups: defaultdict[tuple[object, ...], list[DecodedBatch]] = defaultdict(list)
        size_bytes = 0
        with BatchSeriesReader(self._data_directory) as reader:
            for sequence in sequences:
                try:
                    part = self._decode_batch(reader, sequence)
                except RetryableError as error:
                    logger.warning("not indexed yet: %s", error)
                    continue
                groups[tuple((name, array.type) for name, array in part.extras.items())].append(part)
                size_bytes += _ROW_BYTES * (part.batch.alert_count + len(part.batch.results))
                if (
                    size_bytes := size_bytes + sum(a.nbytes for a in part.extras.values())
                ) >= _MAX_NEW_FILE_BYTES:
                    break
        for parts in groups.values():
            rows = create_table(parts).combine_chunks().sort_by(CELL)
            indexed = SequenceSet.from_numbers(part.manifest.sequence for part in parts)
            self._replace_files(
                [], write_index_file(self._directory, rows.schema, indexed, rows.to_batches(ROW_GROUP_SIZE))
            )

    def _find_merge_sources(self) -> list[IndexFile]:
        """Return _MERGE_FACTOR files of one schema and similar size, which are adjacent in time."""
        tiers = defaultdict(list)
        for file in self.files:
            if file.row_count < _FINAL_ROW_COUNT:
                tier = int(math.log(_FINAL_ROW_COUNT / max(file.row_count, ROW_GROUP_SIZE), _MERGE_FACTOR))
                tiers[file.schema, tier].append(file)
        files = next((files for files in tiers.values() if len(files) >= _MERGE_FACTOR), [])
        return sorted(files, key=lambda file: file.latest_times.max(initial=0))[:_MERGE_FACTOR]

    def _merge_files(self, sources: list[IndexFile]) -> None:
        """DuckDB sorts on disk within its memory limit. pyarrow reads for it, and verifies the checksums."""
        self._prepare_directory(_MERGE_SPACE_FACTOR * sum(source.size_bytes for source in sources))
        schema = sources[0].schema

        def read_sources() -> Iterator[pa.RecordBatch]:
            for source in sources:
                with (
                    self.discard_if_corrupt(source),
                    detect_corruption(source.path),
                    source.open_reader(keeps_dictionaries=False) as reader,
                ):
                    yield from reader.iter_batches(ROW_GROUP_SIZE, use_threads=False)

        settings = {
            "threads": "1",
            "memory_limit": _MERGE_MEMORY_LIMIT,
            "temp_directory": str(self._spill_directory),
        }
        try:
            with duckdb.connect(config=dict(settings)) as connection:
                relation = connection.from_arrow(pa.RecordBatchReader.from_batches(schema, read_sources()))
                row_groups = (
                    rows.cast(schema) for rows in relation.order(CELL).to_arrow_reader(ROW_GROUP_SIZE)
                )
                sequences = join_sequences([source.sequences for source in sources])
                file = write_index_file(self._directory, schema, sequences, row_groups)
        except (duckdb.Error, pa.ArrowException) as error:
            raise RetryableError(f"cannot merge index files: {error}") from error
        self._replace_files(sources, file)
