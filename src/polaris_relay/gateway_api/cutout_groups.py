"""The cutouts of several alerts of one detector, which one request returns as an Avro container."""

import io
from collections.abc import Iterable, Sequence
from typing import Any

import fastavro

from polaris_relay.model.alerts import CUTOUT_FIELDS, SCHEMA_NAMESPACE
from polaris_relay.model.errors import InvalidInputError, ProtocolError

CUTOUT_GROUP_PATH = "/v1/images/{image_id}/cutouts"
"""Query: detector=NAME, indexes=N,N,... An index is the last part of an alert ID."""
MAX_GROUP_SIZE = 128
"""A request decodes its detector once, and returns at most 10 MB."""
_MAX_INDEX_DIGITS = 9
_SCHEMA = fastavro.parse_schema(
    {"type": "record", "name": f"{SCHEMA_NAMESPACE}.Cutouts", "fields": CUTOUT_FIELDS}
)
_NAMES = [field["name"] for field in CUTOUT_FIELDS]


def parse_indexes(text: str) -> list[int]:
    items = text.split(",", MAX_GROUP_SIZE)
    is_valid = all(item.isascii() and item.isdigit() and len(item) <= _MAX_INDEX_DIGITS for item in items)
    if not is_valid or len(items) > MAX_GROUP_SIZE:
        raise InvalidInputError(
            f"invalid indexes {text[:80]!r}: expected 1 to {MAX_GROUP_SIZE} comma-separated alert indexes"
        )
    return list(map(int, items))


def encode_cutout_group(alerts: Iterable[Sequence[bytes]]) -> bytes:
    """Each of `alerts` has its science, reference and difference cutout."""
    output = io.BytesIO()
    fastavro.writer(output, _SCHEMA, (dict(zip(_NAMES, files, strict=True)) for files in alerts))
    return output.getvalue()


def decode_cutout_group(body: bytes, expected_count: int) -> list[list[bytes]]:
    try:
        records: Iterable[Any] = fastavro.reader(io.BytesIO(body))
        alerts = [[record[name] for name in _NAMES] for record in records]
    except (EOFError, LookupError, TypeError, ValueError) as error:
        raise ProtocolError(f"undecodable cutouts: size={len(body)}: {error!r}") from error
    if len(alerts) != expected_count:
        raise ProtocolError(f"expected the cutouts of {expected_count} alerts, got {len(alerts)}")
    return alerts
