"""The OpenAPI description of the gateway, from which gateway.routes also takes each route's parameters."""

from collections.abc import Callable
from functools import cache
from typing import Any, get_args

import msgspec

from polaris_relay.gateway_api import alert_search, light_curves, stream
from polaris_relay.gateway_api.cutout_groups import CUTOUT_GROUP_PATH, MAX_GROUP_SIZE
from polaris_relay.gateway_api.image_selection import ProblemKind
from polaris_relay.gateway_api.instruments import INSTRUMENT_PARAMETER, MAX_PARAMETER_LENGTH
from polaris_relay.gateway_api.sky_selections import SelectionKind, UploadReply
from polaris_relay.gateway_api.socket_messages import ACTIVE_PARAMETER, Announcement
from polaris_relay.gateway_api.stream_codec import StreamSchema, define_stream_schema
from polaris_relay.model.alert_fields import MIN_SCHEMA_VERSION
from polaris_relay.model.alerts import Alert, define_alert_schema, define_packet_schema
from polaris_relay.model.api import ErrorBody
from polaris_relay.model.avro import Codec
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.protocol.gateway_messages import CUTOUT_KINDS

PENDING_HEADER = "Polaris-Includes-Pending"
SCHEMAS: dict[str, Callable[[StreamSchema], object]] = {
    "alert": lambda schema: define_alert_schema(schema.alert_version),
    "packet": lambda schema: define_packet_schema(schema.alert_version),
    "stream": define_stream_schema,
}

_Json = dict[str, Any]
_REFERENCE_TEMPLATE = "#/components/schemas/{name}"
_BODY_TYPES = (
    Alert,
    Announcement,
    light_curves.ExposureCoverage,
    light_curves.LightCurvePoint,
    stream.BatchEnvelope,
    stream.Heartbeat,
    stream.ImageListing,
    stream.StreamTicket,
    UploadReply,
    ErrorBody,
)


def _refer_to_type(body_type: type) -> _Json:
    return {"$ref": _REFERENCE_TEMPLATE.format(name=body_type.__name__)}


def _describe_json(schema: _Json) -> _Json:
    return {"application/json": {"schema": schema}}


def _describe_parameter(location: str, name: str, description: str, **schema: object) -> _Json:
    identity = {"name": name, "in": location, "required": location == "path"}
    return identity | {"description": description, "schema": {"type": "string", **schema}}


def _describe_format(*choices: str) -> _Json:
    return _describe_parameter("query", "format", "Form of the response.", enum=choices, default=choices[0])


def _describe_get(
    operation_id: str, summary: str, content: _Json, *parameters: _Json, status: str = "200", **fields: object
) -> _Json:
    responses = {status: {"description": summary, "content": content}, "default": _ERROR_RESPONSE}
    operation = {"operationId": operation_id, "summary": summary, "parameters": parameters}
    return {"get": operation | {"responses": responses, **fields}}


