"""`polaris fetch`."""

import asyncio
import dataclasses
import hashlib
import os
import re
import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from polaris_relay.cli.batch_formats import (
    BatchFormat,
    create_batch_writer,
    open_stdout,
    save_batch,
)
from polaris_relay.cli.gateway_options import GatewayOptions
from polaris_relay.cli.image_selection import ImageOptions, list_exposure_ids
from polaris_relay.cli.operator_session import run_operator_query
from polaris_relay.cli.options import AllowPartialOption, JsonOption, create_app, expand_option_groups
from polaris_relay.cli.output import format_bytes, print_json, show_progress
from polaris_relay.cli.selection_options import AlertOptions, FootprintsOption
from polaris_relay.client.operations.download import download_object
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.file import load_config
from polaris_relay.gateway_api.stream import ImageListing
from polaris_relay.model.alerts import parse_alert_id
from polaris_relay.model.errors import (
    InvalidInputError,
    LimitExceededError,
    NotFoundError,
    PolarisError,
    RetryableError,
)
from polaris_relay.model.identifiers import FileKey, ObjectKey, ObjectKind
from polaris_relay.protocol.gateway_messages import CUTOUT_KINDS
from polaris_relay.runtime.durable import write_atomically

if TYPE_CHECKING:
    from polaris_relay.client.subscriber import AsyncSubscriber, Subscriber
    from polaris_relay.client.subscription.alert_batch import AlertBatch

_RATE_LIMIT_DELAY_S = 1.0
"""The gateway's Retry-After."""
_MAX_RATE_LIMIT_RETRIES = 60
_CONCURRENT_IMAGES = 4

T = TypeVar("T")
app = create_app()


def _retry_after_rate_limit(send_request: Callable[[], T]) -> T:
    for _ in range(_MAX_RATE_LIMIT_RETRIES):
        try:
            return send_request()
        except LimitExceededError:
            time.sleep(_RATE_LIMIT_DELAY_S)
    return send_request()


def _fetch_files(
    config_path: Path,
    object_key: ObjectKey,
    output_directory: Path,
    site: str | None,
    as_json: bool,
    allow_partial: bool,
) -> None:
    with show_progress(object_key.object_id) as update:
        files = run_operator_query(
            load_config(config_path),
            lambda client: download_object(
                client,
                object_key,
                output_directory,
                site=site,
                allow_partial=allow_partial,
                on_progress=update,
            ),
        )
    _print_files(object_key, files, output_directory, as_json)


def _print_files(
    object_key: ObjectKey, files: dict[FileKey, Path], output_directory: Path, as_json: bool
) -> None:
    if as_json:
        records = [
            {"path": str(path), "size": file.size, "digest": file.digest} for file, path in files.items()
        ]
        print_json({f"{object_key.kind}_id": object_key.object_id, "files": records})
    else:
        size = format_bytes(sum(file.size for file in files))
        typer.echo(f"{output_directory}: {len(files)} verified file{'s' * (len(files) != 1)}, {size}")


def _fetch_images(
    config_path: Path,
    image_ids: list[str],
    output_directory: Path,
    site: str | None,
    as_json: bool,
    allow_partial: bool,
) -> None:
    """Fetch each image into a subdirectory, and report them in order. One that fails stops no other."""
    errors: list[PolarisError] = []

    async def download_images(client: AsyncOperatorClient) -> None:
        semaphore = asyncio.Semaphore(_CONCURRENT_IMAGES)

        async def download_image(key: ObjectKey) -> dict[FileKey, Path] | PolarisError:
            async with semaphore:
                try:
                    directory = output_directory / key.object_id
                    return await download_object(
                        client, key, directory, site=site, allow_partial=allow_partial
                    )
                except PolarisError as error:
                    return error

        keys = [ObjectKey(ObjectKind.IMAGE, image_id) for image_id in image_ids]
        async with asyncio.TaskGroup() as tasks:
            for key, download in [(key, tasks.create_task(download_image(key))) for key in keys]:
                if isinstance(result := await download, PolarisError):
                    errors.append(result)
                    typer.echo(f"Error: {result}", err=True)
                else:
                    _print_files(key, result, output_directory / key.object_id, as_json)

    run_operator_query(load_config(config_path), download_images)
    if errors:
        error_type = (
            RetryableError if all(isinstance(error, RetryableError) for error in errors) else PolarisError
        )
        raise error_type(f"{len(errors)} of {len(image_ids)} images were not fetched completely")


