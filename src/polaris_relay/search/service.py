"""The queries that a gateway's stream workers forward to its query process.

Invariants:
- A token has one query in progress, and the CPU time of its steps is charged to the token's budget. Tokens
  within their budget go first, and the others share the remaining time.
- The queues, the CPU time of a search and the memory of all results are bounded.
"""

import asyncio
import contextlib
import logging
import pickle
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

from aiohttp import web

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.limits import check_queue_length
from polaris_relay.gateway.openapi import PENDING_HEADER, parse_count
from polaris_relay.gateway.scheduler import Account, Steps, WorkScheduler
from polaris_relay.gateway.sky_selections.store import SelectionStore
from polaris_relay.gateway.state import StoreSnapshot, explain_incompleteness
from polaris_relay.gateway_api.alert_search import (
    ALLOW_PARTIAL,
    COMPLETE_HEADER,
    CONTENT_TYPES,
    WARNING_HEADER,
    ResultFormat,
)
from polaris_relay.gateway_api.image_selection import parse_selection
from polaris_relay.gateway_api.instruments import parse_instruments
from polaris_relay.gateway_api.stream import MAX_LISTED_IMAGES
from polaris_relay.model.errors import InvalidInputError, LimitExceededError, PolarisError, RetryableError
from polaris_relay.runtime.http import create_json_response
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.search.alert_query import convert_cone_search, parse_alert_query, parse_time_range
from polaris_relay.search.formats import encode_result, encode_votable_error
from polaris_relay.search.image_listing import ImageLister
from polaris_relay.search.index import AlertIndex
from polaris_relay.search.results import ResultSet
from polaris_relay.search.scan import AlertScanner
from polaris_relay.security.tokens import TokenClaims
from polaris_relay.storage.readers import BatchReader

logger = logging.getLogger(__name__)

MAX_SEARCH_CPU_S = 30.0
_MAX_PENDING_QUERIES = 512
_WRITE_TIMEOUT_S = 60.0
"""A client that reads no chunk for this long loses its result, which frees the memory."""
_MAX_WARNING_LENGTH = 500
"""In a header. A warning can quote a name from the filter."""
_INDEX_INTERVAL_S = 1.0
_INDEX_RETRY_INTERVAL_S = 30.0


