"""Watch lists and regions through real gateways at two sites, from Python, over HTTP and in the CLI."""

import asyncio
import contextlib
import fcntl
import io
import json
import shutil
import ssl
import sys
import time
from pathlib import Path

import aiohttp
import fastavro
import numpy as np
import pytest
import pytest_asyncio
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.table import Table
from mocpy import MOC

from polaris_relay.client import AsyncSubscriber, InvalidInputError, read_watchlist
from polaris_relay.client.subscription.gateways import GatewayPool
from polaris_relay.config.cluster import Settings
from polaris_relay.gateway_api.stream import STANDBY_PATHS
from polaris_relay.model.alert_values import list_alerts
from polaris_relay.model.errors import PolarisError, RetryableError
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.security.tokens import issue_token
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch
from polaris_relay.testbed.gateway_harness import GatewayHarness
from tests.polling import wait_until

pytestmark = [pytest.mark.slow, pytest.mark.asyncio(loop_scope="module")]

BATCH = create_random_batch("first", 3000, 1, detector_count=3)
ALERTS = list_alerts(BATCH)
POSITIONS = SkyCoord([alert.ra for alert in ALERTS], [alert.dec for alert in ALERTS], unit="deg")
REGION = MOC.from_cone(150 * units.deg, -30 * units.deg, radius=1 * units.deg, max_depth=10)
BATCH_PATH = "/v1/images/first/batch"


def create_table(row_count, radius_arcsec):
    ra, dec = np.random.default_rng(row_count).uniform(-1.5, 1.5, (2, row_count)) + np.array([[150], [-30]])
    names = [f'star "{index}", é' for index in range(row_count)]
    return Table({"name": names, "ra": ra, "dec": dec, "radius_arcsec": np.full(row_count, radius_arcsec)})


def list_expected(table, is_eligible=None):
    """Return the alert ID and name of each match, according to astropy."""
    targets = SkyCoord(table["ra"], table["dec"], unit="deg")
    alerts, rows, separations, _ = targets.search_around_sky(
        POSITIONS, table["radius_arcsec"][0] * units.arcsec
    )
    names_by_alert = {}
    for alert, _, row in sorted(zip(alerts, separations.deg, rows, strict=True)):
        if is_eligible is None or is_eligible[alert]:
            names_by_alert.setdefault(ALERTS[alert].alert_id, []).append(str(table["name"][row]))
    assert names_by_alert
    return [(alert_id, name) for alert_id, names in names_by_alert.items() for name in names[:5]]


def list_pairs(matches):
    return [(match["alert_id"], match["name"]) for match in matches]


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    directory, settings = tmp_path_factory.mktemp("gateways"), Settings(link_timeout_s=1.0)
    async with GatewayHarness(directory, 1, 2, settings, sites=("main", "base")) as harness:
        harness.commit_batch(create_committed_batch(BATCH, SequenceNumber(1, 0), time.time()))
        for url in harness.access.urls:
            subscriber = AsyncSubscriber(url, *harness.access[1:], start="earliest")
            async with subscriber, contextlib.aclosing(aiter(subscriber)) as batches:
                assert (await anext(batches)).matches is None
        yield harness
        assert not any("Traceback" in process.log_path.read_text() for process in harness.gateways.values())


@pytest_asyncio.fixture(loop_scope="module")
async def http(harness):
    urls, _, ca_path = harness.access
    connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=ca_path), force_close=True)
    headers = {"Authorization": f"Bearer {issue_token(harness.config, 'http')}"}
    async with aiohttp.ClientSession(urls[0], connector=connector, headers=headers) as session:
        yield session


async def send_request(http, path, data=None, headers=None, **query):
    method = "GET" if data is None else "POST"
    async with http.request(
        method, path, data=data and io.BytesIO(data), headers=headers, params=query
    ) as reply:
        return reply.status, await reply.json()


