"""The options with which `polaris images` and `polaris fetch` select images."""

from typing import TYPE_CHECKING, Annotated

import typer

from polaris_relay.cli.time_range import parse_time_range
from polaris_relay.model.image_selection import ImageSelection, ProblemKind
from polaris_relay.model.stream import FrameType, ImageListing
from polaris_relay.model.times import format_time

if TYPE_CHECKING:
    from polaris_relay.client.subscriber import GatewayAccess

MAX_LISTED_IMAGES = 10_000

FieldOption = Annotated[str | None, typer.Option(help="Only images of this sky field.")]
BandOption = Annotated[str | None, typer.Option(help="Only images in this band.")]
FrameTypeOption = Annotated[FrameType | None, typer.Option(help="Only images of this type.")]
MinMjdOption = Annotated[float | None, typer.Option(help="Earliest middle of the exposure (MJD, TAI).")]
MaxMjdOption = Annotated[float | None, typer.Option(help="Exclusive latest middle of the exposure.")]
ProblemsOption = Annotated[ProblemKind | None, typer.Option(help="Only images with this detector problem.")]


def list_selected_images(
    access: "GatewayAccess",
    time_options: tuple[str | None, str | None, str | None],
    selection: ImageSelection,
    limit: int = MAX_LISTED_IMAGES,
) -> list[ImageListing]:
    """Return the images, oldest first. `time_options` are the values of --night, --since and --until."""
    from polaris_relay.client.subscriber import Subscriber

    start_time, end_time = map(format_time, parse_time_range(*time_options))
    with Subscriber(*access) as subscriber:
        images = subscriber.list_images(start_time, end_time, limit, selection)[::-1]
    if len(images) == limit:
        typer.echo(f"Warning: {limit=} reached; for more, use --until {images[0].readout_time}", err=True)
    return images
