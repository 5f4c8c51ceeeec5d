"""The parts of an image that lack alerts, because a detector is failed, missing, skipped or truncated,
or because the pipeline did not search an area of it.

The index stores each gap as a row beside the alerts, so that a search reads only those of its time range.
"""

from collections.abc import Iterator
from typing import Any

import msgspec

from polaris_relay.gateway_api.geometry import enclose_polygons
from polaris_relay.gateway_api.stream import list_footprints
from polaris_relay.model.batch import Batch, Corners, DetectorResult, DetectorStatus
from polaris_relay.model.detector_maps import trace_outline
from polaris_relay.model.manifest import BatchManifest

WHOLE_SKY_DEGREES = 180.0
_MAX_SPACING_RADII = 3
"""The centers of adjacent detectors are assumed to be at most 1.5 diagonals apart."""


class Loss(msgspec.Struct, frozen=True, array_like=True):
    detector: str
    extension: str | None
    status: DetectorStatus
    """OK for an unsearched area of a detector that has a result."""
    file_name: str


class Gap(msgspec.Struct, frozen=True, array_like=True):
    losses: tuple[Loss, ...]
    """One with `corners`, or else all of the image whose corners are unknown."""
    corners: Corners | None
    """More than four if the edges are curved."""
    other_corners: tuple[Corners, ...] = ()
    """Without `corners`, the detectors whose positions are known. The gap lies beside them."""

    def compute_circle(self) -> tuple[float, float, float]:
        """Return the ra, dec and radius in degrees of a circle that contains the gap."""
        if self.corners:
            return enclose_points(self.corners)
        if not self.other_corners:
            return 0.0, 0.0, WHOLE_SKY_DEGREES
        ra, dec, radius = enclose_points([point for corners in self.other_corners for point in corners])
        spacing = _MAX_SPACING_RADII * max(enclose_points(corners)[2] for corners in self.other_corners)
        return ra, dec, min(radius + spacing * len(self.losses), WHOLE_SKY_DEGREES)


def enclose_points(points: Any) -> tuple[float, float, float]:
    """Return the ra, dec and radius in degrees of a circle that contains `points`."""
    ra, dec, radius = enclose_polygons([points])[0].tolist()
    return ra, dec, radius


def list_gaps(manifest: BatchManifest, batch: Batch) -> Iterator[Gap]:
    file_names = {entry.detector: entry.file.name for entry in manifest.batch_entries if entry.detector}
    skipped = file_names.keys() - {result.detector for result in batch.results}
    results = [*batch.results]
    if manifest.exposure.is_science:
        results += (DetectorResult(detector, DetectorStatus.NO_REFERENCE) for detector in sorted(skipped))
    outlines: dict[tuple[str, str | None], Corners] = {}
    for result in batch.results:
        for footprint in result.footprints:
            if footprint.sky_lattice:
                outlines[result.detector, footprint.extension] = trace_outline(footprint.sky_lattice)
            for area in footprint.unsearched_areas:
                file_name = file_names.get(result.detector, result.detector)
                yield Gap((Loss(result.detector, footprint.extension, DetectorStatus.OK, file_name),), area)
    footprints, unlocated = list_footprints(results), []
    for item in footprints:
        if item.status is not DetectorStatus.OK:
            loss = Loss(
                item.detector, item.extension, item.status, file_names.get(item.detector, item.detector)
            )
            if item.corners:
                yield Gap((loss,), outlines.get((item.detector, item.extension), item.corners))
            else:
                unlocated.append(loss)
    if unlocated:
        yield Gap(tuple(unlocated), None, tuple(item.corners for item in footprints if item.corners))
