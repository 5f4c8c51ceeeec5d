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
from typing import TypeVar

from aiohttp import web

from polaris_relay.config.cluster import ClusterConfig
from polaris_relay.gateway.batch_selection import BatchSelection
from polaris_relay.gateway.filters import compile_filter
from polaris_relay.gateway.histories import HistoryRequest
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
from polaris_relay.gateway_api.sky_selections import SelectionKind
from polaris_relay.gateway_api.stream import MAX_LISTED_IMAGES
from polaris_relay.model.alerts import parse_alert_id
from polaris_relay.model.errors import InvalidInputError, LimitExceededError, PolarisError, RetryableError
from polaris_relay.model.withdrawals import explain_possible_withdrawal
from polaris_relay.runtime.http import create_json_response
from polaris_relay.runtime.tasks import TaskSet
from polaris_relay.search.alert_query import convert_cone_search, parse_alert_query, parse_time_range
from polaris_relay.search.exposure_coverage import find_coverage
from polaris_relay.search.formats import encode_result, encode_votable_error
from polaris_relay.search.histories import HistoryFinder
from polaris_relay.search.history_service import HistoryService
from polaris_relay.search.image_listing import ImageLister
from polaris_relay.search.index import AlertIndex
from polaris_relay.search.light_curves import LightCurveSearch, parse_light_curve_query
from polaris_relay.search.results import ResultSet
from polaris_relay.search.scan import AlertScanner
from polaris_relay.search.sources import MAX_OPEN_FILES, SourceReader
from polaris_relay.security.tokens import TokenClaims
from polaris_relay.storage.readers import BatchReader, take_index_corruption

logger = logging.getLogger(__name__)

