"""Judges and plots the JSON lines of a whole_night.py run. --plot requires matplotlib.

Describe each injected fault with one more line, in any of the files:
{"kind": "fault", "time": UNIX_TIME, "duration_s": 20, "label": "main relay killed", "is_link": false}
Add "blocks_path": true if the fault leaves no path from the summit to a processing site.
"""

import itertools
import json
from collections import Counter, defaultdict
from pathlib import Path
from typing import Annotated, NamedTuple

import numpy as np
import typer

from polaris_relay.config.cluster import Settings
from polaris_relay.deployment.topology import STANDARD_SITES

DEADLINE_S = Settings().deadline_s
TARGET_P99_S = 4.0
RELAY_MEMORY_MIB, CORE_MEMORY_MIB = 1024, 64
"""A relay with its child processes may use the first value, plus the second for each core of its host."""
WINDOWS = {"first": slice(100), "last": slice(-100, None)}
SLOWEST_IMAGE_COUNT = 10
RECOVERY_S = 10.0
"""A slow image is listed with the faults that ended at most this long before its readout."""
STAGE_COLUMNS = {
    "declared": ("declared", ["summit"]),
    "uploaded": ("last_file", ["summit"]),
    "arrived": ("last_file", ["base", "main"]),
    "processed": ("processed", ["base", "main"]),
    "proposed": ("proposed", ["base", "main"]),
    "committed": ("committed", ["base", "main"]),
}
MIN_SHARE = 0.99
"""Lower bound on the on-time share, and on each batch's completeness and purity."""


class Tolerance(NamedTuple):
    """Growth from the first window to the last that counts as flat: the larger of the two values."""

    ratio: float
    minimum: float


TOLERANCES = {
    "p50 latency": Tolerance(0.1, 0.1),
    # The p99 of 100 images is nearly the time of the one slowest.
    "p99 latency": Tolerance(0.25, 0.5),
    "descriptors": Tolerance(0.1, 8),
}


class Night:
    def __init__(self, paths):
        self.records = defaultdict(list)
        for path in paths:
            for record in map(json.loads, path.read_text().splitlines()):
                default_kind = "delivery" if "image_id" in record else "delivery_check"
                self.records[record.get("kind", default_kind)].append(record)
        (night,) = self.records["night"]
        self.start_time, self.image_count = night["start_time"], night["image_count"]
        self.images = sorted(self.records["saved"], key=lambda image: image["readout_time"])
        self.deliveries = self.group_records("delivery", "image_id")
        self.readout_times = np.array([image["readout_time"] for image in self.images])
        self.first_s = self.reduce_deliveries(min, "first_s")
        self.last_s = self.reduce_deliveries(max, "last_s")
        self.path_up_s = self.last_s - self.measure_blocked_s()

    def measure_blocked_s(self):
        """Return the seconds without a path between each image's readout and its last delivery."""
        blocked_s = np.zeros(len(self.images))
        for fault in self.records["fault"]:
            if fault.get("blocks_path"):
                end_times = np.minimum(self.readout_times + self.last_s, fault["time"] + fault["duration_s"])
                blocked_s += np.maximum(0, end_times - np.maximum(self.readout_times, fault["time"]))
        return blocked_s

    def group_records(self, kind, key):
        groups = defaultdict(list)
        for record in self.records[kind]:
            groups[record[key]].append(record)
        return groups

    def reduce_deliveries(self, reduce, key):
        rows_by_image = (self.deliveries[image["image_id"]] for image in self.images)
        return np.array([reduce([row[key] for row in rows] or [np.inf]) for rows in rows_by_image])


def evaluate_checks(night, subscriber_count):
    delivery_checks, batches = night.records["delivery_check"], night.records["batch"]
    verified_sites = {
        report["site"]
        for report in night.records["verification"]
        if not (report["problems"] or report["evicted_count"])
        # The reference is one more object.
        and report["object_count"] - 1 == report["batch_count"] == night.image_count
    }
    delivery_counts = night.reduce_deliveries(sum, "subscriber_count")
    return {
        "every image saved": len(night.images) == night.image_count,
        "every batch at every subscriber": all(delivery_counts == subscriber_count),
        "each delivery once and identical": [check["problem_count"] for check in delivery_checks]
        == [0] * max(1, *map(len, night.deliveries.values())),
        "every copy verified": verified_sites == set(STANDARD_SITES),
        "alerts match the injected changes": night.image_count
        == sum(min(batch["completeness"], batch["purity"]) >= MIN_SHARE for batch in batches),
        "each detector has one result": night.image_count
        == sum(batch["has_each_detector_once"] for batch in batches),
        "the first and last images do not overlap": night.image_count >= 2 * WINDOWS["first"].stop,
        "99% within the deadline": np.mean(night.last_s <= DEADLINE_S) >= MIN_SHARE,
        f"p99 within {TARGET_P99_S:g} s while a path is up": np.percentile(night.path_up_s, 99)
        <= TARGET_P99_S,
    }


