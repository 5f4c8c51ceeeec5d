"""Lists the footprints of the exposures that overlap a region."""

import contextlib

import msgspec
import numpy as np

from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.scheduler import Steps
from polaris_relay.gateway.sky_selections.store import OpenSelection
from polaris_relay.gateway_api.geometry import enclose_polygons
from polaris_relay.gateway_api.light_curves import MAX_COVERAGE_FOOTPRINTS, ExposureCoverage
from polaris_relay.gateway_api.stream import DetectorFootprint, list_footprints
from polaris_relay.model.batch import DetectorStatus
from polaris_relay.model.errors import InvalidInputError, RetryableError
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.model.times import format_time
from polaris_relay.search.coverage import (
    Coverage,
    cover_region,
    create_polygon,
    flag_near_circles,
    get_ranges,
)
from polaris_relay.search.gaps import WHOLE_SKY_DEGREES
from polaris_relay.search.light_curves import find_exposure_id
from polaris_relay.search.sources import SourceReader
from polaris_relay.storage.readers import BatchReader


def find_coverage(
    sources: SourceReader,
    stored: SequenceSet,
    selected_region: OpenSelection,
    time_range: tuple[float, float],
    selection: BatchSelection,
) -> Steps[tuple[list[ExposureCoverage], list[str]]]:
    """Return the exposures, oldest first, and the warnings."""
    yield from selected_region.verify_segments()
    region = cover_region(selected_region.segments)
    view = yield from sources.open_view(stored)
    near_images: list[tuple[float, int, str, int]] = []
    unlocated_count = 0
    for source in sources.list_sources(stored, *time_range):
        yield
        images = source.images
        is_selected, radii = view.flag_selected(source, selection, *time_range), images.circles[:, 2]
        unlocated_count += int((is_selected & (radii == WHOLE_SKY_DEGREES)).sum())
        indexes = np.flatnonzero(is_selected & (radii < WHOLE_SKY_DEGREES))
        indexes = indexes[flag_near_circles([region], *images.circles[indexes].T)]
        for index, image_id in zip(indexes.tolist(), images.ids.take(indexes).to_pylist(), strict=True):
            near_images.append(
                (images.readout_times[index], len(image_id), image_id, images.get_exposure_key(index))
            )
    exposures_by_key: dict[int, ExposureCoverage] = {}
    exposures, footprint_count = [], 0
    for readout_time, _, image_id, key in sorted(near_images):
        yield
        exposure_id, footprints = _read_footprints(sources, image_id)
        if image_id in view.withdrawn:
            footprints = [msgspec.structs.replace(item, status=DetectorStatus.FAILED) for item in footprints]
        exposure = exposures_by_key.setdefault(
            key, ExposureCoverage(exposure_id, format_time(readout_time), [])
        )
        exposure.footprints.extend(footprints)
        if (footprint_count := footprint_count + len(footprints)) > MAX_COVERAGE_FOOTPRINTS:
            raise InvalidInputError(
                f"more than {MAX_COVERAGE_FOOTPRINTS:,} detectors are near the region: narrow the time range"
            )
    for exposure in exposures_by_key.values():
        if (yield from _overlaps_region(exposure.footprints, region)):
            exposures.append(exposure)
    warning = f"images without known corners are not listed: omitted_count={unlocated_count}"
    warnings = yield from sources.warn_of_unstated_instruments(stored, selection, *time_range)
    return exposures, [warning] * (unlocated_count > 0) + warnings


def _read_footprints(sources: SourceReader, image_id: str) -> tuple[str, list[DetectorFootprint]]:
    with contextlib.closing(BatchReader(sources.directory)) as batches:
        header, exposure_id = batches.find_listed_header(image_id), find_exposure_id(batches, image_id)
        parent = header if exposure_id == image_id else batches.find_header(exposure_id)
    if header is None:
        raise RetryableError(f"this gateway has lost the header of image {image_id}")
    outcome = header.summary.outcome
    if (parent and parent.readout_time != header.readout_time) or (outcome and outcome.exposure_index):
        exposure_id = image_id  # Its files have reused the parent's key.
    footprints = list_footprints(sources.index.read_batch(header.sequence).batch.results)
    return exposure_id, [item for item in footprints if item.corners]


def _overlaps_region(footprints: list[DetectorFootprint], region: Coverage) -> Steps[bool]:
    polygons = [item.corners for item in footprints if item.corners]
    for index in np.flatnonzero(flag_near_circles([region], *enclose_polygons(polygons).T)).tolist():
        yield
        starts, stops = get_ranges(create_polygon(polygons[index]))
        if region.intersects(starts, stops - 1).any():
            return True
    return False
