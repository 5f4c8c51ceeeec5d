"""The subscriber HTTP API of a stream worker."""

import contextlib
import os
from collections.abc import Collection

from aiohttp import web

from polaris_relay.gateway.backend import GatewayBackend
from polaris_relay.gateway.encoding import (
    AVRO_FORMATS,
    EVENT_STREAM_FORMAT,
    GZIP_EVENT_STREAM_FORMAT,
    StreamFormat,
    encode_checkpoint,
)
from polaris_relay.gateway.feed import Feed
from polaris_relay.gateway.filters import compile_filter
from polaris_relay.gateway.openapi import MAX_LISTED_IMAGES, PENDING_HEADER, SCHEMAS, create_description
from polaris_relay.gateway.packets import fetch_alert_cutouts
from polaris_relay.gateway.positions import Position
from polaris_relay.gateway.subscription import Subscription
from polaris_relay.model import stream
from polaris_relay.model.avro import Codec
from polaris_relay.model.cursor import Cursor
from polaris_relay.model.errors import (
    AuthenticationError,
    InvalidInputError,
    PolarisError,
    RetryableError,
)
from polaris_relay.model.gateway_messages import CUTOUT_KINDS
from polaris_relay.model.http_errors import get_error_status
from polaris_relay.model.times import parse_time
from polaris_relay.model.tokens import REVOCATION_AUDIENCE, TokenClaims, verify_claims
from polaris_relay.pipeline.cutout_format import render_png
from polaris_relay.runtime.http import create_error_middleware, create_json_response

_MAX_BODY_BYTES = 4096
_DEFAULT_ERROR_STATUS = 503
"""A corrupt record is a fault of this gateway, so the subscriber tries another."""
_FEED = web.AppKey("feed", Feed)
_routes = web.RouteTableDef()


def create_application(feed: Feed) -> web.Application:
    app = web.Application(
        middlewares=[create_error_middleware(_DEFAULT_ERROR_STATUS)], client_max_size=_MAX_BODY_BYTES
    )
    app[_FEED] = feed
    app.add_routes(_routes)
    return app


async def _admit_request(request: web.Request, *parameters: str) -> tuple[Feed, TokenClaims]:
    """Check the token and its rate, and that the query has only `parameters`, each at most once."""
    feed = request.app[_FEED]
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        raise AuthenticationError("expected the header 'Authorization: Bearer TOKEN'")
    claims = feed.authenticate_token(token.strip())
    if not feed.state.is_ready:
        raise RetryableError("the gateway is starting")
    await feed.backend.call_method(GatewayBackend.admit_request, claims)
    for name in request.query:
        _check_choice("query parameter", name, parameters)
        if len(request.query.getall(name)) > 1:
            raise InvalidInputError(f"query parameter {name!r} is repeated")
    return feed, claims


def _check_choice(name: str, value: str, choices: Collection[str]) -> str:
    if value not in choices:
        raise InvalidInputError(f"invalid {name} {value[:80]!r}: expected {' or '.join(choices) or 'none'}")
    return value


def _get_choice(request: web.Request, name: str, *choices: str) -> str:
    """Return the query parameter `name`, which defaults to the first of `choices`."""
    return _check_choice(name, request.query.get(name, choices[0]), choices)


