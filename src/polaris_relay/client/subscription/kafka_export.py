"""Copies the alert stream to Kafka: one Avro message per alert, keyed by alert ID.

Invariants:
- The alerts of a batch, its envelope and the cursor after it are one transaction, so a consumer with
  isolation.level=read_committed sees each alert exactly once, wherever the exporter crashes.
- The cursor is read only after `init_transactions`, which fences every earlier exporter of the topic and
  resolves its open transaction.
- Each producer first commits the cursor from which it starts, with the ID of its exporter. That fixes the
  start for every later attempt, and shows a fenced exporter whether it has a successor.
- An error ends the export only if a new producer would meet it again, or would fence another exporter.
  After any other error, the export starts again from the committed cursor.
"""

import contextlib
import logging
import secrets
import time
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

from polaris_relay.client.subscriber import Subscriber
from polaris_relay.client.subscription.alert_batch import AlertBatch
from polaris_relay.client.subscription.kafka_messages import MessageFormat, Records, encode_envelope
from polaris_relay.model.errors import PolarisError

logger = logging.getLogger(__name__)

_REQUEST_TIMEOUT_S = 10.0
_COMMIT_TIMEOUT_S = 60.0
_RETRY_DELAY_S = 1.0
_CURSOR_TOPIC_CONFIG = {"cleanup.policy": "compact", "segment.ms": "86400000"}
_DEFAULT_MAX_MESSAGE_BYTES = 1_000_000
"""librdkafka's default, which is below that of a broker."""
_MESSAGE_OVERHEAD_BYTES = 400
"""Exceeds the key and the framing of a message."""
_EXPORTER_HEADER = "exporter"
_FENCING_ERROR_CODES = {KafkaError._FENCED, KafkaError.PRODUCER_FENCED}
"""The broker reports them after a transaction timeout, and after another exporter has started."""
_SUCCESSOR_DELAY_S = 3.0
"""The time that a successor has to commit its first cursor. One that needs longer is fenced in turn."""
_PERMANENT_ERROR_CODES = {
    KafkaError._INVALID_ARG,
    KafkaError._UNSUPPORTED_FEATURE,
    KafkaError.CLUSTER_AUTHORIZATION_FAILED,
    KafkaError.GROUP_AUTHORIZATION_FAILED,
    KafkaError.INVALID_CONFIG,
    KafkaError.INVALID_RECORD,
    KafkaError.INVALID_REPLICATION_FACTOR,
    KafkaError.INVALID_REQUIRED_ACKS,
    KafkaError.INVALID_TIMESTAMP,
    KafkaError.INVALID_TRANSACTION_TIMEOUT,
    KafkaError.MSG_SIZE_TOO_LARGE,
    KafkaError.POLICY_VIOLATION,
    KafkaError.RECORD_LIST_TOO_LARGE,
    KafkaError.SASL_AUTHENTICATION_FAILED,
    KafkaError.TOPIC_AUTHORIZATION_FAILED,
    KafkaError.TOPIC_EXCEPTION,
    KafkaError.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
    KafkaError.UNSUPPORTED_COMPRESSION_TYPE,
    KafkaError.UNSUPPORTED_FOR_MESSAGE_FORMAT,
    KafkaError.UNSUPPORTED_SASL_MECHANISM,
    KafkaError.UNSUPPORTED_VERSION,
}


def _is_handshake_error(error: KafkaError) -> bool:
    """librdkafka gives a TLS handshake with a plaintext listener the code of any broken connection."""
    return error.code() in (KafkaError._AUTHENTICATION, KafkaError._SSL) or "SSL handshake" in error.str()


class _CursorRecord(NamedTuple):
    cursor: str | None = None
    offset: int | None = None
    instance_id: bytes | None = None
    """Of the exporter that wrote the record. Release 0.4.0 wrote none."""


