"""The index files and the batches outside the index, behind one interface of row groups."""

import contextlib
import dataclasses
from collections.abc import Callable, Iterator
from functools import cached_property, partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from cachetools import LRUCache
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.gateway.sky_selections.sky_index import Integers
from polaris_relay.gateway_api.instruments import list_unstated_warnings
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.sequence import EMPTY_SEQUENCES, SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.model.supplements import get_supplement_prefix
from polaris_relay.protocol.publication_messages import BatchHeader
from polaris_relay.search.index import AlertIndex
from polaris_relay.search.index_files import IndexFile, detect_corruption
from polaris_relay.search.records import IMAGE_CELL, ImageRecord
from polaris_relay.search.tables import CELL, IMAGE_ID, RADIUS, READOUT_TIME, RECORD, create_table
from polaris_relay.search.withdrawals import WithdrawalIndex, WithdrawnImages
from polaris_relay.storage.readers import BatchReader

MAX_UNINDEXED_BATCHES = 2000
_TABLE_CACHE_BYTES = 32 * 1024**2
MAX_OPEN_FILES = 48

GroupReader = Callable[[int, list[str]], pa.Table]
"""Takes the index of a row group, and the names of the columns."""


def compute_exposure_key(image_id: str, readout_time: float, exposure_index: int) -> int:
    """Return a number that an image shares only with the supplementary images of its exposure.

    One with another `readout_time` or `exposure_index` has released files that have reused the key.
    """
    text = f"{get_supplement_prefix(image_id)} {readout_time:.6f} {exposure_index}"
    return xxh3_64_intdigest(text.encode()) >> 1


class ImageTable:
    """The images of one Source. Each array has one item for each."""

    def __init__(self, rows: pa.Table) -> None:
        self.ids = rows[IMAGE_ID].cast(pa.string()).combine_chunks()
        self.readout_times = rows[READOUT_TIME].to_numpy()
        self.circles = np.column_stack([rows[name].to_numpy() for name in ("ra", "dec", RADIUS)])
        records = rows[RECORD].combine_chunks().dictionary_encode()
        self._labels = [
            msgspec.msgpack.decode(item, type=ImageRecord) for item in records.dictionary.to_pylist()
        ]
        self._label_codes = records.indices.to_numpy()
        self._withdrawals, self._withdrawn_flags = EMPTY_SEQUENCES, np.zeros(len(rows), np.bool_)

    @cached_property
    def exposure_keys(self) -> Integers:
        indexes = (self._labels[code].exposure_index for code in self._label_codes.tolist())
        keys = map(compute_exposure_key, self.ids.to_pylist(), self.readout_times.tolist(), indexes)
        return np.array(list(keys), np.int64)

    def get_exposure_key(self, index: int) -> int:
        """Return one item of `exposure_keys`, without computing the others."""
        exposure_index = self._labels[int(self._label_codes[index])].exposure_index
        return compute_exposure_key(self.ids[index].as_py(), self.readout_times[index], exposure_index)

    def get_instrument(self, index: int) -> str | None:
        return self._labels[int(self._label_codes[index])].instrument

    def flag_unstated(self) -> NDArray[np.bool_]:
        """Return, for each image, whether it is a science image without an instrument."""
        flags = [item.instrument is None and item.is_science for item in self._labels]
        return np.asarray(np.array(flags, np.bool_)[self._label_codes])

    def find_indexes(self, image_ids: pa.ChunkedArray) -> NDArray[np.int32]:
        encoded = image_ids.combine_chunks().dictionary_encode()
        indexes: NDArray[np.int32] = (
            pc.index_in(encoded.dictionary, self.ids).take(encoded.indices).to_numpy()
        )
        return indexes

    def flag_selected(
        self, selection: BatchSelection, since: float = -np.inf, until: float = np.inf
    ) -> NDArray[np.bool_]:
        is_selected = np.array(list(map(selection.matches, self._labels)), bool)[self._label_codes]
        return np.asarray(is_selected & (self.readout_times >= since) & (self.readout_times < until))

    def flag_withdrawn(self, withdrawn: WithdrawnImages) -> NDArray[np.bool_]:
        if withdrawn.sequences != self._withdrawals:
            self._withdrawals, self._withdrawn_flags = withdrawn.sequences, withdrawn.flag_withdrawn(self.ids)
        return self._withdrawn_flags


