"""The subscriber HTTP API of a stream worker."""

import asyncio
import contextlib
import os
import time
from collections.abc import Collection
from functools import partial
from typing import NamedTuple

from aiohttp import web

from polaris_relay.gateway.backend import GatewayBackend
from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.browser_access import allow_cross_origin_requests
from polaris_relay.gateway.cursor_lookups import resolve_cursor
from polaris_relay.gateway.encoding import AvroFormat, StreamFormat, get_avro_format, get_event_stream_format
from polaris_relay.gateway.filters import compile_filter
from polaris_relay.gateway.interned_cursors import InternedCursor
from polaris_relay.gateway.openapi import (
    SCHEMAS,
    create_description,
    get_query_schemas,
    parse_count,
)
from polaris_relay.gateway.packets import fetch_alert_cutouts
from polaris_relay.gateway.page import add_page_routes
from polaris_relay.gateway.scheduler import Account
from polaris_relay.gateway.sky_selections.selector import AlertSelector
from polaris_relay.gateway.state import explain_incompleteness
from polaris_relay.gateway.stream_socket import StreamSocket
from polaris_relay.gateway.subscription import Subscription, get_transport
from polaris_relay.gateway.worker_state import WorkerState
from polaris_relay.gateway_api import stream
from polaris_relay.gateway_api.alert_search import (
    ALERT_PATH,
    ALERTS_PATH,
    COMPLETE_HEADER,
    CONE_SEARCH_PATH,
    WARNING_HEADER,
)
from polaris_relay.gateway_api.cursor import MAX_CURSOR_LENGTH, Cursor
from polaris_relay.gateway_api.cutout_groups import CUTOUT_GROUP_PATH, encode_cutout_group, parse_indexes
from polaris_relay.gateway_api.instruments import parse_instruments
from polaris_relay.gateway_api.light_curves import COVERAGE_PATH, LIGHT_CURVE_PATH
from polaris_relay.gateway_api.sky_selections import SelectionKind
from polaris_relay.gateway_api.socket_messages import ACTIVE_PARAMETER
from polaris_relay.gateway_api.stream_codec import StreamSchema
from polaris_relay.model.alert_fields import MIN_SCHEMA_VERSION
from polaris_relay.model.alerts import parse_alert_id
from polaris_relay.model.avro import Codec
from polaris_relay.model.errors import (
    AuthenticationError,
    InvalidInputError,
    PolarisError,
    RetryableError,
)
from polaris_relay.model.extra_fields import parse_field_names
from polaris_relay.model.http_errors import get_error_status
from polaris_relay.model.times import parse_time
from polaris_relay.model.withdrawals import explain_possible_withdrawal
from polaris_relay.pipeline.cutout_format import render_png
from polaris_relay.protocol.gateway_messages import CUTOUT_KINDS
from polaris_relay.runtime.http import create_error_middleware, create_json_response
from polaris_relay.runtime.query_process import forward_reply, send_query
from polaris_relay.security.credentials import CredentialRole, get_peer_identity
from polaris_relay.security.tokens import REVOCATION_AUDIENCE, TokenClaims, verify_claims

_MAX_BODY_BYTES = 4096
_MAX_REQUESTED_VERSION = 999
_START_TIMEOUT_S = 8.0
"""A WebSocket request waits for a starting gateway, because a client closes a refused connection."""
_DEFAULT_ERROR_STATUS = 503
"""A corrupt record is a fault of this gateway, so the subscriber tries another."""
_STREAM_HEADERS = {"Cache-Control": "no-store", "X-Accel-Buffering": "no"}
"""The second turns off the response buffer of nginx, which would hold back the events."""
_WORKER = web.AppKey("worker", WorkerState)
_routes = web.RouteTableDef()


def create_application(worker: WorkerState) -> web.Application:
    app = web.Application(
        middlewares=[create_error_middleware(_DEFAULT_ERROR_STATUS)], client_max_size=_MAX_BODY_BYTES
    )
    app[_WORKER] = worker
    app.add_routes(_routes)
    add_page_routes(app)
    allow_cross_origin_requests(app)
    return app


