"""The HTTPS server of relays and ledgers: client certificates and request parsing."""

import asyncio
import contextlib
import math
import os
import socket
from collections.abc import AsyncIterator, Callable
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway_api.stream import REVOCATIONS_PATH
from polaris_relay.model.errors import InvalidInputError, ProtocolError
from polaris_relay.model.identifiers import NodeRole, ObjectKey, ObjectKind
from polaris_relay.protocol.revocations import RevocationSet
from polaris_relay.runtime.blocking_sockets import FrameSocket
from polaris_relay.runtime.encryption import SECRET_BYTES, create_codecs
from polaris_relay.runtime.http import create_error_middleware, serve_requests
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.security.access import Principal
from polaris_relay.security.credentials import (
    CredentialRole,
    create_server_context,
    get_peer_generation,
    get_peer_identity,
    get_peer_principal,
)
from polaris_relay.security.generations import GenerationTable
from polaris_relay.security.tokens import compute_holder_id

MAX_JSON_BODY_BYTES = 16 * 1024**2
READ_BUFFER_BYTES = 1024**2
OBJECT_KIND_PATTERN = "{kind:image|reference}"
DEFAULT_ERROR_STATUS = 400
"""An upload that fails its digest is the client's error."""
_REVOCATION_CHECK_INTERVAL_S = 0.5

T = TypeVar("T")


async def read_json_body(request: web.Request, body_type: type[T]) -> T:
    if (request.content_length or 0) > MAX_JSON_BODY_BYTES:
        raise web.HTTPRequestEntityTooLarge(MAX_JSON_BODY_BYTES, request.content_length or 0)
    return decode_json_body(await request.read(), body_type)


def decode_json_body(body: bytes | msgspec.Raw, body_type: type[T]) -> T:
    try:
        return msgspec.json.decode(body, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"invalid request body: {error}") from error


async def detach_stream(request: web.Request) -> FrameSocket:
    """Take the socket from the HTTP server, which sends no response. The body is the stream's secret.

    The client has read the reply to an earlier request, so that no TLS record of the server is in flight.
    """
    if request.content_length != SECRET_BYTES:
        raise InvalidInputError(
            f"invalid stream secret: expected={SECRET_BYTES} bytes actual={request.content_length}"
        )
    stream_secret = await request.read()
    if request.transport is None:
        raise ConnectionResetError("the client has disconnected")
    connection = socket.socket(fileno=os.dup(request.transport.get_extra_info("socket").fileno()))
    request.transport.abort()
    return FrameSocket(connection, *create_codecs(stream_secret, is_dialer=False))


def get_query_number(request: web.Request, name: str, maximum: float = math.inf) -> float | None:
    if (text := request.query.get(name)) is None:
        return None
    with contextlib.suppress(ValueError):
        if 0 <= float(text) <= maximum:
            return float(text)
    raise InvalidInputError(f"invalid {name}={text[:40]!r}: expected a number from 0 to {maximum}")


def get_object_key(request: web.Request) -> ObjectKey:
    return ObjectKey(ObjectKind(request.match_info["kind"]), request.match_info["id"])


def get_principal(request: web.Request) -> Principal:
    return get_peer_principal(request.get_extra_info("peercert"))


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


def create_application() -> web.Application:
    return web.Application(
        middlewares=[create_error_middleware(DEFAULT_ERROR_STATUS)], client_max_size=MAX_JSON_BODY_BYTES
    )


def refuse_replaced_nodes(app: web.Application, get_generations: Callable[[], GenerationTable]) -> None:
    """Make `app` answer 403 to an expired certificate, and to that of a replaced or removed node."""

    @web.middleware
    async def check_generation(request: web.Request, handler: Handler) -> web.StreamResponse:
        if certificate := request.get_extra_info("peercert"):
            try:
                (name, role), generation = get_peer_identity(certificate), get_peer_generation(certificate)
            except ProtocolError as error:
                raise web.HTTPForbidden(text=str(error)) from error
            generations = get_generations()
            if role.value in tuple(NodeRole) and not generations.has_node(name):
                raise web.HTTPForbidden(text=f"the configuration has no node of the certificate's {name=}")
            if not generations.accept_generation(name, generation):
                raise web.HTTPForbidden(text=f"the certificate has been replaced: {name=} {generation=}")
        return await handler(request)

    app.middlewares.append(check_generation)


def refuse_revoked_readers(app: web.Application, get_revoked_ids: Callable[[], frozenset[str]]) -> None:
    """Make `app` answer 403 to a revoked reader, and abort that reader's open connections."""
    holder_ids: dict[web.RequestHandler, str] = {}

    @web.middleware
    async def check_revocation(request: web.Request, handler: Handler) -> web.StreamResponse:
        with contextlib.suppress(ProtocolError):  # `refuse_replaced_nodes` answers it.
            name, role = get_peer_identity(request.get_extra_info("peercert"))
            if role is CredentialRole.READER:
                if (holder_id := compute_holder_id(name)) in get_revoked_ids():
                    raise web.HTTPForbidden(text=f"the certificate has been revoked: {name=}")
                holder_ids[request.protocol] = holder_id
        return await handler(request)

    async def abort_revoked_connections() -> None:
        while True:
            await asyncio.sleep(_REVOCATION_CHECK_INTERVAL_S)
            revoked_ids = get_revoked_ids()
            for protocol, holder_id in list(holder_ids.items()):
                if protocol.transport is None:
                    del holder_ids[protocol]
                elif holder_id in revoked_ids:
                    protocol.transport.abort()

    async def run_checks(app: web.Application) -> AsyncIterator[None]:
        tasks = TaskSet(is_essential=True)
        tasks.start_task(abort_revoked_connections())
        yield
        await tasks.close()

    app.middlewares.append(check_revocation)
    app.cleanup_ctx.append(run_checks)


def enforce_revocations(app: web.Application, revocations: RevocationSet) -> None:
    """Refuse the revoked readers, and add the route that takes a revocation from the operator."""

    async def store_revocation(request: web.Request) -> web.Response:
        revocations.add_revocation((await request.read()).decode(errors="replace").strip())
        return web.Response(status=204)

    refuse_revoked_readers(app, lambda: revocations.token_ids)
    app.router.add_post(REVOCATIONS_PATH, require_role(store_revocation))


def serve_application(
    app: web.Application, config: ClusterConfig, node_name: str, generations: GenerationTable
) -> contextlib.AbstractAsyncContextManager[None]:
    refuse_replaced_nodes(app, lambda: generations)
    node = config.nodes[node_name]
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1, read_bufsize=READ_BUFFER_BYTES)
    return serve_requests(runner, node.listen_host, node.http_port, create_server_context(config, node_name))
