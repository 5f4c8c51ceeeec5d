"""`polaris verify`."""

from typing import Annotated

import typer

from polaris_relay.cli.operator_session import run_operator_query, warn_of_unreachable_sites
from polaris_relay.cli.options import ConfigOption, JsonOption, create_app
from polaris_relay.cli.output import format_bytes, print_json, print_table, show_progress
from polaris_relay.cli.time_range import SinceOption
from polaris_relay.client.operations.verification import ClusterVerification, verify_cluster
from polaris_relay.config.file import load_config
from polaris_relay.health.problems import format_names
from polaris_relay.model.api import VerifyRequest
from polaris_relay.model.times import parse_time

app = create_app()


def _print_verification(verification: ClusterVerification) -> None:
    reports = verification.sites.values()
    site_rows = (
        (
            report.site,
            f"{report.object_count:,}",
            f"{report.batch_count:,}",
            format_bytes(report.verified_bytes),
            f"{report.evicted_count:,}",
            f"{len(report.problems):,}",
        )
        for report in reports
    )
    print_table(["SITE", "OBJECTS", "BATCHES", "READ", "EVICTED", "PROBLEMS"], site_rows)
    typer.echo()
    if verification.is_intact:
        typer.echo("No gap and no mismatch.")
        return
    problem_rows = (
        (report.site, problem.subject, problem.problem, format_names(problem.file_names))
        for report in reports
        for problem in report.problems
    )
    print_table(["SITE", "SUBJECT", "PROBLEM", "FILES"], problem_rows)
    for cause in dict.fromkeys(problem.cause for report in reports for problem in report.problems):
        if cause is not None:
            typer.echo(f"\nProblem at {cause}")
    kinds = {problem.problem for report in reports for problem in report.problems}
    if "partial" in kinds:
        typer.echo(
            "\nNo site has the files that a partial image lacks. Ingest them, or run `polaris abandon`."
        )
    if "differs" in kinds:
        typer.echo("\nSites hold different batches for one image. Subscribers may have received either.")
    if kinds - {"partial", "differs"}:
        typer.echo(
            "\nReachable sites are fetching their missing and corrupt copies. Run verify again to confirm."
        )


@app.command()
def verify_copies(
    config_path: ConfigOption,
    sites: Annotated[list[str] | None, typer.Option("--site", help="Default: all. May be repeated.")] = None,
    since: SinceOption = None,
    image_id: Annotated[str | None, typer.Option("--image", help="Verify only this image.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Read every copy from disk again, and start repairs.

    Exits with status 1 on a gap, a mismatch or a site that does not answer.
    """
    request = VerifyRequest(None if since is None else parse_time(since, "--since"), image_id)
    with show_progress("Verifying objects") as update:
        verification = run_operator_query(
            load_config(config_path), lambda client: verify_cluster(client, request, sites, update)
        )
    warn_of_unreachable_sites(verification.unreachable_sites)
    if as_json:
        print_json(verification)
    else:
        _print_verification(verification)
    raise typer.Exit(0 if verification.is_intact else 1)