T = TypeVar("T")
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
        self._sources = SourceReader(self._directory, self._index)
        self._scanner = AlertScanner(self._sources)
        self._lister = ImageLister(config, node_name, self._sources.withdrawals)
        self._history_finder = HistoryFinder(self._sources)
        self._histories = HistoryService(config, node_name, self._history_finder)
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
            listings, has_pending, warnings = await self._lister.list_images(account, snapshot, *arguments)
            warning = explain_incompleteness(snapshot.is_current, snapshot.unfetched_count)
            if warning is None and not has_pending:
                warning = (
                    "the summit is unreachable or this site has no current ledger, "
                    "so images without a batch are absent"
                )
            if warning and query.get(ALLOW_PARTIAL) != "true":
                raise RetryableError(f"the listing would be incomplete: {warning}")
            headers = {PENDING_HEADER: str(has_pending).lower()}
            response = await account.run_call(lambda: create_json_response(listings, headers=headers))
        _add_headers(response, not warning, [*filter(None, [warning]), *warnings])
        return response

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
            if self._scanner.find_alert_sequence(query.alert_id, selection, snapshot.durable) is None:
                raise RetryableError(f"cannot tell whether alert {query.alert_id[:350]!r} exists: {warning}")
        elif warning and not query.allows_partial:
            raise RetryableError(f"the result would be incomplete: {warning}")
        await self._is_index_loaded.wait()
        async with self._acquire_account(claims) as account:
            watchlist, region = await self._selections.open_selections(claims, parameters)
            results = ResultSet(query.limit, watchlist is not None, self._open_results)
            if warning and query.alert_id is not None:
                view = await account.run_steps(self._sources.open_view(snapshot.durable))
                image_id = parse_alert_id(query.alert_id)[0]
                warning = (
                    None if image_id in view.withdrawn else explain_possible_withdrawal(image_id, warning)
                )
            if warning:
                results.add_warnings([warning])
            self._open_results.add(results)
            try:
                find_history = None
                if (await account.run_call(partial(compile_filter, query.filter))).needs_history:
                    find_history = await self._histories.create_lookup(snapshot.durable, claims.principal)
                steps = self._scanner.find_alerts(
                    query, watchlist, region, snapshot.durable, results, find_history
                )
                await account.run_steps(_limit_cpu_time(steps))
                return await _send_result(request, account, results, query.result_format, not warning)
            finally:
                self._open_results.remove(results)

    async def find_light_curve(
        self, request: web.Request, claims: TokenClaims, query: dict[str, str], snapshot: StoreSnapshot
    ) -> web.Response:
        selection = BatchSelection(parse_instruments(query), claims.principal, self._config)
        search = LightCurveSearch(self._sources, parse_light_curve_query(query, selection))
        return await self._answer_with_list(claims, query, snapshot, search.find_points(snapshot.durable))

    async def list_coverage(
        self, request: web.Request, claims: TokenClaims, query: dict[str, str], snapshot: StoreSnapshot
    ) -> web.Response:
        selection = BatchSelection(parse_instruments(query), claims.principal, self._config)
        _, region = await self._selections.open_selections(claims, query)
        if region is None:
            raise InvalidInputError(f"expected the query parameter {SelectionKind.REGION.value!r}")
        steps = find_coverage(self._sources, snapshot.durable, region, parse_time_range(query), selection)
        return await self._answer_with_list(claims, query, snapshot, steps)

    async def _answer_with_list(
        self,
        claims: TokenClaims,
        query: dict[str, str],
        snapshot: StoreSnapshot,
        steps: Steps[tuple[list[T], list[str]]],
    ) -> web.Response:
        """`steps` return the items and the warnings."""
        problem = explain_incompleteness(snapshot.is_current, snapshot.missing_count)
        if problem and query.get(ALLOW_PARTIAL) != "true":
            raise RetryableError(f"the result would be incomplete: {problem}")
        await self._is_index_loaded.wait()
        async with self._acquire_account(claims) as account:
            items, warnings = await account.run_steps(_limit_cpu_time(steps))
            response = await account.run_call(partial(create_json_response, items))
        _add_headers(response, not problem, [*filter(None, [problem]), *warnings])
        return response

    async def find_history(self, request: web.Request, history_request: HistoryRequest) -> web.Response:
        if history_request.is_overloaded:
            self._scheduler.pause_deferrable_work()
        await self._is_index_loaded.wait()
        return web.Response(body=pickle.dumps(await self._histories.get_history(history_request)))

    async def prepare_histories(self, request: web.Request) -> web.Response:
        await self._is_index_loaded.wait()
        await self._histories.prepare_histories()
        return web.Response()

    async def take_unreadable_batches(self, request: web.Request) -> web.Response:
        findings = self._index.take_unreadable(), take_index_corruption(self._directory)
        return web.Response(body=pickle.dumps(findings))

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
        for file in self._index.files[:MAX_OPEN_FILES]:  # The first light curve would open each of them.
            with contextlib.suppress(PolarisError):
                _ = self._sources.get_file_source(file).images
            await asyncio.sleep(0)
        while True:
            try:
                delay_s = 0 if await asyncio.to_thread(self._update_index) else _INDEX_INTERVAL_S
            except (PolarisError, OSError) as error:
                logger.warning("cannot update the search index: %s", error)
                delay_s = _INDEX_RETRY_INTERVAL_S
            self._sources.close_replaced_files()
            await asyncio.sleep(delay_s)

    def _update_index(self) -> bool:
        with contextlib.closing(BatchReader(self._directory)) as batches:
            stored = batches.read_durable_sequences()
        return self._index.update_files(stored) | self._history_finder.update_files()


def _limit_cpu_time(steps: Steps[T]) -> Steps[T]:
    total_s, start_s = 0.0, time.thread_time()
    while True:
        try:
            next(steps)
        except StopIteration as stop:
            result: T = stop.value
            return result
        if (total_s := total_s + time.thread_time() - start_s) > MAX_SEARCH_CPU_S:
            raise InvalidInputError(
                f"the search exceeds {MAX_SEARCH_CPU_S:g} s of CPU time: narrow its time range, or add a "
                "cone, a watch list or a region"
            )
        yield
        start_s = time.thread_time()


def _add_headers(response: web.StreamResponse, is_complete: bool, warnings: list[str]) -> None:
    response.headers[COMPLETE_HEADER] = str(is_complete).lower()
    for warning in warnings:
        response.headers.add(WARNING_HEADER, warning.encode("unicode_escape").decode()[:_MAX_WARNING_LENGTH])


async def _send_result(
    request: web.Request, account: Account, results: ResultSet, result_format: ResultFormat, is_complete: bool
) -> web.StreamResponse:
    chunks = encode_result(await account.run_call(results.join_tables), results, result_format)
    response = web.StreamResponse(headers={"Content-Type": CONTENT_TYPES[result_format]})
    truncation = ["the limit has cut off older alerts"] * results.is_truncated
    _add_headers(response, is_complete, results.warnings + truncation)
    await response.prepare(request)
    with contextlib.suppress(ConnectionError):
        while (chunk := await account.run_call(partial(next, chunks, None))) is not None:
            await asyncio.wait_for(response.write(chunk), _WRITE_TIMEOUT_S)
    return response
