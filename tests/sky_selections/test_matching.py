"""Differential tests of the matcher against astropy's separations and mocpy's membership test."""

import json

import numpy as np
import pytest
from astropy import units
from astropy.coordinates import SkyCoord
from cdshealpix import neighbours, vertices
from mocpy import MOC

from polaris_relay.client import read_region
from polaris_relay.gateway.scheduler import run_steps
from polaris_relay.gateway.sky_selections import matching
from polaris_relay.gateway.sky_selections.matching import match_region, match_watchlist
from polaris_relay.gateway.sky_selections.segments import RegionSegment, WatchlistSegment, encode_segment
from polaris_relay.gateway.sky_selections.sky_index import MAX_RADII, ORDERS, SkyIndex, compute_cells
from polaris_relay.gateway_api.sky_selections import MAX_MATCHES_PER_ALERT, MAX_RADIUS_DEGREES, SelectionKind

CENTERS = [(150, -30), (0, 0), (359.9999, 12), (0, 90), (77, -90), (90, 41.8103149), (45, 0), (180, 80)]
"""An ordinary field, the RA wrap, the poles, and corners and edges of HEALPix's base cells."""


def create_segments(kind, lines, segment_count=3):
    segment_type = WatchlistSegment if kind is SelectionKind.WATCHLIST else RegionSegment
    size = -(-len(lines) // segment_count)
    return [
        segment_type(memoryview(run_steps(encode_segment(kind, lines[start : start + size], 1))[0]))
        for start in range(0, len(lines), size)
    ]


def find_matches(positions, radii, sky, is_eligible=None):
    rows = zip(positions.ra.deg.tolist(), positions.dec.deg.tolist(), radii.tolist(), strict=True)
    lines = [json.dumps([f"é{index}", *row]).encode() for index, row in enumerate(rows)]
    segments = create_segments(SelectionKind.WATCHLIST, lines)
    is_eligible = np.ones(sky.alert_count, bool) if is_eligible is None else is_eligible
    matches = run_steps(match_watchlist(segments, sky, is_eligible))
    indexes = [int(name[1:]) for name in matches.list_names(segments)]
    return list(
        zip(matches.alert_indexes.tolist(), indexes, strict=True)
    ), matches.compute_separations_arcsec()


def scatter_positions(rng, center, radius, count):
    angles, distances = rng.uniform(0, 360, count), radius * np.sqrt(rng.uniform(0, 1, count))
    return SkyCoord(*center, unit="deg").directional_offset_by(angles * units.deg, distances * units.deg)


@pytest.mark.parametrize("center", CENTERS)
@pytest.mark.parametrize("scale", [0.001, 0.05, 9.9])
@pytest.mark.parametrize("field_ratio", [1, 20], ids=["overlapping", "sparse"])
@pytest.mark.parametrize("tests_per_step", [1, 100_000])
def test_matches_equal_astropy(center, scale, field_ratio, tests_per_step, monkeypatch):
    monkeypatch.setattr(matching, "_TESTS_PER_STEP", tests_per_step)
    rng = np.random.default_rng(1)
    alerts, positions = (scatter_positions(rng, center, min(scale * field_ratio, 90), 600) for _ in range(2))
    radii = scale * 10 ** rng.uniform(-1.5, 0, len(positions))
    is_eligible, is_null = rng.random((2, len(alerts))) < [[0.9], [0.1]]
    sky = SkyIndex(np.where(is_null, np.nan, alerts.ra.deg), np.where(is_null, np.nan, alerts.dec.deg))
    separations = alerts[:, None].separation(positions[None, :]).deg
    expected = [
        (alert, position)
        for alert in np.flatnonzero(is_eligible & ~is_null)
        for position in sorted(
            np.flatnonzero(separations[alert] <= radii), key=separations[alert].__getitem__
        )[:MAX_MATCHES_PER_ALERT]
    ]
    pairs, separations_arcsec = find_matches(positions, radii, sky, is_eligible)
    assert len(expected) > 20
    assert pairs == expected
    assert separations_arcsec == pytest.approx([separations[pair] * 3600 for pair in pairs], abs=1e-8)


@pytest.mark.parametrize(("order", "max_radius"), list(zip(ORDERS.tolist(), MAX_RADII, strict=True)))
def test_largest_radius_of_each_order_reaches_across_cell_corners(order, max_radius):
    """Checks the values of MAX_RADII, on which the searches rely. A third more would fail.

    Cells are narrowest near the poles and the seams of the polar caps, which half of the alerts are at.
    """
    rng, radius = np.random.default_rng(order), min(max_radius, MAX_RADIUS_DEGREES)
    ra = np.concatenate((rng.uniform(0, 360, 100), 90.0 * rng.integers(0, 4, 100)))
    dec = np.concatenate((rng.uniform(-90, 90, 150), 90 - radius * rng.uniform(0, 5, 50)))
    longitudes, latitudes = vertices(compute_cells(ra, dec) >> 2 * (29 - order), order)
    alerts = SkyCoord(longitudes.ravel(), latitudes.ravel())
    near = neighbours(compute_cells(alerts.ra.deg, alerts.dec.deg) >> 2 * (29 - order), order)
    pairs = set(zip(near.ravel(), np.repeat(np.arange(len(alerts)), 9), strict=True))
    rims = alerts[:, None].directional_offset_by(np.arange(0, 360, 5) * units.deg, radius * units.deg)
    cells = compute_cells(rims.ra.deg.ravel(), rims.dec.deg.ravel()) >> 2 * (29 - order)
    assert set(zip(cells, np.repeat(np.arange(len(alerts)), 72), strict=True)) <= pairs


@pytest.mark.parametrize("center", CENTERS)
@pytest.mark.parametrize("max_radius", np.minimum(MAX_RADII, MAX_RADIUS_DEGREES).tolist())
def test_largest_radius_of_each_order_finds_an_alert_on_its_rim(center, max_radius):
    """Half of the circles are near `center`, where the projection is undistorted, and half cover the sky."""
    rng = np.random.default_rng(2)
    parts = [scatter_positions(rng, center, radius, 100) for radius in (min(60 * max_radius, 180), 180)]
    positions = SkyCoord(
        np.concatenate([part.ra for part in parts]), np.concatenate([part.dec for part in parts])
    )
    angles, distance = rng.uniform(0, 360, 200) * units.deg, 0.999999 * max_radius * units.deg
    alerts = positions.directional_offset_by(angles, distance)
    counts = (alerts[:, None].separation(positions[None, :]).deg <= max_radius).sum(axis=1)
    pairs, _ = find_matches(positions, np.full(200, max_radius), SkyIndex(alerts.ra.deg, alerts.dec.deg))
    assert counts.all() and len(set(pairs)) == len(pairs)
    assert np.array_equal(
        np.bincount([alert for alert, _ in pairs]), np.minimum(counts, MAX_MATCHES_PER_ALERT)
    )


def test_boundary_is_exact_to_a_microarcsecond():
    positions = SkyCoord([0, 10, 200], [0, 89.9999, -45], unit="deg")
    for offset_arcsec, expected in ((-1e-6, [(0, 0), (1, 1), (2, 2)]), (1e-6, [])):
        alerts = positions.directional_offset_by(270 * units.deg, (1 + offset_arcsec) * units.arcsec)
        assert (
            find_matches(positions, np.full(3, 1 / 3600), SkyIndex(alerts.ra.deg, alerts.dec.deg))[0]
            == expected
        )


@pytest.mark.parametrize("values", [[], [np.nan, np.inf]])
def test_batch_without_positions_matches_nothing(values):
    sky = SkyIndex(np.array(values), np.array(values))
    assert find_matches(SkyCoord([0], [0], unit="deg"), np.ones(1), sky)[0] == []
    assert not run_steps(match_region(create_segments(SelectionKind.REGION, [b"[0,0,11]"]), sky)).any()


@pytest.mark.parametrize("center", CENTERS)
def test_region_equals_mocpy(center):
    moc = MOC.from_cone(*(center * units.deg), radius=1 * units.deg, max_depth=12)
    alerts = scatter_positions(np.random.default_rng(2), center, 1.5, 5000)
    segments = create_segments(SelectionKind.REGION, read_region(moc).document.splitlines())
    is_inside = run_steps(match_region(segments, SkyIndex(alerts.ra.deg, alerts.dec.deg)))
    assert 1000 < is_inside.sum() < 4000
    assert is_inside.tolist() == moc.contains_skycoords(alerts).tolist()
