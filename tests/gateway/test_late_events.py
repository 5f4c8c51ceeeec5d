"""K541. See journal/decisions/late-at-the-subscriber.md for why no gateway can make the first test pass."""

import asyncio
import itertools
import time

import pytest

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K541: the event is written before it is read")
async def test_event_that_is_read_after_the_deadline_is_late(gateway):
    for exponent in itertools.count():  # A slow machine needs a longer margin to deliver on time.
        margin_s = 0.5 * 2**exponent
        async with gateway.open_stream(start="latest") as slow:
            deadline = time.monotonic() + margin_s
            await gateway.commit_image(
                f"image-{exponent}", age_s=gateway.harness.config.max_deadline_s - margin_s
            )
            while b'"alerts"' not in b"".join(slow.response.content._buffer):
                await asyncio.sleep(0.01)
            if time.monotonic() < deadline - 0.2:
                await asyncio.sleep(deadline + 0.2 - time.monotonic())
                assert (await slow.read_until("batch"))["late"]
                return
