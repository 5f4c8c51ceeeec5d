"""The dashboard's HTTP server.

Every route requires the access token, which is random for each run: as the `token` query parameter (the
reply then sets a cookie), as that cookie, or as a bearer token. Fault routes use PUT, which a browser does
not send from another origin without a CORS grant, and the server grants none.
"""

import contextlib
import secrets
import ssl
from collections.abc import AsyncIterator

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware
from yarl import URL

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.config.file import LOOPBACK_HOSTS
from polaris_relay.dashboard.alert_feed import AlertFeed
from polaris_relay.dashboard.collector import Collector
from polaris_relay.dashboard.faults import FaultController
from polaris_relay.dashboard.routes import DashboardRoutes
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.runtime.http import serve_requests
from polaris_relay.runtime.tasks import TaskSet

_RESPONSE_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; frame-ancestors 'none'; base-uri 'none'",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


@contextlib.asynccontextmanager
async def serve_dashboard(
    config: ClusterConfig,
    *,
    host: str = "127.0.0.1",
    port: int = 0,
    tls_context: ssl.SSLContext | None = None,
    faults: FaultController | None = None,
    token: str | None = None,
) -> AsyncIterator[str]:
    """Serve the dashboard and yield its URL, with the access token. `faults` enables the fault buttons."""
    if tls_context is None and host not in LOOPBACK_HOSTS:
        raise InvalidInputError(f"serving the dashboard on host {host!r} requires --certificate and --key")
    token = token or secrets.token_urlsafe(18)
    async with AsyncOperatorClient(config) as client:
        feed = AlertFeed(config)
        collector = Collector(client)
        app = web.Application(middlewares=[_create_authentication_middleware(token)])
        DashboardRoutes(client, collector, feed, faults).add_routes(app)
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=1.0)
        tasks = TaskSet(is_essential=True)
        tasks.start_task(collector.run_polling())
        tasks.start_task(feed.run_subscription())
        try:
            async with serve_requests(runner, host, port, tls_context):
                scheme, bound_port = "https" if tls_context else "http", runner.addresses[0][1]
                yield str(URL.build(scheme=scheme, host=host, port=bound_port, query={"token": token}))
        finally:
            await tasks.close()


def _create_authentication_middleware(token: str) -> Middleware:
    @web.middleware
    async def authenticate_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        # Browsers share cookies between the ports of one host.
        cookie_name = f"polaris-dashboard-{request.get_extra_info('sockname', ('', 0))[1]}"
        supplied_token = (
            request.query.get("token")
            or request.headers.get("Authorization", "").removeprefix("Bearer ")
            or request.cookies.get(cookie_name, "")
        )
        if not (supplied_token.isascii() and secrets.compare_digest(supplied_token, token)):
            raise web.HTTPUnauthorized(
                text="Missing or invalid access token. Open the URL that the dashboard printed at start-up.",
                headers={"WWW-Authenticate": "Bearer"},
            )
        response = await handler(request)
        response.headers.update(_RESPONSE_HEADERS)
        if "token" in request.query:
            response.set_cookie(cookie_name, token, httponly=True, samesite="Lax", secure=request.secure)
        return response

    return authenticate_request
