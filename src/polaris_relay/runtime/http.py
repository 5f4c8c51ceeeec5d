"""JSON replies, the error boundary and the listener that the HTTP servers share."""

import contextlib
import ssl
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from polaris_relay.model.api import ErrorBody
from polaris_relay.model.errors import PolarisError
from polaris_relay.model.http_errors import get_error_status

_ERROR_HEADERS = {401: {"WWW-Authenticate": "Bearer"}, 429: {"Retry-After": "1"}, 503: {"Retry-After": "1"}}


def create_json_response(
    value: object, status: int = 200, headers: dict[str, str] | None = None
) -> web.Response:
    return web.json_response(body=msgspec.json.encode(value), status=status, headers=headers)


def create_error_middleware(default_status: int) -> Middleware:
    """Reply to errors with an ErrorBody. A PolarisError without a status of its own gets `default_status`."""

    @web.middleware
    async def convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            return await handler(request)
        except PolarisError as error:
            status, message = get_error_status(error, default_status), str(error)
        except ConnectionResetError as error:
            if request.transport is not None and not request.transport.is_closing():
                raise
            status, message = default_status, str(error)  # The client has disconnected.
        except web.HTTPError as error:
            status, message = error.status, error.text or error.reason
        return create_json_response(ErrorBody(message), status, _ERROR_HEADERS.get(status))

    return convert_errors


@contextlib.asynccontextmanager
async def serve_requests(
    runner: web.AppRunner, host: str, port: int, tls_context: ssl.SSLContext | None
) -> AsyncIterator[None]:
    await runner.setup()
    try:
        await web.TCPSite(runner, host, port, ssl_context=tls_context).start()
        yield
    finally:
        await runner.cleanup()
