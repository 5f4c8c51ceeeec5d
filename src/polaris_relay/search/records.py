"""The rows of the index that are no alerts. Each has a cell below -1, a circle on the sky and a record.

| Cell | Rows | Record |
| GAP_CELL | One for each Gap | The Gap |
| IMAGE_CELL | One for each batch | An ImageRecord |
| Lower | One for each footprint, sorted by size and position | A FootprintRecord |
"""

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import msgspec
import numpy as np
from cdshealpix.nested import neighbours

from polaris_relay.gateway.sky_selections.sky_index import MAX_RADII, ORDERS, Integers, compute_cells
from polaris_relay.gateway_api.geometry import Circle, enclose_polygons
from polaris_relay.gateway_api.sky_selections import MAX_ORDER
from polaris_relay.gateway_api.stream import list_footprints
from polaris_relay.model.batch import Batch, CellMask, Corners, DetectorStatus
from polaris_relay.model.manifest import BatchManifest, Exposure, get_exposure_index
from polaris_relay.search.coverage import find_cone_order
from polaris_relay.search.gaps import WHOLE_SKY_DEGREES, enclose_points, list_gaps

GAP_CELL = -2
IMAGE_CELL = -3
_FIRST_FOOTPRINT_CELL = -(2**62)
_ORDER_SHIFT = 40


class ImageRecord(Exposure, frozen=True, omit_defaults=True):
    """Has only the fields that select the image."""

    exposure_index: int = 0


class FootprintRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    detector: str
    status: DetectorStatus
    corners: Corners | None
    """None for a detector without a result, which lies somewhere in the row's circle."""
    midpoint_mjd_tai: float | None
    band: str | None
    limiting_magnitude: float | None = None
    limiting_host_fraction: float | None = None
    unsearched_areas: tuple[Corners, ...] = ()
    other_corners: tuple[Corners, ...] = ()
    """Without `corners`, where the detector does not lie."""
    searched_box: tuple[float, ...] | None = None
    sky_lattice: Corners | None = None
    unsearched_mask: CellMask | None = None


class RecordRow(NamedTuple):
    cell: int | None
    """None for a footprint, whose cell derives from its circle."""
    circle: Circle
    record: bytes


def list_record_rows(manifest: BatchManifest, batch: Batch) -> Iterator[RecordRow]:
    """An image's circle is NaN without detectors, and the whole sky if none of them has corners."""
    encode, exposure = msgspec.msgpack.encode, manifest.exposure
    # A detector without a result has no band of its own, and may have no time.
    default_time = next(filter(None, (result.midpoint_mjd_tai for result in batch.results)), None)
    default_band = next(filter(None, (result.band for result in batch.results)), exposure.band)
    footprints = [
        FootprintRecord(
            item.detector,
            item.status,
            item.corners,
            result.midpoint_mjd_tai or default_time,
            result.band or default_band,
            item.limiting_magnitude,
            item.limiting_host_fraction,
            item.unsearched_areas,
            searched_box=item.searched_box,
            sky_lattice=stored.sky_lattice,
            unsearched_mask=stored.unsearched_mask,
        )
        for result in batch.results
        for item, stored in zip(list_footprints([result]), result.footprints, strict=False)
        if item.corners
    ]
    image_circle: Circle = (np.nan, np.nan, np.nan)
    if footprints:
        corners = np.array([item.corners for item in footprints])
        image_circle = enclose_points(corners.reshape(-1, 2))
        for circle, item in zip(enclose_polygons(corners).tolist(), footprints, strict=True):
            yield RecordRow(None, circle, encode(item))
    elif batch.results:
        image_circle = (0.0, 0.0, WHOLE_SKY_DEGREES)
    for gap in list_gaps(manifest, batch):
        yield RecordRow(GAP_CELL, circle := gap.compute_circle(), encode(gap))
        if gap.other_corners:
            loss, others = gap.losses[0], gap.other_corners
            item = FootprintRecord(
                loss.detector, loss.status, None, default_time, default_band, other_corners=others
            )
            yield RecordRow(None, circle, encode(item))
    # Images with equal labels share one check. The visibility of alerts does not depend on `start_time`.
    terms = exposure.program_terms and msgspec.structs.replace(exposure.program_terms, start_time=math.inf)
    omitted: dict[str, Any] = {
        "readout_time": 0.0,
        "field": None,
        "band": None,
        "key": None,
        "program_terms": terms,
    }
    labels = ImageRecord(
        **msgspec.structs.asdict(exposure) | omitted, exposure_index=get_exposure_index(manifest)
    )
    yield RecordRow(IMAGE_CELL, image_circle, encode(labels))


def compute_footprint_cells(ra: Any, dec: Any, radii: Any) -> Integers:
    """Return the order at which a cell and its neighbors contain each circle, followed by that cell."""
    orders = np.where(radii <= MAX_RADII[-1], find_cone_order(np.maximum(radii, MAX_RADII[0])), 0)
    cells = np.where(orders > 0, compute_cells(ra, dec) >> 2 * (MAX_ORDER - orders), 0)
    return np.asarray(_FIRST_FOOTPRINT_CELL + (orders << _ORDER_SHIFT) + cells, np.int64)


def list_footprint_cells(ra: float, dec: float) -> Integers:
    """Return every cell of a footprint whose circle may contain the position."""
    cell, parts = compute_cells(np.array([ra]), np.array([dec])), [np.zeros(1, np.int64)]
    for order in range(ORDERS[-1], ORDERS[0] + 1):
        cells = neighbours(cell >> 2 * (MAX_ORDER - order), order, num_threads=1).astype(np.int64)
        parts.append((order << _ORDER_SHIFT) + cells[cells >= 0])
    return _FIRST_FOOTPRINT_CELL + np.concatenate(parts)
