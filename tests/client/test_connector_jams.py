"""No single input, and no briefly full disk, ends a connector that follows a stream."""

import errno
import os
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from aiohttp import web
from blake3 import blake3

from polaris_relay.cli import subscribe
from polaris_relay.cli.batch_formats import BatchFormat
from polaris_relay.client.operations import download
from polaris_relay.client.operations.arrival_files import ArrivalFetcher
from polaris_relay.client.operations.arrivals import AsyncArrivalFeed
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.client.subscription import full_disk
from polaris_relay.client.subscription.kafka_messages import encode_envelope
from polaris_relay.model.errors import RetryableError

DISK_FULL_ERROR = OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


@pytest.fixture(autouse=True)
def shorten_retry_delay(monkeypatch):
    monkeypatch.setattr(full_disk, "_RETRY_DELAY_S", 0)


@pytest.fixture
async def fetch_files(config, serve_node, tmp_path):
    """`await fetch_files((name, content), ...)` mirrors one arrival, and returns the stored contents."""
    contents = {}

    async def get_file(request):
        return web.Response(body=contents[request.query["digest"]])

    async def fetch_arrival(*files):
        contents.update({blake3(content).hexdigest(): content for _, content in files})
        items = [
            Mock(size=len(content), blake3=blake3(content).hexdigest(), locations=[]) for _, content in files
        ]
        for item, (name, _) in zip(items, files, strict=True):
            item.name = name
        await fetcher.fetch_files(Mock(image_id="E001", files=items))
        return [(tmp_path / item.local_path).read_bytes() for item in items]

    await serve_node("summit-relay-0", [web.get("/v1/files/{path:.*}", get_file)])
    async with AsyncOperatorClient(config) as client:
        fetcher = ArrivalFetcher(client, "summit", tmp_path / "archive", ())
        yield fetch_arrival


async def test_file_may_have_the_name_of_the_versions_directory(fetch_files):
    files = [("meta.json", b"first"), ("meta.json", b"second"), ("versions", b"a"), ("versions_", b"b")]
    for count in range(1, len(files) + 1):
        assert await fetch_files(*files[:count]) == [content for _, content in files[:count]]


async def test_local_error_of_a_fetch_is_retryable(fetch_files, monkeypatch, tmp_path):
    with monkeypatch.context() as patch, pytest.raises(RetryableError, match="No space left"):
        patch.setattr(download, "write_at_offset", Mock(side_effect=DISK_FULL_ERROR))
        await fetch_files(("a", b"pixels"))
    (tmp_path / "archive/E001").rmdir()
    (tmp_path / "archive/E001").touch()
    with pytest.raises(RetryableError, match="E001"):
        await fetch_files(("a", b"pixels"))
    (tmp_path / "archive/E001").unlink()
    assert await fetch_files(("a", b"pixels")) == [b"pixels"]


@pytest.mark.parametrize("follow", [True, False])
async def test_feed_waits_for_space_for_its_cursor_file_only_if_it_follows(config, tmp_path, follow):
    arrival = Mock()
    page = Mock(cursor="cursor", arrivals=[arrival], sequences=[[]], has_more=False, incomplete_reason=None)
    async with AsyncArrivalFeed(config, "summit", cursor_file=tmp_path / "cursor", follow=follow) as feed:
        feed._request_page = AsyncMock(return_value=page)
        feed._cursor_file.write_content = Mock(side_effect=[DISK_FULL_ERROR, None])
        if follow:
            assert await feed.read_arrival() is arrival
        else:
            with pytest.raises(RetryableError, match="No space left"):
                await feed.read_arrival()


async def test_output_directory_waits_for_space_but_not_for_a_permission(tmp_path, monkeypatch):
    save_batch = Mock(side_effect=[DISK_FULL_ERROR, DISK_FULL_ERROR, None, PermissionError()])
    monkeypatch.setattr(subscribe, "save_batch", save_batch)
    monkeypatch.setattr(subscribe, "format_batch_table", Mock(return_value=""))
    handle_batch = subscribe._create_directory_handler(BatchFormat.JSONL, tmp_path, waits_for_space=True)
    await handle_batch(Mock())
    assert save_batch.call_count == 3
    with pytest.raises(PermissionError):
        await handle_batch(Mock())


@pytest.mark.parametrize(("problem_count", "footprint_count"), [(0, 2), (3, 3000), (3000, 0), (3000, 3000)])
def test_parts_of_an_envelope_fit_a_message_and_lose_nothing(problem_count, footprint_count):
    lists = {
        "detector_problems": [{"reason": "x" * (index % 90)} for index in range(problem_count)],
        "footprints": [{"extension": index} for index in range(footprint_count)],
    }
    messages = encode_envelope({"image_id": "large", **lists}, 10_000)
    assert max(map(len, messages)) <= 10_000
    parts = [msgspec.json.decode(message) for message in messages]
    assert {name: [item for part in parts for item in part[name]] for name in lists} == lists
    assert {part["image_id"] for part in parts} == {"large"}
    if footprint_count == 2:
        assert parts == [{"image_id": "large", **lists}]
    else:
        assert [(part["part_index"], part["part_count"]) for part in parts] == [
            (index, len(parts)) for index in range(len(parts))
        ]