class _Admission(NamedTuple):
    """A request whose token, rate and parameters are valid."""

    worker: WorkerState
    claims: TokenClaims
    query: dict[str, str]
    """The query parameters, with their defaults."""

    def get_account(self, *, is_bulk: bool) -> Account:
        return self.worker.scheduler.get_account(self.claims, is_bulk=is_bulk)


async def _admit_request(
    request: web.Request, path: str, *, checks_query: bool = True, waits_for_start: bool = False
) -> _Admission:
    """Check the token and its rate, and check the query against the description of the route `path`."""
    worker = request.app[_WORKER]
    schemas = get_query_schemas(path)
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() == "bearer":
        claims = worker.authenticate_token(token.strip())
    elif "ticket" in schemas and "ticket" in request.query:
        worker.check_claims(claims := worker.tickets.verify_ticket(request.query["ticket"]))
    else:
        raise AuthenticationError("expected the header 'Authorization: Bearer TOKEN'")
    if waits_for_start and not worker.state.is_ready:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(worker.has_started.wait(), _START_TIMEOUT_S)
    if not worker.state.is_ready:
        raise RetryableError("the gateway is starting")
    await worker.backend.call_method(GatewayBackend.admit_request, claims)
    worker.check_claims(claims)  # Revocations or withheld terms may have arrived meanwhile.
    worker.scheduler.admit_request(claims)
    query = {name: str(schema["default"]) for name, schema in schemas.items() if "default" in schema}
    for name, value in request.query.items() if checks_query else ():
        schema = schemas[_check_choice("query parameter", name, schemas)]
        if len(request.query.getall(name)) > 1:
            raise InvalidInputError(f"query parameter {name!r} is repeated")
        query[name] = _check_choice(name, value, schema.get("enum", [value]))
    return _Admission(worker, claims, query)


def _check_choice(name: str, value: str, choices: Collection[str]) -> str:
    if value not in choices:
        raise InvalidInputError(f"invalid {name} {value[:80]!r}: expected {' or '.join(choices) or 'none'}")
    return value


def _choose_schema(request: web.Request) -> StreamSchema:
    text = request.headers.get(stream.SCHEMA_VERSION_HEADER, str(stream.DEFAULT_STREAM_VERSION))
    version = parse_count(
        stream.SCHEMA_VERSION_HEADER, text, _MAX_REQUESTED_VERSION, minimum=MIN_SCHEMA_VERSION
    )
    return StreamSchema(min(version, stream.STREAM_VERSION), has_extras="extras" in request.query)


async def _create_selector(admission: _Admission) -> AlertSelector:
    worker, claims, query = admission
    account = admission.get_account(is_bulk=False)
    alert_filter = await account.run_call(partial(compile_filter, query["filter"]))
    watchlist, region = await worker.selections.open_selections(claims, query)
    extra_names = parse_field_names(query["extras"]) if "extras" in query else ()
    has_footprints = query.get(stream.FOOTPRINTS_PARAMETER) == "true"
    batch_selection = BatchSelection(parse_instruments(query), claims.principal, worker.config)
    return AlertSelector(
        alert_filter, watchlist, region, extra_names, batch_selection, has_footprints=has_footprints
    )


