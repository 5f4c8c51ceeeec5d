"""Hedged requests: the same idempotent request goes to one target after another until one succeeds."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from polaris_relay.client.stall_timeout import StallTolerantTimeout
from polaris_relay.model.errors import PolarisError

T = TypeVar("T")


async def race_requests(
    targets: Sequence[str],
    send_request: Callable[[str], Awaitable[T]],
    hedge_delay_s: float | None,
    record_error: Callable[[PolarisError], None],
    discard_result: Callable[[T], None] = lambda result: None,
) -> tuple[str, T] | None:
    """Return the first target that succeeds and its result, or None if all fail.

    The next target is tried after a failure, or after `hedge_delay_s` while earlier requests stay open.
    `record_error` gets each failure, and ends the race if it raises. `discard_result` gets further successes.
    """
    untried_targets = list(reversed(targets))
    requests: dict[asyncio.Future[T], str] = {}
    try:
        while untried_targets or requests:
            if untried_targets:
                target = untried_targets.pop()
                requests[asyncio.ensure_future(send_request(target))] = target
            with contextlib.suppress(TimeoutError):
                async with StallTolerantTimeout(hedge_delay_s if untried_targets else None):
                    await asyncio.wait(requests, return_when=asyncio.FIRST_COMPLETED)
            for request in [request for request in requests if request.done()]:
                try:
                    return requests.pop(request), request.result()
                except PolarisError as error:
                    record_error(error)
    finally:
        for request in requests:
            if not request.cancel() and not request.cancelled() and request.exception() is None:
                discard_result(request.result())
    return None
