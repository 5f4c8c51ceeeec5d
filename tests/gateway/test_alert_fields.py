"""The added alert fields and the footprints in each form, and compatibility with earlier releases."""

import io
import time
from pathlib import Path
from typing import Literal

import fastavro
import msgspec
import numpy as np
import pytest
import zstandard
from msgspec.structs import astuple

from polaris_relay.cli.batch_formats import format_batch_table
from polaris_relay.client.subscriber import AsyncSubscriber
from polaris_relay.client.subscription.alert_batch import AlertBatch
from polaris_relay.client.subscription.kafka_messages import MessageFormat
from polaris_relay.gateway_api.stream import BINARY_QUERY
from polaris_relay.gateway_api.stream_codec import StreamDecoder
from polaris_relay.model.alert_fields import SCHEMA_VERSION
from polaris_relay.model.alert_values import encode_alerts, pack_column
from polaris_relay.model.alerts import ALERT_SCHEMA, Packet, define_alert_schema
from polaris_relay.model.avro import BlockSplitter
from polaris_relay.model.batch import (
    DETECTION_FIELDS,
    Batch,
    Column,
    DetectorResult,
    DetectorStatus,
    Footprint,
    Problem,
    TimeSource,
)
from polaris_relay.model.identifiers import FileKey
from polaris_relay.model.manifest import Exposure, FileEntry
from polaris_relay.model.records import decode_record, encode_record
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.testbed.gateway_batches import create_committed_batch

pytestmark = pytest.mark.asyncio(loop_scope="module")

RELEASED_BATCH = (Path(__file__).parent / "data/batch-0.3.0.record").read_bytes()
RELEASED_STREAM = (Path(__file__).parent / "data/stream-0.3.0.avro").read_bytes()
"""A Heartbeat, the Batch of RELEASED_BATCH and a Checkpoint."""
RELEASED_SCHEMA = fastavro.reader(io.BytesIO(RELEASED_STREAM)).writer_schema
RELEASED_ALERT_SCHEMA = RELEASED_SCHEMA[-1]["fields"][1]["type"]["items"]
PREVIOUS_STREAM = (Path(__file__).parent / "data/stream-0.4.0.avro").read_bytes()
"""The same events from release 0.4.0."""
PREVIOUS_SCHEMA = msgspec.json.decode(
    fastavro.schemaless_reader(io.BytesIO(PREVIOUS_STREAM[4:]), {"type": "map", "values": "bytes"})[
        "avro.schema"
    ]
)
LATEST_NAMES = ("calibratedFlux", "calibratedFluxErr", "referenceDistance", "referenceMagnitude", "flags")
ADDED_NAMES = ("extension", "magnitude", "magnitudeErr", "reliability", *LATEST_NAMES)
EXPECTED_VALUES = [
    ("A", 17.25, 0.125, 0.75, -450.0, 50.0, 0.5, 19.5, []),
    ("C", None, None, 0.25, None, None, None, None, ["near_mask"]),
    ("C", 21.5, 0.5, 1.0, 9.0, 4.0, 12.0, None, ["psf_uncertain", "near_mask", "lossy_pixels"]),
    (None,) * 9,
]
CORNERS = ((30.0, -40.0), (30.5, -40.0), (30.5, -39.5), (30.0, -39.5))


def create_mosaic_batch(image_id):
    detections = np.array([(1, 2, 30, -40, 50, 5, 10)] * 3, DETECTION_FIELDS)
    mosaic = DetectorResult(
        "mosaic",
        DetectorStatus.OK,
        detections=detections.tobytes(),
        extension_counts=(1, 0, 2),
        extension_names=("A", "B", "C"),
        columns=(
            pack_column("magnitude", [17.25, np.inf, 21.5]),
            pack_column("magnitudeErr", [0.125, np.nan, 0.5]),
            pack_column("reliability", [0.75, 0.25, 1.0]),
            pack_column("calibratedFlux", [-450, np.nan, 9]),
            pack_column("calibratedFluxErr", [50, np.nan, 4]),
            pack_column("referenceDistance", [0.5, np.nan, 12]),
            pack_column("referenceMagnitude", [19.5, np.nan, np.nan]),
            Column("flags", "<u2", np.array([0, 8, 25], "<u2").tobytes()),
        ),
        footprints=(
            Footprint("A", CORNERS, 30.0, 100.0, (CORNERS,), 0.05, (0.1, 0.2, 0.8, 0.9)),
            Footprint("B", CORNERS),
            Footprint("C"),
        ),
        problems=(
            Problem(DetectorStatus.FAILED, "no pixels", "B"),
            Problem(DetectorStatus.OK, "no DATE-OBS"),
        ),
        time_source=TimeSource.READOUT,
    )
    plain = DetectorResult(
        "plain", DetectorStatus.OK, detections=detections[:1].tobytes(), time_source=TimeSource.HEADER
    )
    return Batch(image_id=image_id, results=(mosaic, plain), parent_image_id="parent")


