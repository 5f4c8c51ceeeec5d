"""`polaris scenario`: run a scripted night on a local cluster and check the promises."""

import logging
from pathlib import Path
from typing import Annotated

import typer

from polaris_relay.cli.options import JsonOption, create_app
from polaris_relay.cli.output import print_json, print_table
from polaris_relay.cli.signals import run_until_signal
from polaris_relay.testbed.cluster_config import ClusterOptions
from polaris_relay.testbed.network.emulator import NetworkName
from polaris_relay.testbed.scenario.definition import (
    Scenario,
    list_builtin_names,
    load_scenario,
    scale_scenario,
)
from polaris_relay.testbed.scenario.report import ImageReport, Report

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
    trace: Annotated[bool, typer.Option("--trace", help="Print each image's stages at each site.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Run a scenario. The exit status is 1 if a promise or an expectation fails."""
    report = execute_scenario(scale_scenario(load_scenario(name), speedup), directory, network)
    if as_json:
        print_json(report)
    else:
        if trace:
            print_trace(report)
        print_report(report)
    raise typer.Exit(0 if report.is_passed else 1)


def execute_scenario(
    scenario: Scenario, directory: Path | None, network: NetworkName | None, dashboard_port: int | None = None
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
