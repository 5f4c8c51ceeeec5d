"""The subscriber against scripted gateways, whose cursor is the number of batches received."""

import asyncio
import contextlib
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from aiohttp import web
from blake3 import blake3

from polaris_relay.cli.fetch import _select_images
from polaris_relay.cli.gateway_options import GatewayOptions
from polaris_relay.cli.image_selection import ImageOptions
from polaris_relay.client.subscriber import AsyncSubscriber, Subscriber, read_token_file
from polaris_relay.client.subscription import event_stream
from polaris_relay.client.subscription.cursor_file import CursorFile
from polaris_relay.deployment.certificates import create_credentials
from polaris_relay.gateway_api import stream
from polaris_relay.gateway_api.stream_codec import encode_event, encode_header, encode_packet
from polaris_relay.model.alert_values import encode_alerts, list_alerts
from polaris_relay.model.avro import Codec
from polaris_relay.model.batch import DETECTION_FIELDS, Batch, DetectorResult, DetectorStatus
from polaris_relay.model.errors import AuthenticationError, InvalidInputError, RetryableError
from polaris_relay.model.times import format_time
from polaris_relay.runtime.http import create_json_response
from polaris_relay.security.credentials import get_ca_path
from tests.gateway_api.blocks import encode_batch
from tests.polling import wait_until

CODEC = Codec.ZSTANDARD
TIME = "2027-01-08T03:00:00Z"


def create_batch(index: int) -> Batch:
    detections = np.array([(1, 2, 30, -40, 50, 5, 10), (3, 4, np.nan, np.nan, -60, 5, 12)], DETECTION_FIELDS)
    result = DetectorResult("D1", DetectorStatus.OK, band="r", detections=detections.tobytes())
    return Batch(image_id=f"image-{index}", results=(result,))


def encode_delivery(index: int, batch_count: int, is_corrupt: bool) -> bytes:
    records = b"".join(encode_alerts(create_batch(index)))
    digest = blake3(b"" if is_corrupt else records).hexdigest()
    envelope = stream.BatchEnvelope(f"image-{index}", "00", TIME, TIME, False, "main", 2, 2, digest, [], None)
    checkpoint = stream.Checkpoint(str(index + 1), batch_count - index - 1)
    return encode_batch(envelope, records, CODEC) + encode_event(checkpoint, CODEC)


class ScriptedGateway:
    def __init__(self, url: str, other_url: str) -> None:
        self.url, self.other_url = url, other_url
        self.batch_count = 3
        self.is_current = True
        self.fault: str | None = None
        """What happens in place of batch 1: cut, silence, corruption, framing, revocation or expiry."""
        self.expiry_message = ""
        self.is_expired = False
        self.http_status = None
        """What a reverse proxy answers in place of the gateway."""
        self.stream_count = 0
        self.probe_count = 0
        self.transports = set()

    def create_heartbeat(self, position: int) -> stream.Heartbeat:
        pending_count = self.batch_count - position
        return stream.Heartbeat(
            str(position),
            pending_count,
            self.url,
            self.is_current,
            [self.other_url],
            [self.other_url],
        )

    async def get_status(self, request):
        if self.http_status:
            return web.Response(status=self.http_status, text="no route")
        self.probe_count += 1
        self.transports.add(request.transport)
        return create_json_response(self.create_heartbeat(self.batch_count))

    async def stream_batches(self, request):
        self.stream_count += 1
        if self.http_status:
            return web.Response(status=self.http_status, text="no route")
        if self.is_expired:
            return web.json_response({"error": self.expiry_message}, status=401)
        self.transports.add(request.transport)
        start = 0 if request.query["start"] == "earliest" else self.batch_count
        position = int(request.headers.get(stream.CURSOR_HEADER, start))
        response = web.StreamResponse()
        await response.prepare(request)
        await response.write(encode_header(CODEC))
        while True:
            await response.write(encode_event(self.create_heartbeat(position), CODEC))
            await asyncio.sleep(0.02)
            if position < self.batch_count:
                await self.send_batch(request, response, position)
                position += 1

    async def send_batch(self, request, response, index):
        fault = self.fault if index == 1 else None
        for record in encode_alerts(create_batch(index)) if request.path == stream.PACKET_STREAM_PATH else ():
            await response.write(encode_packet(record, [b"science", b"template", b"difference"], CODEC))
        data = encode_delivery(index, self.batch_count, fault == "corruption")
        if fault == "revocation":
            data = encode_event(stream.StreamFailure(401, "the token is revoked"), CODEC)
        if fault == "expiry":
            data = encode_event(stream.StreamFailure(401, self.expiry_message), CODEC)
        await response.write(data[:-20] if fault in ("cut", "silence") else data)
        if fault == "framing":
            request.transport.write(b"HTTP/1.1 503 Service Unavailable\r\n\r\n")
        if fault == "cut":
            request.transport.close()
        if fault is not None:
            await asyncio.Event().wait()


