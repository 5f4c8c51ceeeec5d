"""Extra fields: the typed columns that a pipeline plug-in adds to its alerts. See docs/extra-fields.md.

Invariant: only a request that asks for them gets them, in a map at the end of each alert. The schema is
therefore the same for every pipeline, and no other response changes.
"""

import enum
import re
from collections.abc import Mapping

from polaris_relay.model.errors import InvalidInputError

MAX_FIELD_COUNT = 256
MAX_TEXT_BYTES = 64
MAX_DETECTOR_BYTES = 16 * 1024**2
"""The extra fields of all alerts of one detector."""
PREFIX = "extras."
"""Precedes the name of an extra field in filters, tables and `Column.name`."""
ALL_FIELDS = "*"
NAME_PATTERN = "[A-Za-z][A-Za-z0-9_]{0,39}"


class ExtraType(enum.StrEnum):
    """The values are the names of the Avro types, in the order of their union."""

    BOOLEAN = "boolean"
    LONG = "long"
    FLOAT = "float"
    DOUBLE = "double"
    STRING = "string"


AVRO_FIELD = {
    "name": "extras",
    "type": {"type": "map", "values": ["null", *(extra_type.value for extra_type in ExtraType)]},
    "default": {},
    "doc": "The requested extra fields of the pipeline.",
}
ExtraValues = dict[str, bool | int | float | str | None]


def parse_field_names(text: str) -> tuple[str, ...]:
    """Return the distinct lowercase names in the comma-separated `text`, or only ALL_FIELDS."""
    if text.strip() == ALL_FIELDS:
        return (ALL_FIELDS,)
    names = [name.strip().lower().removeprefix(PREFIX) for name in text.split(",", MAX_FIELD_COUNT)]
    if not all(re.fullmatch(NAME_PATTERN, name) for name in names):
        raise InvalidInputError(
            f"invalid extras {text[:80]!r}: expected {ALL_FIELDS}, or 1 to {MAX_FIELD_COUNT} names and commas"
        )
    return tuple(dict.fromkeys(names))


def convert_to_json(extras: ExtraValues) -> ExtraValues:
    """Return `extras` with text for each integer that a double may round (RFC 7493, section 2.2)."""
    return {
        name: str(value) if isinstance(value, int) and abs(value) >= 2**53 else value
        for name, value in extras.items()
    }


def parse_declaration(types_by_name: Mapping[str, str]) -> dict[str, ExtraType]:
    if len({name.lower() for name in types_by_name}) != len(types_by_name):
        raise InvalidInputError("the names of extra fields must differ by more than their case")
    if len(types_by_name) > MAX_FIELD_COUNT:
        raise InvalidInputError(f"a pipeline has at most {MAX_FIELD_COUNT} extra fields")
    for name, type_name in types_by_name.items():
        if not re.fullmatch(NAME_PATTERN, name) or type_name not in list(ExtraType):
            raise InvalidInputError(
                f"invalid extra field {name}={type_name!r}: expected a name like {NAME_PATTERN}, "
                f"and one of the types {', '.join(ExtraType)}"
            )
    return {name: ExtraType(type_name) for name, type_name in types_by_name.items()}