class QueryService:
    def __init__(self, config: ClusterConfig, node_name: str) -> None:
        self._config = config
        self._directory = Path(config.nodes[node_name].data_directory)
        self._scheduler = WorkScheduler()
        self._selections = SelectionStore(self._directory, self._scheduler)
        self._index = AlertIndex(self._directory)
        self._scanner = AlertScanner(self._directory, self._index)
        self._lister = ImageLister(config, node_name, self._scanner.withdrawn)
        self._is_index_loaded = asyncio.Event()
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._query_counts: Counter[str] = Counter()
        self._open_results: set[ResultSet] = set()
        self._tasks = TaskSet(is_essential=True)
        self._tasks.start_task(self._scheduler.run_jobs())
        self._tasks.start_task(self._maintain_index())

    async def list_images(
        self, request: web.Request, claims: TokenClaims, query: dict[str, str], snapshot: StoreSnapshot
    ) -> web.Response:
        limit = parse_count("limit", query["limit"], MAX_LISTED_IMAGES)
        arguments = *parse_time_range(query), limit, parse_selection(query), claims.principal
        async with self._acquire_account(claims) as account:
            listings, has_pending = await self._lister.list_images(account, snapshot, *arguments)
            warning = explain_incompleteness(snapshot.is_current, snapshot.unfetched_count)
            if warning is None and not has_pending:
                warning = (
                    "the summit is unreachable or this site has no current ledger, "
                    "so images without a batch are absent"
                )
            if warning and query.get(ALLOW_PARTIAL) != "true":
                raise RetryableError(f"the listing would be incomplete: {warning}")
            headers = {PENDING_HEADER: str(has_pending).lower(), COMPLETE_HEADER: str(not warning).lower()}
            if warning:
                headers[WARNING_HEADER] = warning
            return await account.run_call(lambda: create_json_response(listings, headers=headers))

    async def search_cone(
        self, request: web.Request, claims: TokenClaims, query: dict[str, str], snapshot: StoreSnapshot
    ) -> web.StreamResponse:
        try:
            return await self.search_alerts(request, claims, convert_cone_search(query), snapshot)
        except LimitExceededError:
            raise
        except (InvalidInputError, RetryableError) as error:  # The standard reports errors in the document.
            headers = {"Content-Type": CONTENT_TYPES[ResultFormat.VOTABLE]}
            return web.Response(body=encode_votable_error(str(error)), headers=headers)

    async def search_alerts(
        self, request: web.Request, claims: TokenClaims, parameters: dict[str, str], snapshot: StoreSnapshot
    ) -> web.StreamResponse:
        selection = BatchSelection(parse_instruments(parameters), claims.principal, self._config)
        query = parse_alert_query(parameters, selection)
        warning = explain_incompleteness(snapshot.is_current, snapshot.missing_count)
        if warning and query.alert_id is not None:
            if self._scanner.find_alert_sequence(query.alert_id, selection) is None:
                raise RetryableError(f"cannot tell whether alert {query.alert_id[:350]!r} exists: {warning}")
            warning = None
        elif warning and not query.allows_partial:
            raise RetryableError(f"the result would be incomplete: {warning}")
        await self._is_index_loaded.wait()
        async with self._acquire_account(claims) as account:
            watchlist, region = await self._selections.open_selections(claims, parameters)
            results = ResultSet(query.limit, watchlist is not None, self._open_results)
            if warning:
                results.add_warnings([warning])
            self._open_results.add(results)
            try:
                steps = self._scanner.find_alerts(query, watchlist, region, snapshot.durable, results)
                await account.run_steps(_limit_cpu_time(steps))
                return await _send_result(request, account, results, query.result_format, not warning)
            finally:
                self._open_results.remove(results)

    async def take_unreadable_batches(self, request: web.Request) -> web.Response:
        return web.Response(body=pickle.dumps(self._index.take_unreadable()))

    @contextlib.asynccontextmanager
    async def _acquire_account(self, claims: TokenClaims) -> AsyncIterator[Account]:
        check_queue_length(claims, self._query_counts[claims.token_id])
        if self._query_counts.total() >= _MAX_PENDING_QUERIES:
            raise RetryableError(f"{_MAX_PENDING_QUERIES} queries are in progress at this gateway")
        self._query_counts[claims.token_id] += 1
        try:
            async with self._locks[claims.token_id]:
                yield self._scheduler.get_account(claims, is_bulk=False)
        finally:
            self._query_counts[claims.token_id] -= 1

    async def _maintain_index(self) -> None:
        try:
            await asyncio.to_thread(self._index.load_files)
        finally:
            self._is_index_loaded.set()
        while True:
            try:
                delay_s = 0 if await asyncio.to_thread(self._update_index) else _INDEX_INTERVAL_S
            except (PolarisError, OSError) as error:
                logger.warning("cannot update the search index: %s", error)
                delay_s = _INDEX_RETRY_INTERVAL_S
            self._scanner.close_replaced_files()
            await asyncio.sleep(delay_s)

    def _update_index(self) -> bool:
        with contextlib.closing(BatchReader(self._directory)) as batches:
            stored = batches.read_durable_sequences()
        return self._index.update_files(stored)


def _limit_cpu_time(steps: Steps[None]) -> Steps[None]:
    total_s, start_s = 0.0, time.thread_time()
    for _ in steps:
        if (total_s := total_s + time.thread_time() - start_s) > MAX_SEARCH_CPU_S:
            raise InvalidInputError(
                f"the search exceeds {MAX_SEARCH_CPU_S:g} s of CPU time: narrow its time range, or add a "
                "cone, a watch list or a region"
            )
        yield
        start_s = time.thread_time()


async def _send_result(
    request: web.Request, account: Account, results: ResultSet, result_format: ResultFormat, is_complete: bool
) -> web.StreamResponse:
    chunks = encode_result(await account.run_call(results.join_tables), results, result_format)
    response = web.StreamResponse(headers={"Content-Type": CONTENT_TYPES[result_format]})
    response.headers[COMPLETE_HEADER] = str(is_complete).lower()
    truncation = ["the limit has cut off older alerts"] * results.is_truncated
    for warning in results.warnings + truncation:
        response.headers.add(WARNING_HEADER, warning.encode("unicode_escape").decode()[:_MAX_WARNING_LENGTH])
    await response.prepare(request)
    with contextlib.suppress(ConnectionError):
        while (chunk := await account.run_call(partial(next, chunks, None))) is not None:
            await asyncio.wait_for(response.write(chunk), _WRITE_TIMEOUT_S)
    return response
