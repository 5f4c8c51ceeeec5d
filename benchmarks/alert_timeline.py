"""Prints the stage times of each image in a report of `polaris scenario run --json`, read from stdin.

It imports only the standard library, so it also reads the reports of other releases. Times are hundredths of
a second after readout.
"""

import json
import statistics
import sys
from typing import Any

_HEALTHY_IMAGE_COUNT = 4
"""The images of `link-faults` that precede its first fault."""
_STAGE_COLUMNS = {
    "decl": ("summit", "declared"),
    "sF": ("summit", "first_file"),
    "sL": ("summit", "last_file"),
    "bF": ("base", "first_file"),
    "bL": ("base", "last_file"),
    "bR": ("base", "processed"),
    "bP": ("base", "proposed"),
    "mF": ("main", "first_file"),
    "mL": ("main", "last_file"),
    "mR": ("main", "processed"),
    "bC": ("base", "committed"),
    "mC": ("main", "committed"),
}
"""F and L are the first and last file, R the last result, P the proposal and C the commit."""


def format_row(index: int, row: dict[str, Any]) -> str:
    image, first_delivery = row["image"], row["first_delivery"]
    ages = {(site, e["stage"]): e["age_s"] for site, events in image["events"].items() for e in events}
    times = [ages.get(stage) for stage in _STAGE_COLUMNS.values()]
    times += [first_delivery and first_delivery["received_s"] - image["readout_s"], row["alert_latency_s"]]
    cells = ("-" if time_s is None else f"{100 * time_s:.0f}" for time_s in times)
    site = first_delivery["processing_site"] if first_delivery else "-"
    return f"{index:2}" + "".join(f" {cell:>3}" for cell in cells) + f" {site[0]}"


def main() -> None:
    report = json.load(sys.stdin)
    rows, metrics = report["images"], report["metrics"]
    print(" ", *(f"{name:>3}" for name in (*_STAGE_COLUMNS, "1st", "last")))
    for index, row in enumerate(rows):
        print(format_row(index, row))
    healthy_s = statistics.median(row["alert_latency_s"] for row in rows[:_HEALTHY_IMAGE_COUNT])
    failures = [violations[0][:200] for violations in report["violations"].values() if violations]
    print(f"failures={failures} healthy_p50_s={healthy_s:.2f} p50_s={metrics['latency_p50_s']:.2f}", end=" ")
    print(f"p99_s={metrics['latency_p99_s']:.2f}")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
