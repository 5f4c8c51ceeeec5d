"""The ledger's route of the arrivals feed. Its work takes turns with the ledger's own steps."""

import asyncio
import time
from collections.abc import Callable, Generator
from typing import TypeVar

from aiohttp import web

from polaris_relay.ledger.arrivals import ArrivalCache, PageBuilder, create_arrival_condition, find_arrived
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.model.arrivals import ARRIVALS_PATH, ArrivalPage, ArrivalRequest, decode_cursor
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.sequence import SequenceSet
from polaris_relay.node.http_server import get_principal, read_json_body, require_role
from polaris_relay.node.ledger_driver import LedgerDriver
from polaris_relay.runtime.http import create_json_response
from polaris_relay.security.credentials import CredentialRole

_EMBARGO_CHECK_INTERVAL_S = 5.0
_SLICE_S = 0.005
_MAX_THREAD_SHARE = 1 / 3
"""Of the ledger's thread, for all consumers together."""
_MAX_PENDING_REQUESTS = 256
_MAX_INCOMPLETE_WAIT_S = 0.5
"""A ledger that cannot see the whole site answers soon, so that the consumer can ask another."""

T = TypeVar("T")


class ArrivalsApi:
    def __init__(self, driver: LedgerDriver) -> None:
        self._driver = driver
        self._cache = ArrivalCache()
        self._slice_lock = asyncio.Lock()
        self._next_slice_time = 0.0
        self._pending_count = 0

    def list_routes(self) -> list[web.RouteDef]:
        return [web.post(ARRIVALS_PATH, require_role(self._list_arrivals, CredentialRole.READER))]

    async def _list_arrivals(self, request: web.Request) -> web.Response:
        if self._pending_count >= _MAX_PENDING_REQUESTS:
            raise RetryableError(
                f"{_MAX_PENDING_REQUESTS} requests for arrivals are in progress at this ledger"
            )
        self._pending_count += 1
        try:
            return await self._wait_for_page(request)
        finally:
            self._pending_count -= 1

    async def _wait_for_page(self, request: web.Request) -> web.Response:
        body, principal = await read_json_body(request, ArrivalRequest), get_principal(request)

        def create_builder(core: LedgerCore) -> PageBuilder:
            return PageBuilder(core, body, principal, self._cache, time.monotonic())

        if body.cursor is None:
            cursor = await self._run_in_slices(lambda core: create_builder(core).create_cursor())
        else:
            cursor = decode_cursor(body.cursor, body.selection)

        def build_page(core: LedgerCore) -> Generator[None, None, tuple[ArrivalPage, SequenceSet]]:
            arrived = find_arrived(core)
            return (yield from create_builder(core).build_page(cursor)), arrived | cursor.examined

        start_time = time.monotonic()
        while True:
            page, examined = await self._run_in_slices(build_page)
            wait_s = min(body.wait_s, _MAX_INCOMPLETE_WAIT_S) if page.incomplete_reason else body.wait_s
            remaining_s = start_time + wait_s - time.monotonic()
            # A new consumer gets its cursor at once, so that a crash in its first wait skips nothing.
            if page.arrivals or page.has_more or body.cursor is None or remaining_s <= 0:
                return create_json_response(page)
            condition = create_arrival_condition(examined)
            await self._driver.wait_until(condition, min(remaining_s, _EMBARGO_CHECK_INTERVAL_S))

    async def _run_in_slices(self, start_work: Callable[[LedgerCore], Generator[None, None, T]]) -> T:
        work: Generator[None, None, T] | None = None
        results: list[T] = []

        def run_slice(core: LedgerCore, now: float) -> None:
            nonlocal work
            work, start_time = work or start_work(core), time.monotonic()
            try:
                while time.monotonic() < start_time + _SLICE_S:
                    next(work)
            except StopIteration as stop:
                results.append(stop.value)
            finally:
                self._next_slice_time = start_time + (time.monotonic() - start_time) / _MAX_THREAD_SHARE

        while not results:
            async with self._slice_lock:
                await asyncio.sleep(self._next_slice_time - time.monotonic())
                await self._driver.call_core(run_slice)
        return results[0]
