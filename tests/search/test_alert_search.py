"""A search at a real gateway passes exactly the alerts that the stream passes, with or without its index."""

import asyncio
import csv
import io
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
import pytest_asyncio
import pyvo
import requests
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.table import Table
from astropy.time import Time
from mocpy import MOC

from polaris_relay.client import InvalidInputError, NotFoundError
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.gateway_api.alert_search import MAX_UNLIMITED_ALERTS
from polaris_relay.model.times import format_time
from polaris_relay.storage.batch_files import get_batch_path
from tests.gateway.conftest import gateway as gateway
from tests.polling import wait_until
from tests.search.batches import CENTERS, create_batch

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.slow]

START_TIME = 1_790_000_000
IMAGE_COUNT = 27
WATCHLIST = Table(
    {
        "name": ["origin", "near origin", "pole", "empty"],
        "ra": [0.0, 0.05, 10.0, 200.0],
        "dec": [0.0, 0.0, 89.9, -40.0],
        "radius_deg": [0.2, 0.1, 0.3, 0.001],
    }
)
REGION = MOC.from_cone(lon=150 * units.deg, lat=2 * units.deg, radius=0.4 * units.deg, max_depth=12)


def get_data_directory(gateway):
    return gateway.harness.config_path.parent / gateway.harness.config.nodes[gateway.name].data_directory


def list_index_files(gateway):
    return list(get_data_directory(gateway).glob("search-index/*.parquet"))


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def batches(gateway):
    """The newest three are not in the index."""
    committed = []
    for index in range(IMAGE_COUNT):
        if index == IMAGE_COUNT - 3:
            await gateway.wait_for_status(200, "/v1/alerts", limit=1)
            await wait_until(lambda: list_index_files(gateway))
        committed.append(await gateway.commit_batch(create_batch(index), None, START_TIME + index))
    return committed


def list_rows(table, names):
    return list(zip(*(table[name].tolist() for name in names), strict=True))


async def assert_search_equals_stream(gateway, **options):
    async with AsyncSubscriber(*gateway.harness.access, start="earliest", follow=False, **options) as client:
        streamed = sorted([batch async for batch in client], key=lambda batch: batch.readout_time)
        tables = [batch.to_table() for batch in streamed if batch.image_id.startswith("image")]
        found = await client.search_alerts(until=format_time(START_TIME + IMAGE_COUNT))
    names = tables[0].colnames
    assert list_rows(found, names) == [row for table in tables for row in list_rows(table, names)]
    return found


@pytest.mark.parametrize(
    "expression",
    [
        "",
        "cone(359.99, 0.01, 0.1)",
        "cone(180, 90, 0.2) OR cone(150, 2, 0.05) AND snr > 10",
        "cone(150, 2, 40) AND reliability >= 0.9",
        "NOT cone(150, 2, 0.5)",
        "cone(150, 2, 0.1) OR isNegative",
        "cone(150, 2, 0.1) IS FALSE",
        "ra IS NULL",
        "band IS NULL OR band IN ('g', 'z') AND detector LIKE '%1'",
        "alertId = 'image-3:D001:7' OR alertId > 'image-9:D002:90'",
        "magnitude IS NULL AND psfFlux / psfFluxErr BETWEEN 6 AND 9",
        "flags = '' AND referenceDistance < 2 OR flags.near_mask AND calibratedFlux > 0",
        "flags IS NULL",
        "extras.score >= 0.9",
        "extras.SourceId = '9007199254740993' OR extras.label = 'é' AND extras.is_real",
        "extras.score = 'high'",
        "extras.score IS NULL AND extras.absent IS NULL",
    ],
)
async def test_filter_means_what_it_means_on_a_stream(gateway, batches, expression):
    assert len(await assert_search_equals_stream(gateway, filter=expression))


@pytest.mark.parametrize(
    "options", [{"watchlist": WATCHLIST}, {"region": REGION}, {"watchlist": WATCHLIST, "filter": "snr > 20"}]
)
async def test_watchlist_and_region_pass_what_they_pass_on_a_stream(gateway, batches, options):
    assert len(await assert_search_equals_stream(gateway, **options))


async def test_time_range_and_limit(gateway, batches, caplog):
    since, until = format_time(START_TIME + 4), format_time(START_TIME + 9)
    async with AsyncSubscriber(*gateway.harness.access, filter="snr > 30") as client:
        table = await client.search_alerts(since, until)
        assert list(dict.fromkeys(table["imageId"])) == [f"image-{index}" for index in range(4, 9)]
        assert (table["readoutTime"][0], table["ra"].unit) == (since, units.deg)
        assert not caplog.text
        tai_times = Time([START_TIME + 4, START_TIME + 9], format="unix").tai
        assert (await client.search_alerts(*tai_times))["alertId"].tolist() == table["alertId"].tolist()
        with pytest.raises(InvalidInputError, match="invalid since '61100"):
            await client.search_alerts(61100.0)
        newest = await client.search_alerts(since, until, limit=100)
        assert newest["alertId"].tolist() == table["alertId"].tolist()[-100:]
        assert "the limit has cut off older alerts" in caplog.text
        assert (await client.search_alerts(filter="FALSE")).colnames == table.colnames


