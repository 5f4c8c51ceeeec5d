"""The result of a run: metrics, check results and one row per image."""

import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Iterator

import msgspec

from polaris_relay.client.operations.report import compute_percentile
from polaris_relay.testbed.scenario.checker import CHECKS, compute_alert_latencies
from polaris_relay.testbed.scenario.definition import Bounds
from polaris_relay.testbed.scenario.record import (
    COUNTER_LAG_S,
    Delivery,
    DiskSample,
    DuplicateSample,
    ImageRecord,
    RunEvent,
    RunRecord,
)
from polaris_relay.testbed.scenario.timing import Timing, create_timing

_STANDBY_SITE, _PRIMARY_SITE = "base", "main"
_MIN_GOODPUT_WINDOW_S = 2.0


class Metrics(msgspec.Struct, frozen=True, kw_only=True):
    """docs/scenarios.md defines each metric. None means that the run gave no data for it."""

    latency_p50_s: float | None
    latency_p99_s: float | None
    latency_max_s: float | None
    latency_growth_s: float | None
    saved_max_s: float | None
    late_batch_count: int
    failover_batch_count: int
    peak_backlog_count: int
    overtaking_count: int
    duplicate_bytes: int
    resent_bytes: int
    goodput_mbps: float | None


class ImageReport(msgspec.Struct, frozen=True):
    image: ImageRecord
    alert_latency_s: float | None
    """None if no subscriber was reachable."""
    first_delivery: Delivery | None
    last_delivery: Delivery | None


class CameraReport(msgspec.Struct, frozen=True):
    """The alert latencies of the images of `[camera]`, or of one array."""

    name: str | None
    image_count: int
    p50_s: float
    p99_s: float
    max_s: float
    worst_instrument: str | None
    worst_instrument_p99_s: float
    first_p50_s: float
    """Of the first twentieth of the images, as `last_p50_s` is of the last."""
    last_p50_s: float
    late_count: int


