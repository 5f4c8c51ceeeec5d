"""Where a run's time went: its phases, its requests and its processes. docs/scenarios.md defines each."""

import bisect
import itertools
import statistics
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator

import msgspec

from polaris_relay.client.operations.report import compute_percentile
from polaris_relay.testbed.scenario.record import ImageRecord, ProcessSample, RunRecord

_FINISHED_CPU_SHARE = 0.98
"""A worker has finished an image when it has used this share of its CPU time until the next readout."""
_MIN_WORKER_CPU_S = 0.05
_LEDGER_STAGES = ("declared", "manifest", "processed", "committed")

Window = tuple[float, float]


class PhaseTiming(msgspec.Struct, frozen=True):
    """Seconds after readout at which the units had finished. Each value is the median over the images."""

    name: str
    unit_count: int
    half_s: float
    ninety_percent_s: float
    last_s: float
    last_unit: str
    """The unit that was last most often."""
    last_unit_work: float | None
    """The last unit's bytes or CPU time, over the mean of the units."""


class RequestTiming(msgspec.Struct, frozen=True):
    """Seconds after readout at which one camera's images reached a stage."""

    camera_name: str | None
    stage: str
    p50_s: float
    p99_s: float
    slowest_p50_s: float | None
    """The median of the 1% of the images with the longest alert latency."""


class GroupUsage(msgspec.Struct, frozen=True):
    """Means over the time in which 90% of the subscribers did not yet have some image's batch."""

    name: str
    pids: list[int]
    user_cores: float
    system_cores: float
    busiest_cores: float
    queued_thread_count: float
    """Threads that could run, and waited for a core."""
    running_share: float
    disk_share: float
    """No thread of the process could run, and one was in uninterruptible sleep."""
    waiting_share: float


class Timing(msgspec.Struct, frozen=True):
    phases: list[PhaseTiming]
    requests: list[RequestTiming]
    groups: list[GroupUsage]
    windows: list[Window]
    """The times that `groups` covers, on the monotonic clock."""


def create_timing(record: RunRecord, latencies: dict[str, float]) -> Timing:
    """`latencies` are the alert latencies by image ID."""
    receive_times: dict[str, list[float]] = defaultdict(list)
    for subscriber in record.subscribers:
        for delivery in subscriber.deliveries:
            receive_times[delivery.image_id].append(delivery.received_s)
    windows = _merge_windows(
        [
            (image.readout_s, compute_percentile(receive_times[image.image_id], 90))
            for image in record.images.values()
            if receive_times[image.image_id]
        ]
    )
    return Timing(
        list(_list_phases(record)),
        list(_list_requests(record, latencies)),
        _list_groups(record.process_samples, windows),
        [(record.start_time + start_s, record.start_time + stop_s) for start_s, stop_s in windows],
    )


def _merge_windows(windows: list[Window]) -> list[Window]:
    merged: list[Window] = []
    for start_s, stop_s in sorted(windows):
        if merged and start_s <= merged[-1][1]:
            start_s, stop_s = merged[-1][0], max(merged.pop()[1], stop_s)
        merged.append((start_s, stop_s))
    return merged


def _list_phases(record: RunRecord) -> Iterator[PhaseTiming]:
    """Cover the images of `[camera]`. A unit has a finishing time, and may have an amount of work."""
    images = [image for image in record.images.values() if image.camera_name == record.main_camera_name]
    phases: dict[str, dict[str, dict[str, tuple[float, float]]]] = defaultdict(lambda: defaultdict(dict))
    for image in images:
        for site, shares in image.relay_shares.items():
            phases[f"{site} relays"][image.image_id] = shares
    if len(images) == len(record.images):  # Other cameras would keep the workers busy.
        for image, successor in itertools.zip_longest(images, images[1:]):
            stop_s = successor.readout_s if successor else image.readout_s + record.deadline_s
            for group, pid, finish_s, cpu_s in _time_workers(record.process_samples, image.readout_s, stop_s):
                phases[group][image.image_id][f"PID {pid}"] = finish_s, cpu_s
    image_ids = {image.image_id for image in images}
    for subscriber in record.subscribers:
        for delivery in subscriber.deliveries:
            if delivery.image_id in image_ids:
                phases["subscribers"][delivery.image_id][subscriber.name] = delivery.received_s, 0.0
                if name := subscriber.gateway_name:
                    gateways = phases["gateways"][delivery.image_id]
                    gateways[name] = max(gateways.get(name, (0.0, 0.0)), (delivery.received_s, 0.0))
    for name, units_by_image in phases.items():
        rows, last_units, work_ratios = [], Counter[str](), []
        for image_id, units in units_by_image.items():
            ages = [finish_s - record.images[image_id].readout_s for finish_s, _ in units.values()]
            rows.append([compute_percentile(ages, percent) for percent in (50, 90, 100)])
            last_unit = max(units, key=units.__getitem__)
            last_units[last_unit] += 1
            if mean_work := statistics.mean(work for _, work in units.values()):
                work_ratios.append(units[last_unit][1] / mean_work)
        half_s, ninety_percent_s, last_s = map(statistics.median, zip(*rows, strict=True))
        unit_count, last_unit = max(map(len, units_by_image.values())), last_units.most_common(1)[0][0]
        yield PhaseTiming(
            name, unit_count, half_s, ninety_percent_s, last_s, last_unit, _compute_median(work_ratios)
        )


