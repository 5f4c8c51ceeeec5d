"""Measures the errors, the purity and the completeness of a pipeline on the fields of subtraction_fields.py.

Each field is observed twice: with changes of every brightness, and with four new sources at random positions
that are 0.75 magnitudes brighter than the limit that the first observation stated. A *pull* is
(measured - true) / error, and its rms includes a bias.
Intervals are 95%, from a bootstrap over fields. Exits with status 1 if a target is missed.
Seeds below 100,000 were used in development.

To compare another pipeline on the same frames, give it the limits that `builtin-1` wrote:

    python benchmarks/subtraction_rates.py --write-limits limits.json
    PYTHONPATH=examples/sep-pipeline python benchmarks/subtraction_rates.py --read-limits limits.json \\
        --pipeline polaris_sep_pipeline_1:detect_changes
"""

import argparse
import itertools
import json
import math
import pkgutil
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from subtraction_fields import KINDS, Field

from polaris_relay.model.errors import InvalidInputError

MATCH_RADIUS_PIXELS = 3
BRIGHTNESS_EDGES = (0, 15, 50, 200, math.inf)
"""The true flux over `Field.sky_error`."""
PULL_LIMITS = (0.8, 1.25)
MIN_PURITY, MIN_COMPLETENESS = 0.99, 0.95
MIN_PULL_COUNT = 30


def observe_field(pipeline, field, changes):
    """Return the detections, and for each change the index of its detection or -1."""
    with np.errstate(all="ignore"):
        detections = pipeline(*field.observe_changes(*changes), {})
    points, fluxes, _ = changes
    distances = np.abs(points[:, None] - (np.asarray(detections.x) + 1j * np.asarray(detections.y)))
    distances[fluxes[:, None] * detections.flux < 0] = math.inf
    distances = np.column_stack([np.full(len(points), MATCH_RADIUS_PIXELS), distances])
    return detections, distances.argmin(axis=1) - 1


def measure_field(pipeline_name, kind, seed, limit):
    """Return counts by name, the stated limit, and a row for each detected change."""
    pipeline, field = pkgutil.resolve_name(pipeline_name), Field(kind, seed)
    _, fluxes, placements = changes = field.draw_changes()
    try:
        detections, indexes = observe_field(pipeline, field, changes)
    except InvalidInputError:
        return {"fields": 1, "refused": 1}, limit, []
    is_flagged = np.zeros(len(detections.x), bool) | (detections.flags is not None and detections.flags != 0)
    is_real = np.isin(np.arange(len(is_flagged)), indexes)
    counts = {
        "fields": 1,
        "alerts": len(is_real),
        "real": is_real.sum(),
        "flagged": is_flagged.sum(),
        "unflagged": (~is_flagged).sum(),
        "real_unflagged": (is_real & ~is_flagged).sum(),
        "changes": len(fluxes),
    }
    rows = []
    for index, flux, placement in zip(indexes, fluxes, placements, strict=True):
        if index >= 0:
            measured, error = detections.flux[index], detections.flux_error[index]
            row = {"seed": seed, "brightness": abs(flux) / field.sky_error, "placement": placement}
            row |= {"is_flagged": is_flagged[index], "has_gain": field.has_gain, "calibrated_pull": math.nan}
            row["pull"] = math.copysign(1, flux) * (measured - flux * field.counts_per_flux) / error
            if detections.flux_scale is not None:
                scale_errors = getattr(detections, "flux_scale_error", None)
                error = math.hypot(error, 0 if scale_errors is None else measured * scale_errors[index])
                expected = flux * field.counts_per_flux * detections.flux_scale[index] / field.flux_scale
                row["calibrated_pull"] = math.copysign(1, flux) * (measured - expected) / error
            rows.append(row)
    if limit := limit or (detections.limiting_flux or 0) / field.counts_per_flux:
        changes = field.draw_new_sources(limit * 10 ** (0.4 * 0.75))
        counts |= {"injected": len(changes[0]), "depth_loss": 2.5 * math.log10(limit / (5 * field.sky_error))}
        try:
            counts["found"] = (observe_field(pipeline, field, changes)[1] >= 0).sum()
        except InvalidInputError:
            counts["found"] = 0
    return counts, limit, rows


