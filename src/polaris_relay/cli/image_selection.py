"""The options with which `polaris images` and `polaris fetch` select images."""

from typing import TYPE_CHECKING, Annotated

import typer

from polaris_relay.cli.time_range import parse_time_range
from polaris_relay.gateway_api.image_selection import ImageSelection, ProblemKind
from polaris_relay.gateway_api.stream import FrameType, ImageListing
from polaris_relay.model.supplements import is_supplement_id
from polaris_relay.model.times import format_time

if TYPE_CHECKING:
    from polaris_relay.client.subscriber import GatewayAccess

MAX_LISTED_IMAGES = 10_000
LATEST_TIME = "4999-12-31"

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

    night, since, until = time_options
    if (selection.min_mjd, selection.max_mjd) != (None, None) and night is None:
        # The time in an image's headers says nothing about the readout time that its ingest reported.
        since, until = since or format_time(0), until or LATEST_TIME
    start_time, end_time = map(format_time, parse_time_range(night, since, until))
    with Subscriber(*access) as subscriber:
        images = subscriber.list_images(start_time, end_time, limit, selection)[::-1]
    if len(images) == limit:
        typer.echo(f"Warning: {limit=} reached; for more, use --until {images[0].readout_time}", err=True)
    return images


def list_exposure_ids(images: list[ImageListing]) -> list[str]:
    """Return each exposure of `images` once. A supplementary image repeats the files of its parent."""
    image_ids = (image.parent_image_id or image.image_id for image in images)
    # A supplementary image without a batch names no parent. Whatever selects it selects the parent too.
    return [image_id for image_id in dict.fromkeys(image_ids) if not is_supplement_id(image_id)]
