"""Finds the alerts of a search in the index and in the batches that it lacks, in short steps.

The index and the coverages only choose candidates. The selector of the streams then decides each of them, so
a filter, a watch list or a region passes exactly the alerts that it passes on a stream.
"""

import contextlib
import dataclasses
import functools
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.filters import compile_filter
from polaris_relay.gateway.history_values import AlertPositions
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.gateway.sky_selections.store import OpenSelection
from polaris_relay.model.alerts import parse_alert_id
from polaris_relay.model.batch_outcome import BatchOutcome
from polaris_relay.model.errors import NotFoundError
from polaris_relay.model.extra_fields import ALL_FIELDS, PREFIX
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.protocol.batch_listing import get_exposure
from polaris_relay.search import coverage
from polaris_relay.search.alert_query import AlertQuery
from polaris_relay.search.gap_warnings import GAP_SCHEMA, GapCollector
from polaris_relay.search.histories import HistoryLookup
from polaris_relay.search.index_files import IndexFile
from polaris_relay.search.records import GAP_CELL
from polaris_relay.search.results import WITHDRAWN_BY, ResultSet
from polaris_relay.search.sources import Source, SourceReader, StoreView
from polaris_relay.search.tables import CELL, IMAGE_ID, INDEX, RADIUS, READOUT_TIME, RECORD, TableColumns
from polaris_relay.storage.readers import BatchReader


class _Rows(NamedTuple):
    """A row group or a batch."""

    source: Source
    names: list[str]
    read_columns: Callable[[list[str]], pa.Table]
    may_have_records: bool = True


class _Input(NamedTuple):
    latest_time: float
    list_rows: Callable[[], Iterator[_Rows]]


def _flag_included(view: StoreView, source: Source, query: AlertQuery) -> NDArray[np.bool_]:
    flag_images = view.flag_selected if query.includes_withdrawn else view.flag_standing
    return flag_images(source, query.selection)


