"""`polaris arrivals`."""

import asyncio
import logging
import os
import stat
import sys
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import typer

from polaris_relay.cli.batch_formats import open_stdout
from polaris_relay.cli.options import ConfigOption, create_app
from polaris_relay.cli.signals import run_until_signal
from polaris_relay.cli.time_range import OptionalNightOption, SinceOption, UntilOption, parse_time_range
from polaris_relay.client.operations.arrivals import AsyncArrivalFeed
from polaris_relay.model.times import format_time

app = create_app()

_INTERRUPTED_EXIT_CODE = 130


async def _flush_stdout() -> None:
    """Wait until each line is durable or has been read from the pipe, after a signal only briefly."""
    from polaris_relay.cli.subscribe import wait_for_pipe_reader

    if stat.S_ISREG(os.fstat(sys.stdout.fileno()).st_mode):
        os.fsync(sys.stdout.fileno())
    task = asyncio.current_task()
    await wait_for_pipe_reader(0.0 if task and task.cancelling() else None)


async def _print_arrivals(feed: AsyncArrivalFeed, max_count: int | None) -> int:
    """Return the number of lines."""
    output, count, feed.flush_output = open_stdout(), 0, _flush_stdout
    async with feed:
        while count != max_count and (arrival := await feed.read_arrival()):
            output.write(msgspec.json.encode(arrival) + b"\n")
            output.flush()
            count += 1
        await feed.commit_cursor()
    return count


@app.command()
def print_arrivals(
    config_path: ConfigOption,
    site: Annotated[str, typer.Option(help="The site whose images to list.")],
    start: Annotated[
        Literal["earliest", "latest"] | None,
        typer.Option(help="Applies without a saved cursor. Default: latest, or earliest with a time range."),
    ] = None,
    cursor_file: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Resume from this file, and keep it up to date.")
    ] = None,
    follow: Annotated[bool, typer.Option(help="Wait for new images after the stored ones.")] = True,
    count: Annotated[int | None, typer.Option(min=1, help="Exit after this many lines.")] = None,
    fetch: Annotated[
        Path | None,
        typer.Option(
            metavar="DIRECTORY", file_okay=False, help="Store verified copies in DIRECTORY/IMAGE_ID."
        ),
    ] = None,
    checksums: Annotated[
        str, typer.Option(metavar="md5,adler32", help="Add these checksums of each fetched file.")
    ] = "",
    instrument: Annotated[str | None, typer.Option(help="Only images of this instrument.")] = None,
    field: Annotated[str | None, typer.Option(help="Only images of this sky field.")] = None,
    band: Annotated[str | None, typer.Option(help="Only images in this band.")] = None,
    program: Annotated[str | None, typer.Option(help="Only images of this program.")] = None,
    frame_type: Annotated[
        Literal["science", "calibration", "archive_only"] | None,
        typer.Option(help="Only images of this type."),
    ] = None,
    night: OptionalNightOption = None,
    since: SinceOption = None,
    until: UntilOption = None,
) -> None:
    """Print a JSON line for each image once a site holds it, and again when files are added."""
    if night is not None:
        since, until = map(format_time, parse_time_range(night, since, until))
    logging.basicConfig(format="Warning: %(message)s")
    feed = AsyncArrivalFeed(
        config_path,
        site,
        start=start,
        cursor_file=cursor_file,
        follow=follow,
        fetch=fetch,
        checksums=checksums.lower().replace(",", " ").split(),
        instrument=instrument,
        field=field,
        band=band,
        program=program,
        frame_type=frame_type,
        since=since,
        until=until,
    )
    if run_until_signal(_print_arrivals(feed, count)) is None and not follow:
        raise typer.Exit(_INTERRUPTED_EXIT_CODE)
