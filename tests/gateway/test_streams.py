import asyncio
import io
import shutil
import time

import fastavro
import msgspec
import pytest
from blake3 import blake3

from polaris_relay.model.alert_values import list_alerts
from polaris_relay.model.batch import Batch, DetectorResult, DetectorStatus
from polaris_relay.model.times import format_time
from polaris_relay.security.credentials import create_client_context
from polaris_relay.testbed.subscriber_load import SubscriberLoad
from polaris_relay.testbed.subscriber_load.mix import LoadFilter, create_standard_mix

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def test_fresh_batch_overtakes_replay(gateway):
    cursor = await gateway.get_latest_cursor()
    await gateway.commit_image("old-1", age_s=200)
    await gateway.commit_image("old-2", age_s=100)
    await gateway.commit_image("fresh")
    async with gateway.open_stream(cursor) as reader:
        batches = [await reader.read_until("batch") for _ in range(3)]
    assert [(batch["image_id"], batch["late"]) for batch in batches] == [
        ("fresh", False),
        ("old-1", True),
        ("old-2", True),
    ]


@pytest.mark.parametrize("coding", ["identity", "gzip"])
async def test_stream_carries_filtered_alerts_and_the_whole_batch_digest(gateway, coding):
    async with gateway.open_stream(filter="snr > 20", headers={"Accept-Encoding": coding}) as reader:
        committed = await gateway.commit_image(f"filtered-{coding}", alert_count=1000)
        batch = await reader.read_until("batch")
        assert reader.response.headers.get("Content-Encoding", "identity") == coding
    expected = [alert for alert in list_alerts(committed.decode_batch()) if alert.snr > 20]
    assert 0 < len(expected) < 1000
    assert batch["alerts"] == msgspec.to_builtins(expected)
    assert (batch["batch_digest"], batch["total_alert_count"]) == (committed.digest, 1000)


async def test_resumed_stream_has_no_gap_or_duplicate_even_for_an_older_epoch(gateway):
    async with gateway.open_stream() as reader:
        await gateway.commit_image("before-cut")
        assert await reader.read_image_ids(1) == ["before-cut"]
    await gateway.commit_image("older-epoch", epoch=2, age_s=1000)
    async with gateway.open_stream(reader.cursor, start="earliest") as reader:
        assert await reader.read_image_ids(1) == ["older-epoch"]
        await gateway.commit_image("after-cut")
        assert await reader.read_image_ids(1) == ["after-cut"]


async def test_start_time_skips_earlier_readouts_that_commit_later(gateway):
    start_time = int(time.time()) + 10_000
    await gateway.commit_image("earlier", readout_time=start_time - 1)
    await gateway.commit_image("at-start", readout_time=start_time)
    async with gateway.open_stream(start=format_time(start_time)) as reader:
        assert await reader.read_image_ids(1) == ["at-start"]
    await gateway.commit_image("earlier-but-delayed", readout_time=start_time - 2)
    await gateway.commit_image("later", readout_time=start_time + 1)
    async with gateway.open_stream(reader.cursor) as reader:
        assert await reader.read_image_ids(1) == ["later"]
    _, listings = await gateway.fetch_json("/v1/images", since=format_time(start_time), allow_partial="true")
    assert [(row["image_id"], row["state"]) for row in listings] == [
        ("later", "published"),
        ("at-start", "published"),
    ]


@pytest.mark.parametrize(
    ("age_s", "wall_age_s", "is_late"), [(1, 3600, False), (61, 1, True), (None, 61, True), (None, 1, True)]
)
async def test_only_a_monotonic_age_within_the_deadline_is_on_time(gateway, age_s, wall_age_s, is_late):
    async with gateway.open_stream() as reader:
        await gateway.commit_image(
            f"age-{age_s}-{wall_age_s}", age_s=age_s, readout_time=time.time() - wall_age_s
        )
        assert (await reader.read_until("batch"))["late"] is is_late


async def test_late_flag_is_set_at_delivery(gateway):
    cursor = await gateway.get_latest_cursor()
    await gateway.commit_image("nearly-late", age_s=59.7)
    await asyncio.sleep(0.5)
    async with gateway.open_stream(cursor) as reader:
        assert (await reader.read_until("batch"))["late"]


async def test_envelope_names_failed_detectors_and_the_empty_reason(gateway):
    failed = DetectorResult("D7", DetectorStatus.FAILED, "truncated file")
    await gateway.commit_batch(Batch(image_id="empty", results=(failed,), empty_reason="no reference"))
    _, batch = await gateway.fetch_json("/v1/images/empty/batch")
    assert (batch["alerts"], batch["empty_reason"]) == ([], "no reference")
    assert batch["detector_problems"] == [{"detector": "D7", "status": "failed", "reason": "truncated file"}]


