import contextlib
import io

import fastavro
import msgspec
import numpy as np
import pytest
from blake3 import blake3
from hypothesis import given, settings
from hypothesis import strategies as st

from polaris_relay.gateway_api.stream import (
    BatchDelivery,
    BatchEnvelope,
    Checkpoint,
    DetectorProblem,
    Heartbeat,
    StreamFailure,
)
from polaris_relay.gateway_api.stream_codec import (
    StreamDecoder,
    encode_event,
    encode_header,
    encode_packet,
)
from polaris_relay.model.alert_values import encode_alerts, list_alerts, pack_column
from polaris_relay.model.alerts import ALERT_SCHEMA, decode_alerts, parse_alert_id
from polaris_relay.model.avro import Codec
from polaris_relay.model.batch import DETECTION_FIELDS, Batch, Column, DetectorResult, DetectorStatus
from polaris_relay.model.errors import CorruptDataError, ProtocolError
from tests.gateway_api.blocks import encode_batch


def create_batch(image_id="image", detector="D1", band="r", alert_count=3, flag_step=3):
    detections = np.zeros(alert_count, DETECTION_FIELDS)
    for seed, (name, _) in enumerate(DETECTION_FIELDS):
        detections[name] = np.random.default_rng(seed).normal(size=alert_count)
    detections["ra"][1::4] = detections["dec"][1::4] = np.nan
    columns = tuple(
        pack_column(name, detections["ra"]) for name in ("magnitude", "magnitudeErr", "reliability")
    )
    new_names = ("calibratedFlux", "calibratedFluxErr", "referenceDistance", "referenceMagnitude")
    columns += tuple(pack_column(name, detections["dec"]) for name in new_names)
    columns += (Column("flags", "<u2", (np.arange(alert_count, dtype="<u2") // 2 * flag_step).tobytes()),)
    result = DetectorResult(
        detector, DetectorStatus.OK, None, 61000.5, band, detections.tobytes(), (), ("e" * 20,), columns
    )
    return Batch(image_id=image_id, results=(DetectorResult("", DetectorStatus.MISSING), result))


RECORDS = b"".join(encode_alerts(create_batch()))
ENVELOPE = BatchEnvelope(
    "image", "00", "t0", "t1", False, "main", 3, 3, blake3(RECORDS).hexdigest(), [], None
)
HEARTBEAT = Heartbeat("c0", 1, "gateway", True, ["https://other"], [])
FAILURE = StreamFailure(401, "revoked")
EVENTS = [HEARTBEAT, BatchDelivery(ENVELOPE, RECORDS, "c1", 0), FAILURE]


def encode_stream(codec=Codec.ZSTANDARD, records=RECORDS):
    batch = encode_batch(ENVELOPE, records, codec) + encode_event(Checkpoint("c1", 0), codec)
    return encode_header(codec) + encode_event(HEARTBEAT, codec) + batch + encode_event(FAILURE, codec)


@settings(deadline=None, max_examples=50)
@given(
    st.integers(1, 128), st.text(max_size=70) | st.just("a:%d/"), st.none() | st.text(), st.integers(0, 120)
)
def test_encoded_alerts_equal_those_of_fastavro(id_length, detector, band, alert_count):
    batch, expected = create_batch("i" * id_length, detector, band, alert_count), io.BytesIO()
    for index, alert in enumerate(list_alerts(batch)):
        fastavro.schemaless_writer(expected, ALERT_SCHEMA, msgspec.to_builtins(alert))
        assert parse_alert_id(alert.alert_id) == (batch.image_id, detector, index)
    assert b"".join(encode_alerts(batch)) == expected.getvalue()
    assert decode_alerts(expected.getvalue(), alert_count) == list_alerts(batch)


def test_unflagged_alert_with_the_longest_documented_names_fits_in_222_bytes():
    assert max(map(len, encode_alerts(create_batch("i" * 48, "d" * 20, "b" * 16, 40_000, 0)))) <= 222


@pytest.mark.parametrize("part_size", [1, 7, 100_000])
def test_decoder_yields_the_same_events_however_the_bytes_are_split(part_size):
    decoder, data = StreamDecoder(), encode_stream()
    parts = [data[offset : offset + part_size] for offset in range(0, len(data), part_size)]
    assert [event for part in parts for event in decoder.decode_events(part)] == EVENTS


def test_fastavro_reads_batches_and_packets_unaided():
    packet = encode_packet(encode_alerts(create_batch())[0], [b"science", None, b"difference"], Codec.DEFLATE)
    records = list(fastavro.reader(io.BytesIO(encode_stream(Codec.DEFLATE) + packet)))
    alerts = msgspec.to_builtins(list_alerts(create_batch()))
    assert records[1]["alerts"] == alerts
    assert records[-1] == alerts[0] | {
        "cutoutScience": b"science",
        "cutoutTemplate": None,
        "cutoutDifference": b"difference",
    }


def test_alerts_that_differ_from_their_digest_are_rejected():
    with pytest.raises(CorruptDataError, match="alerts digest mismatch"):
        StreamDecoder().decode_events(encode_stream(records=RECORDS.replace(b"D1", b"D2")))


@settings(deadline=None, max_examples=300)
@given(st.integers(len(encode_header(Codec.ZSTANDARD)), len(encode_stream()) - 1), st.integers(1, 255))
def test_damaged_stream_never_yields_a_wrong_event(offset, mask):
    data = bytearray(encode_stream())
    data[offset] ^= mask
    with contextlib.suppress(CorruptDataError, ProtocolError):
        events = StreamDecoder().decode_events(bytes(data))
        assert events == EVENTS[: len(events)]


def test_each_batch_has_its_own_problems_whatever_preceded_it():
    first, second = (DetectorProblem(name, DetectorStatus.OK, "warning") for name in ("D1", "D2"))
    decoder = StreamDecoder()
    decoder.decode_events(encode_header(Codec.ZSTANDARD))
    for problems in ([first], [first], [first, second], [first], [], [second]):
        data = encode_batch(
            msgspec.structs.replace(ENVELOPE, detector_problems=problems), RECORDS, Codec.ZSTANDARD
        )
        (delivery,) = decoder.decode_events(data + encode_event(Checkpoint("c", 0), Codec.ZSTANDARD))
        assert delivery.envelope.detector_problems == problems
        delivery.envelope.detector_problems.clear()
