"""Streams, announcements and searches that select instruments, on real gateways."""

import asyncio
import contextlib
import json
import os
import signal
import ssl
import time

import aiohttp
import pytest
import pytest_asyncio

from polaris_relay.client.subscriber import AsyncSubscriber, IncompleteListingError
from polaris_relay.gateway_api.image_selection import ImageSelection
from polaris_relay.gateway_api.instruments import format_instruments, parse_instruments
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from polaris_relay.testbed.gateway_harness import GatewayHarness
from tests.expected_failures import parametrize_trigger

pytestmark = [pytest.mark.slow, pytest.mark.asyncio(loop_scope="module")]

STORED = {"north-1": "north", "south-1": "south", "unnamed": None, "odd": 'Acme, "II"', "north-2": "north"}


def commit_image(harness, image_id, instrument):
    batch, sequence = create_random_batch(image_id, 5, 1, detector_count=1), SequenceNumber(time.time_ns(), 0)
    harness.commit_batch(create_committed_batch(batch, sequence, time.time(), instrument))


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    async with GatewayHarness(tmp_path_factory.mktemp("gateways"), 1, 1, sites=("main", "base")) as harness:
        for image_id, instrument in STORED.items():
            commit_image(harness, image_id, instrument)
        async with (
            AsyncSubscriber(*harness.access, start="earliest") as subscriber,
            contextlib.aclosing(aiter(subscriber)) as batches,
            asyncio.timeout(60),
        ):
            assert {(await anext(batches)).image_id for _ in STORED} == STORED.keys()
        yield harness
        assert not any("Traceback" in gateway.log_path.read_text() for gateway in harness.gateways.values())


@pytest.mark.parametrize(
    ("instrument", "expected_ids"),
    [
        ("north", ["north-1", "north-2"]),
        (["south", STORED["odd"]], ["odd", "south-1"]),
        ("North", []),
    ],
)
async def test_stream_and_search_have_only_the_selected_instruments(harness, instrument, expected_ids):
    options = {"instrument": instrument, "start": "earliest", "follow": False}
    async with AsyncSubscriber(*harness.access, **options) as subscriber, asyncio.timeout(60):
        batches = [batch async for batch in subscriber]
        assert sorted((b.image_id, b.instrument) for b in batches) == [(i, STORED[i]) for i in expected_ids]
        assert [batch async for batch in subscriber] == []
        alert_ids = sorted(alert.alert_id for batch in batches for alert in batch.alerts)
        assert sorted((await subscriber.search_alerts())["alertId"]) == alert_ids
        assert (await subscriber.fetch_batch("unnamed")).alert_count == 5


@pytest.mark.parametrize("instrument", [None, "north"])
async def test_selection_warns_of_images_that_state_no_instrument(harness, instrument, caplog):
    """K803."""

    async def read_stream():
        return [batch async for batch in subscriber]

    options = {"instrument": instrument, "start": "earliest", "follow": False}
    async with AsyncSubscriber(*harness.access, **options) as subscriber, asyncio.timeout(60):
        for send_request in (
            read_stream,
            subscriber.search_alerts,
            lambda: subscriber.fetch_light_curve(10, 20),
            lambda: subscriber.list_images(
                selection=ImageSelection(instrument=instrument), allow_partial=True
            ),
        ):
            caplog.clear()
            await send_request()
            assert ("are not selected: omitted_count=1" in caplog.text) == (instrument is not None)


@parametrize_trigger("start", "earliest", "latest", "K953: a live stream has no warnings of its own")
async def test_stream_warns_that_its_selection_omits_images_without_an_instrument(harness, start, caplog):
    async with AsyncSubscriber(*harness.access, instrument="north", start=start, follow=False) as subscriber:
        async for _ in subscriber:
            pass
    assert "state no instrument" in caplog.text


async def test_listing_selects_an_instrument(harness):
    async with AsyncSubscriber(*harness.access) as subscriber:
        with pytest.raises(IncompleteListingError) as error:  # The harness has no ledger.
            await subscriber.list_images(selection=ImageSelection(instrument="south"))
    assert [(image.image_id, image.instrument) for image in error.value.images] == [("south-1", "south")]


async def test_event_stream_and_standby_connection_omit_other_instruments(harness):
    connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=harness.access.ca_certificate))
    async with (
        aiohttp.ClientSession(harness.access.urls[0], connector=connector) as session,
        asyncio.timeout(60),
    ):
        query = {"instrument": "east, west"}
        headers = {"Authorization": f"Bearer {harness.access.token}"}
        async with (
            session.ws_connect("/v1/batches/standby", params=query, headers=headers) as socket,
            session.get("/v1/batches/stream", params=query, headers=headers) as response,
        ):
            await socket.receive_json()
            commit_image(harness, "other-1", "other")
            commit_image(harness, "west-1", "west")
            while not (image_ids := (await socket.receive_json())["image_ids"]):
                pass
            while not (line := await response.content.readline()).startswith(b"data:"):
                pass
        envelope = json.loads(line.removeprefix(b"data:"))
        assert (image_ids, envelope["image_id"], envelope["instrument"]) == (["west-1"], "west-1", "west")
        async with session.get("/v1/batches/stream?instrument=", headers=headers) as response:
            assert response.status == 400


async def test_failover_delivers_each_selected_batch_once(harness):
    async with AsyncSubscriber(*harness.access, instrument="fast") as subscriber, asyncio.timeout(60):
        subscriber.cursor = await subscriber.fetch_start_cursor()
        async with contextlib.aclosing(aiter(subscriber)) as batches:
            commit_image(harness, "slow-0", "slow")
            commit_image(harness, "fast-0", "fast")
            image_ids, first_url = [(await anext(batches)).image_id], subscriber.gateway_url
            (pid,) = (
                g.pid for name, g in harness.gateways.items() if harness.config.nodes[name].url == first_url
            )
            os.killpg(pid, signal.SIGSTOP)
            try:
                for index in (1, 2):
                    commit_image(harness, f"slow-{index}", "slow")
                    commit_image(harness, f"fast-{index}", "fast")
                    image_ids.append((await anext(batches)).image_id)
            finally:
                os.killpg(pid, signal.SIGCONT)
        assert image_ids == ["fast-0", "fast-1", "fast-2"]
        assert subscriber.gateway_url != first_url


@pytest.mark.parametrize("names", [[], [""], ["a", " "], ["a\nb"], ["a" * 5000]])
async def test_invalid_selection_is_refused(names):
    with pytest.raises(InvalidInputError, match="invalid instrument"):
        format_instruments(names)


async def test_names_with_commas_and_quotes_survive_the_query():
    assert parse_instruments({"instrument": format_instruments(["a,b", '"c"', "d"])}) == {"a,b", '"c"', "d"}
