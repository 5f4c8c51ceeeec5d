"""The alert record. Its attributes are the one table from which schemas, encodings and filters derive."""

import enum
from typing import Annotated, Any, NamedTuple, get_args

import msgspec

from polaris_relay.model import extra_fields

LEGACY_SCHEMA_VERSION = 1
"""The records of release 0.3.0. In JSON, the `alerts_digest` of a batch that it committed covers these."""
SCHEMA_VERSION = 2
"""A version only appends nullable fields, so the reader of an earlier one can decode a prefix of a record."""
EXTRAS_SCHEMA_VERSION = 3
"""Appends the map `extras`. Only a request for extra fields gets it."""
SCHEMA_VERSIONS = (SCHEMA_VERSION, EXTRAS_SCHEMA_VERSION)


class FieldType(enum.StrEnum):
    """The values are the names of the Avro types."""

    STRING = "string"
    FLOAT = "float"
    DOUBLE = "double"
    BOOLEAN = "boolean"


DTYPES = {FieldType.STRING: "U", FieldType.FLOAT: "<f4", FieldType.DOUBLE: "<f8", FieldType.BOOLEAN: "?"}
"""The numpy type of each field type. Except for strings, it has the byte layout of the Avro type."""


class AlertField(NamedTuple):
    type: FieldType
    doc: str
    unit: str | None = None
    table_format: str | None = None
    """The format specification in the table of `polaris subscribe`. None omits the field there."""
    schema_version: int = LEGACY_SCHEMA_VERSION
    """The first version that has the field."""
    name: str = ""
    """The name in Avro, JSON and filters. Like the next two attributes, it derives from Alert."""
    attribute: str = ""
    is_nullable: bool = False


_STRING, _FLOAT, _DOUBLE, _BOOLEAN = FieldType
_POSITION_DOC = "ICRS degrees. Null without a celestial WCS."


class Alert(msgspec.Struct, frozen=True, rename="camel", gc=False):
    """One detection. The JSON and Avro field names are the camel-case forms of these attributes."""

    alert_id: Annotated[str, AlertField(_STRING, "IMAGE_ID:DETECTOR:INDEX", None, "")]
    detector: Annotated[str, AlertField(_STRING, "The name of the detector file.")]
    x: Annotated[float, AlertField(_FLOAT, "Zero-based pixel column.", "pix", ".1f")]
    y: Annotated[float, AlertField(_FLOAT, "Zero-based pixel row.", "pix", ".1f")]
    ra: Annotated[float | None, AlertField(_DOUBLE, _POSITION_DOC, "deg", ".6f")]
    dec: Annotated[float | None, AlertField(_DOUBLE, _POSITION_DOC, "deg", "+.6f")]
    midpoint_mjd_tai: Annotated[float, AlertField(_DOUBLE, "Middle of the exposure.", "d")]
    band: Annotated[str | None, AlertField(_STRING, "The photometric band.", None, "")]
    psf_flux: Annotated[float, AlertField(_FLOAT, "Signed difference flux in counts.", None, "+.5g")]
    psf_flux_err: Annotated[float, AlertField(_FLOAT, "Standard error of psfFlux.")]
    snr: Annotated[float, AlertField(_FLOAT, "Absolute signal-to-noise ratio.", None, ".1f")]
    is_negative: Annotated[bool, AlertField(_BOOLEAN, "The source is fainter than in the reference.")]
    extension: Annotated[
        str | None, AlertField(_STRING, "The image extension of a mosaic file, or null.", None, "", 2)
    ] = None
    magnitude: Annotated[
        float | None, AlertField(_FLOAT, "Magnitude of psfFlux. Null without a zero point.", "mag", ".2f", 2)
    ] = None
    magnitude_err: Annotated[
        float | None, AlertField(_FLOAT, "Standard error of magnitude.", "mag", None, 2)
    ] = None
    reliability: Annotated[
        float | None, AlertField(_FLOAT, "From 0 (artifact) to 1 (point source), or null.", None, ".2f", 2)
    ] = None


def _describe_field(field: msgspec.structs.FieldInfo) -> AlertField:
    value_type, description = get_args(field.type)
    assert isinstance(description, AlertField)
    is_nullable = type(None) in get_args(value_type)
    return description._replace(name=field.encode_name, attribute=field.name, is_nullable=is_nullable)


ALERT_FIELDS = tuple(map(_describe_field, msgspec.structs.fields(Alert)))


def list_fields(schema_version: int) -> list[AlertField]:
    return [field for field in ALERT_FIELDS if field.schema_version <= schema_version]


def define_avro_fields(schema_version: int) -> list[dict[str, Any]]:
    return [
        {"name": field.name, "type": field.type.value, "doc": field.doc}
        | ({"type": ["null", field.type.value], "default": None} if field.is_nullable else {})
        for field in list_fields(schema_version)
    ] + [extra_fields.AVRO_FIELD] * (schema_version >= EXTRAS_SCHEMA_VERSION)
