"""Matches the positions of a SkyIndex against a watch list or a region, in short steps.

Invariant: the memory of a match is proportional to the number of alerts, however many circles overlap.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polaris_relay.gateway.columns import join_values
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.gateway.sky_selections.segments import RegionSegment, WatchlistSegment
from polaris_relay.gateway.sky_selections.sky_index import Floats, Integers, SkyIndex
from polaris_relay.gateway_api.sky_selections import MAX_MATCHES_PER_ALERT

Mask = NDArray[np.bool_]
_TESTS_PER_STEP = 100_000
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

    def locate_names(
        self, segments: Sequence[WatchlistSegment]
    ) -> tuple[NDArray[np.uint8], NDArray[np.int32]]:
        """Return a buffer, and the start and stop of each pair's name in it."""
        if len(segments) == 1:
            return segments[0].locate_names(self.position_ids)
        data, spans = join_values(self.list_encoded_names(segments))
        return data, spans.astype(np.int32)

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
    from polaris_relay.gateway.sky_selections.matching_loops import find_candidates, list_pairs, match_rows

    if not len(sky.located_indexes):
        return _NO_MATCHES
    # Each matched alert gets the next row of the two tables, whose last column takes what is displaced.
    slots = np.zeros(sky.alert_count + 1, np.int32)  # The row of each alert, and then the last used row.
    shape = sky.alert_count + 1, MAX_MATCHES_PER_ALERT + 1
    nearest = slots, np.empty(shape, np.int64), np.empty(shape)
    for segment_index, segment in enumerate(segments):
        first_id = segment_index << _ROW_BITS
        for order, start, stop in segment.row_ranges:
            grid = tuple(sky.get_grid(order))
            rows = np.empty(stop - start, np.int32)
            start, stop = 0, find_candidates(segment.circles, start, stop, grid, rows)
            while start < stop:
                yield
                start = match_rows(
                    segment.circles, rows, start, stop, first_id, grid, is_eligible, nearest, _TESTS_PER_STEP
                )
    capacity = int(slots[-1]) * MAX_MATCHES_PER_ALERT
    pairs = Matches(np.empty(capacity, np.int64), np.empty(capacity, np.int64), np.empty(capacity))
    return pairs.select_pairs(slice(list_pairs(nearest, *pairs)))
