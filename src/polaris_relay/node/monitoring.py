"""The liveness, readiness and metrics routes that every node serves."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec
from aiohttp import web

from polaris_relay.health.problems import HealthProblem
from polaris_relay.model.api import Liveness, NodeStatus, SiteStatus
from polaris_relay.model.errors import ProtocolError
from polaris_relay.node.metrics import render_metrics
from polaris_relay.security.credentials import CredentialRole, get_peer_identity
from polaris_relay.transport.channel_table import ChannelStatus

_METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"

Status = TypeVar("Status", bound=SiteStatus | NodeStatus)


def add_monitoring_routes(
    app: web.Application,
    *,
    is_ready: Callable[[], bool],
    collect: Callable[[], Awaitable[Status]],
    admits_readers: bool = False,
    get_liveness: Callable[[], Liveness] = lambda: Liveness("alive"),
    list_channels: Callable[[], list[ChannelStatus]] = list,
    find_problems: Callable[[Status], list[HealthProblem]] = lambda status: [],
    find_contacts: Callable[[Status], dict[str, bool]] = lambda status: {},
) -> None:
    """Add /healthz, /readyz and /metrics to `app`.

    /metrics requires a certificate of the cluster even on a gateway, whose listener accepts clients
    without one. The other two routes disclose nothing, so a load balancer may probe a gateway.
    """

    async def handle_liveness(request: web.Request) -> web.Response:
        return web.json_response(msgspec.to_builtins(get_liveness()))

    async def handle_readiness(request: web.Request) -> web.Response:
        if not is_ready():
            return web.json_response({"error": "the node is not ready"}, status=503)
        return web.json_response({"status": "ready"})

    async def handle_metrics(request: web.Request) -> web.Response:
        try:
            identity = get_peer_identity(request.get_extra_info("peercert"))
        except ProtocolError as error:
            return web.json_response(
                {"error": f"/metrics requires a client certificate: {error}"}, status=403
            )
        if identity.role is CredentialRole.READER and not admits_readers:
            return web.json_response({"error": "/metrics counts the images of every program"}, status=403)
        status = await collect()
        return web.Response(
            body=render_metrics(status, list_channels(), find_problems(status), find_contacts(status)),
            headers={"Content-Type": _METRICS_CONTENT_TYPE},
        )

    app.router.add_get("/healthz", handle_liveness)
    app.router.add_get("/readyz", handle_readiness)
    app.router.add_get("/metrics", handle_metrics)