def estimate_interval(function, *columns):
    """Return `function` of the sums of `columns`, which have a value for each field, and its interval."""
    count, columns = len(columns[0]), np.array(columns, float)
    weights = np.random.default_rng(0).multinomial(count, np.full(count, 1 / count), 1000)
    with np.errstate(all="ignore"):
        return function(*columns.sum(axis=1)), *np.percentile(function(*columns @ weights.T), [2.5, 97.5])


def report_kind(kind, results, is_small_sample):
    """Print the rates of one kind of field. Return whether they meet the targets."""
    print(f"{kind}: {len(results)} fields")

    def report_rate(label, *names):
        columns = [[counts.get(name, 0) for counts, _, _ in results] for name in names]
        rate, low, high = estimate_interval(np.divide, *columns)
        print(f"  {label}: {rate:.2%} ({low:.2%} to {high:.2%}) of {sum(columns[1])}")
        return high if is_small_sample else rate

    def report_pulls(label, is_selected, name="pull"):
        pulls = [
            np.array([row[name] for row in rows if is_selected(row) and math.isfinite(row[name])])
            for _, _, rows in results
        ]
        counts, sums, squares = ([(values**power).sum() for values in pulls] for power in range(3))
        if (count := sum(counts)) < MIN_PULL_COUNT:
            return True
        rms, low, high = estimate_interval(lambda count, square: np.sqrt(square / count), counts, squares)
        mean = sum(sums) / count
        print(f"  pull, {label}: rms {rms:.2f} ({low:.2f} to {high:.2f}), mean {mean:.2f}, of {count:.0f}")
        low, high = (low, high) if is_small_sample else (rms, rms)
        return high >= PULL_LIMITS[0] and low <= PULL_LIMITS[1]

    report_rate("refused", "refused", "fields")
    report_rate("changes found", "real", "changes")
    report_rate("flagged", "flagged", "alerts")
    report_rate("purity of all alerts", "real", "alerts")
    checks = [
        report_rate("purity of unflagged alerts", "real_unflagged", "unflagged") >= MIN_PURITY,
        report_rate("completeness", "found", "injected") >= MIN_COMPLETENESS,
    ]
    if losses := [counts["depth_loss"] for counts, _, _ in results if "depth_loss" in counts]:
        print(
            f"  stated limit, in magnitudes brighter than that of blank sky: median {np.median(losses):.2f}"
        )
    for low, high in itertools.pairwise(BRIGHTNESS_EDGES):
        checks.append(report_pulls(f"{low} to {high}", lambda row, a=low, b=high: a <= row["brightness"] < b))
    for name, values in (
        ("placement", ("anywhere", "on-host", "variable")),
        ("has_gain", (0, 1)),
        ("is_flagged", (False, True)),
    ):
        for value in values:
            report_pulls(f"{name}={value}", lambda row, name=name, value=value: row[name] == value)
    report_pulls("in reference units", lambda row: True, "calibrated_pull")
    return all(checks)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--pipeline", default="polaris_subtraction:detect_changes", metavar="MODULE:FUNCTION")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--fields", type=int, default=1000, help="of each kind")
    parser.add_argument("--first-seed", type=int, default=100_000)
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--small-sample", action="store_true", help="pass if each interval meets its target")
    parser.add_argument("--write-limits", type=Path, help="store each field's stated limit in this file")
    parser.add_argument("--read-limits", type=Path, help="measure completeness at the limits of this file")
    arguments = parser.parse_args()
    seeds, checks = range(arguments.first_seed, arguments.first_seed + arguments.fields), []
    limits = json.loads(arguments.read_limits.read_text()) if arguments.read_limits else {}
    with ProcessPoolExecutor(arguments.workers) as executor:
        for kind in arguments.kinds:
            measure = partial(measure_field, arguments.pipeline, kind)
            results = list(executor.map(measure, seeds, limits.get(kind, [None] * len(seeds)), chunksize=10))
            limits[kind] = [limit for _, limit, _ in results]
            checks.append(report_kind(kind, results, arguments.small_sample))
    if arguments.write_limits:
        arguments.write_limits.write_text(json.dumps(limits))
    sys.exit(0 if all(checks) else 1)


if __name__ == "__main__":
    main()