async def _find_start_cursor(request: web.Request, admission: _Admission) -> InternedCursor:
    worker, claims, query = admission
    if cursor := request.headers.get(stream.CURSOR_HEADER, "").strip() or query.get("cursor"):
        return await resolve_cursor(worker, claims, cursor)
    start = query["start"]
    if not start[:1].isdigit():
        _check_choice("start", start, ("earliest", "latest"))
        return (
            worker.cursors.get_latest_cursor(claims.principal)
            if start == "latest"
            else worker.cursors.intern_cursor(Cursor(), claims.principal)
        )
    start_time_ms = max(0, round(parse_time(start, "start") * 1e6) // 1000)
    earlier = await worker.backend.call_method(
        GatewayBackend.find_sequences_before, claims, start_time_ms / 1000
    )
    return worker.cursors.create_start_cursor(earlier, start_time_ms, claims.principal)


def _choose_avro_format(request: web.Request, query: dict[str, str]) -> AvroFormat:
    return get_avro_format(Codec(query["codec"]), _choose_schema(request))


@_routes.get(stream.STREAM_PATH, allow_head=False)
async def _handle_batch_stream(request: web.Request) -> web.StreamResponse:
    admission = await _admit_request(request, stream.STREAM_PATH)
    avro_format = _choose_avro_format(request, admission.query)
    if admission.query["format"] == "avro":
        return await _serve_stream(request, admission, avro_format, None)
    codings = request.headers.get("Accept-Encoding", "").lower().replace(" ", "").split(",")
    is_multiline = admission.query["format"] == "sse-multiline"
    stream_format = get_event_stream_format("gzip" in codings, is_multiline)
    return await _serve_stream(request, admission, stream_format, None)


@_routes.get(stream.PACKET_STREAM_PATH, allow_head=False)
async def _handle_packet_stream(request: web.Request) -> web.StreamResponse:
    admission = await _admit_request(request, stream.PACKET_STREAM_PATH)
    _require_broker(admission.claims)
    avro_format = _choose_avro_format(request, admission.query)
    return await _serve_stream(request, admission, avro_format, avro_format)


def _require_broker(claims: TokenClaims) -> None:
    if not claims.is_broker:
        raise web.HTTPForbidden(text=f"token {claims.token_id} is not a broker token")


@_routes.get(stream.STANDBY_PATHS[stream.STREAM_PATH], allow_head=False)
@_routes.get(stream.STANDBY_PATHS[stream.PACKET_STREAM_PATH], allow_head=False)
async def _handle_standby(request: web.Request) -> web.StreamResponse:
    """Everything that a stream needs is prepared here, so that its activation costs one message."""
    worker, claims, query = admission = await _admit_request(request, request.path, waits_for_start=True)
    avro_format, packet_format = _choose_avro_format(request, query), None
    if request.path == stream.STANDBY_PATHS[stream.PACKET_STREAM_PATH]:
        _require_broker(claims)
        packet_format = avro_format
    start_cursor = await _find_start_cursor(request, admission)
    selector = await _create_selector(admission)
    if query.keys() & set(SelectionKind) and "Sec-WebSocket-Key" not in request.headers:
        # After a 424, clients repeat the request like this to read the body. They take a 400 as final.
        raise RetryableError("this gateway has the selection: repeat the request as a WebSocket handshake")
    if not (is_active := query.get(ACTIVE_PARAMETER) == "true"):
        worker.announcer.check_limit(claims)
    socket = web.WebSocketResponse(compress=False, max_msg_size=MAX_CURSOR_LENGTH + _MAX_BODY_BYTES)
    connection = StreamSocket(
        socket=socket,
        transport=get_transport(request),
        announcer=worker.announcer,
        claims=claims,
        batch_selection=selector.batch_selection,
        parse_cursor=partial(resolve_cursor, admission.worker, admission.claims),
        create_subscription=lambda cursor: Subscription(
            worker, request, claims, cursor, selector, avro_format, packet_format, is_websocket=True
        ),
        run_subscription=partial(_run_subscription, request, admission, response=socket),
        on_activation=partial(worker.counters.update, ["standby_activations"]),
    )
    try:
        await socket.prepare(request)
    except ConnectionError:
        return web.Response()
    # After any failure the client makes a new request, whose response names the cause.
    with contextlib.suppress(ConnectionError, PolarisError), contextlib.closing(connection.transport):
        await connection.serve_commands(start_cursor, is_active)
    return socket


async def _serve_stream(
    request: web.Request, admission: _Admission, stream_format: StreamFormat, packet_format: AvroFormat | None
) -> web.StreamResponse:
    worker, claims, _ = admission
    cursor = await _find_start_cursor(request, admission)
    selector = await _create_selector(admission)
    subscription = Subscription(worker, request, claims, cursor, selector, stream_format, packet_format)
    response = web.StreamResponse(headers=stream_format.headers | _STREAM_HEADERS)
    await _run_subscription(request, admission, subscription, response)
    return response


async def _run_subscription(
    request: web.Request, admission: _Admission, subscription: Subscription, response: web.StreamResponse
) -> None:
    worker, claims, _ = admission
    try:
        await worker.backend.call_method(GatewayBackend.open_stream, os.getpid(), id(request), claims)
        await response.prepare(request)
        await subscription.send_batches()
    except ConnectionError:
        pass
    except PolarisError as error:
        if not response.prepared:
            raise
        subscription.close(stream.StreamFailure(get_error_status(error, _DEFAULT_ERROR_STATUS), str(error)))
    finally:
        # If the main process has exited, an error response would be written into the open stream.
        with contextlib.suppress(RetryableError):
            await worker.backend.call_method(GatewayBackend.close_stream, os.getpid(), id(request))


async def _describe_withdrawal(worker: WorkerState, image_id: str) -> dict[str, str]:
    """Return the headers of a batch. Only a gateway that has every batch can deny a withdrawal."""
    known, is_current = await worker.wait_for_catch_up()
    reason = explain_incompleteness(is_current, len(known - worker.state.held))
    if withdrawing_id := await worker.backend.call_method(GatewayBackend.find_withdrawing_id, image_id):
        return {stream.WITHDRAWN_BY_HEADER: withdrawing_id}
    if reason is None:
        return {}
    return {COMPLETE_HEADER: "false", WARNING_HEADER: explain_possible_withdrawal(image_id, reason)}


@_routes.get(stream.BATCH_PATH)
async def _handle_batch(request: web.Request) -> web.Response:
    request_time = time.monotonic()
    worker, claims, query = admission = await _admit_request(request, stream.BATCH_PATH)
    selector, account = await _create_selector(admission), admission.get_account(is_bulk=True)
    if query["format"] == "record" and any(selector.key):
        raise InvalidInputError(
            "format=record is the whole committed batch and takes no filter, selection or extras"
        )
    sequence = await worker.find_sequence(image_id := request.match_info["image_id"], claims.principal)
    headers = await _describe_withdrawal(worker, image_id)
    async with worker.histories.bulk_slots if selector.needs_history else account.acquire_bulk_slot():
        batch = await worker.get_batch(sequence)
        if query["format"] == "record":
            return web.Response(body=batch.served.data, headers=headers)
        selector = await worker.histories.bind_selector(selector, [batch])
        selected = await account.run_steps(batch.select_alerts(selector))
        if query["format"] == "json":
            steps = batch.encode_json(selected, worker.is_late(batch))
            return web.json_response(body=await account.run_steps(steps), headers=headers)
        avro_format = _choose_avro_format(request, query)
        payload = await account.run_steps(avro_format.encode_batch(batch, selected, worker.is_late(batch)))
    checkpoint = stream.Checkpoint("", 0, time.monotonic() - request_time + worker.get_remaining_s(batch))
    body = avro_format.preamble + payload + avro_format.encode_event(checkpoint)
    return web.Response(body=body, headers={**avro_format.headers, **headers})


async def _forward_query(request: web.Request, admission: _Admission, method_name: str) -> web.StreamResponse:
    """Answer with a method of the query process. Its reply is bulk work, which yields to fresh batches."""
    worker, claims, query = admission
    known, is_current = await worker.wait_for_catch_up()
    address, snapshot = await worker.backend.call_method(GatewayBackend.prepare_query, known, is_current)
    account = admission.get_account(is_bulk=True)
    async with send_query(address, method_name, claims, query, snapshot) as reply:
        return await forward_reply(
            reply, request, partial(account.run_call, partial(worker.check_claims, claims))
        )


@_routes.get(stream.IMAGES_PATH)
async def _handle_images(request: web.Request) -> web.StreamResponse:
    return await _forward_query(request, await _admit_request(request, stream.IMAGES_PATH), "list_images")


@_routes.get(ALERTS_PATH, allow_head=False)
@_routes.get(ALERT_PATH.replace("{alert_id}", "{alert_id:[^/]+}"), allow_head=False)
async def _handle_search(request: web.Request) -> web.StreamResponse:
    admission = await _admit_request(request, ALERT_PATH if request.match_info else ALERTS_PATH)
    admission.query.update(request.match_info)
    return await _forward_query(request, admission, "search_alerts")


@_routes.get(LIGHT_CURVE_PATH, allow_head=False)
async def _handle_light_curve(request: web.Request) -> web.StreamResponse:
    return await _forward_query(request, await _admit_request(request, LIGHT_CURVE_PATH), "find_light_curve")


@_routes.get(COVERAGE_PATH, allow_head=False)
async def _handle_coverage(request: web.Request) -> web.StreamResponse:
    return await _forward_query(request, await _admit_request(request, COVERAGE_PATH), "list_coverage")


@_routes.get(CONE_SEARCH_PATH, allow_head=False)
async def _handle_cone_search(request: web.Request) -> web.StreamResponse:
    """By the standard, the names of the parameters ignore case, and unknown ones are ignored."""
    query = {name.lower(): value for name, value in request.query.items()}
    admission = await _admit_request(request, CONE_SEARCH_PATH, checks_query=False)
    return await _forward_query(request, admission._replace(query=query), "search_cone")


@_routes.get(stream.CUTOUT_PATH.replace("{alert_id}", r"{alert_id:[\s\S]+}"))  # Detectors have any name.
async def _handle_cutout(request: web.Request) -> web.Response:
    worker, claims, query = admission = await _admit_request(request, stream.CUTOUT_PATH)
    kind = _check_choice("cutout kind", request.match_info["kind"], CUTOUT_KINDS)
    account = admission.get_account(is_bulk=True)
    image_id, detector, index = parse_alert_id(request.match_info["alert_id"])
    (cutouts,) = await fetch_alert_cutouts(worker, image_id, detector, [index], claims.principal, account)
    cutout = cutouts[CUTOUT_KINDS.index(kind)]
    if query["format"] == "png":
        cutout = await account.run_call(partial(render_png, cutout))
    return web.Response(body=cutout, content_type=f"image/{query['format']}")


@_routes.get(CUTOUT_GROUP_PATH)
async def _handle_cutout_group(request: web.Request) -> web.Response:
    worker, claims, query = admission = await _admit_request(request, CUTOUT_GROUP_PATH)
    if "detector" not in query:
        raise InvalidInputError("expected the query parameters detector and indexes")
    alerts = request.match_info["image_id"], query["detector"], parse_indexes(query.get("indexes", ""))
    account = admission.get_account(is_bulk=True)
    cutouts = await fetch_alert_cutouts(worker, *alerts, claims.principal, account)
    body = await account.run_call(partial(encode_cutout_group, cutouts))
    return web.Response(body=body, content_type="application/avro")


@_routes.get(stream.STATUS_PATH)
async def _handle_status(request: web.Request) -> web.Response:
    worker, claims, _ = await _admit_request(request, stream.STATUS_PATH)
    return create_json_response(worker.create_status(get_transport(request).is_public, claims.principal))


@_routes.get(stream.SCHEMA_PATH)
async def _handle_schema(request: web.Request) -> web.Response:
    define_schema = SCHEMAS[_check_choice("schema name", request.match_info["name"], SCHEMAS)]
    return create_json_response(define_schema(_choose_schema(request)))


@_routes.get(stream.OPENAPI_PATH)
async def _handle_openapi(request: web.Request) -> web.Response:
    return create_json_response(create_description())


@_routes.post(stream.TICKETS_PATH)
async def _handle_ticket(request: web.Request) -> web.Response:
    worker, claims, _ = await _admit_request(request, stream.TICKETS_PATH)
    return create_json_response(worker.tickets.issue_ticket(claims), headers={"Cache-Control": "no-store"})


@_routes.post(SelectionKind.WATCHLIST.upload_path, name=SelectionKind.WATCHLIST)
@_routes.post(SelectionKind.REGION.upload_path, name=SelectionKind.REGION)
async def _handle_upload(request: web.Request) -> web.Response:
    kind = SelectionKind(request.match_info.route.name or "")
    worker, claims, _ = await _admit_request(request, kind.upload_path)
    reply = await worker.selections.receive_upload(claims, kind, request.content)
    worker.counters["selection_uploads"] += 1
    return create_json_response(reply)


@_routes.post(stream.REVOCATIONS_PATH)
async def _handle_revocation(request: web.Request) -> web.Response:
    """The signature alone is not enough, because the token key may have leaked."""
    certificate = request.get_extra_info("peercert")
    if not certificate or get_peer_identity(certificate).role is not CredentialRole.ADMIN:
        raise web.HTTPForbidden(text="a revocation requires the admin certificate")
    worker, revocation = request.app[_WORKER], (await request.read()).decode(errors="replace").strip()
    verify_claims(revocation, worker.public_keys, REVOCATION_AUDIENCE)
    await worker.backend.call_method(GatewayBackend.add_revocation, revocation)
    return web.Response(status=204)
