"""`polaris subscribe`."""

import asyncio
import contextlib
import errno
import fcntl
import logging
import math
import os
import select
import stat
import sys
import termios
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from polaris_relay.cli.batch_command import defer_termination, run_batch_command
from polaris_relay.cli.batch_formats import (
    DEFAULT_MAX_ROWS,
    BatchFormat,
    create_batch_writer,
    format_batch_table,
    open_stdout,
    save_batch,
)
from polaris_relay.cli.gateway_options import GatewayOptions, StartOption
from polaris_relay.cli.options import create_app, expand_option_groups
from polaris_relay.cli.selection_options import AlertOptions, FootprintsOption, InstrumentsOption
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.client.subscription.alert_batch import AlertBatch
from polaris_relay.client.subscription.full_disk import write_output
from polaris_relay.model.errors import InvalidInputError, RetryableError

_PIPE_POLL_INTERVAL_S = 0.005
_PIPE_GRACE_PERIOD_S = 5.0
"""Time after `--timeout` in which a pipe's reader can still read the last batch."""

BatchHandler = Callable[[AlertBatch], Awaitable[None]]

app = create_app()


def _create_stdout_handler(batch_format: BatchFormat, max_rows: int, options: AlertOptions) -> BatchHandler:
    output, has_matches = open_stdout(), options.watchlist is not None
    write_batch = create_batch_writer(batch_format, output, max_rows, has_matches, bool(options.extras))
    is_regular_file = stat.S_ISREG(os.fstat(output.fileno()).st_mode)

    async def handle_batch(batch: AlertBatch) -> None:
        write_batch(batch)
        output.flush()
        if is_regular_file:
            # The batch must be durable before the cursor file is.
            os.fsync(output.fileno())

    return handle_batch


def _create_directory_handler(
    batch_format: BatchFormat, directory: Path, *, waits_for_space: bool
) -> BatchHandler:
    directory.mkdir(parents=True, exist_ok=True)

    async def handle_batch(batch: AlertBatch) -> None:
        save = partial(asyncio.to_thread, save_batch, batch, batch_format, directory)
        await write_output(save, f"image {batch.image_id}", waits_for_space=waits_for_space)
        typer.echo(format_batch_table(batch, max_rows=0))

    return handle_batch


def _create_command_handler(subscriber: AsyncSubscriber, run_command: BatchHandler) -> BatchHandler:
    """A subscriber syncs its cursor once for a group of batches, and a command may not be repeatable."""

    async def handle_batch(batch: AlertBatch) -> None:
        with defer_termination():
            await run_command(batch)
            await subscriber.commit_cursor()

    return handle_batch


async def wait_for_pipe_reader(deadline: float | None) -> None:
    """Return when stdout, if it is a pipe, has no unread byte. A kill of the pipeline would lose those."""
    if not stat.S_ISFIFO(os.fstat(descriptor := sys.stdout.fileno()).st_mode):
        return
    (poller := select.poll()).register(descriptor, select.POLLERR)
    loop = asyncio.get_running_loop()
    expiry_time = math.inf if deadline is None else max(deadline, loop.time()) + _PIPE_GRACE_PERIOD_S
    while True:
        is_closed = poller.poll(0)
        if not any(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4))):
            return
        if is_closed:
            raise BrokenPipeError(errno.EPIPE, os.strerror(errno.EPIPE))
        if loop.time() >= expiry_time:
            raise RetryableError("timed out: the last batch is unread in stdout, so its cursor is not saved")
        await asyncio.sleep(_PIPE_POLL_INTERVAL_S)


