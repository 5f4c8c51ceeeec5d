"""`subscribe --timeout` while batches are buffered, or unread in a pipe."""

import asyncio
import os
import sys
import time
from functools import partial
from unittest.mock import AsyncMock, MagicMock

import pytest

from polaris_relay.cli import subscribe
from polaris_relay.model.errors import RetryableError


def create_subscriber():
    async def generate_batches(_):
        for index in range(40):
            yield index

    subscriber = MagicMock(commit_cursor=AsyncMock())
    type(subscriber).__aiter__ = generate_batches
    return subscriber


async def test_timeout_ends_a_buffered_replay_with_the_cursor_of_each_written_batch():
    subscriber, batches = create_subscriber(), []
    handle_batch = AsyncMock(side_effect=lambda batch: batches.append(time.sleep(0.05)))
    await subscribe._consume_batches(subscriber, handle_batch, None, 0.04, False)
    assert subscriber.commit_cursor.await_count == len(batches) == 1


async def test_timeout_ends_the_wait_for_a_stalled_reader_without_saving_the_cursor(monkeypatch):
    subscriber, (read_descriptor, write_descriptor) = create_subscriber(), os.pipe()
    with open(read_descriptor), open(write_descriptor, "w") as output, monkeypatch.context() as patch:
        patch.setattr(sys, "stdout", output)
        patch.setattr(subscribe, "_PIPE_GRACE_PERIOD_S", 0.01, raising=False)
        with pytest.raises(RetryableError, match="unread"):
            async with asyncio.timeout(10):
                handle_batch = AsyncMock(side_effect=partial(print, flush=True))
                await subscribe._consume_batches(subscriber, handle_batch, None, 0.01, True)
    subscriber.commit_cursor.assert_not_awaited()
