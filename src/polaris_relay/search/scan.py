"""Finds the alerts of a search in the index and in the batches that it lacks, in short steps.

The index and the coverages only choose candidates. The selector of the streams then decides each of them, so
a filter, a watch list or a region passes exactly the alerts that it passes on a stream.
"""

import contextlib
import dataclasses
import functools
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from cachetools import LRUCache
from numpy.typing import NDArray

from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.filters import compile_filter
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.gateway.sky_selections.store import OpenSelection
from polaris_relay.model.alerts import parse_alert_id
from polaris_relay.model.batch_outcome import BatchOutcome
from polaris_relay.model.errors import CorruptDataError, NotFoundError, RetryableError
from polaris_relay.model.extra_fields import ALL_FIELDS, PREFIX
from polaris_relay.model.manifest import Exposure
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.model.shares import join_sequences
from polaris_relay.protocol.batch_listing import get_exposure
from polaris_relay.protocol.publication_messages import BatchHeader
from polaris_relay.search import coverage
from polaris_relay.search.alert_query import AlertQuery
from polaris_relay.search.gap_warnings import GAP_SCHEMA, GapCollector
from polaris_relay.search.index import AlertIndex
from polaris_relay.search.index_files import IndexFile, detect_corruption
from polaris_relay.search.results import WITHDRAWN_BY, ResultSet
from polaris_relay.search.tables import (
    CELL,
    GAP,
    GAP_CELL,
    GAP_RADIUS,
    IMAGE_ID,
    INDEX,
    PROGRAM,
    READOUT_TIME,
    TableColumns,
)
from polaris_relay.search.withdrawals import WithdrawnImages
from polaris_relay.storage.readers import BatchReader

MAX_UNINDEXED_BATCHES = 2000
_TABLE_CACHE_BYTES = 32 * 1024**2
_MAX_OPEN_FILES = 48
_MAX_CACHED_EXPOSURES = 100_000


class _Rows(NamedTuple):
    """A row group or a batch."""

    names: list[str]
    read_columns: Callable[[list[str]], pa.Table]
    may_have_gaps: bool = True

    def may_be_excluded(self, selection: BatchSelection) -> bool:
        return selection.instruments is not None or PROGRAM in self.names


class _Source(NamedTuple):
    latest_time: float
    list_rows: Callable[[], Iterator[_Rows]]


