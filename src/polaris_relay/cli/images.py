"""`polaris images`."""

from typing import Annotated

import typer

from polaris_relay.cli import gateway_options as gateway
from polaris_relay.cli.options import JsonOption, OptionalConfigOption, create_app
from polaris_relay.cli.output import print_json, print_table
from polaris_relay.cli.time_range import NightOption, SinceOption, UntilOption, parse_time_range
from polaris_relay.client.subscriber import Subscriber
from polaris_relay.health.notes import format_image_note
from polaris_relay.model.stream import ImageListing
from polaris_relay.model.times import format_time, parse_time

app = create_app()


def _format_latency(image: ImageListing) -> str | None:
    if image.publication_time is None:
        return None
    commit_time = parse_time(image.commit_time or image.publication_time, "commit_time")
    return f"{commit_time - parse_time(image.readout_time, 'readout_time'):.1f} s"


def _format_state(image: ImageListing) -> str:
    if image.outcome and image.outcome.is_failure:
        return "failed"
    return "partial" if image.partial else image.state


def _format_note(image: ImageListing) -> str | None:
    note = format_image_note(
        partial=image.partial,
        missing_file_count=image.missing_file_count,
        outcome=image.outcome,
        failover_reason=image.failover_reason,
    )
    return note or None


@app.command()
def list_images(
    config_path: OptionalConfigOption = None,
    urls: gateway.UrlsOption = None,
    token: gateway.TokenOption = None,
    token_file: gateway.TokenFileOption = None,
    ca_certificate: gateway.CaCertificateOption = None,
    night: NightOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
    limit: Annotated[int, typer.Option(min=1, max=10_000, help="List only the newest images.")] = 10_000,
    as_json: JsonOption = False,
) -> None:
    """List a night's images, oldest first, with the state of each alert batch."""
    start_time, end_time = parse_time_range(night, since, until)
    access = gateway.resolve_gateway_access(config_path, urls, token, token_file, ca_certificate)
    with Subscriber(*access) as subscriber:
        images = subscriber.list_images(format_time(start_time), format_time(end_time), limit)[::-1]
    if len(images) == limit:
        typer.echo(
            f"Warning: limit={limit} reached; for more, use --until {images[0].readout_time}", err=True
        )
    if as_json:
        print_json(images)
        return
    rows = (
        (
            image.image_id,
            image.readout_time,
            _format_state(image),
            image.alert_count,
            image.processing_site,
            _format_latency(image),
            _format_note(image),
        )
        for image in images
    )
    print_table(["IMAGE", "READOUT", "BATCH", "ALERTS", "PROCESSED AT", "COMMITTED AFTER", "NOTES"], rows)
