"""Computes the share of a sky map's probability, or of a MOC's area, that exposures have searched."""

import numpy as np
from cdshealpix.nested import healpix_to_lonlat
from numpy.typing import NDArray

from polaris_relay.client.selections.region_files import WeightedRanges
from polaris_relay.gateway_api.geometry import (
    convert_to_vectors,
    enclose_polygons,
    flag_contained,
    flag_in_box,
)
from polaris_relay.gateway_api.light_curves import ExposureCoverage
from polaris_relay.gateway_api.sky_selections import MAX_ORDER
from polaris_relay.model.batch import DetectorStatus

_SAMPLE_COUNT = 2**19
"""The samples are stratified along the HEALPix curve, so a probability has an error below about 1e-4."""


def _sample_positions(ranges: WeightedRanges) -> NDArray[np.float64]:
    """Return (ra, dec) of points that each represent an equal probability, by ascending declination."""
    order = np.argsort(ranges.starts)
    starts, sizes, weights = ranges.starts[order], ranges.sizes[order], ranges.weights[order]
    totals = np.cumsum(weights, dtype=np.float64)
    quantiles = (np.arange(_SAMPLE_COUNT) + np.random.default_rng(0).random(_SAMPLE_COUNT)) / _SAMPLE_COUNT
    rows = totals.searchsorted(quantiles * totals[-1])
    fractions = (totals[rows] - quantiles * totals[-1]) / weights[rows]
    offsets = np.minimum((fractions * sizes[rows]).astype(np.int64), sizes[rows] - 1)
    ra, dec = healpix_to_lonlat(starts[rows] + offsets, MAX_ORDER)
    return np.column_stack([ra.deg, dec.deg])[np.argsort(dec.deg)]


def compute_probabilities(
    ranges: WeightedRanges, exposures: list[ExposureCoverage]
) -> list[tuple[float, float]]:
    """Return for each exposure its own probability, and that of its union with the preceding ones."""
    positions = _sample_positions(ranges)
    vectors, declinations = convert_to_vectors(positions), positions[:, 1].copy()
    is_covered, probabilities = np.zeros(_SAMPLE_COUNT, np.bool_), []
    for exposure in exposures:
        is_searched = np.zeros(_SAMPLE_COUNT, np.bool_)
        if footprints := [item for item in exposure.footprints if item.status is DetectorStatus.OK]:
            polygons = np.array([item.corners for item in footprints])
            ((*center, radius),) = enclose_polygons(polygons.reshape(1, -1, 2))
            near = np.flatnonzero(vectors @ convert_to_vectors(center) >= np.cos(np.radians(radius)))
            near_vectors, near_declinations = vectors[near], declinations[near]
            for item, (_, dec, radius) in zip(footprints, enclose_polygons(polygons), strict=True):
                rows = slice(*near_declinations.searchsorted([dec - radius, dec + radius]))
                is_inside = flag_contained(item.corners, near_vectors[rows])
                if item.searched_box:
                    is_inside &= flag_in_box(item.corners, item.searched_box, near_vectors[rows])
                for area in item.unsearched_areas:
                    is_inside &= ~flag_contained(area, near_vectors[rows])
                is_searched[near[rows][is_inside]] = True
        is_covered |= is_searched
        probabilities.append((float(is_searched.mean()), float(is_covered.mean())))
    return probabilities