class AlertScanner:
    def __init__(self, sources: SourceReader) -> None:
        self._sources = sources
        self._directory = sources.directory

    def find_alerts(
        self,
        query: AlertQuery,
        watchlist: OpenSelection | None,
        region: OpenSelection | None,
        stored: SequenceSet,
        results: ResultSet,
        find_history: HistoryLookup | None = None,
    ) -> Steps[None]:
        """Add the alerts of the batches `stored` to `results`, from the newest source to the oldest.

        `find_history` is required if and only if the filter needs a history.
        """
        alert_filter = compile_filter(query.filter)
        selector = AlertSelector(alert_filter, watchlist, region, query.extra_names)
        yield from selector.verify_selections()
        view = yield from self._sources.open_view(stored)
        if query.includes_withdrawn:
            results.add_text_column(WITHDRAWN_BY)
        if query.alert_id is not None:
            rows = self._find_alert(query.alert_id, query.selection, stored)
            if withdrawing_id := view.withdrawn.get_withdrawing_id(parse_alert_id(query.alert_id)[0]):
                results.add_warnings([f"this alert is withdrawn by image {withdrawing_id}"])
                query = dataclasses.replace(query, includes_withdrawn=True)
            yield from self._select_rows(view, rows, query, selector, [], results)
            return
        selection = query.selection, query.since, query.until
        results.add_warnings((yield from self._sources.warn_of_unstated_instruments(stored, *selection)))
        coverages = []
        if watchlist is not None:
            coverages.append((yield from coverage.cover_watchlist(watchlist.segments)))
        if region is not None:
            coverages.append(coverage.cover_region(region.segments))
        gaps = GapCollector(alert_filter, coverages)
        coverages = [*filter(None, [coverage.cover_filter(alert_filter)]), *coverages]
        files, headers = self._sources.list_inputs(stored, query.since, query.until)
        inputs = [
            _Input(header.readout_time, functools.partial(self._list_batch, header.sequence))
            for header in headers
        ] + [
            _Input(file.latest_times.max(), functools.partial(self._list_groups, file, query, coverages))
            for file in files
        ]
        for item in sorted(inputs, key=lambda item: -item.latest_time):
            if item.latest_time < max(query.since, results.earliest_time):
                break
            for rows in item.list_rows():
                yield from self._select_rows(view, rows, query, selector, coverages, results, find_history)
                if rows.may_have_records:
                    self._collect_gaps(view, rows, query, gaps)
            results.discard_surplus()
        with contextlib.closing(BatchReader(self._directory)) as batches:

            def get_outcome(image_id: str) -> BatchOutcome | None:
                header = view.find_header(batches, image_id)
                return header.summary.outcome if header else None

            results.warnings += yield from gaps.list_warnings(results.earliest_time, get_outcome)

    def _collect_gaps(self, view: StoreView, rows: _Rows, query: AlertQuery, gaps: GapCollector) -> None:
        keys = rows.read_columns([READOUT_TIME, CELL])
        times = keys[READOUT_TIME].to_numpy()
        is_gap = (keys[CELL].to_numpy() == GAP_CELL) & (times >= query.since) & (times < query.until)
        if is_gap.any() and gaps.coverages:
            table = rows.read_columns(GAP_SCHEMA.names).filter(is_gap).cast(GAP_SCHEMA)
            table = gaps.select_near_rows(table)
            indexes = rows.source.images.find_indexes(table[IMAGE_ID])
            gaps.add_rows(table.filter(_flag_included(view, rows.source, query)[indexes]))

    def _list_batch(self, sequence: SequenceNumber) -> Iterator[_Rows]:
        table, source = self._sources.get_batch(sequence)
        yield _Rows(source, table.column_names, table.select)

    def find_alert_sequence(
        self, alert_id: str, selection: BatchSelection, stored: SequenceSet
    ) -> SequenceNumber | None:
        """Return the batch in `stored` of the image that `alert_id` names, unless `selection` excludes it."""
        with contextlib.closing(BatchReader(self._directory)) as batches:
            header = batches.find_listed_header(parse_alert_id(alert_id)[0])
        if header is None or header.sequence not in stored:
            return None
        return header.sequence if selection.matches(get_exposure(header)) else None

    def _find_alert(self, alert_id: str, selection: BatchSelection, stored: SequenceSet) -> _Rows:
        _, detector, index = parse_alert_id(alert_id)
        if (sequence := self.find_alert_sequence(alert_id, selection, stored)) is not None:
            table, source = self._sources.get_batch(sequence)
            if table := table.filter(
                pc.and_(pc.equal(table["detector"], detector), pc.equal(table[INDEX], index))
            ):
                return _Rows(source, table.column_names, table.select)
        raise NotFoundError(f"this gateway has no alert {alert_id[:350]!r}")

    def _list_groups(
        self, file: IndexFile, query: AlertQuery, coverages: list[coverage.Coverage]
    ) -> Iterator[_Rows]:
        is_needed = (file.latest_times >= query.since) & (file.earliest_times < query.until)
        has_records = file.first_cells <= GAP_CELL
        is_needed &= file.last_cells >= GAP_CELL  # The other groups have only footprints and images.
        for part in coverages:
            is_needed &= has_records | part.intersects(file.first_cells, file.last_cells)
        source, names = self._sources.get_file_source(file), file.schema.names
        for group in np.flatnonzero(is_needed).tolist():
            yield _Rows(source, names, functools.partial(source.read_group, group), has_records[group])

    def _select_rows(
        self,
        view: StoreView,
        rows: _Rows,
        query: AlertQuery,
        selector: AlertSelector,
        coverages: list[coverage.Coverage],
        results: ResultSet,
        find_history: HistoryLookup | None = None,
    ) -> Steps[None]:
        yield
        keys = rows.read_columns(
            [READOUT_TIME, CELL] if coverages or rows.may_have_records else [READOUT_TIME]
        )
        times = keys[READOUT_TIME].to_numpy()
        is_candidate = (times >= max(query.since, results.earliest_time)) & (times < query.until)
        if rows.may_have_records:
            is_candidate &= keys[CELL].to_numpy() > GAP_CELL
        for part in coverages:
            is_candidate &= part.intersects(cells := keys[CELL].to_numpy(), cells)
        images = rows.source.images
        if is_candidate.any() and not (is_included := _flag_included(view, rows.source, query)).all():
            is_candidate &= is_included[images.find_indexes(rows.read_columns([IMAGE_ID])[IMAGE_ID])]
        if not len(candidates := np.flatnonzero(is_candidate)):
            return

        @functools.cache
        def read_column(name: str) -> pa.Array:
            array = rows.read_columns([name])[name].combine_chunks()
            return array if len(candidates) == len(array) else array.take(candidates)

        columns, history = TableColumns(len(candidates), rows.names, read_column), None
        if find_history is not None:
            keys = images.exposure_keys[
                images.find_indexes(rows.read_columns([IMAGE_ID])[IMAGE_ID])[candidates]
            ]
            history = yield from find_history(AlertPositions.from_columns(columns), times[candidates], keys)
        selected = yield from selector.select_alerts(columns, history)
        results.add_warnings(selected.warnings)
        if len(selected.indexes):
            names = [
                name
                for name in rows.names
                if name not in (CELL, RADIUS, RECORD)
                and (
                    not name.startswith(PREFIX)
                    or {ALL_FIELDS, name.removeprefix(PREFIX).lower()} & {*query.extra_names}
                )
            ]
            table = rows.read_columns(names).take(candidates[selected.indexes])
            if query.includes_withdrawn:
                withdrawing_ids = view.withdrawn.map_withdrawing_ids(table[IMAGE_ID].combine_chunks())
                table = table.append_column(WITHDRAWN_BY, withdrawing_ids)
            results.add_rows(table, selected.matches)