async def _consume_batches(
    subscriber: AsyncSubscriber,
    handle_batch: BatchHandler,
    max_batch_count: int | None,
    timeout_s: float | None,
    waits_for_reader: bool,
) -> None:
    batch_count = 0
    deadline = None if timeout_s is None else asyncio.get_running_loop().time() + timeout_s
    try:
        async with subscriber, contextlib.aclosing(aiter(subscriber)) as batches:
            while True:
                async with asyncio.timeout_at(deadline):  # It must not separate a batch from its cursor.
                    if (batch := await anext(batches, None)) is None:
                        return
                await handle_batch(batch)
                if waits_for_reader:
                    await wait_for_pipe_reader(deadline)
                batch_count += 1
                if batch_count == max_batch_count:
                    await subscriber.commit_cursor()
                    return
                if deadline is not None and asyncio.get_running_loop().time() >= deadline:
                    await subscriber.commit_cursor()
                    raise TimeoutError  # `anext` does not suspend while batches are buffered.
    except TimeoutError:
        if subscriber.gateway_url is None:
            raise RetryableError(f"no gateway accepted the stream within {timeout_s:g} s") from None
        if max_batch_count is not None or not subscriber.follow:
            raise RetryableError(f"timed out after {timeout_s:g} s: batch_count={batch_count}") from None


@app.command()
@expand_option_groups
def stream_batches(
    *,
    start: StartOption = "latest",
    cursor: Annotated[str | None, typer.Option(help="Resume after the batch with this cursor.")] = None,
    cursor_file: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Resume from this file; update it after each batch.")
    ] = None,
    batch_format: Annotated[
        BatchFormat | None, typer.Option("--format", help="Default: table, or jsonl with --exec.")
    ] = None,
    as_json: Annotated[
        bool, typer.Option("--json", help="Same as --format jsonl: one line a batch.")
    ] = False,
    output_directory: Annotated[
        Path | None, typer.Option("--output", "-o", file_okay=False, help="Write one file per image here.")
    ] = None,
    command: Annotated[
        str | None,
        typer.Option(
            "--exec",
            metavar="COMMAND",
            help="Run this shell command with each batch on its stdin. A failure ends the subscription.",
        ),
    ] = None,
    skip_empty: Annotated[
        bool, typer.Option("--skip-empty", help="Omit batches without a selected alert, except withdrawals.")
    ] = False,
    max_rows: Annotated[int, typer.Option(min=0, help="Alerts per batch in a table.")] = DEFAULT_MAX_ROWS,
    follow: Annotated[bool, typer.Option(help="Wait for new batches after the stored ones.")] = True,
    count: Annotated[int | None, typer.Option(min=1, help="Exit after this many batches.")] = None,
    timeout_s: Annotated[
        float | None, typer.Option("--timeout", min=0, metavar="SECONDS", help="Exit after this time.")
    ] = None,
    instruments: InstrumentsOption = None,
    has_footprints: FootprintsOption = False,
    gateway: GatewayOptions,
    alert_options: AlertOptions,
) -> None:
    """Print each alert batch exactly once, reconnecting and changing gateway as needed."""
    if command is not None and not command.strip():
        raise InvalidInputError("--exec needs a command, and got an empty text")
    if command is not None and output_directory is not None:
        raise InvalidInputError("--exec and --output exclude each other")
    if command is not None and start == "latest" and not (follow or cursor or cursor_file):
        raise InvalidInputError(
            "--exec with --no-follow would never get a batch: add --cursor-file or --start"
        )
    access = gateway.resolve_access()
    selections = alert_options.read_selections()
    subscriber = AsyncSubscriber(
        *access,
        start=start,
        cursor=cursor,
        cursor_file=cursor_file,
        follow=follow,
        skip_empty=skip_empty,
        instrument=instruments,
        footprints=has_footprints,
        **selections,
    )
    default_format = BatchFormat.TABLE if command is None else BatchFormat.JSONL
    batch_format = BatchFormat.JSONL if as_json else batch_format or default_format
    if command is not None:
        run_command = partial(run_batch_command, command, batch_format=batch_format, max_rows=max_rows)
        handle_batch = _create_command_handler(subscriber, run_command)
    elif output_directory is None:
        handle_batch = _create_stdout_handler(batch_format, max_rows, alert_options)
    else:
        handle_batch = _create_directory_handler(
            batch_format, output_directory, waits_for_space=follow and timeout_s is None
        )
    # cron mails any output, so a run with a command reports only problems.
    logging.basicConfig(level=logging.INFO if command is None else logging.WARNING, format="%(message)s")
    waits_for_reader = cursor_file is not None and output_directory is None and command is None
    asyncio.run(_consume_batches(subscriber, handle_batch, count, timeout_s, waits_for_reader))
