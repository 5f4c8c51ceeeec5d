"""The dashboard's routes. An expected failure is a reply with an `error` text, which the page shows."""

import asyncio
import time
from pathlib import Path
from typing import cast

import msgspec
from aiohttp import web

from polaris_relay.client.operations.object_details import fetch_object_details
from polaris_relay.client.operator import AsyncOperatorClient
from polaris_relay.dashboard.alert_feed import AlertFeed
from polaris_relay.dashboard.collector import Collector
from polaris_relay.dashboard.faults import FaultController, TargetKind
from polaris_relay.model.api import ErrorBody
from polaris_relay.model.errors import NotFoundError, PolarisError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind

_STATIC_DIRECTORY = Path(__file__).with_name("static")
_ALERT_TIMEOUT_S = 13.0
"""Below the page's REQUEST_TIMEOUT_MS, after which it reports that this server does not answer."""


def _create_reply(value: object) -> web.Response:
    response = web.Response(body=msgspec.json.encode(value), content_type="application/json")
    response.enable_compression()
    return response


class DashboardRoutes:
    def __init__(
        self,
        client: AsyncOperatorClient,
        collector: Collector,
        feed: AlertFeed,
        faults: FaultController | None,
    ) -> None:
        self._client = client
        self._collector = collector
        self._feed = feed
        self._faults = faults

    def add_routes(self, app: web.Application) -> None:
        app.router.add_get("/", self._get_page)
        app.router.add_static("/static", _STATIC_DIRECTORY)
        app.router.add_get("/api/snapshot", self._get_snapshot)
        app.router.add_get("/api/image", self._get_image)
        app.router.add_get("/api/alert", self._get_alert)
        app.router.add_get("/api/cutout", self._get_cutout)
        app.router.add_put("/api/{kind:links|sites}/{name}/{state:up|down}", self._set_fault)

    async def _get_page(self, request: web.Request) -> web.StreamResponse:
        return web.FileResponse(_STATIC_DIRECTORY / "index.html")

    async def _get_snapshot(self, request: web.Request) -> web.Response:
        snapshot = await self._collector.get_snapshot()
        # The ledgers also know the withdrawals that the subscription has missed.
        self._feed.record_withdrawals(self._collector.withdrawn_image_ids)
        snapshot = msgspec.structs.replace(
            snapshot,
            alerts=self._feed.list_alerts(),
            withdrawn_image_ids=self._feed.list_withdrawn_ids(),
            subscriber_error=self._feed.error,
            faults=self._faults.get_states() if self._faults else None,
        )
        return _create_reply(snapshot)

    async def _get_image(self, request: web.Request) -> web.Response:
        image_id = request.query.get("id", "")
        try:
            key = ObjectKey(ObjectKind.IMAGE, image_id)
            return _create_reply(await fetch_object_details(self._client, key, time.time()))
        except NotFoundError:
            return _create_reply(ErrorBody(f"No site that answers knows an image with the ID {image_id}."))
        except PolarisError as error:
            return _create_reply(ErrorBody(str(error)))

    async def _get_alert(self, request: web.Request) -> web.Response:
        alert_id = request.query.get("id", "")
        try:
            async with asyncio.timeout(_ALERT_TIMEOUT_S):
                return _create_reply(await self._feed.find_alert(alert_id))
        except TimeoutError:
            return _create_reply(ErrorBody(f"No gateway has answered within {_ALERT_TIMEOUT_S:g} s."))
        except NotFoundError:
            return _create_reply(ErrorBody(f"Alert {alert_id} not found: no gateway that answers has it."))
        except PolarisError as error:
            return _create_reply(ErrorBody(str(error)))

    async def _get_cutout(self, request: web.Request) -> web.Response:
        cutout = self._feed.get_cutout(request.query.get("alert_id", ""), request.query.get("kind", ""))
        if cutout is None:
            raise web.HTTPNotFound
        return web.Response(body=cutout, content_type="image/png")

    async def _set_fault(self, request: web.Request) -> web.Response:
        config = self._client.config
        kind, name = cast(TargetKind, request.match_info["kind"]), request.match_info["name"]
        if self._faults is None or name not in (config.links if kind == "links" else config.sites):
            raise web.HTTPNotFound
        try:
            await self._faults.set_state(kind, name, request.match_info["state"] == "up")
        except PolarisError as error:
            return _create_reply(ErrorBody(str(error)))
        return _create_reply({})
