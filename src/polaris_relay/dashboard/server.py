"""The dashboard's HTTP server.

Every route requires the access token, which is random for each run: as the `token` query parameter (the
reply then sets a cookie), as that cookie, or as a bearer token. Fault routes use PUT, which a browser does
not send from another origin without a CORS grant, and the server grants none.
"""

import contextlib
import secrets
import ssl
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware
from yarl import URL

from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.dashboard.alert_feed import AlertFeed
from polaris_relay.dashboard.collector import Collector
from polaris_relay.dashboard.faults import FaultController
from polaris_relay.dashboard.snapshot import FaultStates
from polaris_relay.model.config import ClusterConfig
from polaris_relay.model.config_file import LOOPBACK_HOSTS
from polaris_relay.model.errors import InvalidInputError
from polaris_relay.runtime.http import serve_requests
from polaris_relay.runtime.tasks import TaskSet

_STATIC_DIRECTORY = Path(__file__).with_name("static")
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
) -> AsyncIterator[str]:
    """Serve the dashboard and yield its URL, with the access token. `faults` enables the fault buttons."""
    if tls_context is None and host not in LOOPBACK_HOSTS:
        raise InvalidInputError(f"serving the dashboard on host {host!r} requires --certificate and --key")
    token = secrets.token_urlsafe(18)
    async with AsyncOperatorClient(config) as client:
        feed = AlertFeed(config)
        collector = Collector(client, feed)
        app = web.Application(middlewares=[_create_authentication_middleware(token)])
        _Handlers(config, collector, feed, faults).add_routes(app)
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


class _Handlers:
    def __init__(
        self, config: ClusterConfig, collector: Collector, feed: AlertFeed, faults: FaultController | None
    ) -> None:
        self._config = config
        self._collector = collector
        self._feed = feed
        self._faults = faults

    def add_routes(self, app: web.Application) -> None:
        app.router.add_get("/", self._get_page)
        app.router.add_static("/static", _STATIC_DIRECTORY)
        app.router.add_get("/api/snapshot", self._get_snapshot)
        app.router.add_get("/api/cutout", self._get_cutout)
        app.router.add_put("/api/{kind:links|sites}/{name}/{state:up|down}", self._set_fault)

    async def _get_page(self, request: web.Request) -> web.StreamResponse:
        return web.FileResponse(_STATIC_DIRECTORY / "index.html")

    async def _get_snapshot(self, request: web.Request) -> web.Response:
        snapshot = self._collector.create_snapshot()
        if self._faults is not None:
            snapshot.faults = FaultStates(
                links={name: self._faults.is_link_up(name) for name in self._config.links},
                sites={name: self._faults.is_site_up(name) for name in self._config.sites},
            )
        response = web.Response(body=msgspec.json.encode(snapshot), content_type="application/json")
        response.enable_compression()
        return response

    async def _get_cutout(self, request: web.Request) -> web.Response:
        cutout = self._feed.get_cutout(request.query.get("alert_id", ""), request.query.get("kind", ""))
        if cutout is None:
            raise web.HTTPNotFound
        return web.Response(body=cutout, content_type="image/png")

    async def _set_fault(self, request: web.Request) -> web.Response:
        name, is_link = request.match_info["name"], request.match_info["kind"] == "links"
        if self._faults is None or name not in (self._config.links if is_link else self._config.sites):
            raise web.HTTPNotFound
        set_state = self._faults.set_link_up if is_link else self._faults.set_site_up
        await set_state(name, request.match_info["state"] == "up")
        return web.Response(status=204)
