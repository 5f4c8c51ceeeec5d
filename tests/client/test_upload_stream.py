"""The client's pool against a relay's upload stream server, with a store in memory."""

import asyncio
import contextlib
import functools
import os
from unittest.mock import Mock

import msgspec
import pytest
from aiohttp import web
from blake3 import blake3

from polaris_relay.client.connections import ConnectionPool, Request
from polaris_relay.model.errors import ConflictError, InvalidInputError, RetryableError
from polaris_relay.node import upload_stream
from polaris_relay.node.upload_stream import UploadStreamServer
from polaris_relay.protocol.upload_messages import UPLOAD_PART_BYTES, UPLOAD_STREAM_PATH, FilePart, FileStart
from polaris_relay.runtime import framing
from polaris_relay.runtime.framing import RawFrame
from polaris_relay.runtime.http import create_error_middleware
from polaris_relay.runtime.local_files import LocalFile
from polaris_relay.runtime.memory_budget import MemoryBudget, MemoryUse
from tests.client.conftest import FileSink
from tests.polling import wait_until

RELAY = "summit-relay-0"


class MemoryRelay:
    def __init__(self):
        self.parts, self.interrupted_tickets, self.stream_count = {}, [], 0
        self.sink = FileSink(self.store_file)
        self.memory = MemoryBudget()
        self.server = UploadStreamServer(self.sink, self.memory)

    async def start_stream(self, request):
        self.stream_count += 1
        return await self.server.start_stream(request)

    async def store_file(self, start, parts, get_digest):
        if start.ticket == "conflict":
            raise ConflictError("other bytes")
        if start.ticket == "stall":
            await asyncio.Event().wait()
        try:
            self.parts[start.ticket] = [bytes(part) async for part in parts]
        except ConnectionError as error:
            self.interrupted_tickets.append(start.ticket)
            raise RetryableError("interrupted") from error
        assert get_digest() == blake3(b"".join(self.parts[start.ticket])).hexdigest()


@pytest.fixture
async def relay(serve_node):
    relay = MemoryRelay()
    routes = [
        web.get(UPLOAD_STREAM_PATH, relay.server.offer_stream),
        web.post(UPLOAD_STREAM_PATH, relay.start_stream),
    ]
    convert_errors = create_error_middleware(400)
    routes = [
        web.route(each.method, each.path, functools.partial(convert_errors, handler=each.handler))
        for each in routes
    ]
    await serve_node(RELAY, routes)
    yield relay
    await relay.server.close()


@pytest.fixture
async def pool(config):
    pool = ConnectionPool(config, "ingest")
    yield pool
    pool.close()


@pytest.fixture
def upload(pool, tmp_path):
    async def upload_content(ticket, content, timeout_s=30, edit_file=lambda path: None):
        (tmp_path / ticket).write_bytes(content)
        file = LocalFile(tmp_path / ticket)
        edit_file(file.path)
        if error := (await pool.upload_files(RELAY, [(ticket, file)], timeout_s))[0]:
            raise error

    return upload_content


async def test_files_of_any_size_share_one_stream_and_arrive_in_whole_parts(relay, upload):
    for size in (0, 1, 320_000, UPLOAD_PART_BYTES, 2 * UPLOAD_PART_BYTES + 1):
        content = os.urandom(size)
        await upload(str(size), content)
        offsets = range(0, size, UPLOAD_PART_BYTES)
        assert relay.parts[str(size)] == [content[offset : offset + UPLOAD_PART_BYTES] for offset in offsets]
    assert relay.stream_count == 1 and relay.sink.batch_sizes


async def test_each_file_of_a_batch_has_its_own_outcome(relay, pool, tmp_path):
    contents = {"first": b"1", "conflict": b"22", "empty": b"", "last": b"333"}
    for name, content in contents.items():
        (tmp_path / name).write_bytes(content)
    errors = await pool.upload_files(RELAY, [(name, LocalFile(tmp_path / name)) for name in contents], 30)
    assert [error and type(error) for error in errors] == [None, ConflictError, None, None]
    assert relay.parts == {"first": [b"1"], "empty": [], "last": [b"333"]} and relay.sink.batch_sizes == [4]


async def test_refusal_of_a_large_file_reaches_the_client_with_its_type(relay, upload):
    with pytest.raises(ConflictError, match=f"{RELAY}: other bytes"):
        await upload("conflict", bytes(5 * UPLOAD_PART_BYTES))
    await upload("next", b"content")
    assert relay.parts == {"next": [b"content"]}


async def test_pooled_stream_that_the_relay_closed_is_replaced(relay, pool, upload):
    await pool.open_upload_stream(RELAY)
    await relay.server.end_streams()
    await upload("file", b"content")
    assert relay.parts == {"file": [b"content"]} and relay.stream_count == 2