@pytest.fixture
async def gateways(config, serve_node) -> list[ScriptedGateway]:
    names = ["main-gateway-0", "base-gateway-0"]
    urls = [config.nodes[name].url for name in names]
    scripted = [ScriptedGateway(*urls), ScriptedGateway(*reversed(urls))]
    for name, gateway in zip(names, scripted, strict=True):
        routes = [
            web.get(path, gateway.stream_batches) for path in (stream.STREAM_PATH, stream.PACKET_STREAM_PATH)
        ]
        await serve_node(name, [*routes, web.get(stream.STATUS_PATH, gateway.get_status)])
    return scripted


@pytest.fixture
def access(config, gateways):
    """Names only the first gateway, so the second must be discovered."""
    return gateways[0].url, "token", get_ca_path(config)


async def collect_image_ids(access, **options) -> list[str]:
    async with AsyncSubscriber(*access, **{"start": "earliest", "follow": False, **options}) as subscriber:
        return [batch.image_id async for batch in subscriber]


@pytest.mark.parametrize("fault", ["cut", "silence", "corruption", "framing"])
async def test_stream_resumes_elsewhere_without_gap_or_duplicate(
    access, gateways, fault, caplog, monkeypatch
):
    monkeypatch.setattr(event_stream, "SILENCE_TIMEOUT_S", 0.3)
    gateways[0].fault = fault
    assert await collect_image_ids(access) == ["image-0", "image-1", "image-2"]
    assert gateways[1].stream_count >= 1
    assert any(
        record.name == event_stream.__name__ and record.levelname == "WARNING" for record in caplog.records
    )


async def test_subscriber_stays_until_another_gateway_is_current(access, gateways):
    first, second = gateways
    first.is_current, second.is_current, first.batch_count = False, False, 1
    collection = asyncio.create_task(collect_image_ids(access))
    await wait_until(lambda: second.probe_count >= 2)  # The client has acted on the first reply by then.
    assert (first.stream_count, second.stream_count, collection.done()) == (1, 0, False)
    second.is_current = True
    assert await collection == ["image-0", "image-1", "image-2"]


async def test_gateway_without_standby_connections_is_polled_and_its_connection_reused(access, gateways):
    first, second = gateways
    first.batch_count = 0
    async with AsyncSubscriber(*access, start="earliest") as subscriber:
        delivery = asyncio.ensure_future(anext(aiter(subscriber)))
        await wait_until(lambda: second.url in subscriber._gateways._connected_urls)
        first.is_current = False
        assert (await delivery).image_id == "image-0"
    assert (second.stream_count, len(second.transports)) == (1, 1)


