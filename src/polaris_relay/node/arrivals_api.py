"""The ledger's route of the arrivals feed. Its work takes turns with the ledger's own steps."""

import time
from collections.abc import Generator

from aiohttp import web

from polaris_relay.ledger.arrivals import ArrivalCache, PageBuilder, create_arrival_condition, find_arrived
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.model.arrivals import ARRIVALS_PATH, ArrivalPage, ArrivalRequest, decode_cursor
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.node.http_server import get_principal, read_json_body, require_role
from polaris_relay.node.ledger_driver import LedgerDriver
from polaris_relay.node.request_pacing import RequestPacer
from polaris_relay.runtime.http import create_json_response
from polaris_relay.security.credentials import CredentialRole

_EMBARGO_CHECK_INTERVAL_S = 5.0
_MAX_THREAD_SHARE = 1 / 3
"""Of the ledger's thread, for all consumers together."""
_MAX_INCOMPLETE_WAIT_S = 0.5
"""A ledger that cannot see the whole site answers soon, so that the consumer can ask another."""


class ArrivalsApi:
    def __init__(self, driver: LedgerDriver) -> None:
        self._driver = driver
        self._cache = ArrivalCache()
        self._pacer = RequestPacer(driver, "requests for arrivals", _MAX_THREAD_SHARE)

    def list_routes(self) -> list[web.RouteDef]:
        return [web.post(ARRIVALS_PATH, require_role(self._list_arrivals, CredentialRole.READER))]

    async def _list_arrivals(self, request: web.Request) -> web.Response:
        with self._pacer.admit_request():
            return await self._wait_for_page(request)

    async def _wait_for_page(self, request: web.Request) -> web.Response:
        body, principal = await read_json_body(request, ArrivalRequest), get_principal(request)

        def create_builder(core: LedgerCore) -> PageBuilder:
            return PageBuilder(core, body, principal, self._cache, time.monotonic())

        if (text := body.cursor) is None:
            cursor = await self._pacer.run_in_slices(lambda core: create_builder(core).create_cursor())
        else:
            cursor = await self._pacer.call_core(lambda core, now: decode_cursor(text, body.selection))

        def build_page(core: LedgerCore) -> Generator[None, None, tuple[ArrivalPage, SequenceSet]]:
            arrived = find_arrived(core)
            return (yield from create_builder(core).build_page(cursor)), arrived | cursor.examined

        start_time = time.monotonic()
        while True:
            page, examined = await self._pacer.run_in_slices(build_page)
            wait_s = min(body.wait_s, _MAX_INCOMPLETE_WAIT_S) if page.incomplete_reason else body.wait_s
            remaining_s = start_time + wait_s - time.monotonic()
            # A new consumer gets its cursor at once, so that a crash in its first wait skips nothing.
            if page.arrivals or page.has_more or body.cursor is None or remaining_s <= 0:
                return create_json_response(page)
            condition = create_arrival_condition(examined)
            await self._driver.wait_until(condition, min(remaining_s, _EMBARGO_CHECK_INTERVAL_S))
