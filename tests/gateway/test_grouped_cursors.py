"""The client's cursor file with the groups of a real gateway."""

import contextlib

import pytest

from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.client.subscription.cursor_file import CursorFile

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]


async def test_cursor_file_is_synced_once_for_a_group_and_on_close(gateway, tmp_path, monkeypatch):
    async def read_image_ids(count, **options):
        async with (
            AsyncSubscriber(*gateway.harness.access, follow=False, **options) as subscriber,
            contextlib.aclosing(aiter(subscriber)) as batches,
        ):
            return [(await anext(batches)).image_id for _ in range(count)], await anext(batches, None)

    cursors, write_content = [], CursorFile.write_content
    monkeypatch.setattr(
        CursorFile, "write_content", lambda *items: cursors.append(items[1]) or write_content(*items)
    )
    start, image_ids = await gateway.get_latest_cursor(), [f"grouped-{index}" for index in range(6)]
    for image_id in image_ids:
        await gateway.commit_image(image_id)

    assert await read_image_ids(6, cursor=start, cursor_file=tmp_path / "whole") == (image_ids, None)
    assert len(set(cursors) - {start}) <= 2  # The worker may learn of the last batch after the request.

    handled_ids, unhandled = await read_image_ids(2, cursor=start, cursor_file=tmp_path / "part")
    assert (*handled_ids, unhandled.image_id) == tuple(image_ids[:3])
    assert await read_image_ids(4, cursor_file=tmp_path / "part") == (image_ids[2:], None)
    assert await read_image_ids(3, cursor=unhandled.cursor) == (image_ids[3:], None)
