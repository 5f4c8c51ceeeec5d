"""Runs the command of `polaris subscribe --exec` for a batch."""

import asyncio
import contextlib
import os
import signal
import tempfile
from collections.abc import Iterator

from polaris_relay.cli.batch_formats import BatchFormat, write_single_batch
from polaris_relay.client.subscription.alert_batch import AlertBatch
from polaris_relay.model.errors import PolarisError


@contextlib.contextmanager
def defer_termination() -> Iterator[None]:
    """Delay SIGTERM until the end of the block, so that it cannot separate a command from its cursor."""
    signal_numbers: list[int] = []
    previous_handler = signal.signal(signal.SIGTERM, lambda number, frame: signal_numbers.append(number))
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, previous_handler)
        if signal_numbers:
            signal.raise_signal(signal.SIGTERM)


async def run_batch_command(
    command: str, batch: AlertBatch, batch_format: BatchFormat, max_rows: int
) -> None:
    """Raises PolarisError unless the shell `command` exits with 0. No value of `batch` becomes part of it.

    Standard input is a file, so the command need not read it, and never gets a part of a batch.
    """
    variables = {
        "POLARIS_IMAGE_ID": batch.image_id,
        "POLARIS_ALERT_COUNT": str(batch.alert_count),
        "POLARIS_WITHDRAWN_IMAGE_ID": batch.withdrawn_image_id or "",
    }
    with tempfile.TemporaryFile() as input_file:
        write_single_batch(batch, batch_format, input_file, max_rows)
        input_file.seek(0)
        process = await asyncio.create_subprocess_shell(command, stdin=input_file, env=os.environ | variables)
    if status := await process.wait():
        outcome = f"exited with status {status}" if status > 0 else f"was killed by signal {-status}"
        raise PolarisError(
            f"the --exec command {outcome} for image {batch.image_id}, so the cursor stays before that batch"
        )
