"""The Kafka export against librdkafka's mock cluster, which answers with injected error codes."""

import contextlib
import ctypes
import types
from pathlib import Path

import confluent_kafka
import pytest
from confluent_kafka import KafkaError

from polaris_relay.client.subscription import kafka_export
from polaris_relay.model.errors import PolarisError

PRODUCE, ADD_PARTITIONS_TO_TRANSACTION = 0, 24
"""Keys of the Kafka protocol's requests."""
ALERT_COUNT = 40_000


class MockCluster:
    """confluent-kafka does not expose the injection of errors, so this calls its librdkafka directly."""

    def __init__(self):
        paths = list(Path(confluent_kafka.__file__).parents[1].glob("confluent_kafka.libs/librdkafka*"))
        if not paths:
            pytest.skip("confluent-kafka was built without a bundled librdkafka")
        self.library = library = ctypes.CDLL(str(paths[0]))
        library.rd_kafka_new.restype = library.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
        library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
        self.client = ctypes.c_void_p(library.rd_kafka_new(0, None, None, 0))
        self.handle = ctypes.c_void_p(library.rd_kafka_mock_cluster_new(self.client, 1))
        self.address = library.rd_kafka_mock_cluster_bootstraps(self.handle).decode()
        for topic in (b"alerts", b"alerts.cursor", b"alerts.batches"):
            library.rd_kafka_mock_topic_create(self.handle, topic, 1, 1)

    def fail_next_request(self, request_key, code):
        self.library.rd_kafka_mock_push_request_errors(self.handle, request_key, ctypes.c_size_t(1), code)

    def close(self):
        self.library.rd_kafka_mock_cluster_destroy(self.handle)
        self.library.rd_kafka_destroy(self.client)


@pytest.fixture
def kafka():
    with contextlib.closing(MockCluster()) as cluster:
        yield cluster


def export_two_batches(kafka, failure=None, properties=None, on_first_commit=lambda: None, start_cursor=None):
    """Return the committed cursors. `failure` is injected after the first commit."""
    records = [(f"image:detector:{index}", bytes(20)) for index in range(ALERT_COUNT)]
    batches = [
        types.SimpleNamespace(
            matches=None,
            withdrawn_image_id=None,
            provenance={},
            image_id=cursor,
            late=False,
            cursor=cursor,
            get_envelope=dict,
            split_records=lambda: records,
        )
        for cursor in ("1", "2")
    ]
    cursors = []

    def record_commit(batch):
        cursors.append(batch.cursor)
        if failure and len(cursors) == 1:
            on_first_commit()
            kafka.fail_next_request(*failure)

    properties = {"bootstrap.servers": kafka.address, **(properties or {})}
    exporter = kafka_export.KafkaExporter("alerts", properties)
    exporter.export_batches(
        lambda cursor: contextlib.nullcontext(batches[int(cursor or 0) :]), record_commit, start_cursor
    )
    return cursors


@pytest.mark.slow
@pytest.mark.parametrize(
    "failure",
    [
        (ADD_PARTITIONS_TO_TRANSACTION, KafkaError.INVALID_PRODUCER_ID_MAPPING),
        (PRODUCE, KafkaError.UNKNOWN_PRODUCER_ID),
        (PRODUCE, KafkaError.INVALID_PRODUCER_EPOCH),  # The broker's reply after a transaction timeout.
    ],
)
def test_export_resumes_after_a_transaction_fails_inside_a_large_batch(kafka, failure, caplog):
    assert export_two_batches(kafka, failure) == ["1", "2"]
    assert "resuming from the committed cursor" in caplog.text


@pytest.mark.parametrize(
    ("code", "expected_name"),
    [
        (KafkaError.TOPIC_AUTHORIZATION_FAILED, "TOPIC_AUTHORIZATION_FAILED"),
        (KafkaError.MSG_SIZE_TOO_LARGE, "MSG_SIZE_TOO_LARGE"),
    ],
)
def test_permanent_error_ends_the_export_and_is_named(kafka, code, expected_name):
    with pytest.raises(PolarisError, match=expected_name):
        export_two_batches(kafka, (PRODUCE, code))


@pytest.mark.slow
def test_exporter_that_a_successor_has_fenced_ends(kafka):
    def start_successor():
        properties = {"bootstrap.servers": kafka.address, "transactional.id": "another"}
        kafka_export.KafkaExporter("alerts", properties).export_batches(
            lambda cursor: contextlib.nullcontext([]), print
        )

    with pytest.raises(PolarisError, match=r"another exporter.*FENCED"):
        export_two_batches(
            kafka, (PRODUCE, KafkaError.INVALID_PRODUCER_EPOCH), on_first_commit=start_successor
        )


def test_start_cursor_outlasts_a_failed_first_transaction_and_a_restart(kafka):
    kafka.fail_next_request(ADD_PARTITIONS_TO_TRANSACTION, KafkaError.INVALID_PRODUCER_ID_MAPPING)
    exporter = kafka_export.KafkaExporter("alerts", {"bootstrap.servers": kafka.address})
    exporter.export_batches(lambda cursor: contextlib.nullcontext([]), print, start_cursor="1")
    assert export_two_batches(kafka, start_cursor="2") == ["2"]


def test_batch_may_exceed_the_producer_queue(kafka):
    assert export_two_batches(kafka, properties={"queue.buffering.max.messages": "5000"}) == ["1", "2"]


@pytest.mark.slow
def test_unsupported_authentication_is_named(kafka):
    properties = {"security.protocol": "sasl_plaintext", "sasl.mechanism": "PLAIN"}
    with pytest.raises(PolarisError, match="SASL"):
        export_two_batches(kafka, properties=properties | {"sasl.username": "a", "sasl.password": "b"})


@pytest.mark.slow
def test_tls_to_a_plaintext_listener_is_named(kafka):
    with pytest.raises(PolarisError, match="SSL handshake"):
        export_two_batches(kafka, properties={"security.protocol": "ssl"})
