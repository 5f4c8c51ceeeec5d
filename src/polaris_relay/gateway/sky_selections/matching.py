"""Matches the positions of a SkyIndex against a watch list or a region, in short steps.

Invariant: the memory of a match is proportional to the number of alerts, however many circles overlap.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway.padded_values import PaddedValues, pad_values
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.gateway.sky_selections.segments import RegionSegment, WatchlistSegment
from polaris_relay.gateway.sky_selections.sky_index import AlertGrid, Floats, Integers, SkyIndex
from polaris_relay.gateway_api.sky_selections import MAX_MATCHES_PER_ALERT

Mask = NDArray[np.bool_]
_PAIRS_PER_STEP = 16_384
_ROW_BITS = 32


class Matches(NamedTuple):
    """Pairs of an alert and a position, sorted by alert and then by separation."""

    alert_indexes: Integers
    position_ids: Integers
    """The index of the segment in the high bits, and the row in the low bits."""
    squared_chords: Floats

    def select_pairs(self, selector: slice | Mask | Integers) -> "Matches":
        alert_indexes, position_ids, squared_chords = self
        return Matches(alert_indexes[selector], position_ids[selector], squared_chords[selector])

    def compute_separations_arcsec(self) -> Floats:
        separations: Floats = np.degrees(2 * np.arcsin(np.sqrt(self.squared_chords) / 2)) * 3600
        return separations

    def list_names(self, segments: Sequence[WatchlistSegment]) -> list[str]:
        return list(map(bytes.decode, self.list_encoded_names(segments)))

    def gather_names(self, segments: Sequence[WatchlistSegment]) -> PaddedValues:
        if len(segments) == 1:
            return segments[0].gather_names(self.position_ids)
        return pad_values(self.list_encoded_names(segments))

    def list_encoded_names(self, segments: Sequence[WatchlistSegment]) -> list[bytes]:
        if len(segments) == 1:
            return segments[0].list_encoded_names(self.position_ids)
        segment_indexes, rows = np.divmod(self.position_ids, 1 << _ROW_BITS)
        names = np.empty(len(rows), object)
        for index in set(segment_indexes.tolist()):
            is_member = segment_indexes == index
            names[is_member] = np.array(segments[index].list_encoded_names(rows[is_member]), object)
        return list(names)


_NO_MATCHES = Matches(np.empty(0, np.int64), np.empty(0, np.int64), np.empty(0))


def match_region(segments: Sequence[RegionSegment], sky: SkyIndex) -> Steps[Mask]:
    """Return whether each alert is inside the region."""
    cells, indexes = sky.sorted_cells
    depth_changes = np.zeros(len(cells) + 1, np.int64)
    for segment in segments:
        yield
        starts, stops = np.searchsorted(cells, segment.ranges)
        depth_changes += np.bincount(starts, minlength=len(depth_changes))
        depth_changes -= np.bincount(stops, minlength=len(depth_changes))
    is_inside = np.zeros(sky.alert_count, bool)
    is_inside[indexes] = np.cumsum(depth_changes[:-1]) > 0
    return is_inside


def match_watchlist(segments: Sequence[WatchlistSegment], sky: SkyIndex, is_eligible: Mask) -> Steps[Matches]:
    """Return the MAX_MATCHES_PER_ALERT nearest positions whose circles contain each eligible alert."""
    if not len(sky.located_indexes):
        return _NO_MATCHES
    nearest = _NearestPositions(sky.alert_count)
    for segment_index, segment in enumerate(segments):
        points = sky.project_circles(segment.circles)
        for order, start, stop in segment.row_ranges:
            yield
            for rows, alert_indexes in _generate_candidates(points[:, start:stop], sky.get_grid(order)):
                rows += start
                circles = segment.circles.take(rows, axis=0)
                offsets = sky.padded_vectors.take(alert_indexes, axis=0)
                offsets -= circles
                offsets *= offsets
                squared_chords = offsets[:, 0] + offsets[:, 1] + offsets[:, 2]
                found = (squared_chords <= circles[:, 3]).nonzero()[0]
                found = found[is_eligible[alert_indexes[found]]]
                position_ids = rows[found] + (segment_index << _ROW_BITS)
                pairs = Matches(alert_indexes[found].astype(np.int64), position_ids, squared_chords[found])
                yield from nearest.add_pairs(pairs)
                yield
    return nearest.get_matches()


def _generate_candidates(points: Floats, grid: AlertGrid) -> Iterator[tuple[Integers, NDArray[np.int32]]]:
    """Yield pairs of an index into `points` and an alert that its circle may contain."""
    minimum, maximum = grid.bounds
    is_inside = (points >= minimum[:, None]) & (points <= maximum[:, None])
    if not len(rows := (is_inside[0] & is_inside[1]).nonzero()[0]):
        return
    starts, stops = grid.find_members(points.take(rows, axis=1))
    occupied = (stops > starts).nonzero()[0]
    rows, stops = rows.take(occupied), stops.take(occupied)
    counts = stops - starts.take(occupied)
    pair_stops = counts.cumsum(dtype=np.int64)
    first = 0
    while first < len(rows):  # A step has at least one row, and so up to a pair for each alert.
        first_pair = int(pair_stops[first] - counts[first])
        part = slice(
            first, max(first + 1, int(pair_stops.searchsorted(first_pair + _PAIRS_PER_STEP, "right")))
        )
        members = (stops[part] - pair_stops[part]).repeat(counts[part])
        members += np.arange(first_pair, first_pair + len(members))
        yield rows[part].repeat(counts[part]), grid.alert_indexes.take(members)
        first = part.stop


def _keep_nearest(parts: Sequence[Matches]) -> tuple[Matches, Integers]:
    """Return the nearest pairs of each alert in `parts`, and the rank of each. Ties keep their order."""
    pairs = Matches(*map(np.concatenate, zip(*parts, strict=True)))
    pairs = pairs.select_pairs(np.lexsort((pairs.squared_chords, pairs.alert_indexes)))
    ranks = np.arange(len(pairs.alert_indexes)) - pairs.alert_indexes.searchsorted(pairs.alert_indexes)
    is_kept = ranks < MAX_MATCHES_PER_ALERT
    return pairs.select_pairs(is_kept), ranks[is_kept]


class _NearestPositions:
    """Collects pairs in a list, and folds them into a table with a row for each alert if there are many."""

    def __init__(self, alert_count: int) -> None:
        self._shape = alert_count, MAX_MATCHES_PER_ALERT
        self._pending = [_NO_MATCHES]
        self._pending_count = 0
        self._table: tuple[Integers, Floats] | None = None
        """Position IDs and squared chords, nearest first. An unused entry has an infinite chord."""

    def add_pairs(self, pairs: Matches) -> Steps[None]:
        if self._table is not None:
            pairs = pairs.select_pairs(pairs.squared_chords < self._table[1][pairs.alert_indexes, -1])
        if len(pairs.alert_indexes):
            self._pending.append(pairs)
            self._pending_count += len(pairs.alert_indexes)
        if self._pending_count >= _PAIRS_PER_STEP // 4:
            yield
            self._fold_pending()

    def get_matches(self) -> Matches:
        if self._table is None:
            return _keep_nearest(self._pending)[0] if self._pending_count else _NO_MATCHES
        position_ids, squared_chords = self._fold_pending()
        entries = np.nonzero(np.isfinite(squared_chords))
        return Matches(entries[0], position_ids[entries], squared_chords[entries])

    def _fold_pending(self) -> tuple[Integers, Floats]:
        self._table = self._table or (np.zeros(self._shape, np.int64), np.full(self._shape, np.inf))
        position_ids, squared_chords = self._table
        pairs, ranks = _keep_nearest(self._pending)
        self._pending, self._pending_count = [_NO_MATCHES], 0
        alerts = pairs.alert_indexes[ranks == 0]
        entries = np.cumsum(ranks == 0) - 1, ranks + MAX_MATCHES_PER_ALERT
        merged_ids = np.tile(position_ids[alerts], 2)
        merged_chords = np.hstack((squared_chords[alerts], np.full((len(alerts), self._shape[1]), np.inf)))
        merged_ids[entries], merged_chords[entries] = pairs.position_ids, pairs.squared_chords
        columns = np.argsort(merged_chords, kind="stable")[:, :MAX_MATCHES_PER_ALERT]
        position_ids[alerts] = np.take_along_axis(merged_ids, columns, 1)
        squared_chords[alerts] = np.take_along_axis(merged_chords, columns, 1)
        return self._table
