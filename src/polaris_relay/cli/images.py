"""`polaris images`."""

from pathlib import Path
from typing import Annotated

import typer

from polaris_relay.cli.gateway_options import GatewayOptions
from polaris_relay.cli.image_selection import ImageOptions
from polaris_relay.cli.options import AllowPartialOption, JsonOption, create_app, expand_option_groups
from polaris_relay.cli.output import print_json, print_table
from polaris_relay.cli.selection_options import CredibleLevelOption
from polaris_relay.gateway_api.light_curves import CoveringImage
from polaris_relay.gateway_api.stream import MAX_LISTED_IMAGES, ImageListing
from polaris_relay.health.notes import format_image_note
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.repairs import is_repaired
from polaris_relay.model.times import decode_time

app = create_app()


def _format_latency(image: ImageListing) -> str | None:
    if image.publication_time is None:
        return None
    commit_time = decode_time(image.commit_time or image.publication_time)
    return f"{commit_time - decode_time(image.readout_time):.1f} s"


def _format_state(image: ImageListing) -> str:
    if image.withdrawn_by:
        return "withdrawn"
    if is_repaired(image.outcome, image.repaired_statuses):
        return "repaired"
    if image.outcome and image.outcome.is_failure:
        return "failed"
    return "partial" if image.partial else image.state


def _format_note(image: ImageListing) -> str | None:
    if image.withdrawn_by:
        return f"withdrawn by {image.withdrawn_by}"
    note = format_image_note(
        partial=image.partial,
        missing_file_count=image.missing_file_count,
        outcome=image.outcome,
        repaired_statuses=image.repaired_statuses,
        failover_reason=image.failover_reason,
    )
    return note or None


def _print_images(images: list[ImageListing]) -> None:
    rows = (
        (
            image.image_id,
            image.readout_time,
            image.instrument,
            image.field,
            image.band,
            "archive-only" if image.archive_only else image.frame_type,
            None if image.midpoint_mjd_tai is None else f"{image.midpoint_mjd_tai:.5f}",
            _format_state(image),
            image.alert_count,
            image.reference_id,
            image.pipeline_id,
            image.processing_site,
            _format_latency(image),
            _format_note(image),
        )
        for image in images
    )
    exposure_columns = ["IMAGE", "READOUT", "INSTRUMENT", "FIELD", "BAND", "TYPE", "MJD"]
    batch_columns = ["BATCH", "ALERTS", "REFERENCE", "PIPELINE", "PROCESSED AT", "COMMITTED AFTER"]
    print_table([*exposure_columns, *batch_columns, "NOTES"], rows)


def _print_coverage(images: list[CoveringImage]) -> None:
    rows = (
        (
            *(image.image_id, image.readout_time, image.instrument, image.field, image.band),
            *(f"{share:.2%}" for share in (image.probability, image.cumulative_probability)),
            "; ".join(
                filter(
                    None,
                    (image.superseded_by and f"superseded by {image.superseded_by}", _format_note(image)),
                )
            )
            or None,
        )
        for image in images
    )
    print_table(
        ["IMAGE", "READOUT", "INSTRUMENT", "FIELD", "BAND", "PROBABILITY", "CUMULATIVE", "NOTES"], rows
    )
    typer.echo(f"Covered probability: {images[-1].cumulative_probability if images else 0:.2%}")


@app.command()
@expand_option_groups
def list_images(
    *,
    limit: Annotated[
        int | None, typer.Option(min=1, max=MAX_LISTED_IMAGES, help="List only the newest images.")
    ] = None,
    region: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE", help="Only exposures in this MOC or sky map, with the covered probability."
        ),
    ] = None,
    credible_level: CredibleLevelOption = None,
    as_json: JsonOption = False,
    allow_partial: AllowPartialOption = False,
    gateway: GatewayOptions,
    image_options: ImageOptions,
) -> None:
    """List a night's images, oldest first, with the state of each alert batch."""
    if region is not None:
        if limit is not None:
            raise InvalidInputError("--region excludes --limit, because the total needs every exposure")
        from polaris_relay.client.subscriber import Subscriber

        conditions = *image_options.resolve_time_range(), image_options.selection
        with Subscriber(
            *gateway.resolve_access(is_operator=True), instrument=image_options.instrument
        ) as subscriber:
            covering = subscriber.list_covering_images(
                region, *conditions, credible_level=credible_level, allow_partial=allow_partial
            )
        (print_json if as_json else _print_coverage)(covering)
        return
    if credible_level is not None:
        raise InvalidInputError("--credible-level applies only with --region")
    with image_options.list_images(
        gateway.resolve_access(is_operator=True), limit, allow_partial=allow_partial
    ) as images:
        (print_json if as_json else _print_images)(images)
