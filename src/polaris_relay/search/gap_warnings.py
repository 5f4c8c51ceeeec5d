"""Tells a search of a position from which images the absence of an alert means nothing.

The test is conservative: a gap within a few percent of its size, or of the search's radius, counts too.
See journal/decisions/footprints.md.
"""

from collections.abc import Sequence
from functools import cached_property

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from polaris_relay.gateway.filters import AlertFilter
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.gateway.sky_selections.sky_index import Integers
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.batch_outcome import get_status_label
from polaris_relay.model.repairs import OutcomeLookup, find_repaired_statuses, list_later_outcomes
from polaris_relay.search.coverage import (
    Coverage,
    convert_cone,
    cover_filter,
    create_circle,
    create_polygon,
    flag_near_circles,
    get_ranges,
)
from polaris_relay.search.gaps import WHOLE_SKY_DEGREES, Gap, Loss, enclose_points
from polaris_relay.search.tables import IMAGE_ID, RADIUS, READOUT_TIME, RECORD

GAP_SCHEMA = pa.schema(
    {IMAGE_ID: pa.string(), RECORD: pa.binary()}
    | dict.fromkeys((READOUT_TIME, "ra", "dec", RADIUS), pa.float64())
)
MAX_EXAMINED_GAPS = 2000
"""Bounds the time of a search. Each further gap near its position is reported as possible."""
_MAX_NAMED_IMAGES = 3


def _cover_cone_closely(center: NDArray[np.float64], squared_chord: float) -> Integers:
    ra, dec, radius = convert_cone(center, squared_chord)
    return get_ranges(create_circle(ra, dec, radius))


def _describe_images(losses_by_image: dict[str, list[Loss]]) -> str:
    names = []
    for image_id, losses in list(losses_by_image.items())[:_MAX_NAMED_IMAGES]:
        loss, *others = dict.fromkeys(losses)
        extension = "" if loss.extension is None else f" extension {loss.extension}"
        more = f", and {len(others)} more" if others else ""
        status = "" if loss.status is DetectorStatus.OK else f" {get_status_label(loss.status)}"
        names.append(f"{image_id} (detector {loss.detector}{extension}{status}{more})")
    return ", ".join(names) + ", ..." * (len(losses_by_image) > _MAX_NAMED_IMAGES)


class GapCollector:
    def __init__(self, alert_filter: AlertFilter, selection_coverages: Sequence[Coverage]) -> None:
        self._filter, self._selection_coverages = alert_filter, selection_coverages
        self._tables: list[pa.Table] = []

    @cached_property
    def coverages(self) -> list[Coverage]:
        """Empty unless the search is confined to a part of the sky."""
        return [*filter(None, [cover_filter(self._filter, _cover_cone_closely)]), *self._selection_coverages]

    def select_near_rows(self, table: pa.Table) -> pa.Table:
        """Return the rows of `table`, which has GAP_SCHEMA, that may overlap the search."""
        return table.filter(
            flag_near_circles(self.coverages, *(table[name].to_numpy() for name in ("ra", "dec", RADIUS)))
        )

    def add_rows(self, table: pa.Table) -> None:
        self._tables.append(table)

    def _overlaps_search(self, gap: Gap) -> Steps[bool]:
        ra, dec, radius = gap.compute_circle()
        area = create_polygon(gap.corners) if gap.corners else create_circle(ra, dec, radius)
        if gap.other_corners:
            circles = np.array(list(map(enclose_points, gap.other_corners)))
            for index in np.flatnonzero(flag_near_circles(self.coverages, *circles.T)).tolist():
                yield
                area = area.intersection(create_polygon(gap.other_corners[index]).complement())
        starts, stops = get_ranges(area)
        return all(coverage.intersects(starts, stops - 1).any() for coverage in self.coverages)

    def list_warnings(self, earliest_time: float, get_outcome: OutcomeLookup) -> Steps[list[str]]:
        """Describe the gaps from `earliest_time` on that no supplementary image has filled."""
        if not self._tables:
            return []
        table = pa.concat_tables(self._tables)
        table = table.filter(table[READOUT_TIME].to_numpy() >= earliest_time)
        times, radii = table[READOUT_TIME].to_numpy(), table[RADIUS].to_numpy()
        table = table.take(np.lexsort((-times, radii == WHOLE_SKY_DEGREES)))
        located: dict[str, list[Loss]] = {}
        unlocated: dict[str, list[Loss]] = {}
        unsearched: dict[str, list[Loss]] = {}
        for row in table.slice(0, MAX_EXAMINED_GAPS).select([IMAGE_ID, RECORD]).to_pylist():
            yield
            gap = msgspec.msgpack.decode(row[RECORD], type=Gap)
            losses = _remove_repaired(row[IMAGE_ID], gap.losses, get_outcome)
            if losses and (yield from self._overlaps_search(gap)):
                is_partial = losses[0].status is DetectorStatus.OK
                group = unsearched if is_partial else located if gap.corners else unlocated
                group.setdefault(row[IMAGE_ID], []).extend(losses)
        warnings = [
            f"alerts {text} in {len(images):,} image{'s' * (len(images) > 1)}: {_describe_images(images)}"
            for images, text in (
                (located, "are absent where a detector covers the searched sky"),
                (unlocated, "may be absent, because a detector without a result has unknown corners,"),
                (unsearched, "may be absent, because a part of a detector was not searched,"),
            )
            if images
        ]
        if (count := len(table) - MAX_EXAMINED_GAPS) > 0:
            warnings.append(
                f"{count:,} more detectors without a result are not examined: narrow the time range"
            )
        return warnings


def _remove_repaired(image_id: str, losses: Sequence[Loss], get_outcome: OutcomeLookup) -> list[Loss]:
    if not (later := list_later_outcomes(image_id, get_outcome)):
        return list(losses)
    completed = {name for outcome in later for name in outcome.completed_files}
    statuses = find_repaired_statuses(image_id, get_outcome(image_id), get_outcome)

    def is_repaired(loss: Loss) -> bool:
        # No supplementary image supplies an absent extension, or further alerts of a detector with a result.
        is_final = loss.status in (DetectorStatus.TRUNCATED, DetectorStatus.OK) or (
            loss.status is DetectorStatus.MISSING and loss.extension
        )
        return loss.status in statuses or (loss.file_name in completed and not is_final)

    return [loss for loss in losses if not is_repaired(loss)]
