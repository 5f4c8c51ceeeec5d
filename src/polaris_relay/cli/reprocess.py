"""`polaris reprocess`."""

from typing import Annotated

import typer

from polaris_relay.cli.operator_session import run_operator_query
from polaris_relay.cli.options import ConfigOption, JsonOption, create_app
from polaris_relay.cli.output import print_json
from polaris_relay.client import reprocessing
from polaris_relay.model.batch_outcome import format_problem_counts
from polaris_relay.model.config_file import load_config

app = create_app()


@app.command()
def reprocess_image(
    image_id: Annotated[str, typer.Argument(metavar="IMAGE_ID")],
    config_path: ConfigOption,
    reference_id: Annotated[
        str | None,
        typer.Option(
            help="Default: the reference that the camera named, else the newest for the field and band."
        ),
    ] = None,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0, metavar="SECONDS", help="How long to wait for the batch.")
    ] = reprocessing.DEFAULT_TIMEOUT_S,
    as_json: JsonOption = False,
) -> None:
    """Publish the alerts of the detectors that failed or had no reference, under a supplementary image ID.

    No detector's alerts are published twice. The exit status is 1 if a detector still has no alerts.
    """
    result = run_operator_query(
        load_config(config_path),
        lambda client: reprocessing.reprocess_image(
            client, image_id, reference_id=reference_id, timeout_s=timeout_s
        ),
    )
    failures = result.list_failures()
    if as_json:
        print_json(result)
    elif result.batch is None:
        typer.echo(f"image {result.parent_image_id}: every stored detector already has its alerts")
    else:
        typer.echo(
            f"image {result.image_id}: {result.batch.alert_count:,} alerts from {len(result.detectors):,} "
            f"detector{'s' * (len(result.detectors) != 1)} of image {result.parent_image_id} "
            f"(reference {result.reference_id})"
        )
    if failures:
        typer.echo(f"Still without alerts: {format_problem_counts(failures)}", err=True)
        raise typer.Exit(1)
