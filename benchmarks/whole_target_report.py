"""Judges the JSON lines of a whole_target.py run, also while it is incomplete."""

import json
from collections import Counter, defaultdict
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from whole_night_report import STAGE_COLUMNS, list_stage_ages
from whole_target_tally import list_image_ids, load_run_scenario

from polaris_relay.config.cluster import Settings
from polaris_relay.testbed.scenario.checker import (
    LATE_FLAG_TOLERANCE_S,
    MIN_ALERT_ACCURACY,
    MIN_ON_TIME_SHARE,
    MIN_SMALL_SAMPLE_COMPLETENESS,
)

MOSAIC_P99_S, ARRAY_P99_S = 10.0, 3.0


class CameraRun:
    """The images of one camera table. Each array has seconds from readout, or infinity for no record."""

    def __init__(self, table, start_time, saved_times, deliveries, host_count):
        self.table, self.image_ids = table, list_image_ids(table)
        self.readout_s = np.array([table.compute_readout_s(index) for index in range(len(self.image_ids))])
        rows = [deliveries[image_id] for image_id in self.image_ids]

        def reduce_times(reduce, column):
            times = [
                reduce([row[column] for row in item]) if len(item) == host_count else np.inf for item in rows
            ]
            return times - (start_time + self.readout_s)

        self.first_s, self.mean_s, self.last_filtered_s, self.last_s = map(
            reduce_times, (min, np.mean, max, max), (1, 2, 3, 4)
        )
        self.saved_s = [saved_times.get(item, np.inf) for item in self.image_ids] - (
            start_time + self.readout_s
        )
        self.late_counts = np.array([sum(row[5] for row in item) for item in rows])
        self.sites = np.array([item[0][6] if item else "" for item in rows])
        self.deadline_s = table.deadline_s or Settings().deadline_s


def format_percentiles(values):
    percentiles = np.percentile(values, [50, 99, 100], method="higher") if len(values) else [np.nan] * 3
    return "".join(f"{value:7.2f}" for value in percentiles)


def print_latencies(cameras, interval_s):
    header = "".join(
        f"{name:>21}"
        for name in ("saved", "first subscriber", "mean subscriber", "last with a filter", "last subscriber")
    )
    print(f"Seconds from readout: p50, p99, maximum\n{'':14}{'images':>7}{header}  from main")
    for camera in cameras:
        windows = camera.readout_s // interval_s
        selections = {camera.table.name: windows >= 0}
        selections |= {f"  from {index * interval_s:g} s": windows == index for index in np.unique(windows)}
        for name, is_selected in selections.items():
            columns = camera.saved_s, camera.first_s, camera.mean_s, camera.last_filtered_s, camera.last_s
            cells = "".join(format_percentiles(values[is_selected]) for values in columns)
            print(
                f"{name:14}{is_selected.sum():7}{cells}{np.mean(camera.sites[is_selected] == 'main'):11.0%}"
            )


def print_stages(cameras, traces):
    print(f"\nMedian seconds to each stage\n{'':14}" + "".join(f"{name:>10}" for name in STAGE_COLUMNS))
    for camera in cameras:
        if rows := [list_stage_ages(traces[item]) for item in camera.image_ids if item in traces]:
            print(
                f"{camera.table.name:14}" + "".join(f"{value:10.2f}" for value in np.nanmedian(rows, axis=0))
            )


def evaluate_checks(scenario, cameras, records):
    batches = {row[0]: row for record in records["batches"] for row in record["rows"]}
    expected = [
        sum(terms) for terms in zip(*(record["checksums"] for record in records["batches"]), strict=True)
    ]
    right_count = sum(
        count
        for record in records["tallies"]
        for filter_index, checksum, count in record["checksums"]
        if expected and checksum == expected[filter_index]
    )
    alert_count = sum(row[1] for row in batches.values())
    print(f"\n{len(batches):,} batches, {alert_count:,} alerts, {right_count:,} right subscriber checksums")
    print("errors:", sum((Counter(record["errors"]) for record in records["tallies"]), Counter()))
    checks = {
        "each subscriber has each batch once, with its alerts": right_count == scenario.load.subscriber_count
    }
    for camera in cameras:
        table, is_mosaic = camera.table, camera.table is scenario.camera
        rows = [batches.get(image_id) for image_id in camera.image_ids]
        scores = [score for score in records["score"] if score["image_id"] in camera.image_ids]
        min_completeness = MIN_ALERT_ACCURACY if is_mosaic else MIN_SMALL_SAMPLE_COMPLETENESS
        target_s = MOSAIC_P99_S if is_mosaic else ARRAY_P99_S
        is_surely_late = camera.first_s > camera.deadline_s + LATE_FLAG_TOLERANCE_S
        is_surely_on_time = camera.last_s < camera.deadline_s - LATE_FLAG_TOLERANCE_S
        results = {
            "every image saved": np.isfinite(camera.saved_s).all(),
            "each detector has one result": all(row and row[2] for row in rows),
            "equal pixels have equal detections": all(rows)
            and all(row[3] == rows[index % len(table.frames)][3] for index, row in enumerate(rows)),
            "alerts match the sky": len({score["image_id"] for score in scores}) == len(table.frames)
            and all(
                s["completeness"] >= min_completeness and s["purity"] >= MIN_ALERT_ACCURACY for s in scores
            ),
            "late flags": (camera.late_counts[is_surely_late] == scenario.load.subscriber_count).all()
            and not camera.late_counts[is_surely_on_time].any(),
            "99% within the deadline": np.mean(camera.last_s <= camera.deadline_s) >= MIN_ON_TIME_SHARE,
            f"p99 within {target_s:g} s": np.percentile(camera.last_s, 99, method="higher") <= target_s,
        }
        checks |= {f"{table.name}: {name}": result for name, result in results.items()}
    return checks


def report_run(
    directory: Annotated[Path, typer.Argument(help="The deployment.")],
    paths: list[Path],
    interval_s: Annotated[float, typer.Option(help="Readout time that one row covers.")] = 60.0,
):
    scenario, records, deliveries = load_run_scenario(directory), defaultdict(list), defaultdict(list)
    for path in paths:
        for record in map(json.loads, path.read_text().splitlines()):
            records[record["kind"]].append(record)
    for record in records["deliveries"]:
        for row in record["rows"]:
            deliveries[row[0]].append(row)
    saved_times = {
        item["image_id"]: item["time"] for item in sorted(records["saved"], key=lambda r: r["time"])
    }
    inputs = records["start"][0]["start_time"], saved_times, deliveries, len(records["connected"])
    cameras = [CameraRun(table, *inputs) for table in scenario.cameras]
    print_latencies(cameras, interval_s)
    print_stages(cameras, {trace["image_id"]: trace["ages_s"] for trace in records["trace"]})
    checks = evaluate_checks(scenario, cameras, records)
    for name, has_passed in checks.items():
        print("PASS" if has_passed else "FAIL", name)
    raise typer.Exit(not all(checks.values()))


if __name__ == "__main__":
    typer.run(report_run)