async def test_subscriber_returns_to_its_first_gateway_without_gap_or_duplicate(
    access, gateways, monkeypatch
):
    monkeypatch.setattr(
        "polaris_relay.client.subscription.event_stream._BALANCING_INTERVAL_RANGE_S", (0.05, 0.05)
    )
    first, second = gateways
    first.is_current, first.batch_count = False, 0
    deliveries = []
    async with AsyncSubscriber(*access, start="earliest") as subscriber, asyncio.timeout(20):
        async for batch in subscriber:
            deliveries.append((batch.image_id, subscriber.gateway_url))
            if len(deliveries) == 3:
                assert first.stream_count == 1
                first.is_current, first.batch_count = True, 5
            subscriber.follow = len(deliveries) < 5
    assert deliveries == [(f"image-{index}", second.url if index < 3 else first.url) for index in range(5)]


async def test_stall_of_the_own_event_loop_is_not_silence(access, gateways, monkeypatch, caplog):
    """The scripted gateway stalls too, so its next heartbeat is written only after the timeout is due."""
    monkeypatch.setattr(event_stream, "SILENCE_TIMEOUT_S", 1.0)
    gateways[0].batch_count = 0
    async with AsyncSubscriber(*access, start="earliest") as subscriber:
        delivery = asyncio.ensure_future(anext(aiter(subscriber)))
        await wait_until(lambda: subscriber.gateway_url)
        time.sleep(1.2)
        gateways[0].batch_count = 1
        assert (await delivery).image_id == "image-0"
    assert (gateways[0].stream_count, gateways[1].stream_count) == (1, 0)
    assert not [record for record in caplog.records if record.name == event_stream.__name__]


async def test_packets_are_not_repeated_after_a_cut_inside_a_batch(access, gateways):
    gateways[0].fault = "cut"
    async with AsyncSubscriber(*access, start="earliest", follow=False) as subscriber:
        alert_ids = [packet.alert_id async for packet in subscriber.stream_packets()]
    assert alert_ids == [f"image-{image}:D1:{index}" for image in range(3) for index in range(2)]


async def test_revocation_is_raised_and_not_delivered_as_data(access, gateways):
    gateways[0].fault = "revocation"
    with pytest.raises(AuthenticationError, match="the token is revoked"):
        await collect_image_ids(access)


@pytest.mark.parametrize("is_replaced", [True, False])
async def test_refusal_of_a_token_that_its_file_no_longer_has_is_retried(
    access, gateways, tmp_path, is_replaced
):
    gateways[0].fault, token_path, image_ids = "revocation", tmp_path / "token", []
    token_path.write_text("old")
    options = {"start": "earliest", "follow": False}
    with contextlib.nullcontext() if is_replaced else pytest.raises(AuthenticationError):
        async with AsyncSubscriber(
            access[0], read_token_file(token_path), access[2], **options
        ) as subscriber:
            async for batch in subscriber:
                image_ids.append(batch.image_id)
                token_path.write_text("new" if is_replaced else "old")
    assert image_ids == ["image-0", "image-1", "image-2"][: 3 if is_replaced else 1]


@pytest.mark.parametrize("is_stream_open", [True, False])
@pytest.mark.parametrize("remaining_s", [3600, -1])
async def test_expiry_is_final_only_if_the_subscribers_clock_agrees(
    access, gateways, remaining_s, is_stream_open
):
    for gateway in gateways:
        gateway.expiry_message = f"token 0123abcd expired at {format_time(time.time() + remaining_s)}"
        gateway.fault, gateway.is_expired = "expiry", not is_stream_open
    collection = asyncio.create_task(collect_image_ids(access))
    await wait_until(lambda: collection.done() or sum(gateway.stream_count for gateway in gateways) > 2)
    for gateway in gateways:
        gateway.fault, gateway.is_expired = None, False
    with contextlib.nullcontext() if remaining_s > 0 else pytest.raises(AuthenticationError, match="expired"):
        assert await collection == ["image-0", "image-1", "image-2"]


async def test_unknown_authority_is_raised(gateways):
    with pytest.raises(AuthenticationError, match="CA certificate"):
        await collect_image_ids((gateways[0].url, "token"))