def is_flat(first, last, tolerance):
    """Return False also if a value is NaN or `last` is infinite, which means that samples are missing."""
    return bool(last - first <= max(first * tolerance.ratio, tolerance.minimum))


def report_latencies(night):
    """Print the percentiles of the time from readout to the last subscriber, and return their checks."""
    print("alert_count", sum(batch["alert_count"] for batch in night.records["batch"]))
    print("publishers", dict(Counter(batch["processing_site"] for batch in night.records["batch"])))
    print(f"images over {TARGET_P99_S:g} s while a path is up:", np.sum(night.path_up_s > TARGET_P99_S))
    print(f"\n{'images':8}{'p50 s':>8}{'p99 s':>8}{'max s':>8}")
    rows = {}
    series = {"all": night.last_s, "path up": night.path_up_s}
    for name, values in (series | {name: night.last_s[window] for name, window in WINDOWS.items()}).items():
        rows[name] = np.percentile(values, [50, 99, 100])
        print(f"{name:8}" + "".join(f"{value:8.2f}" for value in rows[name]))
    return {
        f"{name} flat": is_flat(rows["first"][index], rows["last"][index], TOLERANCES[name])
        for index, name in enumerate(("p50 latency", "p99 latency"))
    }


def list_stage_ages(ages_s):
    """Return the seconds from readout to each of STAGE_COLUMNS, at the site that reached it first."""
    return [
        min((ages_s[key] for site in sites if (key := f"{site}.{stage}") in ages_s), default=np.nan)
        for stage, sites in STAGE_COLUMNS.values()
    ]


def print_slowest_images(night):
    traces = {trace["image_id"]: trace["ages_s"] for trace in night.records["trace"]}
    columns = ["minute", *STAGE_COLUMNS, "first_sub", "last_sub"]
    print("\nThe slowest images, in seconds from readout (nan: after the trace, or lost in a restart)")
    print(f"{'image':11}{'field':12}" + "".join(f"{column:>10}" for column in columns), " faults")
    for index in np.argsort(-night.last_s)[:SLOWEST_IMAGE_COUNT]:
        image, readout_time = night.images[index], night.readout_times[index]
        values = [(readout_time - night.start_time) / 60, *list_stage_ages(traces.get(image["image_id"], {}))]
        values += [night.first_s[index], night.last_s[index]]
        labels = {
            fault["label"]
            for fault in night.records["fault"]
            if -night.last_s[index] <= readout_time - fault["time"] <= fault["duration_s"] + RECOVERY_S
        }
        cells = "".join(f"{value:10.2f}" for value in values)
        print(f"{image['image_id']:11}{image['field']:12}{cells} ", ", ".join(sorted(labels)) or "-")


def summarize_samples(night, samples, key):
    """Return the medians of a node's total over the first and the last images, and its maximum."""
    times = np.array([sample["time"] for sample in samples])
    totals = np.array([sum(sample[key]) for sample in samples])
    medians = []
    for window in WINDOWS.values():
        readout_times = night.readout_times[window]
        selected = totals[(readout_times[0] <= times) & (times <= readout_times[-1])]
        medians.append(np.median(selected) if selected.size else np.nan)
    return [*medians, totals.max()]


def describe_restarts(night, samples):
    minutes = [
        f"{(sample['time'] - night.start_time) / 60:.1f}"
        for previous, sample in itertools.pairwise(samples)
        if sample["pid"] != previous["pid"] and sample["time"] > night.start_time
    ]
    return ", ".join(minutes) or "never"


