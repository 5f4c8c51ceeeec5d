"""`polaris reference`."""

import time
from pathlib import Path
from typing import Annotated

import typer

from polaris_relay.cli.ingest import (
    PATHS_ARGUMENT,
    BandOption,
    FieldOption,
    InstrumentOption,
    JournalDirectoryOption,
    ProgramOption,
    TimeoutOption,
    WaitOption,
    print_submission,
)
from polaris_relay.cli.operator_session import run_operator_query, warn_of_unreachable_sites
from polaris_relay.cli.options import (
    AllowPartialOption,
    ConfigOption,
    JsonOption,
    create_app,
    warn_of_unknown_programs,
)
from polaris_relay.cli.output import format_bytes, print_json, print_table, show_progress
from polaris_relay.client.ingest import IngestClient
from polaris_relay.client.operations.listing import Listing, list_cluster_objects
from polaris_relay.client.operations.retirement import request_retirement
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.cluster import ClusterConfig, SiteRole
from polaris_relay.config.file import load_config
from polaris_relay.model.api import CopyState, Milestone
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.model.programs import validate_program_name
from polaris_relay.model.times import format_time

app = create_app("Add, list and retire reference images.")


@app.command("add")
def add_reference(
    paths: Annotated[list[Path], PATHS_ARGUMENT],
    config_path: ConfigOption,
    reference_id: Annotated[str, typer.Option(help="Unique ID. To replace a reference, add a new ID.")],
    field: FieldOption = None,
    band: BandOption = None,
    instrument: InstrumentOption = None,
    program: ProgramOption = None,
    wait: WaitOption = Milestone.DISTRIBUTED,
    timeout_s: TimeoutOption = None,
    journal_directory: JournalDirectoryOption = None,
    as_json: JsonOption = False,
) -> None:
    """Register a reference, and return when both processing sites hold it. Idempotent.

    While the primary site is unreachable, return when the standby site holds it.
    """
    config = load_config(config_path)
    if program is not None:
        warn_of_unknown_programs(config, [validate_program_name(program)])
    with IngestClient(config, journal_directory) as client, show_progress(reference_id) as update:
        status = client.add_reference(
            paths,
            reference_id,
            field=field,
            band=band,
            instrument=instrument,
            program=program,
            wait=wait,
            timeout_s=timeout_s,
            on_progress=update,
        )
    print_submission(status, as_json)
    primary_site = config.get_site(SiteRole.PRIMARY)
    if wait is Milestone.DISTRIBUTED and status.summary.copies.get(primary_site) is CopyState.UNKNOWN:
        standby_site = config.get_site(SiteRole.STANDBY)
        typer.echo(
            f"Warning: site {primary_site} is not answering. Site {standby_site} uses the reference now, "
            f"and {primary_site} fetches it when the outage ends.",
            err=True,
        )


@app.command("retire")
def retire_reference(
    reference_id: Annotated[str, typer.Argument(metavar="REFERENCE_ID")],
    config_path: ConfigOption,
    as_json: JsonOption = False,
) -> None:
    """Stop using a reference, permanently and at every site. Its files stay archived. Idempotent."""
    config = load_config(config_path)
    retirement = run_operator_query(config, lambda client: request_retirement(client, reference_id))
    if as_json:
        print_json(retirement)
        return
    typer.echo(f"reference {reference_id}: retired at {', '.join(retirement.sites)}")
    if sites := ", ".join(retirement.pending_sites):
        typer.echo(f"Warning: these sites learn of it later: {sites}", err=True)
    if image_ids := ", ".join(retirement.affected_image_ids):
        typer.echo(f"Warning: these images may still be published with it: {image_ids}", err=True)


@app.command("list")
def list_references(
    config_path: ConfigOption, as_json: JsonOption = False, allow_partial: AllowPartialOption = False
) -> None:
    """List the references, oldest first, with the state of each site's copy."""
    config = load_config(config_path)
    listing, incompleteness = run_operator_query(config, _query_references)
    warn_of_unreachable_sites(listing.unreachable_sites)
    _print_references(config, listing, as_json)
    if allow_partial:
        return
    if config.get_site(SiteRole.SOURCE) in listing.unreachable_sites:
        raise RetryableError("references may be missing, because the summit is unreachable")
    if incompleteness:
        raise RetryableError(f"references may be missing, because {incompleteness}")


async def _query_references(client: AsyncOperatorClient) -> tuple[Listing, str | None]:
    """Return the listing, and why it may lack a saved reference."""
    start_monotonic = time.monotonic()
    listing = await list_cluster_objects(client, ObjectKind.REFERENCE)
    return listing, await client.explain_incomplete_replies(listing.unreachable_sites, start_monotonic)


def _print_references(config: ClusterConfig, listing: Listing, as_json: bool) -> None:
    if as_json:
        print_json(
            [
                {
                    "reference_id": reference.object_key.object_id,
                    "instrument": reference.exposure.instrument,
                    "field": reference.exposure.field,
                    "band": reference.exposure.band,
                    "added_time": format_time(reference.exposure.readout_time),
                    "total_bytes": reference.total_bytes,
                    "copies": reference.copies,
                    "retired": reference.retired,
                    "partial": reference.partial,
                }
                for reference in listing.objects
            ]
        )
        return
    rows = (
        (
            reference.object_key.object_id,
            reference.exposure.field,
            reference.exposure.band,
            format_time(reference.exposure.readout_time),
            format_bytes(reference.total_bytes),
            *reference.copies.values(),
            "retired" if reference.retired else "partial" if reference.partial else "usable",
            reference.exposure.instrument,
        )
        for reference in listing.objects
    )
    print_table(
        ["REFERENCE", "FIELD", "BAND", "ADDED", "SIZE", *map(str.upper, config.sites), "STATE", "INSTRUMENT"],
        rows,
    )
