"""Lists what each exposure says about one position, from the alerts and the footprints of the index.

Invariants:
- The images of one exposure key give one point. A detection outranks a limit, which outranks the rest.
- An image that the request may not see has no effect. A withdrawn one supplies neither alerts nor limits.
"""

import contextlib
import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.gateway_api.angles import parse_position
from polaris_relay.gateway_api.geometry import (
    compute_separations,
    convert_to_vectors,
    flag_contained,
    flag_in_box,
)
from polaris_relay.gateway_api.light_curves import (
    MAX_LIGHT_CURVE_POINTS,
    MAX_RADIUS_ARCSEC,
    LightCurvePoint,
    PointStatus,
)
from polaris_relay.model.alerts import format_alert_id
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.batch_outcome import get_status_label
from polaris_relay.model.detector_maps import CORNER_ORDER, is_masked, locate_position
from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.model.supplements import is_supplement_id
from polaris_relay.model.times import decode_time, format_time
from polaris_relay.search.alert_query import parse_number, parse_time_range
from polaris_relay.search.coverage import cover_circle
from polaris_relay.search.gaps import WHOLE_SKY_DEGREES
from polaris_relay.search.records import FootprintRecord, list_footprint_cells
from polaris_relay.search.sources import ImageTable, Source, SourceReader
from polaris_relay.search.tables import IMAGE_ID, INDEX, RADIUS, RECORD
from polaris_relay.storage.readers import BatchReader

_AB_MAGNITUDE_OF_NANOJANSKY = 31.4
_UNIX_EPOCH_MJD = 40_587
_ALERT_COLUMNS = {
    "midpoint_mjd_tai": "midpointMjdTai",
    "band": "band",
    "detector": "detector",
    "flux": "calibratedFlux",
    "flux_err": "calibratedFluxErr",
    "magnitude": "magnitude",
    "magnitude_err": "magnitudeErr",
    "is_negative": "isNegative",
    "flags": "flags",
}
_LIMIT_NAMES = ("limiting_flux", "limiting_magnitude", "limiting_host_fraction")
_decode_footprint = msgspec.msgpack.Decoder(FootprintRecord).decode

_Candidate = tuple[tuple[float, ...], int, dict[str, Any]]
"""A rank, of which the highest describes an exposure, the index of the image, and the point's fields."""


@dataclass(frozen=True)
class LightCurveQuery:
    ra: float
    dec: float
    radius_arcsec: float
    since: float
    until: float
    selection: BatchSelection


def parse_light_curve_query(query: Mapping[str, str], selection: BatchSelection) -> LightCurveQuery:
    return LightCurveQuery(
        *parse_position(query.get("ra", ""), query.get("dec", "")),
        parse_number("radius_arcsec", query["radius_arcsec"], 0.001, MAX_RADIUS_ARCSEC, "arcseconds"),
        *parse_time_range(query),
        selection,
    )