def decode_with_schema(stream, schema):
    """The client of release 0.4.0 decodes each block with its own schema, whatever the header says."""
    records = []
    for block in map(zstandard.decompress, BlockSplitter().split_blocks(stream)):
        source = io.BytesIO(block)
        records.append(fastavro.schemaless_reader(source, schema))
        assert source.tell() == len(block)
    return records


def list_added_values(alerts):
    return [tuple(alert[name] for name in ADDED_NAMES) for alert in alerts]


async def test_added_fields_reach_json_avro_filters_and_the_client(gateway):
    await gateway.commit_batch(create_mosaic_batch("mosaic"))
    _, body = await gateway.fetch_json("/v1/images/mosaic/batch")
    assert list_added_values(body["alerts"]) == EXPECTED_VALUES
    assert (body["parent_image_id"], body["time_source"]) == ("parent", "readout")
    assert body["detector_problems"] == [
        {"detector": "mosaic", "status": "failed", "reason": "no pixels", "extension": "B"},
        {"detector": "mosaic", "status": "ok", "reason": "no DATE-OBS"},
    ]
    async with gateway.send_request("/v1/images/mosaic/batch", format="avro") as response:
        assert next(fastavro.reader(io.BytesIO(await response.read())))["alerts"] == body["alerts"]
    expression = "extension = 'C' AND reliability > 0.5 AND magnitude - magnitudeErr = 21"
    _, filtered = await gateway.fetch_json("/v1/images/mosaic/batch", filter=expression)
    assert filtered["alerts"] == body["alerts"][2:3]
    async with AsyncSubscriber(*gateway.harness.access) as subscriber:
        batch = await subscriber.fetch_batch("mosaic")
    assert batch.to_dict() == body | {"cursor": ""}
    assert batch.to_table()["magnitude"].tolist() == [17.25, None, 21.5, None]
    assert batch.to_table()["flags"].tolist() == [
        "",
        "near_mask",
        "psf_uncertain,near_mask,lossy_pixels",
        None,
    ]
    assert (
        len(set(batch.alerts))
        == len(batch.alerts)
        == len({Packet(*astuple(alert)) for alert in batch.alerts})
    )
    _, found = await gateway.fetch_json("/v1/alerts", filter="alertId LIKE 'mosaic:%'")
    assert list_added_values(found["alerts"]) == EXPECTED_VALUES
    text = format_batch_table(batch, 10)
    assert "near_mask,lossy_pixels" in text
    assert all(part in text for part in ("supplements parent", "extension B: failed", "reliability", "17.25"))


async def test_client_of_the_previous_release_gets_the_records_that_it_expects(gateway):
    await gateway.commit_batch(create_mosaic_batch("for-released"))
    path, headers = "/v1/images/for-released/batch", {"Polaris-Schema-Version": "2"}
    async with gateway.send_request(path, headers=headers, **BINARY_QUERY) as response:
        batch, _ = decode_with_schema(await response.read(), PREVIOUS_SCHEMA)
    _, body = await gateway.fetch_json(path)
    assert batch["alerts"] == [
        {name: value for name, value in alert.items() if name not in LATEST_NAMES} for alert in body["alerts"]
    ]


