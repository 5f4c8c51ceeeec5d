"""Combines a request's filter, region and watch list. An alert must pass all that are present."""

import copy
import itertools
from collections.abc import Callable
from typing import NamedTuple
from weakref import WeakKeyDictionary

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.columns import AlertColumns, JoinedColumns, join_values
from polaris_relay.gateway.extra_operands import ExtraOperand
from polaris_relay.gateway.extras import ExtraColumn
from polaris_relay.gateway.filters import AlertFilter
from polaris_relay.gateway.history_values import History
from polaris_relay.gateway.scheduler import Steps, run_steps
from polaris_relay.gateway.sky_selections.matching import Matches, match_region, match_watchlist
from polaris_relay.gateway.sky_selections.segments import encode_segment
from polaris_relay.gateway.sky_selections.sky_index import SkyIndex
from polaris_relay.gateway.sky_selections.store import OpenSelection
from polaris_relay.gateway_api.sky_selections import SelectionKind, WatchlistMatch
from polaris_relay.model.avro import encode_long
from polaris_relay.model.extra_fields import ALL_FIELDS
from polaris_relay.model.sequence import SequenceNumber

_MATCHES_PER_STEP = 1024
_SKY_INDEXES: WeakKeyDictionary[AlertColumns, SkyIndex] = WeakKeyDictionary()


class MatchReport(NamedTuple):
    """The matches of one batch, whose names are looked up while they are encoded."""

    matches: Matches
    watchlist: OpenSelection
    columns: AlertColumns

    def encode_chunks(self, encode: Callable[["MatchReport"], bytes]) -> Steps[list[bytes]]:
        """Call `encode` on consecutive non-empty parts of the matches, one in each step."""
        parts = []
        for start in range(0, len(self.matches.alert_indexes), _MATCHES_PER_STEP):
            chunk = self.matches.select_pairs(slice(start, start + _MATCHES_PER_STEP))
            parts.append(encode(MatchReport(chunk, self.watchlist, self.columns)))
            yield
        return parts

    def encode_json(self) -> bytes:
        """Return the items of a JSON array of WatchlistMatch."""
        alert_ids = map(self.columns.alert_ids.__getitem__, self.matches.alert_indexes.tolist())
        names = self.matches.list_names(self.watchlist.segments)
        separations = self.matches.compute_separations_arcsec().tolist()
        return msgspec.json.encode(list(map(WatchlistMatch, alert_ids, names, separations)))[1:-1]

    def encode_avro(self) -> bytes:
        """Return one block of an Avro array of WatchlistMatch."""
        return _encode_matches(self.matches, self.watchlist, *self.columns.encoded_alert_ids)


def _encode_matches(
    matches: Matches, watchlist: OpenSelection, ids: NDArray[np.uint8], id_spans: NDArray[np.int64]
) -> bytes:
    from polaris_relay.gateway.sky_selections.matching_loops import encode_matches

    names, separations = matches.locate_names(watchlist.segments), matches.compute_separations_arcsec()
    data = encode_matches(ids, id_spans.take(matches.alert_indexes, axis=0), *names, separations)
    return encode_long(len(separations)) + data


class SelectedAlerts(NamedTuple):
    indexes: NDArray[np.intp]
    matches: MatchReport | None
    """None without a watch list."""
    extras: list[ExtraColumn] | None
    """None unless the request asks for extra fields."""
    warnings: list[str]
    """The extra fields that the request names and the batch cannot supply."""
    has_footprints: bool = False
    """Whether the request asks for the footprints of the batch's detectors."""

    def split_batches(self, columns: JoinedColumns) -> list["SelectedAlerts"]:
        """Return the selection from each batch of `columns`, to which this selection must refer."""
        indexes, bounds = columns.indexes_in_batch[self.indexes], self.indexes.searchsorted(columns.bounds)
        reports: list[MatchReport | None] = [None] * len(columns.parts)
        if self.matches is not None:
            pairs, watchlist, _ = self.matches
            spans = itertools.pairwise(pairs.alert_indexes.searchsorted(columns.bounds).tolist())
            pairs = pairs._replace(alert_indexes=columns.indexes_in_batch[pairs.alert_indexes])
            reports = [
                MatchReport(pairs.select_pairs(slice(*span)), watchlist, part)
                for span, part in zip(spans, columns.parts, strict=True)
            ]
        return [
            SelectedAlerts(indexes[start:stop], report, None, [], self.has_footprints)
            for (start, stop), report in zip(itertools.pairwise(bounds.tolist()), reports, strict=True)
        ]