class Report(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    is_passed: bool
    network: str
    violations: dict[str, list[str]]
    """By check. An empty list is a pass."""
    metrics: Metrics
    cameras: list[CameraReport]
    images: list[ImageReport]
    """Those of `[camera]`."""
    array_images: list[ImageReport]
    fault_events: list[RunEvent]
    samples: list[DiskSample]
    duplicate_samples: list[DuplicateSample]
    counters: dict[str, dict[str, int]]
    timing: Timing | None = None


def create_report(record: RunRecord, expected: dict[str, Bounds], network: str) -> Report:
    latencies = compute_alert_latencies(record)
    images = _list_image_reports(record, latencies)
    metrics = _compute_metrics(record, images)
    violations = {name: list(check(record)) for name, check in CHECKS.items()}
    violations["Scenario expectations"] = [*record.problems, *_check_bounds(metrics, expected)]
    return Report(
        is_passed=not any(violations.values()),
        network=network,
        violations=violations,
        metrics=metrics,
        cameras=list(_list_camera_reports(record, latencies)),
        images=[row for row in images if row.image.camera_name == record.main_camera_name],
        array_images=[row for row in images if row.image.camera_name != record.main_camera_name],
        fault_events=record.fault_events,
        samples=record.samples,
        duplicate_samples=record.duplicate_samples,
        counters=record.counters,
        timing=create_timing(record, latencies) if record.process_samples else None,
    )


def _list_camera_reports(record: RunRecord, latencies: dict[str, float]) -> Iterator[CameraReport]:
    for name, all_images in record.group_images().items():
        if not (images := [image for image in all_images if image.image_id in latencies]):
            continue
        values, by_instrument = [latencies[image.image_id] for image in images], defaultdict(list)
        for image in images:
            by_instrument[image.instrument].append(latencies[image.image_id])
        worst_instrument = max(by_instrument, key=lambda key: compute_percentile(by_instrument[key], 99))
        edge_count = math.ceil(len(values) / 20)
        yield CameraReport(
            name,
            len(all_images),
            compute_percentile(values, 50),
            compute_percentile(values, 99),
            max(values),
            worst_instrument,
            compute_percentile(by_instrument[worst_instrument], 99),
            statistics.median(values[:edge_count]),
            statistics.median(values[-edge_count:]),
            sum(latencies[image.image_id] > record.get_deadline_s(image) for image in images),
        )


def _list_image_reports(record: RunRecord, latencies: dict[str, float]) -> list[ImageReport]:
    deliveries: dict[str, list[Delivery]] = defaultdict(list)
    for subscriber in record.subscribers:
        for delivery in subscriber.deliveries:
            deliveries[delivery.image_id].append(delivery)
    return [
        ImageReport(
            image,
            latencies.get(image_id),
            min(deliveries[image_id], key=lambda delivery: delivery.received_s, default=None),
            max(deliveries[image_id], key=lambda delivery: delivery.received_s, default=None),
        )
        for image_id, image in record.images.items()
    ]


def _check_bounds(metrics: Metrics, expected: dict[str, Bounds]) -> Iterator[str]:
    for name, bounds in expected.items():
        value = getattr(metrics, name)
        if value is None or not bounds.min <= value <= bounds.max:
            yield f"{name}={value} is outside [{bounds.min:g}, {bounds.max:g}]"


def _compute_metrics(record: RunRecord, rows: list[ImageReport]) -> Metrics:
    images = list(record.images.values())
    latencies = [row.alert_latency_s for row in rows if row.alert_latency_s is not None]
    deliveries = [row.first_delivery for row in rows if row.first_delivery]
    return Metrics(
        latency_p50_s=compute_percentile(latencies, 50) if latencies else None,
        latency_p99_s=compute_percentile(latencies, 99) if latencies else None,
        latency_max_s=max(latencies, default=None),
        latency_growth_s=_compute_growth(latencies),
        saved_max_s=max((image.saved_s - image.readout_s for image in images if image.saved_s), default=None),
        late_batch_count=sum(delivery.is_late for delivery in deliveries),
        failover_batch_count=sum(delivery.processing_site != _PRIMARY_SITE for delivery in deliveries),
        peak_backlog_count=max(
            (sample.backlog_counts[_PRIMARY_SITE] for sample in record.samples), default=0
        ),
        overtaking_count=_count_overtaking_images(images),
        duplicate_bytes=sum(counters.get("duplicate_bytes", 0) for counters in record.counters.values()),
        resent_bytes=_count_resent_bytes(record),
        goodput_mbps=compute_goodput_mbps(record.samples, record.fault_events),
    )


def _compute_growth(latencies: list[float]) -> float | None:
    count = len(latencies) // 3
    return statistics.median(latencies[-count:]) - statistics.median(latencies[:count]) if count else None


def _count_overtaking_images(images: list[ImageRecord]) -> int:
    arrivals = [image.arrival_s.get(_PRIMARY_SITE, math.inf) for image in images]
    running_maxima = itertools.accumulate(arrivals, max)
    return sum(arrival_s < maximum_s for arrival_s, maximum_s in zip(arrivals, running_maxima, strict=True))


def _count_resent_bytes(record: RunRecord) -> int:
    """Sum the duplicates, tail duplicates excepted, from each recovery until its backlog has arrived."""
    windows = []
    for event in record.fault_events:
        images = [image for image in record.images.values() if image.readout_s < event.time_s]
        if event.is_recovery and images:
            stop_s = max(image.arrival_s.get(site, math.inf) for image in images for site in record.sites)
            windows.append((event.time_s, stop_s + COUNTER_LAG_S))
    return sum(_count_resent_in_window(record.duplicate_samples, *window) for window in windows)


def _count_resent_in_window(samples: list[DuplicateSample], start_s: float, stop_s: float) -> int:
    """A tail duplicate that is lost makes the sum negative, which must not offset another window."""
    differences = (
        (after.duplicate_bytes - before.duplicate_bytes)
        - (after.tail_duplicate_bytes - before.tail_duplicate_bytes)
        for before, after in itertools.pairwise(samples)
        if start_s < after.time_s and before.time_s < stop_s
    )
    return max(sum(differences), 0)


def compute_goodput_mbps(samples: list[DiskSample], fault_events: list[RunEvent]) -> float | None:
    """Return the rate at which complete files appeared at main during its largest catch-up.

    A catch-up lasts while base holds more than main and no fault begins or ends. It is timed from its start
    to 95% of its bytes, so a stall after a link's return counts.
    """
    groups = itertools.groupby(
        samples,
        lambda sample: (
            sample.stored_bytes[_STANDBY_SITE] > sample.stored_bytes[_PRIMARY_SITE],
            sum(event.time_s <= sample.time_s for event in fault_events),
        ),
    )
    periods = [
        [(sample.time_s, sample.stored_bytes[_PRIMARY_SITE]) for sample in group]
        for (is_behind, _), group in groups
        if is_behind
    ]
    if not periods:
        return None
    points = max(periods, key=lambda points: points[-1][1] - points[0][1])
    margin_bytes = (points[-1][1] - points[0][1]) // 20
    start_s, start_bytes = points[0]
    stop_s, stop_bytes = next(point for point in points if point[1] >= points[-1][1] - margin_bytes)
    if stop_s - start_s < _MIN_GOODPUT_WINDOW_S:
        return None
    return (stop_bytes - start_bytes) * 8 / 1e6 / (stop_s - start_s)