async def test_stored_batch_without_the_latest_fields_keeps_its_alerts_digest(gateway):
    stored = create_mosaic_batch("stored")
    results = [msgspec.structs.replace(result, columns=result.columns[:3]) for result in stored.results]
    await gateway.commit_batch(msgspec.structs.replace(stored, results=tuple(results)))
    path, headers = "/v1/images/stored/batch", {"Polaris-Schema-Version": "2"}
    async with gateway.send_request(path, headers=headers, **BINARY_QUERY) as response:
        batch, _ = decode_with_schema(await response.read(), PREVIOUS_SCHEMA)
    _, body = await gateway.fetch_json(path)
    assert body["alerts"] == [alert | dict.fromkeys(LATEST_NAMES) for alert in batch["alerts"]]
    assert batch["envelope"]["alerts_digest"] == body["alerts_digest"]


@pytest.mark.parametrize("extras", [{}, {"extras": "*"}])
async def test_records_from_an_earlier_gateway_are_exported_in_the_latest_schema(gateway, extras):
    await gateway.commit_batch(create_mosaic_batch(image_id := f"exported-{len(extras)}"))
    path, headers = f"/v1/images/{image_id}/batch", {"Polaris-Schema-Version": "4"}
    async with gateway.send_request(path, headers=headers, **BINARY_QUERY, **extras) as response:
        (delivery,) = StreamDecoder().decode_events(await response.read())
    batch = AlertBatch.from_delivery(delivery)
    assert batch.schema_version == 2 + len(extras)
    schema = define_alert_schema(SCHEMA_VERSION + len(extras))
    alerts = [fastavro.schemaless_reader(io.BytesIO(record), schema) for _, record in batch.split_records()]
    assert alerts == msgspec.to_builtins(batch.alerts)
    assert list_added_values(alerts) == [values[:4] + (None,) * 5 for values in EXPECTED_VALUES]


async def test_filters_test_flags(gateway):
    await gateway.commit_batch(create_mosaic_batch("flagged"))
    path, all_ids = "/v1/images/flagged/batch", [f"flagged:mosaic:{index}" for index in range(3)]
    for expression, expected_ids in {
        "flags = ''": all_ids[:1],
        "flags.near_mask": all_ids[1:],
        "NOT Flags.LOSSY_PIXELS": all_ids[:2],
        "flags.near_mask AND NOT flags.psf_uncertain": all_ids[1:2],
        "flags IS NULL AND flags.near_mask IS NULL": ["flagged:plain:0"],
        "referenceDistance < 1 AND calibratedFlux / calibratedFluxErr = -9": all_ids[:1],
    }.items():
        _, body = await gateway.fetch_json(path, filter=expression)
        assert [alert["alertId"] for alert in body["alerts"]] == expected_ids, expression
    status, body = await gateway.fetch_json(path, filter="flags.near_edge")
    assert status == 400 and "unknown flag 'flags.near_edge': expected one of psf_uncertain" in body["error"]


async def test_footprints_are_sent_only_on_request(gateway):
    async with gateway.open_stream() as plain_reader, gateway.open_stream(footprints="true") as reader:
        await gateway.commit_batch(create_mosaic_batch("covered"))
        assert (await plain_reader.read_until("batch"))["footprints"] is None
        footprints = (await reader.read_until("batch"))["footprints"]
    corners = list(map(list, CORNERS))
    assert [tuple(footprint.values()) for footprint in footprints] == [
        ("mosaic", "A", "ok", corners, 30, 100, 25, [corners], 0.05, [0.1, 0.2, 0.8, 0.9]),
        ("mosaic", "B", "failed", corners, None, None, None, [], None, None),
        ("mosaic", "C", "ok", None, None, None, None, [], None, None),
        ("plain", None, "ok", None, None, None, None, [], None, None),
    ]
    async with gateway.send_request("/v1/images/covered/batch", format="avro", footprints="true") as response:
        assert (
            next(fastavro.reader(io.BytesIO(await response.read())))["envelope"]["footprints"] == footprints
        )
    async with AsyncSubscriber(*gateway.harness.access, footprints=True) as subscriber:
        batch = await subscriber.fetch_batch("covered")
        assert len(await subscriber.search_alerts(alert_id="covered:plain:0")) == 1
    assert msgspec.json.decode(msgspec.json.encode(batch.to_dict()))["footprints"] == footprints
    assert "25.00  30.0000-40.0000" in format_batch_table(batch, 10)
    assert format_batch_table(batch, 10).count("ok (partly searched)") == 1