class AlertScanner:
    def __init__(self, data_directory: Path, index: AlertIndex) -> None:
        self._directory = data_directory
        self._index = index
        self.withdrawn = WithdrawnImages(data_directory)
        self._tables = LRUCache[SequenceNumber, pa.Table](
            _TABLE_CACHE_BYTES, lambda table: min(max(table.nbytes, 16_384), _TABLE_CACHE_BYTES)
        )
        self._readers = LRUCache[Path, pq.ParquetFile](_MAX_OPEN_FILES)
        self._exposures = LRUCache[str, Exposure](_MAX_CACHED_EXPOSURES)
        """By image ID."""

    def find_alerts(
        self,
        query: AlertQuery,
        watchlist: OpenSelection | None,
        region: OpenSelection | None,
        stored: SequenceSet,
        results: ResultSet,
    ) -> Steps[None]:
        """Add the alerts of the batches `stored` to `results`, from the newest source to the oldest."""
        alert_filter = compile_filter(query.filter)
        selector = AlertSelector(alert_filter, watchlist, region, query.extra_names)
        yield from selector.verify_selections()
        yield from self.withdrawn.read_withdrawals(stored)
        if query.includes_withdrawn:
            results.add_text_column(WITHDRAWN_BY)
        if query.alert_id is not None:
            rows = self._find_alert(query.alert_id, query.selection)
            if withdrawing_id := self.withdrawn.get_withdrawing_id(parse_alert_id(query.alert_id)[0]):
                results.add_warnings([f"this alert is withdrawn by image {withdrawing_id}"])
                query = dataclasses.replace(query, includes_withdrawn=True)
            yield from self._select_rows(rows, query, selector, [], results)
            return
        coverages = []
        if watchlist is not None:
            coverages.append((yield from coverage.cover_watchlist(watchlist.segments)))
        if region is not None:
            coverages.append(coverage.cover_region(region.segments))
        gaps = GapCollector(alert_filter, coverages)
        coverages = [*filter(None, [coverage.cover_filter(alert_filter)]), *coverages]
        files = self._index.files
        unindexed = stored - join_sequences([file.sequences for file in files])
        sources = [
            _Source(header.readout_time, functools.partial(self._list_batch, header.sequence))
            for header in self._list_headers(unindexed, query)
        ] + [
            _Source(file.latest_times.max(), functools.partial(self._list_groups, file, query, coverages))
            for file in files
            if file.row_count
        ]
        for source in sorted(sources, key=lambda source: -source.latest_time):
            if source.latest_time < max(query.since, results.earliest_time):
                break
            for rows in source.list_rows():
                yield from self._select_rows(rows, query, selector, coverages, results)
                if rows.may_have_gaps:
                    self._collect_gaps(rows, query, gaps)
            results.discard_surplus()
        with contextlib.closing(BatchReader(self._directory)) as batches:

            def get_outcome(image_id: str) -> BatchOutcome | None:
                header = batches.find_listed_header(image_id)
                return header.summary.outcome if header else None

            results.warnings += yield from gaps.list_warnings(results.earliest_time, get_outcome)

    def _collect_gaps(self, rows: _Rows, query: AlertQuery, gaps: GapCollector) -> None:
        keys = rows.read_columns([READOUT_TIME, CELL])
        times = keys[READOUT_TIME].to_numpy()
        is_gap = (keys[CELL].to_numpy() == GAP_CELL) & (times >= query.since) & (times < query.until)
        if is_gap.any() and gaps.coverages:
            table = rows.read_columns(GAP_SCHEMA.names).filter(is_gap).cast(GAP_SCHEMA)
            table = gaps.select_near_rows(table)
            if rows.may_be_excluded(query.selection):
                table = table.filter(self._match_images(table[IMAGE_ID].combine_chunks(), query.selection))
            if self.withdrawn and not query.includes_withdrawn:
                table = table.filter(~self.withdrawn.flag_withdrawn(table[IMAGE_ID].combine_chunks()))
            gaps.add_rows(table)

    def _list_headers(self, sequences: SequenceSet, query: AlertQuery) -> list[BatchHeader]:
        with contextlib.closing(BatchReader(self._directory)) as batches:
            if len(sequences) <= MAX_UNINDEXED_BATCHES:
                headers = list(filter(None, map(batches.get_header, sequences)))
                is_complete = len(headers) == len(sequences)
            else:
                headers = batches.list_headers(query.since, query.until, MAX_UNINDEXED_BATCHES + 1)
                is_complete = len(headers) <= MAX_UNINDEXED_BATCHES
        if not is_complete:
            raise RetryableError(
                f"this gateway has yet to index {len(sequences):,} batches: try again later, or search a "
                f"range of at most {MAX_UNINDEXED_BATCHES:,} images"
            )
        return [h for h in headers if h.sequence in sequences and query.since <= h.readout_time < query.until]

    def _get_table(self, sequence: SequenceNumber) -> pa.Table:
        if (table := self._tables.get(sequence)) is None:
            table = self._tables[sequence] = self._index.read_batch_table(sequence)
        return table

    def _list_batch(self, sequence: SequenceNumber) -> Iterator[_Rows]:
        table = self._get_table(sequence)
        yield _Rows(table.column_names, table.select)

    def find_alert_sequence(self, alert_id: str, selection: BatchSelection) -> SequenceNumber | None:
        """Return the stored batch of the image that `alert_id` names, unless `selection` excludes it."""
        with contextlib.closing(BatchReader(self._directory)) as batches:
            header = batches.find_listed_header(parse_alert_id(alert_id)[0])
        return header.sequence if header and selection.matches(get_exposure(header)) else None

    def _find_alert(self, alert_id: str, selection: BatchSelection) -> _Rows:
        _, detector, index = parse_alert_id(alert_id)
        if (sequence := self.find_alert_sequence(alert_id, selection)) is not None:
            table = self._get_table(sequence)
            if table := table.filter(
                pc.and_(pc.equal(table["detector"], detector), pc.equal(table[INDEX], index))
            ):
                return _Rows(table.column_names, table.select)
        raise NotFoundError(f"this gateway has no alert {alert_id[:350]!r}")

    def _list_groups(
        self, file: IndexFile, query: AlertQuery, coverages: list[coverage.Coverage]
    ) -> Iterator[_Rows]:
        is_needed = (file.latest_times >= query.since) & (file.earliest_times < query.until)
        has_gaps = file.first_cells == GAP_CELL
        for part in coverages:
            is_needed &= has_gaps | part.intersects(file.first_cells, file.last_cells)
        names = file.schema.names
        for group in np.flatnonzero(is_needed).tolist():
            yield _Rows(names, functools.partial(self._read_group, file, group), has_gaps[group])

    def _read_group(self, file: IndexFile, group: int, names: list[str]) -> pa.Table:
        try:
            if (reader := self._readers.get(file.path)) is None:
                reader = self._readers[file.path] = file.open_reader(keeps_dictionaries=True)
            with detect_corruption(file.path):
                return reader.read_row_group(group, names, use_threads=False)
        except CorruptDataError as error:
            self._readers.pop(file.path, None)
            self._index.discard_file(file, error)
            raise

    def close_replaced_files(self) -> None:
        """An open reader would keep the disk space of a deleted file in use."""
        for path in self._readers.keys() - {file.path for file in self._index.files}:
            del self._readers[path]

    def _select_rows(
        self,
        rows: _Rows,
        query: AlertQuery,
        selector: AlertSelector,
        coverages: list[coverage.Coverage],
        results: ResultSet,
    ) -> Steps[None]:
        yield
        keys = rows.read_columns([READOUT_TIME, CELL] if coverages or rows.may_have_gaps else [READOUT_TIME])
        times = keys[READOUT_TIME].to_numpy()
        is_candidate = (times >= max(query.since, results.earliest_time)) & (times < query.until)
        if rows.may_have_gaps:
            is_candidate &= keys[CELL].to_numpy() != GAP_CELL
        for part in coverages:
            is_candidate &= part.intersects(cells := keys[CELL].to_numpy(), cells)
        if rows.may_be_excluded(query.selection) and is_candidate.any():
            image_ids = rows.read_columns([IMAGE_ID])[IMAGE_ID].combine_chunks().filter(is_candidate)
            is_candidate[np.flatnonzero(is_candidate)] = self._match_images(image_ids, query.selection)
        if self.withdrawn and not query.includes_withdrawn and is_candidate.any():
            image_ids = rows.read_columns([IMAGE_ID])[IMAGE_ID].combine_chunks().filter(is_candidate)
            is_candidate[np.flatnonzero(is_candidate)] = ~self.withdrawn.flag_withdrawn(image_ids)
        if not len(candidates := np.flatnonzero(is_candidate)):
            return

        @functools.cache
        def read_column(name: str) -> pa.Array:
            array = rows.read_columns([name])[name].combine_chunks()
            return array if len(candidates) == len(array) else array.take(candidates)

        selected = yield from selector.select_alerts(TableColumns(len(candidates), rows.names, read_column))
        results.add_warnings(selected.warnings)
        if len(selected.indexes):
            names = [
                name
                for name in rows.names
                if name not in (CELL, GAP_RADIUS, GAP, PROGRAM)
                and (
                    not name.startswith(PREFIX)
                    or {ALL_FIELDS, name.removeprefix(PREFIX).lower()} & {*query.extra_names}
                )
            ]
            table = rows.read_columns(names).take(candidates[selected.indexes])
            if query.includes_withdrawn:
                withdrawing_ids = self.withdrawn.map_withdrawing_ids(table[IMAGE_ID].combine_chunks())
                table = table.append_column(WITHDRAWN_BY, withdrawing_ids)
            results.add_rows(table, selected.matches)

    def _match_images(self, image_ids: pa.Array, selection: BatchSelection) -> NDArray[np.bool_]:
        """The index has no exposures, so each image's comes from the header of its batch."""
        encoded, is_selected = pc.dictionary_encode(image_ids.cast(pa.string())), []
        with contextlib.closing(BatchReader(self._directory)) as batches:
            for image_id in encoded.dictionary.to_pylist():
                if image_id not in self._exposures:
                    if (header := batches.find_listed_header(image_id)) is None:
                        raise RetryableError("this gateway has lost the header of a batch")
                    self._exposures[image_id] = get_exposure(header)
                is_selected.append(selection.matches(self._exposures[image_id]))
        return np.isin(encoded.indices.to_numpy(), np.flatnonzero(is_selected))