def _time_workers(
    samples: list[ProcessSample], start_s: float, stop_s: float
) -> Iterator[tuple[str, int, float, float]]:
    """Yield the group, PID, finishing time and CPU time of each worker that was busy between the times."""
    samples = [sample for sample in samples if start_s <= sample.time_s <= stop_s]
    for pid, first in samples[0].states.items() if samples else ():
        if first.group.endswith("workers"):
            points = [
                (item.states[pid].cpu_s - first.cpu_s, item.time_s) for item in samples if pid in item.states
            ]
            if (cpu_s := points[-1][0]) >= _MIN_WORKER_CPU_S:
                finish_s = points[bisect.bisect_left(points, (_FINISHED_CPU_SHARE * cpu_s,))][1]
                yield first.group, pid, finish_s, cpu_s


def _list_stage_ages(image: ImageRecord) -> dict[str, float]:
    times = {"held": image.held_s, "saved": image.saved_s}
    times |= {f"{site} files": max(shares.values())[0] for site, shares in image.relay_shares.items()}
    ages = {stage: time_s - image.readout_s for stage, time_s in times.items() if time_s is not None}
    for site, events in image.events.items():
        ages |= {f"{site} {event.stage}": event.age_s for event in events if event.stage in _LEDGER_STAGES}
    return ages


def _list_requests(record: RunRecord, latencies: dict[str, float]) -> Iterator[RequestTiming]:
    for camera_name, images in record.group_images().items():
        ages: dict[str, dict[str, float]] = defaultdict(dict)
        for image in images:
            for stage, age_s in _list_stage_ages(image).items():
                ages[stage][image.image_id] = age_s
            if image.image_id in latencies:
                ages["last subscriber"][image.image_id] = latencies[image.image_id]
        ranked_ids = sorted(ages.get("last subscriber", ()), key=latencies.__getitem__, reverse=True)
        slowest_ids = ranked_ids[: len(ranked_ids) // 100 + 1]
        rows = [
            RequestTiming(
                camera_name,
                stage,
                compute_percentile(values.values(), 50),
                compute_percentile(values.values(), 99),
                _compute_median([values[image_id] for image_id in slowest_ids if image_id in values]),
            )
            for stage, values in ages.items()
        ]
        yield from sorted(rows, key=lambda row: row.p50_s)


def _list_groups(samples: list[ProcessSample], windows: list[Window]) -> list[GroupUsage]:
    totals: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    cpu_times: dict[str, dict[int, float]] = defaultdict(lambda: defaultdict(float))
    duration_s = 0.0
    for before, after in itertools.pairwise(samples):
        index = bisect.bisect_right(windows, (after.time_s,)) - 1
        if index < 0 or after.time_s > windows[index][1]:
            continue
        interval_s = after.time_s - before.time_s
        duration_s += interval_s
        for pid, state in after.states.items():
            previous, total = before.states.get(pid, state), totals[state.group]
            total["user"] += state.user_s - previous.user_s
            total["system"] += state.system_s - previous.system_s
            total["runnable"] += state.runnable_count * interval_s
            total["running" if state.runnable_count else "disk" if state.disk_count else "waiting"] += (
                interval_s
            )
            cpu_times[state.group][pid] += state.cpu_s - previous.cpu_s
    groups = []
    for name, total in sorted(totals.items()):
        process_s = total["running"] + total["disk"] + total["waiting"]
        groups.append(
            GroupUsage(
                name,
                list(cpu_times[name]),
                total["user"] / duration_s,
                total["system"] / duration_s,
                max(cpu_times[name].values()) / duration_s,
                max(total["runnable"] - total["user"] - total["system"], 0) / duration_s,
                total["running"] / process_s,
                total["disk"] / process_s,
                total["waiting"] / process_s,
            )
        )
    return groups


def _compute_median(values: Collection[float]) -> float | None:
    return statistics.median(values) if values else None