def _select_images(
    options: ImageOptions, gateway: GatewayOptions, is_batch: bool, has_packets: bool = False
) -> tuple[list[ImageListing], RetryableError | None]:
    """Return the images that can be fetched, and why they are not all that `options` select."""
    from polaris_relay.client.subscriber import IncompleteListingError

    images, error = [], None
    try:
        with options.list_images(gateway.resolve_access(is_operator=True)) as images:
            pending_ids = [image.image_id for image in images if not image.batch_digest]
            if is_batch and pending_ids:
                error = RetryableError(
                    f"{len(pending_ids):,} images have no batch yet, such as {pending_ids[0]}"
                )
        if has_packets and options.problems:
            # No withdrawn image has a kind of problem, and the file of an earlier download must be renamed.
            unselective = dataclasses.replace(options, problems=None)
            with unselective.list_images(gateway.resolve_access(is_operator=True)) as listed:
                withdrawn = {image.image_id: image for image in listed if image.withdrawn_by}
                images = list(({image.image_id: image for image in images} | withdrawn).values())
    except IncompleteListingError as raised:
        error = raised
    if not (images or error):
        raise NotFoundError("no image matches the selection")
    return [image for image in images if image.batch_digest or not is_batch], error


def _fetch_batch(subscriber: "Subscriber", image_id: str) -> "AlertBatch":
    batch = _retry_after_rate_limit(partial(subscriber.fetch_batch, image_id))
    if batch.withdrawn_by:
        typer.echo(f"Warning: image {image_id} is withdrawn by {batch.withdrawn_by}", err=True)
    return batch


def _fetch_batches(
    subscriber: "Subscriber",
    image_ids: list[str],
    format_name: str,
    output_directory: Path | None,
    options: AlertOptions,
) -> None:
    if format_name not in list(BatchFormat):
        raise InvalidInputError(
            f"invalid --format {format_name!r} for a batch: expected table, jsonl or avro"
        )
    batches = (_fetch_batch(subscriber, image_id) for image_id in image_ids)
    if output_directory is not None:
        for batch in batches:
            typer.echo(save_batch(batch, BatchFormat(format_name), output_directory))
        return
    with open_stdout() as output:
        write_batch = None
        for batch in batches:
            write_batch = write_batch or create_batch_writer(
                BatchFormat(format_name),
                output,
                sys.maxsize,
                options.watchlist is not None,
                bool(options.extras),
            )
            write_batch(batch)
            output.flush()


async def _fetch_packets(
    subscriber: "AsyncSubscriber", images: Sequence[ImageListing | str], output_directory: Path, as_json: bool
) -> PolarisError | None:
    """Return the error that describes an incomplete download."""
    from polaris_relay.client.packet_download import PacketFile, PacketFileState, download_packets

    def print_result(result: PacketFile) -> None:
        if result.problem:
            typer.echo(f"image {result.image_id}: {result.problem}", err=True)
        elif result.state is PacketFileState.WITHDRAWN and result.path:
            typer.echo(f"Warning: image {result.image_id} is withdrawn: {result.path}", err=True)
        elif result.state is PacketFileState.DOWNLOADED and not as_json:
            typer.echo(f"{result.path}: {result.alert_count:,} packets")

    async with subscriber:
        results = await download_packets(subscriber, images, output_directory, on_result=print_result)
    counts = Counter(result.state for result in results)
    if as_json:
        print_json(results)
    else:
        states = ", ".join(f"{counts[state]:,} {state}" for state in PacketFileState if counts[state])
        alert_count = sum(result.alert_count for result in results)
        typer.echo(f"{output_directory}: {alert_count:,} packets; images: {states or 'none'}")
    if not (failure_count := sum(result.problem is not None for result in results)):
        return None
    error_type = RetryableError if counts[PacketFileState.UNAVAILABLE] else PolarisError
    return error_type(f"{failure_count:,} of {len(results):,} images were not fetched completely")


def format_cutout_stem(alert_id: str) -> str:
    """A detector name that loses characters gets a hash, because another name may differ only in those."""
    image_id, detector, index = parse_alert_id(alert_id)
    safe_name = re.sub(r"[^A-Za-z0-9._+-]", "_", detector)
    if safe_name != detector:
        safe_name += f"-{hashlib.sha256(os.fsencode(detector)).hexdigest()[:12]}"
    return re.sub(r"[^A-Za-z0-9._+-]", "_", f"{image_id}_{safe_name}_{index}")


def _fetch_cutouts(
    subscriber: "Subscriber", alert_id: str, format_name: str, output_directory: Path, as_json: bool
) -> None:
    if format_name not in ("fits", "png"):
        raise InvalidInputError(f"invalid --format {format_name!r} for cutouts: expected fits or png")
    paths = {}
    for kind in CUTOUT_KINDS:
        content = _retry_after_rate_limit(
            partial(subscriber.fetch_cutout, alert_id, kind, "png" if format_name == "png" else "fits")
        )
        path = output_directory / f"{format_cutout_stem(alert_id)}.{kind}.{format_name}"
        write_atomically(path, content)
        paths[kind] = str(path)
    if as_json:
        print_json(paths)
    else:
        typer.echo("\n".join(paths.values()))