class KafkaExporter:
    """Writes alerts to `topic`, envelopes to `topic`.batches, and cursors to the compacted `topic`.cursor."""

    def __init__(
        self, topic: str, properties: Mapping[str, str], message_format: MessageFormat | None = None
    ) -> None:
        """`properties` go to librdkafka."""
        self._topic = topic
        self._cursor_topic = f"{topic}.cursor"
        self._batch_topic = f"{topic}.batches"
        self._exporter_id = f"polaris-export-{topic}"
        self._properties: dict[str, Any] = {"log_level": 2, **properties}
        self._format = message_format or MessageFormat()
        self._has_connected = False
        self._instance_id = secrets.token_hex(8).encode()

    def export_batches(
        self,
        open_subscriber: Callable[[str | None], Subscriber],
        on_commit: Callable[[AlertBatch], None],
        start_cursor: str | None = None,
    ) -> None:
        """Export the batches of `open_subscriber(cursor)` until that stream ends.

        `start_cursor` applies if the topic has no cursor. Raises PolarisError for a permanent Kafka error,
        such as a missing permission.
        """
        record, is_fenced = _CursorRecord(), False
        while True:
            try:
                if is_fenced:
                    self._check_for_successor(record)
                    is_fenced = False
                producer = self._open_producer()
                record = self._read_cursor()
                cursor = record.cursor or start_cursor
                producer.begin_transaction()
                self._commit_with_cursor(producer, cursor or "")
                with open_subscriber(cursor) as subscriber:
                    for batch, records in self._format.read_batches(subscriber):
                        self._commit_batch(producer, batch, records)
                        on_commit(batch)
                return
            except KafkaException as exception:
                error: KafkaError = exception.args[0]
                # Once the settings have worked, a failed handshake means that the broker is shutting down.
                is_misconfigured = _is_handshake_error(error) and not self._has_connected
                if error.code() in _PERMANENT_ERROR_CODES or is_misconfigured:
                    raise PolarisError(f"Kafka: {error.str()} ({error.name()})") from exception
                logger.warning("Kafka: %s; resuming from the committed cursor", error.str())
                is_fenced = is_fenced or error.code() in _FENCING_ERROR_CODES
                time.sleep(_SUCCESSOR_DELAY_S if is_fenced else _RETRY_DELAY_S)

    def _check_for_successor(self, start_record: _CursorRecord) -> None:
        record = self._read_cursor()
        if record != start_record and record.instance_id != self._instance_id:
            raise PolarisError(f"Kafka: another exporter has taken over topic {self._topic} (_FENCED)")

    def _create_topics(self) -> None:
        connection_errors: list[KafkaError] = []
        properties: dict[str, Any] = self._properties | {"error_cb": connection_errors.append}
        admin = AdminClient(properties)
        try:
            existing_topics = set(admin.list_topics(timeout=_REQUEST_TIMEOUT_S).topics)
        except KafkaException as exception:
            # The request reports only that no broker answered. The callback has the cause.
            admin.poll(0)
            causes = [error for error in connection_errors if error.code() != KafkaError._ALL_BROKERS_DOWN]
            raise KafkaException(causes[-1] if causes else exception.args[0]) from exception
        self._has_connected = True
        # A broker that creates topics on demand needs no CreateTopics for one that an upgrade adds.
        if admin.list_topics(self._batch_topic, _REQUEST_TIMEOUT_S).topics[self._batch_topic].error is None:
            existing_topics.add(self._batch_topic)
        cursor_topic = NewTopic(self._cursor_topic, 1, config=_CURSOR_TOPIC_CONFIG)
        for topic in (NewTopic(self._topic), NewTopic(self._batch_topic), cursor_topic):
            if topic.topic not in existing_topics:
                admin.create_topics([topic], request_timeout=_REQUEST_TIMEOUT_S)[topic.topic].result()

    def _open_producer(self) -> Producer:
        self._create_topics()
        defaults = {"transactional.id": self._exporter_id, "compression.type": "lz4"}
        producer = Producer(defaults | {"queue.buffering.max.messages": 0} | self._properties)
        producer.init_transactions(_REQUEST_TIMEOUT_S)
        return producer

    def _read_cursor(self) -> _CursorRecord:
        """Return the last committed record, or an empty one if there is none."""
        overrides = {
            "group.id": self._exporter_id,
            "isolation.level": "read_committed",
            "enable.auto.commit": False,
            "enable.partition.eof": True,
            "fetch.wait.max.ms": 10,
        }
        last_message = None
        with contextlib.closing(Consumer(self._properties | overrides)) as consumer:
            partition = TopicPartition(self._cursor_topic, 0, OFFSET_BEGINNING)
            consumer.assign([partition])
            while True:
                message = consumer.poll(_REQUEST_TIMEOUT_S)
                if message is None:
                    raise KafkaException(KafkaError(KafkaError._TIMED_OUT))
                if (error := message.error()) is None:
                    last_message = message
                elif error.code() == KafkaError._PARTITION_EOF:
                    break
                else:
                    raise KafkaException(error)
            if last_message is None and consumer.get_watermark_offsets(partition, _REQUEST_TIMEOUT_S)[0] > 0:
                raise PolarisError(
                    f"retention deleted the cursor from topic {self._cursor_topic}, which needs "
                    "cleanup.policy=compact; delete that topic to export again from --start"
                )
        if last_message is None:
            return _CursorRecord()
        headers: dict[str, Any] = dict(last_message.headers() or ())
        cursor = (last_message.value() or b"").decode(errors="replace")
        return _CursorRecord(cursor or None, last_message.offset(), headers.get(_EXPORTER_HEADER))

    def _commit_batch(self, producer: Producer, batch: AlertBatch, records: Records) -> None:
        headers = self._format.create_headers(batch)
        producer.begin_transaction()
        for alert_id, record in records:
            value = self._format.encode_value(record)
            alert_headers = self._format.add_matches(headers, batch, alert_id)
            _produce_message(producer, self._topic, value, alert_id, headers=alert_headers)
        # Each alert has its matches in a header. Together they could exceed the size limit of a message.
        envelope = {name: value for name, value in batch.get_envelope().items() if name != "matches"}
        max_bytes = int(self._properties.get("message.max.bytes", _DEFAULT_MAX_MESSAGE_BYTES))
        for message in encode_envelope(envelope, max_bytes - _MESSAGE_OVERHEAD_BYTES):
            _produce_message(producer, self._batch_topic, message, batch.image_id)
        self._commit_with_cursor(producer, batch.cursor)

    def _commit_with_cursor(self, producer: Producer, cursor: str) -> None:
        headers = {_EXPORTER_HEADER: self._instance_id}
        _produce_message(
            producer, self._cursor_topic, cursor.encode(), "cursor", partition=0, headers=headers
        )
        producer.commit_transaction(_COMMIT_TIMEOUT_S)


def _produce_message(producer: Producer, topic: str, value: bytes, key: str, **options: Any) -> None:
    """Add a message to the open transaction. If that has already failed, raise the error that failed it."""
    while True:
        try:
            producer.produce(topic, value, key.encode(), **options)
            return
        except BufferError:
            producer.poll(_RETRY_DELAY_S)
        except KafkaException as exception:
            if exception.args[0].code() in (KafkaError._STATE, KafkaError._FATAL):
                # In a failed transaction, every transactional call raises the cause and changes nothing.
                producer.begin_transaction()
            raise
