"""The forms in which the Kafka export writes an alert: with or without cutouts, and how it is framed."""

import io
from collections.abc import Iterable, Iterator
from typing import Any

import fastavro
import msgspec

from polaris_relay.client.subscriber import Subscriber
from polaris_relay.client.subscription.alert_batch import AlertBatch
from polaris_relay.model.alert_fields import EXTRAS_SCHEMA_VERSION, SCHEMA_VERSION
from polaris_relay.model.alerts import Packet, define_alert_schema, define_packet_schema
from polaris_relay.model.avro import SYNC_MARKER, encode_long
from polaris_relay.model.errors import InvalidInputError

Records = Iterable[tuple[str, bytes]]
"""The ID and the Avro record of each alert."""
_DIVISIBLE_FIELDS = ("detector_problems", "footprints")
"""The fields of an envelope that grow with the number of image extensions."""


def _encode_packet(packet: Packet, parsed_schema: Any) -> tuple[str, bytes]:
    output = io.BytesIO()
    fields = msgspec.to_builtins(packet, builtin_types=[bytes])
    fastavro.schemaless_writer(output, parsed_schema, fields)
    return packet.alert_id, output.getvalue()


def encode_envelope(envelope: dict[str, Any], max_bytes: int) -> list[bytes]:
    """Return one JSON message, or numbered parts of up to `max_bytes` that divide _DIVISIBLE_FIELDS."""
    if len(message := msgspec.json.encode(envelope)) <= max_bytes:
        return [message]
    items = [(name, item) for name in _DIVISIBLE_FIELDS for item in envelope.get(name) or ()]
    names = [name for name in _DIVISIBLE_FIELDS if envelope.get(name) is not None]
    largest_numbers = {"part_index": len(items), "part_count": len(items)}
    capacity_bytes = max_bytes - len(
        msgspec.json.encode(envelope | dict.fromkeys(names, ()) | largest_numbers)
    )
    parts: list[dict[str, list[object]]] = [{name: [] for name in names}]
    free_bytes = capacity_bytes
    for name, item in items:
        if (item_bytes := len(msgspec.json.encode(item)) + len(",")) > free_bytes:
            parts.append({name: [] for name in names})
            free_bytes = capacity_bytes
        parts[-1][name].append(item)
        free_bytes -= item_bytes
    return [
        msgspec.json.encode(envelope | part | {"part_index": index, "part_count": len(parts)})
        for index, part in enumerate(parts)
    ]


def _encode_container_header(schema: dict[str, Any]) -> bytes:
    output = io.BytesIO()
    fastavro.writer(output, schema, [], sync_marker=SYNC_MARKER)
    return output.getvalue()


class MessageFormat:
    def __init__(
        self,
        schema_id: int | None = None,
        *,
        has_cutouts: bool = False,
        is_self_describing: bool = False,
        has_extras: bool = False,
    ) -> None:
        """`schema_id` selects the Schema Registry's framing, and `is_self_describing` an Avro container."""
        if schema_id is not None and is_self_describing:
            raise InvalidInputError("a self-describing message contains its schema, so it has no schema ID")
        define_schema = define_packet_schema if has_cutouts else define_alert_schema
        schema = define_schema(EXTRAS_SCHEMA_VERSION if has_extras else SCHEMA_VERSION)
        self._parsed_schema = fastavro.parse_schema(schema)
        self._has_cutouts = has_cutouts
        self._is_self_describing = is_self_describing
        self._prefix = b"" if schema_id is None else b"\x00" + schema_id.to_bytes(4, "big")
        self._headers = {"schema": schema["name"]}
        if is_self_describing:
            self._prefix = _encode_container_header(schema) + encode_long(1)
            self._headers["_format"] = "avro"  # hop-client selects its decoder by this header.

    def read_batches(self, subscriber: Subscriber) -> Iterator[tuple[AlertBatch, Records]]:
        if self._has_cutouts:
            for batch, packets in subscriber.stream_packet_batches():
                yield batch, (_encode_packet(packet, self._parsed_schema) for packet in packets)
        else:
            for batch in subscriber:
                yield batch, batch.split_records()

    def create_headers(self, batch: AlertBatch) -> dict[str, str]:
        late = "true" if batch.late else "false"
        headers = self._headers | {"image_id": batch.image_id, "late": late} | batch.provenance
        return headers | (
            {"withdrawn_image_id": batch.withdrawn_image_id} if batch.withdrawn_image_id else {}
        )

    def add_matches(self, headers: dict[str, str], batch: AlertBatch, alert_id: str) -> dict[str, str]:
        """Return `headers`, with the alert's matches as JSON if there is a watch list."""
        if batch.matches is None:
            return headers
        return headers | {"matches": msgspec.json.encode(batch.matches_by_alert.get(alert_id, [])).decode()}

    def encode_value(self, record: bytes) -> bytes:
        if self._is_self_describing:
            return b"".join((self._prefix, encode_long(len(record)), record, SYNC_MARKER))
        return self._prefix + record