@pytest.mark.parametrize(("row_count", "radius_arcsec"), [(300, 60), (30_000, 100)])
async def test_watchlist_region_and_filter_combine(harness, row_count, radius_arcsec):
    table = create_table(row_count, radius_arcsec)
    is_selected = REGION.contains_skycoords(POSITIONS) & [alert.snr > 10 for alert in ALERTS]
    for options, is_eligible in (({}, None), ({"region": REGION, "filter": "snr > 10"}, is_selected)):
        async with AsyncSubscriber(*harness.access, watchlist=table, **options) as subscriber:
            batch = await subscriber.fetch_batch("first")
        expected = list_expected(table, is_eligible)
        assert list_pairs(batch.to_dict()["matches"]) == expected
        nearest = dict(reversed(expected))
        assert list(batch.to_table().iterrows("alertId", "matchName")) == list(nearest.items())[::-1]
    async with AsyncSubscriber(*harness.access, region=REGION, filter="snr > 10") as subscriber:
        region_batch = await subscriber.fetch_batch("first")
    assert region_batch.alerts == [ALERTS[index] for index in np.flatnonzero(is_selected)]
    assert (region_batch.batch_digest, region_batch.matches) == (batch.batch_digest, None)


async def test_http_upload_is_private_to_its_token(harness, http):
    table = create_table(30_000, 90)
    watchlist = read_watchlist(table)
    status, body = await send_request(http, BATCH_PATH, watchlist=watchlist.digest)
    assert status == 424 and watchlist.digest in body["error"]
    reply = await send_request(http, "/v1/watchlists", watchlist.document)
    assert reply == (200, {"digest": watchlist.digest, "row_count": 30_000})
    _, body = await send_request(http, BATCH_PATH, watchlist=watchlist.digest)
    assert list_pairs(body["matches"]) == list_expected(table)
    async with http.get(BATCH_PATH, params={"watchlist": watchlist.digest, "format": "avro"}) as response:
        record, _ = fastavro.reader(io.BytesIO(await response.read()))
    assert record["envelope"]["matches"] == body["matches"]
    other_token = {"Authorization": f"Bearer {harness.access.token}"}
    assert (await send_request(http, BATCH_PATH, headers=other_token, watchlist=watchlist.digest))[0] == 424
    assert (await send_request(http, BATCH_PATH, watchlist=watchlist.digest, format="record"))[0] == 400
    assert (await send_request(http, BATCH_PATH, watchlist="list.csv"))[0] == 400


@pytest.mark.parametrize(
    ("path", "document", "message"),
    [
        ("watchlists", b'["a",1,2,3]\r\n\n["b",1,91,3]', "line 3"),
        ("watchlists", b'["a",1,2,0]\n', "line 1"),
        ("watchlists", b'["\xff",1,2,3]\n', "line 1"),
        ("watchlists", b'["%b",1,2,3]' % (b"a" * 81), "80 bytes"),
        ("watchlists", b"name,ra,dec\n", 'expected ["NAME", RA, DEC, RADIUS]'),
        ("watchlists", b"x" * 200_000, "line 1 exceeds"),
        ("watchlists", b"\n" * 1_000_001, "at most 1,000,000 lines"),
        ("regions", b"[0,3,12]", "12 cells"),
        ("regions", b"", "no rows"),
    ],
    ids=lambda value: str(value[:20]),
)
async def test_invalid_upload_is_refused_and_leaves_no_file(harness, http, path, document, message):
    status, body = await send_request(http, f"/v1/{path}", document)
    assert status == 400 and message in body["error"]
    assert not list(harness.config_path.parent.glob("**/sky-selections/*/.*"))


@pytest.mark.parametrize("cone_count", [300, 3000])
async def test_long_filter_names_the_limit(harness, http, cone_count):
    expression = " OR ".join(["cone(150, -30, 0.1)"] * cone_count)
    status, body = await send_request(http, BATCH_PATH, filter=expression)
    assert status == 400 and "at most 4096 characters" in body["error"]
    with pytest.raises(InvalidInputError, match="use a watch list"):
        AsyncSubscriber(*harness.access, filter=expression)


