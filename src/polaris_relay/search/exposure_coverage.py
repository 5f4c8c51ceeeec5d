"""Lists the footprints of the exposures that overlap a region."""

import contextlib
from collections import defaultdict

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
from polaris_relay.storage.readers import BatchReader, read_batch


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
    yield from sources.withdrawn.read_withdrawals(stored)
    near_images: list[tuple[float, str]] = []
    unlocated_count = 0
    for source in sources.list_sources(stored, *time_range):
        yield
        images = source.images
        is_selected, radii = images.flag_selected(selection, *time_range), images.circles[:, 2]
        unlocated_count += int((is_selected & (radii == WHOLE_SKY_DEGREES)).sum())
        indexes = np.flatnonzero(is_selected & (radii < WHOLE_SKY_DEGREES))
        indexes = indexes[flag_near_circles([region], *images.circles[indexes].T)]
        near_images += zip(images.readout_times[indexes], images.ids.take(indexes).to_pylist(), strict=True)
    footprints_by_exposure: defaultdict[tuple[str, str], list[DetectorFootprint]] = defaultdict(list)
    exposures, footprint_count = [], 0
    for readout_time, image_id in sorted(near_images):
        yield
        exposure_id, footprints = _read_footprints(sources, image_id)
        footprints_by_exposure[exposure_id, format_time(readout_time)] += footprints
        if (footprint_count := footprint_count + len(footprints)) > MAX_COVERAGE_FOOTPRINTS:
            raise InvalidInputError(
                f"more than {MAX_COVERAGE_FOOTPRINTS:,} detectors are near the region: narrow the time range"
            )
    for key, footprints in footprints_by_exposure.items():
        if (yield from _overlaps_region(footprints, region)):
            exposures.append(ExposureCoverage(*key, footprints))
    warning = f"images without known corners are not listed: omitted_count={unlocated_count}"
    return exposures, [warning] * (unlocated_count > 0)


def _read_footprints(sources: SourceReader, image_id: str) -> tuple[str, list[DetectorFootprint]]:
    with contextlib.closing(BatchReader(sources.directory)) as batches:
        header, exposure_id = batches.find_header(image_id), find_exposure_id(batches, image_id)
        parent = header if exposure_id == image_id else batches.find_header(exposure_id)
    if header is None:
        raise RetryableError(f"this gateway has lost the header of image {image_id}")
    if parent and parent.readout_time != header.readout_time:
        exposure_id = image_id  # Its files have reused the parent's key.
    footprints = list_footprints(read_batch(sources.directory, header.sequence).decode_batch().results)
    changes = {"status": DetectorStatus.FAILED} if image_id in sources.withdrawn else {}
    return exposure_id, [msgspec.structs.replace(item, **changes) for item in footprints if item.corners]


def _overlaps_region(footprints: list[DetectorFootprint], region: Coverage) -> Steps[bool]:
    polygons = [item.corners for item in footprints if item.corners]
    for index in np.flatnonzero(flag_near_circles([region], *enclose_polygons(polygons).T)).tolist():
        yield
        starts, stops = get_ranges(create_polygon(polygons[index]))
        if region.intersects(starts, stops - 1).any():
            return True
    return False