async def test_formats_hold_the_same_alerts(gateway, batches):
    options = {"filter": "snr > 50", "extras": "*", "watchlist": WATCHLIST}
    async with AsyncSubscriber(*gateway.harness.access, **options) as client:
        table = await client.search_alerts()
        files = {name: await client.export_alerts(name) for name in ("csv", "parquet", "votable")}
    names = ["alertId", "ra", "reliability", "isNegative", "extras.sourceId", "extras.is_real", "matchName"]
    assert {2**53 + 1, None} <= set(table["extras.sourceId"].tolist())
    assert "high" in table["extras.score"].tolist()
    parquet = pq.read_table(io.BytesIO(files["parquet"]))
    assert parquet.to_pydict() == {name: table[name].tolist() for name in table.colnames}
    votable = Table.read(io.BytesIO(files["votable"]), format="votable", use_names_over_ids=True)
    assert list_rows(votable, names) == list_rows(table, names)
    rows = csv.DictReader(io.StringIO(files["csv"].decode()))
    assert [(row["alertId"], float(row["ra"])) for row in rows] == list_rows(table, names[:2])


async def test_lookup_by_id_gives_the_alert_of_its_batch(gateway, batches):
    _, batch = await gateway.fetch_json("/v1/images/image-2/batch", extras="*")
    expected = batch["alerts"][123]
    _, result = await gateway.fetch_json(f"/v1/alerts/{expected['alertId']}", extras="*")
    assert result["alerts"] == [expected | {"imageId": "image-2", "readoutTime": batch["readout_time"]}]
    async with AsyncSubscriber(*gateway.harness.access) as client:
        assert (await client.search_alerts(alert_id=expected["alertId"]))["x"].tolist() == [expected["x"]]
        for alert_id in ("image-2:D000:100", "image-2:a/b:0", "absent:D000:0"):
            with pytest.raises(NotFoundError, match="has no alert"):
                await client.search_alerts(alert_id=alert_id)


async def test_pyvo_example_of_the_manual_ignores_another_ca_bundle(gateway, batches, monkeypatch):
    monkeypatch.setenv("REQUESTS_CA_BUNDLE", requests.certs.where())
    blocks = (Path(__file__).parents[2] / "docs/search.md").read_text().split("```")
    example = next(block for block in blocks if "SCSService" in block).removeprefix("python")
    names = {"URL": gateway.url, "TOKEN": gateway.token}
    await asyncio.to_thread(exec, example.replace("ca.pem", str(gateway.ca_path)), names)
    assert "alertId" in names["table"].colnames


async def test_simple_cone_search_with_pyvo(gateway, batches):
    session = requests.Session()
    session.headers["Authorization"] = f"Bearer {gateway.token}"
    session.verify, session.trust_env = str(gateway.ca_path), False
    service = pyvo.dal.SCSService(f"{gateway.url}/v1/scs", session=session)
    center = SkyCoord(*CENTERS[0], unit="deg")
    records = await asyncio.to_thread(service.search, center, 0.2 * units.deg)
    async with AsyncSubscriber(*gateway.harness.access, filter="ra IS NOT NULL") as client:
        table = await client.search_alerts(until=format_time(START_TIME + IMAGE_COUNT))
    is_inside = (
        center.separation(SkyCoord(np.array(table["ra"]), np.array(table["dec"]), unit="deg")).deg <= 0.2
    )
    assert [record.id for record in records] == table["alertId"][is_inside].tolist()
    assert records[0].pos.separation(center).deg <= 0.2
    columns_only = await asyncio.to_thread(service.search, center, 0)
    assert (len(columns_only), columns_only.fieldnames) == (0, records.fieldnames)
    session.params = {"MAXREC": "<many>"}
    with pytest.raises(pyvo.dal.DALQueryError, match="invalid MAXREC '<many>'"):
        await asyncio.to_thread(service.search, center, 1)


@pytest.mark.parametrize(
    ("query", "status", "message"),
    [
        ({"filter": "1 = 1; DROP TABLE alerts"}, 400, "invalid filter"),
        ({"limit": "1000001"}, 400, "invalid limit"),
        ({"since": "2027-01-02", "until": "2027-01-01"}, 400, "is after until"),
        ({"format": "xlsx"}, 400, "invalid format"),
        ({"watchlist": "0" * 64}, 424, "upload it"),
        ({"token": "x.y.z"}, 401, "invalid token"),
    ],
)
async def test_invalid_search_gets_its_cause(gateway, query, status, message):
    actual_status, body = await gateway.fetch_json("/v1/alerts", **query)
    assert actual_status == status
    assert message in body["error"]


async def test_corrupt_index_and_batch_are_repaired(gateway, batches):
    for path in list_index_files(gateway):
        with path.open("r+b") as stream:
            stream.seek(100)
            stream.write(bytes(path.stat().st_size // 2))
    batch_path = get_batch_path(get_data_directory(gateway), batches[1].manifest.sequence)
    content = batch_path.read_bytes()
    batch_path.write_bytes(b"rot")
    assert (await gateway.fetch_json("/v1/alerts", filter="snr > 59"))[0] == 503
    await gateway.wait_for_status(200, "/v1/alerts", filter="snr > 59")
    await wait_until(lambda: batch_path.exists() and batch_path.read_bytes() == content)
    await gateway.wait_for_status(200, "/v1/alerts", filter="snr > 59")
    await assert_search_equals_stream(gateway)


async def test_large_result_needs_a_limit(gateway, batches):
    await gateway.commit_image("crowded", MAX_UNLIMITED_ALERTS + 1, readout_time=time.time())
    async with AsyncSubscriber(*gateway.harness.access) as client:
        with pytest.raises(InvalidInputError, match="more than 100,000 alerts match"):
            await client.search_alerts()
        table = await client.search_alerts(limit=MAX_UNLIMITED_ALERTS + 1)
    assert (len(table), set(table["imageId"])) == (MAX_UNLIMITED_ALERTS + 1, {"crowded"})
