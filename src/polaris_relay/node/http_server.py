"""The HTTPS server of relays and ledgers: client certificates, JSON bodies and error statuses."""

import contextlib
import math
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import TypeVar

import msgspec
from aiohttp import web

from polaris_relay.model.api import ErrorBody
from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.credentials import CredentialRole, create_server_context, get_peer_identity
from polaris_relay.model.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    PolarisError,
    RetryableError,
)
from polaris_relay.model.identifiers import ObjectKey, ObjectKind

MAX_JSON_BODY_BYTES = 16 * 1024**2
READ_BUFFER_BYTES = 1024**2
OBJECT_KIND_PATTERN = "{kind:image|reference}"
_ERROR_STATUSES = {NotFoundError: 404, ConflictError: 409, RetryableError: 503, PolarisError: 400}

T = TypeVar("T")
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


def create_json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


async def read_json_body(request: web.Request, body_type: type[T]) -> T:
    if (request.content_length or 0) > MAX_JSON_BODY_BYTES:
        raise web.HTTPRequestEntityTooLarge(MAX_JSON_BODY_BYTES, request.content_length or 0)
    try:
        return msgspec.json.decode(await request.read(), type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"invalid request body: {error}") from error


def get_query_number(request: web.Request, name: str, maximum: float = math.inf) -> float | None:
    if (text := request.query.get(name)) is None:
        return None
    with contextlib.suppress(ValueError):
        if 0 <= float(text) <= maximum:
            return float(text)
    raise InvalidInputError(f"invalid {name}={text[:40]!r}: expected a number from 0 to {maximum}")


def get_object_key(request: web.Request) -> ObjectKey:
    return ObjectKey(ObjectKind(request.match_info["kind"]), request.match_info["id"])


def require_role(handler: Handler, *roles: CredentialRole) -> Handler:
    """Restrict `handler` to the admin certificate and to `roles`."""

    async def check_role(request: web.Request) -> web.StreamResponse:
        role = get_peer_identity(request.get_extra_info("peercert")).role
        if role is not CredentialRole.ADMIN and role not in roles:
            raise web.HTTPForbidden(
                text=f"a certificate with role={role} may not {request.method} this route"
            )
        return await handler(request)

    return check_role


@web.middleware
async def _convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except PolarisError as error:
        status = next(
            status for error_type, status in _ERROR_STATUSES.items() if isinstance(error, error_type)
        )
        return create_json_response(ErrorBody(str(error)), status)
    except web.HTTPClientError as error:
        return create_json_response(ErrorBody(error.text or error.reason), error.status)


def create_application() -> web.Application:
    return web.Application(middlewares=[_convert_errors], client_max_size=MAX_JSON_BODY_BYTES)


@contextlib.asynccontextmanager
async def serve_application(
    app: web.Application, config: ClusterConfig, node_name: str
) -> AsyncIterator[None]:
    node = config.nodes[node_name]
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1, read_bufsize=READ_BUFFER_BYTES)
    await runner.setup()
    try:
        context = create_server_context(config, node_name)
        await web.TCPSite(runner, node.listen_host, node.http_port, ssl_context=context).start()
        yield
    finally:
        await runner.cleanup()
