"""Answers a ledger's listings without delaying its commits.

The ledger's thread summarizes at most _MAX_INLINE_OBJECTS objects in one step, which costs as much as a
status request. The query process reads and encodes a longer listing from read-only connections. It takes
one listing at a time, and none while a fresh image is in progress: even at the lowest priority, it slows down
the pipeline on a host that they share (journal/decisions/query-isolation.md).
"""

import asyncio
import contextlib
import pickle
import time
from functools import partial
from pathlib import Path

from aiohttp import web

from polaris_relay.ledger import status
from polaris_relay.ledger.core import LedgerCore
from polaris_relay.ledger.summaries import CustodySnapshot
from polaris_relay.model.api import ObjectSummary
from polaris_relay.model.errors import RetryableError
from polaris_relay.model.identifiers import ObjectKind
from polaris_relay.node.ledger_driver import LedgerDriver
from polaris_relay.runtime.http import create_json_response
from polaris_relay.runtime.query_process import QueryProcess, forward_reply, send_query
from polaris_relay.storage.catalog import CatalogRow

_MAX_INLINE_OBJECTS = 64
"""Covers the newest images that a health check reads."""
_MANIFEST_READS_PER_STEP = 8
_MAX_PENDING_LISTINGS = 128
_MAX_PAUSE_S = 3.0
"""Listings run for at least half as long after each pause, so that continuous images cannot starve them."""
_UPLOAD_GAP_S = 0.5


def _is_between_images(core: LedgerCore) -> bool:
    is_uploading = time.monotonic() - core.context.timeline.latest_arrival_time < _UPLOAD_GAP_S
    return not (is_uploading or core.images.fresh_manifests)


def _take_snapshot(core: LedgerCore) -> CustodySnapshot:
    core.batches.commit()  # The query process reads only what is committed.
    return core.milestones.take_snapshot()


class LedgerLister:
    def __init__(self, driver: LedgerDriver, node_name: str, directory: Path) -> None:
        self._driver = driver
        self._process = QueryProcess("polaris_relay.node.ledger_queries", node_name, directory)
        self._step_lock = asyncio.Lock()
        """Admits the work of one listing to each step of the ledger."""
        self._process_lock = asyncio.Lock()
        self._pending_count = 0
        self._next_pause_time = 0.0

    def close(self) -> None:
        self._process.close()

    async def list_objects(
        self, request: web.Request, kind: ObjectKind, since: float | None, until: float | None, limit: int
    ) -> web.StreamResponse:
        if self._pending_count >= _MAX_PENDING_LISTINGS:
            raise RetryableError(f"{_MAX_PENDING_LISTINGS} listings are in progress at this ledger")

        def list_if_short(core: LedgerCore, now: float) -> list[ObjectSummary] | None:
            rows = core.context.catalog.list_objects(kind, since, until, min(limit, _MAX_INLINE_OBJECTS + 1))
            return (
                None if rows[_MAX_INLINE_OBJECTS:] else status.list_objects(core, kind, since, until, limit)
            )

        self._pending_count += 1
        try:
            async with self._step_lock:
                summaries = await self._driver.call_core(list_if_short)
            if summaries is not None:
                return create_json_response(summaries)
            async with contextlib.AsyncExitStack() as stack:
                async with self._process_lock:
                    await self._wait_for_fresh_images()
                    arguments = await self._prepare_listing(kind, since, until, limit)
                    query = send_query(self._process.get_address(), "encode_listing", *arguments, limit)
                    reply = await stack.enter_async_context(query)
                return await forward_reply(reply, request)
        finally:
            self._pending_count -= 1

    async def _wait_for_fresh_images(self) -> None:
        if (start_time := time.monotonic()) >= self._next_pause_time:
            await self._driver.wait_until(_is_between_images, _MAX_PAUSE_S)
            now = time.monotonic()
            self._next_pause_time = now + (now - start_time) / 2

    async def _prepare_listing(
        self, kind: ObjectKind, since: float | None, until: float | None, limit: int
    ) -> tuple[object, ...]:
        snapshot, summaries = await self._driver.call_core(
            lambda core, now: (
                _take_snapshot(core),
                status.list_stalled_objects(core, kind, since, until),
            )
        )
        address = self._process.get_address()
        async with send_query(address, "read_rows", snapshot, kind, since, until, limit) as reply:
            rows, encoded_rows = pickle.loads(await reply.read())

        def summarize_rows(rows: list[CatalogRow], core: LedgerCore, now: float) -> list[ObjectSummary]:
            return status.summarize_rows(core, snapshot, rows)

        for start in range(0, len(rows), _MANIFEST_READS_PER_STEP):
            step = partial(summarize_rows, rows[start : start + _MANIFEST_READS_PER_STEP])
            async with self._step_lock:
                summaries += await self._driver.call_core(step)
        return snapshot, encoded_rows, summaries
