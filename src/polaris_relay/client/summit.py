"""The requests of an ingest client to the summit's ledgers. Each is tried once at every replica."""

import asyncio
import time
from typing import TypeVar

import msgspec

from polaris_relay.client.connections import ConnectionPool, Request
from polaris_relay.client.journal import IngestJournal
from polaris_relay.client.ledgers import LedgerSelector
from polaris_relay.config.cluster import SiteRole
from polaris_relay.model.api import ClockComparison, Declaration, SummitIdentity, UploadPlan
from polaris_relay.model.identifiers import ObjectKey, ObjectKind

_MAX_CLOCK_ERROR_S = 0.25

T = TypeVar("T")
Token = tuple[bytes | None, ClockComparison | None]
"""An image's commit token, and a comparison of the clocks."""


def add_token(declaration: Declaration, token: Token) -> Declaration:
    return msgspec.structs.replace(declaration, token=token[0], clocks=token[1])


class Summit:
    def __init__(self, connections: ConnectionPool, journal: IngestJournal) -> None:
        self._connections = connections
        self._journal = journal
        self.site = connections.get_config().get_site(SiteRole.SOURCE)
        self._ledgers = LedgerSelector(connections.get_config())

    def list_ledgers(self) -> list[str]:
        return self._connections.get_config().list_ledgers(self.site)

    async def request_json(self, request: Request, reply_type: type[T], first_ledger: str | None = None) -> T:
        self._ledgers.set_ledgers(self.site, self.list_ledgers())
        return await self._ledgers.call_ledger(
            self.site,
            lambda ledger: self._connections.request_json(ledger, request, reply_type),
            first_ledger=first_ledger,
        )

    async def request_plan(self, declaration: Declaration, first_ledger: str | None = None) -> UploadPlan:
        request = Request.with_json("POST", "/v1/declarations", declaration)
        return await self.request_json(request, UploadPlan, first_ledger)

    async def fetch_token(self, key: ObjectKey, resubmit: bool) -> Token:
        """The token is durable by then. With `resubmit`, the image never has one again."""
        if key.kind is not ObjectKind.IMAGE:
            return None, None
        if resubmit:
            await asyncio.to_thread(self._journal.erase_token, key.object_id)
            return None, await self._compare_clocks()
        clocks = await self._compare_clocks()
        return await asyncio.to_thread(
            self._journal.record_token, key.object_id, clocks.summit.incarnation
        ), clocks

    async def _compare_clocks(self) -> ClockComparison:
        """Ask a second time after a slow reply, because the error is up to the time that a request takes."""
        request, start_time = Request("GET", "/v1/incarnation"), time.monotonic()
        summit = await self.request_json(request, SummitIdentity)
        if time.monotonic() - start_time > _MAX_CLOCK_ERROR_S:
            summit = await self.request_json(request, SummitIdentity)
        return ClockComparison(summit, time.time())