class Source:
    """An index file, or a batch as one row group that is not sorted."""

    def __init__(self, cell_bounds: Any, read_group: GroupReader, file: IndexFile | None = None) -> None:
        self.first_cells, self.last_cells = cell_bounds
        self.read_group = read_group
        self.file = file
        self.history_block: Any = None
        """Of a batch, the cached Block of search.history_files."""

    @cached_property
    def images(self) -> ImageTable:
        names, cells = [IMAGE_ID, READOUT_TIME, "ra", "dec", RADIUS, RECORD], np.array([IMAGE_CELL])
        return ImageTable(pa.concat_tables(self.read_rows(cells, cells, names)))

    def read_rows(self, firsts: Integers, lasts: Integers, names: list[str]) -> Iterator[pa.Table]:
        """Yield the rows in the inclusive ranges of cells, which are ascending and disjoint."""
        overlaps = firsts.searchsorted(self.last_cells, "right") > lasts.searchsorted(self.first_cells)
        for group in np.flatnonzero(overlaps).tolist():
            cells = self.read_group(group, [CELL])[CELL].to_numpy()
            if (is_inside := firsts.searchsorted(cells, "right") > lasts.searchsorted(cells)).any():
                yield self.read_group(group, names).filter(is_inside)


class SourceReader:
    """Call it from one thread."""

    def __init__(self, data_directory: Path, index: AlertIndex) -> None:
        self.directory = data_directory
        self.index = index
        self.withdrawals = WithdrawalIndex(data_directory)
        self._batches = LRUCache[SequenceNumber, tuple[pa.Table, Source]](
            _TABLE_CACHE_BYTES, lambda item: min(max(item[0].nbytes, 16_384), _TABLE_CACHE_BYTES)
        )
        self._readers = LRUCache[IndexFile, pq.ParquetFile](MAX_OPEN_FILES)
        self._files: dict[IndexFile, Source] = {}

    def open_view(self, stored: SequenceSet) -> Steps["StoreView"]:
        return StoreView(self.directory, stored, (yield from self.withdrawals.read_withdrawals(stored)))

    def warn_of_unstated_instruments(
        self, stored: SequenceSet, selection: BatchSelection, since: float, until: float
    ) -> Steps[list[str]]:
        if selection.instruments is None:
            return []
        view, count = (yield from self.open_view(stored)), 0
        unselective = dataclasses.replace(selection, instruments=None)
        for source in self.list_sources(stored, since, until):
            yield
            if (is_omitted := source.images.flag_unstated()).any():
                is_omitted &= view.flag_selected(source, unselective, since, until)
                count += int((is_omitted & ~source.images.flag_withdrawn(view.withdrawn)).sum())
        return list_unstated_warnings(count)

    def list_inputs(
        self, stored: SequenceSet, since: float, until: float
    ) -> tuple[list[IndexFile], list[BatchHeader]]:
        """Return the files, and the other batches of `stored`, that have a readout in the time range."""
        files = self.index.files
        sequences = stored - join_sequences([file.sequences for file in files])
        with contextlib.closing(BatchReader(self.directory)) as batches:
            if len(sequences) <= MAX_UNINDEXED_BATCHES:
                headers = list(filter(None, map(batches.get_header, sequences)))
                is_complete = len(headers) == len(sequences)
            else:
                headers = batches.list_headers(since, until, MAX_UNINDEXED_BATCHES + 1)
                is_complete = len(headers) <= MAX_UNINDEXED_BATCHES
        if not is_complete:
            raise RetryableError(
                f"this gateway has yet to index {len(sequences):,} batches: try again later, or search a "
                f"range of at most {MAX_UNINDEXED_BATCHES:,} images"
            )
        return (
            [file for file in files if ((file.latest_times >= since) & (file.earliest_times < until)).any()],
            [item for item in headers if item.sequence in sequences and since <= item.readout_time < until],
        )

    def list_sources(
        self, stored: SequenceSet, since: float = -np.inf, until: float = np.inf
    ) -> Iterator[Source]:
        """A batch is read when the iteration reaches it."""
        files, headers = self.list_inputs(stored, since, until)
        yield from map(self.get_file_source, files)
        yield from (self.get_batch(header.sequence)[1] for header in headers)

    def get_batch(self, sequence: SequenceNumber) -> tuple[pa.Table, Source]:
        if sequence not in self._batches:
            table = create_table([self.index.read_batch(sequence)])
            cells = table[CELL].to_numpy()
            bounds = cells.min(keepdims=True), cells.max(keepdims=True)
            self._batches[sequence] = table, Source(bounds, lambda _, names: table.select(names))
        return self._batches[sequence]

    def get_file_source(self, file: IndexFile) -> Source:
        if file not in self._files:
            self._files[file] = Source(
                (file.first_cells, file.last_cells), partial(self._read_group, file), file
            )
        return self._files[file]

    def _read_group(self, file: IndexFile, group: int, names: list[str]) -> pa.Table:
        with self.index.discard_if_corrupt(file):
            if (reader := self._readers.get(file)) is None:
                reader = self._readers[file] = file.open_reader(keeps_dictionaries=True)
            with detect_corruption(file.path):
                return reader.read_row_group(group, names, use_threads=False)

    def close_replaced_files(self) -> None:
        """An open reader or a Source would keep the disk space of a replaced file in use."""
        files = self.index.files
        self._files = {file: self._files[file] for file in files if file in self._files}
        for file in self._readers.keys() - set(files):
            del self._readers[file]


