"""Every batch that can be committed reaches its subscribers, in steps that do not silence the worker."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from polaris_relay.gateway import encoding, extras
from polaris_relay.gateway.filters import compile_filter
from polaris_relay.gateway.scheduler import run_steps
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.gateway.state import ServedBatch
from polaris_relay.gateway_api.stream import Checkpoint
from polaris_relay.gateway_api.stream_codec import StreamDecoder, StreamSchema
from polaris_relay.model.alert_values import encode_alerts, list_alerts
from polaris_relay.model.avro import Codec
from polaris_relay.model.batch import Column
from polaris_relay.model.sequence import SequenceNumber
from polaris_relay.testbed.gateway_batches import create_committed_batch, create_random_batch

ALL_EXTRAS = AlertSelector(compile_filter(""), extra_names=("*",))


def create_encoded_batch(alert_count, flag_count=0):
    batch = create_random_batch("crowded", alert_count, 1, detector_count=10)
    flags = np.ones(alert_count // 10, bool).tobytes()
    columns = tuple(Column(f"extras.f{index:039}", "|i1", flags) for index in range(flag_count))
    batch = replace(batch, results=tuple(replace(result, columns=columns) for result in batch.results))
    committed = create_committed_batch(batch, SequenceNumber(1, 0), 1e9)
    return encoding.EncodedBatch(ServedBatch.from_batch(committed, None))


def deliver_batch(batch, selector, has_extras):
    avro_format = encoding.get_avro_format(Codec.ZSTANDARD, StreamSchema(has_extras=has_extras))
    payload = run_steps(
        avro_format.encode_batch(batch, run_steps(selector.select_alerts(batch.columns)), False)
    )
    data = avro_format.preamble + payload + avro_format.encode_event(Checkpoint("", 0))
    (delivery,) = StreamDecoder().decode_events(data)
    return delivery


@pytest.mark.slow
def test_client_decodes_a_batch_of_more_than_512_mib():
    delivery = deliver_batch(create_encoded_batch(50_000, flag_count=256), ALL_EXTRAS, has_extras=True)
    assert len(delivery.data) > 512 * 1024**2
    assert (delivery.envelope.alert_count, delivery.envelope.detector_problems) == (50_000, [])


def test_extra_fields_beyond_the_limit_of_a_response_are_omitted_with_a_warning(monkeypatch):
    monkeypatch.setattr(extras, "MAX_EXTRAS_BYTES", 100 * 43 * 2)
    selected = run_steps(create_encoded_batch(100, flag_count=5).select_alerts(ALL_EXTRAS))
    assert (len(selected.indexes), len(selected.extras)) == (100, 2)
    assert selected.warnings[0].startswith(f"3 extra fields from f{2:039} on are omitted")


def test_crowded_batch_is_encoded_in_bounded_steps(monkeypatch):
    def record_size(encode):
        return lambda values, *arguments, **options: (
            sizes.append(len(values["x"])) or encode(values, *arguments, **options)
        )

    batch, selector, sizes = create_encoded_batch(60_000), AlertSelector(compile_filter("")), []
    for name in ("encode_records", "create_alerts"):
        monkeypatch.setattr(encoding, name, record_size(getattr(encoding, name)))
    selected = run_steps(selector.select_alerts(batch.columns))
    for _ in batch.encode_json(selected, False):
        assert sum(sizes) <= 20_000
        sizes.clear()
    alerts = msgspec.json.decode(run_steps(batch.encode_json(selected, False)))["alerts"]
    assert alerts == msgspec.to_builtins(list_alerts(batch.batch))
    assert deliver_batch(batch, selector, has_extras=False).data == b"".join(encode_alerts(batch.batch))