async def test_batch_whose_handler_failed_is_delivered_again(access, tmp_path):
    cursor_file = tmp_path / "cursor"

    def fail_on_second_batch():
        with Subscriber(*access, start="earliest", cursor_file=cursor_file) as subscriber:
            for batch in subscriber:
                if batch.image_id == "image-1":
                    raise RuntimeError("handler failed")

    with pytest.raises(RuntimeError, match="handler failed"):
        await asyncio.to_thread(fail_on_second_batch)
    assert await collect_image_ids(access, cursor_file=cursor_file) == ["image-1", "image-2"]
    assert await collect_image_ids(access, cursor_file=cursor_file) == []


async def test_cursor_file_has_one_user_and_is_read_again_by_the_next(access, tmp_path):
    options = {"start": "earliest", "follow": False, "cursor_file": tmp_path / "cursor"}
    async with AsyncSubscriber(*access, **options) as second:
        async with AsyncSubscriber(*access, **options) as first, contextlib.aclosing(aiter(first)) as batches:
            assert (await anext(batches)).image_id == "image-0"
            await first.commit_cursor()
            with pytest.raises(RetryableError, match="is in use"):
                await anext(aiter(second))
        assert [batch.image_id async for batch in second] == ["image-1", "image-2"]


async def test_cursor_file_of_release_0_6_opens_and_then_remembers_the_gateways(access, gateways, tmp_path):
    (path := tmp_path / "cursor").write_text("2\n")
    assert await collect_image_ids(access, cursor_file=path) == ["image-2"]
    gateways[0].http_status, gateways[1].batch_count = 503, 4
    async with asyncio.timeout(30):
        assert await collect_image_ids(access, cursor_file=path) == ["image-3"]


@pytest.mark.parametrize("http_status", [200, 302, 400, 403, 404])
async def test_reply_of_a_reverse_proxy_is_no_answer_of_the_gateway(access, gateways, http_status):
    gateways[0].http_status = http_status
    task = asyncio.create_task(collect_image_ids(access))
    await wait_until(lambda: gateways[0].stream_count >= 2 or task.done())
    gateways[0].http_status = None
    assert len(await task) == 3


async def test_start_at_latest_is_saved_before_the_first_batch(access, gateways, tmp_path):
    options = {"start": "latest", "cursor_file": tmp_path / "cursor"}
    assert await collect_image_ids(access, **options) == []
    gateways[0].batch_count = 4
    assert await collect_image_ids(access, **options) == ["image-3"]


async def test_alerts_are_available_as_records_and_as_a_table(access):
    async with (
        AsyncSubscriber(*access, start="earliest") as subscriber,
        contextlib.aclosing(aiter(subscriber)) as batches,
    ):
        batch = await anext(batches)
    assert batch.alerts == list_alerts(create_batch(0))
    assert [record for _, record in batch.split_records()] == encode_alerts(create_batch(0))
    table = batch.to_table()
    assert table["alertId"].tolist() == ["image-0:D1:0", "image-0:D1:1"]
    assert (table["ra"].tolist(), table["ra"].unit) == ([30.0, None], "deg")
    assert table["isNegative"].tolist() == [False, True]


def test_invalid_arguments_are_refused_before_connecting(tmp_path):
    (tmp_path / "cursor").touch()
    with pytest.raises(InvalidInputError, match="expected https://"):
        AsyncSubscriber("http://localhost:1", "token")
    with pytest.raises(InvalidInputError, match="invalid token"):
        AsyncSubscriber("localhost:1", "two\nlines")
    with pytest.raises(InvalidInputError, match="'yesterday'"):
        AsyncSubscriber("localhost:1", "token", start="yesterday")
    with pytest.raises(InvalidInputError, match="invalid cursor file"):
        AsyncSubscriber("localhost:1", "token", cursor_file=tmp_path / "cursor")
    with pytest.raises(TypeError, match="'filters'"):
        AsyncSubscriber("localhost:1", "token", filters="snr > 5")


