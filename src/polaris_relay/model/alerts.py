"""Alert IDs, the Avro schemas of alerts, and the decoding of their records. Subscribers need no numpy.

A record takes at most 98 bytes plus the image ID, band, extension, flags and twice the detector name.
"""

import io
from typing import Any

import fastavro
import msgspec

from polaris_relay.model.alert_fields import (
    ALERT_FIELDS,
    SCHEMA_VERSION,
    SCHEMA_VERSIONS,
    define_avro_fields,
    has_extras,
    list_fields,
)
from polaris_relay.model.alert_fields import Alert as Alert
from polaris_relay.model.avro import encode_long
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.model.extra_fields import AVRO_FIELD, ExtraValues

SCHEMA_NAMESPACE = "polaris.v1"
"""Only a change that Avro's schema resolution cannot bridge gets a new namespace."""

CUTOUT_FIELDS: list[dict[str, Any]] = [
    {"name": name, "type": ["null", "bytes"], "doc": "A FITS file."}
    for name in ("cutoutScience", "cutoutTemplate", "cutoutDifference")
]


def define_alert_schema(schema_version: int) -> dict[str, Any]:
    fields = define_avro_fields(schema_version)
    return {"type": "record", "name": f"{SCHEMA_NAMESPACE}.Alert", "fields": fields}


def define_packet_schema(schema_version: int) -> dict[str, Any]:
    fields = define_avro_fields(schema_version) + CUTOUT_FIELDS
    return {"type": "record", "name": f"{SCHEMA_NAMESPACE}.Packet", "fields": fields}


ALERT_SCHEMA = define_alert_schema(SCHEMA_VERSION)
_PARSED_SCHEMAS = {
    version: fastavro.parse_schema(define_alert_schema(version)) for version in SCHEMA_VERSIONS
}
_EXTRAS_SCHEMA = fastavro.parse_schema({"type": "record", "name": "Extras", "fields": [AVRO_FIELD]})
_ARRAY_SCHEMAS = {
    version: fastavro.parse_schema({"type": "array", "items": define_alert_schema(version)})
    for version in SCHEMA_VERSIONS
}


class Packet(Alert, frozen=True, rename="camel", gc=False):
    """An alert with its FITS cutouts. They are None when the files cannot yield a cutout."""

    cutout_science: bytes | None = None
    cutout_template: bytes | None = None
    cutout_difference: bytes | None = None


class ExtendedAlert(Alert, frozen=True, rename="camel", gc=False):
    """An alert of a subscriber that asks for extra fields."""

    extras: ExtraValues = msgspec.field(default_factory=dict)


class ExtendedPacket(Packet, frozen=True, rename="camel", gc=False):
    extras: ExtraValues = msgspec.field(default_factory=dict)


def format_alert_id(image_id: str, detector: str, index: int) -> str:
    return f"{image_id}:{detector}:{index}"


def parse_alert_id(alert_id: str) -> tuple[str, str, int]:
    """Return the image ID, detector and index. A detector name may contain ':'; an image ID cannot."""
    image_id, _, remainder = alert_id.partition(":")
    detector, separator, index = remainder.rpartition(":")
    if not (separator and index.isascii() and index.isdigit() and len(index) < 10):
        raise InvalidInputError(f"invalid alert ID {alert_id[:350]!r}: expected IMAGE_ID:DETECTOR:INDEX")
    return image_id, detector, int(index)


def decode_alerts(records: bytes, alert_count: int, schema_version: int = SCHEMA_VERSION) -> list[Alert]:
    """Decode `alert_count` concatenated Avro records."""
    array = io.BytesIO(encode_long(alert_count) + records + encode_long(0))
    alerts: list[Alert] = msgspec.convert(
        fastavro.schemaless_reader(array, _ARRAY_SCHEMAS[schema_version], None),
        list[ExtendedAlert] if has_extras(schema_version) else list[Alert],
    )
    return alerts


def split_records(records: bytes, alert_count: int, schema_version: int) -> list[tuple[str, bytes]]:
    """Return the alert ID and the record of each of `records`, in the latest schema."""
    source, pairs = io.BytesIO(records), []
    # The map `extras` follows the fields that an earlier version lacks, each of which is one null byte.
    nulls = encode_long(0) * (len(ALERT_FIELDS) - len(list_fields(schema_version)))
    fields_schema = _PARSED_SCHEMAS[schema_version - has_extras(schema_version)]
    for _ in range(alert_count):
        start = source.tell()
        fields = fastavro.schemaless_reader(source, fields_schema, None)
        assert isinstance(fields, dict)
        middle = source.tell()
        if has_extras(schema_version):
            fastavro.schemaless_reader(source, _EXTRAS_SCHEMA, None)
        pairs.append((fields["alertId"], records[start:middle] + nulls + records[middle : source.tell()]))
    return pairs