_ERROR_RESPONSE = {
    "description": "400 invalid, 401 token, 403 not a broker, 404 unknown, 424 upload, 429 limit, 503 retry.",
    "content": _describe_json(_refer_to_type(ErrorBody)),
}
_AVRO: _Json = {"application/avro": {}}
_ALERTS = {
    "properties": {"alerts": {"type": "array", "items": _refer_to_type(Alert)}},
    "required": ["alerts"],
}
_VERSION_PARAMETER = _describe_parameter(
    "header",
    stream.SCHEMA_VERSION_HEADER,
    f"The latest schema version that the client reads. The default is {stream.DEFAULT_STREAM_VERSION}.",
    type="integer",
    minimum=MIN_SCHEMA_VERSION,
)
_SELECTION_PARAMETERS = (
    _describe_parameter(
        "query", "filter", "SQL condition on alert fields.", maxLength=stream.MAX_FILTER_LENGTH, default=""
    ),
    *(
        _describe_parameter("query", kind, f"A digest from POST {kind.upload_path}.")
        for kind in SelectionKind
    ),
)
_EXTRAS_PARAMETER = _describe_parameter(
    "query", "extras", "Comma-separated extra fields to add to each alert, or * for all."
)
_INSTRUMENTS_PARAMETER = _describe_parameter(
    "query", INSTRUMENT_PARAMETER, "Only these instruments, as one CSV row.", maxLength=MAX_PARAMETER_LENGTH
)
_BATCH_PARAMETERS = (
    _VERSION_PARAMETER,
    *_SELECTION_PARAMETERS,
    _EXTRAS_PARAMETER,
    _describe_parameter(
        "query", stream.FOOTPRINTS_PARAMETER, "Add each detector's corners and depth.", enum=("false", "true")
    ),
    _describe_parameter("query", "codec", "Avro block codec.", enum=list(Codec), default=Codec.DEFLATE),
)
_TIME_PARAMETERS = (
    _describe_parameter("query", "since", "Earliest readout time, ISO 8601."),
    _describe_parameter("query", "until", "Exclusive latest readout time, ISO 8601."),
)
_PARTIAL_PARAMETER = _describe_parameter(
    "query", alert_search.ALLOW_PARTIAL, "Accept a result that may lack rows.", enum=("false", "true")
)
_WITHDRAWN_PARAMETER = _describe_parameter(
    "query", alert_search.INCLUDE_WITHDRAWN, "Also return withdrawn alerts.", enum=("false", "true")
)
_RESULT_CONTENT: _Json = {
    content_type.partition(";")[0]: {} for content_type in alert_search.CONTENT_TYPES.values()
}
_STREAM_PARAMETERS = (
    _describe_parameter("query", "start", "earliest, latest or an ISO 8601 readout time.", default="latest"),
    _describe_parameter("header", stream.CURSOR_HEADER, "A cursor from any gateway. Overrides start."),
    _describe_parameter("query", "cursor", f"The cursor if there is no {stream.CURSOR_HEADER} header."),
    _INSTRUMENTS_PARAMETER,
    *_BATCH_PARAMETERS,
)
_PATHS = {
    stream.STREAM_PATH: _describe_get(
        "streamBatches",
        "An unbounded stream with each batch once.",
        {"text/event-stream": {}, **_AVRO},
        _describe_format("sse", "sse-multiline", "avro"),
        _describe_parameter("query", "ticket", f"From {stream.TICKETS_PATH}, in place of the token."),
        *_STREAM_PARAMETERS,
    ),
    stream.PACKET_STREAM_PATH: _describe_get(
        "streamPackets",
        "The batch stream with every alert's cutouts, for broker tokens.",
        _AVRO,
        _describe_format("avro"),
        *_STREAM_PARAMETERS,
    ),
    **{
        standby_path: _describe_get(
            f"standBy{name}",
            f"A WebSocket with announcements of fresh batches. A cursor turns it into {path}.",
            _describe_json(_refer_to_type(Announcement)),
            _describe_format("avro"),
            _describe_parameter("query", ACTIVE_PARAMETER, "Begin with the stream.", enum=("false", "true")),
            *_STREAM_PARAMETERS,
            status="101",
        )
        for name, (path, standby_path) in zip(
            ("Batches", "Packets"), stream.STANDBY_PATHS.items(), strict=True
        )
    },
    stream.BATCH_PATH: _describe_get(
        "getBatch",
        f"The batch of one image. If it is withdrawn, {stream.WITHDRAWN_BY_HEADER} names the withdrawal.",
        _describe_json({"allOf": [_refer_to_type(stream.BatchEnvelope), _ALERTS]})
        | _AVRO
        | {"application/octet-stream": {}},
        _describe_parameter("path", "image_id", "Image ID."),
        _describe_format("json", "avro", "record"),
        *_BATCH_PARAMETERS,
    ),
    stream.IMAGES_PATH: _describe_get(
        "listImages",
        f"Images, newest first. Pending ones may be absent if the {PENDING_HEADER} header is false. "
        f"An incomplete listing has status 503, unless {alert_search.ALLOW_PARTIAL} is true.",
        _describe_json({"type": "array", "items": _refer_to_type(stream.ImageListing)}),
        *_TIME_PARAMETERS,
        _describe_parameter("query", INSTRUMENT_PARAMETER, "The name of one instrument."),
        _describe_parameter("query", "field", "Sky field."),
        _describe_parameter("query", "band", "Filter band."),
        _describe_parameter("query", "frame_type", "Frame type.", enum=list(stream.FrameType)),
        _describe_parameter(
            "query", "min_mjd", "Earliest middle of the exposure, MJD in TAI.", type="number"
        ),
        _describe_parameter("query", "max_mjd", "Exclusive latest middle of the exposure.", type="number"),
        _describe_parameter("query", "problems", "Kind of detector problem.", enum=get_args(ProblemKind)),
        _describe_parameter(
            "query",
            "limit",
            "Row count.",
            type="integer",
            minimum=1,
            maximum=stream.MAX_LISTED_IMAGES,
            default=stream.MAX_LISTED_IMAGES,
        ),
        _PARTIAL_PARAMETER,
    ),
    alert_search.ALERTS_PATH: _describe_get(
        "searchAlerts",
        "The published alerts that match, oldest first.",
        _RESULT_CONTENT,
        _describe_format(*alert_search.ResultFormat),
        *_SELECTION_PARAMETERS,
        _INSTRUMENTS_PARAMETER,
        *_TIME_PARAMETERS,
        _EXTRAS_PARAMETER,
        _PARTIAL_PARAMETER,
        _WITHDRAWN_PARAMETER,
        _describe_parameter(
            "query",
            "limit",
            "Only the newest alerts.",
            type="integer",
            minimum=0,
            maximum=alert_search.MAX_LIMIT,
        ),
    ),
    alert_search.ALERT_PATH: _describe_get(
        "getAlert",
        "A search result with one alert.",
        _RESULT_CONTENT,
        _describe_parameter("path", "alert_id", "Alert ID."),
        _describe_format(*alert_search.ResultFormat),
        _WITHDRAWN_PARAMETER,
        _EXTRAS_PARAMETER,
    ),
    alert_search.CONE_SEARCH_PATH: _describe_get(
        "searchCone",
        "IVOA Simple Cone Search 1.03. An invalid or incomplete search yields a VOTable with the error.",
        {"text/xml": {}},
        *(
            _describe_parameter("query", name, "ICRS degrees.", type="number") | {"required": True}
            for name in ("RA", "DEC", "SR")
        ),
        _describe_parameter("query", "MAXREC", "Only the newest alerts.", type="integer"),
        _PARTIAL_PARAMETER,
    ),
    light_curves.LIGHT_CURVE_PATH: _describe_get(
        "getLightCurve",
        "Each exposure of a position as a detection, a limit or not searched, oldest first.",
        _describe_json({"type": "array", "items": _refer_to_type(light_curves.LightCurvePoint)}),
        *(
            _describe_parameter("query", name, f"ICRS degrees, or {form}.") | {"required": True}
            for name, form in (("ra", "HH:MM:SS"), ("dec", "DD:MM:SS"))
        ),
        _describe_parameter(
            "query",
            "radius_arcsec",
            "The largest distance of a detection.",
            type="number",
            maximum=light_curves.MAX_RADIUS_ARCSEC,
            default=light_curves.MATCH_RADIUS_ARCSEC,
        ),
        _INSTRUMENTS_PARAMETER,
        *_TIME_PARAMETERS,
        _PARTIAL_PARAMETER,
    ),
    light_curves.COVERAGE_PATH: _describe_get(
        "listCoverage",
        "The footprints of each exposure that overlaps a region, oldest first.",
        _describe_json({"type": "array", "items": _refer_to_type(light_curves.ExposureCoverage)}),
        _describe_parameter("query", SelectionKind.REGION, "The digest of its upload.") | {"required": True},
        _INSTRUMENTS_PARAMETER,
        *_TIME_PARAMETERS,
        _PARTIAL_PARAMETER,
    ),
    stream.CUTOUT_PATH: _describe_get(
        "getCutout",
        "One cutout of an alert.",
        {"image/fits": {}, "image/png": {}},
        _describe_parameter("path", "alert_id", "Alert ID."),
        _describe_parameter("path", "kind", "Source of the pixels.", enum=CUTOUT_KINDS),
        _describe_format("fits", "png"),
    ),
    CUTOUT_GROUP_PATH: _describe_get(
        "getCutoutGroup",
        "The three FITS cutouts of each of several alerts of one detector.",
        _AVRO,
        _describe_parameter("path", "image_id", "Image ID."),
        _describe_parameter("query", "detector", "Detector name."),
        _describe_parameter(
            "query", "indexes", f"The last parts of up to {MAX_GROUP_SIZE} alert IDs, with commas."
        ),
    ),
    stream.STATUS_PATH: _describe_get(
        "getStatus",
        "The latest cursor, and the other gateways.",
        _describe_json(_refer_to_type(stream.Heartbeat)),
    ),
    stream.SCHEMA_PATH: _describe_get(
        "getSchema",
        "An Avro schema.",
        _describe_json({}),
        _describe_parameter("path", "name", "Record type.", enum=list(SCHEMAS)),
        _describe_parameter("query", "extras", "With any value, the schema of a request for extra fields."),
        _VERSION_PARAMETER,
        security=[],
    ),
    stream.OPENAPI_PATH: _describe_get("getOpenApi", "This description.", _describe_json({}), security=[]),
    stream.TICKETS_PATH: {
        "post": _describe_get(
            "createStreamTicket",
            "A short-lived ticket with which a browser opens this gateway's stream.",
            _describe_json(_refer_to_type(stream.StreamTicket)),
        )["get"]
    },
    **{
        kind.upload_path: {
            "post": _describe_get(
                f"upload{kind.title()}",
                f"Stores a {kind} for this token at this gateway, and returns its digest.",
                _describe_json(_refer_to_type(UploadReply)),
                requestBody={"required": True, "content": {"application/jsonl": {}}},
            )["get"]
        }
        for kind in SelectionKind
    },
    stream.REVOCATIONS_PATH: {
        "post": {
            "operationId": "revokeToken",
            "summary": "Takes the signed revocation of `polaris token revoke`, with the admin certificate.",
            "security": [],
            "requestBody": {"required": True, "content": {"text/plain": {}}},
            "responses": {"204": {"description": "The token is revoked."}, "default": _ERROR_RESPONSE},
        }
    },
}


def parse_count(name: str, text: str, maximum: int, minimum: int = 1) -> int:
    if not (text.isdecimal() and len(text) < 10 and minimum <= int(text) <= maximum):
        raise InvalidInputError(f"invalid {name} {text[:80]!r}: expected {minimum} to {maximum}")
    return int(text)


@cache
def get_query_schemas(path: str) -> dict[str, _Json]:
    """Return the JSON schema of each query parameter of the route `path`, by name."""
    parameters = [parameter for operation in _PATHS[path].values() for parameter in operation["parameters"]]
    return {parameter["name"]: parameter["schema"] for parameter in parameters if parameter["in"] == "query"}


@cache
def create_description() -> _Json:
    _, schemas = msgspec.json.schema_components(_BODY_TYPES, ref_template=_REFERENCE_TEMPLATE)
    return {
        "openapi": "3.1.0",
        "info": {"title": "Polaris Relay gateway", "version": "1"},
        "security": [{"token": []}],
        "paths": _PATHS,
        "components": {
            "schemas": schemas,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }
