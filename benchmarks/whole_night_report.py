"""Judges and plots the JSON lines of a whole_night.py run. Requires matplotlib.

Describe each injected fault with one more line, in any of the files:
{"kind": "fault", "time": UNIX_TIME, "duration_s": 20, "label": "main relay killed", "is_link": false}
"""

import json
import re
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from matplotlib.figure import Figure

from polaris_relay.deployment.topology import STANDARD_SITES
from polaris_relay.model.config import Settings

DEADLINE_S = Settings().deadline_s
WINDOW_IMAGE_COUNT = 100
MIN_SHARE = 0.99
"""Lower bound on the on-time share, and on each batch's completeness and purity."""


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
        "99% within the deadline": np.mean(night.last_s <= DEADLINE_S) >= MIN_SHARE,
    }


def print_latencies(night):
    print("alert_count", sum(batch["alert_count"] for batch in night.records["batch"]))
    windows = {
        "all": slice(None),
        "first": slice(WINDOW_IMAGE_COUNT),
        "last": slice(-WINDOW_IMAGE_COUNT, None),
    }
    for name, window in windows.items():
        print(f"{name} images: p50, p99, max", np.percentile(night.last_s[window], [50, 99, 100]).round(2))
    traces = {trace["image_id"]: trace["ages_s"] for trace in night.records["trace"]}
    for index in np.argsort(-night.last_s)[:10]:
        image = night.images[index]
        print(
            f"{image['image_id']} {image['field']} readout_s={image['readout_time'] - night.start_time:.1f}",
            f"first_s={night.first_s[index]} last_s={night.last_s[index]}",
            traces.get(image["image_id"]),
        )


def print_resources(night):
    """Print, for each site and role, the mean over the first and the last images, and the maximum."""
    samples_by_role = defaultdict(list)
    for sample in night.records["resources"]:
        samples_by_role[re.sub(r"-\d+$", "", sample["node"])].append(sample)
    windows = night.readout_times[:WINDOW_IMAGE_COUNT], night.readout_times[-WINDOW_IMAGE_COUNT:]
    for role, samples in sorted(samples_by_role.items()):
        times = np.array([sample["time"] for sample in samples])
        columns = []
        for key in ("resident_mib", "descriptor_counts"):
            totals = np.array([sum(sample[key]) for sample in samples])
            first, last = (totals[(window[0] <= times) & (times <= window[-1])].mean() for window in windows)
            columns.append(f"{key}: first={first:.0f} last={last:.0f} max={totals.max()}")
        print(role, *columns)


def plot_night(night, output_path):
    def convert_to_minutes(times):
        return (np.asarray(times) - night.start_time) / 60

    figure = Figure(figsize=(13, 7), layout="constrained")
    latency_axes, backlog_axes = figure.subplots(2, sharex=True, height_ratios=[3, 2])
    minutes = convert_to_minutes(night.readout_times)
    latency_axes.plot(minutes, night.last_s, ".", markersize=4, label="last subscriber")
    latency_axes.plot(minutes, night.first_s, ".", markersize=2, color="gray", label="first subscriber")
    latency_axes.axhline(DEADLINE_S, color="black", linestyle="--", linewidth=1, label="deadline")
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
    plot: Annotated[Path, typer.Option(help="Output PNG file.")],
    subscriber_count: int = 5000,
):
    night = Night(paths)
    print_latencies(night)
    print_resources(night)
    plot_night(night, plot)
    checks = evaluate_checks(night, subscriber_count)
    for name, has_passed in checks.items():
        print("PASS" if has_passed else "FAIL", name)
    raise typer.Exit(not all(checks.values()))


if __name__ == "__main__":
    typer.run(report_night)