class AlertSelector:
    def __init__(
        self,
        alert_filter: AlertFilter,
        watchlist: OpenSelection | None = None,
        region: OpenSelection | None = None,
        extra_names: tuple[str, ...] = (),
        batch_selection: BatchSelection | None = None,
        *,
        has_footprints: bool = False,
    ) -> None:
        self.batch_selection = batch_selection or BatchSelection()
        """The caller omits the batches that this does not match, so this is no part of `key`."""
        self._filter = alert_filter
        self._watchlist = watchlist
        self._region = region
        self._extra_names = extra_names
        self._has_footprints = has_footprints
        requested = [ExtraOperand(name) for name in extra_names if name != ALL_FIELDS]
        self._extra_operands = list(dict.fromkeys(alert_filter.extra_operands + requested))
        self.key = (
            alert_filter.text,
            *(part.digest if part else "" for part in (watchlist, region)),
            "footprints" * has_footprints,
            *extra_names,
        )
        """Selectors with equal keys give equal results."""
        self.digest = blake3(repr(self.key).encode()).digest()
        self.reads_extras = bool(extra_names or self._extra_operands)
        self.needs_history = self.lacks_histories = alert_filter.needs_history
        """A selector that lacks them needs `HistoryClient.bind_selector` before it selects from a batch."""
        self.histories: dict[SequenceNumber, History] = {}

    def bind_histories(self, histories: dict[SequenceNumber, tuple[History, str]]) -> "AlertSelector":
        """Return a copy with `histories`, whose digests become part of its key."""
        bound = copy.copy(self)
        bound.lacks_histories = False
        bound.histories = {sequence: history for sequence, (history, _) in histories.items()}
        bound.key = (*self.key, *(f"{sequence}:{digest}" for sequence, (_, digest) in histories.items()))
        bound.digest = blake3(repr(bound.key).encode()).digest()
        return bound

    def verify_selections(self) -> Steps[None]:
        """Call before each batch or search. Raises CorruptDataError."""
        for selection in filter(None, (self._watchlist, self._region)):
            yield from selection.verify_segments()

    def select_alerts(self, columns: AlertColumns, history: History | None = None) -> Steps[SelectedAlerts]:
        indexes, matches = yield from self._match_alerts(columns, history)
        if not self.reads_extras:
            return SelectedAlerts(indexes, matches, None, [], self._has_footprints)
        extras = (yield from columns.extras.select_columns(self._extra_names)) if self._extra_names else None
        problems = (operand.describe_problem(columns) for operand in self._extra_operands)
        return SelectedAlerts(
            indexes, matches, extras, list(dict.fromkeys(filter(None, problems))), self._has_footprints
        )

    def _match_alerts(
        self, columns: AlertColumns, history: History | None
    ) -> Steps[tuple[NDArray[np.intp], MatchReport | None]]:
        """Return the indexes of the alerts that pass, and their matches if there is a watch list."""
        indexes = yield from self._filter.evaluate_in_steps(columns, history)
        if self._watchlist is None and self._region is None:
            return indexes, None
        if (sky := _SKY_INDEXES.get(columns)) is None:
            sky = _SKY_INDEXES[columns] = SkyIndex(columns.numbers["ra"], columns.numbers["dec"])
        is_eligible = np.zeros(columns.alert_count, bool)
        is_eligible[indexes] = True
        if self._region is not None:
            is_eligible &= yield from match_region(self._region.segments, sky)
        if self._watchlist is None:
            return np.flatnonzero(is_eligible), None
        matches = yield from match_watchlist(self._watchlist.segments, sky, is_eligible)
        is_matched = np.zeros(columns.alert_count, bool)
        is_matched[matches.alert_indexes] = True
        return np.flatnonzero(is_matched), MatchReport(matches, self._watchlist, columns)


def load_compiled_loops() -> None:
    """Match a list of one position, which imports numba and cdshealpix, and loads or compiles the loops."""
    kind = SelectionKind.WATCHLIST
    segment, _ = run_steps(encode_segment(kind, [b'["name",0,0,1]'], 1))
    watchlist, sky = OpenSelection(kind, "", [memoryview(segment)]), SkyIndex(np.zeros(1), np.zeros(1))
    matches = run_steps(match_watchlist(watchlist.segments, sky, np.ones(1, bool)))
    _encode_matches(matches, watchlist, *join_values([b"id"]))