async def test_fastavro_reads_a_batch_and_the_record_matches_its_digest(gateway):
    committed = await gateway.commit_image("avro")
    async with gateway.send_request("/v1/images/avro/batch", format="avro") as response:
        batch, _ = fastavro.reader(io.BytesIO(await response.read()))
    assert batch["alerts"] == msgspec.to_builtins(list_alerts(committed.decode_batch()))
    async with gateway.send_request("/v1/images/avro/batch", format="record") as response:
        assert blake3(await response.read()).hexdigest() == batch["envelope"]["batch_digest"]


async def test_stalled_reader_delays_nobody_and_resumes_inside_its_batch(gateway):
    image_ids = [f"large-{index}" for index in range(4)]  # Together they exceed the payload cache.
    stall_count = (await gateway.fetch_counters()).get("polaris_stalled_deliveries_total", 0)
    async with gateway.open_stream() as stalled, gateway.open_stream(filter="snr > 59") as reader:
        for image_id in image_ids:
            await gateway.commit_image(image_id, alert_count=20_000)
        assert await reader.read_image_ids(4) == image_ids
        await gateway.wait_for_counter("polaris_stalled_deliveries_total", stall_count + 1)
        batches = [await stalled.read_until("batch") for _ in image_ids]
    assert [(batch["image_id"], len(batch["alerts"])) for batch in batches] == [
        (image_id, 20_000) for image_id in image_ids
    ]


@pytest.mark.skipif(shutil.which("curl") is None, reason="curl is not installed")
@pytest.mark.parametrize("http_version", ["--http1.0", "--http1.1"])
async def test_curl_reads_the_stream(gateway, http_version):
    cursor = await gateway.get_latest_cursor()
    await gateway.commit_image(f"curl{http_version}")
    headers = ["-H", f"Authorization: Bearer {gateway.token}", "-H", f"Last-Event-ID: {cursor}"]
    options = ["-sN", "--noproxy", "*", http_version, "--cacert", gateway.ca_path, *headers]
    curl = await asyncio.create_subprocess_exec(
        "curl", *options, f"{gateway.url}/v1/batches/stream", stdout=asyncio.subprocess.PIPE
    )
    await curl.stdout.readuntil(b"\n\n")
    lines = (await curl.stdout.readuntil(b"\n\n")).decode().splitlines()
    curl.kill()
    await curl.wait()
    assert [line.partition(": ")[0] for line in lines] == ["event", "id", "data", ""]
    assert f'"image_id":"curl{http_version}"' in lines[2]


@pytest.mark.parametrize(
    ("path", "options", "status", "message"),
    [
        ("/v1/batches/stream", {"filter": "snr > 5 AND mag < 3"}, 400, "position 13: unknown field 'mag'"),
        ("/v1/batches/stream", {"filters": "snr > 5"}, 400, "query parameter 'filters'"),
        ("/v1/batches/stream", {"start": "yesterday"}, 400, "invalid start"),
        ("/v1/batches/stream", {"start": "2027-13-01"}, 400, "invalid start"),
        ("/v1/batches/stream", {"codec": "snappy"}, 400, "invalid codec"),
        ("/v1/batches/stream", {"headers": {"Last-Event-ID": "42"}}, 400, "invalid cursor"),
        ("/v1/batches/stream", {"token": "x.y.z"}, 401, "invalid token"),
        ("/v1/batches/stream", {"headers": {"Authorization": ""}}, 401, "Bearer"),
        ("/v1/batches/stream", {"headers": {"Polaris-Schema-Version": "0"}}, 400, "Schema-Version '0'"),
        ("/v1/images", {"limit": "0"}, 400, "invalid limit"),
        ("/v1/images/absent/batch", {}, 404, "absent"),
        ("/v1/alerts/absent/cutouts/science", {}, 400, "invalid alert ID"),
        ("/v1/files/image/id/name", {}, 404, "Not Found"),
        ("/metrics", {}, 403, "client certificate"),
    ],
)
async def test_invalid_request_gets_a_status_and_its_cause(gateway, path, options, status, message):
    actual_status, body = await gateway.fetch_json(path, **options)
    assert actual_status == status
    assert message in body["error"]


async def test_descriptions_and_metrics_are_served(gateway):
    for name in ("alert", "packet", "stream"):
        async with gateway.http.get(f"/v1/schemas/{name}") as response:
            assert fastavro.parse_schema(await response.json())
    async with gateway.http.get("/v1/openapi.json") as response:
        assert "/v1/batches/stream" in (await response.json())["paths"]
    async with gateway.http.get(
        "/metrics", ssl=create_client_context(gateway.harness.config, "monitor")
    ) as response:
        assert "polaris_" in await response.text()


async def test_subscriber_load_passes_its_oracle_and_detects_wrong_logs(gateway):
    filters = create_standard_mix(60)
    async with SubscriberLoad(gateway.harness.access, filters, process_count=1, start="latest") as load:
        await gateway.commit_image("load", alert_count=3000)
        assert await load.wait_for_batches(1, timeout_s=60)
        logs = await load.collect_logs()
    assert await load.find_problems(logs) == []
    logs[0].load_filter = LoadFilter("snr", (20, 30))
    logs[1].batches *= 2
    logs[2].batches.clear()
    assert len(await load.find_problems(logs)) == 3