async def _find_start_position(request: web.Request, feed: Feed) -> Position:
    if cursor := request.headers.get(stream.CURSOR_HEADER, "").strip():
        return feed.positions.parse_position(cursor)
    start = request.query.get("start", "latest")
    if not start[:1].isdigit():
        _check_choice("start", start, ("earliest", "latest"))
        return (
            feed.positions.get_latest_position()
            if start == "latest"
            else feed.positions.intern_cursor(Cursor())
        )
    start_time_ms = max(0, round(parse_time(start, "start") * 1e6) // 1000)
    earlier = await feed.backend.call_method(GatewayBackend.find_sequences_before, start_time_ms / 1000)
    return feed.positions.intern_cursor(Cursor(earlier, start_time_ms))


def _choose_stream_format(request: web.Request, *format_names: str) -> StreamFormat:
    avro_format = AVRO_FORMATS[_get_choice(request, "codec", *Codec)]
    if _get_choice(request, "format", *format_names) == "avro":
        return avro_format
    codings = request.headers.get("Accept-Encoding", "").lower().replace(" ", "").split(",")
    return GZIP_EVENT_STREAM_FORMAT if "gzip" in codings else EVENT_STREAM_FORMAT


@_routes.get(stream.STREAM_PATH, allow_head=False)
async def _handle_batch_stream(request: web.Request) -> web.StreamResponse:
    _, claims = await _admit_request(request, "start", "filter", "format", "codec")
    return await _serve_stream(request, claims, _choose_stream_format(request, "sse", "avro"), None)


@_routes.get(stream.PACKET_STREAM_PATH, allow_head=False)
async def _handle_packet_stream(request: web.Request) -> web.StreamResponse:
    _, claims = await _admit_request(request, "start", "filter", "format", "codec")
    if not claims.is_broker:
        raise web.HTTPForbidden(text=f"token {claims.token_id} is not a broker token")
    codec = Codec(_get_choice(request, "codec", *Codec))
    return await _serve_stream(request, claims, _choose_stream_format(request, "avro"), codec)


async def _serve_stream(
    request: web.Request, claims: TokenClaims, stream_format: StreamFormat, packet_codec: Codec | None
) -> web.StreamResponse:
    feed = request.app[_FEED]
    alert_filter = compile_filter(request.query.get("filter", ""))
    subscription = Subscription(
        feed,
        request,
        claims,
        await _find_start_position(request, feed),
        alert_filter,
        stream_format,
        packet_codec,
    )
    response = web.StreamResponse(headers=stream_format.headers | {"Cache-Control": "no-store"})
    try:
        await feed.backend.call_method(GatewayBackend.open_stream, os.getpid(), id(request), claims)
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
            await feed.backend.call_method(GatewayBackend.close_stream, os.getpid(), id(request))
    return response


@_routes.get(stream.BATCH_PATH)
async def _handle_batch(request: web.Request) -> web.Response:
    feed, _ = await _admit_request(request, "filter", "format", "codec")
    format_name = _get_choice(request, "format", "json", "avro", "record")
    avro_format = AVRO_FORMATS[_get_choice(request, "codec", *Codec)]
    alert_filter = compile_filter(request.query.get("filter", ""))
    if format_name == "record" and alert_filter.text:
        raise InvalidInputError("format=record is the whole committed batch and takes no filter")
    sequence = await feed.backend.call_method(GatewayBackend.find_sequence, request.match_info["image_id"])
    async with feed.pacer.acquire_turn():
        batch = await feed.get_batch(sequence)
        if format_name == "record":
            return web.Response(body=batch.served.data)
        if format_name == "json":
            return web.json_response(body=batch.encode_json(alert_filter, feed.is_late(batch)))
        payload = avro_format.encode_batch(batch, alert_filter, feed.is_late(batch))
    body = avro_format.preamble + payload + encode_checkpoint(avro_format, "", 0)
    return web.Response(body=body, headers=avro_format.headers)


@_routes.get(stream.IMAGES_PATH)
async def _handle_images(request: web.Request) -> web.Response:
    feed, _ = await _admit_request(request, "since", "until", "limit")
    since, until = (
        parse_time(request.query[name], name) if name in request.query else None
        for name in ("since", "until")
    )
    limit = request.query.get("limit", str(MAX_LISTED_IMAGES))
    if not (limit.isdecimal() and len(limit) < 10 and 1 <= int(limit) <= MAX_LISTED_IMAGES):
        raise InvalidInputError(f"invalid limit {limit[:80]!r}: expected 1 to {MAX_LISTED_IMAGES}")
    listings, has_pending = await feed.backend.call_method(
        GatewayBackend.list_images, since, until, int(limit)
    )
    return create_json_response(listings, headers={PENDING_HEADER: str(has_pending).lower()})


@_routes.get(stream.CUTOUT_PATH.replace("{alert_id}", "{alert_id:.+}"))  # A detector name is arbitrary text.
async def _handle_cutout(request: web.Request) -> web.Response:
    feed, _ = await _admit_request(request, "format")
    kind = _check_choice("cutout kind", request.match_info["kind"], CUTOUT_KINDS)
    format_name = _get_choice(request, "format", "fits", "png")
    cutout = (await fetch_alert_cutouts(feed, request.match_info["alert_id"]))[CUTOUT_KINDS.index(kind)]
    return web.Response(
        body=render_png(cutout) if format_name == "png" else cutout, content_type=f"image/{format_name}"
    )


@_routes.get(stream.STATUS_PATH)
async def _handle_status(request: web.Request) -> web.Response:
    feed, _ = await _admit_request(request)
    return create_json_response(
        feed.create_heartbeat(feed.positions.get_latest_position().text, 0, feed.is_current)
    )


@_routes.get(stream.SCHEMA_PATH)
async def _handle_schema(request: web.Request) -> web.Response:
    return create_json_response(SCHEMAS[_check_choice("schema name", request.match_info["name"], SCHEMAS)])


@_routes.get(stream.OPENAPI_PATH)
async def _handle_openapi(request: web.Request) -> web.Response:
    return create_json_response(create_description())


@_routes.post(stream.REVOCATIONS_PATH)
async def _handle_revocation(request: web.Request) -> web.Response:
    """The signature is the authorization. A bad one is refused here, at no cost to the main process."""
    feed, revocation = request.app[_FEED], (await request.read()).decode(errors="replace").strip()
    verify_claims(revocation, feed.public_key, REVOCATION_AUDIENCE)
    await feed.backend.call_method(GatewayBackend.add_revocation, revocation)
    return web.Response(status=204)