async def test_only_an_open_stream_exempts_its_watchlist_from_eviction(harness, http):
    _, reply = await send_request(http, "/v1/watchlists", b'["exempt", 150, -30, 1]')
    (path,) = harness.config_path.parent.glob(f"**/{reply['digest']}.watchlist")

    def is_evictable():
        with path.open() as stream, contextlib.suppress(BlockingIOError):
            fcntl.flock(stream, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        return False

    query = {"watchlist": reply["digest"], "start": "earliest", "format": "sse-multiline"}
    async with http.get("/v1/batches/stream", params=query) as response:
        while not (await response.content.readline()).startswith(b'data: {"alert_id"'):
            assert not response.content.at_eof()
        assert not is_evictable()
    await wait_until(is_evictable)


async def test_commands_report_the_matches(harness, tmp_path):
    table = create_table(500, 60)
    table.write(tmp_path / "list.csv")
    REGION.save(tmp_path / "region.fits")
    options = ["--config", harness.config_path, "--watchlist", "list.csv", "--region", "region.fits"]

    async def run_command(*arguments):
        command = sys.executable, "-m", "polaris_relay", *arguments, *options
        process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE, cwd=tmp_path)
        output, _ = await process.communicate()
        assert process.returncode == 0
        return output

    lines, container, text = await asyncio.gather(
        run_command("subscribe", "--start", "earliest", "--count", "1", "--json"),
        run_command("fetch", "first", "--batch", "--format", "avro"),
        run_command("fetch", "first", "--batch"),
    )
    expected = list_expected(table, REGION.contains_skycoords(POSITIONS))
    assert list_pairs(json.loads(lines)["matches"]) == expected
    records = fastavro.reader(io.BytesIO(container))
    assert {record["alertId"]: record["matchName"] for record in records} == dict(reversed(expected))
    assert all(name in text.decode() for _, name in expected)


async def test_failover_and_a_wiped_cache_upload_again(harness):
    table = create_table(400, 60)
    (name, gateway), _ = harness.gateways.items()
    async with (
        AsyncSubscriber(*harness.access, watchlist=table, start="earliest") as subscriber,
        contextlib.aclosing(aiter(subscriber)) as batches,
    ):
        assert list_pairs((await anext(batches)).to_dict()["matches"]) == list_expected(table)
        first_url = subscriber.gateway_url
        await gateway.kill()
        second = create_random_batch("second", 3000, 1, detector_count=3)
        harness.commit_batch(create_committed_batch(second, SequenceNumber(1, 1), time.time()))
        batch = await anext(batches)
        assert (batch.image_id, subscriber.gateway_url != first_url) == ("second", True)
        assert [match.name for match in batch.matches] == [name for _, name in list_expected(table)]
    shutil.rmtree(Path(harness.config.nodes[name].data_directory, "sky-selections"))
    await gateway.start()
    await harness.wait_until_ready()
    async with AsyncSubscriber(first_url, *harness.access[1:], watchlist=table) as subscriber:
        assert list_pairs((await subscriber.fetch_batch("first")).to_dict()["matches"]) == list_expected(
            table
        )


async def test_subscriber_survives_an_upload_between_its_two_requests(harness, monkeypatch):
    """K730. After a 424 the client repeats the request without the WebSocket headers, to read the body."""
    table, open_response, statuses = create_table(77, 200), GatewayPool._open_response, []

    async def open_after_upload(pool, url, path, *arguments):
        if path not in STANDBY_PATHS.values():
            return await open_response(pool, url, path, *arguments)
        async with AsyncSubscriber(url, *harness.access[1:], watchlist=table) as other:
            await other.fetch_batch("first")
        with pytest.raises(PolarisError) as error:
            await open_response(pool, url, path, *arguments)
        statuses.append(error.type)
        raise InvalidInputError("No WebSocket UPGRADE hdr")  # The answer of a gateway of release 0.6.0.

    monkeypatch.setattr(GatewayPool, "_open_response", open_after_upload)
    async with (
        AsyncSubscriber(*harness.access, watchlist=table, start="earliest") as subscriber,
        contextlib.aclosing(aiter(subscriber)) as batches,
    ):
        assert (await anext(batches)).matches is not None
    assert set(statuses) == {RetryableError}
