"""Computes the `history.*` operands of alerts from the index. See journal/decisions/histories.md.

An alert is *earlier* than another if it is of another exposure and has the lower `midpointMjdTai`, or an
equal one and the earlier readout. The alerts of withdrawn and of invisible images do not count.
"""

import itertools
import math
import time
from collections.abc import Callable
from typing import Any

import numpy as np
from cdshealpix.nested import neighbours

from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.history_values import AlertPositions, History
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.gateway.sky_selections.sky_index import ORDERS, Integers, SkyIndex
from polaris_relay.gateway_api.sky_selections import MAX_ORDER
from polaris_relay.model.sequence import SequenceNumber, SequenceSet
from polaris_relay.search.history_files import EMPTY_BLOCK, HistoryFiles
from polaris_relay.search.sources import Source, SourceReader, StoreView

_USE_INTERVAL_S = 3 * 86_400
"""History files are written for this long after the last use, which covers a day and a cloudy night."""
_COARSE_ORDER = 12
"""Most alerts need one cell of this order, which is 52 arcseconds wide."""
_CENTER_NEIGHBOR = 4
"""The column of `neighbours` that has the cell itself."""
_IMAGE = np.dtype([("readout_time", "f8"), ("exposure_key", "i8"), ("is_counted", "?")], align=True)
_ALERT = np.dtype(
    [
        *((name, "f8") for name in ("ra", "dec", "mjd", "readout_time")),
        *((name, "i8") for name in ("exposure_key", "block_number", "count")),
        ("first_mjd", "f8"),
        ("band", "u8"),
    ]
)
_PREVIOUS = np.dtype([(name, "f8") for name in ("mjd", "readout_time", "haversine", "magnitude")])
"""The latest match. Each alert has two: of any band, and of its own."""

HistoryLookup = Callable[[AlertPositions, Any, Any], Steps[History]]
"""Takes alerts, their readout times and their exposure keys. The last two may be scalars."""


def _list_near_cells(positions: AlertPositions) -> tuple[Integers, Integers]:
    """Return the ascending cells of _COARSE_ORDER in which an alert may have a match, and that alert."""
    cells, indexes = SkyIndex(positions.ra, positions.dec).sorted_cells
    if not len(cells):
        return cells, indexes
    order = int(ORDERS[0])  # MAX_RADII[0] exceeds the radius of a match.
    near = neighbours(cells >> 2 * (MAX_ORDER - order), order, num_threads=1).astype(np.int64)
    near >>= 2 * (order - _COARSE_ORDER)
    is_distinct = near != (cells >> 2 * (MAX_ORDER - _COARSE_ORDER))[:, None]
    is_distinct[:, _CENTER_NEIGHBOR] = True
    pairs = np.sort((near << 32 | indexes[:, None])[is_distinct & (near >= 0)])
    return pairs >> 32, pairs & 0xFFFF_FFFF


def _load_loop() -> None:
    """Import numba and compile the loop, or load it from numba's cache."""
    from polaris_relay.search.history_loop import match_block

    totals = np.zeros(0, _ALERT), np.zeros((0, 2), _PREVIOUS)
    match_block(EMPTY_BLOCK, np.zeros(0, _IMAGE), *totals, np.zeros(0, np.int64), 1)


class HistoryFinder:
    def __init__(self, sources: SourceReader) -> None:
        self.directory = sources.directory
        self._sources = sources
        self._files = HistoryFiles(sources.directory, sources.index)
        self._use_time = -math.inf

    def start_use(self) -> None:
        """Have `update_files` write the history files, and load the loop. Any thread may call it."""
        self._use_time = time.monotonic()
        _load_loop()

    def update_files(self) -> bool:
        """Call it on the thread that updates the index. Return False if idle."""
        return self._files.update_files(time.monotonic() < self._use_time + _USE_INTERVAL_S)

    def prepare_batch(self, sequence: SequenceNumber) -> None:
        """Convert a stored batch now, so that the history of the next one does not wait for that."""
        if not any(sequence in file.sequences for file in self._sources.index.files):
            next(self._files.read_blocks(self._sources.get_batch(sequence)[1], [0]))

    def load_sources(self, stored: SequenceSet) -> Steps[None]:
        """Read the withdrawals and the images of each source, and convert the batches outside the index."""
        view = yield from self._sources.open_view(stored)
        for source in self._sources.list_sources(stored):
            self._describe_images(view, source, BatchSelection())
            if source.file is None:
                next(self._files.read_blocks(source, [0]))
            yield

    def find_history(
        self,
        stored: SequenceSet,
        selection: BatchSelection,
        earliest_pending_time: float,
        positions: AlertPositions,
        readout_times: Any,
        exposure_keys: Any,
    ) -> Steps[History]:
        from polaris_relay.search.history_loop import match_block

        self._use_time = time.monotonic()
        alerts = np.zeros(len(positions.ra), _ALERT)
        alerts["ra"], alerts["dec"], alerts["mjd"], alerts["band"] = positions
        alerts["readout_time"], alerts["exposure_key"] = readout_times, exposure_keys
        previous = np.zeros((len(alerts), 2), _PREVIOUS)
        alerts["first_mjd"], previous["mjd"], previous["magnitude"] = np.inf, -np.inf, np.nan
        cells, indexes = _list_near_cells(positions)
        block_numbers = itertools.count(1)
        view = yield from self._sources.open_view(stored)
        for source in self._sources.list_sources(stored) if len(cells) else ():
            yield
            shift = 2 * (MAX_ORDER - _COARSE_ORDER)
            starts = cells.searchsorted(source.first_cells >> shift)
            stops = cells.searchsorted(source.last_cells >> shift, "right")
            if groups := np.flatnonzero(starts < stops).tolist():
                images = self._describe_images(view, source, selection)
                for group, block in zip(groups, self._files.read_blocks(source, groups), strict=True):
                    near_indexes = indexes[starts[group] : stops[group]]
                    match_block(block, images, alerts, previous, near_indexes, next(block_numbers))
                    yield
        counts = np.full(len(alerts), np.nan)
        counts[indexes] = alerts["count"][indexes]
        first_mjds = np.where(alerts["count"] > 0, alerts["first_mjd"], np.nan)
        magnitudes, band_magnitudes = previous["magnitude"].T.astype(np.float32, order="C")
        return History(
            counts, first_mjds, magnitudes, band_magnitudes, alerts["readout_time"] <= earliest_pending_time
        )

    def _describe_images(self, view: StoreView, source: Source, selection: BatchSelection) -> Any:
        table = source.images
        images = np.empty(len(table.ids), _IMAGE)
        images["readout_time"], images["exposure_key"] = table.readout_times, table.exposure_keys
        images["is_counted"] = view.flag_standing(source, selection)
        return images
