"""`polaris report`."""

import time
from datetime import timedelta

import typer

from polaris_relay.cli.operator_session import run_operator_query, warn_of_unreachable_sites
from polaris_relay.cli.options import ConfigOption, JsonOption, create_app
from polaris_relay.cli.output import format_bytes, format_cell, print_json, print_table
from polaris_relay.cli.selection_options import InstrumentsOption
from polaris_relay.cli.time_range import NightOption, SinceOption, UntilOption, parse_time_range
from polaris_relay.client.operations.report import REPORTED_PERCENTILES, NightReport, fetch_report
from polaris_relay.config.file import load_config
from polaris_relay.health.problems import format_names
from polaris_relay.health.publishing import describe_failover
from polaris_relay.health.timeliness import (
    describe_counts,
    describe_detectors,
    describe_timeliness,
    format_share,
)
from polaris_relay.model.api import CopyState
from polaris_relay.model.times import format_time

app = create_app()

_MAX_PRINTED_INSTRUMENTS = 15


def _print_totals(report: NightReport) -> None:
    publishers = "".join(f", {count:,} from {site}" for site, count in report.batch_counts_by_site.items())
    size, withdrawn_count = format_bytes(report.total_bytes), report.timeliness.withdrawn_alert_count
    failovers = (
        f"{count:,} because {describe_failover(reason)}" for reason, count in report.failover_counts.items()
    )
    lines = {
        "Readout": f"{format_time(report.since)} to {format_time(report.until)}",
        "Images": f"{report.image_count:,} ({size}), {report.saved_count:,} saved",
        "Batches": f"{report.batch_count:,} with {report.alert_count:,} alerts{publishers}",
        "Withdrawn": f"{withdrawn_count:,} further alerts" if withdrawn_count else "",
        "Failovers": ", ".join(failovers),
        "On time": describe_timeliness(report.timeliness),
        "Latency": ", ".join(f"{name} {latency_s:.2f} s" for name, latency_s in report.latency_s.items()),
        "Late": format_names(report.late_image_ids),
        "No batch": format_names(report.pending_image_ids),
        "Undelivered": format_names(report.undelivered_image_ids),
        "Unknown": format_names(report.unknown_image_ids),
        "Failed": format_names(report.failed_image_ids),
        "Repaired": format_names(report.repaired_image_ids),
        "Partial": format_names(report.partial_image_ids),
        "Detectors": describe_detectors(report.timeliness),
    }
    typer.echo("\n".join(f"{name:<13}{format_cell(text)}" for name, text in lines.items() if text))


def _print_instruments(report: NightReport) -> None:
    rows = (
        (
            item.instrument,
            f"{item.deadline_s:g} s",
            *(f"{item.latency_s[name]:.2f} s" if item.latency_s else None for name in REPORTED_PERCENTILES),
            format_share(item.timeliness),
            describe_counts(item.timeliness),
        )
        for item in report.instruments[:_MAX_PRINTED_INSTRUMENTS]
    )
    print_table(
        ["INSTRUMENT", "DEADLINE", *map(str.upper, REPORTED_PERCENTILES), "ON TIME", "SCIENCE IMAGES"], rows
    )
    if (omitted_count := len(report.instruments) - _MAX_PRINTED_INSTRUMENTS) > 0:
        typer.echo(f"and {omitted_count:,} more that did no worse: use --instrument NAME or --json")


def _print_completeness(report: NightReport) -> None:
    def format_held_share(counts: dict[CopyState, int]) -> str | None:
        is_known = report.image_count > counts[CopyState.UNKNOWN]
        return f"{counts[CopyState.HELD] / report.image_count:.2%}" if is_known else None

    rows = (
        (site, format_held_share(counts), *counts.values())
        for site, counts in report.copy_counts_by_site.items()
    )
    print_table(["SITE", "COMPLETE", *map(str.upper, CopyState)], rows)


def _print_outages(report: NightReport) -> None:
    """Print one row per link, counting only the part of each outage within the report's range."""
    rows = []
    for link in sorted({outage.link for outage in report.outages}):
        durations_s = {
            outage: min(outage.end_time or time.time(), report.until) - max(outage.start_time, report.since)
            for outage in report.outages
            if outage.link == link
        }
        longest = max(durations_s, key=durations_s.__getitem__)
        rows.append(
            (
                link,
                len(durations_s),
                timedelta(seconds=round(sum(durations_s.values()))),
                f"{timedelta(seconds=round(durations_s[longest]))} from {format_time(longest.start_time)}",
                "yes" if any(outage.end_time is None for outage in durations_s) else "no",
            )
        )
    if rows:
        print_table(["LINK", "OUTAGES", "DOWNTIME", "LONGEST", "STILL DOWN"], rows)
    else:
        typer.echo("No link outage was recorded.")


@app.command()
def show_report(
    config_path: ConfigOption,
    night: NightOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    instruments: InstrumentsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Summarize a night: images, the on-time share, link outages and the completeness of each site."""
    time_range = parse_time_range(night, since, until)
    report = run_operator_query(
        load_config(config_path), lambda client: fetch_report(client, *time_range, instruments)
    )
    warn_of_unreachable_sites(report.unreachable_sites)
    if as_json:
        print_json(report)
        return
    _print_totals(report)
    typer.echo()
    if report.instruments:
        _print_instruments(report)
        typer.echo()
    _print_completeness(report)
    typer.echo()
    _print_outages(report)
