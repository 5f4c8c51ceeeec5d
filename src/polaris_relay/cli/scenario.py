"""`polaris scenario`: run a scripted night on a local cluster and check the promises."""

import logging
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from msgspec.structs import astuple

from polaris_relay.cli.options import JsonOption, create_app
from polaris_relay.cli.output import print_json, print_table
from polaris_relay.cli.signals import run_until_signal
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.network.emulator import NetworkName
from polaris_relay.testbed.scenario.definition import Scenario, list_builtin_names, load_scenario
from polaris_relay.testbed.scenario.report import ImageReport, Report
from polaris_relay.testbed.scenario.scaling import reduce_load, remove_bursts, scale_scenario, set_duration

app = create_app("Run a scripted night on a local cluster and check the promises.")

DirectoryOption = Annotated[
    Path | None,
    typer.Option("--directory", "-d", help="Keep data and logs here. Default: a temporary directory."),
]
NetworkOption = Annotated[
    NetworkName | None, typer.Option(help="Link emulator. Default: netns if the machine allows it.")
]

_MAX_PRINTED_VIOLATIONS = 10
_INTERRUPTED_EXIT_CODE = 130


@app.command("list")
def list_scenarios() -> None:
    """List the built-in scenarios."""
    print_table(
        ["Name", "Description"], [(name, load_scenario(name).description) for name in list_builtin_names()]
    )


@app.command("run")
def run_named_scenario(
    name: Annotated[str, typer.Argument(metavar="NAME_OR_FILE")],
    directory: DirectoryOption = None,
    network: NetworkOption = None,
    speedup: Annotated[
        float, typer.Option(min=0.1, max=100, help="Divide the cadence and fault times; multiply link rates.")
    ] = 1.0,
    load_fraction: Annotated[
        float,
        typer.Option(min=0.001, max=1, help="Share of the instruments, detectors and subscribers to keep."),
    ] = 1.0,
    duration_s: Annotated[
        float | None, typer.Option(min=1, max=1e5, help="Take exposures for this long, before --speedup.")
    ] = None,
    no_burst: Annotated[bool, typer.Option("--no-burst", help="Omit the bursts.")] = False,
    timing: Annotated[bool, typer.Option("--timing", help="Report where the time went (Linux).")] = False,
    trace: Annotated[bool, typer.Option("--trace", help="Print each image's stages at each site.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Run a scenario. The exit status is 1 if a promise or an expectation fails."""
    scenario = remove_bursts(load_scenario(name)) if no_burst else load_scenario(name)
    if duration_s is not None:
        scenario = set_duration(scenario, duration_s)
    scenario = scale_scenario(reduce_load(scenario, load_fraction), speedup)
    report = execute_scenario(scenario, directory, network, samples_processes=timing)
    if as_json:
        print_json(report)
    else:
        if trace:
            print_trace(report)
        print_report(report)
    raise typer.Exit(0 if report.is_passed else 1)


def execute_scenario(
    scenario: Scenario,
    directory: Path | None,
    network: NetworkName | None,
    dashboard_port: int | None = None,
    *,
    samples_processes: bool = False,
) -> Report:
    """Run `scenario` with progress on stderr. SIGINT or SIGTERM stops the cluster and exits."""
    # The runner imports astropy and the HTTP libraries, which `--help` and `list` do not need.
    from polaris_relay.testbed.scenario.runner import run_scenario

    # Every subscriber would otherwise warn of each injected fault.
    logging.getLogger("polaris_relay.client").setLevel(logging.ERROR)
    typer.echo(scenario.description, err=True)
    report = run_until_signal(
        run_scenario(
            scenario,
            directory,
            options=ClusterOptions(network=network),
            dashboard_port=dashboard_port,
            samples_processes=samples_processes,
            on_progress=lambda message: typer.echo(message, err=True),
        )
    )
    if report is None:
        raise typer.Exit(_INTERRUPTED_EXIT_CODE)
    return report


def print_trace(report: Report) -> None:
    rows = [
        (row.image.image_id, site, "  ".join(f"{event.stage} {event.age_s:.2f}" for event in events))
        for row in report.images
        for site, events in row.image.events.items()
    ]
    print_table(["Image", "Site", "Stages, in seconds after readout"], rows)


def print_report(report: Report) -> None:
    typer.echo()
    headers = [
        "Image",
        "Alerts",
        "Processed at",
        "Failover",
        "Saved",
        "First delivery",
        "Alert latency",
        "Late",
        "Copies",
    ]
    print_table(headers, map(_format_image_row, report.images))
    typer.echo()
    if report.array_images:
        _print_structs(report.cameras)
    if report.timing:
        for rows in (report.timing.phases, report.timing.requests, report.timing.groups):
            _print_structs(rows)
    values = ((name, getattr(report.metrics, name)) for name in report.metrics.__struct_fields__)
    print_table(["Metric", "Value"], [(name, round(value, 2)) for name, value in values if value is not None])
    typer.echo()
    for name, violations in report.violations.items():
        result = typer.style("FAIL", fg="red") if violations else typer.style("PASS", fg="green")
        typer.echo(f"{result}  {name}")
        for violation in violations[:_MAX_PRINTED_VIOLATIONS]:
            typer.echo(f"      {violation}")
        if len(violations) > _MAX_PRINTED_VIOLATIONS:
            typer.echo(f"      and {len(violations) - _MAX_PRINTED_VIOLATIONS} more")


def _print_structs(rows: Sequence[msgspec.Struct]) -> None:
    """Print a column for each field, under its name in the JSON form. A list is shown as its length."""

    def format_value(value: object) -> object:
        return (
            f"{value:.2f}" if isinstance(value, float) else len(value) if isinstance(value, list) else value
        )

    if rows:
        print_table(rows[0].__struct_fields__, [list(map(format_value, astuple(row))) for row in rows])
        typer.echo()


def _format_seconds(time_s: float | None, origin_s: float = 0.0) -> str | None:
    return None if time_s is None else f"{time_s - origin_s:.2f} s"


def _format_image_row(row: ImageReport) -> list[object]:
    image, delivery = row.image, row.first_delivery
    return [
        image.image_id,
        delivery and delivery.alert_count,
        delivery and delivery.processing_site,
        image.failover_reason,
        _format_seconds(image.saved_s, image.readout_s),
        delivery and _format_seconds(delivery.received_s, image.readout_s),
        _format_seconds(row.alert_latency_s),
        delivery and ("yes" if delivery.is_late else "no"),
        len(image.verified_sites),
    ]
