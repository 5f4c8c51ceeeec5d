"""Lets a client that follows a stream outlast a full disk."""

import asyncio
import itertools
import logging
from collections.abc import Awaitable, Callable

from polaris_relay.model.errors import StorageFullError
from polaris_relay.runtime.durable import convert_os_error

logger = logging.getLogger(__name__)

_RETRY_DELAY_S = 1.0


async def write_output(
    write: Callable[[], Awaitable[object]], subject: str, *, waits_for_space: bool
) -> None:
    """Run `write`. While the disk is full, repeat it if `waits_for_space`, or else raise StorageFullError."""
    for attempt_index in itertools.count():
        try:
            await write()
            return
        except OSError as os_error:
            if not isinstance(error := convert_os_error(os_error, subject), StorageFullError):
                raise
            if not waits_for_space:
                raise error from os_error
            if attempt_index == 0:
                logger.warning("%s; retrying", error)
        await asyncio.sleep(_RETRY_DELAY_S)