class StoreView:
    """The batches `stored`, as one query sees them.

    Invariant: a batch that is stored or indexed during the query affects neither its alerts, nor its
    withdrawals, nor its repairs.
    """

    def __init__(self, directory: Path, stored: SequenceSet, withdrawn: WithdrawnImages) -> None:
        self._directory = directory
        self.stored = stored
        self.withdrawn = withdrawn
        self._later_ids: dict[IndexFile, list[str]] = {}

    def flag_selected(
        self, source: Source, selection: BatchSelection, since: float = -np.inf, until: float = np.inf
    ) -> NDArray[np.bool_]:
        """Return, for each image of `source`, whether it is in this view and is selected."""
        is_selected = source.images.flag_selected(selection, since, until)
        if source.file is not None and (later_ids := self._list_later_ids(source.file)):
            is_later = pc.is_in(source.images.ids, pa.array(later_ids, pa.string()))
            is_selected &= ~is_later.to_numpy(zero_copy_only=False)
        return is_selected

    def flag_standing(self, source: Source, selection: BatchSelection) -> NDArray[np.bool_]:
        return self.flag_selected(source, selection) & ~source.images.flag_withdrawn(self.withdrawn)

    def find_header(self, batches: BatchReader, image_id: str) -> BatchHeader | None:
        """Return the listed form."""
        header = batches.find_listed_header(image_id)
        return header if header and header.sequence in self.stored else None

    def _list_later_ids(self, file: IndexFile) -> list[str]:
        if file not in self._later_ids:
            image_ids = []
            if sequences := file.sequences - self.stored:
                with contextlib.closing(BatchReader(self._directory)) as batches:
                    headers = filter(None, map(batches.get_listed_header, sequences))
                    image_ids = [header.image_id for header in headers]
            self._later_ids[file] = image_ids
        return self._later_ids[file]