async def test_envelope_names_the_reference_pipeline_and_field_in_every_form(gateway):
    expected = {"reference_id": "deep-1", "pipeline_id": "builtin-1", "field": "M31"}
    committed = create_committed_batch(create_mosaic_batch("named"), SequenceNumber(8, 0), time.time())
    file = FileKey(committed.manifest.object_key, "mosaic", 1, bytes(32))
    manifest = msgspec.structs.replace(
        committed.manifest,
        exposure=Exposure(time.time(), field="M31"),
        entries=(FileEntry(file, 0, "mosaic", file),),
        reference_id="deep-1",
        pipeline_id="builtin-1",
    )
    async with gateway.open_stream() as reader:
        gateway.harness.commit_batch(msgspec.structs.replace(committed, manifest=manifest))
        assert expected.items() <= (await reader.read_until("batch")).items()
    async with gateway.send_request("/v1/images/named/batch", format="avro") as response:
        assert (
            expected.items() <= next(fastavro.reader(io.BytesIO(await response.read())))["envelope"].items()
        )
    async with AsyncSubscriber(*gateway.harness.access) as subscriber:
        batch = await subscriber.fetch_batch("named")
    for values in (batch.to_dict(), batch.to_table().meta, MessageFormat().create_headers(batch)):
        assert expected.items() <= values.items()
    assert "reference deep-1  pipeline builtin-1  field M31" in format_batch_table(batch, 0)


async def test_stored_batch_keeps_its_bytes_and_digests_and_has_null_added_fields(gateway):
    committed = create_committed_batch(
        decode_record(RELEASED_BATCH, Batch), SequenceNumber(9, 0), time.time()
    )
    gateway.harness.commit_batch(msgspec.structs.replace(committed, data=RELEASED_BATCH))
    await gateway.wait_for_status(200, "/v1/images/released/batch")
    _, body = await gateway.fetch_json("/v1/images/released/batch")
    _, released, _ = decode_with_schema(RELEASED_STREAM, RELEASED_SCHEMA)
    for name in ("batch_digest", "alerts_digest"):
        assert body[name] == released["envelope"][name]
    assert body["alerts"] == [alert | dict.fromkeys(ADDED_NAMES) for alert in released["alerts"]]
    assert (body["parent_image_id"], body["time_source"]) == (None, None)


async def test_client_reads_a_gateway_of_the_previous_release():
    _, delivery = StreamDecoder().decode_events(PREVIOUS_STREAM)
    batch = AlertBatch.from_delivery(delivery)
    assert [(alert.snr, alert.reliability) for alert in batch.alerts] == [(10, None), (12, None)]
    assert [record for _, record in batch.split_records()] == encode_alerts(
        decode_record(RELEASED_BATCH, Batch)
    )


async def test_kafka_consumer_with_the_previous_schema_reads_a_prefix_of_each_record():
    for record in encode_alerts(create_mosaic_batch("kafka")):
        alert = fastavro.schemaless_reader(io.BytesIO(record), ALERT_SCHEMA)
        expected = {name: value for name, value in alert.items() if name not in ADDED_NAMES}
        assert fastavro.schemaless_reader(io.BytesIO(record), RELEASED_ALERT_SCHEMA) == expected


class ReleasedResult(msgspec.Struct, array_like=True):
    detector: str
    status: Literal["ok", "truncated", "failed", "no_reference", "missing"]
    reason: str | None
    midpoint_mjd_tai: float
    band: str | None
    detections: bytes
    extension_counts: tuple[int, ...]


class ReleasedBatch(msgspec.Struct):
    format_version: Literal[1]
    image_id: str
    results: list[ReleasedResult]


async def test_node_of_the_previous_release_decodes_a_new_batch():
    batch = create_mosaic_batch("upgrade")
    decoded = decode_record(encode_record(batch), ReleasedBatch)
    assert [result.detections for result in decoded.results] == [
        result.detections for result in batch.results
    ]