@app.command()
@expand_option_groups
def fetch_data(
    *,
    identifier: Annotated[
        str | None,
        typer.Argument(metavar="[ID]", help="An image ID, or an alert ID (IMAGE_ID:DETECTOR:INDEX)."),
    ] = None,
    output_directory: Annotated[
        Path | None,
        typer.Option(
            "--output",
            "-o",
            file_okay=False,
            help="Default: ./ID for files, . for cutouts and packets, stdout for a batch.",
        ),
    ] = None,
    is_batch: Annotated[
        bool, typer.Option("--batch", help="Fetch the image's alerts, not its files.")
    ] = False,
    has_packets: Annotated[
        bool, typer.Option("--packets", help="Fetch the alerts with their cutouts: an Avro file an image.")
    ] = False,
    is_reference: Annotated[bool, typer.Option("--reference", help="ID is a reference ID.")] = False,
    site: Annotated[str | None, typer.Option(help="Fetch files from this site only.")] = None,
    format_name: Annotated[
        str | None,
        typer.Option(
            "--format", help="A batch: table (default), jsonl or avro. Cutouts: fits (default) or png."
        ),
    ] = None,
    as_json: JsonOption = False,
    allow_partial: AllowPartialOption = False,
    has_footprints: FootprintsOption = False,
    gateway: GatewayOptions,
    alert_options: AlertOptions,
    image_options: ImageOptions,
) -> None:
    """Download an image's verified files, its alert batch, or an alert's three cutouts.

    Without an ID, it fetches every image that the options of `polaris images` select. Files need --config
    with the reader or admin certificate. Batches and cutouts need only a subscriber token.
    A repeated command resumes a download of files or packets.
    """
    if has_packets and (format_name not in (None, "avro") or ":" in (identifier or "")):
        raise InvalidInputError("--packets writes Avro files, and takes an image ID or a selection of images")
    is_batch = is_batch or has_packets
    for option in ("filter", "watchlist", "region", "extras"):
        if getattr(alert_options, option) is not None and not is_batch:
            raise InvalidInputError(f"--{option} applies only with --batch or --packets")
    if has_footprints and not is_batch:
        raise InvalidInputError("--footprints applies only with --batch or --packets")
    selections = alert_options.read_selections()
    if (identifier is None) != image_options.has_condition:
        raise InvalidInputError("expected either an ID, or options that select images, such as --night")
    selection_error: PolarisError | None
    if identifier is not None:
        identifiers, images, selection_error = [identifier], list[ImageListing](), None
    elif is_reference:
        raise InvalidInputError("--reference needs an ID")
    else:
        images, selection_error = _select_images(image_options, gateway, is_batch, has_packets)
        identifiers = [image.image_id for image in images] if is_batch else list_exposure_ids(images)
    uses_gateway = is_batch or ":" in (identifier or "")
    if uses_gateway and (is_reference or site is not None):
        raise InvalidInputError("--reference and --site apply only to files, not to batches or cutouts")
    if has_packets:
        from polaris_relay.client.subscriber import AsyncSubscriber

        client = AsyncSubscriber(
            *gateway.resolve_access(is_operator=True), footprints=has_footprints, **selections
        )
        error = asyncio.run(
            _fetch_packets(client, images or identifiers, output_directory or Path(), as_json)
        )
        selection_error = selection_error or error
    elif uses_gateway:
        from polaris_relay.client.subscriber import Subscriber

        access = gateway.resolve_access(is_operator=True)
        with Subscriber(*access, footprints=has_footprints, **selections) as subscriber:
            if is_batch:
                format_name = "jsonl" if as_json else format_name or "table"
                _fetch_batches(subscriber, identifiers, format_name, output_directory, alert_options)
            else:
                _fetch_cutouts(
                    subscriber, identifiers[0], format_name or "fits", output_directory or Path(), as_json
                )
    elif (config_path := gateway.config_path) is None or format_name is not None:
        raise InvalidInputError(
            "an image's files need --config and take no --format; for its alerts, add --batch"
        )
    elif identifier is None:
        _fetch_images(config_path, identifiers, output_directory or Path(), site, as_json, allow_partial)
    else:
        object_key = ObjectKey(ObjectKind.REFERENCE if is_reference else ObjectKind.IMAGE, identifier)
        _fetch_files(
            config_path, object_key, output_directory or Path(identifier), site, as_json, allow_partial
        )
    if selection_error is not None:
        if not allow_partial:
            raise selection_error
        typer.echo(f"Warning: {selection_error}", err=True)
