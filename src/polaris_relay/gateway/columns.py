"""The alerts of a batch as one array per field, for filters."""

from collections.abc import Callable, Sequence
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from polaris_relay.model.alerts import concatenate_detections, format_alert_id
from polaris_relay.model.batch import DETECTION_FIELDS, Batch

NUMBER_FIELDS = (*(name for name, _ in DETECTION_FIELDS), "midpointMjdTai")
TEXT_FIELDS = ("alertId", "detector", "band")

Truth = NDArray[np.int8]
"""SQL's three truth values, ordered so that AND is the minimum and OR the maximum."""
FALSE, UNKNOWN, TRUE = np.int8(0), np.int8(1), np.int8(2)


class AlertColumns:
    def __init__(self, batch: Batch) -> None:
        self._batch = batch
        self._alert_counts = np.array([result.alert_count for result in batch.results], np.intp)
        detections = concatenate_detections(batch)
        midpoints = [result.midpoint_mjd_tai for result in batch.results]
        self.alert_count = len(detections)
        self.numbers = {name: detections[name].astype(np.float64) for name, _ in DETECTION_FIELDS}
        """NaN is NULL. Filters compare in double precision, as a subscriber does with delivered values."""
        self.numbers["midpointMjdTai"] = np.repeat(midpoints, self._alert_counts)

    @cached_property
    def unit_vectors(self) -> NDArray[np.float64]:
        """Shape (3, alert_count)."""
        return compute_unit_vectors(self.numbers["ra"], self.numbers["dec"])

    @cached_property
    def _alert_ids(self) -> list[str]:
        return [
            format_alert_id(self._batch.image_id, result.detector, index)
            for result in self._batch.results
            for index in range(result.alert_count)
        ]

    def evaluate_text(self, field: str, predicate: Callable[[str], bool]) -> Truth:
        """Apply `predicate` to one of TEXT_FIELDS. Per-detector fields cost one call per detector."""
        if field == "alertId":
            return _evaluate_values(self._alert_ids, predicate)
        values = [getattr(result, field) for result in self._batch.results]
        return np.repeat(_evaluate_values(values, predicate), self._alert_counts)


def _evaluate_values(values: Sequence[str | None], predicate: Callable[[str], bool]) -> Truth:
    return np.array(
        [UNKNOWN if value is None else TRUE if predicate(value) else FALSE for value in values], np.int8
    )


def compute_unit_vectors(ra: NDArray[np.float64], dec: NDArray[np.float64]) -> NDArray[np.float64]:
    longitude, latitude = np.radians(ra), np.radians(dec)
    radius = np.cos(latitude)
    return np.array([radius * np.cos(longitude), radius * np.sin(longitude), np.sin(latitude)])
