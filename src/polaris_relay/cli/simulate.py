"""`polaris simulate`: seeded fault schedules on a virtual clock."""

import logging
from collections.abc import Iterable
from functools import partial
from typing import Annotated

import typer

from polaris_relay.cli.options import JsonOption, create_app
from polaris_relay.cli.output import print_json, print_table, show_progress
from polaris_relay.runtime.host import get_core_count
from polaris_relay.testbed.simulation.campaign import CampaignReport, run_schedules, summarize_results
from polaris_relay.testbed.simulation.cluster import Scope
from polaris_relay.testbed.simulation.extra_faults import ExtraFault
from polaris_relay.testbed.simulation.schedule import ScheduleResult, run_rollback_schedule, run_schedule
from polaris_relay.testbed.simulation.seeded_bugs import SeededBug

_MAX_PRINTED_VIOLATIONS = 20

app = create_app()


@app.command()
def run_simulation(
    schedule_count: Annotated[
        int, typer.Option("--schedules", min=1, help="Number of consecutive seeds.")
    ] = 100,
    seed: Annotated[int, typer.Option(min=0, help="First seed.")] = 0,
    scope: Annotated[Scope, typer.Option(help="Every state machine, or only the commit.")] = Scope.SYSTEM,
    bug: Annotated[
        SeededBug | None, typer.Option(help="Inject a defect that the checks should detect.")
    ] = None,
    extra_fault: Annotated[
        ExtraFault | None, typer.Option(help="End every whole-system schedule with this fault.")
    ] = None,
    host_rollback: Annotated[
        bool,
        typer.Option("--host-rollback", help="Run short commit schedules that each restore summit hosts."),
    ] = False,
    process_count: Annotated[
        int | None, typer.Option("--processes", min=1, help="Worker processes. Defaults to the core count.")
    ] = None,
    trace: Annotated[
        bool, typer.Option("--trace", help="Run only the first seed and print its events.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Run the production state machines under random faults, and check P1, P2, P3 and progress."""
    scope = Scope.COMMIT if host_rollback else scope
    if extra_fault and scope is not Scope.SYSTEM:
        raise typer.BadParameter(f"--extra-fault needs --scope {Scope.SYSTEM}, got --scope {scope}")
    seeds = range(seed, seed + schedule_count)
    run_seed = (
        partial(run_rollback_schedule, bug=bug)
        if host_rollback
        else partial(run_schedule, scope=scope, bug=bug, extra_fault=extra_fault)
    )
    results: Iterable[ScheduleResult]
    if trace:
        logging.disable()
        results = [run_seed(seed, write_trace=typer.echo)]
    else:
        results = run_schedules(seeds, run_seed, process_count or get_core_count())
    with show_progress("Simulating") as update_progress:
        report = summarize_results(results, lambda count: update_progress(count, schedule_count))
    if as_json:
        print_json(report)
    else:
        options = {"--scope": scope, "--bug": bug, "--extra-fault": extra_fault}
        arguments = [f"{name} {value}" for name, value in options.items() if value]
        arguments += ["--host-rollback"] * host_rollback
        _print_report(report, f"polaris simulate {' '.join(arguments)}")
    if report.violations:
        raise typer.Exit(1)


def _print_report(report: CampaignReport, command: str) -> None:
    print_table(("COUNTER", "TOTAL"), report.counts.items())
    for seed, violation in list(report.violations.items())[:_MAX_PRINTED_VIOLATIONS]:
        typer.echo(f"seed {seed}: {violation}")
    typer.echo(
        f"schedules={report.schedule_count} violations={len(report.violations)} "
        f"fingerprint={report.fingerprint}"
    )
    if report.violations:
        typer.echo(f"Replay: {command} --seed {min(report.violations)} --trace")