async def test_path_of_a_reverse_proxy_is_kept(config, serve_node):
    url = config.nodes["main-gateway-0"].url
    gateway = ScriptedGateway(url, url)
    await serve_node("main-gateway-0", [web.get(f"/alerts{stream.STREAM_PATH}", gateway.stream_batches)])
    for suffix in ("/alerts", "/alerts/", f"/alerts{stream.STREAM_PATH}"):
        assert len(await collect_image_ids((url + suffix, "token", get_ca_path(config)))) == 3


@pytest.mark.parametrize(
    ("no_proxy", "expected_count"),
    [("", 1), ("127.0.0.1", 0), ("example.org, ::1/128, 127.0.0.0/8", 0), ("10.0.0.0/8,/", 1)],
)
async def test_https_proxy_is_used_unless_no_proxy_names_the_host(
    access, monkeypatch, no_proxy, expected_count
):
    requests, address = [], access[0].removeprefix("https://")

    async def copy_bytes(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(65536):
                writer.write(data)

    async def tunnel_connection(reader, writer):
        requests.append((await reader.readuntil(b"\r\n\r\n")).decode())
        gateway_reader, gateway_writer = await asyncio.open_connection(*address.split(":"))
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(copy_bytes(reader, gateway_writer), copy_bytes(gateway_reader, writer))

    async with await asyncio.start_server(tunnel_connection, "127.0.0.1", 0) as proxy:
        monkeypatch.setenv("https_proxy", f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}")
        monkeypatch.setenv("no_proxy", no_proxy)
        assert len(await collect_image_ids((access[0], "secret", access[2]))) == 3
    assert sum(request.startswith(f"CONNECT {address} ") for request in requests) == expected_count
    assert "secret" not in "".join(requests)


async def test_running_subscriber_trusts_the_authority_that_its_file_names_now(config, serve_node, tmp_path):
    urls = [config.nodes[name].url for name in ("main-gateway-0", "base-gateway-0")]
    first, second = ScriptedGateway(*urls), ScriptedGateway(*reversed(urls))
    first.batch_count = 1
    await serve_node("main-gateway-0", [web.get(stream.STREAM_PATH, first.stream_batches)])
    async with (
        AsyncSubscriber(urls[0], "token", get_ca_path(config), start="earliest") as subscriber,
        contextlib.aclosing(aiter(subscriber)) as batches,
        asyncio.timeout(60),
    ):
        assert (await anext(batches)).image_id == "image-0"
        shutil.rmtree(config.settings.credentials_directory)
        create_credentials(config)
        await serve_node("base-gateway-0", [web.get(stream.STREAM_PATH, second.stream_batches)])
        for transport in first.transports:
            transport.close()
        assert (await anext(batches)).image_id == "image-1"


async def test_complete_listing_is_preferred_to_that_of_the_first_gateway(config, serve_node, caplog):
    images = [stream.ImageListing("image-0", TIME, stream.BatchState.PUBLISHED)]

    async def list_no_image(request):
        return create_json_response([], headers={"Polaris-Complete": "false", "Polaris-Warning": "cut off"})

    async def list_all_images(request):
        return create_json_response(images, headers={"Polaris-Complete": "true"})

    handlers = {"main-gateway-0": list_no_image, "base-gateway-0": list_all_images}
    for name, handler in handlers.items():
        await serve_node(name, [web.get(stream.IMAGES_PATH, handler)])
    urls = [config.nodes[name].url for name in handlers]
    async with AsyncSubscriber(urls, "token", get_ca_path(config)) as subscriber:
        assert await subscriber.list_images() == images
    assert "cut off" not in caplog.text


async def test_fetch_of_a_selection_reads_every_page_and_names_images_without_a_batch(
    config, serve_node, monkeypatch
):
    images = [
        stream.ImageListing(f"image-{index}", format_time(index), state, batch_digest=digest)
        for index, (state, digest) in enumerate([("pending", None), *[("published", "digest")] * 4])
    ]

    async def list_images(request):
        page = [image for image in images if image.readout_time < request.query["until"]]
        headers = {"Polaris-Complete": "true"}
        return create_json_response(page[::-1][: int(request.query["limit"])], headers=headers)

    monkeypatch.setattr(stream, "MAX_LISTED_IMAGES", 2)
    await serve_node("main-gateway-0", [web.get(stream.IMAGES_PATH, list_images)])
    gateway = GatewayOptions(None, [config.nodes["main-gateway-0"].url], "token", None, get_ca_path(config))
    options = ImageOptions(since=format_time(0), until=format_time(10))
    selected, error = await asyncio.to_thread(_select_images, options, gateway, is_batch=True)
    assert [image.image_id for image in selected] == [image.image_id for image in images[1:]]
    assert "no batch yet, such as image-0" in str(error)


async def test_single_request_discovers_the_gateway_that_has_the_batch(config, serve_node):
    urls = [config.nodes[name].url for name in ("main-gateway-0", "base-gateway-0")]

    async def refuse_request(request):
        raise web.HTTPServiceUnavailable

    async def send_batch(request):
        return web.Response(body=encode_header(CODEC) + encode_delivery(0, 1, is_corrupt=False))

    status_route = web.get(stream.STATUS_PATH, ScriptedGateway(*urls).get_status)
    await serve_node("main-gateway-0", [web.get(stream.BATCH_PATH, refuse_request), status_route])
    await serve_node("base-gateway-0", [web.get(stream.BATCH_PATH, send_batch)])
    async with AsyncSubscriber(urls[0], "token", get_ca_path(config)) as subscriber:
        assert (await subscriber.fetch_batch("image-0")).image_id == "image-0"


async def test_batch_with_the_latest_valid_readout_time_has_a_lag(access, monkeypatch):
    monkeypatch.setitem(globals(), "TIME", format_time(1e11))
    async with AsyncSubscriber(*access, start="earliest", follow=False) as subscriber:
        assert [batch.received_time - batch.lag_s async for batch in subscriber] == pytest.approx([1e11] * 3)


async def test_latest_is_taken_from_a_current_gateway(access, gateways):
    gateways[0].is_current, gateways[0].batch_count = False, 1
    assert await collect_image_ids(access, start="latest") == []


async def test_cursor_is_written_although_its_commit_is_cancelled(access, tmp_path):
    loop, is_released = asyncio.get_running_loop(), threading.Event()
    loop.set_default_executor(ThreadPoolExecutor(1))
    async with (
        AsyncSubscriber(*access, start="earliest", cursor_file=tmp_path / "cursor") as subscriber,
        contextlib.aclosing(aiter(subscriber)) as batches,
    ):
        batch = await anext(batches)
        loop.run_in_executor(None, is_released.wait, 60)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(subscriber.commit_cursor(), 0.01)
        is_released.set()
    assert (await asyncio.to_thread((tmp_path / "cursor").read_text)).startswith(f"{batch.cursor}\n")


async def test_cursor_file_is_synced_after_a_group_while_the_stream_continues(access, gateways, tmp_path):
    """Each batch is its own group, and no heartbeat, which also syncs the cursor, is between them."""

    async def send_two_batches(request, response, index):
        await response.write(encode_delivery(0, 3, False) + encode_delivery(1, 3, False))

    for gateway in gateways:
        gateway.send_batch = send_two_batches
    options = {"start": "earliest", "cursor_file": (path := tmp_path / "cursor")}
    async with AsyncSubscriber(*access, **options) as first, contextlib.aclosing(aiter(first)) as batches:
        handled, _ = await anext(batches), await anext(batches)
        assert CursorFile(path).read_content()[0] == handled.cursor