def report_resources(night):
    """Print a row for each node with its child processes, and return the checks.

    Subscribers move between gateways with their sockets, so the gateways' descriptors are not judged. Neither
    are those of a node whose host was absent in one of the two windows.
    """
    samples_by_node = night.group_records("resources", "node")
    memory_results, descriptor_results = [], []
    print(f"\n{'':18}{'PSS, MiB':>21}{'descriptors':>27}")
    print(f"{'node':18}" + f"{'first':>7}{'last':>7}{'max':>7}{'':6}" * 2, "restarted at minute")
    for node, samples in sorted(samples_by_node.items()):
        samples.sort(key=lambda sample: sample["time"])
        memory = summarize_samples(night, samples, "pss_mib")
        descriptors = summarize_samples(night, samples, "descriptor_counts")
        is_memory_ok = is_descriptor_count_ok = True
        if "relay" in node:
            is_memory_ok = memory[-1] <= RELAY_MEMORY_MIB + CORE_MEMORY_MIB * samples[0]["core_count"]
            memory_results.append(is_memory_ok)
        if "gateway" not in node and not np.isnan(descriptors).any():
            is_descriptor_count_ok = is_flat(*descriptors[:2], TOLERANCES["descriptors"])
            descriptor_results.append(is_descriptor_count_ok)
        cells = "".join(
            f"{first:7.0f}{last:7.0f}{maximum:7.0f}{'' if is_ok else ' FAIL':6}"
            for (first, last, maximum), is_ok in (
                (memory, is_memory_ok),
                (descriptors, is_descriptor_count_ok),
            )
        )
        print(f"{node:18}{cells}", describe_restarts(night, samples))
    return {
        "relay memory within its limit": bool(memory_results) and all(memory_results),
        "descriptors flat": bool(descriptor_results) and all(descriptor_results),
    }


def plot_night(night, output_path):
    from matplotlib.figure import Figure

    def convert_to_minutes(times):
        return (np.asarray(times) - night.start_time) / 60

    figure = Figure(figsize=(13, 7), layout="constrained")
    latency_axes, backlog_axes = figure.subplots(2, sharex=True, height_ratios=[3, 2])
    minutes = convert_to_minutes(night.readout_times)
    latency_axes.plot(minutes, night.last_s, ".", markersize=4, label="last subscriber")
    latency_axes.plot(minutes, night.first_s, ".", markersize=2, color="gray", label="first subscriber")
    latency_axes.axhline(DEADLINE_S, color="black", linestyle="--", linewidth=1, label="deadline")
    latency_axes.axhline(TARGET_P99_S, color="green", linestyle=":", linewidth=1, label="p99 target")
    latency_axes.set(yscale="log", ylabel="Seconds from readout to alerts")
    ticks = [0.5, 1, 2, 5, 10, 20, 60]
    latency_axes.set_yticks(ticks, map(str, ticks))
    for site, statuses in night.group_records("status", "site").items():
        times = [status["time"] for status in statuses]
        backlogs = np.searchsorted(night.readout_times, times) - [status["held_count"] for status in statuses]
        backlog_axes.plot(convert_to_minutes(times), backlogs, label=site)
    backlog_axes.set(xlabel="Minutes", ylabel="Images that the site lacks", xlim=(0, minutes[-1]))
    for label, faults in night.group_records("fault", "label").items():
        for fault in faults:
            span = convert_to_minutes([fault["time"], fault["time"] + fault["duration_s"]])
            for axes in figure.axes:
                axes.axvspan(*span, color="orange" if fault["is_link"] else "red", alpha=0.17, linewidth=0)
        position = convert_to_minutes(faults[0]["time"]), 1.01
        latency_axes.text(
            *position, label, rotation=40, fontsize=9, transform=latency_axes.get_xaxis_transform()
        )
    for axes in figure.axes:
        axes.legend(loc="upper left", fontsize=9)
        axes.grid(axis="y", alpha=0.3)
    figure.savefig(output_path, dpi=100)


def report_night(
    paths: list[Path],
    plot: Annotated[Path | None, typer.Option(help="Output PNG file.")] = None,
    subscriber_count: int = 5000,
):
    night = Night(paths)
    checks = evaluate_checks(night, subscriber_count) | report_latencies(night) | report_resources(night)
    print_slowest_images(night)
    if plot is not None:
        plot_night(night, plot)
    limits = (f"{name} {ratio:.0%} or {minimum:g}" for name, (ratio, minimum) in TOLERANCES.items())
    print("\nFlat means growth of at most:", "; ".join(limits))
    for name, has_passed in checks.items():
        print("PASS" if has_passed else "FAIL", name)
    raise typer.Exit(not all(checks.values()))


if __name__ == "__main__":
    typer.run(report_night)
