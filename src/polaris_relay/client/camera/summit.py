"""The requests of an ingest client to the summit's ledgers. Each is tried once at every replica."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

import msgspec

from polaris_relay.client.camera.journal import IngestJournal
from polaris_relay.client.camera.ledger_stream import LedgerStream
from polaris_relay.client.connections import ConnectionPool, Request
from polaris_relay.client.ledgers import HEDGE_DELAY_S, LedgerSelector
from polaris_relay.config.cluster import SiteRole
from polaris_relay.model.api import ClockComparison, Declaration, SummitIdentity, UploadPlan
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import ObjectKey, ObjectKind
from polaris_relay.protocol.adaptive_timeout import AdaptiveTimeout
from polaris_relay.protocol.ingest_stream import NO_BODY, RequestKind, encode_body

_MAX_CLOCK_ERROR_S = 0.25
_MAX_HEDGE_DELAY_S = 2.0
_TOKEN_LIFETIME_S = 0.1
"""Shorter than the restart of a ledger."""

T = TypeVar("T")
Token = tuple[bytes | None, ClockComparison | None]
"""An image's commit token, and a comparison of the clocks."""


def add_token(declaration: Declaration, token: Token) -> Declaration:
    return msgspec.structs.replace(declaration, token=token[0], clocks=token[1])


class Summit:
    def __init__(self, connections: ConnectionPool, journal: IngestJournal) -> None:
        self._connections = connections
        self._journal = journal
        self._config = connections.get_config()
        self.site = self._config.get_site(SiteRole.SOURCE)
        self._ledgers = LedgerSelector(self._config)
        self._streams: dict[str, LedgerStream] = {}
        self.reply_timeout = AdaptiveTimeout(_MAX_HEDGE_DELAY_S)
        self._comparison: asyncio.Task[ClockComparison] | None = None
        self._comparison_time = -math.inf

    def close(self) -> None:
        if self._comparison is not None:
            self._comparison.cancel()
        while self._streams:
            self._streams.popitem()[1].close()

    def list_ledgers(self) -> list[str]:
        """The one that answered last comes first."""
        if (config := self._connections.get_config()) is not self._config:
            self._config = config
            self._ledgers.set_ledgers(self.site, config.list_ledgers(self.site))
        return self._ledgers.get_ledgers(self.site)

    def get_stream(self, ledger: str) -> LedgerStream:
        if (stream := self._streams.get(ledger)) is None or not stream.is_usable:
            outdated, stream = stream, LedgerStream(self._connections, ledger)
            self._streams[ledger] = stream
            if outdated is not None:
                outdated.close()
        return stream

    async def open_streams(self) -> None:
        await asyncio.wait([self.get_stream(ledger).connection_task for ledger in self.list_ledgers()])

    async def request_json(self, request: Request, reply_type: type[T]) -> T:
        return await self._call_ledger(lambda name: self._connections.request_json(name, request, reply_type))

    async def request_plan(self, declaration: Declaration, first_ledger: str | None = None) -> UploadPlan:
        if program := self._connections.get_config().get_program(declaration.exposure.instrument):
            declaration = msgspec.structs.replace(declaration, default_program=program)
        send_request = partial(
            self._send_request, RequestKind.DECLARATION, UploadPlan, encode_body(declaration)
        )
        return await self._call_ledger(send_request, first_ledger)

    async def fetch_token(self, key: ObjectKey, resubmit: bool) -> Token:
        """The token is durable by then. With `resubmit`, the image never has one again."""
        if key.kind is not ObjectKind.IMAGE:
            return None, None
        journal = self._journal
        if resubmit:
            await journal.run_write(partial(journal.erase_token, key.object_id))
            return None, await self._share_comparison()
        clocks = await self._share_comparison()
        token = await journal.run_write(
            partial(journal.record_token, key.object_id, clocks.summit.incarnation)
        )
        return token, clocks

    async def _call_ledger(
        self, send_request: Callable[[str], Awaitable[T]], first_ledger: str | None = None
    ) -> T:
        self.list_ledgers()
        delay_s = self.reply_timeout.get_timeout_s(HEDGE_DELAY_S, time.monotonic())
        return await self._ledgers.call_ledger(
            self.site, send_request, hedge_delay_s=delay_s, first_ledger=first_ledger
        )

    async def _send_request(
        self, kind: RequestKind, reply_type: type[T], body: msgspec.Raw, ledger: str
    ) -> T:
        """The request is sent again if an open stream turns out to be closed."""
        stream, start_time = self.get_stream(ledger), time.monotonic()
        was_open = stream.connection_task.done()
        try:
            reply = await stream.send_request(kind, reply_type, body)
        except RetryableError:
            if not was_open or stream.error is None or stream.has_timed_out:
                raise
            return await self.get_stream(ledger).send_request(kind, reply_type, body)
        self.reply_timeout.record_reply(start_time, time.monotonic())
        return reply

    async def _share_comparison(self) -> ClockComparison:
        """The images of a burst share one request. An outdated token can only delay its image's batch."""
        task = self._comparison
        if task is None or (task.done() and time.monotonic() > self._comparison_time + _TOKEN_LIFETIME_S):
            task = self._comparison = asyncio.create_task(self._compare_clocks())
            # Marks the exception as retrieved, in case every caller has been cancelled.
            task.add_done_callback(lambda task: task.cancelled() or task.exception())
        return await asyncio.shield(task)

    async def _compare_clocks(self) -> ClockComparison:
        """Ask a second time after a slow reply, because the error is up to the time that a request takes."""
        send_request = partial(self._send_request, RequestKind.INCARNATION, SummitIdentity, NO_BODY)
        start_time = time.monotonic()
        summit = await self._call_ledger(send_request)
        if time.monotonic() - start_time > _MAX_CLOCK_ERROR_S:
            summit = await self._call_ledger(send_request)
        self._comparison_time = time.monotonic()
        return ClockComparison(summit, time.time())
