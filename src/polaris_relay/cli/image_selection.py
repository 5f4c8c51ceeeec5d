"""The options with which a command selects images."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING, Annotated

import typer

from polaris_relay.cli.time_range import NightOption, SinceOption, UntilOption, parse_time_range
from polaris_relay.gateway_api.image_selection import ImageSelection, ProblemKind
from polaris_relay.gateway_api.stream import FrameType, ImageListing
from polaris_relay.model.supplements import is_supplement_id
from polaris_relay.model.times import format_time

if TYPE_CHECKING:
    from polaris_relay.client.subscriber import GatewayAccess

LATEST_TIME = "4999-12-31"


@dataclass
class ImageOptions:
    night: NightOption = None
    since: SinceOption = None
    until: UntilOption = None
    instrument: Annotated[str | None, typer.Option(help="Only images of this instrument.")] = None
    field: Annotated[str | None, typer.Option(help="Only images of this sky field.")] = None
    band: Annotated[str | None, typer.Option(help="Only images in this band.")] = None
    frame_type: Annotated[FrameType | None, typer.Option(help="Only images of this type.")] = None
    min_mjd: Annotated[float | None, typer.Option(help="Earliest middle of the exposure (MJD, TAI).")] = None
    max_mjd: Annotated[float | None, typer.Option(help="Exclusive latest middle of the exposure.")] = None
    problems: Annotated[ProblemKind | None, typer.Option(help="Only images with this detector problem.")] = (
        None
    )

    @property
    def selection(self) -> ImageSelection:
        return ImageSelection(
            self.field, self.band, self.frame_type, self.min_mjd, self.max_mjd, self.problems, self.instrument
        )

    @property
    def has_condition(self) -> bool:
        return self.selection != ImageSelection() or any((self.night, self.since, self.until))

    def resolve_time_range(self) -> tuple[str, str]:
        since, until = self.since, self.until
        if (self.min_mjd, self.max_mjd) != (None, None) and self.night is None:
            # The time in an image's headers is independent of the readout time that its ingest reported.
            since, until = since or format_time(0), until or LATEST_TIME
        start_time, end_time = parse_time_range(self.night, since, until)
        return format_time(start_time), format_time(end_time)

    @contextlib.contextmanager
    def list_images(
        self, access: "GatewayAccess", limit: int | None = None, *, allow_partial: bool = False
    ) -> Iterator[list[ImageListing]]:
        """Yield the selected images, oldest first.

        If some may be missing and `allow_partial` is false, IncompleteListingError is raised after the caller
        has handled the others.
        """
        from polaris_relay.client.subscriber import IncompleteListingError, Subscriber

        start_time, end_time = self.resolve_time_range()
        try:
            with Subscriber(*access) as subscriber:
                images = subscriber.list_images(
                    start_time, end_time, limit, self.selection, allow_partial=allow_partial
                )[::-1]
        except IncompleteListingError as error:
            if error.images:
                yield error.images[::-1]
            raise
        if len(images) == limit:
            typer.echo(f"Warning: {limit=} reached; for more, use --until {images[0].readout_time}", err=True)
        yield images


def list_exposure_ids(images: list[ImageListing]) -> list[str]:
    """Return the IDs that store the files of `images`. A supplementary image has those of its parent."""
    image_ids = (image.parent_image_id or image.image_id for image in images)
    # A supplementary image without a batch names no parent. Whatever selects it selects the parent too.
    return [image_id for image_id in dict.fromkeys(image_ids) if not is_supplement_id(image_id)]


def list_exposure_images(images: list[ImageListing]) -> list[str]:
    """Return the first of `images` of each exposure. A released one that reused a key counts by itself."""
    ordered = sorted(images, key=lambda image: (image.readout_time, len(image.image_id)))
    first_ids: dict[tuple[str, str, int], str] = {}
    for image in ordered:
        # A supplementary image without a batch names no parent.
        if image.parent_image_id or not is_supplement_id(image.image_id):
            first_ids.setdefault(image.exposure_key, image.image_id)
    return list(first_ids.values())
