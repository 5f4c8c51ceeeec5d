"""The alert record. Its attributes are the one table from which schemas, encodings and filters derive."""

import enum
from typing import Annotated, Any, NamedTuple, get_args

import msgspec

from polaris_relay.model import extra_fields

LEGACY_SCHEMA_VERSION = 1
"""The records of release 0.3.0. In JSON, the `alerts_digest` of a batch that it committed covers these."""
SCHEMA_VERSION = 4
"""A version only appends nullable fields, so the reader of an earlier one can decode a prefix of a record."""
EXTRAS_SCHEMA_VERSION = 5
"""Appends the map `extras`. Only a request for extra fields gets it."""
MIN_SCHEMA_VERSION = 2
"""The records of releases 0.4.0 to 0.6.0. Version 3 is this one with `extras`."""
SCHEMA_VERSIONS = range(MIN_SCHEMA_VERSION, EXTRAS_SCHEMA_VERSION + 1)


def has_extras(schema_version: int) -> bool:
    return schema_version in (MIN_SCHEMA_VERSION + 1, EXTRAS_SCHEMA_VERSION)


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
    is_list: bool = False
    """Whether the string is a list of names in records. Tables and filters join them with commas."""
    name: str = ""
    """The name in Avro, JSON and filters. Like the next two attributes, it derives from Alert."""
    attribute: str = ""
    is_nullable: bool = False

    def get_table_value(self, alert: "Alert") -> Any:
        value = getattr(alert, self.attribute)
        return ",".join(value) if self.is_list and value is not None else value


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
    calibrated_flux: Annotated[
        float | None, AlertField(_FLOAT, "Signed difference flux. Null without a zero point.", "nJy", None, 4)
    ] = None
    calibrated_flux_err: Annotated[
        float | None, AlertField(_FLOAT, "Standard error of calibratedFlux.", "nJy", None, 4)
    ] = None
    reference_distance: Annotated[
        float | None, AlertField(_FLOAT, "To the nearest source of the reference.", "arcsec", ".1f", 4)
    ] = None
    reference_magnitude: Annotated[
        float | None, AlertField(_FLOAT, "Magnitude of that source.", "mag", None, 4)
    ] = None
    flags: Annotated[
        list[str] | None, AlertField(_STRING, "The names of the doubts about the alert.", None, "", 4, True)
    ] = None

    def __hash__(self) -> int:
        return hash(self.alert_id)  # `flags` is not hashable.


def _describe_field(field: msgspec.structs.FieldInfo) -> AlertField:
    value_type, description = get_args(field.type)
    assert isinstance(description, AlertField)
    is_nullable = type(None) in get_args(value_type)
    return description._replace(name=field.encode_name, attribute=field.name, is_nullable=is_nullable)


ALERT_FIELDS = tuple(map(_describe_field, msgspec.structs.fields(Alert)))


def list_fields(schema_version: int) -> list[AlertField]:
    return [field for field in ALERT_FIELDS if field.schema_version <= schema_version]


def _define_avro_field(field: AlertField) -> dict[str, Any]:
    avro_type = {"type": "array", "items": field.type.value} if field.is_list else field.type.value
    nullable = {"type": ["null", avro_type], "default": None} if field.is_nullable else {}
    return {"name": field.name, "type": avro_type, "doc": field.doc} | nullable


def define_avro_fields(schema_version: int) -> list[dict[str, Any]]:
    fields = list(map(_define_avro_field, list_fields(schema_version)))
    return fields + [extra_fields.AVRO_FIELD] * has_extras(schema_version)
