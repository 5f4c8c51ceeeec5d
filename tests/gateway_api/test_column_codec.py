import numpy as np
import pytest
import zstandard
from astropy.wcs import WCS
from msgspec.structs import replace

from polaris_relay.client.subscription.alert_batch import AlertBatch
from polaris_relay.gateway.encoding import EncodedBatch, get_avro_format
from polaris_relay.gateway.filters import compile_filter
from polaris_relay.gateway.scheduler import run_steps
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.gateway.state import ServedBatch
from polaris_relay.gateway_api.column_codec import ColumnEncoder, decode_columns
from polaris_relay.gateway_api.stream import Checkpoint
from polaris_relay.gateway_api.stream_codec import StreamDecoder, StreamSchema
from polaris_relay.model.alert_values import collect_values, get_detections
from polaris_relay.model.avro import Codec
from polaris_relay.model.errors import CorruptDataError
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch


def create_batch(alert_count, detector_count):
    """The first detector has nulls, extensions and an unusual name, and the second has no alerts."""
    batch = create_random_batch("image", alert_count, 0, detector_count)
    first, second, *others = batch.results
    detections = get_detections(first).copy()
    detections["ra"][::2] = np.nan
    extensions = {"extension_names": ("A", "B"), "extension_counts": (1, len(detections) - 1)}
    first = replace(
        first, detector="é:1", band=None, columns=(), detections=detections.tobytes(), **extensions
    )
    batch = replace(batch, results=(first, replace(second, detections=b"", columns=()), *others))
    return EncodedBatch(ServedBatch.from_batch(create_committed_batch(batch, SequenceNumber(1, 0), 1e9), 0))


def deliver_batch(batch, text, version):
    stream_format = get_avro_format(Codec.ZSTANDARD, StreamSchema(version))
    selected = run_steps(batch.select_alerts(AlertSelector(compile_filter(text))))
    payload = run_steps(stream_format.encode_batch(batch, selected, False))
    data = stream_format.preamble + payload + stream_format.encode_event(Checkpoint("", 0))
    (delivery,) = StreamDecoder().decode_events(data)
    return AlertBatch.from_delivery(delivery), len(payload)


@pytest.mark.parametrize(
    ("alert_count", "detector_count", "text"), [(200, 3, ""), (2000, 300, "snr > 20"), (18_000, 20, "")]
)
def test_columns_give_the_alerts_and_records_of_the_avro_form_in_fewer_bytes(
    alert_count, detector_count, text
):
    batch = create_batch(alert_count, detector_count)
    (rows, row_bytes), (columns, column_bytes) = (deliver_batch(batch, text, version) for version in (5, 6))
    assert columns.is_columnar and not rows.is_columnar
    assert column_bytes < row_bytes
    assert columns.to_dict() == rows.to_dict()
    assert columns.alerts == rows.alerts
    assert columns.records == rows.records
    assert columns.split_records() == rows.split_records()


def test_damaged_columns_are_refused():
    batch, _ = deliver_batch(create_batch(200, 3), "", 6)
    for data in (batch.data[:-1], batch.data[:20], batch.data + b"\0", b""):
        with pytest.raises(CorruptDataError, match="undecodable alert columns"):
            decode_columns(data, batch.image_id, batch.alert_count)
    with pytest.raises(CorruptDataError, match="digest mismatch"):
        replace(batch, alerts_digest="0" * 64).split_records()


def create_mosaic_values(ra=150.0, dec=-30.0):
    """Each of eight detectors has 250 alerts, and a tangent projection of its own."""
    values = collect_values(create_random_batch("image", 2000, 0, 8))
    wcs = WCS(naxis=2)
    wcs.wcs.ctype, wcs.wcs.crval, wcs.wcs.cdelt = (
        ["RA---TAN", "DEC--TAN"],
        [ra, dec],
        [-0.2 / 3600, 0.2 / 3600],
    )
    offsets = np.repeat(np.arange(8) * 4200.0 - 10_000, 250)
    values["ra"], values["dec"] = wcs.wcs_pix2world(values["x"] + offsets, values["y"] - offsets / 3, 0)
    return values


def check_round_trip(values, indexes):
    """Return the compressed size of each alert."""
    encoder = ColumnEncoder(values, predicts_positions=True)
    block = encoder.encode_block(indexes)
    decoded = decode_columns(encoder.header + block, "image", len(indexes))
    for name, expected in values.items():
        if isinstance(expected, np.ndarray):
            assert decoded[name].tobytes() == expected[indexes].tobytes(), name
    planes = (block[start : start + len(indexes)] for start in range(0, len(block), len(indexes)))
    return (len(encoder.header) + sum(len(zstandard.compress(plane, 1)) for plane in planes)) / len(indexes)


def test_derived_fields_and_positions_take_few_bytes():
    """Without predictions an alert takes 50 bytes, and 36 without those of the positions."""
    assert check_round_trip(create_mosaic_values(), np.arange(2000)) < 30


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(("ra", "dec"), [(150.0, -32.0), (0.0, 0.0), (10.0, 89.9)])
@pytest.mark.parametrize("damaged_count", [0, 3, 2000])
def test_predictions_restore_every_bit_pattern(ra, dec, damaged_count):
    values, rng = create_mosaic_values(ra, dec), np.random.default_rng(damaged_count)
    for name, column in values.items():
        if isinstance(column, np.ndarray) and column.dtype.kind == "f":
            values[name] = column = column.copy()
            special = np.array([np.nan, np.inf, -np.inf, 0.0, -0.0, 1e-44, -1e38], column.dtype)
            patterns = np.concatenate([np.frombuffer(rng.bytes(7 * column.itemsize), column.dtype), special])
            column[rng.choice(2000, damaged_count)] = rng.choice(patterns, damaged_count)
    for indexes in (np.arange(2000), np.arange(3, 2000, 7), np.array([1999])):
        check_round_trip(values, indexes)