@pytest.mark.parametrize("size", [1, 16 * UPLOAD_PART_BYTES])
async def test_relay_that_stops_reading_or_answering_times_out(relay, pool, upload, size):
    await pool.open_upload_stream(RELAY)
    with pytest.raises(RetryableError, match="timeout"):
        await upload("stall", bytes(size), timeout_s=0.2)


@pytest.mark.parametrize("size", [100, 2 * UPLOAD_PART_BYTES])
@pytest.mark.parametrize(
    "edit_file", [lambda path: os.truncate(path, 7), lambda path: os.utime(path, (0, 0))]
)
async def test_file_that_changed_is_not_stored(relay, upload, size, edit_file):
    with pytest.raises(InvalidInputError, match="changed during ingest"):
        await upload("file", bytes(size), edit_file=edit_file)
    assert not relay.parts


@pytest.mark.parametrize("last_part", [None, b"", b"too long"], ids=["truncated", "short", "long"])
async def test_file_with_a_missing_or_wrong_part_is_not_stored(relay, pool, last_part):
    def send_parts(connection):
        stream = connection.open_stream(UPLOAD_STREAM_PATH, 30)
        start = FileStart("file", UPLOAD_PART_BYTES + 1, "")
        stream.send_frame(RawFrame(msgspec.msgpack.encode(start), bytes(UPLOAD_PART_BYTES)))
        if last_part is not None:
            stream.send_frame(RawFrame(msgspec.msgpack.encode(FilePart()), last_part))
            with pytest.raises(ConnectionError):
                stream.receive_frame()
        connection.close()

    await pool._use_connection(RELAY, send_parts, is_upload=True)
    await wait_until(lambda: relay.interrupted_tickets)
    assert not relay.parts


async def test_secret_of_another_size_is_refused(relay, pool):
    with pytest.raises(InvalidInputError, match="invalid stream secret"):
        await pool.send_request(RELAY, Request("POST", UPLOAD_STREAM_PATH, body=bytes(16)))


async def test_idle_stream_gives_its_slot_to_another_client(relay, config, upload, monkeypatch):
    monkeypatch.setattr(upload_stream, "MAX_STREAM_COUNT", 2)
    with contextlib.closing(ConnectionPool(config, "ingest")) as waiting_pool:
        await asyncio.gather(*(waiting_pool.open_upload_stream(RELAY) for _ in range(2)))
        await upload("file", b"content")
    assert relay.parts == {"file": [b"content"]} and relay.stream_count == 3


async def test_idle_streams_and_small_files_need_no_thread(relay, pool, upload):
    """K533."""
    await asyncio.gather(*(pool.open_upload_stream(RELAY) for _ in range(8)))
    await upload("file", b"content")
    assert relay.stream_count == 8 and not relay.server._executor._threads


async def test_number_of_uploads_in_progress_is_limited(relay, pool, upload, monkeypatch):
    monkeypatch.setattr(upload_stream, "MAX_STREAM_COUNT", 1)
    stalled_upload = asyncio.create_task(upload("stall", b"content"))
    await wait_until(lambda: relay.memory.used_bytes[MemoryUse.TRANSFER])
    with pytest.raises(RetryableError, match="too many uploads in progress"):
        await pool.send_request(RELAY, Request("GET", UPLOAD_STREAM_PATH))
    stalled_upload.cancel()


async def test_upload_allocates_no_buffer_until_the_budget_has_memory(relay, upload, monkeypatch):
    monkeypatch.setattr(framing, "allocate_buffer", allocate := Mock(wraps=framing.allocate_buffer))
    async with relay.memory.reserve_transfer(relay.memory.limit_bytes):
        task = asyncio.create_task(upload("file", bytes(100_000)))
        await wait_until(relay.memory._waiter_lock.locked)
        assert allocate.call_count == 1 and not relay.parts  # The client's ciphertext.
    await task
    assert relay.parts == {"file": [bytes(100_000)]} and not any(relay.memory.used_bytes.values())


async def test_client_that_stalls_in_a_file_loses_its_memory(relay, pool, monkeypatch):
    def send_first_part(connection):
        start = msgspec.msgpack.encode(FileStart("file", UPLOAD_PART_BYTES + 1, ""))
        connection.open_stream(UPLOAD_STREAM_PATH, 30).send_frame(RawFrame(start, bytes(UPLOAD_PART_BYTES)))

    monkeypatch.setattr(upload_stream, "STALL_TIMEOUT_S", 1.0)
    await pool._use_connection(RELAY, send_first_part, is_upload=True)
    await wait_until(lambda: relay.interrupted_tickets and not any(relay.memory.used_bytes.values()))
