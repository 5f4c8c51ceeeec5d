"""Compares detections with the truth list of a synthetic exposure."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.batch import DETECTION_FIELDS, DetectorResult

_MATCH_RADIUS_PIXELS = 2.0


@dataclass(frozen=True)
class Score:
    completeness: float
    """Share of the changes above the significance limit that have a detection."""
    purity: float
    """Share of the detections above the significance limit that have a change."""
    missed_count: int
    """Changes above the significance limit that have no detection."""


def _get_points(records: NDArray[np.void], flux_field: str) -> NDArray[np.float64]:
    """The third coordinate keeps records of opposite sign beyond the match radius."""
    return np.column_stack([records["x"], records["y"], np.sign(records[flux_field]) * _MATCH_RADIUS_PIXELS])


def _flag_matched(points: NDArray[np.float64], candidates: NDArray[np.float64]) -> list[bool]:
    """Flag each row of `points` that has a row of `candidates` within the match radius."""
    candidates = candidates[np.argsort(candidates[:, 0])]
    starts = np.searchsorted(candidates[:, 0], points[:, 0] - _MATCH_RADIUS_PIXELS, "left")
    stops = np.searchsorted(candidates[:, 0], points[:, 0] + _MATCH_RADIUS_PIXELS, "right")
    return [
        bool((np.linalg.norm(candidates[start:stop] - point, axis=1) <= _MATCH_RADIUS_PIXELS).any())
        for point, start, stop in zip(points, starts, stops, strict=True)
    ]


def score_results(
    results: Iterable[DetectorResult], truth: Mapping[str, NDArray[np.void]], min_snr: float = 8.0
) -> Score:
    """A detection matches a change of the same sign within two pixels."""
    detections_by_detector = {result.detector: result.detections for result in results}
    is_found: list[bool] = []
    is_real: list[bool] = []
    for detector, changes in truth.items():
        detections = np.frombuffer(detections_by_detector.get(detector, b""), DETECTION_FIELDS)
        expected, actual = _get_points(changes, "flux"), _get_points(detections, "psfFlux")
        is_found += _flag_matched(expected[changes["snr"] > min_snr], actual)
        is_real += _flag_matched(actual[detections["snr"] > min_snr], expected)
    return Score(float(np.mean(is_found or [True])), float(np.mean(is_real or [True])), is_found.count(False))