class LightCurveSearch:
    def __init__(self, sources: SourceReader, query: LightCurveQuery) -> None:
        self._sources = sources
        self._query = query
        self._position = convert_to_vectors([query.ra, query.dec])
        self._points: dict[tuple[int, bool], tuple[tuple[Any, ...], LightCurvePoint]] = {}
        """By exposure and by whether it is a detection: the best point so far, after its rank."""

    def find_points(self, stored: SequenceSet) -> Steps[tuple[list[LightCurvePoint], list[str]]]:
        """Return the light curve and its warnings."""
        query, unlocated = self._query, set[int]()
        starts, stops = cover_circle(query.ra, query.dec, query.radius_arcsec / 3600)
        footprint_cells = np.sort(list_footprint_cells(query.ra, query.dec))
        alert_names = [IMAGE_ID, "ra", "dec", INDEX, *_ALERT_COLUMNS.values()]
        view = yield from self._sources.open_view(stored)
        for source in self._sources.list_sources(stored, query.since, query.until):
            yield
            images = source.images
            is_selected = view.flag_selected(source, query.selection, query.since, query.until)
            is_withdrawn = images.flag_withdrawn(view.withdrawn)
            is_valid = is_selected & ~is_withdrawn
            is_unlocated = is_valid & (images.circles[:, 2] == WHOLE_SKY_DEGREES)
            unlocated.update(map(images.get_exposure_key, np.flatnonzero(is_unlocated).tolist()))
            for rows in source.read_rows(starts, stops - 1, alert_names):
                self._add_candidates(images, self._list_detections(source, rows, is_valid))
                yield
            for rows in source.read_rows(
                footprint_cells, footprint_cells, [IMAGE_ID, "ra", "dec", RADIUS, RECORD]
            ):
                self._add_candidates(images, self._list_footprints(source, rows, is_selected, is_withdrawn))
                yield
        points = self._merge_points()
        count = len(unlocated - {key for key, _ in self._points})
        warning = f"exposures without known corners are listed only with a detection: omitted_count={count}"
        selection = query.selection, query.since, query.until
        warnings = yield from self._sources.warn_of_unstated_instruments(stored, *selection)
        return points, [warning] * (count > 0) + warnings

    def _compute_separations(self, rows: pa.Table) -> Any:
        points = np.column_stack([rows["ra"].to_numpy(), rows["dec"].to_numpy()])
        return compute_separations(convert_to_vectors(points), self._position)

    def _list_detections(self, source: Source, rows: pa.Table, is_valid: Any) -> Iterator[_Candidate]:
        separations, indexes = (
            3600 * self._compute_separations(rows),
            source.images.find_indexes(rows[IMAGE_ID]),
        )
        is_match = (separations <= self._query.radius_arcsec) & is_valid[indexes]
        columns = (
            rows.filter(is_match).to_pylist(),
            separations[is_match].tolist(),
            indexes[is_match].tolist(),
        )
        for row, separation, index in zip(*columns, strict=True):
            fields = {name: row[column] for name, column in _ALERT_COLUMNS.items()}
            if fields["flux"] is None and fields["magnitude"] is not None:  # Before release 0.7.0.
                flux = _convert_to_flux(fields["magnitude"])
                fields["flux"] = -flux if fields["is_negative"] else flux
                fields["flux_err"] = (
                    fields["magnitude_err"] and flux * fields["magnitude_err"] * math.log(10) / 2.5
                )
            fields["alert_id"] = format_alert_id(row[IMAGE_ID], row["detector"], row[INDEX])
            yield (
                (-separation,),
                index,
                fields | {"status": PointStatus.DETECTED, "separation_arcsec": separation},
            )

    def _list_footprints(
        self, source: Source, rows: pa.Table, is_selected: Any, is_withdrawn: Any
    ) -> Iterator[_Candidate]:
        rows = rows.filter(self._compute_separations(rows) <= rows[RADIUS].to_numpy())
        indexes = source.images.find_indexes(rows[IMAGE_ID])
        footprints = list(map(_decode_footprint, rows[RECORD].to_pylist()))
        corners = np.array([item.corners or ((0, 0),) * 4 for item in footprints]).reshape(-1, 4, 2)
        flags = flag_contained(corners, self._position).tolist()
        for item, index, is_inside in zip(footprints, indexes.tolist(), flags, strict=True):
            point = None
            if item.corners and (item.sky_lattice or (is_inside and item.unsearched_mask)):
                lattice = item.sky_lattice or tuple(item.corners[corner] for corner in CORNER_ORDER)
                point = locate_position(lattice, (self._query.ra, self._query.dec))
                is_inside = point is not None
            is_possible = item.corners is None and not self._is_in_any(item.other_corners)
            if not ((is_inside or is_possible) and is_selected[index]):
                continue
            fields = {"midpoint_mjd_tai": item.midpoint_mjd_tai, "band": item.band, "detector": item.detector}
            if is_withdrawn[index]:
                rank, reason = -2, "the alerts are withdrawn"
            elif item.status is not DetectorStatus.OK:
                rank, reason = -is_possible, f"the detector is {get_status_label(item.status)}"
                reason += ", and its corners are unknown" * is_possible
            elif self._is_in_any(item.unsearched_areas):
                rank, reason = 1, "this part of the detector is undefined, obscured or outside the reference"
            elif not self._is_in_searched_box(item, point):
                rank, reason = 1, "the position is at the border of the detector or of the reference"
            elif point is not None and item.unsearched_mask and is_masked(item.unsearched_mask, point):
                rank, reason = 1, "the position is at undefined or saturated pixels"
            else:
                magnitude = item.limiting_magnitude
                flux = None if magnitude is None else _convert_to_flux(magnitude)
                fields |= zip(_LIMIT_NAMES, (flux, magnitude, item.limiting_host_fraction), strict=True)
                yield (2, magnitude or -math.inf), index, fields | {"status": PointStatus.LIMIT}
                continue
            yield (rank, 0), index, fields | {"status": PointStatus.NOT_SEARCHED, "reason": reason}

    def _is_in_searched_box(self, item: FootprintRecord, point: complex | None) -> bool:
        if not (box := item.searched_box):
            return True
        if point is None:
            return bool(flag_in_box(item.corners, box, self._position))
        return box[0] <= point.real <= box[2] and box[1] <= point.imag <= box[3]

    def _is_in_any(self, polygons: Any) -> bool:
        return bool(polygons) and bool(flag_contained(polygons, self._position).any())

    def _add_candidates(self, images: ImageTable, candidates: Iterator[_Candidate]) -> None:
        for rank, index, fields in candidates:
            image_id, readout_time = images.ids[index].as_py(), format_time(images.readout_times[index])
            exposure_key = images.get_exposure_key(index)
            key = exposure_key, fields["status"] is PointStatus.DETECTED
            total_rank = rank, image_id, fields["detector"]  # The layout of the index decides no tie.
            if key not in self._points or total_rank > self._points[key][0]:
                instrument = images.get_instrument(index)
                point = LightCurvePoint(image_id, readout_time=readout_time, instrument=instrument, **fields)
                self._points[key] = total_rank, point
        if len(self._points) > 2 * MAX_LIGHT_CURVE_POINTS:
            self._merge_points()

    def _merge_points(self) -> list[LightCurvePoint]:
        points = {key: point for (key, is_detected), (_, point) in self._points.items() if not is_detected}
        for (key, is_detected), (_, point) in self._points.items():
            if is_detected:
                limits = {name: getattr(points.get(key), name, None) for name in _LIMIT_NAMES}
                points[key] = msgspec.structs.replace(point, **limits)
        if len(points) > MAX_LIGHT_CURVE_POINTS:
            raise InvalidInputError(
                f"more than {MAX_LIGHT_CURVE_POINTS:,} exposures cover the position: narrow the time range"
            )
        with contextlib.closing(BatchReader(self._sources.directory)) as batches:
            renamed = [
                msgspec.structs.replace(point, image_id=find_exposure_id(batches, point.image_id))
                for point in points.values()
            ]
        return sorted(renamed, key=_get_sort_key)


def _convert_to_flux(magnitude: float) -> float:
    return math.pow(10, 0.4 * (_AB_MAGNITUDE_OF_NANOJANSKY - magnitude))


def _get_sort_key(point: LightCurvePoint) -> tuple[float, str, str]:
    """Only a point without a time is sorted by its readout, which may be the time of the ingest."""
    mjd = point.midpoint_mjd_tai or _UNIX_EPOCH_MJD + decode_time(point.readout_time) / 86_400
    return mjd, point.readout_time, point.image_id


def find_exposure_id(batches: BatchReader, image_id: str) -> str:
    """Return `image_id`, or for a supplementary image the ID of its parent."""
    if not is_supplement_id(image_id):
        return image_id
    if (summary := batches.get_summary(image_id)) is None:
        raise RetryableError(f"this gateway has lost the header of image {image_id}")
    return (summary.inputs and summary.inputs.parent_image_id) or image_id.rpartition("+")[0]
